//! Values from before the nodes sat, while too few of their tenant's lenders are up to hand over.
//!
//! A log that hears only the lenders holds no other values, so the nodes alone witness the rest. An early value's key can't
//! be given another, nor be said to have none, until the lenders have left their seats.
//!
//! Invariant: an early value is never copied, so it can be told by its generation and by being on a lent disk.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{ExtentGeneration, TenantId};

use crate::{Catalog, Doubts, Name, Slot, Unwitnessed};

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Early {
    /// For each such tenant, the generation that its early values were granted below.
    bounds: BTreeMap<TenantId, ExtentGeneration>,
    /// The keys whose early values have gone.
    pub(crate) ended: Unwitnessed,
}

impl Early {
    /// `None` unless the tenant's lenders witness only its early values.
    pub fn bound(&self, tenant: TenantId) -> Option<ExtentGeneration> {
        self.bounds.get(&tenant).copied()
    }
}

impl Doubts {
    /// Whether both the nodes and the tenant's lenders sit.
    fn both_sit(&self, tenant: TenantId) -> bool {
        self.seats.contains_key(&None) && self.seats.contains_key(&Some(tenant))
    }

    /// Whether both sit, and both witness all of the tenant's values.
    pub fn is_handing_over(&self, tenant: TenantId) -> bool {
        self.both_sit(tenant) && self.early.bound(tenant).is_none()
    }

    pub(crate) fn narrow(&mut self, tenant: TenantId, below: ExtentGeneration, position: u64) {
        if self.is_handing_over(tenant) {
            self.early.bounds.insert(tenant, below);
            self.early.ended.copy_from(&self.unwitnessed, tenant, position);
        }
    }

    /// Call when an owner's last panel has left. If it was the nodes', the lenders witness everything again.
    pub(crate) fn review_early(&mut self, position: u64) {
        for tenant in Vec::from_iter(self.early.bounds.keys().copied().filter(|&tenant| !self.both_sit(tenant))) {
            if self.seats.contains_key(&Some(tenant)) {
                self.unwitnessed.copy_from(&self.early.ended, tenant, position);
            }
            self.early.bounds.remove(&tenant);
            self.early.ended.witnessed(tenant, u64::MAX);
        }
    }
}

impl Catalog {
    pub(crate) fn is_early(&self, slot: Slot) -> bool {
        self.is_early_on(self.namespace(self.namespace_of(slot)).mounted.owner, self.record(slot).generation)
    }

    pub(crate) fn is_early_on(&self, lender: Option<TenantId>, generation: ExtentGeneration) -> bool {
        lender.and_then(|it| self.doubts.early.bound(it)).is_some_and(|bound| generation < bound)
    }

    /// Whether the key has an early value, or has had one.
    pub fn awaits_lenders(&self, name: Name) -> bool {
        let early = &self.doubts.early;
        early.bound(name.tenant).is_some()
            && (early.ended.awaited_by(name).is_some() || self.copies(name).any(|slot| self.is_early(slot)))
    }
}
