//! From the hash of a block's key to the number of its run, in a little over 8 bytes a block.
//!
//! A cuckoo table whose buckets are cache lines of nine entries. An entry holds 24 bits of hash, and its shard stands for 14
//! more. So among 13 billion blocks, one probe in twenty is led to a run that does not have its key. Shards grow one at a
//! time, and growing reads no run's table.
//!
//! Invariant: an entry is in one of the two buckets that its tag leads to.

use std::{mem, ops::Range};

use kvkeep_protocol::{prefetch, tasks::map_all};
use smallvec::SmallVec;

use crate::{
    RunAll,
    index::{self, IndexPart},
    tables::RunNumber,
};

/// Each shard of an [`IndexPart`] is this many here. 13 billion blocks then make shards of 800,000.
const SPLIT: usize = 16;
const SHARDS: usize = index::SHARDS * SPLIT;
const TAG_BITS: u32 = 24;
const WAYS: usize = 9;
/// Each shard grows at a load of its own between these.
const MOST_LOAD_PERCENT: Range<usize> = 92..96;
/// Of moves for one insert. Only a shard of a few buckets ever gets there, and then grows.
const MOST_ROUNDS: usize = 200;

#[derive(Clone, Copy, PartialEq)]
struct Entry {
    tag: u32,
    run: RunNumber,
}

/// Which of [`SPLIT`] shards a byte of hash leads to. The first takes twice as many as the last, so they grow at different times.
const SHARES: [u8; 256] = {
    let (mut shares, mut byte) = ([0; 256], 0);
    while byte < 256 {
        shares[byte] = (SPLIT * byte * (1024 - byte) / (256 * 768)) as u8;
        byte += 1;
    }
    shares
};

fn shard_of(hash: u64) -> usize {
    hash as usize % index::SHARDS * SPLIT + usize::from(SHARES[usize::from((hash >> 32) as u8)])
}

fn tag_of(hash: u64) -> u32 {
    (hash >> (64 - TAG_BITS)) as u32
}

#[derive(Clone, Copy, Debug, Default)]
#[repr(C, align(64))]
struct Bucket {
    low_tags: [u16; WAYS],
    high_tags: [u8; WAYS],
    len: u8,
    runs: [u32; WAYS],
}

impl Bucket {
    fn get(&self, way: usize) -> Entry {
        Entry {
            tag: u32::from(self.high_tags[way]) << 16 | u32::from(self.low_tags[way]),
            run: RunNumber(self.runs[way]),
        }
    }

    fn set(&mut self, way: usize, Entry { tag, run }: Entry) {
        (self.high_tags[way], self.low_tags[way], self.runs[way]) = ((tag >> 16) as u8, tag as u16, run.0);
    }

    /// A bit for each entry that may have this tag. Where it lies can't be predicted, so they are compared without a branch.
    #[inline(always)]
    fn ways(&self, tag: u32) -> u32 {
        let is_such = |way: usize| self.low_tags[way] == tag as u16;
        // In this form the first eight become one vector's comparison and mask.
        let first = (0..WAYS - 1).fold(0u8, |ways, way| ways | u8::from(is_such(way)) << way);
        (u32::from(first) | u32::from(is_such(WAYS - 1)) << (WAYS - 1)) & !(!0 << self.len)
    }

    fn entries(&self) -> impl Iterator<Item = Entry> {
        (0..WAYS).take(self.len.into()).map(|way| self.get(way))
    }

    /// Without a branch, since most probes are for keys that are absent.
    #[inline(always)]
    fn may_have(&self, tag: u32) -> bool {
        self.low_tags.iter().fold(false, |any, &low| any | (low == tag as u16))
    }
}

#[derive(Clone, Debug, Default)]
struct Shard {
    buckets: Box<[Bucket]>,
    len: usize,
}

/// The room for a shard of `len` entries, raised to a size that allocators have, since they would take that much anyway.
fn buckets_for(shard: usize, len: usize) -> usize {
    // Aligning them takes the room of one more.
    let lines = (len * 100 * SHARDS).div_ceil(WAYS * most_load(shard)) + 1;
    // There are four sizes to a doubling, and eight from 512 KiB.
    let step = 1 << lines.ilog2().saturating_sub(if lines * size_of::<Bucket>() < 512 << 10 { 2 } else { 3 });
    lines.next_multiple_of(step) - 1
}

/// In percent, times [`SHARDS`].
fn most_load(shard: usize) -> usize {
    MOST_LOAD_PERCENT.start * SHARDS + MOST_LOAD_PERCENT.len() * shard
}

fn has_room(shard: usize, buckets: usize, len: usize) -> bool {
    len * 100 * SHARDS <= buckets * WAYS * most_load(shard)
}

impl Shard {
    fn of(entries: &[Entry], buckets: usize) -> Self {
        let mut shard = Self { buckets: vec![Bucket::default(); buckets].into(), len: entries.len() };
        let mut place = |mut entry: Entry| {
            let mut at = shard.emptier_home(entry.tag);
            (0..MOST_ROUNDS).any(|round| shard.put(at, entry, round).map(|next| (at, entry) = next).is_none())
        };
        if entries.iter().all(|&entry| place(entry)) { shard } else { Self::of(entries, buckets + buckets / 8 + 1) }
    }

    /// Rebuilds it with these as well.
    #[cold]
    fn grow(&mut self, buckets: usize, more: impl Iterator<Item = Entry>) {
        let mut entries = Vec::with_capacity(self.len + 1);
        self.buckets.iter().for_each(|bucket| entries.extend(bucket.entries()));
        entries.extend(more);
        *self = Self::of(&entries, buckets);
    }

    #[inline(always)]
    fn homes(&self, tag: u32) -> [usize; 2] {
        let mixed = tag.wrapping_mul(0x9e37_79b1);
        let mixed = (mixed ^ mixed >> 15).wrapping_mul(0x85eb_ca6b);
        let home = |bits: u32| ((u64::from(bits) * self.buckets.len() as u64) >> 32) as usize;
        [home(tag << (32 - TAG_BITS)), home(mixed)]
    }

    #[inline]
    fn emptier_home(&self, tag: u32) -> usize {
        let homes = self.homes(tag);
        homes[usize::from(self.buckets[homes[1]].len < self.buckets[homes[0]].len)]
    }

    /// If the bucket is full, gives the entry that has made way, after its other home.
    #[inline]
    fn put(&mut self, at: usize, entry: Entry, round: usize) -> Option<(usize, Entry)> {
        let bucket = &mut self.buckets[at];
        if usize::from(bucket.len) < WAYS {
            bucket.set(bucket.len.into(), entry);
            bucket.len += 1;
            return None;
        }
        let way = (entry.tag as usize + round) % WAYS;
        let moved = bucket.get(way);
        bucket.set(way, entry);
        let [first, second] = self.homes(moved.tag);
        Some((first + second - at, moved))
    }
}

#[derive(Debug)]
pub(crate) struct BlockIndex {
    shards: Vec<Shard>,
}

impl BlockIndex {
    pub fn new() -> Self {
        Self { shards: vec![Shard::default(); SHARDS] }
    }

    /// The parts' slots are numbers of runs.
    pub fn of(parts: Vec<IndexPart>, run_all: RunAll) -> Self {
        let build = |(group, pieces): (usize, Vec<Vec<u64>>)| {
            let mut lists: [_; SPLIT] = std::array::from_fn(|_| Vec::new());
            for word in pieces.into_iter().flatten() {
                lists[shard_of(word) % SPLIT].push(Entry { tag: tag_of(word), run: RunNumber(word as u32) });
            }
            let shard = |(list, number): (&Vec<_>, _)| {
                Shard::of(list, if list.is_empty() { 0 } else { buckets_for(number, list.len()) })
            };
            Vec::from_iter(lists.iter().zip(group * SPLIT..).map(shard))
        };
        Self { shards: map_all(run_all, IndexPart::by_shard(parts).enumerate(), build).into_iter().flatten().collect() }
    }

    /// Offers the runs that may have this key until one is `found` to.
    #[inline]
    pub fn find<T>(&self, hash: u64, mut found: impl FnMut(RunNumber) -> Option<T>) -> Option<T> {
        let tag = tag_of(hash);
        for bucket in self.buckets(hash)? {
            let mut ways = bucket.ways(tag);
            while ways != 0 {
                let entry = bucket.get(ways.trailing_zeros() as usize);
                if let Some(it) = (entry.tag == tag).then(|| found(entry.run)).flatten() {
                    return Some(it);
                }
                ways &= ways - 1;
            }
        }
        None
    }

    /// False for nearly every key that is absent, and sooner than [`Self::find`] would show it.
    #[inline(always)]
    pub fn may_have(&self, hash: u64) -> bool {
        self.buckets(hash).is_some_and(|[first, second]| first.may_have(tag_of(hash)) | second.may_have(tag_of(hash)))
    }

    #[inline(always)]
    fn buckets(&self, hash: u64) -> Option<[&Bucket; 2]> {
        let shard = &self.shards[shard_of(hash)];
        let [first, second] = shard.homes(tag_of(hash));
        Some([shard.buckets.get(first)?, shard.buckets.get(second)?])
    }

    pub fn prefetch(&self, hashes: &[u64]) {
        hashes.iter().for_each(|&hash| prefetch(&self.shards[shard_of(hash)]));
        for [first, second] in hashes.iter().filter_map(|&hash| self.buckets(hash)) {
            prefetch(first);
            prefetch(second);
        }
    }

    /// The entries that make way move on in rounds, so that their cache misses overlap.
    pub fn insert(&mut self, hashes: &[u64], run: RunNumber) {
        for number in hashes.iter().map(|&hash| shard_of(hash)) {
            let shard = &mut self.shards[number];
            let len = shard.len + 1;
            if !has_room(number, shard.buckets.len(), len) {
                shard.grow(buckets_for(number, len), std::iter::empty());
            }
            shard.len = len;
        }
        let mut moving = SmallVec::<[_; 16]>::new();
        for &hash in hashes {
            let (shard, entry) = (&mut self.shards[shard_of(hash)], Entry { tag: tag_of(hash), run });
            if let Some((at, moved)) = shard.put(shard.emptier_home(entry.tag), entry, 0) {
                prefetch(&shard.buckets[at]);
                moving.push((shard_of(hash), at, moved));
            }
        }
        for round in 1..MOST_ROUNDS {
            if moving.is_empty() {
                return;
            }
            moving.retain(|(number, at, entry)| {
                let shard = &mut self.shards[*number];
                let next = shard.put(*at, *entry, round).inspect(|&(at, _)| prefetch(&shard.buckets[at]));
                next.map(|next| (*at, *entry) = next).is_some()
            });
        }
        while let Some(&(number, ..)) = moving.first() {
            let own: SmallVec<[_; 16]>;
            (own, moving) = mem::take(&mut moving).into_iter().partition(|it| it.0 == number);
            let shard = &mut self.shards[number];
            shard.grow(shard.buckets.len() + 1, own.into_iter().map(|(.., entry)| entry));
        }
    }

    pub fn remove(&mut self, hash: u64, run: RunNumber) {
        let (shard, tag) = (&mut self.shards[shard_of(hash)], tag_of(hash));
        let homes = shard.homes(tag);
        let mut ways = shard.buckets[homes[1]].ways(tag) << 16 | shard.buckets[homes[0]].ways(tag);
        while ways != 0 {
            let at = ways.trailing_zeros() as usize;
            let bucket = &mut shard.buckets[homes[at / 16]];
            if bucket.get(at % 16) == (Entry { tag, run }) {
                bucket.len -= 1;
                bucket.set(at % 16, bucket.get(bucket.len.into()));
                shard.len -= 1;
                return;
            }
            ways &= ways - 1;
        }
        panic!("every live block is indexed");
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Slot, TenantNumber, run_in_turn};

    #[test]
    fn shards_grow_at_different_times() {
        let shares: [_; SPLIT] = std::array::from_fn(|at| SHARES.iter().filter(|&&it| usize::from(it) == at).count());
        let buckets = |shard, unit: usize| buckets_for(shard, unit * shares[shard % SPLIT]);
        // From 250 million blocks to 2 billion, and half a percent on from each.
        for unit in (1000..8000).step_by(23) {
            let growing = (0..SHARDS).filter(|&shard| buckets(shard, unit) < buckets(shard, unit + unit / 200)).count();
            assert!(growing < SHARDS / 10, "{growing} at {unit}");
        }
    }

    #[test]
    fn finds_what_churn_has_left_and_stays_dense() {
        const HELD: u32 = 5000;
        // All in the shards of one group.
        let hashes = |run: u32| {
            let hash =
                |block| index::hash(1, TenantNumber(block), u128::from(run).into()) & !(index::SHARDS as u64 - 1);
            Vec::from_iter((0..24).map(hash))
        };
        let (mut index, mut part) = (BlockIndex::new(), IndexPart::expecting(0));
        for run in 0..3 * HELD {
            index.insert(&hashes(run), RunNumber(run));
            if let Some(old) = run.checked_sub(HELD) {
                hashes(old).into_iter().for_each(|hash| index.remove(hash, RunNumber(old)));
            }
        }
        (2 * HELD..3 * HELD).for_each(|run| hashes(run).into_iter().for_each(|hash| part.add(hash, Slot(run))));
        for index in [index, BlockIndex::of(vec![part], run_in_turn)] {
            for run in 0..3 * HELD {
                let is_found = |hash| index.find(hash, |found| (found.0 == run).then_some(())).is_some();
                assert!(hashes(run).into_iter().all(|hash| is_found(hash) == (run >= 2 * HELD)));
            }
            let bytes: usize = index.shards.iter().map(|shard| size_of_val(&*shard.buckets)).sum();
            assert!(bytes < 9 * 24 * HELD as usize, "{bytes}");
        }
    }
}
