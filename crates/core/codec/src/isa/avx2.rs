//! AVX2. It avoids `pext` and `pdep`, which are slow on Zen 2.

#![allow(clippy::undocumented_unsafe_blocks, reason = "see the parent module; each pointer is to a whole array")]

use std::arch::is_x86_feature_detected as is_feature_detected;
use std::arch::x86_64::*;

use super::shuffles::{COMPRESS, EXPAND, eighths};
use crate::vector::{LANES, Vector};

compile!("AVX2", Avx2, "avx2", "bmi2", "popcnt");

#[derive(Clone, Copy)]
struct Avx2(__m256i, __m256i);

/// The shuffle that spreads 16 lanes is the sum of an entry for each of their mask's two bytes.
static EXPAND_PAIRS: [[[u8; 16]; 256]; 2] = {
    let [mut first, mut second] = [[[0; 16]; 256]; 2];
    let mut entry = 0;
    while entry < 256 * 8 {
        let (mask, lane) = (entry / 8, entry % 8);
        (first[mask][lane], first[mask][8 + lane]) = (EXPAND[mask][lane], mask.count_ones() as u8);
        second[mask][8 + lane] = EXPAND[mask][lane];
        entry += 1;
    }
    [first, second]
};

/// Evaluates an expression for each of a vector's two registers.
macro_rules! each {
    ($vector:expr, |$register:ident| $result:expr) => {{
        let Avx2(first, second) = $vector;
        let $register = first;
        let first = $result;
        let $register = second;
        Avx2(first, $result)
    }};
}

impl Avx2 {
    #[inline(always)]
    fn highest_bits(self) -> u64 {
        unsafe { u64::from(_mm256_movemask_epi8(self.0) as u32) | u64::from(_mm256_movemask_epi8(self.1) as u32) << 32 }
    }

    /// The low bytes of 16-bit lanes whose high bytes are zero.
    #[inline(always)]
    fn narrow(self) -> __m256i {
        unsafe { _mm256_permute4x64_epi64::<0b11_01_10_00>(_mm256_packus_epi16(self.0, self.1)) }
    }
}

/// Interleaves two registers.
#[inline(always)]
fn interleave(even: __m256i, odd: __m256i) -> Avx2 {
    unsafe {
        let (low, high) = (_mm256_unpacklo_epi8(even, odd), _mm256_unpackhi_epi8(even, odd));
        Avx2(_mm256_permute2x128_si256::<0x20>(low, high), _mm256_permute2x128_si256::<0x31>(low, high))
    }
}

/// Packs each 8 bytes of a register within themselves, by four of [`eighths`].
#[inline(always)]
fn pack(bytes: __m256i, eighths: &[(usize, usize)]) -> __m256i {
    let entry = |i: usize| i64::from_le_bytes(COMPRESS[eighths[i].0]);
    unsafe {
        let upper = 0x0808_0808_0808_0808;
        let sources = _mm256_setr_epi64x(entry(0), entry(1), entry(2), entry(3));
        _mm256_shuffle_epi8(bytes, _mm256_or_si256(sources, _mm256_setr_epi64x(0, upper, 0, upper)))
    }
}

/// Spreads the bytes from `start` on over 32 lanes.
#[inline(always)]
fn expand_half(packed: &[u8; LANES], start: u32, mask: u32) -> __m256i {
    let [a, b, c, d] = mask.to_le_bytes().map(usize::from);
    let (start, [first, second]) = (start as usize, &EXPAND_PAIRS);
    let middle = start + (mask as u16).count_ones() as usize;
    unsafe {
        let sources = _mm256_add_epi8(load_halves(&first[a], &first[c]), load_halves(&second[b], &second[d]));
        _mm256_shuffle_epi8(load_halves(&packed[start..], &packed[middle..]), sources)
    }
}

#[inline(always)]
fn load_halves(low: &[u8], high: &[u8]) -> __m256i {
    unsafe { _mm256_loadu2_m128i(high[..16].as_ptr().cast(), low[..16].as_ptr().cast()) }
}

impl Vector for Avx2 {
    lanewise!([0 1]
        and = _mm256_and_si256,
        or = _mm256_or_si256,
        add = _mm256_add_epi8,
        sub = _mm256_sub_epi8,
        min = _mm256_min_epu8,
        max = _mm256_max_epu8,
    );

    #[inline(always)]
    fn load(bytes: &[u8; LANES]) -> Self {
        unsafe { Self(_mm256_loadu_si256(bytes.as_ptr().cast()), _mm256_loadu_si256(bytes[32..].as_ptr().cast())) }
    }

    #[inline(always)]
    fn store(self, out: &mut [u8; LANES]) {
        unsafe {
            _mm256_storeu_si256(out.as_mut_ptr().cast(), self.0);
            _mm256_storeu_si256(out[32..].as_mut_ptr().cast(), self.1);
        }
    }

    #[inline(always)]
    fn prefetch(address: *const u8) {
        unsafe { _mm_prefetch::<_MM_HINT_T1>(address.cast()) }
    }

    #[inline(always)]
    fn splat(byte: u8) -> Self {
        unsafe { Self(_mm256_set1_epi8(byte as i8), _mm256_set1_epi8(byte as i8)) }
    }

    #[inline(always)]
    fn shift_left(self, bits: u32) -> Self {
        unsafe { each!(self, |r| _mm256_sll_epi16(r, _mm_cvtsi32_si128(bits as i32))).and(Self::splat(0xff << bits)) }
    }

    #[inline(always)]
    fn shift_right(self, bits: u32) -> Self {
        unsafe { each!(self, |r| _mm256_srl_epi16(r, _mm_cvtsi32_si128(bits as i32))).and(Self::splat(0xff >> bits)) }
    }

    #[inline(always)]
    fn swap_halves(self) -> Self {
        Self(self.1, self.0)
    }

    #[inline(always)]
    fn sum(self) -> usize {
        unsafe {
            let Self(first, second) = each!(self, |r| _mm256_sad_epu8(r, _mm256_setzero_si256()));
            let four = _mm256_add_epi64(first, second);
            let two = _mm_add_epi64(_mm256_castsi256_si128(four), _mm256_extracti128_si256::<1>(four));
            _mm_cvtsi128_si64(_mm_add_epi64(two, _mm_unpackhi_epi64(two, two))) as usize
        }
    }

    #[inline(always)]
    fn lookup(self, table: &[u8; 16]) -> Self {
        unsafe {
            let table = _mm256_broadcastsi128_si256(_mm_loadu_si128(table.as_ptr().cast()));
            each!(self, |r| _mm256_shuffle_epi8(table, r))
        }
    }

    #[inline(always)]
    fn unzip(self, next: Self) -> (Self, Self) {
        unsafe {
            let low = Self(_mm256_set1_epi16(0xff), _mm256_set1_epi16(0xff));
            let high = (each!(self, |r| _mm256_srli_epi16::<8>(r)), each!(next, |r| _mm256_srli_epi16::<8>(r)));
            (Self(self.and(low).narrow(), next.and(low).narrow()), Self(high.0.narrow(), high.1.narrow()))
        }
    }

    #[inline(always)]
    fn zip(self, odd: Self) -> (Self, Self) {
        (interleave(self.0, odd.0), interleave(self.1, odd.1))
    }

    #[inline(always)]
    fn at_least(self, bound: u8) -> u64 {
        unsafe { each!(self, |r| _mm256_adds_epu8(r, _mm256_set1_epi8((128 - bound) as i8))).highest_bits() }
    }

    #[inline(always)]
    fn bit(self, bit: u32) -> u64 {
        unsafe { each!(self, |r| _mm256_sll_epi16(r, _mm_cvtsi32_si128(7 - bit as i32))).highest_bits() }
    }

    #[inline(always)]
    fn set_bit(self, bit: u32, mask: u64) -> Self {
        unsafe {
            const EACH: i64 = 0x0101_0101_0101_0101;
            let own_byte = _mm256_setr_epi64x(0, EACH, 2 * EACH, 3 * EACH);
            let own_bit = _mm256_set1_epi64x(0x8040_2010_0804_0201_u64 as i64);
            let halves = Self(_mm256_set1_epi32(mask as i32), _mm256_set1_epi32((mask >> 32) as i32));
            let bits = each!(halves, |r| _mm256_and_si256(_mm256_shuffle_epi8(r, own_byte), own_bit));
            self.or(each!(bits, |r| _mm256_cmpeq_epi8(r, own_bit)).and(Self::splat(1 << bit)))
        }
    }

    #[inline(always)]
    fn compress(self, mask: u64, out: &mut [u8; LANES]) {
        let eighths = eighths(mask);
        let mut packed = [0; LANES];
        Self(pack(self.0, &eighths[..4]), pack(self.1, &eighths[4..])).store(&mut packed);
        for (bytes, (_, before)) in packed.as_chunks::<8>().0.iter().zip(eighths) {
            out[before..before + 8].copy_from_slice(bytes);
        }
    }

    #[inline(always)]
    fn expand(packed: &[u8; LANES], mask: u64) -> Self {
        Self(expand_half(packed, 0, mask as u32), expand_half(packed, (mask as u32).count_ones(), (mask >> 32) as u32))
    }
}
