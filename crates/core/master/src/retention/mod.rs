//! Keeps the eviction policy in step with the catalog, on every master, with one queue for each tenant on each disk.
//!
//! The policy is a third of a put's cost, and nothing in it bears on safety. So what happens is written down as notes,
//! and a large batch of them goes with the policy to another thread while the master carries on. New puts and
//! evictions wait for it to come back, and nothing else does.

mod gossip;
mod growing;
mod keeper;
mod notes;
mod pace;
mod ranks;

use std::{
    mem,
    sync::mpsc::{Receiver, sync_channel},
};

use kvkeep_catalog::{
    Catalog, Cause, Change, Command, Gone, MAX_NAMESPACES, Move, Name, NamespaceNumber, Slot, Standing, TenantNumber,
};
use kvkeep_eviction::{self as eviction, Hint, Policy, Queue, Rank};
use kvkeep_protocol::{KeyDigest, TenantId, Time};
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use self::{
    keeper::Keeper,
    notes::{Note, Notes, Queues},
    pace::Pace,
};
pub(crate) use self::{
    notes::{Use, Uses},
    ranks::Ranks,
};
use crate::Aside;

/// A save's blocks commit within milliseconds of each other, so few wait for their parent at once.
const MAX_EARLY: usize = 16_384;
/// With this many batches' worth of notes waiting, the master waits for the other thread.
const BATCHES_BEHIND: usize = 32;
/// While notes come fast the other thread stays awake, so a batch this many times smaller is worth passing on.
const SMALLER_WHEN_FAST: usize = 8;

/// Whose space is wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Scope {
    Namespace(NamespaceNumber),
    Tenant(TenantNumber),
}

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
    queues: FxHashMap<(NamespaceNumber, Option<TenantNumber>), Queue>,
    queues_of: FxHashMap<Scope, Queues>,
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
            queues: FxHashMap::default(),
            queues_of: FxHashMap::default(),
            early: FxHashMap::default(),
            newest: None,
        }
    }

    /// Whether there are enough notes, or they come fast enough, to be worth another thread.
    pub fn is_busy(&self) -> bool {
        self.pace.is_fast || self.notes.weight() >= self.aside.least_notes
    }

    /// Whether the policy can be asked without waiting for it.
    pub fn is_at_hand(&mut self) -> bool {
        if self.keeper.is_none() && (self.aside.is_done)() {
            self.recall();
        }
        self.keeper.is_some()
    }

    /// Keeps the policy here for the next flush, if it comes back in this one. Otherwise a stream of lookups could have
    /// it away at every look.
    pub fn await_policy(&mut self) {
        self.is_awaited = true;
    }

    /// Gets the notes seen to, here if they are few. While earlier ones are being seen to, it lets some gather.
    pub fn pass_on(&mut self, now: Time) {
        let Aside { least_notes, .. } = self.aside;
        self.pace.review(now, least_notes);
        let is_awaited = mem::take(&mut self.is_awaited);
        if !self.is_at_hand() && self.notes.weight() < BATCHES_BEHIND * least_notes {
            return;
        }
        if is_awaited {
            self.recall();
        } else if !self.is_busy() {
            self.settled(now);
        } else if self.notes.weight() >= least_notes.div_ceil(SMALLER_WHEN_FAST) {
            self.send_aside(now);
        }
    }

    fn send_aside(&mut self, now: Time) {
        self.give_notes();
        let (mut keeper, (back, returning)) = (self.keeper.take().expect("it was just recalled"), sync_channel(1));
        self.returning = Some(returning);
        (self.aside.run)(Box::new(move || {
            keeper.work(now);
            // A master that has replaced its state no longer waits.
            let _ = back.send(keeper);
        }));
    }

    fn recall(&mut self) -> &mut Keeper {
        let returning = &mut self.returning;
        let keeper = self.keeper.get_or_insert_with(|| {
            returning.take().and_then(|returning| returning.recv().ok()).expect("the policy's thread has failed")
        });
        keeper.gossip.take_news(&mut self.news);
        if keeper.ranks.as_ref().is_some_and(Ranks::is_whole) {
            self.whole_ranks = keeper.ranks.take();
        }
        keeper
    }

    fn give_notes(&mut self) {
        self.recall();
        self.unnoticed.clear();
        self.pace.count(self.notes.weight());
        mem::swap(&mut self.notes, &mut self.keeper.as_mut().expect("it was just recalled").notes);
    }

    /// The policy, with every note seen to.
    pub fn settled(&mut self, now: Time) -> &mut Policy {
        if self.notes.weight() > 0 {
            self.give_notes();
            self.recall().work(now);
        }
        &mut self.recall().policy
    }

    /// The policy. Under load it is a batch of notes behind, which costs at most a misjudged block.
    pub fn policy(&mut self, now: Time) -> &mut Policy {
        if self.is_busy() && !self.notes.has_moves { &mut self.recall().policy } else { self.settled(now) }
    }

    pub fn begin_ranks(&mut self, ranks: Ranks) {
        self.recall().ranks = Some(ranks);
    }

    /// Gives the ranks if they are whole, and otherwise has more gathered.
    pub fn gather_ranks(&mut self, lots: usize) -> Option<Ranks> {
        if self.is_at_hand() {
            self.recall();
        }
        if self.whole_ranks.is_none() {
            self.notes.push(Note::Ranks(lots));
        }
        self.whole_ranks.take()
    }

    pub fn take_news(&mut self) -> impl Iterator<Item = Command> {
        self.news.drain(..)
    }

    fn queue(&mut self, catalog: &Catalog, slot: Slot) -> Queue {
        let (namespace, tenant) = (catalog.namespace_of(slot), catalog.record(slot).tenant);
        if let Some(&queue) = self.queues.get(&(namespace, Some(tenant))) {
            return queue;
        }
        let next = Queue(self.queues.len() as u32);
        // Once the policy's queues are nearly used up, new pairs share their disk's overflow queue.
        let tenant = (next.0 < Queue::LIMIT - MAX_NAMESPACES as u32).then_some(tenant);
        *self.queues.entry((namespace, tenant)).or_insert_with(|| {
            for scope in tenant.map(Scope::Tenant).into_iter().chain([Scope::Namespace(namespace)]) {
                self.queues_of.entry(scope).or_default().push(next);
            }
            next
        })
    }

    pub fn load(&mut self, now: Time, catalog: &Catalog, slot: Slot, rank: u32) {
        let queue = self.queue(catalog, slot);
        let keeper = self.keeper.as_mut().expect("a snapshot is loaded before anything is noted");
        keeper.policy.load(now, ranked(slot), queue, catalog.record(slot).footprint(), Rank(rank));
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
        let (queue, record) = (self.queue(catalog, slot), catalog.record(slot));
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

    fn queues_among(&self, namespaces: &[NamespaceNumber]) -> Queues {
        let queues = namespaces.iter().filter_map(|&number| self.queues_of.get(&Scope::Namespace(number)));
        let mut queues: Queues = queues.flatten().copied().collect();
        queues.sort_unstable();
        queues.dedup();
        queues
    }

    /// Has this many victims chosen ahead, from these namespaces as if they were one.
    pub fn stock(&mut self, namespaces: &[NamespaceNumber], count: usize) {
        self.notes.want(self.queues_among(namespaces), count);
    }

    /// Up to `count` victims that are chosen already.
    pub fn pop_stocked(&mut self, now: Time, namespaces: &[NamespaceNumber], count: usize) -> Victims {
        let (queues, mut popped) = (self.queues_among(namespaces), Vec::with_capacity(count));
        self.policy(now).pop_doomed(&queues, count, &mut popped);
        popped.into_iter().map(|victim| Slot(victim.0)).filter(|slot| !self.unnoticed.contains(slot)).collect()
    }

    /// Takes back the last few that [`Self::pop_stocked`] has just given.
    pub fn restock(&mut self, unused: &[Slot]) {
        let policy = &mut self.recall().policy;
        unused.iter().rev().for_each(|&slot| policy.push_doomed(ranked(slot)));
    }

    /// Up to `count`, from these namespaces as if they were one.
    pub fn pop_victims_among(&mut self, now: Time, namespaces: &[NamespaceNumber], count: usize) -> Victims {
        let queues = self.queues_among(namespaces);
        std::iter::from_fn(|| self.pop_from(now, &queues, false)).take(count).collect()
    }

    /// With `sparing`, passes over chains that a save is adding to, until [`Self::stop_sparing`].
    pub fn pop_victim(&mut self, now: Time, scope: Scope, sparing: bool) -> Option<Slot> {
        let queues = self.queues_of.get(&scope)?.clone();
        self.pop_from(now, &queues, sparing)
    }

    fn pop_from(&mut self, now: Time, queues: &[Queue], sparing: bool) -> Option<Slot> {
        self.policy(now);
        let Keeper { policy, growing, .. } = &mut **self.keeper.as_mut()?;
        let victims = std::iter::from_fn(|| policy.pop_victim_sparing(now, queues, |it| sparing && growing.has(it)));
        victims.map(|victim| Slot(victim.0)).find(|slot| !self.unnoticed.contains(slot))
    }

    pub fn stop_sparing(&mut self) {
        self.keeper.iter_mut().for_each(|keeper| keeper.policy.stop_sparing());
    }
}

pub(crate) type Victims = SmallVec<[Slot; 64]>;
