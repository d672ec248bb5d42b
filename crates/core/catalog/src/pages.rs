//! Records packed into pages that belong to one namespace each.
//!
//! A snapshot, a rebuild or a scan reads a frozen view on another thread while the log goes on being applied. Which rows
//! are live is kept beside a page, so a removal does not touch it, and an insert takes a row that no view reads. Inserts
//! fill one page's vacancies before they go on to the next.

use std::sync::Arc;

use kvkeep_protocol::{Extent, ExtentGeneration, limits::BLOCK_BYTES, prefetch, prefetch_whole};
use smallvec::SmallVec;

use crate::{
    Catalog, Frozen, NamespaceNumber, Paged, Record, Slot,
    command::total_length,
    freezing::FrozenSoFar,
    parents::Parent,
    rows::{FrozenRows, PAGE_RECORDS, PAGE_SLOTS, RowSet, Rows},
};

/// A namespace takes a new page rather than hunt for vacancies, while it has fewer than this many a page.
const VACANCIES_PER_PAGE: usize = 16;
/// With more than this many a page, and a whole page besides, it gives one back. The gap keeps churn from moving records.
const SPARSE_VACANCIES_PER_PAGE: usize = 24;
/// It also takes a new page after finding this many whose vacancies are all in a view.
const VIEWED_PAGES_TRIED: usize = 4;
/// With this many a page it copies such a page instead, or views that never end would have it grow for ever.
const MOST_VACANCIES_PER_PAGE: usize = 40;

impl Slot {
    pub(crate) fn page(self) -> usize {
        self.0 as usize / PAGE_SLOTS
    }

    pub(crate) fn row(self) -> usize {
        self.0 as usize % PAGE_SLOTS
    }
}

/// An extent in blocks of disk: its first in 40 bits, and its length in 24.
#[derive(Clone, Copy, Debug)]
struct PackedExtent(u64);

impl PackedExtent {
    const LENGTH_BITS: u32 = 24;

    fn of(extent: &Extent) -> Self {
        Self(((extent.offset / BLOCK_BYTES) << Self::LENGTH_BITS) | (extent.length / BLOCK_BYTES))
    }

    fn extent(&self) -> Extent {
        let (first, length) = (self.0 >> Self::LENGTH_BITS, self.0 % (1 << Self::LENGTH_BITS));
        Extent { offset: first * BLOCK_BYTES, length: length * BLOCK_BYTES }
    }
}

/// The extents of a page's records that have several.
type Spill = Option<Arc<Vec<PackedExtent>>>;

/// The extents of a live record, in the order of the body. `spill` is looked at only if they are several.
#[inline]
fn extents<'a>(record: &Record, spill: impl FnOnce() -> &'a Spill) -> impl Iterator<Item = Extent> + Clone {
    let only = Extent { offset: record.at() * BLOCK_BYTES, length: record.footprint() };
    let spilled = (record.extent_count > 1).then(spill).and_then(|spill| Some(&spill.as_ref()?[record.spilled()]));
    (0..usize::from(record.extent_count)).map(move |at| spilled.map_or(only, |spilled| spilled[at].extent()))
}

/// Half a cache line, from which a record is one step away.
#[derive(Debug)]
#[repr(align(32))]
struct Page {
    namespace: NamespaceNumber,
    rows: Rows,
}

/// One page at one moment.
#[derive(Clone, Debug)]
pub(crate) struct FrozenPage {
    rows: FrozenRows,
    spill: Spill,
    first: Slot,
}

impl FrozenPage {
    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn extents(&self, record: &Record) -> impl Iterator<Item = Extent> + Clone {
        extents(record, || &self.spill)
    }

    pub fn records(&self) -> impl Iterator<Item = (Slot, &Record)> + Clone {
        self.rows.iter().map(|(row, record)| (Slot(self.first.0 + row as u32), record))
    }
}

/// Gathers a snapshot's records into pages, on any thread.
#[derive(Default)]
pub(crate) struct PageFiller {
    records: Vec<Record>,
    spill: Vec<PackedExtent>,
    filled: Vec<FilledPage>,
}

pub(crate) struct FilledPage {
    rows: Rows,
    records: usize,
    spill: Spill,
    newest: ExtentGeneration,
}

impl PageFiller {
    /// Gives the record as it is stored.
    #[inline]
    pub fn push(&mut self, mut record: Record, extents: &[Extent]) -> Record {
        record.extent_count = extents.len() as u8;
        record.set_footprint(total_length(extents));
        if let [only] = extents {
            record.set_at(only.offset / BLOCK_BYTES);
        } else {
            record.set_at(self.spill.len() as u64);
            self.spill.extend(extents.iter().map(PackedExtent::of));
        }
        self.records.push(record);
        if self.records.len() == PAGE_RECORDS {
            self.end_page();
        }
        record
    }

    fn end_page(&mut self) {
        let spill = (!self.spill.is_empty()).then(|| Arc::new(self.spill.clone()));
        let newest = self.records.iter().map(|record| record.generation).max().unwrap_or_default();
        self.filled.push(FilledPage { rows: Rows::of(&self.records), records: self.records.len(), spill, newest });
        self.records.clear();
        self.spill.clear();
    }

    pub fn finish(mut self) -> Vec<FilledPage> {
        if !self.records.is_empty() {
            self.end_page();
        }
        self.filled
    }
}

/// The pages of one namespace.
#[derive(Debug, Default)]
pub(crate) struct PageList {
    pages: Vec<usize>,
    /// Which of them is being filled.
    filling: usize,
    vacancies: usize,
}

impl PageList {
    pub fn is_sparse(&self) -> bool {
        self.has_page_to_spare(SPARSE_VACANCIES_PER_PAGE)
    }

    fn has_page_to_spare(&self, vacancies_per_page: usize) -> bool {
        self.vacancies > PAGE_RECORDS + self.pages.len() * vacancies_per_page
    }
}

#[derive(Debug, Default)]
pub(crate) struct Pages {
    pages: Paged<Page>,
    live: Paged<RowSet>,
    spills: Vec<Spill>,
    /// No record of the page has a higher generation.
    newest: Vec<ExtentGeneration>,
    unowned: Vec<usize>,
    /// While an image is being taken.
    pub for_image: Option<FrozenSoFar>,
}

impl Pages {
    pub fn len(&self) -> usize {
        self.pages.len()
    }

    pub fn slot_limit(&self) -> u32 {
        (self.pages.len() * PAGE_SLOTS) as u32
    }

    #[inline]
    pub fn prefetch_page(&self, slot: Slot) {
        prefetch(&self.pages[slot.page()]);
    }

    /// Reads ahead for removing the record.
    #[inline]
    pub fn prefetch_removal(&self, slot: Slot) {
        prefetch_whole(&self.live[slot.page()]);
    }

    /// Reads ahead for [`Self::extents`]. Those of a record that has several are three cache misses away.
    pub fn prefetch_extents(&self, slots: &[Slot]) {
        let spilled = slots.iter().filter(|&&slot| self.record(slot).extent_count > 1);
        let mut spills = SmallVec::<[_; 32]>::new();
        spilled.for_each(|&slot| spills.push((&self.spills[slot.page()], self.record(slot).spilled().start)));
        spills.iter().for_each(|&(spill, _)| prefetch(spill));
        let lists = spills.iter().filter_map(|&(spill, at)| Some((spill.as_deref()?, at)));
        lists.clone().for_each(|(list, _)| prefetch(list));
        lists.filter_map(|(list, at)| list.get(at)).for_each(prefetch);
    }

    /// Reads ahead for an insert into each list.
    pub fn prefetch_inserts<'a>(&self, lists: impl Iterator<Item = &'a PageList> + Clone) {
        let filling = lists.filter_map(|list| list.pages.get(list.filling));
        filling.clone().for_each(prefetch);
        for &page in filling.clone() {
            prefetch(&self.pages[page]);
            prefetch(&self.newest[page]);
            prefetch_whole(&self.live[page]);
        }
        filling.for_each(|&page| self.pages[page].rows.prefetch_vacancy(&self.live[page]));
    }

    #[inline]
    pub fn is_occupied(&self, slot: Slot) -> bool {
        self.live.get(slot.page()).is_some_and(|live| live.has(slot.row()))
    }

    #[inline]
    pub fn record(&self, slot: Slot) -> &Record {
        self.pages[slot.page()].rows.get(slot.row())
    }

    #[inline]
    pub fn extents(&self, slot: Slot) -> impl Iterator<Item = Extent> {
        extents(self.record(slot), move || &self.spills[slot.page()])
    }

    #[inline]
    pub fn namespace(&self, slot: Slot) -> NamespaceNumber {
        self.pages[slot.page()].namespace
    }

    pub fn insert(
        &mut self,
        list: &mut PageList,
        namespace: NamespaceNumber,
        mut record: Record,
        extents: &[Extent],
    ) -> Slot {
        let (page, row) = self.vacancy(list, namespace);
        self.before_change(page);
        record.extent_count = extents.len() as u8;
        record.set_footprint(total_length(extents));
        record.set_at(if let [only] = extents { only.offset / BLOCK_BYTES } else { self.spill(page, extents) });
        self.pages[page].rows.set(row, record);
        self.live[page].flip(row);
        self.newest[page] = self.newest[page].max(record.generation);
        list.vacancies -= 1;
        Slot((page * PAGE_SLOTS + row) as u32)
    }

    /// Returns where they begin.
    fn spill(&mut self, page: usize, extents: &[Extent]) -> u64 {
        let spill = Arc::make_mut(self.spills[page].get_or_insert_default());
        let (rows, live) = (&mut self.pages[page].rows, &self.live[page]);
        if spill.len() + extents.len() > spill.capacity() {
            // Drops the extents of records that have gone. That rewrites the others, so it waits for any view to end.
            if !rows.is_viewed() {
                let mut packed = Vec::with_capacity(spill.len());
                for row in (0..PAGE_RECORDS).filter(|&row| live.has(row)) {
                    let mut record = *rows.get(row);
                    if record.extent_count > 1 {
                        let at = packed.len() as u64;
                        packed.extend_from_slice(&spill[record.spilled()]);
                        record.set_at(at);
                        rows.set(row, record);
                    }
                }
                *spill = packed;
            }
            let room = spill.len() + spill.len() / 4 + extents.len() + 32;
            spill.shrink_to(room);
            spill.reserve_exact(room - spill.len());
        }
        spill.extend(extents.iter().map(PackedExtent::of));
        (spill.len() - extents.len()) as u64
    }

    fn vacancy(&mut self, list: &mut PageList, namespace: NamespaceNumber) -> (usize, usize) {
        let mut viewed = 0;
        loop {
            if let Some(&page) = list.pages.get(list.filling) {
                if let Some(row) = self.pages[page].rows.first_writable(&self.live[page]) {
                    return (page, row);
                }
                let vacancies = PAGE_RECORDS - self.live[page].count();
                if vacancies > 0 && list.vacancies > list.pages.len() * MOST_VACANCIES_PER_PAGE {
                    self.pages[page].rows.unshare();
                    continue;
                }
                viewed += usize::from(vacancies > 0);
            }
            if list.vacancies > list.pages.len() * VACANCIES_PER_PAGE && viewed < VIEWED_PAGES_TRIED {
                list.filling = (list.filling + 1) % list.pages.len();
            } else {
                // It goes in here, so that the round of the others carries on where it left off.
                list.filling = list.pages.len().min(list.filling + 1);
                list.pages.insert(list.filling, self.new_page(Page { namespace, rows: Rows::default() }));
                list.vacancies += PAGE_RECORDS;
            }
        }
    }

    fn new_page(&mut self, page: Page) -> usize {
        if let Some(number) = self.unowned.pop() {
            self.pages[number] = page;
            return number;
        }
        assert!(self.pages.len() < u32::MAX as usize / PAGE_SLOTS, "the record limit keeps slots within 32 bits");
        self.pages.push(page);
        self.live.push(RowSet::default());
        self.spills.push(None);
        self.newest.push(ExtentGeneration(0));
        self.pages.len() - 1
    }

    /// Adds a page of a snapshot, and gives its number.
    pub fn add(&mut self, list: &mut PageList, namespace: NamespaceNumber, filled: FilledPage) -> usize {
        let page = self.new_page(Page { namespace, rows: filled.rows });
        self.live[page] = RowSet::first(filled.records);
        (self.spills[page], self.newest[page]) = (filled.spill, filled.newest);
        list.filling = list.pages.len();
        list.pages.push(page);
        list.vacancies += PAGE_RECORDS - filled.records;
        page
    }

    pub fn remove(&mut self, list: &mut PageList, slot: Slot) {
        self.before_change(slot.page());
        self.live[slot.page()].flip(slot.row());
        list.vacancies += 1;
    }

    pub fn flag(&mut self, slot: Slot, flagged: fn(Record) -> Record) {
        let record = flagged(*self.record(slot));
        if !record.has_flags_of(self.record(slot)) {
            self.overwrite(slot, record);
        }
    }

    pub fn set_parent(&mut self, slot: Slot, parent: Parent) {
        self.overwrite(slot, self.record(slot).after(parent));
    }

    pub fn overwrite(&mut self, slot: Slot, record: Record) {
        self.before_change(slot.page());
        let rows = &mut self.pages[slot.page()].rows;
        if rows.is_viewed() {
            rows.unshare();
        }
        rows.set(slot.row(), record);
    }

    /// Takes back the pages of a namespace that has no records left.
    pub fn reclaim(&mut self, list: PageList) {
        list.pages.into_iter().for_each(|page| self.disown(page));
    }

    /// Takes a page off a sparse list. Insert its records again, which needs no new page, and then give it back.
    pub fn take_sparsest(&mut self, list: &mut PageList) -> Option<FrozenPage> {
        // A view may hold the vacancies, and only copying its pages frees them. A snapshot lets go of the last page last.
        let is_viewed = || list.pages.iter().rev().any(|&page| self.pages[page].rows.is_viewed());
        if !list.is_sparse() || !list.has_page_to_spare(MOST_VACANCIES_PER_PAGE) && is_viewed() {
            return None;
        }
        let at = (0..list.pages.len()).min_by_key(|&at| self.live[list.pages[at]].count())?;
        let page = list.pages.remove(at);
        list.filling -= usize::from(at < list.filling);
        list.vacancies -= PAGE_RECORDS - self.live[page].count();
        Some(self.frozen(page))
    }

    pub fn give_back(&mut self, page: &FrozenPage) {
        self.disown(page.first.page());
    }

    fn disown(&mut self, page: usize) {
        self.before_change(page);
        (self.pages[page].rows, self.live[page], self.spills[page], self.newest[page]) = Default::default();
        self.unowned.push(page);
    }

    fn frozen(&self, page: usize) -> FrozenPage {
        let (rows, spill) = (self.pages[page].rows.freeze(self.live[page]), self.spills[page].clone());
        FrozenPage { rows, spill, first: Slot((page * PAGE_SLOTS) as u32) }
    }

    /// The list's records from this generation up. It reads only the pages that may have any.
    pub fn slots_from(&self, list: &PageList, first: ExtentGeneration) -> impl Iterator<Item = Slot> {
        let pages = list.pages.iter().filter(move |&&page| self.newest[page] >= first);
        let slots = pages.flat_map(|&page| (0..PAGE_RECORDS).map(move |row| Slot((page * PAGE_SLOTS + row) as u32)));
        slots.filter(move |&slot| self.is_occupied(slot) && self.record(slot).generation >= first)
    }

    pub fn freeze(&self, list: &PageList) -> Vec<FrozenPage> {
        self.prefetch_freeze(list);
        list.pages.iter().map(|&page| self.frozen(page)).collect()
    }

    /// Gives the image whichever of the list's pages it lacks, and returns how many the list has.
    pub fn freeze_for_image(&mut self, list: &PageList) -> usize {
        self.prefetch_freeze(list);
        list.pages.iter().for_each(|&page| self.before_change(page));
        list.pages.len()
    }

    /// Gives the page as it is to an image that still lacks it.
    #[inline]
    fn before_change(&mut self, page: usize) {
        let is_owed = self.for_image.as_mut().is_some_and(|image| image.take_owed(page));
        // An empty page adds nothing, and may have gone to another namespace since the image began.
        if is_owed && self.live[page].count() > 0 {
            let frozen = self.frozen(page);
            self.for_image.as_mut().expect("it was just asked").add(self.pages[page].namespace, frozen);
        }
    }

    /// Raising a count holds up all that follows, so its cache miss would overlap with no other.
    fn prefetch_freeze(&self, list: &PageList) {
        list.pages.iter().for_each(|&page| prefetch_whole(&self.live[page]));
        list.pages.iter().for_each(|&page| self.pages[page].rows.prefetch());
    }
}

impl Catalog {
    /// A disk's records from this generation up. Those of its latest writes are found without a walk over all.
    pub fn slots_from(&self, number: NamespaceNumber, first: ExtentGeneration) -> impl Iterator<Item = Slot> {
        self.pages.slots_from(&self.namespace(number).list, first)
    }
}

impl Frozen {
    /// Its records, in enough parts to keep a few threads busy if they are many.
    pub fn shares(&self) -> impl Iterator<Item = impl Iterator<Item = &Record>> {
        let shares = self.pages.chunks((self.pages.len() / 32).max(512));
        shares.map(|pages| pages.iter().flat_map(|page| page.records()).map(|(_, record)| record))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, VecDeque};

    use kvkeep_protocol::Shape;

    use super::*;
    use crate::{StorageOptions, TenantNumber};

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
        let (mut pages, mut list, mut model) = (Pages::default(), PageList::default(), Contents::new());
        let mut views = VecDeque::new();
        for number in 0..10 * HELD {
            let extents: Vec<_> = (0..1 + number % 3)
                .map(|at| Extent { offset: ((number << 20) + at) * BLOCK_BYTES, length: BLOCK_BYTES })
                .collect();
            let shape = Shape::lone(extents.len() as u64 * BLOCK_BYTES - 8);
            let terms = StorageOptions { expires_unix_s: 0, renews_for_s: 0, copies: 1, pinned: false };
            let record = Record::new(TenantNumber(0), Default::default(), shape, ExtentGeneration(number), terms);
            let slot = pages.insert(&mut list, NamespaceNumber(0), record, &extents);
            assert!(model.insert(slot, (number, extents)).is_none());
            if number >= HELD {
                let from = Slot((number * 7919 % HELD) as u32);
                let victim = *model.range(from..).next().map_or(&slot, |(victim, _)| victim);
                model.remove(&victim);
                pages.remove(&mut list, victim);
            }
            // Two views at a time, each for as long as a twentieth of the records take to change.
            if number % (HELD / 40) == 7 {
                views.push_back((pages.freeze(&list), model.clone()));
                if views.len() > 2 {
                    let (frozen, then) = views.pop_front().unwrap();
                    assert!(contents(&frozen) == then);
                }
            }
        }
        assert!(u64::from(pages.slot_limit()) < HELD * 12 / 10);
    }
}
