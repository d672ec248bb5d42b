//! Keeps each tenant's pins to their part of its quota, before a disk lifts anyone else's.

use std::collections::{BTreeMap, BTreeSet};

use kvkeep_catalog::TenantNumber;
use kvkeep_eviction::{Counted, PinBound, Policy};
use kvkeep_protocol::Time;

use super::{Scope, queues::Queues};

#[derive(Default)]
pub(super) struct PinQuotas {
    parts: BTreeMap<TenantNumber, u64>,
    /// Those that have not been seen within their part since it changed or they pinned something.
    unchecked: BTreeSet<TenantNumber>,
}

impl PinQuotas {
    pub fn set(&mut self, parts: &[(TenantNumber, u64)]) {
        self.parts = parts.iter().copied().collect();
        self.unchecked = self.parts.keys().copied().collect();
    }

    pub fn pinned(&mut self, tenant: TenantNumber) {
        self.unchecked.extend(self.parts.contains_key(&tenant).then_some(tenant));
    }

    /// Gives the bytes that are still past those parts, since one call lifts only so many.
    pub fn lift(&mut self, now: Time, policy: &mut Policy, queues: &Queues) -> u64 {
        let mut left_over = 0;
        self.unchecked.retain(|tenant| {
            let (own, part) = (queues.within(Scope::Tenant(*tenant)), self.parts[tenant]);
            let excess = |policy: &Policy| policy.pinned_bytes(own, Counted::Asked).saturating_sub(part);
            if excess(policy) == 0 {
                return false;
            }
            policy.limit_pins(now, own, PinBound::Bytes(part), |_| true);
            left_over += excess(policy);
            true
        });
        left_over
    }
}
