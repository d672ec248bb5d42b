//! Every slot's rank, gathered for a snapshot a little at a time.
//!
//! That begins when the catalog's image is frozen, so a few belong to later records, which costs only hits.

use kvkeep_catalog::Slot;
use kvkeep_eviction::Policy;

use super::{Retention, notes::Note, ranked};

/// Some 50 microseconds of work, so that requests hardly wait for it.
const LOT_SLOTS: usize = 1 << 13;

/// Use one for every snapshot: the first touch of new memory can stop a thread for milliseconds.
#[derive(Default)]
pub(crate) struct Ranks {
    lots: Vec<Vec<u32>>,
    gathered: usize,
    slots: u32,
}

impl Ranks {
    pub fn begin(&mut self, slots: u32) {
        self.lots.resize_with((slots as usize).div_ceil(LOT_SLOTS), Vec::new);
        (self.gathered, self.slots) = (0, slots);
    }

    pub fn gather(&mut self, policy: &Policy, lots: usize) {
        for lot in self.lots.iter_mut().skip(self.gathered).take(lots) {
            let slots = ((self.gathered * LOT_SLOTS) as u32..self.slots).take(LOT_SLOTS);
            lot.clear();
            lot.extend(slots.map(|slot| policy.rank(ranked(Slot(slot))).0));
            self.gathered += 1;
        }
    }

    pub fn is_whole(&self) -> bool {
        self.gathered == self.lots.len()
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
