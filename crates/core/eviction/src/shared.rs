//! An array of atomics that grows a page at a time, and whose clones share its pages.
//!
//! One thread writes and grows it. Others read through a clone, with no lock, and miss only the pages that were added
//! since they last called [`Shared::follow`].

use std::{ops::Index, sync::Arc};

use kvkeep_protocol::tasks::{RunAll, map_all};

pub struct Shared<T> {
    pages: Vec<Arc<[T]>>,
    len: usize,
}

impl<T> Default for Shared<T> {
    fn default() -> Self {
        Self { pages: Vec::new(), len: 0 }
    }
}

impl<T> Clone for Shared<T> {
    fn clone(&self) -> Self {
        Self { pages: self.pages.clone(), len: self.len }
    }
}

impl<T> Shared<T> {
    /// With its reference counts, a page is just under 256 KiB. mimalloc rounds an exact fit up, which wastes a fifth.
    const PAGE: usize = ((256 << 10) - 128) / size_of::<T>();

    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub fn get(&self, index: usize) -> Option<&T> {
        self.pages.get(index / Self::PAGE)?.get(index % Self::PAGE)
    }

    /// New items have their default value.
    pub fn grow_to(&mut self, len: usize)
    where
        T: Default,
    {
        self.len = self.len.max(len);
        while self.pages.len() * Self::PAGE < len {
            self.pages.push(Self::new_page());
        }
    }

    /// The same on several threads. The first touch of new memory costs more than filling it.
    pub fn grow_with(&mut self, len: usize, run_all: RunAll)
    where
        T: Default + Send + Sync,
    {
        self.len = self.len.max(len);
        self.pages.extend(map_all(run_all, self.pages.len()..len.div_ceil(Self::PAGE), |_| Self::new_page()));
    }

    fn new_page() -> Arc<[T]>
    where
        T: Default,
    {
        (0..Self::PAGE).map(|_| T::default()).collect()
    }

    /// Adds the pages that `original`, of which this is a clone, has gained.
    pub fn follow(&mut self, original: &Self) {
        self.pages.extend_from_slice(&original.pages[self.pages.len()..]);
        self.len = original.len;
    }
}

impl<T> Index<usize> for Shared<T> {
    type Output = T;

    #[inline]
    fn index(&self, index: usize) -> &T {
        &self.pages[index / Self::PAGE][index % Self::PAGE]
    }
}
