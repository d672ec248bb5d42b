//! The disks that can be written, in the order of their turns, and whether they are together full.

use std::{
    collections::BTreeMap,
    mem,
    ops::{Index, IndexMut},
};

use kvkeep_catalog::NamespaceNumber;
use kvkeep_eviction::WriteBudget;
use kvkeep_namespace::Namespaces;
use kvkeep_protocol::{MountGeneration, TenantId, mount::Health};
use kvkeep_space::{Headroom, Turns, is_full};
use rand::Rng;

use super::{Need, Prefer, Reachability};
use crate::{
    context::Context,
    primary::eviction::{Amount, Effort, Evictions},
    ranking::Scope,
};

/// Eviction keeps one part in this many of a disk's index free.
const INDEX_HEADROOM: u64 = 32;
/// The pools are looked over again once one part in this many of the largest has been written, if no round ends sooner.
const REFRESHES_PER_FILL: u64 = 1000;

#[derive(Default)]
pub(super) struct Pool {
    turns: Turns<NamespaceNumber>,
    pub is_full: bool,
}

impl Pool {
    pub fn in_turn(&self) -> impl Iterator<Item = NamespaceNumber> + Clone {
        self.turns.iter()
    }
}

#[derive(Default)]
pub(super) struct Disk {
    mount: Option<MountGeneration>,
    owner: Option<TenantId>,
    headroom: Headroom,
    pub budget: Option<WriteBudget>,
    /// By puts that wait for room here.
    pub claimed: u64,
}

#[derive(Default)]
pub(super) struct Pools {
    by_owner: BTreeMap<Option<TenantId>, Pool>,
    disks: Vec<Disk>,
    /// The most that each of these disks may evict ahead at the next flush. Any is checked for a full index.
    owed: BTreeMap<NamespaceNumber, u64>,
    version: u64,
    bytes_until_stale: u64,
}

impl Pools {
    /// The nodes' pool first.
    pub fn usable_by(&self, tenant: TenantId) -> impl Iterator<Item = &Pool> {
        [None, Some(tenant)].into_iter().filter_map(|owner| self.by_owner.get(&owner))
    }

    /// The pool that this disk is in.
    pub fn beside(&self, number: NamespaceNumber) -> &Pool {
        &self.by_owner[&self[number].owner]
    }

    pub fn take_turn(&mut self, number: NamespaceNumber, &Need { bytes, prefer, .. }: &Need, rng: &mut impl Rng) {
        let in_turn = !matches!(prefer, Prefer::Run(it) | Prefer::OwnDisk(it) if it == number);
        self[number].headroom.saw_put(bytes);
        self.bytes_until_stale = self.bytes_until_stale.saturating_sub(bytes);
        let owner = self[number].owner;
        self.by_owner.entry(owner).or_default().turns.take(number, bytes, in_turn, rng);
    }

    /// A put of `bytes` lets the disk evict half as much again, which is how a disk gains its headroom.
    pub fn owe_eviction(&mut self, number: NamespaceNumber, bytes: u64, whatever_the_pool: bool) {
        let is_due = whatever_the_pool || self.beside(number).is_full;
        *self.owed.entry(number).or_default() += if is_due { bytes + bytes / 2 } else { 0 };
    }

    pub fn evict_ahead(&mut self, cx: &mut Context, namespaces: &Namespaces, evictions: &mut Evictions) {
        for (number, most_bytes) in mem::take(&mut self.owed) {
            let Some(logged) = cx.catalog.get_namespace(number) else { continue };
            let Some(serving) = namespaces[number].writable(&logged.mounted) else { continue };
            let (geometry, freeing) = (logged.mounted.disk.geometry, evictions.freeing(Scope::Namespace(number)));
            let target = self[number].headroom.target_bytes(geometry.data.length) + self[number].claimed;
            let wanted = Amount {
                bytes: target.saturating_sub(serving.free_bytes() + freeing.bytes).min(most_bytes),
                extents: (geometry.max_extents / INDEX_HEADROOM)
                    .saturating_sub(serving.index_room(logged) + freeing.extents),
            };
            evictions.evict_up_to(cx, Scope::Namespace(number), wanted, usize::MAX, Effort::Usual);
        }
    }

    pub fn mark_stale(&mut self) {
        self.bytes_until_stale = 0;
    }

    pub fn refresh_if_stale(
        &mut self,
        cx: &Context,
        namespaces: &Namespaces,
        evictions: &Evictions,
        reach: &Reachability,
    ) {
        if self.bytes_until_stale > 0 && self.version == namespaces.version() {
            return;
        }
        // The capacity of each pool, its free bytes, and those two for each of its open disks.
        let mut found = BTreeMap::<_, (u64, u64, Vec<_>)>::new();
        for (number, namespace) in namespaces.iter() {
            let logged = cx.catalog.namespace(number);
            let (mounted, capacity) = (&logged.mounted, logged.mounted.disk.geometry.data.length);
            if self.disks.len() <= number.0 as usize {
                self.disks.resize_with(number.0 as usize + 1, Disk::default);
            }
            let disk = &mut self[number];
            if disk.mount.replace(mounted.mount) != Some(mounted.mount) {
                let per_day = |bytes| WriteBudget::new(cx.now, capacity, bytes as f64 / capacity as f64);
                (disk.owner, disk.budget) = (mounted.owner, mounted.disk.write_budget.map(per_day));
            }
            let serving = namespace.writable(mounted);
            let free = serving.map_or(capacity.saturating_sub(logged.usage.bytes), |serving| serving.free_bytes());
            let free = (free + evictions.freeing(Scope::Namespace(number)).bytes).saturating_sub(disk.claimed);
            let pool = found.entry(mounted.owner).or_default();
            pool.2.extend(serving.map(|_| (number, capacity, free)));
            // The room of a disk that is only opening, or has missed some heartbeats, still counts.
            let is_out = mounted.is_dormant() || mounted.draining || namespace.health != Health::Good;
            if !is_out && !reach.is_in_doubt(cx.now, number) {
                (pool.0, pool.1) = (pool.0 + capacity, pool.1 + free);
            }
        }
        self.version = namespaces.version();
        self.bytes_until_stale = found.values().map(|pool| pool.0).max().unwrap_or(0) / REFRESHES_PER_FILL;
        self.by_owner.retain(|owner, _| found.contains_key(owner));
        for (owner, (capacity, free, open)) in found {
            let pool = self.by_owner.entry(owner).or_default();
            pool.is_full = is_full(capacity, free);
            pool.turns.set_disks(open);
        }
    }
}

impl Index<NamespaceNumber> for Pools {
    type Output = Disk;

    fn index(&self, number: NamespaceNumber) -> &Disk {
        &self.disks[number.0 as usize]
    }
}

impl IndexMut<NamespaceNumber> for Pools {
    fn index_mut(&mut self, number: NamespaceNumber) -> &mut Disk {
        &mut self.disks[number.0 as usize]
    }
}
