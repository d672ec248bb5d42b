//! A read's chunks. Each is verified in memory that nothing can change any more, and those very bytes are handed out.

use std::{ops::Deref, sync::Arc, time::Instant};

use kvkeep_node::{ChunkKey, Reader, Verified};
use kvkeep_protocol::{
    Principal, chunk_count,
    data::{Read, Refusal},
};

use crate::{
    disk_threads::Direction,
    ram_cache::{Held, Memory, Pending},
    shared::Shared,
    volume::Volume,
};

/// The reads after which a chunk is kept in RAM. From a file that is in RAM anyway a hit saves little, and two reads
/// are often chance.
const READS_TO_KEEP: u8 = 2;
const READS_TO_KEEP_FROM_RAM: u8 = 4;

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
        self.volume.run(Direction::Read, move |_| _ = outcome.set(reading.read(index, keep)));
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
