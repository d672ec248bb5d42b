//! Which tenant's transfer gets a queue's next turn. This is start-time fair queueing: the tenant that has started the fewest
//! bytes goes first, and one that has been idle counts as only so far behind the busy ones.

use std::collections::BTreeMap;

use super::Owner;

/// What an idle tenant may save up, so that its whole load passes the others and not just the first block.
const CREDIT: u64 = 256 << 20;

#[derive(Default)]
pub(super) struct Shares {
    started_bytes: BTreeMap<Owner, u64>,
    /// The highest place that a transfer has started from. Tenants that always have more to move are there or beyond.
    front: u64,
}

impl Shares {
    /// The least goes first.
    pub fn place(&self, tenant: Owner) -> u64 {
        self.started_bytes.get(&tenant).copied().unwrap_or_default()
    }

    /// Whether the tenant has lately had clearly less than the busiest.
    pub fn is_light(&self, tenant: Owner) -> bool {
        self.place(tenant) + CREDIT / 16 < self.front
    }

    pub fn charge(&mut self, tenant: Owner, bytes: u64) {
        let place = self.place(tenant).max(self.front.saturating_sub(CREDIT));
        self.front = self.front.max(place);
        self.started_bytes.insert(tenant, place + bytes);
    }

    pub fn forget(&mut self, tenant: Owner) {
        self.started_bytes.remove(&tenant);
    }
}
