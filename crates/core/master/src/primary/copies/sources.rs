//! Disks that nodes fail to fetch from, such as a lender's behind a firewall.
//!
//! Each such order holds its place until the node gives up. So once one has, that disk gets only a trial now and then. So do its
//! tenant's other lent disks, until a fetch from them has worked.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kvkeep_catalog::{Catalog, Mounted};
use kvkeep_protocol::{NamespaceId, TenantId, Time};

use super::RETRY_GAP;

/// Half of the copies that one node makes at a time.
pub(super) const CONCURRENT_TRIALS: usize = 4;
/// A failure that comes sooner has held up nothing.
pub(super) const SLOW_FAILURE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Sources {
    /// Each with when it last failed or was tried.
    failing: BTreeMap<NamespaceId, Time>,
    /// The tenants that lend any of those.
    doubted: BTreeSet<TenantId>,
    /// The disks that have been fetched from since there were any.
    proven: BTreeSet<NamespaceId>,
}

fn mounted(catalog: &Catalog, disk: NamespaceId) -> Option<&Mounted> {
    Some(&catalog.namespace(catalog.namespace_number(disk)?).mounted)
}

impl Sources {
    pub fn is_doubted(&self, catalog: &Catalog, disk: NamespaceId) -> bool {
        let is_of_doubted =
            || mounted(catalog, disk).and_then(|it| it.owner).is_some_and(|it| self.doubted.contains(&it));
        self.failing.contains_key(&disk) || !self.proven.contains(&disk) && is_of_doubted()
    }

    /// A disk rests for so long that all the others get their turn.
    pub fn is_due(&self, now: Time, disk: NamespaceId) -> bool {
        let rest = RETRY_GAP * (self.failing.len() / CONCURRENT_TRIALS) as u32 + SLOW_FAILURE;
        self.failing.get(&disk).is_none_or(|&last| now >= last + rest)
    }

    /// A fetch from it has failed slowly, or its trial has begun.
    pub fn doubt(&mut self, now: Time, catalog: &Catalog, disk: NamespaceId) {
        self.failing.insert(disk, now);
        self.doubted.extend(mounted(catalog, disk).and_then(|it| it.owner));
    }

    /// A fetch from it has worked. Says whether it was doubted.
    pub fn clear(&mut self, disk: NamespaceId) -> bool {
        self.proven.extend((!self.doubted.is_empty()).then_some(disk));
        self.failing.remove(&disk).is_some()
    }

    pub fn take_census(&mut self, catalog: &Catalog) {
        let is_here = |disk| mounted(catalog, disk).is_some_and(|it| !it.is_dormant());
        self.failing.retain(|&disk, _| is_here(disk));
        self.doubted = self.failing.keys().filter_map(|&disk| mounted(catalog, disk)?.owner).collect();
        self.proven.retain(|&disk| !self.doubted.is_empty() && is_here(disk));
    }
}
