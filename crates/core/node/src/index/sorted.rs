//! An ordered map from numbers to slots, at six bytes an entry.
//!
//! Keys that share their high bits lie in one sorted array, so the arrays can be built apart, and none is ever rebuilt.

use std::collections::BTreeMap;

use kvkeep_protocol::tasks::{RunAll, map_all};

/// The arrays are built in this many parts, each of which is sorted within a core's cache.
const PARTS: usize = 512;
const PARTS_PER_TASK: usize = 32;

/// A key's low bits, and then the halves of its slot.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Item(u16, u16, u16);

/// `LOW_BITS` is at most 16. A key may have several slots.
#[derive(Default)]
pub(crate) struct SortedSlots<const LOW_BITS: u32> {
    /// By their keys' high bits. None is empty.
    arrays: BTreeMap<u64, Vec<Item>>,
}

impl<const LOW_BITS: u32> SortedSlots<LOW_BITS> {
    fn item(key: u64, slot: u32) -> Item {
        Item((key % (1 << LOW_BITS)) as u16, (slot >> 16) as u16, slot as u16)
    }

    fn entries(high: u64, items: &[Item]) -> impl DoubleEndedIterator<Item = (u64, u32)> {
        items
            .iter()
            .map(move |item| (high << LOW_BITS | u64::from(item.0), u32::from(item.1) << 16 | u32::from(item.2)))
    }

    /// Of each of the first `slots` that has a key, and of the `further` entries.
    pub fn build(
        run_all: RunAll,
        slots: u32,
        key_of: impl Fn(u32) -> Option<u64> + Sync,
        further: impl Iterator<Item = (u64, u32)>,
    ) -> Self {
        const SLOTS_PER_TASK: u32 = 1 << 17;
        let parts = if slots > SLOTS_PER_TASK { PARTS } else { 1 };
        let part_of = |key: u64| (key >> LOW_BITS) as usize & (parts - 1);
        // Only the slots are dealt out. With their keys, a start would need a quarter more memory than the node keeps.
        // Scratch space comes in large pieces from this thread, since an allocator keeps what many threads take in small ones.
        let mut all_dealt = vec![0; slots as usize];
        let tasks = all_dealt.chunks_mut(SLOTS_PER_TASK as usize).zip((0..).step_by(SLOTS_PER_TASK as usize));
        let dealt = map_all(run_all, tasks, |(dealt, first): (&mut [u32], u32)| {
            let keyed = (first..first + dealt.len() as u32).filter_map(|slot| Some((part_of(key_of(slot)?), slot)));
            let mut starts = vec![0; parts + 1];
            keyed.clone().for_each(|(part, _)| starts[part + 1] += 1);
            (0..parts).for_each(|part| starts[part + 1] += starts[part]);
            let mut next: Vec<usize> = starts.clone();
            for (part, slot) in keyed {
                dealt[next[part]] = slot;
                next[part] += 1;
            }
            (&*dealt, starts)
        });
        let slots_in = |part: usize| dealt.iter().map(move |(dealt, starts)| &dealt[starts[part]..starts[part + 1]]);
        let mut further_in = vec![Vec::new(); parts];
        further.for_each(|(key, slot)| further_in[part_of(key)].push((key, slot)));
        let size = |part: usize| slots_in(part).map(<[_]>::len).sum::<usize>() + further_in[part].len();
        let tasks = (0..parts).step_by(PARTS_PER_TASK).map(|first| first..parts.min(first + PARTS_PER_TASK));
        let tasks = tasks.map(|parts| (Vec::with_capacity(parts.clone().map(size).max().unwrap_or(0)), parts));
        let arrays = map_all(run_all, tasks, |(mut entries, parts)| {
            let mut built = Vec::new();
            for part in parts {
                entries.clone_from(&further_in[part]);
                slots_in(part).flatten().for_each(|&slot| entries.extend(key_of(slot).map(|key| (key, slot))));
                entries.sort_unstable_by_key(|&(key, slot)| u128::from(key) << 32 | u128::from(slot));
                let arrays = entries.chunk_by(|one, next| one.0 >> LOW_BITS == next.0 >> LOW_BITS);
                let items = |array: &[_]| Vec::from_iter(array.iter().map(|&(key, slot)| Self::item(key, slot)));
                built.extend(arrays.map(|array| (array[0].0 >> LOW_BITS, items(array))));
            }
            built
        });
        Self { arrays: arrays.into_iter().flatten().collect() }
    }

    pub fn insert(&mut self, key: u64, slot: u32) {
        let (items, item) = (self.arrays.entry(key >> LOW_BITS).or_default(), Self::item(key, slot));
        if items.len() == items.capacity() {
            items.reserve_exact(items.len() / 8 + 4);
        }
        items.insert(items.partition_point(|other| *other < item), item);
    }

    pub fn remove(&mut self, key: u64, slot: u32) {
        let items = self.arrays.get_mut(&(key >> LOW_BITS)).expect("it was inserted");
        items.remove(items.binary_search(&Self::item(key, slot)).expect("it was inserted"));
        if items.is_empty() {
            self.arrays.remove(&(key >> LOW_BITS));
        } else if items.capacity() > items.len() + items.len() / 2 + 8 {
            // An allocator may take no notice of a request to shrink.
            *items = items.to_vec();
        }
    }

    /// The entries from this key on.
    pub fn starting_from(&self, key: u64) -> impl Iterator<Item = (u64, u32)> {
        self.arrays.range(key >> LOW_BITS..).flat_map(move |(&high, items)| {
            Self::entries(high, &items[if high == key >> LOW_BITS { Self::rank(items, key) } else { 0 }..])
        })
    }

    /// The entries below this key, highest first.
    pub fn before(&self, key: u64) -> impl Iterator<Item = (u64, u32)> {
        self.arrays.range(..=key >> LOW_BITS).rev().flat_map(move |(&high, items)| {
            let below = if high == key >> LOW_BITS { Self::rank(items, key) } else { items.len() };
            Self::entries(high, &items[..below]).rev()
        })
    }

    fn rank(items: &[Item], key: u64) -> usize {
        items.partition_point(|item| item.0 < Self::item(key, 0).0)
    }

    /// The slots of all entries that overlap another, if each covers `length` keys from its own.
    pub fn overlapping(&self, run_all: RunAll, length: impl Fn(u64, u32) -> u64 + Sync) -> Vec<u32> {
        const ARRAYS_PER_TASK: usize = 64;
        let stride = ARRAYS_PER_TASK.max(self.arrays.len() / PARTS);
        let starts = self.arrays.keys().step_by(stride).map(|high| high << LOW_BITS);
        let ends = starts.clone().skip(1).map(Some).chain([None]);
        let found = map_all(run_all, starts.zip(ends), |(start, end)| {
            // How far the entries so far reach, and whose reaches furthest. Any earlier entry that the next one overlaps is
            // that one, or overlaps that one and has been found.
            let (mut found, mut furthest) = (Vec::new(), None::<(u64, u32)>);
            for (key, slot) in self.starting_from(start) {
                let is_ours = end.is_none_or(|end| key < end);
                match furthest.filter(|&(last, _)| key <= last) {
                    Some((_, other)) => found.extend([slot, other]),
                    None if !is_ours => break,
                    None => {}
                }
                if is_ours {
                    furthest = furthest.max(Some((key + (length(key, slot) - 1), slot)));
                }
            }
            found
        });
        found.concat()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use kvkeep_protocol::tasks::run_in_turn;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn agrees_with_a_tree(
            built in prop::collection::vec(prop::option::of(0..3000u64), 0..400),
            changes in prop::collection::vec((0..3000u64, any::<bool>()), 0..300),
            first_slot in prop::sample::select(&[0, 1 << 17][..]),
        ) {
            let key_of = |slot: u32| *built.get(slot.checked_sub(first_slot)? as usize)?;
            let (slots, further) = (first_slot + built.len() as u32, [(u64::MAX, 7), (0, u32::MAX)]);
            let mut map = SortedSlots::<3>::build(run_in_turn, slots, key_of, further.into_iter());
            let keyed = (first_slot..slots).filter_map(|slot| Some((key_of(slot)?, slot)));
            let mut model = BTreeSet::from_iter(keyed.chain(further));
            for ((key, removes), slot) in changes.into_iter().zip(1 << 20..) {
                if let Some(&(key, slot)) = model.range((key, 0)..).next().filter(|_| removes) {
                    model.remove(&(key, slot));
                    map.remove(key, slot);
                } else {
                    model.insert((key, slot));
                    map.insert(key, slot);
                }
                prop_assert!(map.starting_from(key).eq(model.range((key, 0)..).copied()));
                prop_assert!(map.before(key).eq(model.range(..(key, 0)).rev().copied()));
            }
            let length = |key: u64, slot: u32| if key > 3000 { 1 } else if slot % 97 == 1 { 700 } else { 1 + key % 4 };
            let covers = |one: &(u64, u32), key: u64| one.0 <= key && key - one.0 < length(one.0, one.1);
            let overlaps = |one: &&(u64, u32)| model.iter().any(|it| it != *one && (covers(one, it.0) || covers(it, one.0)));
            let expected = BTreeSet::from_iter(model.iter().filter(overlaps).map(|&(_, slot)| slot));
            prop_assert_eq!(BTreeSet::from_iter(map.overlapping(run_in_turn, length)), expected);
        }
    }
}
