//! A simulated LRU cache, which tells when the learned order of eviction is losing to plain recency.
//!
//! The model learns slowly, so after a change in traffic it can be wrong for several turnovers of the cache. This
//! follows a sample of the keys, as in SHARDS (Waldspurger et al., FAST '15), and notices within a tenth of a turnover.

use kvkeep_protocol::{KeyDigest, KeyedHash};
use lru::LruCache;

/// A larger cache is sampled down to between this many keys and twice as many.
const SAMPLED_KEYS: usize = 4096;
/// LRU takes over once it has gained hits on this share of the cache, and more than a few.
const MAX_LAG: f64 = 0.1;
const MIN_LAG_HITS: f64 = 4.0;
/// The hit rate that the model may lose by for good. It is also what ends a spell of LRU, in which neither side gains.
const TOLERANCE: f64 = 0.015;

pub struct ShadowLru {
    keys: LruCache<u64, (), KeyedHash>,
    /// The real cache's hits less LRU's, on the sampled keys. It is never positive: an old lead must not hide a new loss.
    lead: f64,
    is_winning: bool,
}

fn hash(key: &KeyDigest) -> u64 {
    (u128::from_le_bytes(key.0) >> 56) as u64
}

impl ShadowLru {
    pub fn new(secret: u64) -> Self {
        Self { keys: LruCache::unbounded_with_hasher(KeyedHash::new(secret)), lead: 0.0, is_winning: false }
    }

    pub fn is_winning(&self) -> bool {
        self.is_winning
    }

    /// Notes a use of `key`, which was a hit or a miss in a real cache of this many records.
    pub fn access(&mut self, key: &KeyDigest, was_hit: bool, records: usize) {
        let halvings = (records / SAMPLED_KEYS).max(1).ilog2();
        if hash(key).trailing_zeros() < halvings {
            return;
        }
        let (capacity, lru_hit) = ((records >> halvings) + 1, self.keys.put(hash(key), ()).is_some());
        while self.keys.len() > capacity {
            self.keys.pop_lru();
        }
        let bound = (capacity as f64 * MAX_LAG).max(MIN_LAG_HITS);
        self.lead = (self.lead + f64::from(i8::from(was_hit) - i8::from(lru_hit)) + TOLERANCE).clamp(-bound, 0.0);
        self.is_winning = self.lead == -bound || self.is_winning && self.lead < 0.0;
    }

    /// For a key that LRU would have lost too.
    pub fn forget(&mut self, key: &KeyDigest) {
        self.keys.pop(&hash(key));
    }
}
