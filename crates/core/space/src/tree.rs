//! An ordered map whose searches can be run ahead in lockstep, and whose entries are edited where they lie.
//!
//! A fleet's holes run to millions, and each put and eviction visits some at random. So what counts is the cache lines
//! that a search reads, and that a batch of searches waits for them together. This is a B+ tree laid out for that.
//!
//! Invariant: all leaves are equally deep, no page is empty or full, and an inner page's keys are exactly the first key
//! under each child. So the leaf that a search reaches holds the last entry not above its key, if there is one.

use std::{iter, mem};

use kvkeep_protocol::{prefetch, prefetch_whole};
use smallvec::SmallVec;

use crate::page::{Entries, Key, Page, WIDTH};

/// Neighbours merge if they hold no more together. The gap to `WIDTH` keeps a merge from being undone at once.
const MERGED_MOST: u8 = 26;
const BUILT_WIDTH: usize = 26;

/// A tree, or any node of one, with its page's count of entries.
#[derive(Clone, Debug, Default)]
pub enum Tree<K, V> {
    #[default]
    Empty,
    Leaf(u8, Box<Page<K, V>>),
    Inner(u8, Box<Page<K, Self>>),
}

impl<K: Key, V: Copy + Default> Tree<K, V> {
    /// The keys must ascend.
    pub fn of_sorted(entries: impl Iterator<Item = (K, V)>) -> Self {
        let mut level = paged(entries, Self::Leaf);
        while level.len() > 1 {
            level = paged(level.into_iter().map(|node| (node.first_key(), node)), Self::Inner);
        }
        level.pop().unwrap_or_default()
    }

    fn len(&self) -> u8 {
        match *self {
            Self::Empty => 0,
            Self::Leaf(len, _) | Self::Inner(len, _) => len,
        }
    }

    /// `Key::MAX` if there is none.
    #[inline]
    pub fn first_key(&self) -> K {
        match self {
            Self::Empty => K::MAX,
            Self::Leaf(_, page) => page.keys[0],
            Self::Inner(_, page) => page.keys[0],
        }
    }

    /// The last entry not above `key`.
    #[inline]
    pub fn last_up_to(&self, key: K) -> Option<(K, V)> {
        let mut node = self;
        while let Self::Inner(len, page) = node {
            node = &page.values[page.rank(*len, key).saturating_sub(1)];
        }
        let Self::Leaf(len, page) = node else { return None };
        page.rank(*len, key).checked_sub(1).map(|at| (page.keys[at], page.values[at]))
    }

    /// Loads what a search of each tree for its key will read. All go down a level at a time, so that their misses overlap.
    pub fn prefetch<'a>(searches: impl Iterator<Item = (&'a Self, K)>)
    where
        Self: 'a,
    {
        let mut searches: SmallVec<[_; 128]> = searches.inspect(|(tree, _)| prefetch(*tree)).collect();
        while !searches.is_empty() {
            for (node, _) in &searches {
                match node {
                    Self::Empty => {}
                    Self::Leaf(_, page) => prefetch_whole(&**page),
                    Self::Inner(_, page) => prefetch_whole(&page.keys),
                }
            }
            searches.retain(|(node, key)| {
                let Self::Inner(len, page) = node else { return false };
                *node = &page.values[page.rank(*len, *key).saturating_sub(1)];
                prefetch(*node);
                true
            });
        }
    }

    pub fn first_above(&self, key: K) -> Option<(K, V)> {
        match self {
            Self::Empty => None,
            Self::Leaf(len, page) => {
                let at = page.rank(*len, key);
                (at < usize::from(*len)).then(|| (page.keys[at], page.values[at]))
            }
            Self::Inner(len, page) => {
                let children = &page.values[page.rank(*len, key).saturating_sub(1)..usize::from(*len)];
                children.iter().find_map(|child| child.first_above(key))
            }
        }
    }

    /// The entries from `key` on, at a search for each.
    pub fn iter_from(&self, key: K) -> impl Iterator<Item = (K, V)> {
        let first = self.last_up_to(key).filter(|entry| entry.0 == key).or_else(|| self.first_above(key));
        iter::successors(first, |entry| self.first_above(entry.0))
    }

    /// Every entry in order, far faster than [`Self::iter_from`].
    pub fn for_each(&self, visit: &mut impl FnMut(K, V)) {
        match self {
            Self::Empty => {}
            Self::Leaf(len, page) => (0..usize::from(*len)).for_each(|at| visit(page.keys[at], page.values[at])),
            Self::Inner(len, page) => {
                let children = &page.values[..usize::from(*len)];
                for child in children {
                    if let Self::Leaf(_, leaf) = child {
                        prefetch_whole(&**leaf);
                    }
                }
                children.iter().for_each(|child| child.for_each(visit));
            }
        }
    }

    /// Hands `change` the leaf for `key`, and how many of its entries are not above that. It may add or remove one entry,
    /// and may alter keys so long as all stay in order.
    #[inline]
    pub fn edit<R>(&mut self, key: K, change: impl FnOnce(Entries<K, V>, usize) -> R) -> R {
        let mut node = &mut *self;
        while let Self::Inner(len, page) = node {
            node = &mut page.values[page.rank(*len, key).saturating_sub(1)];
        }
        if let Self::Empty = node {
            node.plant();
        }
        let Self::Leaf(len, page) = node else { unreachable!("a search ends at a leaf") };
        let (old_len, old_first, rank) = (*len, page.keys[0], page.rank(*len, key));
        let result = change(Entries { len, page }, rank);
        if page.keys[0] != old_first || usize::from(*len) == WIDTH || *len < old_len.min(MERGED_MOST / 2) {
            self.repair(key);
            self.fit_root();
        }
        result
    }

    #[cold]
    fn plant(&mut self) {
        *self = Self::Leaf(0, Page::empty());
    }

    /// Restores the invariant above the leaf for `key`, which has just changed.
    fn repair(&mut self, key: K) {
        if let Self::Inner(len, page) = self {
            let at = page.rank(*len, key).saturating_sub(1);
            let child = &mut page.values[at];
            child.repair(key);
            page.keys[at] = child.first_key();
            if !(MERGED_MOST / 2..WIDTH as u8).contains(&child.len()) {
                Self::fit_child(Entries { len, page }, at);
            }
        }
    }

    fn fit_root(&mut self) {
        if usize::from(self.len()) == WIDTH {
            let mut page = Page::empty();
            (page.keys[0], page.values[0]) = (self.first_key(), mem::take(self));
            let mut len = 1;
            Self::fit_child(Entries { len: &mut len, page: &mut page }, 0);
            *self = Self::Inner(len, page);
        }
        while let Self::Inner(1, page) = self {
            *self = mem::take(&mut page.values[0]);
        }
        if self.len() == 0 {
            *self = Self::Empty;
        }
    }

    /// Splits a child that is full, and drops or merges one that is sparse.
    #[inline(never)]
    fn fit_child(mut parent: Entries<K, Self>, at: usize) {
        let children = &mut parent.page.values[..usize::from(*parent.len)];
        let len = children[at].len();
        let has_room = |other: usize| children.get(other).is_some_and(|other| other.len() + len <= MERGED_MOST);
        if usize::from(len) == WIDTH {
            let mut upper = match children[at] {
                Self::Inner(..) => Self::Inner(0, Page::empty()),
                _ => Self::Leaf(0, Page::empty()),
            };
            children[at].move_tail(WIDTH / 2, &mut upper);
            parent.adopt(at + 1, upper.first_key(), upper);
        } else if len == 0 {
            parent.disown(at);
        } else if let Some(other) = [at.wrapping_sub(1), at + 1].into_iter().find(|&other| has_room(other)) {
            parent.disown(at.max(other)).move_tail(0, &mut parent.page.values[at.min(other)]);
        }
    }

    fn move_tail(&mut self, from: usize, other: &mut Self) {
        match (self, other) {
            (Self::Leaf(len, page), Self::Leaf(other_len, other)) => {
                Entries { len, page }.move_tail(from, Entries { len: other_len, page: other });
            }
            (Self::Inner(len, page), Self::Inner(other_len, other)) => {
                Entries { len, page }.move_tail(from, Entries { len: other_len, page: other });
            }
            _ => unreachable!("all leaves are equally deep"),
        }
    }
}

fn paged<K: Key, V: Default, N>(entries: impl Iterator<Item = (K, V)>, node: fn(u8, Box<Page<K, V>>) -> N) -> Vec<N> {
    let mut entries = entries.peekable();
    let next = || {
        entries.peek()?;
        let (mut len, mut page) = (0, Page::empty());
        for entry in entries.by_ref().take(BUILT_WIDTH) {
            (page.keys[len], page.values[len]) = entry;
            len += 1;
        }
        Some(node(len as u8, page))
    };
    iter::from_fn(next).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng, rngs::SmallRng};

    use super::*;

    /// Checks the invariant, and gives the depth.
    fn depth(tree: &Tree<u64, u64>) -> usize {
        let (len, keys, below) = match tree {
            Tree::Empty => return 0,
            Tree::Leaf(len, page) => (usize::from(*len), page.keys, 0),
            Tree::Inner(len, page) => {
                let (children, below) = (&page.values[..usize::from(*len)], depth(&page.values[0]));
                assert!(children.iter().zip(page.keys).all(|(child, key)| child.first_key() == key));
                assert!(children[1..].iter().all(|child| depth(child) == below));
                (children.len(), page.keys, below)
            }
        };
        assert!((1..WIDTH).contains(&len) && keys.is_sorted() && keys[len] == u64::MAX);
        below + 1
    }

    #[test]
    fn agrees_with_a_btree_as_it_grows_and_empties() {
        const KEYS: u64 = 60_000;
        for built in [0, 1, 27, 26 * 26 + 1, 20_000] {
            let rng = &mut SmallRng::seed_from_u64(built);
            let mut model: BTreeMap<_, _> = (0..built).map(|key| (3 * key, key)).collect();
            let mut tree = Tree::of_sorted(model.clone().into_iter());
            let mut deepest = 0;
            for step in 0.. {
                let mut key = rng.random_range(0..KEYS);
                if step > KEYS {
                    let Some((&held, _)) = model.range(key..).next().or(model.first_key_value()) else { break };
                    key = held;
                }
                if model.remove(&key).is_some() {
                    tree.edit(key, |mut leaf, rank| leaf.remove(rank - 1));
                } else {
                    model.insert(key, step);
                    tree.edit(key, |mut leaf, rank| leaf.insert(rank, key, step));
                }
                let key = [key, rng.random_range(0..KEYS), u64::MAX][step as usize % 3];
                let copied = |(&key, &value)| (key, value);
                assert_eq!(tree.last_up_to(key), model.range(..=key).next_back().map(copied));
                assert!(tree.iter_from(key).take(2).eq(model.range(key..).take(2).map(copied)));
                if step % 1000 == 0 {
                    deepest = deepest.max(depth(&tree));
                    Tree::prefetch([(&tree, key)].into_iter());
                }
            }
            assert!(deepest >= 4 && matches!(tree, Tree::Empty), "{deepest}");
        }
    }
}
