//! Reads the superblocks and the index around sectors that can't be read.

use std::io;

use kvkeep_protocol::limits::BLOCK_BYTES;

use crate::Disk;

/// Fills a block that can't be read. It fails every checksum.
const UNREADABLE: u8 = 0xBD;
/// Blocks are passed over after this many rounds of tries in a row have read none of them.
const FRUITLESS_ROUNDS: u32 = 3;

/// Reads from the start of a block, and gives the offsets of the blocks that it could not read. It fails if that is all of them.
pub(crate) fn read(disk: &impl Disk, offset: u64, buffer: &mut [u8]) -> io::Result<Vec<u64>> {
    let Err(error) = disk.read_at(offset, buffer) else { return Ok(Vec::new()) };
    let mut unread: Vec<_> =
        (offset..).step_by(BLOCK_BYTES as usize).zip(buffer.chunks_mut(BLOCK_BYTES as usize)).collect();
    let (blocks, mut fruitless) = (unread.len(), 0);
    while !unread.is_empty() && fruitless < FRUITLESS_ROUNDS {
        disk.pause();
        let before = unread.len();
        unread.retain_mut(|(offset, block)| disk.read_at(*offset, block).is_err());
        fruitless = if unread.len() < before { 0 } else { fruitless + 1 };
    }
    if unread.len() == blocks {
        return Err(error);
    }
    unread.iter_mut().for_each(|(_, block)| block.fill(UNREADABLE));
    Ok(unread.into_iter().map(|(offset, _)| offset).collect())
}
