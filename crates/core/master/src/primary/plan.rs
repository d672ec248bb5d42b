//! Choosing homes for a group of puts before any is granted, so that their free maps can be read ahead for.
//!
//! Invariant: a plan is only a preference. Each grant checks its home again, and draws another if it must.

use kvkeep_catalog::{Held, NamespaceNumber};
use kvkeep_space::FreeMap;
use smallvec::SmallVec;

use super::{Primary, placement::Need, reserves::Reserving};
use crate::{WARMED_KEYS, turn::Turn};

/// A run is one put longer for every so many namespaces. A small cluster's never leave the CPU's cache.
const NAMESPACES_PER_PUT: usize = 32;
const LONGEST_RUN: usize = 12;

/// Lets requests that arrive together share namespaces, a few puts each, while those are in the CPU's cache. The puts
/// of one request still spread out: each place in its stripe has a run of its own.
#[derive(Default)]
pub(super) struct Runs(Vec<(NamespaceNumber, usize)>);

impl Runs {
    /// Where the last request's put at this place went, if that namespace may take another.
    fn unfinished(&self, place: usize, longest: usize) -> Option<NamespaceNumber> {
        self.0.get(place).filter(|run| run.1 < longest).map(|run| run.0)
    }

    fn extend(&mut self, place: usize, home: NamespaceNumber) {
        match self.0.get_mut(place) {
            Some(run) if run.0 == home => run.1 += 1,
            Some(run) => *run = (home, 1),
            None => self.0.push((home, 1)),
        }
    }

    pub fn end(&mut self) {
        self.0.clear();
    }
}

impl Primary {
    /// Replaces `plan` with an item for each object of each request, or with none if the cluster is small.
    pub(super) fn plan_homes<'a>(
        &mut self,
        turn: &mut Turn,
        group: impl Iterator<Item = (Held<'a>, &'a Reserving)>,
        plan: &mut Vec<Option<NamespaceNumber>>,
    ) {
        plan.clear();
        let longest = (turn.catalog.namespaces().len() / NAMESPACES_PER_PUT).min(LONGEST_RUN);
        if longest < 2 {
            return;
        }
        let (spread, mut takes) = (turn.config.spread.max(1), SmallVec::<[_; 2 * WARMED_KEYS]>::new());
        for (held, asked @ &Reserving { tenant, ref request, .. }) in group {
            let own = request.own_disk.and_then(|id| turn.catalog.namespace_number(id));
            let (first, mut place) = (plan.len(), 0);
            for chain in asked.chains() {
                let chain_began = takes.len();
                for wanted in chain {
                    if !held.copies(plan.len() - first).is_empty() {
                        plan.push(None);
                        continue;
                    }
                    let bytes = wanted.footprint;
                    let need =
                        Need { tenant, bytes, beside: &[], avoid: &request.avoid, own_disk: None, preferred: None };
                    let striped = takes.len().checked_sub(spread).filter(|&at| at >= chain_began);
                    let home = (own.or(striped.map(|at| takes[at]).map(|(home, _)| home)))
                        .or_else(|| self.runs.unfinished(place, longest))
                        .or_else(|| self.draw(turn, &need));
                    takes.extend(home.map(|home| (home, bytes)));
                    plan.push(home.filter(|_| own.is_none()));
                    if let Some(home) = home.filter(|_| own.is_none()) {
                        self.runs.extend(place, home);
                        place = (place + 1) % spread;
                    }
                }
            }
        }
        let maps =
            takes.iter().filter_map(|&(home, bytes)| Some((self.namespaces.get(home)?.serving()?.free_map(), bytes)));
        FreeMap::warm_takes(&maps.collect::<SmallVec<[_; 2 * WARMED_KEYS]>>());
    }
}
