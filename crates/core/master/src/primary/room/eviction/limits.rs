//! Keeping each tenant to its quota, and the cluster to its record limit. Both count no more copies of an object than its
//! put asked for. Spares take only what room is left below the line at which eviction starts.

use std::{mem, time::Duration};

use kvkeep_catalog::{Catalog, Name, Slot, TenantNumber};
use kvkeep_protocol::{
    Few, TenantId, Time,
    objects::{NoRoom, Reserved},
};
use rand::Rng;

use super::{Amount, Crowd, Effort, Evictions, line::Line};
use crate::{
    context::Context,
    ranking::{Goal, Order, Scope},
};

/// A millisecond or so of work, beside one more victim for each recent put. The rest waits for the policy's next turn.
const VICTIMS_PER_TURN: usize = 1024;
/// Eviction keeps one part in this many of a quota free, so that puts seldom wait.
const QUOTA_HEADROOM: u64 = 32;
/// At the record limit the victims come from any disk, or a new one could never fill. This many disks, drawn by the
/// records that they hold, compete for each batch.
const DISKS_PER_BATCH: usize = 6;
/// The records and the copies under way may together pass the record limit by one part in this many of it, and by no more
/// than [`MAX_OVERDRAFT`].
const RECORD_OVERDRAFT: u64 = 16;
const MAX_OVERDRAFT: u64 = 4096;
/// Eviction keeps one part in this many of the record limit free, as room for a large cluster's puts under way.
const RECORD_HEADROOM: u64 = 1024;
/// A put that has not asked again for this long has given up.
pub(in crate::primary) const CLAIM_LIFETIME: Duration = Duration::from_secs(1);
/// A batch is about a chain long, but a negligible part of the records.
const MAX_BATCH: u64 = 64;
const RECORDS_PER_VICTIM_OF_BATCH: u64 = 8192;

/// Where the record limit's next victims are sought. A search that finds none leads to the next.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum RecordSearch {
    /// On a few disks, which may happen to hold only pins.
    Drawn,
    Everywhere,
    /// In saves under way too.
    LastResort,
    /// Until the next round. Asking the policy again at once would only keep both threads spinning.
    Resting,
}

impl RecordSearch {
    pub fn after(self, has_found: bool, is_awaited: bool) -> Self {
        match self {
            _ if has_found => Self::Drawn,
            Self::Drawn => Self::Everywhere,
            Self::Everywhere if is_awaited => Self::LastResort,
            _ => Self::Resting,
        }
    }
}

/// Bytes of a tenant that has a quota.
#[derive(Default)]
pub(super) struct Account {
    /// Granted, and not yet records.
    reserved: u64,
    /// The part of that which large puts hold.
    reserved_large: u64,
    /// Of small puts told to wait since the last flush.
    waiting: u64,
    /// Room that is kept for the one large put that is evicting, so that smaller ones can't starve it.
    claim: Option<(Name, u64, Time)>,
    /// The large puts that wait for the claim.
    line: Line,
    /// The largest of the small puts that wait. Smaller ones leave it its room, or they would always fit first.
    largest_waiting: Option<(Name, u64, Time)>,
}

impl Account {
    fn end_claim(&mut self, name: Name) {
        for claim in [&mut self.claim, &mut self.largest_waiting] {
            claim.take_if(|&mut (holder, ..)| holder == name);
        }
    }
}

/// What the copies of one grant count against until they are records.
#[derive(Clone, Copy, PartialEq)]
pub(in crate::primary) struct Charge {
    /// If it has a quota.
    tenant: Option<TenantNumber>,
    bytes: u64,
    pub(super) records: u64,
    /// Whether it takes more than the quota's headroom.
    is_large: bool,
}

impl Charge {
    pub const NONE: Self = Self { tenant: None, bytes: 0, records: 0, is_large: false };

    pub fn of(catalog: &Catalog, tenant: TenantId, footprint: u64, copies: u8) -> Self {
        let tenant = catalog.tenant_number(tenant).filter(|&number| catalog.tenant(number).quota.is_some());
        let bytes = footprint * u64::from(copies);
        let is_large = tenant.is_some_and(|tenant| bytes > quota(catalog, tenant) / QUOTA_HEADROOM);
        Self { tenant, bytes, records: copies.into(), is_large }
    }

    fn crowd(self, tenant: TenantNumber) -> Crowd {
        if self.is_large { Crowd::LargeInQuota(tenant) } else { Crowd::Quota(tenant) }
    }

    fn large_bytes(self) -> u64 {
        if self.is_large { self.bytes } else { 0 }
    }

    pub(super) fn in_quota(self) -> Option<(Crowd, u64)> {
        self.tenant.map(|tenant| (self.crowd(tenant), self.bytes))
    }
}

fn quota(catalog: &Catalog, tenant: TenantNumber) -> u64 {
    catalog.tenant(tenant).quota.unwrap_or(u64::MAX)
}

/// Where eviction starts.
fn quota_line(quota: u64) -> u64 {
    quota - quota / QUOTA_HEADROOM
}

/// What the records and the copies under way may come to.
fn most_records(cx: &Context) -> u64 {
    cx.config.max_records.saturating_add(MAX_OVERDRAFT.min(cx.config.max_records / RECORD_OVERDRAFT))
}

/// How many copies can be under way at the record limit.
pub(super) fn records_in_hand(cx: &Context) -> u64 {
    most_records(cx) - record_line(cx)
}

fn record_line(cx: &Context) -> u64 {
    cx.config.max_records - cx.config.max_records / RECORD_HEADROOM
}

impl Evictions {
    fn reserved(&self, tenant: TenantNumber) -> u64 {
        self.accounts.get(&tenant).map_or(0, |account| account.reserved)
    }

    /// The part of the tenant's quota that this put must leave to others.
    fn claimed(&self, now: Time, tenant: TenantNumber, name: Name, charge: Charge) -> u64 {
        let Some(account) = self.accounts.get(&tenant) else { return 0 };
        let claims = [account.claim, account.largest_waiting.filter(|&(_, bytes, _)| bytes > charge.bytes)];
        let holds = |&(holder, _, until): &(Name, u64, Time)| holder != name && now < until;
        claims.into_iter().flatten().filter(holds).map(|(_, bytes, _)| bytes).sum()
    }

    fn fits_quota(&self, catalog: &Catalog, charge: Charge, claimed: u64) -> bool {
        let fits = |it| catalog.counted_bytes(it) + self.reserved(it) + claimed + charge.bytes <= quota(catalog, it);
        charge.tenant.is_none_or(fits)
    }

    fn fits_record_limit(&self, cx: &Context, charge: Charge) -> bool {
        let (limit, most, counted) = (cx.config.max_records, most_records(cx), cx.catalog.counted_records());
        counted + self.reserved_records + charge.records <= most || self.reserved_records == 0 && counted <= limit
    }

    /// Whether a put can be granted now, as far as the limits go.
    pub fn is_within_limits(&self, cx: &Context, name: Name, charge: Charge) -> bool {
        let claimed = charge.tenant.map_or(0, |tenant| self.claimed(cx.now, tenant, name, charge));
        self.fits_quota(cx.catalog, charge, claimed) && self.fits_record_limit(cx, charge)
    }

    /// Whether these copies can become records, and have nothing evicted for them.
    pub fn has_free_room(&self, cx: &Context, name: Name, charge: Charge) -> bool {
        self.is_within_limits(cx, name, charge)
            && cx.catalog.counted_records() + self.reserved_records + charge.records <= record_line(cx)
    }

    /// Whether these copies leave the limits a quota's headroom short of where eviction starts. So they take none of the room
    /// that eviction frees in a full cache, which is for the puts.
    pub fn is_far_from_limits(&self, cx: &Context, name: Name, charge: Charge) -> bool {
        let (catalog, records) = (cx.catalog, cx.catalog.counted_records() + self.reserved_records + charge.records);
        let margin =
            |tenant| self.claimed(cx.now, tenant, name, charge) + 2 * (quota(catalog, tenant) / QUOTA_HEADROOM);
        self.fits_quota(catalog, charge, charge.tenant.map_or(0, margin))
            && records + cx.config.max_records / QUOTA_HEADROOM <= record_line(cx)
    }

    pub fn has_room_for_spare(&self, cx: &Context, charge: Charge) -> bool {
        let catalog = cx.catalog;
        let fits = |it| catalog.tenant(it).used + self.reserved(it) + charge.bytes <= quota_line(quota(catalog, it));
        charge.tenant.is_none_or(fits) && catalog.records() + self.reserved_records + charge.records <= record_line(cx)
    }

    /// If the tenant's quota is full, its own objects start to make way. At the record limit, commits make the room.
    pub fn make_room_within_limits(
        &mut self,
        cx: &mut Context,
        name: Name,
        charge: Charge,
        time_left: Duration,
    ) -> Result<(), Reserved> {
        if self.is_within_limits(cx, name, charge) {
            return Ok(());
        }
        self.awaits_records |= !self.fits_record_limit(cx, charge);
        let Some(number) = charge.tenant else { return Err(Reserved::Later) };
        let (scope, quota, bytes) = (Scope::Tenant(number), quota(cx.catalog, number), charge.bytes);
        if bytes > quota {
            return Err(Reserved::Refused(NoRoom::LargerThanQuota));
        }
        let claimed = self.claimed(cx.now, number, name, charge);
        let account = self.accounts.entry(number).or_default();
        let has_claim = account.claim.is_some_and(|(holder, _, until)| holder == name && cx.now < until);
        let is_behind =
            charge.is_large && !has_claim && (!account.line.is_next(cx.now, name, time_left) || claimed > 0);
        if is_behind || self.fits_quota(cx.catalog, charge, claimed) {
            return Err(Reserved::Later);
        }
        self.tenants_due.insert(number);
        if !charge.is_large {
            let largest = &mut self.accounts.entry(number).or_default().largest_waiting;
            if largest.is_none_or(|(holder, held, until)| holder == name || held < bytes || until <= cx.now) {
                *largest = Some((name, bytes, cx.now + CLAIM_LIFETIME));
            }
        }
        let freeing = self.freeing(scope).bytes;
        let &mut Account { reserved, reserved_large, waiting, .. } = self.accounts.entry(number).or_default();
        // Large puts and small ones each wait only for their like.
        let ahead = if charge.is_large { reserved_large } else { reserved - reserved_large + waiting };
        if !cx.ranking.is_at_hand() || self.is_crowded(cx.now, charge.crowd(number), quota, ahead, bytes) {
            return Err(Reserved::Later);
        }
        let (account, under_way) = (self.accounts.entry(number).or_default(), reserved + waiting + claimed);
        if charge.is_large {
            account.line.leave(name);
            account.claim = Some((name, bytes, cx.now + CLAIM_LIFETIME));
        } else {
            account.waiting += bytes;
        }
        // Any excess from before this put, as when the quota was lowered, goes a flush at a time.
        let excess = (cx.catalog.counted_bytes(number) + under_way + bytes).saturating_sub(quota + freeing);
        let wanted = Amount { bytes: excess.min(bytes), extents: 0 };
        // It keeps its claim only if that can be met, since smaller puts evict until they fit beside it.
        let alone = (cx.catalog.counted_bytes(number) + bytes).saturating_sub(quota + freeing);
        // Puts that only wait end no save, so they are no reason to spare the chains that fill the quota.
        if self.evict_all_of(cx, scope, wanted, Effort::Usual)
            || reserved + freeing == 0 && self.evict_all_of(cx, scope, wanted, Effort::LastResort)
            || self.could_evict(cx, scope, alone.min(bytes))
        {
            return Err(Reserved::Later);
        }
        self.accounts.entry(number).or_default().end_claim(name);
        Err(Reserved::Refused(NoRoom::Pinned))
    }

    /// Whether the scope holds this much that is not pinned. It evicts nothing.
    fn could_evict(&self, cx: &mut Context, scope: Scope, mut bytes: u64) -> bool {
        let mut victims =
            cx.ranking.at_hand(cx.now).victims(scope, Effort::LastResort).filter(|slot| !self.victims.contains(slot));
        let mut seen = Vec::new();
        while bytes > 0
            && let Some(slot) = victims.next()
        {
            bytes = bytes.saturating_sub(cx.catalog.record(slot).footprint());
            seen.push(slot);
        }
        drop(victims);
        seen.into_iter().for_each(|slot| cx.ranking.restore(slot));
        bytes == 0
    }

    pub fn charge(&mut self, name: Name, charge: Charge) {
        self.reserved_records += charge.records;
        if let Some(tenant) = charge.tenant {
            let account = self.accounts.entry(tenant).or_default();
            account.reserved += charge.bytes;
            account.reserved_large += charge.large_bytes();
            account.end_claim(name);
            account.line.leave(name);
        }
    }

    pub fn refund(&mut self, charge: Charge) {
        self.reserved_records -= charge.records;
        if let Some(tenant) = charge.tenant {
            let account = self.accounts.entry(tenant).or_default();
            account.reserved -= charge.bytes;
            account.reserved_large -= charge.large_bytes();
        }
    }

    /// A put that has committed lets its tenant evict half as much again, which is how a quota gains its headroom.
    pub fn put_committed(&mut self, charge: Charge) {
        if let Some(tenant) = charge.tenant {
            self.owe(Scope::Tenant(tenant), charge.bytes + charge.bytes / 2);
            self.tenants_due.insert(tenant);
        }
    }

    pub(super) fn review_quotas(&mut self, cx: &mut Context) {
        for (number, tenant) in (0..=u16::MAX).map(TenantNumber).zip(cx.catalog.tenants()) {
            let Some(quota) = tenant.quota else { continue };
            self.tenants_due.extend((tenant.used > quota).then_some(number));
        }
    }

    /// Orders the evictions that the quotas and the record limit call for.
    pub fn keep_to_limits(&mut self, cx: &mut Context) {
        let (catalog, most) = (cx.catalog, VICTIMS_PER_TURN + self.reserved_records as usize + cx.ranking.backlog());
        for number in mem::take(&mut self.tenants_due) {
            let (scope, quota) = (Scope::Tenant(number), quota(catalog, number));
            self.accounts.entry(number).or_default().waiting = 0;
            let freeing = self.freeing(scope).bytes;
            let over =
                |used: u64, limit| Amount { bytes: used.saturating_sub(freeing).saturating_sub(limit), extents: 0 };
            self.drop_spares(cx, scope, over(catalog.tenant(number).used, quota_line(quota)));
            match over(catalog.counted_bytes(number), quota) {
                Amount::NONE => {
                    self.evict_ahead(cx, scope, over(catalog.counted_bytes(number), quota_line(quota)), most)
                }
                excess => self.evict_up_to(cx, scope, excess, most, Effort::LastResort),
            }
        }
        while catalog.records() - self.victims.len() as u64 > record_line(cx) && self.drop_any_spare(cx) {}
        if self.record_search != RecordSearch::Resting {
            self.keep_to_record_limit(cx, most);
        }
    }

    /// How many more victims it takes to keep to the record limit.
    pub(super) fn records_over_limit(&self, cx: &Context) -> u64 {
        cx.catalog.counted_records().saturating_sub(self.victims.len() as u64).saturating_sub(record_line(cx))
    }

    fn keep_to_record_limit(&mut self, cx: &mut Context, most: usize) {
        let catalog = cx.catalog;
        let batch = (catalog.records() / RECORDS_PER_VICTIM_OF_BATCH).clamp(1, MAX_BATCH);
        let wanted = self.records_over_limit(cx).min(most as u64);
        if wanted == 0 {
            self.record_search = RecordSearch::Drawn;
            return;
        }
        let search = self.record_search;
        let order = |scopes, most_victims| Order {
            scopes,
            goal: Goal::RecordLimit,
            most_victims: most_victims as usize,
            effort: if search == RecordSearch::LastResort { Effort::LastResort } else { Effort::Usual },
        };
        let everywhere = (search != RecordSearch::Drawn).then_some(Scope::Cluster);
        if let Some(scope) = self.over_share.of_records.map(Scope::Tenant).or(everywhere) {
            return cx.ranking.order(order(Few::from_elem(scope, 1), wanted));
        }
        for _ in 0..wanted.div_ceil(batch) {
            let mut draw = || catalog.namespace_of(Slot(cx.out.rng.random_range(0..catalog.slot_limit())));
            let mut disks: Vec<_> = (0..DISKS_PER_BATCH).map(|_| draw()).collect();
            disks.sort_unstable();
            disks.dedup();
            cx.ranking.order(order(disks.into_iter().map(Scope::Namespace).collect(), batch));
        }
    }
}
