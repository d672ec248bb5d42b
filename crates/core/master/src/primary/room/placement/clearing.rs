//! Which disk joins its holes for a put that fits in none. [`moves`](crate::primary::copies) does the work.
//!
//! A disk clears windows for one put at a time, for as long as that put's claim lasts. Puts take the disks in the order in
//! which they began to wait, also from each other, so none starves and no two wait for each other.
//! Invariant: while the disks have room, a put evicts only once every disk that has its room has failed to join it.

use std::{collections::BTreeMap, time::Duration};

use kvkeep_catalog::{Name, NamespaceNumber};
use kvkeep_protocol::{Few, Time, limits::MAX_EXTENTS};

use super::{room::DISKS_TRIED, search::Search};
use crate::{context::Context, primary::room::eviction::CLAIM_LIFETIME};

const REST_AFTER_FAILURE: Duration = Duration::from_secs(10);

/// One copy of a put.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::primary) struct Clearing {
    pub name: Name,
    pub copy: usize,
    pub bytes: u64,
    /// Whether it yields, and then lower for a put that has waited longer.
    ticket: (bool, u64),
}

struct Waiter {
    ticket: u64,
    until: Time,
    /// The disks that can't join enough holes for it.
    failed: Few<NamespaceNumber>,
}

#[derive(Clone, Copy)]
enum Hindrance {
    Moving,
    /// Its node has failed to move anything.
    RestsUntil(Time),
}

pub(super) enum Turn {
    /// With the put that has lost its turn there.
    On(NamespaceNumber, Option<Clearing>),
    /// Each disk that could is clearing for an earlier put.
    Later(NamespaceNumber),
}

#[derive(Default)]
pub(in crate::primary) struct Clearings {
    by_disk: BTreeMap<NamespaceNumber, Clearing>,
    waiters: BTreeMap<Name, Waiter>,
    hindrances: BTreeMap<NamespaceNumber, Hindrance>,
    last_ticket: u64,
}

impl Clearings {
    pub fn on(&self, disk: NamespaceNumber) -> Option<Clearing> {
        self.by_disk.get(&disk).copied()
    }

    pub fn disks(&self) -> impl Iterator<Item = NamespaceNumber> {
        self.by_disk.keys().copied()
    }

    /// For a copy that has found no room. `None` if it should evict. One that `yields` goes after all that do not.
    pub(super) fn take_turn(
        &mut self,
        cx: &Context,
        search: &Search,
        first: NamespaceNumber,
        yields: bool,
    ) -> Option<Turn> {
        let (name, copy, bytes) = (search.need.name, search.need.beside.len(), search.need.bytes);
        let goes_on = self.on(first).is_some_and(|it| (it.name, it.copy, it.bytes) == (name, copy, bytes));
        let able = if goes_on { vec![first] } else { self.able_disks(cx, search, first) };
        let &some_disk = able.first()?;
        self.last_ticket += 1;
        let new = Waiter { ticket: self.last_ticket, until: cx.now, failed: Few::new() };
        let waiter = self.waiters.entry(name).or_insert(new);
        waiter.until = cx.now + CLAIM_LIFETIME;
        let ticket = (yields, waiter.ticket);

        let is_to_be_had = |&disk: &_| self.on(disk).is_none_or(|other| other.ticket >= ticket);
        let drawbacks = |&disk: &_| (self.on(disk).is_some(), self.is_moving(disk), search.is_disk_full(disk));
        let Some(home) = able.into_iter().filter(is_to_be_had).min_by_key(drawbacks) else {
            return Some(Turn::Later(some_disk));
        };
        let clearing = Clearing { name, copy, bytes, ticket };
        Some(Turn::On(home, self.by_disk.insert(home, clearing).filter(|&other| other != clearing)))
    }

    /// Those that have the copy's room, but in small holes or kept for another. None if the disks are full.
    fn able_disks(&mut self, cx: &Context, search: &Search, first: NamespaceNumber) -> Vec<NamespaceNumber> {
        let are_full = match search.need.is_own(first) {
            true => search.is_disk_full(first),
            false => !search.has_room_in_reach(first),
        };
        let failed = self.waiters.get_mut(&search.need.name).map_or_else(Few::new, |waiter| {
            waiter.until = cx.now + CLAIM_LIFETIME;
            waiter.failed.clone()
        });
        if are_full || failed.len() >= DISKS_TRIED {
            return Vec::new();
        }
        let bytes = search.need.bytes;
        let is_able = |&disk: &_| {
            let free = search.open(disk).expect("it was just checked").free_map();
            // What puts under way hold is not in holes. What moves hold comes free again.
            match self.hindrances.get(&disk) {
                _ if failed.contains(&disk) => false,
                Some(Hindrance::RestsUntil(_)) => false,
                None if self.on(disk).is_none() => free.free_bytes() >= bytes && !free.can_take(bytes, MAX_EXTENTS),
                _ => search.unused_bytes(disk) >= bytes,
            }
        };
        search.evicting_from(first).filter(is_able).collect()
    }

    fn is_moving(&self, disk: NamespaceNumber) -> bool {
        matches!(self.hindrances.get(&disk), Some(Hindrance::Moving))
    }

    /// Moves may outlast the put that they were ordered for.
    pub fn set_moving(&mut self, disk: NamespaceNumber, is_moving: bool) {
        if is_moving {
            self.hindrances.insert(disk, Hindrance::Moving);
        } else if self.is_moving(disk) {
            self.hindrances.remove(&disk);
        }
    }

    /// The disk can't join enough holes for its put, which tries another.
    pub fn fail(&mut self, disk: NamespaceNumber) {
        if let Some(waiter) = self.by_disk.remove(&disk).and_then(|clearing| self.waiters.get_mut(&clearing.name)) {
            waiter.failed.push(disk);
        }
    }

    /// The disk's node moves nothing, so for a while no put waits for it to.
    pub fn rest(&mut self, now: Time, disk: NamespaceNumber) {
        self.fail(disk);
        self.hindrances.insert(disk, Hindrance::RestsUntil(now + REST_AFTER_FAILURE));
    }

    pub(super) fn retain(&mut self, mut keep: impl FnMut(NamespaceNumber, &Clearing) -> bool) {
        self.by_disk.retain(|&disk, clearing| keep(disk, clearing));
    }

    pub(super) fn review(&mut self, now: Time) {
        self.waiters.retain(|_, waiter| now < waiter.until);
        self.hindrances.retain(|_, it| !matches!(*it, Hindrance::RestsUntil(until) if until <= now));
    }

    /// The disk has been mounted again or forgotten.
    pub(super) fn forget(&mut self, disk: NamespaceNumber) {
        self.by_disk.remove(&disk);
        self.hindrances.remove(&disk);
    }
}
