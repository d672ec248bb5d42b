//! Answering a confirmed lookup, and noting what it used.

use std::slice;

use kvkeep_catalog::Command;
use kvkeep_protocol::{KeyDigest, TenantId};

use super::{
    Primary,
    answers::{Answers, Asked, View},
};
use crate::{Effect, Task, turn::Turn};

/// Keys and requests in a share of a batch: about a tenth of a millisecond, which is what waking a thread takes.
const SHARE_WEIGHT: usize = 384;
/// Keys told to the standbys in each round: 50,000 a second, or 1 MB of log.
const GOSSIP_PER_ROUND: usize = 2500;
/// A popular block is told again after about a second. Others are told each time, so that standbys count their uses.
const ROUNDS_REMEMBERED: u32 = 20;

/// Chooses the uses that go into the log. However many there are, the most used blocks get through.
#[derive(Default)]
pub(super) struct Gossip {
    /// A bit for each slot.
    told: Vec<u64>,
    spent: usize,
    round: u32,
}

impl Gossip {
    pub fn next_round(&mut self) {
        (self.spent, self.round) = (0, (self.round + 1) % ROUNDS_REMEMBERED);
        if self.round == 0 {
            self.told.fill(0);
        }
    }

    fn is_news(&mut self, policy: &kvkeep_eviction::Policy, chain: &[kvkeep_eviction::Slot]) -> bool {
        if self.spent >= GOSSIP_PER_ROUND {
            return false;
        }
        let mut news = false;
        for &slot in chain {
            if !policy.is_popular(slot) {
                news = true;
                continue;
            }
            let (word, bit) = (slot.0 as usize / 64, 1 << (slot.0 % 64));
            self.told.resize(self.told.len().max(word + 1), 0);
            news |= self.told[word] & bit == 0;
            self.told[word] |= bit;
        }
        self.spent += if news { chain.len() } else { 0 };
        news
    }
}

impl Primary {
    pub(super) fn view<'a>(&'a self, turn: &Turn<'a>) -> View<'a> {
        View {
            catalog: turn.catalog,
            namespaces: &self.namespaces,
            reservations: &self.reservations,
            unix_s: turn.unix_s,
        }
    }

    pub(super) fn answer_lookups(&mut self, turn: &mut Turn, lookups: &[Asked]) {
        let mut weight = 0;
        let ends_share = |asked: &Asked| {
            weight = if weight >= SHARE_WEIGHT { 0 } else { weight } + asked.lookup.keys.len() + 2;
            weight >= SHARE_WEIGHT
        };
        let mut shares: Vec<_> = lookups.split_inclusive(ends_share).map(|share| (share, Answers::default())).collect();
        let view = self.view(turn);
        let tasks =
            shares.iter_mut().map(|(share, answers)| Box::new(move || *answers = view.answer_all(share)) as Task);
        (turn.config.run_all)(&mut tasks.collect::<Vec<_>>());
        for (share, answers) in shares {
            self.send_answers(turn, share, answers);
        }
    }

    fn send_answers(&mut self, turn: &mut Turn, share: &[Asked], answers: Answers) {
        let totals = &mut turn.out.totals;
        totals.hits += answers.hits.len() as u64;
        totals.misses += answers.misses;
        totals.quarantined += answers.quarantined;
        totals.hidden += answers.hidden;
        turn.retention.policy.warm(&answers.used, &[]);
        let mut used = &answers.used[..];
        let mut next_copies = |count: usize| used.split_off(..count).expect("each hit's copies are listed");
        for (&Asked { caller, tenant, ref lookup, arrived }, (frame, hits)) in share.iter().zip(answers.replies) {
            turn.out.totals.lookup_took(turn.now - arrived);
            turn.out.effects.push(Effect::SendFrame(caller.connection, frame));
            let hits = &answers.hits[hits];
            for hit in hits {
                let key = &lookup.keys[usize::from(hit.key)];
                self.heat.saw_read(tenant, key, hit.size.into(), &mut turn.out.rng);
                if !lookup.prefix {
                    self.note_use(turn, tenant, slice::from_ref(key), next_copies(hit.copies.into()), false);
                }
            }
            if lookup.prefix && !lookup.probe {
                let copies = next_copies(hits.iter().map(|hit| usize::from(hit.copies)).sum());
                self.note_use(turn, tenant, &lookup.keys[..hits.len()], copies, false);
            }
        }
    }

    pub(super) fn note_use(
        &mut self,
        turn: &mut Turn,
        tenant: TenantId,
        chain: &[KeyDigest],
        slots: &[kvkeep_eviction::Slot],
        pin: bool,
    ) {
        turn.retention.used(turn.now, slots, pin);
        if !turn.out.is_backed_up() && (pin && !slots.is_empty() || self.gossip.is_news(&turn.retention.policy, slots))
        {
            turn.out.propose(&Command::Used { tenant, chain: chain.to_vec(), pin });
        }
    }
}
