//! Copies beyond those that a put asked for: [extras](crate::extras), and the stand-ins for copies that are hidden.
//!
//! They count toward no limit. All of this follows from the records, so no snapshot holds it.

use std::collections::{BTreeMap, BTreeSet};

use kvkeep_protocol::KeyDigest;

use crate::{Amount, ByTenant, Catalog, Name, Record, RunAll, Slot, TenantNumber};

#[derive(Debug, Default)]
pub(crate) struct Unasked {
    by_key: BTreeMap<(TenantNumber, KeyDigest), u64>,
    /// The objects with such a copy that is no extra.
    with_surplus: BTreeSet<(TenantNumber, KeyDigest)>,
    by_tenant: ByTenant,
    of_sole_by_tenant: ByTenant,
    /// The sizes that their writers gave.
    uncompressed: ByTenant,
    records: u64,
}

impl Catalog {
    /// The bytes that count toward the tenant's quota.
    pub fn counted_bytes(&self, tenant: TenantNumber) -> u64 {
        self.tenant(tenant).used - self.unasked_of(tenant).bytes
    }

    /// The same copies' sizes, as their writers gave them.
    pub fn counted_uncompressed(&self, tenant: TenantNumber) -> u64 {
        self.tenant(tenant).uncompressed - self.unasked.uncompressed.of(tenant).bytes
    }

    /// Each copy counts as one extent.
    pub fn unasked_of(&self, tenant: TenantNumber) -> Amount {
        self.unasked.by_tenant.of(tenant)
    }

    /// The part of that whose objects asked for one copy.
    pub fn unasked_of_sole(&self, tenant: TenantNumber) -> Amount {
        self.unasked.of_sole_by_tenant.of(tenant)
    }

    pub fn unasked_records(&self) -> u64 {
        self.unasked.records
    }

    /// The records that count toward the record limit, with what the runs' tables count as.
    pub fn counted_records(&self) -> u64 {
        self.records - self.unasked.records + self.runs.records
    }

    /// The tenant's part of [`Self::counted_records`].
    pub fn counted_records_of(&self, tenant: TenantNumber) -> u64 {
        let tables = self.runs.records_by_tenant.get(&tenant).unwrap_or(&0);
        self.tenant(tenant).records - self.unasked_of(tenant).extents + tables
    }

    /// The objects that have more copies than they asked for, beside any extras.
    pub fn keys_with_surplus(&self) -> impl Iterator<Item = Name> {
        self.unasked.with_surplus.iter().map(|&(tenant, key)| Name { tenant: self.tenant(tenant).id, key })
    }

    pub fn has_unasked_copies(&self, record: &Record) -> bool {
        self.unasked.by_key.contains_key(&(record.tenant, record.key))
    }

    /// Whether the copy counts when another is dropped as surplus.
    pub fn is_in_service(&self, slot: Slot) -> bool {
        self.namespace(self.namespace_of(slot)).mounted.is_in_service() && self.absence(slot).is_none()
    }

    /// Whether the object can do without this copy, given those others that `stay`. As many as were asked for must be in
    /// service. A lent disk leaves with its worker, so one of them must be on a node if this one is.
    pub fn is_surplus(&self, slot: Slot, stays: impl Fn(Slot) -> bool) -> bool {
        let record = self.record(slot);
        let disk = |slot| &self.namespace(self.namespace_of(slot)).mounted;
        let is_survivor = |&other: &Slot| other != slot && self.is_in_service(other) && stays(other);
        let survivors = || self.copies_in(record.tenant, record.key).filter(is_survivor);
        survivors().count() >= record.copies_asked()
            && (disk(slot).owner.is_some() || survivors().any(|other| disk(other).owner.is_none()))
    }

    /// Call when the object of this record has gained or lost a copy.
    pub(crate) fn count_unasked(&mut self, record: &Record) {
        let key = (record.tenant, record.key);
        let now = self.copies_in(record.tenant, record.key).skip(record.copies_asked()).count() as u64;
        let before = if now > 0 { self.unasked.by_key.insert(key, now) } else { self.unasked.by_key.remove(&key) };
        let before = before.unwrap_or(0);
        let extras = || self.copies_in(record.tenant, record.key).filter(|&slot| self.is_extra(slot)).count() as u64;
        if now > 0 && now > extras() {
            self.unasked.with_surplus.insert(key);
        } else {
            self.unasked.with_surplus.remove(&key);
        }
        let amount = |copies| Amount { bytes: copies * record.footprint(), extents: copies };
        self.unasked.by_tenant.count(record.tenant, amount(now), Amount::plus);
        self.unasked.by_tenant.count(record.tenant, amount(before), Amount::less);
        let size = |copies| Amount { bytes: copies * record.size(), extents: copies };
        self.unasked.uncompressed.count(record.tenant, size(now), Amount::plus);
        self.unasked.uncompressed.count(record.tenant, size(before), Amount::less);
        self.key_space_bytes.count(record, before as i64 - now as i64);
        if record.copies_asked() == 1 {
            self.unasked.of_sole_by_tenant.count(record.tenant, amount(now), Amount::plus);
            self.unasked.of_sole_by_tenant.count(record.tenant, amount(before), Amount::less);
        }
        self.unasked.records = self.unasked.records + now - before;
        self.count_pinned_extra(record);
    }

    /// For a catalog that has just been read from a snapshot.
    pub(crate) fn count_all_unasked(&mut self, run_all: RunAll) {
        if self.records > self.objects {
            let may_have_extra = |slot, sharing_its_hash| sharing_its_hash > self.record(slot).copies_asked();
            for slot in self.index.find_shared(may_have_extra, run_all) {
                self.count_unasked(&{ *self.record(slot) });
            }
        }
    }
}
