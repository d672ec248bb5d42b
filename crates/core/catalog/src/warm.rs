//! Finding a batch of keys at once, and reading ahead for a batch of commands.
//!
//! In a large catalog nearly every step from a key to its record misses the CPU's cache. Taken one key at a time each
//! miss waits for the last, at some 300 ns. Taken one step at a time for many keys they overlap, at some 15 ns.

use std::{hint::black_box, ops::Range};

use kvkeep_protocol::{Extent, KeyDigest};

use crate::{Catalog, Command, NamespaceNumber, Slot, TenantNumber, occupied::Occupied};

/// What some commands are about to remove.
pub struct Leaving {
    pub slots: Vec<Slot>,
    pub extents: Vec<(NamespaceNumber, Extent)>,
}

/// The copies of each of a batch of keys, as [`Catalog::copies_in`] gives them.
#[derive(Default)]
pub struct Holdings {
    slots: Vec<Slot>,
    /// Key `n` has the slots from `bounds[n]` to `bounds[n + 1]`.
    bounds: Vec<usize>,
    hashes: Vec<u64>,
}

/// The part of some [`Holdings`] that is about one request's keys.
#[derive(Clone, Copy)]
pub struct Held<'a> {
    slots: &'a [Slot],
    bounds: &'a [usize],
}

impl Holdings {
    pub fn slots(&self) -> &[Slot] {
        &self.slots
    }

    pub fn of(&self, keys: Range<usize>) -> Held<'_> {
        Held { slots: &self.slots, bounds: &self.bounds[keys.start..=keys.end] }
    }
}

impl<'a> Held<'a> {
    /// The copies of the request's key with this number. A key that was not in the batch has none.
    pub fn copies(self, key: usize) -> &'a [Slot] {
        self.bounds.get(key + 1).map_or(&[], |&end| &self.slots[self.bounds[key]..end])
    }

    pub fn any(self) -> bool {
        self.bounds.first() != self.bounds.last()
    }
}

impl Catalog {
    /// Replaces what `holdings` held, and leaves the records in the CPU's cache.
    pub fn find_all(&self, keys: &[(TenantNumber, KeyDigest)], holdings: &mut Holdings) {
        let Holdings { slots, bounds, hashes } = holdings;
        hashes.clear();
        hashes.extend(keys.iter().map(|&(tenant, key)| self.hash(tenant, key)));
        self.index.warm(hashes.iter().copied());
        slots.clear();
        bounds.clear();
        bounds.push(0);
        for &hash in hashes.iter() {
            self.index.candidates(hash).for_each(|slot| slots.push(slot));
            bounds.push(slots.len());
        }
        self.warm_slots(slots);
        // Drops the rare candidate that only shares a hash with its key.
        let (mut checked, mut kept) = (0, 0);
        for (&(tenant, key), end) in keys.iter().zip(&mut bounds[1..]) {
            for at in checked..*end {
                let record = self.record(slots[at]);
                slots[kept] = slots[at];
                kept += usize::from(record.key == key && record.tenant == tenant);
            }
            (checked, *end) = (*end, kept);
        }
        slots.truncate(kept);
    }

    pub fn warm_slots(&self, slots: &[Slot]) {
        let records: Vec<_> = slots.iter().map(|&slot| self.record(slot)).collect();
        black_box(records.into_iter().fold(0, |sum, record| sum ^ record.ends()));
    }

    /// For commands that are about to be applied.
    pub fn warm_for(&self, commands: &[Command]) -> Leaving {
        let mut keys = Vec::with_capacity(commands.len());
        for command in commands {
            command.names(|name| keys.extend(self.tenant_number(name.tenant).map(|tenant| (tenant, name.key))));
        }
        let mut holdings = Holdings::default();
        self.find_all(&keys, &mut holdings);
        let slots = holdings.slots;
        let first_extent = |&slot| Some((self.namespace_of(slot), self.extents(slot).next()?));
        let extents: Vec<_> = slots.iter().filter_map(first_extent).collect();
        let places = commands.iter().filter_map(|command| match command {
            Command::Save(save) => save.places.first(),
            _ => None,
        });
        let arriving =
            places.filter_map(|place| Some((self.namespace_number(place.namespace)?, *place.extents.first()?)));
        let ranges: Vec<_> = arriving.chain(extents.iter().copied()).collect();
        let occupied = |(home, extent)| (&self.namespace(home).occupied, extent);
        Occupied::warm(&ranges.into_iter().map(occupied).collect::<Vec<_>>());
        Leaving { slots, extents }
    }
}
