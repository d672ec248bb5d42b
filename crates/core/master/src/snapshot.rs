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
const LOT_SLOTS: usize = 1 << 13;
pub(crate) const LOTS_PER_FLUSH: usize = 1;
/// So that an idle master gets on too.
pub(crate) const LOTS_PER_TICK: usize = 16;

/// A rank for each slot, in lots. The room is kept from one snapshot to the next, since the first touch of new memory
/// can stop a thread for milliseconds.
pub(crate) type Ranks = Vec<Vec<u32>>;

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
    ranks: Ranks,
    gathered_lots: usize,
    slots: u32,
}

pub struct SnapshotWritten {
    pub(crate) meta: SnapshotMeta,
    pub(crate) size_bytes: io::Result<u64>,
    ranks: Ranks,
}

impl SnapshotJob {
    pub(crate) fn new(meta: SnapshotMeta, catalog: &Catalog, mut ranks: Ranks) -> Self {
        ranks.resize_with((catalog.slot_limit() as usize).div_ceil(LOT_SLOTS), Vec::new);
        Self { meta, image: catalog.image(), ranks, gathered_lots: 0, slots: catalog.slot_limit() }
    }

    /// Gathers some more, and returns whether that was all.
    fn gather_ranks(&mut self, now: Time, policy: &Policy, lots: usize) -> bool {
        for lot in self.ranks.iter_mut().skip(self.gathered_lots).take(lots) {
            let slots = ((self.gathered_lots * LOT_SLOTS) as u32..self.slots).take(LOT_SLOTS);
            lot.clear();
            lot.extend(slots.map(|slot| policy.rank(now, ranked(Slot(slot))).0));
            self.gathered_lots += 1;
        }
        self.gathered_lots == self.ranks.len()
    }

    pub fn run(self, store: &SnapshotStore) -> SnapshotWritten {
        let size_bytes = store.create(&self.meta).and_then(|mut writer| {
            self.image
                .write(&mut writer, |slot| self.ranks[slot.0 as usize / LOT_SLOTS][slot.0 as usize % LOT_SLOTS])?;
            writer.finish()
        });
        SnapshotWritten { meta: self.meta, size_bytes, ranks: self.ranks }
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
        self.spare_ranks = written.ranks;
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

    pub(crate) fn gather_ranks(&mut self, now: Time, lots: usize) {
        if self.snapshot.is_some()
            && self.state.retention.is_at_hand()
            && let Some(job) =
                self.snapshot.take_if(|job| job.gather_ranks(now, self.state.retention.policy(now), lots))
        {
            self.out.effects.push(Effect::WriteSnapshot(job));
        }
    }
}
