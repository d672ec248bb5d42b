//! Which verified chunks stay in RAM.
//!
//! An entry names one copy of one object, whose bytes never change, so nothing is ever invalidated. A reader comes
//! here only after the node has admitted its read. A chunk is kept once it has been read again soon, so a scan displaces
//! nothing, and those kept leave in CLOCK order.

use std::{collections::VecDeque, hash::BuildHasher};

use kvkeep_protocol::{
    ExtentGeneration, KeyDigest, KeyedHash, KeyedMap, NamespaceId, ObjectId, data::Read, limits::CHUNK_BYTES,
};
use rustc_hash::FxBuildHasher;

/// A client picks its object ids, so one alone could name another tenant's chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ChunkKey {
    pub namespace: NamespaceId,
    pub generation: ExtentGeneration,
    pub object: ObjectId,
    /// A chunk is found only under the digest that it was verified against.
    pub block: KeyDigest,
    /// Among all of the run's chunks.
    pub index: u32,
}

impl ChunkKey {
    /// Of one of a read's chunks.
    pub fn new(Read { namespace, generation, blocks }: &Read, index: u32) -> Self {
        let (object, block) = (blocks.object, blocks.keys[blocks.shape().chunk(index).block]);
        Self { namespace: *namespace, generation: *generation, object, block, index: blocks.first_chunk() + index }
    }
}

/// `V` is a handle on a chunk, which may still be on its way from the disk. Readers that find it share that read.
pub struct Cache<V> {
    capacity: u64,
    bytes: u64,
    entries: KeyedMap<ChunkKey, Entry<V>>,
    clock: VecDeque<ChunkKey>,
    /// The hashes of chunks read lately and not kept, with their reads. A new one replaces whichever has its place.
    ghosts: Vec<(u64, u8)>,
}

struct Entry<V> {
    value: V,
    bytes: u64,
    was_read: bool,
}

impl<V: Clone> Cache<V> {
    pub fn new(capacity: u64, secret: u64) -> Self {
        let ghosts = vec![(0, 0); (capacity / CHUNK_BYTES as u64 / 2).clamp(1, 1 << 20) as usize];
        Self { capacity, bytes: 0, entries: KeyedHash::map(secret), clock: VecDeque::new(), ghosts }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn get(&mut self, key: &ChunkKey) -> Option<V> {
        let entry = self.entries.get_mut(key)?;
        entry.was_read = true;
        Some(entry.value.clone())
    }

    /// Notes a read that missed, and gives how many of that chunk are remembered.
    pub fn missed(&mut self, key: &ChunkKey) -> u8 {
        let hash = FxBuildHasher.hash_one(key);
        let place = (hash.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32) as usize % self.ghosts.len();
        let ghost = &mut self.ghosts[place];
        *ghost = (hash, if ghost.0 == hash { ghost.1.saturating_add(1) } else { 1 });
        ghost.1
    }

    pub fn insert(&mut self, key: ChunkKey, value: V, bytes: u64) {
        self.bytes += bytes;
        match self.entries.insert(key, Entry { value, bytes, was_read: false }) {
            Some(replaced) => self.bytes -= replaced.bytes,
            None => self.clock.push_back(key),
        }
        while self.bytes > self.capacity {
            let key = self.clock.pop_front().expect("the bytes are those of entries");
            let entry = self.entries.get_mut(&key).expect("every key on the clock has an entry");
            if std::mem::take(&mut entry.was_read) {
                self.clock.push_back(key);
            } else {
                self.bytes -= entry.bytes;
                self.entries.remove(&key);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHUNK: u64 = CHUNK_BYTES as u64;

    fn hits(cache: &mut Cache<()>, number: u64, bytes: u64) -> bool {
        let (namespace, object, block) = Default::default();
        let key = ChunkKey { namespace, generation: ExtentGeneration(number), object, block, index: 0 };
        let found = cache.get(&key).is_some();
        if !found && cache.missed(&key) >= 2 {
            cache.insert(key, (), bytes);
        }
        found
    }

    #[test]
    fn a_scan_displaces_nothing_hot_and_stays_in_bounds() {
        let cache = &mut Cache::new(100 * CHUNK, 1);
        assert!((0..50).all(|hot| [(); 3].map(|()| hits(cache, hot, CHUNK)) == [false, false, true]));
        assert!((1000..9000).all(|cold| !hits(cache, cold, CHUNK)));
        assert!((0..50).all(|hot| hits(cache, hot, CHUNK)));
        for number in 9000..20_000 {
            hits(cache, number / 2, CHUNK);
            assert!(cache.bytes() <= 100 * CHUNK);
        }
    }

    #[test]
    fn compressed_chunks_take_only_their_own_room() {
        let cache = &mut Cache::new(100 * CHUNK, 1);
        (0..280).for_each(|number| _ = hits(cache, number / 2, CHUNK * 7 / 10));
        assert!((0..140).all(|number| hits(cache, number, 0)));
    }

    #[test]
    fn no_cache_keeps_nothing() {
        let cache = &mut Cache::new(0, 1);
        assert!((0..9).all(|_| !hits(cache, 1, CHUNK)));
    }
}
