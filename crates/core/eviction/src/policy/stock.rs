//! Choosing victims ahead of need, many at once, so that they share a sample and their cache misses overlap.
//!
//! Invariant: a stocked block is only doomed. It stays readable, and a read takes it out of the stock.

use kvkeep_protocol::{Time, prefetch};
use rand::Rng;

use super::{
    MAX_WALK, Policy,
    victims::{ATTEMPTS, MAX_SPARED, MOST_SAMPLE, Worth},
};
use crate::{Queue, Slot, pins::Shares, table::Place};

/// A sweep never looks at a block twice in a turn, so it needs fewer looks than random samples do.
const LOOKS_PER_VICTIM: f32 = 12.0;
const LEAST_LOOKS: usize = 128;
/// What one round touches must still be in the CPU's cache at its end.
const LOOKS_PER_ROUND: usize = 2048;
/// How many looks ahead an entry is fetched.
const LEAD: usize = 32;
/// Neighbours in a list may be of one age, so a sweep goes through this many parts of it side by side.
const STRANDS: usize = 16;

/// Where a queue's turn through its live list has come to.
#[derive(Clone, Copy, Default)]
struct Sweep {
    step: u32,
    strand_length: u32,
}

impl Sweep {
    /// The next positions of a list of this length, which must not be zero. The last strand may overhang its end.
    fn positions(&mut self, length: usize, looks: usize, mut look: impl FnMut(usize)) {
        let fitting = length.div_ceil(STRANDS) as u32;
        if self.strand_length.abs_diff(fitting) > fitting / 8 {
            self.strand_length = fitting;
        }
        for _ in 0..looks {
            if self.step / STRANDS as u32 >= self.strand_length {
                *self = Self { step: 0, strand_length: fitting };
            }
            look(self.step as usize % STRANDS * self.strand_length as usize + self.step as usize / STRANDS);
            self.step += 1;
        }
    }
}

/// One want's part in a round.
struct Order {
    want: usize,
    choices: usize,
    /// Where its part of the sample ends, and then its part of the candidates.
    end: usize,
}

/// What lasts between calls. The buffers are kept because an allocation is itself a cache miss.
#[derive(Default)]
pub(super) struct Stocking {
    sweeps: Vec<Sweep>,
    /// A running mean of the blocks that a choice dooms in the queues that it was made for.
    yield_per_choice: f32,
    /// For each want, the rounds in a row that doomed nothing.
    fruitless: Vec<usize>,
    orders: Vec<Order>,
    positions: Vec<(Queue, u32)>,
    sample: Vec<Slot>,
    candidates: Vec<(Worth, Slot)>,
    walked: Vec<Slot>,
}

impl Policy {
    /// Dooms blocks ahead of need, until each set of distinct queues holds as many doomed ones as it wants, or has only
    /// growing chains left. Sets that overlap count the same blocks. The work is in proportion to the blocks missing.
    pub fn stock(&mut self, now: Time, wants: &[(&[Queue], usize)], is_growing: impl Fn(Slot) -> bool) {
        self.pin_clock.advance(now, self.tick);
        let mut work = std::mem::take(&mut self.stocking);
        work.sweeps.resize(self.table.queues(), Sweep::default());
        work.fruitless.clear();
        work.fruitless.resize(wants.len(), 0);
        wants.iter().flat_map(|want| want.0).for_each(|&queue| self.table.warm_queue(queue));
        let mut first_unmet = 0;
        while self.spared.len() < MAX_SPARED {
            self.plan_round(&mut work, wants, first_unmet);
            let Some(first) = work.orders.first() else { break };
            first_unmet = first.want;
            self.pick_candidates(&mut work, wants);
            self.warm_candidates(&mut work);
            self.doom_candidates(&mut work, wants, &is_growing);
        }
        self.stocking = work;
        self.stop_sparing();
    }

    /// Makes victims of up to `count` blocks that are doomed already, and appends them to `out`, tail first.
    pub fn pop_doomed(&mut self, queues: &[Queue], count: usize, out: &mut Vec<Slot>) {
        self.table.pop_doomed(queues, count, out);
    }

    /// Takes back a victim that is not needed yet. It is the next of its queue to go.
    pub fn push_doomed(&mut self, slot: Slot) {
        if self.table.get(slot).place() == Place::Victim {
            self.table.move_to(slot, Place::Doomed);
        }
    }

    fn count(&self, queues: &[Queue], place: Place) -> usize {
        queues.iter().map(|&queue| self.table.list(queue, place).len()).sum()
    }

    /// Decides where to look for as many unmet wants as fit in a round.
    fn plan_round(&mut self, work: &mut Stocking, wants: &[(&[Queue], usize)], first: usize) {
        work.orders.clear();
        work.positions.clear();
        let looks_per_choice = ((self.doomed_per_choice * LOOKS_PER_VICTIM) as usize).clamp(1, MOST_SAMPLE);
        for (want, &(queues, count)) in wants.iter().enumerate().skip(first) {
            let missing = count.saturating_sub(self.count(queues, Place::Doomed));
            let live = self.count(queues, Place::Live);
            if missing == 0 || live == 0 {
                continue;
            }
            let choices = (missing as f32 / work.yield_per_choice.max(1.0)).ceil() as usize;
            let choices = choices.clamp((LEAST_LOOKS / looks_per_choice).max(1), LOOKS_PER_ROUND / looks_per_choice);
            let looks = (choices * looks_per_choice).min(live);
            // Each queue gets its share of the looks, with the fractions settled by one draw.
            let mut owed = self.rng.random_range(0..live);
            for &queue in queues {
                let list = self.table.list(queue, Place::Live);
                owed += list.len() * looks;
                let share = owed / live;
                owed %= live;
                let mut look = |position: usize| {
                    if let Some(slot) = list.get(position) {
                        prefetch(slot);
                        work.positions.push((queue, position as u32));
                    }
                };
                if share == list.len() {
                    (0..share).for_each(look);
                } else if share > 0 {
                    work.sweeps[queue.0 as usize].positions(list.len(), share, &mut look);
                }
            }
            work.orders.push(Order { want, choices: (looks / looks_per_choice).max(1), end: work.positions.len() });
            if work.positions.len() >= LOOKS_PER_ROUND {
                break;
            }
        }
    }

    /// Keeps the least worthy of each order's sample, least first.
    fn pick_candidates(&mut self, work: &mut Stocking, wants: &[(&[Queue], usize)]) {
        let Stocking { orders, positions, sample, candidates, .. } = work;
        sample.clear();
        sample.extend(positions.iter().map(|&(queue, at)| self.table.list(queue, Place::Live)[at as usize]));
        sample.iter().take(LEAD).for_each(|&slot| self.table.warm_worth(slot));
        candidates.clear();
        let mut start = 0;
        for order in orders {
            let (looks, queues) = (start..order.end, wants[order.want].0);
            if queues.iter().map(|&queue| self.table.shares(queue)).sum::<Shares>().is_overpinned() {
                sample[looks.clone()].chunks(MOST_SAMPLE).for_each(|part| self.bound_pins(queues, part));
            }
            let first = candidates.len();
            candidates.extend(looks.map(|look| {
                sample.get(look + LEAD).into_iter().for_each(|&slot| self.table.warm_worth(slot));
                (self.worth(self.table.get(sample[look])), sample[look])
            }));
            if candidates.len() > first + order.choices {
                candidates[first..].select_nth_unstable_by_key(order.choices, |candidate| candidate.0);
                candidates.truncate(first + order.choices);
            }
            candidates[first..].sort_unstable();
            start = std::mem::replace(&mut order.end, candidates.len());
        }
    }

    /// Goes down the chains of all candidates a step at a time, only to fetch what dooming them will touch.
    fn warm_candidates(&self, work: &mut Stocking) {
        let walked = &mut work.walked;
        walked.clear();
        walked.extend(work.candidates.iter().map(|candidate| candidate.1));
        self.table.warm_entries(walked);
        let (mut next, limit) = (0, walked.len() * MAX_WALK / 8);
        while let Some(&slot) = walked.get(next).filter(|_| walked.len() < limit) {
            let entry = self.table.get(slot);
            let child = entry.child().filter(|_| entry.place() == Place::Live);
            let sibling = self.table.older_sibling(entry).filter(|_| next >= work.candidates.len());
            for onward in child.into_iter().chain(sibling) {
                self.table.warm_entry(onward);
                walked.push(onward);
            }
            next += 1;
        }
        walked.truncate(next);
        walked.retain(|&slot| self.table.get(slot).place() == Place::Live);
        self.table.warm_moves(walked, Place::Doomed);
    }

    fn doom_candidates(&mut self, work: &mut Stocking, wants: &[(&[Queue], usize)], is_growing: impl Fn(Slot) -> bool) {
        let mut start = 0;
        for order in &work.orders {
            let (queues, fruitless) = (wants[order.want].0, &mut work.fruitless[order.want]);
            *fruitless += 1;
            let (before, mut choices) = (self.count(queues, Place::Doomed), 0);
            for &(_, slot) in &work.candidates[std::mem::replace(&mut start, order.end)..order.end] {
                // An earlier candidate may have doomed it, or raised its worth.
                let entry = self.table.get(slot);
                if entry.place() == Place::Live {
                    choices += usize::from(self.choose(slot, self.worth(entry), *fruitless >= ATTEMPTS, &is_growing));
                }
            }
            if choices > 0 {
                let yielded = (self.count(queues, Place::Doomed) - before) as f32 / choices as f32;
                work.yield_per_choice += (yielded - work.yield_per_choice) / 16.0;
                *fruitless = 0;
            }
        }
    }
}
