//! Snapshot files: a file header, a block with the metadata, blocks of opaque state, and an empty block.
//!
//! No byte reaches a reader before its block's checksum, which is bound to the snapshot and the offset, has passed.

use std::{io, mem, sync::Arc};

use kvkeep_protocol::{
    probe,
    tasks::{RunAll, map_all, shares},
};
use twox_hash::XxHash3_64;

use super::{
    DAMAGED_SNAPSHOT, FILE_HEADER_BYTES, FORMAT_VERSION, File, Folder, PARTIAL, Span, file_header, frames::Frames,
    le_u64, sparing::SparingFile,
};
use crate::entry::{Position, SnapshotMeta};

pub(super) const MAGIC: &[u8; 8] = b"kvkeepSN";
pub(super) const BLOCK_BYTES: usize = 1 << 20;
/// The length and the checksum.
pub(super) const BLOCK_HEADER_BYTES: usize = 16;
/// Syncing as we go keeps gigabytes of dirty pages from stalling the log's syncs on the same disk.
pub(super) const SYNC_EVERY_BYTES: u64 = 16 << 20;
/// With the log from the older one, a damaged newest snapshot loses nothing.
const SNAPSHOTS_KEPT: usize = 2;

pub(super) fn name(last: Position) -> String {
    format!("snapshot-{:016x}-{:016x}", last.term, last.index)
}

pub(super) fn parse_name(text: &str) -> Option<Position> {
    let (term, index) = text.strip_prefix("snapshot-")?.split_once('-')?;
    let last = Position { term: u64::from_str_radix(term, 16).ok()?, index: u64::from_str_radix(index, 16).ok()? };
    (name(last) == text).then_some(last)
}

fn checksum(last: Position, offset: u64, bytes: &[u8]) -> u64 {
    XxHash3_64::oneshot_with_seed(last.term.rotate_left(52) ^ last.index.rotate_left(36) ^ offset, bytes)
}

pub(super) fn block_header(last: Position, offset: u64, block: &[u8]) -> [[u8; 8]; 2] {
    [block.len() as u64, checksum(last, offset, block)].map(u64::to_le_bytes)
}

fn damaged(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("damaged snapshot: {what}"))
}

/// Writes, reads and transfers the snapshots in a folder. Clones may work on different threads at once.
pub struct SnapshotStore {
    pub(super) folder: Arc<dyn Folder>,
    pub(super) frames: Frames,
    /// The file being received, which belongs to the clone that runs the transfers.
    pub(super) incoming: Option<SparingFile>,
}

impl Clone for SnapshotStore {
    fn clone(&self) -> Self {
        Self { folder: self.folder.clone(), frames: self.frames.clone(), incoming: None }
    }
}

impl SnapshotStore {
    pub fn new(folder: Arc<dyn Folder>) -> Self {
        Self { folder, frames: Frames::default(), incoming: None }
    }

    pub fn create(&self, meta: &SnapshotMeta) -> io::Result<SnapshotWriter> {
        self.create_file(name(meta.last), MAGIC, meta)
    }

    pub(super) fn create_file(&self, name: String, magic: &[u8; 8], meta: &SnapshotMeta) -> io::Result<SnapshotWriter> {
        let partial = name + PARTIAL;
        let file = SparingFile::create(&self.folder, &partial)?;
        let size = FILE_HEADER_BYTES as u64;
        let block = borsh::to_vec(meta)?;
        let mut writer = SnapshotWriter { store: self.clone(), last: meta.last, partial, file, size, block };
        writer.file.append(&file_header(magic, FORMAT_VERSION))?;
        writer.write_block()?;
        Ok(writer)
    }

    pub fn read(&self, meta: &SnapshotMeta) -> io::Result<SnapshotReader> {
        Ok(self.reader(&name(meta.last), meta.last)?.1)
    }

    pub(super) fn reader(&self, name: &str, last: Position) -> io::Result<(SnapshotMeta, SnapshotReader)> {
        let file = self.folder.open(name)?;
        let (size, offset) = (file.size()?, FILE_HEADER_BYTES as u64);
        let mut reader =
            SnapshotReader { file, last, size, offset, block: Vec::new(), taken: 0, unchecked: Vec::new() };
        reader.read_block()?;
        reader.taken = reader.block.len();
        match borsh::from_slice::<SnapshotMeta>(&reader.block) {
            Ok(meta) if meta.is_valid() && meta.last == last => Ok((meta, reader)),
            _ => Err(damaged("its metadata does not match its name")),
        }
    }

    /// Checks every block, and returns the metadata and the file's size.
    pub(super) fn verify(&self, name: &str, last: Position, run_all: RunAll) -> io::Result<(SnapshotMeta, u64)> {
        let (meta, reader) = self.reader(name, last)?;
        let mut offsets = vec![reader.offset];
        while let Some(&offset) = offsets.last()
            && let (length @ 1.., _) = reader.block_header(offset)?
        {
            offsets.push(offset + BLOCK_HEADER_BYTES as u64 + length);
        }
        let check = |share: &[u64]| {
            let (_, mut reader) = self.reader(name, last)?;
            reader.offset = share[0];
            share.iter().try_for_each(|_| reader.read_block())
        };
        map_all(run_all, shares(&offsets), check).into_iter().collect::<io::Result<()>>()?;
        Ok((meta, reader.size))
    }

    /// One that can't be read keeps its name, since the fault may pass. Its error is left in `unreadable`.
    pub(super) fn newest_sound(
        &self,
        mut found: Vec<Position>,
        unreadable: &mut Option<io::Error>,
        run_all: RunAll,
    ) -> io::Result<Option<(SnapshotMeta, u64)>> {
        found.sort_unstable();
        for last in found.into_iter().rev() {
            match self.verify(&name(last), last, run_all) {
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                    probe::reached("consensus: damaged snapshot set aside");
                    tracing::error!(file = name(last), %error, "setting a snapshot aside and falling back");
                    self.folder.rename(&name(last), DAMAGED_SNAPSHOT)?;
                }
                Err(error) => {
                    tracing::error!(file = name(last), %error, "cannot read a snapshot, and falling back");
                    *unreadable = Some(error);
                }
                Ok(sound) => return Ok(Some(sound)),
            }
        }
        Ok(None)
    }

    /// Gives a complete, synced file its real name, and deletes the snapshots and increments that are no longer needed.
    pub(super) fn install(&self, partial: &str, last: Position) -> io::Result<()> {
        self.folder.rename(partial, &name(last))?;
        self.folder.sync()?;
        let names = self.folder.list()?;
        self.discard_increments(&names, last.index);
        let mut all: Vec<_> = names.iter().filter_map(|name| parse_name(name)).collect();
        all.sort_unstable();
        for &old in all.iter().rev().skip(SNAPSHOTS_KEPT) {
            // Another thread may have got there first, and what stays is tried again next time.
            let _ = self.folder.remove(&name(old));
        }
        Ok(())
    }
}

/// Buffers by itself. Dropping it without `finish` deletes what it wrote.
pub struct SnapshotWriter {
    store: SnapshotStore,
    last: Position,
    partial: String,
    file: SparingFile,
    size: u64,
    block: Vec<u8>,
}

impl SnapshotWriter {
    fn write_block(&mut self) -> io::Result<()> {
        let header = block_header(self.last, self.size, &self.block);
        self.file.append(header.as_flattened())?;
        self.file.append(&self.block)?;
        let before = self.size;
        self.size += (BLOCK_HEADER_BYTES + self.block.len()) as u64;
        self.block.clear();
        if before / SYNC_EVERY_BYTES != self.size / SYNC_EVERY_BYTES {
            self.file.sync()?;
        }
        Ok(())
    }

    /// Installs the snapshot durably, and returns its size in bytes.
    pub fn finish(mut self) -> io::Result<u64> {
        if !self.block.is_empty() {
            self.write_block()?;
        }
        self.write_block()?;
        self.file.sync()?;
        match self.partial.strip_suffix(PARTIAL).filter(|name| Span::parse(name).is_some()) {
            // An increment's name need not be durable, since nothing relies on it.
            Some(name) => self.store.folder.rename(&self.partial, name)?,
            None => self.store.install(&self.partial, self.last)?,
        }
        self.partial.clear();
        Ok(self.size)
    }
}

impl io::Write for SnapshotWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.block.len() == BLOCK_BYTES {
            self.write_block()?;
        }
        let count = bytes.len().min(BLOCK_BYTES - self.block.len());
        self.block.extend_from_slice(&bytes[..count]);
        Ok(count)
    }

    /// Nothing counts before `finish`, so there is nothing to flush.
    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for SnapshotWriter {
    fn drop(&mut self) {
        if !self.partial.is_empty() {
            // The next start deletes it if this fails.
            let _ = self.store.folder.remove(&self.partial);
        }
    }
}

/// Buffers by itself.
pub struct SnapshotReader {
    file: Box<dyn File>,
    last: Position,
    size: u64,
    offset: u64,
    /// Empty at the end.
    block: Vec<u8>,
    taken: usize,
    /// Room for the next block.
    unchecked: Vec<u8>,
}

impl SnapshotReader {
    /// The length and the checksum of the block that lies there.
    fn block_header(&self, offset: u64) -> io::Result<(u64, u64)> {
        let left = self.size.checked_sub(offset + BLOCK_HEADER_BYTES as u64).ok_or_else(|| damaged("it ends early"))?;
        let mut header = [0; BLOCK_HEADER_BYTES];
        self.file.read_at(offset, &mut header)?;
        let length = le_u64(&header);
        if length > left.min(BLOCK_BYTES as u64) || (length == 0 && left > 0) {
            return Err(damaged("a block has a wrong length"));
        }
        Ok((length, le_u64(&header[8..])))
    }

    fn read_block(&mut self) -> io::Result<()> {
        let (length, expected) = self.block_header(self.offset)?;
        let body = self.offset + BLOCK_HEADER_BYTES as u64;
        self.unchecked.resize(length as usize, 0);
        self.file.read_at(body, &mut self.unchecked)?;
        if checksum(self.last, self.offset, &self.unchecked) != expected {
            return Err(damaged("a block fails its checksum"));
        }
        mem::swap(&mut self.block, &mut self.unchecked);
        (self.taken, self.offset) = (0, body + length);
        Ok(())
    }
}

impl io::Read for SnapshotReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.taken == self.block.len() && !self.block.is_empty() {
            self.read_block()?;
        }
        let count = (&self.block[self.taken..]).read(buffer)?;
        self.taken += count;
        Ok(count)
    }
}
