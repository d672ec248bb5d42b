//! Evicting: from a disk, under a tenant's quota, and at the record limit.
//!
//! Eviction ahead of need is ordered from the policy, which answers a turn later. Only a put that finds no room asks the
//! policy directly, and so has to wait until that is at hand.
//!
//! A victim stays readable, and its range stays taken, until the entry that drops it has committed.
//! Invariant: a victim counts as being freed once, from when it is chosen until its record goes, for whatever cause.

mod contiguous;
mod growing;
mod limits;

use std::collections::BTreeSet;

use kvkeep_catalog::{Catalog, Cause, Command, CopyName, Mounted, Move, NamespaceNumber, Removal, Slot, TenantNumber};
use kvkeep_namespace::Namespaces;
use kvkeep_protocol::{
    Few, Time,
    probe::{self, Guard},
};
use rustc_hash::{FxHashMap, FxHashSet};

pub(super) use self::contiguous::Cleared;
use self::growing::Growing;
pub(super) use crate::ranking::{Amount, Effort};
use crate::{
    context::Context,
    ranking::{Advice, Goal, Order, PinLimit, Scope},
};

/// Pins may hold one part in this many of the disks, or of a quota.
const PINNED_PART: u64 = 4;
const VICTIMS_PER_COMMAND: usize = 1024;

pub(super) struct Evictions {
    victims: FxHashSet<Slot>,
    unproposed: Vec<(NamespaceNumber, CopyName)>,
    freeing: FxHashMap<Scope, Amount>,
    pub growing: Growing,
    accounts: FxHashMap<TenantNumber, limits::Account>,
    /// Tenants that may be near their quota.
    tenants_due: BTreeSet<TenantNumber>,
    /// For the record limit, in this round. Asking the policy again at once would only keep both threads spinning.
    found_no_victim: bool,
    next_scan: Time,
    /// What the pins on all of the nodes' disks may hold together, as of the last review.
    nodes_pin_bytes: Option<u64>,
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
            found_no_victim: false,
            next_scan: Time::default(),
            nodes_pin_bytes: None,
        }
    }

    /// What the victims whose removal has not committed yet will free.
    pub fn freeing(&self, scope: Scope) -> Amount {
        self.freeing.get(&scope).copied().unwrap_or_default()
    }

    /// Orders this much to be evicted, or as much of it as `most_victims` hold. Call it only between the policy's turns,
    /// since [`Self::freeing`] does not count what has been ordered.
    pub fn evict_up_to(&mut self, cx: &mut Context, scope: Scope, wanted: Amount, most_victims: usize, effort: Effort) {
        if wanted != Amount::NONE {
            let pins = self.pin_limit(cx.catalog, scope, effort);
            cx.ranking.order(Order {
                scopes: Few::from_elem(scope, 1),
                goal: Goal::Room(wanted),
                most_victims,
                effort,
                pins,
            });
        }
    }

    /// Evicts as many of the policy's victims as each order needs. `reserved` counts the puts under way.
    pub fn take_advice(&mut self, cx: &mut Context, advice: Advice, reserved: usize) {
        cx.catalog.prefetch_records(advice.victims.iter().flatten().copied());
        // One order's victims count for the others too, as a disk's do for their tenant.
        let freeing_before = Vec::from_iter(advice.orders.iter().map(|(order, _)| self.freeing(order.scopes[0])));
        let mut for_limit =
            advice.orders.iter().filter(|(order, _)| matches!(order.goal, Goal::RecordLimit)).peekable();
        self.found_no_victim |= for_limit.peek().is_some() && for_limit.all(|&(_, count)| count == 0);
        let mut rest = &advice.victims[..];
        for ((order, count), before) in advice.orders.iter().zip(freeing_before) {
            let mut victims = rest.split_off(..*count).expect("each order has its victims").iter().flatten();
            let is_short = |this: &Self| match order.goal {
                Goal::Room(wanted) => before.plus(wanted).less(this.freeing(order.scopes[0])) != Amount::NONE,
                Goal::RecordLimit => this.records_over_limit(cx, reserved) > 0,
            };
            while is_short(self)
                && let Some(&slot) = victims.next()
            {
                self.evict(cx.catalog, slot);
            }
            victims.rev().filter(|slot| !self.victims.contains(slot)).for_each(|&slot| cx.ranking.put_back(slot));
            if let Scope::Tenant(tenant) = order.scopes[0]
                && *count == order.most_victims
            {
                self.tenants_due.insert(tenant);
            }
        }
    }

    /// Evicts this much and returns true, or else evicts nothing, as it does unless the policy is at hand.
    pub fn evict_all_of(&mut self, cx: &mut Context, scope: Scope, wanted: Amount, effort: Effort) -> bool {
        if wanted == Amount::NONE {
            return true;
        }
        let pins = self.pin_limit(cx.catalog, scope, effort);
        let Some(ranker) = cx.ranking.at_hand(cx.now) else { return false };
        ranker.limit_pins(cx.now, scope, pins);
        // The policy does not know of those that went with another copy, or for the sake of their place on the disk.
        let mut victims = ranker.victims(scope, effort).filter(|slot| !self.victims.contains(slot));
        let (mut chosen, mut missing) = (Vec::new(), wanted);
        while missing != Amount::NONE
            && let Some(slot) = victims.next()
        {
            missing = missing.less(Amount::of(cx.catalog.record(slot)));
            chosen.push(slot);
        }
        drop(victims);
        match missing {
            Amount::NONE => chosen.into_iter().for_each(|slot| self.evict(cx.catalog, slot)),
            _ => chosen.into_iter().for_each(|slot| cx.ranking.restore(slot)),
        }
        missing == Amount::NONE
    }

    fn pin_limit(&mut self, catalog: &Catalog, scope: Scope, effort: Effort) -> PinLimit {
        let disk = match scope {
            Scope::Namespace(number) | Scope::TenantOn(number, _) => &catalog.namespace(number).mounted,
            Scope::Tenant(number) => {
                return PinLimit {
                    bytes: catalog.tenant(number).quota.unwrap_or(u64::MAX) / PINNED_PART,
                    cluster_bytes: 0,
                };
            }
        };
        let share = |disk: &Mounted| disk.disk.geometry.data.length / PINNED_PART;
        let nodes_disks = catalog.namespaces().map(|(_, it)| &it.mounted).filter(|it| it.owner.is_none());
        // A chain lies on few disks, so one of a node's may hold more than its share while they all together do not.
        let cluster_bytes = match (effort, disk.owner) {
            (Effort::Usual, None) => *self.nodes_pin_bytes.get_or_insert_with(|| nodes_disks.map(share).sum()),
            _ => 0,
        };
        PinLimit { bytes: share(disk), cluster_bytes }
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
                *freeing = freeing.plus(Amount::of(record));
            }
            self.unproposed.push((home, CopyName { name: catalog.name_of(slot), copy: record.copy_id() }));
        }
    }

    /// Proposes every victim so far.
    pub fn propose(&mut self, cx: &mut Context, namespaces: &mut Namespaces) {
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
        self.nodes_pin_bytes = None;
        self.found_no_victim = false;
        self.growing.review(cx.now);
        self.review_quotas(cx.catalog);
    }

    /// A record has gone, for any cause. Returns whether it was a victim.
    pub fn removed(&mut self, removal: &Removal) -> bool {
        let was_victim = self.victims.remove(&removal.slot);
        if was_victim {
            for scope in [Scope::Namespace(removal.namespace), Scope::Tenant(removal.record.tenant)] {
                self.freeing.entry(scope).and_modify(|freeing| *freeing = freeing.less(Amount::of(&removal.record)));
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
        self.victims.drain().for_each(|slot| cx.ranking.restore(slot));
    }
}
