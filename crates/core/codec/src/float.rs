//! Takes a group of 64 floating-point values apart into their exponents and the rest, and puts them together again.

use crate::vector::{LANES, Vector};

/// A type of value, with its byte in a block's header. All are little-endian.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Float {
    Bf16 = 2,
    F16 = 3,
    F32 = 4,
    E4m3 = 5,
    E5m2 = 6,
}

/// A group of values, as one vector for each of their bytes.
pub struct Fields<V> {
    /// Holds all of the exponent.
    pub top: V,
    /// Only the first `width() - 1` count.
    pub lower: [V; 3],
}

impl Float {
    pub const ALL: [Self; 5] = [Self::Bf16, Self::F16, Self::F32, Self::E4m3, Self::E5m2];

    /// Bytes in a value.
    pub const fn width(self) -> usize {
        match self {
            Self::E4m3 | Self::E5m2 => 1,
            Self::Bf16 | Self::F16 => 2,
            Self::F32 => 4,
        }
    }

    /// The bits of [`Fields::top`] that are not exponent.
    pub const fn spare_bits(self) -> &'static [u32] {
        match self {
            Self::Bf16 | Self::F32 => &[],
            Self::F16 | Self::E5m2 => &[0, 1, 7],
            Self::E4m3 => &[0, 1, 2, 7],
        }
    }

    #[inline(always)]
    pub fn exponents<V: Vector>(self, top: V) -> V {
        match self {
            Self::Bf16 | Self::F32 => top,
            Self::F16 | Self::E5m2 => top.shift_right(2).and(V::splat(0x1f)),
            Self::E4m3 => top.shift_right(3).and(V::splat(0x0f)),
        }
    }

    /// [`Fields::top`] with its spare bits clear.
    #[inline(always)]
    pub fn top<V: Vector>(self, exponents: V) -> V {
        match self {
            Self::Bf16 | Self::F32 => exponents,
            Self::F16 | Self::E5m2 => exponents.shift_left(2),
            Self::E4m3 => exponents.shift_left(3),
        }
    }

    #[inline(always)]
    pub fn split<V: Vector>(self, group: &[[u8; LANES]]) -> Fields<V> {
        let first = V::load(&group[0]);
        match self {
            Self::E4m3 | Self::E5m2 => Fields { top: first, lower: [first; 3] },
            Self::F16 => {
                let (low, top) = first.unzip(V::load(&group[1]));
                Fields { top, lower: [low; 3] }
            }
            Self::Bf16 => {
                let (low, high) = first.unzip(V::load(&group[1]));
                let (rest, top) = extract_exponent(low, high);
                Fields { top, lower: [rest; 3] }
            }
            Self::F32 => {
                let (even, odd) = first.unzip(V::load(&group[1]));
                let (later_even, later_odd) = V::load(&group[2]).unzip(V::load(&group[3]));
                let ((byte0, byte2), (byte1, byte3)) = (even.unzip(later_even), odd.unzip(later_odd));
                let (rest, top) = extract_exponent(byte2, byte3);
                Fields { top, lower: [byte0, byte1, rest] }
            }
        }
    }

    #[inline(always)]
    pub fn join<V: Vector>(self, Fields { top, lower }: Fields<V>, group: &mut [[u8; LANES]]) {
        match self {
            Self::E4m3 | Self::E5m2 => top.store(&mut group[0]),
            Self::F16 => store_zipped(lower[0], top, group),
            Self::Bf16 => {
                let (low, high) = insert_exponent(lower[0], top);
                store_zipped(low, high, group);
            }
            Self::F32 => {
                let (byte2, byte3) = insert_exponent(lower[2], top);
                let ((even, later_even), (odd, later_odd)) = (lower[0].zip(byte2), lower[1].zip(byte3));
                store_zipped(even, odd, group);
                store_zipped(later_even, later_odd, &mut group[2..]);
            }
        }
    }
}

#[inline(always)]
fn store_zipped<V: Vector>(even: V, odd: V, out: &mut [[u8; LANES]]) {
    let (first, second) = even.zip(odd);
    first.store(&mut out[0]);
    second.store(&mut out[1]);
}

/// An 8-bit exponent straddles a value's two highest bytes. Gives the sign with 7 bits of mantissa, and the exponent.
#[inline(always)]
fn extract_exponent<V: Vector>(low: V, high: V) -> (V, V) {
    (with_sign_of(high, low), high.add(high).or(low.shift_right(7)))
}

#[inline(always)]
fn insert_exponent<V: Vector>(rest: V, exponent: V) -> (V, V) {
    (with_sign_of(exponent.shift_left(7), rest), with_sign_of(rest, exponent.shift_right(1)))
}

/// The highest bit of `sign`, and the other seven of `bits`.
#[inline(always)]
fn with_sign_of<V: Vector>(sign: V, bits: V) -> V {
    sign.and(V::splat(0x80)).or(bits.and(V::splat(0x7f)))
}
