//! The keys that are being put: one reservation a key at a time.
//!
//! Reservations are large, and thousands are live, so they lie apart from an index that stays in the CPU's cache.

use std::{collections::HashSet, hash::BuildHasher, mem, sync::Arc};

use foldhash::fast::FixedState;
use hashbrown::HashTable;
use kvkeep_catalog::{Few, Name, NamespaceNumber, Place, Save, TenantNumber};
use kvkeep_protocol::{ConnectionId, Time, objects::Written, prefetch_whole};
use parking_lot::Mutex;
use smallvec::SmallVec;

use crate::WARMED_KEYS;

/// How many inserts ahead a vacancy is read.
const VACANCIES_AHEAD: usize = 3;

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
        self.save.footprint() * self.homes.len() as u64
    }

    pub fn holds(&self) -> impl Iterator<Item = (NamespaceNumber, &Place)> {
        self.homes.iter().copied().zip(&self.save.places)
    }
}

/// The keys that have a reservation, for lookups on other threads.
#[derive(Clone)]
pub(crate) struct Saving(Arc<Mutex<HashSet<Name, FixedState>>>);

impl Saving {
    pub fn has(&self, name: Name) -> bool {
        self.0.lock().contains(&name)
    }
}

pub(super) struct Reservations {
    pub saving: Saving,
    all: Vec<Option<Reservation>>,
    vacant: Vec<u32>,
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
        let saving = Saving(Arc::new(Mutex::new(HashSet::with_hasher(FixedState::with_seed(hash_seed)))));
        Self {
            saving,
            all: Vec::new(),
            vacant: Vec::new(),
            index: HashTable::new(),
            hasher: FixedState::with_seed(hash_seed),
        }
    }

    pub fn len(&self) -> usize {
        self.index.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Reservation> {
        self.all.iter().flatten()
    }

    fn hash(&self, name: Name) -> u32 {
        self.hasher.hash_one((u128::from_ne_bytes(name.tenant.0), u128::from_ne_bytes(name.key.0))) as u32
    }

    fn position(&self, name: Name) -> Option<usize> {
        let hash = self.hash(name);
        let is_it = |at: u32| self.all[at as usize].as_ref().is_some_and(|held| held.name() == name);
        self.index.find(widen(hash), |&(held, at)| held == hash && is_it(at)).map(|&(_, at)| at as usize)
    }

    pub fn warm(&self, names: impl Iterator<Item = Name>) {
        let hashes: SmallVec<[_; WARMED_KEYS]> = names.map(|name| self.hash(name)).collect();
        let find = |&hash: &u32| self.index.find(widen(hash), |&(held, _)| held == hash);
        let found: SmallVec<[_; WARMED_KEYS]> = hashes.iter().filter_map(find).collect();
        found.into_iter().for_each(|&(_, at)| prefetch_whole(&self.all[at as usize]));
    }

    pub fn has(&self, name: Name) -> bool {
        self.position(name).is_some()
    }

    /// The key's reservation, if it is the one that was written.
    pub fn get_mut(&mut self, name: Name, written: &Written) -> Option<&mut Reservation> {
        self.position(name).and_then(|at| self.all[at].as_mut()).filter(|Reservation { save, .. }| {
            (save.identity.object, save.places[0].namespace, save.places[0].generation)
                == (written.object, written.namespace, written.generation)
        })
    }

    /// Its key must have none.
    pub fn insert(&mut self, reservation: Reservation) {
        let hash = self.hash(reservation.name());
        self.saving.0.lock().insert(reservation.name());
        let at = self.vacant.pop().unwrap_or_else(|| {
            self.all.push(None);
            self.all.len() as u32 - 1
        });
        self.vacant.iter().nth_back(VACANCIES_AHEAD).inspect(|&&soon| prefetch_whole(&self.all[soon as usize]));
        self.all[at as usize] = Some(reservation);
        self.index.insert_unique(widen(hash), (hash, at), |&(hash, _)| widen(hash));
    }

    pub fn remove_if(&mut self, name: Name, is_over: impl Fn(&Reservation) -> bool) -> Option<Reservation> {
        let (at, hash) = (self.position(name)?, self.hash(name));
        let reservation = self.all[at].take_if(|held| is_over(held))?;
        self.index.find_entry(widen(hash), |&held| held == (hash, at as u32)).expect("it was just found").remove();
        self.vacant.push(at as u32);
        self.saving.0.lock().remove(&name);
        Some(reservation)
    }

    /// A table left large by a burst would miss the CPU's cache at every step.
    pub fn shrink(&mut self) {
        if self.all.len() > 8 * self.len() + 8192 {
            (self.index, self.vacant) = Default::default();
            mem::take(&mut self.all).into_iter().flatten().for_each(|reservation| self.insert(reservation));
        }
    }
}
