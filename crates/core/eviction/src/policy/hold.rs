//! A chain goes last for a short while after a load or a save, since the next step of its prompt may be on its way.
//!
//! The policy counts ages in ticks of traffic, and the hold is a time. So this notes which tick it was at some recent times.

use std::{collections::VecDeque, time::Duration};

use kvkeep_protocol::Time;

/// Longer than most prefills. Five seconds cost up to 0.3 points of hit rate, as journal/whole-subtrees.md shows.
const HOLD: Duration = Duration::from_secs(2);
/// The hold may end this much late.
const STEP: Duration = Duration::from_millis(125);

#[derive(Default)]
pub(super) struct Hold {
    /// Oldest first.
    ticks: VecDeque<(Time, u32)>,
}

impl Hold {
    pub fn advance(&mut self, now: Time, tick: u32) {
        if self.ticks.back().is_none_or(|&(last, _)| now >= last + STEP) {
            self.ticks.push_back((now, tick));
        }
        while self.ticks.pop_front_if(|&mut (at, _)| now >= at + STEP + HOLD).is_some() {}
    }

    /// The blocks that are younger than this were used within the hold.
    pub fn age(&self, tick: u32) -> u32 {
        self.ticks.front().map_or(0, |&(_, first)| tick.wrapping_sub(first))
    }
}
