//! How long to keep away from a master that has failed. Each new try may cost a call, so the tries grow rarer until it answers.

use std::time::Duration;

use kvkeep_protocol::Time;

/// The longest wait is 32 times the first.
const MAX_DOUBLINGS: u32 = 5;

#[derive(Default)]
pub(super) struct Suspicion {
    until: Time,
    /// Since its last answer.
    failures: u32,
}

impl Suspicion {
    /// What fails during a wait was sent before it, and is the same failure.
    pub fn failed(&mut self, now: Time, first_wait: Duration) {
        self.failures += u32::from(self.is_clear() || !self.lasts_at(now));
        self.until = now + first_wait * (1 << (self.failures - 1).min(MAX_DOUBLINGS));
    }

    /// A wait that has begun runs its course, but the next is short again.
    pub fn answered(&mut self) {
        self.failures = 0;
    }

    pub fn is_clear(&self) -> bool {
        self.failures == 0
    }

    pub fn lasts_at(&self, now: Time) -> bool {
        self.until > now
    }
}
