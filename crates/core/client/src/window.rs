//! How many writes a client runs at once.
//!
//! TCP shares a full link by the connection. So the more writes there are, the less is left for loads, and the less for
//! each write, until all run past their deadlines half done. The window is never below one, so saves are never starved.

use std::time::Duration;

use kvkeep_protocol::Time;

/// Transfers that are slow together are one sign of crowding, not several.
const SETTLE: Duration = Duration::from_millis(100);
/// Loads come in bursts, so a short calm does not show that there is room again.
const CALM: Duration = Duration::from_millis(500);

pub(crate) struct Window {
    most: usize,
    size: usize,
    narrowed_at: Option<Time>,
}

impl Window {
    pub fn new(most: usize) -> Self {
        Self { most, size: most, narrowed_at: None }
    }

    pub fn size(&self) -> usize {
        self.size
    }

    /// A transfer is taking too long, and its own node is not the reason.
    pub fn crowded(&mut self, now: Time) {
        if self.narrowed_at.is_none_or(|at| at + SETTLE <= now) {
            (self.size, self.narrowed_at) = (self.size.div_ceil(2), Some(now));
        }
    }

    pub fn written(&mut self, now: Time) {
        if self.narrowed_at.is_none_or(|at| at + CALM <= now) {
            self.size = self.most.min(self.size + 1);
        }
    }
}
