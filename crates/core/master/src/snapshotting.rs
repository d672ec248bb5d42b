//! The master's own part in a snapshot: freezing its state for one, and swapping in one that was loaded.

use std::mem;

use kvkeep_catalog::Slot;
use kvkeep_consensus::SnapshotMeta;

use crate::{Effect, Master, SnapshotJob, SnapshotWritten, State};

/// The slots whose ranks are gathered at once, in some 50 microseconds. That begins when the catalog's image is frozen,
/// so a few ranks belong to later records, which costs only hits.
const BATCH_SLOTS: usize = 1 << 13;
pub(crate) const BATCHES_PER_FLUSH: usize = 1;
/// So that an idle master gets on too.
pub(crate) const BATCHES_PER_TICK: usize = 16;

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
        // Its ranks were being gathered in the old state.
        if self.snapshot.take().is_some() {
            self.consensus.snapshot_failed();
        }
        let catalog = mem::replace(&mut *self.lookups.write(), state.catalog);
        State { catalog, ranking: mem::replace(&mut self.ranking, state.ranking) }
    }

    pub(crate) fn begin_snapshot(&mut self, meta: SnapshotMeta) {
        let catalog = &*self.lookups.read();
        let (image, slots) = (catalog.image_with(self.config.run_all), catalog.slot_limit() as usize);
        self.snapshot = Some(SnapshotJob { meta, image, ranks: Vec::with_capacity(slots), slots });
    }

    pub(crate) fn advance_snapshot(&mut self, batches: usize) {
        let Some(SnapshotJob { ranks, slots, .. }) = &mut self.snapshot else { return };
        let next = (ranks.len()..*slots).take(batches * BATCH_SLOTS);
        ranks.extend(next.map(|slot| self.ranking.rank(Slot(slot as u32))));
        self.out.effects.extend(self.snapshot.take_if(|job| job.ranks.len() == job.slots).map(Effect::WriteSnapshot));
    }
}
