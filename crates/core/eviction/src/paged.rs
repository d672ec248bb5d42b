//! An array that grows and shrinks without a pause, however long it is.
//!
//! Invariant: no call copies or first touches more than a page, and little more than a page is spare.

use std::ops::{Index, IndexMut};

/// Spare items that are never given back, so that a short list which fills and drains does not allocate each time.
const KEPT_SPARE: usize = 512;

/// The items that fit in one of the allocator's sizes. mimalloc rounds even an exact fit up, which wastes a fifth or more.
pub const fn per_page<T>(bytes: usize) -> usize {
    (bytes - 1) / size_of::<T>()
}

pub struct Paged<T, const PAGE: usize> {
    full: Vec<Box<[T; PAGE]>>,
    /// At most a page.
    tail: Vec<T>,
}

impl<T, const PAGE: usize> Default for Paged<T, PAGE> {
    fn default() -> Self {
        Self::EMPTY
    }
}

impl<T, const PAGE: usize> Paged<T, PAGE> {
    pub const EMPTY: Self = Self { full: Vec::new(), tail: Vec::new() };

    pub fn len(&self) -> usize {
        self.full.len() * PAGE + self.tail.len()
    }

    pub fn memory_bytes(&self) -> usize {
        (self.full.len() * PAGE + self.tail.capacity()) * size_of::<T>() + size_of_val(&self.full[..])
    }

    pub fn get(&self, index: usize) -> Option<&T> {
        match self.full.get(index / PAGE) {
            Some(page) => Some(&page[index % PAGE]),
            None => self.tail.get(index - self.full.len() * PAGE),
        }
    }

    /// The item with this many after it.
    pub fn before_end(&self, after: usize) -> Option<&T> {
        self.get(self.len().checked_sub(after + 1)?)
    }

    pub fn push(&mut self, item: T) {
        if self.tail.len() == self.tail.capacity().min(PAGE) {
            self.grow();
        }
        self.tail.push(item);
    }

    pub fn pop(&mut self) -> Option<T> {
        if self.tail.is_empty() {
            let page: Box<[T]> = self.full.pop()?;
            self.tail = page.into_vec();
        } else if self.full.is_empty() && self.tail.capacity() > self.tail.len() * 3 / 2 + KEPT_SPARE {
            self.tail.shrink_to(self.tail.len() * 9 / 8);
        }
        self.tail.pop()
    }

    #[cold]
    fn grow(&mut self) {
        if self.tail.len() == PAGE {
            let page = std::mem::take(&mut self.tail).into_boxed_slice();
            self.full.push(page.try_into().ok().expect("the tail is a whole page"));
        }
        // Doubling would waste up to four bytes a record.
        self.tail.reserve_exact((self.len() / 8 + 4).min(PAGE - self.tail.len()));
    }
}

impl<T, const PAGE: usize> Index<usize> for Paged<T, PAGE> {
    type Output = T;

    fn index(&self, index: usize) -> &T {
        self.get(index).expect("the index is in range")
    }
}

impl<T, const PAGE: usize> IndexMut<usize> for Paged<T, PAGE> {
    fn index_mut(&mut self, index: usize) -> &mut T {
        let before_tail = self.full.len() * PAGE;
        match self.full.get_mut(index / PAGE) {
            Some(page) => &mut page[index % PAGE],
            None => &mut self.tail[index - before_tail],
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
        #[test]
        fn it_acts_as_a_vector(pushes in vec(proptest::bool::weighted(0.6), 0..300)) {
            let (mut paged, mut model) = (Paged::<usize, 8>::default(), Vec::new());
            for (item, push) in pushes.into_iter().enumerate() {
                if push {
                    paged.push(0);
                    paged[model.len()] = item;
                    model.push(item);
                } else {
                    prop_assert_eq!(paged.pop(), model.pop());
                }
                prop_assert_eq!((paged.len(), paged.before_end(0)), (model.len(), model.last()));
                prop_assert!((0..model.len() + 20).all(|index| paged.get(index) == model.get(index)));
            }
        }
    }
}
