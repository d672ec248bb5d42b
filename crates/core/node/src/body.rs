//! How a copy lies in its footprint. Nothing here needs the node, so hashing and disk I/O run outside its lock.
//!
//! ```text
//! uncompressed   chunks | a checksum for each | digests | zeros
//! compressed     chunks, end to end | zeros | a checksum and a length for each | digests
//! ```
//!
//! A copy is compressed exactly if its footprint is less than an uncompressed one's. The digests are those of a run's blocks,
//! and then their checksum. A run of one has neither.

mod writer;

use std::{io, ops::Range, sync::OnceLock};

use kvkeep_protocol::{
    Blocks, Few, Identity, KeyDigest, MAX_RUN_BLOCKS, Shape,
    data::Refusal,
    limits::{BLOCK_BYTES, CHUNK_BYTES, MAX_OBJECT_BYTES},
    probe::{self, Guard},
};

pub use self::writer::{Part, Writer};
use crate::{Access, Disk, Pin};

const BLOCK: usize = BLOCK_BYTES as usize;
const MOST_CHUNKS: usize = MAX_OBJECT_BYTES as usize / CHUNK_BYTES + MAX_RUN_BLOCKS;
const MOST_TABLE_BYTES: usize = 12 * MOST_CHUNKS + size_of::<KeyDigest>() * MAX_RUN_BLOCKS + 8;
/// Room for a last chunk, the largest table, and the rest of a block on either side.
pub const BUFFER_BYTES: usize = CHUNK_BYTES + MOST_TABLE_BYTES.next_multiple_of(BLOCK) + 2 * BLOCK;

/// The digests are checksummed as this chunk of the first block, which binds them to the object. No block is that long.
const DIGESTS_CHUNK: u32 = u32::MAX;

/// Positions in a footprint fit any `usize`.
#[derive(Debug)]
struct Layout {
    shape: Shape,
    footprint: usize,
    is_compressed: bool,
}

#[derive(Debug)]
struct Chunk {
    bytes: Range<usize>,
    checksum: u64,
}

#[derive(Debug)]
struct Table {
    run: Blocks,
    chunks: Vec<Chunk>,
}

impl Layout {
    fn new(access: &Access, shape: Shape) -> Self {
        Self { shape, footprint: access.footprint() as usize, is_compressed: access.footprint() < shape.footprint() }
    }

    fn chunks(&self) -> usize {
        self.shape.chunks() as usize
    }

    fn longest_chunk(&self) -> usize {
        CHUNK_BYTES.min(self.shape.block_size as usize)
    }

    fn row_bytes(&self) -> usize {
        if self.is_compressed { 12 } else { 8 }
    }

    fn table_bytes(&self) -> usize {
        self.row_bytes() * self.chunks() + self.shape.digest_bytes() as usize
    }

    /// Where the table begins, and so where the chunks must have ended.
    fn table_at(&self) -> usize {
        match self.is_compressed {
            true => self.footprint.saturating_sub(self.table_bytes()),
            false => self.shape.bytes() as usize,
        }
    }

    /// Where a chunk lies that begins `at`, if there is such a chunk and it can have this length.
    fn place(&self, index: usize, at: usize, length: usize) -> Option<Range<usize>> {
        let whole = self.shape.chunk(index as u32).bytes.len();
        let shortest = if self.is_compressed { 1 } else { whole };
        let fits = (shortest..=whole).contains(&length) && at + length <= self.table_at();
        (fits && index < self.chunks()).then_some(at..at + length)
    }

    fn write_table(&self, run: &Blocks, chunks: &[Chunk], out: &mut [u8]) {
        let (rows, digests) = out[..self.table_bytes()].split_at_mut(self.row_bytes() * self.chunks());
        for (row, chunk) in rows.chunks_exact_mut(self.row_bytes()).zip(chunks) {
            let (checksum, length) = row.split_at_mut(8);
            checksum.copy_from_slice(&chunk.checksum.to_le_bytes());
            length.copy_from_slice(&(chunk.bytes.len() as u32).to_le_bytes()[..length.len()]);
        }
        if let Some((digests, checksum)) = digests.split_last_chunk_mut() {
            digests.as_chunks_mut().0.iter_mut().zip(&run.keys).for_each(|(digest, key)| *digest = key.0);
            *checksum = run.identity(0).checksum(DIGESTS_CHUNK, digests).to_le_bytes();
        }
    }

    /// `first` is the run's first block, as the index has it.
    fn parse_table(&self, first: Identity, bytes: &[u8]) -> Option<Table> {
        let (rows, digests) = bytes.get(..self.table_bytes())?.split_at(self.row_bytes() * self.chunks());
        let mut table = Table { run: first.into(), chunks: Vec::with_capacity(self.chunks()) };
        for (row, index) in rows.chunks_exact(self.row_bytes()).zip(0..) {
            let (checksum, length) = row.split_first_chunk()?;
            let length = length.first_chunk().map(|length| u32::from_le_bytes(*length) as usize);
            let length = length.unwrap_or(self.shape.chunk(index).bytes.len());
            let bytes = self.place(index as usize, end_of(&table.chunks), length)?;
            table.chunks.push(Chunk { bytes, checksum: u64::from_le_bytes(*checksum) });
        }
        if let Some((digests, checksum)) = digests.split_last_chunk() {
            (first.checksum(DIGESTS_CHUNK, digests) == u64::from_le_bytes(*checksum)).then_some(())?;
            table.run.keys = Few::from_iter(digests.as_chunks().0.iter().copied().map(KeyDigest));
        }
        Some(table)
    }
}

fn end_of(chunks: &[Chunk]) -> usize {
    chunks.last().map_or(0, |chunk| chunk.bytes.end)
}

fn block_start(position: usize) -> usize {
    position - position % BLOCK
}

/// A chunk that has passed its checksum, and where it is in the buffer that it was read into.
#[derive(Clone, Debug)]
pub struct Verified {
    pub bytes: Range<usize>,
    pub checksum: u64,
}

/// A chunk that has been read into a buffer. Only [`Reader::verify`] says where it is there.
#[derive(Clone, Debug)]
pub struct Unverified {
    block: Identity,
    /// Among that block's chunks.
    index: u32,
    bytes: Range<usize>,
    checksum: u64,
}

/// Reads the chunks of a range of a run's blocks, in any order and from any number of threads. They are numbered from the
/// first of that range, so no other block's can be named.
#[derive(Debug)]
pub struct Reader {
    access: Access,
    layout: Layout,
    first_block: Identity,
    /// `None` for the whole run, whatever its digests are.
    wanted: Option<Blocks>,
    table: OnceLock<Result<Result<Table, Refusal>, io::ErrorKind>>,
}

impl Reader {
    /// `wanted` must lie within the run, which has this first block and so many in all.
    pub(crate) fn new(access: Access, first_block: Identity, blocks: u16, wanted: Option<Blocks>) -> Self {
        let layout = Layout::new(&access, Shape { block_size: first_block.size, blocks });
        Self { layout, access, first_block, wanted, table: OnceLock::new() }
    }

    pub fn access(&self) -> &Access {
        &self.access
    }

    /// Of the blocks that it reads.
    pub fn shape(&self) -> Shape {
        self.wanted.as_ref().map_or(self.layout.shape, Blocks::shape)
    }

    /// Their share of the copy's footprint.
    pub fn stored_bytes(&self) -> u64 {
        let share = self.layout.footprint as u64 * u64::from(self.shape().blocks) / u64::from(self.layout.shape.blocks);
        share.next_multiple_of(BLOCK_BYTES)
    }

    /// How long a buffer must be to read so many chunks at once.
    pub fn buffer_bytes(&self, chunks: usize) -> usize {
        let layout = &self.layout;
        layout.footprint.min(chunks * layout.longest_chunk() + layout.table_bytes() + 2 * BLOCK)
    }

    /// Reads one chunk and verifies it.
    pub fn read(
        &self,
        pin: &Pin,
        disk: &impl Disk,
        index: u32,
        buffer: &mut [u8],
    ) -> io::Result<Result<Verified, Refusal>> {
        let chunks = self.read_span(pin, disk, index..index + 1, buffer)?;
        Ok(chunks.and_then(|chunks| self.verify(&chunks[0], buffer).ok_or(Refusal::Corrupt)))
    }

    /// Reads neighbouring chunks with one I/O, into a buffer of at least [`Self::buffer_bytes`].
    ///
    /// It reads the table first. That is `Corrupt` if it is damaged, and `Absent` if any digest is not the reader's.
    pub fn read_span(
        &self,
        pin: &Pin,
        disk: &impl Disk,
        span: Range<u32>,
        buffer: &mut [u8],
    ) -> io::Result<Result<Vec<Unverified>, Refusal>> {
        assert!(span.end <= self.shape().chunks(), "a read ran past its blocks");
        let layout = &self.layout;
        // A run that is read whole comes with its table, in the same I/O.
        let mut is_in_buffer = false;
        let table = self.table.get_or_init(|| {
            is_in_buffer = span.len() == layout.chunks();
            let at = if is_in_buffer { 0 } else { block_start(layout.table_at()) };
            let tail = &mut buffer[..layout.footprint - at];
            pin.read(disk, at as u64, tail).map_err(|error| error.kind())?;
            Ok(self.check_table(&tail[layout.table_at() - at..]))
        });
        let table = match table.as_ref().map_err(|kind| *kind)? {
            Ok(table) => table,
            Err(refusal) => return Ok(Err(*refusal)),
        };
        let wanted = self.wanted.as_ref().unwrap_or(&table.run);
        let chunks = &table.chunks[wanted.first_chunk() as usize..][span.start as usize..span.end as usize];
        let at = block_start(chunks[0].bytes.start);
        if !is_in_buffer {
            pin.read(disk, at as u64, &mut buffer[..end_of(chunks).next_multiple_of(BLOCK) - at])?;
        }
        let in_buffer = |(index, chunk): (u32, &Chunk)| {
            let place = wanted.shape().chunk(index);
            let bytes = chunk.bytes.start - at..chunk.bytes.end - at;
            Unverified { block: wanted.identity(place.block), index: place.index, bytes, checksum: chunk.checksum }
        };
        Ok(Ok(span.zip(chunks).map(in_buffer).collect()))
    }

    fn check_table(&self, bytes: &[u8]) -> Result<Table, Refusal> {
        let table = self.layout.parse_table(self.first_block, bytes).ok_or(Refusal::Corrupt)?;
        let differs = |wanted: &Blocks| !table.run.keys[wanted.first.into()..].starts_with(&wanted.keys);
        if self.wanted.as_ref().is_some_and(differs) && !probe::broken(Guard::NodeVerifies) {
            return Err(Refusal::Absent);
        }
        Ok(table)
    }

    /// Checks a chunk in the buffer that it was read into, which must not change afterwards. It needs no pin.
    pub fn verify(&self, chunk: &Unverified, buffer: &[u8]) -> Option<Verified> {
        let Unverified { block, index, bytes, checksum } = chunk.clone();
        let is_intact = block.checksum(index, &buffer[bytes.clone()]) == checksum;
        (is_intact || probe::broken(Guard::NodeVerifies)).then_some(Verified { bytes, checksum })
    }
}
