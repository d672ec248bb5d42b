//! Judges a disk by the I/O that starts and ends on it, so that a heartbeat never has to touch it.

use std::{collections::BTreeMap, time::Duration};

use kvkeep_protocol::{ExtentGeneration, Time, mount::Health};

/// With I/O waiting and none ending for this long, the disk is stalled.
const STALLED_AFTER: Duration = Duration::from_millis(700);
/// A sync that takes this long sends puts elsewhere.
const BEHIND_AFTER: Duration = Duration::from_secs(1);
const FIRST_REST: Duration = Duration::from_millis(250);
const LONGEST_REST: Duration = Duration::from_secs(4);
/// A copy is given up after this many failed reads, each with a good read of another copy before it.
const STRIKES: u8 = 3;
const MAX_SUSPECTS: usize = 1024;

#[derive(Default)]
pub(crate) struct Monitor {
    in_flight: usize,
    last_progress: Time,
    /// Set from a failed write until a flush succeeds: when to try the next one.
    resting_until: Option<Time>,
    rest: Duration,
    good_reads: u64,
    /// Each copy's strikes, and `good_reads` at the last of them.
    suspects: BTreeMap<ExtentGeneration, (u8, u64)>,
}

impl Monitor {
    pub fn io_began(&mut self, now: Time) {
        if self.in_flight == 0 {
            self.last_progress = now;
        }
        self.in_flight += 1;
    }

    pub fn io_ended(&mut self, now: Time) {
        self.in_flight -= 1;
        self.last_progress = now;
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

    pub fn read_succeeded(&mut self, generation: ExtentGeneration) {
        // A copy's own good chunks say nothing about its bad one.
        self.good_reads += u64::from(!self.suspects.contains_key(&generation));
    }

    /// Whether to give this copy up. An outage of the whole disk condemns nothing, since it may pass.
    pub fn read_failed(&mut self, generation: ExtentGeneration) -> bool {
        if self.suspects.len() >= MAX_SUSPECTS {
            self.suspects.clear();
        }
        let (strikes, seen) = self.suspects.entry(generation).or_insert((1, self.good_reads));
        *strikes += u8::from(*seen != self.good_reads);
        *seen = self.good_reads;
        *strikes >= STRIKES && self.suspects.remove(&generation).is_some()
    }

    pub fn health(&self, now: Time, flushing_since: Option<Time>) -> Health {
        if self.in_flight > 0 && now - self.last_progress >= STALLED_AFTER {
            Health::Stalled
        } else if self.is_failing() {
            Health::ReadOnly
        } else if flushing_since.is_some_and(|since| now - since >= BEHIND_AFTER) {
            Health::Behind
        } else {
            Health::Good
        }
    }
}
