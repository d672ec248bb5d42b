//! After a failed I/O, a flush begins by reading a few blocks. That tells a bad copy from a bad drive.
//!
//! The superblocks alone would not do: a drive can go on serving those from its cache, or from the part that still works.
//! Nor would free space, since a file system reads unwritten blocks as zeros without asking the drive.

use std::{io, sync::OnceLock};

use kvkeep_protocol::limits::BLOCK_BYTES;

use crate::{Disk, Node};

/// The places, spread evenly over the disk, from which to look for a copy to read.
const SAMPLES: u64 = 8;

#[derive(Debug)]
pub(super) struct TrialRead {
    /// The offsets of some blocks of stored bodies.
    body_blocks: Vec<u64>,
    follows_failed_read: bool,
    succeeded: OnceLock<bool>,
}

impl TrialRead {
    /// Succeeds if either superblock can be read, and so can any one of the body blocks.
    pub fn run(&self, disk: &impl Disk) -> io::Result<()> {
        let outcome = read_any(disk, &[0, BLOCK_BYTES]).and_then(|()| read_any(disk, &self.body_blocks));
        self.succeeded.get_or_init(|| outcome.is_ok());
        outcome
    }
}

/// The bytes are thrown away, so this needs no pin. With no offsets it succeeds.
fn read_any(disk: &impl Disk, offsets: &[u64]) -> io::Result<()> {
    let mut outcome = Ok(());
    for &offset in offsets {
        outcome = disk.read_at(offset, &mut [0; BLOCK_BYTES as usize]);
        if outcome.is_ok() {
            break;
        }
    }
    outcome
}

impl Node {
    pub(super) fn begin_trial_read(&mut self) -> Option<TrialRead> {
        if !self.monitor.wants_trial_read() {
            return None;
        }
        let data = self.geometry().data;
        let mut body_blocks = Vec::new();
        for sample in 0..SAMPLES {
            // Two from each place, since on a nearly empty disk all copies lie after the first.
            for entry in self.copies.durable_from(data.offset + data.length / SAMPLES * sample).take(2) {
                body_blocks.extend([entry.extents[0].offset, entry.extents[0].end() - BLOCK_BYTES]);
            }
        }
        body_blocks.sort_unstable();
        body_blocks.dedup();
        let follows_failed_read = self.monitor.trial_read_began();
        Some(TrialRead { body_blocks, follows_failed_read, succeeded: OnceLock::new() })
    }

    pub(super) fn finish_trial_read(&mut self, trial_read: TrialRead) {
        match trial_read.succeeded.into_inner() {
            Some(true) => self.monitor.trial_read_succeeded(trial_read.follows_failed_read),
            Some(false) => self.monitor.trial_read_failed(),
            None => {}
        }
    }
}
