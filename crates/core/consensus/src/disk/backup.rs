//! A backup is a snapshot's file, away from any folder.
//!
//! It has no log, so a folder that is restored from it opens as damaged. Its master then catches up from the others, and
//! if most are restored, none is elected until an operator forces a recovery.

use std::io::{self, Read, Write};

use borsh::BorshDeserialize;
use kvkeep_protocol::tasks::run_in_turn;

use super::{
    FILE_HEADER_BYTES, FORMAT_VERSION, PARTIAL, SnapshotReader, SnapshotStore, file_header,
    snapshot::{BLOCK_BYTES, BLOCK_HEADER_BYTES, MAGIC, block_header},
    transfer::INCOMING,
};
use crate::{
    LogIndex,
    entry::{Position, SnapshotMeta},
};

/// Each write makes a block, so put a buffer before it.
pub struct BackupWriter<W> {
    out: W,
    last: Position,
    size: u64,
}

impl<W: Write> BackupWriter<W> {
    pub fn new(mut out: W, meta: &SnapshotMeta) -> io::Result<Self> {
        out.write_all(&file_header(MAGIC, FORMAT_VERSION))?;
        let mut writer = Self { out, last: meta.last, size: FILE_HEADER_BYTES as u64 };
        writer.write_block(&borsh::to_vec(meta)?)?;
        Ok(writer)
    }

    fn write_block(&mut self, block: &[u8]) -> io::Result<()> {
        self.out.write_all(block_header(self.last, self.size, block).as_flattened())?;
        self.size += (BLOCK_HEADER_BYTES + block.len()) as u64;
        self.out.write_all(block)
    }

    pub fn finish(mut self) -> io::Result<()> {
        self.write_block(&[])
    }
}

impl<W: Write> Write for BackupWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        bytes.chunks(BLOCK_BYTES).try_for_each(|block| self.write_block(block)).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.out.flush()
    }
}

impl SnapshotStore {
    /// Installs a backup if all of it verifies and `check` passes its contents, and gives its last index.
    pub fn restore(&self, backup: impl Read, check: fn(SnapshotReader) -> io::Result<()>) -> io::Result<LogIndex> {
        let partial = format!("{INCOMING}{PARTIAL}");
        let installed = self.copy_in(backup, &partial).and_then(|last| {
            self.verify(&partial, last, run_in_turn)?;
            check(self.reader(&partial, last)?.1)?;
            self.install(&partial, last).map(|()| last.index)
        });
        installed.inspect_err(|_| _ = self.folder.remove(&partial))
    }

    fn copy_in(&self, mut backup: impl Read, name: &str) -> io::Result<Position> {
        let mut next = || {
            let mut bytes = Vec::new();
            backup.by_ref().take(BLOCK_BYTES as u64).read_to_end(&mut bytes).map(|_| bytes)
        };
        let mut bytes = next()?;
        let meta = bytes.strip_prefix(&*file_header(MAGIC, FORMAT_VERSION)).and_then(|it| it.get(BLOCK_HEADER_BYTES..));
        let last = meta.and_then(|mut meta| Position::deserialize(&mut meta).ok());
        let last = last.ok_or_else(|| io::Error::other("it is not a backup that this kvkeep can read"))?;
        let mut file = self.folder.create(name)?;
        while !bytes.is_empty() {
            file.append(&bytes)?;
            bytes = next()?;
        }
        file.sync().map(|()| last)
    }
}
