//! The part of a confirmed lookup that changes nothing: finding its keys and building its reply.
//!
//! It is most of a lookup's cost. So a large batch is cut into shares that the driver may run on several threads, beside
//! the master's own. Their results are used in order, so the outcome does not depend on how they were run.

use std::ops::Range;

use kvkeep_catalog::{Catalog, Held, Name};
use kvkeep_protocol::{KeyDigest, ListFrame, TenantId, Time, objects::Found};
use rand::{SeedableRng, rngs::SmallRng};

use super::{finder::Finder, heat::Sampler, sights::Sights};
use crate::{
    Frames,
    retention::{Use, Uses},
    turn::Caller,
};

/// Enough for a hit with one copy and a short address, and for what comes before a reply's answers.
const USUAL_HIT_BYTES: usize = 88;
const HEADER_BYTES: usize = 18;

pub(super) struct Share {
    pub asked: Vec<Asked>,
    /// Those of every lookup, back to back.
    pub keys: Vec<KeyDigest>,
}

impl Share {
    pub fn weight(&self) -> usize {
        self.asked.len() + self.keys.len()
    }
}

pub(super) struct Asked {
    pub caller: Caller,
    pub tenant: TenantId,
    pub keys: Range<usize>,
    pub prefix: bool,
    pub probe: bool,
    pub arrived: Time,
}

/// All that an answer depends on.
#[derive(Clone, Copy)]
pub(super) struct View<'a> {
    pub catalog: &'a Catalog,
    pub sights: &'a Sights,
    pub sampler: Sampler,
    pub unix_s: u32,
}

/// What a share of the lookups found. Probes are no use of a key, so they add only their frames.
#[derive(Default)]
pub(super) struct Answers {
    pub frames: Frames,
    /// Their keys are the share's.
    pub uses: Uses,
    /// Some of the reads, each with the bytes that it stands for.
    pub sampled: Vec<(Name, u64)>,
    /// The frames that end in [`Found::EXPECTED`], which is withdrawn unless a put of the key is likely.
    pub cut_at: Vec<(usize, Name)>,
    pub hits: u64,
    pub misses: u64,
    pub quarantined: u64,
    pub hidden: u64,
}

impl View<'_> {
    pub fn answer_all(self, Share { asked, keys }: &Share, seed: u64) -> Answers {
        let mut answers = Answers {
            frames: Frames::with_capacity(asked.len(), asked.len() * HEADER_BYTES + keys.len() * USUAL_HIT_BYTES),
            uses: Uses {
                list: Vec::with_capacity(asked.len()),
                slots: Vec::with_capacity(keys.len()),
                keys: Vec::new(),
            },
            ..Answers::default()
        };
        let (mut rest, mut finder, mut rng) = (&asked[..], Finder::default(), SmallRng::seed_from_u64(seed));
        while !rest.is_empty() {
            let requests = rest.iter().map(|asked| (asked.tenant, keys[asked.keys.clone()].iter().copied()));
            let group =
                rest.split_off(..finder.find_some(self.catalog, requests)).expect("it found no more than these");
            for (asked, held) in group.iter().zip(finder.held()) {
                self.answer(asked, &keys[asked.keys.clone()], held, &mut answers, &mut rng);
            }
        }
        answers
    }

    fn answer(self, asked: &Asked, keys: &[KeyDigest], held: Held, answers: &mut Answers, rng: &mut SmallRng) {
        let (&Asked { caller, tenant, prefix, probe, .. }, catalog) = (asked, self.catalog);
        let Answers { frames, uses: Uses { list: uses, slots: readable, .. }, .. } = answers;
        let mut frame = ListFrame::found(caller.request, &mut frames.bytes);
        let (first_slot, first_key, mut hits) = (readable.len(), asked.keys.start, 0);
        for (at, &key) in keys.iter().enumerate() {
            let earlier = readable.len();
            if let Err(found) = self.sights.find(catalog, self.unix_s, held.copies(at), readable) {
                frame.push(&found);
                if found == Found::Miss && prefix && !probe {
                    answers.cut_at.push((frames.listed.len(), Name { tenant, key }));
                    frame.push(&Found::EXPECTED[1]);
                }
                *match found {
                    Found::Later => &mut answers.quarantined,
                    Found::Hidden | Found::Unmounted(_) => &mut answers.hidden,
                    _ => &mut answers.misses,
                } += u64::from(!probe);
                if prefix { break } else { continue }
            }
            let record = catalog.record(readable[earlier]);
            let locate = |&slot| (&self.sights[catalog.namespace_of(slot)].site, catalog.record(slot).generation);
            frame.push_hit(record.object, record.size(), readable[earlier..].iter().map(locate));
            if probe {
                readable.truncate(earlier);
                continue;
            }
            hits += 1;
            answers.sampled.extend(self.sampler.sample(record.size(), rng).map(|bytes| (Name { tenant, key }, bytes)));
            if !prefix {
                let keys = first_key + at..first_key + at + 1;
                uses.push(Use { tenant: Some(tenant), keys, slots: earlier..readable.len(), pin: false });
            }
        }
        if prefix && !probe {
            let keys = first_key..first_key + hits;
            uses.push(Use { tenant: Some(tenant), keys, slots: first_slot..readable.len(), pin: false });
        }
        answers.hits += hits as u64;
        frames.listed.push((caller.connection, frame.finish()));
    }
}
