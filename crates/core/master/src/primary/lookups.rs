//! Answering confirmed lookups, and noting what they used.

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

/// Lookups that wait for the same quorum check.
#[derive(Default)]
pub(super) struct Lookups(Vec<Share>);

impl Lookups {
    pub fn push(&mut self, turn: &Turn, caller: Caller, tenant: TenantId, Lookup { keys, prefix, probe }: Lookup) {
        if self.0.last().is_none_or(|share| share.keys.len() + share.asked.len() >= SHARE_WEIGHT) {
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
    pub(super) fn view<'a>(&'a self, &Turn { catalog, unix_s, .. }: &Turn<'a>) -> View<'a> {
        View { catalog, namespaces: &self.namespaces, reservations: &self.reservations, heat: &self.heat, unix_s }
    }

    pub(super) fn answer_lookups(&mut self, turn: &mut Turn, Lookups(shares): Lookups) {
        let (view, mut all) = (self.view(turn), Vec::new());
        all.resize_with(shares.len(), Answers::default);
        let tasks = shares.iter().zip(&mut all).map(|(share, answers)| {
            let seed = turn.out.rng.random();
            Box::new(move || *answers = view.answer_all(share, seed)) as Task
        });
        (turn.config.run_all)(&mut tasks.collect::<Vec<_>>());
        for (Share { asked, keys }, mut answers) in shares.into_iter().zip(all) {
            let totals = &mut turn.out.totals;
            totals.hits += answers.hits;
            totals.misses += answers.misses;
            totals.quarantined += answers.quarantined;
            totals.hidden += answers.hidden;
            asked.iter().for_each(|asked| totals.lookup_took(turn.now - asked.arrived));
            answers.sampled.into_iter().for_each(|(name, bytes)| self.heat.saw(name, bytes));
            answers.uses.keys = keys;
            turn.retention.used(answers.uses);
            turn.out.effects.push(Effect::SendFrames(answers.frames));
        }
    }
}
