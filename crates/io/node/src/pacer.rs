//! Counts the bytes of bodies that move one way, and holds them to the bandwidth cap if there is one.

use std::{
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use kvkeep_node::LinkMeter;
use kvkeep_protocol::{Time, mount::Gauge};
use metrics::Counter;

/// Unused time that is kept as credit, so that late wake-ups don't lower the rate.
const BURST: Duration = Duration::from_millis(4);

pub(crate) struct Pacer {
    /// Bytes a second, and when the link is next free.
    cap: Option<(u64, Mutex<Instant>)>,
    moved: Counter,
    /// Bytes that the meter has not been told of.
    unmetered: AtomicU64,
    meter: Mutex<LinkMeter>,
}

impl Pacer {
    pub fn new(bytes_per_second: Option<u64>, moved: Counter) -> Self {
        let cap = bytes_per_second.map(|rate| (rate.max(1), Mutex::new(Instant::now())));
        Self { cap, moved, unmetered: AtomicU64::new(0), meter: Mutex::default() }
    }

    /// What has moved since the last call. `backlog` is the bytes that wait for the link now.
    pub fn measure(&self, now: Time, backlog: u64) -> Gauge {
        let gauge = self.meter.lock().unwrap().read(now, self.unmetered.swap(0, Relaxed), backlog);
        // Bytes count by the chunk as they begin to wait for the cap, so the best period can be well above it.
        let most = self.cap.as_ref().map_or(u64::MAX, |(rate, _)| *rate);
        Gauge { rate: gauge.rate.min(most), ..gauge }
    }

    /// Transfers take turns by the chunk, so a short one never waits for the whole of a long one.
    pub async fn pass(&self, bytes: usize) {
        self.moved.increment(bytes as u64);
        self.unmetered.fetch_add(bytes as u64, Relaxed);
        let Some((rate, free_at)) = &self.cap else { return };
        let now = Instant::now();
        let turn = {
            let mut free_at = free_at.lock().unwrap();
            *free_at = (*free_at).max(now - BURST) + Duration::from_secs_f64(bytes as f64 / *rate as f64);
            *free_at
        };
        if turn > now {
            tokio::time::sleep_until(turn.into()).await;
        }
    }
}
