//! The blocks that were evicted lately. Every master keeps them, so that a new primary knows them too.
//!
//! A save that goes on from such a block counted on it. One that goes on from a block which has long been missing is taken to
//! know that, as an engine with a sliding window does, unless its client saw the block stored. So a block is forgotten after one or two [`PERIOD`]s.

use std::{hash::BuildHasher, time::Duration};

use kvkeep_catalog::{Catalog, Cause, Name, Removal};
use kvkeep_protocol::{KeyedHash, Time};
use rustc_hash::FxHashSet;

/// Longer than the prefill between a prompt's load and its save.
const PERIOD: Duration = Duration::from_secs(30);
/// A period ends early at this many blocks, which take 36 MiB. That is 120,000 a second.
const MAX_BLOCKS: usize = 7 << 19;

#[derive(Default)]
struct Period {
    began: Time,
    hashes: FxHashSet<u64>,
}

pub(crate) struct RecentEvictions {
    /// The present one, and the one before it.
    periods: [Period; 2],
    hash: KeyedHash,
}

impl RecentEvictions {
    pub fn new(hash_seed: u64) -> Self {
        Self { periods: Default::default(), hash: KeyedHash::new(hash_seed) }
    }

    pub fn observe(&mut self, now: Time, catalog: &Catalog, removal: &Removal) {
        if removal.cause == Cause::Evicted {
            let tenant = catalog.tenant(removal.record.tenant).id;
            removal.blocks().iter().for_each(|&key| self.insert(now, Name { tenant, key }));
        }
    }

    pub fn contains(&self, now: Time, name: Name) -> bool {
        self.period_of(now, name).is_some()
    }

    /// Counts a block as evicted along with its parent. It is forgotten with that too, so no chain stays cut for good.
    pub fn insert_behind(&mut self, now: Time, parent: Name, name: Name) {
        match self.period_of(now, parent) {
            Some(1) if self.periods[1].hashes.len() >= MAX_BLOCKS => {}
            Some(1) => _ = self.periods[1].hashes.insert(self.hash.hash_one(name)),
            _ => self.insert(now, name),
        }
    }

    pub fn insert(&mut self, now: Time, name: Name) {
        let present = &self.periods[0];
        if now >= present.began + PERIOD || present.hashes.len() >= MAX_BLOCKS {
            self.periods.swap(0, 1);
            self.periods[0].began = now;
            self.periods[0].hashes.clear();
        }
        self.periods[0].hashes.insert(self.hash.hash_one(name));
    }

    fn period_of(&self, now: Time, name: Name) -> Option<usize> {
        let hash = self.hash.hash_one(name);
        self.periods.iter().position(|period| now < period.began + 2 * PERIOD && period.hashes.contains(&hash))
    }
}
