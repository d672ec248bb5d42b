//! Erasing the bytes of purged tenants and key spaces.
//!
//! The index does not say whose bytes lie in free space, so all of it is zeroed: a cursor walks the disk, drops each
//! purged copy that it meets, and hands the gaps between the others to the flushes. A write in its way may be given up
//! half done, so it comes back to that range later. Purged tenants' earlier grants are refused from the start, since a
//! write under one would put purged bytes back behind the cursor.
//!
//! While part of the index can't be read, the ranges of the records that it may list are spared. But if the file is an
//! older copy, those hold anyone's bytes. So that erasure is only in part, and is done again once nothing need be spared.

use std::collections::{BTreeMap, VecDeque};

use kvkeep_protocol::{
    Extent, ExtentGeneration, ObjectId, TenantId,
    key_spaces::KeySpaceTag,
    mount::NodeMessage,
    probe::{self, Guard},
};

use crate::{Access, Node, copies::Stage, index::Entry};

/// What one flush takes on, which the writes that share it wait for. A drive of 100 MB/s reads and overwrites this in a third
/// of the second after which it would count as stalled.
const BYTES_PER_STEP: u64 = 16 << 20;
const COPIES_PER_STEP: usize = 1024;

#[derive(Default)]
pub(crate) struct Eraser {
    walk: Option<Walk>,
    /// The last that was done in part.
    in_part: Option<ExtentGeneration>,
}

struct Walk {
    below: ExtentGeneration,
    purges: Purges,
    spares: bool,
    /// What is still to do, apart from the gaps of the step under way.
    left: VecDeque<Extent>,
}

/// The gaps that one flush zeroes. Until it ends they are pinned, so no new write lands under it.
#[derive(Debug)]
pub(crate) struct Step {
    pub gaps: Vec<Extent>,
    below: ExtentGeneration,
    pin: u64,
}

/// For all of a tenant or one of its key spaces, the generation below which its grants are purged.
#[derive(Default)]
pub(crate) struct Purges(BTreeMap<(TenantId, Option<KeySpaceTag>), ExtentGeneration>);

impl Purges {
    pub fn cover(&self, tenant: TenantId, object: ObjectId, generation: ExtentGeneration) -> bool {
        [None, object.key_space()]
            .iter()
            .any(|&tag| self.0.get(&(tenant, tag)).is_some_and(|&below| generation < below))
    }
}

fn is_purged(purges: &Purges, entry: &Entry) -> bool {
    purges.cover(entry.tenant, entry.identity.object, entry.generation)
}

/// The parts of `whole` that lie between these ranges.
fn around(whole: Extent, ranges: &[Extent]) -> VecDeque<Extent> {
    let (mut parts, mut from) = (VecDeque::new(), whole.offset);
    for range in ranges.iter().filter(|range| range.fits(whole)).chain([&Extent { offset: whole.end(), length: 0 }]) {
        parts.extend((range.offset > from).then(|| Extent { offset: from, length: range.offset - from }));
        from = from.max(range.end());
    }
    parts
}

/// The same bytes, with those before `cursor` last.
fn starting_at(cursor: u64, parts: VecDeque<Extent>) -> VecDeque<Extent> {
    let cut = |part: &Extent| cursor.clamp(part.offset, part.end());
    let after = parts.iter().map(|part| Extent { offset: cut(part), length: part.end() - cut(part) });
    let before = parts.iter().map(|part| Extent { offset: part.offset, length: cut(part) - part.offset });
    after.chain(before).filter(|part| part.length > 0).collect()
}

impl Node {
    pub(crate) fn erase(
        &mut self,
        below: ExtentGeneration,
        purges: Vec<(TenantId, ExtentGeneration)>,
        key_spaces: Vec<(TenantId, KeySpaceTag, ExtentGeneration)>,
        spared: &[Extent],
    ) {
        let Some(fence) = self.fence.as_mut().filter(|fence| fence.open) else { return };
        if purges.is_empty() && probe::broken(Guard::KeySpacesAreErased) {
            return self.send(NodeMessage::Erased(below));
        }
        let parts = key_spaces.into_iter().map(|(tenant, tag, below)| ((tenant, Some(tag)), below));
        let purges = Purges(purges.into_iter().map(|(tenant, below)| ((tenant, None), below)).chain(parts).collect());
        fence.purges.0.extend(&purges.0);
        for generation in self.copies.not_durable() {
            if self.copies.get(generation).is_some_and(|held| is_purged(&purges, &held.entry)) {
                self.release(generation);
            }
        }
        // The walk passes over a listed copy anyway, as one is whose body alone can't be read.
        let spares = self.copies.unread_blocks().next().is_some() && !spared.iter().all(|&range| self.is_listed(range));
        let spared = if spares { spared } else { &[] };
        if below == self.superblock.erased_below {
            self.send(NodeMessage::Erased(below));
        } else if spares && self.eraser.in_part == Some(below) {
            self.send(NodeMessage::ErasedInPart(below));
        } else if self.eraser.walk.as_ref().is_none_or(|walk| walk.below != below) {
            // From the start each time, purges that come faster than one pass would never reach the end.
            let cursor = self.eraser.walk.as_ref().and_then(|walk| walk.left.front()).map_or(0, |next| next.offset);
            let left = starting_at(cursor, around(self.geometry().data, spared));
            self.eraser.walk = Some(Walk { below, purges, spares, left });
        } else if !self.can_erase() {
            self.stop_writes_in_the_way();
        }
    }

    /// Zeroes all that no copy covers, for no purge.
    pub(crate) fn erase_free_space(&mut self) {
        let (below, purges, left) = (ExtentGeneration(0), Purges::default(), [self.geometry().data].into());
        self.eraser = Eraser { walk: Some(Walk { below, purges, spares: false, left }), in_part: None };
    }

    /// Whether this is an extent of a copy that the index is known to list, and that is not purged.
    fn is_listed(&self, range: Extent) -> bool {
        let next = self.copies.next_from(range.offset);
        next.is_some_and(|(extent, entry)| extent == range && !self.holds_purged(entry.generation))
    }

    /// Whether this primary has said that the copy is purged.
    pub(crate) fn holds_purged(&self, generation: ExtentGeneration) -> bool {
        let copy = self.fence.as_ref().zip(self.copies.get(generation));
        copy.is_some_and(|(fence, held)| is_purged(&fence.purges, &held.entry))
    }

    /// The primary has asked again, and only writes under way keep the erasure from ending. A frozen writer, or one
    /// behind a full link, could keep it for minutes. So they are stopped, and their clients start over.
    fn stop_writes_in_the_way(&mut self) {
        let left = Vec::from_iter(self.eraser.walk.iter().flat_map(|walk| &walk.left).copied());
        for generation in self.copies.overlapping(&left) {
            if self.copies.get(generation).is_some_and(|held| held.stage == Stage::Writing) {
                self.release(generation);
            }
        }
    }

    /// Where it ends, if a write under way, or disk I/O for a copy that has been dropped, covers this offset.
    fn busy_until(&self, offset: u64) -> Option<u64> {
        let is_writing = |entry: &Entry| self.copies.get(entry.generation).is_some_and(|it| it.stage != Stage::Durable);
        let write = self.copies.next_from(offset).filter(|(_, entry)| is_writing(entry)).map(|(extent, _)| extent);
        let stale_io = self.pins.values().filter(|access| self.held(access).is_none());
        let mut busy = write.into_iter().chain(stale_io.flat_map(|access| access.extents.iter().copied()));
        busy.find(|extent| (extent.offset..extent.end()).contains(&offset)).map(|extent| extent.end())
    }

    /// Where the free space that begins at this offset meets a copy or some I/O.
    fn free_until(&self, offset: u64) -> u64 {
        let pinned = self.pins.values().flat_map(|access| access.extents.iter().copied());
        let next_copy = self.copies.next_from(offset).map(|(extent, _)| extent);
        pinned.chain(next_copy).map(|extent| extent.offset).filter(|&start| start > offset).fold(u64::MAX, u64::min)
    }

    pub(crate) fn can_erase(&self) -> bool {
        let Some(Walk { left, .. }) = &self.eraser.walk else { return false };
        // With nothing left, one flush has yet to succeed.
        left.is_empty() || left.iter().any(|range| self.busy_until(range.offset).is_none_or(|end| end < range.end()))
    }

    pub(crate) fn begin_erasing(&mut self) -> Option<Step> {
        let mut walk = self.eraser.walk.take()?;
        let (mut gaps, mut passed_over) = (Vec::new(), Vec::new());
        let mut bytes_allowed = BYTES_PER_STEP;
        for _ in 0..COPIES_PER_STEP {
            let Some(range) = walk.left.pop_front_if(|_| bytes_allowed > 0) else { break };
            let at = range.offset;
            let up_to = |end: u64| Extent { offset: at, length: end.min(range.end()) - at };
            let done = if let Some(end) = self.busy_until(at) {
                passed_over.push(up_to(end));
                up_to(end)
            } else if let Some((extent, entry)) = self.copies.next_from(at).filter(|(extent, _)| extent.offset <= at) {
                if is_purged(&walk.purges, &entry) {
                    self.release(entry.generation);
                    up_to(at)
                } else {
                    up_to(extent.end())
                }
            } else {
                let gap = up_to(self.free_until(at).min(at + bytes_allowed));
                bytes_allowed -= gap.length;
                gaps.push(gap);
                gap
            };
            if done.end() < range.end() {
                walk.left.push_front(Extent { offset: done.end(), length: range.end() - done.end() });
            }
        }
        walk.left.extend(passed_over);
        let (pin, below) = (self.next_serial(), walk.below);
        let extents = gaps.as_slice().into();
        self.pins.insert(pin, Access { generation: ExtentGeneration(0), serial: pin, extents, writes: false });
        self.eraser.walk = Some(walk);
        Some(Step { gaps, below, pin })
    }

    pub(crate) fn finish_erasing(&mut self, step: Step, succeeded: bool) {
        self.pins.remove(&step.pin);
        let Some(walk) = self.eraser.walk.as_mut().filter(|walk| walk.below == step.below) else { return };
        if !succeeded {
            walk.left.extend(step.gaps);
        } else if walk.left.is_empty() && walk.spares {
            self.eraser = Eraser { walk: None, in_part: Some(step.below) };
            self.send(NodeMessage::ErasedInPart(step.below));
        } else if walk.left.is_empty() {
            probe::reached("node: erased its free space");
            (self.eraser.walk, self.superblock.erased_below) = (None, step.below);
            self.send(NodeMessage::Erased(step.below));
        }
    }
}
