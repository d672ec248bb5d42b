//! Records packed into pages that belong to one namespace each.
//!
//! Pages are shared and copied on write, so a snapshot, a rebuild or a scan reads a frozen view on another thread
//! while the log goes on being applied. Evictions fall on every page within seconds, so they must not be what copies
//! one: which rows are live is kept beside a page, and only an insert writes to it. Inserts fill one page's vacancies
//! before they go on to the next, so each copy serves many.

use std::{hint::black_box, iter, sync::Arc};

use kvkeep_protocol::{Extent, limits::BLOCK_BYTES, prefetch, prefetch_whole};

use crate::{NamespaceNumber, Record, Slot};

/// 28 KiB a page: cheap to copy on write, and 60 million records freeze in 120,000 pointer copies.
const PAGE_SLOTS: usize = 512;
/// The last slot is never used, so that the rows and their reference count fit the allocator's size of 28 KiB.
const PAGE_RECORDS: usize = PAGE_SLOTS - 1;
/// A namespace takes a new page rather than hunt for vacancies, while it has fewer than this many a page.
const VACANCIES_PER_PAGE: usize = 16;
/// With more than this many a page, and a whole page besides, it gives one back. The gap keeps churn from moving records.
const SPARSE_VACANCIES_PER_PAGE: usize = 24;

impl Slot {
    fn page(self) -> usize {
        self.0 as usize / PAGE_SLOTS
    }

    fn row(self) -> usize {
        self.0 as usize % PAGE_SLOTS
    }
}

/// An extent in blocks.
#[derive(Clone, Copy, Debug)]
struct Blocks(u32, u32);

impl Blocks {
    fn of(extent: &Extent) -> Self {
        Self((extent.offset / BLOCK_BYTES) as u32, (extent.length / BLOCK_BYTES) as u32)
    }

    fn extent(&self) -> Extent {
        Extent { offset: u64::from(self.0) * BLOCK_BYTES, length: u64::from(self.1) * BLOCK_BYTES }
    }
}

/// A bit for each row of a page.
#[derive(Clone, Copy, Debug, Default)]
#[repr(align(64))]
struct Live([u64; PAGE_SLOTS / 64]);

impl Live {
    fn has(&self, row: usize) -> bool {
        self.0[row / 64] >> (row % 64) & 1 == 1
    }

    fn flip(&mut self, row: usize) {
        self.0[row / 64] ^= 1 << (row % 64);
    }

    fn count(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    fn first_vacant(&self) -> Option<usize> {
        let word = self.0.iter().position(|&word| word != u64::MAX)?;
        Some(word * 64 + self.0[word].trailing_ones() as usize).filter(|&row| row < PAGE_RECORDS)
    }

    fn vacant(mut self) -> impl Iterator<Item = usize> {
        iter::from_fn(move || self.first_vacant().inspect(|&row| self.flip(row)))
    }
}

/// Half a cache line, from which a record is one step away.
#[derive(Clone, Debug)]
#[repr(align(32))]
pub(crate) struct Page {
    namespace: NamespaceNumber,
    rows: Arc<[Record]>,
    spill: Option<Arc<Vec<Blocks>>>,
}

impl Page {
    fn empty(namespace: NamespaceNumber) -> Self {
        Self { namespace, rows: Arc::default(), spill: None }
    }

    /// The extents of one of this page's live records, in the order of the body.
    #[inline]
    pub fn extents(&self, record: &Record) -> impl Iterator<Item = Extent> {
        let only = Extent { offset: u64::from(record.at) * BLOCK_BYTES, length: record.footprint() };
        let spilled = self.spill.as_ref().filter(|_| record.extent_count > 1).map(|spill| &spill[record.spilled()]);
        (0..usize::from(record.extent_count)).map(move |at| spilled.map_or(only, |spilled| spilled[at].extent()))
    }

    fn put(&mut self, live: &Live, row: usize, mut record: Record, extents: &[Extent]) {
        record.extent_count = extents.len() as u8;
        if let [only] = extents {
            record.at = Blocks::of(only).0;
        } else {
            let has_room = |spill: &mut Vec<Blocks>| spill.len() + extents.len() <= spill.capacity();
            if !self.spill.as_mut().and_then(Arc::get_mut).is_some_and(has_room) {
                self.repack(live, extents.len());
            }
            let spill = Arc::make_mut(self.spill.get_or_insert_default());
            record.at = spill.len() as u32;
            spill.extend(extents.iter().map(Blocks::of));
        }
        if row >= self.rows.len() {
            // Three steps, so that a disk with few records stays small. What a vacant row holds is never read.
            let room = [PAGE_RECORDS / 64, PAGE_RECORDS / 8].into_iter().find(|&room| row < room);
            let vacant = iter::repeat_n(record, room.unwrap_or(PAGE_RECORDS) - self.rows.len());
            self.rows = self.rows.iter().copied().chain(vacant).collect();
        }
        Arc::make_mut(&mut self.rows)[row] = record;
    }

    /// Drops the spilled extents of records that have gone, and leaves a quarter to spare.
    fn repack(&mut self, live: &Live, extra: usize) {
        let rows = Arc::make_mut(&mut self.rows).iter_mut().enumerate();
        let rows = rows.filter(|(row, record)| live.has(*row) && record.extent_count > 1);
        let records: Vec<_> = rows.map(|(_, record)| record).collect();
        let needed = records.iter().map(|record| record.spilled().len()).sum::<usize>() + extra;
        let (spill, mut packed) = (self.spill.take().unwrap_or_default(), Vec::with_capacity(needed + needed / 4 + 32));
        for record in records {
            let at = packed.len() as u32;
            packed.extend_from_slice(&spill[record.spilled()]);
            record.at = at;
        }
        self.spill = Some(Arc::new(packed));
    }
}

/// One page at one moment.
#[derive(Clone, Debug)]
pub(crate) struct FrozenPage {
    page: Page,
    first: Slot,
    live: Live,
}

impl FrozenPage {
    pub fn extents(&self, record: &Record) -> impl Iterator<Item = Extent> {
        self.page.extents(record)
    }

    pub fn records(&self) -> impl Iterator<Item = (Slot, &Record)> {
        (self.first.0..).map(Slot).zip(&*self.page.rows).filter(|(slot, _)| self.live.has(slot.row()))
    }
}

/// The pages of one namespace.
#[derive(Debug, Default)]
pub(crate) struct Shelf {
    pages: Vec<usize>,
    /// Which of them is being filled.
    filling: usize,
    vacancies: usize,
}

impl Shelf {
    pub fn warm(&self) {
        self.pages.get(self.filling).into_iter().for_each(prefetch);
    }

    /// The page that is being filled, and the next.
    fn upcoming(&self) -> impl Iterator<Item = usize> {
        self.pages.iter().skip(self.filling).take(2).copied()
    }

    pub fn is_sparse(&self) -> bool {
        self.vacancies > PAGE_RECORDS + self.pages.len() * SPARSE_VACANCIES_PER_PAGE
    }
}

#[derive(Debug, Default)]
pub(crate) struct Pages {
    pages: Vec<Page>,
    live: Vec<Live>,
    unowned: Vec<usize>,
}

impl Pages {
    pub fn slot_limit(&self) -> u32 {
        (self.pages.len() * PAGE_SLOTS) as u32
    }

    #[inline]
    pub fn warm_page(&self, slot: Slot) {
        prefetch(self.page(slot));
    }

    pub fn warm_removal(&self, slot: Slot) {
        self.warm_page(slot);
        prefetch(&self.live[slot.page()]);
    }

    /// The step before [`Self::warm_vacancies`].
    pub fn warm_filling(&self, shelf: &Shelf) {
        shelf.upcoming().for_each(|page| self.warm_removal(Slot((page * PAGE_SLOTS) as u32)));
    }

    /// Asks for the rows that this many inserts will write.
    pub fn warm_vacancies(&self, shelf: &Shelf, mut count: usize) {
        for page in shelf.upcoming() {
            let rows = &self.pages[page].rows;
            let taken =
                self.live[page].vacant().take(count).filter_map(|row| rows.get(row)).map(prefetch_whole).count();
            if taken > 0 {
                // The reference count lies just before them.
                prefetch(&**rows);
            }
            count -= taken;
        }
    }

    #[inline]
    pub fn page(&self, slot: Slot) -> &Page {
        &self.pages[slot.page()]
    }

    #[inline]
    pub fn record(&self, slot: Slot) -> &Record {
        &self.page(slot).rows[slot.row()]
    }

    #[inline]
    pub fn namespace(&self, slot: Slot) -> NamespaceNumber {
        self.page(slot).namespace
    }

    pub fn insert(
        &mut self,
        shelf: &mut Shelf,
        namespace: NamespaceNumber,
        record: Record,
        extents: &[Extent],
    ) -> Slot {
        let (page, row) = self.vacancy(shelf, namespace);
        self.pages[page].put(&self.live[page], row, record, extents);
        self.live[page].flip(row);
        shelf.vacancies -= 1;
        Slot((page * PAGE_SLOTS + row) as u32)
    }

    fn vacancy(&mut self, shelf: &mut Shelf, namespace: NamespaceNumber) -> (usize, usize) {
        loop {
            if let Some(&page) = shelf.pages.get(shelf.filling)
                && let Some(row) = self.live[page].first_vacant()
            {
                return (page, row);
            }
            if shelf.vacancies > shelf.pages.len() * VACANCIES_PER_PAGE {
                shelf.filling = (shelf.filling + 1) % shelf.pages.len();
            } else {
                // It goes in here, so that the round of the others carries on where it left off.
                shelf.filling = shelf.pages.len().min(shelf.filling + 1);
                shelf.pages.insert(shelf.filling, self.new_page(namespace));
                shelf.vacancies += PAGE_RECORDS;
            }
        }
    }

    fn new_page(&mut self, namespace: NamespaceNumber) -> usize {
        let page = Page::empty(namespace);
        if let Some(number) = self.unowned.pop() {
            self.pages[number] = page;
            return number;
        }
        assert!(self.pages.len() < u32::MAX as usize / PAGE_SLOTS, "the record limit keeps slots within 32 bits");
        self.pages.push(page);
        self.live.push(Live::default());
        self.pages.len() - 1
    }

    pub fn remove(&mut self, shelf: &mut Shelf, slot: Slot) {
        self.live[slot.page()].flip(slot.row());
        shelf.vacancies += 1;
    }

    /// Takes back the pages of a namespace that has no records left.
    pub fn reclaim(&mut self, shelf: Shelf) {
        shelf.pages.into_iter().for_each(|page| self.disown(page));
    }

    /// Takes a page off a sparse shelf. Insert its records again, which needs no new page, and then give it back.
    pub fn take_sparsest(&mut self, shelf: &mut Shelf) -> Option<FrozenPage> {
        if !shelf.is_sparse() {
            return None;
        }
        let at = (0..shelf.pages.len()).min_by_key(|&at| self.live[shelf.pages[at]].count())?;
        let page = shelf.pages.remove(at);
        shelf.filling -= usize::from(at < shelf.filling);
        shelf.vacancies -= PAGE_RECORDS - self.live[page].count();
        Some(self.frozen(page))
    }

    pub fn give_back(&mut self, page: &FrozenPage) {
        self.disown(page.first.page());
    }

    fn disown(&mut self, page: usize) {
        self.pages[page] = Page::empty(self.pages[page].namespace);
        self.live[page] = Live::default();
        self.unowned.push(page);
    }

    fn frozen(&self, page: usize) -> FrozenPage {
        FrozenPage { page: self.pages[page].clone(), first: Slot((page * PAGE_SLOTS) as u32), live: self.live[page] }
    }

    pub fn freeze(&self, shelf: &Shelf) -> Vec<FrozenPage> {
        // Each count is a cache miss, and raising one holds up all that follows. Plain reads overlap.
        let read = |page: usize| Arc::strong_count(&self.pages[page].rows) as u64 ^ self.live[page].0[0];
        black_box(shelf.pages.iter().fold(0, |sum, &page| sum ^ read(page)));
        shelf.pages.iter().map(|&page| self.frozen(page)).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use kvkeep_protocol::{ExtentGeneration, Identity};

    use super::*;
    use crate::{TenantNumber, Terms};

    type Contents = BTreeMap<Slot, (u64, Vec<Extent>)>;

    fn contents(frozen: &[FrozenPage]) -> Contents {
        let of_page = |frozen: &FrozenPage| {
            let row = |(slot, record): (Slot, &Record)| (slot, (record.generation.0, frozen.extents(record).collect()));
            frozen.records().map(row).collect::<Vec<_>>()
        };
        frozen.iter().flat_map(of_page).collect()
    }

    #[test]
    fn churn_reuses_rows_and_leaves_a_frozen_view_as_it_was() {
        const HELD: u64 = 5000;
        let (mut pages, mut shelf, mut model) = (Pages::default(), Shelf::default(), Contents::new());
        let mut views = Vec::new();
        for number in 0..10 * HELD {
            let extents: Vec<_> = (0..1 + number % 3)
                .map(|at| Extent { offset: (number + at) * BLOCK_BYTES, length: BLOCK_BYTES })
                .collect();
            let identity = Identity { key: 0.into(), object: 0.into(), size: extents.len() as u64 * BLOCK_BYTES - 8 };
            let terms = Terms { expires_unix_s: 0, copies: 1, pinned: false };
            let record = Record::new(TenantNumber(0), identity, ExtentGeneration(number), terms);
            let slot = pages.insert(&mut shelf, NamespaceNumber(0), record, &extents);
            assert!(model.insert(slot, (number, extents)).is_none());
            if number >= HELD {
                let from = Slot((number * 7919 % HELD) as u32);
                let victim = *model.range(from..).next().map_or(&slot, |(victim, _)| victim);
                model.remove(&victim);
                pages.remove(&mut shelf, victim);
            }
            if number % HELD == 7 {
                views.push((pages.freeze(&shelf), model.clone()));
            }
        }
        assert!(views.iter().all(|(frozen, then)| contents(frozen) == *then));
        assert!(u64::from(pages.slot_limit()) < HELD * 12 / 10);
    }
}
