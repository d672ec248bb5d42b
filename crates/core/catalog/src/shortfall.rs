//! The bytes of the disks that have been forgotten, less those of the disks that have joined since. No command depends on them.
//! They tell each primary whether quotas that exceed the disks once fitted them.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{Level, TenantId};

use crate::{Catalog, Mounted};

/// For the nodes, and for each lender that has a quota.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Shortfall(BTreeMap<Option<TenantId>, u64>);

impl Shortfall {
    pub fn joined(&mut self, disk: &Mounted) {
        let left = self.0.remove(&disk.owner).unwrap_or(0).saturating_sub(bytes_of(disk));
        self.0.extend((left > 0).then_some((disk.owner, left)));
    }

    pub fn quota_lifted(&mut self, tenant: TenantId) {
        self.0.remove(&Some(tenant));
    }
}

fn bytes_of(disk: &Mounted) -> u64 {
    if disk.is_witness_only() { 0 } else { disk.disk.geometry.data.length }
}

impl Catalog {
    /// Each with the tenant that lent them, or `None` for the nodes.
    pub fn forgotten_bytes(&self) -> impl Iterator<Item = (Option<TenantId>, u64)> {
        self.shortfall.0.iter().map(|(&owner, &bytes)| (owner, bytes))
    }

    pub fn has_forgotten_disks_of(&self, lender: TenantId) -> bool {
        self.shortfall.0.contains_key(&Some(lender))
    }

    /// Call before a quota changes. If the quotas fit the nodes as they are, no later one can have counted on a forgotten disk.
    pub(crate) fn review_shortfall(&mut self) {
        if !self.shortfall.0.is_empty() {
            let nodes = self.namespaces().map(|(_, it)| &it.mounted).filter(|it| it.owner.is_none());
            let quotas = self.tenants().iter().filter_map(|it| it.quota);
            if quotas.fold(0, u64::saturating_add) <= nodes.map(bytes_of).fold(0, u64::saturating_add) {
                self.shortfall.0.clear();
            }
        }
    }

    pub(crate) fn count_forgotten(&mut self, disk: &Mounted) {
        let has_quota = |id| self.tenant_number(id).is_some_and(|it| self.tenant(it).quota.is_some());
        // The snapshots of a lower level could not hold it.
        if self.level() >= Level::SPARES && disk.owner.is_none_or(has_quota) {
            *self.shortfall.0.entry(disk.owner).or_default() += bytes_of(disk);
        }
    }
}
