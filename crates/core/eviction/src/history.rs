//! What the policy remembers of a block's past, and the class that this puts it in.
//!
//! Invariant: every bit pattern is a valid history, so no log or snapshot can hold a bad one.

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::Few;

use crate::age::MAX_AGE;

pub const CLASSES: usize = 256;
/// The use level of blocks that many share, whose reads follow another rhythm than a conversation's.
pub const POPULAR: usize = 7;

/// A class's use level, its growth, and whether it is fresh and last. Each is below 8.
pub fn features(class: usize) -> [usize; 4] {
    [class & 7, class >> 3 & 7, class >> 6 & 1, class >> 7]
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct History {
    /// Earlier requests for this block, or for the conversation that it continues.
    pub uses: u8,
    /// How many new blocks its latest request brought, by [`growth`]. A conversation that gains a sentence usually
    /// goes on, and one that gains a document usually does not.
    pub growth: u8,
    /// The block itself has been asked for only once.
    pub fresh: bool,
    /// It ended a chain, so it may be a partial block that the next turn replaces.
    pub last: bool,
    /// It is the deepest block that the next turn is sure to include, so its key stands for its chain among the ghosts.
    pub tip: bool,
    /// It is never a victim.
    pub pinned: bool,
}

/// From 0, for a request that adds no whole block, to 5.
pub fn growth(new_blocks: usize) -> u8 {
    [2, 3, 8, 16, 64].iter().filter(|&&least| new_blocks >= least).count() as u8
}

impl History {
    pub const BITS: u32 = 11;
    pub const MAX_USES: u8 = 15;

    /// After one more request.
    pub fn reused(self) -> Self {
        Self { uses: (self.uses + 1).min(Self::MAX_USES), growth: 0, fresh: false, last: false, ..self }
    }

    pub fn class(self) -> usize {
        const USE_LEVELS: [usize; 16] = [0, 1, 2, 3, 4, 4, 5, 5, 5, 6, 6, 6, 6, 6, 6, POPULAR];
        USE_LEVELS[usize::from(self.uses)]
            | usize::from(self.growth) << 3
            | usize::from(self.fresh) << 6
            | usize::from(self.last) << 7
    }

    pub fn pack(self) -> u32 {
        let flags = [self.fresh, self.last, self.tip, self.pinned];
        let flags = flags.iter().rev().fold(0, |bits, &flag| bits << 1 | u32::from(flag));
        u32::from(self.uses) | u32::from(self.growth) << 4 | flags << 7
    }

    /// Ignores all but the low [`Self::BITS`].
    pub fn unpack(bits: u32) -> Self {
        let [fresh, last, tip, pinned] = [7, 8, 9, 10].map(|bit| bits >> bit & 1 == 1);
        Self { uses: (bits & 15) as u8, growth: (bits >> 4 & 7) as u8, fresh, last, tip, pinned }
    }
}

/// What the policy knows of a block, in a form that means the same on every master. Any value is safe.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rank(pub u32);

impl Rank {
    /// The same block, this many ticks later.
    pub fn older_by(self, ticks: u32) -> Self {
        Self::new(self.history(), self.age().saturating_add(ticks).min(crate::age::MAX_AGE))
    }

    /// From a rank for each block of some runs, which have these `lengths`, to one for each run. A run is worth what its first
    /// block is.
    pub fn of_runs(mut ranks: Few<Self>, lengths: impl Iterator<Item = usize>) -> Few<Self> {
        let (mut runs, mut first) = (0, 0);
        for length in lengths {
            let tip = ranks[first..first + length].iter().any(|rank| rank.history().tip);
            ranks[runs] = Self::new(History { tip, ..ranks[first].history() }, 0);
            (runs, first) = (runs + 1, first + length);
        }
        ranks.truncate(runs);
        ranks
    }

    /// Whether it has been asked for only once.
    pub fn is_fresh(self) -> bool {
        self.history().fresh
    }

    pub fn is_pinned(self) -> bool {
        self.history().pinned
    }

    pub fn with_pin(self, pinned: bool) -> Self {
        Self::new(History { pinned, ..self.history() }, self.age())
    }

    /// The age is kept as the leading bits of a float, good to one part in 8,000.
    pub(crate) fn new(history: History, age: u32) -> Self {
        Self(((age as f32).to_bits() << 1 >> History::BITS << History::BITS) | history.pack())
    }

    pub(crate) fn history(self) -> History {
        History::unpack(self.0)
    }

    pub(crate) fn age(self) -> u32 {
        (f32::from_bits(self.0 >> History::BITS << History::BITS >> 1) as u32).min(MAX_AGE)
    }
}
