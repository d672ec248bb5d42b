//! How much of the log, or of a snapshot, may be on its way to one master.
//!
//! Heartbeats, votes and lookups' polls share that link. So the window shrinks as soon as heartbeats queue, and a master behind
//! a slow link falls behind without falling silent. See journal/slow-voters.md.

use std::time::Duration;

/// The most in one append, unless a single entry is larger. It crosses a link of 1 Mbit/s in 130 ms.
pub(super) const PIECE_BYTES: u64 = 16 << 10;
const FIRST_PIECES: usize = 32;
/// 8 MiB.
const MOST_PIECES: usize = 512;
/// After this long with a window of one piece, the quickest trip in that time is the path's own.
const MEASURE_AGAIN_AFTER: Duration = Duration::from_millis(500);

pub(super) struct Window {
    pub pieces: usize,
    /// When the last piece was sent.
    pub used_at: Duration,
    resized_at: Duration,
    /// When the latest heartbeat to be answered was sent.
    echo: Duration,
    /// With nothing queued.
    round_trip: Duration,
    quickest_since_resize: Duration,
    /// Some heartbeat has queued too long since then.
    has_queued: bool,
}

impl Default for Window {
    fn default() -> Self {
        let (used_at, resized_at, echo) = Default::default();
        Self {
            pieces: FIRST_PIECES,
            used_at,
            resized_at,
            echo,
            round_trip: Duration::MAX,
            quickest_since_resize: Duration::MAX,
            has_queued: false,
        }
    }
}

impl Window {
    /// Whether every piece has arrived or been lost. Until then, sending one again would only lengthen the queue.
    pub fn is_drained(&self) -> bool {
        self.echo > self.used_at
    }

    /// The heartbeat of time `sent` has been answered, while `in_flight` pieces have not. It should queue for at most `target`.
    pub fn answered(&mut self, now: Duration, sent: Duration, in_flight: usize, target: Duration) {
        if sent <= self.echo || sent > now {
            return;
        }
        self.echo = sent;
        // Behind one piece or none, a long trip is the path's or the peer's own, and a smaller window would not shorten it.
        self.round_trip =
            if in_flight <= 1 && self.is_drained() { now - sent } else { self.round_trip.min(now - sent) };
        let queued = now - sent - self.round_trip;
        if sent < self.resized_at {
            return;
        }
        self.quickest_since_resize = self.quickest_since_resize.min(now - sent);
        self.has_queued |= queued > target;
        // A heartbeat that is sent just as a lone piece arrives does not queue, however slow the link is.
        // One that is sent as the first of two arrives waits only for the second, which may have passed for the round trip.
        let has_room = match self.pieces {
            1 => !self.has_queued,
            2 => !self.has_queued && sent - self.resized_at >= self.round_trip,
            _ => queued <= target,
        };
        if self.pieces == 1 && sent - self.resized_at > MEASURE_AGAIN_AFTER {
            // Under load the link never drains, and a path that has grown longer would pass for a queue for ever.
            self.round_trip = self.quickest_since_resize;
            self.resize(now, 1);
        } else if queued > target && in_flight > 1 {
            self.resize(now, ((in_flight as f64 * target.div_duration_f64(queued)) as usize).min(self.pieces));
        } else if has_room && in_flight >= self.pieces {
            self.resize(now, if queued < target / 2 { 2 * self.pieces } else { self.pieces + 1 });
        }
    }

    pub fn resize(&mut self, now: Duration, pieces: usize) {
        (self.pieces, self.resized_at, self.quickest_since_resize) = (pieces.clamp(1, MOST_PIECES), now, Duration::MAX);
        self.has_queued = false;
    }
}
