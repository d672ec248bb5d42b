//! The chains that saves are adding to.
//!
//! A save's blocks wait for room and commit in any order, so the stored parts of its chain seem to end where they do
//! not. This is only advice to eviction: a missing or stale entry costs hits, and never keeps a put waiting for good.

use std::{collections::HashMap, time::Duration};

use foldhash::fast::FixedState;
use kvkeep_catalog::{Catalog, Name};
use kvkeep_eviction::End;
use kvkeep_protocol::{KeyDigest, Time};

use crate::primary::reservations::Reservation;

/// As many as there may be reservations.
const MAX_ENTRIES: usize = 1 << 18;
/// An entry may outlast its deadline by this much. Looking over them all takes up to a few milliseconds.
const REVIEW_PERIOD: Duration = Duration::from_millis(500);

/// By the key of a block, that of a neighbour which is not stored yet, and their save's deadline.
type Awaited = HashMap<KeyDigest, (KeyDigest, Time), FixedState>;

pub(in crate::primary) struct Growing {
    /// Only of stored blocks, and of those that a request follows on from. An abort leaves its entry here, since the
    /// client usually starts that block over.
    successors: Awaited,
    parents: Awaited,
    /// The last block stored, which is usually the next one's parent.
    newest: Option<KeyDigest>,
    next_review: Time,
}

impl Growing {
    pub(super) fn new(hash_seed: u64) -> Self {
        let empty = HashMap::with_hasher(FixedState::with_seed(hash_seed));
        Self { successors: empty.clone(), parents: empty, newest: None, next_review: Time::default() }
    }

    pub fn expect(&mut self, parent: KeyDigest, successor: KeyDigest, deadline: Time) {
        if self.successors.len() < MAX_ENTRIES {
            self.successors.insert(parent, (successor, deadline));
        }
    }

    pub fn expected_after(&self, parent: KeyDigest) -> Option<KeyDigest> {
        self.successors.get(&parent).map(|&(successor, _)| successor)
    }

    /// A chain's blocks mostly commit together, and then leave no entry here.
    pub fn stored(&mut self, catalog: &Catalog, block: &Reservation) {
        let (name, previous) = (block.name(), self.newest.replace(block.name().key));
        let is_awaited = |&key: &KeyDigest| catalog.holder(Name { key, ..name }).is_none();
        if let Some(next) = block.next.filter(is_awaited) {
            self.expect(name.key, next, block.deadline);
        }
        let Some(parent) = block.save.hint.parent else { return };
        self.successors.remove(&parent);
        if previous != Some(parent) && self.parents.len() < MAX_ENTRIES && is_awaited(&parent) {
            self.parents.insert(name.key, (parent, block.deadline));
        }
    }

    pub(super) fn at(&self, catalog: &Catalog, end: End) -> bool {
        let (End::Head(slot) | End::Tail(slot)) = end;
        let record = catalog.record(slot);
        match end {
            End::Tail(_) => self.successors.contains_key(&record.key),
            End::Head(_) => (self.parents.get(&record.key))
                .is_some_and(|&(parent, _)| catalog.copies_in(record.tenant, parent).next().is_none()),
        }
    }

    pub(super) fn review(&mut self, now: Time) {
        if now < self.next_review {
            return;
        }
        self.next_review = now + REVIEW_PERIOD;
        for awaited in [&mut self.successors, &mut self.parents] {
            awaited.retain(|_, &mut (_, deadline)| now < deadline);
            awaited.shrink_to(4 * awaited.len() + 1024);
        }
    }
}
