//! Where the chunks that a node sends come from. Sessions and lanes know no more of that than this.

use std::{
    ops::{Deref, Range},
    sync::Arc,
};

use futures_util::future::BoxFuture;
use kvkeep_protocol::{Shape, data::Refusal};

use crate::ram_cache::{Held, Memory, Pending};

/// Blocks of one run that a peer has been allowed to read.
pub(crate) trait Source: Send + Sync {
    fn shape(&self) -> Shape;

    /// Their bytes as they are stored.
    fn footprint(&self) -> u64;

    /// Whether a fetch takes no time, so that nothing is gained by beginning it early.
    fn is_in_memory(&self) -> bool {
        false
    }

    /// Begins to fetch these chunks together, and gives a way to wait for each. No other reader depends on those being waited for.
    fn fetch(self: Arc<Self>, span: Range<u32>) -> Vec<BoxFuture<'static, Result<Chunk, Refusal>>>;
}

/// A verified chunk, as it is stored, in memory that nothing can change any more.
pub struct Chunk(Holder);

enum Holder {
    Alone(Held),
    /// With other readers.
    Shared(Pending),
}

impl Chunk {
    pub(crate) fn new(held: Held) -> Self {
        Self(Holder::Alone(held))
    }

    /// Waits for the outcome of a read.
    pub(crate) async fn from(pending: Pending) -> Result<Self, Refusal> {
        pending.wait().await.as_ref().map_err(|refusal| *refusal)?;
        Ok(Self(Holder::Shared(pending)))
    }

    fn held(&self) -> &Held {
        match &self.0 {
            Holder::Alone(held) => held,
            Holder::Shared(pending) => {
                let outcome = pending.get().and_then(|outcome| outcome.as_ref().ok());
                outcome.expect("made only from a read that succeeded")
            }
        }
    }

    pub fn checksum(&self) -> u64 {
        self.held().checksum
    }
}

impl Deref for Chunk {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match &self.held().memory {
            Memory::Pooled(buffer, bytes) => &buffer[bytes.clone()],
            Memory::Scratch(scratch, bytes) => &scratch[bytes.clone()],
            Memory::Small(bytes) => bytes,
        }
    }
}
