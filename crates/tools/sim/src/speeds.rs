//! Drives and links of different speeds. Each moves one piece at a time, in the order given, so a full one makes a queue.

use std::{collections::BTreeMap, time::Duration};

use rand::seq::IndexedRandom;

use crate::world::{HostId, World};

/// The largest object counts as this big, so that small ones fill the windows, links and drives.
const SCALED_BYTES: u64 = 16 << 20;
/// Bytes a second. The slowest takes a third of a second over the largest object.
const RATES: [f64; 6] = [50e6, 400e6, 3e9, 12e9, 12e9, 12e9];
/// What a crawling link takes over each piece.
const CRAWL: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Part {
    Drive,
    Uplink,
    Downlink,
}

/// Each part's rate, and when it is next free.
pub type Speeds = BTreeMap<(HostId, Part), (f64, Duration)>;

impl World {
    pub fn scaled(&self, bytes: u64) -> u64 {
        bytes * SCALED_BYTES / self.plan.max_object_bytes
    }

    /// How long these bytes of a body take to get through a part of a host. Once the faults are over all are fast,
    /// also for what is still queued.
    pub fn time_through(&mut self, host: HostId, part: Part, bytes: u64) -> Duration {
        if part == Part::Uplink && self.transfers.crawling == Some(host) {
            let (_, free_at) = self.transfers.speeds.entry((host, part)).or_default();
            *free_at = self.now.max(*free_at) + CRAWL;
            return *free_at - self.now;
        }
        if !self.stormy {
            return Duration::ZERO;
        }
        let bytes = self.scaled(bytes) as f64;
        let new = || (*RATES.choose(&mut self.rng).expect("there are rates"), Duration::ZERO);
        let (rate, free_at) = self.transfers.speeds.entry((host, part)).or_insert_with(new);
        *free_at = self.now.max(*free_at) + Duration::from_secs_f64(bytes / *rate);
        self.plan.faults_for.min(*free_at).saturating_sub(self.now)
    }

    pub fn time_between(&mut self, from: HostId, to: HostId, bytes: u64) -> Duration {
        self.time_through(from, Part::Uplink, bytes).max(self.time_through(to, Part::Downlink, bytes))
    }
}
