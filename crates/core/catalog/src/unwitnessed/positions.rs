//! A position in the log for each of some keys. Millions come and go each second, and nearly all go together.

use std::{collections::BTreeMap, hash::BuildHasher, io};

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{HashIndex, KeyDigest, KeyedHash};

/// It is stored as a map in order of key.
#[derive(Clone, Debug)]
pub(super) struct Positions {
    entries: Vec<(KeyDigest, u64)>,
    index: HashIndex,
    /// `None` until a change brings the secret, which is not stored. Until then `entries` is in order, and `index` is empty.
    hash_seed: Option<u64>,
}

impl Positions {
    pub fn new() -> Self {
        Self { entries: Vec::new(), index: HashIndex::with_capacity(0), hash_seed: None }
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn in_order(&self) -> BTreeMap<KeyDigest, u64> {
        self.entries.iter().copied().collect()
    }

    #[inline]
    fn hasher(&self) -> KeyedHash {
        KeyedHash::new(self.hash_seed.unwrap_or_default())
    }

    #[inline]
    fn find(&self, hash: u64, key: KeyDigest) -> Option<usize> {
        self.index.find(hash, |at| self.entries[at as usize].0 == key).map(|at| at as usize)
    }

    #[inline]
    pub fn prefetch(&self, key: KeyDigest) {
        self.index.prefetch(&[self.hasher().hash_one(key)]);
    }

    pub fn latest_of(&self, keys: &[KeyDigest]) -> Option<u64> {
        if self.hash_seed.is_none() {
            let found = keys.iter().filter_map(|key| self.entries.binary_search_by_key(key, |entry| entry.0).ok());
            return found.map(|at| self.entries[at].1).max();
        }
        if let [key] = *keys {
            return self.find(self.hasher().hash_one(key), key).map(|at| self.entries[at].1);
        }
        let mut latest = None;
        self.hasher().in_batches(keys, |keys, hashes| {
            self.index.prefetch(hashes);
            for at in keys.iter().zip(hashes).filter_map(|(&key, &hash)| self.find(hash, key)) {
                latest = latest.max(Some(self.entries[at].1));
            }
        });
        latest
    }

    /// Says how many of the keys are new.
    pub fn set(&mut self, keys: &[KeyDigest], position: u64, hash_seed: u64) -> usize {
        if self.hash_seed.is_none() {
            self.hash_seed = Some(hash_seed);
            self.fill_index();
        }
        let before = self.len();
        self.hasher().in_batches(keys, |keys, hashes| {
            self.index.prefetch(hashes);
            for (&key, &hash) in keys.iter().zip(hashes) {
                if let Some(at) = self.find(hash, key) {
                    self.entries[at].1 = position;
                } else {
                    self.index.insert(hash, self.entries.len() as u32);
                    self.entries.push((key, position));
                }
            }
        });
        self.len() - before
    }

    pub fn keep_after(&mut self, position: u64) {
        self.index.shrink(1);
        self.index.clear();
        self.entries.shrink_to(4 * self.len());
        self.entries.retain(|&(_, own)| own > position);
        if self.hash_seed.is_some() {
            self.fill_index();
        }
    }

    fn fill_index(&mut self) {
        for (at, &(key, _)) in (0..).zip(&self.entries) {
            self.index.insert(self.hasher().hash_one(key), at);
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
        Ok(Self { entries: BTreeMap::from_iter(listed).into_iter().collect(), ..Self::new() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stored_keys_are_found_before_and_after_the_secret_comes() {
        let listed = Vec::from_iter((0..1000u64).rev().map(|key| (KeyDigest::from(u128::from(key)), key)));
        let mut positions = Positions::try_from_slice(&borsh::to_vec(&listed).unwrap()).unwrap();
        let found = |it: &Positions| Vec::from_iter((0..2000u128).filter_map(|key| it.latest_of(&[key.into()])));
        assert_eq!(found(&positions), Vec::from_iter(0..1000));
        positions.keep_after(99);
        assert_eq!(found(&positions), Vec::from_iter(100..1000));
        assert_eq!([500, 1000].map(|key| positions.set(&[u128::from(key).into()], key, 7)), [0, 1]);
        assert_eq!((found(&positions), positions.hash_seed), (Vec::from_iter(100..=1000), Some(7)));
        positions.keep_after(199);
        assert_eq!(found(&positions), Vec::from_iter(200..=1000));
    }
}
