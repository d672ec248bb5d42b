//! Choosing what to evict.
//!
//! Invariant: a block is chosen together with every branch that follows it, in whichever queues that lies. Those blocks are
//! doomed: they go tail first, and before any live block, unless they are read meanwhile.

use kvkeep_protocol::Time;
use rand::Rng;

use super::{MAX_WALK, Policy};
use crate::{
    Queue, Slot,
    history::History,
    pins::Shares,
    table::{Descendant, Entry, List, Place},
};

/// Blocks looked at for each choice. One choice dooms the rest of a chain, so where chains are long it can afford more.
const LEAST_SAMPLE: usize = 32;
pub(super) const MOST_SAMPLE: usize = 128;
const LOOKS_PER_VICTIM: f32 = 16.0;
/// In the bits of a float, a sixteenth of a doubling. Blocks of one save differ by less, being a few ticks apart.
const CLEARLY_MORE: u32 = 1 << 19;
/// How often a choice may be overturned by a better descendant.
pub(super) const ATTEMPTS: usize = 8;
/// Bounds the work of one round of choices, after which nothing more is spared.
pub(super) const MAX_SPARED: usize = 16_384;
const PINNED: u32 = u32::MAX;

/// How much a block deserves its space: its level in the model, and within a level, how recently it was used.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Worth(u64);

impl Worth {
    pub fn new(level: u32, age: u32) -> Self {
        Self(u64::from(level) << 32 | u64::from(!age))
    }

    fn level(self) -> u32 {
        (self.0 >> 32) as u32
    }
}

impl Policy {
    /// Chooses a block to evict. It stays known until it is evicted, removed or restored, but is not chosen again.
    ///
    /// The queues compete as if they were one, at a cost of a few nanoseconds each.
    pub fn pop_victim(&mut self, now: Time, queues: &[Queue]) -> Option<Slot> {
        self.pop_victim_sparing(now, queues, |_| false)
    }

    /// Like [`Self::pop_victim`], but passes over each chain that ends in a block whose successor is on its way: that
    /// end only looks like a tail. Call [`Self::stop_sparing`] after a round of these, before any other change.
    pub fn pop_victim_sparing(
        &mut self,
        now: Time,
        queues: &[Queue],
        is_growing: impl Fn(Slot) -> bool,
    ) -> Option<Slot> {
        self.pin_clock.advance(now, self.tick);
        let mut attempt = 1;
        loop {
            if let Some(&slot) = queues.iter().find_map(|&queue| self.table.list(queue, Place::Doomed).before_end(0)) {
                self.table.move_to(slot, Place::Victim);
                return Some(slot);
            }
            let (worth, slot) = self.least_of_sample(queues)?;
            let may_spare = self.spared.len() < MAX_SPARED;
            self.choose(slot, worth, attempt >= ATTEMPTS, |slot| may_spare && is_growing(slot));
            attempt += usize::from(self.table.get(slot).place() == Place::Live);
        }
    }

    /// Dooms a live block with all that follows it, and returns whether it did. A growing chain is spared instead, and
    /// unless this is the `last_attempt`, a better descendant overturns the choice.
    pub(super) fn choose(
        &mut self,
        slot: Slot,
        worth: Worth,
        last_attempt: bool,
        is_growing: impl Fn(Slot) -> bool,
    ) -> bool {
        self.with_descendants(slot, |policy, descendants| {
            if policy.spare_if_growing(slot, descendants, is_growing)
                || policy.inherit_from_descendants(slot, worth, descendants) && !last_attempt
            {
                return false;
            }
            policy.table.move_to(slot, Place::Doomed);
            descendants.iter().for_each(|descendant| policy.table.move_to(descendant.slot, Place::Doomed));
            policy.doomed_per_choice += ((descendants.len() + 1) as f32 - policy.doomed_per_choice) / 64.0;
            if worth.level() != PINNED && !policy.table.get(slot).history().last {
                policy.victim_level = policy.victim_level - policy.victim_level / 64 + worth.level() / 64;
            }
            true
        })
    }

    /// Lets the blocks that were passed over be chosen again.
    pub fn stop_sparing(&mut self) {
        std::mem::take(&mut self.spared).into_iter().for_each(|slot| self.restore(slot));
    }

    fn spare_if_growing(&mut self, slot: Slot, descendants: &[Descendant], is_growing: impl Fn(Slot) -> bool) -> bool {
        let onward = || descendants.iter().map(|descendant| descendant.slot).chain([slot]);
        let mut ends = onward().filter(|&slot| self.table.get(slot).child().is_none());
        if !ends.any(is_growing) {
            return false;
        }
        // A walk from an earlier block would stop at the spared ones, and never see the growing end.
        let earlier = std::iter::successors(self.table.parent(slot), |&slot| self.table.parent(slot));
        let earlier: Vec<_> =
            earlier.take(MAX_WALK).take_while(|&slot| self.table.get(slot).place() == Place::Live).collect();
        for slot in onward().chain(earlier) {
            self.table.move_to(slot, Place::Victim);
            self.spared.push(slot);
        }
        true
    }

    /// Takes back a victim whose eviction never committed. Does nothing to any other slot.
    pub fn restore(&mut self, slot: Slot) {
        if self.table.get(slot).place() == Place::Victim {
            self.table.move_to(slot, Place::Live);
        }
    }

    /// Where last blocks are partial, each request leaves one that is worthless. Samples would find them only once they
    /// took up a few percent of the space.
    pub(super) fn doom_if_worthless(&mut self, slot: Slot) {
        // The model has seen too little of the very youngest ages to judge by them.
        let (history, age) = (self.table.get(slot).history(), self.table.records() as u32 / 4);
        if history.last && !history.pinned && self.model.level(history, age) < self.victim_level {
            self.table.move_to(slot, Place::Doomed);
        }
    }

    pub(super) fn doom_descendants(&mut self, slot: Slot) {
        if self.table.get(slot).child().is_some() {
            self.with_descendants(slot, |policy, descendants| {
                descendants.iter().for_each(|descendant| policy.table.move_to(descendant.slot, Place::Doomed));
            });
        }
    }

    fn with_descendants<T>(&mut self, slot: Slot, work: impl FnOnce(&mut Self, &[Descendant]) -> T) -> T {
        let mut descendants = std::mem::take(&mut self.descendants);
        self.table.descendants(slot, MAX_WALK, &mut descendants);
        let result = work(self, &descendants);
        self.descendants = descendants;
        result
    }

    pub(super) fn worth(&self, entry: Entry) -> Worth {
        let age = self.age(entry.used);
        Worth::new(if self.is_pinned(entry) { PINNED } else { self.model.level(entry.history(), age) }, age)
    }

    fn least_of_sample(&mut self, queues: &[Queue]) -> Option<(Worth, Slot)> {
        let lists = queues.iter().map(|&queue| self.table.list(queue, Place::Live));
        let total: usize = lists.clone().map(List::len).sum();
        let count = ((self.doomed_per_choice * LOOKS_PER_VICTIM) as usize).clamp(LEAST_SAMPLE, MOST_SAMPLE);
        let positions = &mut [0; MOST_SAMPLE][..count];
        for (index, position) in positions.iter_mut().enumerate() {
            *position = if total <= count { index } else { self.rng.random_range(0..total) };
        }
        if queues.len() > 1 {
            positions.sort_unstable();
        }
        let mut sample = [Slot(0); MOST_SAMPLE];
        let (mut sampled, mut passed) = (0, 0);
        for live in lists {
            while let Some(&slot) = positions.get(sampled).and_then(|position| live.get(position - passed)) {
                sample[sampled] = slot;
                sampled += 1;
            }
            passed += live.len();
        }
        let sample = &sample[..sampled];
        self.table.warm_entries(sample);
        self.bound_pins(queues, sample);
        sample.iter().map(|&slot| (self.worth(self.table.get(slot)), slot)).min()
    }

    /// Lifts pins of the sample, the largest first and then the oldest, while too much is pinned both in these queues and in the
    /// sample itself. So a small pin is not lifted for the sake of large ones that were not drawn.
    pub(super) fn bound_pins(&mut self, queues: &[Queue], sample: &[Slot]) {
        loop {
            let entries = sample.iter().map(|&slot| (slot, self.table.get(slot)));
            let shares = |(_, entry): (Slot, Entry)| {
                let all = entry.size().weight();
                Shares { all, pinned: if entry.history().pinned { all } else { 0 } }
            };
            let cost = |&(_, entry): &(Slot, Entry)| (entry.size().weight(), self.age(entry.used));
            let Some(costliest) = entries.clone().filter(|(_, entry)| entry.history().pinned).max_by_key(cost) else {
                return;
            };
            let overall: Shares = queues.iter().map(|&queue| self.table.shares(queue)).sum();
            if !overall.is_overpinned() || !entries.map(shares).sum::<Shares>().is_overpinned() {
                return;
            }
            self.with_descendants(costliest.0, |policy, descendants| {
                for (slot, entry) in descendants.iter().map(|found| (found.slot, found.entry)).chain([costliest]) {
                    policy.table.update(slot, History { pinned: false, ..entry.history() }, entry.used);
                }
            });
        }
    }

    /// A block is worth as much as any that depends on it. That matters when an engine holds a prompt's head itself,
    /// and reads or saves only the rest. Returns whether the block gained.
    fn inherit_from_descendants(&mut self, slot: Slot, worth: Worth, descendants: &[Descendant]) -> bool {
        let levels = descendants.iter().map(|descendant| self.worth(descendant.entry).level());
        let Some((_, index)) =
            levels.zip(0..).max().filter(|&(level, _)| level > worth.level().saturating_add(CLEARLY_MORE))
        else {
            return false;
        };
        let Descendant { entry: best, parent, .. } = descendants[index];
        let between = std::iter::successors(parent, |&index| descendants[index].parent);
        for heir in between.map(|index| descendants[index].slot).chain([slot]) {
            self.table.update(heir, History { tip: self.table.get(heir).history().tip, ..best.history() }, best.used);
        }
        true
    }
}
