//! Putting back on record the copies that a returning file holds under other generations than the records name.
//!
//! Objects are moved and repaired, so an older or a displaced file may hold a key's present object in a range that no record
//! has, or that a copy which this file lacks has. That one gives up its range. If it is its object's last record it stays, with no
//! room, so that the file which has the copy can bring it back in the same way.
//!
//! Invariants: only the object that a key still holds is reinstated, so nothing removed comes back. A record with no room is
//! always absent, and no copy is made or served from it.

use kvkeep_protocol::{Extent, ExtentGeneration, TenantId, mount::HeldCopy};

use crate::{Absence, Catalog, Cause, Change, CopyName, Name, NamespaceNumber, Record, Slot, command::well_formed};

impl Catalog {
    /// Whether the disk's file holds a key's present object in this copy, which would be as good as its records. Lacking
    /// copies may still have its range.
    pub fn is_worth_reinstating(&self, home: NamespaceNumber, held: &HeldCopy) -> bool {
        let (name, mounted) = (Name { tenant: held.tenant, key: held.identity.key }, &self.namespace(home).mounted);
        let Some(record) = self.live_holder(name).filter(|record| record.identity() == held.identity) else {
            return false;
        };
        let footprint = held.extents.iter().map(|extent| extent.length).fold(0, u64::saturating_add);
        let agrees = |slot| {
            let other = self.record(slot);
            (other.has_no_room() || other.footprint() == footprint)
                && self.shares_doubts(slot, held.generation, mounted.owner)
        };
        well_formed(held.identity.size, &held.extents)
            && lie_apart_within(&held.extents, mounted.disk.geometry.data)
            && mounted.owner.is_none_or(|owner| owner == held.tenant)
            && held.generation.epoch() <= self.epoch()
            && held.generation >= self.tenant(record.tenant).purged_below
            && !mounted.forgetting
            && self.copies(name).all(agrees)
    }

    /// Whether every doubt that bears on this record would bear as much on a copy of this generation, on this owner's disk.
    fn shares_doubts(&self, slot: Slot, generation: ExtentGeneration, disk_owner: Option<TenantId>) -> bool {
        let own = self.namespace(self.namespace_of(slot)).mounted.owner;
        self.calls_since(slot).all(|call| call.is_about(generation) && call.covers(disk_owner) >= call.covers(own))
            && (!self.is_early(slot) || disk_owner == own && self.is_early_on(own, generation))
    }

    pub(crate) fn reinstate(&mut self, home: NamespaceNumber, held: &HeldCopy, changes: &mut Vec<Change>) {
        let name = Name { tenant: held.tenant, key: held.identity.key };
        let gives_way = |&slot: &Slot| self.namespace_of(slot) == home || self.record(slot).has_no_room();
        let earlier = Vec::from_iter(self.copies(name).filter(gives_way));
        let is_present = |&slot: &Slot| self.namespace_of(slot) == home && self.absence(slot) != Some(Absence::Lacking);
        if self.is_worth_reinstating(home, held)
            && !earlier.iter().any(is_present)
            && !held.extents.iter().any(|&extent| self.namespace(home).occupied.overlaps(extent))
        {
            let record = self.holder(name).expect("it is worth reinstating").with_reinstated(true);
            self.replace(home, record, held.generation, &held.extents, &earlier, changes);
        }
    }

    pub(crate) fn yield_room(&mut self, home: NamespaceNumber, named: CopyName, changes: &mut Vec<Change>) {
        let is_lacking = |&slot: &Slot| self.absence(slot) == Some(Absence::Lacking);
        let Some(slot) = self.find_copy(home, named).filter(is_lacking) else { return };
        let (record, mounted) = (*self.record(slot), &self.namespace(home).mounted);
        let (id, cause) = (mounted.id, Cause::Lost(mounted.mount));
        let heir = self.copies(named.name).find(|&other| other != slot && self.is_live(other));
        if heir.is_some() {
            self.remove(slot, cause, heir, changes);
        } else {
            self.replace(home, record, record.generation, &[], &[slot], changes);
            self.absences.set(id, record.generation, Some(Absence::Lacking));
        }
    }

    fn replace(
        &mut self,
        home: NamespaceNumber,
        mut record: Record,
        generation: ExtentGeneration,
        extents: &[Extent],
        earlier: &[Slot],
        changes: &mut Vec<Change>,
    ) {
        record.generation = generation;
        let slot = self.occupy(home, record, extents);
        changes.push(Change::Inserted { slot, hint: None });
        earlier.iter().for_each(|&earlier| self.remove(earlier, Cause::Surplus, Some(slot), changes));
        self.count_extra(&{ *self.record(slot) });
    }
}

pub(crate) fn lie_apart_within(extents: &[Extent], bounds: Extent) -> bool {
    let is_apart = |at: usize| !extents[..at].iter().any(|earlier| earlier.overlaps(extents[at]));
    (0..extents.len()).all(|at| extents[at].fits(bounds) && is_apart(at))
}
