//! Plain Rust, for any CPU. It is also the plainest statement of what each operation means.

use std::array::from_fn;

use super::shuffles::{COMPRESS, EXPAND, eighths};
use crate::vector::{LANES, Vector};

compile!("portable", Portable);

#[derive(Clone, Copy)]
struct Portable([u8; LANES]);

/// The lowest bit of each byte.
const ONES: u64 = 0x0101_0101_0101_0101;

impl Portable {
    #[inline(always)]
    fn with(self, other: Self, operation: impl Fn(u8, u8) -> u8) -> Self {
        Self(from_fn(|lane| operation(self.0[lane], other.0[lane])))
    }
}

impl Vector for Portable {
    fn load(bytes: &[u8; LANES]) -> Self {
        Self(*bytes)
    }

    fn store(self, out: &mut [u8; LANES]) {
        *out = self.0;
    }

    fn splat(byte: u8) -> Self {
        Self([byte; LANES])
    }

    fn and(self, other: Self) -> Self {
        self.with(other, |a, b| a & b)
    }

    fn or(self, other: Self) -> Self {
        self.with(other, |a, b| a | b)
    }

    fn add(self, other: Self) -> Self {
        self.with(other, u8::wrapping_add)
    }

    fn sub(self, other: Self) -> Self {
        self.with(other, u8::wrapping_sub)
    }

    fn min(self, other: Self) -> Self {
        self.with(other, u8::min)
    }

    fn max(self, other: Self) -> Self {
        self.with(other, u8::max)
    }

    fn shift_left(self, bits: u32) -> Self {
        Self(from_fn(|lane| self.0[lane] << bits))
    }

    fn shift_right(self, bits: u32) -> Self {
        Self(from_fn(|lane| self.0[lane] >> bits))
    }

    fn swap_halves(self) -> Self {
        Self(from_fn(|lane| self.0[lane ^ (LANES / 2)]))
    }

    fn sum(self) -> usize {
        self.0.iter().map(|&byte| u16::from(byte)).sum::<u16>().into()
    }

    fn lookup(self, table: &[u8; 16]) -> Self {
        Self(from_fn(|lane| table[usize::from(self.0[lane] % 16)]))
    }

    fn unzip(self, next: Self) -> (Self, Self) {
        let both = [self.0, next.0];
        let pairs: &[[u8; 2]] = both.as_flattened().as_chunks().0;
        (Self(from_fn(|lane| pairs[lane][0])), Self(from_fn(|lane| pairs[lane][1])))
    }

    fn zip(self, odd: Self) -> (Self, Self) {
        let pairs: [[u8; 2]; LANES] = from_fn(|lane| [self.0[lane], odd.0[lane]]);
        let both = pairs.as_flattened().as_chunks().0;
        (Self(both[0]), Self(both[1]))
    }

    fn at_least(self, bound: u8) -> u64 {
        Self(from_fn(|lane| (self.0[lane] >= bound).into())).bit(0)
    }

    fn bit(self, bit: u32) -> u64 {
        // The product gathers the lowest bit of each byte in the highest byte.
        let gather = |word| ((u64::from_le_bytes(word) >> bit & ONES).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8;
        u64::from_le_bytes(from_fn(|eighth| gather(self.0.as_chunks().0[eighth])))
    }

    fn set_bit(self, bit: u32, mask: u64) -> Self {
        // The table has the highest bit clear in the lanes of the mask.
        let spread = |bits: u8| ((!u64::from_le_bytes(EXPAND[usize::from(bits)]) >> 7 & ONES) << bit).to_le_bytes();
        self.or(Self(mask.to_le_bytes().map(spread).as_flattened().as_chunks().0[0]))
    }

    fn compress(self, mask: u64, out: &mut [u8; LANES]) {
        for (lanes, (bits, before)) in self.0.as_chunks::<8>().0.iter().zip(eighths(mask)) {
            out[before..before + 8].copy_from_slice(&COMPRESS[bits].map(|lane| lanes[usize::from(lane % 8)]));
        }
    }

    fn expand(packed: &[u8; LANES], mut mask: u64) -> Self {
        let mut lanes = [0; LANES];
        for &byte in &packed[..mask.count_ones() as usize] {
            lanes[mask.trailing_zeros() as usize % LANES] = byte;
            mask &= mask - 1;
        }
        Self(lanes)
    }
}
