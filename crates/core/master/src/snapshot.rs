//! Writing and loading snapshots, both on other threads than the master's.

use std::io::{self, BufReader};

use kvkeep_catalog::{Catalog, Image, RunAll};
use kvkeep_consensus::{SnapshotMeta, SnapshotStore};
use kvkeep_eviction::View;

use crate::{ranking::Ranking, secrets::derive_word};

/// What the log builds on every master.
pub struct State {
    pub(crate) catalog: Catalog,
    pub(crate) ranking: Ranking,
}

impl State {
    pub(crate) fn new(seed: &[u8; 32]) -> Self {
        Self {
            catalog: Catalog::new(derive_word(seed, "index")),
            ranking: Ranking::new(derive_word(seed, "policy"), 0),
        }
    }
}

pub struct SnapshotJob {
    pub(crate) meta: SnapshotMeta,
    pub(crate) image: Image,
    /// Each is read as its record is written, so a few have changed or gone by then, which costs only hits.
    pub(crate) ranks: View,
}

pub struct SnapshotWritten {
    pub(crate) meta: SnapshotMeta,
    pub(crate) size_bytes: io::Result<u64>,
}

impl SnapshotJob {
    pub fn run(self, store: &SnapshotStore) -> SnapshotWritten {
        let size_bytes = store.create(&self.meta).and_then(|mut writer| {
            self.image.write(&mut writer, |slot| self.ranks.rank(slot).0)?;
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
        let mut ranking = Ranking::new(derive_word(&self.seed, "policy"), self.meta.index());
        let mut reader = BufReader::with_capacity(1 << 16, store.read(&self.meta)?);
        let catalog =
            Catalog::read(&mut reader, derive_word(&self.seed, "index"), self.run_all, |home, record, rank| {
                ranking.load(home, record, rank);
            })?;
        ranking.refresh_view();
        Ok(State { catalog, ranking })
    }
}
