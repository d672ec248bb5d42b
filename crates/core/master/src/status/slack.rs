//! How busy each master says that it is.

use std::{collections::BTreeMap, time::Duration};

use kvkeep_protocol::{
    Address, Time,
    admin::{BUSY_PERIOD, Busy, Problem, RECENT},
};

use crate::{Effect, Master, ToPeer, role::Role};

/// A master that has said nothing for this long has no figure.
const STALE_AFTER: Duration = BUSY_PERIOD.saturating_mul(3);

struct Report {
    busy: Busy,
    heard: Time,
    saturated_since: Option<Time>,
}

#[derive(Default)]
pub(crate) struct Slack {
    reports: BTreeMap<Address, Report>,
}

impl Master {
    /// Call every [`BUSY_PERIOD`], with the part of that time which the machine's host gave to others.
    pub fn set_busy(&mut self, now: Time, busy: Busy, stolen_percent: u8) {
        self.health.stolen_percent = stolen_percent;
        if let (Role::Standby, Some(primary)) = (&self.role, self.consensus.primary()) {
            self.out.effects.push(Effect::SendToPeer { to: primary.clone(), message: ToPeer::Busy(busy.clone()) });
        }
        self.slack.heard(now, &self.config.consensus.me, busy);
    }
}

impl Slack {
    pub fn heard(&mut self, now: Time, master: &Address, busy: Busy) {
        let earlier = self.reports.get(master).and_then(|report| report.saturated_since);
        let saturated_since = busy.is_saturated().then_some(earlier.unwrap_or(now));
        self.reports.insert(master.clone(), Report { busy, heard: now, saturated_since });
    }

    pub fn tick(&mut self, now: Time) {
        self.reports.retain(|_, report| now - report.heard < STALE_AFTER);
    }

    pub fn percent(&self, master: &Address) -> u8 {
        self.reports.get(master).map_or(0, |report| report.busy.percent)
    }

    pub fn of(&self, master: &Address) -> Option<Busy> {
        self.reports.get(master).map(|report| report.busy.clone())
    }

    /// Saturation is a problem once it has lasted. A burst's is not.
    pub fn problems(&self) -> impl Iterator<Item = Problem> {
        self.reports.iter().filter_map(|(master, report)| {
            report.saturated_since.filter(|&since| report.heard - since >= RECENT)?;
            let message = format!("Master {master} has no slack left in its {}.", report.busy.part);
            Some(Problem::new("master_saturated", master, message))
        })
    }
}
