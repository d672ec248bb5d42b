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

/// A rest is at most this many times the delay that made an answer slow. So a network that is only a little slow costs little.
const REST_PER_EXCESS: u32 = 16;

/// Two answers in a row that take this many times too long show an overload, and not just a slow network.
const OVERLOADED_AFTER: u32 = 3;
/// As long as a call waits by default, so that an overload's backlog does not bring it back.
const OVERLOAD_LASTS: Duration = Duration::from_secs(5);

/// What holds for all of a client's masters.
#[derive(Clone, Copy, Default)]
pub(super) struct Conditions {
    /// What the last primary said. Otherwise the client never rests.
    pub is_crowded: bool,
    /// The quickest answer so far. One master's own may all have come during an overload.
    quickest: Option<Duration>,
    overloaded_until: Time,
}

impl Conditions {
    pub fn is_overloaded(self, now: Time) -> bool {
        now < self.overloaded_until
    }

    fn slow_after(self) -> Duration {
        if self.is_crowded { LEAST_SLOW.max(4 * self.quickest.unwrap_or_default()) } else { Duration::MAX }
    }
}

#[derive(Default)]
pub(super) struct Pace {
    /// It rises slowly and falls at once, so that it tells of the network more than of a queue.
    usual: Duration,
    /// The rest that the next slow answer brings. One alone brings none, unless it is very slow.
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

    /// Returns whether the answer was slow.
    pub fn answered(&mut self, now: Time, sent: Time, longest_rest: Duration, conditions: &mut Conditions) -> bool {
        let took = now - sent;
        conditions.quickest = Some(conditions.quickest.map_or(took, |quickest| quickest.min(took)));
        let risen = (3 * self.usual + took.min(self.patience())) / 4;
        self.usual = risen.min(took).min(conditions.slow_after() / 4);

        let allowed = conditions.slow_after();
        let is_slow = took > allowed;
        if !is_slow {
            // Slowly, so that a fleet settles where most answers are quick, and not where half are.
            self.next_rest -= self.next_rest / 8;
        } else if sent >= self.rests_until {
            // The requests that were under way together count once.
            let is_very_slow = took / OVERLOADED_AFTER > allowed;
            if is_very_slow && self.next_rest > allowed {
                conditions.overloaded_until = now + OVERLOAD_LASTS;
            }
            let rest = if is_very_slow { self.next_rest.max(took) } else { self.next_rest };
            let longest = longest_rest.min(REST_PER_EXCESS * (took - allowed));
            self.rests_until = now + rest.min(longest_rest);
            self.next_rest = (2 * rest).max(took).min(longest);
        }
        is_slow
    }
}
