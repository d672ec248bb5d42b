//! From each block of a reserved run but the first, to the first, by which the reservation goes.

use std::hash::BuildHasher;

use kvkeep_catalog::{Name, Save};
use kvkeep_protocol::{HashIndex, KeyDigest, KeyedHash, TenantId};

/// Ten milliseconds of blocks at the fleet's peak.
const USUAL_BLOCKS: usize = 1 << 12;

pub(super) struct LaterBlocks {
    hash: KeyedHash,
    index: HashIndex,
    firsts: Vec<Name>,
    vacant: Vec<u32>,
    /// Of the last run.
    hashes: Vec<u64>,
}

impl LaterBlocks {
    pub fn new(hash: KeyedHash) -> Self {
        Self { hash, index: HashIndex::with_capacity(0), firsts: Vec::new(), vacant: Vec::new(), hashes: Vec::new() }
    }

    /// `has_it` tells whether the run with that first block has this one.
    #[inline]
    pub fn first(&self, block: Name, has_it: impl Fn(Name) -> bool) -> Option<Name> {
        let hash = (!self.index.is_empty()).then(|| self.hash.hash_one(block))?;
        self.index.find(hash, |run| has_it(self.firsts[run as usize])).map(|run| self.firsts[run as usize])
    }

    pub fn prefetch(&mut self, tenant: TenantId, keys: &[KeyDigest]) {
        self.hashes.clear();
        self.hashes.extend(keys.iter().map(|&key| self.hash.hash_one(Name { tenant, key })));
        self.index.prefetch(&self.hashes);
    }

    pub fn insert(&mut self, save: &Save) {
        let Some((&key, later)) = save.run_keys.split_first() else { return };
        self.prefetch(save.tenant, later);
        let (first, run) = (Name { tenant: save.tenant, key }, self.vacant.pop().unwrap_or(self.firsts.len() as u32));
        match self.firsts.get_mut(run as usize) {
            Some(vacant) => *vacant = first,
            None => self.firsts.push(first),
        }
        self.hashes.iter().for_each(|&hash| self.index.insert(hash, run));
    }

    pub fn remove(&mut self, save: &Save) {
        let Some((&key, later)) = save.run_keys.split_first() else { return };
        self.prefetch(save.tenant, later);
        let is_its = |run| self.firsts[run as usize] == Name { tenant: save.tenant, key };
        let run = self.index.find(self.hashes[0], is_its).expect("it was inserted");
        self.hashes.iter().for_each(|&hash| self.index.remove(hash, run));
        self.vacant.push(run);
    }

    pub fn shrink(&mut self) {
        self.index.shrink(USUAL_BLOCKS);
    }
}
