//! Endless seeded traffic: many sessions at once, each pausing between its prompts.
//!
//! Invariant: a shape always gives the same requests, and its rate changes only their times.

use std::{cmp::Reverse, collections::BinaryHeap, time::Duration};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use rand_distr::Exp1;

use crate::{
    Request,
    sessions::{Session, World},
};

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
}

#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub kind: Kind,
    pub seed: u64,
    /// Sessions in progress. About this many requests pass between two turns of one, so a short run needs few.
    pub sessions: u32,
    /// Requests arrive at random, at this mean rate.
    pub requests_per_second: f64,
    /// No chain is longer.
    pub max_blocks: usize,
}

impl Shape {
    /// About the scale of an hour-long public chat trace, if 12,000 requests are taken.
    pub fn new(kind: Kind, seed: u64) -> Self {
        Self { kind, seed, sessions: 400, requests_per_second: 3.3, max_blocks: 256 }
    }
}

/// An iterator that never ends.
pub struct Generator {
    world: World,
    sessions: Vec<Session>,
    /// When each session next speaks, in millionths of a typical pause.
    due: BinaryHeap<Reverse<(u64, usize)>>,
    arrivals: SmallRng,
    requests_per_second: f64,
    now: Duration,
}

impl Generator {
    /// # Panics
    /// Unless the sessions, the rate and the longest chain are all positive.
    pub fn new(shape: Shape) -> Self {
        assert!(shape.sessions > 0 && shape.requests_per_second > 0.0 && shape.max_blocks > 0, "empty {shape:?}");
        let mut world = World::new(shape);
        let mut arrivals = SmallRng::seed_from_u64(!shape.seed);
        let sessions: Vec<_> = (0..shape.sessions).map(|_| world.start_session()).collect();
        let due = (0..sessions.len()).map(|index| Reverse((arrivals.random_range(0..1_000_000), index))).collect();
        Self { world, sessions, due, arrivals, requests_per_second: shape.requests_per_second, now: Duration::ZERO }
    }
}

impl Iterator for Generator {
    type Item = Request;

    fn next(&mut self) -> Option<Request> {
        let Reverse((due, index)) = self.due.pop()?;
        let session = &mut self.sessions[index];
        let turn = self.world.take_turn(session);
        let request = Request { at: self.now, blocks: turn.blocks, tenant: session.tenant, session: session.number };
        if turn.is_last {
            *session = self.world.start_session();
        }
        self.due.push(Reverse((due + (turn.pause * 1e6) as u64, index)));
        let gap = self.arrivals.sample::<f64, _>(Exp1) / self.requests_per_second;
        self.now = self.now.saturating_add(Duration::try_from_secs_f64(gap).unwrap_or(Duration::MAX));
        Some(request)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use clap::ValueEnum;

    use super::*;

    #[test]
    fn every_kind_is_a_repeatable_tree_of_prefixes_with_reuse() {
        for &kind in Kind::value_variants() {
            let shape = Shape { sessions: 20, max_blocks: 40, ..Shape::new(kind, 7) };
            let requests: Vec<_> = Generator::new(shape).take(2000).collect();
            assert!(Generator::new(shape).take(2000).eq(requests.iter().cloned()));
            assert!(requests.is_sorted_by_key(|request| request.at));
            let mut places = HashMap::new();
            let mut references = 0;
            for request in &requests {
                assert!((1..=40).contains(&request.blocks.len()));
                let mut parent = None;
                for &block in &request.blocks {
                    let place = (request.tenant, parent.replace(block));
                    assert_eq!(*places.entry(block).or_insert(place), place, "{kind:?}");
                    references += 1;
                }
            }
            let reuse = 1.0 - places.len() as f64 / f64::from(references);
            assert!((0.2..0.97).contains(&reuse), "{kind:?} reuses {reuse}");
        }
    }
}
