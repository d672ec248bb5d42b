//! How large a chain may grow before it could only evict its own head.
//!
//! Pinned room does not count, since no chain can have it. Disks count whether or not they are open, so that a failover declines nothing.

use std::hash::Hash;

use kvkeep_catalog::{FailureDomain, Mounted, NamespaceNumber, table_records};
use kvkeep_protocol::{Few, TenantId, objects::Reserve};
use kvkeep_space::{longest_chain, room_for_copies};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::context::Context;

/// What some runs take of each thing that can run out.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Size {
    /// Of one copy.
    pub bytes: u64,
    /// Each copy takes a slot of its disk's index for each.
    pub runs: u64,
    /// Toward the record limit, with all copies.
    pub records: u64,
}

impl Size {
    pub const ANY: Self = Self { bytes: u64::MAX, runs: u64::MAX, records: u64::MAX };

    pub fn of_run(footprint: u64, blocks: u64, copies: u64) -> Self {
        Self { bytes: footprint, runs: 1, records: copies + table_records(blocks) }
    }

    pub fn zip(self, other: Self, by: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            bytes: by(self.bytes, other.bytes),
            runs: by(self.runs, other.runs),
            records: by(self.records, other.records),
        }
    }

    pub fn map(self, by: impl Fn(u64) -> u64) -> Self {
        self.zip(self, |it, _| by(it))
    }

    pub fn plus(self, other: Self) -> Self {
        self.zip(other, u64::saturating_add)
    }

    pub fn least(self, other: Self) -> Self {
        self.zip(other, u64::min)
    }

    pub fn exceeds(self, most: Self) -> bool {
        self.least(most) != self
    }
}

pub(super) struct Capacity<'a> {
    pub cx: &'a Context<'a>,
    pub tenant: TenantId,
    pub request: &'a Reserve,
    pub has_racks: bool,
}

type Disk<'a> = (NamespaceNumber, &'a Mounted);

impl<'a> Capacity<'a> {
    /// Within the quota and the record limit.
    pub fn in_limits(&self) -> Size {
        let (catalog, copies) = (self.cx.catalog, u64::from(self.request.copies));
        let quota = catalog.tenant_number(self.tenant).and_then(|number| catalog.tenant(number).quota);
        let unpinned = quota.map(|quota| quota.saturating_sub(catalog.pins().held_by(self.tenant).bytes));
        let records = self.cx.config.max_records.saturating_sub(catalog.pinned().records + catalog.pinned().tables);
        Size {
            bytes: unpinned.map_or(u64::MAX, |it| longest_chain(it / copies)),
            records: longest_chain(records),
            ..Size::ANY
        }
    }

    /// Within what other tenants' shares leave.
    pub fn beside_others(&self, (bytes, records): (u64, u64)) -> Size {
        let pins = self.cx.catalog.pins().held_by(self.tenant);
        Size {
            bytes: longest_chain(bytes.saturating_sub(pins.bytes) / u64::from(self.request.copies)),
            records: longest_chain(records.saturating_sub(pins.records + pins.tables)),
            ..Size::ANY
        }
    }

    /// On the disk that the writer lends, if it does.
    pub fn on_own_disk(&self) -> Size {
        let number = self.request.own_disk.and_then(|id| self.cx.catalog.namespace_number(id));
        number.map_or(Size::ANY, |number| {
            self.room((number, &self.cx.catalog.namespace(number).mounted)).map(longest_chain)
        })
    }

    /// The disks that count are the nodes', for one copy the writer's own, and where the nodes are too few, the tenant's lent ones.
    /// Those that plainly have `enough` set no limit.
    pub fn on_disks(&self, enough: Size) -> Size {
        let disks = || {
            let all = self.cx.catalog.namespaces().map(|(number, it)| (number, &it.mounted));
            all.filter(|(_, disk)| !disk.is_dormant() && !disk.draining)
        };
        let nodes = || disks().filter(|(_, disk)| disk.owner.is_none());
        let host = |disk: &'a Mounted| FailureDomain::Host(&disk.disk.host);
        let rack = |disk: &'a Mounted| if self.has_racks { disk.failure_domain() } else { host(disk) };
        // On real disks this looks no further than the first few.
        if self.has_one_for_each_copy(nodes().filter(|&disk| !enough.exceeds(self.room(disk).map(longest_chain))), rack)
        {
            return Size::ANY;
        }
        let are_nodes_enough = self.has_one_for_each_copy(nodes(), host);
        let own_disk = self.request.own_disk.filter(|_| self.request.copies == 1);
        let is_usable = |disk: &Mounted| !are_nodes_enough || Some(disk.id) == own_disk;
        let usable = || nodes().chain(disks().filter(|(_, disk)| disk.owner == Some(self.tenant) && is_usable(disk)));

        // Copies lie in as many racks as have nodes. Lent disks' racks count only where there are none.
        let (copies, has_nodes) = (self.request.copies.into(), nodes().next().is_some());
        let racks = usable().filter(|(_, disk)| disk.owner.is_none() || !has_nodes).map(|(_, disk)| rack(disk));
        let racks = FxHashSet::from_iter(racks).len().clamp(1, copies);
        // With too few hosts the put is refused, or waits for them.
        let both = self.room_apart(usable(), host, copies).zip(self.room_apart(usable(), rack, racks));
        both.map_or(Size::ANY, |(by_host, by_rack)| by_host.least(by_rack).map(longest_chain))
    }

    /// For so many copies, each in another place.
    fn room_apart<P: Eq + Hash>(
        &self,
        disks: impl Iterator<Item = Disk<'a>>,
        place: impl Fn(&'a Mounted) -> P,
        copies: usize,
    ) -> Option<Size> {
        let mut places = FxHashMap::<_, Size>::default();
        for disk in disks {
            let room = places.entry(place(disk.1)).or_default();
            *room = room.plus(self.room(disk));
        }
        let room = |part: fn(&Size) -> u64| room_for_copies(places.values().map(part).collect(), copies);
        Some(Size { bytes: room(|it| it.bytes)?, runs: room(|it| it.runs)?, ..Size::ANY })
    }

    fn has_one_for_each_copy<P: Eq>(
        &self,
        mut disks: impl Iterator<Item = Disk<'a>>,
        place: impl Fn(&'a Mounted) -> P,
    ) -> bool {
        let mut places = Few::new();
        disks.any(|(_, disk)| {
            if !places.contains(&place(disk)) {
                places.push(place(disk));
            }
            places.len() >= self.request.copies.into()
        })
    }

    fn room(&self, (number, disk): Disk) -> Size {
        let (pinned, geometry) = (self.cx.catalog.namespace(number).usage.pinned, disk.disk.geometry);
        let runs = geometry.max_extents.saturating_sub(pinned.extents);
        Size { bytes: geometry.data.length.saturating_sub(pinned.bytes), runs, ..Size::ANY }
    }
}
