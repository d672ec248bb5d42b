//! Finding a batch of keys at once, and reading ahead for a batch of commands.
//!
//! In a large catalog nearly every step from a key to its record misses the CPU's cache. Taken one key at a time each
//! miss waits for the last, at some 300 ns. Taken one step at a time for many keys they overlap, at some 15 ns.

use std::ops::Range;

use kvkeep_protocol::{Extent, KeyDigest};
use kvkeep_space::Occupied;
use smallvec::SmallVec;

use crate::{Catalog, Command, NamespaceNumber, Place, Slot, TenantNumber};

/// Room to prefetch in, kept from one batch to the next.
#[derive(Default)]
pub struct Prefetch {
    /// The ranges that the commands are about to free.
    pub leaving: Vec<(NamespaceNumber, Extent)>,
    arriving: Vec<(NamespaceNumber, Extent)>,
    saved: Vec<u64>,
    removed: Vec<u64>,
    slots: Vec<Slot>,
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
    pub fn of(&self, keys: Range<usize>) -> Held<'_> {
        Held { slots: &self.slots, bounds: &self.bounds[keys.start..=keys.end] }
    }
}

impl<'a> Held<'a> {
    /// The copies of the request's key with this number. A key that was not in the batch has none.
    #[inline]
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
        self.index.prefetch(hashes);
        slots.clear();
        bounds.clear();
        bounds.push(0);
        for &hash in hashes.iter() {
            self.index.candidates(hash).for_each(|slot| slots.push(slot));
            bounds.push(slots.len());
        }
        slots.iter().for_each(|&slot| self.pages.prefetch_page(slot));
        slots.iter().for_each(|&slot| self.record(slot).prefetch());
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

    /// For commands that are about to be applied.
    pub fn prefetch_for(&self, commands: &[Command], room: &mut Prefetch) {
        let Prefetch { leaving, arriving, saved, removed, slots } = room;
        arriving.clear();
        saved.clear();
        removed.clear();
        for command in commands {
            let hashes = if let Command::Save(_) = command { &mut *saved } else { &mut *removed };
            command.names(|name| hashes.extend(self.tenant_number(name.tenant).map(|it| self.hash(it, name.key))));
            if let Command::Save(save) = command {
                let first = |place: &Place| Some((self.namespace_number(place.namespace)?, *place.extents.first()?));
                arriving.extend(save.places.iter().filter_map(first));
            }
        }
        self.index.prefetch(removed);
        self.index.prefetch(saved);
        slots.clear();
        removed.iter().for_each(|&hash| self.index.candidates(hash).for_each(|slot| slots.push(slot)));
        slots.iter().for_each(|&slot| self.pages.prefetch_removal(slot));
        slots.iter().for_each(|&slot| self.record(slot).prefetch());
        leaving.clear();
        leaving.extend(slots.iter().flat_map(|&slot| Some((self.namespace_of(slot), self.extents(slot).next()?))));
        let ranges = arriving.iter().chain(&*leaving).map(|&(home, extent)| (&self.namespace(home).occupied, extent));
        Occupied::prefetch(&ranges.collect::<SmallVec<[_; 256]>>());
    }
}
