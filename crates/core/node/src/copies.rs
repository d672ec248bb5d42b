//! The index in memory: every copy that is on the disk or on its way there. No two overlap.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    iter,
    ops::Range,
};

use kvkeep_protocol::{
    Extent, ExtentGeneration, Few, NamespaceId,
    limits::BLOCK_BYTES,
    mount::HeldCopy,
    probe,
    tasks::{RunAll, map_all, run_in_turn},
};
use twox_hash::XxHash3_64;

use crate::{
    Disk,
    index::{
        self, BLOCK_SLOTS, CLEARED, Entry, SlotBytes, Unread,
        free_slots::FreeSlots,
        rows::Rows,
        scan::{Scan, scan},
        sorted::SortedSlots,
    },
    superblock::{SLOT_BYTES, Superblock},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stage {
    Writing,
    /// Every byte is written, and the writer waits for a sync.
    Written,
    Durable,
}

pub(crate) struct Held {
    pub entry: Entry,
    pub stage: Stage,
    /// Tells this copy from any other of its generation, which masters that lost history may have granted again. It is the
    /// write's number until the copy is durable, and then a hash of its object and place.
    pub serial: u64,
}

pub(crate) struct Copies {
    first_id: NamespaceId,
    rows: Rows,
    by_generation: SortedSlots<10>,
    /// By the first block of each extent. An array covers 128 MiB.
    by_block: SortedSlots<15>,
    count: usize,
    /// With their stages and serials.
    not_durable: BTreeMap<ExtentGeneration, (Stage, u64)>,
    free: FreeSlots,
    /// Slots whose contents the next flush must write.
    dirty: BTreeMap<u32, SlotBytes>,
    unread: Unread,
    /// Slots that were damaged, or could not be read.
    pub damaged_at_start: usize,
    /// Those among them that no flush which was cut short can have left.
    pub spoilt_at_start: BTreeSet<u32>,
}

impl Copies {
    pub fn load(disk: &impl Disk, superblock: &Superblock) -> Self {
        let scanned = scan(superblock, |tasks| tasks.into_iter().map(|task| task.run(disk)).collect());
        Self::of(scanned, superblock, run_in_turn)
    }

    pub fn load_on(run_all: RunAll, disk: &(impl Disk + Sync), superblock: &Superblock) -> Self {
        Self::of(scan(superblock, |tasks| map_all(run_all, tasks, |task| task.run(disk))), superblock, run_all)
    }

    fn of((rows, scan): (Rows, Scan), superblock: &Superblock, run_all: RunAll) -> Self {
        let generation_of = |slot| rows.first_extent(slot).map(|_| rows.generation(slot).0);
        let by_generation = SortedSlots::build(run_all, scan.used_slots, generation_of, iter::empty());
        let block_of = |slot| rows.first_extent(slot).map(|extent| extent.start());
        let by_block = SortedSlots::build(run_all, scan.used_slots, block_of, rows.further_extents());

        let mut free = FreeSlots::above(scan.used_slots, superblock.slots);
        let kept = BTreeSet::from_iter(scan.unread.slots().chain(rows.further_slots()));
        let vacant = (0..scan.used_slots).filter(|slot| rows.first_extent(*slot).is_none() && !kept.contains(slot));
        vacant.for_each(|slot| free.give_back(slot));
        let mut copies = Self {
            first_id: superblock.first_id(),
            rows,
            by_generation,
            by_block,
            count: scan.entries,
            not_durable: BTreeMap::new(),
            free,
            dirty: scan.damaged.iter().chain(&scan.skipped).map(|slot| (*slot, CLEARED)).collect(),
            damaged_at_start: scan.damaged.len() + scan.unread.slots().count(),
            spoilt_at_start: scan.spoilt.into_iter().chain(scan.unread.slots()).collect(),
            unread: scan.unread,
        };
        copies.drop_overwritten(run_all);
        copies
    }

    /// Takes out the few entries that share a range or a generation, and puts back the latest first.
    fn drop_overwritten(&mut self, run_all: RunAll) {
        let mut rivals = self.by_block.overlapping(run_all, |start, slot| self.rows.extent_at(start, slot).blocks());
        rivals.extend(self.by_generation.overlapping(run_all, |_, _| 1));
        let mut rivals = Vec::from_iter(BTreeSet::from_iter(rivals).into_iter().map(|slot| self.take_out(slot)));
        rivals.sort_by_key(|(entry, _)| (Reverse(entry.generation), entry.identity.object));
        for (entry, slots) in rivals {
            if !self.rivals(&entry).is_empty() || !self.insert(&entry, &slots) {
                probe::reached("node: an overwritten entry outlived a crash");
                self.clear(slots);
            }
        }
    }

    /// The copies that have this one's generation, or any of its ranges.
    fn rivals(&self, entry: &Entry) -> Vec<ExtentGeneration> {
        let mut rivals = self.overlapping(&entry.extents);
        rivals.extend(self.slot_of(entry.generation).map(|_| entry.generation));
        rivals
    }

    #[must_use]
    fn insert(&mut self, entry: &Entry, slots: &[u32]) -> bool {
        let Some(tenant) = self.rows.tenants.number(entry.tenant) else { return false };
        self.rows.set(entry, tenant, slots);
        self.by_generation.insert(entry.generation.0, slots[0]);
        entry.extents.iter().for_each(|extent| self.by_block.insert(extent.offset / BLOCK_BYTES, slots[0]));
        self.count += 1;
        true
    }

    /// Undoes [`Self::insert`].
    fn take_out(&mut self, slot: u32) -> (Entry, Few<u32>) {
        let (entry, slots) = (self.rows.entry(slot), self.rows.slots(slot));
        slots.iter().for_each(|&slot| self.rows.clear(slot));
        self.by_generation.remove(entry.generation.0, slot);
        entry.extents.iter().for_each(|extent| self.by_block.remove(extent.offset / BLOCK_BYTES, slot));
        self.count -= 1;
        (entry, slots)
    }

    fn clear(&mut self, slots: impl IntoIterator<Item = u32>) {
        for slot in slots {
            self.free.give_back(slot);
            self.dirty.insert(slot, CLEARED);
        }
    }

    /// The first slot of each block of the index that has not been read yet.
    pub fn unread_blocks(&self) -> impl Iterator<Item = u32> {
        self.unread.blocks.iter().copied()
    }

    /// Takes in such a block. As at a start, of two entries that overlap only the later can be live. Gives the copies gained.
    pub fn adopt(&mut self, superblock: &Superblock, first: u32, block: &[u8]) -> Vec<ExtentGeneration> {
        self.unread.blocks.remove(&first);
        let (mut found, mut unused, mut gained) = (Vec::new(), Vec::new(), Vec::new());
        let mut keep = |entry, slots: &[u32]| found.push((entry, slots.to_vec()));
        for (bytes, number) in block.as_chunks().0.iter().zip(first..) {
            if !self.unread.decode(superblock.slot_bounds(), (bytes, number), &mut keep) {
                unused.push(number);
            }
        }
        unused.extend(self.unread.join_parts(superblock.slot_bounds(), &mut keep));
        for (entry, slots) in found {
            let rivals = self.rivals(&entry);
            if rivals.iter().all(|&rival| rival < entry.generation) {
                rivals.into_iter().for_each(|rival| _ = self.remove(rival));
                if self.insert(&entry, &slots) {
                    gained.push(entry.generation);
                    continue;
                }
            }
            unused.extend(slots);
        }
        self.clear(unused);
        gained
    }

    fn slot_of(&self, generation: ExtentGeneration) -> Option<u32> {
        let (next, slot) = self.by_generation.starting_from(generation.0).next()?;
        (next == generation.0).then_some(slot)
    }

    fn held(&self, entry: Entry) -> Held {
        let (stage, serial) = self.not_durable.get(&entry.generation).copied().unwrap_or_else(|| {
            let hash = XxHash3_64::oneshot_with_seed(entry.extents[0].offset, &entry.identity.object.0);
            // No write's number is that high.
            (Stage::Durable, hash | 1 << 63)
        });
        Held { entry, stage, serial }
    }

    pub fn write_in(&self, slot: u32) -> Option<ExtentGeneration> {
        (slot < self.used_slots())
            .then(|| self.rows.generation(slot))
            .filter(|&write| self.slots_of(write).any(|it| it == slot))
    }

    pub fn slots_of(&self, generation: ExtentGeneration) -> impl Iterator<Item = u32> {
        self.slot_of(generation).into_iter().flat_map(|slot| self.rows.slots(slot))
    }

    pub fn get(&self, generation: ExtentGeneration) -> Option<Held> {
        Some(self.held(self.rows.entry(self.slot_of(generation)?)))
    }

    pub fn describe(&self, generation: ExtentGeneration) -> Option<HeldCopy> {
        let Entry { tenant, identity, extents, .. } =
            self.get(generation).filter(|it| it.stage == Stage::Durable)?.entry;
        Some(HeldCopy { tenant, identity, generation, extents: extents.to_vec() })
    }

    pub fn durable_count(&self) -> usize {
        self.count - self.not_durable.len()
    }

    pub fn not_durable(&self) -> Vec<ExtentGeneration> {
        self.not_durable.keys().copied().collect()
    }

    /// The extents that overlap this one, last first, with their entries' slots.
    fn touching(&self, extent: Extent) -> impl Iterator<Item = (Extent, u32)> {
        let before = self.by_block.before(extent.end().div_ceil(BLOCK_BYTES));
        let before = before.map(|(start, slot)| (self.rows.extent_at(start, slot).extent(), slot));
        before.take_while(move |(other, _)| other.end() > extent.offset)
    }

    pub fn overlapping(&self, extents: &[Extent]) -> Vec<ExtentGeneration> {
        extents.iter().flat_map(|extent| self.touching(*extent)).map(|(_, slot)| self.rows.generation(slot)).collect()
    }

    /// The first extent that ends after this offset, and its copy.
    pub fn next_from(&self, offset: u64) -> Option<(Extent, Entry)> {
        let after = self.by_block.starting_from(offset / BLOCK_BYTES);
        let after = after.map(|(start, slot)| (self.rows.extent_at(start, slot).extent(), slot));
        let (extent, slot) = self.touching(Extent { offset, length: 1 }).chain(after).next()?;
        Some((extent, self.rows.entry(slot)))
    }

    pub fn used_slots(&self) -> u32 {
        self.free.used()
    }

    /// How many slots are written once the dirty ones are, if `known` were. An unread block beyond those may be all zeros.
    pub fn written_slots(&self, known: u32) -> u32 {
        let unread = self.unread.blocks.range(known - known % BLOCK_SLOTS..).next();
        unread.map_or(self.used_slots(), |&first| first.max(known))
    }

    fn durable_in(&self, slots: Range<u32>) -> impl Iterator<Item = Entry> {
        let entries = slots.filter_map(|slot| self.rows.first_extent(slot).map(|_| self.rows.entry(slot)));
        entries.filter(|entry| !self.not_durable.contains_key(&entry.generation))
    }

    /// Durable copies in the order of their first extents, from this offset on.
    pub fn durable_from(&self, offset: u64) -> impl Iterator<Item = Entry> {
        self.by_block.starting_from(offset.div_ceil(BLOCK_BYTES)).filter_map(|(start, slot)| {
            self.durable_in(slot..slot + 1).find(|entry| entry.extents[0].offset == start * BLOCK_BYTES)
        })
    }

    /// Up to `most` durable copies, spread evenly over the index.
    pub fn sample(&self, most: usize) -> impl Iterator<Item = Entry> {
        let (used, stride) = (self.used_slots(), self.used_slots().div_ceil(most as u32).max(1));
        (0..used)
            .step_by(stride as usize)
            .filter_map(move |first| self.durable_in(first..used.min(first + stride)).next())
    }

    /// Those of the durable copies, in rising order.
    pub fn generations_from(&self, first: ExtentGeneration) -> impl Iterator<Item = ExtentGeneration> {
        let all = self.by_generation.starting_from(first.0).map(|(generation, _)| ExtentGeneration(generation));
        all.filter(|generation| !self.not_durable.contains_key(generation))
    }

    /// Adds a copy that overlaps none, unless the index is full.
    #[must_use]
    pub fn begin(&mut self, entry: Entry, serial: u64) -> bool {
        assert!(self.rivals(&entry).is_empty(), "admitted a write over a live copy, or one generation twice");
        let used = self.free.used();
        let Some(slots) = self.free.take(entry.slots_needed()) else { return false };
        // A new slot is written with the next flush, whether or not its copy is, so that the used ones have no gap.
        self.dirty.extend((used..self.free.used()).map(|slot| (slot, CLEARED)));
        if !self.insert(&entry, &slots) {
            self.clear(slots);
            return false;
        }
        self.not_durable.insert(entry.generation, (Stage::Writing, serial));
        true
    }

    /// Each slot of this copy, with its contents.
    fn encoded(&self, generation: ExtentGeneration) -> Few<(u32, SlotBytes)> {
        let encode =
            |slot| self.rows.slots(slot).into_iter().zip(self.rows.entry(slot).encode(self.first_id)).collect();
        self.slot_of(generation).map_or_else(Few::new, encode)
    }

    pub fn mark_written(&mut self, generation: ExtentGeneration) {
        self.not_durable.get_mut(&generation).expect("the caller found it").0 = Stage::Written;
        self.dirty.extend(self.encoded(generation));
    }

    pub fn mark_durable(&mut self, generation: ExtentGeneration) {
        self.not_durable.remove(&generation);
    }

    pub fn remove(&mut self, generation: ExtentGeneration) -> Option<Held> {
        let (entry, slots) = self.take_out(self.slot_of(generation)?);
        self.clear(slots);
        let held = self.held(entry);
        self.not_durable.remove(&generation);
        Some(held)
    }

    pub fn is_dirty(&self) -> bool {
        !self.dirty.is_empty()
    }

    /// These bytes of the index may not have reached the disk. Their blocks are written again whole, from memory, which
    /// also mends one that can't be read.
    pub fn rewrite(&mut self, bytes: Range<u64>) {
        let [first, end] = [bytes.start, bytes.end].map(|offset| (offset / SLOT_BYTES as u64) as u32);
        for slot in first - first % BLOCK_SLOTS..end.next_multiple_of(BLOCK_SLOTS) {
            self.dirty.insert(slot, self.contents(slot));
        }
    }

    fn contents(&self, slot: u32) -> SlotBytes {
        if let Some(part) = self.unread.parts.get(&slot) {
            return *part;
        } else if slot >= self.used_slots() {
            return [0; SLOT_BYTES];
        }
        let owner = self.rows.generation(slot);
        let is_written = self.not_durable.get(&owner).is_none_or(|(stage, _)| *stage != Stage::Writing);
        self.encoded(owner)
            .into_iter()
            .find(|(part, _)| is_written && *part == slot)
            .map_or(CLEARED, |(_, bytes)| bytes)
    }

    /// The writes that bring the disk's index up to date, with neighbouring slots joined.
    pub fn take_dirty(&mut self, index_offset: u64) -> Vec<(u64, Vec<u8>)> {
        let mut writes: Vec<(u64, Vec<u8>)> = Vec::new();
        for (slot, bytes) in std::mem::take(&mut self.dirty) {
            let offset = index_offset + index::slot_offset(slot);
            match writes.last_mut() {
                Some((start, run)) if *start + run.len() as u64 == offset => run.extend(bytes),
                _ => writes.push((offset, bytes.to_vec())),
            }
        }
        writes
    }
}
