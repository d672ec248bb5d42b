//! Whether the last block of a save should be a run of its own. See journal/packed-hit-rate.md.
//!
//! Some callers end each prompt with a partial block, which the next turn replaces. Alone it is the first to be evicted, but in a
//! run it would stay as long as its conversation. Others save only whole blocks, and would pay a record a save for nothing.

use crate::{Slot, View};

/// Turns that replaced a last block must lead those that went on from one by this much. Twice as much is remembered.
const LEAD: u8 = 32;
/// So it is enough if a quarter of a tenant's turns do.
const REPLACED_WEIGHT: u8 = 3;
/// In a longer run one block wastes under 3% of the room, which is not worth a record.
const LONGEST_CUT_RUN: usize = 32;

/// What one tenant's recent turns did with the last blocks of the turns before.
#[derive(Clone, Copy, Default)]
pub struct Endings(u8);

impl Endings {
    /// A save goes on from a block of `parent`, which has so many more after that one.
    pub fn saw_save(&mut self, policy: &View, parent: Slot, blocks_after: usize) {
        let has_child = policy.children(parent).next().is_some();
        self.0 = match (blocks_after, has_child) {
            // Its last block was cut off, and has been evicted since.
            (0, false) if self.0 >= LEAD && policy.rank(parent).history().tip => self.0,
            (0, false) => self.0.saturating_sub(1),
            (1, false) | (0, true) if !policy.is_shared(parent) => (self.0 + REPLACED_WEIGHT).min(2 * LEAD),
            _ => self.0,
        };
    }

    /// For a run of this many blocks that ends its chain.
    pub fn cuts_last_of(self, blocks: usize) -> bool {
        self.0 >= LEAD && (2..=LONGEST_CUT_RUN).contains(&blocks)
    }
}
