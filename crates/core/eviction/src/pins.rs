//! The bounds on soft pins.
//!
//! Invariant: a pin holds only while its block is in use and pins are a small share of the bytes that compete with them.

use std::{collections::VecDeque, iter::Sum, time::Duration};

use kvkeep_protocol::{Time, limits::BLOCK_BYTES};

/// A pin lapses once its block has gone unread for this long.
pub const PIN_LIFETIME: Duration = Duration::from_secs(30 * 60);
/// While more than this share of the bytes that compete for a space is pinned, eviction lifts pins.
pub const PINNED_SHARE: f64 = 0.25;
const MARK_EVERY: Duration = Duration::from_secs(60);

/// A copy's size in the few bits that its entry has to spare: three steps to each doubling.
#[derive(Clone, Copy)]
pub struct Size(u32);

impl Size {
    pub const BITS: u32 = 6;

    pub fn of(bytes: u64) -> Self {
        Self((bytes / BLOCK_BYTES).clamp(1, 1 << 20).pow(3).ilog2())
    }

    /// In proportion to its bytes, within 13%.
    pub fn weight(self) -> u64 {
        [12, 15, 19][self.0 as usize % 3] << (self.0 / 3)
    }

    pub fn pack(self) -> u32 {
        self.0
    }

    /// Ignores all but the low [`Self::BITS`].
    pub fn unpack(bits: u32) -> Self {
        Self(bits % (1 << Self::BITS))
    }
}

/// The weight of some copies, and of those among them that are pinned.
#[derive(Clone, Copy, Default)]
pub struct Shares {
    pub all: u64,
    pub pinned: u64,
}

impl Shares {
    pub fn is_overpinned(self) -> bool {
        self.pinned as f64 > self.all as f64 * PINNED_SHARE
    }
}

impl Sum for Shares {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |sum, part| Self { all: sum.all + part.all, pinned: sum.pinned + part.pinned })
    }
}

/// Converts [`PIN_LIFETIME`] to ticks, so that a block need not store a time.
#[derive(Default)]
pub struct PinClock {
    marks: VecDeque<(Time, u32)>,
    next_mark: Time,
    lapsed_before: Option<u32>,
}

impl PinClock {
    pub fn advance(&mut self, now: Time, tick: u32) {
        if now >= self.next_mark {
            self.mark(now, tick);
        }
    }

    #[cold]
    fn mark(&mut self, now: Time, tick: u32) {
        while let Some((time, _)) = self.marks.front()
            && now - *time >= PIN_LIFETIME + MARK_EVERY
        {
            self.marks.pop_front();
            // Whatever happened before the next mark happened within a minute of the one just dropped.
            self.lapsed_before = Some(self.marks.front().map_or(tick, |&(_, next)| next));
        }
        self.marks.push_back((now, tick));
        self.next_mark = now + MARK_EVERY;
    }

    pub fn has_lapsed(&self, tick: u32, age: u32) -> bool {
        self.lapsed_before.is_some_and(|before| age >= tick.wrapping_sub(before))
    }
}
