//! How many flows may run at once through one drive or link, and how long they take there.

use std::time::Duration;

use super::flow::{Lesson, MIN_WINDOW};

/// Enough to keep a link full while one peer's last bytes are acknowledged and another pauses.
const MIN_TURNS: usize = 3;
pub(super) const FIRST_TURNS: usize = 16;

/// The flows that have turns.
#[derive(Clone, Copy, Default)]
pub(super) struct Running {
    pub flows: usize,
    pub bytes: u64,
}

pub(super) struct Turns {
    limit: usize,
    /// How long transfers have run for lately.
    pub typical: Duration,
    /// The mean of the bytes that were running meanwhile. Going by the present figure would admit calls at its every peak.
    typical_bytes: u64,
}

impl Default for Turns {
    fn default() -> Self {
        Self { limit: FIRST_TURNS, typical: Duration::ZERO, typical_bytes: 0 }
    }
}

impl Turns {
    /// Any number of peers may share as few bytes as one may have running. A few more turns are kept for light tenants, which
    /// so need not wait for a heavy one's transfers to end.
    pub fn has_room_beside(&self, running: Running, is_light: bool) -> bool {
        running.flows < self.limit + if is_light { MIN_TURNS } else { 0 } || running.bytes < MIN_WINDOW
    }

    /// How long a transfer would wait behind so many bytes and then take, by Little's law.
    pub fn time_behind(&self, bytes: u64) -> Duration {
        self.typical.mul_f64(1.0 + bytes as f64 / self.typical_bytes.max(1) as f64)
    }

    /// Takes account of the time of a transfer that has ended, and left these others running.
    pub fn record(&mut self, lesson: &Lesson, others: Running) {
        let running_bytes = others.bytes + lesson.bytes;
        if self.typical_bytes == 0 {
            self.typical = lesson.took;
            self.typical_bytes = running_bytes;
        }
        self.typical = (self.typical * 7 + lesson.took) / 8;
        self.typical_bytes = (self.typical_bytes * 7 + running_bytes) / 8;
    }

    /// So many flows were too many. Both steps go from the number that a transfer ran beside: going from the present limit
    /// would count one round's lesson many times over, and overshoot.
    pub fn shrink_from(&mut self, flows: usize) {
        self.limit = self.limit.min(flows * 2 / 3).max(MIN_TURNS);
    }

    /// So many flows did not hold each other up, and more are waiting.
    pub fn grow_from(&mut self, flows: usize) {
        self.limit = self.limit.max(flows + flows.div_ceil(4));
    }
}
