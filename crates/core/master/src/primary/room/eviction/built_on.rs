//! The blocks that a save finds stored already. Eviction may have begun on them, and their loss would waste the whole save.
//!
//! Invariant: a chain's block is said to exist only if it is no victim, and eviction then treats it as one that the save has stored.

use std::iter;

use kvkeep_catalog::{Held, Name, Slot};
use kvkeep_namespace::Namespaces;
use kvkeep_protocol::{
    TenantId, Time,
    objects::{BlockState, Found, Reserved, Wanted},
    probe::{self, Guard},
};

use super::{Evictions, InChain};
use crate::context::Context;

/// For each run, the copies of each of its blocks. It is empty if none has any, as for most saves.
fn copies_by_run<'a>(runs: &[Wanted], held: &'a Held) -> impl Iterator<Item = Vec<&'a [Slot]>> {
    let mut blocks = (0..).map(|at| held.copies(at));
    runs.iter().take_while(|_| !held.all().is_empty()).map(move |run| blocks.by_ref().take(run.keys().len()).collect())
}

impl Evictions {
    /// Call before any room is made for these runs. `held` is what their keys hold.
    pub fn build_on(
        &mut self,
        cx: &mut Context,
        namespaces: &mut Namespaces,
        (tenant, runs): (TenantId, &[Wanted]),
        held: &Held,
        deadline: Time,
    ) {
        let mut previous = None;
        for run in runs {
            // A parent that expects this run has been seen to at an earlier try, or has just been stored.
            if let Some(key) = run.link.and_then(|link| link.parent).filter(|&key| Some(key) != previous)
                && self.growing.expected_after(key) != Some(run.identity.key)
            {
                cx.ranking.built_on(cx.catalog, Name { tenant, key });
            }
            previous = Some(run.last_key());
        }
        let mut readable = Vec::new();
        for (at, blocks) in copies_by_run(runs, held).enumerate() {
            let Some(link) = runs[at].link.filter(|_| !probe::broken(Guard::BuiltOnStays)) else { continue };
            let (keys, mut parent, mut end) = (runs[at].keys(), link.parent, 0);
            let follows = |next: &&Wanted| next.link.is_some_and(|it| it.parent.as_ref() == keys.last());
            let after = runs.get(at + 1).filter(follows).map(|next| next.identity.key);
            for of_one_object in blocks.chunk_by(|a, b| a == b) {
                let first = keys[end];
                end += of_one_object.len();
                let (copies, name) = (of_one_object[0], Name { tenant, key: keys[end - 1] });
                let block = InChain { name, first, parent, next: keys.get(end).copied().or(after), deadline };
                parent = Some(name.key);
                let Some(&slot) = copies.first() else { continue };
                match namespaces.directory().find(cx.catalog, copies, &mut readable) {
                    Ok(()) | Err(Found::Later) if !self.are_victims(copies) => self.growing.found(cx, &block),
                    _ => {
                        self.growing.will_replace(cx.catalog.record(slot).object, deadline);
                        self.offered(cx, name, deadline);
                    }
                }
            }
        }
    }

    /// Has the save ask again for the blocks that exist only until their eviction commits. It then stores them anew.
    pub fn put_off_victims(&self, runs: &[Wanted], held: &Held, answers: &mut [Reserved]) {
        for ((blocks, run), answer) in copies_by_run(runs, held).zip(runs).zip(answers) {
            match answer {
                _ if run.link.is_none() => {}
                Reserved::Exists if blocks.iter().any(|copies| self.are_victims(copies)) => *answer = Reserved::Later,
                Reserved::Recut { blocks: states, .. } => iter::zip(states, blocks)
                    .filter(|(state, copies)| **state == BlockState::Exists && self.are_victims(copies))
                    .for_each(|(state, _)| *state = BlockState::Later),
                _ => {}
            }
        }
    }

    fn are_victims(&self, copies: &[Slot]) -> bool {
        copies.iter().all(|slot| self.victims.contains(slot))
    }
}
