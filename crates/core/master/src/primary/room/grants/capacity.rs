//! How large a chain may grow before it could only evict its own head. All sizes are those of one copy.
//!
//! Pinned room does not count, since no chain can have it. Disks count whether or not they are open, so that a failover declines nothing.

use kvkeep_catalog::{Mounted, NamespaceNumber, table_records};
use kvkeep_protocol::{Few, TenantId, objects::Reserve};
use kvkeep_space::{longest_chain, room_for_copies};
use rustc_hash::FxHashMap;

use crate::context::Context;

pub(super) struct Capacity<'a> {
    pub cx: &'a Context<'a>,
    pub tenant: TenantId,
    pub request: &'a Reserve,
    /// Of a run, by which records and index slots are reckoned as bytes.
    pub footprint: u64,
}

type Disk<'a> = (NamespaceNumber, &'a Mounted);

impl Capacity<'_> {
    /// In the whole cache. Disks that plainly have `enough` set no limit.
    pub fn in_cache(&self, enough: u64) -> u64 {
        let copies = u64::from(self.request.copies);
        let tenant = self.cx.catalog.tenant_number(self.tenant);
        let pinned = self.cx.catalog.pins().held_by(self.tenant).bytes;
        let quota = tenant.and_then(|number| self.cx.catalog.tenant(number).quota);
        let in_quota = quota.map_or(u64::MAX, |quota| longest_chain(quota.saturating_sub(pinned) / copies));
        let (pins, longest) = (self.cx.catalog.pinned(), self.request.objects.iter().map(|run| run.keys().len()).max());
        let records = self.beside_pins(self.cx.config.max_records, pins.records + pins.tables);
        let records_each = copies + table_records(longest.unwrap_or(1) as u64);
        in_quota.min(longest_chain(records / records_each)).min(self.on_disks(enough))
    }

    /// On the disk that the writer lends, if it does.
    pub fn on_own_disk(&self) -> u64 {
        let number = self.request.own_disk.and_then(|id| self.cx.catalog.namespace_number(id));
        number.map_or(u64::MAX, |number| longest_chain(self.room((number, &self.cx.catalog.namespace(number).mounted))))
    }

    /// The disks that count are the writer's own, the nodes', and where those are too few, the tenant's other lent ones.
    fn on_disks(&self, enough: u64) -> u64 {
        let disks = || {
            let all = self.cx.catalog.namespaces().map(|(number, it)| (number, &it.mounted));
            all.filter(|(_, disk)| !disk.is_dormant() && !disk.draining)
        };
        let nodes = || disks().filter(|(_, disk)| disk.owner.is_none());
        // On real disks this looks no further than the first few.
        if self.has_host_for_each_copy(nodes().filter(|&disk| longest_chain(self.room(disk)) >= enough)) {
            return u64::MAX;
        }
        let are_nodes_enough = self.has_host_for_each_copy(nodes());
        let is_usable = |disk: &Mounted| !are_nodes_enough || Some(disk.id) == self.request.own_disk;
        let lent = disks().filter(|(_, disk)| disk.owner == Some(self.tenant) && is_usable(disk));

        let mut hosts = FxHashMap::<_, u64>::default();
        for disk in nodes().chain(lent) {
            *hosts.entry(&disk.1.disk.host).or_default() += self.room(disk);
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

    fn room(&self, (number, disk): Disk) -> u64 {
        let (pinned, geometry) = (self.cx.catalog.namespace(number).usage.pinned, disk.disk.geometry);
        geometry.data.length.saturating_sub(pinned.bytes).min(self.beside_pins(geometry.max_extents, pinned.extents))
    }

    fn beside_pins(&self, records: u64, pinned: u64) -> u64 {
        records.saturating_sub(pinned).saturating_mul(self.footprint)
    }
}
