//! Every slot's state, its links along its chain, and the queue that it stands in: 24 bytes a record.
//!
//! Invariant: a slot that is live or doomed is listed once, at its position in its queue's list of that name.

mod links;
mod warm;

use kvkeep_protocol::Geometry;
pub use links::Descendant;
use links::{FORKED, Fork};

use crate::{
    Queue, Slot,
    history::History,
    paged::{Paged, per_page},
    pins::{Shares, Size},
};

/// Large, since the table of pages must stay in the CPU's cache.
const ENTRIES_PER_PAGE: usize = per_page::<Entry>(256 << 10);
const NO_SLOT: u32 = FORKED - 1;
/// A queue lies on one disk.
const POSITION_BITS: u32 = Geometry::MOST_EXTENTS.ilog2();
const POSITION: u32 = (1 << POSITION_BITS) - 1;
const PLACE_SHIFT: u32 = POSITION_BITS + Size::BITS;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    Live,
    /// Goes before any live block, since the block before it is gone or going.
    Doomed,
    /// Chosen, with its eviction not yet applied.
    Victim,
    Vacant,
}

pub type List = Paged<Slot, { per_page::<Slot>(16 << 10) }>;
static EMPTY: List = List::EMPTY;

/// What its worth depends on comes first.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct Entry {
    /// The tick of its last use.
    pub used: u32,
    queue_and_history: u32,
    place_size_position: u32,
    before: u32,
    child: u32,
}

impl Entry {
    const VACANT: Self =
        Self { used: 0, queue_and_history: 0, place_size_position: u32::MAX, before: NO_SLOT, child: NO_SLOT };

    pub fn history(self) -> History {
        History::unpack(self.queue_and_history)
    }

    pub fn place(self) -> Place {
        [Place::Live, Place::Doomed, Place::Victim, Place::Vacant][(self.place_size_position >> PLACE_SHIFT) as usize]
    }

    pub fn size(self) -> Size {
        Size::unpack(self.place_size_position >> POSITION_BITS)
    }

    fn queue(self) -> Queue {
        Queue(self.queue_and_history >> History::BITS)
    }

    fn position(self) -> usize {
        (self.place_size_position & POSITION) as usize
    }

    fn set_place(&mut self, place: Place, position: usize) {
        self.place_size_position =
            (place as u32) << PLACE_SHIFT | self.size().pack() << POSITION_BITS | position as u32;
    }
}

#[derive(Default)]
pub struct Table {
    entries: Paged<Entry, ENTRIES_PER_PAGE>,
    queues: Paged<Members, { per_page::<Members>(64 << 10) }>,
    forks: Paged<Fork, { per_page::<Fork>(64 << 10) }>,
    vacant_fork: Option<u32>,
    records: usize,
}

/// One queue. All that an insert touches is in the first of its two cache lines.
#[derive(Default)]
#[repr(C, align(64))]
struct Members {
    shares: Shares,
    /// Its live slots and its doomed ones.
    lists: [List; 2],
}

impl Table {
    /// One more than the highest slot ever stored.
    pub fn span(&self) -> u32 {
        self.entries.len() as u32
    }

    /// One more than the highest queue ever used.
    pub fn queues(&self) -> usize {
        self.queues.len()
    }

    pub fn records(&self) -> usize {
        self.records
    }

    pub fn shares(&self, queue: Queue) -> Shares {
        self.queues.get(queue.0 as usize).map_or(Shares::default(), |members| members.shares)
    }

    pub fn memory_bytes(&self) -> usize {
        let lists = (0..self.queues()).flat_map(|queue| &self.queues[queue].lists);
        let listed: usize = lists.map(List::memory_bytes).sum();
        self.entries.memory_bytes() + self.queues.memory_bytes() + listed + self.forks.memory_bytes()
    }

    /// A vacant entry for any slot that is not stored.
    pub fn get(&self, slot: Slot) -> Entry {
        *self.entries.get(slot.0 as usize).unwrap_or(&Entry::VACANT)
    }

    pub fn stored(&self, slot: Slot) -> Option<Entry> {
        Some(self.get(slot)).filter(|entry| entry.place() != Place::Vacant)
    }

    /// Empty for a place that has no list.
    pub fn list(&self, queue: Queue, place: Place) -> &List {
        self.queues.get(queue.0 as usize).and_then(|members| members.lists.get(place as usize)).unwrap_or(&EMPTY)
    }

    /// Makes victims of the newest doomed slots of these queues, and appends them to `out`.
    pub fn pop_doomed(&mut self, queues: &[Queue], count: usize, out: &mut Vec<Slot>) {
        let start = out.len();
        queues.iter().for_each(|&queue| self.warm_queue(queue));
        queues.iter().for_each(|&queue| self.warm_list_end(queue, Place::Doomed));
        for &queue in queues {
            for _ in 0..self.list(queue, Place::Doomed).len().min(count - (out.len() - start)) {
                let slot = self.queues[queue.0 as usize].lists[Place::Doomed as usize].pop().expect("it was counted");
                self.warm_entry(slot);
                out.push(slot);
            }
        }
        out[start..].iter().for_each(|&slot| self.entry(slot).set_place(Place::Victim, 0));
    }

    /// Replaces whatever the slot held.
    pub fn insert(&mut self, slot: Slot, queue: Queue, size: Size, history: History, used: u32) {
        assert!(queue.0 < Queue::LIMIT, "{queue:?} is out of range");
        self.remove(slot);
        self.grow_to(slot);
        while self.queues.len() <= queue.0 as usize {
            self.queues.push(Members::default());
        }
        self.records += 1;
        self.queues[queue.0 as usize].shares.all += size.weight();
        let entry = self.entry(slot);
        entry.queue_and_history = queue.0 << History::BITS;
        entry.place_size_position = (Place::Vacant as u32) << PLACE_SHIFT | size.pack() << POSITION_BITS;
        self.update(slot, history, used);
        self.move_to(slot, Place::Live);
    }

    fn grow_to(&mut self, slot: Slot) {
        assert!(slot.0 < NO_SLOT, "{slot:?} is out of range");
        (self.span()..=slot.0).for_each(|_| self.entries.push(Entry::VACANT));
    }

    pub fn rename(&mut self, from: Slot, to: Slot) {
        let Some(entry) = self.stored(from) else { return };
        assert!(self.stored(to).is_none(), "{to:?} is in use");
        self.grow_to(to);
        self.relink(from, to);
        if let Some(list) = self.queues[entry.queue().0 as usize].lists.get_mut(entry.place() as usize) {
            list[entry.position()] = to;
        }
        *self.entry(to) = std::mem::replace(self.entry(from), Entry::VACANT);
    }

    pub fn remove(&mut self, slot: Slot) {
        if let Some(entry) = self.stored(slot) {
            self.queues[entry.queue().0 as usize].shares.all -= entry.size().weight();
            self.leave_siblings(slot);
            self.leave_children(slot);
            self.update(slot, History::default(), 0);
            self.move_to(slot, Place::Vacant);
            self.records -= 1;
        }
    }

    /// The slot must be stored, as for all the calls below.
    pub fn update(&mut self, slot: Slot, history: History, used: u32) {
        let entry = self.entry(slot);
        let was_pinned = entry.history().pinned;
        entry.queue_and_history = entry.queue_and_history >> History::BITS << History::BITS | history.pack();
        entry.used = used;
        if history.pinned != was_pinned {
            let (queue, weight) = (entry.queue(), entry.size().weight());
            let pinned = &mut self.queues[queue.0 as usize].shares.pinned;
            *pinned = if was_pinned { *pinned - weight } else { *pinned + weight };
        }
    }

    pub fn move_to(&mut self, slot: Slot, place: Place) {
        let entry = &mut self.entries[slot.0 as usize];
        let (old, lists) = (*entry, &mut self.queues[entry.queue().0 as usize].lists);
        let filler = lists.get_mut(old.place() as usize).and_then(|list| {
            let filler = list.pop().filter(|&last| last != slot)?;
            list[old.position()] = filler;
            Some(filler)
        });
        let position = lists.get_mut(place as usize).map_or(0, |list| {
            list.push(slot);
            list.len() - 1
        });
        assert!(position < 1 << POSITION_BITS, "a queue is full");
        entry.set_place(place, position);
        if let Some(filler) = filler {
            self.entry(filler).set_place(old.place(), old.position());
        }
    }

    fn entry(&mut self, slot: Slot) -> &mut Entry {
        &mut self.entries[slot.0 as usize]
    }
}
