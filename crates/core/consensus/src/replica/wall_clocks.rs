//! What the masters' wall clocks say. Consensus only passes them on.
//!
//! A message may have waited anywhere for any time, so each echoes when its receiver last wrote. The reading was taken
//! between then and the message's arrival.

use std::time::Duration;

use kvkeep_protocol::{Time, wire::Wire};

use super::Consensus;

/// The least and the most that one wall clock says now, in Unix milliseconds.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct WallClock {
    pub least_ms: i64,
    pub most_ms: i64,
}

/// Part of every message. Times are in milliseconds.
#[derive(Clone, Copy, Debug, Default, Wire)]
pub(crate) struct Stamp {
    unix_ms: i64,
    /// On the sender's monotonic clock.
    sent_ms: i64,
    /// The last `sent_ms` that it had from this boot of the receiver.
    echo_ms: Option<i64>,
}

impl Stamp {
    /// For a message to another boot, whose monotonic clock began elsewhere.
    pub(super) fn without_echo(self) -> Self {
        Self { echo_ms: None, ..self }
    }
}

/// A peer's last stamp.
#[derive(Clone, Copy, Default)]
pub(super) struct Heard {
    stamp: Stamp,
    arrived: Time,
    /// How long it waited on its way, at least. A stall of either master is not counted.
    pub queued: Duration,
}

impl Heard {
    /// This master has been `awake` for that long since the last stamp arrived.
    pub fn then(self, stamp: Stamp, arrived: Time, awake: Duration) -> Self {
        let between = |from: i64, to: i64| Duration::from_millis(to.saturating_sub(from).max(0) as u64);
        let queued = (self.queued + awake).saturating_sub(between(self.stamp.sent_ms, stamp.sent_ms));
        // The echo keeps a difference in the clocks' rates from adding up.
        let most = stamp.echo_ms.map_or(Duration::ZERO, |echo_ms| between(echo_ms, ms(arrived)));
        Self { stamp, arrived, queued: queued.min(most) }
    }
}

#[derive(Default)]
pub(super) struct OwnClock {
    /// How far the wall clock is ahead of the monotonic one.
    lead_ms: i64,
    /// The monotonic clock stood still just before this, so it can't tell how old an earlier reading is.
    resumed: Time,
}

fn ms(time: Time) -> i64 {
    time.0.as_millis() as i64
}

impl Consensus {
    /// `unix` is what the wall clock said at `now`.
    pub fn set_wall_clock(&mut self, now: Time, unix: Duration) {
        self.own_clock.lead_ms = unix.as_millis() as i64 - ms(now);
    }

    /// The machine has been suspended since the last call of any kind.
    pub fn resumed(&mut self, now: Time) {
        self.own_clock.resumed = now;
    }

    /// This master's first, and then those of the members that can be heard.
    pub fn wall_clocks(&self, now: Time) -> Vec<WallClock> {
        let own_ms = ms(now) + self.own_clock.lead_ms;
        let read = |Heard { stamp, arrived, .. }: Heard| {
            let if_taken = |at_ms: i64| stamp.unix_ms.saturating_add(ms(now).saturating_sub(at_ms));
            let echo_ms = stamp.echo_ms.filter(|&echo_ms| echo_ms >= ms(self.own_clock.resumed));
            WallClock { least_ms: if_taken(ms(arrived)), most_ms: echo_ms.map_or(i64::MAX, if_taken) }
        };
        let heard = self.peers.iter().filter(|(who, _)| self.members.is_member(who) && self.is_reachable(who));
        let own = WallClock { least_ms: own_ms, most_ms: own_ms };
        [own].into_iter().chain(heard.map(|(_, peer)| read(peer.wall_clock))).collect()
    }

    /// Whether this master needs no other's vote.
    pub fn is_sole_voter(&self) -> bool {
        self.members.has_quorum(|who| *who == self.config.me)
    }

    fn unix_ms(&self) -> i64 {
        ms(self.last_now) + self.own_clock.lead_ms
    }

    /// `heard` is from the boot that the message is for.
    pub(super) fn stamp(&self, heard: Option<Heard>) -> Stamp {
        Stamp { unix_ms: self.unix_ms(), sent_ms: ms(self.last_now), echo_ms: heard.map(|heard| heard.stamp.sent_ms) }
    }
}
