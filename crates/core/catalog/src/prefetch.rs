//! Finding a batch of keys at once, and reading ahead for a batch of commands.
//!
//! In a large catalog nearly every step from a key to its record misses the CPU's cache. Taken one key at a time each
//! miss waits for the last, at some 300 ns. Taken one step at a time for many keys they overlap, at some 15 ns.

use kvkeep_protocol::{Extent, KeyDigest, TenantId, prefetch_whole};
use kvkeep_space::Occupied;
use smallvec::SmallVec;

use crate::{Catalog, Command, Name, NamespaceNumber, ObjectCommand, PinCommand, Slot, TenantNumber, index};

/// Room to prefetch in, kept from one batch to the next.
#[derive(Default)]
pub struct Prefetch {
    /// The ranges that the commands are about to free.
    pub leaving: Vec<(NamespaceNumber, Extent)>,
    /// Those that they are about to occupy.
    pub arriving: Vec<(NamespaceNumber, Extent)>,
    saved: Vec<u64>,
    removed: Vec<u64>,
    kept: Vec<u64>,
    parents: Vec<u64>,
    slots: Vec<Slot>,
}

/// The copies of each of a batch of keys.
pub struct Held {
    slots: SmallVec<[Slot; 4]>,
    /// Key `n` has the slots from `bounds[n]` to `bounds[n + 1]`. It may be empty if they are.
    bounds: SmallVec<[usize; 4]>,
}

impl Held {
    #[inline]
    pub fn copies(&self, key: usize) -> &[Slot] {
        if self.slots.is_empty() { &[] } else { &self.slots[self.bounds[key]..self.bounds[key + 1]] }
    }

    pub fn all(&self) -> &[Slot] {
        &self.slots
    }
}

fn name_of_keep(command: &Command) -> Option<Name> {
    match *command {
        Command::Pin(PinCommand::Keep { name, .. } | PinCommand::EndKeep(name)) => Some(name),
        _ => None,
    }
}

impl Catalog {
    /// [`Self::tenant_number`] for many names, most of which have the tenant of the one before.
    fn tenant_numbers(&self) -> impl FnMut(TenantId) -> Option<TenantNumber> {
        let mut last = None;
        move |id| match last {
            Some((same, number)) if same == id => number,
            _ => last.insert((id, self.tenant_number(id))).1,
        }
    }

    /// [`Self::copies`] for each name. It leaves the records in the CPU's cache.
    pub fn find_all(&self, names: impl Iterator<Item = Name>) -> Held {
        // Filled where they lie. Collecting them would copy all of their room, even for one key.
        let (mut keys, mut hashes) = (SmallVec::<[_; 64]>::new(), SmallVec::<[_; 64]>::new());
        let mut tenant_number = self.tenant_numbers();
        for name in names {
            let tenant = tenant_number(name.tenant);
            keys.push((tenant, name.key));
            hashes.push(self.hash(tenant.unwrap_or(TenantNumber(0)), name.key));
        }
        self.index.prefetch(&hashes);
        let lone = self.find_records(&keys, &hashes);
        if self.packed_blocks() == 0 { lone } else { self.add_packed(lone, &keys, &hashes) }
    }

    /// For each key, the records that are kept under it, in order of slot, and now and then another whose key shares 42 bits of its
    /// hash. It reads no record, which halves the cache misses.
    pub fn find_likely(&self, keys: impl Iterator<Item = (TenantNumber, KeyDigest)>) -> Held {
        let mut hashes = SmallVec::<[_; 64]>::new();
        keys.for_each(|(tenant, key)| hashes.push(self.hash(tenant, key)));
        self.index.prefetch(&hashes);
        self.candidates(&hashes)
    }

    #[inline(always)]
    fn candidates(&self, hashes: &[u64]) -> Held {
        let (mut slots, mut bounds) = (SmallVec::new(), SmallVec::from_elem(0, hashes.len() + 1));
        for (&hash, end) in hashes.iter().zip(&mut bounds[1..]) {
            self.index.candidates(hash).for_each(|slot| slots.push(slot));
            *end = slots.len();
        }
        Held { slots, bounds }
    }

    /// [`Self::find_all`] for the keys of these runs, which are probably all new.
    pub fn find_new<'a>(&self, tenant: TenantId, runs: impl Iterator<Item = &'a [KeyDigest]> + Clone) -> Held {
        if self.tenant_number(tenant).is_some_and(|tenant| runs.clone().any(|keys| self.holds_any(tenant, keys))) {
            self.find_all(runs.flatten().map(|&key| Name { tenant, key }))
        } else {
            Held { slots: SmallVec::new(), bounds: SmallVec::new() }
        }
    }

    /// A run has enough keys for their cache misses to overlap, so nobody need read ahead for this.
    pub(crate) fn holds_any(&self, tenant: TenantNumber, keys: &[KeyDigest]) -> bool {
        let mut holds = false;
        index::hasher(self.hash_seed, tenant).in_batches(keys, |keys, hashes| {
            self.index.prefetch(hashes);
            self.runs.prefetch(hashes);
            for (&key, &hash) in keys.iter().zip(hashes) {
                if self.index.may_have(hash) | self.runs.may_have(hash) {
                    holds |= self.copies_of_block(tenant, key).next().is_some();
                }
            }
        });
        holds
    }

    /// The records that are kept under these very keys.
    fn find_records(&self, keys: &[(Option<TenantNumber>, KeyDigest)], hashes: &[u64]) -> Held {
        let Held { mut slots, mut bounds } = self.candidates(hashes);
        if slots.is_empty() {
            return Held { slots, bounds };
        }
        self.prefetch_records(slots.iter().copied());
        // Drops the rare candidate that only shares a hash with its key.
        let (mut checked, mut kept) = (0, 0);
        for (&(tenant, key), end) in keys.iter().zip(&mut bounds[1..]) {
            for at in checked..*end {
                let record = self.record(slots[at]);
                slots[kept] = slots[at];
                kept += usize::from(record.key == key && Some(record.tenant) == tenant);
            }
            (checked, *end) = (*end, kept);
        }
        slots.truncate(kept);
        Held { slots, bounds }
    }

    /// Looks in the runs for the keys that have no record of their own.
    fn add_packed(&self, lone: Held, keys: &[(Option<TenantNumber>, KeyDigest)], hashes: &[u64]) -> Held {
        let unfound = (0..keys.len()).filter(|&at| lone.copies(at).is_empty());
        let unfound: SmallVec<[_; 64]> = unfound.map(|at| hashes[at]).collect();
        self.runs.prefetch(&unfound);
        if !self.runs.prefetch_tables(&unfound) {
            return lone;
        }
        let mut held = Held { slots: SmallVec::new(), bounds: SmallVec::from_elem(0, 1) };
        for (at, &(tenant, key)) in keys.iter().enumerate() {
            match (lone.copies(at), tenant) {
                ([], Some(tenant)) => held.slots.extend(self.copies_of_block(tenant, key)),
                (own, _) => held.slots.extend_from_slice(own),
            }
            held.bounds.push(held.slots.len());
        }
        held
    }

    #[inline]
    pub fn prefetch_records(&self, slots: impl Iterator<Item = Slot> + Clone) {
        slots.clone().for_each(|slot| self.pages.prefetch_page(slot));
        slots.for_each(|slot| self.record(slot).prefetch());
    }

    /// One copy of each of these keys, which are probably stored, found so that the cache misses overlap.
    pub fn find_stored(&self, names: &[Name]) -> impl Iterator<Item = Slot> {
        let mut tenant_number = self.tenant_numbers();
        let hashes: SmallVec<[_; 16]> =
            names.iter().filter_map(|name| Some(self.hash(tenant_number(name.tenant)?, name.key))).collect();
        self.index.prefetch(&hashes);
        self.prefetch_runs(&hashes);
        names.iter().filter_map(|&name| self.copies(name).next())
    }

    /// Reads ahead for keys that are probably absent.
    pub fn prefetch_index(&self, names: impl Iterator<Item = Name>) {
        let mut tenant_number = self.tenant_numbers();
        let hashes: SmallVec<[_; 64]> =
            names.filter_map(|name| Some(self.hash(tenant_number(name.tenant)?, name.key))).collect();
        self.index.prefetch(&hashes);
        self.runs.prefetch(&hashes);
    }

    #[inline]
    pub fn prefetch_namespace(&self, number: NamespaceNumber) {
        self.namespaces.get(number.0 as usize).into_iter().for_each(prefetch_whole);
    }

    /// For commands that are about to be applied.
    pub fn prefetch_for(&self, commands: &[Command], room: &mut Prefetch) {
        let Prefetch { leaving, arriving, saved, removed, kept, parents, slots } = room;
        arriving.clear();
        saved.clear();
        removed.clear();
        kept.clear();
        parents.clear();
        let mut tenant_number = self.tenant_numbers();
        let mut prefetch_unwitnessed = self.doubts.unwitnessed.prefetcher();
        for command in commands {
            let mut add = |hashes: &mut Vec<_>, name: Name| {
                prefetch_unwitnessed(name);
                hashes.extend(tenant_number(name.tenant).map(|it| self.hash(it, name.key)));
            };
            if let Command::Object(ObjectCommand::Save(save)) = command {
                add(saved, save.name());
                if let Some(key) = save.hint.parent.filter(|_| save.keys().len() > 1) {
                    add(parents, Name { tenant: save.tenant, key });
                }
                for place in &save.places {
                    let Some(home) = self.namespace_number(place.namespace) else { continue };
                    place.extents.iter().for_each(|&extent| arriving.push((home, extent)));
                }
            } else if let Some(name) = name_of_keep(command) {
                kept.extend(tenant_number(name.tenant).map(|it| self.hash(it, name.key)));
            } else {
                command.names(|name| add(removed, name));
            }
        }
        if !kept.is_empty() {
            self.index.prefetch(kept);
            self.pins().prefetch(commands.iter().filter_map(name_of_keep));
            slots.clear();
            kept.iter().for_each(|&hash| self.index.candidates(hash).for_each(|slot| slots.push(slot)));
            self.prefetch_records(slots.iter().copied());
        }
        self.index.prefetch(removed);
        self.runs.prefetch(removed);
        self.index.prefetch(saved);
        self.runs.prefetch(saved);
        self.prefetch_runs(parents);
        self.runs.prefetch_tables(removed);
        slots.clear();
        removed.iter().for_each(|&hash| self.index.candidates(hash).for_each(|slot| slots.push(slot)));
        arriving.iter().for_each(|&(home, _)| self.prefetch_namespace(home));
        self.prefetch_records(slots.iter().copied());
        slots.iter().for_each(|&slot| self.pages.prefetch_removal(slot));
        self.pages.prefetch_inserts(arriving.iter().map(|&(home, _)| &self.namespace(home).list));
        leaving.clear();
        self.pages.prefetch_extents(slots);
        for &slot in &*slots {
            let home = self.namespace_of(slot);
            self.extents(slot).for_each(|extent| leaving.push((home, extent)));
        }
        leaving.iter().for_each(|&(home, _)| self.prefetch_namespace(home));
        let ranges = arriving.iter().chain(&*leaving).map(|&(home, extent)| (&self.namespace(home).occupied, extent));
        Occupied::prefetch(ranges);
    }
}
