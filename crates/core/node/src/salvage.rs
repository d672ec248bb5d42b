//! Reads the superblocks and the index around sectors that can't be read.

use std::io;

use kvkeep_protocol::limits::BLOCK_BYTES;

use crate::Disk;

/// Fills a block that can't be read. It fails every checksum.
const UNREADABLE: u8 = 0xBD;
/// Blocks are passed over after this many rounds of tries in a row have read none of them.
const FRUITLESS_ROUNDS: u32 = 3;

/// The blocks that could not be read, by offset, and why.
pub(crate) struct Unreadable(pub Vec<u64>, pub io::Error);

/// Reads what it can, from the start of a block.
pub(crate) fn read(disk: &impl Disk, offset: u64, buffer: &mut [u8]) -> Result<(), Unreadable> {
    let Err(error) = disk.read_at(offset, buffer) else { return Ok(()) };
    let mut unread: Vec<_> =
        (offset..).step_by(BLOCK_BYTES as usize).zip(buffer.chunks_mut(BLOCK_BYTES as usize)).collect();
    let mut fruitless = 0;
    while !unread.is_empty() && fruitless < FRUITLESS_ROUNDS {
        disk.pause();
        let before = unread.len();
        unread.retain_mut(|(offset, block)| disk.read_at(*offset, block).is_err());
        fruitless = if unread.len() < before { 0 } else { fruitless + 1 };
    }
    if unread.is_empty() {
        return Ok(());
    }
    unread.iter_mut().for_each(|(_, block)| block.fill(UNREADABLE));
    Err(Unreadable(unread.into_iter().map(|(offset, _)| offset).collect(), error))
}
