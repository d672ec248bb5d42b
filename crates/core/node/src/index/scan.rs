//! Reads the used part of an index into rows, in several tasks, and verifies every slot.

use std::sync::Mutex;

use kvkeep_protocol::limits::BLOCK_BYTES;
use rustc_hash::FxHashMap;

use crate::{
    Disk,
    index::{
        BLOCK_SLOTS, CLEARED, Entry, Unread,
        rows::{Rows, RowsMut, Tenants},
        slot_offset,
    },
    salvage,
    superblock::{SEGMENT_SLOTS, SLOT_BYTES, Superblock},
};

/// Each has a buffer of one segment.
const MOST_TASKS: usize = 16;

/// What a disk's index holds, beside its entries.
#[derive(Default)]
pub(crate) struct Scan {
    /// Slots that hold neither a whole entry's part nor nothing.
    pub damaged: Vec<u32>,
    /// The same, without the zeros and parts of entries that a flush leaves when it is cut short.
    pub spoilt: Vec<u32>,
    /// Slots that are zeros, below one that is not. A crash leaves some, as did any stop before version 3.
    pub skipped: Vec<u32>,
    /// No slot from here on has been written.
    pub used_slots: u32,
    pub entries: usize,
    pub unread: Unread,
}

pub(crate) struct ScannedSegment {
    scan: Scan,
    is_untouched: bool,
}

/// Some segments to be read, on any thread.
pub(crate) struct ScanTask<'a> {
    superblock: &'a Superblock,
    tenants: &'a Mutex<Tenants>,
    rows: RowsMut<'a>,
    buffer: &'a mut [u8],
}

impl ScanTask<'_> {
    pub fn run(mut self, disk: &impl Disk) -> Vec<ScannedSegment> {
        (self.rows.first..self.rows.end()).step_by(SEGMENT_SLOTS as usize).map(|first| self.read(disk, first)).collect()
    }

    fn read(&mut self, disk: &impl Disk, first: u32) -> ScannedSegment {
        let (superblock, index_offset) = (self.superblock, self.superblock.index_offset());
        let bytes = &mut self.buffer[..SEGMENT_SLOTS.min(superblock.slots - first) as usize * SLOT_BYTES];
        let unread = salvage::read(disk, index_offset + slot_offset(first), bytes).err().map_or(Vec::new(), |it| it.0);
        let mut scan = Scan { used_slots: first, ..Scan::default() };
        scan.unread.blocks.extend(unread.iter().map(|offset| ((offset - index_offset) / SLOT_BYTES as u64) as u32));

        let mut numbers = FxHashMap::default();
        let mut keep = |entry: Entry, slots: &[u32]| {
            let number = || self.tenants.lock().expect("no holder panics").number(entry.tenant);
            if let Some(tenant) = *numbers.entry(entry.tenant).or_insert_with(number) {
                self.rows.set(&entry, tenant, slots);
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
                let is_torn = *bytes == [0; SLOT_BYTES] && number >= superblock.recent.synced_slots;
                scan.spoilt.extend((!is_torn).then_some(number));
            }
        }
        ScannedSegment { scan, is_untouched }
    }
}

/// `run` gives each task's result, in order.
pub(crate) fn scan(superblock: &Superblock, run: impl Fn(Vec<ScanTask>) -> Vec<Vec<ScannedSegment>>) -> (Rows, Scan) {
    let (tenants, mut rows, mut scan) = (Mutex::default(), Rows::vacant(superblock.slots), Scan::default());
    let (mut read, mut wanted) = (0, superblock.used_slots.div_ceil(SEGMENT_SLOTS).max(1) as usize);
    let buffer_bytes = SEGMENT_SLOTS.min(superblock.slots) as usize * SLOT_BYTES;
    let mut buffers = vec![0; wanted.min(MOST_TASKS) * buffer_bytes + BLOCK_BYTES as usize];
    // As direct I/O needs.
    let padding = buffers.as_ptr().align_offset(BLOCK_BYTES as usize);
    while read < wanted.min(superblock.slots.div_ceil(SEGMENT_SLOTS) as usize) {
        let parts = rows.split(read..wanted, (wanted - read).div_ceil(MOST_TASKS));
        let tasks = parts.zip(buffers[padding..].chunks_mut(buffer_bytes));
        let tasks = tasks.map(|(rows, buffer)| ScanTask { superblock, tenants: &tenants, rows, buffer });
        for ScannedSegment { scan: part, is_untouched } in run(tasks.collect()).into_iter().flatten() {
            let first = read as u32 * SEGMENT_SLOTS;
            if part.used_slots > first {
                scan.skipped.extend((scan.used_slots..first).chain(part.skipped));
                scan.used_slots = part.used_slots;
            }
            scan.damaged.extend(part.damaged);
            scan.spoilt.extend(part.spoilt);
            scan.entries += part.entries;
            scan.unread.blocks.extend(part.unread.blocks);
            scan.unread.parts.extend(part.unread.parts);
            read += 1;
            // Slots are taken lowest first, so only an untouched segment is the end, if the superblock is behind.
            wanted += usize::from(read == wanted && !is_untouched);
        }
    }
    rows.tenants = tenants.into_inner().expect("no holder panics");
    let lone_parts = scan.unread.join_parts(superblock.slot_bounds(), &mut |entry, slots| {
        if let Some(tenant) = rows.tenants.number(entry.tenant) {
            rows.set(&entry, tenant, slots);
            scan.entries += 1;
        }
    });
    scan.damaged.extend(lone_parts);
    (rows, scan)
}
