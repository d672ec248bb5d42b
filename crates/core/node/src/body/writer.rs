//! Turns a run's chunks into writes of whole disk blocks.
//!
//! The chunks come in one or more **parts**. Each has consecutive chunks in order, and several can be checked and written at once,
//! all under the write's one [`Access`]. Chunks lie end to end, so two parts may share a disk block. Neither writes that **seam**:
//! the [`Writer`] does, once it has both sides. The table is written last.
//!
//! The sender says where each part begins. A write is complete only if its parts then turn out to lie end to end, so a wrong
//! position can spoil nothing but the footprint of a copy that is never saved.

use std::{collections::BTreeMap, mem, ops::Range, sync::Arc};

use kvkeep_protocol::{
    Blocks,
    data::{ChunkHeader, Refusal},
    probe,
};

use super::{BLOCK, Chunk, Layout, block_start, end_of};
use crate::{Access, WriteId};

#[derive(Debug)]
struct Run {
    layout: Layout,
    blocks: Blocks,
}

/// One write. It gives out the parts, and takes them back.
#[derive(Debug)]
pub struct Writer {
    pub(crate) access: Access,
    run: Arc<Run>,
    /// For each chunk, whether a part has been given out with it.
    is_taken: Vec<bool>,
    /// The chunks of the parts that are back, by their first chunk.
    parts: BTreeMap<u32, Vec<Chunk>>,
    missing_chunks: usize,
    /// By position, the seams that are not yet whole, with how many of their bytes have come.
    seams: BTreeMap<usize, (Vec<u8>, usize)>,
    is_complete: bool,
}

#[derive(Debug)]
pub struct Part {
    run: Arc<Run>,
    indexes: Range<u32>,
    start: usize,
    chunks: Vec<Chunk>,
    /// Its bytes in the seam that it begins in, once it has gone past that.
    head: Vec<u8>,
    /// The bytes since the last whole block, which go out with the next chunk. Zeros stand for those before its start.
    partial_block: Vec<u8>,
}

impl Writer {
    pub(crate) fn new(access: Access, blocks: Blocks) -> Self {
        let layout = Layout::new(&access, blocks.shape());
        let (is_taken, missing_chunks) = (vec![false; layout.chunks()], layout.chunks());
        let (run, parts, seams) = (Arc::new(Run { layout, blocks }), BTreeMap::new(), BTreeMap::new());
        Self { access, run, is_taken, parts, missing_chunks, seams, is_complete: false }
    }

    pub fn id(&self) -> WriteId {
        WriteId(self.access.serial)
    }

    pub fn access(&self) -> &Access {
        &self.access
    }

    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    /// The one part of a write that comes in order.
    pub fn whole(&mut self) -> Result<Part, Refusal> {
        self.part(0, self.is_taken.len() as u32, 0)
    }

    /// No chunk is given out twice, so no part is still writing once the write is complete.
    pub fn part(&mut self, first: u32, count: u32, at: u64) -> Result<Part, Refusal> {
        let indexes = first..first.saturating_add(count);
        let taken = self.is_taken.get_mut(indexes.start as usize..indexes.end as usize).ok_or(Refusal::Malformed)?;
        if taken.is_empty()
            || taken.contains(&true)
            || at >= self.run.layout.table_at() as u64
            || (first == 0) != (at == 0)
        {
            return Err(Refusal::Malformed);
        }
        taken.fill(true);
        let (run, start) = (self.run.clone(), at as usize);
        Ok(Part { run, indexes, start, chunks: Vec::new(), head: Vec::new(), partial_block: vec![0; start % BLOCK] })
    }

    /// Takes back a part that has all its chunks. Gives the positions and bytes that must be written besides the part's own,
    /// each at most [`BUFFER_BYTES`](super::BUFFER_BYTES) long.
    pub fn add(&mut self, part: Part) -> Result<Vec<(u64, Vec<u8>)>, Refusal> {
        assert!(Arc::ptr_eq(&part.run, &self.run) && part.is_complete(), "a part came back early, or to another write");
        if part.is_whole() {
            self.is_complete = true;
            return Ok(Vec::new());
        }
        let tail_at = block_start(part.end()).max(part.start);
        let edges = [(part.start, &part.head[..]), (tail_at, &part.partial_block[tail_at % BLOCK..])];
        let mut writes = Vec::from_iter(edges.into_iter().filter_map(|(at, bytes)| self.fill_seam(at, bytes)));
        self.missing_chunks -= part.chunks.len();
        self.parts.insert(part.indexes.start, part.chunks);
        if self.missing_chunks == 0 {
            writes.push(self.ending()?);
        }
        Ok(writes)
    }

    /// Gives the seam if that makes it whole.
    fn fill_seam(&mut self, at: usize, bytes: &[u8]) -> Option<(u64, Vec<u8>)> {
        bytes.first()?;
        let (seam, filled) = self.seams.entry(block_start(at)).or_insert_with(|| (vec![0; BLOCK], 0));
        seam[at % BLOCK..][..bytes.len()].copy_from_slice(bytes);
        *filled += bytes.len();
        (*filled == BLOCK).then_some(())?;
        self.seams.remove_entry(&block_start(at)).map(|(at, (seam, _))| (at as u64, seam))
    }

    /// The last seam and the table.
    fn ending(&mut self) -> Result<(u64, Vec<u8>), Refusal> {
        let chunks = Vec::from_iter(mem::take(&mut self.parts).into_values().flatten());
        if chunks.windows(2).any(|pair| pair[0].bytes.end != pair[1].bytes.start) {
            return Err(Refusal::Malformed);
        }
        probe::reached("node: a write came in parts");
        let (Run { layout, blocks }, at) = (&*self.run, block_start(end_of(&chunks)));
        let (mut bytes, _) = self.seams.remove(&at).unwrap_or_default();
        bytes.resize(layout.footprint - at, 0);
        layout.write_table(blocks, &chunks, &mut bytes[layout.table_at() - at..]);
        self.is_complete = true;
        Ok((at as u64, bytes))
    }
}

impl Part {
    pub fn is_complete(&self) -> bool {
        self.chunks.len() == self.indexes.len()
    }

    fn is_whole(&self) -> bool {
        self.indexes.len() == self.run.layout.chunks()
    }

    fn end(&self) -> usize {
        end_of(&self.chunks).max(self.start)
    }

    /// How long a buffer must be for the next chunk, if that is well formed. It is at most [`BUFFER_BYTES`](super::BUFFER_BYTES).
    pub fn buffer_bytes(&self) -> usize {
        let layout = &self.run.layout;
        (layout.footprint - block_start(self.end())).min(layout.longest_chunk() + layout.table_bytes() + 2 * BLOCK)
    }

    /// The part of a buffer that the next chunk must be received into.
    pub fn room(&self, header: &ChunkHeader) -> Range<usize> {
        self.partial_block.len()..self.partial_block.len() + header.length as usize
    }

    /// Checks the chunk in its [`Self::room`] of `buffer`, which has at least [`Self::buffer_bytes`]. Gives the position and
    /// the bytes of `buffer` to [write](crate::Pin::write). They begin at its start, unless they are the part's first.
    pub fn accept(&mut self, header: &ChunkHeader, buffer: &mut [u8]) -> Result<(u64, Range<usize>), Refusal> {
        let (room, Run { layout, blocks }) = (self.room(header), &*self.run);
        let index = self.indexes.start as usize + self.chunks.len();
        let is_next = header.index as usize == index && !self.is_complete();
        let bytes = layout.place(index, self.end(), room.len()).filter(|_| is_next).ok_or(Refusal::Malformed)?;
        let is_last = index + 1 == layout.chunks();
        let needs = layout.shape.compressed_footprint(bytes.end as u64) as usize;
        if is_last && layout.is_compressed && needs != layout.footprint {
            return Err(Refusal::Malformed);
        } else if blocks.checksum(header.index, &buffer[room.clone()]) != header.checksum {
            metrics::counter!("kvkeep_node_checksum_failures_total", "on" => "write").increment(1);
            return Err(Refusal::Corrupt);
        }
        let at = block_start(bytes.start);
        self.chunks.push(Chunk { bytes, checksum: header.checksum });
        buffer[..room.start].copy_from_slice(&self.partial_block);
        // A write of one part has its table in the same I/O as its last chunk.
        if is_last && self.is_whole() {
            let buffer = &mut buffer[..layout.footprint - at];
            buffer[room.end..].fill(0);
            layout.write_table(blocks, &self.chunks, &mut buffer[layout.table_at() - at..]);
            return Ok((at as u64, 0..buffer.len()));
        }
        let end = block_start(room.end);
        buffer[end..room.end].clone_into(&mut self.partial_block);
        if at < self.start && end > 0 {
            self.head = buffer[self.start - at..BLOCK].to_vec();
            return Ok(((at + BLOCK) as u64, BLOCK..end));
        }
        Ok((at as u64, 0..end))
    }
}
