//! Endless seeded traffic: many sessions at once, each pausing between its prompts.
//!
//! Invariant: a shape always gives the same requests, and its rate changes only their times.

use std::{cmp::Reverse, collections::BinaryHeap, sync::Arc, time::Duration};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use rand_distr::Gamma;

use crate::{
    Request,
    sessions::{Session, World},
};

const MOST_MEMORY: f64 = 16e9;

/// What the prompts look like. In each kind, what is popular shifts over time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Kind {
    /// Conversations under a few system prompts. Most end after one turn, and some grow long.
    Chat,
    /// Long tool prompts and many quick steps, with retries from an earlier step and compaction.
    Agent,
    /// Popular documents followed by one-off questions, with bursts of one-off scans.
    Retrieval,
    /// Sixty-four tenants of uneven size, each with one of the other kinds and its own pace.
    ManyTenant,
    /// One tenant. Half of its sessions are chat, three in ten retrieval and the rest agents.
    Mixed,
    /// Agents on models with small blocks: about 1,000 blocks to a prompt, of which 24 are new, under shared system prompts.
    LongAgent,
}

impl Kind {
    /// The usual limit on a chain.
    pub fn max_blocks(self) -> usize {
        if self == Self::LongAgent { 2000 } else { 256 }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub kind: Kind,
    pub seed: u64,
    /// Sessions in progress. About this many requests pass between two turns of one, so a short run needs few.
    pub sessions: u32,
    /// Requests arrive at random, at this mean rate.
    pub requests_per_second: f64,
    /// The shape of the gamma distribution of the gaps between them. At 1 they are independent, and below it in bursts.
    pub burstiness: f64,
    /// No chain is longer.
    pub max_blocks: usize,
    /// If set, each request names one of this many tenants, from `tenant-0` on.
    pub tenants: Option<u32>,
    /// The exponent of the Zipf law by which tenants share the sessions. At 0 they share them evenly.
    pub tenant_skew: f64,
}

impl Shape {
    /// Whether this many requests can be held in memory, beside the sessions' prompts.
    pub fn check(&self, requests: f64) -> Result<(), TooMuchTraffic> {
        let mean_blocks = if self.kind == Kind::LongAgent { 1400 } else { 50 };
        let bytes =
            (requests + f64::from(self.sessions)) * (mean_blocks.min(self.max_blocks) * size_of::<u64>()) as f64;
        if bytes <= MOST_MEMORY { Ok(()) } else { Err(TooMuchTraffic) }
    }

    /// About the scale of an hour-long public chat trace, if 12,000 requests are taken.
    pub fn new(kind: Kind, seed: u64) -> Self {
        Self {
            kind,
            seed,
            sessions: 400,
            requests_per_second: 3.3,
            burstiness: 1.0,
            max_blocks: kind.max_blocks(),
            tenants: None,
            tenant_skew: 1.0,
        }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("that traffic would take over {} GB of memory: ask for fewer requests or sessions", MOST_MEMORY / 1e9)]
pub struct TooMuchTraffic;

/// An iterator that never ends.
pub struct Generator {
    world: World,
    sessions: Vec<Session>,
    /// When each session next speaks, in millionths of a typical pause.
    due: BinaryHeap<Reverse<(u64, usize)>>,
    arrivals: SmallRng,
    /// Its mean is 1.
    gaps: Gamma<f64>,
    requests_per_second: f64,
    tenants: Vec<Arc<str>>,
    now: Duration,
}

impl Generator {
    /// # Panics
    /// Unless the sessions, the tenants, the rate, the burstiness and the longest chain are all positive.
    pub fn new(shape: Shape) -> Self {
        assert!(shape.sessions > 0 && shape.requests_per_second > 0.0 && shape.max_blocks > 0, "empty {shape:?}");
        let mut world = World::new(shape);
        let mut arrivals = SmallRng::seed_from_u64(!shape.seed);
        let sessions: Vec<_> = (0..shape.sessions).map(|_| world.start_session()).collect();
        let due = (0..sessions.len()).map(|index| Reverse((arrivals.random_range(0..1_000_000), index))).collect();
        let gaps = Gamma::new(shape.burstiness, 1.0 / shape.burstiness).expect("the burstiness is positive");
        let tenants = (0..shape.tenants.unwrap_or(0)).map(|number| format!("tenant-{number}").into()).collect();
        Self {
            world,
            sessions,
            due,
            arrivals,
            gaps,
            tenants,
            requests_per_second: shape.requests_per_second,
            now: Duration::ZERO,
        }
    }

    /// All that its requests may name.
    pub fn tenants(&self) -> &[Arc<str>] {
        &self.tenants
    }
}

impl Iterator for Generator {
    type Item = Request;

    fn next(&mut self) -> Option<Request> {
        let Reverse((due, index)) = self.due.pop()?;
        let session = &mut self.sessions[index];
        let turn = self.world.take_turn(session);
        let tenant = self.tenants.get(session.tenant as usize).cloned();
        let request = Request { at: self.now, blocks: turn.blocks, tenant, block_bytes: None, session: session.number };
        if turn.is_last {
            *session = self.world.start_session();
        }
        self.due.push(Reverse((due + (turn.pause * 1e6) as u64, index)));
        let gap = self.arrivals.sample(self.gaps) / self.requests_per_second;
        self.now = self.now.saturating_add(Duration::try_from_secs_f64(gap).unwrap_or(Duration::MAX));
        Some(request)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{HashMap, HashSet};

    use clap::ValueEnum;

    use super::*;

    #[test]
    fn every_kind_is_a_repeatable_tree_of_prefixes_with_reuse() {
        for (&kind, tenants) in Kind::value_variants().iter().flat_map(|kind| [(kind, None), (kind, Some(64))]) {
            let shape = Shape { tenants, sessions: 20, max_blocks: 40, ..Shape::new(kind, 7) };
            let requests: Vec<_> = Generator::new(shape).take(2000).collect();
            assert!(Generator::new(shape).take(2000).eq(requests.iter().cloned()));
            assert!(requests.is_sorted_by_key(|request| request.at));
            let mut places = HashMap::new();
            let mut references = 0;
            for request in &requests {
                assert!((1..=40).contains(&request.blocks.len()));
                let mut parent = None;
                for &block in &request.blocks {
                    let place = (&request.tenant, parent.replace(block));
                    assert_eq!(*places.entry(block).or_insert(place), place, "{kind:?}");
                    references += 1;
                }
            }
            let reuse = 1.0 - places.len() as f64 / f64::from(references);
            assert!((0.2..0.97).contains(&reuse), "{kind:?} reuses {reuse}");
        }
    }

    #[test]
    fn long_agents_send_about_a_thousand_blocks_of_which_two_dozen_are_new() {
        for max_blocks in [2000, 8000] {
            let shape = Shape { sessions: 100, max_blocks, ..Shape::new(Kind::LongAgent, 7) };
            let mut seen = HashSet::new();
            let measure = |request: Request| {
                (request.blocks.len(), request.blocks.iter().rev().take_while(|&&block| seen.insert(block)).count())
            };
            let (mut lengths, new): (Vec<_>, Vec<_>) =
                Generator::new(shape).map(measure).take(21_000).skip(1000).unzip();
            lengths.sort_unstable();
            let (median, mean_new) = (lengths[10_000], new.iter().sum::<usize>() / 20_000);
            assert!((900..1300).contains(&median) && (22..=25).contains(&mean_new), "{median} {mean_new}");
        }
    }

    #[test]
    fn bursts_change_the_gaps_and_neither_the_prompts_nor_the_rate() {
        let [even, bursty] = [1.0, 0.1].map(|burstiness| {
            let shape = Shape { burstiness, requests_per_second: 1.0, ..Shape::new(Kind::Chat, 7) };
            Vec::from_iter(Generator::new(shape).take(20_000))
        });
        assert!(even.iter().zip(&bursty).all(|(first, second)| first.blocks == second.blocks));
        assert!((18_000..22_000).contains(&bursty[19_999].at.as_secs()));
        let lulls =
            |requests: &[Request]| requests.windows(2).filter(|pair| (pair[1].at - pair[0].at).as_secs() > 4).count();
        assert!(lulls(&bursty) > 4 * lulls(&even));
    }
}
