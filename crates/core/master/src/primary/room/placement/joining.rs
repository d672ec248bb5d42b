//! Which disk joins its holes for a copy that fits in none. [`moves`](crate::primary::copies) does the work, for the waiter
//! that is next in the disk's line.
//!
//! Invariant: while the disks have room, a put evicts only once every disk that has its room has failed to join it.

use std::{collections::BTreeMap, time::Duration};

use kvkeep_catalog::NamespaceNumber;
use kvkeep_protocol::{Time, limits::MAX_EXTENTS};

use super::search::{DISKS_TRIED, Search};
use crate::primary::room::{
    parked::Wait,
    queue::{Line, Waiter},
};

const REST_AFTER_FAILURE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq)]
enum State {
    Moving,
    /// Its node has failed to move anything.
    RestsUntil(Time),
}

#[derive(Default)]
pub(in crate::primary) struct Joining(BTreeMap<NamespaceNumber, State>);

impl Joining {
    /// For a copy that has found no room. `None` if it should evict. It waits if each disk that could is busy for an older put.
    /// Full disks join holes only for a copy that `has_evicted` its room there, between pins.
    pub(super) fn choose(
        &self,
        search: &Search,
        first: NamespaceNumber,
        waiter: &Waiter,
        has_evicted: bool,
    ) -> Option<Result<NamespaceNumber, Wait>> {
        if waiter.next_in.contains(&Line::Holes(first)) {
            return Some(Ok(first));
        }
        let is_own = search.need.is_own(first);
        let are_full = if is_own { search.is_disk_full(first) } else { !search.has_room_in_reach(first) };
        if are_full && !has_evicted || waiter.unjoinable.len() >= DISKS_TRIED {
            return None;
        }
        let (bytes, next) = (search.need.bytes, |disk| search.queue.next(Line::Holes(disk)));
        let is_able = |&disk: &_| {
            let free = search.open(disk).expect("it was just checked").free_map();
            // What puts under way hold is not in holes. What moves hold comes free again.
            match self.0.get(&disk) {
                _ if waiter.unjoinable.contains(&disk) || are_full && disk != first => false,
                Some(State::RestsUntil(_)) => false,
                None if next(disk).is_none() => free.free_bytes() >= bytes && !free.can_take(bytes, MAX_EXTENTS),
                _ => search.unused_bytes(disk) >= bytes,
            }
        };
        let mut able = search.evicting_from(first).filter(is_able).peekable();
        able.peek()?;
        let is_to_be_had = |&disk: &_| next(disk).is_none_or(|other| other.ticket > waiter.ticket);
        let drawbacks = |&disk: &_| (next(disk).is_some(), self.0.contains_key(&disk), search.is_disk_full(disk));
        Some(able.filter(is_to_be_had).min_by_key(drawbacks).ok_or(Wait::Holes))
    }

    /// Moves may outlast the put that they were ordered for.
    pub fn set_moving(&mut self, disk: NamespaceNumber, is_moving: bool) {
        if is_moving {
            self.0.insert(disk, State::Moving);
        } else if self.0.get(&disk) == Some(&State::Moving) {
            self.0.remove(&disk);
        }
    }

    /// The disk's node moves nothing, so for a while no put waits for it to.
    pub fn rest(&mut self, now: Time, disk: NamespaceNumber) {
        self.0.insert(disk, State::RestsUntil(now + REST_AFTER_FAILURE));
    }

    pub(super) fn is_resting(&self, disk: NamespaceNumber) -> bool {
        matches!(self.0.get(&disk), Some(State::RestsUntil(_)))
    }

    pub(super) fn review(&mut self, now: Time) {
        self.0.retain(|_, it| !matches!(*it, State::RestsUntil(until) if until <= now));
    }

    /// The disk has been mounted again or forgotten.
    pub(super) fn forget(&mut self, disk: NamespaceNumber) {
        self.0.remove(&disk);
    }
}
