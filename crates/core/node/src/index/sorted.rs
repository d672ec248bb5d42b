//! An ordered map from numbers to slots, at six bytes an entry.
//!
//! Keys that share their high bits lie in one sorted array, so the arrays can be built apart, and none is ever rebuilt.

use std::collections::BTreeMap;

use kvkeep_protocol::tasks::{RunAll, map_all};

/// The arrays are built in this many tasks, each of which then sorts within a core's cache.
const PARTS: usize = 256;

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
        let dealt = map_all(run_all, (0..slots).step_by(SLOTS_PER_TASK as usize), |first| {
            let mut dealt = vec![Vec::new(); parts];
            for slot in first..slots.min(first + SLOTS_PER_TASK) {
                key_of(slot).into_iter().for_each(|key| dealt[part_of(key)].push(slot));
            }
            dealt
        });
        let mut entries = vec![Vec::new(); parts];
        further.for_each(|(key, slot)| entries[part_of(key)].push((key, slot)));
        let arrays = map_all(run_all, entries.into_iter().enumerate(), |(part, mut entries)| {
            entries.reserve_exact(dealt.iter().map(|dealt| dealt[part].len()).sum());
            for &slot in dealt.iter().flat_map(|dealt| &dealt[part]) {
                entries.extend(key_of(slot).map(|key| (key, slot)));
            }
            entries.sort_unstable_by_key(|&(key, slot)| u128::from(key) << 32 | u128::from(slot));
            let arrays = entries.chunk_by(|one, next| one.0 >> LOW_BITS == next.0 >> LOW_BITS);
            let items = |array: &[_]| Vec::from_iter(array.iter().map(|&(key, slot)| Self::item(key, slot)));
            Vec::from_iter(arrays.map(|array| (array[0].0 >> LOW_BITS, items(array))))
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
