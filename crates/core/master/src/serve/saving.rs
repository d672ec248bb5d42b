//! Which keys have a put under way, for lookups on other threads.
//!
//! It is only a hint. Two keys that share a cell may lose theirs, but no key has one without a put.

use std::{
    hash::BuildHasher,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use kvkeep_catalog::Name;
use kvkeep_protocol::{KeyedHash, wire::Wire};

/// Sixteen times the puts that are under way at 80,000 a second and 50 ms each.
const CELLS: usize = 1 << 16;

#[derive(Clone)]
pub(crate) struct Saving {
    /// Each holds a key's hash, or zero.
    cells: Arc<[AtomicU64]>,
    seed: u64,
}

impl Saving {
    pub fn new(seed: u64) -> Self {
        Self { cells: (0..CELLS).map(|_| AtomicU64::new(0)).collect(), seed }
    }

    fn hash(&self, name: Name) -> u64 {
        KeyedHash::new(self.seed).hash_one(name) | 1
    }

    fn cell(&self, hash: u64) -> &AtomicU64 {
        &self.cells[(hash >> 1) as usize % CELLS]
    }

    fn store(&self, hash: u64, is_under_way: bool) {
        self.cell(hash).store(if is_under_way { hash } else { 0 }, Relaxed);
    }

    /// On a standby, follows the primary's.
    pub fn copy(&self, changes: &SavingChanges) {
        changes.hashes.iter().for_each(|&(hash, is_under_way)| self.store(hash, is_under_way));
    }

    pub fn has(&self, name: Name) -> bool {
        let hash = self.hash(name);
        self.cell(hash).load(Relaxed) == hash
    }
}

/// The primary's hints, with the changes that the standbys have yet to hear of.
pub(crate) struct SavingLog {
    pub hints: Saving,
    untold: Vec<(u64, bool)>,
}

impl SavingLog {
    pub fn new(seed: u64) -> Self {
        Self { hints: Saving::new(seed), untold: Vec::new() }
    }

    pub fn set(&mut self, name: Name, is_under_way: bool) {
        let hash = self.hints.hash(name);
        self.hints.store(hash, is_under_way);
        self.untold.push((hash, is_under_way));
    }

    pub fn take_changes(&mut self) -> SavingChanges {
        SavingChanges { seed: self.hints.seed, hashes: std::mem::take(&mut self.untold) }
    }
}

#[derive(Clone, Debug, Wire)]
pub(crate) struct SavingChanges {
    seed: u64,
    hashes: Vec<(u64, bool)>,
}

impl SavingChanges {
    pub fn is_empty(&self) -> bool {
        self.hashes.is_empty()
    }

    /// Hints that have none of these changes yet.
    pub fn start_copy(&self) -> Saving {
        Saving::new(self.seed)
    }
}

#[cfg(test)]
mod tests {
    use kvkeep_protocol::KeyDigest;

    use super::*;

    #[test]
    fn digests_that_collide_under_every_seed_of_a_fast_hash_share_no_hint() {
        let key = |low: u128| KeyDigest((0xc0ac_29b7_c97c_50dd << 64 | low).to_le_bytes());
        let (name, mut log) = (|low| Name { tenant: 1.into(), key: key(low) }, SavingLog::new(7));
        log.set(name(0), true);
        assert_eq!((0..1000).filter(|&low| log.hints.has(name(low))).count(), 1);
    }
}
