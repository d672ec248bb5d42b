//! A call's deadline, and when to look or try again. No answer is right or wrong because of these.

use std::time::Duration;

use kvkeep_protocol::{Time, time_for};

use crate::{CallId, Recompute, recompute::ON_TIME};

/// A load of up to this size is never paced. It takes a tenth of a second on a link of 1 Gbit/s.
const SHORT_LOAD_BYTES: u64 = 16 << 20;

/// A call's name and limits in time.
#[derive(Clone, Copy)]
pub(crate) struct Terms {
    pub id: CallId,
    pub began: Time,
    pub deadline: Time,
    pub recompute: Option<Recompute>,
    /// What a load wants in all, once it has begun to read.
    pub load_bytes: Option<u64>,
    /// Random, for choices that should differ between calls.
    pub salt: u64,
}

impl Terms {
    pub fn timeout(&self) -> Duration {
        self.deadline - self.began
    }

    /// Until when so many of a load's leading bytes count as on time, in reports. A long timeout excuses nothing there.
    pub fn on_time_until(&self, bytes: u64) -> Time {
        Self { recompute: self.recompute.filter(|recompute| !recompute.is_implied), ..*self }.due(bytes)
    }

    /// When so many of a load's leading bytes are due.
    pub fn due(&self, bytes: u64) -> Time {
        match self.recompute {
            Some(recompute) => recompute.due(self.began, bytes),
            None => self.began + ON_TIME + time_for(bytes),
        }
    }

    /// What to tell a node of the bytes before a read, for a load with no recompute rate. Nodes serve the earliest due first, and
    /// allow a nanosecond for each byte. On a slower link a long load's whole tail would soon be overdue, and no short load could
    /// pass it. So the longer a load, the later its bytes are due, until its last is due at its deadline.
    pub fn paced(&self, bytes_ahead: u64) -> u64 {
        let all = self.load_bytes.unwrap_or_default().max(1) as f64;
        let nanos_per_byte = (all / SHORT_LOAD_BYTES as f64).max(1.0).min(self.timeout().as_nanos() as f64 / all);
        (bytes_ahead as f64 * nanos_per_byte) as u64
    }

    pub fn millis_left(&self, now: Time) -> u32 {
        millis(self.deadline - now)
    }
}

/// Rounded up.
pub(crate) fn millis(time: Duration) -> u32 {
    time.as_micros().div_ceil(1000).try_into().unwrap_or(u32::MAX)
}

/// Waits of 1, 2, 4 … 32 ms: a namespace opens in milliseconds, and a load has about a hundred to spare.
#[derive(Default)]
pub(crate) struct Backoff {
    until: Time,
    waits: u32,
}

impl Backoff {
    pub fn wait(&mut self, now: Time) {
        self.wait_up_to(now, Duration::from_millis(32));
    }

    pub fn wait_up_to(&mut self, now: Time, longest: Duration) {
        if self.until <= now {
            self.until = now + longest.min(Duration::from_millis(1 << self.waits.min(16)));
            self.waits += 1;
        }
    }

    /// When the wait ends, if it has not.
    pub fn pending(&self, now: Time) -> Option<Time> {
        (self.until > now).then_some(self.until)
    }
}

/// What is left of so many milliseconds after this long.
pub(crate) fn millis_after(millis: u32, passed: Duration) -> u32 {
    millis.saturating_sub(passed.as_millis().try_into().unwrap_or(u32::MAX))
}

pub(crate) fn earliest(times: impl IntoIterator<Item = Option<Time>>) -> Option<Time> {
    times.into_iter().flatten().min()
}
