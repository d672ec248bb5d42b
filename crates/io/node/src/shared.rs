//! What all of a node's reads and writes share.

use std::{
    io,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use kvkeep_net::Endpoint;
use kvkeep_node::Holders;
use kvkeep_protocol::{NamespaceId, data::Refusal};
use metrics::{Histogram, counter, histogram};

use crate::{
    Config, buffer::Buffers, pacer::Pacer, peer_cache::PeerCache, ram_cache::RamCache, send_budget::SendBudget,
    system::random_id, volume::Volume, volumes::Volumes,
};

pub(crate) struct Shared {
    pub endpoint: Endpoint,
    pub volumes: Volumes,
    pub peer_cache: Option<PeerCache>,
    pub holders: Mutex<Holders>,
    pub buffers: Arc<Buffers>,
    /// One for each drive, so that reads which wait for a slow one hold up no other's.
    pub send_budgets: Vec<SendBudget>,
    pub cache: Arc<RamCache>,
    pub read_seconds: Histogram,
    pub write_seconds: Histogram,
    pub sending: Pacer,
    pub receiving: Pacer,
    pub stopping: AtomicBool,
}

impl Shared {
    pub fn new(config: &Config, volumes: Volumes) -> io::Result<Self> {
        Ok(Self {
            endpoint: config.endpoint.clone(),
            send_budgets: (0..=volumes.places()).map(|_| SendBudget::new(config.unsent_bytes)).collect(),
            volumes,
            peer_cache: config.local_cache.clone().map(PeerCache::start).transpose()?,
            holders: Holders::new(random_id::<u128>()? as u64).into(),
            buffers: Arc::new(Buffers::new()),
            cache: Arc::new(RamCache::new(config.cache_bytes, random_id::<u128>()? as u64)),
            read_seconds: histogram!("kvkeep_node_read_seconds"),
            write_seconds: histogram!("kvkeep_node_write_seconds"),
            sending: Pacer::new(config.bandwidth, counter!("kvkeep_node_read_bytes_total")),
            receiving: Pacer::new(config.bandwidth, counter!("kvkeep_node_written_bytes_total")),
            stopping: AtomicBool::new(false),
        })
    }

    /// A disk's place among the node's.
    pub fn drive(&self, namespace: NamespaceId) -> Result<usize, Refusal> {
        self.volumes.place_of(namespace).ok_or(Refusal::UnknownNamespace)
    }

    /// The local cache is scheduled as one more drive, after the disks.
    pub fn cache_drive(&self) -> usize {
        self.volumes.places()
    }

    pub fn volume(&self, namespace: NamespaceId) -> Result<Arc<Volume>, Refusal> {
        self.volumes.get(self.drive(namespace)?).ok_or(Refusal::UnknownNamespace)
    }

    pub fn is_stopping(&self) -> bool {
        self.stopping.load(Relaxed)
    }
}
