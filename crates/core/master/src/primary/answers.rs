//! The part of a confirmed lookup that changes nothing: finding its keys and building its reply.
//!
//! It is most of a lookup's cost, and nearly all of that is waiting for memory. So a large batch is cut into shares
//! that the driver may run on several threads, while the master's own waits. Their results are used in order, so the
//! outcome does not depend on how they were run.

use std::ops::Range;

use kvkeep_catalog::{Catalog, Held, Holdings, Name, Slot};
use kvkeep_protocol::{
    FoundFrame, TenantId, Time,
    mount::Health,
    objects::{Found, Lookup},
    probe::{self, Guard},
};

use super::{
    namespace::{Namespaces, Visibility},
    puts::Reservations,
};
use crate::{WARMED_KEYS, retention::ranked, turn::Caller};

pub(super) struct Asked {
    pub caller: Caller,
    pub tenant: TenantId,
    pub lookup: Lookup,
    pub arrived: Time,
}

/// All that an answer depends on.
#[derive(Clone, Copy)]
pub(super) struct View<'a> {
    pub catalog: &'a Catalog,
    pub namespaces: &'a Namespaces,
    pub reservations: &'a Reservations,
    pub unix_s: u32,
}

/// What a share of the lookups found. Probes are no use of a key, so they add only their frames.
#[derive(Default)]
pub(super) struct Answers {
    /// For each lookup: its reply, and which of `hits` are its own.
    pub replies: Vec<(Vec<u8>, Range<usize>)>,
    pub hits: Vec<Hit>,
    /// The hits' copies, back to back.
    pub used: Vec<kvkeep_eviction::Slot>,
    pub misses: u64,
    pub quarantined: u64,
    pub hidden: u64,
}

pub(super) struct Hit {
    /// Which of its lookup's keys.
    pub key: u16,
    pub copies: u16,
    pub size: u32,
}

impl View<'_> {
    pub fn answer_all(self, mut share: &[Asked]) -> Answers {
        let count = share.iter().map(|asked| asked.lookup.keys.len()).sum();
        let mut answers = Answers {
            replies: Vec::with_capacity(share.len()),
            hits: Vec::with_capacity(count),
            used: Vec::with_capacity(count),
            ..Answers::default()
        };
        let (mut keys, mut spans, mut holdings) = (Vec::new(), Vec::new(), Holdings::default());
        while !share.is_empty() {
            keys.clear();
            while let Some(asked) = share.get(spans.len()).filter(|_| keys.len() < 2 * WARMED_KEYS) {
                let first = keys.len();
                if let Some(tenant) = self.catalog.tenant_number(asked.tenant) {
                    keys.extend(asked.lookup.keys.iter().map(|&key| (tenant, key)));
                }
                spans.push(first..keys.len());
            }
            self.catalog.find_all(&keys, &mut holdings);
            let group = share.split_off(..spans.len()).expect("each span is a lookup's");
            for (asked, span) in group.iter().zip(spans.drain(..)) {
                self.answer(asked, holdings.of(span), &mut answers);
            }
        }
        answers
    }

    fn answer(self, Asked { caller, tenant, lookup, .. }: &Asked, held: Held, answers: &mut Answers) {
        let Self { catalog, .. } = self;
        let (mut frame, first_hit) = (FoundFrame::new(caller.request, lookup.keys.len()), answers.hits.len());
        for key in 0..lookup.keys.len() {
            let earlier = answers.used.len();
            if let Err(found) = self.find(held.copies(key), &mut answers.used) {
                frame.push(&found);
                let name = Name { tenant: *tenant, key: lookup.keys[key] };
                if found == Found::Miss && lookup.prefix && !lookup.probe && self.reservations.holds(name) {
                    frame.push(&Found::BEING_PUT[1]);
                }
                *match found {
                    Found::Later => &mut answers.quarantined,
                    Found::Hidden | Found::Unmounted(_) => &mut answers.hidden,
                    _ => &mut answers.misses,
                } += u64::from(!lookup.probe);
                if lookup.prefix { break } else { continue }
            }
            let (record, readable) = (catalog.record(held.copies(key)[0]), &answers.used[earlier..]);
            let copies = readable.iter().map(|slot| Slot(slot.0)).map(|slot| {
                let mounted = &catalog.namespace(catalog.namespace_of(slot)).mounted;
                (mounted.id, &mounted.disk.address, catalog.record(slot).generation)
            });
            frame.push_hit(record.object, record.size(), copies);
            if lookup.probe {
                answers.used.truncate(earlier);
            } else {
                answers.hits.push(Hit { key: key as u16, copies: readable.len() as u16, size: record.size() as u32 });
            }
        }
        answers.replies.push((frame.finish(), first_hit..answers.hits.len()));
    }

    /// Adds those of a key's copies that can be read now to `used`. If there are none, the error is the answer.
    #[inline]
    pub fn find(self, copies: &[Slot], used: &mut Vec<kvkeep_eviction::Slot>) -> Result<(), Found> {
        if copies.first().is_none_or(|&slot| self.catalog.record(slot).terms().expired(self.unix_s)) {
            return Err(Found::Miss);
        }
        let (earlier, mut soon) = (used.len(), false);
        for &slot in copies {
            match self.namespaces[self.catalog.namespace_of(slot)].visibility() {
                Visibility::Visible(_) => used.push(ranked(slot)),
                Visibility::Soon if probe::broken(Guard::Quarantine) => used.push(ranked(slot)),
                Visibility::Soon => soon = true,
                Visibility::Hidden => {}
            }
        }
        match (used.len() > earlier, soon) {
            (true, _) => Ok(()),
            (false, true) => Err(Found::Later),
            (false, false) => Err(self.hidden(copies)),
        }
    }

    #[cold]
    fn hidden(self, copies: &[Slot]) -> Found {
        let mut homes = copies.iter().map(|&slot| self.catalog.namespace_of(slot));
        let lent = homes.find(|&home| {
            self.catalog.namespace(home).mounted.owner.is_some() && self.namespaces[home].health == Health::Good
        });
        lent.map_or(Found::Hidden, |home| Found::Unmounted(self.namespaces[home].id))
    }
}
