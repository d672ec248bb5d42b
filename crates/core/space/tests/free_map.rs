//! The allocator against a naive model: one flag for each block.

use kvkeep_protocol::{Extent, limits::BLOCK_BYTES};
use kvkeep_space::FreeMap;
use proptest::{collection::vec, prelude::*, sample::Index};

const FIRST: u64 = 3;
const BLOCKS: u64 = 120;

fn blocks(start: u64, length: u64) -> Extent {
    Extent { offset: start * BLOCK_BYTES, length: length * BLOCK_BYTES }
}

fn empty() -> FreeMap {
    FreeMap::excluding(blocks(FIRST, BLOCKS), []).unwrap()
}

/// The lengths of the free runs, longest first.
fn holes(held: &[Extent]) -> Vec<u64> {
    let used: Vec<_> =
        (FIRST..FIRST + BLOCKS).map(|block| held.iter().any(|extent| extent.overlaps(blocks(block, 1)))).collect();
    let mut holes: Vec<_> = used.split(|&used| used).map(|run| run.len() as u64).filter(|&run| run > 0).collect();
    holes.sort_by(|a, b| b.cmp(a));
    holes
}

proptest! {
    #[test]
    fn churn_matches_the_model(steps in vec((0..25 * BLOCK_BYTES, 0..5usize, any::<Option<Index>>()), 1..150)) {
        let mut map = empty();
        let mut held: Vec<Extent> = Vec::new();
        for (bytes, max_extents, release) in steps {
            if let Some(index) = release.filter(|_| !held.is_empty()) {
                map.release(held.swap_remove(index.index(held.len())));
            }
            let (holes, wanted) = (holes(&held), bytes.div_ceil(BLOCK_BYTES));
            prop_assert_eq!(map.free_bytes(), holes.iter().sum::<u64>() * BLOCK_BYTES);
            let fewest = (1..=max_extents).find(|&count| bytes > 0 && holes.iter().take(count).sum::<u64>() >= wanted);
            prop_assert_eq!(map.can_take(bytes, max_extents), fewest.is_some());
            let taken = map.take(bytes, max_extents);
            prop_assert_eq!(taken.as_ref().map(|taken| taken.len()), fewest);
            if let Some(taken) = taken {
                prop_assert_eq!(taken.iter().map(|extent| extent.length).sum::<u64>(), wanted * BLOCK_BYTES);
                held.extend(taken);
            }
            // This fails if any two extents overlap, and shows that a rebuild loses nothing.
            let rebuilt = FreeMap::excluding(blocks(FIRST, BLOCKS), held.iter().copied().zip(0..));
            prop_assert_eq!(rebuilt.as_ref(), Ok(&map));
        }
    }

    #[test]
    fn taking_within_a_range_takes_just_its_holes(used in vec(any::<bool>(), BLOCKS as usize), start in 0..BLOCKS, length in 1..BLOCKS) {
        let mut held = Vec::from_iter((FIRST..).zip(used).filter(|&(_, used)| used).map(|(block, _)| blocks(block, 1)));
        let build = |held: &[Extent]| FreeMap::excluding(blocks(FIRST, BLOCKS), held.iter().copied().zip(0..)).unwrap();
        let (mut map, range) = (build(&held), blocks(FIRST + start, length.min(BLOCKS - start)));
        let taken = map.take_within(range);
        prop_assert!(taken.iter().all(|extent| extent.fits(range)) && map.free_bytes_within(range) == 0);
        held.extend(taken);
        prop_assert_eq!(&map, &build(&held));
        let rest = map.free_bytes();
        prop_assert_eq!(map.take(rest, 64).map_or(0, |extents| extents.len()), holes(&held).len());
    }

    #[test]
    fn a_conflict_names_exactly_the_records_involved(ranges in vec((0..BLOCKS + 9, 1..25u64, 0..8u32), 0..10)) {
        let bounds = blocks(FIRST, BLOCKS);
        let records: Vec<_> = ranges.iter().map(|&(start, length, tag)| (blocks(start, length), tag)).collect();
        let is_bad = |extent: Extent| {
            !extent.fits(bounds) || records.iter().filter(|(other, _)| other.overlaps(extent)).count() > 1
        };
        let bad: Vec<_> = (0..8).filter(|&tag| records.iter().any(|record| record.1 == tag && is_bad(record.0))).collect();
        let named = FreeMap::excluding(bounds, records.clone()).err().map(|conflict| conflict.tags);
        prop_assert_eq!(named, Some(bad.clone()).filter(|bad| !bad.is_empty()));
        prop_assert!(FreeMap::excluding(bounds, records.into_iter().filter(|(_, tag)| !bad.contains(tag))).is_ok());
    }
}

#[test]
fn nonsense_extents_are_conflicts() {
    for (offset, length) in [(u64::MAX, u64::MAX), (FIRST * BLOCK_BYTES + 1, BLOCK_BYTES), (FIRST * BLOCK_BYTES, 0)] {
        let conflict = FreeMap::excluding(blocks(FIRST, BLOCKS), [(Extent { offset, length }, 7)]).unwrap_err();
        assert_eq!(conflict.tags, [7]);
    }
}

#[test]
#[should_panic(expected = "twice")]
fn releasing_a_range_that_is_partly_free_stops_the_process() {
    let mut map = empty();
    map.take(4 * BLOCK_BYTES, 1).unwrap();
    map.release(blocks(FIRST + 3, 2));
}
