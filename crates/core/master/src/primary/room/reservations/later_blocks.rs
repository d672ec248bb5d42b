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
}

impl LaterBlocks {
    pub fn new(hash: KeyedHash) -> Self {
        Self { hash, index: HashIndex::with_capacity(0), firsts: Vec::new(), vacant: Vec::new() }
    }

    /// `has_it` tells whether the run with that first block has this one.
    #[inline]
    pub fn first(&self, block: Name, has_it: impl Fn(Name) -> bool) -> Option<Name> {
        let hash = (!self.index.is_empty()).then(|| self.hasher(block.tenant).hash_one(block.key))?;
        self.index.find(hash, |run| has_it(self.firsts[run as usize])).map(|run| self.firsts[run as usize])
    }

    #[inline]
    fn hasher(&self, tenant: TenantId) -> KeyedHash {
        KeyedHash::new(self.hash.hash_one(tenant))
    }

    pub fn may_have_any(&self, tenant: TenantId, keys: &[KeyDigest]) -> bool {
        if self.index.is_empty() {
            return false;
        }
        let mut may_have = false;
        self.hasher(tenant).in_batches(keys, |_, hashes| {
            self.index.prefetch(hashes);
            may_have |= hashes.iter().any(|&hash| self.index.find(hash, |_| true).is_some());
        });
        may_have
    }

    pub fn insert(&mut self, save: &Save) {
        let Some((&key, later)) = save.run_keys.split_first() else { return };
        let (first, run) = (Name { tenant: save.tenant, key }, self.vacant.pop().unwrap_or(self.firsts.len() as u32));
        match self.firsts.get_mut(run as usize) {
            Some(vacant) => *vacant = first,
            None => self.firsts.push(first),
        }
        self.hasher(save.tenant)
            .in_batches(later, |_, hashes| hashes.iter().for_each(|&hash| self.index.insert(hash, run)));
    }

    pub fn remove(&mut self, save: &Save) {
        let Some((&key, later)) = save.run_keys.split_first() else { return };
        let is_its = |run| self.firsts[run as usize] == Name { tenant: save.tenant, key };
        let hasher = self.hasher(save.tenant);
        let run = self.index.find(hasher.hash_one(later[0]), is_its).expect("it was inserted");
        hasher.in_batches(later, |_, hashes| {
            self.index.prefetch(hashes);
            hashes.iter().for_each(|&hash| self.index.remove(hash, run));
        });
        self.vacant.push(run);
    }

    pub fn shrink(&mut self) {
        self.index.shrink(USUAL_BLOCKS);
    }
}
