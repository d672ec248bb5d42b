//! The only way to a caller's buffers, one for each block of a range. Once [`Gate::close`] returns, nothing touches them
//! through that gate again.
//!
//! A gate is held for one chunk's pass between memory and staging, and never across I/O, so closing it does not wait for
//! a peer.
#![allow(unsafe_code)]

use std::{
    ops::Range,
    sync::{Arc, RwLock},
};

use kvkeep_client_core::{Failure, encryption::plain_place};
use kvkeep_net::Scratch;
use kvkeep_protocol::{Blocks, ChunkPlace, Few, data::Refusal};

use crate::buffer::Spans;

pub(crate) struct Gate(RwLock<Few<Option<Arc<Spans>>>>);

impl Gate {
    /// # Safety
    /// Each buffer's memory must stay valid until the gate is closed for it. If anything is decoded through it, the memory must
    /// be writable, no other gate may be given the same places unless it is [shared](Spans::share), and no place may be given twice.
    pub unsafe fn open(buffers: impl IntoIterator<Item = Arc<Spans>>) -> Self {
        Self(RwLock::new(buffers.into_iter().map(Some).collect()))
    }

    pub fn close(&self) {
        self.0.write().unwrap().fill(None);
    }

    /// Closes it for these blocks, and gives the stretches of them for which it was open.
    pub fn close_for(&self, blocks: Range<usize>) -> Few<Range<usize>> {
        let (mut buffers, mut closed) = (self.0.write().unwrap(), Few::<Range<usize>>::new());
        for block in blocks.filter(|&block| buffers[block].take().is_some()) {
            match closed.last_mut() {
                Some(last) if last.end == block => last.end += 1,
                _ => closed.push(block..block + 1),
            }
        }
        closed
    }

    pub fn is_open_for_any(&self, blocks: Range<usize>) -> bool {
        self.0.read().unwrap()[blocks].iter().any(Option::is_some)
    }

    /// Fails if the gate is closed, by when nobody waits for the outcome.
    fn with<T>(&self, block: usize, action: impl FnOnce(&Spans) -> Result<T, Failure>) -> Result<T, Failure> {
        self.0.read().unwrap()[block].as_deref().map_or(Err(Failure::Broken), action)
    }

    /// Fills a chunk's place from the chunk as it is stored. An encrypted one is first opened in staging of its own.
    pub fn decode(&self, blocks: &Blocks, place: ChunkPlace, stored: &[u8]) -> Result<(), Failure> {
        self.with(place.block, |buffer| {
            let chunk = place.index;
            let mut staging;
            let (encoded, place) = match buffer.secret() {
                Some(secret) => {
                    staging = Scratch::take();
                    (secret.open((blocks, &place), stored, &mut staging)?, plain_place(place))
                }
                None => (stored, place),
            };
            // SAFETY: the gate is open, and stays so while it is locked.
            let fill = || unsafe { buffer.decode(place.bytes, encoded) };
            buffer.fill_once(chunk, fill).map_err(|_| Failure::Refused(Refusal::Corrupt))
        })
    }

    pub fn read<T>(
        &self,
        place: ChunkPlace,
        action: impl FnOnce(&[&[u8]]) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        self.with(place.block, |buffer| {
            let place = if buffer.secret().is_some() { plain_place(place) } else { place };
            // SAFETY: the gate is open, and stays so while it is locked.
            action(&unsafe { buffer.slices(place.bytes) })
        })
    }
}
