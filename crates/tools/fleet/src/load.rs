//! What the clients are asked to do, and the tally of how it went.
//!
//! Invariant: a request counts toward the load that began it, and its latency runs from when it was due, not sent.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use hdrhistogram::Histogram;
use kvkeep_protocol::Epoch;
use parking_lot::{Mutex, MutexGuard};

use crate::threads;

#[derive(Clone, Copy, Debug, Default)]
pub enum Pace {
    #[default]
    Off,
    /// Open loop: keys a second over all clients, at Poisson times.
    PerSecond(f64),
    /// Closed loop: this many clients each begin a request when their last one ends.
    Clients(usize),
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Stream {
    pub pace: Pace,
    /// Keys in a request.
    pub batch: u64,
}

impl Stream {
    pub fn per_second(keys: f64, batch: u64) -> Self {
        Self { pace: Pace::PerSecond(keys), batch }
    }

    pub fn flat_out(clients: usize, batch: u64) -> Self {
        Self { pace: Pace::Clients(clients), batch }
    }
}

pub struct Load {
    pub lookups: Stream,
    pub puts: Stream,
    /// A client stops putting once it has begun this many.
    pub puts_each: u64,
    pub began: Instant,
    /// One for each thread.
    tallies: Vec<Mutex<Tally>>,
}

#[derive(Clone)]
pub struct Tally {
    pub hits: u64,
    pub misses: u64,
    /// Hits that named another object or size.
    pub wrong: u64,
    /// Keys that were hidden, in quarantine, or never answered.
    pub unavailable: u64,
    pub saved: u64,
    pub unsaved: u64,
    pub lookups_under_way: u64,
    /// Clients that have gone on to another load.
    pub clients_gone: u64,
    slowest_failure: Duration,
    lookup_us: Histogram<u32>,
    put_us: Histogram<u32>,
    pub first_hit: BTreeMap<Epoch, Instant>,
}

impl Load {
    pub fn new(lookups: Stream, puts: Stream) -> Self {
        let tallies = (0..*threads::COUNT).map(|_| Mutex::new(Tally::new())).collect();
        Self { lookups, puts, puts_each: u64::MAX, began: Instant::now(), tallies }
    }

    pub fn idle() -> Self {
        Self::new(Stream::default(), Stream::default())
    }

    pub fn tally(&self, client: usize) -> MutexGuard<'_, Tally> {
        self.tallies[client % self.tallies.len()].lock()
    }

    /// Whether this many clients have left it, and none of its lookups is unanswered.
    pub fn is_over(&self, clients: u64) -> bool {
        self.tallies.iter().map(|tally| tally.lock().clients_gone).sum::<u64>() == clients
            && self.tallies.iter().all(|tally| tally.lock().lookups_under_way == 0)
    }

    pub fn total(&self) -> Tally {
        let mut total = Tally::new();
        for tally in &self.tallies {
            total.add(&tally.lock());
        }
        total
    }
}

impl Tally {
    fn new() -> Self {
        let histogram = Histogram::new_with_max(600_000_000, 2).expect("these bounds are valid");
        Self {
            hits: 0,
            misses: 0,
            wrong: 0,
            unavailable: 0,
            saved: 0,
            unsaved: 0,
            lookups_under_way: 0,
            clients_gone: 0,
            slowest_failure: Duration::ZERO,
            lookup_us: histogram.clone(),
            put_us: histogram,
            first_hit: BTreeMap::new(),
        }
    }

    fn add(&mut self, other: &Tally) {
        self.hits += other.hits;
        self.misses += other.misses;
        self.wrong += other.wrong;
        self.unavailable += other.unavailable;
        self.saved += other.saved;
        self.unsaved += other.unsaved;
        self.slowest_failure = self.slowest_failure.max(other.slowest_failure);
        self.lookup_us += &other.lookup_us;
        self.put_us += &other.put_us;
        for (&epoch, &at) in &other.first_hit {
            self.first_hit.entry(epoch).and_modify(|first| *first = at.min(*first)).or_insert(at);
        }
    }

    pub fn lookup_took(&mut self, span: Duration) {
        self.lookups_under_way -= 1;
        self.lookup_us.saturating_record(span.as_micros() as u64);
    }

    pub fn lookup_failed(&mut self, keys: u64, span: Duration) {
        self.lookups_under_way -= 1;
        self.unavailable += keys;
        self.slowest_failure = self.slowest_failure.max(span);
    }

    /// The longest that a lookup waited, whether or not it was then answered.
    pub fn pause_ms(&self) -> f64 {
        self.lookup_ms(1.0).max(self.slowest_failure.as_secs_f64() * 1e3)
    }

    pub fn put_took(&mut self, span: Duration) {
        self.put_us.saturating_record(span.as_micros() as u64);
    }

    pub fn lookup_ms(&self, quantile: f64) -> f64 {
        self.lookup_us.value_at_quantile(quantile) as f64 / 1e3
    }

    pub fn put_ms(&self, quantile: f64) -> f64 {
        self.put_us.value_at_quantile(quantile) as f64 / 1e3
    }
}
