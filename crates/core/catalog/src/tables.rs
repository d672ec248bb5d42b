//! The tables of the runs, packed into pages that each hold runs of one length.
//!
//! A row is the tenant's number, the run's name, the key of each block, and then a bit for each block that says whether it is
//! dead. Snapshots and increments store a page as its runs' length and count, each in 16 bits, and then its live rows. A length
//! of zero ends them.
//!
//! Invariant: a clone never changes, so another thread can write it out. New rows keep off the pages that a clone shares,
//! since copying those on write would copy nearly all of them during a snapshot.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, Read, Write},
    iter,
    ops::Range,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{
    KeyDigest, MAX_RUN_BLOCKS, prefetch,
    tasks::{RunAll, join, map_all, run_in_turn, shares},
};

use crate::TenantNumber;

const KEY_BYTES: usize = size_of::<KeyDigest>();
const HEAD_BYTES: usize = size_of::<TenantNumber>() + KEY_BYTES;
/// With its reference counts, a size that allocators have.
const PAGE_BYTES: usize = (32 << 10) - 16;
/// So 32 bits number the rows of 512 GiB of pages, which is 32 billion blocks.
const PAGE_ROWS: usize = 256;
/// A clone takes a step for each group of this many pages, and the first change to a group takes one for each of its pages.
const GROUP_PAGES: usize = 64;
/// Shared pages are copied after all once one row in this many is vacant, or clones that never end would add pages for ever.
const MOST_VACANT_PART: usize = 8;
/// They are read back 32 MiB at a time.
const PAGES_AT_ONCE: usize = 1024;

/// Where a run's table is in this master's memory.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct RunNumber(pub u32);

impl RunNumber {
    fn new(page: usize, row: usize) -> Self {
        Self((page * PAGE_ROWS + row) as u32)
    }

    fn page(self) -> usize {
        self.0 as usize / PAGE_ROWS
    }

    fn row(self) -> usize {
        self.0 as usize % PAGE_ROWS
    }
}

/// The blocks of one run.
#[derive(Clone, Copy)]
pub struct Table<'a> {
    pub tenant: TenantNumber,
    /// The key of the run's records.
    pub name: KeyDigest,
    keys: &'a [[u8; KEY_BYTES]],
    dead: &'a [u8],
}

impl Table<'_> {
    #[inline]
    fn is_live(self, position: usize) -> bool {
        self.dead[position / 8] >> (position % 8) & 1 == 0
    }

    /// Where this block is, if it is live here.
    #[inline]
    pub fn position(self, key: KeyDigest) -> Option<usize> {
        self.keys.iter().position(|it| *it == key.0).filter(|&position| self.is_live(position))
    }

    /// How many of these keys are the live blocks from `first` on.
    #[inline]
    pub fn matches(self, first: usize, keys: &[KeyDigest]) -> usize {
        let same = iter::zip(&self.keys[first..], keys).take_while(|&(own, key)| *own == key.0).count();
        if self.dead_blocks() == 0 { same } else { (first..first + same).take_while(|&at| self.is_live(at)).count() }
    }

    /// With the dead ones.
    pub fn keys(self) -> impl DoubleEndedIterator<Item = KeyDigest> + ExactSizeIterator {
        self.keys.iter().map(|&key| KeyDigest(key))
    }

    pub fn live_keys(self) -> impl DoubleEndedIterator<Item = KeyDigest> {
        self.keys().enumerate().filter(move |&(position, _)| self.is_live(position)).map(|(_, key)| key)
    }

    pub fn live_blocks(self) -> u64 {
        (self.keys.len() as u64).saturating_sub(self.dead_blocks())
    }

    pub fn dead_blocks(self) -> u64 {
        self.dead.iter().map(|bits| u64::from(bits.count_ones())).sum()
    }
}

#[derive(Clone, Debug, Default)]
#[repr(align(64))]
struct Page {
    /// Of each run. Zero if the page is not in use.
    blocks: usize,
    /// A bit for each row.
    live: [u64; PAGE_ROWS / 64],
    bytes: Arc<[u8]>,
}

fn row_bytes(blocks: usize) -> usize {
    HEAD_BYTES + blocks * KEY_BYTES + blocks.div_ceil(8)
}

fn rows_per_page(blocks: usize) -> usize {
    PAGE_ROWS.min(PAGE_BYTES / row_bytes(blocks))
}

impl Page {
    fn new(blocks: usize) -> Self {
        Self {
            blocks,
            bytes: iter::repeat_n(0, rows_per_page(blocks) * row_bytes(blocks)).collect(),
            ..Self::default()
        }
    }

    fn len(&self) -> usize {
        self.live.iter().map(|word| word.count_ones() as usize).sum()
    }

    fn flip(&mut self, row: usize) {
        self.live[row / 64] ^= 1 << (row % 64);
    }

    fn live_rows(&self) -> impl Iterator<Item = usize> {
        (0..self.bytes.len() / row_bytes(self.blocks)).filter(|row| self.live[row / 64] >> (row % 64) & 1 == 1)
    }

    fn vacancy(&self) -> Option<usize> {
        let word = self.live.iter().position(|&word| word != u64::MAX)?;
        let row = word * 64 + self.live[word].trailing_ones() as usize;
        (row * row_bytes(self.blocks) < self.bytes.len()).then_some(row)
    }

    #[inline]
    fn row(&self, row: usize) -> &[u8] {
        &self.bytes[row * row_bytes(self.blocks)..][..row_bytes(self.blocks)]
    }

    fn row_mut(&mut self, row: usize) -> &mut [u8] {
        &mut Arc::make_mut(&mut self.bytes)[row * row_bytes(self.blocks)..][..row_bytes(self.blocks)]
    }
}

/// The pages for runs of one length.
#[derive(Debug, Default)]
struct Class {
    filling: Option<usize>,
    /// The others with a vacant row. The lowest is filled first, so the highest drain if such runs become fewer.
    with_room: BTreeSet<usize>,
    pages: usize,
    runs: usize,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct TablePages {
    groups: Vec<Arc<[Page; GROUP_PAGES]>>,
}

impl TablePages {
    /// Every page's number is below this.
    pub fn limit(&self) -> usize {
        self.groups.len() * GROUP_PAGES
    }

    #[inline]
    fn page(&self, page: usize) -> &Page {
        &self.groups[page / GROUP_PAGES][page % GROUP_PAGES]
    }

    fn page_mut(&mut self, page: usize) -> &mut Page {
        &mut Arc::make_mut(&mut self.groups[page / GROUP_PAGES])[page % GROUP_PAGES]
    }

    #[inline]
    pub fn get(&self, run: RunNumber) -> Table<'_> {
        let page = self.page(run.page());
        let (tenant, rest) = page.row(run.row()).split_first_chunk().expect("a row has its head");
        let (name, rest) = rest.split_first_chunk().expect("a row has its head");
        let (keys, dead) = rest.split_at(page.blocks * KEY_BYTES);
        Table {
            tenant: TenantNumber(u16::from_le_bytes(*tenant)),
            name: KeyDigest(*name),
            keys: keys.as_chunks().0,
            dead,
        }
    }

    pub fn prefetch(&self, runs: impl Iterator<Item = RunNumber> + Clone) {
        runs.clone().for_each(|run| prefetch(self.page(run.page())));
        runs.for_each(|run| self.page(run.page()).row(run.row()).iter().step_by(64).for_each(prefetch));
    }

    pub fn runs_in(&self, page: usize) -> impl Iterator<Item = RunNumber> {
        self.page(page).live_rows().map(move |row| RunNumber::new(page, row))
    }

    /// The blocks of the page's runs, dead or live, and one more for each run.
    pub fn keys_in(&self, page: usize) -> usize {
        self.page(page).len() * (self.page(page).blocks + 1)
    }

    /// Lets go of each group once it is written.
    pub fn write(self, out: &mut impl Write) -> io::Result<()> {
        let mut bytes = Vec::new();
        for group in self.groups {
            for page in group.iter().filter(|page| page.len() > 0) {
                (page.blocks as u16, page.len() as u16).serialize(&mut bytes)?;
                page.live_rows().for_each(|row| bytes.extend_from_slice(page.row(row)));
            }
            out.write_all(&bytes)?;
            bytes.clear();
        }
        0u16.serialize(out)
    }
}

/// Pages that have been read back.
#[derive(Default)]
pub(crate) struct StoredTables(Vec<Page>);

/// Some stored pages, as they were read.
#[derive(Default)]
struct Batch {
    /// The length of each one's runs, and where its rows lie in `bytes`.
    pages: Vec<(usize, Range<usize>)>,
    bytes: Vec<u8>,
    is_last: bool,
}

impl Batch {
    fn read(&mut self, input: &mut impl Read, most_pages: usize) -> io::Result<()> {
        self.pages.clear();
        while self.pages.len() < most_pages {
            let blocks @ 1.. = u16::deserialize_reader(input)?.into() else { break };
            let rows = usize::from(u16::deserialize_reader(input)?);
            if !(2..=MAX_RUN_BLOCKS).contains(&blocks) || !(1..=rows_per_page(blocks)).contains(&rows) {
                return Err(io::Error::new(
                    io::ErrorKind::InvalidData,
                    "the snapshot holds an impossible page of runs",
                ));
            }
            let start = self.pages.last().map_or(0, |(_, rows)| rows.end);
            let rows = start..start + rows * row_bytes(blocks);
            self.bytes.resize(self.bytes.len().max(rows.end), 0);
            input.read_exact(&mut self.bytes[rows.clone()])?;
            self.pages.push((blocks, rows));
        }
        self.is_last = self.pages.len() < most_pages;
        Ok(())
    }

    fn decode(&self, run_all: RunAll) -> impl Iterator<Item = Page> + use<> {
        let decode = |&(blocks, ref rows): &(usize, Range<usize>)| {
            let mut page = Page::new(blocks);
            Arc::make_mut(&mut page.bytes)[..rows.len()].copy_from_slice(&self.bytes[rows.clone()]);
            (0..rows.len() / row_bytes(blocks)).for_each(|row| page.flip(row));
            page
        };
        map_all(run_all, shares(&self.pages), |share| Vec::from_iter(share.iter().map(decode))).into_iter().flatten()
    }
}

impl StoredTables {
    /// The first touch of a page's memory costs more than reading it, so other threads do that meanwhile.
    pub fn read(input: &mut (impl Read + Send), run_all: RunAll) -> io::Result<Self> {
        let (mut pages, mut batch, mut next) = (Vec::new(), Batch::default(), Batch::default());
        while !batch.is_last {
            let (read, decoded) = join(run_all, || next.read(input, PAGES_AT_ONCE), || batch.decode(run_all));
            read?;
            pages.extend(decoded);
            (batch, next) = (next, batch);
        }
        pages.extend(batch.decode(run_all));
        Ok(Self(pages))
    }
}

/// For increments, which each have a thread already.
impl BorshDeserialize for StoredTables {
    fn deserialize_reader<R: Read>(input: &mut R) -> io::Result<Self> {
        let (mut pages, mut batch) = (Vec::new(), Batch::default());
        while !batch.is_last {
            batch.read(input, 1)?;
            pages.extend(batch.decode(run_in_turn));
        }
        Ok(Self(pages))
    }
}

#[derive(Debug, Default)]
pub(crate) struct Tables {
    pub pages: TablePages,
    /// By the length of their runs.
    classes: BTreeMap<usize, Class>,
    unused: Vec<usize>,
}

impl Tables {
    pub fn insert(&mut self, tenant: TenantNumber, name: KeyDigest, keys: &[KeyDigest]) -> RunNumber {
        self.insert_row(tenant, name, keys.iter().map(|key| &key.0), &[0; MAX_RUN_BLOCKS / 8])
    }

    /// Of another's table, with its dead blocks.
    pub fn insert_copy(&mut self, table: Table) -> RunNumber {
        self.insert_row(table.tenant, table.name, table.keys.iter(), table.dead)
    }

    fn insert_row<'a>(
        &mut self,
        tenant: TenantNumber,
        name: KeyDigest,
        keys: impl ExactSizeIterator<Item = &'a [u8; KEY_BYTES]>,
        dead: &[u8],
    ) -> RunNumber {
        let run = self.vacancy(keys.len());
        self.classes.entry(keys.len()).or_default().runs += 1;
        let page = self.pages.page_mut(run.page());
        page.flip(run.row());
        let (head, cells) = page.row_mut(run.row()).split_at_mut(HEAD_BYTES);
        head[..HEAD_BYTES - KEY_BYTES].copy_from_slice(&tenant.0.to_le_bytes());
        head[HEAD_BYTES - KEY_BYTES..].copy_from_slice(&name.0);
        let (cells, bits) = cells.split_at_mut(keys.len() * KEY_BYTES);
        bits.copy_from_slice(&dead[..bits.len()]);
        iter::zip(cells.as_chunks_mut().0, keys).for_each(|(cell, key)| *cell = *key);
        run
    }

    fn vacancy(&mut self, blocks: usize) -> RunNumber {
        let class = self.classes.entry(blocks).or_default();
        let rows = class.pages * rows_per_page(blocks);
        let may_copy = (rows - class.runs) * MOST_VACANT_PART > rows;
        let mut vacancy = |number| {
            let page = self.pages.page_mut(number);
            Some(RunNumber::new(number, page.vacancy().filter(|_| may_copy || Arc::strong_count(&page.bytes) == 1)?))
        };
        if let Some(run) = class.filling.and_then(&mut vacancy) {
            return run;
        }
        let found = class.with_room.first().copied().and_then(vacancy);
        let run = found.unwrap_or_else(|| RunNumber::new(self.add_page(Page::new(blocks)), 0));
        let class = self.classes.entry(blocks).or_default();
        class.with_room.remove(&run.page());
        class.with_room.extend(class.filling.replace(run.page()).filter(|&it| self.pages.page(it).vacancy().is_some()));
        run
    }

    fn add_page(&mut self, page: Page) -> usize {
        if self.unused.is_empty() {
            let first = self.pages.limit();
            assert!(first + GROUP_PAGES < u32::MAX as usize / PAGE_ROWS, "the record limit keeps runs within 32 bits");
            self.pages.groups.push(Arc::new(std::array::from_fn(|_| Page::default())));
            self.unused.extend((first..first + GROUP_PAGES).rev());
        }
        let (number, class) =
            (self.unused.pop().expect("some are unused"), self.classes.entry(page.blocks).or_default());
        class.pages += 1;
        class.runs += page.len();
        class.with_room.extend(page.vacancy().map(|_| number));
        *self.pages.page_mut(number) = page;
        number
    }

    /// Gives the pages' numbers.
    pub fn add_stored(&mut self, stored: StoredTables) -> Vec<usize> {
        stored.0.into_iter().map(|page| self.add_page(page)).collect()
    }

    pub fn mark_dead(&mut self, run: RunNumber, position: usize) {
        let page = self.pages.page_mut(run.page());
        let bits = HEAD_BYTES + page.blocks * KEY_BYTES;
        page.row_mut(run.row())[bits + position / 8] |= 1 << (position % 8);
    }

    pub fn remove(&mut self, run: RunNumber) {
        let page = self.pages.page_mut(run.page());
        let class = self.classes.get_mut(&page.blocks).expect("its page is in use");
        if page.vacancy().is_none() && class.filling != Some(run.page()) {
            class.with_room.insert(run.page());
        }
        page.flip(run.row());
        class.runs -= 1;
        if page.len() == 0 {
            *page = Page::default();
            class.pages -= 1;
            class.with_room.remove(&run.page());
            class.filling.take_if(|page| *page == run.page());
            self.unused.push(run.page());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    fn contents(pages: &TablePages) -> BTreeMap<KeyDigest, Vec<KeyDigest>> {
        let tables = (0..pages.limit()).flat_map(|page| pages.runs_in(page)).map(|run| pages.get(run));
        tables.map(|table| (table.name, table.live_keys().collect())).collect()
    }

    #[test]
    fn pages_are_read_back_whether_or_not_they_fill_their_last_batch() {
        for pages in [0, PAGES_AT_ONCE, PAGES_AT_ONCE + 1] {
            let (mut tables, mut read, mut bytes) = (Tables::default(), Tables::default(), Vec::new());
            for name in (0..(pages * rows_per_page(250)) as u128).map(|run| run << 8) {
                tables.insert(TenantNumber(0), name.into(), &Vec::from_iter((1..=250).map(|at| (name | at).into())));
            }
            tables.pages.clone().write(&mut bytes).unwrap();
            read.add_stored(StoredTables::read(&mut &bytes[..], run_in_turn).unwrap());
            assert!(contents(&read.pages) == contents(&tables.pages));
            assert!(StoredTables::read(&mut &bytes[..bytes.len() - 1], run_in_turn).is_err());
        }
    }

    #[test]
    fn churn_under_clones_reuses_rows_and_gives_back_the_pages_of_a_length_that_has_gone() {
        const HELD: u128 = 20_000;
        let (mut tables, mut held, mut clones) = (Tables::default(), VecDeque::new(), VecDeque::new());
        for number in 0..10 * HELD {
            let blocks = if number < 4 * HELD { 40 } else { 24 };
            let keys = Vec::from_iter((1..=blocks).map(|at| (number << 8 | at).into()));
            held.push_back(tables.insert(TenantNumber(0), (number << 8).into(), &keys));
            tables.mark_dead(held[held.len() / 2], 3);
            if number >= HELD {
                tables.remove(held.remove((number * 7919 % (HELD / 4)) as usize).unwrap());
            }
            if number % (HELD / 4) == 7 {
                clones.push_back((tables.pages.clone(), contents(&tables.pages)));
                if clones.len() > 2 {
                    let (clone, then) = clones.pop_front().unwrap();
                    assert!(contents(&clone) == then);
                }
            }
        }
        let bytes: usize = (0..tables.pages.limit()).map(|page| tables.pages.page(page).bytes.len()).sum();
        assert!(bytes < HELD as usize * row_bytes(24) * 12 / 10, "{bytes}");
    }
}
