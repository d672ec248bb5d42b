//! What each tenant holds of each disk. It follows from the records, so no snapshot has it.

use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;

use crate::{Catalog, NamespaceNumber, Record, TenantNumber};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Amount {
    pub bytes: u64,
    /// Entries of a disk's index.
    pub extents: u64,
}

impl Amount {
    pub const NONE: Self = Self { bytes: 0, extents: 0 };

    pub fn of(record: &Record) -> Self {
        Self { bytes: record.footprint(), extents: record.extent_count() }
    }

    pub fn plus(self, other: Self) -> Self {
        Self { bytes: self.bytes + other.bytes, extents: self.extents + other.extents }
    }

    pub fn less(self, other: Self) -> Self {
        Self { bytes: self.bytes.saturating_sub(other.bytes), extents: self.extents.saturating_sub(other.extents) }
    }
}

/// It has no entry for a tenant that holds nothing.
#[derive(Clone, Debug, Default)]
pub struct ByTenant(FxHashMap<TenantNumber, Amount>);

impl ByTenant {
    pub fn of(&self, tenant: TenantNumber) -> Amount {
        self.0.get(&tenant).copied().unwrap_or_default()
    }

    pub fn count(&mut self, tenant: TenantNumber, amount: Amount, step: fn(Amount, Amount) -> Amount) {
        match self.0.entry(tenant) {
            Entry::Occupied(sum) if step(*sum.get(), amount) == Amount::NONE => _ = sum.remove(),
            sum => {
                let sum = sum.or_default();
                *sum = step(*sum, amount);
            }
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Holdings {
    everywhere: ByTenant,
    by_disk: FxHashMap<NamespaceNumber, ByTenant>,
}

impl Holdings {
    pub fn count(
        &mut self,
        disk: NamespaceNumber,
        tenant: TenantNumber,
        amount: Amount,
        step: fn(Amount, Amount) -> Amount,
    ) {
        self.everywhere.count(tenant, amount, step);
        self.by_disk.entry(disk).or_default().count(tenant, amount, step);
    }

    pub fn of(&self, tenant: TenantNumber) -> Amount {
        self.everywhere.of(tenant)
    }

    pub fn of_on(&self, tenant: TenantNumber, disk: NamespaceNumber) -> Amount {
        self.by_disk.get(&disk).map_or(Amount::NONE, |it| it.of(tenant))
    }
}

impl Catalog {
    /// Over all of its copies.
    pub fn held_by(&self, tenant: TenantNumber) -> Amount {
        self.holdings.of(tenant)
    }

    pub fn held_by_on(&self, tenant: TenantNumber, disk: NamespaceNumber) -> Amount {
        self.holdings.of_on(tenant, disk)
    }

    /// In no particular order.
    pub fn held_on(&self, disk: NamespaceNumber) -> impl Iterator<Item = (TenantNumber, Amount)> {
        self.holdings.by_disk.get(&disk).into_iter().flat_map(|it| &it.0).map(|(&tenant, &amount)| (tenant, amount))
    }
}
