//! Adoption: a copy that a file holds, and that has no record, gets one.
//!
//! Invariant: only the object that a key still holds is adopted, so nothing removed comes back.

use kvkeep_protocol::{Extent, ExtentGeneration, mount::HeldCopy};

use crate::{Absence, Catalog, Cause, Change, Name, NamespaceNumber, Record, Slot, command::well_formed};

impl Catalog {
    pub fn name_of_held(&self, held: &HeldCopy) -> Name {
        self.name_of_object(Name { tenant: held.tenant, key: held.identity.key }, held.identity.object)
    }

    /// Whether the disk's file holds a key's present object in this copy, which would be as good as its records.
    pub fn may_adopt(&self, home: NamespaceNumber, held: &HeldCopy) -> bool {
        let (name, mounted) = (self.name_of_held(held), &self.namespace(home).mounted);
        let is_held = |record: &&Record| self.blocks_of(record).identity(0) == held.identity;
        let Some(record) = self.live_holder(name).filter(is_held) else {
            return false;
        };
        let footprint = held.extents.iter().map(|extent| extent.length).fold(0, u64::saturating_add);
        let agrees = |slot| {
            let other = self.record(slot);
            (other.has_no_room() || other.footprint() == footprint)
                && self.calls_since(slot).all(|call| call.is_about(held.generation))
                && !self.old_release_refused_adoption(slot, held.generation, mounted.owner)
        };
        well_formed(record.shape(), &held.extents)
            && lie_apart_within(&held.extents, mounted.disk.geometry.data)
            && mounted.owner.is_none_or(|owner| owner == held.tenant)
            && held.generation.epoch() <= self.epoch()
            && !self.is_purged(held.tenant, record.object, held.generation)
            && !mounted.forgetting
            && self.copies(name).all(agrees)
    }

    pub(crate) fn adopt(&mut self, home: NamespaceNumber, held: &HeldCopy, changes: &mut Vec<Change>) {
        let name = self.name_of_held(held);
        // Only in the data of 6b3d1a5 does any record give way.
        let gives_way = |&slot: &Slot| self.namespace_of(slot) == home || self.record(slot).has_no_room();
        let earlier = Vec::from_iter(self.copies(name).filter(gives_way));
        let is_present = |&slot: &Slot| self.namespace_of(slot) == home && self.absence(slot) != Some(Absence::Lacking);
        if self.may_adopt(home, held)
            && !earlier.iter().any(is_present)
            && !held.extents.iter().any(|&extent| self.namespace(home).occupied.overlaps(extent))
        {
            let record = self.holder(name).expect("it may be adopted").with_adopted(true);
            self.replace(home, record, held.generation, &held.extents, &earlier, changes);
        }
    }

    /// Records a copy in place of `earlier` ones.
    pub(crate) fn replace(
        &mut self,
        home: NamespaceNumber,
        record: Record,
        generation: ExtentGeneration,
        extents: &[Extent],
        earlier: &[Slot],
        changes: &mut Vec<Change>,
    ) {
        let slot = self.occupy(home, record.copied_to(generation, self.last_seam()), extents);
        changes.push(Change::Inserted { slot, hint: None });
        earlier.iter().for_each(|&earlier| self.remove(earlier, Cause::Surplus, Some(slot), changes));
        self.count_new_copy(slot);
        self.count_unasked(&{ *self.record(slot) });
    }
}

pub(crate) fn lie_apart_within(extents: &[Extent], bounds: Extent) -> bool {
    let is_apart = |at: usize| !extents[..at].iter().any(|earlier| earlier.overlaps(extents[at]));
    (0..extents.len()).all(|at| extents[at].fits(bounds) && is_apart(at))
}
