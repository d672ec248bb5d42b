//! The blocks whose successor a save is about to store.
//!
//! A save's blocks wait for room and commit in any order, so the stored part of its chain seems to end where it does not.
//! Invariant: this is only advice to eviction. A missing or stale entry costs hits, and never keeps a put waiting for good.

use std::{collections::HashMap, time::Duration};

use foldhash::fast::FixedState;
use kvkeep_eviction::{Hint, Slot};
use kvkeep_protocol::{KeyDigest, Time};
use rustc_hash::FxHashMap;

/// As many as there may be reservations, in about 30 MB.
const MAX_GROWING: usize = 1 << 18;
const EXPIRE_EVERY: Duration = Duration::from_millis(50);

/// Each with its save's deadline. An abort leaves it here, since the client usually starts that block over.
pub(super) struct Growing {
    stored: FxHashMap<Slot, Time>,
    unstored: HashMap<KeyDigest, Time, FixedState>,
    next_expiry: Time,
}

impl Growing {
    pub fn new(hash_seed: u64) -> Self {
        let unstored = HashMap::with_hasher(FixedState::with_seed(hash_seed));
        Self { stored: FxHashMap::default(), unstored, next_expiry: Time::default() }
    }

    pub fn expect_after_slot(&mut self, parent: Slot, deadline: Time) {
        if self.stored.len() < MAX_GROWING {
            self.stored.insert(parent, deadline);
        }
    }

    pub fn expect_after_key(&mut self, parent: KeyDigest, deadline: Time) {
        if self.unstored.len() < MAX_GROWING {
            self.unstored.insert(parent, deadline);
        }
    }

    /// A block that `follows` another has been stored.
    pub fn stored(&mut self, slot: Slot, hint: &Hint, follows: Option<KeyDigest>) {
        match (hint.parent, follows) {
            (Some(parent), _) => _ = self.stored.remove(&parent),
            (None, Some(parent)) => _ = self.unstored.remove(&parent),
            (None, None) => {}
        }
        if let Some(deadline) = self.unstored.remove(&hint.key) {
            self.expect_after_slot(slot, deadline);
        }
    }

    pub fn removed(&mut self, slot: Slot) {
        self.stored.remove(&slot);
    }

    pub fn rename(&mut self, moves: &[(Slot, Slot)]) {
        for (from, to) in moves {
            if let Some(deadline) = self.stored.remove(from) {
                self.stored.insert(*to, deadline);
            }
        }
    }

    pub fn has(&self, slot: Slot) -> bool {
        self.stored.contains_key(&slot)
    }

    pub fn expire(&mut self, now: Time) {
        if now >= self.next_expiry {
            self.next_expiry = now + EXPIRE_EVERY;
            self.stored.retain(|_, deadline| now < *deadline);
            self.stored.shrink_to(4 * self.stored.len() + 1024);
            self.unstored.retain(|_, deadline| now < *deadline);
            self.unstored.shrink_to(4 * self.unstored.len() + 1024);
        }
    }
}
