//! Group sync. One flush runs at a time, and makes durable every write that had finished when it began.
//!
//! A body and its index entry share one sync. A crash may keep the entry and lose the body, but that write was never
//! acknowledged, so no record names it.

pub(crate) mod erase;

use std::{io, time::Duration};

use kvkeep_protocol::{
    Extent, Time,
    data::Refusal,
    mount::{Mark, Recovery},
    probe::{self, Guard},
};

use self::erase::Step;
use crate::{
    Access, Disk, Effect, Node, WriteId,
    superblock::{SEGMENT_SLOTS, Superblock},
};

/// How long cleared slots and a heartbeat's mark may wait for the disk. Nothing that was promised rests on either.
const LAZY: Duration = Duration::from_secs(2);

/// Index and superblock writes, and then a sync.
#[derive(Debug, Default)]
#[must_use = "no other flush begins until this one is finished"]
pub struct Flush {
    syncs_first: bool,
    /// To the index, and then of the superblock if there is one.
    writes: Vec<(u64, Vec<u8>)>,
    covers: Vec<Access>,
    superblock: Option<Superblock>,
    erasing: Option<Step>,
    /// The whole index, for a [move](crate::moving). Such a flush does nothing else.
    zeroes: Option<Extent>,
}

impl Flush {
    pub fn run(&self, disk: &impl Disk) -> io::Result<()> {
        self.write(disk)?;
        self.sync(disk)
    }

    /// The first half of [`Self::run`].
    pub fn write(&self, disk: &impl Disk) -> io::Result<()> {
        if self.syncs_first {
            disk.sync()?;
        }
        self.erasing.iter().flat_map(|step| &step.gaps).try_for_each(|&gap| disk.zero(gap))?;
        self.zeroes.map_or(Ok(()), |index| disk.zero(index))?;
        disk.write_each(&self.writes)
    }

    /// The second half of [`Self::run`].
    pub fn sync(&self, disk: &impl Disk) -> io::Result<()> {
        if probe::broken(Guard::DataSync) && !self.covers.is_empty() { Ok(()) } else { disk.sync() }
    }
}

pub(crate) struct Flusher {
    /// The superblock that the disk is known to hold.
    pub durable: Superblock,
    /// The mark and the recovery of the superblock before that, which a start would read if the later one were damaged.
    pub older_mark: Option<Mark>,
    pub older_recovery: Recovery,
    /// The primary waits until both superblocks hold this mark.
    pub awaited_mark: Option<Mark>,
    pub waiting: Vec<Access>,
    pub running_since: Option<Time>,
    lazy_due: Time,
    /// Until a flush succeeds, the superblock that the start read may be one that a killed process never synced. The next
    /// overwrites the only other.
    has_synced: bool,
    /// The file has no next start, so no fence needs to last, and nothing else can.
    is_deleted: bool,
}

impl Flusher {
    pub fn new(durable: Superblock) -> Self {
        let (awaited_mark, waiting, running_since, lazy_due) = Default::default();
        let (older_mark, older_recovery) = (None, durable.recovery);
        Self {
            durable,
            older_mark,
            older_recovery,
            awaited_mark,
            waiting,
            running_since,
            lazy_due,
            has_synced: false,
            is_deleted: false,
        }
    }
}

impl Node {
    pub(crate) fn fence_is_durable(&self) -> bool {
        let fence = |superblock: &Superblock| {
            (superblock.cluster, superblock.mount, superblock.mark.map(|mark| (mark.epoch, mark.nonce)))
        };
        self.flusher.is_deleted || fence(&self.superblock) == fence(&self.flusher.durable)
    }

    /// Whether [`Self::begin_flush`] would give one.
    pub fn wants_flush(&self, now: Time) -> bool {
        if self.moving_to.is_some() {
            let is_free = self.flusher.running_since.is_none() && !self.monitor.is_resting(now);
            return is_free && self.index_to_zero().is_some();
        }
        // An unfenced disk may be another cluster's, and is left as it was found.
        if self.flusher.running_since.is_some() || self.fence.is_none() && !self.owes_recovery() {
            return false;
        }
        let lazy = self.copies.is_dirty() || self.superblock != self.flusher.durable;
        let wanted = self.can_erase()
            || self.flusher.awaited_mark.is_some()
            || !self.fence_is_durable()
            || self.owes_recovery()
            || self.monitor.is_failing()
            || self.is_report_due(now)
            || (lazy && now >= self.flusher.lazy_due);
        !self.flusher.waiting.is_empty() || (wanted && !self.monitor.is_resting(now))
    }

    pub fn begin_flush(&mut self, now: Time) -> Option<Flush> {
        if !self.wants_flush(now) {
            return None;
        }
        if let Some(index) = self.index_to_zero() {
            self.flusher.running_since = Some(now);
            return Some(Flush { zeroes: Some(index), ..Flush::default() });
        }
        let used_slots = self.copies.used_slots().next_multiple_of(SEGMENT_SLOTS).min(self.superblock.slots);
        self.superblock.used_slots = self.superblock.used_slots.max(used_slots);
        self.superblock.written_slots = self.copies.written_slots(self.superblock.written_slots);
        let generations = self.flusher.waiting.iter().map(|access| access.generation);
        let slots = generations.clone().flat_map(|write| self.copies.slots_of(write).map(move |slot| (write, slot)));
        self.superblock.recent.add_flush(slots.collect());
        self.superblock.newest = generations.fold(self.superblock.newest, Ord::max);
        let lazy_due = now >= self.flusher.lazy_due;
        if lazy_due {
            self.flusher.lazy_due = now + LAZY;
        }
        // A write's mark and generation must be durable when the write is. The index alone may lose them to damage.
        let covers_writes = !self.flusher.waiting.is_empty() && !probe::broken(Guard::MarkWithWrite);
        let is_mark_due = self.flusher.awaited_mark.is_some();
        // On a failing disk, this write is also the test of whether it has recovered.
        let superblock = (!self.fence_is_durable()
            || self.owes_recovery()
            || is_mark_due
            || self.monitor.is_failing()
            || self.is_report_due(now)
            || self.superblock.used_slots != self.flusher.durable.used_slots
            || ((lazy_due || covers_writes) && self.superblock != self.flusher.durable))
            .then(|| Superblock { sequence: self.superblock.sequence + 1, ..self.superblock.clone() });

        // The erasure may be what fails, and the primary must not wait for it.
        let is_awaited = !self.fence_is_durable() || is_mark_due;
        let erasing = if is_awaited && self.monitor.is_failing() { None } else { self.begin_erasing() };
        let mut writes = self.copies.take_dirty(self.superblock.index_offset());
        writes.extend(superblock.as_ref().map(Superblock::encode));
        self.flusher.running_since = Some(now);
        let (syncs_first, covers) = (!self.flusher.has_synced, std::mem::take(&mut self.flusher.waiting));
        Some(Flush { syncs_first, writes, covers, superblock, erasing, zeroes: None })
    }

    /// Says that no later start could open the file. It confirms and witnesses nothing from then on, so every flush must
    /// count as failed. What it holds is still served, under any later primary too.
    pub fn set_deleted(&mut self, is_deleted: bool) {
        self.flusher.is_deleted = is_deleted;
        self.answer_fence();
    }

    pub fn is_deleted(&self) -> bool {
        self.flusher.is_deleted
    }

    pub fn finish_flush(&mut self, now: Time, flush: Flush, succeeded: bool) {
        self.flusher.running_since = None;
        flush.erasing.into_iter().for_each(|step| self.finish_erasing(step, succeeded));
        if !succeeded {
            // The kernel reports a lost page once and then calls it clean, so a later sync proves nothing about any
            // byte written so far. That includes writes that this flush did not cover.
            probe::reached("node: a sync failed");
            metrics::counter!("kvkeep_node_disk_errors_total", "on" => "sync").increment(1);
            self.write_failed(now);
            self.stop_writers(Refusal::DiskFailed);
            self.flusher.waiting.clear();
            for (offset, bytes) in &flush.writes[..flush.writes.len() - usize::from(flush.superblock.is_some())] {
                let start = offset - self.superblock.index_offset();
                self.copies.rewrite(start..start + bytes.len() as u64);
            }
            return;
        }
        self.flusher.has_synced = true;
        self.monitor.flushed(now, !flush.covers.is_empty());
        if flush.zeroes.is_some() {
            return self.finish_move();
        }
        if let Some(superblock) = flush.superblock {
            self.superblock.sequence = superblock.sequence;
            self.superblock.recent.synced_slots = superblock.written_slots;
            let older = std::mem::replace(&mut self.flusher.durable, superblock);
            self.flusher.older_recovery = older.recovery;
            if std::mem::replace(&mut self.flusher.older_mark, older.mark) != older.mark {
                self.answer_witness();
            }
            if older.cluster.is_some() && older.cluster != self.flusher.durable.cluster {
                self.follow_primary(now);
            }
            if self.is_report_due(now) {
                self.report_afresh(now);
            }
        }
        for access in flush.covers {
            if self.held(&access).is_some() {
                self.copies.mark_durable(access.generation);
                self.effects.push(Effect::WriteDone(WriteId(access.serial), Ok(())));
            }
        }
        self.answer_fence();
    }
}
