//! Reads and writes the index and the superblocks with direct I/O.
//!
//! A write through the page cache takes the file's lock for itself. It would wait for every body write in flight, and
//! every read would wait behind it. Direct I/O shares that lock, but moves only whole blocks, so each is read, changed
//! and written back. Only one flush runs at a time, so nothing else changes it meanwhile.

use std::io;

use kvkeep_node::Disk;
use kvkeep_protocol::{Extent, limits::BLOCK_BYTES};

use crate::file::Descriptor;

/// Changes that lie this close share an I/O, which costs a drive less than two.
const JOINED_WITHIN: u64 = 32 << 10;

pub(crate) struct DirectIndex<'a> {
    pub direct: Descriptor<'a>,
    pub buffered: Descriptor<'a>,
}

/// The whole blocks around some bytes of a disk, in memory that is aligned as direct I/O needs.
struct Blocks {
    start: u64,
    memory: Vec<u8>,
}

impl Blocks {
    fn around(start: u64, end: u64) -> Self {
        let start = start - start % BLOCK_BYTES;
        let length = end.next_multiple_of(BLOCK_BYTES) - start;
        Self { start, memory: vec![0; (length + BLOCK_BYTES) as usize] }
    }

    fn all(&mut self) -> &mut [u8] {
        let length = self.memory.len() - BLOCK_BYTES as usize;
        let padding = self.memory.as_ptr().align_offset(BLOCK_BYTES as usize);
        &mut self.memory[padding..][..length]
    }

    fn part(&mut self, offset: u64, length: usize) -> &mut [u8] {
        let from = (offset - self.start) as usize;
        &mut self.all()[from..][..length]
    }
}

fn end_of((offset, bytes): &(u64, Vec<u8>)) -> u64 {
    offset + bytes.len() as u64
}

impl DirectIndex<'_> {
    fn write_joined(&self, run: &[(u64, Vec<u8>)]) -> io::Result<()> {
        let mut blocks = Blocks::around(run[0].0, end_of(&run[run.len() - 1]));
        let changed: usize = run.iter().map(|(_, bytes)| bytes.len()).sum();
        if changed < blocks.all().len() {
            match self.direct.read_at(blocks.start, blocks.all()) {
                // The bad sector may lie between the changes.
                Err(_) if run.len() > 1 => return run.chunks(1).try_for_each(|one| self.write_joined(one)),
                read => read?,
            }
        }
        for (offset, bytes) in run {
            blocks.part(*offset, bytes.len()).copy_from_slice(bytes);
        }
        self.direct.write_at(blocks.start, blocks.all())
    }
}

impl Disk for DirectIndex<'_> {
    fn size(&self) -> io::Result<u64> {
        self.buffered.size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        if (offset | buffer.len() as u64 | buffer.as_ptr().addr() as u64).is_multiple_of(BLOCK_BYTES) {
            return self.direct.read_at(offset, buffer);
        } else if (offset + buffer.len() as u64).next_multiple_of(BLOCK_BYTES) > self.size()? {
            return self.buffered.read_at(offset, buffer);
        }
        let mut blocks = Blocks::around(offset, offset + buffer.len() as u64);
        self.direct.read_at(blocks.start, blocks.all())?;
        buffer.copy_from_slice(blocks.part(offset, buffer.len()));
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_each(&[(offset, bytes.to_vec())])
    }

    fn write_each(&self, writes: &[(u64, Vec<u8>)]) -> io::Result<()> {
        let mut runs = writes.chunk_by(|one, next| (end_of(one)..end_of(one) + JOINED_WITHIN).contains(&next.0));
        runs.try_for_each(|run| self.write_joined(run))
    }

    fn sync(&self) -> io::Result<()> {
        self.buffered.sync()
    }

    fn pause(&self) {
        self.buffered.pause();
    }

    fn allocate(&self, size: u64) -> io::Result<()> {
        self.buffered.allocate(size)
    }

    fn zero(&self, extent: Extent) -> io::Result<()> {
        self.buffered.left_to_zero(extent)?.into_iter().try_for_each(|part| self.write_zeros(part))
    }
}
