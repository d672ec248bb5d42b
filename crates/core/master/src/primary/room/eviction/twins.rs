//! Twins: the two copies of an object that lie in a disk file and in a copy of that file, while both run.
//!
//! Either file may be the one that is retired, so neither twin is dropped as surplus. But one of them goes before any object is
//! evicted, unless the object is pinned.

use std::collections::BTreeSet;

use kvkeep_catalog::{Catalog, Name, NamespaceNumber, Removal, Slot};
use kvkeep_protocol::probe::{self, Guard};

use super::{Amount, Evictions, surplus::LEAST_NAME};
use crate::context::Context;

/// Each with whether its disk is lent, so that the nodes' come first.
pub(super) type Twins = BTreeSet<(bool, NamespaceNumber, Name)>;

/// Whether one disk's file is a copy of the other's, with this object in it.
pub(in crate::primary) fn was_copied_with_its_file(catalog: &Catalog, slot: Slot, other: Slot) -> bool {
    catalog.record(slot).is_adopted()
        && catalog.record(slot).generation == catalog.record(other).generation
        && catalog.extents(slot).eq(catalog.extents(other))
}

fn twin_of(catalog: &Catalog, slot: Slot) -> Option<Slot> {
    let is_twin = |&it: &_| was_copied_with_its_file(catalog, slot, it) || was_copied_with_its_file(catalog, it, slot);
    catalog.copies(catalog.name_of(slot)).filter(|&it| it != slot).find(is_twin)
}

/// While one file is away, the other's copy is a stand-in like any other.
fn may_go(catalog: &Catalog, slot: Slot) -> bool {
    !catalog.record(slot).is_pinned()
        && twin_of(catalog, slot).is_some_and(|twin| catalog.is_in_service(slot) && catalog.is_in_service(twin))
}

fn is_lent(catalog: &Catalog, disk: NamespaceNumber) -> bool {
    catalog.namespace(disk).mounted.owner.is_some()
}

impl Evictions {
    /// Call when a disk of the object has opened, or its pin has ended.
    pub fn list_twins(&mut self, catalog: &Catalog, name: Name) {
        if catalog.unasked_records() == 0 || probe::broken(Guard::TwinsGoFirst) {
            return;
        }
        let homes = catalog.copies(name).filter(|&slot| may_go(catalog, slot)).map(|slot| catalog.namespace_of(slot));
        self.twins.extend(homes.map(|home| (is_lent(catalog, home), home, name)));
    }

    pub(super) fn has_twins_on_nodes(&self) -> bool {
        self.twins.first().is_some_and(|&(is_lent, ..)| !is_lent)
    }

    pub(super) fn unlist_twin(&mut self, catalog: &Catalog, Removal { namespace, record, .. }: &Removal) {
        if !self.twins.is_empty() {
            let name = Name { tenant: catalog.tenant(record.tenant).id, key: record.key };
            let left = catalog.copies(name).filter(|&slot| twin_of(catalog, slot).is_none());
            for home in left.map(|slot| catalog.namespace_of(slot)).chain([*namespace]) {
                [false, true].into_iter().for_each(|is_lent| _ = self.twins.remove(&(is_lent, home, name)));
            }
        }
    }

    /// Drops the disk's twins until they free this much. Gives what is still missing.
    pub(super) fn drop_twins(&mut self, cx: &mut Context, disk: NamespaceNumber, mut missing: Amount) -> Amount {
        let least = (is_lent(cx.catalog, disk), disk, LEAST_NAME);
        while missing != Amount::NONE
            && let Some(&listed) = self.twins.range(least..).next().filter(|it| it.1 == disk)
        {
            missing = missing.less(self.drop_twin(cx, listed, |slot| slot));
        }
        missing
    }

    /// Drops one on any disk, or only on a node's. It is the original's, since that file is the likelier to be retired.
    /// Gives what that frees, or `None` if no twin is listed.
    pub(super) fn drop_any_twin(&mut self, cx: &mut Context, nodes_only: bool) -> Option<Amount> {
        let (catalog, &listed) = (cx.catalog, self.twins.first().filter(|it| !(nodes_only && it.0))?);
        let original = |slot| twin_of(catalog, slot).filter(|_| catalog.record(slot).is_adopted()).unwrap_or(slot);
        Some(self.drop_twin(cx, listed, original))
    }

    /// One that can't go now is listed again once the disks have changed.
    fn drop_twin(
        &mut self,
        cx: &mut Context,
        listed @ (_, home, name): (bool, NamespaceNumber, Name),
        choose: impl FnOnce(Slot) -> Slot,
    ) -> Amount {
        let catalog = cx.catalog;
        self.twins.remove(&listed);
        let slot = catalog.copies(name).find(|&slot| catalog.namespace_of(slot) == home).map(choose);
        let Some(slot) = slot.filter(|&slot| may_go(catalog, slot)) else { return Amount::NONE };
        if !self.surplus.is_hidden(catalog.namespace_of(slot)) && self.drop_surplus(cx, slot, |_| true) {
            return Amount::of(catalog.record(slot));
        }
        self.surplus.try_again_later(name);
        Amount::NONE
    }
}
