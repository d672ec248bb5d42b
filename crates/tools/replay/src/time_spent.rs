//! Where the loads' time went. Each moment of a load counts once, toward what the first of its missing bytes was waiting for.

use std::{collections::BTreeMap, time::Duration};

use kvkeep::Wait;
use serde::Serialize;

use crate::score::Outcome;

/// The client's own [`Wait`]s in their order, between the replay's delay before a load and whatever is left over.
const PHASES: [&str; Wait::ALL.len() + 2] =
    ["start", "lookup", "local_cache", "client_queue", "node_queue", "node_link", "peer_queue", "peer_link", "other"];

/// Of the loads that found something.
#[derive(Serialize)]
pub struct TimeSpent {
    /// The tenth of them around the median time.
    pub typical: Mean,
    pub slowest_percent: Mean,
    /// The found bytes that were late or cut off, by the phase in which their load spent longest.
    pub lost_bytes: BTreeMap<&'static str, u64>,
}

#[derive(Serialize)]
pub struct Mean {
    pub hit_bytes: u64,
    pub ms: BTreeMap<&'static str, f64>,
}

fn phases(load: &Outcome) -> impl Iterator<Item = (&'static str, Duration)> {
    let waits = Wait::ALL.map(|wait| load.waits[wait]);
    let other = load.load_ended.saturating_sub(load.load_began + waits.iter().sum::<Duration>());
    PHASES.into_iter().zip([load.load_began.saturating_sub(load.due)].into_iter().chain(waits).chain([other]))
}

impl Mean {
    fn of(loads: &[&Outcome]) -> Self {
        let mut ms = BTreeMap::new();
        for (phase, time) in loads.iter().flat_map(|load| phases(load)) {
            *ms.entry(phase).or_default() += time.as_secs_f64() * 1e3 / loads.len() as f64;
        }
        Self { hit_bytes: loads.iter().map(|load| load.hit_bytes).sum::<u64>() / loads.len() as u64, ms }
    }

    fn describe(&self) -> String {
        let phases = listed(|phase| Some(self.ms[phase]).filter(|ms| *ms >= 0.05).map(|ms| format!("{ms:.1}")));
        format!("{:.1} MB in {:.1} ms: {phases}", self.hit_bytes as f64 / 1e6, self.ms.values().sum::<f64>())
    }
}

fn listed(figure: impl Fn(&str) -> Option<String>) -> String {
    let named = PHASES.iter().filter_map(|phase| Some(format!("{} {}", figure(phase)?, phase.replace('_', " "))));
    Vec::from_iter(named).join(", ")
}

impl TimeSpent {
    /// `None` if no load found anything, or the store does not say what its loads wait for.
    pub fn of(outcomes: &[Outcome]) -> Option<Self> {
        let mut loads = Vec::from_iter(outcomes.iter().filter(|load| load.found_bytes > 0));
        loads.iter().find(|load| load.waits != Default::default())?;
        loads.sort_by_key(|load| load.load_time());
        let mut lost_bytes = BTreeMap::new();
        for load in loads.iter().filter(|load| load.on_time_bytes() < load.found_bytes) {
            let (longest, _) = phases(load).max_by_key(|&(_, time)| time)?;
            *lost_bytes.entry(longest).or_default() += load.found_bytes - load.on_time_bytes();
        }
        let between = |from, to: usize| Mean::of(&loads[loads.len() * from / 100..(loads.len() * to).div_ceil(100)]);
        Some(Self { typical: between(45, 55), slowest_percent: between(99, 100), lost_bytes })
    }

    pub fn rows(&self) -> Vec<(&'static str, String)> {
        let mut rows = vec![("typical load", self.typical.describe()), ("slowest 1%", self.slowest_percent.describe())];
        let lost: u64 = self.lost_bytes.values().sum();
        let causes = listed(|phase| Some(format!("{:.0}%", 100.0 * *self.lost_bytes.get(phase)? as f64 / lost as f64)));
        rows.extend((lost > 0).then(|| ("late or cut", format!("by their longest wait: {causes}"))));
        rows
    }
}

#[cfg(test)]
mod tests {
    use kvkeep::Waits;

    use super::*;

    #[test]
    fn a_loads_phases_add_up_to_its_time_and_its_lost_bytes_go_to_the_longest() {
        let ms = Duration::from_millis;
        let load = |queued: u64| {
            let waits = Waits::from_iter([(Wait::NodeQueue, ms(queued)), (Wait::NodeLink, ms(20))]);
            let (load_began, load_ended) = (ms(2), ms(queued + 25));
            Outcome { load_began, load_ended, waits, found_bytes: 7, hit_bytes: 7, ..Outcome::default() }
        };
        let spent = TimeSpent::of(&Vec::from_iter([10; 99].into_iter().chain([400]).map(load))).unwrap();
        let rows = Vec::from_iter(spent.rows().into_iter().map(|(_, text)| text));
        assert_eq!(rows[0], "0.0 MB in 35.0 ms: 2.0 start, 10.0 node queue, 20.0 node link, 3.0 other");
        assert_eq!(rows[1], "0.0 MB in 425.0 ms: 2.0 start, 400.0 node queue, 20.0 node link, 3.0 other");
        assert_eq!(spent.lost_bytes, BTreeMap::from([("node_queue", 7)]));
    }
}
