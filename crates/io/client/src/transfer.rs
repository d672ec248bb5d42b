//! One read or write under way. Each chunk passes between the caller's buffer and a staging buffer that stays in the
//! core's cache.

use std::sync::{
    Arc,
    atomic::{AtomicU32, Ordering::Relaxed},
};

use kvkeep_client_core::{
    Failure,
    chunks::{self, Download, Encoding},
};
use kvkeep_node_server::Reading;
use kvkeep_protocol::{
    Identity,
    data::{ChunkHeader, Refusal, TransferId},
    limits::BULK_BYTES,
};

use crate::{gate::Gate, local_cache::Filler};

pub(crate) struct Transfer {
    pub id: TransferId,
    pub identity: Identity,
    pub priority: u8,
    pub is_from_peer: bool,
    pub gate: Gate,
    pub body: Body,
    /// Puts its chunks in the local cache too.
    pub filler: Option<Arc<Filler>>,
}

pub(crate) enum Body {
    Read(Download),
    Write(Arc<Encoding>),
}

impl Transfer {
    pub fn is_bulk(&self) -> bool {
        self.identity.size >= BULK_BYTES
    }

    /// Verifies a chunk and decodes it into the caller's buffer. Gives the read's outcome, once it has one.
    pub fn deliver(&self, header: &ChunkHeader, stored: &[u8]) -> Option<Result<(), Failure>> {
        let Body::Read(download) = &self.body else { return Some(Err(Failure::Refused(Refusal::Malformed))) };
        let is_whole = download
            .deliver(header, stored, |range| self.gate.decode(range, stored).inspect(|()| self.keep(header, stored)));
        is_whole.map(|is_whole| is_whole.then_some(())).transpose()
    }

    /// Puts a chunk at the start of `staging` as it will be stored. Its checksum is of those bytes, which the caller
    /// can't change.
    pub fn encode(&self, index: u32, staging: &mut [u8]) -> Result<ChunkHeader, Failure> {
        let Body::Write(encoding) = &self.body else { return Err(Failure::Refused(Refusal::Malformed)) };
        let range = chunks::range(self.identity.size, index);
        let length = self.gate.read(range, |chunk| encoding.encode(index, chunk, staging))?;
        let header = ChunkHeader::new(self.id, &self.identity, index, &staging[..length]);
        self.keep(&header, &staging[..length]);
        Ok(header)
    }

    fn keep(&self, header: &ChunkHeader, stored: &[u8]) {
        self.filler.iter().for_each(|filler| filler.keep(header, stored, self.is_from_peer));
    }

    /// Takes chunks from the client's own disk, while `next` names any. Several tasks may share one read.
    pub async fn read_locally(&self, reading: &Arc<Reading>, next: &AtomicU32) -> Option<Result<(), Failure>> {
        loop {
            let index = Some(next.fetch_add(1, Relaxed)).filter(|index| *index < reading.chunks())?;
            let outcome = match reading.chunk(index).await {
                Ok(chunk) => {
                    let (length, checksum) = (chunk.len() as u32, chunk.checksum());
                    self.deliver(&ChunkHeader { transfer: self.id, index, length, checksum }, &chunk)
                }
                Err(refusal) => Some(Err(Failure::Refused(refusal))),
            };
            if outcome.is_some() {
                return outcome;
            }
            tokio::task::yield_now().await;
        }
    }
}
