//! After a failed I/O, a flush begins by reading a few blocks. That tells a bad copy from a bad drive: a copy is
//! bad only if the read that failed goes on failing for minutes, between good reads of the drive.
//!
//! The superblocks alone would not do: a drive can go on serving those from its cache, or from the part that still works.
//! Nor would free space, since a file system reads unwritten blocks as zeros without asking the drive.

use std::{io, sync::OnceLock};

use kvkeep_protocol::{Extent, ExtentGeneration, Time, limits::BLOCK_BYTES};

use crate::{Disk, Node, index::Entry};

const SAMPLES: usize = 16;
/// So many unreadable samples are no bad patch. A part of the drive is away, and may return.
const OUTAGE_SAMPLES: usize = 4;

#[derive(Debug)]
pub(super) struct TrialRead {
    /// Two blocks of each of some stored bodies, by offset.
    samples: Vec<[u64; 2]>,
    suspects: Vec<(ExtentGeneration, Extent)>,
    /// Once it has run: whether each suspect could be read, or `None` if the drive is bad.
    verdict: OnceLock<Option<Vec<bool>>>,
}

impl TrialRead {
    pub fn run(&self, disk: &impl Disk) -> io::Result<()> {
        let outcome = self.read_suspects(disk);
        self.verdict.get_or_init(|| outcome.as_ref().ok().cloned());
        outcome.map(drop)
    }

    fn read_suspects(&self, disk: &impl Disk) -> io::Result<Vec<bool>> {
        self.read_drive(disk)?;
        let read = |(_, range): &(_, Extent)| disk.read_at(range.offset, &mut vec![0; range.length as usize]).is_ok();
        Ok(self.suspects.iter().map(read).collect())
    }

    /// Succeeds if either superblock can be read, and so can most of the samples. One alone may lie on a bad sector.
    fn read_drive(&self, disk: &impl Disk) -> io::Result<()> {
        read_either(disk, [0, BLOCK_BYTES])?;
        let mut errors = self.samples.iter().filter_map(|&blocks| read_either(disk, blocks).err());
        errors.nth(self.samples.len().clamp(2, OUTAGE_SAMPLES) - 1).map_or(Ok(()), Err)
    }
}

/// The bytes are thrown away, so this needs no pin.
fn read_either(disk: &impl Disk, [one, other]: [u64; 2]) -> io::Result<()> {
    let read = |offset| disk.read_at(offset, &mut [0; BLOCK_BYTES as usize]);
    read(one).or_else(|_| read(other))
}

impl Node {
    pub(super) fn begin_trial_read(&mut self, now: Time) -> Option<TrialRead> {
        if !self.monitor.wants_trial_read(now) {
            return None;
        }
        let ends = |entry: &Entry| [entry.extents[0].offset, entry.extents[0].end() - BLOCK_BYTES];
        let samples = self.copies.sample(SAMPLES).map(ends).collect();
        let suspects = self.monitor.trial_read_began(now, |generation| self.copies.get(generation).is_some());
        Some(TrialRead { samples, suspects, verdict: OnceLock::new() })
    }

    pub(super) fn finish_trial_read(&mut self, now: Time, trial_read: TrialRead) {
        let Some(verdict) = trial_read.verdict.into_inner() else { return };
        self.monitor.trial_read_ended(verdict.is_some());
        for ((generation, _), could_read) in trial_read.suspects.into_iter().zip(verdict.into_iter().flatten()) {
            if self.monitor.condemns(now, generation, could_read) {
                self.found_corrupt(generation);
            }
        }
    }
}
