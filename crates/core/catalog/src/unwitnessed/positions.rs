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
    fn hash(&self, key: KeyDigest) -> u64 {
        XxHash3_64::oneshot_with_seed(self.hash_seed.unwrap_or_default(), &key.0)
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
        let at = match self.hash_seed {
            Some(_) => self.find(self.hash(key), key),
            None => self.entries.binary_search_by_key(&key, |entry| entry.0).ok(),
        };
        at.map(|at| self.entries[at].1)
    }

    /// Says whether the key is new.
    #[inline]
    pub fn set(&mut self, key: KeyDigest, position: u64, hash_seed: u64) -> bool {
        if self.hash_seed.is_none() {
            self.hash_seed = Some(hash_seed);
            self.fill_index();
        }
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
        if self.hash_seed.is_some() {
            self.fill_index();
        }
    }

    fn fill_index(&mut self) {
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
        let found = |it: &Positions| Vec::from_iter((0..2000u128).filter_map(|key| it.get(key.into())));
        assert_eq!(found(&positions), Vec::from_iter(0..1000));
        positions.keep_after(99);
        assert_eq!(found(&positions), Vec::from_iter(100..1000));
        assert!(!positions.set(500.into(), 500, 7) && positions.set(1000.into(), 1000, 7));
        assert_eq!((found(&positions), positions.hash_seed), (Vec::from_iter(100..=1000), Some(7)));
        positions.keep_after(199);
        assert_eq!(found(&positions), Vec::from_iter(200..=1000));
    }
}
