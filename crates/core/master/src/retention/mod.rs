//! Keeps the eviction policy in step with the catalog, on every master.
//!
//! The policy is a third of a put's cost, and nothing in it bears on safety. So what happens is written down as notes,
//! and a large batch of them goes with the policy to another thread while the master carries on. New puts and
//! evictions wait for it to come back, and nothing else does.

mod aside;
mod gossip;
mod growing;
mod keeper;
mod notes;
mod pace;
mod queues;
mod ranks;
mod victims;

use std::sync::mpsc::Receiver;

use kvkeep_catalog::{Catalog, Cause, Change, Command, Gone, Move, Name, Slot, Standing, TenantNumber};
use kvkeep_eviction::{self as eviction, Hint, Rank};
use kvkeep_protocol::{KeyDigest, TenantId, Time};
use rustc_hash::{FxHashMap, FxHashSet};

use self::{
    keeper::Keeper,
    notes::{Note, Notes},
    pace::Pace,
    queues::QueueNumbers,
};
pub(crate) use self::{
    notes::{Use, Uses},
    queues::Scope,
    ranks::Ranks,
};
use crate::Aside;

/// A save's blocks commit within milliseconds of each other, so few wait for their parent at once.
const MAX_EARLY: usize = 16_384;

pub(crate) struct Retention {
    /// `None` while it is on the other thread.
    keeper: Option<Box<Keeper>>,
    returning: Option<Receiver<Box<Keeper>>>,
    /// A put found the policy away in this flush.
    is_awaited: bool,
    aside: Aside,
    pace: Pace,
    notes: Notes,
    /// Slots whose removal is among the notes, and which the policy may still take for live.
    unnoticed: FxHashSet<Slot>,
    /// Uses that should go into the log.
    news: Vec<Command>,
    whole_ranks: Option<Ranks>,
    queues: QueueNumbers,
    /// Blocks that committed before their parent, by the parent's key.
    early: FxHashMap<KeyDigest, KeyDigest>,
    /// The last block saved, which is usually the next one's parent.
    newest: Option<(TenantNumber, KeyDigest, eviction::Slot)>,
}

/// The policy's name for a slot.
pub(crate) fn ranked(slot: Slot) -> eviction::Slot {
    eviction::Slot(slot.0)
}

impl Retention {
    pub fn new(seed: u64, aside: Aside) -> Self {
        Self {
            keeper: Some(Box::new(Keeper::new(seed))),
            returning: None,
            is_awaited: false,
            aside,
            pace: Pace::default(),
            notes: Notes::default(),
            unnoticed: FxHashSet::default(),
            news: Vec::new(),
            whole_ranks: None,
            queues: QueueNumbers::default(),
            early: FxHashMap::default(),
            newest: None,
        }
    }

    pub fn take_news(&mut self) -> impl Iterator<Item = Command> {
        self.news.drain(..)
    }

    pub fn load(&mut self, catalog: &Catalog, slot: Slot, rank: u32) {
        let queue = self.queues.of(catalog, slot);
        let keeper = self.keeper.as_mut().expect("a snapshot is loaded before anything is noted");
        keeper.policy.load(ranked(slot), queue, catalog.record(slot).footprint(), Rank(rank));
    }

    pub fn observe(&mut self, now: Time, catalog: &Catalog, change: &Change) {
        match *change {
            Change::Inserted { slot, standing } => self.inserted(catalog, slot, standing),
            Change::Removed(ref gone) => self.removed(gone),
            // The last primary's victims were not this policy's.
            Change::Promoted { .. } => _ = self.settled(now),
            _ => {}
        }
    }

    fn inserted(&mut self, catalog: &Catalog, slot: Slot, standing: Option<Standing>) {
        let (queue, record) = (self.queues.of(catalog, slot), catalog.record(slot));
        let other = |key| catalog.copies_in(record.tenant, key).find(|&other| other != slot).map(ranked);
        let (key, bytes, slot) = (record.key, record.footprint(), ranked(slot));
        let Some(Standing { rank, parent: follows }) = standing else {
            return self.notes.push(Note::Copied { slot, queue, bytes, key, original: other(key) });
        };
        let newest =
            |key| self.newest.filter(|it| (it.0, it.1) == (record.tenant, key) && key != record.key).map(|it| it.2);
        let hint = Hint { key, rank: Rank(rank), parent: follows.and_then(|key| newest(key).or_else(|| other(key))) };
        self.newest = Some((record.tenant, key, slot));
        self.notes.push(Note::Saved { slot, queue, bytes, hint, follows });
        if !self.early.is_empty()
            && let Some(child) = self.early.remove(&key).and_then(other)
        {
            self.notes.push(Note::Adopted { parent: slot, child });
        }
        if let Some(missing) = follows.filter(|_| hint.parent.is_none()) {
            if self.early.len() >= MAX_EARLY {
                self.early.clear();
            }
            self.early.insert(missing, key);
        }
    }

    fn removed(&mut self, gone: &Gone) {
        self.newest = None;
        let evicted = (gone.cause == Cause::Evicted).then_some(gone.record.key);
        // An object in several copies may have been evicted for the sake of another copy.
        if evicted.is_none() || gone.record.terms().copies > 1 {
            self.unnoticed.insert(gone.slot);
        }
        self.notes.push(Note::Removed { slot: ranked(gone.slot), heir: gone.heir.map(ranked), evicted });
    }

    pub fn moved(&mut self, moves: &[Move]) {
        (self.notes.has_moves, self.newest) = (true, None);
        self.notes.push(Note::Moved(moves.iter().map(|it| (ranked(it.from), ranked(it.to))).collect()));
    }

    /// The primary has seen a use of this chain.
    pub fn told(&mut self, catalog: &Catalog, tenant: TenantId, chain: &[KeyDigest], pin: bool) {
        let slots: Vec<_> = chain.iter().flat_map(|&key| catalog.copies(Name { tenant, key })).collect();
        let list = vec![Use { tenant: None, keys: 0..0, slots: 0..slots.len(), pin }];
        self.used(Uses { list, keys: Vec::new(), slots });
    }

    pub fn used(&mut self, uses: Uses) {
        if !uses.list.is_empty() {
            self.notes.push(Note::Used(uses));
        }
    }

    pub fn missed(&mut self) {
        self.notes.push(Note::Missed);
    }

    pub fn declined(&mut self, key: KeyDigest, rank: Rank) {
        self.notes.push(Note::Declined(Hint { key, rank, parent: None }));
    }

    /// A save is about to store the block after this one, whose copies may not be stored yet either.
    pub fn expect_successor(&mut self, parent: KeyDigest, copies: &[Slot], deadline: Time) {
        if copies.is_empty() {
            self.notes.push(Note::Awaited { key: parent, deadline });
        }
        copies.iter().for_each(|&slot| self.notes.push(Note::Growing { slot: ranked(slot), deadline }));
    }
}
