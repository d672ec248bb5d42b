//! Chunk buffers, cut from huge pages so that a direct I/O is one piece of memory to the device and not 64.
//!
//! The last to be dropped is the next to be taken, and pages whose buffers all go unused return to the kernel.

#![allow(unsafe_code)]

use std::{
    ops::{Deref, DerefMut},
    slice,
    sync::{Arc, Mutex},
};

use kvkeep_host::HUGE_PAGE_BYTES;
use kvkeep_node::BUFFER_BYTES;
use kvkeep_protocol::{
    data::Refusal,
    limits::{BLOCK_BYTES, CHUNK_BYTES},
};
use memmap2::{Advice, MmapMut, MmapRaw};

/// The chunks in a large I/O. That is a megabyte, past which a drive gains nothing.
pub(crate) const SPAN: u32 = 4;
/// Those in each I/O of a read that has more than this. Every I/O costs five wake-ups, but a shorter read is sooner done if
/// two lanes share it.
pub(crate) const LONG_SPAN: u32 = 8;

/// Buffers for the I/Os of bodies, smallest first. The schedulers bound bytes of footprints, so a buffer's size must follow.
pub(crate) struct Buffers(Vec<Arc<Pool>>);

impl Buffers {
    pub fn new() -> Self {
        let small = (0..).map(|doublings| (BLOCK_BYTES as usize) << doublings).take_while(|bytes| *bytes < CHUNK_BYTES);
        Self(small.chain([1, SPAN, LONG_SPAN].map(bytes_for)).map(Pool::new).collect())
    }

    /// With room for this many chunks, up to a [`LONG_SPAN`], or for all of a copy with this footprint.
    pub fn take(&self, chunks: u32, footprint: u64) -> Result<Buffer, Refusal> {
        let bytes = footprint.min(bytes_for(chunks) as u64);
        self.0.iter().find(|pool| pool.buffer_bytes as u64 >= bytes).expect("the last holds a span").take()
    }

    pub fn trim(&self) {
        self.0.iter().for_each(|pool| pool.trim());
    }
}

fn bytes_for(chunks: u32) -> usize {
    BUFFER_BYTES + (chunks.clamp(1, LONG_SPAN) as usize - 1) * CHUNK_BYTES
}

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
}

#[derive(Default)]
struct Spare {
    buffers: Vec<Piece>,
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
        Arc::new(Self { buffer_bytes, spare: Mutex::default() })
    }

    pub fn take(self: &Arc<Self>) -> Result<Buffer, Refusal> {
        let memory = self.take_spare().ok_or(Refusal::Overloaded)?;
        Ok(Buffer { memory: Some(memory), pool: self.clone() })
    }

    fn take_spare(&self) -> Option<Piece> {
        let mut spare = self.spare.lock().unwrap();
        if spare.buffers.is_empty() {
            spare.buffers = cut_huge_pages(self.buffer_bytes)?;
        }
        spare.fewest = spare.fewest.min(spare.buffers.len().saturating_sub(1));
        spare.buffers.pop()
    }

    /// Frees whole mappings, for up to half of the buffers that nobody has needed since the last call. Dropping a buffer
    /// whose mapping is still in use would free nothing, and the next burst would cut a new one.
    pub fn trim(&self) {
        let mut spare = self.spare.lock().unwrap();
        let pieces_per_mapping = mapping_bytes(self.buffer_bytes) / self.buffer_bytes;
        let mappings = (spare.fewest / 2).div_ceil(pieces_per_mapping);
        spare.buffers.sort_unstable_by_key(Piece::start);
        let by_mapping = spare.buffers.chunk_by(|one, next| Arc::ptr_eq(&one.mapping, &next.mapping));
        let whole = by_mapping.filter(|pieces| pieces.len() == pieces_per_mapping);
        let freed: Vec<_> = whole.take(mappings).map(|pieces| pieces[0].mapping.clone()).collect();
        spare.buffers.retain(|piece| !freed.iter().any(|mapping| Arc::ptr_eq(mapping, &piece.mapping)));
        spare.fewest = spare.buffers.len();
        drop((spare, freed));
    }
}

/// Whole huge pages that hold at least three pieces, so that little is left over.
fn mapping_bytes(piece_bytes: usize) -> usize {
    (3 * piece_bytes).next_multiple_of(HUGE_PAGE_BYTES)
}

fn cut_huge_pages(piece_bytes: usize) -> Option<Vec<Piece>> {
    // One page more leaves room to align the others. The rest is never touched.
    let bytes = mapping_bytes(piece_bytes);
    let mapping = Arc::new(MmapRaw::from(MmapMut::map_anon(bytes + HUGE_PAGE_BYTES).ok()?));
    let first = mapping.as_ptr().align_offset(HUGE_PAGE_BYTES);
    // Otherwise an engine's fork would make the next write to each page copy it.
    mapping.advise(Advice::DontFork).ok()?;
    // Only a hint: small pages work too.
    let _ = mapping.advise(Advice::HugePage);
    let piece = |index| Piece { mapping: mapping.clone(), offset: first + index * piece_bytes };
    Some((0..bytes / piece_bytes).map(piece).collect())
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
        self.pool.spare.lock().unwrap().buffers.extend(self.memory.take());
    }
}
