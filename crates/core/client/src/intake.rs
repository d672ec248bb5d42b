//! When the large reads of loads with a [`Recompute`](crate::Recompute) begin.
//!
//! No node can see the client's own link. If a whole prefix were asked for at once, TCP would share that link evenly between its
//! head and its tail, and a tail would cross it even if its head never came. So reads begin in the order that they are due, each
//! once the more urgent ones under way no longer fill a **window**. An urgent read so never waits for another load's tail.

use std::{collections::BTreeMap, time::Duration};

use kvkeep_protocol::{Time, data::TransferId};

use crate::{recompute::ON_TIME, timing::Terms};

/// The window is the most that has lately arrived in this time, which covers a round trip and a short queue at a node.
const PERIOD: Duration = Duration::from_millis(70);
/// In each period in which anything arrives, it shrinks by one part in this many.
const FADING: u64 = 64;
/// So many reads run whatever their size, since each may come through another node's link.
const LEAST_READS: u64 = 4;
/// A read that has run for this long is held up by its node, and leaves the window.
const HELD_UP_AFTER: Duration = ON_TIME.saturating_mul(3);

/// When a read is due, and its id.
pub(crate) type Place = (Time, TransferId);

#[derive(Default)]
pub(crate) struct Intake {
    /// With their bytes.
    waiting: BTreeMap<Place, (u64, Terms)>,
    /// With their bytes, and when they began.
    running: BTreeMap<Place, (u64, Time)>,
    running_bytes: u64,
    busy: f64,
    moved: f64,
    counted_to: Time,
    pub at: BTreeMap<Place, Option<kvkeep_protocol::Address>>,
    window: u64,
    period_ends: Time,
    arrived_in_period: u64,
}

impl Intake {
    pub fn add(&mut self, place: Place, bytes: u64, terms: Terms) {
        self.waiting.insert(place, (bytes, terms));
    }

    /// A read that may begin now.
    pub fn next(&mut self, now: Time) -> Option<(TransferId, Terms)> {
        let (&place, &(bytes, terms)) = self.waiting.iter().find(|(p, _)| (self.running.range(..**p).filter(|(r, _)| self.at[r] == self.at[p]).count() as u64) < kvkeep_protocol::x!("SRC", 999))?;
        let less_urgent: u64 = self.running.range(place..).map(|(_, (bytes, _))| bytes).sum();
        let to_keep_pace = terms.recompute.map_or(0, |recompute| recompute.bytes_in(PERIOD));
        if self.running_bytes - less_urgent >= if kvkeep_protocol::x!("N", 0) > 0 { kvkeep_protocol::x!("N", 0) * bytes } else { self.window.max(to_keep_pace).max(LEAST_READS * bytes) } {
            return None;
        }
        self.waiting.remove(&place);
        if self.running.is_empty() { self.counted_to = now; }
        self.running.insert(place, (bytes, now));
        self.running_bytes += bytes;
        Some((place.1, terms))
    }

    pub fn remove(&mut self, place: Place) {
        self.at.remove(&place);
        self.waiting.remove(&place);
        self.running_bytes -= self.running.remove(&place).map_or(0, |(bytes, _)| bytes);
    }

    /// A read has ended whole.
    pub fn arrived(&mut self, now: Time, bytes: u64) {
        self.count(now);
        self.moved += bytes as f64;
        if now >= self.period_ends {
            self.period_ends = now + Duration::from_millis(kvkeep_protocol::x!("WIN", 70));
            self.arrived_in_period = 0;
            self.window -= self.window / FADING;
        }
        self.arrived_in_period += bytes;
        self.window = self.window.max(self.arrived_in_period);
    }

    pub fn time_for(&self, due: Time) -> Duration {
        let until = ..(due, TransferId(0));
        let bytes: u64 = self.waiting.range(until).map(|(_, it)| it.0).chain(self.running.range(until).map(|(_, it)| it.0)).sum();
        kvkeep_protocol::x::trace(format_args!("W 0 {}", self.window / 100_000));
        if kvkeep_protocol::x!("ACH", 0) > 0 { return Duration::from_secs_f64((bytes as f64 * self.busy / self.moved.max(1.0)).min(100.0)); }
        Duration::from_secs_f64(bytes as f64 / 175e6 * kvkeep_protocol::x!("DIV", 1) as f64)
    }

    pub fn count(&mut self, now: Time) {
        let passed = now - std::mem::replace(&mut self.counted_to, now);
        if !self.running.is_empty() { self.busy += passed.as_secs_f64(); }
        if self.busy > 1.0 { self.moved /= self.busy; self.busy = 1.0; }
    }

    pub fn tick(&mut self, now: Time) {
        self.count(now);
        let held_up = self.running.extract_if(.., |_, (_, began)| now - *began >= HELD_UP_AFTER);
        self.running_bytes -= held_up.map(|(_, (bytes, _))| bytes).sum::<u64>();
    }
}
