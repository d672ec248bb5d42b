//! Up to 0.5.0, a backup was a snapshot's file, away from any folder. Only its quotas are read now.

use std::io::{self, Read, Write};

use borsh::BorshDeserialize;

use super::{
    FILE_HEADER_BYTES, FORMAT_VERSION, file_header,
    snapshot::{BLOCK_BYTES, BLOCK_HEADER_BYTES, MAGIC, block_header},
};
use crate::entry::{Position, SnapshotMeta};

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

/// Gives a backup's contents, and verifies each block before any of it is read.
pub struct BackupReader<R> {
    input: R,
    last: Position,
    offset: u64,
    block: io::Cursor<Vec<u8>>,
}

impl<R: Read> BackupReader<R> {
    pub fn new(mut input: R) -> io::Result<Self> {
        let mut header = [0; FILE_HEADER_BYTES];
        if input.read_exact(&mut header).is_err() || header[..] != file_header(MAGIC, FORMAT_VERSION)[..] {
            return Err(io::Error::other("it is not a backup that this kvkeep can read"));
        }
        let (last, offset, block) = (Position::default(), FILE_HEADER_BYTES as u64, io::Cursor::default());
        let mut reader = Self { input, last, offset, block };
        // The first block is the snapshot's metadata. It begins with the position that every checksum covers.
        let (header, metadata) = reader.next_block()?;
        reader.last = Position::deserialize(&mut &metadata[..])?;
        reader.verify(header, &metadata).map(|()| reader)
    }

    fn next_block(&mut self) -> io::Result<([[u8; 8]; 2], Vec<u8>)> {
        let mut header = [[0; 8]; 2];
        self.input.read_exact(header.as_flattened_mut())?;
        let mut block = vec![0; u64::from_le_bytes(header[0]).min(BLOCK_BYTES as u64) as usize];
        self.input.read_exact(&mut block).map(|()| (header, block))
    }

    fn verify(&mut self, header: [[u8; 8]; 2], block: &[u8]) -> io::Result<()> {
        let is_intact = header == block_header(self.last, self.offset, block);
        self.offset += (BLOCK_HEADER_BYTES + block.len()) as u64;
        if is_intact { Ok(()) } else { Err(io::Error::new(io::ErrorKind::InvalidData, "it is damaged")) }
    }
}

impl<R: Read> Read for BackupReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.block.position() == self.block.get_ref().len() as u64 {
            let (header, block) = self.next_block()?;
            self.verify(header, &block)?;
            self.block = io::Cursor::new(block);
        }
        self.block.read(buffer)
    }
}
