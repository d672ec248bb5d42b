//! The extent allocator of one namespace. It gives each object the hole that fits it best.
//!
//! Invariant: the holes are exactly the blocks inside the bounds that no record and no grant holds. The only constructor
//! takes the records, so a free map that has not seen them cannot exist.

use kvkeep_protocol::{
    Extent, Few,
    limits::{BLOCK_BYTES, MAX_DISK_BYTES, MAX_EXTENTS},
};
use smallvec::SmallVec;

use crate::{
    by_length::ByLength,
    runs::{Run, Runs},
};

/// Up to this many, no hole is a sliver.
const FEW_HOLES: u64 = 1024;
/// Bounds on the holes that one call sweeps, at about 50 ns each.
const SWEEP_STEPS: (u64, u64) = (8, 1024);

/// The length below which a hole is a sliver. It is far under the mean, so that slivers hold at most half of the free
/// space. It rises gradually with their count, so that a disk near [`FEW_HOLES`] is not swept over and over.
fn sliver_floor(hole_blocks: u64, hole_count: u64) -> u64 {
    (hole_blocks / hole_count.max(1) / 4).min(hole_count.saturating_sub(FEW_HOLES)).max(1)
}

/// Records that cannot all be true.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{} records overlap or lie out of bounds", tags.len())]
pub struct Conflict {
    /// Every record involved, sorted, each once. Without them the rest build a map.
    pub tags: Vec<u32>,
}

/// What the extents leave of `bounds`, in order. `None` if they overlap or lie outside.
fn holes(bounds: Extent, extents: impl Iterator<Item = Extent>) -> Option<Vec<Run>> {
    let mut used: Vec<Run> = Vec::new();
    for extent in extents {
        let run = extent.fits(bounds).then(|| Run::of(extent))?;
        // The blocks of a prefix lie side by side, and joining them leaves far less to sort.
        match used.last_mut() {
            Some(last) if last.end == run.start => last.end = run.end,
            _ => used.push(run),
        }
    }
    used.sort_unstable_by_key(|run| run.start);
    let (Run { start: mut reach, end }, mut holes) = (Run::of(bounds), Vec::new());
    for run in used.into_iter().chain([Run { start: end, end }]) {
        if run.start.checked_sub(reach)? > 0 {
            holes.push(Run { start: reach, end: run.start });
        }
        reach = run.end;
    }
    Some(holes)
}

fn conflict(bounds: Extent, records: impl Iterator<Item = (Extent, u32)>) -> Conflict {
    let (mut records, mut tags) = (Vec::from_iter(records), Vec::new());
    records.sort_unstable_by_key(|(extent, _)| extent.offset);
    // How far the extents so far reach, and whose reaches furthest. Any earlier extent that the next one overlaps is
    // that one, or overlaps that one and is already listed.
    let (mut reach, mut furthest) = (0, 0);
    for (extent, tag) in records {
        tags.extend((!extent.fits(bounds)).then_some(tag));
        if extent.length > 0 && extent.offset < reach {
            tags.extend([tag, furthest]);
        }
        if extent.length > 0 && extent.end() > reach {
            (reach, furthest) = (extent.end(), tag);
        }
    }
    tags.sort_unstable();
    tags.dedup();
    Conflict { tags }
}

/// The free ranges of one namespace.
#[derive(Clone, Debug)]
pub struct FreeMap {
    bounds: Run,
    holes: Runs,
    by_length: ByLength,
    hole_count: u64,
    hole_blocks: u64,
}

impl FreeMap {
    /// All of `bounds` but the records' extents, which come in any order, each with a tag that names its record.
    ///
    /// # Panics
    /// If `bounds` is not the data range of a valid geometry.
    pub fn excluding(
        bounds: Extent,
        records: impl IntoIterator<Item = (Extent, u32), IntoIter: Clone>,
    ) -> Result<Self, Conflict> {
        assert!(bounds.fits(Extent { offset: 0, length: MAX_DISK_BYTES }), "invalid bounds {bounds:?}");
        let records = records.into_iter();
        let holes =
            holes(bounds, records.clone().map(|(extent, _)| extent)).ok_or_else(|| conflict(bounds, records))?;
        let hole_blocks = holes.iter().map(|hole| hole.length()).sum();
        Ok(Self {
            bounds: Run::of(bounds),
            holes: Runs::of_sorted(&holes),
            by_length: ByLength::of(&holes, sliver_floor(hole_blocks, holes.len() as u64)),
            hole_count: holes.len() as u64,
            hole_blocks,
        })
    }

    #[inline]
    pub fn capacity_bytes(&self) -> u64 {
        self.bounds.extent().length
    }

    #[inline]
    pub fn free_bytes(&self) -> u64 {
        self.hole_blocks * BLOCK_BYTES
    }

    /// Each hole that reaches into the extent, and the part of it that lies there.
    fn holes_within(&self, extent: Extent) -> impl Iterator<Item = (Run, Run)> {
        let range = Run::of(extent);
        let inside = self.holes.iter_from(range.start).take_while(move |hole| hole.start < range.end);
        let holes = inside.chain(self.holes.last_before(range.start).filter(|hole| hole.end > range.start));
        holes.map(move |hole| (hole, Run { start: hole.start.max(range.start), end: hole.end.min(range.end) }))
    }

    pub fn free_bytes_within(&self, extent: Extent) -> u64 {
        self.holes_within(extent).map(|(_, part)| part.length() * BLOCK_BYTES).sum()
    }

    /// Takes all that is free within the extent, which is not empty.
    pub fn take_within(&mut self, extent: Extent) -> Vec<Extent> {
        let holes = Vec::from_iter(self.holes_within(extent));
        for &(hole, part) in &holes {
            self.by_length.remove(hole);
            self.holes.subtract(part);
            self.hole_count -= 1;
            self.hole_blocks -= part.length();
            for rest in [Run { end: part.start, ..hole }, Run { start: part.end, ..hole }] {
                self.by_length.add(rest);
                self.hole_count += u64::from(rest.length() > 0);
            }
        }
        holes.into_iter().map(|(_, part)| part.extent()).collect()
    }

    /// Whether [`take`](Self::take) would succeed. It reads no more than `self` if one extent will do.
    #[inline]
    pub fn can_take(&self, bytes: u64, max_extents: usize) -> bool {
        let wanted = bytes.div_ceil(BLOCK_BYTES);
        let longest = self.by_length.longest();
        wanted > 0 && max_extents > 0 && (wanted <= longest || self.can_gather(wanted, max_extents))
    }

    /// The most bytes that [`take`](Self::take) could give.
    pub fn most_to_take(&self, max_extents: usize) -> u64 {
        let holes = self.by_length.longest_first().take(max_extents.min(MAX_EXTENTS));
        holes.map(|hole| hole.length() * BLOCK_BYTES).sum()
    }

    fn can_gather(&self, wanted: u64, max_extents: usize) -> bool {
        let mut found = 0;
        wanted <= self.hole_blocks
            && self.by_length.longest_first().take(max_extents.min(MAX_EXTENTS)).any(|hole| {
                found += hole.length();
                found >= wanted
            })
    }

    /// Takes `bytes`, rounded up to whole blocks, in as few extents as can hold them, listed in offset order. A disk with
    /// many holes passes over those far shorter than its mean.
    ///
    /// Takes nothing if that needs more than `max_extents` or [`MAX_EXTENTS`], or if `bytes` is zero.
    #[inline]
    pub fn take(&mut self, bytes: u64, max_extents: usize) -> Option<Few<Extent>> {
        if !self.can_take(bytes, max_extents) {
            return None;
        }
        let (blocks, mut extents) = (bytes.div_ceil(BLOCK_BYTES), Few::new());
        let mut wanted = blocks;
        while wanted > 0 {
            let taken = self.carve(wanted);
            wanted -= taken.length();
            extents.push(taken.extent());
        }
        extents.sort_unstable();
        self.follow(blocks);
        Some(extents)
    }

    /// Keeps the floor in step with the holes, of which `taken` blocks have just gone.
    fn follow(&mut self, taken: u64) {
        let floor = sliver_floor(self.hole_blocks, self.hole_count);
        // Fast enough to cross the disk before a quarter of the free space goes.
        let (holes, blocks) = (self.hole_count, self.hole_blocks / 4 + 1);
        let steps = || (holes * taken / blocks).clamp(SWEEP_STEPS.0, SWEEP_STEPS.1);
        self.by_length.follow(floor, &self.holes, steps);
    }

    /// Takes this much from the hole that fits best, or else all of the longest.
    fn carve(&mut self, length: u64) -> Run {
        let mut rest = self.by_length.remove_fit(length);
        let taken = rest.cut(length.min(rest.length()));
        self.holes.subtract(taken);
        self.by_length.add(rest);
        self.hole_count -= u64::from(rest.length() == 0);
        self.hole_blocks -= taken.length();
        taken
    }

    /// Gives back an extent of a record or a grant.
    ///
    /// # Panics
    /// If any of it is free already or out of bounds: going on could give one range to two objects.
    pub fn release(&mut self, extent: Extent) {
        assert!(extent.fits(self.bounds.extent()), "released {extent:?}, outside {:?}", self.bounds.extent());
        let freed = Run::of(extent);
        let Some(hole) = self.holes.add(freed) else { panic!("released {:?} twice", freed.extent()) };
        self.by_length.remove(Run { start: hole.start, end: freed.start });
        self.by_length.remove(Run { start: freed.end, end: hole.end });
        self.by_length.add(hole);
        self.hole_count = self.hole_count + 1 - u64::from(hole.start < freed.start) - u64::from(freed.end < hole.end);
        self.hole_blocks += freed.length();
        self.follow(0);
    }

    /// Reads ahead for taking these numbers of bytes, so that their cache misses overlap.
    pub fn prefetch_takes(takes: &[(&Self, u64)]) {
        let blocks = |bytes: u64| bytes.div_ceil(BLOCK_BYTES);
        ByLength::prefetch(takes.iter().map(|&(map, bytes)| (&map.by_length, Run { start: 0, end: blocks(bytes) })));
        let fit = |&(map, bytes): &(&Self, u64)| {
            let mut rest = map.by_length.best_fit(blocks(bytes))?;
            Some((rest.cut(blocks(bytes)), rest))
        };
        let fits: SmallVec<[_; 64]> = takes.iter().filter_map(|take| Some((take.0, fit(take)?))).collect();
        Runs::prefetch(fits.iter().map(|&(map, (taken, _))| (&map.holes, taken.extent())));
        ByLength::prefetch(fits.iter().map(|&(map, (_, rest))| (&map.by_length, rest)));
    }

    /// The same for these releases.
    pub fn prefetch_releases(releases: &[(&Self, Extent)]) {
        Runs::prefetch(releases.iter().map(|&(map, extent)| (&map.holes, extent)));
        let mut changed = SmallVec::<[_; 128]>::new();
        let mut last_end = u64::MAX;
        for &(map, extent) in releases.iter().filter(|(map, extent)| extent.fits(map.bounds.extent())) {
            // The blocks of a chain that lie side by side make one hole.
            if std::mem::replace(&mut last_end, extent.end()) == extent.offset {
                continue;
            }
            let freed = Run::of(extent);
            let before = map.holes.last_before(freed.start).filter(|hole| hole.end == freed.start);
            let after = map.holes.last_before(freed.end.saturating_add(1)).filter(|hole| hole.start == freed.end);
            let joined = Run { start: before.unwrap_or(freed).start, end: after.unwrap_or(freed).end };
            changed.extend([before, after, Some(joined)].into_iter().flatten().map(|hole| (&map.by_length, hole)));
        }
        ByLength::prefetch(changed.into_iter());
    }
}

/// Maps are equal if the same blocks are free.
impl PartialEq for FreeMap {
    fn eq(&self, other: &Self) -> bool {
        self.bounds == other.bounds && self.holes.iter_from(0).eq(other.holes.iter_from(0))
    }
}

impl Eq for FreeMap {}
