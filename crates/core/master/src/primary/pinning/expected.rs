//! The objects of saves with `keep`, from their grant until the keep is asked for.
//!
//! They hold no room among the pins. They only steer later ones, so that saves do not fill a disk, or the nodes, past what those may keep.

use std::time::Duration;

use kvkeep_catalog::Catalog;
use kvkeep_protocol::{KeyedHash, KeyedMap, ObjectId, TenantId, Time};

use super::{Account, Bound, Charges, Room, terms::charges_of};
use crate::primary::room::reservations::Reservation;

/// As many as there may be reservations.
const MAX_OBJECTS: usize = 1 << 18;

type Object = (TenantId, ObjectId);

/// The objects whose calls have ended are looked for at most this often.
const REVIEW_PERIOD: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct ExpectedKeeps {
    /// Each with its call's deadline.
    objects: KeyedMap<Object, (Time, Charges)>,
    /// No deadline is much earlier.
    next_review: Option<Time>,
    sum: Account,
}

impl ExpectedKeeps {
    pub fn new(hash_seed: u64) -> Self {
        Self { objects: KeyedHash::map(hash_seed), ..Self::default() }
    }

    /// Only the bounds on the nodes and their disks are counted.
    pub fn under(&self, bound: Bound) -> Room {
        self.sum.under(bound)
    }

    pub fn insert(&mut self, catalog: &Catalog, put: &Reservation) {
        let object = (put.save.tenant, put.save.identity.object);
        self.remove(object);
        if self.objects.len() < MAX_OBJECTS {
            let mut charges = charges_of(catalog, put);
            charges.0.retain(|(bound, _)| Bound::on_nodes(object.0).contains(bound));
            charges.add_node_disks(catalog, put.footprint(), put.homes(catalog));
            self.sum.add(&charges);
            self.next_review = self.next_review.into_iter().chain([put.call_deadline]).min();
            self.objects.insert(object, (put.call_deadline, charges));
        }
    }

    pub fn remove(&mut self, object: Object) {
        self.objects.remove(&object).inspect(|(_, charges)| self.sum.take(charges));
    }

    pub fn review(&mut self, now: Time) {
        if self.next_review.is_some_and(|due| due <= now) {
            self.objects.extract_if(|_, (deadline, _)| *deadline <= now).for_each(|(_, it)| self.sum.take(&it.1));
            self.next_review = self.objects.values().map(|&(deadline, _)| deadline.max(now + REVIEW_PERIOD)).min();
        }
    }
}
