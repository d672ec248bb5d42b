//! A streaming load: one lookup, and then reads that are given buffers as those come free.
//!
//! It is one call, from its lookup until it is closed or its deadline comes. So, like any get, it gives what its keys held at
//! the lookup, and a removal that is confirmed meanwhile is concurrent with it. It must not serve as a location that is held,
//! though. Its reads look their keys up again once it has been left idle, or its client has learnt of a removal or a purge.
//!
//! The reads are one prefix. A gap in one ends all that lie behind it, and only the first under way decides when the head is due.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use kvkeep_protocol::{
    Time,
    probe::{self, Guard},
};

use crate::{CallId, Recompute, timing::Terms};

/// Far longer than a caller takes to empty a buffer.
const HELD_AFTER: Duration = Duration::from_secs(1);

/// What the calls of one streaming load share.
#[derive(Clone, Debug, Default)]
pub struct Stream(Arc<Mutex<State>>);

#[derive(Debug, Default)]
struct State {
    /// Its client's [count of removals](crate::context::Process::removals) as the lookup began, while that lookup may be used.
    removals: Option<u64>,
    last_active: Time,
    /// The calls under way, by their first blocks, with their bytes.
    calls: BTreeMap<(usize, CallId), u64>,
    /// The first block that will not be loaded, and the bytes before it.
    gap: Option<(usize, u64)>,
    /// The bytes up to the end of the last read so far.
    asked_bytes: u64,
    /// If its timeout gives it a rate: that, when it began, and the bytes before each block and then of all.
    implied: Option<(Recompute, Time, Vec<u64>)>,
}

/// One call's place in a stream.
pub(crate) struct Member {
    stream: Stream,
    first: usize,
    call: CallId,
    /// Of the calls for earlier blocks that were under way as it began.
    pub bytes_in_front: u64,
}

impl Stream {
    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap()
    }

    /// Its lookup begins.
    pub(crate) fn open(self, now: Time, removals: u64, call: CallId) -> Member {
        *self.state() = State { removals: Some(removals), last_active: now, ..State::default() };
        self.join(0, 0..0, call)
    }

    /// Whether a read that begins now may go by the first lookup.
    pub(crate) fn is_current(&self, now: Time, removals: u64) -> bool {
        let mut state = self.state();
        let was_held = state.calls.is_empty() && now - state.last_active >= HELD_AFTER;
        state.removals.take_if(|at_lookup| (was_held || *at_lookup != removals) && !probe::broken(Guard::HeldStreams));
        state.removals.is_some()
    }

    /// The rate that its timeout gives it, for a read of these blocks that begins now.
    pub(crate) fn implied_rate(&self, now: Time, blocks: Range<usize>) -> Option<Recompute> {
        let state = self.state();
        let (rate, began, before) = state.implied.as_ref()?;
        let (bytes_before, bytes_after) = (*before.get(blocks.start)?, before.last()? - before.get(blocks.end)?);
        Some(Recompute { spent: now - *began, bytes_before, bytes_after, ..*rate })
    }

    /// A read begins at this block, and is for these bytes of the prefix.
    pub(crate) fn join(self, first: usize, bytes: Range<u64>, call: CallId) -> Member {
        let mut state = self.state();
        let bytes_in_front = state.calls.range(..(first, call)).map(|(_, bytes)| bytes).sum();
        state.calls.insert((first, call), bytes.end - bytes.start);
        state.asked_bytes = state.asked_bytes.max(bytes.end);
        drop(state);
        Member { stream: self, first, call, bytes_in_front }
    }

    /// Nothing is loaded from this block on, which has so many bytes before it. Gives the calls that must hear of that.
    pub(crate) fn end_at(&self, block: usize, bytes: u64) -> Vec<CallId> {
        let mut state = self.state();
        if state.gap.is_some_and(|(gap, _)| gap <= block) {
            return Vec::new();
        }
        state.gap = Some((block, bytes));
        state.calls.keys().map(|&(_, call)| call).collect()
    }
}

impl Member {
    /// Its lookup has found blocks of these sizes, which are to keep the pace that its timeout implies.
    pub fn imply_rate(&self, terms: &Terms, sizes: impl Iterator<Item = u64>) {
        let mut before = vec![0u64];
        sizes.for_each(|size| before.push(before[before.len() - 1].saturating_add(size)));
        let rate = Recompute::implied(before[before.len() - 1], terms.timeout());
        self.stream.state().implied = rate.map(|rate| (rate, terms.began, before));
    }

    /// As [`Stream::end_at`], for a block counted from this call's first.
    pub fn end_at(&self, index: usize, bytes: u64) -> Vec<CallId> {
        self.stream.end_at(self.first + index, bytes)
    }

    pub fn is_behind_a_gap(&self) -> bool {
        self.stream.state().gap.is_some_and(|(gap, _)| gap <= self.first)
    }

    /// The bytes before the stream's gap, if it has one.
    pub fn most_bytes(&self) -> u64 {
        self.stream.state().gap.map_or(u64::MAX, |(_, bytes)| bytes)
    }

    pub fn asked_bytes(&self) -> u64 {
        self.stream.state().asked_bytes
    }

    /// Whether no earlier block is being read.
    pub fn leads(&self) -> bool {
        self.stream.state().calls.keys().next().is_some_and(|&(first, _)| first == self.first)
    }

    /// Gives the call that leads from now on.
    pub fn leave(self, now: Time) -> Option<CallId> {
        let mut state = self.stream.state();
        state.calls.remove(&(self.first, self.call));
        state.last_active = now;
        state.calls.keys().next().map(|&(_, call)| call)
    }
}
