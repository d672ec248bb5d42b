//! The flows of one tenant and one pace, which take turns.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, btree_map::Entry},
    time::Duration,
};

use kvkeep_protocol::Time;

use super::{
    TARGET,
    flow::{Flow, Lesson, MIN_WINDOW, Rank},
};

/// Enough to keep a link full while one peer's last bytes are acknowledged and another pauses.
const MIN_TURNS: usize = 3;
pub(super) const FIRST_TURNS: usize = 16;

pub(super) struct Queue<P> {
    /// How long the transfers that it started have run for lately.
    pub typical: Duration,
    turns: usize,
    turns_taken: usize,
    /// The flows that have room to start a transfer, by that transfer's rank, with when it arrived.
    ready: BTreeMap<(Rank, P), Time>,
    /// By the priority of each flow's first.
    waiting_bytes: BTreeMap<Reverse<u8>, u64>,
    /// Of the flows that have turns.
    running_bytes: u64,
    /// The mean of that lately. Going by the present figure would admit calls at its every peak.
    typical_bytes: u64,
}

impl<P> Default for Queue<P> {
    fn default() -> Self {
        Self {
            typical: Duration::ZERO,
            turns: FIRST_TURNS,
            turns_taken: 0,
            ready: BTreeMap::new(),
            waiting_bytes: BTreeMap::new(),
            running_bytes: 0,
            typical_bytes: 0,
        }
    }
}

impl<P: Ord + Clone> Queue<P> {
    pub fn enter(&mut self, peer: &P, flow: &Flow) {
        if flow.has_turn() {
            self.turns_taken += 1;
            self.running_bytes += flow.running_bytes;
        }
        if let Some(first) = flow.first_waiting() {
            *self.waiting_bytes.entry(first.rank.0).or_default() += flow.waiting_bytes;
        }
        if let Some(next) = flow.next() {
            self.ready.insert((next.rank, peer.clone()), next.arrived);
        }
    }

    /// Undoes [`Self::enter`], of a flow that has not changed since.
    pub fn withdraw(&mut self, peer: &P, flow: &Flow) {
        if flow.has_turn() {
            self.turns_taken -= 1;
            self.running_bytes -= flow.running_bytes;
        }
        if let Some(first) = flow.first_waiting()
            && let Entry::Occupied(mut bytes) = self.waiting_bytes.entry(first.rank.0)
        {
            *bytes.get_mut() -= flow.waiting_bytes;
            if *bytes.get() == 0 {
                bytes.remove();
            }
        }
        if let Some(next) = flow.next() {
            self.ready.remove(&(next.rank, peer.clone()));
        }
    }

    /// The peer with the most urgent transfer. Until it has a turn nobody passes it, so the others' turns soon end.
    pub fn first(&self) -> Option<&P> {
        self.ready.first_key_value().map(|((_, peer), _)| peer)
    }

    /// Any number of peers may share as few bytes as one may have running.
    pub fn has_free_turn(&self) -> bool {
        self.turns_taken < self.turns || self.running_bytes < MIN_WINDOW
    }

    pub fn turns_taken(&self) -> usize {
        self.turns_taken
    }

    pub fn running_bytes(&self) -> u64 {
        self.running_bytes
    }

    pub fn waiting_bytes(&self) -> u64 {
        self.waiting_bytes.values().sum()
    }

    /// How long a new call would wait for a turn and then take, by Little's law.
    pub fn expected_wait(&self, now: Time, priority: Reverse<u8>) -> Duration {
        let Some(((first, _), arrived)) = self.ready.first_key_value() else { return Duration::ZERO };
        if first.0 > priority || now < *arrived + TARGET {
            return Duration::ZERO;
        }
        let ahead: u64 = self.waiting_bytes.range(..=priority).map(|(_, bytes)| bytes).sum();
        self.typical.mul_f64(1.0 + ahead as f64 / self.typical_bytes.max(1) as f64)
    }

    pub fn learn(&mut self, lesson: &Lesson, was_crowded: bool) {
        let running_bytes = self.running_bytes + lesson.bytes;
        if self.typical_bytes == 0 {
            self.typical = lesson.took;
            self.typical_bytes = running_bytes;
        }
        self.typical = (self.typical * 7 + lesson.took) / 8;
        self.typical_bytes = (self.typical_bytes * 7 + running_bytes) / 8;
        self.adjust_turns(lesson.turns_taken, was_crowded);
    }

    /// A flow is about to lose its turn.
    pub fn overstayed(&mut self, was_crowded: bool) {
        self.adjust_turns(self.turns_taken, was_crowded);
    }

    /// Moves a quarter up or a third down from the turns that were `taken` then. Going by the present number would count one
    /// round's lesson many times over, and overshoot.
    fn adjust_turns(&mut self, taken: usize, was_crowded: bool) {
        if was_crowded {
            self.turns = self.turns.min(taken * 2 / 3).max(MIN_TURNS);
        } else if !self.ready.is_empty() {
            self.turns = self.turns.max(taken + taken.div_ceil(4));
        }
    }
}
