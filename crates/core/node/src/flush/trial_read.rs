//! After a failed I/O, a flush begins by reading a few blocks. That tells a bad copy from a bad drive: a copy is
//! bad only if the read that failed fails again and again, between good reads of the drive.
//!
//! The superblocks alone would not do: a drive can go on serving those from its cache, or from the part that still works.
//! Nor would free space, since a file system reads unwritten blocks as zeros without asking the drive.

use std::{collections::BTreeMap, io, sync::OnceLock};

use kvkeep_protocol::{Extent, ExtentGeneration, limits::BLOCK_BYTES};

use crate::{Disk, Node};

/// The places, spread evenly over the disk, from which to look for a copy to read.
const SAMPLES: u64 = 8;
/// One outage can begin and end around one read, but not around two with a good read between them.
const RETRIES: usize = 2;

#[derive(Debug)]
pub(super) struct TrialRead {
    /// The offsets of some blocks of stored bodies.
    body_blocks: Vec<u64>,
    suspects: BTreeMap<ExtentGeneration, Extent>,
    /// Once it has run: the suspects that are bad, or `None` if the drive is.
    verdict: OnceLock<Option<Vec<ExtentGeneration>>>,
}

impl TrialRead {
    pub fn run(&self, disk: &impl Disk) -> io::Result<()> {
        let outcome = self.find_bad_copies(disk);
        self.verdict.get_or_init(|| outcome.as_ref().ok().cloned());
        outcome.map(drop)
    }

    fn find_bad_copies(&self, disk: &impl Disk) -> io::Result<Vec<ExtentGeneration>> {
        self.read_drive(disk)?;
        let mut unread = self.suspects.clone();
        for _ in 0..RETRIES {
            unread.retain(|_, range| disk.read_at(range.offset, &mut vec![0; range.length as usize]).is_err());
            if unread.is_empty() {
                break;
            }
            self.read_drive(disk)?;
        }
        Ok(unread.into_keys().collect())
    }

    /// Succeeds if either superblock can be read, and so can any one of the body blocks.
    fn read_drive(&self, disk: &impl Disk) -> io::Result<()> {
        read_any(disk, &[0, BLOCK_BYTES])?;
        read_any(disk, &self.body_blocks)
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
        let mut suspects = self.monitor.trial_read_began();
        suspects.retain(|&generation, _| self.copies.get(generation).is_some());
        Some(TrialRead { body_blocks, suspects, verdict: OnceLock::new() })
    }

    pub(super) fn finish_trial_read(&mut self, trial_read: TrialRead) {
        let Some(verdict) = trial_read.verdict.into_inner() else { return };
        self.monitor.trial_read_ended(verdict.is_some());
        for bad_copy in verdict.into_iter().flatten() {
            self.found_corrupt(bad_copy);
        }
    }
}
