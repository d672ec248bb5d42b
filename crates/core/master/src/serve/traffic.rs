//! Whether the clients ask so little that no queue can be of their making.
//!
//! A client can't tell a full link from a long one, and rests for either. Only the primary sees how much all of them send.

use std::time::Duration;

use kvkeep_protocol::Time;

use crate::Lookups;

/// Lookups, and keys in other requests, at all the masters together. At 2 KB each, that is a sixtieth of a 1 Gbit/s link.
const CALM_PER_PERIOD: u64 = 1000;
const PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Traffic {
    since: Time,
    lookups_before: u64,
    keys: u64,
    was_calm: bool,
}

impl Traffic {
    pub fn asked(&mut self, keys: usize) {
        self.keys += keys as u64;
    }

    pub fn tick(&mut self, now: Time, lookups: &Lookups) {
        if now - self.since >= PERIOD {
            *self = Self { since: now, lookups_before: answered(lookups), keys: 0, was_calm: self.is_light(lookups) };
        }
    }

    /// This period counts too, or the first second of a burst would teach clients to accept its queue.
    pub fn is_calm(&self, lookups: &Lookups) -> bool {
        self.was_calm && self.is_light(lookups)
    }

    fn is_light(&self, lookups: &Lookups) -> bool {
        self.keys + answered(lookups).saturating_sub(self.lookups_before) <= CALM_PER_PERIOD
    }
}

fn answered(lookups: &Lookups) -> u64 {
    lookups.add_totals(Default::default()).lookup_micros.iter().sum()
}
