//! Lossless compression of one chunk of floating-point tensors, at about the speed of a memory copy.
//!
//! Signs and mantissas are noise and are copied. Exponents cluster, and take under 3 bits each. The codec needs no
//! knowledge of a tensor's type or layout, and every input comes back bit for bit.
//!
//! A chunk's checksum covers its stored bytes, and is verified before they are decoded. The decoder is safe on any
//! input all the same.
//!
//! # Format, version 1
//!
//! A chunk is stored as it is unless its encoding is strictly shorter, so the stored length says which it is. An
//! encoding is the byte `1` and then, for each 8 KiB block, a kind byte, the body's length in 2 bytes, and the body.
//! The last block may be shorter. All numbers are little-endian. `tests/golden` has an example of each kind.
//!
//! | Kind | Values | Exponent | Whole bytes kept | Spare bits kept |
//! |---|---|---|---|---|
//! | 0 | Any: the body is the block | | | |
//! | 1 | Zeros: the body is empty | | | |
//! | 2 | bfloat16 | Bits 7 to 14 | Bit 15 above bits 0 to 6 | |
//! | 3 | float16 | Bits 10 to 14 | Bits 0 to 7 | 8, 9, 15 |
//! | 4 | float32 | Bits 23 to 30 | Bits 0 to 7; bits 8 to 15; bit 31 above bits 16 to 22 | |
//! | 5 | e4m3 | Bits 3 to 6 | | 0, 1, 2, 7 |
//! | 6 | e5m2 | Bits 2 to 6 | | 0, 1, 7 |
//!
//! Values are taken in groups of 64, and each group has a base. An exponent's distance from the base, modulo 256, gives
//! its rank. Distances 0 to 13 have the ranks 13, 12, 10, 8, 7, 5, 4, 3, 1, 0, 2, 6, 9 and 11, and a greater one is
//! its own rank. A body of kind 2 to 6 holds, in order:
//!
//! 1. For each whole group: the base (1 byte), 64 bytes for each whole byte kept, 64 bits with each rank's lowest bit, and
//!    64 bits for each spare bit.
//! 2. The block's bytes after its last whole group.
//! 3. Levels 1 to 7, each filled to a whole byte. Level 1 has a bit for each value, and each later level a bit for each
//!    one set in the level before. A bit of level `k` is set if that value's rank is at least `2k`.
//! 4. The rank, in 1 byte, for each bit set in level 7.
//! 5. Up to 5 bytes of padding, which let the length be known without encoding.

mod block;
mod float;
mod isa;
mod slices;
mod vector;

use block::{BLOCK_BYTES, Scratch, Upcoming};
use float::Float;
pub use isa::Codec;
use slices::{Gather, Scatter};

/// The longest chunk.
pub const MAX_CHUNK_BYTES: usize = 256 << 10;

const VERSION: u8 = 1;
const BLOCK_HEADER_BYTES: usize = 3;

/// The type of a chunk's values is guessed from the first `SAMPLE_BYTES` of every `SAMPLE_STRIDE`.
const SAMPLE_BYTES: usize = 512;
const SAMPLE_STRIDE: usize = 32 << 10;

static ZEROS: [u8; BLOCK_BYTES] = [0; BLOCK_BYTES];

/// The chunk's bytes are not those that were planned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the buffer changed while it was being saved")]
pub struct Changed;

/// The bytes are not an encoding of a chunk of that size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("an encoded chunk is damaged")]
pub struct Damaged;

/// How a block is stored.
#[derive(Clone, Copy, Debug)]
enum Kind {
    Plain,
    Zeros,
    Coded(Float),
}

impl Kind {
    fn to_byte(self) -> u8 {
        match self {
            Self::Plain => 0,
            Self::Zeros => 1,
            Self::Coded(float) => float as u8,
        }
    }

    fn from_byte(byte: u8) -> Option<Self> {
        [Self::Plain, Self::Zeros].into_iter().chain(Float::ALL.map(Self::Coded)).find(|kind| kind.to_byte() == byte)
    }
}

/// How a chunk will be stored.
#[derive(Clone, Copy, Debug)]
pub struct Plan {
    chunk_len: usize,
    encoded_len: usize,
    /// Each block's kind, and the length of its body.
    blocks: [(Kind, u16); MAX_CHUNK_BYTES / BLOCK_BYTES],
}

impl Plan {
    /// The exact stored length: the chunk's own if it is stored as it is, and less otherwise.
    pub fn encoded_len(&self) -> usize {
        self.encoded_len
    }
}

/// Decides how to store a chunk. It reads only a small sample of a chunk that does not look like tensors.
///
/// # Panics
/// If the chunk is longer than [`MAX_CHUNK_BYTES`].
pub fn plan(chunk: &[u8]) -> Plan {
    plan_slices(&[chunk])
}

/// Fills `out` with the chunk's stored form. If the bytes have changed since `plan`, it encodes the new ones or fails.
///
/// # Panics
/// If the length of `chunk` or of `out` is not as planned.
pub fn encode(plan: &Plan, chunk: &[u8], out: &mut [u8]) -> Result<(), Changed> {
    encode_slices(plan, &[chunk], out)
}

/// Restores the chunk of `out.len()` bytes from its stored form, which is a copy if the lengths are equal.
///
/// Any input is safe. Even on failure, `out` receives only bytes that were derived from `encoded`.
pub fn decode(encoded: &[u8], out: &mut [u8]) -> Result<(), Damaged> {
    decode_slices(encoded, &mut [out])
}

/// [`plan`] for a chunk that is the concatenation of `slices`.
pub fn plan_slices(slices: &[&[u8]]) -> Plan {
    Codec::fastest().plan(slices)
}

/// [`encode`] for a chunk that is the concatenation of `slices`.
pub fn encode_slices(plan: &Plan, slices: &[&[u8]], out: &mut [u8]) -> Result<(), Changed> {
    Codec::fastest().encode(plan, slices, out)
}

/// [`decode`] for a chunk that is the concatenation of `out`.
pub fn decode_slices(encoded: &[u8], out: &mut [&mut [u8]]) -> Result<(), Damaged> {
    Codec::fastest().decode(encoded, out)
}

/// The lengths of the pieces of at most `step` bytes that make up `total`.
fn pieces(total: usize, step: usize) -> impl Iterator<Item = usize> {
    (0..total).step_by(step).map(move |start| step.min(total - start))
}

impl Codec {
    /// [`plan_slices`] on this instruction set.
    pub fn plan(&self, slices: &[&[u8]]) -> Plan {
        let chunk_len = slices.iter().map(|slice| slice.len()).sum();
        assert!(chunk_len <= MAX_CHUNK_BYTES, "a chunk of {chunk_len} bytes");
        let mut plan = Plan { chunk_len, encoded_len: chunk_len, blocks: [(Kind::Plain, 0); _] };
        let Some(float) = self.guess_type(slices, chunk_len) else { return plan };

        let mut input = Gather::new(slices);
        let mut encoded_len = size_of_val(&VERSION);
        for (planned, len) in plan.blocks.iter_mut().zip(pieces(chunk_len, BLOCK_BYTES)) {
            let upcoming = Upcoming::new(input.after(len));
            let block = input.take(len);
            let (kind, body_len) = if block == &ZEROS[..len] {
                (Kind::Zeros, 0)
            } else {
                let coded_len = self.measure_block(float, block, upcoming);
                if coded_len < len { (Kind::Coded(float), coded_len) } else { (Kind::Plain, len) }
            };
            *planned = (kind, body_len as u16);
            encoded_len += BLOCK_HEADER_BYTES + body_len;
        }
        plan.encoded_len = encoded_len.min(chunk_len);
        plan
    }

    /// The type as which a sample of the chunk shrinks most, if it shrinks at all.
    fn guess_type(&self, slices: &[&[u8]], chunk_len: usize) -> Option<Float> {
        let mut input = Gather::new(slices);
        let mut saved = [0; Float::ALL.len()];
        for stride in pieces(chunk_len, SAMPLE_STRIDE) {
            let sample = input.take(stride.min(SAMPLE_BYTES));
            for (saved, float) in saved.iter_mut().zip(Float::ALL) {
                *saved += sample.len().saturating_sub(self.measure_block(float, sample, Upcoming::new(sample)));
            }
            input.skip(stride.saturating_sub(SAMPLE_BYTES));
        }
        let (float, saved) = Float::ALL.into_iter().zip(saved).max_by_key(|&(_, saved)| saved)?;
        (saved > 0).then_some(float)
    }

    /// [`encode_slices`] on this instruction set.
    pub fn encode(&self, plan: &Plan, slices: &[&[u8]], mut out: &mut [u8]) -> Result<(), Changed> {
        let chunk_len = slices.iter().map(|slice| slice.len()).sum();
        assert_eq!((chunk_len, out.len()), (plan.chunk_len, plan.encoded_len), "the lengths are not as planned");
        let mut input = Gather::new(slices);
        if out.len() == chunk_len {
            input.copy_to(out);
            return Ok(());
        }

        let mut next = |len| out.split_off_mut(..len).expect("the plan adds up");
        next(1)[0] = VERSION;
        let mut scratch = Scratch::new();
        for (&(kind, body_len), len) in plan.blocks.iter().zip(pieces(chunk_len, BLOCK_BYTES)) {
            let [low, high] = body_len.to_le_bytes();
            next(BLOCK_HEADER_BYTES).copy_from_slice(&[kind.to_byte(), low, high]);
            let body = next(body_len.into());
            scratch.upcoming = Upcoming::new(input.after(len));
            match kind {
                Kind::Plain => input.copy_to(body),
                Kind::Zeros => (input.take(len) == &ZEROS[..len]).then_some(()).ok_or(Changed)?,
                Kind::Coded(float) => self.encode_block(float, input.take(len), body, &mut scratch).ok_or(Changed)?,
            }
        }
        Ok(())
    }

    /// [`decode_slices`] on this instruction set.
    pub fn decode(&self, encoded: &[u8], out: &mut [&mut [u8]]) -> Result<(), Damaged> {
        let chunk_len = out.iter().map(|slice| slice.len()).sum();
        let mut output = Scatter::new(out);
        if encoded.len() == chunk_len {
            output.copy_from(encoded);
            return Ok(());
        }

        let mut rest = encoded.strip_prefix(&[VERSION]).filter(|_| encoded.len() < chunk_len).ok_or(Damaged)?;
        let mut scratch = Scratch::new();
        for len in pieces(chunk_len, BLOCK_BYTES) {
            let Some(&[kind, low, high]) = rest.split_off(..BLOCK_HEADER_BYTES) else { return Err(Damaged) };
            let body = rest.split_off(..u16::from_le_bytes([low, high]).into()).ok_or(Damaged)?;
            scratch.upcoming = Upcoming::new(output.after(len));
            match Kind::from_byte(kind) {
                Some(Kind::Plain) if body.len() == len => output.copy_from(body),
                Some(Kind::Zeros) if body.is_empty() => output.copy_from(&ZEROS[..len]),
                Some(Kind::Coded(float)) => {
                    output.fill(len, |block| self.decode_block(float, body, block, &mut scratch)).ok_or(Damaged)?;
                }
                _ => return Err(Damaged),
            }
        }
        if rest.is_empty() { Ok(()) } else { Err(Damaged) }
    }
}
