//! Evicting: from a disk, under a tenant's quota, and at the record limit.
//!
//! A victim stays readable, and its range stays taken, until the entry that drops it has committed.
//! Invariant: a victim counts as being freed once, from when it is chosen until its record goes, for whatever cause.

mod contiguous;
mod growing;
mod limits;

use std::collections::BTreeSet;

use kvkeep_catalog::{Catalog, Cause, Command, CopyName, Move, NamespaceNumber, Record, Removal, Slot, TenantNumber};
use kvkeep_eviction::{Policy, Queue};
use kvkeep_namespace::Namespaces;
use kvkeep_protocol::{
    Time,
    probe::{self, Guard},
};
use rustc_hash::{FxHashMap, FxHashSet};

pub(super) use self::contiguous::Cleared;
use self::growing::Growing;
use crate::{
    context::Context,
    ranking::{Ranking, Scope},
};

/// Pins may hold one part in this many of the disks, or of a quota.
const PINNED_PART: u64 = 4;
const VICTIMS_PER_COMMAND: usize = 1024;

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Amount {
    pub bytes: u64,
    /// Entries of a disk's index.
    pub extents: u64,
}

impl Amount {
    pub const NONE: Self = Self { bytes: 0, extents: 0 };

    fn less(self, record: &Record) -> Self {
        Self {
            bytes: self.bytes.saturating_sub(record.footprint()),
            extents: self.extents.saturating_sub(record.extent_count()),
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Effort {
    /// Passes over the chains that saves are adding to.
    Usual,
    /// Cuts those too, and holds each disk to its own share of pins. For when nothing else will ever make room.
    LastResort,
}

pub(super) struct Evictions {
    victims: FxHashSet<Slot>,
    unproposed: Vec<(NamespaceNumber, CopyName)>,
    freeing: FxHashMap<Scope, Amount>,
    pub growing: Growing,
    accounts: FxHashMap<TenantNumber, limits::Account>,
    /// Tenants that may be near their quota.
    tenants_due: BTreeSet<TenantNumber>,
    next_scan: Time,
}

impl Evictions {
    pub fn new(hash_seed: u64) -> Self {
        Self {
            victims: FxHashSet::default(),
            unproposed: Vec::new(),
            freeing: FxHashMap::default(),
            growing: Growing::new(hash_seed),
            accounts: FxHashMap::default(),
            tenants_due: BTreeSet::new(),
            next_scan: Time::default(),
        }
    }

    /// What the victims whose removal has not committed yet will free.
    pub fn freeing(&self, scope: Scope) -> Amount {
        self.freeing.get(&scope).copied().unwrap_or_default()
    }

    /// Evicts this much, or as much of it as `most` victims hold.
    pub fn evict_up_to(&mut self, cx: &mut Context, scope: Scope, wanted: Amount, most: usize, effort: Effort) {
        let (victims, _) = self.choose(cx, scope, wanted, most, effort);
        victims.into_iter().for_each(|slot| self.evict(cx.catalog, slot));
    }

    /// Evicts this much and returns true, or else evicts nothing.
    pub fn evict_all_of(&mut self, cx: &mut Context, scope: Scope, wanted: Amount, effort: Effort) -> bool {
        let (victims, missing) = self.choose(cx, scope, wanted, usize::MAX, effort);
        match missing {
            Amount::NONE => victims.into_iter().for_each(|slot| self.evict(cx.catalog, slot)),
            _ => victims.into_iter().for_each(|slot| cx.ranking.policy.restore(slot)),
        }
        missing == Amount::NONE
    }

    /// Gives the victims, and what they fall short by.
    fn choose(
        &self,
        cx: &mut Context,
        scope: Scope,
        mut wanted: Amount,
        most: usize,
        effort: Effort,
    ) -> (Vec<Slot>, Amount) {
        let (catalog, Ranking { policy, queues, .. }) = (cx.catalog, &mut *cx.ranking);
        let (queues, mut chosen) = (queues.within(scope), Vec::new());
        if wanted != Amount::NONE {
            policy.limit_pins(cx.now, queues, max_pinned_bytes(catalog, policy, scope, effort));
            let mut victims = self.victims(catalog, policy, queues, effort);
            while wanted != Amount::NONE
                && chosen.len() < most
                && let Some(slot) = victims.next()
            {
                wanted = wanted.less(catalog.record(slot));
                chosen.push(slot);
            }
        }
        (chosen, wanted)
    }

    fn victims<'a>(
        &'a self,
        catalog: &'a Catalog,
        policy: &'a mut Policy,
        queues: &'a [Queue],
        effort: Effort,
    ) -> impl Iterator<Item = Slot> {
        let is_growing = move |end| effort == Effort::Usual && self.growing.at(catalog, end);
        // The policy does not know of those that went with another copy, or for the sake of their place on the disk.
        policy.victims(queues, is_growing).filter(|slot| !self.victims.contains(slot))
    }

    /// An object that would be left with fewer copies than were asked for goes whole, or it would only be copied back.
    fn evict(&mut self, catalog: &Catalog, slot: Slot) {
        let record = catalog.record(slot);
        self.add_victim(catalog, slot);
        if record.terms().copies > 1 {
            let copies = || catalog.copies_in(record.tenant, record.key);
            let survives = |copy: &Slot| {
                !self.victims.contains(copy) && !catalog.namespace(catalog.namespace_of(*copy)).mounted.is_dormant()
            };
            if copies().filter(survives).count() < record.terms().copies.into() {
                copies().for_each(|copy| self.add_victim(catalog, copy));
            }
        }
    }

    fn add_victim(&mut self, catalog: &Catalog, slot: Slot) {
        if self.victims.insert(slot) {
            let (record, home) = (catalog.record(slot), catalog.namespace_of(slot));
            for scope in [Scope::Namespace(home), Scope::Tenant(record.tenant)] {
                let freeing = self.freeing.entry(scope).or_default();
                freeing.bytes += record.footprint();
                freeing.extents += record.extent_count();
            }
            self.unproposed.push((home, CopyName { name: catalog.name_of(slot), copy: record.copy_id() }));
        }
    }

    /// Keeps to the quotas and the record limit, and proposes every victim so far. `reserved` counts the puts under way.
    pub fn flush(&mut self, cx: &mut Context, namespaces: &mut Namespaces, reserved: usize) {
        self.keep_to_limits(cx, reserved);
        if probe::broken(Guard::FreeAfterCommit) {
            let copies =
                self.unproposed.iter().flat_map(|(home, it)| cx.catalog.copies(it.name).map(move |slot| (home, slot)));
            let slots =
                copies.filter(|&(&home, slot)| cx.catalog.namespace_of(slot) == home && self.victims.contains(&slot));
            slots.for_each(|(_, slot)| namespaces.free_too_early(cx.catalog, slot));
        }
        self.unproposed.sort_by_key(|&(number, _)| number);
        for run in self.unproposed.chunk_by(|a, b| a.0 == b.0).flat_map(|run| run.chunks(VICTIMS_PER_COMMAND)) {
            // The disk may have been forgotten since, with these very records.
            let Some(home) = cx.catalog.get_namespace(run[0].0) else { continue };
            let copies = run.iter().map(|&(_, copy)| copy).collect();
            cx.out.propose(&Command::Drop { namespace: home.mounted.id, cause: Cause::Evicted, copies });
        }
        self.unproposed.clear();
    }

    pub fn review(&mut self, cx: &Context) {
        self.growing.review(cx.now);
        self.review_quotas(cx.catalog);
    }

    /// A record has gone, for any cause. Returns whether it was a victim.
    pub fn removed(&mut self, removal: &Removal) -> bool {
        let was_victim = self.victims.remove(&removal.slot);
        if was_victim {
            for scope in [Scope::Namespace(removal.namespace), Scope::Tenant(removal.record.tenant)] {
                self.freeing.entry(scope).and_modify(|freeing| *freeing = freeing.less(&removal.record));
            }
        }
        was_victim
    }

    pub fn moved(&mut self, moves: &[Move]) {
        for &Move { from, to } in moves {
            if self.victims.remove(&from) {
                self.victims.insert(to);
            }
        }
    }

    /// For a primary that steps down, since its evictions may never commit.
    pub fn restore_victims(&mut self, cx: &mut Context) {
        self.victims.drain().for_each(|slot| cx.ranking.policy.restore(slot));
    }
}

fn max_pinned_bytes(catalog: &Catalog, policy: &Policy, scope: Scope, effort: Effort) -> u64 {
    let number = match scope {
        Scope::Tenant(number) => return catalog.tenant(number).quota.unwrap_or(u64::MAX) / PINNED_PART,
        Scope::Namespace(number) => number,
    };
    let disk = &catalog.namespace(number).mounted;
    let share = disk.disk.geometry.data.length / PINNED_PART;
    // A chain lies on few disks, so one of a node's may hold more than its share while they all together do not.
    let is_within_total = || {
        let disks = catalog.namespaces().map(|(_, it)| &it.mounted).filter(|it| it.owner.is_none());
        let mut shares = disks.scan(0, |total, it| {
            *total += it.disk.geometry.data.length / PINNED_PART;
            Some(*total)
        });
        shares.any(|total| total >= policy.all_pinned_bytes())
    };
    if effort == Effort::Usual && disk.owner.is_none() && is_within_total() { u64::MAX } else { share }
}
