//! Writing and loading snapshots, both on other threads than the master's.

use std::{
    io::{self, BufReader},
    mem,
};

use kvkeep_catalog::{Catalog, Image, RunAll, Slot};
use kvkeep_consensus::{SnapshotMeta, SnapshotStore};

use crate::{Effect, Master, retention::Retention, secrets::derive_word};

/// The slots whose ranks are gathered at once, in some 50 microseconds. That begins when the catalog's image is frozen,
/// so a few ranks belong to later records, which costs only hits.
const LOT_SLOTS: usize = 1 << 13;
pub(crate) const LOTS_PER_FLUSH: usize = 1;
/// So that an idle master gets on too.
pub(crate) const LOTS_PER_TICK: usize = 16;

/// What the log builds on every master.
pub struct State {
    pub(crate) catalog: Catalog,
    pub(crate) retention: Retention,
}

impl State {
    pub(crate) fn new(seed: &[u8; 32]) -> Self {
        Self {
            catalog: Catalog::new(derive_word(seed, "index")),
            retention: Retention::new(derive_word(seed, "policy")),
        }
    }
}

pub struct SnapshotJob {
    meta: SnapshotMeta,
    image: Image,
    ranks: Vec<u32>,
    slots: usize,
}

pub struct SnapshotWritten {
    pub(crate) meta: SnapshotMeta,
    pub(crate) size_bytes: io::Result<u64>,
}

impl SnapshotJob {
    pub fn run(self, store: &SnapshotStore) -> SnapshotWritten {
        let size_bytes = store.create(&self.meta).and_then(|mut writer| {
            self.image.write(&mut writer, |slot| self.ranks[slot.0 as usize])?;
            writer.finish()
        });
        SnapshotWritten { meta: self.meta, size_bytes }
    }
}

pub struct LoadJob {
    pub(crate) meta: SnapshotMeta,
    pub(crate) seed: [u8; 32],
    pub(crate) run_all: RunAll,
}

impl LoadJob {
    pub fn run(self, store: &SnapshotStore) -> io::Result<State> {
        let mut retention = State::new(&self.seed).retention;
        let mut reader = BufReader::with_capacity(1 << 16, store.read(&self.meta)?);
        let catalog =
            Catalog::read(&mut reader, derive_word(&self.seed, "index"), self.run_all, |catalog, slot, rank| {
                retention.load(catalog, slot, rank);
            })?;
        Ok(State { catalog, retention })
    }
}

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
        let catalog = mem::replace(&mut self.lookups.write().catalog, state.catalog);
        State { catalog, retention: mem::replace(&mut self.retention, state.retention) }
    }

    pub(crate) fn begin_snapshot(&mut self, meta: SnapshotMeta) {
        let catalog = &self.lookups.read().catalog;
        let (image, slots) = (catalog.image_with(self.config.run_all), catalog.slot_limit() as usize);
        self.snapshot = Some(SnapshotJob { meta, image, ranks: Vec::with_capacity(slots), slots });
    }

    pub(crate) fn advance_snapshot(&mut self, lots: usize) {
        let Some(SnapshotJob { ranks, slots, .. }) = &mut self.snapshot else { return };
        let next = (ranks.len()..*slots).take(lots * LOT_SLOTS);
        ranks.extend(next.map(|slot| self.retention.rank(Slot(slot as u32))));
        self.out.effects.extend(self.snapshot.take_if(|job| job.ranks.len() == job.slots).map(Effect::WriteSnapshot));
    }
}
