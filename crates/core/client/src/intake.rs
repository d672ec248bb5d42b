//! When the large reads of loads with a [`Recompute`](crate::Recompute) begin.
//!
//! No node can see the client's own link. If a whole prefix were asked for at once, TCP would share that link evenly between its
//! head and its tail, and a tail would cross it even if its head never came. So reads begin in the order that they are due, each
//! once the more urgent ones under way no longer fill a **window**. An urgent read so never waits for another load's tail.
//!
//! Neighbouring blocks often lie on one node or peer, and while that one is busy a window full of them would leave the link idle.
//! So once a source has its share of the window, reads from other sources go first.

use std::{collections::BTreeMap, mem, time::Duration};

use kvkeep_protocol::{Address, Time, data::TransferId};

use crate::{recompute::ON_TIME, timing::Terms};

/// The window is the most that has lately arrived in this time, which covers a round trip and a short queue at a node.
const PERIOD: Duration = Duration::from_millis(70);
/// In each period in which anything arrives, it shrinks by one part in this many.
const FADING: u64 = 64;
/// So many reads run whatever their size, since each may come through another node's link.
const LEAST_READS: u64 = 4;
/// A read that has run for this long is held up by its node, and leaves the window.
const HELD_UP_AFTER: Duration = ON_TIME.saturating_mul(3);
/// One source's share is one part in this many of the window.
const SOURCE_PART: u64 = 3;
/// How many waiting reads are searched for one from another source.
const MOST_PASSED: usize = 32;
/// The link's pace is that of so much busy time, and unknown until there has been [`HELD_UP_AFTER`] of it.
const PACE_MEMORY: Duration = Duration::from_secs(1);

/// When a read is due, and its id.
pub(crate) type Place = (Time, TransferId);

pub(crate) struct Waiting {
    pub source: Address,
    pub bytes: u64,
    pub terms: Terms,
}

/// The sizes of some reads under way.
#[derive(Default)]
struct Sizes {
    each: BTreeMap<Place, u64>,
    sum: u64,
}

impl Sizes {
    fn insert(&mut self, place: Place, bytes: u64) {
        self.each.insert(place, bytes);
        self.sum += bytes;
    }

    fn remove(&mut self, place: Place) {
        self.sum -= self.each.remove(&place).unwrap_or(0);
    }

    /// Few are less urgent than a read that still waits, so those are the ones to walk.
    fn more_urgent_than(&self, place: Place) -> u64 {
        self.sum - self.each.range(place..).map(|(_, bytes)| bytes).sum::<u64>()
    }
}

/// The bytes that have lately arrived, and the time in which any read ran. So it is slowed by full nodes too.
#[derive(Default)]
struct Pace {
    bytes: f64,
    busy: Duration,
    counted_to: Time,
}

#[derive(Default)]
pub(crate) struct Intake {
    waiting: BTreeMap<Place, Waiting>,
    /// With their sources, and when they began.
    running: BTreeMap<Place, (Address, Time)>,
    sizes: Sizes,
    by_source: BTreeMap<Address, Sizes>,
    window: u64,
    period_ends: Time,
    arrived_in_period: u64,
    pace: Pace,
}

impl Intake {
    pub fn add(&mut self, place: Place, read: Waiting) {
        self.waiting.insert(place, read);
    }

    /// A read that may begin now.
    pub fn next(&mut self, now: Time) -> Option<(TransferId, Terms)> {
        let fits = |&(&place, read): &(&Place, &Waiting)| self.sizes.more_urgent_than(place) < self.window_for(read);
        let is_in_share = |&(&place, read): &(&Place, &Waiting)| {
            let at_source = self.by_source.get(&read.source).map_or(0, |sizes| sizes.more_urgent_than(place));
            at_source < self.window_for(read) / kvkeep_protocol::x!("SRC", SOURCE_PART)
        };
        let first = self.waiting.first_key_value().filter(fits)?;
        let (&place, _) = self.waiting.iter().take(MOST_PASSED).find(is_in_share).or(Some(first)).filter(fits)?;
        let Waiting { source, bytes, terms } = self.waiting.remove(&place).expect("just found");
        self.count_time(now);
        self.sizes.insert(place, bytes);
        self.by_source.entry(source.clone()).or_default().insert(place, bytes);
        self.running.insert(place, (source, now));
        Some((place.1, terms))
    }

    fn window_for(&self, read: &Waiting) -> u64 {
        let to_keep_pace = read.terms.recompute.map_or(0, |recompute| recompute.bytes_in(PERIOD));
        self.window.max(to_keep_pace).max(kvkeep_protocol::x!("LEAST", LEAST_READS) * read.bytes)
    }

    pub fn remove(&mut self, now: Time, place: Place) {
        self.count_time(now);
        self.waiting.remove(&place);
        let Some((source, _)) = self.running.remove(&place) else { return };
        self.sizes.remove(place);
        let at_source = self.by_source.get_mut(&source).expect("it had this read");
        at_source.remove(place);
        if at_source.each.is_empty() {
            self.by_source.remove(&source);
        }
    }

    /// A read has ended whole.
    pub fn arrived(&mut self, now: Time, bytes: u64) {
        if now >= self.period_ends {
            self.period_ends = now + PERIOD;
            self.arrived_in_period = 0;
            self.window -= self.window / FADING;
        }
        self.arrived_in_period += bytes;
        self.window = self.window.max(self.arrived_in_period);
        self.pace.bytes += bytes as f64;
    }

    /// The seconds that the reads which are due before then should take, with so many more bytes. Zero if the pace is unknown.
    pub fn seconds_for(&self, due: Time, more_bytes: u64) -> f64 {
        let place = (due, TransferId(0));
        let waiting: u64 = self.waiting.range(..place).map(|(_, read)| read.bytes).sum();
        let bytes = more_bytes.saturating_add(waiting + self.sizes.more_urgent_than(place));
        let Pace { bytes: arrived, busy, .. } = self.pace;
        if busy < HELD_UP_AFTER { 0.0 } else { busy.as_secs_f64() * bytes as f64 / arrived.max(1.0) }
    }

    pub fn tick(&mut self, now: Time) {
        self.count_time(now);
        let held_up = self.running.iter().filter(|(_, (_, began))| now - *began >= HELD_UP_AFTER);
        for place in Vec::from_iter(held_up.map(|(place, _)| *place)) {
            self.remove(now, place);
        }
    }

    fn count_time(&mut self, now: Time) {
        let Pace { bytes, busy, counted_to } = &mut self.pace;
        let passed = now - mem::replace(counted_to, now);
        if !self.running.is_empty() {
            *busy += passed;
            *bytes *= PACE_MEMORY.div_duration_f64(*busy).min(1.0);
            *busy = PACE_MEMORY.min(*busy);
        }
    }
}
