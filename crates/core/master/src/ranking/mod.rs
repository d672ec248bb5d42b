//! Keeps the eviction policy in step with the catalog, on every master. Nothing here bears on safety.

mod queues;
mod read_log;

use std::{collections::HashMap, mem};

use foldhash::fast::FixedState;
use kvkeep_catalog::{
    Catalog, Cause, Change, Command, Move, Name, NamespaceNumber, PolicyHint, Record, Removal, Slot, TenantNumber,
};
use kvkeep_eviction::{Hint, Policy, Rank, Used};
use kvkeep_protocol::{KeyDigest, TenantId, Time};

pub(crate) use self::queues::Scope;
use self::{queues::Queues, read_log::ReadLog};

/// A save's blocks commit within milliseconds of each other, so few wait for their parent at once.
const MAX_EARLY: usize = 16_384;
/// An object that is read often enough to be hot is likely to be among the first so many.
const MAX_COUNTED: usize = 65_536;

pub(crate) struct Ranking {
    pub policy: Policy,
    pub queues: Queues,
    /// Blocks that committed before their parent, by the parent's key.
    early: HashMap<KeyDigest, KeyDigest, FixedState>,
    /// The last block saved, which is usually the next one's parent.
    newest: Option<(TenantNumber, KeyDigest, Slot)>,
    read_log: ReadLog,
    /// The bytes read along with each popular object, since they were last taken.
    demand: HashMap<Name, u64, FixedState>,
}

impl Ranking {
    pub fn new(seed: u64) -> Self {
        Self {
            policy: Policy::new(seed),
            queues: Queues::default(),
            early: HashMap::with_hasher(FixedState::with_seed(seed)),
            newest: None,
            read_log: ReadLog::default(),
            demand: HashMap::with_hasher(FixedState::with_seed(seed)),
        }
    }

    /// For a record of a snapshot.
    pub fn load(&mut self, home: NamespaceNumber, (slot, record): (Slot, &Record), rank: u32) {
        self.policy.load(slot, self.queues.of(home, record.tenant), record.footprint(), Rank(rank));
    }

    /// What a snapshot stores for this slot.
    pub fn rank(&self, slot: Slot) -> u32 {
        self.policy.rank(slot).0
    }

    pub fn observe(&mut self, now: Time, catalog: &Catalog, change: &Change) {
        match *change {
            Change::Inserted { slot, hint: Some(hint) } => self.saved(now, catalog, slot, hint),
            Change::Inserted { slot, hint: None } => self.copied(catalog, slot),
            Change::Removed(ref removal) => self.removed(removal),
            _ => {}
        }
    }

    /// The first copies of a chain's blocks are linked to each other, and so are the second.
    fn saved(&mut self, now: Time, catalog: &Catalog, slot: Slot, PolicyHint { rank, parent: follows }: PolicyHint) {
        let record = catalog.record(slot);
        let queue = self.queues.of(catalog.namespace_of(slot), record.tenant);
        let copies = |key| catalog.copies_in(record.tenant, key);
        let is_replicated = record.terms().copies > 1;
        let nth = is_replicated.then(|| copies(record.key).position(|copy| copy == slot)).flatten().unwrap_or(0);
        let parent = follows.and_then(|parent| match self.newest {
            Some((tenant, key, slot)) if (tenant, key) == (record.tenant, parent) && !is_replicated => Some(slot),
            _ => copies(parent).nth(nth),
        });
        let hint = Hint { key: record.key, rank: Rank(rank), parent };
        match nth {
            0 => self.policy.insert(now, slot, queue, record.footprint(), &hint),
            _ => self.policy.insert_copy(slot, queue, record.footprint(), &hint),
        }
        self.newest = Some((record.tenant, record.key, slot));
        if !self.early.is_empty()
            && let Some(child) = self.early.remove(&record.key).and_then(|child| copies(child).nth(nth))
        {
            self.policy.adopt(slot, child);
        }
        if let Some(missing) = follows.filter(|_| parent.is_none()) {
            if self.early.len() >= MAX_EARLY {
                self.early.clear();
            }
            self.early.insert(missing, record.key);
        }
    }

    fn copied(&mut self, catalog: &Catalog, slot: Slot) {
        let record = catalog.record(slot);
        let original = catalog.copies_in(record.tenant, record.key).find(|&other| other != slot);
        self.load(catalog.namespace_of(slot), (slot, record), original.map_or(0, |original| self.rank(original)));
    }

    fn removed(&mut self, removal: &Removal) {
        self.newest = None;
        if let Some(heir) = removal.heir {
            self.policy.hand_over(removal.slot, heir);
        }
        match removal.cause {
            Cause::Evicted => self.policy.evicted(removal.slot, &removal.record.key),
            _ => self.policy.remove(removal.slot, &removal.record.key),
        }
    }

    pub fn moved(&mut self, moves: &[Move]) {
        self.newest = None;
        moves.iter().for_each(|it| self.policy.rename(it.from, it.to));
    }

    /// A client has used these copies of a chain's leading blocks, head first. A lone key is a chain of one, and a chain
    /// that missed at its head has none.
    pub fn used(&mut self, now: Time, tenant: TenantId, chain: &[Used], pin: bool) {
        self.touch(now, chain, pin);
        self.read_log.consider(now, &self.policy, tenant, chain, pin);
        let popular = &chain[..chain.iter().take_while(|copy| self.policy.is_popular(copy.slot)).count()];
        let popular = popular.chunk_by(|a, b| a.key == b.key).map(|copies| (copies[0].key, u64::from(copies[0].size)));
        // Neighbours in a chain lie on one disk, so each is as hot as the run that it is in.
        let run = popular.clone().map(|(_, size)| size).sum::<u64>().min(kvkeep_space::RUN_BYTES);
        popular.for_each(|(key, size)| self.add_demand(Name { tenant, key }, run.max(size)));
    }

    pub fn add_demand(&mut self, name: Name, bytes: u64) {
        if self.demand.len() < MAX_COUNTED || self.demand.contains_key(&name) {
            let demand = self.demand.entry(name).or_default();
            *demand = demand.saturating_add(bytes);
        }
    }

    /// Reads ahead for [`Self::told`].
    pub fn prefetch_told(&self, catalog: &Catalog, commands: &[Command]) {
        let uses = commands.iter().filter_map(|command| match command {
            &Command::Used { tenant, ref chain, .. } => Some(chain.iter().map(move |&key| Name { tenant, key })),
            _ => None,
        });
        self.policy.prefetch(catalog.find_all(uses.flatten()).all().iter().copied());
    }

    /// On a standby, for a [`Command::Used`].
    pub fn told(&mut self, now: Time, catalog: &Catalog, tenant: TenantId, chain: &[KeyDigest], pin: bool) {
        let copies = chain.iter().flat_map(|&key| catalog.copies(Name { tenant, key }));
        self.touch(now, &Vec::from_iter(copies.map(|slot| Used::of(catalog, slot))), pin);
    }

    fn touch(&mut self, now: Time, chain: &[Used], pin: bool) {
        self.policy.touch_chain(now, chain);
        chain.iter().filter(|_| pin).for_each(|copy| self.policy.pin(copy.slot));
    }

    /// The uses that should go into the log, for the standbys.
    pub fn take_news(&mut self) -> Vec<Command> {
        mem::take(&mut self.read_log.unlogged)
    }

    /// Gives the demand so far, and starts again with room kept for the `watched` objects.
    pub fn take_demand(&mut self, watched: impl Iterator<Item = Name>) -> HashMap<Name, u64, FixedState> {
        let mut fresh = HashMap::with_hasher(self.demand.hasher().clone());
        fresh.extend(watched.map(|name| (name, 0)));
        mem::replace(&mut self.demand, fresh)
    }
}
