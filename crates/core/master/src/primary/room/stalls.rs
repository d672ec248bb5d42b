//! Where room is short, the puts under way may hold only an allowance of it. Those that have stalled keep the others
//! waiting only for a while.

use std::{mem, time::Duration};

use kvkeep_protocol::Time;
use kvkeep_space::{Stalled, exceeds_allowance};
use rustc_hash::FxHashMap;

use super::queue::Line;

/// Longer than nearly all calls' deadlines, so that an overload's timeouts never count as stalls.
pub(super) const STALL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(in crate::primary) struct Stalls(FxHashMap<Line, Stalled>);

impl Stalls {
    /// How much of what is under way in a line of this capacity counts toward its allowance.
    pub fn counted(&mut self, now: Time, line: Line, capacity: u64, under_way: u64) -> u64 {
        under_way.saturating_sub(self.0.get_mut(&line).map_or(0, |stalled| stalled.excuse(now, capacity)))
    }

    /// Whether a put that needs `more` must wait for those that hold some of this capacity, and evict nothing.
    pub fn must_wait(&mut self, now: Time, line: Line, capacity: u64, under_way: u64, more: u64) -> bool {
        exceeds_allowance(capacity, self.counted(now, line, capacity, under_way), more)
    }

    /// Takes in all that stalled puts hold, each with when it was granted.
    pub(super) fn recount(&mut self, stalled: impl Iterator<Item = (Time, Line, u64)>) {
        let before = mem::take(&mut self.0);
        for (granted, line, amount) in stalled {
            let emptied = || before.get(&line).copied().unwrap_or_default().emptied();
            self.0.entry(line).or_insert_with(emptied).add(granted, amount);
        }
    }
}
