//! The index's entries in memory, in 56 bytes each. An entry has the row of its first slot, so each segment of the index
//! can be loaded by a thread of its own, and no row ever moves. Rows take memory only once they are written.

use std::ops::Range;

use kvkeep_protocol::{Extent, ExtentGeneration, Few, Identity, KeyDigest, ObjectId, TenantId, limits::BLOCK_BYTES};
use rustc_hash::FxHashMap;

use crate::{index::Entry, superblock::SEGMENT_SLOTS};

const SEGMENT: usize = SEGMENT_SLOTS as usize;

/// An extent's first block in 40 bits, and its count of blocks in 24. Zero is no extent.
#[derive(Clone, Copy)]
pub(crate) struct PackedExtent(u64);

impl PackedExtent {
    pub fn of(extent: &Extent) -> Self {
        Self((extent.offset / BLOCK_BYTES) << 24 | (extent.length / BLOCK_BYTES))
    }

    pub fn start(self) -> u64 {
        self.0 >> 24
    }

    pub fn blocks(self) -> u64 {
        self.0 % (1 << 24)
    }

    pub fn extent(self) -> Extent {
        Extent { offset: self.start() * BLOCK_BYTES, length: self.blocks() * BLOCK_BYTES }
    }
}

/// A key, an object id, a size, and the tenant's number above the run's blocks after its first. It is plain numbers, since only
/// those can be allocated as untouched zeros.
type Name = ([u8; 16], [u8; 16], u32, u32);

/// Of an entry in several extents.
struct Scattered {
    further_extents: Box<[PackedExtent]>,
    further_slots: Box<[u32]>,
}

/// Numbers the tenants that the disk has held since it was opened.
#[derive(Default)]
pub(crate) struct Tenants {
    ids: Vec<TenantId>,
    numbers: FxHashMap<TenantId, u32>,
}

impl Tenants {
    /// `None` once there have been 16 million.
    pub fn number(&mut self, id: TenantId) -> Option<u32> {
        if !self.numbers.contains_key(&id) && self.ids.len() < 1 << 24 {
            self.numbers.insert(id, self.ids.len() as u32);
            self.ids.push(id);
        }
        self.numbers.get(&id).copied()
    }
}

/// Some consecutive rows.
pub(crate) struct RowsMut<'a> {
    pub first: u32,
    generations: &'a mut [u64],
    first_extents: &'a mut [u64],
    names: &'a mut [Name],
    scattered: &'a mut [FxHashMap<u32, Scattered>],
}

impl RowsMut<'_> {
    pub fn end(&self) -> u32 {
        self.first + self.names.len() as u32
    }

    /// Fills the row of the first of `slots`.
    #[inline]
    pub fn set(&mut self, entry: &Entry, tenant: u32, slots: &[u32]) {
        let (row, Identity { key, object, size }) = ((slots[0] - self.first) as usize, entry.identity);
        self.names[row] = (key.0, object.0, size as u32, tenant << 8 | u32::from(entry.blocks - 1));
        (self.generations[row], self.first_extents[row]) = (entry.generation.0, PackedExtent::of(&entry.extents[0]).0);
        if entry.extents.len() > 1 {
            let further_extents = entry.extents[1..].iter().map(PackedExtent::of).collect();
            self.scattered[row / SEGMENT]
                .insert(slots[0], Scattered { further_extents, further_slots: slots[1..].into() });
        }
    }
}

/// What the maps are sorted by lies apart from the names, so that sorting reads a seventh as much.
pub(crate) struct Rows {
    /// Also in an entry's further rows.
    generations: Vec<u64>,
    first_extents: Vec<u64>,
    names: Vec<Name>,
    /// For each segment.
    scattered: Vec<FxHashMap<u32, Scattered>>,
    pub tenants: Tenants,
}

impl Rows {
    pub fn vacant(slots: u32) -> Self {
        let rows = slots as usize;
        Self {
            generations: vec![0; rows],
            first_extents: vec![0; rows],
            names: vec![Name::default(); rows],
            scattered: (0..rows.div_ceil(SEGMENT)).map(|_| FxHashMap::default()).collect(),
            tenants: Tenants::default(),
        }
    }

    /// These segments' rows, in parts of `each` segments.
    pub fn split(&mut self, segments: Range<usize>, each: usize) -> impl Iterator<Item = RowsMut<'_>> {
        let (rows, part) = (segments.start * SEGMENT..self.names.len().min(segments.end * SEGMENT), each * SEGMENT);
        let keys =
            self.generations[rows.clone()].chunks_mut(part).zip(self.first_extents[rows.clone()].chunks_mut(part));
        let rest = self.names[rows.clone()].chunks_mut(part).zip(self.scattered[segments].chunks_mut(each));
        rows.step_by(part).zip(keys.zip(rest)).map(|(first, ((generations, first_extents), (names, scattered)))| {
            RowsMut { first: first as u32, generations, first_extents, names, scattered }
        })
    }

    /// Of the entry that has this slot, or else zero.
    #[inline]
    pub fn generation(&self, slot: u32) -> ExtentGeneration {
        ExtentGeneration(self.generations[slot as usize])
    }

    /// `None` unless an entry has this row.
    #[inline]
    pub fn first_extent(&self, slot: u32) -> Option<PackedExtent> {
        Some(PackedExtent(self.first_extents[slot as usize])).filter(|extent| extent.0 != 0)
    }

    fn scattered(&self, slot: u32) -> impl Iterator<Item = &Scattered> {
        self.scattered[slot as usize / SEGMENT].get(&slot).into_iter()
    }

    fn extents(&self, slot: u32) -> impl Iterator<Item = PackedExtent> {
        self.first_extent(slot).into_iter().chain(self.scattered(slot).flat_map(|it| &it.further_extents).copied())
    }

    /// The extent of this entry that begins at this block.
    #[inline]
    pub fn extent_at(&self, start: u64, slot: u32) -> PackedExtent {
        let further = || self.extents(slot).find(|extent| extent.start() == start);
        self.first_extent(slot).filter(|first| first.start() == start).or_else(further).expect("one begins there")
    }

    /// The first block of every extent that is not its entry's first, with that entry's slot.
    pub fn further_extents(&self) -> impl Iterator<Item = (u64, u32)> {
        let scattered = self.scattered.iter().flatten();
        scattered.flat_map(|(&slot, it)| it.further_extents.iter().map(move |extent| (extent.start(), slot)))
    }

    /// Every slot of an entry that is not its first.
    pub fn further_slots(&self) -> impl Iterator<Item = u32> {
        self.scattered.iter().flatten().flat_map(|(_, it)| &it.further_slots).copied()
    }

    pub fn slots(&self, slot: u32) -> Few<u32> {
        [slot].into_iter().chain(self.scattered(slot).flat_map(|it| &it.further_slots).copied()).collect()
    }

    pub fn entry(&self, slot: u32) -> Entry {
        let (key, object, size, tenant_and_blocks) = self.names[slot as usize];
        Entry {
            tenant: self.tenants.ids[(tenant_and_blocks >> 8) as usize],
            identity: Identity { key: KeyDigest(key), object: ObjectId(object), size: size.into() },
            blocks: u16::from(tenant_and_blocks as u8) + 1,
            generation: self.generation(slot),
            extents: self.extents(slot).map(PackedExtent::extent).collect(),
        }
    }

    pub fn set(&mut self, entry: &Entry, tenant: u32, slots: &[u32]) {
        let Self { generations, first_extents, names, scattered, .. } = self;
        RowsMut { first: 0, generations, first_extents, names, scattered }.set(entry, tenant, slots);
        slots[1..].iter().for_each(|&slot| self.generations[slot as usize] = entry.generation.0);
    }

    pub fn clear(&mut self, slot: u32) {
        (self.generations[slot as usize], self.first_extents[slot as usize]) = (0, 0);
        self.scattered[slot as usize / SEGMENT].remove(&slot);
    }
}
