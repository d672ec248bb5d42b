//! A master's settings.

use std::{sync::Arc, time::Duration};

use kvkeep_catalog::{RunAll, run_in_turn};
use kvkeep_protocol::limits;

#[derive(Clone, Debug)]
pub struct Config {
    pub consensus: kvkeep_consensus::Config,
    /// Past this many records, each put evicts. At 128 bytes each the default is 26 GB of memory.
    pub max_records: u64,
    /// How long a namespace may go unheard before it is dormant.
    pub lease: Duration,
    /// How long a namespace may be dormant before it is forgotten.
    pub retention: Duration,
    /// The most namespaces that one save of a prefix is spread over.
    pub spread: usize,
    /// An object gets one more copy when, for two seconds running, each copy is read faster than this.
    pub hot_bytes_per_s: u64,
    /// For a batch of lookups, and for loading a snapshot.
    pub run_all: RunAll,
    pub aside: Aside,
}

pub type Errand = Box<dyn FnOnce() + Send>;

/// How the eviction policy gets to work beside the master's own thread.
#[derive(Clone)]
pub struct Aside {
    /// Runs an errand, at once or on another thread. Only one is under way at a time.
    pub run: Arc<dyn Fn(Errand) + Send + Sync>,
    /// Whether it has ended. Until then puts wait, so the driver must flush when it has.
    pub is_done: Arc<dyn Fn() -> bool + Send + Sync>,
    /// Less work than this many saves is not worth waking a thread for.
    pub least_notes: usize,
}

impl std::fmt::Debug for Aside {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Aside").field("least_notes", &self.least_notes).finish_non_exhaustive()
    }
}

impl Default for Aside {
    fn default() -> Self {
        Self { run: Arc::new(|errand| errand()), is_done: Arc::new(|| true), least_notes: 256 }
    }
}

impl Config {
    pub fn new(consensus: kvkeep_consensus::Config) -> Self {
        Self {
            consensus,
            max_records: 200_000_000,
            lease: limits::LEASE,
            retention: limits::RETENTION,
            spread: 8,
            hot_bytes_per_s: 256 << 20,
            run_all: run_in_turn,
            aside: Aside::default(),
        }
    }
}
