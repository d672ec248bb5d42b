//! The ranges that a namespace's records cover, merged where they touch. Every master keeps this, to refuse an entry
//! that overlaps. It can't allocate: the primary's free map is built from the records themselves.

use kvkeep_protocol::{Extent, limits::BLOCK_BYTES};

use crate::{Pair, PairSet};

/// Each run's first block, and the block after its last.
#[derive(Clone, Debug, Default)]
pub struct Occupied(PairSet);

/// The extent must be whole blocks of some valid disk.
fn blocks(extent: Extent) -> Pair {
    ((extent.offset / BLOCK_BYTES) as u32, (extent.end() / BLOCK_BYTES) as u32)
}

impl Occupied {
    pub fn of(extents: impl Iterator<Item = Extent>) -> Self {
        let mut runs: Vec<_> = extents.map(blocks).collect();
        runs.sort_unstable_by_key(|run| run.0);
        runs.dedup_by(|next, run| {
            let touches = next.0 <= run.1;
            if touches {
                run.1 = run.1.max(next.1);
            }
            touches
        });
        Self(runs.into_iter().collect())
    }

    pub fn warm(ranges: &[(&Self, Extent)]) {
        PairSet::warm(ranges.iter().map(|&(occupied, extent)| (&occupied.0, blocks(extent))));
    }

    fn last_before(&self, block: u32) -> Option<Pair> {
        self.0.before((block, 0)).next()
    }

    pub fn overlaps(&self, extent: Extent) -> bool {
        let (from, to) = blocks(extent);
        self.last_before(to).is_some_and(|(_, end)| end > from)
    }

    /// The extent must overlap nothing.
    pub fn add(&mut self, extent: Extent) {
        let (from, to) = blocks(extent);
        let before = self.last_before(from).filter(|&(_, end)| end == from);
        let after = self.0.from((to, 0)).next().filter(|&(start, _)| start == to);
        before.into_iter().chain(after).for_each(|run| self.0.remove(run));
        self.0.insert((before.map_or(from, |run| run.0), after.map_or(to, |run| run.1)));
    }

    /// Part of the extent may be vacant already, when corrupt records that overlap are dropped one by one.
    pub fn subtract(&mut self, extent: Extent) {
        let (from, to) = blocks(extent);
        while let Some((start, end)) = self.last_before(to).filter(|&(_, end)| end > from) {
            self.0.remove((start, end));
            for rest in [(start, from), (to, end)].into_iter().filter(|(start, end)| start < end) {
                self.0.insert(rest);
            }
            if start <= from {
                break;
            }
        }
    }

    /// Percent in use of each of `slices` equal parts of `bounds`, judged by the first runs of each so that a
    /// fragmented disk costs no more to draw.
    pub fn picture(&self, bounds: Extent, slices: u64) -> Vec<u8> {
        const SAMPLE_RUNS: usize = 4;
        let (first, end) = blocks(bounds);
        let edge = |slice: u64| first + (u64::from(end - first) * slice / slices) as u32;
        let percent = |from: u32, mut to: u32| {
            let mut used = self.last_before(from).map_or(0, |(_, end)| end.min(to).saturating_sub(from));
            for (seen, (start, end)) in self.0.from((from, 0)).enumerate() {
                if seen == SAMPLE_RUNS || start >= to {
                    to = start.min(to);
                    break;
                }
                used += end.min(to) - start;
            }
            (u64::from(used) * 100).div_ceil((to - from).max(1).into()) as u8
        };
        (0..slices).map(|slice| percent(edge(slice), edge(slice + 1))).collect()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn agrees_with_a_bitmap(steps in prop::collection::vec((0..56u64, 1..8u64, any::<bool>()), 0..200)) {
            let (mut occupied, mut bitmap) = (Occupied::default(), [false; 64]);
            for (offset, length, add) in steps {
                let extent = Extent { offset: offset * BLOCK_BYTES, length: length * BLOCK_BYTES };
                let bits = &mut bitmap[offset as usize..(offset + length) as usize];
                prop_assert_eq!(occupied.overlaps(extent), bits.contains(&true));
                if !add {
                    occupied.subtract(extent);
                    bits.fill(false);
                } else if !bits.contains(&true) {
                    occupied.add(extent);
                    bits.fill(true);
                }
            }
            let expected = bitmap.map(|used| u8::from(used) * 100);
            prop_assert_eq!(occupied.picture(Extent { offset: 0, length: 64 * BLOCK_BYTES }, 64), expected);
        }
    }
}
