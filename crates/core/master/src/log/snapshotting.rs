//! The master's own part in a snapshot or a dump: freezing its state for one, and swapping in a snapshot that was loaded.

use std::mem;

use kvkeep_catalog::PartialImage;
use kvkeep_consensus::SnapshotMeta;

use crate::{Effect, LoadJob, Master, SnapshotJob, SnapshotWritten, State, context::Caller};

/// An image of the catalog that is being taken, a little at each flush.
pub(crate) struct Freezing {
    partial: Box<PartialImage>,
    purpose: Purpose,
}

enum Purpose {
    Snapshot(SnapshotMeta),
    Dump(Caller),
}

impl Master {
    /// Takes a snapshot soon, however little log there is.
    pub fn snapshot_now(&mut self) {
        self.consensus.snapshot_now();
    }

    pub fn snapshot_written(&mut self, written: SnapshotWritten) {
        self.increments.has_snapshot_failed = written.size_bytes.is_err();
        match written.size_bytes {
            Ok(size_bytes) => self.consensus.snapshot_taken(written.meta, size_bytes),
            Err(error) => {
                tracing::error!(%error, "could not write a snapshot; the log is kept, and it will be tried again");
                self.consensus.snapshot_failed();
            }
        }
    }

    /// Returns what is left of the state that it replaces, to be dropped on another thread.
    pub fn snapshot_loaded(&mut self, state: State) -> State {
        self.consensus.snapshot_loaded();
        let catalog = mem::replace(&mut *self.lookups.write(), state.catalog);
        let ranking = mem::replace(&mut self.ranking, state.ranking);
        self.increments.begin(self.consensus.applied(), &self.lookups.read(), &self.ranking.view);
        State { catalog, ranking }
    }

    pub(crate) fn begin_snapshot(&mut self, meta: SnapshotMeta) {
        // A snapshot is of this very position, so it can't wait for a dump's image.
        self.freeze_some(usize::MAX);
        // Increments then lead on both from this snapshot and, in case it is never finished, from the one before.
        if !self.increments.has_snapshot_failed {
            self.write_increment(&meta);
        }
        self.increments.begin(meta.index(), &self.lookups.read(), &self.ranking.view);
        self.begin_freezing(Purpose::Snapshot(meta));
    }

    /// Call at each flush.
    pub(crate) fn continue_freezing(&mut self) {
        self.freeze_some(self.config.pages_frozen_per_flush);
        if self.freezing.is_none()
            && !self.consensus.is_loading()
            && let Some(caller) = self.out.dumps_due.pop_front()
        {
            self.begin_freezing(Purpose::Dump(caller));
            self.freeze_some(self.config.pages_frozen_per_flush);
        }
    }

    fn begin_freezing(&mut self, purpose: Purpose) {
        self.freezing = Some(Freezing { partial: self.lookups.write().begin_image(), purpose });
    }

    /// Hands the image on once it is complete.
    fn freeze_some(&mut self, most_pages: usize) {
        let Some(Freezing { partial, purpose }) = self.freezing.take() else { return };
        let image = self.lookups.write().continue_image(partial, most_pages);
        match (image, purpose) {
            (Err(partial), purpose) => self.freezing = Some(Freezing { partial, purpose }),
            (Ok(image), Purpose::Snapshot(meta)) => {
                let job = SnapshotJob { meta, image, ranks: self.ranking.view.clone(), run_all: self.config.run_all };
                self.out.effects.push(Effect::WriteSnapshot(job.into()));
            }
            (Ok(image), Purpose::Dump(Caller { connection, request })) => {
                self.out.effects.push(Effect::Dump { connection, request, image: image.into() });
            }
        }
    }

    pub(crate) fn begin_loading(&mut self, meta: SnapshotMeta) {
        self.increments.break_off();
        let increments = self.consensus.take_increments();
        self.freeze_some(usize::MAX);
        // A master that is loading abstains. Lookups must know that before the records go, or they would miss.
        self.lookups.publish(&self.consensus, None, None, self.time);
        let catalog = self.lookups.write().take_records();
        let replaced = State { catalog, ranking: mem::replace(&mut self.ranking, State::new(&self.seed).ranking) };
        let job = LoadJob { replaced, meta, increments, seed: self.seed, run_all: self.config.run_all };
        self.out.effects.push(Effect::LoadSnapshot(job.into()));
    }
}
