//! When the nodes can't take all of a tenant's saves, only the prefixes likeliest to be read are granted.
//!
//! Nodes refuse writes too, and in the same order. But by then a save has held its room for seconds, at the cost of stored
//! objects, its other blocks have been written for nothing, and full links have held up the loads' own packets.
//!
//! Invariant: nothing is declined for a tenant until one of its saves has been given up, nor for long once the nodes have
//! time. So writers that wait for their turn, however many, lose nothing.

use std::collections::BTreeMap;

use kvkeep_protocol::{KeyDigest, TenantId, Time, limits::HEARTBEAT};

/// The load of writes to hold the nodes at. It counts their queues too, which so stay short.
const TARGET: f64 = 0.9;
/// How far a cutoff moves at each heartbeat, for each part of the load that is off target. Loads are averaged over four
/// heartbeats, so much more would overshoot.
const GAIN: f64 = 0.1;
/// The best saves are always granted.
const LEAST_CUTOFF: f64 = 0.05;

/// From 0 to 1, by a chain's first unsaved key. If chains that are equally likely shared one standing, a cutoff would grant all of
/// them or none, and the drives would be flooded and idle by turns.
pub(super) fn place_among_equals(key: KeyDigest) -> f64 {
    f64::from(key.0[15]) / 256.0
}

#[derive(Default)]
pub(in crate::primary) struct Admission {
    /// The worst standing that is granted, from 0 to 1. A tenant with no entry is granted everything.
    cutoffs: BTreeMap<TenantId, f64>,
    next_review: Time,
}

impl Admission {
    /// A client has given up a save for lack of time.
    pub fn fell_short(&mut self, tenant: TenantId) {
        self.cutoffs.entry(tenant).or_insert(1.0);
    }

    pub fn admits(&self, tenant: TenantId, standing: f64) -> bool {
        self.cutoffs.get(&tenant).is_none_or(|&cutoff| standing <= cutoff)
    }

    /// `writing` gives the mean load of writes on the nodes' disks.
    pub fn review(&mut self, now: Time, writing: impl FnOnce() -> f64) {
        if self.cutoffs.is_empty() || now < self.next_review {
            return;
        }
        self.next_review = now + HEARTBEAT;
        let step = GAIN * (TARGET - writing());
        self.cutoffs.retain(|_, cutoff| {
            *cutoff = (*cutoff + step).max(LEAST_CUTOFF);
            *cutoff < 1.0
        });
    }
}
