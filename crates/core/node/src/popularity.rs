//! Which of a disk's objects are read most.
//!
//! Only the node can tell. A lookup says neither which copy will be read, nor whether a local cache will serve it.

use std::mem;

use kvkeep_protocol::{
    ExtentGeneration,
    limits::{BULK_BYTES, MAX_BATCH},
    mount::NodeMessage,
};
use rustc_hash::FxHashMap;

use crate::Node;

/// What is kept of a count at each heartbeat, so that it covers about five seconds.
const KEPT: f32 = 0.96;
/// One read fades to this in eight seconds.
const FORGOTTEN: f32 = 0.2;
/// With this many objects counted, the less read half is forgotten.
const MAX_COUNTED: usize = 8192;

#[derive(Default)]
pub(crate) struct Popularity {
    reads: FxHashMap<ExtentGeneration, f32>,
    /// Asked for since the last heartbeat, and between the two before.
    bytes: u64,
    bytes_last_beat: u64,
}

impl Popularity {
    /// A read of some of a run's bytes counts as that part of a read, since another copy would cost them all.
    pub fn count_read(&mut self, copy: ExtentGeneration, bytes: u64, run_bytes: u64) {
        if self.reads.len() >= MAX_COUNTED {
            self.reads = self.most_read(0.0).into_iter().take(MAX_COUNTED / 2).collect();
        }
        *self.reads.entry(copy).or_default() += bytes as f32 / run_bytes as f32;
        self.bytes += bytes;
    }

    /// Call it at each heartbeat.
    pub fn age(&mut self) {
        self.bytes_last_beat = mem::take(&mut self.bytes);
        self.reads.retain(|_, reads| {
            *reads *= KEPT;
            *reads > FORGOTTEN
        });
    }

    fn most_read(&self, least_reads: f32) -> Vec<(ExtentGeneration, f32)> {
        let counts = self.reads.iter().map(|(&copy, &reads)| (copy, reads));
        let mut counts: Vec<_> = counts.filter(|&(_, reads)| reads >= least_reads).collect();
        counts.sort_unstable_by(|a, b| b.1.total_cmp(&a.1).then(a.0.cmp(&b.0)));
        counts
    }
}

impl Node {
    /// Names at least one object, if any has been read often enough.
    pub(crate) fn report_most_read(&mut self, percent: u8, least_reads: u16) {
        let most_bytes = self.popularity.bytes_last_beat / 100 * u64::from(percent);
        let mut named = Vec::new();
        let mut bytes = 0;
        for (copy, reads) in self.popularity.most_read(least_reads.into()) {
            let Some(held) = self.copies.get(copy) else { continue };
            // A copy takes a connection and an entry in the masters' log, however small it is.
            if held.entry.shape().bytes() * (reads.ceil() as u64) < BULK_BYTES {
                continue;
            }
            named.push((held.entry.tenant, held.entry.identity.key, reads as u16));
            // Another copy will take half of its reads. If none can be made, this lets the next object come up.
            self.popularity.reads.insert(copy, reads / 2.0);
            bytes += held.entry.shape().bytes();
            if bytes >= most_bytes || named.len() == MAX_BATCH {
                break;
            }
        }
        if !named.is_empty() {
            self.send(NodeMessage::MostRead(named));
        }
    }
}
