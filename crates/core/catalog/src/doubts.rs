//! Which records may be of removed objects, because the log has or may have lost history.
//!
//! A node's disk speaks for every tenant. A lent disk speaks only for its own, which could remove those keys anyway.
//! So both are kept by the disks' owner, which is `None` for the nodes.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{
    Epoch, NamespaceId, TenantId,
    probe::{self, Guard},
};

use crate::{Catalog, Slot};

/// Whether a record may be served.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trust {
    Trusted,
    /// Not until the disks have shown their marks.
    Doubted,
    /// Never: it waits for a recovery to forget it.
    Lost,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Doubts {
    /// Records granted in this epoch or before were in the log when it came into doubt.
    pub(crate) restored_through: Epoch,
    /// The owners whose disks have yet to show their marks.
    pub awaited: BTreeSet<Option<TenantId>>,
    /// The owners of disks that have shown a mark which the log lacks, each with the first such disk.
    pub lost: BTreeMap<Option<TenantId>, NamespaceId>,
}

impl Doubts {
    pub fn is_lost_for(&self, tenant: TenantId) -> bool {
        self.lost.contains_key(&None) || self.lost.contains_key(&Some(tenant))
    }

    fn is_awaited_for(&self, tenant: TenantId) -> bool {
        self.awaited.contains(&None) || self.awaited.contains(&Some(tenant))
    }

    /// Whether a node's disk is awaited or has seen lost history, which bears on every tenant.
    pub fn concern_all(&self) -> bool {
        self.awaited.contains(&None) || self.lost.contains_key(&None)
    }
}

impl Catalog {
    /// Every lookup, on any master, must ask this before it names a record.
    #[inline]
    pub fn trust(&self, slot: Slot) -> Trust {
        let doubts = &self.doubts;
        if doubts.awaited.is_empty() && doubts.lost.is_empty() {
            return Trust::Trusted;
        }
        let record = self.record(slot);
        let tenant = self.tenant(record.tenant).id;
        if doubts.is_lost_for(tenant) {
            Trust::Lost
        } else if doubts.is_awaited_for(tenant) && record.generation.epoch() <= doubts.restored_through {
            Trust::Doubted
        } else {
            Trust::Trusted
        }
    }

    pub fn doubts(&self) -> &Doubts {
        &self.doubts
    }

    pub(crate) fn doubt_all(&mut self) {
        if self.records > 0 && !probe::broken(Guard::RollCall) {
            probe::reached("catalog: restored records came into doubt");
            let owners: Vec<_> = self.namespaces().map(|(_, namespace)| namespace.mounted.owner).collect();
            self.doubts.awaited.extend(owners);
            self.doubts.restored_through = self.epoch();
        }
    }
}
