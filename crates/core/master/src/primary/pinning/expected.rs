//! The objects of saves with `keep`, from their grant until the keep is asked for.
//!
//! They hold no room among the pins. They only steer later ones, so that saves do not fill a disk, or the nodes, past what those may keep.

use std::collections::{BTreeMap, BTreeSet};

use kvkeep_catalog::Catalog;
use kvkeep_protocol::{ObjectId, TenantId, Time};

use super::{Bound, Charges, Room, terms::charges_of};
use crate::primary::room::reservations::Reservation;

/// As many as there may be reservations.
const MAX_OBJECTS: usize = 1 << 18;

type Object = (TenantId, ObjectId);

#[derive(Default)]
pub(super) struct ExpectedKeeps {
    /// Each with its call's deadline.
    objects: BTreeMap<Object, (Time, Charges)>,
    deadlines: BTreeSet<(Time, Object)>,
    sum: Charges,
}

impl ExpectedKeeps {
    pub fn under(&self, bound: Bound) -> Room {
        self.sum.under(bound)
    }

    pub fn insert(&mut self, catalog: &Catalog, put: &Reservation) {
        let object = (put.save.tenant, put.save.identity.object);
        self.remove(object);
        if self.objects.len() < MAX_OBJECTS {
            let mut charges = charges_of(catalog, put);
            charges.add_node_disks(catalog, put.footprint(), put.homes(catalog));
            self.sum.add(&charges);
            self.deadlines.insert((put.call_deadline, object));
            self.objects.insert(object, (put.call_deadline, charges));
        }
    }

    pub fn remove(&mut self, object: Object) {
        let Some((deadline, charges)) = self.objects.remove(&object) else { return };
        self.deadlines.remove(&(deadline, object));
        self.sum.take(&charges);
    }

    pub fn review(&mut self, now: Time) {
        while let Some(&(_, object)) = self.deadlines.first().filter(|&&(deadline, _)| deadline <= now) {
            self.remove(object);
        }
    }
}
