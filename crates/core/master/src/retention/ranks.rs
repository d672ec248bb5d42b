//! Every slot's rank, gathered for a snapshot a little at a time.
//!
//! That begins when the catalog's image is frozen, so a few belong to later records, which costs only hits.

use kvkeep_catalog::Slot;
use kvkeep_eviction::Policy;
use kvkeep_protocol::Time;

use super::ranked;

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

    pub fn gather(&mut self, now: Time, policy: &Policy, lots: usize) {
        for lot in self.lots.iter_mut().skip(self.gathered).take(lots) {
            let slots = ((self.gathered * LOT_SLOTS) as u32..self.slots).take(LOT_SLOTS);
            lot.clear();
            lot.extend(slots.map(|slot| policy.rank(now, ranked(Slot(slot))).0));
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
