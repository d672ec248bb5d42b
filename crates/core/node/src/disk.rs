//! The only way to a disk, and a disk in memory that loses unsynced writes on request.

use std::{
    io,
    ops::Range,
    sync::{Mutex, MutexGuard},
};

use kvkeep_protocol::{Extent, limits::BLOCK_BYTES};

/// A file of fixed size. A write may be lost or torn until a later `sync` succeeds.
pub trait Disk {
    fn size(&self) -> io::Result<u64>;
    /// Fills all of `buffer`, or fails.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Writes all of `bytes`, or fails having written any part of them.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Makes writes that don't overlap. A disk may join those that come in the order of their offsets.
    fn write_each(&self, writes: &[(u64, Vec<u8>)]) -> io::Result<()> {
        writes.iter().try_for_each(|(offset, bytes)| self.write_at(*offset, bytes))
    }
    fn sync(&self) -> io::Result<()>;
    /// Makes the disk at least this long, with its space reserved. Bytes that this adds read as zero.
    fn allocate(&self, size: u64) -> io::Result<()>;
    /// Lets a moment pass, before reads that have failed at a start are tried again.
    fn pause(&self) {}
    /// Overwrites these bytes with zeros. They last as a write's would.
    fn zero(&self, extent: Extent) -> io::Result<()> {
        self.write_zeros(extent)
    }
    /// [`Disk::zero`] for a disk that has no quicker way. Writes wear a drive and reads don't, so it leaves zeros alone.
    fn write_zeros(&self, extent: Extent) -> io::Result<()> {
        const PIECE_BYTES: usize = 1 << 20;
        let zeros = vec![0; PIECE_BYTES.min(extent.length as usize)];
        let mut found = zeros.clone();
        for mut at in (extent.offset..extent.end()).step_by(PIECE_BYTES) {
            let found = &mut found[..PIECE_BYTES.min((extent.end() - at) as usize)];
            let is_read = self.read_at(at, found).is_ok();
            let blocks = found.chunks(BLOCK_BYTES as usize);
            let blocks = Vec::from_iter(blocks.map(|block| (block.len(), is_read && *block == zeros[..block.len()])));
            for run in blocks.chunk_by(|(_, one), (_, next)| one == next) {
                let (length, is_zero) = (run.iter().map(|(length, _)| length).sum(), run[0].1);
                if !is_zero {
                    self.write_at(at, &zeros[..length])?;
                }
                at += length as u64;
            }
        }
        Ok(())
    }
}

const SECTOR_BYTES: usize = 512;

#[derive(Debug, Default)]
pub struct MemoryDisk(Mutex<Memory>);

#[derive(Debug, Default)]
struct Memory {
    bytes: Vec<u8>,
    /// What each unsynced write replaced, oldest first.
    undo: Vec<(usize, Vec<u8>)>,
    failing: bool,
    unreadable: Range<u64>,
}

impl Memory {
    fn check(&self) -> io::Result<()> {
        if self.failing { Err(io::Error::other("the disk is failing")) } else { Ok(()) }
    }
}

impl MemoryDisk {
    pub fn from_image(bytes: Vec<u8>) -> Self {
        Self(Mutex::new(Memory { bytes, ..Memory::default() }))
    }

    pub fn image(&self) -> Vec<u8> {
        self.memory().bytes.clone()
    }

    /// While set, writes and syncs fail. Reads go on working.
    pub fn set_failing(&self, failing: bool) {
        self.memory().failing = failing;
    }

    /// While set, reads fail.
    pub fn set_unreadable(&self, unreadable: bool) {
        self.set_unreadable_range(if unreadable { 0..u64::MAX } else { 0..0 });
    }

    /// From now on, only the reads that touch these bytes fail.
    pub fn set_unreadable_range(&self, bytes: Range<u64>) {
        self.memory().unreadable = bytes;
    }

    /// Cuts the power. `survives` decides for each sector of each unsynced write.
    pub fn crash(&self, mut survives: impl FnMut() -> bool) {
        let Memory { bytes, undo, .. } = &mut *self.memory();
        let mut redo = Vec::new();
        for (offset, mut replaced) in undo.drain(..).rev() {
            bytes[offset..][..replaced.len()].swap_with_slice(&mut replaced);
            redo.push((offset, replaced));
        }
        for (offset, written) in redo.into_iter().rev() {
            for (index, sector) in written.chunks(SECTOR_BYTES).enumerate() {
                if survives() {
                    bytes[offset + index * SECTOR_BYTES..][..sector.len()].copy_from_slice(sector);
                }
            }
        }
    }

    fn memory(&self) -> MutexGuard<'_, Memory> {
        self.0.lock().expect("no holder panics")
    }
}

impl Disk for MemoryDisk {
    fn size(&self) -> io::Result<u64> {
        Ok(self.memory().bytes.len() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let memory = self.memory();
        if offset.max(memory.unreadable.start) < memory.unreadable.end.min(offset + buffer.len() as u64) {
            return Err(io::Error::other("the disk can't be read"));
        }
        let start = offset as usize;
        buffer.copy_from_slice(memory.bytes.get(start..start + buffer.len()).ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let memory = &mut *self.memory();
        memory.check()?;
        let range = offset as usize..offset as usize + bytes.len();
        if memory.bytes.len() < range.end {
            memory.bytes.resize(range.end, 0);
        }
        memory.undo.push((range.start, memory.bytes[range.clone()].to_vec()));
        memory.bytes[range].copy_from_slice(bytes);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut memory = self.memory();
        memory.check()?;
        memory.undo.clear();
        Ok(())
    }

    fn allocate(&self, size: u64) -> io::Result<()> {
        let mut memory = self.memory();
        memory.check()?;
        memory.bytes.resize(size as usize, 0);
        Ok(())
    }
}
