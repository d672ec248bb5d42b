//! A worker's local cache, as a source of chunks for its tenant's other workers.
//!
//! The cache's folder may hang. So only threads of this module touch it, and a disk that the worker lends is not held up.

use std::{
    fmt, io,
    ops::Range,
    sync::{Arc, OnceLock},
};

use futures_util::{FutureExt, future::BoxFuture};
use kvkeep_local_cache::{Hit, LocalCache};
use kvkeep_net::Threads;
use kvkeep_protocol::{Blocks, Principal, Shape, data::Refusal, limits::CHUNK_BYTES};
use tokio::{
    runtime::Handle,
    sync::{OwnedSemaphorePermit, Semaphore},
};

use crate::{
    buffer::{Buffer, LONG_SPAN},
    ram_cache::{Held, Memory, Pending},
    shared::Shared,
    source::{Chunk, Source},
};

/// Serving is a favour, so it gets this many threads to read the folder, and as many to send. They move about 4 GB/s.
pub(crate) const SERVING_THREADS: usize = 2;

/// Further reads are refused. Those that wait for a folder that hangs stay in memory until it recovers.
const MAX_READS: usize = 4096;

/// The local cache that a worker serves. It is empty until its folder has opened.
#[derive(Clone)]
pub struct ServedCache(pub Arc<OnceLock<LocalCache>>);

impl fmt::Debug for ServedCache {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("ServedCache(..)")
    }
}

pub(crate) struct PeerCache {
    cache: ServedCache,
    readers: Threads,
    reads: Arc<Semaphore>,
}

impl PeerCache {
    pub fn start(cache: ServedCache) -> io::Result<Self> {
        let readers = Threads::start("kvkeep-serve", SERVING_THREADS)?;
        Ok(Self { cache, readers, reads: Arc::new(Semaphore::new(MAX_READS)) })
    }
}

/// A peer's read of some blocks, which the cache may turn out not to hold.
pub(crate) struct CachedReading {
    shared: Arc<Shared>,
    readers: Handle,
    object: Arc<Object>,
}

/// All that the readers hold, so that one that hangs does not keep the server from stopping.
struct Object {
    cache: ServedCache,
    blocks: Blocks,
    /// Empty unless they hold every block.
    hits: OnceLock<Vec<Hit>>,
    _permit: OwnedSemaphorePermit,
}

impl CachedReading {
    /// Only the worker's own tenant may read. The cache's handle is that tenant's too, so it finds no other's objects.
    pub fn begin(shared: &Arc<Shared>, peer: &Principal, blocks: &Blocks) -> Result<Arc<Self>, Refusal> {
        let is_own_tenant = matches!(peer, Principal::Tenant(_)) && *peer == shared.endpoint.role().principal();
        let PeerCache { cache, readers, reads } =
            shared.peer_cache.as_ref().filter(|_| is_own_tenant).ok_or(Refusal::Absent)?;
        if !blocks.is_valid() {
            return Err(Refusal::Malformed);
        }
        let _permit = reads.clone().try_acquire_owned().map_err(|_| Refusal::Overloaded)?;
        let object = Arc::new(Object { cache: cache.clone(), blocks: blocks.clone(), hits: OnceLock::new(), _permit });
        Ok(Arc::new(Self { shared: shared.clone(), readers: readers.handle().clone(), object }))
    }

    /// Looks the object up now, so that a read that is in vain does not wait for its turn.
    pub fn if_absent(&self, then: impl FnOnce() + Send + 'static) {
        let object = self.object.clone();
        self.readers.spawn(async move {
            if object.hits().is_empty() {
                then();
            }
        });
    }
}

impl Object {
    fn hits(&self) -> &[Hit] {
        self.hits.get_or_init(|| {
            let hits = self.cache.0.get().map(|cache| cache.get(&self.blocks));
            let is_whole =
                |hits: &Vec<Hit>| self.blocks.count() == hits.iter().map(|hit| hit.blocks().count()).sum::<usize>();
            hits.filter(is_whole).unwrap_or_default()
        })
    }

    /// An object that is damaged, or has been evicted since its lookup, fails its checksum and is absent.
    fn read(&self, span: Range<u32>, mut buffer: Buffer) -> Result<Vec<Held>, Refusal> {
        let (mut chunks, mut end) = (Vec::new(), 0);
        for hit in self.hits() {
            let skipped = hit.blocks().first_chunk() - self.blocks.first_chunk();
            let of_hit =
                span.start.saturating_sub(skipped)..span.end.saturating_sub(skipped).min(hit.blocks().chunks());
            if !of_hit.is_empty() {
                let read = hit.read_span(of_hit, &mut buffer[end..]).ok_or(Refusal::Absent)?;
                chunks.extend(read.into_iter().map(|(at, checksum)| (end + at.start..end + at.end, checksum)));
                end = chunks[chunks.len() - 1].0.end;
            }
        }
        (chunks.len() == span.len()).then_some(()).ok_or(Refusal::Absent)?;
        metrics::counter!("kvkeep_client_served_bytes_total").increment(end as u64);
        let buffer = Arc::new(buffer);
        Ok(chunks
            .into_iter()
            .map(|(at, checksum)| Held { memory: Memory::Pooled(buffer.clone(), at), checksum })
            .collect())
    }
}

impl Source for CachedReading {
    fn shape(&self) -> Shape {
        self.object.blocks.shape()
    }

    fn footprint(&self) -> u64 {
        self.object.blocks.bytes()
    }

    fn fetch(self: Arc<Self>, span: Range<u32>) -> Vec<BoxFuture<'static, Result<Chunk, Refusal>>> {
        let outcomes = Vec::from_iter(span.clone().map(|_| Pending::default()));
        let chunks = outcomes.iter().map(|outcome| Chunk::from(outcome.clone()).boxed()).collect();
        let object = self.object.clone();
        let shared = Arc::downgrade(&self.shared);
        self.readers.spawn(async move {
            // Taken only now, so that what waits for a folder that hangs holds no buffer.
            let bytes = span.len() as u64 * object.blocks.block_size.min(CHUNK_BYTES as u64);
            let buffer =
                shared.upgrade().ok_or(Refusal::Absent).and_then(|shared| shared.buffers.take(LONG_SPAN, bytes));
            match buffer.and_then(|buffer| object.read(span, buffer)) {
                Ok(chunks) => outcomes.iter().zip(chunks).for_each(|(outcome, chunk)| _ = outcome.set(Ok(chunk))),
                Err(refusal) => outcomes.iter().for_each(|outcome| _ = outcome.set(Err(refusal))),
            }
        });
        chunks
    }
}
