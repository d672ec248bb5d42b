//! Making room: on a disk, in its index, under a tenant's quota, and under the record limit.
//!
//! A victim stays readable, and its range stays taken, until the entry that drops it has committed.

use std::{
    collections::{BTreeSet, VecDeque},
    hint::black_box,
    mem,
    num::NonZeroU32,
};

use kvkeep_catalog::{Cause, Command, Doomed, Gone, Move, NamespaceNumber, Record, Slot, TenantNumber, Usage};
use kvkeep_protocol::{
    MountGeneration, TenantId,
    objects::NoRoom,
    probe::{self, Guard},
};
use rand::Rng;
use rustc_hash::FxHashMap;

use super::{Primary, namespace::Namespaces, placement::Unplaced};
use crate::{
    retention::{Scope, ranked},
    turn::Turn,
};

/// A few milliseconds of work. The rest waits for the next flush.
const VICTIMS_PER_FLUSH: usize = 1024;
/// Eviction keeps this fraction of a quota or an index free, so that puts seldom wait.
const SLACK: u64 = 32;
/// A namespace that must evict gives up at least this fraction of what it holds. The visit costs more than a victim,
/// as all that is known of the namespace has left the CPU's cache since the last.
const BURSTS: u64 = 512;
const MAX_BURST: u64 = 32;
/// Likewise at the record limit.
const RECORDS_PER_BURST_VICTIM: u64 = 8192;
/// Namespaces, drawn by their size, whose records compete for one burst at the record limit.
const RIVALS: usize = 6;
/// Bursts of this many victims or more are chosen ahead of need, off this thread. A small cache chooses at the last moment.
const LEAST_STOCK: usize = 8;
/// A flush's worth.
const STOCKED_BURSTS: usize = 16;

/// Enough of a mount's generation to tell it from its namespace's last few, so that the victims fit the CPU's cache.
#[derive(Clone, Copy, PartialEq)]
struct MountTag(NonZeroU32);

impl MountTag {
    fn of(mount: MountGeneration) -> Self {
        Self(NonZeroU32::MIN.saturating_add(mount.0 as u32))
    }
}

#[derive(Default)]
struct Account {
    reserved: u64,
    freeing: u64,
    /// Of puts turned away since eviction last ran.
    waiting: u64,
}

#[derive(Default)]
pub(super) struct Evictions {
    /// Each with the mount whose `freeing` counts it, if its namespace was serving.
    victims: FxHashMap<Slot, Option<MountTag>>,
    accounts: FxHashMap<TenantNumber, Account>,
    to_review: BTreeSet<Scope>,
    /// Victims chosen in this flush.
    unproposed: Vec<(NamespaceNumber, Doomed)>,
    /// Rivals that have had a burst chosen ahead, for the record limit.
    stocked: VecDeque<[NamespaceNumber; RIVALS]>,
}

impl Evictions {
    pub fn review(&mut self, number: NamespaceNumber) {
        self.to_review.insert(Scope::Namespace(number));
    }

    pub fn is_due(&self) -> bool {
        !self.to_review.is_empty()
    }

    /// Reads ahead for these slots' being chosen, or removed.
    pub fn warm(&self, slots: &[Slot]) {
        black_box(slots.iter().filter(|slot| self.victims.contains_key(slot)).count());
    }

    /// The tenant to charge, if it has a quota.
    pub fn quota_room(&mut self, turn: &Turn, tenant: TenantId, bytes: u64) -> Result<Option<TenantNumber>, Unplaced> {
        let Some(number) = turn.catalog.tenant_number(tenant) else { return Ok(None) };
        let tenant = turn.catalog.tenant(number);
        let Some(quota) = tenant.quota else { return Ok(None) };
        if bytes > quota {
            return Err(Unplaced::Never(NoRoom::LargerThanQuota));
        }
        self.to_review.insert(Scope::Tenant(number));
        let account = self.accounts.entry(number).or_default();
        if tenant.used + account.reserved + bytes <= quota {
            return Ok(Some(number));
        }
        account.waiting += bytes;
        Err(Unplaced::Later)
    }

    pub fn charge(&mut self, tenant: TenantNumber, bytes: u64) {
        self.accounts.entry(tenant).or_default().reserved += bytes;
    }

    pub fn refund(&mut self, tenant: TenantNumber, bytes: u64) {
        self.accounts.entry(tenant).or_default().reserved -= bytes;
    }

    /// Notes that a record has gone. Returns whether its range is free already, which only a broken guard causes.
    pub fn finish(&mut self, namespaces: &mut Namespaces, gone: &Gone) -> bool {
        let Some(counted_by) = self.victims.remove(&gone.slot) else { return false };
        self.accounts.entry(gone.record.tenant).or_default().freeing -= gone.record.footprint();
        let Some(serving) =
            namespaces.serving(gone.namespace).filter(|serving| Some(MountTag::of(serving.mount())) == counted_by)
        else {
            return false;
        };
        serving.freeing.bytes -= gone.record.footprint();
        serving.freeing.extents -= gone.record.extent_count();
        probe::broken(Guard::FreeAfterCommit)
    }

    pub fn restore_victims(&mut self, turn: &mut Turn) {
        let mut slots: Vec<_> = self.victims.drain().map(|(slot, _)| slot).collect();
        slots.sort_unstable();
        let policy = turn.retention.settled(turn.now);
        slots.into_iter().for_each(|slot| policy.restore(ranked(slot)));
    }
}

/// How much more must go.
#[derive(Default)]
struct Shortfall {
    bytes: u64,
    extents: u64,
    /// A put found no room on this disk.
    holds_up_puts: bool,
    /// About how many victims that is, if they are chosen ahead.
    stocked: usize,
}

impl Shortfall {
    fn remains(&self) -> bool {
        self.bytes > 0 || self.extents > 0
    }

    fn count(&mut self, victim: &Record) {
        self.bytes = self.bytes.saturating_sub(victim.footprint());
        self.extents = self.extents.saturating_sub(victim.extent_count());
    }
}

impl Primary {
    pub fn moved(&mut self, moves: &[Move]) {
        let victims = &mut self.evictions.victims;
        for Move { from, to } in moves {
            if let Some(counted_by) = victims.remove(from) {
                victims.insert(*to, counted_by);
            }
        }
    }

    pub(super) fn review_quotas(&mut self, turn: &Turn) {
        let tenants = (0..=u16::MAX).map(TenantNumber).zip(turn.catalog.tenants());
        let over = tenants.filter(|(_, tenant)| tenant.quota.is_some_and(|quota| tenant.used > quota));
        self.evictions.to_review.extend(over.map(|(number, _)| Scope::Tenant(number)));
    }

    pub(super) fn make_room(&mut self, turn: &mut Turn) {
        let mut allowance = VICTIMS_PER_FLUSH;
        let scopes = mem::take(&mut self.evictions.to_review);
        let mut shortfalls = Vec::new();
        for scope in scopes {
            let mut short = self.shortfall(turn, scope);
            if let (Scope::Namespace(number), 1..) = (scope, short.stocked) {
                self.take_stocked(turn, number, &mut short, &mut allowance);
            }
            shortfalls.extend(short.remains().then_some((scope, short)));
        }
        let mut unmet = self.take_victims(turn, shortfalls, &mut allowance, true);
        // Saves under way hold all that is left there. Their chains are cut only if no other room will do.
        let is_room_coming = !self.evictions.victims.is_empty();
        unmet.retain(|(scope, short)| match *scope {
            Scope::Namespace(number) => {
                short.holds_up_puts && (!is_room_coming || turn.catalog.namespace(number).mounted.owner.is_some())
            }
            Scope::Tenant(_) => true,
        });
        self.take_victims(turn, unmet, &mut allowance, false);
        self.keep_to_record_limit(turn);
        self.evictions.unproposed.sort_by_key(|&(number, _)| number);
        for run in self.evictions.unproposed.chunk_by(|a, b| a.0 == b.0) {
            let (namespace, copies) = (self.namespaces[run[0].0].id, run.iter().map(|&(_, copy)| copy).collect());
            turn.out.propose(&Command::Drop { namespace, cause: Cause::Evicted, copies });
        }
        self.evictions.unproposed.clear();
    }

    fn take_stocked(&mut self, turn: &mut Turn, number: NamespaceNumber, short: &mut Shortfall, allowance: &mut usize) {
        let victims = turn.retention.pop_stocked(turn.now, &[number], short.stocked.min(*allowance));
        turn.retention.stock(&[number], short.stocked.min(2 * MAX_BURST as usize));
        turn.catalog.warm_slots(&victims);
        self.evictions.warm(&victims);
        for (at, &slot) in victims.iter().enumerate() {
            // They were counted at the usual size, and may be a thousand times that.
            if !short.remains() {
                return turn.retention.restock(&victims[at..]);
            }
            *allowance -= 1;
            short.count(turn.catalog.record(slot));
            self.evict(turn, slot);
        }
        // Victims smaller than usual are made up for at the disk's next put.
        if victims.len() == short.stocked && !short.holds_up_puts {
            short.bytes = 0;
        }
    }

    /// Returns the shortfalls that ran out of victims. Those that outlast the allowance wait for the next flush.
    fn take_victims(
        &mut self,
        turn: &mut Turn,
        mut shortfalls: Vec<(Scope, Shortfall)>,
        allowance: &mut usize,
        sparing: bool,
    ) -> Vec<(Scope, Shortfall)> {
        let mut unmet = Vec::new();
        // Each pass takes a victim from every scope, so that their records can be read ahead for together.
        loop {
            shortfalls.retain(|(_, short)| short.remains());
            if shortfalls.is_empty() || *allowance == 0 {
                break;
            }
            let mut victims = Vec::new();
            unmet.extend(shortfalls.extract_if(.., |&mut (scope, _)| {
                victims.len() < *allowance
                    && turn.retention.pop_victim(turn.now, scope, sparing).inspect(|&slot| victims.push(slot)).is_none()
            }));
            *allowance -= victims.len();
            turn.catalog.warm_slots(&victims);
            for (slot, (_, short)) in victims.into_iter().zip(&mut shortfalls) {
                short.count(turn.catalog.record(slot));
                self.evict(turn, slot);
            }
        }
        turn.retention.stop_sparing();
        self.evictions.to_review.extend(shortfalls.into_iter().map(|(scope, _)| scope));
        unmet
    }

    /// The victims come from any disk. If each disk paid for its own puts, a new one could never fill.
    fn keep_to_record_limit(&mut self, turn: &mut Turn) {
        let catalog = turn.catalog;
        let burst = (catalog.records() / RECORDS_PER_BURST_VICTIM).clamp(1, 2 * MAX_BURST) as usize;
        let mut spent = 0;
        while spent < VICTIMS_PER_FLUSH {
            let staying = catalog.records() - self.evictions.victims.len() as u64;
            if staying == 0 || staying + self.reservations.len() as u64 <= turn.config.max_records {
                break;
            }
            let (victims, cost) = match self.evictions.stocked.pop_front() {
                // On few disks the rivals overlap and share one stock, so most of these come up short.
                Some(rivals) => {
                    let victims = turn.retention.pop_stocked(turn.now, &rivals, burst);
                    let cost = victims.len().max(1);
                    (victims, cost)
                }
                None => {
                    let rivals = draw_rivals(turn);
                    (turn.retention.pop_victims_among(turn.now, &rivals, burst), burst)
                }
            };
            spent += cost;
            catalog.warm_slots(&victims);
            self.evictions.warm(&victims);
            victims.into_iter().for_each(|slot| self.evict(turn, slot));
        }
        while spent > 0 && burst >= LEAST_STOCK && self.evictions.stocked.len() < STOCKED_BURSTS {
            let rivals = draw_rivals(turn);
            turn.retention.stock(&rivals, burst);
            self.evictions.stocked.push_back(rivals);
        }
    }

    fn shortfall(&mut self, turn: &Turn, scope: Scope) -> Shortfall {
        match scope {
            Scope::Namespace(number) => {
                let Some(serving) = self.namespaces.serving(number) else { return Shortfall::default() };
                let logged = turn.catalog.namespace(number);
                serving.awaits_review = false;
                let holds_up_puts = serving.waiting_bytes > 0;
                let (bytes, Usage { records, bytes: used, .. }) = (serving.take_bytes_to_evict(), logged.usage);
                let (usual_bytes, burst) = ((used / records.max(1)).max(1), (records / BURSTS).min(MAX_BURST));
                let bytes = if bytes > 0 { bytes.max(usual_bytes * burst) } else { 0 };
                Shortfall {
                    bytes,
                    stocked: if burst >= LEAST_STOCK as u64 { bytes.div_ceil(usual_bytes) as usize } else { 0 },
                    extents: (logged.mounted.disk.geometry.max_extents / SLACK)
                        .saturating_sub(serving.index_room(logged) + serving.freeing.extents),
                    holds_up_puts,
                }
            }
            Scope::Tenant(number) => {
                let (tenant, account) =
                    (turn.catalog.tenant(number), self.evictions.accounts.entry(number).or_default());
                let quota = tenant.quota.unwrap_or(u64::MAX);
                let target = quota.saturating_sub(mem::take(&mut account.waiting).max(quota / SLACK));
                Shortfall {
                    bytes: (tenant.used + account.reserved - account.freeing).saturating_sub(target),
                    ..Shortfall::default()
                }
            }
        }
    }

    /// An object that would be left with fewer copies than were asked for goes whole, or it would only be copied back.
    fn evict(&mut self, turn: &Turn, slot: Slot) {
        let (catalog, record) = (turn.catalog, turn.catalog.record(slot));
        let copies = || catalog.copies_in(record.tenant, record.key);
        if record.terms().copies > 1 && copies().count() <= record.terms().copies.into() {
            copies().for_each(|copy| self.doom(turn, copy));
        } else {
            self.doom(turn, slot);
        }
    }

    fn doom(&mut self, turn: &Turn, slot: Slot) {
        if self.evictions.victims.contains_key(&slot) {
            return;
        }
        let (record, home) = (turn.catalog.record(slot), turn.catalog.namespace_of(slot));
        let counted_by = self.namespaces.serving(home).map(|serving| {
            serving.freeing.bytes += record.footprint();
            serving.freeing.extents += record.extent_count();
            if probe::broken(Guard::FreeAfterCommit) {
                serving.release(turn.catalog.extents(slot));
            }
            MountTag::of(serving.mount())
        });
        self.evictions.victims.insert(slot, counted_by);
        self.evictions.accounts.entry(record.tenant).or_default().freeing += record.footprint();
        self.evictions.unproposed.push((home, Doomed { name: turn.catalog.name_of(slot), copy: record.copy_id() }));
    }
}

fn draw_rivals(turn: &mut Turn) -> [NamespaceNumber; RIVALS] {
    let slots = [(); RIVALS].map(|()| Slot(turn.out.rng.random_range(0..turn.catalog.slot_limit())));
    slots.map(|slot| turn.catalog.namespace_of(slot))
}
