//! After new weights, the old key space's blocks go first.
//!
//! The policy goes by each block's past, so it would keep a dead prompt that was popular over a live one that is new. This walks the
//! records once, a few at each tick, and tells it which are superseded. Nothing is evicted sooner for that, so a fleet that turns
//! back finds whatever has not had to make room.

use std::mem;

use kvkeep_catalog::{Catalog, Slot, TenantNumber};
use kvkeep_protocol::{key_spaces::KeySpaceTag, probe};
use rustc_hash::FxHashSet;

use super::{MAX_CAUGHT_UP, Ranking, notes::Note};

/// At 100 ticks a second, a walk of 60 million records takes five minutes.
const SLOTS_PER_TICK: u32 = 2048;

pub(crate) type KeySpaceSet = FxHashSet<(TenantNumber, KeySpaceTag)>;

#[derive(Default)]
pub(super) struct Superseded {
    all: KeySpaceSet,
    /// Those that the walk is for.
    sought: KeySpaceSet,
    /// The walk goes round, so that frequent changes of weights don't keep it from the last slots.
    next: u32,
    slots_left: u32,
    /// The catalog's limit when the last walk began. Later slots hold later saves.
    slots: u32,
}

impl Ranking {
    pub fn set_superseded(&mut self, catalog: &Catalog, all: KeySpaceSet) {
        let walk = &mut self.superseded;
        let before = mem::replace(&mut walk.all, all);
        walk.sought.retain(|it| walk.slots_left > 0 && walk.all.contains(it));
        if !walk.all.is_subset(&before) {
            probe::reached("master: a key space was superseded");
            walk.sought.extend(walk.all.difference(&before));
            (walk.slots, walk.slots_left) = (catalog.slot_limit(), catalog.slot_limit());
        }
    }

    pub fn walk_superseded(&mut self, catalog: &Catalog) {
        let walk = &mut self.superseded;
        // Puts must still find the policy at hand.
        let may_walk = self.notes.weight() <= MAX_CAUGHT_UP / 2;
        for _ in 0..if may_walk { walk.slots_left.min(SLOTS_PER_TICK) } else { 0 } {
            let slot = Slot(walk.next);
            (walk.next, walk.slots_left) = ((walk.next + 1) % walk.slots, walk.slots_left - 1);
            let record = catalog.is_occupied(slot).then(|| catalog.record(slot));
            if record
                .and_then(|it| Some((it.tenant, it.object.key_space()?)))
                .is_some_and(|it| walk.sought.contains(&it))
            {
                self.notes.all.push(Note::Superseded(slot));
            }
        }
    }
}
