//! The copies of pinned objects beyond those that were asked for. The newest count as such.

use std::collections::BTreeMap;

use kvkeep_protocol::{Few, KeyDigest};
use rustc_hash::FxHashMap;

use super::Pinned;
use crate::{Catalog, NamespaceNumber, Record, Slot, TenantNumber};

#[derive(Debug, Default)]
pub(super) struct Extra {
    by_object: BTreeMap<(TenantNumber, KeyDigest), Vec<(NamespaceNumber, Pinned)>>,
    by_disk: FxHashMap<NamespaceNumber, Pinned>,
}

impl Catalog {
    /// The part of what is pinned on this disk that spares and stand-ins hold.
    pub fn pinned_extra_on(&self, disk: NamespaceNumber) -> Pinned {
        self.pins.extra.by_disk.get(&disk).copied().unwrap_or_default()
    }

    /// One object's copies, with any extra ones last.
    pub fn oldest_first(&self, copies: impl Iterator<Item = Slot>) -> Few<Slot> {
        let mut copies = Few::from_iter(copies);
        copies.sort_unstable_by_key(|&slot| (self.record(slot).generation, self.namespace_of(slot)));
        copies
    }

    /// Call when the object of this record has gained or lost an extra copy, or its pin.
    pub(crate) fn count_pinned_extra(&mut self, record: &Record) {
        let pinned = self.copies_in(record.tenant, record.key).filter(|&slot| self.record(slot).is_pinned());
        let new = self.oldest_first(pinned).into_iter().skip(record.copies_asked());
        let new = Vec::from_iter(new.map(|slot| (self.namespace_of(slot), Pinned::of(self.record(slot)))));
        let (Extra { by_object, by_disk }, object) = (&mut self.pins.extra, (record.tenant, record.key));
        for (disk, copy) in by_object.remove(&object).unwrap_or_default() {
            by_disk.entry(disk).or_default().count(copy, |sum, less| sum - less);
        }
        new.iter().for_each(|&(disk, copy)| by_disk.entry(disk).or_default().count(copy, |sum, more| sum + more));
        by_object.extend((!new.is_empty()).then_some((object, new)));
    }
}
