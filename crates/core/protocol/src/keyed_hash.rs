//! For tables whose keys a client chooses. A master can't check that a digest is one.

use std::{
    collections::HashMap,
    hash::{BuildHasher, Hash, Hasher},
};

use siphasher::sip::SipHasher13;
use twox_hash::XxHash3_64;

use crate::KeyDigest;

/// About as many cache misses as overlap.
const BATCH: usize = 32;

/// Without the secret, nobody can find keys that collide. Most fast hashes have collisions that hold for every seed.
/// None is known for XXH3 of 16 bytes, which mixes its seed into both halves. So ids take that, and all else SipHash.
#[derive(Clone, Copy, Default)]
pub struct KeyedHash {
    secret: u64,
}

pub type KeyedMap<K, V> = HashMap<K, V, KeyedHash>;

impl KeyedHash {
    pub fn new(secret: u64) -> Self {
        Self { secret }
    }

    pub fn map<K, V>(secret: u64) -> KeyedMap<K, V> {
        HashMap::with_hasher(Self { secret })
    }

    /// Visits the keys of a run with their hashes, a batch at a time, so that one hash serves both to read ahead and to probe.
    #[inline(always)]
    pub fn in_batches(self, keys: &[KeyDigest], mut visit: impl FnMut(&[KeyDigest], &[u64])) {
        let mut hashes = [0; BATCH];
        for keys in keys.chunks(BATCH) {
            for (hash, key) in hashes.iter_mut().zip(keys) {
                *hash = self.hash_one(key);
            }
            visit(keys, &hashes[..keys.len()]);
        }
    }
}

impl BuildHasher for KeyedHash {
    type Hasher = KeyedHasher;

    #[inline]
    fn build_hasher(&self) -> KeyedHasher {
        KeyedHasher(self.secret)
    }

    /// Inlined, a loop over one tenant's keys hashes the tenant once.
    #[inline(always)]
    fn hash_one<T: Hash>(&self, value: T) -> u64 {
        let mut hasher = KeyedHasher(self.secret);
        value.hash(&mut hasher);
        hasher.0
    }
}

/// The hash so far is the secret for the next part.
pub struct KeyedHasher(u64);

impl Hasher for KeyedHasher {
    fn write(&mut self, bytes: &[u8]) {
        self.0 = SipHasher13::new_with_keys(self.0, 0).hash(bytes);
    }

    #[inline(always)]
    fn write_u128(&mut self, id: u128) {
        self.0 = XxHash3_64::oneshot_with_seed(self.0, &id.to_le_bytes());
    }

    #[inline]
    fn finish(&self) -> u64 {
        self.0
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn distinct_hashes(state: &impl BuildHasher) -> usize {
        // foldhash multiplies by the upper half less this constant, which is then zero.
        let crafted = (0..1000u128).map(|low| KeyDigest((0xc0ac_29b7_c97c_50dd << 64 | low).to_le_bytes()));
        crafted.map(|key| state.hash_one(key)).collect::<BTreeSet<_>>().len()
    }

    #[test]
    fn digests_that_collide_under_every_seed_of_a_fast_hash_are_told_apart() {
        assert_eq!(distinct_hashes(&foldhash::fast::FixedState::with_seed(7)), 1);
        assert_eq!(distinct_hashes(KeyedHash::map::<(), ()>(7).hasher()), 1000);
    }
}
