//! Answering confirmed lookups, and noting what they used.

use std::mem;

use kvkeep_protocol::{TenantId, objects::Lookup};
use rand::Rng;

use super::{
    Primary,
    answers::{Answers, Asked, Share, View},
};
use crate::{
    Effect, Task,
    turn::{Caller, Turn},
};

/// Keys and requests in a share: about a tenth of a millisecond, which is what waking a thread takes.
const SHARE_WEIGHT: usize = 512;
/// Less than this is not worth another thread.
const LEAST_SHARED_WEIGHT: usize = 128;

#[derive(Default)]
pub(super) struct Lookups(Vec<Share>);

impl Lookups {
    pub fn append(&mut self, mut later: Self) {
        self.0.append(&mut later.0);
    }

    pub fn push(&mut self, turn: &Turn, caller: Caller, tenant: TenantId, Lookup { keys, prefix, probe }: Lookup) {
        if self.0.last().is_none_or(|share| share.weight() >= SHARE_WEIGHT) {
            let room = (SHARE_WEIGHT / (keys.len() + 1)).min(64) + 1;
            self.0.push(Share { asked: Vec::with_capacity(room), keys: Vec::with_capacity(room * keys.len()) });
        }
        let share = self.0.last_mut().expect("a share was just opened");
        let span = share.keys.len()..share.keys.len() + keys.len();
        share.keys.extend(keys);
        share.asked.push(Asked { caller, tenant, keys: span, prefix, probe, arrived: turn.now });
    }
}

impl Primary {
    /// Answers all that are confirmed.
    pub fn answer_lookups(&mut self, turn: &mut Turn) {
        self.answer_lookups_beside(turn, |_, _| {});
    }

    /// Does `work` too, meanwhile if there are many. Either way the answers are of the state before it.
    pub(super) fn answer_lookups_beside(&mut self, turn: &mut Turn, work: fn(&mut Self, &mut Turn)) {
        let Lookups(shares) = mem::take(&mut self.confirmed_lookups);
        if shares.is_empty() {
            return work(self, turn);
        }
        let (sights, sampler) = (self.namespaces.sights(), self.heat.sampler());
        let (view, seed) = (
            View { catalog: turn.catalog, sights: &sights, sampler, unix_s: turn.unix_s },
            turn.out.rng.random::<u64>(),
        );
        let answer = move |at: usize, share: &Share| view.answer_all(share, seed.wrapping_add(at as u64));
        let weight: usize = shares.iter().map(Share::weight).sum();
        if weight < if self.unreserved.is_empty() { SHARE_WEIGHT } else { LEAST_SHARED_WEIGHT } {
            let all = shares.iter().enumerate().map(|(at, share)| answer(at, share)).collect();
            self.send_answers(turn, shares, all);
            return work(self, turn);
        }
        let (mut all, run_all) = (Vec::new(), turn.config.run_all);
        all.resize_with(shares.len(), Answers::default);
        let mut tasks = vec![Box::new(|| work(self, turn)) as Task];
        for (at, (share, answers)) in shares.iter().zip(&mut all).enumerate() {
            tasks.push(Box::new(move || *answers = answer(at, share)));
        }
        run_all(&mut tasks);
        drop(tasks);
        self.send_answers(turn, shares, all);
    }

    fn send_answers(&mut self, turn: &mut Turn, shares: Vec<Share>, all: Vec<Answers>) {
        for (Share { asked, keys }, mut answers) in shares.into_iter().zip(all) {
            let totals = &mut turn.out.totals;
            totals.hits += answers.hits;
            totals.misses += answers.misses;
            totals.quarantined += answers.quarantined;
            totals.hidden += answers.hidden;
            asked.iter().for_each(|asked| totals.lookup_took(turn.now - asked.arrived));
            answers.sampled.into_iter().for_each(|(name, bytes)| self.heat.saw(name, bytes));
            for (frame, name) in answers.cut_at {
                if !self.reservations.has(name) && self.gaps.is_first_miss(name) {
                    answers.frames.listed[frame].1.withdraw_last(&mut answers.frames.bytes);
                }
            }
            answers.uses.keys = keys;
            turn.retention.used(answers.uses);
            turn.out.effects.push(Effect::SendFrames(answers.frames));
        }
    }
}
