//! Writing what the log has changed since the last snapshot, piece by piece, so that a start replays little of it.
//!
//! Nothing waits for an increment or relies on one. A start replays the log from wherever they break off.

use kvkeep_catalog::{Catalog, Change, Increment, Recorder};
use kvkeep_consensus::{LogIndex, SnapshotMeta, SnapshotStore};
use kvkeep_eviction::View;

use crate::{Effect, Master};

/// If the disk is this many behind, the master writes no more until its next snapshot. Each holds some 25 MB of memory.
const MAX_UNWRITTEN: usize = 4;

#[derive(Default)]
pub(crate) struct Increments {
    /// `None` while a start could not use what it recorded.
    next: Option<Recording>,
    unwritten: usize,
    /// The last one did. It is tried again each second, and an increment for each try would fill the disk.
    pub has_snapshot_failed: bool,
}

struct Recording {
    recorder: Recorder,
    /// The log's index and the policy's tick when it began.
    after: LogIndex,
    first_tick: u32,
}

impl Increments {
    /// The catalog is now as a snapshot or an increment at this index has it.
    pub fn begin(&mut self, after: LogIndex, catalog: &Catalog, policy: &View) {
        self.next = Some(Recording { recorder: Recorder::new(catalog), after, first_tick: policy.tick() });
    }

    /// The catalog is about to be replaced.
    pub fn break_off(&mut self) {
        self.next = None;
    }

    #[inline]
    pub fn observe(&mut self, catalog: &Catalog, change: &Change) {
        if let Some(recording) = &mut self.next {
            recording.recorder.observe(catalog, change);
        }
    }
}

pub struct IncrementJob {
    after: LogIndex,
    meta: SnapshotMeta,
    increment: Increment,
    ticks: u32,
    /// As for a snapshot, a few have changed or gone by the time that they are read.
    ranks: View,
}

impl IncrementJob {
    pub fn run(self, store: &SnapshotStore) {
        let written = store.create_increment(self.after, &self.meta).and_then(|mut writer| {
            self.increment.write(&mut writer, self.ticks, |slot| self.ranks.rank(slot).0)?;
            writer.finish()
        });
        if let Err(error) = written {
            tracing::warn!(%error, "could not write an increment; until the next snapshot, a start replays more log");
        }
    }
}

impl Master {
    /// An [`IncrementJob`] has run.
    pub fn increment_written(&mut self) {
        self.increments.unwritten -= 1;
    }

    /// Call once all of the log that consensus has handed over is applied.
    pub(crate) fn write_increment_if_due(&mut self) {
        // By default that is 160,000 puts, which a start replays in a few tenths of a second.
        let due_bytes = self.config.consensus.snapshot_after_bytes.div_ceil(2);
        if self
            .increments
            .next
            .as_ref()
            .is_some_and(|recording| self.consensus.bytes_applied_after(recording.after) >= due_bytes)
            && let Some(meta) = self.consensus.applied_meta()
            && self.write_increment(&meta)
        {
            self.increments.begin(meta.index(), &self.lookups.read(), &self.ranking.view);
        }
    }

    /// Ends the recording at `meta`, which names the catalog as it is. Returns whether its changes will be written.
    pub(crate) fn write_increment(&mut self, meta: &SnapshotMeta) -> bool {
        let Some(Recording { recorder, after, first_tick }) = self.increments.next.take() else { return false };
        if after == meta.index() || self.increments.unwritten >= MAX_UNWRITTEN {
            return false;
        }
        let ranks = self.ranking.view.clone();
        let ticks = ranks.tick().wrapping_sub(first_tick);
        let increment = recorder.finish(&self.lookups.read());
        let job = IncrementJob { after, meta: meta.clone(), increment, ticks, ranks };
        self.increments.unwritten += 1;
        self.out.effects.push(Effect::WriteIncrement(job.into()));
        true
    }
}
