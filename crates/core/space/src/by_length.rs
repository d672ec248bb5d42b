//! The holes that are worth choosing from, in order of length.
//!
//! Most holes of an aged disk are slivers that no object fits, and that only wait for a neighbour to go. Leaving them
//! out halves the work of a put, and saves a third of the memory. The free map says how long a hole must be.
//!
//! Invariant: a hole is listed exactly if it is as long as the floor at its start. The floor changes by a sweep across
//! the disk, a few holes at each call, so that no call is slow.

use crate::{
    runs::{Run, Runs},
    tree::Tree,
};

/// Longest first, so that the last key not above a length's is the best fit, and the lowest of equals.
fn key(length: u64, start: u64) -> u128 {
    !(u128::from(length) << 64 | u128::from(start))
}

fn hole_of((key, ()): (u128, ())) -> Run {
    let (length, start) = ((!key >> 64) as u64, !key as u64);
    Run { start, end: start + length }
}

#[derive(Clone, Debug)]
pub struct ByLength {
    listed: Tree<u128, ()>,
    longest: u64,
    floor: u64,
    /// Holds from `swept` on. It equals `floor` unless a sweep is under way.
    old_floor: u64,
    swept: u64,
}

impl ByLength {
    pub fn of(holes: &[Run], floor: u64) -> Self {
        let listed = holes.iter().filter(|hole| hole.length() >= floor);
        let mut keys: Vec<_> = listed.map(|hole| key(hole.length(), hole.start)).collect();
        keys.sort_unstable();
        let listed = Tree::of_sorted(keys.into_iter().map(|key| (key, ())));
        Self { longest: hole_of((listed.first_key(), ())).length(), listed, floor, old_floor: floor, swept: 0 }
    }

    /// Zero if no hole is listed.
    pub fn longest(&self) -> u64 {
        self.longest
    }

    pub fn longest_first(&self) -> impl Iterator<Item = Run> {
        self.listed.iter_from(0).map(hole_of)
    }

    /// The hole that [`Self::remove_fit`] would give, if any is long enough.
    pub fn best_fit(&self, length: u64) -> Option<Run> {
        self.listed.last_up_to(key(length, 0)).map(hole_of)
    }

    /// Reads ahead for adding or removing each of these holes, or one about as long.
    pub fn prefetch<'a>(holes: impl Iterator<Item = (&'a Self, Run)>) {
        let listed = holes.filter(|(this, hole)| this.lists(*hole));
        Tree::prefetch(listed.map(|(this, hole)| (&this.listed, key(hole.length(), hole.start))));
    }

    fn lists(&self, hole: Run) -> bool {
        hole.length() >= if hole.start < self.swept { self.floor } else { self.old_floor }
    }

    /// The hole may be empty.
    #[inline]
    pub fn add(&mut self, hole: Run) {
        if self.lists(hole) {
            self.list(hole);
        }
    }

    /// The hole may be empty.
    #[inline]
    pub fn remove(&mut self, hole: Run) {
        if self.lists(hole) {
            self.unlist(hole);
        }
    }

    /// Removes the shortest hole that is this long, or else the longest. There must be a hole.
    pub fn remove_fit(&mut self, length: u64) -> Run {
        self.remove_up_to(key(length, 0).max(self.listed.first_key()))
    }

    fn list(&mut self, hole: Run) {
        let key = key(hole.length(), hole.start);
        self.listed.edit(key, |mut leaf, rank| leaf.insert(rank, key, ()));
        self.longest = self.longest.max(hole.length());
    }

    fn unlist(&mut self, hole: Run) {
        assert_eq!(self.remove_up_to(key(hole.length(), hole.start)), hole);
    }

    fn remove_up_to(&mut self, key: u128) -> Run {
        let removed = self.listed.edit(key, |mut leaf, rank| {
            let removed = leaf.page.keys[rank - 1];
            leaf.remove(rank - 1);
            removed
        });
        self.longest = hole_of((self.listed.first_key(), ())).length();
        hole_of((removed, ()))
    }

    /// Starts a sweep toward `ideal` if the floor is wrong by a factor of two, or takes one on by `steps` holes.
    #[inline]
    pub fn follow(&mut self, ideal: u64, holes: &Runs, steps: impl FnOnce() -> u64) {
        if self.floor != self.old_floor {
            self.sweep(holes, steps());
        } else if ideal.max(self.floor) / 2 >= ideal.min(self.floor) {
            (self.floor, self.swept) = (ideal, 0);
        }
    }

    #[cold]
    fn sweep(&mut self, holes: &Runs, steps: u64) {
        let mut holes = holes.iter_from(self.swept);
        for _ in 0..steps {
            let Some(hole) = holes.next() else { return self.old_floor = self.floor };
            let was_listed = self.lists(hole);
            self.swept = hole.start + 1;
            match (was_listed, self.lists(hole)) {
                (false, true) => self.list(hole),
                (true, false) => self.unlist(hole),
                _ => {}
            }
        }
    }
}
