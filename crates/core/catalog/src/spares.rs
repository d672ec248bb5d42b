//! Which of an object's extra copies are spares. No command depends on that. It tells each primary which copy to drop first,
//! and which one a prefix should not follow.
//!
//! Invariant: a spare has a record, and its object has more copies than were asked for.

use std::{collections::BTreeSet, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{Few, Level, NamespaceId, ObjectId};

use crate::{Catalog, Change, Name, Record, Slot};

/// Snapshots share it until it changes.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Spares(Arc<BTreeSet<(Name, NamespaceId)>>);

impl Spares {
    /// The first version of snapshots that has them.
    pub const VERSION: u8 = 11;

    fn disks(&self, name: Name) -> impl Iterator<Item = NamespaceId> {
        self.0.range((name, NamespaceId::default())..).take_while(move |it| it.0 == name).map(|it| it.1)
    }

    fn set(&mut self, name: Name, disk: NamespaceId, is_spare: bool) {
        let all = Arc::make_mut(&mut self.0);
        _ = if is_spare { all.insert((name, disk)) } else { all.remove(&(name, disk)) };
    }
}

impl Catalog {
    /// Each one's object and disk.
    pub fn spares(&self) -> impl Iterator<Item = (Name, NamespaceId)> {
        self.spares.0.iter().copied()
    }

    pub fn is_spare(&self, slot: Slot) -> bool {
        self.spares.0.contains(&(self.name_of(slot), self.disk_id_of(slot)))
    }

    fn disk_id_of(&self, slot: Slot) -> NamespaceId {
        self.namespace(self.namespace_of(slot)).mounted.id
    }

    fn has_copy_on(&self, name: Name, disk: NamespaceId) -> bool {
        self.copies(name).any(|slot| self.disk_id_of(slot) == disk)
    }

    pub(crate) fn set_spare(&mut self, name: Name, object: ObjectId, disk: NamespaceId, on: bool) -> Option<Change> {
        self.holder(name).filter(|it| (it.key, it.object) == (name.key, object) && self.has_extra_copies(it))?;
        (self.level() >= Level::SPARES && self.has_copy_on(name, disk)).then(|| {
            self.spares.set(name, disk, on);
            Change::Spare(name)
        })
    }

    /// Call when an object that had extra copies has lost this one. A spare that has moved within its disk is still one.
    pub(crate) fn review_spares(&mut self, name: Name, gone: &Record) {
        for disk in Few::from_iter(self.spares.disks(name)) {
            if !self.has_extra_copies(gone) || !self.has_copy_on(name, disk) {
                self.spares.set(name, disk, false);
            }
        }
    }
}
