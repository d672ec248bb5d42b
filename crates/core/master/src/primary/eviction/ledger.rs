//! The victims whose removal has not committed yet, and the bytes that each tenant is about to gain and lose.
//!
//! Invariant: a victim is counted once, from when it is chosen until its record goes, for whatever cause.

use std::{
    collections::{BTreeSet, VecDeque},
    hint::black_box,
    num::NonZeroU32,
};

use kvkeep_catalog::{Doomed, Gone, Move, NamespaceNumber, Slot, TenantNumber};
use kvkeep_eviction::WriteBudget;
use kvkeep_namespace::Namespaces;
use kvkeep_protocol::{
    MountGeneration, TenantId,
    objects::NoRoom,
    probe::{self, Guard},
};
use kvkeep_space::Headroom;
use rustc_hash::FxHashMap;

use super::record_limit::Rivals;
use crate::{
    primary::{Primary, placement::Unplaced},
    retention::Scope,
    turn::Turn,
};

/// Enough of a mount's generation to tell it from its namespace's last few, so that the victims fit the CPU's cache.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct MountTag(NonZeroU32);

impl MountTag {
    fn of(mount: MountGeneration) -> Self {
        Self(NonZeroU32::MIN.saturating_add(mount.0 as u32))
    }
}

#[derive(Default)]
pub(super) struct Account {
    pub(super) reserved: u64,
    pub(super) freeing: u64,
    /// Of puts turned away since eviction last ran.
    pub(super) waiting: u64,
}

/// What eviction knows of an open namespace.
#[derive(Default)]
pub(in crate::primary) struct Room {
    pub headroom: Headroom,
    /// Of victims whose removal has not committed yet.
    pub freeing_bytes: u64,
    pub freeing_extents: u64,
    /// Of puts turned away since eviction last ran.
    pub waiting_bytes: u64,
    /// It is listed for eviction to look at.
    pub awaits_review: bool,
    pub budget: Option<WriteBudget>,
}

#[derive(Default)]
pub(in crate::primary) struct Evictions {
    rooms: FxHashMap<NamespaceNumber, Room>,
    /// Each with the mount whose `freeing` counts it, if its namespace was serving.
    pub(super) victims: FxHashMap<Slot, Option<MountTag>>,
    pub(super) accounts: FxHashMap<TenantNumber, Account>,
    pub(super) to_review: BTreeSet<Scope>,
    /// Victims chosen in this flush.
    pub(super) unproposed: Vec<(NamespaceNumber, Doomed)>,
    /// Rivals that have had a burst chosen ahead, for the record limit.
    pub(super) stocked: VecDeque<Rivals>,
    /// Copies granted since eviction last ran, which must be able to keep up with them.
    pub granted: usize,
}

impl Evictions {
    pub fn opened(&mut self, turn: &Turn, number: NamespaceNumber) {
        let disk = &turn.catalog.namespace(number).mounted.disk;
        let capacity = disk.geometry.data.length;
        let budget =
            disk.write_budget.map(|bytes| WriteBudget::new(turn.now, capacity, bytes as f64 / capacity as f64));
        self.rooms.insert(number, Room { budget, ..Room::default() });
    }

    pub fn room(&mut self, number: NamespaceNumber) -> &mut Room {
        self.rooms.get_mut(&number).expect("the namespace is open")
    }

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
    pub fn finish(&mut self, namespaces: &Namespaces, gone: &Gone) -> bool {
        let Some(counted_by) = self.victims.remove(&gone.slot) else { return false };
        self.accounts.entry(gone.record.tenant).or_default().freeing -= gone.record.footprint();
        if counted_by.is_none() || namespaces[gone.namespace].serving().map(|it| MountTag::of(it.mount())) != counted_by
        {
            return false;
        }
        self.room(gone.namespace).freeing_bytes -= gone.record.footprint();
        self.room(gone.namespace).freeing_extents -= gone.record.extent_count();
        probe::broken(Guard::FreeAfterCommit)
    }

    pub fn restore_victims(&mut self, turn: &mut Turn) {
        let mut slots: Vec<_> = self.victims.drain().map(|(slot, _)| slot).collect();
        slots.sort_unstable();
        turn.retention.restore(turn.now, &slots);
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

    /// An object that would be left with fewer copies than were asked for goes whole, or it would only be copied back.
    pub(super) fn evict(&mut self, turn: &Turn, slot: Slot) {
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
        let counted_by = self.namespaces[home].serving().map(|serving| MountTag::of(serving.mount()));
        if counted_by.is_some() {
            self.evictions.room(home).freeing_bytes += record.footprint();
            self.evictions.room(home).freeing_extents += record.extent_count();
            self.namespaces.free_too_early(turn.catalog, slot);
        }
        self.evictions.victims.insert(slot, counted_by);
        self.evictions.accounts.entry(record.tenant).or_default().freeing += record.footprint();
        self.evictions.unproposed.push((home, Doomed { name: turn.catalog.name_of(slot), copy: record.copy_id() }));
    }
}
