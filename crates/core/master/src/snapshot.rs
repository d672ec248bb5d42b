//! Writing and loading snapshots, both on other threads than the master's.

use std::{
    io::{self, BufReader},
    mem,
};

use kvkeep_catalog::{Catalog, Image, RunAll, Slot};
use kvkeep_consensus::{SnapshotMeta, SnapshotStore};
use kvkeep_eviction::Policy;
use kvkeep_protocol::Time;

use crate::{
    Aside, Effect, Master,
    retention::{Retention, ranked},
    secrets::derive_word,
};

/// Some 50 microseconds of work, so that requests hardly wait for it.
pub(crate) const RANKS_PER_FLUSH: u32 = 1 << 13;
/// So that an idle master gets on too.
pub(crate) const RANKS_PER_TICK: u32 = 1 << 17;

/// What the log builds on every master.
pub struct State {
    pub(crate) catalog: Catalog,
    pub(crate) retention: Retention,
}

impl State {
    pub(crate) fn new(seed: &[u8; 32], aside: Aside) -> Self {
        Self {
            catalog: Catalog::new(derive_word(seed, "index")),
            retention: Retention::new(derive_word(seed, "policy"), aside),
        }
    }
}

pub struct SnapshotJob {
    meta: SnapshotMeta,
    image: Image,
    /// By slot. Gathered just after the image was frozen, so a few belong to later records, which costs only hits.
    ranks: Vec<u32>,
    slots: u32,
}

pub struct SnapshotWritten {
    pub(crate) meta: SnapshotMeta,
    pub(crate) size_bytes: io::Result<u64>,
}

impl SnapshotJob {
    pub(crate) fn new(meta: SnapshotMeta, catalog: &Catalog) -> Self {
        let slots = catalog.slot_limit();
        Self { meta, image: catalog.image(), ranks: Vec::with_capacity(slots as usize), slots }
    }

    /// Gathers some more, and returns whether that was all.
    pub(crate) fn gather_ranks(&mut self, now: Time, policy: &Policy, count: u32) -> bool {
        let from = self.ranks.len() as u32;
        let to = self.slots.min(from.saturating_add(count));
        self.ranks.extend((from..to).map(|slot| policy.rank(now, ranked(Slot(slot))).0));
        to == self.slots
    }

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
    pub(crate) now: Time,
    pub(crate) run_all: RunAll,
    pub(crate) aside: Aside,
}

impl LoadJob {
    pub fn run(self, store: &SnapshotStore) -> io::Result<State> {
        let mut retention = State::new(&self.seed, self.aside).retention;
        let mut reader = BufReader::with_capacity(1 << 16, store.read(&self.meta)?);
        let catalog =
            Catalog::read(&mut reader, derive_word(&self.seed, "index"), self.run_all, |catalog, slot, rank| {
                retention.load(self.now, catalog, slot, rank);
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
        mem::replace(&mut self.state, state)
    }

    pub(crate) fn gather_ranks(&mut self, now: Time, count: u32) {
        if let Some(job) = self.snapshot.take_if(|job| job.gather_ranks(now, self.state.retention.policy(now), count)) {
            self.out.effects.push(Effect::WriteSnapshot(job));
        }
    }
}
