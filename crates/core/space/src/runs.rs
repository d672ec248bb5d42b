//! A set of blocks, kept as runs. Adding or removing a range takes one search, and nearly always edits one leaf.
//!
//! Invariant: no run is empty, and no two touch.

use kvkeep_protocol::{Extent, limits::BLOCK_BYTES};

use crate::tree::Tree;

/// The blocks from `start` up to, but without, `end`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Run {
    pub start: u64,
    pub end: u64,
}

impl Run {
    pub fn of(extent: Extent) -> Self {
        Self { start: extent.offset / BLOCK_BYTES, end: extent.end() / BLOCK_BYTES }
    }

    pub fn length(self) -> u64 {
        self.end - self.start
    }

    pub fn extent(self) -> Extent {
        Extent { offset: self.start * BLOCK_BYTES, length: self.length() * BLOCK_BYTES }
    }

    /// Takes off the first `length` blocks.
    pub fn cut(&mut self, length: u64) -> Self {
        self.start += length;
        Self { start: self.start - length, end: self.start }
    }
}

/// Each run's end, by its start.
#[derive(Clone, Debug, Default)]
pub struct Runs(Tree<u64, u64>);

impl Runs {
    pub fn of_sorted(runs: &[Run]) -> Self {
        Self(Tree::of_sorted(runs.iter().map(|run| (run.start, run.end))))
    }

    /// The runs that start at this block or later.
    pub fn iter_from(&self, block: u64) -> impl Iterator<Item = Run> {
        self.0.iter_from(block).map(|(start, end)| Run { start, end })
    }

    pub fn to_vec(&self) -> Vec<Run> {
        let mut runs = Vec::new();
        self.0.for_each(&mut |start, end| runs.push(Run { start, end }));
        runs
    }

    /// The last run that starts before this block.
    #[inline]
    pub fn last_before(&self, block: u64) -> Option<Run> {
        self.0.last_up_to(block.checked_sub(1)?).map(|(start, end)| Run { start, end })
    }

    /// Reads ahead for a change to each of these ranges. The extents may be nonsense.
    pub fn prefetch<'a>(ranges: impl Iterator<Item = (&'a Self, Extent)>) {
        let mut last_end = u64::MAX;
        // A range that follows on from the last is nearly always in the same leaf.
        let apart = ranges.filter(|(_, extent)| std::mem::replace(&mut last_end, extent.end()) != extent.offset);
        Tree::prefetch(apart.map(|(runs, extent)| (&runs.0, Run::of(extent).end)));
    }

    /// Gives the run that `range` has become part of. Changes nothing and gives `None` if any of it is in the set.
    pub fn add(&mut self, range: Run) -> Option<Run> {
        enum Outcome {
            Joined(Run),
            Overlaps,
            /// The run after is the first of its leaf, so any run before lies in another.
            Straddles(Run),
        }
        let outcome = self.0.edit(range.end, |mut leaf, rank| {
            let (starts, ends) = (&mut leaf.page.keys, &mut leaf.page.values);
            let joins_next = rank > 0 && starts[rank - 1] == range.end;
            let at = rank - usize::from(joins_next);
            let mut joined = Run { start: range.start, end: if joins_next { ends[at] } else { range.end } };
            if at == 0 && joins_next {
                return Outcome::Straddles(joined);
            } else if at > 0 && ends[at - 1] > range.start {
                return Outcome::Overlaps;
            } else if at > 0 && ends[at - 1] == range.start {
                (joined.start, ends[at - 1]) = (starts[at - 1], joined.end);
                if joins_next {
                    leaf.remove(at);
                }
            } else if joins_next {
                starts[at] = range.start;
            } else {
                leaf.insert(at, range.start, range.end);
            }
            Outcome::Joined(joined)
        });
        match outcome {
            Outcome::Joined(joined) => Some(joined),
            Outcome::Overlaps => None,
            Outcome::Straddles(joined) => self.add_across_leaves(range, joined),
        }
    }

    fn add_across_leaves(&mut self, range: Run, joined: Run) -> Option<Run> {
        match self.last_before(range.end) {
            Some(before) if before.end > range.start => None,
            Some(before) if before.end == range.start => {
                self.0.edit(range.end, |mut leaf, rank| leaf.remove(rank - 1));
                self.0.edit(before.start, |leaf, rank| leaf.page.values[rank - 1] = joined.end);
                Some(Run { start: before.start, end: joined.end })
            }
            _ => {
                self.0.edit(range.end, |leaf, rank| leaf.page.keys[rank - 1] = range.start);
                Some(joined)
            }
        }
    }

    /// Removes whatever part of `range` is in the set, and gives how many blocks that was.
    pub fn subtract(&mut self, range: Run) -> u64 {
        let mut removed = 0;
        let mut more = range.start < range.end;
        while more {
            more = self.0.edit(range.end - 1, |mut leaf, rank| {
                let Some(at) = rank.checked_sub(1).filter(|&at| leaf.page.values[at] > range.start) else {
                    return false;
                };
                let (start, end) = (leaf.page.keys[at], leaf.page.values[at]);
                removed += end.min(range.end) - start.max(range.start);
                match (start < range.start, range.end < end) {
                    (false, false) => leaf.remove(at),
                    (false, true) => leaf.page.keys[at] = range.end,
                    (true, false) => leaf.page.values[at] = range.start,
                    (true, true) => {
                        leaf.page.values[at] = range.start;
                        leaf.insert(rank, range.end, end);
                    }
                }
                start > range.start
            });
        }
        removed
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    use super::*;

    #[test]
    fn agrees_with_a_bitmap_over_many_leaves() {
        const BLOCKS: u64 = 150_000;
        // At the very end of the numbers, where a run's end is also the padding of a page.
        const FIRST: u64 = u64::MAX - BLOCKS;
        let rng = &mut SmallRng::seed_from_u64(1);
        let (mut runs, mut bitmap) = (Runs::default(), vec![false; BLOCKS as usize]);
        for (add_share, longest) in [(0.6, 3), (1.0, 2), (1.0, 1), (0.5, 4), (0.9, 200), (0.0, 9)] {
            for _ in 0..BLOCKS {
                let from = rng.random_range(0..BLOCKS);
                let to = BLOCKS.min(from + rng.random_range(1..=longest));
                let (range, bits) = (Run { start: FIRST + from, end: FIRST + to }, from as usize..to as usize);
                if !rng.random_bool(add_share) {
                    assert_eq!(runs.subtract(range) as usize, bitmap[bits.clone()].iter().filter(|&&set| set).count());
                    bitmap[bits].fill(false);
                } else if bitmap[bits.clone()].contains(&true) {
                    assert_eq!(runs.add(range), None);
                } else {
                    let before = bitmap[..bits.start].iter().rev().take_while(|&&set| set).count() as u64;
                    let after = bitmap[bits.end..].iter().take_while(|&&set| set).count() as u64;
                    assert_eq!(runs.add(range), Some(Run { start: range.start - before, end: range.end + after }));
                    bitmap[bits].fill(true);
                }
            }
            let mut rest = Run { start: FIRST, end: u64::MAX };
            let stretches = bitmap.chunk_by(|a, b| a == b).map(|same| (same[0], rest.cut(same.len() as u64)));
            assert!(runs.iter_from(0).eq(stretches.filter_map(|(set, run)| set.then_some(run))));
            assert!(runs.iter_from(0).eq(runs.to_vec()));
        }
    }
}
