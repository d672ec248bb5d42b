//! Measures one direction of a drive or a link, for the heartbeat.

use std::{mem, time::Duration};

use kvkeep_protocol::{Time, mount::Gauge};

/// A node can't see its link's queue. But while transfers keep waiting and no drive is full, the link is what they wait
/// for, and what it moves is all that it can.
#[derive(Default)]
pub struct LinkMeter {
    meter: Meter,
    had_backlog: bool,
    has_been_full: bool,
}

impl LinkMeter {
    /// Ends a period in which `bytes` moved, with `backlog` bytes waiting.
    pub fn read(&mut self, now: Time, bytes: u64, backlog: u64) -> Gauge {
        let was_full = mem::replace(&mut self.had_backlog, backlog > 0) && backlog > 0;
        self.has_been_full |= was_full;
        // A full link that moves under half of its rate has changed. Averaging would hide its saturation for a second.
        if was_full && bytes > 0 && (bytes as f64) < self.meter.rate * (now - self.meter.since).as_secs_f64() / 2.0 {
            self.meter.rate = 0.0;
        }
        self.meter.moved(bytes);
        self.meter.worked(now - self.meter.since, was_full);
        let gauge = self.meter.read(now, backlog);
        Gauge { rate: if self.has_been_full { gauge.rate } else { 0 }, ..gauge }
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
