//! From a key's hash to the slots of its copies, in 12 bytes a record and one cache miss a lookup.
//!
//! Linear probing over words that hold 32 bits of hash and a slot. The table is cut into shards that grow one at a
//! time, and growing reads no record, so no insert pauses for long.
//!
//! Invariant: a shard's words are in ascending order, each at or after its home with no vacancy in between. So a probe
//! ends at the first greater word, and seldom leaves two cache lines.

use std::{hash::BuildHasher, mem};

use kvkeep_protocol::{KeyDigest, KeyedHash, prefetch, tasks::map_all};

use crate::{RunAll, Slot, TenantNumber};

/// 200 million records make shards of 200,000.
pub(crate) const SHARDS: usize = 1024;
const GROWTH: f64 = 1.3;
/// Greater than any word, as no slot is `u32::MAX`.
const VACANT: u64 = u64::MAX;
/// These words lie in two cache lines.
const WINDOW: usize = 9;

/// The room for a shard that holds `len` words, so that it is under three quarters full.
///
/// Shards fill at the same pace. With the same sizes they would all grow within a second, and stall the master for
/// hundreds of milliseconds. So each has a series of sizes of its own.
fn homes(shard: usize, len: usize) -> usize {
    let mut homes = 2.0 * (1.0 + (GROWTH - 1.0) * shard as f64 / SHARDS as f64);
    while homes as usize * 3 <= len * 4 {
        homes *= GROWTH;
    }
    homes as usize
}

#[derive(Clone, Debug)]
struct Shard {
    /// Past the last home, there is room for what overflows and then a window of vacancies.
    words: Vec<u64>,
    homes: usize,
    len: usize,
}

impl Shard {
    /// From `len` words in ascending order.
    fn of(sorted: impl Iterator<Item = u64>, len: usize, homes: usize) -> Self {
        let mut shard = Self { words: vec![VACANT; homes + 2 * WINDOW], homes, len };
        let mut next = 0;
        for word in sorted {
            next = next.max(shard.home(word)) + 1;
            shard.words[next - 1] = word;
            shard.keep_window_after(next);
        }
        shard
    }

    fn keep_window_after(&mut self, end: usize) {
        if self.words.len() < end + WINDOW {
            self.words.reserve_exact(WINDOW);
            self.words.resize(self.words.len() + WINDOW, VACANT);
        }
    }

    fn home(&self, word: u64) -> usize {
        (((word >> 32) * self.homes as u64) >> 32) as usize
    }

    /// Where this word is, or would go.
    #[inline]
    fn position(&self, word: u64) -> usize {
        let mut at = self.home(word);
        loop {
            // Counted without a branch, since how far a probe runs can't be predicted.
            let less = self.words[at..at + WINDOW].iter().filter(|&&found| found < word).count();
            at += less;
            if less < WINDOW {
                return at;
            }
        }
    }

    fn place(&mut self, word: u64) {
        let (mut at, mut carried) = (self.position(word), word);
        while carried != VACANT {
            carried = mem::replace(&mut self.words[at], carried);
            at += 1;
        }
        self.keep_window_after(at);
        self.len += 1;
    }
}

#[derive(Debug)]
pub(crate) struct Index {
    shards: Vec<Shard>,
}

#[inline]
pub(crate) fn hasher(seed: u64, tenant: TenantNumber) -> KeyedHash {
    KeyedHash::new(seed.wrapping_add(tenant.0.into()))
}

#[inline]
pub(crate) fn hash(seed: u64, tenant: TenantNumber, key: KeyDigest) -> u64 {
    hasher(seed, tenant).hash_one(key)
}

fn word(hash: u64, slot: Slot) -> u64 {
    hash >> 32 << 32 | u64::from(slot.0)
}

/// Gathers some of a snapshot's records. Sorting each shard once is several times faster than inserting at random.
pub(crate) struct IndexPart(Vec<Vec<u64>>);

impl IndexPart {
    pub fn expecting(records: usize) -> Self {
        Self((0..SHARDS).map(|_| Vec::with_capacity(records / SHARDS * 17 / 16)).collect())
    }

    pub fn add(&mut self, hash: u64, slot: Slot) {
        self.0[hash as usize % SHARDS].push(word(hash, slot));
    }

    /// Each shard's words, in pieces. A word is the upper half of a hash, and then a slot.
    pub fn by_shard(mut parts: Vec<Self>) -> impl Iterator<Item = Vec<Vec<u64>>> {
        (0..SHARDS).map(move |shard| parts.iter_mut().map(|part| mem::take(&mut part.0[shard])).collect())
    }
}

impl Index {
    pub fn new() -> Self {
        Self { shards: vec![Shard::of(std::iter::empty(), 0, 0); SHARDS] }
    }

    pub fn of(parts: Vec<IndexPart>, run_all: RunAll) -> Self {
        let build = |(number, mut pieces): (usize, Vec<Vec<u64>>)| {
            let mut words = mem::take(&mut pieces).concat();
            words.sort_unstable();
            Shard::of(words.iter().copied(), words.len(), homes(number, words.len()))
        };
        Self { shards: map_all(run_all, IndexPart::by_shard(parts).enumerate(), build) }
    }

    /// Slots that may hold this key. The caller compares the keys.
    #[inline]
    pub fn candidates(&self, hash: u64) -> impl Iterator<Item = Slot> {
        let shard = &self.shards[hash as usize % SHARDS];
        let from_first = shard.words[shard.position(word(hash, Slot(0)))..].iter();
        from_first
            .take_while(move |&&found| found >> 32 == hash >> 32 && found != VACANT)
            .map(|&found| Slot(found as u32))
    }

    /// False for nearly every key that is absent, and sooner than [`Self::candidates`] would show it.
    #[inline(always)]
    pub fn may_have(&self, hash: u64) -> bool {
        let window = self.window(hash);
        window.iter().fold(window[WINDOW - 1] < hash, |any, &word| any | ((word >> 32) as u32 == (hash >> 32) as u32))
    }

    /// The first words that a hash leads to.
    #[inline(always)]
    fn window(&self, hash: u64) -> &[u64; WINDOW] {
        let shard = &self.shards[hash as usize % SHARDS];
        shard.words[shard.home(hash)..].first_chunk().expect("a window follows each home")
    }

    /// The slots that share their hash with others and are `wanted`, which is told how many share it.
    pub fn find_shared(&self, wanted: impl Fn(Slot, usize) -> bool + Sync, run_all: RunAll) -> Vec<Slot> {
        let find = |shard: &Shard| {
            let runs = shard.words.chunk_by(|&a, &b| a >> 32 == b >> 32 && a != VACANT && b != VACANT);
            let slots =
                runs.filter(|run| run.len() > 1).flat_map(|run| run.iter().map(|&word| (Slot(word as u32), run.len())));
            Vec::from_iter(slots.filter(|&(slot, count)| wanted(slot, count)).map(|(slot, _)| slot))
        };
        map_all(run_all, &self.shards, find).concat()
    }

    /// Asks for the first words that each hash leads to.
    pub fn prefetch(&self, hashes: &[u64]) {
        // One key's cache miss has nothing to overlap with.
        if hashes.len() < 2 {
            return;
        }
        for &hash in hashes {
            let [first, .., last] = self.window(hash);
            prefetch(first);
            prefetch(last);
        }
    }

    pub fn insert(&mut self, hash: u64, slot: Slot) {
        let shard = &mut self.shards[hash as usize % SHARDS];
        if shard.len * 4 >= shard.homes * 3 {
            let words = shard.words.iter().copied().filter(|&word| word != VACANT);
            *shard = Shard::of(words, shard.len, homes(hash as usize % SHARDS, shard.len));
        }
        shard.place(word(hash, slot));
    }

    pub fn remove(&mut self, hash: u64, slot: Slot) {
        let shard = &mut self.shards[hash as usize % SHARDS];
        let mut hole = shard.position(word(hash, slot));
        assert_eq!(shard.words[hole], word(hash, slot), "every record is indexed");
        while shard.words[hole + 1] != VACANT && shard.home(shard.words[hole + 1]) <= hole {
            shard.words[hole] = shard.words[hole + 1];
            hole += 1;
        }
        shard.words[hole] = VACANT;
        shard.len -= 1;
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn shards_grow_at_different_times() {
        for len in (50_000..200_000).step_by(500) {
            let growing = (0..SHARDS).filter(|&shard| homes(shard, len) < homes(shard, len + 500)).count();
            assert!(growing < SHARDS / 20, "{growing} at {len}");
        }
    }

    proptest! {
        #[test]
        fn agrees_with_a_list(steps in prop::collection::vec((0..40u64, any::<bool>()), 0..400)) {
            // All in one shard, and the first has the greatest hash there is.
            let hash = |key: u64| !key.wrapping_mul(0x9e37_79b9_7f4a_7c15) & !(SHARDS as u64 - 1);
            let (mut index, mut model) = (Index::new(), Vec::new());
            for (number, (key, add)) in (0..).zip(steps) {
                if add {
                    index.insert(hash(key), Slot(number));
                    model.push((key, Slot(number)));
                } else if let Some(at) = model.iter().position(|&(held, _)| held == key) {
                    index.remove(hash(key), model.remove(at).1);
                }
                for key in 0..40 {
                    let found: Vec<_> = index.candidates(hash(key)).collect();
                    let expected: Vec<_> = model.iter().filter(|held| held.0 == key).map(|held| held.1).collect();
                    prop_assert!(expected.is_empty() || index.may_have(hash(key)));
                    prop_assert_eq!(found, expected);
                }
            }
        }
    }
}
