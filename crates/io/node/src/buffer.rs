//! Chunk buffers, cut from huge pages so that a direct I/O is one piece of memory to the device and not 64.
//!
//! A thread gets back the one that it last dropped, which is still in its core's cache, and pages whose buffers all go
//! unused return to the kernel.

#![allow(unsafe_code)]

use std::{
    ops::{Deref, DerefMut},
    slice,
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread::{self, ThreadId},
};

use kvkeep_protocol::data::Refusal;
use memmap2::{Advice, MmapMut, MmapRaw};
use rustc_hash::FxHashMap;

use crate::huge_pages::HUGE_PAGE;

/// The only way to these bytes of a mapping, which goes when its last piece does.
struct Piece {
    mapping: Arc<MmapRaw>,
    offset: usize,
}

impl Piece {
    fn start(&self) -> *mut u8 {
        self.mapping.as_mut_ptr().wrapping_add(self.offset)
    }
}

pub(crate) struct Pool {
    buffer_bytes: usize,
    spare: Mutex<Spare>,
    in_use: AtomicUsize,
}

#[derive(Default)]
struct Spare {
    buffers: Vec<Piece>,
    /// Only until the next trim, since each may hold a whole page in memory.
    last_dropped: FxHashMap<ThreadId, Piece>,
    /// The fewest that there have been since the last trim.
    fewest: usize,
}

/// As long as its pool says, and holding whatever it held before.
pub(crate) struct Buffer {
    memory: Option<Piece>,
    pool: Arc<Pool>,
}

impl Pool {
    pub fn new(buffer_bytes: usize) -> Arc<Self> {
        Arc::new(Self { buffer_bytes, spare: Mutex::default(), in_use: AtomicUsize::new(0) })
    }

    pub fn take(self: &Arc<Self>) -> Result<Buffer, Refusal> {
        let memory = self.take_spare().ok_or(Refusal::Overloaded)?;
        self.in_use.fetch_add(1, Relaxed);
        Ok(Buffer { memory: Some(memory), pool: self.clone() })
    }

    pub fn in_use(&self) -> usize {
        self.in_use.load(Relaxed)
    }

    fn take_spare(&self) -> Option<Piece> {
        let mut spare = self.spare.lock().unwrap();
        if let Some(piece) = spare.last_dropped.remove(&thread::current().id()) {
            return Some(piece);
        }
        if spare.buffers.is_empty() {
            spare.buffers = cut_huge_page(self.buffer_bytes)?;
        }
        spare.fewest = spare.fewest.min(spare.buffers.len().saturating_sub(1));
        spare.buffers.pop()
    }

    /// Frees whole pages, for up to half of the buffers that nobody has needed since the last call. Dropping a buffer
    /// whose page is still in use would free nothing, and the next burst would cut a new page.
    pub fn trim(&self) {
        let mut spare = self.spare.lock().unwrap();
        let pieces_per_page = HUGE_PAGE / self.buffer_bytes;
        let pages = (spare.fewest / 2).div_ceil(pieces_per_page);
        spare.buffers.sort_unstable_by_key(Piece::start);
        let by_page = spare.buffers.chunk_by(|one, next| Arc::ptr_eq(&one.mapping, &next.mapping));
        let whole = by_page.filter(|pieces| pieces.len() == pieces_per_page);
        let freed: Vec<_> = whole.take(pages).map(|pieces| pieces[0].mapping.clone()).collect();
        spare.buffers.retain(|piece| !freed.iter().any(|mapping| Arc::ptr_eq(mapping, &piece.mapping)));
        let Spare { buffers, last_dropped, fewest } = &mut *spare;
        buffers.extend(last_dropped.drain().map(|(_, piece)| piece));
        *fewest = buffers.len();
        drop((spare, freed));
    }
}

fn cut_huge_page(piece_bytes: usize) -> Option<Vec<Piece>> {
    // Twice the size holds one aligned page. The rest is never touched.
    let mapping = Arc::new(MmapRaw::from(MmapMut::map_anon(2 * HUGE_PAGE).ok()?));
    let first = mapping.as_ptr().align_offset(HUGE_PAGE);
    // Otherwise an engine's fork would make the next write to each page copy it.
    mapping.advise(Advice::DontFork).ok()?;
    // Only a hint: small pages work too.
    let _ = mapping.advise(Advice::HugePage);
    let piece = |index| Piece { mapping: mapping.clone(), offset: first + index * piece_bytes };
    Some((0..HUGE_PAGE / piece_bytes).map(piece).collect())
}

impl Buffer {
    fn start(&self) -> *mut u8 {
        self.memory.as_ref().expect("taken only by drop").start()
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: the piece keeps its mapping alive, lies inside it, and overlaps no other piece.
        unsafe { slice::from_raw_parts(self.start(), self.pool.buffer_bytes) }
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: as for `deref`, and a piece has one owner.
        unsafe { slice::from_raw_parts_mut(self.start(), self.pool.buffer_bytes) }
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        self.pool.in_use.fetch_sub(1, Relaxed);
        let mut spare = self.pool.spare.lock().unwrap();
        let earlier = self.memory.take().and_then(|piece| spare.last_dropped.insert(thread::current().id(), piece));
        spare.buffers.extend(earlier);
    }
}
