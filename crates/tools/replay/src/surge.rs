//! A surge: traffic that comes faster for a while, and how the store fares in it and after it.

use std::time::Duration;

use serde::Serialize;

use crate::{
    Args,
    score::{Outcome, Part},
};

/// Loads are on time again when they are so for this long. One second holds too few to tell.
const SETTLED_SECONDS: f64 = 5.0;

/// Times are in seconds from the start of the warm-up.
#[derive(Clone, Copy)]
pub struct Surge {
    factor: f64,
    start: f64,
    length: f64,
}

#[derive(Serialize)]
pub struct SurgeReport {
    pub factor: f64,
    /// Of each of the three parts.
    pub seconds: f64,
    pub before: Part,
    pub during: Part,
    pub after: Part,
    /// From the end of the surge to the first second in which enough of the found bytes were on time, and which began
    /// five seconds that meet both rules of capacity.
    pub on_time_again_seconds: Option<u64>,
}

impl Surge {
    pub fn of(args: &Args) -> Option<Self> {
        let length = args.measured_for()?.as_secs_f64() / 3.0;
        Some(Self { factor: args.surge?, start: args.warmup.as_secs_f64() + length, length })
    }

    /// When a request is due, that steady traffic would bring at this time.
    pub fn hasten(self, steady: f64) -> f64 {
        let surging = (steady - self.start).clamp(0.0, self.length * self.factor);
        steady - surging + surging / self.factor
    }

    pub fn report(self, outcomes: &[Outcome], lru: &[u64], least_share: f64) -> SurgeReport {
        let part = |from: f64, seconds: f64| Part::due_in(outcomes, lru, from..from + seconds);
        let Self { factor, start, length } = self;
        let end = start + length;
        let is_on_time = |second: &u64| {
            let from = end + *second as f64;
            part(from, 1.0).found_on_time.is_none_or(|share| share > least_share)
                && part(from, SETTLED_SECONDS).passes(least_share)
        };
        let left = outcomes.last().map_or(Duration::ZERO, |last| last.due).as_secs_f64() - end;
        SurgeReport {
            factor,
            seconds: length,
            before: part(start - length, length),
            during: part(start, length),
            after: part(end, length),
            on_time_again_seconds: (0..left.ceil() as u64).find(is_on_time),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SURGE: Surge = Surge { factor: 3.0, start: 20.0, length: 20.0 };

    #[test]
    fn only_the_middle_comes_faster() {
        assert_eq!([5.0, 20.0, 50.0, 80.0, 90.0].map(|steady| SURGE.hasten(steady)), [5.0, 20.0, 30.0, 40.0, 50.0]);
    }

    #[test]
    fn one_good_second_is_no_recovery() {
        let again = |is_late: fn(u64) -> bool| {
            let load = |second| {
                let [due, load_ended] = [second, second + u64::from(is_late(second))].map(Duration::from_secs);
                Outcome { due, load_ended, found_bytes: 9, hit_bytes: 9, ..Outcome::default() }
            };
            SURGE.report(&Vec::from_iter((0..60).map(load)), &[9; 60], 0.95).on_time_again_seconds
        };
        assert_eq!(again(|second| (20..40).contains(&second)), Some(0));
        assert_eq!(again(|second| (20..47).contains(&second) && second != 43), Some(7));
        assert_eq!(again(|second| second >= 20), None);
    }
}
