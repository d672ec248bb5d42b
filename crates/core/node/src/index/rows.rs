//! The index's entries in memory, in 56 bytes each. An entry has the row of its first slot, so each segment of the index
//! can be loaded by a thread of its own, and no row ever moves.

use kvkeep_protocol::{Extent, ExtentGeneration, Few, Identity, KeyDigest, ObjectId, TenantId, limits::BLOCK_BYTES};
use rustc_hash::FxHashMap;

use crate::{index::Entry, superblock::SEGMENT_SLOTS};

/// An extent's first block in 40 bits, and its count of blocks in 24. Zero is no extent.
#[derive(Clone, Copy, Default, PartialEq)]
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

#[derive(Clone, Copy, Default)]
struct Name {
    key: KeyDigest,
    object: ObjectId,
    size: u32,
    /// The tenant's number, and in the low byte the run's blocks after its first.
    tenant_and_blocks: u32,
}

/// Of an entry in several extents.
struct Scattered {
    extents: Box<[PackedExtent]>,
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

/// What the maps are sorted by lies apart from the names, so that sorting reads a seventh as much.
pub(crate) struct Segment {
    /// Also in an entry's further rows.
    generations: Box<[ExtentGeneration]>,
    first_extents: Box<[PackedExtent]>,
    names: Box<[Name]>,
    scattered: FxHashMap<u32, Scattered>,
}

fn row_of(slot: u32) -> usize {
    (slot % SEGMENT_SLOTS) as usize
}

impl Segment {
    /// The one that begins at `first`, in an index of so many slots.
    pub fn vacant(first: u32, slots: u32) -> Self {
        let rows = SEGMENT_SLOTS.min(slots - first) as usize;
        Self {
            generations: vec![Default::default(); rows].into(),
            first_extents: vec![Default::default(); rows].into(),
            names: vec![Default::default(); rows].into(),
            scattered: FxHashMap::default(),
        }
    }

    /// Fills the row of the first of `slots`.
    #[inline]
    pub fn set(&mut self, entry: &Entry, tenant: u32, slots: &[u32]) {
        let (row, Identity { key, object, size }) = (row_of(slots[0]), entry.identity);
        let tenant_and_blocks = tenant << 8 | u32::from(entry.blocks - 1);
        self.names[row] = Name { key, object, size: size as u32, tenant_and_blocks };
        (self.generations[row], self.first_extents[row]) = (entry.generation, PackedExtent::of(&entry.extents[0]));
        if entry.extents.len() > 1 {
            let extents = entry.extents.iter().map(PackedExtent::of).collect();
            self.scattered.insert(slots[0], Scattered { extents, further_slots: slots[1..].into() });
        }
    }
}

pub(crate) struct Rows {
    segments: Vec<Segment>,
    pub tenants: Tenants,
    /// Those of the whole index.
    slots: u32,
}

impl Rows {
    pub fn new(segments: Vec<Segment>, tenants: Tenants, slots: u32) -> Self {
        Self { segments, tenants, slots }
    }

    #[inline]
    fn segment(&self, slot: u32) -> &Segment {
        &self.segments[(slot / SEGMENT_SLOTS) as usize]
    }

    fn segment_mut(&mut self, slot: u32) -> &mut Segment {
        while self.segments.len() as u32 <= slot / SEGMENT_SLOTS {
            self.segments.push(Segment::vacant(self.segments.len() as u32 * SEGMENT_SLOTS, self.slots));
        }
        &mut self.segments[(slot / SEGMENT_SLOTS) as usize]
    }

    /// Of the entry that has this slot, or else zero.
    #[inline]
    pub fn generation(&self, slot: u32) -> ExtentGeneration {
        self.segment(slot).generations[row_of(slot)]
    }

    /// `None` unless an entry has this row.
    #[inline]
    pub fn first_extent(&self, slot: u32) -> Option<PackedExtent> {
        Some(self.segment(slot).first_extents[row_of(slot)]).filter(|extent| extent.0 != 0)
    }

    pub fn extents(&self, slot: u32) -> &[PackedExtent] {
        let segment = self.segment(slot);
        segment.scattered.get(&slot).map_or(&segment.first_extents[row_of(slot)..][..1], |it| &it.extents)
    }

    /// The extent of this entry that begins at this block.
    #[inline]
    pub fn extent_at(&self, start: u64, slot: u32) -> PackedExtent {
        let further = || self.extents(slot).iter().copied().find(|extent| extent.start() == start);
        self.first_extent(slot).filter(|first| first.start() == start).or_else(further).expect("one begins there")
    }

    /// The first block of every extent that is not its entry's first, with that entry's slot.
    pub fn further_extents(&self) -> impl Iterator<Item = (u64, u32)> {
        let scattered = self.segments.iter().flat_map(|segment| &segment.scattered);
        scattered.flat_map(|(&slot, it)| it.extents[1..].iter().map(move |extent| (extent.start(), slot)))
    }

    /// Every slot of an entry that is not its first.
    pub fn further_slots(&self) -> impl Iterator<Item = u32> {
        self.segments.iter().flat_map(|segment| segment.scattered.values()).flat_map(|it| &it.further_slots).copied()
    }

    pub fn slots(&self, slot: u32) -> Few<u32> {
        let further = self.segment(slot).scattered.get(&slot).into_iter().flat_map(|it| &it.further_slots);
        [slot].into_iter().chain(further.copied()).collect()
    }

    pub fn entry(&self, slot: u32) -> Entry {
        let Name { key, object, size, tenant_and_blocks } = self.segment(slot).names[row_of(slot)];
        Entry {
            tenant: self.tenants.ids[(tenant_and_blocks >> 8) as usize],
            identity: Identity { key, object, size: size.into() },
            blocks: u16::from(tenant_and_blocks as u8) + 1,
            generation: self.generation(slot),
            extents: self.extents(slot).iter().map(|packed| packed.extent()).collect(),
        }
    }

    pub fn set(&mut self, entry: &Entry, tenant: u32, slots: &[u32]) {
        self.segment_mut(slots[0]).set(entry, tenant, slots);
        slots[1..].iter().for_each(|&slot| self.segment_mut(slot).generations[row_of(slot)] = entry.generation);
    }

    pub fn clear(&mut self, slot: u32) {
        let segment = self.segment_mut(slot);
        (segment.generations[row_of(slot)], segment.first_extents[row_of(slot)]) = Default::default();
        segment.scattered.remove(&slot);
    }
}
