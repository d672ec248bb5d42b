//! Erasing purged tenants' bytes.
//!
//! The index does not say whose bytes lie in free space, so all of it is zeroed: a cursor walks the disk, drops each
//! purged copy that it meets, and hands the gaps between the others to the flushes. It waits for a write in its way,
//! which may be given up half done. Purged tenants' earlier grants are refused from the start, since a write under one
//! would put purged bytes back behind the cursor.

use std::collections::BTreeMap;

use kvkeep_protocol::{Extent, ExtentGeneration, TenantId, mount::NodeMessage, probe};

use crate::{Access, Node, copies::Stage, index::Entry};

/// What one flush takes on, which the writes that share it wait for.
const BYTES_PER_STEP: u64 = 64 << 20;
const COPIES_PER_STEP: usize = 1024;

#[derive(Default)]
pub(crate) struct Eraser {
    walk: Option<Walk>,
    /// The bound of the last erasure that this process finished.
    done_below: ExtentGeneration,
}

struct Walk {
    below: ExtentGeneration,
    purges: BTreeMap<TenantId, ExtentGeneration>,
    /// All before this is erased, durably.
    cursor: u64,
}

/// The gaps that one flush zeroes. Until it ends they are pinned, so no new write lands under it.
#[derive(Debug)]
pub(crate) struct Step {
    pub gaps: Vec<Extent>,
    below: ExtentGeneration,
    end: u64,
    pin: u64,
}

fn is_purged(purges: &BTreeMap<TenantId, ExtentGeneration>, entry: &Entry) -> bool {
    purges.get(&entry.tenant).is_some_and(|&below| entry.generation < below)
}

impl Node {
    pub(crate) fn erase(&mut self, below: ExtentGeneration, purges: Vec<(TenantId, ExtentGeneration)>) {
        let Some(fence) = self.fence.as_mut().filter(|fence| fence.open) else { return };
        fence.purged_below.extend(purges.iter().copied());
        let purges = BTreeMap::from_iter(purges);
        for generation in self.copies.not_durable() {
            if self.copies.get(generation).is_some_and(|held| is_purged(&purges, &held.entry)) {
                self.release(generation);
            }
        }
        if below == self.eraser.done_below {
            self.send(NodeMessage::Erased(below));
        } else if self.eraser.walk.as_ref().is_none_or(|walk| walk.below != below) {
            let cursor = self.geometry().data.offset;
            self.eraser.walk = Some(Walk { below, purges, cursor });
        }
    }

    /// Whether a write under way, or disk I/O for a copy that has been dropped, touches this range.
    fn is_busy(&self, range: Extent) -> bool {
        let is_writing = |generation| self.copies.get(generation).is_some_and(|held| held.stage != Stage::Durable);
        let mut stale_io = self.pins.values().filter(|access| self.held(access).is_none());
        self.copies.overlapping(&[range]).into_iter().any(is_writing)
            || stale_io.any(|access| access.extents.iter().any(|extent| extent.overlaps(range)))
    }

    pub(crate) fn can_erase(&self) -> bool {
        self.eraser.walk.as_ref().is_some_and(|walk| !self.is_busy(Extent { offset: walk.cursor, length: 1 }))
    }

    pub(crate) fn begin_erasing(&mut self) -> Option<Step> {
        let walk = self.eraser.walk.take()?;
        let limit = self.geometry().data.end();
        let (mut at, mut gaps, mut bytes) = (walk.cursor, Vec::new(), 0);
        for _ in 0..COPIES_PER_STEP {
            if at == limit || bytes == BYTES_PER_STEP || self.is_busy(Extent { offset: at, length: 1 }) {
                break;
            }
            match self.copies.next_from(at) {
                Some((extent, entry)) if extent.offset <= at => {
                    if is_purged(&walk.purges, entry) {
                        self.release(entry.generation);
                    } else {
                        at = extent.end();
                    }
                }
                next => {
                    let pinned = self.pins.values().flat_map(|access| access.extents.iter());
                    let starts = pinned.map(|extent| extent.offset).filter(|&start| start > at);
                    let end = starts.chain(next.map(|(extent, _)| extent.offset)).fold(limit, u64::min);
                    let length = (end - at).min(BYTES_PER_STEP - bytes);
                    gaps.push(Extent { offset: at, length });
                    (at, bytes) = (at + length, bytes + length);
                }
            }
        }
        let (pin, below) = (self.next_serial(), walk.below);
        let extents = gaps.as_slice().into();
        self.pins.insert(pin, Access { generation: ExtentGeneration(0), serial: pin, extents, writes: false });
        self.eraser.walk = Some(walk);
        Some(Step { gaps, below, end: at, pin })
    }

    pub(crate) fn finish_erasing(&mut self, step: Step, succeeded: bool) {
        self.pins.remove(&step.pin);
        let limit = self.geometry().data.end();
        let Some(walk) = self.eraser.walk.as_mut().filter(|walk| succeeded && walk.below == step.below) else { return };
        walk.cursor = step.end;
        if step.end == limit {
            probe::reached("node: erased its free space");
            self.eraser = Eraser { walk: None, done_below: step.below };
            self.send(NodeMessage::Erased(step.below));
        }
    }
}
