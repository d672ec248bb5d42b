//! Reads a copy's chunks from the RAM cache or the drive. Each is verified in the memory that it is handed out in.
//!
//! A chunk is verified by whoever is about to use it, and not by the thread that read it. The checksum then brings it from RAM
//! into the cache of the core that will encrypt it.
//!
//! A disk file in memory has no wait to hide. So it is read by that same thread, a chunk at a time and just before its use.
//! The RAM cache would only hold its bytes twice.

use std::{
    ops::{Deref, DerefMut, Range},
    sync::{Arc, OnceLock},
};

use futures_util::{FutureExt, future::BoxFuture};
use kvkeep_net::Scratch;
use kvkeep_node::{ChunkKey, Direction, Reader, Unverified, Verified};
use kvkeep_protocol::{
    Principal, Shape,
    data::{Read, Refusal},
    limits::CHUNK_BYTES,
};
use tokio::sync::SetOnce;

use crate::{
    buffer::{Buffer, Buffers, LONG_SPAN},
    ram_cache::{Held, Memory, Pending, RamCache},
    shared::Shared,
    source::{Chunk, Source},
    volume::Volume,
};

/// The reads after which a chunk is kept in RAM.
const READS_TO_KEEP: u8 = 2;
/// What a tiny chunk counts for in RAM, which covers its entry there.
const LEAST_CHARGE: u64 = 4096;

/// A read that the node has admitted. It holds no other disk, or one that hung would keep them all locked after a stop.
pub struct Reading {
    buffers: Arc<Buffers>,
    cache: Arc<RamCache>,
    volume: Arc<Volume>,
    read: Read,
    reader: Reader,
}

/// Where one chunk will come from.
enum Origin {
    /// It is in the RAM cache, or another reader is bringing it there.
    Cache(Pending),
    /// This reader must bring it to the RAM cache.
    DriveForCache(Pending),
    Drive,
}

/// What one I/O has read.
struct Span<B = Buffer> {
    first: u32,
    buffer: Arc<B>,
    chunks: Vec<Unverified>,
}

impl Reading {
    pub(crate) fn begin(shared: &Arc<Shared>, peer: &Principal, read: &Read) -> Result<Arc<Self>, Refusal> {
        Self::begin_of(shared, peer, read, read.blocks.bytes())
    }

    /// For a reader that wants only so many of the blocks' bytes.
    pub(crate) fn begin_of(
        shared: &Arc<Shared>,
        peer: &Principal,
        read: &Read,
        bytes: u64,
    ) -> Result<Arc<Self>, Refusal> {
        let volume = shared.volume(read.namespace)?;
        let reader = volume.unless_stalled(Direction::Read, |node, _| node.begin_read_of(peer, read, bytes))?;
        Ok(Arc::new(Self {
            buffers: shared.buffers.clone(),
            cache: shared.cache.clone(),
            volume,
            read: read.clone(),
            reader,
        }))
    }

    pub fn chunks(&self) -> u32 {
        self.read.blocks.chunks()
    }

    pub async fn chunk(self: &Arc<Self>, index: u32) -> Result<Chunk, Refusal> {
        self.clone().fetch(index..index + 1).remove(0).await
    }

    fn bytes_per_chunk(&self) -> u64 {
        self.footprint() / u64::from(self.chunks())
    }

    fn look_up(&self, span: Range<u32>) -> Vec<(u32, Origin)> {
        let cache = &self.cache;
        let mut chunks = cache.chunks.lock().unwrap();
        let mut origin_of = |index| {
            let key = ChunkKey::new(&self.read, index);
            if let Some(found) = chunks.get(&key).filter(|found| !matches!(found.get(), Some(Err(_)))) {
                cache.hits.increment(1);
                return Origin::Cache(found);
            }
            cache.misses.increment(1);
            if chunks.missed(&key) < READS_TO_KEEP {
                return Origin::Drive;
            }
            let outcome = Pending::default();
            chunks.insert(key, outcome.clone(), self.bytes_per_chunk().max(LEAST_CHARGE));
            Origin::DriveForCache(outcome)
        };
        span.map(|index| (index, origin_of(index))).collect()
    }

    /// Starts one I/O for all of these that the RAM cache lacks, if there are any.
    fn start_io(self: &Arc<Self>, origins: &[(u32, Origin)]) -> Arc<SetOnce<Result<Span, Refusal>>> {
        let mut missing = Vec::new();
        let mut for_cache = Vec::new();
        for (index, origin) in origins {
            match origin {
                Origin::Cache(_) => continue,
                Origin::DriveForCache(outcome) => for_cache.push((*index, outcome.clone())),
                Origin::Drive => {}
            }
            missing.push(*index);
        }
        let io = Arc::new(SetOnce::new());
        let (Some(&first), Some(&last)) = (missing.first(), missing.last()) else { return io };

        let bytes = self.bytes_per_chunk() * u64::from(last + 1 - first);
        let (reading, io_for_job) = (self.clone(), io.clone());
        self.volume.run(Direction::Read, bytes, move |_| {
            let buffer =
                reading.buffers.take(LONG_SPAN, reading.reader.buffer_bytes((last + 1 - first) as usize) as u64);
            let span = buffer.and_then(|buffer| reading.read_span(first..last + 1, buffer));
            for (index, outcome) in for_cache {
                _ = outcome.set(reading.copy_for_cache(&span, index));
            }
            _ = io_for_job.set(span);
        });
        io
    }

    /// Waits for the drive.
    fn read_span<B: DerefMut<Target = [u8]>>(&self, indexes: Range<u32>, mut buffer: B) -> Result<Span<B>, Refusal> {
        let volume = &self.volume;
        let first = indexes.start;
        let pin = volume.pin(self.reader.access())?;
        let outcome = self.reader.read_span(&pin, &volume.file.bodies(), indexes, &mut buffer);
        volume.log_failure(&outcome);
        let chunks = volume.step(|node, now| node.finish_read(now, pin, outcome))?;
        Ok(Span { first, buffer: Arc::new(buffer), chunks })
    }

    fn verify(&self, span: &Span<impl Deref<Target = [u8]>>, index: u32) -> Result<Verified, Refusal> {
        let verified = self.reader.verify(&span.chunks[(index - span.first) as usize], &span.buffer);
        verified.ok_or_else(|| self.volume.step(|node, _| node.failed_checksum(self.reader.access())))
    }

    fn copy_for_cache(&self, span: &Result<Span, Refusal>, index: u32) -> Result<Held, Refusal> {
        let span = span.as_ref().map_err(|refusal| *refusal)?;
        let Verified { bytes, checksum } = self.verify(span, index)?;
        Ok(Held { memory: self.cache.copy(&span.buffer[bytes])?, checksum })
    }

    async fn chunk_of_io(
        self: Arc<Self>,
        io: Arc<SetOnce<Result<Span, Refusal>>>,
        index: u32,
    ) -> Result<Chunk, Refusal> {
        let span = self.volume.wait_for(Direction::Read, io.wait()).await?.as_ref().map_err(|refusal| *refusal)?;
        let Verified { bytes, checksum } = self.verify(span, index)?;
        Ok(Chunk::new(Held { memory: Memory::Pooled(span.buffer.clone(), bytes), checksum }))
    }

    /// Short chunks share a read, which the first of them to be wanted makes.
    fn fetch_from_memory(self: Arc<Self>, span: Range<u32>) -> Vec<BoxFuture<'static, Result<Chunk, Refusal>>> {
        let (at_once, mut chunks) = (self.shape().chunks_within(CHUNK_BYTES), Vec::with_capacity(span.len()));
        self.cache.misses.increment(span.len() as u64);
        for first in span.clone().step_by(at_once as usize) {
            let (indexes, read) = (first..span.end.min(first + at_once), Arc::new(OnceLock::new()));
            chunks.extend(indexes.clone().map(|index| {
                let (reading, indexes, read) = (self.clone(), indexes.clone(), read.clone());
                async move {
                    let span = read.get_or_init(|| reading.read_span(indexes, Scratch::take()));
                    let span = span.as_ref().map_err(|refusal| *refusal)?;
                    let Verified { bytes, checksum } = reading.verify(span, index)?;
                    Ok(Chunk::new(Held { memory: Memory::Scratch(span.buffer.clone(), bytes), checksum }))
                }
                .boxed()
            }));
        }
        chunks
    }

    async fn chunk_of_cache(self: Arc<Self>, outcome: Pending) -> Result<Chunk, Refusal> {
        self.volume.wait_for(Direction::Read, Chunk::from(outcome)).await?
    }

    /// The other reader's miss is not this one's: it may have had another of its digests wrong.
    async fn chunk_of_another(self: Arc<Self>, outcome: Pending, index: u32) -> Result<Chunk, Refusal> {
        match self.clone().chunk_of_cache(outcome).await {
            Err(Refusal::Absent) => self.clone().chunk_of_io(self.start_io(&[(index, Origin::Drive)]), index).await,
            chunk => chunk,
        }
    }
}

impl Source for Reading {
    fn shape(&self) -> Shape {
        self.reader.shape()
    }

    fn footprint(&self) -> u64 {
        self.reader.stored_bytes()
    }

    fn is_in_memory(&self) -> bool {
        self.volume.file.is_in_memory
    }

    fn fetch(self: Arc<Self>, span: Range<u32>) -> Vec<BoxFuture<'static, Result<Chunk, Refusal>>> {
        if self.is_in_memory() {
            return self.fetch_from_memory(span);
        }
        let origins = self.look_up(span);
        let io = self.start_io(&origins);
        let wait = |(index, origin)| match origin {
            Origin::Cache(outcome) => self.clone().chunk_of_another(outcome, index).boxed(),
            Origin::DriveForCache(outcome) => self.clone().chunk_of_cache(outcome).boxed(),
            Origin::Drive => self.clone().chunk_of_io(io.clone(), index).boxed(),
        };
        origins.into_iter().map(wait).collect()
    }
}
