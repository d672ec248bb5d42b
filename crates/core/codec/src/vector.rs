//! The operations that the codec needs on 64 bytes at once.

pub const LANES: usize = 64;

/// 64 unsigned bytes. Arithmetic wraps. Bit `i` of a mask stands for lane `i`.
pub trait Vector: Copy {
    fn load(bytes: &[u8; LANES]) -> Self;
    fn store(self, out: &mut [u8; LANES]);
    /// Hints that this address will be used soon. It need not be valid.
    fn prefetch(_address: *const u8) {}
    fn splat(byte: u8) -> Self;
    fn and(self, other: Self) -> Self;
    fn or(self, other: Self) -> Self;
    fn add(self, other: Self) -> Self;
    fn sub(self, other: Self) -> Self;
    fn min(self, other: Self) -> Self;
    fn max(self, other: Self) -> Self;
    fn shift_left(self, bits: u32) -> Self;
    fn shift_right(self, bits: u32) -> Self;
    /// Lanes 32 to 63, and then 0 to 31.
    fn swap_halves(self) -> Self;
    fn sum(self) -> usize;
    /// The table's entry for each lane, which is under 16.
    fn lookup(self, table: &[u8; 16]) -> Self;
    /// The even and the odd bytes of `self` followed by `next`.
    fn unzip(self, next: Self) -> (Self, Self);
    /// The inverse of [`Vector::unzip`].
    fn zip(self, odd: Self) -> (Self, Self);
    /// The lanes that are `bound` or more, which is at most 128.
    fn at_least(self, bound: u8) -> u64;
    /// The lanes that have this bit set.
    fn bit(self, bit: u32) -> u64;
    /// Sets this bit in the lanes of `mask`.
    fn set_bit(self, bit: u32, mask: u64) -> Self;
    /// Packs the lanes of `mask` at the front of `out`, and leaves anything in the rest of it.
    fn compress(self, mask: u64, out: &mut [u8; LANES]);
    /// Spreads the front of `packed` over the lanes of `mask`. The other lanes are zero.
    fn expand(packed: &[u8; LANES], mask: u64) -> Self;
}
