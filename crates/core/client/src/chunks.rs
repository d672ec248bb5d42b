//! A body, a chunk at a time. A chunk is decoded into the caller's buffer only after it has passed, in staging, against
//! the identity of its block that the lookup gave.

use std::{
    ops::Range,
    sync::atomic::{AtomicBool, AtomicU32, Ordering},
};

use kvkeep_codec::Plan;
use kvkeep_protocol::{
    Blocks, ChunkPlace,
    data::{Begin, ChunkHeader, Refusal},
    probe::{self, Guard},
};

use crate::{
    Failure,
    encryption::{Secret, TRAILER_BYTES},
};

/// How a block would be stored in a compressed run. It is planned before any space is reserved, and encoded only as it is
/// sent, so a put holds no second copy of it.
pub struct Encoding {
    plans: Vec<Plan>,
    secret: Option<Secret>,
}

impl Encoding {
    /// `plans` has one for each chunk.
    pub fn new(plans: Vec<Plan>) -> Self {
        Self { plans, secret: None }
    }

    pub fn encrypted_with(self, secret: Option<Secret>) -> Self {
        Self { secret, ..self }
    }

    /// What must [seal](Secret::seal) each chunk once it is encoded.
    pub fn secret(&self) -> Option<&Secret> {
        self.secret.as_ref()
    }

    /// For [`Shape::least_footprint`](kvkeep_protocol::Shape::least_footprint).
    pub fn stored_bytes(&self) -> u64 {
        (0..self.plans.len() as u32).map(|index| self.stored_length(index) as u64).sum()
    }

    /// Of one chunk, in a compressed run.
    pub fn stored_length(&self, index: u32) -> usize {
        self.plans[index as usize].encoded_len() + if self.secret.is_some() { TRAILER_BYTES } else { 0 }
    }

    /// Puts one of the block's chunks, given as slices, at the start of `out` as it will be stored, and gives its length there.
    /// `compress` comes from [`Write::is_compressed`](kvkeep_protocol::data::Write::is_compressed).
    pub fn encode(&self, index: u32, compress: bool, chunk: &[&[u8]], out: &mut [u8]) -> Result<usize, Failure> {
        let Some(plan) = self.plans.get(index as usize).filter(|_| compress) else {
            return Ok(chunk.iter().fold(0, |at, slice| {
                out[at..][..slice.len()].copy_from_slice(slice);
                at + slice.len()
            }));
        };
        kvkeep_codec::encode_slices(plan, chunk, &mut out[..plan.encoded_len()]).map_err(|_| Failure::Changed)?;
        Ok(plan.encoded_len())
    }
}

/// The chunks of one read, which may come in any order and on several threads.
pub struct Download {
    blocks: Blocks,
    /// The chunks that were asked for, and whether each of them has come. Other reads may be filling the rest of the block.
    chunks: Range<u32>,
    has_come: Box<[AtomicBool]>,
    /// The chunks of each block that are not yet in place.
    missing: Box<[AtomicU32]>,
    missing_blocks: AtomicU32,
    is_flowing: AtomicBool,
}

impl Download {
    pub fn new(blocks: Blocks) -> Self {
        Self::of_chunks(0..blocks.chunks(), blocks)
    }

    /// What this read asks for.
    pub fn of(begin: &Begin) -> Self {
        Self::of_chunks(begin.chunks(), begin.request.blocks().clone())
    }

    /// All of the chunks, unless there is one block.
    fn of_chunks(chunks: Range<u32>, blocks: Blocks) -> Self {
        let shape = blocks.shape();
        Self {
            blocks,
            has_come: chunks.clone().map(|_| AtomicBool::new(false)).collect(),
            missing: (0..shape.blocks).map(|_| shape.chunks_per_block().min(chunks.len() as u32).into()).collect(),
            chunks,
            missing_blocks: u32::from(shape.blocks).into(),
            is_flowing: false.into(),
        }
    }

    pub fn blocks(&self) -> &Blocks {
        &self.blocks
    }

    /// True only the first time, and never for a read of one chunk.
    pub fn begins_to_flow(&self) -> bool {
        self.has_come.len() > 1 && !self.is_flowing.swap(true, Ordering::Relaxed)
    }

    /// How many of the leading blocks are whole in their buffers.
    pub fn whole_blocks(&self) -> usize {
        let are_whole = self.chunks.len() as u32 == self.blocks.chunks();
        self.missing.iter().take_while(|missing| are_whole && missing.load(Ordering::Acquire) == 0).count()
    }

    /// Checks a staged chunk, and only then has `decode` put it in its place. No place is given twice, and none that was
    /// not asked for. Says whether all have now come.
    pub fn deliver(
        &self,
        header: &ChunkHeader,
        staged: &[u8],
        decode: impl FnOnce(ChunkPlace) -> Result<(), Failure>,
    ) -> Result<bool, Failure> {
        let has_come = header.index.checked_sub(self.chunks.start).and_then(|place| self.has_come.get(place as usize));
        let is_new = has_come.map_or(probe::broken(Guard::OwnRange), |has| !has.swap(true, Ordering::Relaxed));
        if !is_new {
            return Err(Failure::Refused(Refusal::Malformed));
        }
        if self.blocks.checksum(header.index, staged) != header.checksum && !probe::broken(Guard::ClientVerifies) {
            probe::reached("client: a chunk failed its checksum");
            metrics::counter!("kvkeep_client_checksum_failures_total").increment(1);
            return Err(Failure::Refused(Refusal::Corrupt));
        }
        let place = self.blocks.shape().chunk(header.index);
        let missing = &self.missing[place.block];
        decode(place)?;
        Ok(missing.fetch_sub(1, Ordering::AcqRel) == 1 && self.missing_blocks.fetch_sub(1, Ordering::AcqRel) == 1)
    }
}
