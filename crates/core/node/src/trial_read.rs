//! What is done about reads that fail. No read error proves that anything is gone, so nothing is dropped for one.
//!
//! The primary hides a copy that can't be read, and lets a put replace it. The read is tried again for as long as the copy
//! is held, and so is that of each block of the index that the start could not read. A drive can take seconds to give up
//! on a sector, so no write waits for these trials, and they take a small share of its time.
//!
//! The whole disk is down only while none of it can be read.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use kvkeep_protocol::{
    Extent, ExtentGeneration, KeyDigest, MountGeneration, TenantId, Time,
    limits::BLOCK_BYTES,
    mount::{CopyId, NodeMessage},
    probe,
};

use crate::{Disk, Node, index, restored::Verification, store::Fence};

const SAMPLES: usize = 16;
const SUSPECTS_PER_TRIAL: usize = 64;
/// After a trial has failed, the drive rests for this many times as long as that took, up to the bound below.
const REST_FACTOR: u32 = 20;
const LONGEST_REST: Duration = Duration::from_secs(300);
/// The least time between two trials of one thing. Short rests are put off until they come to this much.
const RETRY_GAP: Duration = Duration::from_secs(1);
/// Most errors pass at once, so a new suspect gets this many trials ahead of the older ones.
const EARLY_TRIALS: u32 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Suspect {
    /// By its first slot.
    IndexBlock(u32),
    Copy(ExtentGeneration),
}

/// A place in the queue.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Turn {
    Early(Reverse<u64>),
    Usual(u64),
}

struct Case {
    suspect: Suspect,
    /// Where the read failed.
    range: Extent,
    failures: u32,
    not_before: Time,
}

#[derive(Default)]
pub(crate) struct Trials {
    queue: BTreeMap<Turn, Case>,
    turns: BTreeMap<Suspect, Turn>,
    last_turn: u64,
    /// An I/O has failed since the last trial began.
    pub is_drive_in_doubt: bool,
    /// The primary has said that no record needs the unread blocks of the index.
    pub may_clear_index: bool,
    /// It goes with the next trial.
    pub verification: Option<Verification>,
    pub is_running: bool,
    /// Which block the trials try beside the usual ones. It stays while the drive works, and otherwise roams over all of it.
    roamed: u64,
    rested: Time,
    /// The hidden copies that have become readable since the last report. The primary may not have logged that.
    recovered: BTreeMap<ExtentGeneration, Extent>,
    /// Likewise, those that have turned out corrupt.
    corrupt: Vec<(TenantId, KeyDigest, CopyId)>,
}

impl Trials {
    pub fn of_index(index_offset: u64, blocks: impl Iterator<Item = u32>) -> Self {
        let mut trials = Self::default();
        for first in blocks {
            let range = Extent { offset: index_offset + index::slot_offset(first), length: BLOCK_BYTES };
            trials.add(Suspect::IndexBlock(first), range);
        }
        trials
    }

    fn add(&mut self, suspect: Suspect, range: Extent) {
        match self.turns.get(&suspect).and_then(|turn| self.queue.get_mut(turn)) {
            Some(case) => case.range = range,
            None => self.enqueue(Case { suspect, range, failures: 0, not_before: Time::default() }),
        }
    }

    fn enqueue(&mut self, case: Case) {
        self.last_turn += 1;
        let is_early = case.failures < EARLY_TRIALS;
        let turn = if is_early { Turn::Early(Reverse(self.last_turn)) } else { Turn::Usual(self.last_turn) };
        self.turns.insert(case.suspect, turn);
        self.queue.insert(turn, case);
    }

    fn remove(&mut self, suspect: Suspect) -> Option<Case> {
        self.queue.remove(&self.turns.remove(&suspect)?)
    }

    fn due(&self, now: Time) -> impl Iterator<Item = &Case> {
        let cases = (self.rested <= now + RETRY_GAP).then(|| self.queue.values());
        cases.into_iter().flatten().filter(move |case| case.not_before <= now)
    }

    pub fn forget(&mut self, copy: ExtentGeneration) {
        self.remove(Suspect::Copy(copy));
        self.recovered.remove(&copy);
    }

    /// Call before the copy is forgotten.
    pub fn found_corrupt(&mut self, tenant: TenantId, key: KeyDigest, copy: CopyId) {
        if self.turns.contains_key(&Suspect::Copy(copy.generation)) || self.recovered.contains_key(&copy.generation) {
            self.corrupt.push((tenant, key, copy));
        }
    }

    /// A report makes the primary forget what it has hidden.
    pub fn reported(&mut self) {
        self.recovered.clear();
        self.corrupt.clear();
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
    /// Writing a block afresh mends a bad sector. It is no part of a flush, since it may fail for ever.
    clears_index: bool,
    verification: Option<Verification>,
    drive_works: bool,
    /// For each suspect before the first that failed again: its bytes, if it is of the index.
    recovered: Vec<Vec<u8>>,
}

impl TrialRead {
    pub fn run(&mut self, disk: &impl Disk) {
        // A file that was cut short still has a last block.
        let last = disk.size().map_or(u64::MAX, |size| (size / BLOCK_BYTES).saturating_sub(1) * BLOCK_BYTES);
        let can_read = |&offset: &u64| disk.read_at(offset.min(last), &mut [0; BLOCK_BYTES as usize]).is_ok();
        self.drive_works = [0, BLOCK_BYTES].iter().any(can_read) && self.samples.iter().any(can_read);
        let read = |(suspect, range): &(Suspect, Extent)| {
            let is_of_index = matches!(suspect, Suspect::IndexBlock(_));
            if is_of_index && self.clears_index {
                disk.write_at(range.offset, &index::CLEARED.repeat(index::BLOCK_SLOTS as usize)).ok()?;
            }
            let mut bytes = vec![0; range.length as usize];
            disk.read_at(range.offset, &mut bytes).ok()?;
            Some(if is_of_index { bytes } else { Vec::new() })
        };
        if self.drive_works {
            self.recovered = self.suspects.iter().map_while(read).collect();
            self.verification.iter_mut().for_each(|verification| verification.run(disk));
        }
    }
}

impl Node {
    /// Whether [`Self::begin_trial_read`] would give one.
    pub fn wants_trial_read(&self, now: Time) -> bool {
        let trials = &self.trials;
        let is_wanted = if self.monitor.is_unreadable {
            now >= trials.rested
        } else {
            trials.is_drive_in_doubt
                || trials.verification.is_some()
                || self.is_settled() && trials.due(now).next().is_some()
        };
        is_wanted && !trials.is_running && self.moving_to.is_none()
    }

    /// Whether hidden copies wait for the drive's rest after a slow failure to end.
    pub fn is_resting_from_trials(&self, now: Time) -> bool {
        self.trials.rested > now + RETRY_GAP && !self.trials.queue.is_empty()
    }

    pub fn begin_trial_read(&mut self, now: Time) -> Option<TrialRead> {
        if !self.wants_trial_read(now) {
            return None;
        }
        // The last block tells a dead drive from a bad patch under the few objects of an empty one.
        let bodies = self.geometry().data;
        let mut samples = vec![bodies.end() - BLOCK_BYTES];
        samples.extend(self.copies.sample(SAMPLES).map(|entry| entry.extents[0].offset));
        let trials = &mut self.trials;
        // Counting with reversed bits halves the gaps between the blocks that have been tried.
        let block = (u128::from(trials.roamed.reverse_bits()) * u128::from(bodies.length / BLOCK_BYTES)) >> u64::BITS;
        samples.push(bodies.offset + block as u64 * BLOCK_BYTES);
        (trials.is_drive_in_doubt, trials.is_running) = (false, true);
        let suspects = trials.due(now).take(SUSPECTS_PER_TRIAL).map(|case| (case.suspect, case.range)).collect();
        let (clears_index, verification) = (trials.may_clear_index, trials.verification.take());
        Some(TrialRead {
            began: now,
            samples,
            suspects,
            clears_index,
            verification,
            drive_works: false,
            recovered: Vec::new(),
        })
    }

    pub fn finish_trial_read(&mut self, now: Time, trial: TrialRead) {
        self.trials.is_running = false;
        self.monitor.is_unreadable = !trial.drive_works;
        if !trial.drive_works {
            self.trials.rested = now + RETRY_GAP;
            self.trials.roamed += 1;
            self.trials.verification = self.trials.verification.take().or(trial.verification);
            return;
        }
        trial.verification.into_iter().for_each(|verification| self.verified(verification));
        if let Some(&(failed, _)) = trial.suspects.get(trial.recovered.len()) {
            self.trials.rested = self.trials.rested.max(now) + ((now - trial.began) * REST_FACTOR).min(LONGEST_REST);
            if let Some(case) = self.trials.remove(failed) {
                let failures = case.failures.saturating_add(1);
                self.trials.enqueue(Case { failures, not_before: now + RETRY_GAP, ..case });
            }
            // Again, since a message can be lost, and a report makes the primary forget.
            match failed {
                Suspect::Copy(generation) => self.say_if_readable(generation, false),
                Suspect::IndexBlock(_) => self.say_if_index_is_unread(),
            }
        }
        for ((suspect, _), bytes) in trial.suspects.into_iter().zip(trial.recovered) {
            // No copy is added while the primary waits for a report.
            if matches!(suspect, Suspect::IndexBlock(_)) && !self.is_settled() {
                continue;
            }
            let Some(Case { range, .. }) = self.trials.remove(suspect) else { continue };
            match suspect {
                Suspect::Copy(generation) => self.copy_recovered(generation, range),
                Suspect::IndexBlock(first) => {
                    // They are served at once, since the report must wait for as long as the drive takes no writes.
                    for generation in self.copies.adopt(&self.superblock, first, &bytes) {
                        if self.holds_purged(generation) {
                            self.release(generation);
                        } else {
                            self.copy_recovered(generation, range);
                        }
                    }
                    if !trial.clears_index {
                        self.owe_report();
                    }
                }
            }
        }
    }

    fn copy_recovered(&mut self, generation: ExtentGeneration, range: Extent) {
        self.trials.recovered.insert(generation, range);
        self.say_if_readable(generation, true);
    }

    /// A link may have lost it, or a primary been replaced before it was logged. The trials set the pace.
    pub(crate) fn repeat_trials_news(&mut self) {
        for (generation, range) in std::mem::take(&mut self.trials.recovered) {
            if !self.trials.turns.contains_key(&Suspect::Copy(generation)) {
                self.trials.add(Suspect::Copy(generation), range);
            }
        }
        for (tenant, key, copy) in self.trials.corrupt.clone() {
            self.report_lost(tenant, key, copy, true);
        }
    }

    /// `range` is where the drive failed, if it was the drive.
    pub(crate) fn read_failed(&mut self, generation: ExtentGeneration, range: Option<Extent>) {
        self.trials.is_drive_in_doubt = true;
        if let Some(range) = range.filter(|_| self.copies.get(generation).is_some()) {
            probe::reached("node: an unreadable copy");
            self.trials.add(Suspect::Copy(generation), range);
            self.say_if_readable(generation, false);
        }
    }

    pub(crate) fn say_if_index_is_unread(&mut self) {
        if let Some(&Fence { mount, .. }) = self.fence.as_ref().filter(|_| self.copies.unread_blocks().next().is_some())
        {
            self.send(NodeMessage::IndexUnreadable { mount, restored: self.restored() });
        }
    }

    pub(crate) fn clear_unread(&mut self, mount: MountGeneration) {
        self.trials.may_clear_index |= self.fence.as_ref().is_some_and(|fence| fence.mount == mount);
    }

    fn say_if_readable(&mut self, generation: ExtentGeneration, is_readable: bool) {
        if let (Some(held), &Some(Fence { mount, open: true, .. })) = (self.copies.get(generation), &self.fence) {
            let (tenant, identity) = (held.entry.tenant, held.entry.identity);
            let copy = CopyId { generation, object: identity.object };
            self.send(NodeMessage::Tried { mount, tenant, key: identity.key, copy, is_readable });
        }
    }
}
