//! Writing and loading snapshots, both on other threads than the master's.

use std::io::{self, BufReader, Read};

use kvkeep_catalog::{Catalog, Command, Image, Ranks, RunAll, StoredIncrement, TermCommand, run_in_turn};
use kvkeep_consensus::{BackupReader, Opened, SnapshotMeta, SnapshotStore, Span};
use kvkeep_eviction::{Rank, View};
use kvkeep_protocol::{TenantId, tasks::map_all};

use crate::{ranking::Ranking, secrets::derive_word};

/// What the log builds on every master.
pub struct State {
    pub(crate) catalog: Catalog,
    pub(crate) ranking: Ranking,
}

impl State {
    pub(crate) fn new(seed: &[u8; 32]) -> Self {
        let catalog = Catalog::new(derive_word(seed, "index"));
        Self { ranking: Ranking::new(derive_word(seed, "policy"), &catalog, &Ranks::default(), run_in_turn), catalog }
    }
}

/// Each tenant that has a quota in a backup of 0.5.0 or earlier, with its name and its quota.
pub fn quotas_in_backup(backup: impl Read) -> io::Result<Vec<(TenantId, Option<String>, u64)>> {
    Catalog::quotas_of_snapshot(&mut BackupReader::new(backup)?)
}

/// Whether 0.3.0 or an earlier release wrote all that the folder holds. Later ones log a key for marks at each promotion, and
/// keep it in their snapshots.
pub fn predates_signatures(Opened { snapshots, restored, .. }: &Opened) -> io::Result<bool> {
    const FIRST_SIGNED_VERSION: u8 = 8;
    let mut version = [0];
    if let Some(meta) = restored.snapshot() {
        snapshots.read(meta)?.read_exact(&mut version)?;
    }
    let mut commands = restored.proposals().flat_map(|entry| Command::decode_entry(entry).unwrap_or_default());
    Ok(version[0] < FIRST_SIGNED_VERSION && !commands.any(|it| matches!(it, Command::Term(TermCommand::Sign(_)))))
}

pub struct SnapshotJob {
    pub(crate) meta: SnapshotMeta,
    pub(crate) image: Image,
    /// Each is read as its record is written, so a few have changed or gone by then, which costs only hits.
    pub(crate) ranks: View,
    pub(crate) run_all: RunAll,
}

pub struct SnapshotWritten {
    pub(crate) meta: SnapshotMeta,
    pub(crate) size_bytes: io::Result<u64>,
}

impl SnapshotJob {
    pub fn run(self, store: &SnapshotStore) -> SnapshotWritten {
        let size_bytes = store.create(&self.meta).and_then(|mut writer| {
            self.image.write_with(&mut writer, self.run_all, |slot| self.ranks.rank(slot).0)?;
            writer.finish()
        });
        SnapshotWritten { meta: self.meta, size_bytes }
    }
}

pub struct LoadJob {
    /// It is dropped first, so that the new state can have its memory.
    pub(crate) replaced: State,
    pub(crate) meta: SnapshotMeta,
    pub(crate) increments: Vec<Span>,
    pub(crate) seed: [u8; 32],
    pub(crate) run_all: RunAll,
}

impl LoadJob {
    pub fn run(self, store: &SnapshotStore) -> io::Result<State> {
        drop(self.replaced);
        let mut reader = BufReader::new(store.read(&self.meta)?);
        let read_increment = |span| StoredIncrement::read(&mut store.read_increment(span)?);
        let increments =
            map_all(self.run_all, self.increments, read_increment).into_iter().collect::<io::Result<_>>()?;
        let age_rank = |rank, ticks| Rank(rank).older_by(ticks).0;
        let hash_seed = derive_word(&self.seed, "index");
        let (catalog, ranks) = Catalog::read_with(&mut reader, increments, hash_seed, age_rank, self.run_all)?;
        let ranking = Ranking::new(derive_word(&self.seed, "policy"), &catalog, &ranks, self.run_all);
        Ok(State { catalog, ranking })
    }
}
