//! Before version 8 a pin was a flag that stayed for ever, and only each master's own eviction policy knew whether it still
//! held. So those releases' snapshots differ from each other, and from their logs.
//!
//! What they marked is therefore only a note to the first primary, which pins it all through the log and then clears the
//! notes. Every master so ends with the same pins, whatever it was started from.

use std::{collections::BTreeMap, sync::Arc};

use crate::{Catalog, Name};

/// Each with whether the policy still held it pinned, as far as that is known.
pub(crate) type OldPins = Arc<BTreeMap<Name, bool>>;

/// In version 2 a stored key was pinned in its rank alone, and in every version so were the blocks that lead to a pin.
const PINNED_IN_RANK: u32 = 1 << 10;

/// Whether a record of an old snapshot is to be noted, and as what.
pub(crate) fn old_pin(is_flagged: bool, rank: u32) -> Option<bool> {
    let is_held = rank & PINNED_IN_RANK != 0;
    (is_flagged || is_held).then_some(is_held)
}

impl Catalog {
    /// What an earlier release pinned and no primary has taken over yet, each with whether it is known not to have lapsed.
    pub fn old_pins(&self) -> impl Iterator<Item = (Name, bool)> {
        self.old_pins.iter().map(|(&name, &is_held)| (name, is_held))
    }

    pub(crate) fn note_old_pin(&mut self, name: Name, is_held: bool) {
        if self.holder(name).is_some() {
            *Arc::make_mut(&mut self.old_pins).entry(name).or_default() |= is_held;
        }
    }

    /// Does nothing while the key holds an object.
    pub(crate) fn forget_old_pin(&mut self, name: Name) {
        if self.old_pins.contains_key(&name) && self.holder(name).is_none() {
            Arc::make_mut(&mut self.old_pins).remove(&name);
        }
    }
}
