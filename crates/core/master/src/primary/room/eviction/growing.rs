//! The chains that saves are adding to.
//!
//! A save's blocks wait for room and commit in any order, so the stored parts of its chain seem to end where they do
//! not. This is only advice to eviction: a missing or stale entry costs hits, and never keeps a put waiting for good.

use std::time::Duration;

use kvkeep_catalog::{Catalog, Name};
use kvkeep_eviction::End;
use kvkeep_protocol::{KeyDigest, KeyedHash, KeyedMap, ObjectId, Time};

use crate::context::Context;

/// As many as there may be reservations.
const MAX_ENTRIES: usize = 1 << 18;
/// A block that yet more saves go on from is seldom without one.
const MAX_RIVALS: usize = 8;
/// An entry may outlast its deadline by this much. Looking over them all takes up to a few milliseconds.
pub(super) const REVIEW_PERIOD: Duration = Duration::from_millis(500);

/// A run of a save under way, and its neighbours there.
pub(in crate::primary) struct InChain {
    /// Of its last block.
    pub name: Name,
    pub first: KeyDigest,
    pub parent: Option<KeyDigest>,
    pub next: Option<KeyDigest>,
    pub deadline: Time,
}

#[derive(Clone, Copy)]
struct Successor {
    key: KeyDigest,
    /// Of its save.
    deadline: Time,
    /// Its put was aborted, so it gives way to any other save.
    is_given_up: bool,
}

pub(in crate::primary) struct Growing {
    /// By the key of a block, the next one, which is not stored yet.
    ///
    /// Only of stored blocks, aborted ones, and those that a request follows on from. An abort leaves its entry here, since the
    /// client usually starts that block over.
    successors: KeyedMap<KeyDigest, Successor>,
    /// Likewise, those of earlier saves that go on from the same block. Any of them may end last.
    rivals: KeyedMap<KeyDigest, Vec<Successor>>,
    /// The hidden or evicted objects that saves are to replace, and so count as not stored, each until a deadline.
    leaving: KeyedMap<ObjectId, Time>,
    /// The last block stored, which is usually the next one's parent.
    newest: Option<KeyDigest>,
    next_review: Time,
}

impl Growing {
    pub(super) fn new(hash_seed: u64) -> Self {
        let (successors, leaving) = (KeyedHash::map(hash_seed), KeyedHash::map(hash_seed));
        Self { successors, rivals: KeyedHash::map(hash_seed), leaving, newest: None, next_review: Time::default() }
    }

    pub fn expect(&mut self, cx: &mut Context, parent: Name, successor: KeyDigest, deadline: Time) {
        if self.successors.len() < MAX_ENTRIES {
            let earlier =
                self.successors.insert(parent.key, Successor { key: successor, deadline, is_given_up: false });
            if let Some(earlier) = earlier.filter(|it| it.key != successor && !it.is_given_up) {
                let rivals = self.rivals.entry(parent.key).or_default();
                rivals.retain(|it| it.key != successor && it.key != earlier.key);
                rivals.extend((rivals.len() < MAX_RIVALS).then_some(earlier));
            }
            self.tell_policy(cx, parent);
        }
    }

    fn tell_policy(&self, cx: &mut Context, parent: Name) {
        let awaited =
            self.successors.get(&parent.key).into_iter().chain(self.rivals.get(&parent.key).into_iter().flatten());
        let latest = awaited.map(|it| it.deadline).max();
        cx.catalog.copies(parent).for_each(|slot| match latest {
            Some(deadline) => cx.ranking.growing(End::Tail(slot), deadline),
            None => cx.ranking.grown(End::Tail(slot)),
        });
    }

    /// A block that starts over is asked for without those after it.
    pub fn abandoned(&mut self, block: &InChain) {
        if let Some(parent) = block.parent {
            self.successors.get_mut(&parent).into_iter().for_each(|it| it.is_given_up |= it.key == block.first);
            self.rivals.get_mut(&parent).into_iter().for_each(|all| all.retain(|it| it.key != block.first));
        }
        if let Some(next) = block.next.filter(|_| self.successors.len() < MAX_ENTRIES) {
            self.successors
                .insert(block.name.key, Successor { key: next, deadline: block.deadline, is_given_up: true });
        }
    }

    /// This block is no longer expected after its parent.
    pub fn end(&mut self, cx: &mut Context, parent: Name, block: KeyDigest) {
        let was_rival =
            self.rivals.get_mut(&parent.key).is_some_and(|all| all.extract_if(.., |it| it.key == block).count() > 0);
        let was_latest =
            self.expected_after(parent.key) == Some(block) && self.successors.remove(&parent.key).is_some();
        if was_rival || was_latest {
            self.tell_policy(cx, parent);
        }
    }

    pub fn expected_after(&self, parent: KeyDigest) -> Option<KeyDigest> {
        self.successors.get(&parent).map(|it| it.key)
    }

    /// A chain's blocks mostly commit together, and then leave no entry here.
    pub fn stored(&mut self, cx: &mut Context, block: &InChain) {
        let (previous, parent) = (self.newest.replace(block.name.key), block.parent);
        self.expect_next(cx, block);
        let Some(parent) = parent.map(|key| Name { key, ..block.name }) else { return };
        self.end(cx, parent, block.first);
        if previous != Some(parent.key) && self.is_awaited(cx.catalog, parent) {
            cx.ranking.awaits_parent(cx.catalog, block.name, parent.key, block.deadline);
        }
    }

    /// A save has found this block stored already, which is as if it had just stored it.
    pub(super) fn found(&mut self, cx: &mut Context, block: &InChain) {
        let awaited = block.parent.filter(|&key| self.is_awaited(cx.catalog, Name { key, ..block.name }));
        if let Some(parent) = awaited {
            cx.ranking.awaits_parent(cx.catalog, block.name, parent, block.deadline);
        }
        cx.ranking.offered_again(cx.catalog, block.name, block.parent.filter(|_| awaited.is_none()));
        self.expect_next(cx, block);
    }

    pub(super) fn will_replace(&mut self, object: ObjectId, deadline: Time) {
        if self.leaving.len() < MAX_ENTRIES {
            self.leaving.insert(object, deadline);
        }
    }

    fn expect_next(&mut self, cx: &mut Context, &InChain { name, next, deadline, .. }: &InChain) {
        let next = next
            .map(|next| (next, deadline))
            .or_else(|| self.successors.get(&name.key).map(|it| (it.key, it.deadline)));
        if let Some((next, deadline)) = next.filter(|&(key, _)| self.is_awaited(cx.catalog, Name { key, ..name })) {
            self.expect(cx, name, next, deadline);
        }
    }

    fn is_awaited(&self, catalog: &Catalog, name: Name) -> bool {
        catalog.holder(name).is_none_or(|record| self.leaving.contains_key(&record.object))
    }

    pub(super) fn review(&mut self, now: Time) {
        if now >= self.next_review {
            self.next_review = now + REVIEW_PERIOD;
            self.successors.retain(|_, it| now < it.deadline);
            self.successors.shrink_to(4 * self.successors.len() + 1024);
            self.rivals.values_mut().for_each(|all| all.retain(|it| now < it.deadline));
            self.rivals.retain(|_, all| !all.is_empty());
            self.rivals.shrink_to(4 * self.rivals.len());
            self.leaving.retain(|_, &mut deadline| now < deadline);
            self.leaving.shrink_to(4 * self.leaving.len());
        }
    }
}
