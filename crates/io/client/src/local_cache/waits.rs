//! How long the folder has kept its threads waiting, and how long a call will put up with that.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

/// What one call allows the local cache.
#[derive(Clone, Copy)]
pub(crate) struct Patience {
    /// The longest that the folder may take over one operation.
    pub longest_wait: Duration,
    began: Instant,
    /// No later than the call's lookup. The objects that it found may have been purged since.
    pub looked_up: Instant,
    timeout: Duration,
}

impl Patience {
    /// For a call that begins now. It looks at the folder after each eighth of its timeout, so a hang leaves it three
    /// quarters or more for the cluster.
    pub fn of_call(timeout: Duration) -> Self {
        let began = Instant::now();
        Self { longest_wait: timeout / 8, began, looked_up: began, timeout }
    }

    /// For a load that has only this long left, whatever its timeout. A hang leaves it half or more for the cluster.
    pub fn ending_in(self, left: Duration) -> Self {
        let timeout = self.timeout.min(self.began.elapsed().saturating_add(left));
        Self { longest_wait: self.longest_wait.min(left / 4), timeout, ..self }
    }

    pub fn time_left(self) -> Duration {
        self.timeout.saturating_sub(self.began.elapsed())
    }

    /// The longest wait that ends by the deadline.
    pub fn next_wait(self) -> Duration {
        self.longest_wait.min(self.time_left())
    }
}

/// Judges a load's wait for room, and for others' fetches. The last quarter of its timeout is kept for the cluster.
pub(super) struct Pace {
    quarter: Duration,
    /// The time left and the blocks waiting, at the last look.
    last_look: Option<(Duration, usize)>,
}

impl Pace {
    pub fn new(patience: Patience) -> Self {
        Self { quarter: patience.timeout / 4, last_look: None }
    }

    /// Whether the blocks that are `waiting` would not all have their turn in time, at the pace of the last quarter.
    pub fn is_too_slow(&mut self, time_left: Duration, waiting: usize) -> bool {
        let to_spare = time_left.saturating_sub(self.quarter);
        let (then_left, then_waiting) = *self.last_look.get_or_insert((time_left, waiting));
        let passed = then_left.saturating_sub(time_left);
        if passed < self.quarter {
            return to_spare.is_zero();
        }
        self.last_look = Some((time_left, waiting));
        waiting as f64 * passed.as_secs_f64() >= (then_waiting - waiting) as f64 * to_spare.as_secs_f64()
    }
}

/// The operations on the folder that have not ended.
#[derive(Default)]
pub(super) struct Waits(Arc<Mutex<Unfinished>>);

#[derive(Default)]
struct Unfinished {
    /// When each began, by its number.
    began: BTreeMap<u64, Instant>,
    last_number: u64,
}

/// Ends its operation when it is dropped.
pub(super) struct Wait {
    unfinished: Arc<Mutex<Unfinished>>,
    number: u64,
}

impl Waits {
    pub fn begin(&self) -> Wait {
        let mut unfinished = self.0.lock().unwrap();
        unfinished.last_number += 1;
        let number = unfinished.last_number;
        unfinished.began.insert(number, Instant::now());
        Wait { unfinished: self.0.clone(), number }
    }

    pub fn during<T>(&self, operation: impl FnOnce() -> T) -> T {
        let _wait = self.begin();
        operation()
    }

    pub fn longest(&self) -> Duration {
        self.0.lock().unwrap().began.values().next().map_or(Duration::ZERO, Instant::elapsed)
    }
}

impl Drop for Wait {
    fn drop(&mut self) {
        self.unfinished.lock().unwrap().began.remove(&self.number);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The millisecond at which a load of 1,000 ms turns to the cluster, if its blocks have their turns this far apart.
    fn gives_up_at(blocks: u64, ms_each: u64, first_wait_ms: u64) -> Option<u64> {
        let mut pace = Pace::new(Patience::of_call(Duration::from_secs(1)));
        let waiting = |ms: u64| blocks.saturating_sub((ms - first_wait_ms) / ms_each) as usize;
        let mut times = (first_wait_ms..1000).take_while(|ms| waiting(*ms) > 0);
        times.find(|ms| pace.is_too_slow(Duration::from_millis(1000 - ms), waiting(*ms)))
    }

    #[test]
    fn a_load_waits_only_while_that_would_end_in_time() {
        assert_eq!(gives_up_at(50, 10, 0), None);
        assert_eq!(gives_up_at(1, 240, 0), None);
        assert_eq!(gives_up_at(1, 5000, 0), Some(250));
        assert_eq!(gives_up_at(90, 10, 0), Some(250));
        assert_eq!(gives_up_at(1, 5000, 600), Some(750));
    }
}
