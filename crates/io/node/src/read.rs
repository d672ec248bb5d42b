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
        Ok(Arc::new(Self { shared: shared.clone(), volume, read: *read, reader }))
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
    fn fill(&self, span: Range<u32>, missing: Vec<Missing>) {
        let read = self.read_span(span.clone());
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
            self.volume.run(Direction::Read, bytes, move |_| reading.fill(span, missing));
        }
        let wait = |outcome| {
            let volume = self.volume.clone();
            async move { volume.wait_for(Direction::Read, Chunk::from(outcome)).await? }.boxed()
        };
        outcomes.into_iter().map(wait).collect()
    }
}
