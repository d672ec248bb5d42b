//! Names the drives that have failed or are slow, from what their nodes measure. This only tells the operator.

use std::{collections::BTreeMap, time::Duration};

use kvkeep_catalog::{Absence, Catalog};
use kvkeep_protocol::{
    NamespaceId, Time,
    admin::Problem,
    limits::LEASE,
    mount::{Gauge, Health, Load},
};

/// A drive is backed up while what waits for it would take half of a load's time.
const BACKED_UP: Duration = Duration::from_millis(50);
/// It must have been so in this many of the last 32 seconds, since any drive may pause once.
const MIN_SECONDS: u32 = 5;
/// And it must move less than this part of what the fastest quarter of the drives do. Otherwise it is only busy.
const SLOW_RATIO: u64 = 4;

#[derive(Default)]
pub(crate) struct Drives(BTreeMap<NamespaceId, Drive>);

#[derive(Default)]
struct Drive {
    heard: Time,
    has_failed: bool,
    /// For reads and for writes.
    sides: [Side; 2],
}

#[derive(Default)]
struct Side {
    rate: u64,
    /// A bit for each second in which it was backed up. The lowest is the second of the last heartbeat.
    backed_up: u32,
}

impl Side {
    fn measure(&mut self, seconds_passed: u64, gauge: Gauge) {
        let is_backed_up = gauge.queued as f64 > gauge.rate as f64 * BACKED_UP.as_secs_f64();
        let earlier = self.backed_up.unbounded_shl(seconds_passed.try_into().unwrap_or(u32::MAX));
        self.backed_up = earlier | u32::from(is_backed_up);
        self.rate = gauge.rate;
    }
}

impl Drives {
    pub fn heard(&mut self, now: Time, id: NamespaceId, health: Health, load: &Load) {
        let drive = self.0.entry(id).or_default();
        let seconds_passed = now.0.as_secs().saturating_sub(drive.heard.0.as_secs());
        drive.heard = now;
        drive.has_failed = health == Health::Failed;
        drive.sides[0].measure(seconds_passed, load.read);
        drive.sides[1].measure(seconds_passed, load.write);
    }

    /// Forgets the drives that are no longer heard from.
    pub fn review(&mut self, now: Time) {
        self.0.retain(|_, drive| now - drive.heard < LEASE);
    }

    pub fn problems(&self, catalog: &Catalog, problems: &mut Vec<Problem>) {
        let usual = [0, 1].map(|side| self.usual_rate(side));
        for (&id, drive) in &self.0 {
            let Some(number) = catalog.namespace_number(id) else { continue };
            let mounted = &catalog.namespace(number).mounted;
            let name = || format!("The drive of disk {id} on {} at {}", mounted.disk.host, mounted.disk.address);
            if drive.has_failed {
                let message = format!("{} fails its reads. Its objects return if it does.", name());
                problems.push(Problem::new("drive_failed", id, message));
            } else if let unreadable @ 1.. = catalog.count_absent(id, Absence::Unreadable) {
                let message = format!(
                    "{} can't read {unreadable} objects. They return if it can, and a put replaces each.",
                    name()
                );
                problems.push(Problem::new("objects_unreadable", id, message));
            } else if let Some(side) = drive.slow_side(usual) {
                let verb = ["reads", "writes"][side];
                let [own, usual] = [drive.sides[side].rate, usual[side]].map(|rate| rate / 1_000_000);
                let message = format!("{} {verb} {own} MB/s and can't keep up. Others reach {usual}.", name());
                problems.push(Problem::new("drive_slow", id, message));
            }
        }
    }

    /// The rate that a quarter of the drives reach, so that any fewer than three quarters can be slow together.
    fn usual_rate(&self, side: usize) -> u64 {
        let mut rates: Vec<_> = self.0.values().map(|drive| drive.sides[side].rate).filter(|rate| *rate > 0).collect();
        rates.sort_unstable();
        rates.get(rates.len() * 3 / 4).copied().unwrap_or_default()
    }
}

impl Drive {
    fn slow_side(&self, usual: [u64; 2]) -> Option<usize> {
        let is_slow =
            |(side, usual): (&Side, u64)| side.backed_up.count_ones() >= MIN_SECONDS && side.rate < usual / SLOW_RATIO;
        self.sides.iter().zip(usual).position(is_slow)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Feeds a heartbeat a second from each drive, given as its read rate and its queue, both in MB. Gives the slow ones.
    fn slow_after(drives: &mut Drives, seconds: std::ops::Range<u64>, loads: &[(u64, u64)]) -> Vec<bool> {
        for second in seconds {
            for (id, (rate, queued)) in (0..).zip(loads) {
                let read = Gauge { rate: rate * 1_000_000, moved: 0, queued: queued * 1_000_000 };
                drives.heard(
                    Time(Duration::from_secs(second)),
                    id.into(),
                    Health::Good,
                    &Load { read, ..Load::default() },
                );
            }
        }
        let usual = [0, 1].map(|side| drives.usual_rate(side));
        drives.0.values().map(|drive| drive.slow_side(usual).is_some()).collect()
    }

    #[test]
    fn slow_drives_are_named_together_and_busy_or_idle_ones_are_not() {
        let drives = &mut Drives::default();
        let loads = [(50, 100), (50, 100), (50, 100), (50, 0), (3000, 9000), (3000, 0)];
        assert_eq!(slow_after(drives, 0..4, &loads), [false; 6]);
        assert_eq!(slow_after(drives, 4..6, &loads), [true, true, true, false, false, false]);
        assert_eq!(slow_after(drives, 6..40, &loads.map(|(rate, _)| (rate, 0))), [false; 6]);
    }
}
