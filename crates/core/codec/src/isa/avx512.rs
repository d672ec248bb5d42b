//! AVX-512 with its byte permutes: Ice Lake, Zen 4 and later.

#![allow(clippy::undocumented_unsafe_blocks, reason = "see the parent module; each pointer is to a whole array")]

use std::arch::is_x86_feature_detected as is_feature_detected;
use std::arch::x86_64::*;

use crate::vector::{LANES, Vector};

compile!("AVX-512", Avx512, "avx512bw", "avx512vbmi", "avx512vbmi2", "bmi2", "popcnt");

#[derive(Clone, Copy)]
struct Avx512(__m512i);

/// For each lane of the results of `unzip` and of `zip`, its source among the 128 lanes of their arguments.
const SOURCES: [[u8; LANES]; 4] = {
    let mut sources = [[0; LANES]; 4];
    let mut lane = 0;
    while lane < LANES {
        sources[0][lane] = (2 * lane) as u8;
        sources[1][lane] = (2 * lane + 1) as u8;
        sources[2][lane] = (lane / 2 + lane % 2 * LANES) as u8;
        sources[3][lane] = (lane / 2 + lane % 2 * LANES + LANES / 2) as u8;
        lane += 1;
    }
    sources
};

impl Avx512 {
    #[inline(always)]
    fn permute(self, next: Self, sources: &[u8; LANES]) -> Self {
        unsafe { Self(_mm512_permutex2var_epi8(self.0, Self::load(sources).0, next.0)) }
    }
}

impl Vector for Avx512 {
    lanewise!([0]
        and = _mm512_and_si512,
        or = _mm512_or_si512,
        add = _mm512_add_epi8,
        sub = _mm512_sub_epi8,
        min = _mm512_min_epu8,
        max = _mm512_max_epu8,
    );

    #[inline(always)]
    fn load(bytes: &[u8; LANES]) -> Self {
        unsafe { Self(_mm512_loadu_si512(bytes.as_ptr().cast())) }
    }

    #[inline(always)]
    fn store(self, out: &mut [u8; LANES]) {
        unsafe { _mm512_storeu_si512(out.as_mut_ptr().cast(), self.0) }
    }

    #[inline(always)]
    fn prefetch(address: *const u8) {
        unsafe { _mm_prefetch::<_MM_HINT_T1>(address.cast()) }
    }

    #[inline(always)]
    fn splat(byte: u8) -> Self {
        unsafe { Self(_mm512_set1_epi8(byte as i8)) }
    }

    #[inline(always)]
    fn shift_left(self, bits: u32) -> Self {
        unsafe { Self(_mm512_sll_epi16(self.0, _mm_cvtsi32_si128(bits as i32))).and(Self::splat(0xff << bits)) }
    }

    #[inline(always)]
    fn shift_right(self, bits: u32) -> Self {
        unsafe { Self(_mm512_srl_epi16(self.0, _mm_cvtsi32_si128(bits as i32))).and(Self::splat(0xff >> bits)) }
    }

    #[inline(always)]
    fn swap_halves(self) -> Self {
        unsafe { Self(_mm512_shuffle_i64x2::<0b01_00_11_10>(self.0, self.0)) }
    }

    #[inline(always)]
    fn sum(self) -> usize {
        unsafe { _mm512_reduce_add_epi64(_mm512_sad_epu8(self.0, _mm512_setzero_si512())) as usize }
    }

    #[inline(always)]
    fn lookup(self, table: &[u8; 16]) -> Self {
        unsafe { Self(_mm512_shuffle_epi8(_mm512_broadcast_i32x4(_mm_loadu_si128(table.as_ptr().cast())), self.0)) }
    }

    #[inline(always)]
    fn unzip(self, next: Self) -> (Self, Self) {
        (self.permute(next, &SOURCES[0]), self.permute(next, &SOURCES[1]))
    }

    #[inline(always)]
    fn zip(self, odd: Self) -> (Self, Self) {
        (self.permute(odd, &SOURCES[2]), self.permute(odd, &SOURCES[3]))
    }

    #[inline(always)]
    fn at_least(self, bound: u8) -> u64 {
        unsafe { _mm512_cmpge_epu8_mask(self.0, Self::splat(bound).0) }
    }

    #[inline(always)]
    fn bit(self, bit: u32) -> u64 {
        unsafe { _mm512_test_epi8_mask(self.0, Self::splat(1 << bit).0) }
    }

    #[inline(always)]
    fn set_bit(self, bit: u32, mask: u64) -> Self {
        unsafe { self.or(Self(_mm512_maskz_set1_epi8(mask, 1 << bit))) }
    }

    #[inline(always)]
    fn compress(self, mask: u64, out: &mut [u8; LANES]) {
        // The instruction's form that stores straight to memory is very slow on Zen 4.
        unsafe { Self(_mm512_mask_compress_epi8(self.0, mask, self.0)).store(out) }
    }

    #[inline(always)]
    fn expand(packed: &[u8; LANES], mask: u64) -> Self {
        unsafe { Self(_mm512_maskz_expand_epi8(mask, Self::load(packed).0)) }
    }
}
