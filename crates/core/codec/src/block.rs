//! Codes one block of values. This is the whole algorithm, written once for every [`Vector`].
//!
//! Each group of 64 values has its own base exponent, so heads and layers of different scales may be mixed in any way.
//! An exponent becomes its *rank*: 0 for the likeliest distance from the base, 1 for the next, and so on. Ranks take a
//! Rice code: the lowest bit as it is, and the rest in unary. The unary bits are stored level by level, not value by
//! value. Level `k` has a bit for each rank of at least `2 * k`, set if the rank is also in level `k + 1`. So a level is
//! one comparison and one packing of bytes for each 64 ranks, and no step depends on a single value's length.
//!
//! A body holds a fixed-size record for each group, the bytes after the last whole group, the levels, the ranks that
//! outlast every level, and zeros up to the length that [`measure`] gave.

use std::ops::Range;

use crate::float::{Fields, Float};
use crate::vector::{LANES, Vector};

pub const BLOCK_BYTES: usize = 8 << 10;
const MOST_GROUPS: usize = BLOCK_BYTES / LANES;
const LEVELS: usize = 7;
const MASK_BYTES: usize = LANES / 8;

/// The rank of each exponent from the base upward. Any other exponent's rank is its distance from the base, modulo 256.
const RANKS: [u8; 16] = [13, 12, 10, 8, 7, 5, 4, 3, 1, 0, 2, 6, 9, 11, 14, 15];
/// How far the likeliest exponent is above the base.
const PEAK: u8 = 9;

/// What turns a distance into its rank, what turns it back, and the bits that it takes in the levels and after them.
/// Whatever is above 15 behaves as 15 does.
const TABLES: [[u8; 16]; 3] = {
    let [mut to_rank, mut to_distance, mut bits] = [[0; 16]; 3];
    let mut distance = 0;
    while distance < 16 {
        let rank = RANKS[distance];
        to_rank[distance] = rank.wrapping_sub(distance as u8);
        to_distance[rank as usize] = (distance as u8).wrapping_sub(rank);
        bits[distance] = if rank / 2 < LEVELS as u8 { rank / 2 + 1 } else { LEVELS as u8 + 8 };
        distance += 1;
    }
    [to_rank, to_distance, bits]
};
const TO_RANK: &[u8; 16] = &TABLES[0];
const TO_DISTANCE: &[u8; 16] = &TABLES[1];
const BITS: &[u8; 16] = &TABLES[2];

/// Working memory. It is made anew for each chunk, so nothing of an earlier chunk can reach a caller.
#[repr(C, align(64))]
pub struct Scratch {
    ranks: [u8; BLOCK_BYTES + LANES],
    levels: [u8; LEVELS * MOST_GROUPS * MASK_BYTES],
    pub upcoming: Upcoming,
}

impl Scratch {
    pub fn new() -> Self {
        Self { ranks: [0; _], levels: [0; _], upcoming: Upcoming::new(&[0]) }
    }
}

/// Memory that will be needed soon. Asking for a line of it at each step keeps memory busy while the levels are coded.
#[derive(Clone, Copy)]
pub struct Upcoming {
    next: *const u8,
    end: *const u8,
}

impl Upcoming {
    pub fn new(bytes: &[u8]) -> Self {
        let Range { start, end } = bytes[..bytes.len().min(BLOCK_BYTES)].as_ptr_range();
        Self { next: start, end }
    }

    #[inline(always)]
    fn step<V: Vector>(&mut self) {
        V::prefetch(self.next.min(self.end));
        self.next = self.next.wrapping_add(LANES);
    }
}

/// A group's record: its base, its lower bytes, and a mask for each spare bit and for the ranks' lowest bits.
const fn record_bytes(float: Float) -> usize {
    1 + (float.width() - 1) * LANES + (float.spare_bits().len() + 1) * MASK_BYTES
}

/// The lengths of a block's whole groups, and of their records.
const fn whole_groups(float: Float, block_len: usize) -> (usize, usize) {
    let groups = block_len / (float.width() * LANES);
    (groups * float.width() * LANES, groups * record_bytes(float))
}

#[inline(always)]
fn lookup<V: Vector>(table: &[u8; 16], index: V) -> V {
    index.min(V::splat(15)).lookup(table)
}

/// Exponents have a long tail downward, zeros above all, so the peak is estimated from the larger of each pair.
#[inline(always)]
fn base<V: Vector>(exponents: V) -> u8 {
    let sum = exponents.max(exponents.swap_halves()).sum();
    (((sum + LANES / 2) / LANES) as u8).wrapping_sub(PEAK)
}

#[inline(always)]
fn array<const N: usize>(bytes: &[u8], at: usize) -> &[u8; N] {
    bytes[at..at + N].try_into().expect("the range has N bytes")
}

#[inline(always)]
fn array_mut<const N: usize>(bytes: &mut [u8], at: usize) -> &mut [u8; N] {
    (&mut bytes[at..at + N]).try_into().expect("the range has N bytes")
}

/// The length of a block's body. It allows each level but the first to end with 7 unused bits.
#[inline(always)]
pub fn measure<V: Vector>(float: Float, block: &[u8], mut upcoming: Upcoming) -> usize {
    let (whole, records) = whole_groups(float, block.len());
    let mut bits = 7 * (LEVELS - 1);
    // A lane can add up the bits of 16 values without overflow.
    for run in block[..whole].chunks(16 * float.width() * LANES) {
        let mut lanes = V::splat(0);
        for group in run.chunks_exact(float.width() * LANES) {
            for _ in 0..float.width() {
                upcoming.step::<V>();
            }
            let exponents = float.exponents(float.split::<V>(group.as_chunks().0).top);
            lanes = lanes.add(lookup(BITS, exponents.sub(V::splat(base(exponents)))));
        }
        bits += lanes.sum();
    }
    records + (block.len() - whole) + bits / 8
}

/// Fails if `body` is too short. It reads each byte of `block` once, so a caller's race cannot spoil the structure.
#[inline(always)]
pub fn encode<V: Vector>(float: Float, block: &[u8], mut body: &mut [u8], scratch: &mut Scratch) -> Option<()> {
    let (whole, records) = whole_groups(float, block.len());
    let mut upcoming = scratch.upcoming;
    let records = body.split_off_mut(..records)?.chunks_exact_mut(record_bytes(float));
    let groups = block.chunks_exact(float.width() * LANES);
    for ((group, record), ranks_out) in groups.zip(records).zip(scratch.ranks.as_chunks_mut().0) {
        upcoming.step::<V>();
        let Fields { top, lower } = float.split::<V>(group.as_chunks().0);
        let exponents = float.exponents(top);
        record[0] = base(exponents);
        let distances = exponents.sub(V::splat(record[0]));
        let ranks = distances.add(lookup(TO_RANK, distances));
        ranks.store(ranks_out);

        let (bytes, masks) = record[1..].split_at_mut((float.width() - 1) * LANES);
        for (lower, out) in lower.iter().zip(bytes.as_chunks_mut().0) {
            lower.store(out);
        }
        let masks = masks.as_chunks_mut().0;
        masks[0] = ranks.bit(0).to_le_bytes();
        for (&bit, out) in float.spare_bits().iter().zip(&mut masks[1..]) {
            *out = top.bit(bit).to_le_bytes();
        }
    }

    let (mut count, mut levels_len) = (whole / float.width(), 0);
    for level in 1..=LEVELS as u8 {
        *array_mut(&mut scratch.ranks, count) = [0; LANES];
        let mut kept = 0;
        for at in (0..count).step_by(LANES) {
            upcoming.step::<V>();
            let ranks = V::load(array(&scratch.ranks, at));
            let mask = ranks.at_least(2 * level);
            *array_mut(&mut scratch.levels, levels_len + at / 8) = mask.to_le_bytes();
            ranks.compress(mask, array_mut(&mut scratch.ranks, kept));
            kept += mask.count_ones() as usize;
        }
        levels_len += count.div_ceil(8);
        count = kept;
    }

    for part in [&block[whole..], &scratch.levels[..levels_len], &scratch.ranks[..count]] {
        body.split_off_mut(..part.len())?.copy_from_slice(part);
    }
    body.fill(0);
    Some(())
}

/// Writes all of `block`, or fails and writes none of it.
#[inline(always)]
pub fn decode<V: Vector>(float: Float, mut body: &[u8], block: &mut [u8], scratch: &mut Scratch) -> Option<()> {
    let (whole, records) = whole_groups(float, block.len());
    let mut upcoming = scratch.upcoming;
    let records = body.split_off(..records)?.chunks_exact(record_bytes(float));
    let tail = body.split_off(..block.len() - whole)?;

    // Each level's set bits give the length of the next. Here each starts a mask of its own, and ends in zeros.
    let mut room = scratch.levels.as_chunks_mut::<MASK_BYTES>().0;
    let mut levels = [(&[][..], 0); LEVELS];
    let mut count = whole / float.width();
    for level in &mut levels {
        let (bits, masks) = (body.split_off(..count.div_ceil(8))?, room.split_off_mut(..count.div_ceil(LANES))?);
        masks.as_flattened_mut()[..bits.len()].copy_from_slice(bits);
        if let Some(last) = masks.last_mut() {
            *last = (u64::from_le_bytes(*last) & u64::MAX >> (count.wrapping_neg() % LANES)).to_le_bytes();
        }
        count = masks.iter().map(|mask| u64::from_le_bytes(*mask).count_ones() as usize).sum();
        *level = (masks, count);
    }
    scratch.ranks[..count].copy_from_slice(body.get(..count)?);

    // From the last level to the first, and from back to front, so that the ranks spread out in place.
    for (level, (masks, mut packed)) in levels.into_iter().enumerate().rev() {
        let stopped = V::splat(2 * level as u8);
        for (vector, mask) in masks.iter().enumerate().rev() {
            upcoming.step::<V>();
            let mask = u64::from_le_bytes(*mask);
            packed -= mask.count_ones() as usize;
            let ranks = V::expand(array(&scratch.ranks, packed), mask).max(stopped);
            ranks.store(array_mut(&mut scratch.ranks, vector * LANES));
        }
    }

    block[whole..].copy_from_slice(tail);
    let groups = block.chunks_exact_mut(float.width() * LANES);
    for ((group, record), ranks) in groups.zip(records).zip(scratch.ranks.as_chunks().0) {
        upcoming.step::<V>();
        let (bytes, masks) = record[1..].split_at((float.width() - 1) * LANES);
        let masks = masks.as_chunks().0;
        let ranks = V::load(ranks).set_bit(0, u64::from_le_bytes(masks[0]));
        let mut top = float.top(ranks.add(lookup(TO_DISTANCE, ranks)).add(V::splat(record[0])));
        for (&bit, &mask) in float.spare_bits().iter().zip(&masks[1..]) {
            top = top.set_bit(bit, u64::from_le_bytes(mask));
        }
        let mut lower = [top; 3];
        for (lower, bytes) in lower.iter_mut().zip(bytes.as_chunks().0) {
            *lower = V::load(bytes);
        }
        float.join(Fields { top, lower }, group.as_chunks_mut().0);
    }
    Some(())
}
