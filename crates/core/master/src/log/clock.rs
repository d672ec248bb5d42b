//! The cluster's time, by which objects expire and dormant disks are forgotten.
//!
//! A primary counts it on its monotonic clock, so setting a wall clock changes nothing. Other clocks serve only at a
//! promotion, to tell how long the cluster has gone without a primary. For that the log holds how far they are ahead
//! of the cluster's time.
//!
//! Invariant: one wrong wall clock never moves the time on. Where the clocks disagree, the log gets the latest time that
//! it may be, and a promotion goes by the earliest. A sole master goes by its machine's uptime, and after a reboot takes a
//! node's clock for its second. Each node gives that before it mounts, and so before any object is served or saved.

use std::{collections::BTreeMap, mem, ops::Range, time::Duration};

use kvkeep_catalog::{Catalog, ClockCommand, ClockLeads, Command};
use kvkeep_consensus::{Consensus, WallClock};
use kvkeep_protocol::{
    ConnectionId, Time,
    probe::{self, Guard},
};

/// The logged lead stands until the clocks are proved further ahead by this much. Readings arrive a little late, and
/// logging each difference would add it to every outage.
const RISE_MS: i64 = 100;
/// The same for clocks that have fallen back. A lead that is too large only makes objects last longer.
const FALL_MS: i64 = 500;
/// No lead is logged from readings that are less certain than this.
const VAGUEST_MS: i64 = 1000;
/// A second that is applied this long after the last has neither waited nor come in a backlog.
const AT_PACE: Range<Duration> = Duration::from_millis(500)..Duration::from_millis(1500);

/// One run of a machine, in which its uptime is a clock that nobody can set.
#[derive(Clone, Copy, Debug)]
pub struct Boot {
    pub id: u128,
    /// The machine's monotonic clock when the master's read zero.
    pub monotonic: Duration,
}

#[derive(Default)]
pub(crate) struct Clock {
    /// How far the cluster's time is ahead of [`Self::steady_ms`].
    offset_ms: i64,
    /// The most that it has been since the log's seconds last came at their pace. A standby that applies one late falls behind that.
    highest_offset_ms: i64,
    /// When a standby last applied a new second.
    followed: Time,
    /// What the log last said.
    logged: (u32, ClockLeads),
    /// What this master last proposed. `None` unless it is the primary.
    proposed: Option<ClockLeads>,
    /// From a promotion until there are clocks to measure the time without a primary by.
    is_outage_uncounted: bool,
    /// Other masters' clocks had a say in that.
    is_outage_vouched_for: bool,
    /// How far each node's and lender's wall clock is ahead of [`Self::steady_ms`], at least.
    node_leads_ms: BTreeMap<ConnectionId, i64>,
    /// How long the machine has been suspended, which a monotonic clock leaves out.
    pub suspended: Duration,
    pub boot: Option<Boot>,
}

/// The cluster's time in seconds.
#[derive(Clone, Copy, Default)]
pub(crate) struct Reading {
    pub unix_s: u32,
    pub wall_unix_s: u32,
    /// What it may turn out to be, once the time without a primary has been counted.
    pub latest_unix_s: u32,
    /// What both of this master's own clocks have reached. It hits no object that has expired by then.
    pub overdue_unix_s: u32,
    /// Whether other masters' clocks agreed on how long the last outage was.
    pub is_vouched_for: bool,
}

impl Reading {
    /// For threads that have only the wall clock. It is too late for one tick after that has been set, so no miss may
    /// rest on it.
    pub fn at(self, wall_unix_s: u32) -> u32 {
        self.overdue_unix_s.saturating_add(wall_unix_s.saturating_sub(self.wall_unix_s))
    }
}

/// What the wall clocks say, if most of them are right, or one of two.
struct Bounds {
    earliest_ms: i64,
    latest: WallClock,
}

impl Bounds {
    fn of(clocks: &[WallClock]) -> Self {
        let last = clocks.len() - 1;
        let (early, late) = if probe::broken(Guard::ClocksAgree) { (last, 0) } else { (last / 2, last.div_ceil(2)) };
        let nth =
            |n: usize, bound: fn(&WallClock) -> i64| *Vec::from_iter(clocks.iter().map(bound)).select_nth_unstable(n).1;
        let latest = WallClock { least_ms: nth(late, |it| it.least_ms), most_ms: nth(late, |it| it.most_ms) };
        Self { earliest_ms: nth(early, |it| it.least_ms), latest }
    }
}

fn seconds(ms: i64) -> u32 {
    (ms / 1000).clamp(0, u32::MAX.into()) as u32
}

impl Clock {
    fn steady_ms(&self, now: Time) -> i64 {
        (now + self.suspended).0.as_millis() as i64
    }

    fn read_ms(&self, now: Time) -> i64 {
        self.steady_ms(now).saturating_add(self.offset_ms)
    }

    fn set(&mut self, now: Time, unix_ms: i64) {
        self.offset_ms = unix_ms.clamp(0, i64::from(u32::MAX) * 1000) - self.steady_ms(now);
        self.highest_offset_ms = self.highest_offset_ms.max(self.offset_ms);
    }

    pub fn read(&self, now: Time, wall: Duration) -> Reading {
        let unix_s = seconds(self.read_ms(now));
        let by_own_clock = seconds((wall.as_millis() as i64).saturating_sub(self.logged.1.wall_ms));
        let keeps_the_time = self.proposed.is_some() && !self.is_outage_uncounted;
        let by_steady_clock = seconds(self.steady_ms(now).saturating_add(self.highest_offset_ms));
        Reading {
            overdue_unix_s: if keeps_the_time { unix_s } else { unix_s.max(by_own_clock.min(by_steady_clock)) },
            unix_s,
            wall_unix_s: seconds(wall.as_millis() as i64),
            latest_unix_s: if self.is_outage_uncounted { unix_s.max(by_own_clock) } else { unix_s },
            is_vouched_for: self.is_outage_vouched_for,
        }
    }

    /// For a standby, which counts on from each new time in the log.
    pub fn follow(&mut self, now: Time, catalog: &Catalog) {
        let logged = (catalog.clock_unix_s(), catalog.clock_leads());
        if logged != self.logged || logged.0 > seconds(self.read_ms(now)) {
            self.set(now, i64::from(logged.0) * 1000);
        }
        if logged.0 != self.logged.0 && AT_PACE.contains(&(now - mem::replace(&mut self.followed, now))) {
            self.highest_offset_ms = self.offset_ms;
        }
        self.logged = logged;
        self.proposed = None;
    }

    /// Call at a promotion, and follow it with [`Self::check`].
    pub fn take_over(&mut self, now: Time, catalog: &Catalog) {
        self.follow(now, catalog);
        self.proposed = Some(catalog.clock_leads());
        (self.is_outage_uncounted, self.is_outage_vouched_for) = (true, false);
        self.node_leads_ms.clear();
    }

    pub fn heard_node(&mut self, now: Time, link: ConnectionId, unix_ms: i64) {
        self.node_leads_ms.insert(link, unix_ms.saturating_sub(self.steady_ms(now)));
    }

    pub fn closed(&mut self, link: ConnectionId) {
        self.node_leads_ms.remove(&link);
    }

    /// With the nearest, no lender that lies can outvote a master whose clock is right.
    fn nearest_node(&self, now: Time, own: WallClock) -> Option<WallClock> {
        let readings = self.node_leads_ms.values().map(|lead_ms| lead_ms.saturating_add(self.steady_ms(now)));
        let unix_ms = readings.min_by_key(|unix_ms| unix_ms.abs_diff(own.least_ms))?;
        Some(WallClock { least_ms: unix_ms, most_ms: unix_ms })
    }

    fn count_outage(&mut self, now: Time, unix_ms: i64) {
        if mem::take(&mut self.is_outage_uncounted) && unix_ms > self.read_ms(now) {
            self.set(now, unix_ms);
        }
    }

    /// For the primary. Counts the time without a primary, if that is still to do. Gives a command if the other clocks'
    /// leads are no longer what the log says.
    pub fn check(&mut self, now: Time, catalog: &Catalog, group: &Consensus) -> Option<Command> {
        let logged = catalog.clock_leads();
        self.logged = (catalog.clock_unix_s(), logged);
        let boot = self.boot.filter(|_| group.is_sole_voter());
        let uptime_ms = boot.map(|boot| (boot.id, self.steady_ms(now) + boot.monotonic.as_millis() as i64));
        if let Some(((id, uptime_ms), (logged_id, lead_ms))) = uptime_ms.zip(logged.uptime_ms)
            && id == logged_id
        {
            self.count_outage(now, uptime_ms.saturating_sub(lead_ms));
        }

        let mut clocks = group.wall_clocks(now);
        match clocks[..] {
            [own] if group.is_sole_voter() => clocks.push(self.nearest_node(now, own)?),
            [_] => return None,
            _ => self.is_outage_vouched_for |= self.is_outage_uncounted,
        }
        let Bounds { earliest_ms, latest } = Bounds::of(&clocks);
        self.count_outage(now, earliest_ms.saturating_sub(logged.wall_ms));

        let unix_ms = self.read_ms(now);
        let [least_ms, most_ms] = [latest.least_ms, latest.most_ms].map(|ms| ms.saturating_sub(unix_ms));
        let proposed = self.proposed.as_mut()?;
        let has_moved =
            least_ms > proposed.wall_ms.saturating_add(RISE_MS) || most_ms < proposed.wall_ms.saturating_sub(FALL_MS);
        let is_certain = most_ms.saturating_sub(least_ms) <= VAGUEST_MS;
        let leads = ClockLeads {
            wall_ms: if has_moved && is_certain { most_ms } else { proposed.wall_ms },
            uptime_ms: uptime_ms.map(|(id, uptime_ms)| (id, uptime_ms - unix_ms)),
        };
        (mem::replace(proposed, leads) != leads).then_some(Command::Clock(ClockCommand::ClockLeads(leads)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a standby takes the time for, after it has applied each second of the log at these moments.
    fn overdue_at(applied: &[(u32, u64)], wall_s: u64) -> u32 {
        let (mut clock, mut catalog) = (Clock::default(), Catalog::new(0));
        for (position, &(second, at)) in (1..).zip(applied) {
            catalog.apply(position, &Command::Clock(ClockCommand::Clock(second)), &mut Vec::new());
            clock.follow(Time(Duration::from_secs(at)), &catalog);
        }
        clock
            .read(Time(Duration::from_secs(applied[applied.len() - 1].1)), Duration::from_secs(wall_s))
            .at(wall_s as u32)
    }

    #[test]
    fn a_standby_that_applies_the_time_late_goes_by_its_own_clocks_where_both_agree() {
        assert_eq!(overdue_at(&[(100, 0), (101, 10)], 110), 110);
        assert_eq!(overdue_at(&[(100, 0), (101, 1)], 5000), 101, "only its wall clock is ahead");
        assert_eq!(overdue_at(&[(100, 0), (101, 10)], 101), 101, "only its monotonic clock is ahead");
        assert_eq!(overdue_at(&[(100, 0), (101, 10), (102, 10)], 110), 110, "a backlog");
        assert_eq!(overdue_at(&[(100, 0), (101, 10), (102, 11)], 111), 102, "both have jumped, and the log goes on");
    }
}
