//! When the large reads of loads with a [`Recompute`](crate::Recompute) begin.
//!
//! No node can see the client's own link. If a whole prefix were asked for at once, TCP would share that link evenly between its
//! head and its tail, and a tail would cross it even if its head never came. So reads begin in the order that they are due, each
//! once the more urgent ones under way no longer fill a **window**. An urgent read so never waits for another load's tail.
//!
//! Neighbouring blocks often lie on one node or peer, and while that one is busy a window full of them would leave the link idle.
//! So once a source has its share of the window, reads from other sources go first. A source that is **behind** with its
//! reads is not using the link for them, so what it holds beyond its share delays no other source at all.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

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

/// The reads of one node or peer.
#[derive(Default)]
struct Source {
    waiting: BTreeSet<Place>,
    running: Sizes,
    /// A read has run for a whole [`PERIOD`], and none has arrived in less since.
    is_behind: bool,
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
    sources: BTreeMap<Address, Source>,
    window: u64,
    period_ends: Time,
    arrived_in_period: u64,
    pace: Pace,
}

impl Intake {
    pub fn add(&mut self, place: Place, read: Waiting) {
        self.sources.entry(read.source.clone()).or_default().waiting.insert(place);
        self.waiting.insert(place, read);
    }

    /// A read that may begin now.
    pub fn next(&self) -> Option<TransferId> {
        self.next_in_window().or_else(|| self.next_beside_laggards()).map(|(_, id)| id)
    }

    /// A read that was waiting begins, perhaps at another source than it waited for.
    pub fn start(&mut self, now: Time, place: Place, source: &Address) -> Terms {
        let Waiting { bytes, terms, .. } = self.waiting[&place];
        self.sources.entry(source.clone()).or_default().running.insert(place, bytes);
        let waited_for = self.waiting.remove(&place).expect("just found").source;
        self.change_source(&waited_for, |reads| _ = reads.waiting.remove(&place));
        self.count_time(now);
        self.sizes.insert(place, bytes);
        self.running.insert(place, (source.clone(), now));
        terms
    }

    /// The most bytes a second that have lately arrived.
    pub fn best_rate(&self) -> f64 {
        self.window as f64 / PERIOD.as_secs_f64()
    }

    /// A source with no reads is forgotten.
    fn change_source(&mut self, source: &Address, change: impl FnOnce(&mut Source)) {
        let reads = self.sources.get_mut(source).expect("it has a read");
        change(reads);
        if reads.waiting.is_empty() && reads.running.each.is_empty() {
            self.sources.remove(source);
        }
    }

    fn next_in_window(&self) -> Option<Place> {
        let fits = |&(&place, read): &(&Place, &Waiting)| self.sizes.more_urgent_than(place) < self.window_for(read);
        let is_in_share = |&(&place, read): &(&Place, &Waiting)| {
            self.sources[&read.source].running.more_urgent_than(place) < self.window_for(read) / SOURCE_PART
        };
        let first = self.waiting.first_key_value().filter(fits)?;
        Some(*self.waiting.iter().take(MOST_PASSED).find(is_in_share).or(Some(first)).filter(fits)?.0)
    }

    /// The most urgent read of a source that keeps up, if it fits once those that are behind count only for their shares.
    fn next_beside_laggards(&self) -> Option<Place> {
        self.waiting.first_key_value()?;
        let &place = self.sources.values().filter(|it| !it.is_behind).filter_map(|it| it.waiting.first()).min()?;
        let window = self.window_for(&self.waiting[&place]);
        let past_share = |it: &Source| it.running.more_urgent_than(place).saturating_sub(window / SOURCE_PART);
        let idle: u64 = self.sources.values().filter(|it| it.is_behind).map(past_share).sum();
        (self.sizes.more_urgent_than(place) - idle < window && idle > 0).then_some(place)
    }

    fn window_for(&self, read: &Waiting) -> u64 {
        let to_keep_pace = read.terms.recompute.map_or(0, |recompute| recompute.bytes_in(PERIOD));
        self.window.max(to_keep_pace).max(LEAST_READS * read.bytes)
    }

    pub fn remove(&mut self, now: Time, place: Place) {
        self.count_time(now);
        let waiting = self.waiting.remove(&place).map(|read| read.source);
        let Some(source) = waiting.or_else(|| Some(self.running.remove(&place)?.0)) else { return };
        self.sizes.remove(place);
        self.change_source(&source, |reads| {
            reads.waiting.remove(&place);
            reads.running.remove(place);
        });
    }

    /// A large read has ended whole. Call it before [`Self::remove`]. One that had no place here still shows what the link carries.
    pub fn arrived(&mut self, now: Time, place: Option<Place>, bytes: u64) {
        let running = place.and_then(|place| self.running.get(&place));
        if let Some((source, _)) = running.filter(|(_, began)| now - *began < PERIOD) {
            self.sources.get_mut(source).expect("it has this read").is_behind = false;
        }
        if now >= self.period_ends {
            self.period_ends = now + PERIOD;
            self.arrived_in_period = 0;
            self.window -= self.window / FADING;
        }
        self.arrived_in_period += bytes;
        self.window = self.window.max(self.arrived_in_period);
        self.pace.bytes += place.map_or(0.0, |_| bytes as f64);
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
        for (source, _) in self.running.values().filter(|(_, began)| now - *began >= PERIOD) {
            self.sources.get_mut(source).expect("it has this read").is_behind = true;
        }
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
