//! What all of a node's reads and writes share.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use kvkeep_net::Endpoint;
use kvkeep_node::BUFFER_BYTES;
use kvkeep_protocol::{NamespaceId, data::Refusal};
use metrics::{Histogram, counter, histogram};

use crate::{Config, buffer::Pool, pacer::Pacer, ram_cache::RamCache, volume::Volume};

/// Chunks that one lane or write may have on their way from or to a device, until this many buffers are in use in all.
const DEPTH: usize = 16;
const DEEP_BUFFERS: usize = 256;

pub(crate) struct Shared {
    pub endpoint: Endpoint,
    pub volumes: Vec<Arc<Volume>>,
    pub buffers: Arc<Pool>,
    pub cache: RamCache,
    pub read_seconds: Histogram,
    pub write_seconds: Histogram,
    pub sending: Pacer,
    pub receiving: Pacer,
    pub stopping: AtomicBool,
}

impl Shared {
    pub fn new(config: &Config, volumes: Vec<Arc<Volume>>) -> Self {
        Self {
            endpoint: config.endpoint.clone(),
            volumes,
            buffers: Pool::new(BUFFER_BYTES),
            cache: RamCache::new(config.cache_bytes),
            read_seconds: histogram!("kvkeep_node_read_seconds"),
            write_seconds: histogram!("kvkeep_node_write_seconds"),
            sending: Pacer::new(config.bandwidth, counter!("kvkeep_node_read_bytes_total")),
            receiving: Pacer::new(config.bandwidth, counter!("kvkeep_node_written_bytes_total")),
            stopping: AtomicBool::new(false),
        }
    }

    pub fn volume(&self, namespace: NamespaceId) -> Result<&Arc<Volume>, Refusal> {
        self.volumes.iter().find(|volume| volume.namespace == namespace).ok_or(Refusal::UnknownNamespace)
    }

    /// How many chunks one lane or write may have in flight on this disk.
    pub fn depth(&self, volume: &Volume) -> usize {
        if volume.file.is_in_ram() || self.buffers.in_use() >= DEEP_BUFFERS { 1 } else { DEPTH }
    }

    pub fn is_stopping(&self) -> bool {
        self.stopping.load(Relaxed)
    }
}
