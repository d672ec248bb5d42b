//! A memory of blocks that were evicted or declined, so that a conversation which returns keeps its history.
//!
//! A chain comes back as a whole, so one key can speak for many: only tips and a sample of other keys are kept.
//! Invariant: the table takes about four bytes for each record. A false match only misjudges a block.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use kvkeep_protocol::{KeyDigest, prefetch};

use crate::{history::History, shared::Shared};

const WAYS: usize = 8;
const RECORDS_PER_GHOST: usize = 2;
/// One key in this many is kept although it is no tip, so that a shared document is recognised too.
const SAMPLE: u8 = 16;
/// Sets made ready at each eviction. Touching fresh memory is slow, so all at once would stall the master.
const SETS_AT_ONCE: usize = 4;

/// What to remember a run by: the deepest of its blocks that a prompt which returns is sure to include, since the last may be
/// a partial one. One that speaks for several is changed so as to be in the sample, in a byte that finding it does not read.
pub fn ghost_key(run: &[KeyDigest]) -> KeyDigest {
    let [.., mut key, _] = *run else { return run[0] };
    key.0[15] = 0;
    key
}

#[derive(Clone, Copy)]
pub struct Ghost {
    pub history: History,
    pub used: u32,
}

impl Ghost {
    fn unpack(word: u64) -> Option<Self> {
        (word != 0).then(|| Self { history: History::unpack(word as u32), used: (word >> 32) as u32 })
    }
}

/// A cache line of words: the tick of last use, a fingerprint that is never zero, and the history.
#[derive(Default)]
#[repr(align(64))]
struct Set([AtomicU64; WAYS]);

impl Set {
    fn way(&self, key: &KeyDigest) -> Option<usize> {
        let fingerprint = fingerprint(key);
        self.0.iter().position(|word| word.load(Relaxed) as u32 >> History::BITS == fingerprint)
    }

    fn ghost(&self, way: usize) -> Option<Ghost> {
        Ghost::unpack(self.0[way].load(Relaxed))
    }
}

/// A clone shares the sets, and may read them on another thread.
#[derive(Clone, Default)]
pub struct Ghosts {
    sets: Shared<Set>,
    /// Keys are spread over this many sets, of which only the first are in use yet.
    planned: usize,
    ready: usize,
}

impl Ghosts {
    /// See [`Shared::follow`].
    pub fn follow(&mut self, original: &Self) {
        self.sets.follow(&original.sets);
        (self.planned, self.ready) = (original.planned, original.ready);
    }

    #[inline]
    pub fn prefetch(&self, key: &KeyDigest) {
        self.set(key).into_iter().for_each(|set| prefetch(&self.sets[set]));
    }

    pub fn len(&self) -> usize {
        self.ready * WAYS
    }

    pub fn memory_bytes(&self) -> usize {
        self.sets.len() * size_of::<Set>()
    }

    pub fn at(&self, index: usize) -> Option<Ghost> {
        self.sets[index / WAYS].ghost(index % WAYS)
    }

    pub fn find(&self, key: &KeyDigest) -> Option<Ghost> {
        let set = &self.sets[self.set(key)?];
        set.ghost(set.way(key)?)
    }

    pub fn take(&mut self, key: &KeyDigest) -> Option<Ghost> {
        let set = &self.sets[self.set(key)?];
        Ghost::unpack(set.0[set.way(key)?].swap(0, Relaxed))
    }

    /// Displaces the ghost of least `value` in the key's set.
    pub fn remember<W: Ord>(&mut self, key: &KeyDigest, ghost: Ghost, records: usize, value: impl Fn(Ghost) -> W) {
        self.grow(records);
        let Some(index) = self.set(key).filter(|_| ghost.history.tip || key.0[15].is_multiple_of(SAMPLE)) else {
            return;
        };
        let set = &self.sets[index];
        let way = set.way(key).or_else(|| (0..WAYS).min_by_key(|&way| set.ghost(way).map(&value)));
        let word = u64::from(ghost.used) << 32 | u64::from(fingerprint(key) << History::BITS | ghost.history.pack());
        set.0[way.expect("a set has ways")].store(word, Relaxed);
    }

    /// Fingerprints cannot be rehashed, so growth forgets. It is rare, as eviction begins when the disks are full.
    fn grow(&mut self, records: usize) {
        let wanted = (records / RECORDS_PER_GHOST + 1).div_ceil(WAYS);
        if wanted > self.planned + self.planned / 4 {
            (self.planned, self.ready) = (wanted, 0);
        }
        for set in self.ready..self.planned.min(self.ready + SETS_AT_ONCE) {
            self.sets.grow_to(set + 1);
            self.sets[set].0.iter().for_each(|word| word.store(0, Relaxed));
            self.ready += 1;
        }
    }

    fn set(&self, key: &KeyDigest) -> Option<usize> {
        let hash = u64::from(u128::from_le_bytes(key.0) as u32);
        Some(((hash * self.planned as u64) >> 32) as usize).filter(|&set| set < self.ready)
    }
}

fn fingerprint(key: &KeyDigest) -> u32 {
    ((u128::from_le_bytes(key.0) >> 32) as u32 >> History::BITS).max(1)
}
