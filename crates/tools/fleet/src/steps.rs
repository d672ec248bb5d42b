//! Steps of load: how the open-loop rates change during a run.

use std::{str::FromStr, time::Duration};

/// Stands for never.
const LONGEST_GAP_S: f64 = 1e6;

/// Written as `FACTOR`, or as `FACTOR/LONE`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Step {
    /// On every rate.
    pub factor: f64,
    /// The share of keys that go one to a request, if it is not the run's.
    pub lone: Option<f64>,
}

impl FromStr for Step {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (factor, lone) = text.split_once('/').map_or((text, None), |(factor, lone)| (factor, Some(lone)));
        let factor = factor.parse().ok().filter(|factor| (1e-4..=100.0).contains(factor));
        let share = |text: &str| text.parse().ok().filter(|share| (0.0..=1.0).contains(share));
        Ok(Self {
            factor: factor.ok_or("a step is from 0.0001 to 100")?,
            lone: lone.map(|lone| share(lone).ok_or("a step's share of lone keys is from 0 to 1")).transpose()?,
        })
    }
}

/// With no steps, the rates hold as they are. The last step goes on for ever.
#[derive(Clone, Debug, Default)]
pub struct Steps {
    pub steps: Vec<Step>,
    pub each: Duration,
    /// The share of keys that go one to a request. With it, each rate is given to a lone stream and to one of prefixes,
    /// and they divide it.
    pub lone: Option<f64>,
}

impl Steps {
    /// Zero if there are none.
    pub(crate) fn seconds_each(&self) -> usize {
        if self.steps.is_empty() { 0 } else { self.each.as_secs() as usize }
    }

    /// Draws the time of a stream's next request. Times count from the start of the traffic.
    pub(crate) fn next_request(&self, mut from: Duration, requests_per_s: f64, is_lone: bool) -> Duration {
        loop {
            let number = from.as_nanos().checked_div(self.each.as_nanos()).unwrap_or(0) as usize;
            let rate = requests_per_s * self.factor(number, is_lone);
            let gap_s = -(1.0 - rand::random::<f64>()).ln() / rate;
            let next = from + Duration::from_secs_f64(gap_s.min(LONGEST_GAP_S));
            let step_end = self.each * (number as u32 + 1);
            if number + 1 >= self.steps.len() || next < step_end {
                return next;
            }
            // Poisson times have no memory, so the next step may draw afresh.
            from = step_end;
        }
    }

    /// On a stream's rate, in the step of this number.
    pub(crate) fn factor(&self, number: usize, is_lone: bool) -> f64 {
        let step = self.steps.get(number).or(self.steps.last());
        let lone = step.and_then(|step| step.lone).or(self.lone);
        let share = lone.map_or(1.0, |lone| if is_lone { lone } else { 1.0 - lone });
        share * step.map_or(1.0, |step| step.factor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_sends_only_in_the_steps_that_give_it_a_share() {
        let steps = ["1", "2/0.5", "1"].map(|step| step.parse().unwrap()).into();
        let steps = Steps { steps, each: Duration::from_secs(1), lone: Some(0.0) };
        let next = |from: &Duration| Some(steps.next_request(*from, 1000.0, true));
        let times = std::iter::successors(next(&Duration::ZERO), next);
        let seconds = Vec::from_iter(times.map(|time| time.as_secs()).take_while(|&second| second < 3));
        assert!((700..1300).contains(&seconds.len()) && seconds.iter().all(|&second| second == 1));
        assert!("1/2".parse::<Step>().is_err() && "0".parse::<Step>().is_err());
    }
}
