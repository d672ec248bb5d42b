//! The records of [departed](crate::recovery::departures) disks can't be read, but count toward quotas and the record limit. So they
//! are the first to go there, unless they are pinned.
//!
//! A copy that its object still lacks a stand-in for stays. It holds the place in those limits that the repair will need.

use std::collections::BTreeSet;

use kvkeep_catalog::{Catalog, CopyName, NamespaceNumber, Record, Slot, TenantNumber};
use rustc_hash::FxHashMap;

use super::{Amount, Evictions};
use crate::{context::Context, ranking::Scope, recovery::departures::departed};

/// One scan of a disk finds this many at most.
const RECORDS_PER_SCAN: usize = 1 << 14;

#[derive(Default)]
pub(super) struct Departed {
    /// Those that hold records, as of the last review.
    disks: BTreeSet<NamespaceNumber>,
    searches: FxHashMap<Sought, Search>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Sought {
    Any,
    Of(TenantNumber),
    /// Only those that have their stand-ins.
    Extra,
}

struct Search {
    /// The disks that may hold more of what is sought.
    disks: Vec<NamespaceNumber>,
    found: Vec<(NamespaceNumber, CopyName)>,
}

impl Departed {
    pub(super) fn review(&mut self, cx: &Context) {
        let catalog = cx.catalog;
        let mut disks = BTreeSet::new();
        if catalog.namespaces().any(|(_, it)| it.mounted.is_dormant() && it.usage.records > 0) {
            let numbers = departed(catalog, cx.unix_s).into_iter().filter_map(|id| catalog.namespace_number(id));
            disks.extend(numbers.filter(|&number| catalog.namespace(number).usage.records > 0));
        }
        if !disks.is_subset(&self.disks) {
            self.searches.clear();
        }
        self.disks = disks;
    }

    /// A copy may have become one that can go, so the disks that had none are searched again.
    pub(super) fn search_again(&mut self) {
        self.searches.clear();
    }

    /// If the new record is a stand-in, the copy that it stands in for may go from now on.
    pub(super) fn inserted(&mut self, catalog: &Catalog, record: &Record) {
        let Some(search) = self.searches.get_mut(&Sought::Extra).filter(|_| catalog.has_unasked_copies(record)) else {
            return;
        };
        for slot in catalog.copies_in(record.tenant, record.key) {
            let copy = CopyName { name: catalog.name_of(slot), copy: catalog.record(slot).copy_id() };
            search.found.extend(self.disks.get(&catalog.namespace_of(slot)).map(|&home| (home, copy)));
        }
        if search.found.len() > 2 * RECORDS_PER_SCAN {
            self.searches.remove(&Sought::Extra);
        }
    }

    fn next(&mut self, catalog: &Catalog, sought: Sought, is_victim: impl Fn(Slot) -> bool) -> Option<Slot> {
        if self.disks.is_empty() || sought == Sought::Extra && catalog.unasked_records() == 0 {
            return None;
        }
        let has_departed =
            |home| self.disks.contains(&home) && catalog.get_namespace(home).is_some_and(|it| it.mounted.is_dormant());
        let can_go = |slot| {
            let record = catalog.record(slot);
            let is_extra = || catalog.has_unasked_copies(record) && catalog.is_surplus(slot, |other| !is_victim(other));
            let is_gone = |other| is_victim(other) || has_departed(catalog.namespace_of(other));
            let needs_no_repair =
                || record.copies_asked() == 1 || catalog.copies_in(record.tenant, record.key).all(is_gone);
            !is_victim(slot) && !record.is_pinned() && (sought != Sought::Extra && needs_no_repair() || is_extra())
        };
        let tenant = if let Sought::Of(number) = sought { Some(number) } else { None };
        let search = self.searches.entry(sought).or_insert_with(|| {
            // Those that left last are the likeliest to return.
            let mut disks = Vec::from_iter(self.disks.iter().copied());
            disks.sort_by_key(|&it| {
                std::cmp::Reverse(catalog.get_namespace(it).map(|it| it.mounted.dormant_since_unix_s))
            });
            Search { disks, found: Vec::new() }
        });
        loop {
            while let Some((home, copy)) = search.found.pop() {
                if let Some(slot) = catalog.find_copy(home, copy).filter(|&slot| has_departed(home) && can_go(slot)) {
                    return Some(slot);
                }
            }
            let &home = search.disks.last()?;
            let is_anothers = |(owner, it)| owner != catalog.tenant(it).id;
            if has_departed(home) && !catalog.namespace(home).mounted.owner.zip(tenant).is_some_and(is_anothers) {
                let frozen = catalog.freeze(home);
                let records =
                    frozen.records().filter(|(slot, it)| tenant.is_none_or(|own| own == it.tenant) && can_go(*slot));
                search.found.extend(records.take(RECORDS_PER_SCAN).map(|(_, record)| (home, frozen.name_of(record))));
            }
            if search.found.is_empty() {
                search.disks.pop();
            }
        }
    }
}

impl Evictions {
    /// Evicts one copy on a departed disk, with its object unless it is an extra one. Gives what that frees.
    pub(super) fn evict_departed(&mut self, cx: &mut Context, sought: Sought) -> Option<Amount> {
        let catalog = cx.catalog;
        let slot = self.departed.next(catalog, sought, |slot| self.victims.contains(&slot))?;
        let record = catalog.record(slot);
        let (scope, mut copies) = (Scope::Tenant(record.tenant), catalog.copies_in(record.tenant, record.key));
        let before = self.freeing(scope);
        if copies.all(|it| self.is_victim(it) || self.departed.disks.contains(&catalog.namespace_of(it))) {
            self.evict_subtree(cx, slot);
        } else {
            self.add_victim(catalog, slot);
        }
        self.is_victim(slot).then(|| self.freeing(scope).less(before))
    }

    /// The same, until this many bytes of the tenant's are being freed. Gives what is still missing.
    pub(super) fn evict_departed_bytes(
        &mut self,
        cx: &mut Context,
        tenant: TenantNumber,
        mut missing: Amount,
    ) -> Amount {
        while missing != Amount::NONE
            && let Some(freed) = self.evict_departed(cx, Sought::Of(tenant))
        {
            missing = missing.less(freed);
        }
        missing
    }
}
