//! Judges a disk by the I/O that starts and ends on it, so that a heartbeat never has to touch it.

use std::time::Duration;

use kvkeep_protocol::{Time, mount::Health};

use crate::Direction;

/// With I/O in flight and none ending for this long, transfers stop waiting for it. Shared drives pause for a second or
/// two, and a put that is sent elsewhere after this still has time left of the default deadline.
const STALLED_AFTER: Duration = Duration::from_secs(3);
/// A write or a sync that takes this long sends new puts elsewhere.
const BEHIND_AFTER: Duration = Duration::from_secs(1);
const FIRST_REST: Duration = Duration::from_millis(250);
const LONGEST_REST: Duration = Duration::from_secs(4);
/// No drive that works takes this long to end any one of its reads.
const READS_PAUSED_AFTER: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(crate) struct Monitor {
    /// By [`Direction`].
    activity: [Activity; 2],
    /// The last trial read found nothing that it could read.
    pub is_unreadable: bool,
    /// Set from a failed write until a flush succeeds: when to try the next one.
    resting_until: Option<Time>,
    rest: Duration,
}

#[derive(Default)]
struct Activity {
    in_flight: usize,
    /// When an I/O last ended, or the first of these began.
    waiting_since: Time,
    last_ended: Time,
}

impl Activity {
    fn waited(&self, now: Time) -> Duration {
        if self.in_flight > 0 { now - self.waiting_since } else { Duration::ZERO }
    }
}

impl Monitor {
    pub fn io_began(&mut self, now: Time, direction: Direction) {
        let activity = &mut self.activity[direction as usize];
        if activity.in_flight == 0 {
            activity.waiting_since = now;
        }
        activity.in_flight += 1;
    }

    pub fn io_ended(&mut self, now: Time, direction: Direction) {
        let activity = &mut self.activity[direction as usize];
        activity.in_flight -= 1;
        activity.waiting_since = now;
        activity.last_ended = now;
    }

    pub fn write_failed(&mut self, now: Time) {
        if self.resting_until.is_none_or(|until| until <= now) {
            self.rest = (self.rest * 2).clamp(FIRST_REST, LONGEST_REST);
            self.resting_until = Some(now + self.rest);
        }
    }

    /// Only a saved body shortens the next rest, since a full file system can take a superblock and nothing else.
    pub fn flushed(&mut self, now: Time, saved_a_body: bool) {
        self.resting_until.take_if(|until| *until <= now);
        if saved_a_body {
            self.rest = Duration::ZERO;
        }
    }

    pub fn is_failing(&self) -> bool {
        self.resting_until.is_some()
    }

    pub fn is_resting(&self, now: Time) -> bool {
        self.resting_until.is_some_and(|until| now < until)
    }

    /// Whether I/O in this direction has been stuck for too long to wait for.
    pub fn is_stalled(&self, now: Time, direction: Direction, flushing_since: Option<Time>) -> bool {
        self.waited(now, direction, flushing_since) >= STALLED_AFTER
    }

    pub fn has_paused(&self, now: Time, direction: Direction, flushing_since: Option<Time>) -> bool {
        let usual = if direction == Direction::Read { READS_PAUSED_AFTER } else { BEHIND_AFTER };
        self.waited(now, direction, flushing_since) >= usual
    }

    fn waited(&self, now: Time, direction: Direction, flushing_since: Option<Time>) -> Duration {
        let for_flush = flushing_since.filter(|_| direction == Direction::Write).map(|since| now - since);
        self.activity[direction as usize].waited(now).max(for_flush.unwrap_or_default())
    }

    pub fn health(&self, now: Time, flushing_since: Option<Time>) -> Health {
        let [reads, writes] = &self.activity;
        // A drive whose writes are stuck keeps its objects in sight for as long as it shows that it can read them.
        let is_stalled = reads.waited(now) >= STALLED_AFTER
            || writes.waited(now) >= STALLED_AFTER && now - reads.last_ended >= STALLED_AFTER;
        if self.is_unreadable {
            Health::Failed
        } else if is_stalled {
            Health::Stalled
        } else if self.is_failing() || self.is_stalled(now, Direction::Write, flushing_since) {
            Health::ReadOnly
        } else if self.waited(now, Direction::Write, flushing_since).max(reads.waited(now)) >= BEHIND_AFTER {
            Health::Behind
        } else {
            Health::Good
        }
    }
}
