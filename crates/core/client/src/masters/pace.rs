//! What a client makes of the time that the masters' answers take.
//!
//! A master slows its clients by holding answers back, but each client may still have one request there. With thousands of
//! clients that is too many for a full link, which queues in order and makes every request late. So a client of a crowded
//! cluster rests after slow answers, in proportion to how slow they were. The queue then settles at the length whose rests
//! leave the link just full. One quick answer ends a rest, so nothing of an overload outlasts it.
//!
//! A path that has grown longer looks just like a queue, but only a queue grows when the clients stop resting. So a client
//! accepts a lasting delay, and takes that back if it grows. When the primary says that all is calm, it need not wait for that.

use std::{mem, time::Duration};

use kvkeep_protocol::Time;

/// A master is late after this long, and two of the quickest round trips. Another can then still answer on time.
const CROWDED_PATIENCE: Duration = Duration::from_millis(40);
/// With few clients, asking a second master costs nothing that matters.
const PATIENCE: Duration = Duration::from_millis(20);

/// A delay that has brought rests for this long is put to the test.
const LASTING: Duration = Duration::from_secs(4);

/// How a kind of request backs off: so many times the queueing beyond what it tolerates, up to a limit.
pub(super) struct Rest {
    tolerated: Duration,
    factor: u32,
    longest: Duration,
}

/// From one master. They are back within a second of an overload.
pub(super) const TIMELY_LOOKUPS: Rest =
    Rest { tolerated: CROWDED_PATIENCE, factor: 8, longest: Duration::from_millis(500) };
/// They back off further, but each client still saves something every two seconds.
pub(super) const NEW_PUTS: Rest = Rest { tolerated: CROWDED_PATIENCE, factor: 32, longest: Duration::from_secs(2) };
/// They get only what is left.
pub(super) const LATE_LOOKUPS: Rest = Rest { tolerated: Duration::from_millis(10), ..NEW_PUTS };

impl Rest {
    pub fn after(&self, queueing: Duration) -> Duration {
        (self.factor * queueing.saturating_sub(self.tolerated)).min(self.longest)
    }
}

#[derive(Clone, Copy, Default)]
pub(super) struct Pace {
    /// What the last primary said. Otherwise the client never rests.
    pub is_crowded: bool,
    /// The quickest answer of any master, which shows how far away they are.
    quickest: Option<Duration>,
    /// The same, since the primary last said that all is calm.
    lately: Option<Duration>,
}

/// How long one master's last answer took.
#[derive(Default)]
pub(super) struct LastAnswer {
    took: Duration,
    /// What this path is known to take with no queue, if that is more than the distance explains.
    floor: Duration,
    /// Since when every answer has shown a queue, and the quickest of them.
    slow: Option<(Time, Duration)>,
}

impl LastAnswer {
    pub fn was_no_queue(&mut self) {
        self.floor = self.took;
    }

    /// Takes a lasting delay for the path's own, until it grows.
    fn test_delay(&mut self, now: Time, queueing: Duration) {
        if queueing <= CROWDED_PATIENCE {
            self.slow = None;
            return;
        }
        let (since, least) = self.slow.map_or((now, self.took), |(since, least)| (since, least.min(self.took)));
        (self.floor, self.slow) =
            if now - since >= LASTING { (least, None) } else { (Duration::ZERO, Some((since, least))) };
    }
}

impl Pace {
    /// A master that has not answered in this time is late.
    pub fn patience(self) -> Duration {
        let least = if self.is_crowded { CROWDED_PATIENCE } else { PATIENCE };
        least + self.distance()
    }

    pub fn measure_afresh(&mut self) {
        self.quickest = self.lately.take().or(self.quickest);
    }

    /// What an answer may take with no queue on its way.
    pub fn distance(self) -> Duration {
        2 * self.quickest.unwrap_or_default()
    }

    /// Gives the queueing that this answer shares with the last. A queue delays both, and a pause or a lost packet only one.
    pub fn answered(&mut self, now: Time, took: Duration, last: &mut LastAnswer) -> Duration {
        for least in [&mut self.quickest, &mut self.lately] {
            *least = Some(least.map_or(took, |least| least.min(took)));
        }
        last.floor = last.floor.min(took);
        let sustained = took.min(mem::replace(&mut last.took, took));
        if !self.is_crowded {
            return Duration::ZERO;
        }
        let queueing = |last: &LastAnswer| sustained.saturating_sub(self.distance().max(last.floor));
        last.test_delay(now, queueing(last));
        queueing(last)
    }
}
