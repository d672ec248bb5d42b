//! Room for one chunk, borrowed only while bytes are moving, so that an idle connection holds none.

use std::{
    cell::RefCell,
    mem,
    ops::{Deref, DerefMut},
};

use kvkeep_protocol::limits::CHUNK_BYTES;

/// A chunk, and the records that may share its system call.
const SCRATCH_BYTES: usize = CHUNK_BYTES + (68 << 10);
const CACHE_LINE: usize = 64;
const KEPT_BY_THREAD: usize = 8;

thread_local! {
    static KEPT: RefCell<Vec<Box<[u8]>>> = const { RefCell::new(Vec::new()) };
}

/// Holds whatever it held before. A thread gets the one that it last dropped, which is still in its core's cache.
pub struct Scratch(Box<[u8]>);

impl Scratch {
    pub fn take() -> Self {
        Self(KEPT.with_borrow_mut(Vec::pop).unwrap_or_else(|| vec![0; SCRATCH_BYTES + CACHE_LINE].into()))
    }

    fn start(&self) -> usize {
        self.0.as_ptr().align_offset(CACHE_LINE)
    }
}

impl Deref for Scratch {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0[self.start()..]
    }
}

impl DerefMut for Scratch {
    fn deref_mut(&mut self) -> &mut [u8] {
        let start = self.start();
        &mut self.0[start..]
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        // A thread that is ending keeps nothing.
        let _ = KEPT.try_with(|kept| {
            let mut kept = kept.borrow_mut();
            if kept.len() < KEPT_BY_THREAD {
                kept.push(mem::take(&mut self.0));
            }
        });
    }
}
