//! What one transfer reads: all of a slot's blocks, or a range of one large block.
//!
//! No block is the unit of a transfer. One of 40 MB would hold a link while more urgent reads wait, could come from only one
//! source, and would start over if that failed. So each of its ranges is asked for, moved and retried by itself, and the block
//! is a hit only when all of them have come.

use std::{collections::BTreeMap, time::Duration};

use kvkeep_protocol::{
    Address, Few, Time, chunk_count,
    data::{ChunkRange, TransferId},
    objects::CopyAt,
};

use crate::{context::Context, referral::Referral};

/// 2 MiB, so that the smallest window that a node gives a reader holds two ranges.
const RANGE_CHUNKS: u32 = 8;
/// A source that knows no ranges is of the last release, and may be upgraded at any time.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Piece {
    /// `None` for all of the slot.
    pub range: Option<ChunkRange>,
    pub read: Option<(TransferId, CopyAt)>,
    /// Set once, if a node names peers. While one of them is being asked, there is no `read`.
    pub referral: Option<Referral>,
    /// How often its read has left a queue for a shorter one.
    pub moves: usize,
    /// How often its read has been given up as overdue.
    pub restarts: u32,
}

impl Piece {
    /// Its part of a slot that has so many bytes.
    pub fn bytes_of(&self, slot_bytes: u64) -> u64 {
        let offset = |chunk| slot_bytes.min(u64::from(chunk) * kvkeep_protocol::limits::CHUNK_BYTES as u64);
        self.range.map_or(slot_bytes, |range| offset(range.end) - offset(range.start))
    }

    /// From a node or a peer.
    pub fn transfer(&self) -> Option<TransferId> {
        self.read.as_ref().map(|(id, _)| *id).or_else(|| self.referral.as_ref()?.transfer())
    }

    pub fn copy(&self) -> Option<&CopyAt> {
        self.read.as_ref().map(|(_, copy)| copy)
    }

    pub fn stop(&mut self, cx: &mut Context) {
        self.read.take().into_iter().for_each(|(id, _)| cx.stop(id));
        self.referral.iter_mut().for_each(|referral| referral.stop(cx));
    }
}

/// How blocks are cut, and which nodes and peers serve only whole ones.
pub(crate) struct Ranges {
    pub chunks: u32,
    refused_at: BTreeMap<Address, Time>,
}

impl Default for Ranges {
    fn default() -> Self {
        Self { chunks: RANGE_CHUNKS, refused_at: BTreeMap::new() }
    }
}

impl Ranges {
    /// The pieces of a block of this size, unless it is no larger than two of them.
    pub fn of(&self, block_size: u64) -> Option<Few<Piece>> {
        let all = Some(chunk_count(block_size)).filter(|&all| all > 2 * self.chunks)?;
        let range = |start| ChunkRange { start, end: all.min(start + self.chunks) };
        let starts = (0..all).step_by(self.chunks as usize);
        Some(starts.map(|start| Piece { range: Some(range(start)), ..Piece::default() }).collect())
    }

    pub fn are_served_by(&self, now: Time, source: &Address) -> bool {
        self.refused_at.get(source).is_none_or(|&at| now - at >= ASK_AGAIN_AFTER)
    }

    pub fn refused_by(&mut self, now: Time, source: Address) {
        self.refused_at.retain(|_, &mut at| now - at < ASK_AGAIN_AFTER);
        self.refused_at.insert(source, now);
    }
}
