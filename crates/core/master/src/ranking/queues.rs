//! The policy has one queue for each tenant on each disk, so that either can be made to give up space.

use kvkeep_catalog::{NamespaceNumber, TenantNumber};
use kvkeep_eviction::Queue;
use rustc_hash::FxHashMap;

/// Whose space is wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Scope {
    Namespace(NamespaceNumber),
    Tenant(TenantNumber),
    TenantOn(NamespaceNumber, TenantNumber),
    Cluster,
}

type Pair = (NamespaceNumber, TenantNumber);

fn scopes((namespace, tenant): Pair) -> impl Iterator<Item = Scope> {
    [Scope::Tenant(tenant), Scope::Namespace(namespace)].into_iter()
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
        let pair = (namespace, tenant);
        *self.by_pair.entry(pair).or_insert_with(|| {
            let queue = self.unused.pop().unwrap_or_else(|| {
                self.pairs.push(pair);
                let queue = Queue(self.pairs.len() as u32 - 1);
                // It stays there while it is unused, since it is empty then.
                self.by_scope.entry(Scope::Cluster).or_default().push(queue);
                queue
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
            Scope::TenantOn(disk, tenant) => self.by_pair.get(&(disk, tenant)).map_or(&[], std::slice::from_ref),
            _ => self.by_scope.get(&scope).map_or(&[], Vec::as_slice),
        }
    }
}
