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

use foldhash::fast::FixedState;
use kvkeep_catalog::Name;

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

    fn cell(&self, name: Name) -> (&AtomicU64, u64) {
        let hash = FixedState::with_seed(self.seed).hash_one(name);
        (&self.cells[hash as usize % CELLS], hash | 1)
    }

    pub fn set(&self, name: Name, is_under_way: bool) {
        let (cell, hash) = self.cell(name);
        cell.store(if is_under_way { hash } else { 0 }, Relaxed);
    }

    pub fn has(&self, name: Name) -> bool {
        let (cell, hash) = self.cell(name);
        cell.load(Relaxed) == hash
    }
}
