//! When to evict ahead of need, and when a chain could only evict itself.
//!
//! Invariant: evicting ahead leaves a disk at least 95% full, if its victims are no larger than recent puts and than 5% of
//! it. On a disk too small for both that and room for the next put, puts wait for an eviction.

use kvkeep_protocol::Time;

/// In thousandths. Disks that together have more than this free evict nothing ahead.
const FULL_PERMILLE: u64 = 50;
/// The free share of a disk that eviction aims for. Less would split objects into more extents.
const TARGET_PERMILLE: u64 = 40;
/// How much of that extra copies may borrow. It counts as free, since a put that needs it drops them.
const EXTRAS_PERMILLE: u64 = 30;
/// A little under 5%, since the largest put is remembered only roughly.
const MOST_FREE_PERMILLE: u64 = 47;
/// The most that one chain may fill. It leaves the headroom, and as much again for uneven disks.
const CHAIN_PERMILLE: u64 = 900;

/// Whether disks of this capacity in all, with this much free, should evict ahead of need.
pub fn is_full(capacity_bytes: u64, free_bytes: u64) -> bool {
    free_bytes <= capacity_bytes / 1000 * FULL_PERMILLE
}

/// The bytes of extra copies that a full disk keeps in its headroom.
pub fn extras_headroom(capacity_bytes: u64) -> u64 {
    capacity_bytes / 1000 * EXTRAS_PERMILLE
}

/// Whether an extra copy that leaves this much free leaves puts their part of the headroom. An urgent one may take half of that.
pub fn leaves_room_for_puts(capacity_bytes: u64, free_bytes: u64, is_urgent: bool) -> bool {
    free_bytes >= capacity_bytes / 1000 * (TARGET_PERMILLE - EXTRAS_PERMILLE) / if is_urgent { 2 } else { 1 }
}

/// Whether a put that needs `more` of a full disk, index or quota must wait for those that already hold or await some, and
/// evict nothing. They may all give up, so together they get no more than would count as full, or else one goes alone.
pub fn exceeds_allowance(capacity: u64, under_way: u64, more: u64) -> bool {
    under_way > 0 && (under_way + more).saturating_mul(1000 / FULL_PERMILLE) > capacity
}

/// What puts under way may hold of a full disk, index or quota.
pub fn allowance(capacity: u64) -> u64 {
    capacity / (1000 / FULL_PERMILLE)
}

/// What the puts that have long been under way hold of one disk, index or quota.
#[derive(Clone, Copy, Default)]
pub struct Stalled {
    total: u64,
    largest: u64,
    /// When a put first found room short beside them.
    short_since: Option<Time>,
    /// Of those that were granted before then. No stall was excused for them, so they took free room or kept to the allowance.
    early: u64,
}

impl Stalled {
    /// For counting the same puts again.
    pub fn emptied(self) -> Self {
        Self { short_since: self.short_since, ..Self::default() }
    }

    pub fn add(&mut self, granted: Time, amount: u64) {
        self.total += amount;
        self.early += if self.short_since.is_none_or(|since| granted < since) { amount } else { 0 };
        self.largest = self.largest.max(amount);
    }

    /// How much of it keeps no other put waiting: the early ones, or as much as may be under way at once. So a frozen writer
    /// stops nobody, and puts that stall one after another evict at most twice that.
    pub fn excuse(&mut self, now: Time, capacity: u64) -> u64 {
        self.short_since.get_or_insert(now);
        self.total.min(self.largest.max(allowance(capacity))).max(self.early)
    }
}

/// The most that one chain may take of so many bytes, slots or records.
pub fn longest_chain(room: u64) -> u64 {
    (u128::from(room) * u128::from(CHAIN_PERMILLE) / 1000) as u64
}

/// The bytes of objects that hosts with this much room each can hold, if they are enough for the copies. A host takes one copy of
/// an object. Puts are not steered to the largest, so those count for no more than the least of the `copies` largest.
pub fn room_for_copies(mut hosts: Vec<u64>, copies: usize) -> Option<u64> {
    hosts.sort_unstable_by(|a, b| b.cmp(a));
    let most = *hosts.get(copies - 1)?;
    Some(hosts.iter().map(|&room| room.min(most)).sum::<u64>() / copies as u64)
}

/// Decides how much of one disk to keep free.
#[derive(Clone, Debug, Default)]
pub struct Headroom {
    /// The largest footprint of the last thousand or so puts.
    largest_put_bytes: u64,
}

impl Headroom {
    pub fn saw_put(&mut self, bytes: u64) {
        self.largest_put_bytes = bytes.max(self.largest_put_bytes - self.largest_put_bytes / 1024);
    }

    pub fn target_bytes(&self, capacity_bytes: u64) -> u64 {
        let share = |permille| capacity_bytes * permille / 1000;
        // The last victim may overshoot by its whole size, which matters on a disk that holds few.
        share(TARGET_PERMILLE).min(share(MOST_FREE_PERMILLE).saturating_sub(self.largest_put_bytes))
    }
}
