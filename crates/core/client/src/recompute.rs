//! What a load is worth to a caller that could compute the same bytes itself.
//!
//! So many bytes are **due** when the caller would have had them anyway, plus a fixed allowance. A load ends when all that
//! it has found is due. A prefix ends sooner if waiting for its next block would make a long head late.

use std::{num::NonZeroU64, time::Duration};

use kvkeep_protocol::Time;

/// What every load may take, besides the time for its bytes.
pub(crate) const ON_TIME: Duration = Duration::from_millis(100);
/// How far a load may fall behind. A link is only a few times faster than recomputing, so one that is further behind seldom catches up.
pub(crate) const MOST_LAG: Duration = ON_TIME.saturating_mul(4);
/// A head must be with its caller when it is due, and timers and threads wake late.
const TIME_TO_RETURN: Duration = Duration::from_millis(10);

/// How fast a load's caller could recompute, and the call's place in a load that is read in parts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Recompute {
    pub bytes_per_second: NonZeroU64,
    /// Since the load began.
    pub spent: Duration,
    pub bytes_before: u64,
    pub bytes_after: u64,
}

impl Recompute {
    /// For a load that is one call.
    pub fn at(bytes_per_second: NonZeroU64) -> Self {
        Self { bytes_per_second, spent: Duration::ZERO, bytes_before: 0, bytes_after: 0 }
    }

    pub(crate) fn bytes_in(&self, time: Duration) -> u64 {
        (self.bytes_per_second.get() as f64 * time.as_secs_f64()) as u64
    }

    /// When so many leading bytes are due, of a call that `began` then.
    pub(crate) fn due(&self, began: Time, bytes: u64) -> Time {
        let seconds = self.bytes_before.saturating_add(bytes) as f64 / self.bytes_per_second.get() as f64;
        let due = began + ON_TIME + Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX);
        Time(due.0.saturating_sub(self.spent))
    }

    /// When a call that wants so many bytes is of no more use.
    pub(crate) fn end(&self, began: Time, wanted: u64) -> Time {
        self.due(began, wanted.saturating_add(self.bytes_after))
    }

    /// When to return a head that has just grown, unless it grows again. A head that is short, or late already, has little to
    /// lose, and its load may yet catch up.
    pub(crate) fn cut(&self, began: Time, now: Time, head: u64, wanted: u64) -> Option<Time> {
        let rest = (wanted - head).saturating_add(self.bytes_after);
        let at = Time(self.due(began, head).0.saturating_sub(TIME_TO_RETURN));
        (now <= at && self.bytes_before + head > rest / 2).then_some(at)
    }
}
