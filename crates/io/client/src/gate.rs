//! The only way to a caller's buffer. Once [`Gate::close`] returns, nothing touches the buffer through that gate again.
//!
//! A gate is held for one chunk's pass between memory and staging, and never across I/O, so closing it does not wait for
//! a peer.
#![allow(unsafe_code)]

use std::{
    ops::Range,
    sync::{Arc, RwLock},
};

use kvkeep_client_core::Failure;
use kvkeep_protocol::data::Refusal;

use crate::buffer::Spans;

pub(crate) struct Gate(RwLock<Option<Arc<Spans>>>);

impl Gate {
    /// # Safety
    /// The buffer's memory must stay valid until the gate is closed. If anything is decoded through it, the memory must
    /// be writable, no other gate may be open on it, and no range may be given twice.
    pub unsafe fn open(buffer: Arc<Spans>) -> Self {
        Self(RwLock::new(Some(buffer)))
    }

    pub fn close(&self) {
        self.0.write().unwrap().take();
    }

    pub fn is_open(&self) -> bool {
        self.0.read().unwrap().is_some()
    }

    /// Fails if the gate is closed, by when nobody waits for the outcome.
    fn with<T>(&self, action: impl FnOnce(&Spans) -> Result<T, Failure>) -> Result<T, Failure> {
        self.0.read().unwrap().as_deref().map_or(Err(Failure::Broken), action)
    }

    /// Fills `range` from a chunk as it is stored.
    pub fn decode(&self, range: Range<usize>, stored: &[u8]) -> Result<(), Failure> {
        // SAFETY: the gate is open, and stays so while it is locked.
        self.with(|buffer| unsafe { buffer.decode(range, stored) }.map_err(|_| Failure::Refused(Refusal::Corrupt)))
    }

    pub fn read<T>(
        &self,
        range: Range<usize>,
        action: impl FnOnce(&[&[u8]]) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        // SAFETY: the gate is open, and stays so while it is locked.
        self.with(|buffer| action(&unsafe { buffer.slices(range) }))
    }
}
