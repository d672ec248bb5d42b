//! What is done about reads that fail. No read error proves that anything is gone, so nothing is dropped for one.
//!
//! The primary hides a copy that can't be read, and lets a put replace it. The read is tried again for as long as the copy
//! is held, and so is that of each block of the index that the start could not read. A drive can take seconds to give up
//! on a sector, so no write waits for these trials, and they take a small share of its time.
//!
//! The whole disk is down only while none of it can be read.

use std::{collections::BTreeMap, ops::Bound, time::Duration};

use kvkeep_protocol::{
    Extent, ExtentGeneration, MountGeneration, Time,
    limits::BLOCK_BYTES,
    mount::{CopyId, NodeMessage},
    probe,
};

use crate::{Disk, Node, index, store::Fence};

const SAMPLES: usize = 16;
const SUSPECTS_PER_TRIAL: usize = 64;
/// After a trial has failed, the drive rests for this many times as long as that took, within the bounds below.
const REST_FACTOR: u32 = 20;
const SHORTEST_REST: Duration = Duration::from_secs(1);
const LONGEST_REST: Duration = Duration::from_secs(300);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Suspect {
    /// By its first slot.
    IndexBlock(u32),
    Copy(ExtentGeneration),
}

#[derive(Default)]
pub(crate) struct Trials {
    /// With the range of each that failed.
    suspects: BTreeMap<Suspect, Extent>,
    /// The next trial begins after this one, so that a bad sector keeps no other waiting.
    last_failed: Option<Suspect>,
    /// An I/O has failed since the last trial began.
    pub is_drive_in_doubt: bool,
    is_running: bool,
    due: Time,
    /// A copy has become readable since the last report. A primary that has since been replaced may not have logged that.
    pub has_recovered_some: bool,
}

impl Trials {
    pub fn of_index(index_offset: u64, blocks: impl Iterator<Item = u32>) -> Self {
        let range = |first| Extent { offset: index_offset + index::slot_offset(first), length: BLOCK_BYTES };
        Self { suspects: blocks.map(|first| (Suspect::IndexBlock(first), range(first))).collect(), ..Self::default() }
    }

    pub fn forget(&mut self, copy: ExtentGeneration) {
        self.suspects.remove(&Suspect::Copy(copy));
    }
}

/// Reads that need no pin, since no byte of a body is kept.
#[derive(Debug)]
#[must_use = "no other trial begins until this one is finished"]
pub struct TrialRead {
    began: Time,
    /// Blocks among the bodies, by offset. A drive can go on serving the superblocks from its cache.
    samples: Vec<u64>,
    suspects: Vec<(Suspect, Extent)>,
    drive_works: bool,
    /// For each suspect before the first that failed again: its bytes, if it is of the index.
    recovered: Vec<Vec<u8>>,
}

impl TrialRead {
    pub fn run(&mut self, disk: &impl Disk) {
        let can_read = |&offset: &u64| disk.read_at(offset, &mut [0; BLOCK_BYTES as usize]).is_ok();
        self.drive_works = [0, BLOCK_BYTES].iter().any(can_read) && self.samples.iter().any(can_read);
        let read = |(suspect, range): &(Suspect, Extent)| {
            let mut bytes = vec![0; range.length as usize];
            disk.read_at(range.offset, &mut bytes).ok()?;
            Some(if matches!(suspect, Suspect::IndexBlock(_)) { bytes } else { Vec::new() })
        };
        if self.drive_works {
            self.recovered = self.suspects.iter().map_while(read).collect();
        }
    }
}

impl Node {
    /// Whether [`Self::begin_trial_read`] would give one.
    pub fn wants_trial_read(&self, now: Time) -> bool {
        let Trials { ref suspects, is_drive_in_doubt, is_running, due, .. } = self.trials;
        let is_wanted = if self.monitor.is_unreadable {
            now >= due
        } else {
            is_drive_in_doubt || now >= due && !suspects.is_empty() && self.is_settled()
        };
        is_wanted && !is_running
    }

    pub fn begin_trial_read(&mut self, now: Time) -> Option<TrialRead> {
        if !self.wants_trial_read(now) {
            return None;
        }
        // The last block tells a dead drive from a bad patch under the few objects of an empty one.
        let mut samples = vec![self.geometry().data.end() - BLOCK_BYTES];
        samples.extend(self.copies.sample(SAMPLES).map(|entry| entry.extents[0].offset));
        let trials = &mut self.trials;
        (trials.is_drive_in_doubt, trials.is_running) = (false, true);
        let after = trials.last_failed.map_or(Bound::Unbounded, Bound::Excluded);
        let in_turn = trials.suspects.range((after, Bound::Unbounded)).chain(&trials.suspects);
        let count = if now >= trials.due { SUSPECTS_PER_TRIAL.min(trials.suspects.len()) } else { 0 };
        let suspects = in_turn.take(count).map(|(&suspect, &range)| (suspect, range)).collect();
        Some(TrialRead { began: now, samples, suspects, drive_works: false, recovered: Vec::new() })
    }

    pub fn finish_trial_read(&mut self, now: Time, trial: TrialRead) {
        self.trials.is_running = false;
        self.monitor.is_unreadable = !trial.drive_works;
        if !trial.drive_works {
            self.trials.due = now + SHORTEST_REST;
            return;
        }
        if let Some(&(failed, _)) = trial.suspects.get(trial.recovered.len()) {
            self.trials.last_failed = Some(failed);
            self.trials.due = now + ((now - trial.began) * REST_FACTOR).clamp(SHORTEST_REST, LONGEST_REST);
            // Again, since a message can be lost, and a report makes the primary forget.
            if let Suspect::Copy(generation) = failed {
                self.say_if_readable(generation, false);
            }
            self.say_if_index_is_unread();
        }
        for ((suspect, _), bytes) in trial.suspects.into_iter().zip(trial.recovered) {
            match suspect {
                Suspect::Copy(generation) => {
                    self.trials.has_recovered_some = true;
                    self.say_if_readable(generation, true);
                }
                // No copy is added while the primary waits for a report.
                Suspect::IndexBlock(_) if !self.is_settled() || !self.trials.suspects.contains_key(&suspect) => {
                    continue;
                }
                Suspect::IndexBlock(first) => {
                    self.copies.adopt(&self.superblock, first, &bytes);
                    self.owe_report();
                }
            }
            self.trials.suspects.remove(&suspect);
        }
    }

    /// `range` is where the drive failed, if it was the drive.
    pub(crate) fn read_failed(&mut self, generation: ExtentGeneration, range: Option<Extent>) {
        self.trials.is_drive_in_doubt = true;
        if let Some(range) = range.filter(|_| self.copies.get(generation).is_some()) {
            probe::reached("node: an unreadable copy");
            self.trials.suspects.insert(Suspect::Copy(generation), range);
            self.say_if_readable(generation, false);
        }
    }

    pub(crate) fn say_if_index_is_unread(&mut self) {
        if let Some(&Fence { mount, .. }) = self.fence.as_ref().filter(|_| self.copies.unread_blocks().next().is_some())
        {
            self.send(NodeMessage::IndexUnreadable { mount });
        }
    }

    /// Writing a block afresh also mends a bad sector.
    pub(crate) fn clear_unread(&mut self, mount: MountGeneration) {
        if self.fence.as_ref().is_some_and(|fence| fence.mount == mount) {
            for first in Vec::from_iter(self.copies.unread_blocks()) {
                self.copies.adopt(&self.superblock, first, &[0; BLOCK_BYTES as usize]);
                self.trials.suspects.remove(&Suspect::IndexBlock(first));
            }
        }
    }

    fn say_if_readable(&mut self, generation: ExtentGeneration, is_readable: bool) {
        if let (Some(held), &Some(Fence { mount, open: true, .. })) = (self.copies.get(generation), &self.fence) {
            let (tenant, identity) = (held.entry.tenant, held.entry.identity);
            let copy = CopyId { generation, object: identity.object };
            self.send(NodeMessage::Tried { mount, tenant, key: identity.key, copy, is_readable });
        }
    }
}
