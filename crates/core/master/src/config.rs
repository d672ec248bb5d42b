//! A master's settings.

use std::time::Duration;

use kvkeep_catalog::{RunAll, run_in_turn};
use kvkeep_protocol::{Release, limits};

#[derive(Clone, Debug)]
pub struct Config {
    pub consensus: kvkeep_consensus::Config,
    pub rack: Option<String>,
    /// Only a test has a master pass for another.
    pub release: Release,
    /// Past this many records, each put evicts. A server's default follows its memory.
    pub max_records: u64,
    /// Whether a cache that is over that limit at a promotion comes down to it only as puts arrive. True unless an operator gave it.
    pub spares_found_records: bool,
    /// The most that extra copies may take of the disks.
    pub extra_percent: u8,
    /// A lookup that hits fewer bytes earns its objects no extra copies.
    pub least_covered_bytes: u64,
    /// Copies in one page of a report.
    pub report_page: u32,
    /// How long a namespace may go unheard before it is dormant.
    pub lease: Duration,
    /// How long a namespace may be dormant before it is forgotten.
    pub retention: Duration,
    /// The eviction policy leaves the master's thread only for a turn of this many notes or more.
    pub least_policy_turn: usize,
    /// A primary with more connections than this sends its clients to the standbys. That costs each put two more hops.
    pub direct_connections: usize,
    /// How many pages of records are frozen for a snapshot or a dump between two batches of requests.
    pub pages_frozen_per_flush: usize,
    /// For writing and loading snapshots.
    pub run_all: RunAll,
}

impl Config {
    pub fn new(consensus: kvkeep_consensus::Config) -> Self {
        Self {
            consensus,
            rack: None,
            release: Release::current(),
            max_records: 200_000_000,
            spares_found_records: false,
            extra_percent: 20,
            least_covered_bytes: 2 * limits::BULK_BYTES,
            report_page: limits::REPORT_PAGE as u32,
            lease: limits::LEASE,
            retention: limits::RETENTION,
            // Some 20 µs of work, which is what waking another thread and hearing back costs.
            least_policy_turn: 64,
            direct_connections: 128,
            // A million records, or under half a millisecond.
            pages_frozen_per_flush: 2048,
            run_all: run_in_turn,
        }
    }

    /// The most releases that a node is sent before it has to answer.
    pub(crate) fn release_page(&self) -> usize {
        self.report_page.div_ceil(8) as usize
    }
}
