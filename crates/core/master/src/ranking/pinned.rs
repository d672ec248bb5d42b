//! What is pinned on each disk and of each tenant, as of the policy's last turn. Grants read this while the policy is away.

use kvkeep_eviction::{Pins, Queue};
use rustc_hash::FxHashMap;

use super::queues::{Pair, Scope, scopes};

#[derive(Default)]
pub(crate) struct Pinned {
    /// With the pair that each was counted for, since a queue's number is reused.
    by_queue: FxHashMap<Queue, (Pair, Pins)>,
    by_scope: FxHashMap<Scope, Pins>,
}

impl Pinned {
    pub fn within(&self, scope: Scope) -> Pins {
        self.by_scope.get(&scope).copied().unwrap_or_default()
    }

    pub(super) fn set(&mut self, queue: Queue, pair: Pair, pins: Pins) {
        if let Some((pair, before)) = self.by_queue.insert(queue, (pair, pins)) {
            for scope in all_scopes(pair) {
                let total = self.by_scope.entry(scope).or_default();
                total.bytes -= before.bytes;
                total.records -= before.records;
                total.asked_records -= before.asked_records;
                if total.records == 0 {
                    self.by_scope.remove(&scope);
                }
            }
        }
        for scope in all_scopes(pair) {
            let total = self.by_scope.entry(scope).or_default();
            total.bytes += pins.bytes;
            total.records += pins.records;
            total.asked_records += pins.asked_records;
        }
    }
}

fn all_scopes(pair @ (disk, tenant): Pair) -> impl Iterator<Item = Scope> {
    scopes(pair).chain([Scope::TenantOn(disk, tenant), Scope::Cluster])
}
