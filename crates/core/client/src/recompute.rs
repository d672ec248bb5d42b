//! What a load is worth to a caller that could compute the same bytes itself.
//!
//! So many bytes are **due** when the caller would have had them anyway, plus a fixed allowance. A load ends when all that
//! it has found is due. A prefix ends sooner if waiting for its next block would make its head late.
//!
//! A load that falls behind usually catches up. In an overload it does not, and all that it has moved is then late too. So a
//! load risks its head only if the client, at its present pace, would be done in time with all that is due before the load's end,
//! and so would each of the load's sources with its part.
//! One whose head was never on time goes on only while the same holds. Nodes serve the earliest due first, so it would make others late.
//!
//! A prefix whose caller gave no rate has an **implied** one while other clients crowd its nodes: the least that meets its timeout.
//! Otherwise every load would ask for all of its blocks, and most would be half done at their deadlines. See journal/surges.md.

use std::{num::NonZeroU64, time::Duration};

use kvkeep_protocol::Time;

/// What every load may take, besides the time for its bytes.
pub(crate) const ON_TIME: Duration = Duration::from_millis(100);
/// How far a load may fall behind. A link is only a few times faster than recomputing, so one that is further behind seldom catches up.
const MOST_LAG: Duration = ON_TIME.saturating_mul(4);
/// A head must be with its caller when it is due, and timers and threads wake late.
const TIME_TO_RETURN: Duration = Duration::from_millis(25);

/// A load that has nothing to return is given up only once it needs this many times the time that it has left.
const BEYOND_HOPE: f64 = 1.3;

/// How fast a load's caller could recompute, and the call's place in a load that is read in parts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Recompute {
    pub bytes_per_second: NonZeroU64,
    /// Since the load began.
    pub spent: Duration,
    pub bytes_before: u64,
    pub bytes_after: u64,
    /// The caller gave no rate, and this is the least that meets its timeout.
    pub is_implied: bool,
}

impl Recompute {
    /// For a load that is one call.
    pub fn at(bytes_per_second: NonZeroU64) -> Self {
        Self { bytes_per_second, spent: Duration::ZERO, bytes_before: 0, bytes_after: 0, is_implied: false }
    }

    /// The rate at which a load of so many bytes is due at its timeout. `None` if that leaves no time to keep a pace in.
    pub(crate) fn implied(bytes: u64, timeout: Duration) -> Option<Self> {
        let time = timeout.checked_sub(ON_TIME).filter(|time| !time.is_zero())?;
        let rate = NonZeroU64::new((bytes as f64 / time.as_secs_f64()) as u64)?;
        Some(Self { is_implied: true, ..Self::at(rate) })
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

    /// When a read that ends at so many bytes is no longer worth a node's time. It lies past [`Self::expiry`], since a node refuses
    /// with a third of the time to spare, and cannot know whether the load will catch up.
    pub(crate) fn read_expiry(&self, began: Time, bytes: u64) -> Time {
        self.due(began, bytes) + MOST_LAG * 5 / 2
    }

    /// When a load that has so many bytes has fallen too far behind.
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

    /// Whether to let a head become late, for the sake of a rest that should take so many seconds.
    pub(crate) fn may_lag(&self, began: Time, now: Time, wanted: u64, seconds: f64) -> bool {
        can_catch_up(seconds, self.end(began, wanted) - (now + ON_TIME))
    }
}

/// What a load has yet to get from one node or peer.
#[derive(Default)]
pub(crate) struct Left {
    bytes: u64,
    running_bytes: u64,
    longest_run: Duration,
}

impl Left {
    /// A read, and how long it has run if it has begun.
    pub fn add(&mut self, bytes: u64, has_run: Option<Duration>) {
        self.bytes += bytes;
        self.running_bytes += has_run.map_or(0, |_| bytes);
        self.longest_run = self.longest_run.max(has_run.unwrap_or_default());
    }

    /// How long it should take, if the reads under way ended now and the rest went at their pace. That needs no earlier read from
    /// the source, which may have only just become slow.
    pub fn seconds(&self) -> f64 {
        self.longest_run.as_secs_f64() * self.bytes as f64 / self.running_bytes.max(1) as f64
    }
}

pub(crate) fn cannot_finish(seconds: f64, time_left: Duration) -> bool {
    !can_catch_up(seconds / BEYOND_HOPE, time_left)
}

pub(crate) fn can_catch_up(seconds: f64, time_left: Duration) -> bool {
    seconds < time_left.as_secs_f64()
}
