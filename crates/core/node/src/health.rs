//! Judges a disk by the I/O that starts and ends on it, so that a heartbeat never has to touch it.

use std::{collections::BTreeMap, time::Duration};

use kvkeep_protocol::{Extent, ExtentGeneration, Time, mount::Health};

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
/// A further bad copy is tried once a read of it fails again.
const MAX_SUSPECTS: usize = 64;
/// Writes wait for a trial read, and a drive can take seconds to give up on a sector.
const SUSPECTS_PER_TRIAL: usize = 4;
const RETRY_EVERY: Duration = Duration::from_secs(15);
/// The failed tries in a row that condemn a copy. They take two minutes, which outlasts a reset or a change of path.
const STRIKES: u32 = 9;

#[derive(Default)]
pub(crate) struct Monitor {
    /// By [`Direction`].
    activity: [Activity; 2],
    /// A read has failed since the last trial read began.
    is_in_doubt: bool,
    /// The last trial read failed.
    is_unreadable: bool,
    /// Set from a failed write until a flush succeeds: when to try the next one.
    resting_until: Option<Time>,
    rest: Duration,
    suspects: BTreeMap<ExtentGeneration, Suspect>,
}

/// A copy that a read has failed on, and none of that range has worked since.
struct Suspect {
    range: Extent,
    due: Time,
    strikes: u32,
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

    /// Whether the next flush should begin with a trial read.
    pub fn wants_trial_read(&self, now: Time) -> bool {
        self.is_in_doubt || self.is_failing() || self.suspects.values().any(|suspect| suspect.due <= now)
    }

    /// Gives the suspects to try, and where.
    pub fn trial_read_began(
        &mut self,
        now: Time,
        is_held: impl Fn(ExtentGeneration) -> bool,
    ) -> Vec<(ExtentGeneration, Extent)> {
        self.is_in_doubt = false;
        self.suspects.retain(|&generation, _| is_held(generation));
        let due = self.suspects.iter().filter(|(_, suspect)| suspect.due <= now);
        due.take(SUSPECTS_PER_TRIAL).map(|(&generation, suspect)| (generation, suspect.range)).collect()
    }

    /// An outage of the drive condemns nothing, since it may pass.
    pub fn trial_read_ended(&mut self, could_read: bool) {
        self.is_unreadable = !could_read;
        if !could_read {
            self.suspects.clear();
        }
    }

    /// Takes account of a try of a suspect, on a drive that works. Says whether to give the copy up.
    pub fn condemns(&mut self, now: Time, generation: ExtentGeneration, could_read: bool) -> bool {
        let Some(Suspect { range, strikes, .. }) = self.suspects.remove(&generation) else { return false };
        let strikes = strikes + 1;
        if !could_read && strikes < STRIKES {
            self.suspects.insert(generation, Suspect { range, due: now + RETRY_EVERY, strikes });
        }
        !could_read && strikes == STRIKES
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

    /// Only a trial read gives a copy up.
    pub fn read_failed(&mut self, generation: ExtentGeneration, range: Option<Extent>) {
        self.is_in_doubt = true;
        if let Some(range) = range.filter(|_| self.suspects.len() < MAX_SUSPECTS) {
            self.suspects.entry(generation).or_insert(Suspect { range, due: Time::default(), strikes: 0 });
        }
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
