//! A body's disk ranges can be reached only through a [`Pin`]. Positions are bytes of the copy's footprint, and every
//! I/O is whole blocks.

use std::{
    io,
    ops::Range,
    sync::{Arc, OnceLock},
};

use kvkeep_protocol::{Extent, ExtentGeneration};

use crate::{Direction, Disk};

/// Pairs a finished write with its [`Effect::WriteDone`](crate::Effect::WriteDone).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WriteId(pub(crate) u64);

/// The right to ask for pins on one copy. It holds nothing, so a frozen peer may keep it for ever.
#[derive(Clone, Debug)]
pub struct Access {
    pub(crate) generation: ExtentGeneration,
    pub(crate) serial: u64,
    pub(crate) extents: Arc<[Extent]>,
    pub(crate) writes: bool,
}

impl Access {
    pub(crate) fn direction(&self) -> Direction {
        if self.writes { Direction::Write } else { Direction::Read }
    }

    /// The copy's bytes of disk.
    pub fn footprint(&self) -> u64 {
        self.extents.iter().map(|extent| extent.length).sum()
    }
}

/// Holds off any overwrite of a copy. Take one for a single disk I/O, and never keep it while waiting for a peer.
#[derive(Debug)]
#[must_use = "a pin that is not given back blocks its range for good"]
pub struct Pin {
    pub(crate) number: u64,
    pub(crate) extents: Arc<[Extent]>,
    /// The range of the disk that a read failed on.
    pub(crate) failed: OnceLock<Extent>,
}

impl Pin {
    pub(crate) fn new(number: u64, extents: Arc<[Extent]>) -> Self {
        Self { number, extents, failed: OnceLock::new() }
    }

    /// Where `length` bytes from position `at` lie: each piece's disk offset, and its place among those bytes.
    pub fn pieces(&self, at: u64, length: usize) -> impl Iterator<Item = (u64, Range<usize>)> {
        let mut position = 0;
        self.extents.iter().filter_map(move |extent| {
            let start = position;
            position += extent.length;
            let (from, to) = (start.max(at), position.min(at + length as u64));
            (from < to).then(|| (extent.offset + (from - start), (from - at) as usize..(to - at) as usize))
        })
    }

    pub fn read(&self, disk: &impl Disk, at: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.pieces(at, buffer.len()).try_for_each(|(offset, range)| {
            let piece = Extent { offset, length: range.len() as u64 };
            disk.read_at(offset, &mut buffer[range]).inspect_err(|_| _ = self.failed.set(piece))
        })
    }

    pub fn write(&self, disk: &impl Disk, at: u64, bytes: &[u8]) -> io::Result<()> {
        self.pieces(at, bytes.len()).try_for_each(|(offset, range)| disk.write_at(offset, &bytes[range]))
    }
}
