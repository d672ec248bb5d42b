//! What the eviction policy has yet to be told, in the order that it happened. A note needs no catalog to be read.

use std::ops::Range;

use kvkeep_eviction::{Hint, Queue, Slot};
use kvkeep_protocol::{KeyDigest, TenantId, Time};
use smallvec::SmallVec;

/// A key that is read costs the policy about this fraction of what a save or a removal does.
const READS_PER_NOTE: usize = 8;

pub(super) type Queues = SmallVec<[Queue; 8]>;

pub(super) enum Note {
    Saved {
        slot: Slot,
        queue: Queue,
        bytes: u64,
        hint: Hint,
        follows: Option<KeyDigest>,
    },
    Copied {
        slot: Slot,
        queue: Queue,
        bytes: u64,
        key: KeyDigest,
        original: Option<Slot>,
    },
    Adopted {
        parent: Slot,
        child: Slot,
    },
    Removed {
        slot: Slot,
        heir: Option<Slot>,
        evicted: Option<KeyDigest>,
    },
    Moved(Vec<(Slot, Slot)>),
    /// The ranges are of the notes' `slots` and `keys`. The keys are given if the standbys might be told.
    Used {
        slots: Range<usize>,
        pin: bool,
        keys: Option<(TenantId, Range<usize>)>,
    },
    Declined(Hint),
    Growing {
        slot: Slot,
        deadline: Time,
    },
    Awaited {
        key: KeyDigest,
        deadline: Time,
    },
}

#[derive(Default)]
pub(super) struct Notes {
    pub list: Vec<Note>,
    pub slots: Vec<Slot>,
    pub keys: Vec<KeyDigest>,
    /// Victims to choose once the rest has been seen to.
    pub wants: Vec<(Queues, usize)>,
    /// Until these are seen to, the policy's slots are not the catalog's.
    pub has_moves: bool,
    reads: usize,
    others: usize,
}

impl Notes {
    /// The work that they stand for, in saves. Zero only if there are none.
    pub fn weight(&self) -> usize {
        self.others + self.reads.div_ceil(READS_PER_NOTE)
    }

    #[inline]
    pub fn push(&mut self, note: Note) {
        self.others += 1;
        self.list.push(note);
    }

    pub fn used(&mut self, slots: impl Iterator<Item = Slot>, pin: bool, told: Option<(TenantId, &[KeyDigest])>) {
        let (first_slot, first_key) = (self.slots.len(), self.keys.len());
        self.slots.extend(slots);
        let keys = told.map(|(tenant, chain)| {
            self.keys.extend_from_slice(chain);
            (tenant, first_key..self.keys.len())
        });
        self.reads += 1 + self.slots.len() - first_slot;
        self.list.push(Note::Used { slots: first_slot..self.slots.len(), pin, keys });
    }

    pub fn want(&mut self, queues: Queues, count: usize) {
        self.others += count;
        self.wants.push((queues, count));
    }

    /// Keeps the room, which the next batch will need.
    pub fn clear(&mut self) {
        self.list.clear();
        self.slots.clear();
        self.keys.clear();
        self.wants.clear();
        (self.has_moves, self.reads, self.others) = (false, 0, 0);
    }
}
