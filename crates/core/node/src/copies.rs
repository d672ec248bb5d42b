//! The index in memory: every copy that is on the disk or on its way there. No two overlap.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use kvkeep_protocol::{Extent, ExtentGeneration, Generations, NamespaceId, mount::HeldCopy, probe};
use rustc_hash::FxHashMap;

use crate::{
    Disk,
    index::{self, BLOCK_SLOTS, CLEARED, Entry, FreeSlots, SlotBytes, Unread},
    ranges::Ranges,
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
    /// Tells this copy from any other that this process has held. Zero if it was found on the disk.
    pub serial: u64,
    slots: Box<[u32]>,
}

const NOBODY: ExtentGeneration = ExtentGeneration(0);

pub(crate) struct Copies {
    first_id: NamespaceId,
    /// Boxed, since a table is up to half empty, and is moved whole under the node's lock when it grows.
    held: FxHashMap<ExtentGeneration, Box<Held>>,
    owners: Ranges,
    not_durable: BTreeSet<ExtentGeneration>,
    free: FreeSlots,
    /// For each slot that has been used, the copy that has it, or [`NOBODY`].
    slot_owners: Vec<ExtentGeneration>,
    /// Slots whose contents the next flush must write.
    dirty: BTreeMap<u32, SlotBytes>,
    unread: Unread,
    /// Slots that were damaged, or could not be read.
    pub damaged_at_start: usize,
    /// Those among them that a flush may have left, which was cut short.
    pub torn_at_start: usize,
}

impl Copies {
    pub fn load(disk: &impl Disk, superblock: &Superblock) -> Self {
        let mut found = Vec::new();
        let keep = |entry, slots| found.push(Box::new(Held { entry, stage: Stage::Durable, serial: 0, slots }));
        let scan = index::scan(disk, superblock, keep);
        found.sort_unstable_by_key(|copy| (Reverse(copy.entry.generation), copy.entry.identity.object));
        let mut held = FxHashMap::with_capacity_and_hasher(found.len(), Default::default());
        let (mut owners, mut slot_owners) = (Ranges::default(), vec![NOBODY; scan.used_slots as usize]);
        let mut dirty: BTreeMap<_, _> = scan.damaged.iter().chain(&scan.skipped).map(|slot| (*slot, CLEARED)).collect();
        for copy in found {
            let Held { entry, slots, .. } = &*copy;
            if held.contains_key(&entry.generation) || owners.overlapping(&entry.extents).next().is_some() {
                probe::reached("node: an overwritten entry outlived a crash");
                dirty.extend(slots.iter().map(|slot| (*slot, CLEARED)));
                continue;
            }
            entry.extents.iter().for_each(|extent| owners.set(*extent, entry.generation));
            slots.iter().for_each(|slot| slot_owners[*slot as usize] = entry.generation);
            held.insert(entry.generation, copy);
        }
        let taken = held.values().flat_map(|held| held.slots.iter().copied()).chain(scan.unread.slots());
        let free = FreeSlots::excluding(superblock.slots, scan.used_slots, taken);
        let (first_id, unread, not_durable) = (superblock.first_id(), scan.unread, BTreeSet::new());
        let damaged_at_start = scan.damaged.len() + unread.slots().count();
        Self {
            first_id,
            held,
            owners,
            not_durable,
            free,
            slot_owners,
            dirty,
            unread,
            damaged_at_start,
            torn_at_start: scan.torn,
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
        let mut keep = |entry, slots| found.push(Box::new(Held { entry, stage: Stage::Durable, serial: 0, slots }));
        for (bytes, number) in block.as_chunks().0.iter().zip(first..) {
            if !self.unread.decode(superblock, (bytes, number), &mut keep) {
                unused.push(number);
            }
        }
        unused.extend(self.unread.join_parts(superblock, &mut keep));
        for copy in found {
            let Held { entry, slots, .. } = &*copy;
            let mut rivals = self.overlapping(&entry.extents);
            rivals.extend(self.get(entry.generation).map(|_| entry.generation));
            if rivals.iter().any(|&rival| rival >= entry.generation) {
                unused.extend(slots);
                continue;
            }
            rivals.into_iter().for_each(|rival| _ = self.remove(rival));
            entry.extents.iter().for_each(|extent| self.owners.set(*extent, entry.generation));
            slots.iter().for_each(|slot| self.slot_owners[*slot as usize] = entry.generation);
            gained.push(entry.generation);
            self.held.insert(entry.generation, copy);
        }
        for slot in unused {
            self.free.give_back(slot);
            self.dirty.insert(slot, CLEARED);
        }
        gained
    }

    pub fn get(&self, generation: ExtentGeneration) -> Option<&Held> {
        self.held.get(&generation).map(Box::as_ref)
    }

    pub fn describe(&self, generation: ExtentGeneration) -> Option<HeldCopy> {
        let Entry { tenant, identity, extents, .. } =
            &self.get(generation).filter(|it| it.stage == Stage::Durable)?.entry;
        Some(HeldCopy { tenant: *tenant, identity: *identity, generation, extents: extents.to_vec() })
    }

    pub fn durable_count(&self) -> usize {
        self.held.len() - self.not_durable.len()
    }

    pub fn not_durable(&self) -> Vec<ExtentGeneration> {
        self.not_durable.iter().copied().collect()
    }

    pub fn overlapping(&self, extents: &[Extent]) -> Vec<ExtentGeneration> {
        self.owners.overlapping(extents).collect()
    }

    /// The first extent that ends after this offset, and its copy.
    pub fn next_from(&self, offset: u64) -> Option<(Extent, &Entry)> {
        let covering = self.owners.overlapping(&[Extent { offset, length: 1 }]).next();
        let entry = &self.held[&covering.or_else(|| Some(self.owners.starting_from(offset).next()?.1))?].entry;
        Some((*entry.extents.iter().filter(|extent| extent.end() > offset).min()?, entry))
    }

    pub fn used_slots(&self) -> u32 {
        self.free.used()
    }

    /// How many slots are written once the dirty ones are, if `known` were. An unread block beyond those may be all zeros.
    pub fn written_slots(&self, known: u32) -> u32 {
        let unread = self.unread.blocks.range(known - known % BLOCK_SLOTS..).next();
        unread.map_or(self.used_slots(), |&first| first.max(known))
    }

    /// Durable copies in the order of their first extents, from this offset on.
    pub fn durable_from(&self, offset: u64) -> impl Iterator<Item = &Entry> {
        self.owners.starting_from(offset).filter_map(|(offset, generation)| {
            let Held { entry, stage, .. } = &*self.held[&generation];
            (*stage == Stage::Durable && entry.extents[0].offset == offset).then_some(entry)
        })
    }

    /// Up to `most` durable copies, spread evenly over the index.
    pub fn sample(&self, most: usize) -> impl Iterator<Item = &Entry> {
        let durable = |generation: &ExtentGeneration| self.get(*generation).filter(|held| held.stage == Stage::Durable);
        let stretches = self.slot_owners.chunks(self.slot_owners.len().div_ceil(most).max(1));
        stretches.filter_map(move |owners| Some(&owners.iter().filter(|it| **it != NOBODY).find_map(durable)?.entry))
    }

    pub fn newest(&self) -> ExtentGeneration {
        self.held.keys().copied().max().unwrap_or_default()
    }

    /// In rising order.
    pub fn above(&self, generation: ExtentGeneration) -> Vec<ExtentGeneration> {
        let mut later = Vec::from_iter(self.held.keys().copied().filter(|&copy| copy > generation));
        later.sort_unstable();
        later
    }

    /// Up to `most` durable copies from this offset on, and where the next begins if there are more.
    pub fn report_page(&self, from: u64, most: usize) -> (Generations, Option<u64>) {
        let mut durable = self.durable_from(from);
        let mut page: Vec<_> = durable.by_ref().take(most).map(|entry| entry.generation).collect();
        page.sort_unstable();
        (Generations(page), durable.next().map(|entry| entry.extents[0].offset))
    }

    /// Adds a copy that overlaps none, unless the index is full.
    #[must_use]
    pub fn begin(&mut self, entry: Entry, serial: u64) -> bool {
        assert!(self.owners.overlapping(&entry.extents).next().is_none(), "admitted a write over a live copy");
        let Some(slots) = self.free.take(entry.slots_needed()) else { return false };
        entry.extents.iter().for_each(|extent| self.owners.set(*extent, entry.generation));
        // A new slot is written with the next flush, whether or not its copy is, so that the used ones have no gap.
        self.dirty.extend((self.slot_owners.len() as u32..self.free.used()).map(|slot| (slot, CLEARED)));
        self.slot_owners.resize(self.free.used() as usize, NOBODY);
        slots.iter().for_each(|slot| self.slot_owners[*slot as usize] = entry.generation);
        self.not_durable.insert(entry.generation);
        let replaced =
            self.held.insert(entry.generation, Box::new(Held { entry, stage: Stage::Writing, serial, slots }));
        assert!(replaced.is_none(), "admitted one generation twice");
        true
    }

    pub fn mark_written(&mut self, generation: ExtentGeneration) {
        let held = self.held.get_mut(&generation).expect("the caller found it");
        held.stage = Stage::Written;
        self.dirty.extend(held.slots.iter().copied().zip(held.entry.encode(self.first_id)));
    }

    pub fn mark_durable(&mut self, generation: ExtentGeneration) {
        self.held.get_mut(&generation).expect("the caller found it").stage = Stage::Durable;
        self.not_durable.remove(&generation);
    }

    pub fn remove(&mut self, generation: ExtentGeneration) -> Option<Held> {
        let held = self.held.remove(&generation)?;
        self.not_durable.remove(&generation);
        held.entry.extents.iter().for_each(|extent| self.owners.remove(*extent));
        for slot in &held.slots {
            self.free.give_back(*slot);
            self.slot_owners[*slot as usize] = NOBODY;
            self.dirty.insert(*slot, CLEARED);
        }
        Some(*held)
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
        }
        let Some(owner) = self.slot_owners.get(slot as usize) else { return [0; SLOT_BYTES] };
        let written = self.get(*owner).filter(|held| held.stage != Stage::Writing);
        let mut parts = written.into_iter().flat_map(|held| held.slots.iter().zip(held.entry.encode(self.first_id)));
        parts.find(|(part, _)| **part == slot).map_or(CLEARED, |(_, bytes)| bytes)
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
