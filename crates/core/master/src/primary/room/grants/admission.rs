//! When the nodes can't take all of a tenant's saves, only the prefixes likeliest to be read are granted.
//!
//! Nodes refuse writes too, and in the same order. But by then a save has held its room for seconds, at the cost of stored
//! objects, its other blocks have been written for nothing, and full links have held up the loads' own packets.
//!
//! Invariant: nothing is declined for a tenant until one of its saves has been given up, nor for long once the nodes have
//! time. So writers that wait for their turn, however many, lose nothing. Nor does a tenant that writes far less than another.

use std::collections::BTreeMap;

use kvkeep_protocol::{KeyDigest, TenantId, Time, limits::HEARTBEAT};

/// The load of writes to hold the nodes at. It counts their queues too, which so stay short.
const TARGET: f64 = 0.9;
/// How far a cutoff moves at each heartbeat, for each part of the load that is off target. Loads are averaged over four
/// heartbeats, so much more would overshoot.
const GAIN: f64 = 0.1;
/// The best saves are always granted.
const LEAST_CUTOFF: f64 = 0.05;

/// A tenant is light while it is granted less than one part in this many of what another is. The load is then not its doing.
const LIGHT_PART: u64 = 2;
/// About so many heartbeats' grants count toward that.
const RECENT_HEARTBEATS: u64 = 16;

/// From 0 to 1, by a chain's first unsaved key. If chains that are equally likely shared one standing, a cutoff would grant all of
/// them or none, and the drives would be flooded and idle by turns.
pub(super) fn place_among_equals(key: KeyDigest) -> f64 {
    f64::from(key.0[15]) / 256.0
}

#[derive(Default)]
pub(in crate::primary) struct Admission {
    /// The worst standing that is granted, from 0 to 1. A tenant with no entry is granted everything.
    cutoffs: BTreeMap<TenantId, f64>,
    /// The bytes that each tenant has lately been granted. They are counted only while there is a cutoff.
    granted: BTreeMap<TenantId, u64>,
    most_granted: u64,
    next_review: Time,
}

impl Admission {
    /// A client has given up a save for lack of time.
    pub fn fell_short(&mut self, tenant: TenantId) {
        self.cutoffs.entry(tenant).or_insert(1.0);
    }

    pub fn granted(&mut self, tenant: TenantId, bytes: u64) {
        if !self.cutoffs.is_empty() {
            *self.granted.entry(tenant).or_default() += bytes;
        }
    }

    pub fn admits(&self, tenant: TenantId, standing: f64) -> bool {
        self.cutoffs.get(&tenant).is_none_or(|&cutoff| standing <= cutoff)
            || self.granted.get(&tenant).copied().unwrap_or(0) < self.most_granted / LIGHT_PART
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
        self.granted.retain(|_, bytes| {
            *bytes -= bytes.div_ceil(RECENT_HEARTBEATS);
            *bytes > 0 && !self.cutoffs.is_empty()
        });
        self.most_granted = self.granted.values().copied().max().unwrap_or(0);
    }
}
