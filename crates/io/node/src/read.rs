//! Reads a copy's chunks from the RAM cache or the drive. Each is verified in the memory that it is handed out in.

use std::{ops::Range, sync::Arc};

use futures_util::{FutureExt, future::BoxFuture};
use kvkeep_node::{ChunkKey, Direction, Reader, Verified};
use kvkeep_protocol::{
    Principal, chunk_count,
    data::{Read, Refusal},
};

use crate::{
    buffer::Buffer,
    ram_cache::{Held, Memory, Pending},
    shared::Shared,
    source::{Chunk, Source},
    volume::Volume,
};

/// The reads after which a chunk is kept in RAM.
const READS_TO_KEEP: u8 = 2;

/// A read that the node has admitted.
pub struct Reading {
    shared: Arc<Shared>,
    volume: Arc<Volume>,
    read: Read,
    reader: Reader,
    has_table: tokio::sync::OnceCell<()>,
}

/// A chunk that the RAM cache does not have.
struct Missing {
    index: u32,
    outcome: Pending,
    is_kept: bool,
}

impl Reading {
    pub(crate) fn begin(shared: &Arc<Shared>, peer: &Principal, read: &Read) -> Result<Arc<Self>, Refusal> {
        let volume = shared.volume(read.namespace)?.clone();
        let reader = volume.unless_stalled(Direction::Read, |node, _| node.begin_read(peer, read))?;
        Ok(Arc::new(Self { shared: shared.clone(), volume, read: *read, reader, has_table: Default::default() }))
    }

    pub fn chunks(&self) -> u32 {
        chunk_count(self.read.identity.size)
    }

    pub async fn chunk(self: &Arc<Self>, index: u32) -> Result<Chunk, Refusal> {
        self.clone().fetch(index..index + 1).remove(0).await
    }

    fn bytes_per_chunk(&self) -> u64 {
        self.footprint() / u64::from(self.chunks())
    }

    /// Gives the outcome of each chunk, and which of those nobody is reading yet.
    fn look_up(&self, span: Range<u32>) -> (Vec<Pending>, Vec<Missing>) {
        let Read { namespace, generation, identity } = self.read;
        let cache = &self.shared.cache;
        let mut chunks = cache.chunks.lock().unwrap();
        let mut outcomes = Vec::with_capacity(span.len());
        let mut missing = Vec::new();
        for index in span {
            let key = ChunkKey { namespace, generation, object: identity.object, index };
            if let Some(found) = chunks.get(&key).filter(|found| !matches!(found.get(), Some(Err(_)))) {
                cache.hits.increment(1);
                outcomes.push(found);
                continue;
            }
            cache.misses.increment(1);
            let outcome = Pending::default();
            let is_kept = chunks.missed(&key) >= READS_TO_KEEP;
            if is_kept {
                chunks.insert(key, outcome.clone(), self.bytes_per_chunk());
            }
            outcomes.push(outcome.clone());
            missing.push(Missing { index, outcome, is_kept });
        }
        (outcomes, missing)
    }

    /// Runs on a disk thread. `span` covers all that are missing.
    fn fill(&self, span: Range<u32>, missing: Vec<Missing>, read: Result<(Arc<Buffer>, Vec<Verified>), Refusal>) {
        for Missing { index, outcome, is_kept } in missing {
            let held = read.as_ref().map_err(|refusal| *refusal).and_then(|(buffer, chunks)| {
                let Verified { bytes, checksum } = chunks[(index - span.start) as usize].clone();
                let memory = match is_kept {
                    true => self.shared.cache.copy(&buffer[bytes])?,
                    false => Memory::Pooled(buffer.clone(), bytes),
                };
                Ok(Held { memory, checksum })
            });
            _ = outcome.set(held);
        }
    }

    async fn read_by_ring(&self, span: Range<u32>) -> Result<(Arc<Buffer>, Vec<Verified>), Refusal> {
        let volume = &self.volume;
        let file = std::os::fd::AsRawFd::as_raw_fd(volume.file.bodies().0);
        let mut buffer = self.shared.buffers.take(span.len() as u32)?;
        let pin = volume.pin(self.reader.access())?;
        let read = async |(at, length), buffer: &mut [u8]| {
            for (offset, range) in pin.pieces(at, length).collect::<Vec<_>>() {
                crate::ring::read(file, offset, &mut buffer[range]).await?;
            }
            std::io::Result::Ok(())
        };
        let outcome = async {
            let read_table = async {
                read(self.reader.table_place(), &mut buffer).await?;
                self.reader.set_table(&buffer);
                std::io::Result::Ok(())
            };
            self.has_table.get_or_try_init(|| read_table).await?;
            let Some(place) = self.reader.span_place(span.clone()) else { return Ok(None) };
            read(place, &mut buffer).await?;
            self.reader.read_span(&pin, &AlreadyRead, span, &mut buffer)
        };
        let outcome = outcome.await;
        let chunks = volume.step(|node, now| node.finish_read(now, pin, outcome))?;
        Ok((Arc::new(buffer), chunks))
    }

    fn read_span(&self, span: Range<u32>) -> Result<(Arc<Buffer>, Vec<Verified>), Refusal> {
        let volume = &self.volume;
        let mut buffer = self.shared.buffers.take(span.len() as u32)?;
        let pin = volume.pin(self.reader.access())?;
        let outcome = self.reader.read_span(&pin, &volume.file.bodies(), span, &mut buffer);
        volume.log_failure(&outcome);
        let chunks = volume.step(|node, now| node.finish_read(now, pin, outcome))?;
        Ok((Arc::new(buffer), chunks))
    }
}

impl Source for Reading {
    fn chunks(&self) -> u32 {
        self.chunks()
    }

    fn footprint(&self) -> u64 {
        self.reader.access().footprint()
    }

    fn fetch(self: Arc<Self>, span: Range<u32>) -> Vec<BoxFuture<'static, Result<Chunk, Refusal>>> {
        let (outcomes, missing) = self.look_up(span);
        if let (Some(first), Some(last)) = (missing.first(), missing.last()) {
            let span = first.index..last.index + 1;
            let bytes = self.bytes_per_chunk() * span.len() as u64;
            let reading = self.clone();
            if *crate::ring::TRIAL == "ring" {
                tokio::spawn(async move { reading.fill(span.clone(), missing, reading.read_by_ring(span).await) });
            } else {
                self.volume
                    .run(Direction::Read, bytes, move |_| reading.fill(span.clone(), missing, reading.read_span(span)));
            }
        }
        let wait = |outcome| {
            let volume = self.volume.clone();
            async move { volume.wait_for(Direction::Read, Chunk::from(outcome)).await? }.boxed()
        };
        outcomes.into_iter().map(wait).collect()
    }
}

/// Leaves a buffer as the ring has filled it.
struct AlreadyRead;

impl kvkeep_node::Disk for AlreadyRead {
    fn read_at(&self, _: u64, _: &mut [u8]) -> std::io::Result<()> {
        Ok(())
    }
    fn size(&self) -> std::io::Result<u64> {
        Err(std::io::ErrorKind::Unsupported.into())
    }
    fn write_at(&self, _: u64, _: &[u8]) -> std::io::Result<()> {
        Err(std::io::ErrorKind::Unsupported.into())
    }
    fn sync(&self) -> std::io::Result<()> {
        Err(std::io::ErrorKind::Unsupported.into())
    }
    fn allocate(&self, _: u64) -> std::io::Result<()> {
        Err(std::io::ErrorKind::Unsupported.into())
    }
}
