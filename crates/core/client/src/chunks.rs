//! A body, a chunk at a time. A chunk is decoded into the caller's buffer only after it has passed, in staging, against
//! the identity that the lookup gave.

use std::{
    ops::Range,
    sync::atomic::{AtomicBool, AtomicU32, Ordering},
};

use kvkeep_codec::Plan;
use kvkeep_protocol::{
    Identity, chunk_count, chunk_length, compressed_footprint,
    data::{ChunkHeader, Refusal},
    footprint,
    limits::CHUNK_BYTES,
    probe::{self, Guard},
};

use crate::Failure;

/// Where a chunk lies in its object.
pub fn range(size: u64, index: u32) -> Range<usize> {
    let start = index as usize * CHUNK_BYTES;
    start..start + chunk_length(size, index)
}

/// How a body will be stored. It is planned before its space is reserved, and encoded only as it is sent, so a put
/// holds no second copy of it.
pub struct Encoding {
    /// Empty if compression would save no block.
    plans: Vec<Plan>,
    footprint: u64,
}

impl Encoding {
    /// `plans` has one for each chunk.
    pub fn new(size: u64, plans: Vec<Plan>) -> Self {
        let compressed = compressed_footprint(size, plans.iter().map(|plan| plan.encoded_len() as u64).sum());
        match compressed < footprint(size) {
            true => Self { plans, footprint: compressed },
            false => Self { plans: Vec::new(), footprint: footprint(size) },
        }
    }

    /// Bytes of disk.
    pub fn footprint(&self) -> u64 {
        self.footprint
    }

    /// Puts a chunk, given as slices, at the start of `out` as it will be stored, and gives its length there.
    pub fn encode(&self, index: u32, chunk: &[&[u8]], out: &mut [u8]) -> Result<usize, Failure> {
        let Some(plan) = self.plans.get(index as usize) else {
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
    identity: Identity,
    has_come: Box<[AtomicBool]>,
    missing: AtomicU32,
}

impl Download {
    pub fn new(identity: Identity) -> Self {
        let chunks = chunk_count(identity.size);
        Self { identity, has_come: (0..chunks).map(|_| AtomicBool::new(false)).collect(), missing: chunks.into() }
    }

    /// Checks a staged chunk, and only then has `decode` put it in its range of the object. No range is given twice.
    /// Says whether the object is now whole.
    pub fn deliver(
        &self,
        header: &ChunkHeader,
        staged: &[u8],
        decode: impl FnOnce(Range<usize>) -> Result<(), Failure>,
    ) -> Result<bool, Failure> {
        let is_new = self.has_come.get(header.index as usize).is_some_and(|has| !has.swap(true, Ordering::Relaxed));
        if !is_new {
            return Err(Failure::Refused(Refusal::Malformed));
        }
        if self.identity.checksum(header.index, staged) != header.checksum && !probe::broken(Guard::ClientVerifies) {
            probe::reached("client: a chunk failed its checksum");
            metrics::counter!("kvkeep_client_checksum_failures_total").increment(1);
            return Err(Failure::Refused(Refusal::Corrupt));
        }
        decode(range(self.identity.size, header.index))?;
        Ok(self.missing.fetch_sub(1, Ordering::AcqRel) == 1)
    }
}
