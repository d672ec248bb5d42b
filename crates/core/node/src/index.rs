//! The on-disk index: an array of slots, each with its own checksum, so damage costs only the entries that it hits.
//!
//! An entry takes one slot for every seven extents, anywhere in the array. Slots are cleared lazily, so a stale entry
//! can outlive a crash. That is harmless: a higher generation on the same range displaces it, and a report never
//! creates a record.

pub(crate) mod free_slots;
pub(crate) mod rows;
pub(crate) mod scan;
pub(crate) mod sorted;

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
};

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{
    Extent, ExtentGeneration, Few, Identity, KeyDigest, NamespaceId, ObjectId, Shape, TenantId,
    limits::{BLOCK_BYTES, MAX_EXTENTS},
};
use twox_hash::XxHash3_64;

use crate::superblock::{SLOT_BYTES, Superblock};

const SLOT_EXTENTS: usize = 7;
const CHECKED_BYTES: usize = SLOT_BYTES - 8;

pub(crate) type SlotBytes = [u8; SLOT_BYTES];
/// Those in one block, which is the least that a drive can write without reading.
pub(crate) const BLOCK_SLOTS: u32 = (BLOCK_BYTES / SLOT_BYTES as u64) as u32;
/// Not zeros, which mark the part of the index that was never used.
pub(crate) const CLEARED: SlotBytes = [0xFE; SLOT_BYTES];

/// One copy of an object on this disk.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Entry {
    pub tenant: TenantId,
    /// Of the run's first block. The other digests are in the body's table.
    pub identity: Identity,
    pub blocks: u16,
    pub generation: ExtentGeneration,
    pub extents: Few<Extent>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct StoredSlot {
    generation: ExtentGeneration,
    tenant: TenantId,
    key: KeyDigest,
    object: ObjectId,
    size: u32,
    counts: Counts,
    /// An empty one ends the list.
    extents: [StoredExtent; SLOT_EXTENTS],
}

/// Bits 0 to 31 are the low bits of its first block, 32 to 55 its count of blocks, and the rest the first block's high bits.
/// Before version 6 those are zeros.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct StoredExtent(u64);

impl StoredExtent {
    fn of(extent: &Extent) -> Self {
        let (first, count) = (extent.offset / BLOCK_BYTES, extent.length / BLOCK_BYTES);
        Self(u64::from(first as u32) | count << 32 | (first >> 32) << 56)
    }

    fn extent(self) -> Extent {
        let (first, count) = (u64::from(self.0 as u32) | (self.0 >> 56) << 32, (self.0 >> 32) % (1 << 24));
        Extent { offset: first * BLOCK_BYTES, length: count * BLOCK_BYTES }
    }
}

/// Bits 0 to 3 say which part of its entry the slot is, and 8 to 26 how many disk blocks compression saved. The run's blocks
/// after its first are counted in bits 4 to 6, and on from there in 27 to 31. Older versions have zeros for what they lack.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
struct Counts(u32);

impl Counts {
    /// The blocks saved keep a copy with a slot missing from being taken for a smaller one.
    fn new(entry: &Entry, part: u32) -> Self {
        let saved = ((entry.shape().footprint() - entry.footprint()) / BLOCK_BYTES) as u32;
        let further = u32::from(entry.blocks - 1);
        Self(part | (further & 7) << 4 | saved << 8 | (further >> 3) << 27)
    }

    fn part(self) -> u32 {
        self.0 & 0xF
    }

    fn run_blocks(self) -> u16 {
        1 + ((self.0 >> 4) & 7 | (self.0 >> 27) << 3) as u16
    }
}

impl StoredSlot {
    fn decode(namespace: NamespaceId, bytes: &SlotBytes) -> Option<Self> {
        let (checked, tail) = bytes.split_at(CHECKED_BYTES);
        (tail == checksum(namespace, checked)).then(|| borsh::from_slice(checked).ok())?
    }
}

pub(crate) fn checksum(namespace: NamespaceId, checked: &[u8]) -> [u8; 8] {
    XxHash3_64::oneshot_with_seed(u128::from_le_bytes(namespace.0) as u64, checked).to_le_bytes()
}

/// From the start of the index.
pub(crate) fn slot_offset(slot: u32) -> u64 {
    u64::from(slot) * SLOT_BYTES as u64
}

impl Entry {
    pub fn shape(&self) -> Shape {
        Shape { block_size: self.identity.size, blocks: self.blocks }
    }

    /// Whether the extents lie apart, inside `data`, and could hold this object.
    pub fn is_valid(&self, data: Extent) -> bool {
        let extents = &self.extents;
        let apart = |(at, extent): (usize, &Extent)| extents[..at].iter().all(|other| !other.overlaps(*extent));
        self.shape().is_valid()
            && extents.len() <= MAX_EXTENTS
            && extents.iter().all(|extent| extent.fits(data))
            && self.shape().is_footprint(self.footprint())
            && extents.iter().enumerate().all(apart)
    }

    fn footprint(&self) -> u64 {
        self.extents.iter().map(|extent| extent.length).sum()
    }

    pub fn slots_needed(&self) -> usize {
        self.extents.len().div_ceil(SLOT_EXTENTS)
    }

    pub fn encode(&self, namespace: NamespaceId) -> impl Iterator<Item = SlotBytes> {
        self.extents.chunks(SLOT_EXTENTS).zip(0..).map(move |(listed, part)| {
            let extents = std::array::from_fn(|at| listed.get(at).map(StoredExtent::of).unwrap_or_default());
            let Identity { key, object, size } = self.identity;
            let slot = StoredSlot {
                generation: self.generation,
                tenant: self.tenant,
                key,
                object,
                size: size as u32,
                counts: Counts::new(self, part),
                extents,
            };
            let mut bytes = [0; SLOT_BYTES];
            let (checked, tail) = bytes.split_at_mut(CHECKED_BYTES);
            slot.serialize(&mut &mut checked[..]).expect("a slot fits");
            tail.copy_from_slice(&checksum(namespace, checked));
            bytes
        })
    }

    /// Joins the slots of one copy, in order. `None` if one is missing, or the result is not valid.
    fn join(parts: &[(StoredSlot, u32)], data: Extent) -> Option<Self> {
        let first = &parts[0].0;
        let listed =
            |slot: &StoredSlot| slot.extents.into_iter().map(StoredExtent::extent).take_while(|it| it.length > 0);
        let entry = Self {
            tenant: first.tenant,
            identity: Identity { key: first.key, object: first.object, size: first.size.into() },
            blocks: first.counts.run_blocks(),
            generation: first.generation,
            extents: parts.iter().flat_map(|(slot, _)| listed(slot)).collect(),
        };
        (entry.is_valid(data) && Counts::new(&entry, first.counts.part()) == first.counts).then_some(entry)
    }
}

/// What a disk's slots are checked against.
#[derive(Clone, Copy)]
pub(crate) struct SlotBounds {
    first_id: NamespaceId,
    data: Extent,
}

impl Superblock {
    pub fn slot_bounds(&self) -> SlotBounds {
        SlotBounds { first_id: self.first_id(), data: self.geometry().data }
    }
}

/// The slots that must be left as they are, since they may hold entries that can't be read yet.
#[derive(Default)]
pub(crate) struct Unread {
    /// By first slot.
    pub blocks: BTreeSet<u32>,
    /// Parts of entries whose other parts have not been found.
    pub parts: BTreeMap<u32, SlotBytes>,
}

impl Unread {
    pub fn slots(&self) -> impl Iterator<Item = u32> {
        self.blocks.iter().flat_map(|&first| first..first + BLOCK_SLOTS).chain(self.parts.keys().copied())
    }

    /// Gives a slot's entry to `found`, or keeps it as a part of one. Returns false if it is neither.
    #[inline]
    pub fn decode(
        &mut self,
        SlotBounds { first_id, data }: SlotBounds,
        (bytes, number): (&SlotBytes, u32),
        found: &mut impl FnMut(Entry, &[u32]),
    ) -> bool {
        let Some(slot) = StoredSlot::decode(first_id, bytes) else { return false };
        match Entry::join(&[(slot, number)], data) {
            Some(entry) => found(entry, &[number]),
            None => _ = self.parts.insert(number, *bytes),
        }
        true
    }

    /// Gives `found` the entries whose parts are all here. Once no block is left to read, returns the other parts' slots.
    pub fn join_parts(
        &mut self,
        SlotBounds { first_id, data }: SlotBounds,
        found: &mut impl FnMut(Entry, &[u32]),
    ) -> Vec<u32> {
        let decode = |(&number, bytes)| Some((StoredSlot::decode(first_id, bytes)?, number));
        let mut parts = Vec::from_iter(self.parts.iter().filter_map(decode));
        parts.sort_unstable_by_key(|(slot, number)| (slot.generation, slot.object, slot.counts.part(), *number));
        for parts in parts.chunk_by(|(a, _), (b, _)| (a.generation, a.object) == (b.generation, b.object)) {
            if let Some(entry) = Entry::join(parts, data) {
                parts.iter().for_each(|(_, number)| _ = self.parts.remove(number));
                found(entry, &Vec::from_iter(parts.iter().map(|(_, number)| *number)));
            }
        }
        if self.blocks.is_empty() { mem::take(&mut self.parts).into_keys().collect() } else { Vec::new() }
    }
}
