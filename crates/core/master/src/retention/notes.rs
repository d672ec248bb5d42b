//! What the eviction policy has yet to be told, in the order that it happened. A note needs no catalog to be read.

use std::ops::Range;

use kvkeep_eviction::{Hint, Queue, Slot};
use kvkeep_protocol::{KeyDigest, TenantId, Time, prefetch_room};

use super::queues::Queues;

/// A key that is read costs the policy about this fraction of what a save or a removal does.
const READS_PER_NOTE: usize = 8;

/// Reads of some chains.
#[derive(Default)]
pub(crate) struct Uses {
    pub list: Vec<Use>,
    pub keys: Vec<KeyDigest>,
    /// The readable copies of those keys.
    pub slots: Vec<kvkeep_catalog::Slot>,
}

/// A read of one chain, head first. The ranges are of its [`Uses`].
pub(crate) struct Use {
    /// Given if the standbys should hear of it.
    pub tenant: Option<TenantId>,
    pub keys: Range<usize>,
    pub slots: Range<usize>,
    pub pin: bool,
}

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
    Used(Uses),
    /// A chain of which nothing is stored. The policy's clock counts those too.
    Missed,
    /// Gather this many more lots of a snapshot's ranks.
    Ranks(usize),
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
    /// Victims to choose once the rest has been seen to.
    pub wants: Vec<(Queues, usize)>,
    /// Until these are seen to, the policy's slots are not the catalog's.
    pub has_moves: bool,
    weight: usize,
}

impl Notes {
    /// The work that they stand for, in saves. Zero only if there are none.
    pub fn weight(&self) -> usize {
        self.weight
    }

    #[inline]
    pub fn push(&mut self, note: Note) {
        self.weight += if let Note::Used(uses) = &note { 1 + uses.slots.len() / READS_PER_NOTE } else { 1 };
        prefetch_room(&self.list);
        self.list.push(note);
    }

    pub fn want(&mut self, queues: Queues, count: usize) {
        self.weight += count;
        self.wants.push((queues, count));
    }

    /// Keeps the room, which the next batch will need.
    pub fn clear(&mut self) {
        self.list.clear();
        self.wants.clear();
        (self.has_moves, self.weight) = (false, 0);
    }
}
