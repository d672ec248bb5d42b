//! A read's chunks. Each is verified in memory that nothing can change any more, and those very bytes are handed out.

use std::{
    ops::{Deref, Range},
    sync::{Arc, Mutex},
    time::Instant,
};

use kvkeep_node::{Cache, ChunkKey, Reader, Verified};
use kvkeep_protocol::{
    Principal, chunk_count,
    data::{Read, Refusal},
    limits::CHUNK_BYTES,
};
use metrics::{Counter, counter};
use tokio::sync::SetOnce;

use crate::{
    buffer::{Buffer, Pool},
    disk_threads::{self, Direction},
    node::Shared,
    volume::Volume,
};

/// The reads after which a chunk is kept in RAM. From a file that is in RAM anyway a hit saves little, and two reads
/// are often chance.
const READS_TO_KEEP: u8 = 2;
const READS_TO_KEEP_FROM_RAM: u8 = 4;
/// Kept chunks come from pools whose sizes are this far apart. The allocator would give each disk thread megabytes of
/// its own for them, which one chunk keeps resident.
const SIZE_STEP: usize = 16 << 10;

/// The outcome of one disk read, for everyone who wants it.
type Pending = Arc<SetOnce<Result<Held, Refusal>>>;

struct Held {
    memory: Memory,
    checksum: u64,
}

enum Memory {
    Pooled(Buffer, Range<usize>),
    Small(Box<[u8]>),
}

/// A verified chunk, as it is stored.
pub struct Chunk(Pending);

impl Chunk {
    fn held(&self) -> &Held {
        self.0.get().and_then(|outcome| outcome.as_ref().ok()).expect("made only from a read that succeeded")
    }

    pub fn checksum(&self) -> u64 {
        self.held().checksum
    }
}

impl Deref for Chunk {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match &self.held().memory {
            Memory::Pooled(buffer, bytes) => &buffer[bytes.clone()],
            Memory::Small(bytes) => bytes,
        }
    }
}

pub(crate) struct RamCache {
    chunks: Mutex<Cache<Pending>>,
    pools: Vec<Arc<Pool>>,
    hits: Counter,
    misses: Counter,
}

impl RamCache {
    pub fn new(bytes: u64) -> Self {
        let (hits, misses) = (counter!("kvkeep_node_cache_hits_total"), counter!("kvkeep_node_cache_misses_total"));
        let pools = (SIZE_STEP..=CHUNK_BYTES).step_by(SIZE_STEP).map(Pool::new).collect();
        Self { chunks: Mutex::new(Cache::new(bytes)), pools, hits, misses }
    }

    pub fn bytes(&self) -> u64 {
        self.chunks.lock().unwrap().bytes()
    }

    pub fn trim(&self) {
        self.pools.iter().for_each(|pool| pool.trim());
    }

    fn copy(&self, chunk: &[u8]) -> Result<Memory, Refusal> {
        if chunk.len() < SIZE_STEP {
            return Ok(Memory::Small(chunk.into()));
        }
        let mut buffer = self.pools[chunk.len().div_ceil(SIZE_STEP) - 1].take()?;
        buffer[..chunk.len()].copy_from_slice(chunk);
        Ok(Memory::Pooled(buffer, 0..chunk.len()))
    }
}

/// A read that the node has admitted.
pub struct Reading {
    shared: Arc<Shared>,
    volume: Arc<Volume>,
    read: Read,
    reader: Reader,
    began: Instant,
}

impl Reading {
    pub(crate) fn begin(shared: &Arc<Shared>, peer: &Principal, read: &Read) -> Result<Arc<Self>, Refusal> {
        let volume = shared.volume(read.namespace)?.clone();
        let reader = volume.unless_stalled(|node, _| node.begin_read(peer, read))?;
        Ok(Arc::new(Self { shared: shared.clone(), volume, read: *read, reader, began: Instant::now() }))
    }

    pub fn chunks(&self) -> u32 {
        chunk_count(self.read.identity.size)
    }

    pub(crate) fn footprint(&self) -> u64 {
        self.reader.access().footprint()
    }

    /// How many chunks one lane should have on their way from the disk.
    pub fn depth(&self) -> usize {
        self.shared.depth(&self.volume)
    }

    /// The peer has had all that it wants.
    pub(crate) fn record_time(&self) {
        self.shared.read_seconds.record(self.began.elapsed());
    }

    pub async fn chunk(self: &Arc<Self>, index: u32) -> Result<Chunk, Refusal> {
        let pending = self.find_or_start(index);
        self.volume.wait_for(pending.wait()).await?.as_ref().map_err(|refusal| *refusal)?;
        Ok(Chunk(pending))
    }

    fn find_or_start(self: &Arc<Self>, index: u32) -> Pending {
        let (Read { namespace, generation, identity }, cache) = (self.read, &self.shared.cache);
        let key = ChunkKey { namespace, generation, object: identity.object, index };
        let mut chunks = cache.chunks.lock().unwrap();
        if let Some(found) = chunks.get(&key).filter(|found| !matches!(found.get(), Some(Err(_)))) {
            cache.hits.increment(1);
            return found;
        }
        cache.misses.increment(1);
        let pending = Pending::default();
        let keep =
            chunks.missed(&key) >= if self.volume.file.is_in_ram() { READS_TO_KEEP_FROM_RAM } else { READS_TO_KEEP };
        if keep {
            chunks.insert(key, pending.clone(), self.footprint() / u64::from(self.chunks()));
        }
        drop(chunks);
        let (reading, outcome) = (self.clone(), pending.clone());
        disk_threads::run(&self.volume, Direction::Read, move |_| _ = outcome.set(reading.read(index, keep)));
        pending
    }

    fn read(&self, index: u32, keep: bool) -> Result<Held, Refusal> {
        let (volume, mut buffer) = (&self.volume, self.shared.buffers.take()?);
        let pin = volume.pin(self.reader.access())?;
        let outcome = self.reader.read(&pin, &volume.file.bodies(), index, &mut buffer);
        volume.log_failure(&outcome);
        let Verified { bytes, checksum } = volume.step(|node, now| node.finish_read(now, pin, outcome))?;
        Ok(Held {
            memory: if keep { self.shared.cache.copy(&buffer[bytes])? } else { Memory::Pooled(buffer, bytes) },
            checksum,
        })
    }
}
