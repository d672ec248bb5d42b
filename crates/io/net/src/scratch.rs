//! Room for one chunk, borrowed only while bytes are moving, so that an idle connection holds none.

use std::{
    cell::RefCell,
    ops::{Deref, DerefMut},
};

use kvkeep_protocol::limits::CHUNK_BYTES;
use memmap2::MmapMut;

/// A chunk, and the records that may share its system call.
const SCRATCH_BYTES: usize = CHUNK_BYTES + (68 << 10);
const KEPT_BY_THREAD: usize = 8;

thread_local! {
    static KEPT: RefCell<Vec<MmapMut>> = const { RefCell::new(Vec::new()) };
}

/// Holds whatever it held before. A thread gets the one that it last dropped, which is still in its core's cache.
///
/// It is a mapping of its own, since the allocator would set megabytes aside for each thread that asks for this size.
pub struct Scratch(Option<MmapMut>);

impl Scratch {
    pub fn take() -> Self {
        let new = || MmapMut::map_anon(SCRATCH_BYTES).expect("out of memory");
        Self(Some(KEPT.with_borrow_mut(Vec::pop).unwrap_or_else(new)))
    }
}

impl Deref for Scratch {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.0.as_ref().expect("taken only by drop")
    }
}

impl DerefMut for Scratch {
    fn deref_mut(&mut self) -> &mut [u8] {
        self.0.as_mut().expect("taken only by drop")
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        // A thread that is ending keeps nothing.
        let _ = KEPT.try_with(|kept| {
            let mut kept = kept.borrow_mut();
            if kept.len() < KEPT_BY_THREAD {
                kept.extend(self.0.take());
            }
        });
    }
}
