//! For tables whose keys a client chooses. A master can't check that a digest is one.

use std::{collections::HashMap, hash::BuildHasher};

use siphasher::sip::SipHasher13;

/// Without the secret, nobody can find keys that collide. The faster hashes have collisions that hold for every seed.
#[derive(Clone, Copy)]
pub struct KeyedHash {
    secret: u64,
}

pub type KeyedMap<K, V> = HashMap<K, V, KeyedHash>;

impl KeyedHash {
    pub fn map<K, V>(secret: u64) -> KeyedMap<K, V> {
        HashMap::with_hasher(Self { secret })
    }
}

impl BuildHasher for KeyedHash {
    type Hasher = SipHasher13;

    #[inline]
    fn build_hasher(&self) -> SipHasher13 {
        SipHasher13::new_with_keys(self.secret, 0)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::KeyDigest;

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
