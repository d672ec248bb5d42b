//! Keeping each tenant to its quota, and the cluster to its record limit. Both count no more copies of an object than its
//! put asked for. Extras may pass a quota by a share of it, but stop where the record limit starts to evict.

use std::mem;

use kvkeep_catalog::{Catalog, Record, Slot, TenantNumber, table_records};
use kvkeep_protocol::{
    Few, TenantId,
    probe::{self, Guard},
};
use rand::Rng;

use super::{Amount, Effort, Evictions, departed::Sought, order, shares::Limit};
use crate::{
    context::Context,
    primary::room::queue::Line,
    ranking::{Goal, Order, Scope},
};

/// A millisecond or so of work, beside one more victim for each recent put. The rest waits for the policy's next turn.
const VICTIMS_PER_TURN: usize = 1024;
/// Eviction keeps one part in this many of a quota free, so that puts seldom wait.
const QUOTA_HEADROOM: u64 = 32;
/// With its extras, a tenant may pass its quota by one part in this many. See journal/spares-on-full-disks.md.
const EXTRAS_PAST_QUOTA: u64 = 8;
/// At the record limit the victims come from any disk, or a new one could never fill. This many disks, drawn by the
/// records that they hold, compete for each batch.
const DISKS_PER_BATCH: usize = 6;
/// The records and the copies under way may together pass the record limit by one part in this many of it, and by no more
/// than [`MAX_OVERDRAFT`].
const RECORD_OVERDRAFT: u64 = 16;
const MAX_OVERDRAFT: u64 = 4096;
/// Eviction keeps one part in this many of the record limit free, as room for a large cluster's puts under way.
const RECORD_HEADROOM: u64 = 1024;
/// The policy numbers its slots in 31 bits.
const MOST_RECORDS: u64 = 2_000_000_000;
/// A batch is about a chain long, but a negligible part of the records.
const MAX_BATCH: u64 = 64;
const RECORDS_PER_VICTIM_OF_BATCH: u64 = 8192;

/// Where the record limit's next victims are sought. A search that finds none leads to the next.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(super) enum RecordSearch {
    /// In the tenant that is furthest over its share, or else on a few disks, which may happen to hold only pins.
    Drawn,
    /// While some tenant is over its share, this and the next leave out those that are within theirs.
    Everywhere,
    /// In saves under way too.
    LastResort,
    InEveryTenant,
    /// Until the next round. Asking the policy again at once would only keep both threads spinning.
    Resting,
}

impl RecordSearch {
    pub fn after(self, has_found: bool, is_awaited: bool) -> Self {
        match self {
            _ if has_found => Self::Drawn,
            Self::Drawn => Self::Everywhere,
            Self::Everywhere if is_awaited => Self::LastResort,
            Self::LastResort => Self::InEveryTenant,
            _ => Self::Resting,
        }
    }
}

/// What the copies of one grant count against until they are records.
#[derive(Clone, Copy, PartialEq)]
pub(in crate::primary) struct Charge {
    /// If it has a quota.
    tenant: Option<TenantNumber>,
    bytes: u64,
    pub records: u64,
    /// Whether it takes more than the quota's headroom.
    is_large: bool,
    is_extra: bool,
}

impl Charge {
    pub const NONE: Self = Self { tenant: None, bytes: 0, records: 0, is_large: false, is_extra: false };

    pub fn of(catalog: &Catalog, tenant: TenantId, footprint: u64, copies: u8) -> Self {
        let tenant = catalog.tenant_number(tenant).filter(|&number| catalog.tenant(number).quota.is_some());
        let bytes = footprint * u64::from(copies);
        let is_large = tenant.is_some_and(|tenant| bytes > quota(catalog, tenant) / QUOTA_HEADROOM);
        Self { tenant, bytes, records: copies.into(), is_large, is_extra: false }
    }

    /// An extra takes none of its quota's room, so no put evicts or waits for it.
    pub fn of_extra(catalog: &Catalog, tenant: TenantId, footprint: u64) -> Self {
        Self { is_extra: true, ..Self::of(catalog, tenant, footprint, 1) }
    }

    /// For a put of a run of this many blocks.
    pub fn with_table(self, blocks: usize) -> Self {
        Self { records: self.records + table_records(blocks as u64), ..self }
    }

    pub fn in_quota(self) -> Option<(Line, u64)> {
        let line = if self.is_large { Line::LargeInQuota } else { Line::Quota };
        self.tenant.filter(|_| !self.is_extra).map(|tenant| (line(tenant), self.bytes))
    }

    pub fn exceeds_quota(self, catalog: &Catalog) -> bool {
        self.tenant.is_some_and(|tenant| self.bytes > quota(catalog, tenant))
    }
}

/// Each copy answers for its share of its run's table.
pub(super) fn counted_records(record: &Record) -> u64 {
    1 + table_records(record.blocks()).div_ceil(record.copies_asked() as u64)
}

fn quota(catalog: &Catalog, tenant: TenantNumber) -> u64 {
    catalog.tenant(tenant).quota.unwrap_or(u64::MAX)
}

/// Where eviction starts.
fn quota_line(quota: u64) -> u64 {
    quota - quota / QUOTA_HEADROOM
}

/// Where extras end.
fn extra_line(quota: u64) -> u64 {
    quota.saturating_add(quota / EXTRAS_PAST_QUOTA)
}

/// What counts toward the record limit. Any part of that above [`MOST_RECORDS`] is for the tables of runs alone.
fn counted(cx: &Context) -> u64 {
    let for_tables = Some(cx.config.max_records.saturating_sub(MOST_RECORDS)).filter(|&records| records > 0);
    cx.catalog.counted_records().max(for_tables.map_or(0, |records| records + cx.catalog.records()))
}

fn with_unasked_copies(cx: &Context) -> u64 {
    counted(cx) + cx.catalog.unasked_records()
}

/// What the records and the copies under way may come to.
fn most_records(cx: &Context) -> u64 {
    cx.config.max_records.saturating_add(MAX_OVERDRAFT.min(cx.config.max_records / RECORD_OVERDRAFT))
}

/// How many copies can be under way at the record limit.
pub(in crate::primary) fn records_in_hand(cx: &Context) -> u64 {
    most_records(cx) - record_line(cx)
}

pub(super) fn record_line(cx: &Context) -> u64 {
    cx.config.max_records - cx.config.max_records / RECORD_HEADROOM
}

impl Evictions {
    pub fn reserved_in(&self, line: Line) -> u64 {
        self.reserved.get(&line).copied().unwrap_or(0)
    }

    pub fn reserved(&self, tenant: TenantNumber) -> u64 {
        self.reserved_in(Line::Quota(tenant)) + self.reserved_in(Line::LargeInQuota(tenant))
    }

    /// How many more bytes its tenant must give up, for these copies to fit beside those that others wait for.
    pub fn excess(&self, catalog: &Catalog, charge: Charge, held: u64) -> u64 {
        charge.tenant.map_or(0, |it| {
            let freeing = self.freeing(Scope::Tenant(it)).bytes;
            (catalog.counted_bytes(it) + self.reserved(it) + held + charge.bytes)
                .saturating_sub(quota(catalog, it) + freeing)
        })
    }

    pub fn fits_quota(&self, catalog: &Catalog, charge: Charge, held: u64) -> bool {
        let fits = |it| catalog.counted_bytes(it) + self.reserved(it) + held + charge.bytes <= quota(catalog, it);
        charge.tenant.is_none_or(fits)
    }

    /// Says whether these copies must wait at the record limit, where commits make the room.
    pub fn await_records(&mut self, cx: &Context, charge: Charge) -> bool {
        let (limit, most, counted) = (cx.config.max_records, most_records(cx), counted(cx));
        let fits =
            counted + self.reserved_records + charge.records <= most || self.reserved_records == 0 && counted <= limit;
        let waits = !fits && charge.records > 0;
        self.awaits_records |= waits;
        waits
    }

    /// Whether these copies can become records, and have nothing evicted for them.
    pub fn has_free_room(&self, cx: &Context, charge: Charge) -> bool {
        self.fits_quota(cx.catalog, charge, 0)
            && counted(cx) + self.reserved_records + charge.records <= record_line(cx)
    }

    /// Whether these copies leave the limits a quota's headroom short of where eviction starts. So they take none of the room
    /// that eviction frees in a full cache, which is for the puts.
    pub fn is_far_from_limits(&self, cx: &Context, charge: Charge) -> bool {
        let (catalog, records) = (cx.catalog, counted(cx) + self.reserved_records + charge.records);
        let margin = |tenant| 2 * (quota(catalog, tenant) / QUOTA_HEADROOM);
        self.fits_quota(catalog, charge, charge.tenant.map_or(0, margin))
            && records + cx.config.max_records / QUOTA_HEADROOM <= record_line(cx)
    }

    /// The scope whose limit has no room for this extra, if any.
    pub fn limit_on_extra(&self, cx: &Context, charge: Charge) -> Option<Scope> {
        let catalog = cx.catalog;
        let under_way = |it| self.reserved(it) + self.reserved_for_extras.get(&it).unwrap_or(&0);
        let is_over = |&it: &_| catalog.tenant(it).used + under_way(it) + charge.bytes > extra_line(quota(catalog, it));
        let lacks_records = with_unasked_copies(cx) + self.reserved_records + charge.records > record_line(cx);
        charge.tenant.filter(is_over).map(Scope::Tenant).or(lacks_records.then_some(Scope::Cluster))
    }

    pub fn charge(&mut self, charge: Charge) {
        self.reserved_records += charge.records;
        charge.in_quota().into_iter().for_each(|(line, bytes)| *self.reserved.entry(line).or_default() += bytes);
        if let Some(tenant) = charge.tenant.filter(|_| charge.is_extra) {
            *self.reserved_for_extras.entry(tenant).or_default() += charge.bytes;
        }
    }

    pub fn refund(&mut self, charge: Charge) {
        self.reserved_records -= charge.records;
        charge.in_quota().into_iter().for_each(|(line, bytes)| *self.reserved.entry(line).or_default() -= bytes);
        if let Some(tenant) = charge.tenant.filter(|_| charge.is_extra) {
            *self.reserved_for_extras.entry(tenant).or_default() -= charge.bytes;
        }
    }

    /// A put that has committed lets its tenant evict half as much again, which is how a quota gains its headroom. One that is
    /// larger than the headroom does not, since it could be its own victim.
    pub fn put_committed(&mut self, charge: Charge) {
        charge.tenant.into_iter().for_each(|tenant| self.shares.saw_commit(tenant));
        if let Some(tenant) = charge.tenant.filter(|_| !charge.is_large) {
            self.owe(Scope::Tenant(tenant), charge.bytes + charge.bytes / 2);
            self.tenants_due.insert(tenant);
        }
    }

    pub(super) fn review_quotas(&mut self, cx: &mut Context) {
        for (number, tenant) in (0..=u16::MAX).map(TenantNumber).zip(cx.catalog.tenants()) {
            let Some(quota) = tenant.quota else { continue };
            let is_over = cx.catalog.counted_bytes(number) > quota || tenant.used > extra_line(quota);
            self.tenants_due.extend(is_over.then_some(number));
        }
    }

    /// Orders the evictions that the quotas and the record limit call for.
    pub fn keep_to_limits(&mut self, cx: &mut Context) {
        let (catalog, most) = (cx.catalog, VICTIMS_PER_TURN + self.reserved_records as usize + cx.ranking.backlog());
        for number in mem::take(&mut self.tenants_due) {
            let (scope, quota) = (Scope::Tenant(number), quota(catalog, number));
            let over = |this: &Self, used: u64, limit| {
                Amount { bytes: used, extents: 0 }.less(this.freeing(scope)).less(Amount { bytes: limit, extents: 0 })
            };
            let short = over(self, catalog.tenant(number).used, quota_line(quota));
            if short != Amount::NONE && self.unswept.holds_up(catalog, scope) {
                self.tenants_due.insert(number);
                continue;
            }
            let freeing = self.freeing(scope).bytes;
            self.drop_extras(cx, scope, over(self, catalog.tenant(number).used, extra_line(quota)));
            let extras = self.freeing(scope).bytes - freeing;
            self.evict_departed_bytes(
                cx,
                number,
                over(self, catalog.counted_bytes(number) + extras, quota_line(quota)),
            );
            let over = |used: u64, limit| over(self, used + extras, limit);
            let (wanted, effort) = match [quota, quota_line(quota)].map(|it| over(catalog.counted_bytes(number), it)) {
                [Amount::NONE, short] => (self.covered_by_debt(scope, short), Effort::Usual),
                [excess, _] => (excess, Effort::LastResort),
            };
            order(cx, Order { scopes: [scope].into(), goal: Goal::Room(scope, wanted), most_victims: most, effort });
        }
        // Copies that nobody asked for count toward no limit. So that they can't pile up, they push out others of their kind, and only those.
        let is_over = |this: &Self, cx: &Context| with_unasked_copies(cx) > record_line(cx) + this.freeing_records;
        if is_over(self, cx) && self.unswept.holds_up(catalog, Scope::Cluster) {
            return;
        }
        while is_over(self, cx)
            && (self.drop_extra(cx, Scope::Cluster, f32::INFINITY).is_some()
                || self.evict_departed(cx, Sought::Extra).is_some())
        {}
        for _ in 0..most {
            if !is_over(self, cx) || self.drop_any_twin(cx, false).is_none() {
                break;
            }
        }
        while self.records_over_limit(cx) > 0 && self.evict_departed(cx, Sought::Any).is_some() {}
        if self.record_search != RecordSearch::Resting {
            self.keep_to_record_limit(cx, most);
        }
    }

    /// How many more victims it takes to keep to the record limit.
    pub(super) fn records_over_limit(&self, cx: &Context) -> u64 {
        counted(cx).saturating_sub(self.freeing_records).saturating_sub(record_line(cx))
    }

    fn keep_to_record_limit(&mut self, cx: &mut Context, most: usize) {
        let catalog = cx.catalog;
        let batch = (catalog.records() / RECORDS_PER_VICTIM_OF_BATCH).clamp(1, MAX_BATCH);
        let wanted = self
            .records_over_limit(cx)
            .div_ceil((catalog.counted_records() / catalog.records().max(1)).max(1))
            .min(most as u64);
        if wanted == 0 {
            self.record_search = RecordSearch::Drawn;
            return;
        }
        let search = self.record_search;
        let order = |scopes, most_victims| Order {
            scopes,
            goal: Goal::RecordLimit,
            most_victims: most_victims as usize,
            effort: if search <= RecordSearch::Everywhere { Effort::Usual } else { Effort::LastResort },
        };
        let scopes = match (search, self.furthest_over(catalog, Limit::Records).first().copied()) {
            (RecordSearch::Drawn, tenant) => tenant.map(|it| Few::from([Scope::Tenant(it)])),
            (_, Some(tenant)) if probe::broken(Guard::SearchWidens) => Some([Scope::Tenant(tenant)].into()),
            (RecordSearch::InEveryTenant, _) | (_, None) => Some([Scope::Cluster].into()),
            (_, Some(_)) => Some(self.all_with_records_to_give(catalog)),
        };
        if let Some(scopes) = scopes {
            return cx.ranking.order(order(scopes, wanted));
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
