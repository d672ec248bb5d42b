//! How some traffic went. It counts keys, each in the second that its request was due, and times requests from then.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

/// A load is late after this. Its bytes add a fiftieth of a millisecond.
pub const ON_TIME: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// A lookup with no read.
    Lookup,
    Get,
    Put,
}

/// What became of keys. Those after a gap in a prefix count as the gap does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Keys {
    /// Hit or saved, within [`ON_TIME`].
    pub on_time: u64,
    pub late: u64,
    pub missed: u64,
    pub failed: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Outcomes {
    pub seconds: Vec<Keys>,
    /// Keys that were hit, missed or saved only after the traffic had stopped. In an overload that is seconds of work.
    #[serde(default)]
    after_stop: u64,
    micros: Latencies,
    #[serde(default)]
    pub micros_by_step: BTreeMap<usize, Latencies>,
}

/// How many requests took each number of microseconds, to two digits, whatever their answer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Latencies(BTreeMap<u64, u64>);

impl Latencies {
    pub fn quantile_ms(&self, quantile: f64) -> f64 {
        let (rank, mut seen) = (quantile * self.0.values().sum::<u64>() as f64, 0);
        let reaches = |(_, count): &(_, &u64)| {
            seen += *count;
            seen as f64 >= rank
        };
        self.0.iter().find(reaches).map_or(0.0, |(&micros, _)| micros as f64 / 1e3)
    }

    fn record(&mut self, took: Duration) {
        let micros = took.as_micros().max(10) as u64;
        *self.0.entry(micros.next_multiple_of(10u64.pow(micros.ilog10() - 1))).or_default() += 1;
    }

    fn add(&mut self, other: &Self) {
        other.0.iter().for_each(|(&micros, count)| *self.0.entry(micros).or_default() += count);
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    kinds: BTreeMap<Kind, Outcomes>,
    /// Bytes in a buffer that were not its object's.
    pub wrong_bytes: u64,
    /// How long requests were made for.
    pub elapsed_s: f64,
    /// How long each step of load lasted, or zero if there were none.
    #[serde(default)]
    pub step_s: usize,
}

impl Keys {
    pub fn done(self) -> u64 {
        self.on_time + self.late
    }

    /// Of all the keys that were asked for.
    pub fn on_time_share(self) -> f64 {
        self.on_time as f64 / (self.done() + self.missed + self.failed).max(1) as f64
    }

    /// Leaves out the misses, for a cache that is evicting.
    pub fn on_time_share_of_stored(self) -> f64 {
        Self { missed: 0, ..self }.on_time_share()
    }

    pub fn plus(self, other: Self) -> Self {
        Self {
            on_time: self.on_time + other.on_time,
            late: self.late + other.late,
            missed: self.missed + other.missed,
            failed: self.failed + other.failed,
        }
    }
}

impl Outcomes {
    pub fn total(&self) -> Keys {
        self.seconds.iter().copied().fold(Keys::default(), Keys::plus)
    }

    pub fn took_ms(&self, quantile: f64) -> f64 {
        self.micros.quantile_ms(quantile)
    }

    fn count(&mut self, second: usize, keys: Keys) {
        if self.seconds.len() <= second {
            self.seconds.resize(second + 1, Keys::default());
        }
        self.seconds[second] = self.seconds[second].plus(keys);
    }
}

impl Tally {
    pub fn of_steps(step_s: usize) -> Self {
        Self { step_s, ..Self::default() }
    }

    pub fn of(&self, kind: Kind) -> &Outcomes {
        static NONE: Outcomes = Outcomes {
            seconds: Vec::new(),
            after_stop: 0,
            micros: Latencies(BTreeMap::new()),
            micros_by_step: BTreeMap::new(),
        };
        self.kinds.get(&kind).unwrap_or(&NONE)
    }

    /// Keys a second that were hit, missed or saved while requests were being made.
    pub fn rate(&self, kind: Kind) -> f64 {
        let keys = self.of(kind).total();
        (keys.done() + keys.missed - self.of(kind).after_stop) as f64 / self.elapsed_s.max(1e-9)
    }

    /// Leaves these recorded keys out of the rate.
    pub fn ended_after_stop(&mut self, kind: Kind, keys: Keys) {
        self.kinds.entry(kind).or_default().after_stop += keys.done() + keys.missed;
    }

    pub fn record(&mut self, kind: Kind, second: usize, took: Duration, keys: Keys) {
        let outcomes = self.kinds.entry(kind).or_default();
        outcomes.micros.record(took);
        if let Some(step) = second.checked_div(self.step_s) {
            outcomes.micros_by_step.entry(step).or_default().record(took);
        }
        outcomes.count(second, keys);
    }

    /// The same traffic, with its seconds counted from a start that was this much earlier.
    pub fn delayed(mut self, seconds: usize) -> Self {
        self.elapsed_s += seconds as f64;
        for outcomes in self.kinds.values_mut() {
            outcomes.seconds.splice(..0, vec![Keys::default(); seconds]);
        }
        self
    }

    /// Adds traffic that ran at the same time.
    pub fn add(&mut self, other: &Self) {
        self.wrong_bytes += other.wrong_bytes;
        self.elapsed_s = self.elapsed_s.max(other.elapsed_s);
        self.step_s = other.step_s;
        for (&kind, theirs) in &other.kinds {
            let ours = self.kinds.entry(kind).or_default();
            ours.after_stop += theirs.after_stop;
            theirs.seconds.iter().enumerate().for_each(|(second, &keys)| ours.count(second, keys));
            ours.micros.add(&theirs.micros);
            for (&step, latencies) in &theirs.micros_by_step {
                ours.micros_by_step.entry(step).or_default().add(latencies);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backlog_that_drains_after_the_stop_is_not_in_the_rate() {
        let (mut one, keys) = (Tally { elapsed_s: 2.0, ..Tally::default() }, Keys { late: 100, ..Keys::default() });
        (0..3).for_each(|_| one.record(Kind::Put, 0, Duration::from_secs(1), keys));
        one.ended_after_stop(Kind::Put, keys);
        let mut all = Tally::default();
        all.add(&one);
        assert_eq!((all.rate(Kind::Put), all.of(Kind::Put).total().done()), (100.0, 300));
    }

    #[test]
    fn tallies_add_up_through_json() {
        let (mut all, mut one) = (Tally::default(), Tally::default());
        for micros in 1..=1000 {
            one.record(
                Kind::Get,
                micros % 2,
                Duration::from_micros(micros as u64),
                Keys { on_time: 3, missed: 1, ..Keys::default() },
            );
        }
        (0..2).for_each(|_| all.add(&serde_json::from_str(&serde_json::to_string(&one).unwrap()).unwrap()));
        let gets = all.of(Kind::Get);
        assert_eq!([0.5, 0.99, 1.0].map(|quantile| gets.took_ms(quantile)), [0.5, 0.99, 1.0]);
        assert_eq!((gets.seconds[1].on_time, gets.total().on_time_share()), (3000, 0.75));
        all.add(&one.delayed(1));
        assert_eq!(Vec::from_iter(all.of(Kind::Get).seconds.iter().map(|keys| keys.on_time)), [3000, 4500, 1500]);
    }
}
