//! Up to 0.5.0, a backup was a snapshot's file, away from any folder. Only its quotas are read now.

use std::io::{self, Read};

use borsh::BorshDeserialize;

use super::{
    FILE_HEADER_BYTES, FORMAT_VERSION, file_header,
    snapshot::{BLOCK_BYTES, BLOCK_HEADER_BYTES, MAGIC, block_header},
};
use crate::entry::Position;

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
