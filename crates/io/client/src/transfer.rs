//! One read or write under way. Each chunk passes between the caller's buffer and a staging buffer that stays in the
//! core's cache.

use std::sync::Arc;

use kvkeep_client_core::{
    Failure,
    chunks::{Download, Encoding},
};
use kvkeep_protocol::{
    Blocks, ExtentGeneration, Few,
    data::{ChunkHeader, Refusal, TransferId},
    limits::BULK_BYTES,
};

use crate::{gate::Gate, local_cache::Filler, random};

pub(crate) struct Transfer {
    pub id: TransferId,
    pub priority: u8,
    /// Of the copy on a node that it reads or writes. A peer's has none.
    pub generation: Option<ExtentGeneration>,
    pub gate: Gate,
    pub body: Body,
    /// For each block, what puts its chunks in the local cache too. Empty without a local cache.
    pub fillers: Vec<Option<Arc<Filler>>>,
}

pub(crate) enum Body {
    Read(Download),
    Write {
        run: Blocks,
        /// One for each block.
        encodings: Few<Arc<Encoding>>,
        is_compressed: bool,
    },
}

impl Transfer {
    pub fn blocks(&self) -> &Blocks {
        match &self.body {
            Body::Read(download) => download.blocks(),
            Body::Write { run, .. } => run,
        }
    }

    pub fn is_bulk(&self) -> bool {
        self.blocks().bytes() >= BULK_BYTES
    }

    /// Call it for each chunk that comes. True for the first, if the read is longer than that.
    pub fn begins_to_flow(&self) -> bool {
        matches!(&self.body, Body::Read(download) if download.begins_to_flow())
    }

    /// Verifies a chunk and decodes it into the caller's buffer. Gives the read's outcome, once it has one.
    pub fn deliver(&self, header: &ChunkHeader, stored: &[u8]) -> Option<Result<(), Failure>> {
        let Body::Read(download) = &self.body else { return Some(Err(Failure::Refused(Refusal::Malformed))) };
        let is_whole = download.deliver(header, stored, |place| {
            self.gate.decode(download.blocks(), place, stored).inspect(|()| self.keep(header, stored))
        });
        is_whole.map(|is_whole| is_whole.then_some(())).transpose()
    }

    /// Puts a chunk at the start of `staging` as it will be stored. Its checksum is of those bytes, which the caller
    /// can't change.
    pub fn encode(&self, index: u32, staging: &mut [u8]) -> Result<ChunkHeader, Failure> {
        let Body::Write { run, encodings, is_compressed } = &self.body else {
            return Err(Failure::Refused(Refusal::Malformed));
        };
        let place = run.shape().chunk(index);
        let encoding = &encodings[place.block];
        let mut length =
            self.gate.read(place.clone(), |chunk| encoding.encode(place.index, *is_compressed, chunk, staging))?;
        if let Some(secret) = encoding.secret() {
            length = secret.seal((run, &place), *is_compressed, random::bytes(), staging, length);
        }
        let header = ChunkHeader::new(self.id, run, index, &staging[..length]);
        self.keep(&header, &staging[..length]);
        Ok(header)
    }

    fn keep(&self, header: &ChunkHeader, stored: &[u8]) {
        let blocks = self.blocks();
        if let Some(Some(filler)) = self.fillers.get(blocks.shape().chunk(header.index).block) {
            filler.keep(blocks.first_chunk() + header.index, header.checksum, stored, self.generation);
        }
    }
}
