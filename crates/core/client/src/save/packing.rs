//! How a save's blocks are cut into runs. See journal/cutting-runs.md.
//!
//! Masters and nodes pay for each object, whatever its size, so small blocks share one. But a run lies on one node and is evicted
//! whole, so large blocks stay apart. So do the keys of a plain put, which need not be read together.

use std::{
    iter,
    ops::{Range, RangeInclusive},
};

use kvkeep_protocol::MAX_RUN_BLOCKS;

use super::Chain;

/// A block of this size is an object by itself.
const LONE_FROM_BYTES: u64 = 1 << 20;
/// A run may have this part of the bytes that come before it, within these bounds. So a short prompt still lies on several nodes,
/// and so does a head that many share.
const PART_OF_HEAD: u64 = 4;
const RUN_BYTES: RangeInclusive<u64> = 4 << 20..=16 << 20;

/// Cuts these of a chain's buffers into runs of equal blocks, with at most `most` in each.
pub(crate) fn cut(chain: &Chain, mut buffers: Range<usize>, most: usize) -> Vec<Range<usize>> {
    let next_run = || {
        let (first, size) = buffers.clone().next().map(|first| (first, chain.sizes[first]))?;
        let bytes =
            (size.saturating_mul(chain.depth(first) as u64) / PART_OF_HEAD).clamp(*RUN_BYTES.start(), *RUN_BYTES.end());
        let fit = if chain.is_prefix && size < LONE_FROM_BYTES { (bytes / size) as usize } else { 1 };
        let candidates = chain.sizes[buffers.clone()].iter().take(fit.min(most).clamp(1, MAX_RUN_BLOCKS));
        buffers.start += candidates.take_while(|&&other| other == size).count();
        Some(first..buffers.start)
    };
    iter::from_fn(next_run).collect()
}
