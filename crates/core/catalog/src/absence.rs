//! The records whose copies their disks can't produce.
//!
//! No read error proves that a copy is gone, since the drive may recover. So the record stays and keeps its range, no lookup
//! names it, and a put replaces it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{ExtentGeneration, NamespaceId};

use crate::{Catalog, Change, CopyName, NamespaceNumber, Slot};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Absence {
    /// The drive fails to read it, or its index entry. Its key is unavailable.
    Unreadable,
    /// Only in the data of 6b3d1a5, until the next mount: another file of the disk may hold it.
    Lacking,
}

/// As of each disk's present mount. Snapshots share it until it changes.
#[derive(Clone, Debug, Default)]
pub(crate) struct Absences(pub Arc<BTreeMap<NamespaceId, AbsentCopies>>);

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct AbsentCopies {
    /// By [`Absence`].
    sets: [BTreeSet<ExtentGeneration>; 2],
}

impl Absences {
    fn get(&self, disk: NamespaceId, copy: ExtentGeneration) -> Option<Absence> {
        let sets = &self.0.get(&disk)?.sets;
        [Absence::Unreadable, Absence::Lacking].into_iter().find(|&absence| sets[absence as usize].contains(&copy))
    }

    pub fn set(&mut self, disk: NamespaceId, copy: ExtentGeneration, absence: Option<Absence>) {
        if self.get(disk, copy) == absence {
            return;
        }
        let sets = &mut Arc::make_mut(&mut self.0).entry(disk).or_default().sets;
        sets.iter_mut().for_each(|set| _ = set.remove(&copy));
        if let Some(absence) = absence {
            sets[absence as usize].insert(copy);
        } else if sets.iter().all(BTreeSet::is_empty) {
            self.clear(disk);
        }
    }

    pub fn clear(&mut self, disk: NamespaceId) {
        if self.0.contains_key(&disk) {
            Arc::make_mut(&mut self.0).remove(&disk);
        }
    }
}

impl Catalog {
    /// Every lookup, on any master, must ask this before it names a record.
    #[inline]
    pub fn absence(&self, slot: Slot) -> Option<Absence> {
        if self.absences.0.is_empty() {
            return None;
        }
        self.absences.get(self.namespace(self.namespace_of(slot)).mounted.id, self.record(slot).generation)
    }

    pub fn count_absent(&self, disk: NamespaceId, absence: Absence) -> u64 {
        self.absences.0.get(&disk).map_or(0, |copies| copies.sets[absence as usize].len() as u64)
    }

    /// The disk's copies that are absent in this way.
    pub fn absent(&self, disk: NamespaceId, absence: Absence) -> impl Iterator<Item = ExtentGeneration> {
        self.absences.0.get(&disk).into_iter().flat_map(move |copies| &copies.sets[absence as usize]).copied()
    }

    /// The record of this copy, if the disk still has one.
    pub fn find_copy(&self, home: NamespaceNumber, named: CopyName) -> Option<Slot> {
        let is_named = |&slot: &Slot| self.namespace_of(slot) == home && self.record(slot).copy_id() == named.copy;
        self.copies(named.name).find(is_named)
    }

    pub(crate) fn set_absence(
        &mut self,
        home: NamespaceNumber,
        named: CopyName,
        absence: Option<Absence>,
        changes: &mut Vec<Change>,
    ) {
        let Some(slot) = self.find_copy(home, named) else { return };
        let absence = if self.record(slot).has_no_room() { Some(Absence::Lacking) } else { absence };
        if self.absence(slot) != absence {
            self.absences.set(self.namespace(home).mounted.id, named.copy.generation, absence);
            changes.push(Change::AbsenceSet(named.name));
        }
    }
}
