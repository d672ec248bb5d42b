//! Every slot's rank, gathered for a snapshot a little at a time.
//!
//! That begins when the catalog's image is frozen, so a few belong to later records, which costs only hits.

use kvkeep_catalog::Slot;
use kvkeep_eviction::Policy;

use super::{Retention, notes::Note, ranked};

/// Some 50 microseconds of work, so that requests hardly wait for it.
const LOT_SLOTS: usize = 1 << 13;

pub(crate) struct Ranks {
    lots: Vec<Vec<u32>>,
    slots: u32,
}

impl Ranks {
    pub fn of_slots(slots: u32) -> Self {
        Self { lots: Vec::new(), slots }
    }

    pub fn gather(&mut self, policy: &Policy, lots: usize) {
        for first in (0..self.slots).step_by(LOT_SLOTS).skip(self.lots.len()).take(lots) {
            let slots = first..self.slots.min(first.saturating_add(LOT_SLOTS as u32));
            self.lots.push(slots.map(|slot| policy.rank(ranked(Slot(slot))).0).collect());
        }
    }

    pub fn is_whole(&self) -> bool {
        self.lots.len() * LOT_SLOTS >= self.slots as usize
    }

    pub fn of(&self, slot: Slot) -> u32 {
        self.lots[slot.0 as usize / LOT_SLOTS][slot.0 as usize % LOT_SLOTS]
    }
}

impl Retention {
    pub fn begin_ranks(&mut self, ranks: Ranks) {
        self.recall().ranks = Some(ranks);
    }

    /// Gives the ranks if they are whole, and otherwise has more gathered.
    pub fn gather_ranks(&mut self, lots: usize) -> Option<Ranks> {
        if self.is_at_hand() {
            self.recall();
        }
        if self.whole_ranks.is_none() {
            self.notes.push(Note::Ranks(lots));
        }
        self.whole_ranks.take()
    }
}
