//! What a replay's requests add up to.
//!
//! Every time counts from when a request was due, so a request that could not even begin is late too.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use kvkeep::Waits;
use kvkeep_cluster::percentile;
use serde::Serialize;

use crate::gaps::Gap;

/// What every load may take, besides the time for its bytes.
pub const LEAST_ALLOWED: Duration = Duration::from_millis(100);

/// What became of one request. Times are from the start of the replay.
#[derive(Clone, Copy, Debug, Default)]
pub struct Outcome {
    pub due: Duration,
    pub load_began: Duration,
    pub load_ended: Duration,
    pub save_began: Duration,
    pub save_ended: Duration,
    pub blocks: u64,
    pub bytes: u64,
    /// Of the prefix that the lookup found. The hits are the part of it that was delivered.
    pub found_bytes: u64,
    pub hit_blocks: u64,
    pub hit_bytes: u64,
    /// The parts of them that came from the machine's own cache, and from other workers'.
    pub local_bytes: u64,
    pub peer_bytes: u64,
    /// How long the hits may take, beyond the 100 ms that every load has.
    pub time_for_hits: Duration,
    pub waits: Waits,
    pub wrong_bytes: u64,
    pub saved_blocks: u64,
    pub saved_bytes: u64,
    pub unavailable_blocks: u64,
    pub declined_blocks: u64,
    /// Not offered, because too many saves were already under way.
    pub shed_blocks: u64,
    /// The prefix ended at a block that was unavailable, rather than at a miss.
    pub cut_short: bool,
    pub gap: Gap,
    /// Known only in a replay that strikes a node.
    pub needed_victim: bool,
    /// Spent on spoiling buffers, and on making and checking bodies.
    pub harness_cpu: Duration,
}

impl Outcome {
    pub fn load_time(&self) -> Duration {
        self.load_ended.saturating_sub(self.due)
    }

    pub fn on_time_bytes(&self) -> u64 {
        let allowed = LEAST_ALLOWED + self.time_for_hits;
        if self.wrong_bytes == 0 && self.load_time() <= allowed { self.hit_bytes } else { 0 }
    }
}

/// The bytes delivered right and on time, over the bytes that a yardstick hits. `None` if that hits nothing.
#[derive(Debug, PartialEq, Serialize)]
pub struct Share {
    pub overall: Option<f64>,
    pub worst_second: Option<f64>,
}

impl Share {
    pub fn of(outcomes: &[Outcome], yardstick: &[u64]) -> Self {
        let seconds = Second::all(outcomes, yardstick);
        let pairs = || seconds.iter().map(|second| (second.on_time_bytes, second.yardstick_bytes));
        let total = pairs().fold((0, 0), |total, second| (total.0 + second.0, total.1 + second.1));
        Self { overall: ratio(total), worst_second: pairs().filter_map(ratio).min_by(f64::total_cmp) }
    }
}

/// What some of the requests add up to, such as one tenant's.
#[derive(Debug, Serialize)]
pub struct Part {
    pub requests: usize,
    pub found_bytes: u64,
    pub hit_bytes: u64,
    pub on_time_bytes: u64,
    pub lru_hit_bytes: u64,
    pub found_on_time: Option<f64>,
    pub on_time_share: Option<f64>,
    pub offered_gb_per_s: f64,
    pub on_time_gb_per_s: f64,
    pub load_p99_ms: Option<f64>,
}

impl Part {
    /// Of requests that were due over this many seconds, each with the bytes that the LRU cache hit.
    pub fn of<'a>(requests: impl Iterator<Item = (&'a Outcome, u64)>, seconds: f64) -> Self {
        let (outcomes, lru): (Vec<_>, Vec<_>) = requests.unzip();
        let sum = |field: fn(&Outcome) -> u64| outcomes.iter().copied().map(field).sum::<u64>();
        let (found_bytes, on_time_bytes) = (sum(|o| o.found_bytes), sum(Outcome::on_time_bytes));
        let lru_hit_bytes = lru.into_iter().sum();
        Self {
            requests: outcomes.len(),
            found_bytes,
            hit_bytes: sum(|o| o.hit_bytes),
            on_time_bytes,
            lru_hit_bytes,
            found_on_time: ratio((on_time_bytes, found_bytes)),
            on_time_share: ratio((on_time_bytes, lru_hit_bytes)),
            offered_gb_per_s: sum(|o| o.bytes) as f64 / 1e9 / seconds,
            on_time_gb_per_s: on_time_bytes as f64 / 1e9 / seconds,
            load_p99_ms: Times::of(outcomes).map(|times| times.p99_ms),
        }
    }

    /// Of the requests that were due in these seconds of the replay.
    pub fn due_in(outcomes: &[Outcome], lru: &[u64], seconds: Range<f64>) -> Self {
        let [first, last] =
            [seconds.start, seconds.end].map(|at| outcomes.partition_point(|o| o.due.as_secs_f64() < at));
        Self::of((first..last).map(|index| (&outcomes[index], lru[index])), seconds.end - seconds.start)
    }

    pub fn passes(&self, least_share: f64) -> bool {
        self.found_on_time > Some(least_share) && self.on_time_share > Some(least_share)
    }
}

/// The requests that were due in one second.
#[derive(Debug, Default, Serialize)]
pub struct Second {
    pub second: u64,
    pub found_bytes: u64,
    pub hit_bytes: u64,
    pub on_time_bytes: u64,
    pub yardstick_bytes: u64,
}

impl Second {
    /// Those in which a request was due, in order.
    pub fn all(outcomes: &[Outcome], yardstick: &[u64]) -> Vec<Self> {
        let start = outcomes.first().map_or(Duration::ZERO, |outcome| outcome.due);
        let mut seconds = BTreeMap::new();
        for (outcome, hit) in outcomes.iter().zip(yardstick) {
            let second = (outcome.due - start).as_secs();
            let sums = seconds.entry(second).or_insert(Self { second, ..Self::default() });
            sums.found_bytes += outcome.found_bytes;
            sums.hit_bytes += outcome.hit_bytes;
            sums.on_time_bytes += outcome.on_time_bytes();
            sums.yardstick_bytes += hit;
        }
        seconds.into_values().collect()
    }
}

/// The load times of some of the requests.
#[derive(Debug, Serialize)]
pub struct Times {
    pub requests: usize,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

impl Times {
    pub fn of<'a>(outcomes: impl IntoIterator<Item = &'a Outcome>) -> Option<Self> {
        let mut times: Vec<_> = outcomes.into_iter().map(Outcome::load_time).collect();
        times.sort_unstable();
        let at = |percent| milliseconds(percentile(&times, percent));
        (!times.is_empty()).then(|| Self { requests: times.len(), p50_ms: at(50), p99_ms: at(99), max_ms: at(100) })
    }

    /// Of the quarter of the requests that have the fewest blocks.
    pub fn of_short(outcomes: &[Outcome]) -> Option<Self> {
        let mut by_length: Vec<_> = outcomes.iter().collect();
        by_length.sort_by_key(|outcome| outcome.blocks);
        Self::of(by_length.into_iter().take(outcomes.len() / 4))
    }
}

/// The requests that were due after a node was struck, or would have been, by whether they needed it.
#[derive(Debug, Serialize)]
pub struct ByNeed {
    pub needed_it: Option<Times>,
    pub others: Option<Times>,
}

impl ByNeed {
    pub fn after(struck: Duration, outcomes: &[Outcome]) -> Self {
        let times = |needed| Times::of(outcomes.iter().filter(|o| o.due >= struck && o.needed_victim == needed));
        Self { needed_it: times(true), others: times(false) }
    }
}

fn ratio((part, whole): (u64, u64)) -> Option<f64> {
    (whole > 0).then(|| part as f64 / whole as f64)
}

fn milliseconds(span: Duration) -> f64 {
    span.as_secs_f64() * 1e3
}

#[derive(Debug, Serialize)]
pub struct Totals {
    pub requests: usize,
    pub seconds: f64,
    pub blocks: u64,
    pub hit_blocks: u64,
    pub hit_rate: Option<f64>,
    /// By the lookups, whether or not they were then delivered.
    pub found_bytes: u64,
    pub hit_bytes: u64,
    pub local_bytes: u64,
    pub peer_bytes: u64,
    pub on_time_bytes: u64,
    /// Those over `found_bytes`, so a tail that is refused or cut counts as late. Unlike a share of LRU's hits,
    /// compression and eviction can't lift it.
    pub found_on_time: Option<f64>,
    pub saved_blocks: u64,
    pub unavailable_blocks: u64,
    pub declined_blocks: u64,
    pub shed_blocks: u64,
    /// Whole prompts, cached or not, over the time in which they were due.
    pub offered_gb_per_s: f64,
    pub on_time_gb_per_s: f64,
    pub load_gb_per_s: f64,
    pub save_gb_per_s: f64,
    /// Over all requests, those that hit nothing included.
    pub load_p50_ms: f64,
    pub load_p99_ms: f64,
    pub load_max_ms: f64,
    pub short_prompts: Option<Times>,
    /// Loads that ended at an unavailable block.
    pub cut_short: u64,
    /// How long requests waited for a worker and for buffers. If that is long, the limit is the benchmark's.
    pub start_delay_p99_ms: f64,
    /// The part of the clients' CPU time that went to spoiling buffers, and to making and checking bodies.
    pub harness_cpu_seconds: f64,
}

impl Totals {
    /// # Panics
    /// If there are no outcomes.
    pub fn of(outcomes: &[Outcome]) -> Self {
        let sum = |field: fn(&Outcome) -> u64| outcomes.iter().map(field).sum::<u64>();
        let end = outcomes.iter().map(|outcome| outcome.load_ended.max(outcome.save_ended)).max().unwrap_or_default();
        let seconds = (end - outcomes[0].due).as_secs_f64();
        let due_for = (outcomes[outcomes.len() - 1].due - outcomes[0].due).as_secs_f64();
        let times = Times::of(outcomes).expect("there are outcomes");
        let mut start_delays = Vec::from_iter(outcomes.iter().map(|o| o.load_began.saturating_sub(o.due)));
        start_delays.sort_unstable();
        let (blocks, hit_blocks, hit_bytes) = (sum(|o| o.blocks), sum(|o| o.hit_blocks), sum(|o| o.hit_bytes));
        Self {
            requests: outcomes.len(),
            seconds,
            blocks,
            hit_blocks,
            hit_rate: ratio((hit_blocks, blocks)),
            found_bytes: sum(|o| o.found_bytes),
            hit_bytes,
            local_bytes: sum(|o| o.local_bytes),
            peer_bytes: sum(|o| o.peer_bytes),
            on_time_bytes: sum(Outcome::on_time_bytes),
            found_on_time: ratio((sum(Outcome::on_time_bytes), sum(|o| o.found_bytes))),
            saved_blocks: sum(|o| o.saved_blocks),
            unavailable_blocks: sum(|o| o.unavailable_blocks),
            declined_blocks: sum(|o| o.declined_blocks),
            offered_gb_per_s: sum(|o| o.bytes) as f64 / 1e9 / due_for,
            on_time_gb_per_s: sum(Outcome::on_time_bytes) as f64 / 1e9 / due_for,
            shed_blocks: sum(|o| o.shed_blocks),
            load_gb_per_s: hit_bytes as f64 / 1e9 / seconds,
            save_gb_per_s: sum(|o| o.saved_bytes) as f64 / 1e9 / seconds,
            load_p50_ms: times.p50_ms,
            load_p99_ms: times.p99_ms,
            load_max_ms: times.max_ms,
            short_prompts: Times::of_short(outcomes),
            cut_short: sum(|o| o.cut_short.into()),
            start_delay_p99_ms: milliseconds(percentile(&start_delays, 99)),
            harness_cpu_seconds: outcomes.iter().map(|o| o.harness_cpu).sum::<Duration>().as_secs_f64(),
        }
    }
}

/// From the fault to the end of the first call that began after it and succeeded. At a low request rate that is
/// mostly the wait for a request.
#[derive(Debug, Serialize)]
pub struct Resumed {
    pub first_get_ms: Option<f64>,
    pub first_put_ms: Option<f64>,
}

impl Resumed {
    /// The fault was sent at `sent`, and had taken hold by `held`.
    pub fn after(sent: Duration, held: Duration, outcomes: &[Outcome]) -> Self {
        let gets = outcomes.iter().filter(|o| o.load_began >= held && o.hit_blocks > 0).map(|o| o.load_ended);
        let puts = outcomes.iter().filter(|o| o.save_began >= held && o.saved_blocks > 0).map(|o| o.save_ended);
        let since = |end: Duration| milliseconds(end - sent);
        Self { first_get_ms: gets.min().map(since), first_put_ms: puts.min().map(since) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load(due_ms: u64, took_ms: u64, megabytes: u64) -> Outcome {
        let (due, load_ended) = (Duration::from_millis(due_ms), Duration::from_millis(due_ms + took_ms));
        Outcome {
            due,
            load_began: due,
            load_ended,
            found_bytes: megabytes * 1_000_000,
            hit_blocks: 1,
            hit_bytes: megabytes * 1_000_000,
            time_for_hits: Duration::from_millis(megabytes),
            ..Outcome::default()
        }
    }

    #[test]
    fn late_missed_and_wrong_loads_are_all_lost() {
        let wrong = Outcome { wrong_bytes: 1, ..load(1300, 1, 50) };
        let outcomes = [load(0, 150, 50), load(1000, 151, 50), load(1100, 1, 0), load(1200, 1, 50), wrong];
        assert_eq!(Share::of(&outcomes, &[50_000_000; 5]), Share { overall: Some(0.4), worst_second: Some(0.25) });
        assert_eq!(Share::of(&outcomes, &[0; 5]), Share { overall: None, worst_second: None });
    }

    #[test]
    fn a_tail_that_was_found_and_not_delivered_is_late() {
        let cut = |took_ms| Outcome { found_bytes: 50_000_000, ..load(1000, took_ms, 10) };
        assert_eq!(Totals::of(&[load(0, 1, 50), cut(110)]).found_on_time, Some(0.6));
        // The head earns no time for the tail.
        assert_eq!(Totals::of(&[load(0, 1, 50), cut(111)]).found_on_time, Some(0.5));
    }

    #[test]
    fn a_call_begun_before_the_fault_does_not_show_recovery() {
        let at = Duration::from_millis;
        let resumed = Resumed::after(at(100), at(102), &[load(101, 5, 1), load(110, 240, 1), load(300, 100, 1)]);
        assert_eq!((resumed.first_get_ms, resumed.first_put_ms), (Some(250.0), None));
    }
}
