//! Asking the policy what to evict.
//!
//! Invariant: each slot given out holds the record that the policy chose, although the policy may be behind.

use kvkeep_catalog::{NamespaceNumber, Slot};
use kvkeep_eviction::Queue;
use kvkeep_protocol::Time;
use smallvec::SmallVec;

use super::{Retention, Scope, keeper::Keeper, ranked};

type Victims = SmallVec<[Slot; 64]>;

impl Retention {
    /// Has this many victims chosen ahead, from these namespaces as if they were one.
    pub fn stock(&mut self, namespaces: &[NamespaceNumber], count: usize) {
        self.notes.want(self.queues.among(namespaces), count);
    }

    /// Up to `count` victims that are chosen already.
    pub fn pop_stocked(&mut self, now: Time, namespaces: &[NamespaceNumber], count: usize) -> Victims {
        let (queues, mut popped) = (self.queues.among(namespaces), Vec::with_capacity(count));
        self.policy(now).pop_doomed(&queues, count, &mut popped);
        popped.into_iter().map(|victim| Slot(victim.0)).filter(|slot| !self.unnoticed.contains(slot)).collect()
    }

    /// Takes back the last few that [`Self::pop_stocked`] has just given.
    pub fn restock(&mut self, unused: &[Slot]) {
        let policy = &mut self.recall().policy;
        unused.iter().rev().for_each(|&slot| policy.push_doomed(ranked(slot)));
    }

    /// Up to `count`, from these namespaces as if they were one.
    pub fn pop_victims_among(&mut self, now: Time, namespaces: &[NamespaceNumber], count: usize) -> Victims {
        let queues = self.queues.among(namespaces);
        std::iter::from_fn(|| self.pop_from(now, &queues, false)).take(count).collect()
    }

    /// With `sparing`, passes over chains that a save is adding to, until [`Self::stop_sparing`].
    pub fn pop_victim(&mut self, now: Time, scope: Scope, sparing: bool) -> Option<Slot> {
        let queues = self.queues.within(scope)?.clone();
        self.pop_from(now, &queues, sparing)
    }

    fn pop_from(&mut self, now: Time, queues: &[Queue], sparing: bool) -> Option<Slot> {
        self.policy(now);
        let Keeper { policy, growing, .. } = &mut **self.keeper.as_mut()?;
        let victims = std::iter::from_fn(|| policy.pop_victim_sparing(now, queues, |it| sparing && growing.has(it)));
        victims.map(|victim| Slot(victim.0)).find(|slot| !self.unnoticed.contains(slot))
    }

    pub fn stop_sparing(&mut self) {
        self.keeper.iter_mut().for_each(|keeper| keeper.policy.stop_sparing());
    }

    /// Takes back victims whose eviction may never commit.
    pub fn restore(&mut self, now: Time, victims: &[Slot]) {
        let policy = self.settled(now);
        victims.iter().for_each(|&slot| policy.restore(ranked(slot)));
    }
}
