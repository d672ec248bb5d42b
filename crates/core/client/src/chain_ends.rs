//! The blocks at which this client's latest prefixes ended, when it saved, matched or loaded them.
//!
//! A save that goes on from such a block counts on it, and is declined if it has gone, however long ago. A save that goes on from
//! any other missing block may mean to, as an engine with a sliding window does.

use std::{collections::BTreeSet, mem};

use kvkeep_protocol::KeyDigest;

/// At least this many are remembered, and at most twice as many, in about 2 MB.
const REMEMBERED: usize = 1 << 15;

#[derive(Default)]
pub(crate) struct ChainEnds {
    newer: BTreeSet<KeyDigest>,
    older: BTreeSet<KeyDigest>,
}

impl ChainEnds {
    pub fn note(&mut self, block: KeyDigest) {
        if self.newer.len() == REMEMBERED {
            self.older = mem::take(&mut self.newer);
        }
        self.newer.insert(block);
    }

    pub fn contains(&self, block: KeyDigest) -> bool {
        self.newer.contains(&block) || self.older.contains(&block)
    }

    /// For when the caller has been told that the block is gone, so that no window is declined for good.
    pub fn forget(&mut self, block: KeyDigest) {
        self.newer.remove(&block);
        self.older.remove(&block);
    }
}
