//! The policy has one queue for each tenant on each disk, so that either can be made to give up space.

use kvkeep_catalog::{MAX_NAMESPACES, NamespaceNumber, TenantNumber};
use kvkeep_eviction::Queue;
use rustc_hash::FxHashMap;

/// Whose space is wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Scope {
    Namespace(NamespaceNumber),
    Tenant(TenantNumber),
    TenantOn(NamespaceNumber, TenantNumber),
}

#[derive(Default)]
pub(crate) struct Queues {
    by_pair: FxHashMap<(NamespaceNumber, Option<TenantNumber>), Queue>,
    by_scope: FxHashMap<Scope, Vec<Queue>>,
}

impl Queues {
    pub(super) fn of(&mut self, namespace: NamespaceNumber, tenant: TenantNumber) -> Queue {
        if let Some(&queue) = self.by_pair.get(&(namespace, Some(tenant))) {
            return queue;
        }
        let next = Queue(self.by_pair.len() as u32);
        // Once the policy's queues are nearly used up, new pairs share their disk's overflow queue.
        let tenant = (next.0 < Queue::LIMIT - MAX_NAMESPACES as u32).then_some(tenant);
        *self.by_pair.entry((namespace, tenant)).or_insert_with(|| {
            for scope in tenant.map(Scope::Tenant).into_iter().chain([Scope::Namespace(namespace)]) {
                self.by_scope.entry(scope).or_default().push(next);
            }
            next
        })
    }

    pub fn within(&self, scope: Scope) -> &[Queue] {
        match scope {
            Scope::TenantOn(disk, tenant) => self.by_pair.get(&(disk, Some(tenant))).map_or(&[], std::slice::from_ref),
            _ => self.by_scope.get(&scope).map_or(&[], Vec::as_slice),
        }
    }
}
