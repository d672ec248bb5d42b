//! What a load is worth to a caller that could compute the same bytes itself.
//!
//! So many bytes are **due** when the caller would have had them anyway, plus a fixed allowance. A load ends when all that
//! it has found is due. A prefix ends sooner if waiting for its next block would make a long head late.
//!
//! A load that falls behind usually catches up. In an overload it does not, and all that it has moved is then late too. So a
//! load risks its head only if the client, at its present pace, would be done in time with all that is due before the load's end.
//! One whose head was never on time goes on only while the same holds. Nodes serve the earliest due first, so it would make others late.

use std::{num::NonZeroU64, time::Duration};

use kvkeep_protocol::Time;

/// What every load may take, besides the time for its bytes.
pub(crate) const ON_TIME: Duration = Duration::from_millis(100);
/// How far a load may fall behind. A link is only a few times faster than recomputing, so one that is further behind seldom catches up.
const MOST_LAG: Duration = ON_TIME.saturating_mul(4);
/// A head must be with its caller when it is due, and timers and threads wake late.
const TIME_TO_RETURN: Duration = Duration::from_millis(25);
/// Catching up takes this many times as long as it seems, since new loads arrive meanwhile.
const CAUTION: f64 = 1.25;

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

    /// When a read that ends at so many bytes is no longer worth a node's time.
    pub(crate) fn expiry(&self, began: Time, bytes: u64) -> Time {
        self.due(began, bytes) + MOST_LAG
    }

    /// When a call that wants so many bytes is of no more use.
    pub(crate) fn end(&self, began: Time, wanted: u64) -> Time {
        self.due(began, wanted.saturating_add(self.bytes_after))
    }

    /// When to return a head that has just grown, unless it grows again. One that is empty, or late already, has nothing to lose.
    pub(crate) fn cut(&self, began: Time, now: Time, head: u64) -> Option<Time> {
        let at = Time(self.due(began, head).0.saturating_sub(TIME_TO_RETURN));
        (now <= at && self.bytes_before + head > 0).then_some(at)
    }

    /// Whether to let a head become late, for the sake of a longer rest that should take so many seconds.
    pub(crate) fn may_lag(&self, began: Time, now: Time, head: u64, wanted: u64, seconds: f64) -> bool {
        let rest = (wanted - head).saturating_add(self.bytes_after);
        let time_left = self.end(began, wanted) - (now + ON_TIME);
        self.bytes_before + head < rest && can_catch_up(seconds, time_left)
    }
}

pub(crate) fn can_catch_up(seconds: f64, time_left: Duration) -> bool {
    seconds * CAUTION < time_left.as_secs_f64()
}
