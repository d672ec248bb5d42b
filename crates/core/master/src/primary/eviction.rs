//! Making room: on a disk, in its index, under a tenant's quota, and under the record limit.
//!
//! A victim stays readable, and its range stays taken, until the entry that drops it has committed.

mod ledger;
mod record_limit;

use std::mem;

use kvkeep_catalog::{Cause, Command, NamespaceNumber, Record, TenantNumber, Usage};

pub(super) use self::ledger::Evictions;
use super::Primary;
use crate::{retention::Scope, turn::Turn};

/// A few milliseconds of work. And one more for each copy just granted. The rest waits for the next flush.
const VICTIMS_PER_FLUSH: usize = 1024;
/// Eviction keeps this fraction of a quota or an index free, so that puts seldom wait.
const SLACK: u64 = 32;
/// A namespace that must evict gives up at least this fraction of what it holds. The visit costs more than a victim,
/// as all that is known of the namespace has left the CPU's cache since the last.
const BURSTS: u64 = 512;
const MAX_BURST: u64 = 32;
/// Bursts of this many victims or more are chosen ahead of need, off this thread. A small cache chooses at the last moment.
const LEAST_STOCK: usize = 8;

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
    pub(super) fn review_quotas(&mut self, turn: &Turn) {
        let tenants = (0..=u16::MAX).map(TenantNumber).zip(turn.catalog.tenants());
        let over = tenants.filter(|(_, tenant)| tenant.quota.is_some_and(|quota| tenant.used > quota));
        self.evictions.to_review.extend(over.map(|(number, _)| Scope::Tenant(number)));
    }

    pub(super) fn make_room(&mut self, turn: &mut Turn) {
        let most = VICTIMS_PER_FLUSH + mem::take(&mut self.evictions.granted);
        let mut allowance = most;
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
        self.keep_to_record_limit(turn, most);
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

    fn shortfall(&mut self, turn: &Turn, scope: Scope) -> Shortfall {
        match scope {
            Scope::Namespace(number) => {
                let Some(serving) = self.namespaces.serving(number) else { return Shortfall::default() };
                let logged = turn.catalog.namespace(number);
                let room = self.evictions.room(number);
                room.awaits_review = false;
                let holds_up_puts = room.waiting_bytes > 0;
                let (bytes, Usage { records, bytes: used, .. }) = (
                    room.headroom.bytes_to_evict(
                        serving.free_map(),
                        room.freeing_bytes,
                        mem::take(&mut room.waiting_bytes),
                    ),
                    logged.usage,
                );
                let (usual_bytes, burst) = ((used / records.max(1)).max(1), (records / BURSTS).min(MAX_BURST));
                let bytes = if bytes > 0 { bytes.max(usual_bytes * burst) } else { 0 };
                Shortfall {
                    bytes,
                    stocked: if burst >= LEAST_STOCK as u64 { bytes.div_ceil(usual_bytes) as usize } else { 0 },
                    extents: (logged.mounted.disk.geometry.max_extents / SLACK)
                        .saturating_sub(serving.index_room(logged) + room.freeing_extents),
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
}
