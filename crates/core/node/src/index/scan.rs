//! Reads the used part of an index into rows, a segment to a task, and verifies every slot.

use std::{ops::Range, sync::Mutex};

use kvkeep_protocol::limits::BLOCK_BYTES;
use rustc_hash::FxHashMap;

use crate::{
    Disk,
    index::{
        BLOCK_SLOTS, CLEARED, Entry, Unread,
        rows::{Rows, Segment, Tenants},
        slot_offset,
    },
    salvage,
    superblock::{SEGMENT_SLOTS, SLOT_BYTES, Superblock},
};

/// A task reads this many segments through one buffer.
const SEGMENTS_PER_TASK: u32 = 4;

/// What a disk's index holds, beside its entries.
#[derive(Default)]
pub(crate) struct Scan {
    /// Slots that hold neither a whole entry's part nor nothing.
    pub damaged: Vec<u32>,
    /// How many of those may be no damage: zeros, or parts of entries, as a flush leaves that is cut short.
    pub torn: usize,
    /// Slots that are zeros, below one that is not. A crash leaves some, as did any stop before version 3.
    pub skipped: Vec<u32>,
    /// No slot from here on has been written.
    pub used_slots: u32,
    pub entries: usize,
    pub unread: Unread,
}

pub(crate) struct ScannedSegment {
    rows: Segment,
    scan: Scan,
    is_untouched: bool,
}

/// Some segments to be read, on any thread.
pub(crate) struct ScanTask<'a> {
    superblock: &'a Superblock,
    tenants: &'a Mutex<Tenants>,
    segments: Range<u32>,
}

impl ScanTask<'_> {
    pub fn run(self, disk: &impl Disk) -> Vec<ScannedSegment> {
        let mut memory = vec![0; SEGMENT_SLOTS.min(self.superblock.slots) as usize * SLOT_BYTES + BLOCK_BYTES as usize];
        // As direct I/O needs.
        let padding = memory.as_ptr().align_offset(BLOCK_BYTES as usize);
        self.segments.clone().map(|segment| self.read(disk, segment * SEGMENT_SLOTS, &mut memory[padding..])).collect()
    }

    fn read(&self, disk: &impl Disk, first: u32, buffer: &mut [u8]) -> ScannedSegment {
        let (superblock, index_offset) = (self.superblock, self.superblock.index_offset());
        let bytes = &mut buffer[..SEGMENT_SLOTS.min(superblock.slots - first) as usize * SLOT_BYTES];
        let unread = salvage::read(disk, index_offset + slot_offset(first), bytes).err().map_or(Vec::new(), |it| it.0);
        let mut scan = Scan { used_slots: first, ..Scan::default() };
        scan.unread.blocks.extend(unread.iter().map(|offset| ((offset - index_offset) / SLOT_BYTES as u64) as u32));

        let (mut rows, mut numbers) = (Segment::vacant(first, superblock.slots), FxHashMap::default());
        let mut keep = |entry: Entry, slots: &[u32]| {
            let number = || self.tenants.lock().expect("no holder panics").number(entry.tenant);
            if let Some(tenant) = *numbers.entry(entry.tenant).or_insert_with(number) {
                rows.set(&entry, tenant, slots);
                scan.entries += 1;
            }
        };
        let (mut is_untouched, bounds) = (true, superblock.slot_bounds());
        for (bytes, number) in bytes.as_chunks().0.iter().zip(first..) {
            if number >= superblock.written_slots && *bytes == [0; SLOT_BYTES] {
                continue;
            }
            scan.skipped.extend(scan.used_slots..number);
            scan.used_slots = number + 1;
            if scan.unread.blocks.contains(&(number - number % BLOCK_SLOTS)) {
                continue;
            }
            is_untouched = false;
            if *bytes != CLEARED && !scan.unread.decode(bounds, (bytes, number), &mut keep) {
                scan.damaged.push(number);
                scan.torn += usize::from(*bytes == [0; SLOT_BYTES] && number >= superblock.recent.synced_slots);
            }
        }
        ScannedSegment { rows, scan, is_untouched }
    }
}

/// `run` gives each task's result, in order.
pub(crate) fn scan(superblock: &Superblock, run: impl Fn(Vec<ScanTask>) -> Vec<Vec<ScannedSegment>>) -> (Rows, Scan) {
    let (tenants, mut segments, mut scan) = (Mutex::default(), Vec::new(), Scan::default());
    let mut wanted = superblock.used_slots.div_ceil(SEGMENT_SLOTS).max(1);
    while (segments.len() as u32) < wanted.min(superblock.slots.div_ceil(SEGMENT_SLOTS)) {
        let task = |at| ScanTask { superblock, tenants: &tenants, segments: at..wanted.min(at + SEGMENTS_PER_TASK) };
        let tasks = (segments.len() as u32..wanted).step_by(SEGMENTS_PER_TASK as usize).map(task).collect();
        for ScannedSegment { rows, scan: part, is_untouched } in run(tasks).into_iter().flatten() {
            let first = segments.len() as u32 * SEGMENT_SLOTS;
            if part.used_slots > first {
                scan.skipped.extend((scan.used_slots..first).chain(part.skipped));
                scan.used_slots = part.used_slots;
            }
            scan.damaged.extend(part.damaged);
            scan.torn += part.torn;
            scan.entries += part.entries;
            scan.unread.blocks.extend(part.unread.blocks);
            scan.unread.parts.extend(part.unread.parts);
            segments.push(rows);
            // Slots are taken lowest first, so only an untouched segment is the end, if the superblock is behind.
            wanted += u32::from(segments.len() as u32 == wanted && !is_untouched);
        }
    }
    let mut rows = Rows::new(segments, tenants.into_inner().expect("no holder panics"), superblock.slots);
    let lone_parts = scan.unread.join_parts(superblock.slot_bounds(), &mut |entry, slots| {
        if let Some(tenant) = rows.tenants.number(entry.tenant) {
            rows.set(&entry, tenant, slots);
            scan.entries += 1;
        }
    });
    scan.torn += lone_parts.len();
    scan.damaged.extend(lone_parts);
    (rows, scan)
}
