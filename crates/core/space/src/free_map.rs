//! The extent allocator of one namespace.
//!
//! Invariant: the holes are exactly the blocks inside the bounds that no record and no grant holds, and no two holes
//! touch. The only constructor takes the records, so a free map that has not seen them cannot exist.

use kvkeep_protocol::{
    Extent,
    limits::{BLOCK_BYTES, MAX_DISK_BYTES, MAX_EXTENTS},
};
use smallvec::SmallVec;

use crate::{Pair, PairSet};

/// Records that cannot all be true.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{} records overlap or lie out of bounds", tags.len())]
pub struct Conflict {
    /// Every record involved, sorted, each once. Without them the rest build a map.
    pub tags: Vec<u32>,
}

/// A range in blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Run {
    length: u32,
    start: u32,
}

impl Run {
    /// The extent must fit a valid disk, whose block numbers fit 32 bits.
    fn of(extent: Extent) -> Self {
        Self { start: (extent.offset / BLOCK_BYTES) as u32, length: (extent.length / BLOCK_BYTES) as u32 }
    }

    fn start_first(self) -> Pair {
        (self.start, self.length)
    }

    fn length_first(self) -> Pair {
        (self.length, self.start)
    }

    fn end(self) -> u32 {
        self.start + self.length
    }

    fn extent(self) -> Extent {
        Extent { offset: u64::from(self.start) * BLOCK_BYTES, length: u64::from(self.length) * BLOCK_BYTES }
    }
}

/// The free ranges of one namespace.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FreeMap {
    bounds: Extent,
    by_start: PairSet,
    by_length: PairSet,
    free_blocks: u32,
}

impl FreeMap {
    /// All of `bounds` but the records' extents, which come in any order, each with a tag that names its record.
    ///
    /// # Panics
    /// If `bounds` is not the data range of a valid geometry.
    pub fn excluding(bounds: Extent, records: impl IntoIterator<Item = (Extent, u32)>) -> Result<Self, Conflict> {
        assert!(bounds.fits(Extent { offset: 0, length: MAX_DISK_BYTES }), "invalid bounds {bounds:?}");
        let mut records: Vec<_> = records.into_iter().collect();
        records.sort_unstable_by_key(|(extent, _)| extent.offset);

        let mut tags = Vec::new();
        let mut holes = Vec::new();
        // How far the extents so far reach, and whose reaches furthest. Any earlier extent that the next one overlaps
        // is that one, or overlaps that one and is already listed.
        let (mut reach, mut furthest) = (0, 0);
        let mut hole_between = |from: u64, to: u64| {
            let (from, to) = (from.max(bounds.offset), to.min(bounds.end()));
            if from < to {
                holes.push(Run::of(Extent { offset: from, length: to - from }));
            }
        };
        for (extent, tag) in records {
            if !extent.fits(bounds) {
                tags.push(tag);
            }
            if extent.length == 0 {
                continue;
            }
            if extent.offset < reach {
                tags.extend([tag, furthest]);
            }
            hole_between(reach, extent.offset);
            if extent.end() > reach {
                (reach, furthest) = (extent.end(), tag);
            }
        }
        hole_between(reach, bounds.end());
        if !tags.is_empty() {
            tags.sort_unstable();
            tags.dedup();
            return Err(Conflict { tags });
        }
        Ok(Self {
            bounds,
            by_start: holes.iter().map(|hole| hole.start_first()).collect(),
            free_blocks: holes.iter().map(|hole| hole.length).sum(),
            by_length: holes.into_iter().map(Run::length_first).collect(),
        })
    }

    pub fn capacity_bytes(&self) -> u64 {
        self.bounds.length
    }

    pub fn free_bytes(&self) -> u64 {
        u64::from(self.free_blocks) * BLOCK_BYTES
    }

    /// Whether [`take`](Self::take) would succeed.
    pub fn can_take(&self, bytes: u64, max_extents: usize) -> bool {
        let wanted = bytes.div_ceil(BLOCK_BYTES);
        let mut found = 0;
        (1..=u64::from(self.free_blocks)).contains(&wanted)
            && self.by_length.iter().rev().take(max_extents.min(MAX_EXTENTS)).any(|(length, _)| {
                found += u64::from(length);
                found >= wanted
            })
    }

    /// Takes `bytes`, rounded up to whole blocks, in as few extents as can hold them, listed in offset order.
    ///
    /// Takes nothing if that needs more than `max_extents` or [`MAX_EXTENTS`], or if `bytes` is zero.
    pub fn take(&mut self, bytes: u64, max_extents: usize) -> Option<SmallVec<[Extent; 1]>> {
        if !self.can_take(bytes, max_extents) {
            return None;
        }
        let mut wanted = bytes.div_ceil(BLOCK_BYTES) as u32;
        let mut extents = SmallVec::new();
        while wanted > 0 {
            let best_fit = self.by_length.from((wanted, 0)).next();
            let (length, start) =
                best_fit.or_else(|| self.by_length.iter().next_back()).expect("can_take counted these holes");
            let hole = Run { length, start };
            let taken = Run { start: hole.start, length: hole.length.min(wanted) };
            self.remove_hole(hole);
            if taken != hole {
                self.add_hole(Run { start: taken.end(), length: hole.length - taken.length });
            }
            wanted -= taken.length;
            extents.push(taken.extent());
        }
        extents.sort_unstable();
        Some(extents)
    }

    /// Gives back an extent of a record or a grant.
    ///
    /// # Panics
    /// If any of it is free already or out of bounds: going on could give one range to two objects.
    pub fn release(&mut self, extent: Extent) {
        assert!(extent.fits(self.bounds), "released {extent:?}, outside {:?}", self.bounds);
        let mut freed = Run::of(extent);
        let end = freed.end();
        let mut nearest = self.by_start.before((end, u32::MAX)).map(|(start, length)| Run { start, length }).peekable();
        let after = nearest.next_if(|hole| hole.start == end);
        let before = nearest.next();
        drop(nearest);
        assert!(before.is_none_or(|hole| hole.end() <= freed.start), "released {extent:?} twice");
        for hole in before.filter(|hole| hole.end() == freed.start).into_iter().chain(after) {
            self.remove_hole(hole);
            freed = Run { start: freed.start.min(hole.start), length: freed.length + hole.length };
        }
        self.add_hole(freed);
    }

    /// Reads ahead for takes of these sizes, so that their cache misses overlap.
    pub fn warm_takes(takes: &[(&Self, u64)]) {
        PairSet::warm(takes.iter().map(|&(map, bytes)| (&map.by_length, (bytes.div_ceil(BLOCK_BYTES) as u32, 0))));
    }

    /// Reads ahead for these releases, so that their cache misses overlap.
    pub fn warm_releases(releases: &[(&Self, Extent)]) {
        PairSet::warm(releases.iter().map(|&(map, extent)| (&map.by_start, Run::of(extent).start_first())));
        let mut searches = Vec::with_capacity(2 * releases.len());
        for &(map, extent) in releases {
            let freed = Run::of(extent);
            let nearest = map.by_start.before((freed.end(), u32::MAX)).take(2);
            let touching = nearest.filter(|&(start, length)| start + length >= freed.start);
            searches.extend(touching.map(|(start, length)| (&map.by_length, (length, start))));
        }
        PairSet::warm(searches.into_iter());
    }

    fn add_hole(&mut self, hole: Run) {
        self.by_start.insert(hole.start_first());
        self.by_length.insert(hole.length_first());
        self.free_blocks += hole.length;
    }

    fn remove_hole(&mut self, hole: Run) {
        self.by_start.remove(hole.start_first());
        self.by_length.remove(hole.length_first());
        self.free_blocks -= hole.length;
    }
}
