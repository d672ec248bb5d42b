//! A tenant that holds nothing can be forgotten, and its number goes to the next new one.
//!
//! Only its last purge is remembered, since a worker that starts later must still empty its local cache.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{ExtentGeneration, TenantId};

use crate::{Catalog, MAX_TENANTS, Tenant, TenantNumber};

#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct FormerTenants {
    /// The numbers that no tenant has. Their entries in the table are blank.
    pub vacant: BTreeSet<u16>,
    /// The latest [`MAX_TENANTS`].
    pub purges: BTreeMap<TenantId, ExtentGeneration>,
}

impl Catalog {
    /// [`Self::tenants`] without its blanks.
    pub fn known_tenants(&self) -> impl Iterator<Item = (TenantNumber, &Tenant)> {
        let all = (0..=u16::MAX).map(TenantNumber).zip(&self.tenants);
        all.filter(|(number, _)| !self.former_tenants.vacant.contains(&number.0))
    }

    /// Each tenant that has a quota, with its name and its quota. It reads no record.
    pub fn quotas_of_snapshot(input: &mut impl std::io::Read) -> std::io::Result<Vec<(TenantId, Option<String>, u64)>> {
        let crate::load::Preamble { header, additions, .. } = crate::load::Preamble::read(input)?;
        let names = additions.tenants.into_iter().map(|(name, _)| name).chain(std::iter::repeat(None));
        Ok(header.quotas.into_iter().zip(names).filter_map(|((id, quota), name)| Some((id, name, quota?))).collect())
    }

    /// Whether the tenant is known, or there is a number for it.
    pub fn can_enrol(&self, id: TenantId) -> bool {
        self.tenant_numbers.len() < MAX_TENANTS || self.tenant_number(id).is_some()
    }

    /// The bound of this tenant's last purge.
    pub fn purged_below(&self, id: TenantId) -> ExtentGeneration {
        let known = self.tenant_number(id).map(|number| self.tenant(number).purged_below);
        known.or_else(|| self.former_tenants.purges.get(&id).copied()).unwrap_or_default()
    }

    /// The tenants with no object, quota or lent disk, and no purge that a disk has yet to finish.
    pub fn empty_tenants(&self) -> impl Iterator<Item = TenantId> {
        let disks = || self.namespaces().map(|(_, namespace)| &namespace.mounted);
        let lenders = BTreeSet::from_iter(disks().filter_map(|disk| disk.owner));
        let erased_below = disks().filter(|disk| disk.owner.is_none()).map(|disk| disk.erased_below).min();
        let is_empty = move |tenant: &&Tenant| {
            (tenant.records, tenant.quota) == (0, None)
                && !lenders.contains(&tenant.id)
                && erased_below.is_none_or(|erased_below| tenant.purged_below <= erased_below)
        };
        self.known_tenants().map(|(_, tenant)| tenant).filter(is_empty).map(|tenant| tenant.id)
    }

    pub(crate) fn forget_empty_tenants(&mut self) {
        for id in Vec::from_iter(self.empty_tenants()) {
            let number = self.tenant_numbers.remove(&id).expect("it is known");
            let Tenant { purged_below, .. } = std::mem::take(&mut self.tenants[usize::from(number.0)]);
            self.former_tenants.vacant.insert(number.0);
            self.former_tenants.purges.extend((purged_below > ExtentGeneration(0)).then_some((id, purged_below)));
        }
        let purges = &mut self.former_tenants.purges;
        if let Some(excess) = purges.len().checked_sub(MAX_TENANTS) {
            let oldest_kept = *Vec::from_iter(purges.values().copied()).select_nth_unstable(excess).1;
            purges.retain(|_, below| *below >= oldest_kept);
        }
    }

    pub(crate) fn enrol(&mut self, id: TenantId) -> Option<TenantNumber> {
        if self.tenant_number(id).is_none() && self.can_enrol(id) {
            let number = self.former_tenants.vacant.pop_first().unwrap_or_else(|| {
                self.tenants.push(Tenant::default());
                (self.tenants.len() - 1) as u16
            });
            let purged_below = self.former_tenants.purges.remove(&id).unwrap_or_default();
            self.tenants[usize::from(number)] = Tenant { id, purged_below, ..Tenant::default() };
            self.tenant_numbers.insert(id, TenantNumber(number));
        }
        self.tenant_number(id)
    }
}
