//! The copies of pinned objects beyond those that were asked for. The latest to come count as such.
//!
//! No record says which came first, so that is a guess for copies that were there before the pin or the snapshot. It may so differ
//! between masters, and no command depends on it.

use std::collections::BTreeMap;

use kvkeep_protocol::{Few, KeyDigest};
use rustc_hash::FxHashMap;

use super::Pinned;
use crate::{Catalog, NamespaceNumber, Record, Slot, TenantNumber};

#[derive(Debug, Default)]
pub(super) struct Extra {
    by_object: BTreeMap<(TenantNumber, KeyDigest), Vec<ExtraCopy>>,
    by_disk: FxHashMap<NamespaceNumber, Pinned>,
    replicated_by_disk: FxHashMap<NamespaceNumber, Pinned>,
    guessed: Pinned,
}

#[derive(Clone, Copy, Debug)]
struct ExtraCopy {
    disk: NamespaceNumber,
    holds: Pinned,
    is_replicated: bool,
    is_guess: bool,
}

impl Extra {
    fn count(&mut self, copies: &[ExtraCopy], step: fn(u64, u64) -> u64) {
        for copy in copies {
            self.by_disk.entry(copy.disk).or_default().count(copy.holds, step);
            if copy.is_replicated {
                self.replicated_by_disk.entry(copy.disk).or_default().count(copy.holds, step);
            }
            self.guessed.count(if copy.is_guess { copy.holds } else { Pinned::default() }, step);
        }
    }
}

impl Catalog {
    /// The part of what is pinned on this disk that extras and stand-ins hold.
    pub fn pinned_extra_on(&self, disk: NamespaceNumber) -> Pinned {
        self.pins.extra.by_disk.get(&disk).copied().unwrap_or_default()
    }

    /// The same, of only the objects that asked for several copies.
    pub fn pinned_stand_ins_on(&self, disk: NamespaceNumber) -> Pinned {
        self.pins.extra.replicated_by_disk.get(&disk).copied().unwrap_or_default()
    }

    /// How much of that may be counted on the wrong disks, over all of them.
    pub fn pinned_extra_by_guess(&self) -> Pinned {
        self.pins.extra.guessed
    }

    /// Whether this copy of a pinned object is an extra or a stand-in.
    pub fn is_pinned_extra(&self, slot: Slot) -> bool {
        self.as_extra(slot).is_some()
    }

    fn as_extra(&self, slot: Slot) -> Option<ExtraCopy> {
        let known = self.pins.extra.by_object.get(&(self.record(slot).tenant, self.record(slot).key))?;
        known.iter().copied().find(|copy| copy.disk == self.namespace_of(slot))
    }

    /// One object's copies, with any extra ones last. Failing better knowledge, those are the lent ones.
    pub fn asked_first(&self, copies: impl Iterator<Item = Slot>) -> Few<Slot> {
        let (mut copies, is_lent) = (Few::from_iter(copies), |disk| self.namespace(disk).mounted.owner.is_some());
        copies.sort_by_key(|&slot| (self.as_extra(slot).is_some(), is_lent(self.namespace_of(slot))));
        copies
    }

    /// Call when the object of this record has lost a copy, or has gained or lost its pin.
    pub(crate) fn count_pinned_extra(&mut self, record: &Record) {
        self.choose_extra(record, None);
    }

    /// Call first when an object has gained this copy.
    pub(crate) fn count_new_copy(&mut self, slot: Slot) {
        self.choose_extra(&{ *self.record(slot) }, Some(slot));
    }

    fn choose_extra(&mut self, record: &Record, new: Option<Slot>) {
        let pinned = self.copies_in(record.tenant, record.key).filter(|&slot| self.record(slot).is_pinned());
        let mut copies = self.asked_first(pinned);
        copies.sort_by_key(|&slot| (self.as_extra(slot).is_some(), Some(slot) == new));
        let chosen = Vec::from_iter(copies.into_iter().skip(record.copies_asked()).map(|slot| ExtraCopy {
            disk: self.namespace_of(slot),
            holds: Pinned::of(self.record(slot)),
            is_replicated: record.copies_asked() > 1,
            is_guess: self.as_extra(slot).map_or(Some(slot) != new, |known| known.is_guess),
        }));
        let (extra, object) = (&mut self.pins.extra, (record.tenant, record.key));
        let earlier = extra.by_object.remove(&object).unwrap_or_default();
        extra.count(&earlier, |sum, less| sum - less);
        extra.count(&chosen, |sum, more| sum + more);
        extra.by_object.extend((!chosen.is_empty()).then_some((object, chosen)));
    }
}
