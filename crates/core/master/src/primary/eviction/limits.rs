//! Keeping each tenant to its quota, and the cluster to its record limit.

use std::mem;

use kvkeep_catalog::{Catalog, Slot, TenantNumber};
use kvkeep_protocol::{
    TenantId,
    objects::{NoRoom, Reserved},
};
use rand::Rng;

use super::{Amount, Effort, Evictions, PINNED_PART};
use crate::{
    context::Context,
    ranking::{Goal, Order, PinLimit, Scope},
};

/// A millisecond or so of work, beside one more victim for each recent put. The rest waits for the policy's next turn.
const VICTIMS_PER_TURN: usize = 1024;
/// Eviction keeps one part in this many of a quota free, so that puts seldom wait.
const QUOTA_HEADROOM: u64 = 32;
/// At the record limit the victims come from any disk, or a new one could never fill. This many disks, drawn by the
/// records that they hold, compete for each batch.
const DISKS_PER_BATCH: usize = 6;
/// Puts wait while the policy owes more victims than one part in this many of the record limit.
const RECORD_OVERDRAFT: u64 = 16;
/// A batch is about a chain long, but a negligible part of the records.
const MAX_BATCH: u64 = 64;
const RECORDS_PER_VICTIM_OF_BATCH: u64 = 8192;

/// Bytes of a tenant that has a quota.
#[derive(Default)]
pub(super) struct Account {
    /// Granted, and not yet records.
    reserved: u64,
    /// Of puts told to wait since the last flush.
    waiting: u64,
}

impl Evictions {
    /// The tenant's number if it has a quota, and whether that has room for `bytes` now.
    pub fn quota(&self, catalog: &Catalog, tenant: TenantId, bytes: u64) -> Option<(TenantNumber, bool)> {
        let number = catalog.tenant_number(tenant)?;
        let quota = catalog.tenant(number).quota?;
        let reserved = self.accounts.get(&number).map_or(0, |account| account.reserved);
        Some((number, catalog.tenant(number).used + reserved + bytes <= quota))
    }

    /// Gives the tenant to charge, if it has a quota. If that is full, its own objects start to make way.
    pub fn quota_room(&mut self, cx: &mut Context, id: TenantId, bytes: u64) -> Result<Option<TenantNumber>, Reserved> {
        let number = match self.quota(cx.catalog, id, bytes) {
            Some((number, false)) => number,
            other => return Ok(other.map(|(number, _)| number)),
        };
        let (scope, tenant) = (Scope::Tenant(number), cx.catalog.tenant(number));
        let (freeing, quota) = (self.freeing(scope).bytes, tenant.quota.unwrap_or(u64::MAX));
        if bytes > quota {
            return Err(Reserved::Refused(NoRoom::LargerThanQuota));
        }
        self.tenants_due.insert(number);
        if !cx.ranking.is_at_hand() {
            return Err(Reserved::Later);
        }
        let account = self.accounts.entry(number).or_default();
        let is_stuck = account.reserved + account.waiting + freeing == 0;
        account.waiting += bytes;
        // Any excess from before this put, as when the quota was lowered, goes a flush at a time.
        let excess = (tenant.used + account.reserved + account.waiting - freeing).saturating_sub(quota);
        let wanted = Amount { bytes: excess.min(bytes), extents: 0 };
        if self.evict_all_of(cx, scope, wanted, Effort::Usual)
            || !is_stuck
            || self.evict_all_of(cx, scope, wanted, Effort::LastResort)
        {
            return Err(Reserved::Later);
        }
        Err(Reserved::Refused(NoRoom::Pinned))
    }

    pub fn charge(&mut self, tenant: TenantNumber, bytes: u64) {
        self.accounts.entry(tenant).or_default().reserved += bytes;
        self.tenants_due.insert(tenant);
    }

    pub fn refund(&mut self, tenant: TenantNumber, bytes: u64) {
        self.accounts.entry(tenant).or_default().reserved -= bytes;
    }

    pub(super) fn review_quotas(&mut self, catalog: &Catalog) {
        let tenants = (0..=u16::MAX).map(TenantNumber).zip(catalog.tenants());
        let over = tenants.filter(|(_, tenant)| tenant.quota.is_some_and(|quota| tenant.used > quota));
        self.tenants_due.extend(over.map(|(number, _)| number));
    }

    /// Orders the evictions that the quotas and the record limit call for. `reserved` counts the puts under way.
    pub fn keep_to_limits(&mut self, cx: &mut Context, reserved: usize) {
        let most = VICTIMS_PER_TURN + reserved + cx.ranking.backlog();
        for number in mem::take(&mut self.tenants_due) {
            let (scope, tenant) = (Scope::Tenant(number), cx.catalog.tenant(number));
            let (staying, quota) = (tenant.used - self.freeing(scope).bytes, tenant.quota.unwrap_or(u64::MAX));
            let account = self.accounts.entry(number).or_default();
            account.waiting = 0;
            let bytes = (staying + account.reserved).saturating_sub(quota - quota / QUOTA_HEADROOM);
            let effort = if staying > quota { Effort::LastResort } else { Effort::Usual };
            self.evict_up_to(cx, scope, Amount { bytes, extents: 0 }, most, effort);
        }
        if !self.found_no_victim {
            self.keep_to_record_limit(cx, reserved, most);
        }
    }

    /// Whether further puts could commit so far ahead of their victims that the records would run well past the limit.
    pub fn is_overdrawn(&self, cx: &Context, reserved: usize) -> bool {
        self.records_over_limit(cx, reserved) > cx.config.max_records / RECORD_OVERDRAFT
    }

    /// How many more victims it takes for the puts under way to fit the record limit.
    pub(super) fn records_over_limit(&self, cx: &Context, reserved: usize) -> u64 {
        let staying = cx.catalog.records() - self.victims.len() as u64;
        (staying + reserved as u64).saturating_sub(cx.config.max_records).min(staying)
    }

    fn keep_to_record_limit(&mut self, cx: &mut Context, reserved: usize, most: usize) {
        let catalog = cx.catalog;
        let batch = (catalog.records() / RECORDS_PER_VICTIM_OF_BATCH).clamp(1, MAX_BATCH);
        let wanted = self.records_over_limit(cx, reserved).min(most as u64);
        for _ in 0..wanted.div_ceil(batch) {
            let mut draw = || catalog.namespace_of(Slot(cx.out.rng.random_range(0..catalog.slot_limit())));
            let mut disks: Vec<_> = (0..DISKS_PER_BATCH).map(|_| draw()).collect();
            disks.sort_unstable();
            disks.dedup();
            let used: u64 = disks.iter().filter_map(|&it| Some(catalog.get_namespace(it)?.usage.bytes)).sum();
            cx.ranking.order(Order {
                scopes: disks.into_iter().map(Scope::Namespace).collect(),
                goal: Goal::RecordLimit,
                most_victims: batch as usize,
                effort: Effort::Usual,
                pins: PinLimit { bytes: used / PINNED_PART, cluster_bytes: 0 },
            });
        }
    }
}
