//! One node's worth of an ordered map: sorted keys, and their values in other cache lines.
//!
//! Invariant: the keys past the last entry are all `Key::MAX`, so a search reads a fixed number and never branches.

use std::mem;

pub const WIDTH: usize = 32;

pub trait Key: Copy + Ord {
    const MAX: Self;
}

impl Key for u64 {
    const MAX: Self = Self::MAX;
}

impl Key for u128 {
    const MAX: Self = Self::MAX;
}

/// Its count of entries is kept by its parent, so that it fills whole cache lines.
#[derive(Clone, Debug)]
#[repr(C, align(64))]
pub struct Page<K, V> {
    pub keys: [K; WIDTH],
    pub values: [V; WIDTH],
}

impl<K: Key, V: Default> Page<K, V> {
    pub fn empty() -> Box<Self> {
        Box::new(Self { keys: [K::MAX; WIDTH], values: std::array::from_fn(|_| V::default()) })
    }

    /// How many of the `len` entries are not above `key`. A page at rest is never full, so the last key is padding.
    #[inline(always)]
    pub fn rank(&self, len: u8, key: K) -> usize {
        let fours: usize = (1..WIDTH / 4).map(|four| usize::from(self.keys[4 * four - 1] <= key)).sum();
        let rest: usize = (0..3).map(|at| usize::from(self.keys[4 * fours + at] <= key)).sum();
        (4 * fours + rest).min(len.into())
    }
}

/// A page that is being changed.
pub struct Entries<'a, K, V> {
    pub len: &'a mut u8,
    pub page: &'a mut Page<K, V>,
}

impl<K: Key, V: Copy> Entries<'_, K, V> {
    #[inline]
    pub fn insert(&mut self, at: usize, key: K, value: V) {
        self.page.keys.copy_within(at..WIDTH - 1, at + 1);
        self.page.values.copy_within(at..WIDTH - 1, at + 1);
        (self.page.keys[at], self.page.values[at]) = (key, value);
        *self.len += 1;
    }

    #[inline]
    pub fn remove(&mut self, at: usize) {
        self.page.keys.copy_within(at + 1.., at);
        self.page.values.copy_within(at + 1.., at);
        *self.len -= 1;
    }
}

impl<K: Key, V: Default> Entries<'_, K, V> {
    /// A slower insert, for values that can't be copied.
    pub fn adopt(&mut self, at: usize, key: K, value: V) {
        let last = usize::from(*self.len);
        (self.page.keys[last], self.page.values[last]) = (key, value);
        self.page.keys[at..=last].rotate_right(1);
        self.page.values[at..=last].rotate_right(1);
        *self.len += 1;
    }

    /// A slower remove, for values that can't be copied.
    pub fn disown(&mut self, at: usize) -> V {
        *self.len -= 1;
        let last = usize::from(*self.len);
        self.page.keys[at..=last].rotate_left(1);
        self.page.values[at..=last].rotate_left(1);
        self.page.keys[last] = K::MAX;
        mem::take(&mut self.page.values[last])
    }

    /// Moves the entries from `from` on to the end of `other`.
    pub fn move_tail(&mut self, from: usize, other: Entries<K, V>) {
        let (ours, count) = (from..usize::from(*self.len), *self.len - from as u8);
        let theirs = usize::from(*other.len)..usize::from(*other.len + count);
        self.page.keys[ours.clone()].swap_with_slice(&mut other.page.keys[theirs.clone()]);
        self.page.values[ours].swap_with_slice(&mut other.page.values[theirs]);
        *self.len -= count;
        *other.len += count;
    }
}
