//! What a client makes of the time that the masters' answers take.
//!
//! A master slows its clients by holding answers back, but each client may still have one request there. With thousands of
//! clients that is too many for a full link, which queues in order and makes every request late. So a client of a crowded
//! cluster rests after a slow answer, in proportion to how slow it was. The queue then settles at the length whose rests
//! leave the link just full. Each answer replaces the last one's rest, so nothing of an overload outlasts it.

use std::time::Duration;

/// A master is late after this long, and two of the quickest round trips.
const PATIENCE: Duration = Duration::from_millis(20);
/// A client is back this soon after an overload.
const LONGEST_REST: Duration = Duration::from_millis(400);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Urgency {
    /// A lookup that can still be on time.
    Timely,
    /// A new put, or a lookup that is late or asks again. These back off sooner and further, and so get what is left.
    Yielding,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Pace {
    /// What the last primary said. Otherwise the client never rests.
    pub is_crowded: bool,
    /// The quickest answer of any master, which shows how far away they are.
    quickest: Option<Duration>,
}

impl Pace {
    pub fn answered(&mut self, took: Duration) {
        self.quickest = Some(self.quickest.map_or(took, |quickest| quickest.min(took)));
    }

    /// A master that has not answered in this time is late.
    pub fn patience(self) -> Duration {
        PATIENCE + 2 * self.quickest.unwrap_or_default()
    }

    /// How long requests of this urgency wait, after an answer that took this long.
    pub fn rest_after(self, took: Duration, urgency: Urgency) -> Duration {
        let rest = match urgency {
            Urgency::Timely => 8 * took.saturating_sub(self.patience() + PATIENCE),
            Urgency::Yielding => 16 * took.saturating_sub(self.patience()),
        };
        if self.is_crowded { rest.min(LONGEST_REST) } else { Duration::ZERO }
    }
}
