//! Ranges of a disk file, and how much of one an object takes.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    limits::{BLOCK_BYTES, CHUNK_BYTES, MAX_DISK_BYTES},
    wire::Wire,
};

/// A range of a disk file in bytes. Both numbers are multiples of [`BLOCK_BYTES`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Wire)]
pub struct Extent {
    pub offset: u64,
    pub length: u64,
}

impl Extent {
    pub fn end(self) -> u64 {
        self.offset.saturating_add(self.length)
    }

    pub fn overlaps(self, other: Extent) -> bool {
        self.offset < other.end() && other.offset < self.end()
    }

    /// Whether this is a whole number of blocks, at least one, inside `bounds`.
    pub fn fits(self, bounds: Extent) -> bool {
        self.length > 0
            && (self.offset | self.length).is_multiple_of(BLOCK_BYTES)
            && bounds.offset <= self.offset
            && self.end() <= bounds.end()
    }
}

/// What a namespace can hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Wire)]
pub struct Geometry {
    /// The part of the file that holds bodies.
    pub data: Extent,
    /// How many extents, over all records and reservations, the disk's index has room for.
    pub max_extents: u64,
}

impl Geometry {
    /// The most that a disk's index may hold.
    pub const MOST_EXTENTS: u64 = (1 << 25) - 1;

    pub fn is_valid(self) -> bool {
        (1..=Self::MOST_EXTENTS).contains(&self.max_extents)
            && self.data.fits(Extent { offset: 0, length: MAX_DISK_BYTES })
    }
}

pub fn chunk_count(size: u64) -> u32 {
    size.div_ceil(CHUNK_BYTES as u64) as u32
}

/// The length of an object's chunk. Only the last may be short.
pub fn chunk_length(size: u64, index: u32) -> usize {
    size.saturating_sub(u64::from(index) * CHUNK_BYTES as u64).min(CHUNK_BYTES as u64) as usize
}

/// The disk space of an uncompressed copy, and so the most that any takes: the body, then an 8-byte checksum for each
/// chunk, in whole blocks. These bytes run through the copy's extents in the order that they are listed.
pub fn footprint(size: u64) -> u64 {
    (size + 8 * u64::from(chunk_count(size))).next_multiple_of(BLOCK_BYTES)
}

/// The disk space of a compressed copy whose chunks add up to `stored` bytes: those, and at the very end a checksum and
/// a 4-byte length for each. A copy is compressed exactly if that takes less space than [`footprint`].
pub fn compressed_footprint(size: u64, stored: u64) -> u64 {
    (stored + 12 * u64::from(chunk_count(size))).next_multiple_of(BLOCK_BYTES)
}

/// Whether a copy of an object of `size` bytes may take `bytes` of disk: whole blocks, from one up to [`footprint`].
pub fn is_footprint(size: u64, bytes: u64) -> bool {
    bytes.is_multiple_of(BLOCK_BYTES) && (BLOCK_BYTES..=footprint(size)).contains(&bytes)
}
