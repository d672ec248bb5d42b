//! Moving copies to free room that puts of several copies could not otherwise use.
//!
//! Such a put gives one rack, or one host with no label, only one of its copies. So if one place has more than that part of the free room, the others
//! would evict while it still had some. Their crowded disks give it copies first. That evicts nothing, and holds up no repair.

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
};

use kvkeep_catalog::{Catalog, Mounted, Name, NamespaceNumber, Slot};
use kvkeep_namespace::Namespaces;
use kvkeep_protocol::{NamespaceId, Time};
use rustc_hash::FxHashMap;

use super::{
    CHECKS_PER_FLUSH, Copies, Parts, Queue, RETRY_GAP, Reason,
    found::{Found, disk_of},
};
use crate::{context::Context, recovery::departures::departed};

const CONCURRENT_MOVES: usize = 4;
/// The rest wait for the next audit.
const MAX_CANDIDATES: usize = 1 << 16;
/// A disk is crowded once less than one part in this many is free.
const CROWDED_PART: u64 = 5;

#[derive(Default)]
pub(super) struct Rebalancing {
    /// The disks of the places that may have too much of the room, each with the fewest copies for which that is so.
    roomy: BTreeMap<NamespaceNumber, usize>,
    /// The most that any object which was checked had asked for.
    most_copies: usize,
    candidates: BTreeSet<Name>,
    /// The crowded disks, and the roomy ones, that an audit has been asked for since a copy last moved.
    searched: [BTreeSet<NamespaceId>; 2],
    next_audit: Time,
    rests_until: Time,
}

fn free_bytes(catalog: &Catalog, disk: NamespaceNumber) -> u64 {
    let held = catalog.namespace(disk).usage.bytes - catalog.extras_on(disk).bytes;
    catalog.namespace(disk).mounted.disk.geometry.data.length.saturating_sub(held)
}

fn is_crowded(catalog: &Catalog, disk: NamespaceNumber) -> bool {
    free_bytes(catalog, disk) < catalog.namespace(disk).mounted.disk.geometry.data.length / CROWDED_PART
}

impl Rebalancing {
    /// Says whether an audit should look for copies to move.
    pub fn take_census(&mut self, cx: &Context, namespaces: &Namespaces) -> bool {
        let (now, catalog) = (cx.now, cx.catalog);
        let departed = LazyCell::new(|| departed(catalog, cx.unix_s));
        // Disks that may return count, so that a reboot moves nothing.
        let counts = |disk: &Mounted| {
            disk.owner.is_none() && !disk.draining && !(disk.is_dormant() && departed.contains(&disk.id))
        };
        let nodes = || catalog.namespaces().filter(|(_, it)| counts(&it.mounted));
        let crowded = nodes().filter(|&(number, it)| it.usage.replicated > 0 && is_crowded(catalog, number));
        let crowded = BTreeSet::from_iter(crowded.map(|(_, it)| it.mounted.id));
        self.roomy.clear();
        if crowded.is_empty() {
            return false;
        }
        let mut places = FxHashMap::<_, u64>::default();
        nodes().for_each(|(number, it)| {
            *places.entry(it.mounted.failure_domain()).or_default() += free_bytes(catalog, number)
        });
        let all: u64 = places.values().sum();
        for (number, it) in nodes()
            .filter(|&(number, it)| !is_crowded(catalog, number) && namespaces[number].writable(&it.mounted).is_some())
        {
            let copies = (all / places[&it.mounted.failure_domain()].max(1)) as usize + 1;
            self.roomy.extend((copies <= self.most_copies.max(2) && copies < places.len()).then_some((number, copies)));
        }
        let roomy = BTreeSet::from_iter(self.roomy.keys().map(|&it| catalog.namespace(it).mounted.id));
        let is_news = !crowded.is_subset(&self.searched[0]) || !roomy.is_subset(&self.searched[1]);
        let is_due = is_news && !roomy.is_empty() && self.candidates.is_empty() && now >= self.next_audit;
        if is_due {
            self.searched.iter_mut().zip([crowded, roomy]).for_each(|(searched, disks)| searched.extend(disks));
            self.next_audit = now + RETRY_GAP;
        }
        is_due
    }

    pub fn may_take(&self, catalog: &Catalog, disk: NamespaceNumber, copies: usize) -> bool {
        self.roomy.get(&disk).is_some_and(|&least| least <= copies)
            && catalog.get_namespace(disk).is_some()
            && !is_crowded(catalog, disk)
    }

    /// For an object that has all of its copies.
    pub fn consider(&mut self, catalog: &Catalog, name: Name, found: &Found) {
        self.most_copies = self.most_copies.max(catalog.holder(name).map_or(0, |it| it.copies_asked()));
        if !self.roomy.is_empty() && self.candidates.len() < MAX_CANDIDATES && self.leaving(catalog, found).is_some() {
            self.candidates.insert(name);
        }
    }

    /// A move has failed, or has found no disk.
    pub fn rest(&mut self, now: Time) {
        self.rests_until = now + RETRY_GAP;
    }

    pub fn moved(&mut self) {
        self.searched = Default::default();
    }

    /// The copy that should move. A sole one stays with its prefix.
    fn leaving(&self, catalog: &Catalog, found: &Found) -> Option<Slot> {
        let (slots, copies) = (found.readable.iter().copied(), found.lasting.len());
        let record = catalog.record(*found.readable.first()?);
        let is_settled = copies > 1
            && copies == found.readable.len()
            && copies == record.copies_asked()
            && !catalog.has_unasked_copies(record);
        let has_none = |disk| {
            slots
                .clone()
                .all(|it| disk_of(catalog, it).failure_domain() != catalog.namespace(disk).mounted.failure_domain())
        };
        if !is_settled || !self.roomy.keys().any(|&disk| self.may_take(catalog, disk, copies) && has_none(disk)) {
            return None;
        }
        let crowded =
            slots.filter(|&it| disk_of(catalog, it).owner.is_none() && is_crowded(catalog, catalog.namespace_of(it)));
        crowded.min_by_key(|&it| free_bytes(catalog, catalog.namespace_of(it)))
    }
}

impl Copies {
    pub(super) fn rebalance(&mut self, cx: &mut Context, parts: &mut Parts) {
        for _ in 0..CHECKS_PER_FLUSH.min(self.rebalancing.candidates.len()) {
            if cx.now < self.rebalancing.rests_until || self.jobs.count(Queue::Rebalancing) >= CONCURRENT_MOVES {
                break;
            }
            let Some(name) = self.rebalancing.candidates.pop_first().filter(|&it| !self.is_being_copied(it)) else {
                continue;
            };
            let found = Found::of(cx.catalog, parts.namespaces, name);
            if let Some(slot) = self.rebalancing.leaving(cx.catalog, &found)
                && self.relocate(cx, parts, slot, found, Reason::Rebalance).is_err()
            {
                self.rebalancing.rest(cx.now);
            }
        }
    }
}
