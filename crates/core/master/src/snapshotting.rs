//! The master's own part in a snapshot: freezing its state for one, and swapping in one that was loaded.

use std::mem;

use kvkeep_consensus::SnapshotMeta;

use crate::{Effect, LoadJob, Master, SnapshotJob, SnapshotWritten, State};

impl Master {
    /// Takes a snapshot soon, however little log there is.
    pub fn snapshot_now(&mut self) {
        self.consensus.snapshot_now();
    }

    pub fn snapshot_written(&mut self, written: SnapshotWritten) {
        match written.size_bytes {
            Ok(size_bytes) => self.consensus.snapshot_taken(written.meta, size_bytes),
            Err(error) => {
                tracing::error!(%error, "could not write a snapshot; the log is kept, and it will be tried again");
                self.consensus.snapshot_failed();
            }
        }
    }

    /// Returns the state that it replaces, which is slow to drop if it is large.
    pub fn snapshot_loaded(&mut self, state: State) -> State {
        self.consensus.snapshot_loaded();
        let catalog = mem::replace(&mut *self.lookups.write(), state.catalog);
        State { catalog, ranking: mem::replace(&mut self.ranking, state.ranking) }
    }

    pub(crate) fn begin_snapshot(&mut self, meta: SnapshotMeta) {
        let image = self.lookups.read().image_with(self.config.run_all);
        let ranks = self.ranking.view.clone();
        let job = SnapshotJob { meta, image, ranks, run_all: self.config.run_all };
        self.out.effects.push(Effect::WriteSnapshot(job.into()));
    }

    pub(crate) fn begin_loading(&mut self, meta: SnapshotMeta) {
        let job = LoadJob { meta, seed: self.seed, run_all: self.config.run_all };
        self.out.effects.push(Effect::LoadSnapshot(job.into()));
    }
}
