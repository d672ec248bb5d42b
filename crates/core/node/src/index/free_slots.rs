//! Hands out slots, lowest first, so that a start reads only the front of a large index.

use std::collections::BTreeMap;

use kvkeep_protocol::Few;

pub(crate) struct FreeSlots {
    total: u32,
    used: u32,
    /// The free slots below `used`: the words of a bitmap that are not zero.
    holes: BTreeMap<u32, u64>,
    hole_count: u32,
}

impl FreeSlots {
    /// With no holes yet.
    pub fn above(used: u32, total: u32) -> Self {
        Self { total, used, holes: BTreeMap::new(), hole_count: 0 }
    }

    pub fn used(&self) -> u32 {
        self.used
    }

    pub fn take(&mut self, count: usize) -> Option<Few<u32>> {
        (count <= (self.hole_count + self.total - self.used) as usize)
            .then(|| (0..count).map(|_| self.next()).collect())
    }

    fn next(&mut self) -> u32 {
        let Some(mut word) = self.holes.first_entry() else {
            self.used += 1;
            return self.used - 1;
        };
        let slot = word.key() * u64::BITS + word.get().trailing_zeros();
        *word.get_mut() &= word.get() - 1;
        if *word.get() == 0 {
            word.remove();
        }
        self.hole_count -= 1;
        slot
    }

    pub fn give_back(&mut self, slot: u32) {
        let (word, bit) = (self.holes.entry(slot / u64::BITS).or_default(), 1 << (slot % u64::BITS));
        assert!(*word & bit == 0, "index slot {slot} was freed twice");
        *word |= bit;
        self.hole_count += 1;
    }
}
