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
pub(in crate::primary) struct Joining {
    states: BTreeMap<NamespaceNumber, State>,
    /// The bytes of the smallest put that each disk has lately failed, and until when that counts.
    failures: BTreeMap<NamespaceNumber, (u64, Time)>,
}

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
            match self.states.get(&disk) {
                _ if waiter.unjoinable.contains(&disk) || are_full && disk != first => false,
                Some(State::RestsUntil(_)) => false,
                None if next(disk).is_none() => free.free_bytes() >= bytes && !free.can_take(bytes, MAX_EXTENTS),
                _ => search.unused_bytes(disk) >= bytes,
            }
        };
        let mut able = search.evicting_from(first).filter(is_able).peekable();
        able.peek()?;
        let is_to_be_had = |&disk: &_| next(disk).is_none_or(|other| other.ticket > waiter.ticket);
        let drawbacks = |&disk: &_| (next(disk).is_some(), self.states.contains_key(&disk), search.is_disk_full(disk));
        Some(able.filter(is_to_be_had).min_by_key(drawbacks).ok_or(Wait::Holes))
    }

    /// Moves may outlast the put that they were ordered for.
    pub fn set_moving(&mut self, disk: NamespaceNumber, is_moving: bool) {
        if is_moving {
            self.states.insert(disk, State::Moving);
        } else if self.states.get(&disk) == Some(&State::Moving) {
            self.states.remove(&disk);
        }
    }

    /// The disk's node moves nothing, so for a while no put waits for it to.
    pub fn rest(&mut self, now: Time, disk: NamespaceNumber) {
        self.states.insert(disk, State::RestsUntil(now + REST_AFTER_FAILURE));
    }

    pub fn note_failure(&mut self, now: Time, disk: NamespaceNumber, bytes: u64) {
        if self.failures.get(&disk).is_none_or(|&(failed, _)| bytes <= failed) {
            self.failures.insert(disk, (bytes, now + REST_AFTER_FAILURE));
        }
    }

    /// Whether a put may evict between the disk's pins, trusting it to move them. After a failure only one of half the size may,
    /// so all that is evicted in vain is at most twice the first.
    pub(super) fn may_move_pins(&self, disk: NamespaceNumber, bytes: u64) -> bool {
        !matches!(self.states.get(&disk), Some(State::RestsUntil(_)))
            && self.failures.get(&disk).is_none_or(|&(failed, _)| bytes <= failed / 2)
    }

    pub(super) fn review(&mut self, now: Time) {
        self.states.retain(|_, it| !matches!(*it, State::RestsUntil(until) if until <= now));
        self.failures.retain(|_, &mut (_, until)| now < until);
    }

    /// The disk has been mounted again or forgotten.
    pub(super) fn forget(&mut self, disk: NamespaceNumber) {
        self.states.remove(&disk);
        self.failures.remove(&disk);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn after_a_failure_only_puts_of_half_the_size_may_move_pins_for_a_while() {
        let (mut joining, disk, began) = (Joining::default(), NamespaceNumber(0), Time::default());
        let allowed = |joining: &Joining| [500, 501, 4000].map(|bytes| joining.may_move_pins(disk, bytes));
        [1000, 2000].into_iter().for_each(|bytes| joining.note_failure(began, disk, bytes));
        [true, false].into_iter().for_each(|is_moving| joining.set_moving(disk, is_moving));
        joining.review(began + REST_AFTER_FAILURE / 2);
        assert_eq!(allowed(&joining), [true, false, false]);
        joining.review(began + REST_AFTER_FAILURE);
        assert_eq!(allowed(&joining), [true; 3]);
    }
}
