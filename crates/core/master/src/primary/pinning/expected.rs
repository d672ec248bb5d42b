//! The objects of saves with `keep`, from their grant until the keep is asked for.
//!
//! They hold no room among the pins. They only steer later ones, so that a long save does not fill a disk past what it may keep.

use std::collections::{BTreeMap, BTreeSet};

use kvkeep_catalog::{Catalog, NamespaceNumber};
use kvkeep_protocol::{Few, ObjectId, TenantId, Time};
use rustc_hash::FxHashMap;

use super::Room;
use crate::primary::room::reservations::Reservation;

/// As many as there may be reservations.
const MAX_OBJECTS: usize = 1 << 18;

type Object = (TenantId, ObjectId);

#[derive(Default)]
pub(super) struct ExpectedKeeps {
    /// Each with its call's deadline, its disks, and the room that it takes on each.
    objects: BTreeMap<Object, (Time, Few<NamespaceNumber>, Room)>,
    deadlines: BTreeSet<(Time, Object)>,
    by_disk: FxHashMap<NamespaceNumber, Room>,
}

impl ExpectedKeeps {
    pub fn on(&self, disk: NamespaceNumber) -> Room {
        self.by_disk.get(&disk).copied().unwrap_or_default()
    }

    pub fn insert(&mut self, catalog: &Catalog, put: &Reservation) {
        let (object, room) = ((put.save.tenant, put.save.identity.object), Room { bytes: put.footprint(), records: 1 });
        self.remove(object);
        if self.objects.len() < MAX_OBJECTS {
            put.homes(catalog).for_each(|disk| _ = self.by_disk.insert(disk, self.on(disk).plus(room)));
            self.deadlines.insert((put.call_deadline, object));
            self.objects.insert(object, (put.call_deadline, put.homes(catalog).collect(), room));
        }
    }

    pub fn remove(&mut self, object: Object) {
        let Some((deadline, disks, room)) = self.objects.remove(&object) else { return };
        self.deadlines.remove(&(deadline, object));
        disks.into_iter().for_each(|disk| _ = self.by_disk.insert(disk, self.on(disk).less(room)));
    }

    pub fn review(&mut self, now: Time) {
        while let Some(&(_, object)) = self.deadlines.first().filter(|&&(deadline, _)| deadline <= now) {
            self.remove(object);
        }
    }
}
