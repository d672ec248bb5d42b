//! How a copy lies in its footprint. Nothing here needs the node, so hashing and disk I/O run outside its lock.
//!
//! ```text
//! uncompressed   chunks | a checksum for each | zeros
//! compressed     chunks, end to end | zeros | a checksum and a length for each
//! ```
//!
//! A copy is compressed exactly if its footprint is less than an uncompressed one's.

use std::{io, ops::Range, sync::OnceLock};

use kvkeep_protocol::{
    Identity, chunk_count, chunk_length, compressed_footprint,
    data::{ChunkHeader, Refusal},
    footprint,
    limits::{BLOCK_BYTES, CHUNK_BYTES, MAX_OBJECT_BYTES},
    probe::{self, Guard},
};

use crate::{Access, Disk, Pin, WriteId};

const BLOCK: usize = BLOCK_BYTES as usize;
/// Room for a last chunk, the table of the largest object, and the rest of a block on either side.
pub const BUFFER_BYTES: usize = CHUNK_BYTES + 12 * (MAX_OBJECT_BYTES as usize / CHUNK_BYTES) + 2 * BLOCK;

/// Positions in a footprint fit any `usize`.
#[derive(Debug)]
struct Layout {
    identity: Identity,
    footprint: usize,
    is_compressed: bool,
}

#[derive(Debug)]
struct Chunk {
    bytes: Range<usize>,
    checksum: u64,
}

impl Layout {
    fn new(access: &Access, identity: Identity) -> Self {
        let is_compressed = access.footprint() < footprint(identity.size);
        Self { identity, footprint: access.footprint() as usize, is_compressed }
    }

    fn chunks(&self) -> usize {
        chunk_count(self.identity.size) as usize
    }

    fn row_bytes(&self) -> usize {
        if self.is_compressed { 12 } else { 8 }
    }

    /// Where the table begins, and so where the chunks must have ended.
    fn table_at(&self) -> usize {
        match self.is_compressed {
            true => self.footprint.saturating_sub(self.row_bytes() * self.chunks()),
            false => self.identity.size as usize,
        }
    }

    /// Where the next chunk lies, if it can have this length.
    fn place(&self, before: &[Chunk], length: usize) -> Option<Range<usize>> {
        let (at, whole) = (end_of(before), chunk_length(self.identity.size, before.len() as u32));
        let shortest = if self.is_compressed { 1 } else { whole.max(1) };
        ((shortest..=whole).contains(&length) && at + length <= self.table_at()).then_some(at..at + length)
    }

    fn parse_table(&self, bytes: &[u8]) -> Option<Vec<Chunk>> {
        let (mut table, mut rows) = (Vec::with_capacity(self.chunks()), bytes.chunks_exact(self.row_bytes()));
        for index in 0..self.chunks() as u32 {
            let (checksum, length) = rows.next()?.split_first_chunk()?;
            let length = length.first_chunk().map(|length| u32::from_le_bytes(*length) as usize);
            let bytes = self.place(&table, length.unwrap_or(chunk_length(self.identity.size, index)))?;
            table.push(Chunk { bytes, checksum: u64::from_le_bytes(*checksum) });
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

/// Turns chunks, in order, into writes of whole blocks.
#[derive(Debug)]
pub struct Writer {
    pub(crate) access: Access,
    layout: Layout,
    table: Vec<Chunk>,
    /// The bytes accepted since the last whole block, which go out with the next chunk.
    partial_block: Vec<u8>,
}

impl Writer {
    pub(crate) fn new(access: Access, identity: Identity) -> Self {
        Self { layout: Layout::new(&access, identity), access, table: Vec::new(), partial_block: Vec::new() }
    }

    pub fn id(&self) -> WriteId {
        WriteId(self.access.serial)
    }

    pub fn access(&self) -> &Access {
        &self.access
    }

    pub fn is_complete(&self) -> bool {
        self.table.len() == self.layout.chunks()
    }

    /// The part of a buffer that the next chunk must be received into.
    pub fn room(&self, header: &ChunkHeader) -> Range<usize> {
        self.partial_block.len()..self.partial_block.len() + header.length as usize
    }

    /// Checks the chunk in its [`Self::room`], and gives the position and length to [`Pin::write`] from the start of
    /// `buffer`. That is [`BUFFER_BYTES`] long, or the footprint if that is less.
    pub fn accept(&mut self, header: &ChunkHeader, buffer: &mut [u8]) -> Result<(u64, usize), Refusal> {
        let (room, layout) = (self.room(header), &self.layout);
        let bytes = layout.place(&self.table, room.len()).filter(|_| header.index as usize == self.table.len());
        let bytes = bytes.ok_or(Refusal::Malformed)?;
        let is_last = self.table.len() + 1 == layout.chunks();
        let needs = compressed_footprint(layout.identity.size, bytes.end as u64) as usize;
        if is_last && layout.is_compressed && needs != layout.footprint {
            return Err(Refusal::Malformed);
        } else if layout.identity.checksum(header.index, &buffer[room.clone()]) != header.checksum {
            metrics::counter!("kvkeep_node_checksum_failures_total", "on" => "write").increment(1);
            return Err(Refusal::Corrupt);
        }
        let at = block_start(bytes.start);
        self.table.push(Chunk { bytes, checksum: header.checksum });
        buffer[..room.start].copy_from_slice(&self.partial_block);
        if !is_last {
            buffer[block_start(room.end)..room.end].clone_into(&mut self.partial_block);
            return Ok((at as u64, block_start(room.end)));
        }
        let buffer = &mut buffer[..layout.footprint - at];
        buffer[room.end..].fill(0);
        for (row, chunk) in buffer[layout.table_at() - at..].chunks_exact_mut(layout.row_bytes()).zip(&self.table) {
            let (checksum, length) = row.split_at_mut(8);
            checksum.copy_from_slice(&chunk.checksum.to_le_bytes());
            length.copy_from_slice(&(chunk.bytes.len() as u32).to_le_bytes()[..length.len()]);
        }
        Ok((at as u64, buffer.len()))
    }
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
    index: u32,
    bytes: Range<usize>,
    checksum: u64,
}

/// Reads chunks in any order, from any number of threads.
#[derive(Debug)]
pub struct Reader {
    access: Access,
    layout: Layout,
    /// `None` if it is damaged.
    table: OnceLock<Result<Option<Vec<Chunk>>, io::ErrorKind>>,
}

impl Reader {
    pub(crate) fn new(access: Access, identity: Identity) -> Self {
        Self { layout: Layout::new(&access, identity), access, table: OnceLock::new() }
    }

    pub fn access(&self) -> &Access {
        &self.access
    }

    pub fn identity(&self) -> &Identity {
        &self.layout.identity
    }

    /// Reads one chunk and verifies it. `None` if it or the table is corrupt.
    pub fn read(&self, pin: &Pin, disk: &impl Disk, index: u32, buffer: &mut [u8]) -> io::Result<Option<Verified>> {
        let chunks = self.read_span(pin, disk, index..index + 1, buffer)?;
        Ok(chunks.and_then(|chunks| self.verify(&chunks[0], buffer)))
    }

    /// Reads neighbouring chunks into `buffer` with one I/O. `None` if the table is corrupt. `buffer`
    /// is [`BUFFER_BYTES`] long and a chunk longer for each but the first, or the footprint if that is less.
    pub fn read_span(
        &self,
        pin: &Pin,
        disk: &impl Disk,
        span: Range<u32>,
        buffer: &mut [u8],
    ) -> io::Result<Option<Vec<Unverified>>> {
        let layout = &self.layout;
        // An object that is read whole comes with its table, in the same I/O.
        let mut is_in_buffer = false;
        let table = self.table.get_or_init(|| {
            is_in_buffer = span.len() == layout.chunks();
            let at = if is_in_buffer { 0 } else { block_start(layout.table_at()) };
            let tail = &mut buffer[..layout.footprint - at];
            pin.read(disk, at as u64, tail).map_err(|error| error.kind())?;
            Ok(layout.parse_table(&tail[layout.table_at() - at..]))
        });
        let Some(table) = table.as_ref().map_err(|kind| *kind)? else { return Ok(None) };
        let chunks = &table[span.start as usize..span.end as usize];
        let at = block_start(chunks[0].bytes.start);
        if !is_in_buffer {
            pin.read(disk, at as u64, &mut buffer[..end_of(chunks).next_multiple_of(BLOCK) - at])?;
        }
        let in_buffer = |(index, chunk): (u32, &Chunk)| Unverified {
            index,
            bytes: chunk.bytes.start - at..chunk.bytes.end - at,
            checksum: chunk.checksum,
        };
        Ok(Some(span.zip(chunks).map(in_buffer).collect()))
    }

    /// Checks a chunk in the buffer that it was read into, which must not change afterwards. It needs no pin.
    pub fn verify(&self, chunk: &Unverified, buffer: &[u8]) -> Option<Verified> {
        let Unverified { index, bytes, checksum } = chunk.clone();
        let is_intact = self.layout.identity.checksum(index, &buffer[bytes.clone()]) == checksum;
        (is_intact || probe::broken(Guard::NodeVerifies)).then_some(Verified { bytes, checksum })
    }
}
