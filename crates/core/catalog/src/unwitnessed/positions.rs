//! A position in the log for each of some keys. Millions come and go each second, and nearly all go together.

use std::{collections::BTreeMap, io};

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{HashIndex, KeyDigest};
use twox_hash::XxHash3_64;

/// It is stored as a map in order of key.
#[derive(Clone, Debug)]
pub(super) struct Positions {
    entries: Vec<(KeyDigest, u64)>,
    index: HashIndex,
    hash_seed: u64,
}

impl Positions {
    pub fn new(hash_seed: u64) -> Self {
        Self { entries: Vec::new(), index: HashIndex::with_capacity(0), hash_seed }
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn in_order(&self) -> BTreeMap<KeyDigest, u64> {
        self.entries.iter().copied().collect()
    }

    #[inline]
    fn hash(&self, key: KeyDigest) -> u64 {
        XxHash3_64::oneshot_with_seed(self.hash_seed, &key.0)
    }

    #[inline]
    fn find(&self, hash: u64, key: KeyDigest) -> Option<usize> {
        self.index.find(hash, |at| self.entries[at as usize].0 == key).map(|at| at as usize)
    }

    #[inline]
    pub fn prefetch(&self, keys: &[KeyDigest]) {
        keys.iter().for_each(|&key| self.index.prefetch(&[self.hash(key)]));
    }

    #[inline]
    pub fn get(&self, key: KeyDigest) -> Option<u64> {
        self.find(self.hash(key), key).map(|at| self.entries[at].1)
    }

    /// Says whether the key is new.
    #[inline]
    pub fn set(&mut self, key: KeyDigest, position: u64) -> bool {
        let hash = self.hash(key);
        if let Some(at) = self.find(hash, key) {
            self.entries[at].1 = position;
            return false;
        }
        self.index.insert(hash, self.entries.len() as u32);
        self.entries.push((key, position));
        true
    }

    pub fn keep_after(&mut self, position: u64) {
        self.index.shrink(1);
        self.index.clear();
        self.entries.shrink_to(4 * self.len());
        self.entries.retain(|&(_, own)| own > position);
        for (at, &(key, _)) in (0..).zip(&self.entries) {
            self.index.insert(self.hash(key), at);
        }
    }
}

impl PartialEq for Positions {
    fn eq(&self, other: &Self) -> bool {
        self.in_order() == other.in_order()
    }
}

impl BorshSerialize for Positions {
    fn serialize<W: io::Write>(&self, out: &mut W) -> io::Result<()> {
        self.in_order().serialize(out)
    }
}

impl BorshDeserialize for Positions {
    fn deserialize_reader<R: io::Read>(input: &mut R) -> io::Result<Self> {
        let listed = Vec::<(KeyDigest, u64)>::deserialize_reader(input)?;
        // The seed follows from all of the keys, so nobody can choose them to suit it.
        let mut positions =
            Self::new(listed.iter().fold(0, |seed, (key, at)| XxHash3_64::oneshot_with_seed(seed ^ at, &key.0)));
        listed.into_iter().for_each(|(key, position)| _ = positions.set(key, position));
        Ok(positions)
    }
}
