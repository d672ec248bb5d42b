//! Whether notes come so fast that the policy's thread would stay awake.

use std::{mem, time::Duration};

use kvkeep_protocol::Time;

const WINDOW: Duration = Duration::from_millis(50);
/// By default that is some 30,000 puts a second, each with its eviction.
const FAST_BATCHES_PER_WINDOW: usize = 16;

#[derive(Default)]
pub(super) struct Pace {
    pub is_fast: bool,
    notes: usize,
    began: Time,
}

impl Pace {
    pub fn count(&mut self, notes: usize) {
        self.notes += notes;
    }

    pub fn review(&mut self, now: Time, batch_notes: usize) {
        if now - self.began >= WINDOW {
            self.is_fast = mem::take(&mut self.notes) >= FAST_BATCHES_PER_WINDOW * batch_notes;
            self.began = now;
        }
    }
}
