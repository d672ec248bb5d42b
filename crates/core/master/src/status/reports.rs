//! What clients report that they got. It only informs operators, and steers nothing.

use std::{collections::VecDeque, time::Duration};

use kvkeep_protocol::{
    TenantId, Time,
    admin::{Problem, RECENT},
    outcomes::{Outcomes, REPORT_PERIOD},
};

use crate::status::counts::Counts;

/// Loads are late while less than this share of the found bytes comes on time.
const ON_TIME_TARGET: f64 = 0.95;
/// Every busy client reports within this.
const JUDGED_OVER: Duration = REPORT_PERIOD.saturating_mul(2);

#[derive(Default)]
pub(crate) struct Reports {
    pub counts: Counts<Outcomes>,
    /// What came in each recent second, by its start, oldest first.
    seconds: VecDeque<(Time, Outcomes)>,
    late_since: Option<Time>,
    now: Time,
}

impl Reports {
    pub fn add(&mut self, tenant: Option<TenantId>, outcomes: Outcomes) {
        self.counts.add(tenant, outcomes);
        if let Some((_, this_second)) = self.seconds.back_mut() {
            *this_second += outcomes;
        }
    }

    pub fn tick(&mut self, now: Time) {
        self.now = now;
        self.counts.tick(now);
        if self.seconds.back().is_some_and(|(began, _)| now < *began + Duration::from_secs(1)) {
            return;
        }
        let is_late = self.within(JUDGED_OVER).on_time_share().is_some_and(|share| share < ON_TIME_TARGET);
        self.late_since = is_late.then(|| self.late_since.unwrap_or(now));
        self.seconds.retain(|(began, _)| now <= *began + RECENT);
        self.seconds.push_back((now, Outcomes::default()));
    }

    /// The time that [`Self::recent`] covers.
    pub fn recent_time(&self) -> Duration {
        let oldest = self.seconds.iter().find(|(began, _)| self.now <= *began + RECENT);
        oldest.map_or(Duration::ZERO, |&(began, _)| self.now - began)
    }

    pub fn recent(&self) -> Outcomes {
        self.within(RECENT)
    }

    /// Lateness is a problem once it has lasted. A failover's does not.
    pub fn problem(&self) -> Option<Problem> {
        self.late_since.filter(|since| self.now >= *since + RECENT)?;
        let message = format!("Under {}% of the bytes that loads find reach them on time.", 100.0 * ON_TIME_TARGET);
        Some(Problem::new("late_loads", "", message))
    }

    fn within(&self, period: Duration) -> Outcomes {
        let mut sum = Outcomes::default();
        for (_, outcomes) in self.seconds.iter().filter(|(began, _)| self.now <= *began + period) {
            sum += *outcomes;
        }
        sum
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn loads_are_a_problem_while_they_keep_being_late_and_not_after_one_burst() {
        let mut reports = Reports::default();
        let mut seconds = 0..;
        let mut run = |length, on_time_bytes| {
            for second in seconds.by_ref().take(length) {
                reports.tick(Time(Duration::from_secs(second)));
                reports.add(None, Outcomes { found_bytes: 100, on_time_bytes, ..Outcomes::default() });
            }
            reports.problem().is_some()
        };
        assert!(!run(20, 96));
        assert!(!run(4, 0));
        assert!((0..20).all(|_| !run(1, 100)));
        assert!(run(20, 90));
        assert!(!run(5, 100));
    }
}
