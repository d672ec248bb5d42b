//! The ranges that a namespace's records cover, merged where they touch. Every master keeps this, to refuse an entry
//! that overlaps. It can't allocate, but a new primary builds its free maps from it.
//!
//! Invariant: every block in it belongs to a record. So if it holds as many bytes as the records do, it is exactly their
//! ranges, and none of them overlap.

use std::{mem, sync::Arc};

use kvkeep_protocol::{Extent, limits::BLOCK_BYTES};

use crate::runs::{Run, Runs};

/// Every extent given to it must be whole blocks of some valid disk.
#[derive(Clone, Debug, Default)]
pub struct Occupied {
    /// Empty while `shared` has the runs.
    own: Runs,
    shared: Option<Arc<Runs>>,
    blocks: u64,
}

impl Occupied {
    pub fn of(extents: impl Iterator<Item = Extent>) -> Self {
        let mut runs: Vec<_> = extents.map(Run::of).filter(|run| run.start < run.end).collect();
        runs.sort_unstable_by_key(|run| run.start);
        runs.dedup_by(|next, run| {
            let touches = next.start <= run.end;
            if touches {
                run.end = run.end.max(next.end);
            }
            touches
        });
        Self { own: Runs::of_sorted(&runs), shared: None, blocks: runs.iter().map(|run| run.length()).sum() }
    }

    /// Makes clones free until the next change, which copies the runs if a clone is still alive.
    ///
    /// They are not always shared, because every change would then pay for an atomic instruction and a cache miss.
    pub fn share(&mut self) {
        self.shared.get_or_insert_with(|| Arc::new(mem::take(&mut self.own)));
    }

    #[inline]
    fn runs(&self) -> &Runs {
        self.shared.as_deref().unwrap_or(&self.own)
    }

    #[inline]
    fn runs_mut(&mut self) -> &mut Runs {
        if self.shared.is_some() {
            self.own = self.shared.take().map(Arc::unwrap_or_clone).unwrap_or_default();
        }
        &mut self.own
    }

    pub fn bytes(&self) -> u64 {
        self.blocks * BLOCK_BYTES
    }

    pub fn lies_within(&self, bounds: Extent) -> bool {
        let outermost = [self.runs().iter_from(0).next(), self.runs().last_before(u64::MAX)];
        outermost.into_iter().flatten().all(|run| run.extent().fits(bounds))
    }

    /// In order of offset.
    pub fn extents(&self) -> impl Iterator<Item = Extent> + Clone + use<> {
        self.runs().to_vec().into_iter().map(Run::extent)
    }

    /// Reads ahead for any call on these ranges, so that their cache misses overlap. The extents may be nonsense.
    pub fn prefetch<'a>(ranges: impl Iterator<Item = (&'a Self, Extent)>) {
        Runs::prefetch(ranges.map(|(occupied, extent)| (occupied.runs(), extent)));
    }

    #[inline]
    pub fn overlaps(&self, extent: Extent) -> bool {
        let range = Run::of(extent);
        self.runs().last_before(range.end).is_some_and(|run| run.end > range.start)
    }

    /// # Panics
    /// If the extent overlaps anything.
    pub fn add(&mut self, extent: Extent) {
        assert!(extent.length == 0 || self.runs_mut().add(Run::of(extent)).is_some(), "{extent:?} is occupied");
        self.blocks += Run::of(extent).length();
    }

    /// Part of the extent may be vacant already, when corrupt records that overlap are dropped one by one.
    pub fn subtract(&mut self, extent: Extent) {
        self.blocks -= self.runs_mut().subtract(Run::of(extent));
    }

    /// Percent in use of each of `slices` equal parts of `bounds`, judged by the first runs of each so that a
    /// fragmented disk costs no more to draw.
    pub fn picture(&self, bounds: Extent, slices: u64) -> Vec<u8> {
        const SAMPLE_RUNS: usize = 4;
        let Run { start: first, end } = Run::of(bounds);
        let edge = |slice: u64| first + (end - first) * slice / slices;
        let percent = |from: u64, mut to: u64| {
            let mut used = self.runs().last_before(from).map_or(0, |run| run.end.min(to).saturating_sub(from));
            for (seen, Run { start, end }) in self.runs().iter_from(from).enumerate() {
                if seen == SAMPLE_RUNS || start >= to {
                    to = start.min(to);
                    break;
                }
                used += end.min(to) - start;
            }
            (used * 100).div_ceil((to - from).max(1)) as u8
        };
        (0..slices).map(|slice| percent(edge(slice), edge(slice + 1))).collect()
    }
}

#[cfg(test)]
mod tests {
    use kvkeep_protocol::limits::BLOCK_BYTES;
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
                if offset % 4 == 0 {
                    occupied.share();
                }
                let (clone, extents_then) = (occupied.clone(), Vec::from_iter(occupied.extents()));
                if !add {
                    occupied.subtract(extent);
                    bits.fill(false);
                } else if !bits.contains(&true) {
                    occupied.add(extent);
                    bits.fill(true);
                }
                prop_assert!(clone.extents().eq(extents_then));
                prop_assert_eq!(occupied.bytes() / BLOCK_BYTES, bitmap.iter().filter(|&&used| used).count() as u64);
            }
            let expected = bitmap.map(|used| u8::from(used) * 100);
            prop_assert_eq!(occupied.picture(Extent { offset: 0, length: 64 * BLOCK_BYTES }, 64), expected);
        }
    }
}
