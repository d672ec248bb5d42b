//! Measures one direction of a drive or a link, for the heartbeat.

use std::{mem, time::Duration};

use kvkeep_protocol::{Time, limits::HEARTBEAT, mount::Gauge};

/// A link that has been full for this many periods in a row can do no more than in the best of them.
const LONG_SPELL: u32 = 10;
/// So many are enough if it moved under half of its rate in each.
const SHORT_SPELL: u32 = 3;

/// A link's rate is the most that it has moved in a period.
///
/// A node can't see its link's queue, only that transfers keep waiting while no drive is full. They may be waiting for
/// their workers' own links instead, so one such period proves nothing, and only a spell of them lowers the rate.
#[derive(Default)]
pub struct LinkMeter {
    since: Time,
    rate: u64,
    had_backlog: bool,
    /// Until then its rate may be far higher than anything that it has moved, and is reported as unknown.
    has_been_full: bool,
    /// The latest periods in a row in which it was full, and the rate of the best.
    spell: u32,
    best_of_spell: u64,
}

impl LinkMeter {
    /// Ends a period in which `bytes` moved, with `backlog` bytes waiting.
    pub fn read(&mut self, now: Time, bytes: u64, backlog: u64) -> Gauge {
        // In a much shorter period, what fills the sockets' buffers would pass for the link's speed.
        let period = (now - mem::replace(&mut self.since, now)).max(HEARTBEAT);
        let moved = (bytes as f64 / period.as_secs_f64()) as u64;
        self.rate = self.rate.max(moved);

        let had_backlog = mem::replace(&mut self.had_backlog, backlog > 0);
        if had_backlog && backlog > 0 && moved > 0 {
            self.was_full(moved);
        } else {
            self.end_spell();
        }
        Gauge { rate: if self.has_been_full { self.rate } else { 0 }, moved, queued: backlog }
    }

    fn was_full(&mut self, moved: u64) {
        self.has_been_full = true;
        self.spell += 1;
        self.best_of_spell = self.best_of_spell.max(moved);
        let is_far_slower = self.best_of_spell < self.rate / 2;
        if self.spell >= if is_far_slower { SHORT_SPELL } else { LONG_SPELL } {
            self.rate = self.best_of_spell;
            self.end_spell();
        }
    }

    fn end_spell(&mut self) {
        self.spell = 0;
        self.best_of_spell = 0;
    }
}

#[derive(Default)]
pub(crate) struct Meter {
    /// These three count from `since`.
    bytes: u64,
    busy: Duration,
    full: Duration,
    since: Time,
    rate: f64,
}

impl Meter {
    pub fn moved(&mut self, bytes: u64) {
        self.bytes += bytes;
    }

    /// It had work for this long, and `was_full` if more work was waiting behind that.
    pub fn worked(&mut self, time: Duration, was_full: bool) {
        self.busy += time;
        if was_full {
            self.full += time;
        }
    }

    pub fn count_all_work_as_full(&mut self) {
        self.full = self.busy;
    }

    /// Whether work was waiting for most of the time since the last reading.
    pub fn was_full(&self, now: Time) -> bool {
        self.full > (now - self.since) / 2
    }

    /// Ends a period. Only a full one shows the rate, and any other shows that it is at least so much.
    pub fn read(&mut self, now: Time, queued: u64) -> Gauge {
        let was_full = self.was_full(now);
        let period = now - mem::replace(&mut self.since, now);
        let bytes = mem::take(&mut self.bytes) as f64;
        let busy = mem::take(&mut self.busy);
        self.full = Duration::ZERO;
        if !busy.is_zero() {
            let rate = bytes / busy.as_secs_f64();
            if was_full && self.rate > 0.0 {
                self.rate = (self.rate + rate) / 2.0;
            } else {
                self.rate = self.rate.max(rate);
            }
        }
        let moved = if period.is_zero() { 0.0 } else { bytes / period.as_secs_f64() };
        Gauge { rate: self.rate.ceil() as u64, moved: moved as u64, queued }
    }
}
