//! How much pins may hold. Small objects use up records and index slots long before bytes, so each bound is on both.

use std::{
    cell::OnceCell,
    collections::{BTreeMap, BTreeSet, hash_map::Entry},
    iter,
};

use kvkeep_catalog::{Catalog, NamespaceNumber, Pinned, Slot, table_records};
use kvkeep_protocol::{Geometry, NamespaceId, TenantId};
use rustc_hash::FxHashMap;

use crate::primary::quotas::Quotas;

/// Pins may have one part in this many of a disk or quota. They always leave such a part of anything to other puts.
const PART: u64 = 4;

/// In the order that they are enforced, so that no tenant loses a pin to another's excess.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Bound {
    /// A quarter of its quota, and three quarters of the records and slots that the quota stands for. More nodes lower that
    /// part, so only the bytes end pins.
    Tenant(TenantId),
    /// Three quarters of its share of the record limit, with runs' tables. Lenders change that share, so this one never ends a pin.
    TenantRecords(TenantId),
    /// A quarter of the part of its quota that its lent disks need not hold. This one never ends a pin.
    TenantOnNodes(TenantId),
    /// A quarter of its bytes, for what its own worker writes there. This one never ends a pin.
    OwnDisk(NamespaceNumber),
    /// Three quarters of its bytes and slots. Other workers' blocks lie there by chance, and should cut no chain.
    LentDisk(NamespaceNumber),
    /// Three quarters of its bytes and slots, for new keeps alone. They can't be ended, and it may be the last disk left.
    NodeDisk(NamespaceNumber),
    /// A quarter of the nodes' disks together, since a chain lies on few of them. Dormant and draining disks count, so that
    /// a reboot ends no pin. Departed ones make no room for new pins.
    Nodes,
    /// Three quarters of the bytes and slots of the others. While dormant disks may return, it ends pins only for a put.
    NodesInService,
    /// Three quarters of the record limit.
    Records,
}

impl Bound {
    /// Those that a copy counts against because it is on one of the nodes in service.
    pub fn on_nodes(tenant: TenantId) -> [Self; 3] {
        [Self::TenantOnNodes(tenant), Self::Nodes, Self::NodesInService]
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Room {
    pub bytes: u64,
    pub records: u64,
}

impl Room {
    pub const NONE: Self = Self { bytes: 0, records: 0 };

    fn of_disk(geometry: Geometry) -> Self {
        Self { bytes: geometry.data.length, records: geometry.max_extents }
    }

    fn held(pinned: Pinned) -> Self {
        Self { bytes: pinned.bytes, records: pinned.extents }
    }

    fn with_tables(pinned: Pinned) -> Self {
        Self { bytes: pinned.bytes, records: pinned.extents + pinned.tables }
    }

    pub fn plus(self, other: Self) -> Self {
        Self { bytes: self.bytes + other.bytes, records: self.records + other.records }
    }

    pub fn times(self, copies: u8) -> Self {
        Self { bytes: self.bytes * u64::from(copies), records: self.records * u64::from(copies) }
    }

    pub fn less(self, other: Self) -> Self {
        Self { bytes: self.bytes.saturating_sub(other.bytes), records: self.records.saturating_sub(other.records) }
    }
}

fn most_of(whole: u64) -> u64 {
    whole - whole / PART
}

/// Less extras and stand-ins.
fn held_on(catalog: &Catalog, disk: NamespaceNumber) -> Room {
    Room::held(catalog.namespace(disk).usage.pinned).less(Room::held(catalog.pinned_extra_on(disk)))
}

/// What pinning one object, or those of one request, counts against each bound. Each bound comes once, in no order.
#[derive(Default)]
pub(super) struct Charges(pub Vec<(Bound, Room)>);

/// The sum of many [`Charges`].
#[derive(Default)]
pub(super) struct Account(FxHashMap<Bound, Room>);

impl Account {
    pub fn add(&mut self, more: &Charges) {
        for &(bound, room) in &more.0 {
            let sum = self.0.entry(bound).or_default();
            *sum = sum.plus(room);
        }
    }

    pub fn take(&mut self, less: &Charges) {
        for &(bound, room) in &less.0 {
            if let Entry::Occupied(mut sum) = self.0.entry(bound) {
                _ = if sum.get().less(room) == Room::NONE { sum.remove() } else { sum.insert(sum.get().less(room)) };
            }
        }
    }

    pub fn under(&self, bound: Bound) -> Room {
        self.0.get(&bound).copied().unwrap_or_default()
    }
}

impl Charges {
    /// `homes` has the disk of each copy, or `None` for one that is yet to be placed on a node.
    pub fn of(
        catalog: &Catalog,
        tenant: TenantId,
        (bytes, blocks): (u64, u64),
        homes: impl Iterator<Item = Option<NamespaceNumber>>,
    ) -> Self {
        let (mut charges, room) = (Self(Vec::with_capacity(8)), Room { bytes, records: 1 });
        let (mut copies, mut on_nodes, mut in_service) = (0, 0, 0);
        for home in homes {
            copies += 1;
            match home.map(|number| (number, &catalog.namespace(number).mounted)) {
                Some((number, disk)) if disk.owner.is_some() => charges.charge(Bound::LentDisk(number), room),
                Some((_, disk)) if disk.is_dormant() || disk.draining => on_nodes += 1,
                _ => (on_nodes, in_service) = (on_nodes + 1, in_service + 1),
            }
        }
        let tables = table_records(blocks);
        let shared = [
            (Bound::Tenant(tenant), copies, 0),
            (Bound::TenantRecords(tenant), copies, tables),
            (Bound::TenantOnNodes(tenant), on_nodes, 0),
            (Bound::Nodes, on_nodes, 0),
            (Bound::NodesInService, in_service, 0),
            (Bound::Records, copies, tables),
        ];
        for (bound, copies, records) in shared.into_iter().filter(|&(_, copies, _)| copies > 0) {
            charges.0.push((bound, room.times(copies).plus(Room { bytes: 0, records })));
        }
        charges
    }

    fn charge(&mut self, bound: Bound, room: Room) {
        match self.0.iter_mut().find(|it| it.0 == bound) {
            Some((_, sum)) => *sum = sum.plus(room),
            None => self.0.push((bound, room)),
        }
    }

    pub fn add(&mut self, more: &Self) {
        more.0.iter().for_each(|&(bound, room)| self.charge(bound, room));
    }

    pub fn get(&self, bound: Bound) -> Option<Room> {
        self.0.iter().find(|it| it.0 == bound).map(|it| it.1)
    }

    /// For an object that is to be kept, with so many bytes more on each of these disks.
    pub fn add_node_disks(&mut self, catalog: &Catalog, bytes: u64, homes: impl Iterator<Item = NamespaceNumber>) {
        let on_nodes = homes.filter(|&home| catalog.namespace(home).mounted.owner.is_none());
        self.0.extend(on_nodes.map(|home| (Bound::NodeDisk(home), Room { bytes, records: bytes.min(1) })));
    }

    /// For a save whose worker lends this disk.
    pub fn with_own_disk(mut self, own: Option<NamespaceNumber>) -> Self {
        self.0.extend(own.and_then(|own| Some((Bound::OwnDisk(own), self.get(Bound::LentDisk(own))?))));
        self
    }

    /// Of these copies of one object. One that is missing counts too, since it will be made again.
    pub fn of_stored(catalog: &Catalog, copies: impl Iterator<Item = Slot>) -> Self {
        let mut copies = catalog.asked_first(copies).into_iter().peekable();
        let Some(record) = copies.peek().map(|&slot| catalog.record(slot)) else { return Self::default() };
        let homes =
            copies.map(|slot| Some(catalog.namespace_of(slot))).chain(iter::repeat(None)).take(record.copies_asked());
        Self::of(catalog, catalog.tenant(record.tenant).id, (record.footprint(), record.blocks()), homes)
    }
}

/// The tenants whose quotas fit only with their lent disks. Each has what is pinned on those, and the rest of its quota.
#[derive(Clone, Default)]
struct Lenders(FxHashMap<TenantId, (Room, u64)>);

impl Lenders {
    fn of(catalog: &Catalog, node_bytes: u64) -> Self {
        let (quotas, mut lent) = (Quotas::of(catalog, node_bytes), FxHashMap::<_, (Room, u64)>::default());
        for (number, disk) in catalog.namespaces().take_while(|_| quotas.count_on_lent_disks()) {
            if let Some(owner) = disk.mounted.owner {
                let ((held, bytes), disk) = (lent.entry(owner).or_default(), &disk.mounted);
                *held = held.plus(held_on(catalog, number));
                // No keep can go to a disk that has left.
                *bytes += if disk.is_dormant() || disk.draining { 0 } else { disk.disk.geometry.data.length };
            }
        }
        for owner in catalog.forgotten_bytes().filter_map(|it| it.0).take_while(|_| quotas.count_on_lent_disks()) {
            lent.entry(owner).or_default();
        }
        let with_quota = |(id, (held, bytes))| {
            Some((id, (held, quotas.on_nodes_beside(catalog.tenant(catalog.tenant_number(id)?), bytes)? as u64)))
        };
        Self(lent.into_iter().filter_map(with_quota).collect())
    }
}

/// The bounds as of one position in the log.
#[derive(Clone)]
pub(super) struct Bounds<'a> {
    catalog: &'a Catalog,
    max_records: u64,
    disks: Disks,
    /// These look at every tenant, and most requests never need them.
    all_quotas: OnceCell<u64>,
    lenders: OnceCell<Lenders>,
}

/// The disks' sizes, and what pins hold on them.
#[derive(Clone, Copy)]
pub(super) struct Disks {
    lent_bytes: u64,
    nodes: Room,
    /// Those of them that have departed, and the pinned copies there that have no stand-in.
    departed: Room,
    held_on_departed: Room,
    /// Those that are dormant, and would be in service if they returned.
    awaited: Room,
    in_service: Room,
    held_in_service: Room,
    held_on_nodes: Room,
}

impl Disks {
    /// It looks at every disk.
    pub fn of(catalog: &Catalog, departed_disks: &BTreeSet<NamespaceId>) -> Self {
        let [mut nodes, mut departed, mut awaited, mut in_service] = [Room::NONE; 4];
        let [mut held_on_lent, mut held_on_departed, mut held_in_service, mut held_away, mut extra] = [Room::NONE; 5];
        let mut lent_bytes = 0;
        for (number, disk) in catalog.namespaces().map(|(number, it)| (number, &it.mounted)) {
            let (size, held) = (Room::of_disk(disk.disk.geometry), held_on(catalog, number));
            let is_away = disk.is_dormant() || disk.draining;
            held_away = held_away.plus(if is_away { held } else { Room::NONE });
            if disk.is_witness_only() {
                continue;
            } else if disk.owner.is_some() {
                held_on_lent = held_on_lent.plus(held);
                lent_bytes += size.bytes;
                continue;
            }
            nodes = nodes.plus(size);
            if !is_away {
                (in_service, held_in_service) = (in_service.plus(size), held_in_service.plus(held));
                extra = extra.plus(Room::held(catalog.pinned_extra_on(number)));
            } else if disk.is_dormant() && departed_disks.contains(&disk.id) {
                (departed, held_on_departed) = (departed.plus(size), held_on_departed.plus(held));
            } else if !disk.draining {
                awaited = awaited.plus(size);
            }
        }
        // Extra copies count only as far as they may stand in for those that are away.
        let held_in_service = held_in_service.plus(extra.less(extra.less(held_away)));
        let held_on_departed = held_on_departed.less(extra);
        // A copy that is missing will be made again on a node.
        let held_on_nodes = Room::held(catalog.pinned()).less(held_on_lent);
        Self { lent_bytes, nodes, departed, held_on_departed, awaited, in_service, held_in_service, held_on_nodes }
    }
}

impl<'a> Bounds<'a> {
    pub fn of(catalog: &'a Catalog, max_records: u64, departed_disks: &BTreeSet<NamespaceId>) -> Self {
        Self::over(Disks::of(catalog, departed_disks), catalog, max_records)
    }

    pub fn over(disks: Disks, catalog: &'a Catalog, max_records: u64) -> Self {
        Self { catalog, max_records, disks, all_quotas: OnceCell::new(), lenders: OnceCell::new() }
    }

    pub fn has_nodes(&self) -> bool {
        self.disks.in_service != Room::NONE
    }

    fn quota(&self, id: TenantId) -> Option<u64> {
        self.catalog.tenant(self.catalog.tenant_number(id)?).quota
    }

    fn all_quotas(&self) -> u64 {
        *self
            .all_quotas
            .get_or_init(|| self.catalog.tenants().iter().filter_map(|it| it.quota).fold(0, u64::saturating_add))
    }

    fn as_lender(&self, id: TenantId) -> Option<(Room, u64)> {
        let may_lend = self.disks.lent_bytes > 0 || self.catalog.has_forgotten_disks_of(id);
        self.quota(id).filter(|_| may_lend && self.has_nodes() && self.all_quotas() > self.disks.nodes.bytes)?;
        self.lenders.get_or_init(|| Lenders::of(self.catalog, self.disks.nodes.bytes)).0.get(&id).copied()
    }

    /// Of so many records, if a quota of `whole` stands for them all.
    fn share(&self, id: TenantId, records: u64, whole: impl FnOnce() -> u64) -> u64 {
        let share = self.quota(id).and_then(|it| (u128::from(records) * u128::from(it)).checked_div(whole().into()));
        share.and_then(|it| it.try_into().ok()).unwrap_or(u64::MAX)
    }

    fn held(&self, bound: Bound) -> Room {
        match bound {
            Bound::TenantOnNodes(id) => {
                self.as_lender(id).map_or(Room::NONE, |(lent, _)| self.held(Bound::Tenant(id)).less(lent))
            }
            Bound::Tenant(id) => Room::held(self.catalog.pins().held_by(id)),
            Bound::OwnDisk(number) | Bound::LentDisk(number) | Bound::NodeDisk(number) => held_on(self.catalog, number),
            Bound::Nodes => self.disks.held_on_nodes,
            Bound::NodesInService => self.disks.held_in_service,
            Bound::TenantRecords(id) => Room::with_tables(self.catalog.pins().held_by(id)),
            Bound::Records => Room::with_tables(self.catalog.pinned()),
        }
    }

    fn most(&self, bound: Bound) -> Room {
        let left = self.disks.nodes.less(self.disks.departed);
        let (bytes, records) = match bound {
            Bound::Tenant(id) => (
                self.quota(id).map_or(u64::MAX, |quota| quota / PART),
                self.share(id, self.max_records.min(left.records), || left.bytes),
            ),
            Bound::TenantRecords(id) => {
                let whole = || match self.disks.lent_bytes {
                    0 => left.bytes,
                    lent => self.all_quotas().clamp(left.bytes, left.bytes + lent),
                };
                (u64::MAX, self.share(id, self.max_records, whole))
            }
            Bound::TenantOnNodes(id) => (self.as_lender(id).map_or(u64::MAX, |(_, quota)| quota / PART), u64::MAX),
            Bound::OwnDisk(number) => {
                (self.catalog.namespace(number).mounted.disk.geometry.data.length / PART, u64::MAX)
            }
            Bound::LentDisk(number) | Bound::NodeDisk(number) => {
                let size = Room::of_disk(self.catalog.namespace(number).mounted.disk.geometry);
                (most_of(size.bytes), size.records)
            }
            // With no node, a missing copy is made again on a lent disk.
            Bound::Nodes if self.disks.nodes == Room::NONE => (u64::MAX, u64::MAX),
            Bound::NodesInService if !self.has_nodes() => (u64::MAX, u64::MAX),
            Bound::Nodes => (self.disks.nodes.bytes / PART, u64::MAX),
            Bound::NodesInService => (most_of(self.disks.in_service.bytes), self.disks.in_service.records),
            Bound::Records => (u64::MAX, self.max_records),
        };
        Room { bytes, records: most_of(records) }
    }

    pub fn has_room(&self, bound: Bound, more: Room) -> bool {
        let held = self.held(bound).plus(more);
        held.less(self.most(bound)) == Room::NONE
            && (bound != Bound::Nodes
                || !self.has_nodes()
                || held.less(self.disks.held_on_departed).bytes <= self.most_on_nodes_left())
    }

    fn most_on_nodes_left(&self) -> u64 {
        self.disks.nodes.less(self.disks.departed).bytes / PART
    }

    /// Whether pins have more than their part of the nodes in service, and the rest of those could hold so many bytes.
    pub fn are_owed(&self, bytes: u64) -> bool {
        !self.has_room(Bound::NodesInService, Room::NONE) && bytes <= self.disks.in_service.bytes / PART
    }

    /// As if the dormant disks that may return had done so.
    pub fn awaiting_disks(self) -> Self {
        Self { disks: Disks { in_service: self.disks.in_service.plus(self.disks.awaited), ..self.disks }, ..self }
    }

    /// The most bytes that each tenant's pins could hold, if no other had any.
    pub fn most_for(&self) -> impl Fn(TenantId) -> u64 {
        let mut lent = BTreeMap::<_, u64>::new();
        for (number, disk) in self.catalog.namespaces().filter(|(_, it)| it.mounted.is_in_service()) {
            if let Some(owner) = disk.mounted.owner {
                *lent.entry(owner).or_default() += self.most(Bound::LentDisk(number)).bytes;
            }
        }
        move |id| {
            let on_nodes = self.most_on_nodes_left().min(self.most(Bound::TenantOnNodes(id)).bytes);
            self.most(Bound::Tenant(id)).bytes.min(on_nodes + lent.get(&id).unwrap_or(&0))
        }
    }

    pub fn excess(&self, bound: Bound) -> Room {
        let may_be_elsewhere = match bound {
            Bound::LentDisk(_) | Bound::Nodes => Room::held(self.catalog.pinned_extra_by_guess()),
            _ => Room::NONE,
        };
        let excess = self.held(bound).less(self.most(bound)).less(may_be_elsewhere);
        if matches!(bound, Bound::Tenant(_)) { Room { records: 0, ..excess } } else { excess }
    }

    /// The bounds that are passed, and by how much. That happens when one shrinks, or when copies move.
    pub fn excesses(&self) -> impl Iterator<Item = (Bound, Room)> {
        let tenants = self.catalog.pins().tenants().map(|(id, _)| Bound::Tenant(id));
        let lent = self.catalog.namespaces().filter(|(_, it)| it.mounted.owner.is_some());
        let all = tenants.chain(lent.map(|(number, _)| Bound::LentDisk(number)));
        all.chain([Bound::Nodes, Bound::NodesInService, Bound::Records])
            .filter_map(|bound| Some((bound, self.excess(bound))).filter(|&(_, excess)| excess != Room::NONE))
    }
}
