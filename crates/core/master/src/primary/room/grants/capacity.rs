//! How large a chain may grow before it could only evict its own head. All sizes are those of one copy.
//!
//! Pinned room does not count, since no chain can have it. Disks count whether or not they are open, so that a failover declines nothing.

use kvkeep_catalog::{Mounted, NamespaceNumber, TenantNumber};
use kvkeep_protocol::{Few, TenantId, objects::Reserve};
use kvkeep_space::{longest_chain, room_for_copies};
use rustc_hash::FxHashMap;

use crate::{
    context::Context,
    primary::room::eviction::{NodesPins, PINNED_PART, Shares, most_pinned_records},
    ranking::Scope,
};

pub(super) struct Capacity<'a> {
    pub cx: &'a Context<'a>,
    pub tenant: TenantId,
    pub request: &'a Reserve,
    /// Of a block, by which records and index slots are reckoned as bytes.
    pub footprint: u64,
    /// How many blocks come before those that are asked for.
    pub depth: u64,
}

type Disk<'a> = (NamespaceNumber, &'a Mounted);

fn bytes_of(disk: &Mounted) -> u64 {
    disk.disk.geometry.data.length
}

impl Capacity<'_> {
    /// In the whole cache. Disks that plainly have `enough` set no limit.
    pub fn in_cache(&self, enough: u64) -> u64 {
        let copies = u64::from(self.request.copies);
        let tenant = self.cx.catalog.tenant_number(self.tenant);
        let quota = tenant.and_then(|number| {
            let quota = self.cx.catalog.tenant(number).quota?;
            Some(quota - self.pinned_bytes(Scope::Tenant(number), quota).min(quota / PINNED_PART))
        });
        let in_quota = quota.map_or(u64::MAX, |quota| longest_chain(quota / copies));
        in_quota.min(self.in_records(enough)).min(self.on_disks(enough))
    }

    fn in_records(&self, enough: u64) -> u64 {
        let most_pinned = if self.request.pin { u64::MAX } else { most_pinned_records(self.cx.config.max_records) };
        let beside = |pinned| {
            longest_chain(
                self.beside_pins(self.cx.config.max_records, most_pinned.min(pinned)) / u64::from(self.request.copies),
            )
        };
        // The blocks of a save that pins are among the pins.
        let own = if self.request.pin { self.depth * u64::from(self.request.copies) } else { 0 };
        let pinned = |scope| self.cx.ranking.pinned.within(scope).records;
        let beside_all = beside(pinned(Scope::Cluster).saturating_sub(own));
        if beside_all >= enough {
            return beside_all;
        }
        // Another tenant keeps no more than its share, pinned or not.
        let shares = Shares::of(self.cx);
        let staying = (0..=u16::MAX).map(TenantNumber).zip(self.cx.catalog.tenants()).map(|(number, tenant)| {
            let pinned = pinned(Scope::Tenant(number));
            if tenant.id == self.tenant { pinned.saturating_sub(own) } else { pinned.min(shares.records(tenant)) }
        });
        beside(staying.sum())
    }

    /// On the disk that the writer lends, if it does.
    pub fn on_own_disk(&self) -> u64 {
        let number = self.request.own_disk.and_then(|id| self.cx.catalog.namespace_number(id));
        number.map_or(u64::MAX, |number| {
            longest_chain(self.room((number, &self.cx.catalog.namespace(number).mounted), 1.0))
        })
    }

    /// The disks that count are the writer's own, the nodes', and where those are too few, the tenant's other lent ones.
    fn on_disks(&self, enough: u64) -> u64 {
        let disks = || {
            let all = self.cx.catalog.namespaces().map(|(number, it)| (number, &it.mounted));
            all.filter(|(_, disk)| !disk.is_dormant() && !disk.draining)
        };
        let nodes = || disks().filter(|(_, disk)| disk.owner.is_none());
        // On real disks this looks no further than the first few.
        if self.has_host_for_each_copy(nodes().filter(|&disk| longest_chain(self.room(disk, 1.0)) >= enough)) {
            return u64::MAX;
        }
        let are_nodes_enough = self.has_host_for_each_copy(nodes());
        let is_usable = |disk: &Mounted| !are_nodes_enough || Some(disk.id) == self.request.own_disk;
        let lent = disks().filter(|(_, disk)| disk.owner == Some(self.tenant) && is_usable(disk));

        let NodesPins { of_all, in_service } = NodesPins::bounds(self.cx.catalog);
        let pinned: u64 =
            nodes().map(|(number, disk)| self.pinned_bytes(Scope::Namespace(number), bytes_of(disk))).sum();
        let staying = (of_all.min(in_service) as f64 / pinned as f64).min(1.0);
        let mut hosts = FxHashMap::<_, u64>::default();
        for disk in nodes().chain(lent) {
            *hosts.entry(&disk.1.disk.host).or_default() += self.room(disk, staying);
        }
        // With too few hosts the put is refused, or waits for them.
        room_for_copies(hosts.into_values().collect(), self.request.copies.into()).map_or(u64::MAX, longest_chain)
    }

    fn has_host_for_each_copy<'a>(&self, mut disks: impl Iterator<Item = Disk<'a>>) -> bool {
        let mut hosts = Few::new();
        disks.any(|(_, disk)| {
            if !hosts.contains(&&disk.disk.host) {
                hosts.push(&disk.disk.host);
            }
            hosts.len() >= self.request.copies.into()
        })
    }

    /// Pins past their bound make way. Of those on the nodes, this part is `staying`.
    fn room(&self, (number, disk): Disk, staying: f64) -> u64 {
        let (scope, capacity) = (Scope::Namespace(number), bytes_of(disk));
        let all = self.pinned_bytes(scope, capacity);
        let pinned = if disk.owner.is_some() { all.min(capacity / PINNED_PART) } else { (all as f64 * staying) as u64 };
        let records = if self.request.pin { 0 } else { self.cx.ranking.pinned.within(scope).records };
        let records = (records as f64 * pinned as f64 / all.max(1) as f64) as u64;
        // Pins are counted up to an eighth too small.
        let bytes = bytes_of(disk).saturating_sub(pinned + pinned / 8);
        let slots = disk.disk.geometry.max_extents;
        bytes.min(self.beside_pins(slots, records.min(most_pinned_records(slots))))
    }

    fn beside_pins(&self, records: u64, pinned: u64) -> u64 {
        records.saturating_sub(pinned).saturating_mul(self.footprint)
    }

    /// A save that pins can't tell its own from the others, and its own may be lifted first. So it counts on their whole bound.
    fn pinned_bytes(&self, scope: Scope, capacity: u64) -> u64 {
        if self.request.pin { capacity / PINNED_PART } else { self.cx.ranking.pinned.within(scope).bytes }
    }
}
