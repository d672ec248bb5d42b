//! Saves that go on from an evicted block, and so could never be loaded.
//!
//! Eviction passes over a chain that a save is adding to, but takes it when nothing else can make room, so that no put waits for
//! good. It may also take one between two calls. The save is then declined, at its reserve or else at its commit. One whose commit
//! was in the log already is evicted after its parent.
//!
//! A block that was never stored, or that a save is about to store again, cuts no chain.

use std::mem;

use kvkeep_catalog::{Catalog, Name};
use kvkeep_protocol::{
    KeyedHash, KeyedMap, Time,
    probe::{self, Guard},
};

use super::{Evictions, InChain, growing::REVIEW_PERIOD};
use crate::{context::Context, primary::room::reservations::Reservations, ranking::evicted::RecentEvictions};

/// As many as there may be reservations.
const MAX_RETURNING: usize = 1 << 18;

pub(super) struct Gaps {
    /// The blocks that saves are to store, though they have no grant now. Each has its save's deadline.
    returning: KeyedMap<Name, Time>,
    /// The gaps that are known only because a client counted on them. They may have been removed, so nothing is evicted for them.
    counted_on: RecentEvictions,
    /// The objects stored since the policy's last turn began, whose links it may not know.
    unlinked: Vec<Name>,
    /// Those of the turn before.
    unchecked: Vec<Name>,
    /// With its entry in the log.
    last_saved: Option<(u64, Name)>,
    next_review: Time,
}

impl Gaps {
    pub fn new(hash_seed: u64) -> Self {
        Self {
            returning: KeyedHash::map(hash_seed),
            counted_on: RecentEvictions::new(hash_seed),
            unlinked: Vec::new(),
            unchecked: Vec::new(),
            last_saved: None,
            next_review: Time::default(),
        }
    }

    pub fn review(&mut self, now: Time) {
        if now < self.next_review {
            return;
        }
        self.next_review = now + REVIEW_PERIOD;
        self.returning.retain(|_, &mut deadline| now < deadline);
        self.returning.shrink_to(4 * self.returning.len());
    }
}

impl Evictions {
    /// Whether a block is a victim, or was evicted or counted on in vain lately, and no save is about to store it again.
    pub fn is_gap(&self, cx: &Context, reservations: &Reservations, block: Name) -> bool {
        self.is_missed(cx, block) && !self.gaps.returning.contains_key(&block) && reservations.get(block).is_none()
    }

    /// A client saw this block stored. If it is missing now, it is a gap, whenever and however it went.
    pub fn counted_on(&mut self, cx: &Context, reservations: &Reservations, block: Name) {
        let is_missing = cx.catalog.copies(block).next().is_none() && reservations.get(block).is_none();
        if is_missing && !probe::broken(Guard::NoLateSaveBehindGap) {
            self.gaps.counted_on.insert(cx.now, block);
        }
    }

    fn is_missed(&self, cx: &Context, block: Name) -> bool {
        self.is_evicted(cx, block)
            || self.gaps.counted_on.contains(cx.now, block) && cx.catalog.copies(block).next().is_none()
    }

    fn is_evicted(&self, cx: &Context, block: Name) -> bool {
        let mut copies = cx.catalog.copies(block).peekable();
        match copies.peek() {
            Some(_) => copies.all(|slot| self.is_victim(slot)),
            None => cx.ranking.evicted.contains(cx.now, block),
        }
    }

    /// A save waits to store the run that ends with this block.
    pub fn offered(&mut self, cx: &Context, block: Name, deadline: Time) {
        if self.is_missed(cx, block) {
            self.may_return(block, deadline);
        }
    }

    /// The same for a run whose put was given up, since its client usually starts it over.
    pub fn may_return(&mut self, block: Name, deadline: Time) {
        if self.gaps.returning.len() < MAX_RETURNING {
            self.gaps.returning.insert(block, deadline);
        }
    }

    /// The run that ends with this block is not stored, since it follows a [gap](Self::is_gap). So it is one too.
    pub fn widen_gap(&mut self, cx: &mut Context, gap: Name, block: Name) {
        probe::reached("master: a save went on from an evicted block");
        self.gaps.returning.remove(&block);
        if !self.is_evicted(cx, gap) {
            return self.gaps.counted_on.insert_behind(cx.now, gap, block);
        }
        cx.ranking.evicted.insert_behind(cx.now, gap, block);
        self.gaps.unlinked.extend(cx.ranking.early_child(block).map(|key| Name { key, ..block }));
    }

    pub fn saved(&mut self, catalog: &Catalog, run: &InChain) {
        if !self.gaps.returning.is_empty() {
            self.gaps.returning.remove(&run.name);
        }
        // The policy hears of one entry's runs together.
        let entry = catalog.mark().position;
        let previous = self.gaps.last_saved.replace((entry, run.name));
        if run.parent.is_some_and(|key| previous != Some((entry, Name { key, ..run.name }))) {
            self.gaps.unlinked.push(run.name);
        }
    }

    /// Evicts the new objects whose parents were chosen before the policy knew of them. Call before each of its turns.
    pub fn evict_behind_gaps(&mut self, cx: &mut Context, reservations: &Reservations) {
        let catalog = cx.catalog;
        for name in mem::replace(&mut self.gaps.unchecked, mem::take(&mut self.gaps.unlinked)) {
            if let Some(slot) = catalog.copies(name).next()
                && let Some(key) = catalog.parent_of(catalog.record(slot))
                && self.is_gap(cx, reservations, Name { key, ..name })
                && self.is_evicted(cx, Name { key, ..name })
                && !cx.ranking.is_pinned(catalog, slot)
                && !probe::broken(Guard::WholeSubtrees)
            {
                probe::reached("master: an object was stored behind a victim");
                self.evict_subtree(cx, slot);
            }
        }
    }
}
