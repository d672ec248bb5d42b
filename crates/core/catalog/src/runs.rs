//! Runs: objects that hold several blocks.
//!
//! A run's records are kept under a name of its own, since any of its blocks may be removed and saved again elsewhere. So
//! copies, pins and evictions deal in runs as they do in lone keys. This module leads from a block's key to that name, and
//! from the name to the blocks. A run of one block needs neither: its name is its key.
//!
//! Invariant: a key is live in at most one run, and then has no record of its own. A run has its table for as long as it has a
//! record, and at least one live block.

use std::io::{self, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{
    Blocks, KeyDigest, KeyedHash, ObjectId,
    tasks::{map_all, shares},
};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::{
    Catalog, Change, Name, Paged, Record, RunAll, Slot, TenantNumber,
    block_index::BlockIndex,
    index::{self, IndexPart},
    tables::{RunNumber, StoredTables, Table, TablePages, Tables},
};

/// A run's table takes as much memory for this many blocks as a record does, and counts as such toward the record limit.
const BLOCKS_PER_RECORD: u64 = 5;

/// What the table of a run of this many blocks counts as.
pub fn table_records(blocks: u64) -> u64 {
    (blocks + BLOCKS_PER_RECORD - 2) / BLOCKS_PER_RECORD
}

/// What the records of this object are kept under, if it has several blocks.
pub fn run_name(object: ObjectId) -> KeyDigest {
    // Inverted, so that a caller which counts up both its keys and its ids has no clash.
    KeyDigest(object.0.map(|byte| !byte))
}

#[derive(Debug)]
pub(crate) struct Runs {
    tables: Tables,
    /// From each run's name, and each of its live keys, to its number. `None` until there has been a run.
    index: Option<BlockIndex>,
    hash_seed: u64,
    count: u64,
    /// The sum of [`table_records`].
    pub records: u64,
    pub records_by_tenant: FxHashMap<TenantNumber, u64>,
    live_blocks: u64,
}

impl Runs {
    pub fn new(hash_seed: u64) -> Self {
        Self {
            tables: Tables::default(),
            index: None,
            hash_seed,
            count: 0,
            records: 0,
            records_by_tenant: FxHashMap::default(),
            live_blocks: 0,
        }
    }

    pub fn freeze(&self) -> TablePages {
        self.tables.pages.clone()
    }

    /// See [`BlockIndex::may_have`].
    #[inline(always)]
    pub fn may_have(&self, hash: u64) -> bool {
        self.index.as_ref().is_some_and(|index| index.may_have(hash))
    }

    /// The run in which this key, which has this hash, is live, and its position there.
    #[inline]
    pub fn find(&self, hash: u64, tenant: TenantNumber, key: KeyDigest) -> Option<(Table<'_>, usize)> {
        self.index.as_ref()?.find(hash, |run| {
            let table = Some(self.tables.pages.get(run)).filter(|table| table.tenant == tenant)?;
            Some((table, table.position(key)?))
        })
    }

    fn number(&self, tenant: TenantNumber, name: KeyDigest) -> Option<RunNumber> {
        self.index.as_ref()?.find(index::hash(self.hash_seed, tenant, name), |run| {
            let table = self.tables.pages.get(run);
            ((table.tenant, table.name) == (tenant, name)).then_some(run)
        })
    }

    /// Of the run that a key with this hash is probably in.
    pub fn likely_name(&self, hash: u64) -> Option<(TenantNumber, KeyDigest)> {
        self.index.as_ref()?.find(hash, |run| Some(self.tables.pages.get(run))).map(|table| (table.tenant, table.name))
    }

    pub fn prefetch(&self, hashes: &[u64]) {
        self.index.iter().for_each(|index| index.prefetch(hashes));
    }

    /// Follows [`Self::prefetch`]. Says whether any run may have one of the keys.
    pub fn prefetch_tables(&self, hashes: &[u64]) -> bool {
        let (Some(index), mut runs) = (&self.index, SmallVec::<[_; 64]>::new()) else { return false };
        hashes.iter().for_each(|&hash| index.find(hash, Some).into_iter().for_each(|run| runs.push(run)));
        runs.dedup();
        self.tables.pages.prefetch(runs.iter().copied());
        !runs.is_empty()
    }

    pub fn insert(&mut self, tenant: TenantNumber, name: KeyDigest, keys: &[KeyDigest]) {
        let run = self.tables.insert(tenant, name, keys);
        let index = self.index.get_or_insert_with(BlockIndex::new);
        index.insert(&[index::hash(self.hash_seed, tenant, name)], run);
        index::hasher(self.hash_seed, tenant).in_batches(keys, |_, hashes| index.insert(hashes, run));
        self.count += 1;
        self.count_table(tenant, table_records(keys.len() as u64), |sum, more| sum + more);
        self.live_blocks += keys.len() as u64;
    }

    /// Gives the keys that were live.
    pub fn remove(&mut self, tenant: TenantNumber, name: KeyDigest) -> Vec<KeyDigest> {
        let Some(run) = self.number(tenant, name) else { return Vec::new() };
        let table = self.tables.pages.get(run);
        let keys = if table.dead_blocks() == 0 { Vec::from_iter(table.keys()) } else { table.live_keys().collect() };
        let records = table_records(table.keys().len() as u64);
        self.count_table(tenant, records, |sum, less| sum - less);
        self.unindex(run, tenant, &keys);
        self.unindex(run, tenant, &[name]);
        self.tables.remove(run);
        self.count -= 1;
        self.live_blocks -= keys.len() as u64;
        keys
    }

    /// For a key that is live in this run, and is not its last.
    pub fn mark_dead(&mut self, tenant: TenantNumber, name: KeyDigest, key: KeyDigest) {
        let run = self.number(tenant, name).expect("the key is live in it");
        self.tables.mark_dead(run, self.tables.pages.get(run).position(key).expect("the key is live in it"));
        self.unindex(run, tenant, &[key]);
        self.live_blocks -= 1;
    }

    fn count_table(&mut self, tenant: TenantNumber, records: u64, step: fn(u64, u64) -> u64) {
        for sum in [&mut self.records, self.records_by_tenant.entry(tenant).or_default()] {
            *sum = step(*sum, records);
        }
    }

    fn unindex(&mut self, run: RunNumber, tenant: TenantNumber, keys: &[KeyDigest]) {
        let index = self.index.as_mut().expect("it has a run");
        index::hasher(self.hash_seed, tenant).in_batches(keys, |_, hashes| {
            index.prefetch(hashes);
            hashes.iter().for_each(|&hash| index.remove(hash, run));
        });
    }
}

/// Whether any key comes twice.
pub fn has_repeats(keys: &[KeyDigest]) -> bool {
    // Only a key whose bit is set already need be compared with those before it.
    let mut seen = [0u64; 32];
    keys.iter().enumerate().any(|(at, key)| {
        let (word, bit) = (&mut seen[usize::from(key.0[0] ^ key.0[14]) % 32], 1 << ((key.0[1] ^ key.0[15]) % 64));
        std::mem::replace(word, *word | bit) & bit != 0 && keys[..at].contains(key)
    })
}

impl Catalog {
    /// The keys that hold a value. Each live block of a run is one.
    pub fn blocks(&self) -> u64 {
        (self.objects + self.runs.live_blocks).saturating_sub(self.runs.count)
    }

    /// Those of them that are in runs of several.
    pub fn packed_blocks(&self) -> u64 {
        self.runs.live_blocks
    }

    /// The run of several blocks in which this key is live, and its position there.
    #[inline]
    pub fn run_of(&self, tenant: TenantNumber, key: KeyDigest) -> Option<(Table<'_>, usize)> {
        self.runs.find(self.hash(tenant, key), tenant, key)
    }

    /// The name of the run that this block is in. Any other name stays as it is.
    pub fn object_name(&self, name: Name) -> Name {
        let run = self.tenant_number(name.tenant).and_then(|tenant| self.run_of(tenant, name.key));
        run.map_or(name, |(table, _)| Name { key: table.name, ..name })
    }

    /// What the records of this object are kept under, given the name of any of its blocks, live or dead.
    pub fn name_of_object(&self, block: Name, object: ObjectId) -> Name {
        let tenant = self.tenant_number(block.tenant).filter(|_| self.runs.count > 0);
        let run = tenant.and_then(|tenant| self.runs.number(tenant, run_name(object)));
        if run.is_some() { Name { key: run_name(object), ..block } } else { block }
    }

    /// All of the record's blocks, dead ones too, as its copies hold them.
    pub fn blocks_of(&self, record: &Record) -> Blocks {
        let keys = self.table(record).map_or([record.key].into(), |table| table.keys().collect());
        Blocks { object: record.object, block_size: record.shape().block_size, first: 0, keys }
    }

    /// `None` for a run of one.
    pub fn table(&self, record: &Record) -> Option<Table<'_>> {
        (record.blocks() > 1).then(|| self.table_named(record.tenant, record.key))?
    }

    fn table_named(&self, tenant: TenantNumber, name: KeyDigest) -> Option<Table<'_>> {
        Some(self.runs.tables.pages.get(self.runs.number(tenant, name)?))
    }

    /// The live blocks of the record's object, in order.
    pub fn keys_of(&self, record: &Record) -> impl Iterator<Item = KeyDigest> + use<'_> {
        let only = (record.blocks() == 1).then_some(record.key);
        self.table(record).into_iter().flat_map(Table::live_keys).chain(only)
    }

    /// The keys of its first and its last live block.
    #[inline]
    pub fn end_keys(&self, record: &Record) -> (KeyDigest, KeyDigest) {
        let ends = self.table(record).and_then(|table| table.live_keys().next().zip(table.live_keys().next_back()));
        ends.unwrap_or((record.key, record.key))
    }

    pub(crate) fn dead_blocks(&self, record: &Record) -> u64 {
        self.table(record).map_or(0, Table::dead_blocks)
    }

    /// For a catalog whose records have just been read. `layers` are the snapshot's runs, and then each increment's.
    pub(crate) fn load_runs(&mut self, layers: Vec<StoredRuns>, run_all: RunAll) {
        const SHARDS: u8 = 16;
        let (seed, shard_of) = (self.hash_seed, |name: KeyDigest| (name.0[0] ^ name.0[15]) % SHARDS);
        // The last layer in which each run ended.
        let ended = map_all(run_all, 0..SHARDS, |shard| {
            let mut ended = KeyedHash::map(seed);
            for (at, layer) in layers.iter().enumerate() {
                ended.extend(layer.ended.iter().filter(|(_, name)| shard_of(*name) == shard).map(|&run| (run, at)));
            }
            ended
        });
        let mut pages = Vec::new();
        for (at, layer) in layers.into_iter().enumerate() {
            pages.extend(self.runs.tables.add_stored(layer.added).into_iter().map(|page| (at, page)));
        }
        if pages.is_empty() {
            return;
        }

        let tables = &self.runs.tables.pages;
        let sort_out = |share: &[(usize, usize)]| {
            let mut part = IndexPart::expecting(share.iter().map(|&(_, page)| tables.keys_in(page)).sum());
            let mut loaded = Loaded::default();
            for (layer, run) in share.iter().flat_map(|&(at, page)| tables.runs_in(page).map(move |run| (at, run))) {
                let table @ Table { tenant, name, .. } = tables.get(run);
                if ended[usize::from(shard_of(name))].get(&(tenant.0, name)).is_some_and(|&at| at > layer) {
                    loaded.gone.push(run);
                    continue;
                }
                table.live_keys().chain([name]).for_each(|key| part.add(index::hash(seed, tenant, key), Slot(run.0)));
                loaded.runs += 1;
                *loaded.records.entry(tenant).or_default() += table_records(table.keys().len() as u64);
                loaded.live_blocks += table.live_blocks();
                loaded.with_dead.extend((table.dead_blocks() > 0).then_some((tenant, name, table.dead_blocks())));
            }
            (part, loaded)
        };
        let (parts, loaded): (Vec<_>, Vec<_>) = map_all(run_all, shares(&pages), sort_out).into_iter().unzip();
        drop(ended);
        self.runs.index = Some(BlockIndex::of(parts, run_all));
        for Loaded { runs, records, live_blocks, gone, with_dead } in loaded {
            self.runs.count += runs;
            records.into_iter().for_each(|(tenant, more)| self.runs.count_table(tenant, more, |sum, more| sum + more));
            self.runs.live_blocks += live_blocks;
            gone.into_iter().for_each(|run| self.runs.tables.remove(run));
            with_dead.into_iter().for_each(|(tenant, name, dead)| self.count_dead(tenant, name, dead));
        }
    }

    /// Counts so many more dead blocks on each disk that has a copy of the run.
    pub(crate) fn count_dead(&mut self, tenant: TenantNumber, name: KeyDigest, blocks: u64) {
        for home in Vec::from_iter(self.copies_in(tenant, name).map(|slot| self.namespace_of(slot))) {
            self.namespace_mut(home).usage.dead_blocks += blocks;
        }
    }
}

/// What one thread found in its share of the stored pages.
#[derive(Default)]
struct Loaded {
    runs: u64,
    records: FxHashMap<TenantNumber, u64>,
    live_blocks: u64,
    gone: Vec<RunNumber>,
    with_dead: Vec<(TenantNumber, KeyDigest, u64)>,
}

/// The runs of a snapshot or an increment.
#[derive(Default, BorshDeserialize)]
pub(crate) struct StoredRuns {
    /// Each tenant's number and name. They bear only on the runs from before it.
    pub ended: Vec<(u16, KeyDigest)>,
    pub added: StoredTables,
}

impl StoredRuns {
    pub fn read(input: &mut (impl io::Read + Send), run_all: RunAll) -> io::Result<Self> {
        Ok(Self { ended: Vec::deserialize_reader(input)?, added: StoredTables::read(input, run_all)? })
    }
}

/// What has become of runs, for an increment. One that loses a block ends, and is added again as it is then.
#[derive(Default)]
pub(crate) struct RunChanges {
    added: Tables,
    /// In order, each with its table or `None` for its end.
    events: Paged<(TenantNumber, KeyDigest, Option<RunNumber>)>,
}

impl RunChanges {
    #[inline]
    pub fn observe(&mut self, catalog: &Catalog, change: &Change) {
        match *change {
            Change::Inserted { slot, hint: Some(_) } => self.add(catalog.table(catalog.record(slot))),
            Change::Removed(ref removal) if removal.record.blocks() > 1 && removal.survivor.is_none() => {
                self.events.push((removal.record.tenant, removal.record.key, None));
            }
            Change::BlockEnded { name, object } => {
                let (tenant, name) = (catalog.tenant_number(name.tenant).expect("it has had a run"), run_name(object));
                self.events.push((tenant, name, None));
                self.add(catalog.table_named(tenant, name));
            }
            _ => {}
        }
    }

    fn add(&mut self, table: Option<Table>) {
        if let Some(table) = table {
            self.events.push((table.tenant, table.name, Some(self.added.insert_copy(table))));
        }
    }

    /// Writes them as [`StoredRuns`].
    pub fn write(mut self, out: &mut impl Write) -> io::Result<()> {
        let mut events = Vec::from_iter(self.events.iter());
        events.sort_by_key(|&&(tenant, name, _)| (u128::from_le_bytes(name.0), tenant));
        let mut ended = Vec::new();
        for of_one in events.chunk_by(|a, b| (a.0, a.1) == (b.0, b.1)) {
            of_one[..of_one.len() - 1].iter().filter_map(|event| event.2).for_each(|run| self.added.remove(run));
            ended.extend(of_one.iter().find(|event| event.2.is_none()).map(|&&(tenant, name, _)| (tenant.0, name)));
        }
        ended.serialize(out)?;
        self.added.pages.write(out)
    }
}
