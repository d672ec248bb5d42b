//! The cluster's time, in seconds, by which objects expire and dormant disks are forgotten.
//!
//! A primary counts it on its monotonic clock, so setting a wall clock changes nothing. Wall clocks serve only at a
//! promotion, to tell how long the cluster has gone without a primary. For that the log holds how far they are ahead
//! of the cluster's time.
//!
//! Invariant: one wrong wall clock never moves the time on. Where the clocks disagree, the log gets the latest time that
//! it may be, and a promotion goes by the earliest. A sole master takes a node's clock for its second. Each node gives
//! that before it mounts, and so before any object is served or saved.

use std::{collections::BTreeMap, mem, time::Duration};

use kvkeep_catalog::{Catalog, Command};
use kvkeep_protocol::{
    ConnectionId, Time,
    probe::{self, Guard},
};

/// Readings are whole seconds and arrive a little late, so clocks that agree still differ by up to this much.
const ROUNDING_S: i64 = 2;

#[derive(Default)]
pub(crate) struct Clock {
    /// The cluster's time, and when that was.
    anchor: (u32, Time),
    /// What the log last said: its time, and the wall clocks' lead.
    logged: (u32, i64),
    /// The lead that this master last proposed. `None` unless it is the primary.
    proposed_lead_s: Option<i64>,
    /// From a promotion until there are wall clocks to measure the time without a primary by.
    is_outage_uncounted: bool,
    /// The wall clocks of nodes and lenders, each with when it was heard.
    node_clocks: BTreeMap<ConnectionId, (u32, Time)>,
    /// How long the machine has been suspended, which a monotonic clock leaves out.
    pub suspended: Duration,
}

/// The cluster's time, for threads that have only the wall clock.
#[derive(Clone, Copy, Default)]
pub(crate) struct Reading {
    pub unix_s: u32,
    pub wall_unix_s: u32,
}

impl Reading {
    /// It is too late for one tick after the wall clock has been set, so no miss may rest on it.
    pub fn at(self, wall_unix_s: u32) -> u32 {
        self.unix_s.saturating_add(wall_unix_s.saturating_sub(self.wall_unix_s))
    }
}

impl Clock {
    pub fn read(&self, now: Time) -> u32 {
        let (unix_s, since) = self.anchor;
        unix_s.saturating_add((now + self.suspended - since).as_secs() as u32)
    }

    /// For a standby, which counts on from each new time in the log.
    pub fn follow(&mut self, now: Time, catalog: &Catalog) {
        let logged = (catalog.clock_unix_s(), catalog.wall_clock_lead_s());
        if logged != self.logged || logged.0 > self.read(now) {
            self.anchor = (logged.0, now + self.suspended);
        }
        self.logged = logged;
        self.proposed_lead_s = None;
    }

    /// Call at a promotion, and follow it with [`Self::check`].
    pub fn take_over(&mut self, now: Time, catalog: &Catalog) {
        self.follow(now, catalog);
        self.proposed_lead_s = Some(catalog.wall_clock_lead_s());
        self.is_outage_uncounted = true;
        self.node_clocks.clear();
    }

    pub fn heard_node(&mut self, now: Time, link: ConnectionId, unix_s: u32) {
        self.node_clocks.insert(link, (unix_s, now));
    }

    pub fn closed(&mut self, link: ConnectionId) {
        self.node_clocks.remove(&link);
    }

    /// The earliest and the latest that it may be, if two clocks or more can be heard.
    fn bounds(&self, now: Time, master_clocks: &[u32]) -> Option<(i64, i64)> {
        let &[own] = master_clocks else { return bounds(master_clocks) };
        // With the nearest, no lender that lies can outvote a master whose clock is right.
        let readings =
            self.node_clocks.values().map(|&(unix_s, at)| unix_s.saturating_add((now - at).as_secs() as u32));
        let nearest = readings.min_by_key(|unix_s| unix_s.abs_diff(own))?;
        bounds(&[own.min(nearest), own.max(nearest)])
    }

    /// For the primary, with the wall clocks of the masters that can be heard, in order. Counts the time without a
    /// primary, if that is still to do. Gives a command if the wall clocks' lead is no longer what the log says.
    pub fn check(&mut self, now: Time, catalog: &Catalog, master_clocks: &[u32]) -> Option<Command> {
        self.logged = (catalog.clock_unix_s(), catalog.wall_clock_lead_s());
        let (earliest, latest) = self.bounds(now, master_clocks)?;
        if mem::take(&mut self.is_outage_uncounted) {
            let by_wall_clocks = (earliest - catalog.wall_clock_lead_s() - ROUNDING_S).clamp(0, u32::MAX.into()) as u32;
            if by_wall_clocks > self.read(now) {
                self.anchor = (by_wall_clocks, now + self.suspended);
            }
        }
        let lead_s = latest - i64::from(self.read(now));
        let proposed = self.proposed_lead_s.as_mut()?;
        if (*proposed - ROUNDING_S..=*proposed).contains(&lead_s) {
            return None;
        }
        *proposed = lead_s;
        Some(Command::WallClockLead(lead_s))
    }
}

/// The earliest and the latest that it may be, if most of these clocks are right, or one of two.
fn bounds(in_order: &[u32]) -> Option<(i64, i64)> {
    let last = in_order.len().checked_sub(1)?;
    if probe::broken(Guard::ClocksAgree) {
        return Some((in_order[last].into(), in_order[0].into()));
    }
    Some((in_order[last / 2].into(), in_order[last.div_ceil(2)].into()))
}
