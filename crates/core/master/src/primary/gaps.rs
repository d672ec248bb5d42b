//! The keys at which prefixes have just missed. Whoever missed is now computing that block, and will save it.
//!
//! A key is remembered for one to two rounds from its first miss, however often it misses meanwhile. Only a hint rests
//! on this, so a hash stands for the key, and a flood goes unrecorded.

use std::{collections::HashSet, hash::BuildHasher};

use foldhash::fast::FixedState;
use kvkeep_catalog::Name;

/// 300,000 prefixes a second, in tables that stay in a core's cache.
const MAX_PER_ROUND: usize = 14_000;

pub(super) struct Gaps {
    /// Those of this round, and of the last.
    rounds: [HashSet<u64, FixedState>; 2],
    hasher: FixedState,
}

impl Gaps {
    pub fn new(hash_seed: u64) -> Self {
        Self { rounds: Default::default(), hasher: FixedState::with_seed(hash_seed) }
    }

    /// Notes a miss, and says whether it is news.
    pub fn is_first_miss(&mut self, name: Name) -> bool {
        let hash = self.hasher.hash_one(name);
        let is_first = !self.rounds.iter().any(|round| round.contains(&hash));
        if is_first && self.rounds[0].len() < MAX_PER_ROUND {
            self.rounds[0].insert(hash);
        }
        is_first
    }

    pub fn next_round(&mut self) {
        self.rounds.swap(0, 1);
        self.rounds[0].clear();
    }
}
