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
    pub began: Instant,
    timeout: Duration,
}

impl Patience {
    /// For a call that begins now. It looks at the folder after each eighth of its timeout, so a hang leaves it three
    /// quarters or more for the cluster.
    pub fn of_call(timeout: Duration) -> Self {
        Self { longest_wait: timeout / 8, began: Instant::now(), timeout }
    }

    pub fn time_left(self) -> Duration {
        self.timeout.saturating_sub(self.began.elapsed())
    }

    /// The longest wait that ends by the deadline.
    pub fn next_wait(self) -> Duration {
        self.longest_wait.min(self.time_left())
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
