//! A page's records, which other threads read while the master goes on filling its vacancies.
//!
//! Copying a page on write would copy nearly all of them during a snapshot. So a view says which rows it reads, and the
//! owner writes only to others.
//!
//! Invariant: while any [`FrozenRows`] shares the cells, `viewed` has every row that one of them may read.

#![allow(unsafe_code)]

use std::{
    cell::UnsafeCell,
    iter,
    sync::{
        Arc, Mutex,
        atomic::{Ordering::Acquire, fence},
    },
};

use kvkeep_protocol::{prefetch, prefetch_whole};

use crate::Record;

/// 40 KiB a page, so that 60 million records freeze in 120,000 steps.
pub(crate) const PAGE_SLOTS: usize = 512;
/// The last slot is never used, so that the rows and their reference count fit a size that allocators have.
pub(crate) const PAGE_RECORDS: usize = PAGE_SLOTS - 1;

/// A bit for each row of a page.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RowSet([u64; PAGE_SLOTS / 64]);

impl RowSet {
    /// The rows before `end`.
    pub fn first(end: usize) -> Self {
        Self(std::array::from_fn(|word| !u64::MAX.unbounded_shl(end.saturating_sub(word * 64) as u32)))
    }

    pub fn has(&self, row: usize) -> bool {
        self.0[row / 64] >> (row % 64) & 1 == 1
    }

    pub fn flip(&mut self, row: usize) {
        self.0[row / 64] ^= 1 << (row % 64);
    }

    pub fn count(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    fn with(&self, other: &Self) -> Self {
        Self(std::array::from_fn(|word| self.0[word] | other.0[word]))
    }

    pub fn first_absent(&self) -> Option<usize> {
        let word = self.0.iter().position(|&word| word != u64::MAX)?;
        Some(word * 64 + self.0[word].trailing_ones() as usize).filter(|&row| row < PAGE_RECORDS)
    }
}

#[derive(Debug)]
struct Cell(UnsafeCell<Record>);

// SAFETY: a cell is written only by `Rows::set`, which has the one `Rows` to itself and checks that no view reads it.
unsafe impl Sync for Cell {}

#[derive(Debug, Default)]
pub(crate) struct Rows {
    cells: Arc<[Cell]>,
    viewed: Box<Mutex<RowSet>>,
}

impl Rows {
    pub fn of(records: &[Record]) -> Self {
        Self { cells: records.iter().map(|&record| Cell(record.into())).collect(), viewed: Box::default() }
    }

    #[inline]
    pub fn get(&self, row: usize) -> &Record {
        // SAFETY: a write needs `&mut self`.
        unsafe { &*self.cells[row].0.get() }
    }

    /// Whether a view shares the cells. If not, all that any view read happened before this.
    pub fn is_viewed(&self) -> bool {
        let shared = !self.cells.is_empty() && Arc::strong_count(&self.cells) > 1;
        fence(Acquire);
        shared
    }

    fn viewed(&mut self) -> Option<&RowSet> {
        self.is_viewed().then(|| &*self.viewed.get_mut().expect("no holder panics"))
    }

    /// The first row that is neither live nor in a view.
    pub fn first_writable(&mut self, live: &RowSet) -> Option<usize> {
        self.viewed().map_or(*live, |viewed| viewed.with(live)).first_absent()
    }

    /// Leaves the views a copy of their own, so that any row can be written.
    pub fn unshare(&mut self) {
        self.cells = (0..self.cells.len()).map(|row| Cell((*self.get(row)).into())).collect();
    }

    pub fn set(&mut self, row: usize, record: Record) {
        if row >= self.cells.len() {
            // Three steps, so that a disk with few records stays small.
            let room = [PAGE_RECORDS / 64, PAGE_RECORDS / 8].into_iter().find(|&room| row < room);
            let vacant = iter::repeat_n(record, room.unwrap_or(PAGE_RECORDS) - self.cells.len());
            let records = (0..self.cells.len()).map(|row| *self.get(row)).chain(vacant);
            self.cells = records.map(|record| Cell(record.into())).collect();
        }
        assert!(self.viewed().is_none_or(|viewed| !viewed.has(row)), "wrote to a row that a view reads");
        // SAFETY: no view reads this row, none can be made meanwhile, and `get` has lent nothing.
        unsafe { *self.cells[row].0.get() = record };
    }

    pub fn freeze(&self, live: RowSet) -> FrozenRows {
        let mut viewed = self.viewed.lock().expect("no holder panics");
        *viewed = if self.is_viewed() { viewed.with(&live) } else { live };
        FrozenRows { cells: self.cells.clone(), live }
    }

    /// Asks for the row that a write will take, unless a view reads it.
    pub fn prefetch_vacancy(&self, live: &RowSet) {
        prefetch(&*self.cells);
        live.first_absent().and_then(|row| self.cells.get(row)).into_iter().for_each(prefetch_whole);
    }

    /// Asks for what a freeze or a write looks at first. The reference count lies just before the cells.
    pub fn prefetch(&self) {
        prefetch(&*self.cells);
        prefetch_whole(&*self.viewed);
    }
}

#[derive(Clone, Debug)]
pub(crate) struct FrozenRows {
    cells: Arc<[Cell]>,
    live: RowSet,
}

impl FrozenRows {
    pub fn len(&self) -> usize {
        self.live.count()
    }

    pub fn iter(&self) -> impl Iterator<Item = (usize, &Record)> + Clone {
        let cells = self.cells.iter().enumerate().filter(|&(row, _)| self.live.has(row));
        // SAFETY: `freeze` put these rows in `viewed`, and they stay there while this shares the cells.
        cells.map(|(row, cell)| (row, unsafe { &*cell.0.get() }))
    }
}
