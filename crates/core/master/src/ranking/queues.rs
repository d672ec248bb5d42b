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

/// With no tenant, it is the disk's overflow queue.
type Pair = (NamespaceNumber, Option<TenantNumber>);

fn scopes((namespace, tenant): Pair) -> impl Iterator<Item = Scope> {
    tenant.map(Scope::Tenant).into_iter().chain([Scope::Namespace(namespace)])
}

#[derive(Default)]
pub(crate) struct Queues {
    by_pair: FxHashMap<Pair, Queue>,
    by_scope: FxHashMap<Scope, Vec<Queue>>,
    /// By queue.
    pairs: Vec<Pair>,
    unused: Vec<Queue>,
}

impl Queues {
    pub(super) fn of(&mut self, namespace: NamespaceNumber, tenant: TenantNumber) -> Queue {
        if let Some(&queue) = self.by_pair.get(&(namespace, Some(tenant))) {
            return queue;
        }
        // Once the policy's queues are nearly used up, new pairs share their disk's overflow queue.
        let pair = (namespace, (self.by_pair.len() < Queue::LIMIT as usize - MAX_NAMESPACES).then_some(tenant));
        *self.by_pair.entry(pair).or_insert_with(|| {
            let queue = self.unused.pop().unwrap_or_else(|| {
                self.pairs.push(pair);
                Queue(self.pairs.len() as u32 - 1)
            });
            self.pairs[queue.0 as usize] = pair;
            scopes(pair).for_each(|scope| self.by_scope.entry(scope).or_default().push(queue));
            queue
        })
    }

    /// The queue is empty, so another pair may have its number.
    pub(super) fn free(&mut self, queue: Queue) {
        let pair = self.pairs[queue.0 as usize];
        self.by_pair.remove(&pair);
        for scope in scopes(pair) {
            self.by_scope.entry(scope).or_default().retain(|&other| other != queue);
        }
        self.unused.push(queue);
    }

    pub fn within(&self, scope: Scope) -> &[Queue] {
        match scope {
            Scope::TenantOn(disk, tenant) => self.by_pair.get(&(disk, Some(tenant))).map_or(&[], std::slice::from_ref),
            _ => self.by_scope.get(&scope).map_or(&[], Vec::as_slice),
        }
    }
}
