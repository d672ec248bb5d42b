//! A copy's size, as far as an entry has room for it.

use kvkeep_protocol::limits::BLOCK_BYTES;

/// Three steps to each doubling.
#[derive(Clone, Copy)]
pub struct Size(u32);

impl Size {
    pub const BITS: u32 = 6;

    pub fn of(bytes: u64) -> Self {
        Self((bytes / BLOCK_BYTES).clamp(1, 1 << 20).pow(3).ilog2())
    }

    /// Within 13%.
    pub fn bytes(self) -> u64 {
        ([18, 23, 29][self.0 as usize % 3] * BLOCK_BYTES / 16) << (self.0 / 3)
    }

    pub fn pack(self) -> u32 {
        self.0
    }

    /// Ignores all but the low [`Self::BITS`].
    pub fn unpack(bits: u32) -> Self {
        Self(bits % (1 << Self::BITS))
    }
}
