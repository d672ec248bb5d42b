//! Why a replay fell short of the LRU cache.
//!
//! Invariant: the on-time bytes, less those gained and plus every loss, are exactly the bytes that the LRU cache hit.

use std::collections::HashMap;

use kvkeep_traffic::Request;
use serde::Serialize;

use crate::score::Outcome;

/// In bytes. All that a prefix lacks is put down to the block at which it ended, as things stood when its load began.
#[derive(Debug, Default, PartialEq, Serialize)]
pub struct Losses {
    /// Delivered, but not in time.
    pub late: u64,
    /// The block was unavailable.
    pub cut_short: u64,
    /// An earlier request was saving it.
    pub being_saved: u64,
    /// The earlier request that would save it was still loading or computing.
    pub not_yet_offered: u64,
    /// A save that held it was shed, or did not wholly succeed.
    pub not_saved: u64,
    /// It was saved and is gone, or was declined.
    pub evicted: u64,
    /// Hit beyond what the LRU cache hit.
    pub gained: u64,
}

impl Losses {
    /// Of the requests after the first `warmup`.
    pub fn of(requests: &[Request], outcomes: &[Outcome], lru: &[u64], warmup: usize) -> Self {
        let mut losses = Self::default();
        let mut savers = HashMap::<u64, Vec<&Outcome>>::new();
        for (index, ((request, outcome), &yardstick)) in requests.iter().zip(outcomes).zip(lru).enumerate() {
            let missed = &request.blocks[outcome.hit_blocks as usize..];
            if index >= warmup {
                losses.late += outcome.hit_bytes - outcome.on_time_bytes();
                losses.gained += outcome.hit_bytes.saturating_sub(yardstick);
                let earlier = missed.first().and_then(|gap| savers.get(gap)).map_or(&[][..], Vec::as_slice);
                *losses.cause(outcome, earlier) += yardstick.saturating_sub(outcome.hit_bytes);
            }
            missed.iter().for_each(|block| savers.entry(*block).or_default().push(outcome));
        }
        losses
    }

    fn cause(&mut self, load: &Outcome, savers: &[&Outcome]) -> &mut u64 {
        let unfinished = || savers.iter().rev().filter(|saver| saver.save_ended > load.load_began);
        if load.cut_short {
            &mut self.cut_short
        } else if unfinished().any(|saver| saver.save_began <= load.load_began) {
            &mut self.being_saved
        } else if unfinished().next().is_some() {
            &mut self.not_yet_offered
        } else if savers.iter().any(|saver| saver.shed_blocks + saver.unavailable_blocks > 0) {
            &mut self.not_saved
        } else {
            &mut self.evicted
        }
    }

    pub fn named(&self) -> [(&'static str, u64); 6] {
        [
            ("late", self.late),
            ("cut short", self.cut_short),
            ("being saved", self.being_saved),
            ("not yet offered", self.not_yet_offered),
            ("not saved", self.not_saved),
            ("evicted", self.evicted),
        ]
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn each_lost_byte_has_one_cause() {
        let at = Duration::from_millis;
        let load = |ms| Outcome { due: at(ms), load_began: at(ms), load_ended: at(ms + 1), ..Outcome::default() };
        let outcomes = [
            Outcome { save_began: at(10), save_ended: at(20), ..load(0) },
            load(5),
            load(15),
            Outcome { shed_blocks: 1, ..load(30) },
            load(40),
            Outcome { cut_short: true, ..load(50) },
            Outcome { hit_blocks: 1, hit_bytes: 40, load_ended: at(900), ..load(60) },
        ];
        let requests = outcomes.map(|outcome| Request { at: outcome.due, blocks: vec![7], ..Request::default() });
        let expected =
            Losses { not_yet_offered: 1, being_saved: 2, evicted: 4, not_saved: 8, cut_short: 16, late: 40, gained: 8 };
        assert_eq!(Losses::of(&requests, &outcomes, &[0, 1, 2, 4, 8, 16, 32], 1), expected);
    }
}
