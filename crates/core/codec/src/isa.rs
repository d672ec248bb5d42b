//! The codec as compiled for each instruction set, and the choice among them.
//!
//! Each instruction set's vector type is private to its module. It runs only through that module's `CODEC`, which
//! [`Codec::supported`] hands out only if the CPU has every feature that it names. That makes the intrinsics sound.

#![allow(unsafe_code)]

use std::sync::LazyLock;

use crate::block::{Scratch, Upcoming};
use crate::float::Float;

type Transform = unsafe fn(Float, &[u8], &mut [u8], &mut Scratch) -> Option<()>;

/// The codec as compiled for one instruction set. All give the same bytes.
pub struct Codec {
    name: &'static str,
    measure: unsafe fn(Float, &[u8], Upcoming) -> usize,
    encode: Transform,
    decode: Transform,
}

/// Defines `CODEC` for a vector type, with one copy of each loop for each type of value.
macro_rules! compile {
    ($name:literal, $vector:ty $(, $feature:tt)*) => {
        pub static CODEC: super::Codec = {
            use crate::block::{self, Scratch, Upcoming};
            use crate::float::Float;

            $(#[target_feature(enable = $feature)])*
            fn measure(float: Float, block: &[u8], upcoming: Upcoming) -> usize {
                specialise!(block::measure::<$vector>, float, block, upcoming)
            }
            $(#[target_feature(enable = $feature)])*
            fn encode(float: Float, block: &[u8], body: &mut [u8], scratch: &mut Scratch) -> Option<()> {
                specialise!(block::encode::<$vector>, float, block, body, scratch)
            }
            $(#[target_feature(enable = $feature)])*
            fn decode(float: Float, body: &[u8], block: &mut [u8], scratch: &mut Scratch) -> Option<()> {
                specialise!(block::decode::<$vector>, float, body, block, scratch)
            }
            super::Codec { name: $name, measure, encode, decode }
        };

        pub fn is_supported() -> bool {
            true $(&& is_feature_detected!($feature))*
        }
    };
}

macro_rules! specialise {
    ($function:expr, $float:ident, $($argument:ident),*) => {
        match $float {
            Float::Bf16 => $function(Float::Bf16, $($argument),*),
            Float::F16 => $function(Float::F16, $($argument),*),
            Float::F32 => $function(Float::F32, $($argument),*),
            Float::E4m3 => $function(Float::E4m3, $($argument),*),
            Float::E5m2 => $function(Float::E5m2, $($argument),*),
        }
    };
}

/// Defines methods that apply an intrinsic to each pair of registers of two vectors.
#[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
macro_rules! lanewise {
    ($registers:tt $($method:ident = $intrinsic:ident),* $(,)?) => {
        $(lanewise!(@one $registers $method $intrinsic);)*
    };
    (@one [$($register:tt)*] $method:ident $intrinsic:ident) => {
        #[inline(always)]
        fn $method(self, other: Self) -> Self {
            unsafe { Self($($intrinsic(self.$register, other.$register)),*) }
        }
    };
}

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
#[cfg(all(target_arch = "aarch64", target_endian = "little"))]
mod neon;
mod portable;
mod shuffles;

impl Codec {
    /// Those that this CPU can run, fastest first.
    pub fn supported() -> impl Iterator<Item = &'static Self> {
        let all = [
            #[cfg(target_arch = "x86_64")]
            (&avx512::CODEC, avx512::is_supported()),
            #[cfg(target_arch = "x86_64")]
            (&avx2::CODEC, avx2::is_supported()),
            #[cfg(all(target_arch = "aarch64", target_endian = "little"))]
            (&neon::CODEC, neon::is_supported()),
            (&portable::CODEC, portable::is_supported()),
        ];
        all.into_iter().filter_map(|(codec, supported)| supported.then_some(codec))
    }

    pub fn fastest() -> &'static Self {
        static FASTEST: LazyLock<&Codec> = LazyLock::new(|| Codec::supported().next().expect("one is portable"));
        &FASTEST
    }

    /// The instruction set's name.
    pub fn name(&self) -> &'static str {
        self.name
    }

    pub(crate) fn measure_block(&self, float: Float, block: &[u8], upcoming: Upcoming) -> usize {
        // SAFETY: the CPU has this codec's features, or `supported` would not have given it out.
        unsafe { (self.measure)(float, block, upcoming) }
    }

    pub(crate) fn encode_block(
        &self,
        float: Float,
        block: &[u8],
        body: &mut [u8],
        scratch: &mut Scratch,
    ) -> Option<()> {
        // SAFETY: as in `measure_block`.
        unsafe { (self.encode)(float, block, body, scratch) }
    }

    pub(crate) fn decode_block(
        &self,
        float: Float,
        body: &[u8],
        block: &mut [u8],
        scratch: &mut Scratch,
    ) -> Option<()> {
        // SAFETY: as in `measure_block`.
        unsafe { (self.decode)(float, body, block, scratch) }
    }
}
