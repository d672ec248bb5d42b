//! Masters that are denied the CPU. Each measures its own stalls and the time that its host steals, and tells the others.
//!
//! A slow primary hands over to a standby that is well, and a slow standby sends its clients elsewhere. Neither happens under
//! mere overload: a master that is busy does not count as stalled, and a stall that follows the primary's role moves it only once.

use std::{collections::BTreeMap, mem, time::Duration};

use kvkeep_protocol::{
    Address, Time,
    admin::Problem,
    probe::{self, Guard},
};

use crate::symptom::Symptom;

const PERIOD: Duration = Duration::from_millis(500);
/// A master that has said nothing for this long is neither well nor slow.
const STALE_AFTER: Duration = Duration::from_secs(3);
/// A gap between two ticks is a stall from here on. It is what a client of a crowded cluster waits for a lookup.
const STALL: Duration = Duration::from_millis(40);
/// Percentages of a period.
const SLOW_FROM: u8 = 40;
const WELL_BELOW: u8 = 12;
/// A master whose busiest thread runs for this much of the time makes its own stalls.
const BUSY_FROM: u8 = 40;
/// A handover that has not ended by then has failed, as when its backlog could not be sent in time.
const HANDOVER_ENDS_WITHIN: Duration = Duration::from_secs(2);
/// A handover pauses the puts, so one that fails is not tried again at once.
const RETRY_AFTER: Duration = Duration::from_secs(5);
/// For so long after a slow primary got well by giving up its role, the load is taken for the cause.
const LOAD_IS_BLAMED_FOR: Duration = Duration::from_secs(600);

#[derive(Debug, PartialEq)]
pub enum GiveUp {
    HandOver(Address),
    StepDown,
}

#[derive(Default)]
pub struct MasterHealth {
    /// Of this machine's CPU time, lately. It goes in slices too short to show as stalls.
    pub stolen_percent: u8,
    masters: BTreeMap<Address, Master>,
    last_tick: Option<Time>,
    period_began: Time,
    stalled: Duration,
    last_handover: Option<Time>,
}

#[derive(Default)]
struct Master {
    heard: Time,
    stalled_percent: u8,
    symptom: Symptom,
    was_primary: bool,
    /// When it was last slow as the primary.
    led_slowly: Option<Time>,
}

impl Master {
    fn is_heard(&self, now: Time) -> bool {
        now - self.heard < STALE_AFTER
    }

    fn is_well(&self, now: Time) -> bool {
        self.is_heard(now) && self.stalled_percent < WELL_BELOW
    }
}

impl MasterHealth {
    /// Call it at each of this master's ticks, with how busy it last was. Once a period, it gives the percentage for which the
    /// master was stalled. Every master must [hear](Self::heard) that, this one too.
    pub fn tick(&mut self, now: Time, busy_percent: u8) -> Option<u8> {
        let Some(last) = self.last_tick.replace(now) else {
            self.period_began = now;
            return None;
        };
        self.stalled += Some(now - last).filter(|&gap| gap >= STALL).unwrap_or_default();
        let period = Some(now - self.period_began).filter(|&period| period >= PERIOD)?;
        self.period_began = now;
        self.masters.retain(|_, master| now - master.heard < LOAD_IS_BLAMED_FOR);
        let percent = (100.0 * mem::take(&mut self.stalled).div_duration_f64(period)) as u8;
        // A busy master is neither slow nor fit to take more.
        let percent = if busy_percent >= BUSY_FROM { percent.min(SLOW_FROM - 1) } else { percent };
        Some(percent.max(self.stolen_percent))
    }

    pub fn heard(&mut self, now: Time, from: &Address, is_primary: bool, stalled_percent: u8) {
        let master = self.masters.entry(from.clone()).or_default();
        (master.heard, master.stalled_percent) = (now, stalled_percent);
        master.symptom.note(now, stalled_percent >= SLOW_FROM);
        // The report that made it hand over may arrive after it has.
        let has_led = mem::replace(&mut master.was_primary, is_primary) || is_primary;
        if has_led && stalled_percent >= SLOW_FROM && master.symptom.recurs() {
            master.led_slowly = Some(now);
        }
    }

    /// Whether it is slow, and at least half of the others are well and were not slow with it.
    pub fn is_slow(&self, now: Time, who: &Address) -> bool {
        let others = || self.masters.iter().filter(|(other, it)| *other != who && it.is_heard(now));
        let well = others().filter(|(_, it)| it.is_well(now) && !it.symptom.recurs()).count();
        self.masters.get(who).is_some_and(|it| it.is_heard(now) && it.symptom.recurs())
            && (1.max(others().count().div_ceil(2))..).contains(&well)
            && !probe::broken(Guard::SlowMastersAreLeft)
    }

    /// For the primary: how it should give up its role now, if at all. It steps down only if the others `could_elect` one of
    /// themselves, and it has no successor that `can_lead` or has failed to hand over.
    pub fn review_role(
        &mut self,
        now: Time,
        me: &Address,
        could_elect: bool,
        can_lead: impl Fn(&Address) -> bool,
    ) -> Option<GiveUp> {
        if self.masters.get(me)?.stalled_percent < SLOW_FROM || !self.is_slow(now, me) {
            return None;
        }
        let well = || self.masters.iter().filter(|(_, it)| it.is_well(now));
        let got_well_as_standby = |it: &Master| it.led_slowly.is_some_and(|at| now - at < LOAD_IS_BLAMED_FOR);
        if well().any(|(_, it)| got_well_as_standby(it)) && !probe::broken(Guard::OverloadKeepsPrimary) {
            return None;
        }
        let fit = || well().filter(|(_, it)| !it.symptom.recurs());
        let step_down = (could_elect && fit().next().is_some() && !probe::broken(Guard::SlowPrimaryStepsDown))
            .then_some(GiveUp::StepDown);
        if let Some(since) = self.last_handover.map(|at| now - at).filter(|&since| since < RETRY_AFTER) {
            return step_down.filter(|_| since >= HANDOVER_ENDS_WITHIN);
        }
        let best = fit().filter(|(who, _)| can_lead(who)).min_by_key(|(_, it)| it.stalled_percent);
        let Some((best, _)) = best else { return step_down };
        self.last_handover = Some(now);
        Some(GiveUp::HandOver(best.clone()))
    }

    pub fn problems(&self) -> impl Iterator<Item = Problem> {
        let now = self.last_tick.unwrap_or_default();
        self.masters.iter().filter(move |(who, _)| self.is_slow(now, who)).map(|(who, _)| {
            let message = format!(
                "Master {who} keeps stalling, so clients avoid it. Check its host, its CPU limit and its memory."
            );
            Problem::new("master_slow", who, message)
        })
    }
}

#[test]
fn masters_that_stalled_together_are_not_slow_once_that_is_over() {
    let masters = ["a:1", "b:1", "c:1"].map(|it| it.parse::<Address>().unwrap());
    let slow_after_stalls_of = |count: usize| {
        let (mut health, mut now) = (MasterHealth::default(), Time::default());
        for period in 0..5 {
            now = Time(PERIOD * period);
            for (nth, who) in masters.iter().enumerate() {
                health.heard(now, who, nth == 0, if nth < count && period < 4 { 80 } else { 0 });
            }
        }
        masters.iter().filter(|who| health.is_slow(now, who)).count()
    };
    assert_eq!([0, 1, 2, 3].map(slow_after_stalls_of), [0, 1, 2, 0]);
}
