//! A **run** is one object that holds consecutive blocks of one save, all of one size. A lone key is a run of one.
//!
//! A chunk never spans blocks, and is checksummed under its own block's [`Identity`]. So any range of a run's blocks can be
//! moved and verified by itself, and a chunk of one block never passes for another's.

use std::ops::Range;

use crate::{
    Few, Identity, KeyDigest, ObjectId, chunk_count, chunk_length,
    limits::{BLOCK_BYTES, CHUNK_BYTES, MAX_OBJECT_BYTES},
    wire::Wire,
};

pub const MAX_RUN_BLOCKS: usize = 256;

/// The sizes of a run, or of a range of its blocks. Its chunks are numbered from zero, block after block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Shape {
    pub block_size: u64,
    pub blocks: u16,
}

/// Where a chunk lies among blocks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChunkPlace {
    pub block: usize,
    /// Among that block's chunks.
    pub index: u32,
    /// In that block.
    pub bytes: Range<usize>,
}

impl Shape {
    pub const fn lone(size: u64) -> Self {
        Self { block_size: size, blocks: 1 }
    }

    /// The other methods may be used only on a valid shape.
    pub fn is_valid(self) -> bool {
        let bytes = self.block_size.saturating_mul(self.blocks.into());
        usize::from(self.blocks) <= MAX_RUN_BLOCKS && (1..=MAX_OBJECT_BYTES).contains(&bytes)
    }

    /// Of all its blocks.
    pub fn bytes(self) -> u64 {
        self.block_size * u64::from(self.blocks)
    }

    pub fn chunks_per_block(self) -> u32 {
        chunk_count(self.block_size)
    }

    pub fn chunks(self) -> u32 {
        self.chunks_per_block() * u32::from(self.blocks)
    }

    /// How many chunks in a row are sure to fit in so many bytes.
    pub fn chunks_within(self, bytes: usize) -> u32 {
        (bytes / CHUNK_BYTES.min(self.block_size as usize)) as u32
    }

    pub fn chunk(self, index: u32) -> ChunkPlace {
        let (block, index) = (index / self.chunks_per_block(), index % self.chunks_per_block());
        let start = index as usize * CHUNK_BYTES;
        ChunkPlace { block: block as usize, index, bytes: start..start + chunk_length(self.block_size, index) }
    }

    /// What a copy's table needs for the blocks' digests and their checksum. A run of one has its digest in the index.
    pub fn digest_bytes(self) -> u64 {
        if self.blocks > 1 { size_of::<KeyDigest>() as u64 * u64::from(self.blocks) + 8 } else { 0 }
    }

    /// The disk space of an uncompressed copy, and so the most that any takes: the blocks, an 8-byte checksum for each chunk,
    /// and the digests.
    pub fn footprint(self) -> u64 {
        (self.bytes() + 8 * u64::from(self.chunks()) + self.digest_bytes()).next_multiple_of(BLOCK_BYTES)
    }

    /// The disk space of a compressed copy whose chunks add up to `stored` bytes. Each chunk has a 4-byte length too.
    pub fn compressed_footprint(self, stored: u64) -> u64 {
        (stored + 12 * u64::from(self.chunks()) + self.digest_bytes()).next_multiple_of(BLOCK_BYTES)
    }

    /// What to reserve for blocks that compress to `stored` bytes. A copy is compressed exactly if that saves space.
    pub fn least_footprint(self, stored: u64) -> u64 {
        self.compressed_footprint(stored).min(self.footprint())
    }

    /// Whether a copy may take `bytes` of disk.
    pub fn is_footprint(self, bytes: u64) -> bool {
        bytes.is_multiple_of(BLOCK_BYTES) && (BLOCK_BYTES..=self.footprint()).contains(&bytes)
    }
}

/// Consecutive blocks of one run, which is what a transfer moves. A write or a copy names them all.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Wire)]
pub struct Blocks {
    pub object: ObjectId,
    pub block_size: u64,
    /// The place in the run of the first of `keys`.
    pub first: u16,
    pub keys: Few<KeyDigest>,
}

impl From<Identity> for Blocks {
    /// A run of one.
    fn from(Identity { key, object, size }: Identity) -> Self {
        Self { object, block_size: size, first: 0, keys: [key].into() }
    }
}

impl Blocks {
    /// Check this of any that another process has sent, before all else.
    pub fn is_valid(&self) -> bool {
        usize::from(self.first) + self.count() <= MAX_RUN_BLOCKS && self.shape().is_valid()
    }

    /// Whether these could be all of a run.
    pub fn is_valid_run(&self) -> bool {
        self.first == 0 && self.is_valid()
    }

    pub fn count(&self) -> usize {
        self.keys.len()
    }

    /// Of these blocks alone.
    pub fn shape(&self) -> Shape {
        Shape { block_size: self.block_size, blocks: self.count() as u16 }
    }

    pub fn bytes(&self) -> u64 {
        self.block_size.saturating_mul(self.count() as u64)
    }

    pub fn chunks(&self) -> u32 {
        self.shape().chunks()
    }

    /// How many of the run's chunks come before these blocks.
    pub fn first_chunk(&self) -> u32 {
        u32::from(self.first) * self.shape().chunks_per_block()
    }

    /// Their places in the run.
    pub fn places(&self) -> Range<u16> {
        self.first..self.first + self.count() as u16
    }

    /// Of one of these, counted from the first of them.
    pub fn identity(&self, block: usize) -> Identity {
        Identity { key: self.keys[block], object: self.object, size: self.block_size }
    }

    /// Some of these, counted from the first of them.
    pub fn slice(&self, range: Range<usize>) -> Self {
        Self { first: self.first + range.start as u16, keys: self.keys[range].into(), ..*self }
    }

    /// Takes in `next`, if it follows these in the same run.
    pub fn extend(&mut self, next: &Self) -> bool {
        let follows = (next.object, next.block_size, next.first) == (self.object, self.block_size, self.places().end);
        if follows {
            self.keys.extend_from_slice(&next.keys);
        }
        follows
    }

    /// Of a chunk, counted from the first of these blocks.
    pub fn checksum(&self, index: u32, stored: &[u8]) -> u64 {
        let ChunkPlace { block, index, .. } = self.shape().chunk(index);
        self.identity(block).checksum(index, stored)
    }
}
