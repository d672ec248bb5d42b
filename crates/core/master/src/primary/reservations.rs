//! The keys that are being put: one reservation a key at a time.
//!
//! Reservations are large, and thousands are live, so they lie apart from an index that stays in the CPU's cache.

use std::{hash::BuildHasher, mem};

use foldhash::fast::FixedState;
use hashbrown::HashTable;
use kvkeep_catalog::{Few, Name, NamespaceNumber, Place, Save, TenantNumber};
use kvkeep_protocol::{ConnectionId, ObjectId, Time, footprint, prefetch_whole};
use slab::Slab;

pub(super) struct Reservation {
    /// What its commit will propose.
    pub save: Save,
    /// The namespace of each of the save's places.
    pub homes: Few<NamespaceNumber>,
    pub connection: ConnectionId,
    /// The tenant whose quota it counts against.
    pub charged: Option<TenantNumber>,
    pub deadline: Time,
    pub proposed: bool,
}

impl Reservation {
    pub fn name(&self) -> Name {
        Name { tenant: self.save.tenant, key: self.save.identity.key }
    }

    pub fn bytes(&self) -> u64 {
        footprint(self.save.identity.size) * self.homes.len() as u64
    }

    pub fn holds(&self) -> impl Iterator<Item = (NamespaceNumber, &Place)> {
        self.homes.iter().copied().zip(&self.save.places)
    }
}

pub(super) struct Reservations {
    all: Slab<Reservation>,
    /// Each one's hash, and its place in `all`.
    index: HashTable<(u32, u32)>,
    hasher: FixedState,
}

/// The table takes a bucket from the low bits, and a tag from the high ones.
fn widen(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

impl Reservations {
    pub fn new(hash_seed: u64) -> Self {
        Self { all: Slab::new(), index: HashTable::new(), hasher: FixedState::with_seed(hash_seed) }
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Reservation> {
        self.all.iter().map(|(_, reservation)| reservation)
    }

    fn hash(&self, name: Name) -> u32 {
        self.hasher.hash_one((u128::from_ne_bytes(name.tenant.0), u128::from_ne_bytes(name.key.0))) as u32
    }

    fn position(&self, name: Name) -> Option<usize> {
        let hash = self.hash(name);
        let found = self.index.find(widen(hash), |&(held, at)| held == hash && self.all[at as usize].name() == name);
        found.map(|&(_, at)| at as usize)
    }

    pub fn warm(&self, name: Name) {
        let hash = self.hash(name);
        if let Some(&(_, at)) = self.index.find(widen(hash), |&(held, _)| held == hash) {
            prefetch_whole(&self.all[at as usize]);
        }
    }

    pub fn has(&self, name: Name) -> bool {
        self.position(name).is_some()
    }

    /// The key's reservation, if it is for this object.
    pub fn get_mut(&mut self, name: Name, object: ObjectId) -> Option<&mut Reservation> {
        self.position(name).map(|at| &mut self.all[at]).filter(|held| held.save.identity.object == object)
    }

    /// Its key must have none.
    pub fn insert(&mut self, reservation: Reservation) {
        let hash = self.hash(reservation.name());
        let at = self.all.insert(reservation) as u32;
        self.index.insert_unique(widen(hash), (hash, at), |&(hash, _)| widen(hash));
    }

    pub fn remove_if(&mut self, name: Name, is_over: impl Fn(&Reservation) -> bool) -> Option<Reservation> {
        let (hash, all) = (self.hash(name), &mut self.all);
        let found = self.index.find_entry(widen(hash), |&(held, at)| held == hash && all[at as usize].name() == name);
        let ((_, at), _) = found.ok().filter(|found| is_over(&all[found.get().1 as usize]))?.remove();
        Some(all.remove(at as usize))
    }

    /// A table left large by a burst would miss the CPU's cache at every step.
    pub fn shrink(&mut self) {
        if self.all.capacity() > 8 * self.len() + 8192 {
            self.index = HashTable::new();
            mem::take(&mut self.all).into_iter().for_each(|(_, reservation)| self.insert(reservation));
        }
    }
}
