//! An array that grows a page at a time. A vector of 60 million entries would stall the master while it copied itself.

use std::ops::{Index, IndexMut};

#[derive(Debug)]
pub(crate) struct Paged<T>(Vec<Vec<T>>);

impl<T> Default for Paged<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> Paged<T> {
    /// Just under 256 KiB: mimalloc rounds an exact fit up to its next size, which wastes a fifth.
    const PAGE: usize = ((256 << 10) - 1) / size_of::<T>();

    pub fn len(&self) -> usize {
        self.0.last().map_or(0, |last| (self.0.len() - 1) * Self::PAGE + last.len())
    }

    pub fn get(&self, index: usize) -> Option<&T> {
        self.0.get(index / Self::PAGE)?.get(index % Self::PAGE)
    }

    pub fn push(&mut self, item: T) {
        if self.len() == self.0.len() * Self::PAGE {
            self.0.push(Vec::with_capacity(Self::PAGE));
        }
        self.0.last_mut().expect("there is a page with room").push(item);
    }
}

impl<T> Index<usize> for Paged<T> {
    type Output = T;

    fn index(&self, index: usize) -> &T {
        &self.0[index / Self::PAGE][index % Self::PAGE]
    }
}

impl<T> IndexMut<usize> for Paged<T> {
    fn index_mut(&mut self, index: usize) -> &mut T {
        &mut self.0[index / Self::PAGE][index % Self::PAGE]
    }
}
