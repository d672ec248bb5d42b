//! A call's deadline, and when to look or try again. No answer is right or wrong because of these.

use std::time::Duration;

use kvkeep_protocol::Time;

use crate::CallId;

/// A call's name and limits in time.
#[derive(Clone, Copy)]
pub(crate) struct Terms {
    pub id: CallId,
    pub began: Time,
    pub deadline: Time,
    /// Random, for choices that should differ between calls.
    pub salt: u64,
}

impl Terms {
    pub fn timeout(&self) -> Duration {
        self.deadline - self.began
    }

    pub fn millis_left(&self, now: Time) -> u32 {
        (self.deadline - now).as_micros().div_ceil(1000).try_into().unwrap_or(u32::MAX)
    }
}

/// Waits of 1, 2, 4 … 32 ms: a namespace opens in milliseconds, and a load has about a hundred to spare.
#[derive(Default)]
pub(crate) struct Backoff {
    until: Time,
    waits: u32,
}

impl Backoff {
    pub fn wait(&mut self, now: Time) {
        if self.until <= now {
            self.until = now + Duration::from_millis(1 << self.waits.min(5));
            self.waits += 1;
        }
    }

    /// When the wait ends, if it has not.
    pub fn pending(&self, now: Time) -> Option<Time> {
        (self.until > now).then_some(self.until)
    }
}

pub(crate) fn earliest(times: impl IntoIterator<Item = Option<Time>>) -> Option<Time> {
    times.into_iter().flatten().min()
}
