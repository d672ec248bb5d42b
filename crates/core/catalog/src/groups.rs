//! The groups of masters that make up this cluster's cache, its own among them. No command depends on them.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{ClusterId, Level, TenantId};

use crate::Catalog;

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Groups {
    /// Each with whether it is retired.
    others: BTreeMap<ClusterId, bool>,
    whole_quotas: BTreeMap<TenantId, u64>,
}

impl Groups {
    /// The first version of snapshots that has them.
    pub const VERSION: u8 = 12;
}

impl Catalog {
    /// Each one's id, and whether it is retired.
    pub fn groups(&self) -> impl Iterator<Item = (ClusterId, bool)> {
        self.groups.others.iter().map(|(&id, &is_retired)| (id, is_retired))
    }

    /// The quotas over all groups. A [tenant's own](crate::Tenant::quota) is this group's share.
    pub fn whole_quotas(&self) -> impl Iterator<Item = (TenantId, u64)> {
        self.groups.whole_quotas.iter().map(|(&tenant, &bytes)| (tenant, bytes))
    }

    pub(crate) fn note_quota(&mut self, tenant: TenantId, bytes: Option<u64>) {
        if self.level() >= Level::ONE_HISTORY {
            self.groups.whole_quotas.remove(&tenant);
            self.groups.whole_quotas.extend(bytes.map(|bytes| (tenant, bytes)));
        }
    }

    pub(crate) fn note_group(&mut self, id: ClusterId, is_retired: bool) {
        if self.level() >= Level::ONE_HISTORY {
            *self.groups.others.entry(id).or_default() |= is_retired;
        }
    }
}
