//! The records of [departed](crate::departures) disks can't be read, but count toward quotas and the record limit. So they
//! are the first to go there, unless they are pinned.

use std::collections::BTreeSet;

use kvkeep_catalog::{Catalog, CopyName, NamespaceNumber, Slot};
use rustc_hash::FxHashMap;

use super::{Amount, Evictions};
use crate::{context::Context, departures::departed, ranking::Scope};

/// One scan of a disk finds this many at most.
const RECORDS_PER_SCAN: usize = 1 << 14;

#[derive(Default)]
pub(super) struct Departed {
    /// Those that hold records, as of the last review.
    disks: BTreeSet<NamespaceNumber>,
    searches: FxHashMap<Scope, Search>,
}

struct Search {
    /// The disks that may hold more of the scope's records. The last is the one that `found` lies on.
    disks: Vec<NamespaceNumber>,
    found: Vec<CopyName>,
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

    fn next(&mut self, catalog: &Catalog, scope: Scope, can_go: impl Fn(Slot) -> bool) -> Option<Slot> {
        if self.disks.is_empty() {
            return None;
        }
        let tenant = if let Scope::Tenant(number) = scope { Some(number) } else { None };
        let search = self.searches.entry(scope).or_insert_with(|| {
            // Those that left last are the likeliest to return.
            let mut disks = Vec::from_iter(self.disks.iter().copied());
            disks.sort_by_key(|&it| {
                std::cmp::Reverse(catalog.get_namespace(it).map(|it| it.mounted.dormant_since_unix_s))
            });
            Search { disks, found: Vec::new() }
        });
        loop {
            let &home = search.disks.last()?;
            let may_hold_some = catalog.get_namespace(home).is_some_and(|disk| {
                let is_anothers =
                    disk.mounted.owner.zip(tenant).is_some_and(|(owner, it)| owner != catalog.tenant(it).id);
                disk.mounted.is_dormant() && !is_anothers
            });
            if may_hold_some && search.found.is_empty() {
                let frozen = catalog.freeze(home);
                let records =
                    frozen.records().filter(|(slot, it)| tenant.is_none_or(|own| own == it.tenant) && can_go(*slot));
                search.found.extend(records.take(RECORDS_PER_SCAN).map(|(_, record)| frozen.name_of(record)));
            }
            match search.found.pop().filter(|_| may_hold_some) {
                Some(copy) => match catalog.find_copy(home, copy) {
                    Some(slot) if can_go(slot) => return Some(slot),
                    _ => {}
                },
                None => {
                    search.disks.pop();
                    search.found.clear();
                }
            }
        }
    }
}

impl Evictions {
    /// Evicts one copy on a departed disk from a tenant or from the cluster, and gives what that frees.
    pub(super) fn evict_departed(&mut self, catalog: &Catalog, scope: Scope) -> Option<Amount> {
        let can_go = |slot| !self.victims.contains(&slot) && !catalog.record(slot).is_pinned();
        let slot = self.departed.next(catalog, scope, can_go)?;
        self.add_victim(catalog, slot);
        Some(Amount::of(catalog.record(slot)))
    }

    /// The same, until this many bytes of the tenant's are being freed. Gives what is still missing.
    pub(super) fn evict_departed_bytes(&mut self, catalog: &Catalog, scope: Scope, mut missing: Amount) -> Amount {
        while missing != Amount::NONE
            && let Some(freed) = self.evict_departed(catalog, scope)
        {
            missing = missing.less(freed);
        }
        missing
    }
}
