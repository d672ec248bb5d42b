//! How long one master's answers take, and what a client makes of that.
//!
//! A master slows its clients by holding answers back, but each client may still have one request there. With thousands of
//! clients that is too many for a full link, which queues in order and makes every request late. So a client of a crowded
//! cluster rests after slow answers, for longer each time, until the fleet as a whole sends what gets through on time.

use std::time::Duration;

use kvkeep_protocol::Time;

/// A master is late after this long, or after four usual round trips if that is longer.
const LEAST_PATIENCE: Duration = Duration::from_millis(20);
/// An answer is slow after this long, or after four of the quickest round trips if that is longer.
const LEAST_SLOW: Duration = Duration::from_millis(40);

/// Those that rest for longer, or sooner, get less of a full link.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Class {
    Timely,
    /// Lookups that yield are slow in half the time.
    Yielding,
    NewPut,
}

impl Class {
    /// A client's loads are back this soon after an overload, and it saves something at least this often.
    fn longest_rest(self) -> Duration {
        if self == Self::Timely { Duration::from_millis(800) } else { Duration::from_secs(2) }
    }
}

/// What holds for all of a client's masters.
#[derive(Clone, Copy, Default)]
pub(super) struct Conditions {
    /// What the last primary said. Otherwise the client never rests.
    pub is_crowded: bool,
    /// The quickest answer so far. One master's own may all have come during an overload.
    quickest: Option<Duration>,
}

impl Conditions {
    fn slow_after(self) -> Duration {
        if self.is_crowded { LEAST_SLOW.max(4 * self.quickest.unwrap_or_default()) } else { Duration::MAX }
    }
}

#[derive(Default)]
pub(super) struct Pace {
    /// It rises slowly and falls at once, so that it tells of the network more than of a queue.
    usual: Duration,
    /// The rest that the next slow answer brings. One alone brings none.
    next_rest: Duration,
    rests_until: Time,
}

impl Pace {
    pub fn patience(&self) -> Duration {
        LEAST_PATIENCE.max(4 * self.usual)
    }

    /// When its rest ends, if it has not.
    pub fn resting(&self, now: Time) -> Option<Time> {
        (self.rests_until > now).then_some(self.rests_until)
    }

    /// The same, with three times the next rest on top.
    pub fn wary(&self, now: Time) -> Option<Time> {
        Some(self.rests_until + 3 * self.next_rest).filter(|until| *until > now)
    }

    /// Returns whether the answer was slow.
    pub fn answered(&mut self, now: Time, sent: Time, class: Class, conditions: &mut Conditions) -> bool {
        let took = now - sent;
        conditions.quickest = Some(conditions.quickest.map_or(took, |quickest| quickest.min(took)));
        let risen = (3 * self.usual + took.min(self.patience())) / 4;
        self.usual = risen.min(took).min(conditions.slow_after() / 4);

        let is_slow = took > conditions.slow_after() / if class == Class::Yielding { 2 } else { 1 };
        if !is_slow {
            // Slowly, so that a fleet settles where most answers are quick, and not where half are.
            self.next_rest -= self.next_rest / 8;
        } else if sent >= self.rests_until {
            // The requests that were under way together count once.
            self.rests_until = now + self.next_rest;
            self.next_rest = (2 * self.next_rest).max(took).min(class.longest_rest());
        }
        is_slow
    }
}
