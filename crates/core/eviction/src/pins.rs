//! What it takes to bound soft pins by bytes and by time, when an entry has room for neither.

use std::{collections::VecDeque, time::Duration};

use kvkeep_protocol::{Time, limits::BLOCK_BYTES};

/// A pin lapses once its block has gone unread for this long.
pub const PIN_LIFETIME: Duration = Duration::from_secs(30 * 60);
const MARK_EVERY: Duration = Duration::from_secs(60);

/// The most that may stay pinned.
#[derive(Clone, Copy, PartialEq)]
pub enum PinBound {
    /// The largest go first, and then the oldest.
    Bytes(u64),
    /// The oldest go first.
    Records(u64),
}

/// The pinned copies of a queue.
#[derive(Clone, Copy, Default)]
pub struct Pins {
    /// Within 13%, as sizes are rounded.
    pub bytes: u64,
    pub records: u64,
    /// Those of them that did not inherit their pin.
    pub asked_records: u64,
}

/// A copy's size in the few bits that its entry has to spare: three steps to each doubling.
#[derive(Clone, Copy)]
pub struct Size(u32);

impl Size {
    pub const BITS: u32 = 6;

    pub fn of(bytes: u64) -> Self {
        Self((bytes / BLOCK_BYTES).clamp(1, 1 << 20).pow(3).ilog2())
    }

    /// Within 13%.
    pub fn bytes(self) -> u64 {
        ([18, 23, 29][self.0 as usize % 3] * BLOCK_BYTES / 16) << (self.0 / 3)
    }

    pub fn pack(self) -> u32 {
        self.0
    }

    /// Ignores all but the low [`Self::BITS`].
    pub fn unpack(bits: u32) -> Self {
        Self(bits % (1 << Self::BITS))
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
    pub fn is_due(&self, now: Time) -> bool {
        now >= self.next_mark
    }

    pub fn advance(&mut self, now: Time, tick: u32) {
        if self.is_due(now) {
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
