//! The verified chunks that a node keeps in memory, and the disk reads that will give them.

use std::{
    ops::Range,
    sync::{Arc, Mutex},
};

use kvkeep_net::Scratch;
use kvkeep_node::Cache;
use kvkeep_protocol::{data::Refusal, limits::CHUNK_BYTES};
use metrics::{Counter, counter};
use tokio::sync::SetOnce;

use crate::buffer::{Buffer, Pool};

/// Kept chunks come from pools whose sizes are this far apart. The allocator would give each disk thread megabytes of
/// its own for them, which one chunk keeps resident.
const SIZE_STEP: usize = 16 << 10;

/// The outcome of one disk read, for everyone who wants it.
pub(crate) type Pending = Arc<SetOnce<Result<Held, Refusal>>>;

pub(crate) struct Held {
    pub memory: Memory,
    pub checksum: u64,
}

pub(crate) enum Memory {
    Pooled(Arc<Buffer>, Range<usize>),
    Scratch(Arc<Scratch>, Range<usize>),
    Small(Box<[u8]>),
}

pub(crate) struct RamCache {
    pub chunks: Mutex<Cache<Pending>>,
    pools: Vec<Arc<Pool>>,
    pub hits: Counter,
    pub misses: Counter,
}

impl RamCache {
    pub fn new(bytes: u64, secret: u64) -> Self {
        let (hits, misses) = (counter!("kvkeep_node_cache_hits_total"), counter!("kvkeep_node_cache_misses_total"));
        let pools = (SIZE_STEP..=CHUNK_BYTES).step_by(SIZE_STEP).map(Pool::new).collect();
        Self { chunks: Mutex::new(Cache::new(bytes, secret)), pools, hits, misses }
    }

    pub fn bytes(&self) -> u64 {
        self.chunks.lock().unwrap().bytes()
    }

    pub fn trim(&self) {
        self.pools.iter().for_each(|pool| pool.trim());
    }

    pub fn copy(&self, chunk: &[u8]) -> Result<Memory, Refusal> {
        if chunk.len() < SIZE_STEP {
            return Ok(Memory::Small(chunk.into()));
        }
        let mut buffer = self.pools[chunk.len().div_ceil(SIZE_STEP) - 1].take()?;
        buffer[..chunk.len()].copy_from_slice(chunk);
        Ok(Memory::Pooled(Arc::new(buffer), 0..chunk.len()))
    }
}
