//! What a load is worth to a caller that could compute the same bytes itself.
//!
//! So many bytes are **due** when the caller would have had them anyway, plus a fixed allowance. A load ends when all that
//! it has found is due. A prefix ends sooner if waiting for its next block would make a long head late.
//!
//! A load that falls behind usually catches up. In an overload it does not, and all that it has moved is then late too. So a
//! client whose loads have lately [failed to](Waste) lets none fall behind.

use std::{num::NonZeroU64, time::Duration};

use kvkeep_protocol::Time;

use crate::{Answer, Status, timing::Terms};

/// What every load may take, besides the time for its bytes.
pub(crate) const ON_TIME: Duration = Duration::from_millis(100);
/// How far a load may fall behind. A link is only a few times faster than recomputing, so one that is further behind seldom catches up.
const MOST_LAG: Duration = ON_TIME.saturating_mul(4);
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
    /// Whether it may fall behind, in the hope of catching up. The machine decides.
    pub may_lag: bool,
}

impl Recompute {
    /// For a load that is one call.
    pub fn at(bytes_per_second: NonZeroU64) -> Self {
        Self { bytes_per_second, spent: Duration::ZERO, bytes_before: 0, bytes_after: 0, may_lag: true }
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
        self.due(began, bytes) + if self.may_lag { MOST_LAG / 400 * kvkeep_protocol::x!("LAG", 400) as u32 } else { ON_TIME }
    }

    /// When a call that wants so many bytes is of no more use.
    pub(crate) fn end(&self, began: Time, wanted: u64) -> Time {
        self.due(began, wanted.saturating_add(self.bytes_after))
    }

    /// When to return a head that has just grown, unless it grows again. A head that is short, or late already, has little to
    /// lose, and its load may yet catch up.
    pub(crate) fn cut(&self, began: Time, now: Time, head: u64, wanted: u64) -> Option<Time> {
        let rest = (wanted - head).saturating_add(self.bytes_after);
        let at = Time(self.due(began, head).0.saturating_sub(TIME_TO_RETURN / 10 * kvkeep_protocol::x!("RET", 10) as u32));
        let short = if self.may_lag { rest * kvkeep_protocol::x!("HEAD", 50) / 100 } else { 0 };
        (now <= at && self.bytes_before + head > short).then_some(at)
    }
}

/// The bytes that the last loads brought, and how many of them were heads that came too late.
///
/// What loads go without would be a worse sign of overload. Cutting them sooner adds to that, so it would never end.
#[derive(Default)]
pub(crate) struct Waste {
    loaded: u64,
    late: u64,
}

impl Waste {
    const LOADS_REMEMBERED: u64 = 16;
    /// One part in this many may be late. Short of overload it is about one in a hundred.
    const LATE_PART: u64 = 20;

    pub fn add(&mut self, now: Time, terms: &Terms, answers: &[Answer]) {
        let loaded = answers.iter().map(|answer| answer.size).sum();
        let is_late = now > terms.due(loaded) && answers.iter().any(|answer| answer.status == Status::Unavailable);
        self.loaded = self.loaded - self.loaded / Self::LOADS_REMEMBERED + loaded;
        self.late = self.late - self.late / Self::LOADS_REMEMBERED + if is_late { loaded } else { 0 };
        // However bad an overload was, about ten good loads end it.
        self.late = self.late.min(2 * self.loaded / Self::LATE_PART);
    }

    pub fn shows_overload(&self) -> bool {
        kvkeep_protocol::x!("WASTE", 1) == 1 && self.late > self.loaded / Self::LATE_PART
    }
}
