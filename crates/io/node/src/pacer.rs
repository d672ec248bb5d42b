//! Counts the bytes of bodies that move one way, and holds them to the bandwidth cap if there is one.

use std::{
    sync::Mutex,
    time::{Duration, Instant},
};

use metrics::Counter;

/// Unused time that is kept as credit, so that late wake-ups don't lower the rate.
const BURST: Duration = Duration::from_millis(4);

pub(crate) struct Pacer {
    /// Bytes a second, and when the link is next free.
    cap: Option<(u64, Mutex<Instant>)>,
    moved: Counter,
}

impl Pacer {
    pub fn new(bytes_per_second: Option<u64>, moved: Counter) -> Self {
        Self { cap: bytes_per_second.map(|rate| (rate.max(1), Mutex::new(Instant::now()))), moved }
    }

    /// Transfers take turns by the chunk, so a short one never waits for the whole of a long one.
    pub async fn pass(&self, bytes: usize) {
        self.moved.increment(bytes as u64);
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
