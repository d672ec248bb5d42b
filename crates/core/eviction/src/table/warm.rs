//! Reading ahead, in stages, so that the cache misses of many slots overlap.
//!
//! Invariant: nothing here changes a result. Each stage reads only what an earlier one asked for.

use kvkeep_protocol::prefetch;

use super::{Place, Table};
use crate::{Queue, Slot};

/// Queues that share a counter only spoil each other's reading ahead.
const COUNTERS: usize = 1024;

impl Table {
    /// An entry may span two cache lines.
    pub fn warm_entry(&self, slot: Slot) {
        if let Some(entry) = self.entries.get(slot.0 as usize) {
            prefetch(&entry.used);
            prefetch(&entry.child);
        }
    }

    /// Only the part of an entry that its worth depends on.
    pub fn warm_worth(&self, slot: Slot) {
        self.entries.get(slot.0 as usize).into_iter().for_each(prefetch);
    }

    pub fn warm_entries(&self, slots: &[Slot]) {
        slots.iter().for_each(|&slot| self.warm_entry(slot));
    }

    pub fn warm_queue(&self, queue: Queue) {
        if let Some(members) = self.queues.get(queue.0 as usize) {
            prefetch(&members.shares);
            prefetch(&members.lists[Place::Doomed as usize]);
        }
    }

    /// For adding slots to this list of a queue that is warm.
    pub fn warm_list_end(&self, queue: Queue, place: Place) {
        self.list(queue, place).before_end(0).into_iter().for_each(prefetch);
    }

    /// For changing the links of slots whose entries are warm.
    pub fn warm_neighbours(&self, slots: &[Slot]) {
        for &slot in slots {
            let entry = self.get(slot);
            self.neighbours(entry).for_each(|neighbour| self.warm_entry(neighbour));
        }
    }

    /// For moving slots whose entries are warm out of their lists, and into those of `place`.
    pub fn warm_moves(&self, slots: &[Slot], place: Place) {
        let stored = || slots.iter().filter_map(|&slot| self.stored(slot));
        stored().for_each(|entry| self.warm_queue(entry.queue()));
        let listed = || stored().filter(|entry| entry.place() != Place::Victim);
        for entry in listed() {
            self.list(entry.queue(), entry.place()).get(entry.position()).into_iter().for_each(prefetch);
            self.warm_list_end(entry.queue(), entry.place());
            self.warm_list_end(entry.queue(), place);
        }
        // Each gap is filled from the end of its list.
        let mut gaps = [0u8; COUNTERS];
        for entry in listed() {
            let gaps = &mut gaps[(entry.queue().0 as usize * 2 + entry.place() as usize) % COUNTERS];
            if let Some(&filler) = self.list(entry.queue(), entry.place()).before_end(usize::from(*gaps)) {
                self.warm_entry(filler);
            }
            *gaps = gaps.wrapping_add(1);
        }
    }
}
