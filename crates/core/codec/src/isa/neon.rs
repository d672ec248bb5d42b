//! NEON, which every 64-bit Arm server has.

#![allow(clippy::undocumented_unsafe_blocks, reason = "see the parent module; each pointer is to a whole array")]

use std::arch::aarch64::*;
use std::arch::asm;
use std::arch::is_aarch64_feature_detected as is_feature_detected;

use super::shuffles::{COMPRESS, EXPAND};
use crate::vector::{LANES, Vector};

compile!("NEON", Neon, "neon");

#[derive(Clone, Copy)]
struct Neon(uint8x16_t, uint8x16_t, uint8x16_t, uint8x16_t);

/// The lowest bit of each byte.
const ONES: u64 = 0x0101_0101_0101_0101;

impl Neon {
    /// The whole architecture has NEON, so closures may use it too.
    #[inline(always)]
    fn map(self, operation: impl Fn(uint8x16_t) -> uint8x16_t) -> Self {
        Self(operation(self.0), operation(self.1), operation(self.2), operation(self.3))
    }

    /// In each lane, the bit that stands for it in its byte of a mask.
    #[inline(always)]
    fn own_bit() -> uint8x16_t {
        unsafe { vreinterpretq_u8_u64(vdupq_n_u64(0x8040_2010_0804_0201)) }
    }

    /// The mask of a comparison's result.
    #[inline(always)]
    fn to_mask(self) -> u64 {
        unsafe {
            let bits = self.map(|r| vandq_u8(r, Self::own_bit()));
            let nibbles = vpaddq_u8(vpaddq_u8(bits.0, bits.1), vpaddq_u8(bits.2, bits.3));
            vgetq_lane_u64::<0>(vreinterpretq_u64_u8(vpaddq_u8(nibbles, nibbles)))
        }
    }
}

/// As `shuffles::eighths`, with one count of bits for all eight: NEON has none for general registers.
#[inline(always)]
fn eighths(mask: u64) -> [(usize, usize); 8] {
    let counts = unsafe { vget_lane_u64::<0>(vreinterpret_u64_u8(vcnt_u8(vcreate_u8(mask)))) };
    let before = counts.wrapping_mul(ONES << 8);
    std::array::from_fn(|i| (usize::from((mask >> (8 * i)) as u8), usize::from((before >> (8 * i)) as u8)))
}

#[inline(always)]
fn shuffle(bytes: &[u8], sources: &[u8; 8], out: &mut [u8]) {
    unsafe { vst1_u8(out[..8].as_mut_ptr(), vtbl1_u8(vld1_u8(bytes[..8].as_ptr()), vld1_u8(sources.as_ptr()))) }
}

impl Vector for Neon {
    lanewise!([0 1 2 3] and = vandq_u8, or = vorrq_u8, add = vaddq_u8, sub = vsubq_u8, min = vminq_u8, max = vmaxq_u8);

    #[inline(always)]
    fn load(bytes: &[u8; LANES]) -> Self {
        let registers = unsafe { vld1q_u8_x4(bytes.as_ptr()) };
        Self(registers.0, registers.1, registers.2, registers.3)
    }

    #[inline(always)]
    fn store(self, out: &mut [u8; LANES]) {
        for (register, out) in [self.0, self.1, self.2, self.3].into_iter().zip(out.as_chunks_mut::<16>().0) {
            unsafe { vst1q_u8(out.as_mut_ptr(), register) }
        }
    }

    #[inline(always)]
    fn prefetch(address: *const u8) {
        unsafe { asm!("prfm pldl2keep, [{}]", in(reg) address, options(nostack, readonly, preserves_flags)) }
    }

    #[inline(always)]
    fn splat(byte: u8) -> Self {
        let register = unsafe { vdupq_n_u8(byte) };
        Self(register, register, register, register)
    }

    #[inline(always)]
    fn shift_left(self, bits: u32) -> Self {
        unsafe { self.map(|r| vshlq_u8(r, vdupq_n_s8(bits as i8))) }
    }

    #[inline(always)]
    fn shift_right(self, bits: u32) -> Self {
        unsafe { self.map(|r| vshlq_u8(r, vdupq_n_s8(-(bits as i8)))) }
    }

    #[inline(always)]
    fn swap_halves(self) -> Self {
        Self(self.2, self.3, self.0, self.1)
    }

    #[inline(always)]
    fn sum(self) -> usize {
        unsafe {
            let halves = (vpadalq_u8(vpaddlq_u8(self.0), self.1), vpadalq_u8(vpaddlq_u8(self.2), self.3));
            vaddvq_u16(vaddq_u16(halves.0, halves.1)).into()
        }
    }

    #[inline(always)]
    fn lookup(self, table: &[u8; 16]) -> Self {
        unsafe { self.map(|r| vqtbl1q_u8(vld1q_u8(table.as_ptr()), r)) }
    }

    #[inline(always)]
    fn unzip(self, next: Self) -> (Self, Self) {
        let [a, b, c, d] = unsafe {
            [vuzpq_u8(self.0, self.1), vuzpq_u8(self.2, self.3), vuzpq_u8(next.0, next.1), vuzpq_u8(next.2, next.3)]
        };
        (Self(a.0, b.0, c.0, d.0), Self(a.1, b.1, c.1, d.1))
    }

    #[inline(always)]
    fn zip(self, odd: Self) -> (Self, Self) {
        let [a, b, c, d] = unsafe {
            [vzipq_u8(self.0, odd.0), vzipq_u8(self.1, odd.1), vzipq_u8(self.2, odd.2), vzipq_u8(self.3, odd.3)]
        };
        (Self(a.0, a.1, b.0, b.1), Self(c.0, c.1, d.0, d.1))
    }

    #[inline(always)]
    fn at_least(self, bound: u8) -> u64 {
        unsafe { self.map(|r| vcgeq_u8(r, vdupq_n_u8(bound))).to_mask() }
    }

    #[inline(always)]
    fn bit(self, bit: u32) -> u64 {
        unsafe { self.map(|r| vtstq_u8(r, vdupq_n_u8(1 << bit))).to_mask() }
    }

    #[inline(always)]
    fn set_bit(self, bit: u32, mask: u64) -> Self {
        const OWN_BYTE: [[u8; 8]; 8] = [[0; 8], [1; 8], [2; 8], [3; 8], [4; 8], [5; 8], [6; 8], [7; 8]];
        let own_byte = Self::load(&OWN_BYTE.as_flattened().as_chunks().0[0]);
        let lanes = unsafe {
            own_byte.map(|r| vtstq_u8(vqtbl1q_u8(vreinterpretq_u8_u64(vdupq_n_u64(mask)), r), Self::own_bit()))
        };
        self.or(lanes.and(Self::splat(1 << bit)))
    }

    #[inline(always)]
    fn compress(self, mask: u64, out: &mut [u8; LANES]) {
        let mut lanes = [0; LANES];
        self.store(&mut lanes);
        for (lanes, (bits, before)) in lanes.chunks_exact(8).zip(eighths(mask)) {
            shuffle(lanes, &COMPRESS[bits], &mut out[before..]);
        }
    }

    #[inline(always)]
    fn expand(packed: &[u8; LANES], mask: u64) -> Self {
        let mut lanes = [0; LANES];
        for (lanes, (bits, before)) in lanes.chunks_exact_mut(8).zip(eighths(mask)) {
            shuffle(&packed[before..], &EXPAND[bits], lanes);
        }
        Self::load(&lanes)
    }
}
