//! When to look or try again. No answer is right or wrong because of these.

use std::time::Duration;

use kvkeep_protocol::Time;

/// How often a call with transfers under way looks for slow ones.
pub(crate) const WATCH_PERIOD: Duration = Duration::from_millis(20);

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

/// A moving average of durations.
#[derive(Clone, Copy, Default)]
pub(crate) struct Typical(pub Duration);

impl Typical {
    pub fn observe(&mut self, sample: Duration) {
        self.0 = (self.0 * 7 + sample) / 8;
    }
}

/// Whether waiting for other workers' saves pays. It does not if engines take longer to compute than a load can wait.
/// While fewer than a third of the waits succeed, ever more chances are passed over, up to 63 in 64.
#[derive(Default)]
pub(crate) struct Hope {
    failures: u32,
    to_pass_over: u32,
}

impl Hope {
    const FREE_FAILURES: u32 = 3;

    pub fn takes_chance(&mut self) -> bool {
        let takes = self.to_pass_over == 0;
        self.to_pass_over = self.to_pass_over.saturating_sub(1);
        takes
    }

    pub fn waited(&mut self, succeeded: bool) {
        self.failures = if succeeded { self.failures.saturating_sub(2) } else { self.failures + 1 };
        self.failures = self.failures.min(Self::FREE_FAILURES + 6);
        self.to_pass_over = (1 << self.failures.saturating_sub(Self::FREE_FAILURES)) - 1;
    }
}
