//! The terms of a put that is to be kept or pinned. They are settled before it is planned, so one that is declined has cost nothing.
//!
//! An engine saves again whatever it could not load, and that put ends the hidden objects which have its keys. So it is their heir.
//!
//! Invariant: an heir has their keep, their pin and their number of copies, from the entry that saves it. It lies on a node if
//! any of them did, and does not expire before they would have stopped being protected. A put that can't be all that is declined.

use kvkeep_catalog::{Catalog, Name, NamespaceNumber, Record, Slot, StorageOptions};
use kvkeep_namespace::Namespaces;
use kvkeep_protocol::{
    TenantId,
    limits::MAX_COPIES,
    objects::{Reserve, Wanted},
    probe::{self, Guard},
};

use super::{Bound, Bounds, Charges, Pins, Room};
use crate::{
    context::Context,
    primary::room::{placement::takes_puts_soon, reservations::Reservation},
};

/// A pin whose disks have been dormant for longer than a reboot no longer holds up a put that can't take it over.
const REBOOT_S: u32 = 5 * 60;
const ON_NODES: [Bound; 2] = [Bound::Nodes, Bound::NodesInService];

/// What the kept or pinned objects that a put would replace hand down to it.
#[derive(Default)]
pub(in crate::primary) struct Inheritance {
    kept_until_s: u32,
    is_pinned: bool,
    copies: u8,
    needs_node: bool,
    /// Whether the put would expire too soon.
    is_too_brief: bool,
    /// The room of the objects that the put ends altogether.
    freed: Charges,
    /// Otherwise a put that can't take it over is saved without it.
    pub is_binding: bool,
}

impl Inheritance {
    /// `None` if the run replaces nothing that is live, and kept or pinned.
    pub fn of(cx: &Context, tenant: TenantId, run: &Wanted, options: StorageOptions) -> Option<Self> {
        let (catalog, mut inheritance) = (cx.catalog, None);
        let replaced = Vec::from_iter(run.keys().iter().filter_map(|&key| catalog.live_holder(Name { tenant, key })));
        for blocks in replaced.chunk_by(|a, b| a.object == b.object) {
            let (record, name): (&Record, _) = (blocks[0], Name { tenant, key: blocks[0].key });
            let Some(pin) = catalog.pins().get(name) else { continue };
            let it = inheritance.get_or_insert(Self { copies: options.copies, ..Self::default() });
            let (is_kept, disk) = (pin.kept_until_s > 0, |slot| &catalog.namespace(catalog.namespace_of(slot)).mounted);
            let may_return = |slot: Slot| {
                catalog.absence(slot).is_none()
                    && disk(slot).dormant_since_unix_s.is_none_or(|since| cx.unix_s.saturating_sub(since) < REBOOT_S)
            };
            let left_s = pin.kept_until_s.saturating_sub(catalog.pins().keep_time());
            let protected_until = if pin.is_renewed_by_use() { u32::MAX } else { cx.unix_s.saturating_add(left_s) };
            it.is_too_brief |= options.expired(protected_until) && !record.terms().expired(options.expires_unix_s);
            it.is_binding |= is_kept || catalog.copies(name).any(may_return);
            it.kept_until_s = it.kept_until_s.max(pin.kept_until_s);
            it.is_pinned |= (pin.is_renewed_by_use() || !is_kept) && !probe::broken(Guard::HeirTakesPin);
            it.needs_node |= catalog.copies(name).any(|slot| disk(slot).owner.is_none());
            if !probe::broken(Guard::HeirTakesCopies) {
                it.copies = it.copies.max(record.copies_asked() as u8);
            }
            if blocks.len() == catalog.keys_of(record).count() {
                it.freed.add(&Charges::of_stored(catalog, catalog.copies(name)));
            }
        }
        inheritance
    }
}

/// Where the copies of one put may lie.
pub(in crate::primary) struct Terms {
    inheritance: Option<Inheritance>,
    /// Of one copy.
    room: Room,
    most_on_nodes: usize,
    /// The writer's, if the first copy should go there.
    pub own_disk: Option<NamespaceNumber>,
    /// How many copies are written now. Repair makes the rest of an heir's, so that it need not wait for hosts.
    pub copies: u8,
}

/// What the terms of all of a request's runs depend on. It looks at every disk.
pub(in crate::primary) struct Prospects<'a> {
    catalog: &'a Catalog,
    bounds: Bounds<'a>,
    /// Whether a node takes puts, or soon will.
    has_nodes: bool,
    /// How many hosts have a node that takes them now.
    open_hosts: usize,
}

impl<'a> Prospects<'a> {
    pub fn of(cx: &Context<'a>, namespaces: &Namespaces) -> Self {
        let disks = namespaces.iter().map(|(number, it)| (it, &cx.catalog.namespace(number).mounted));
        let (mut has_nodes, mut hosts) = (false, Vec::new());
        for (namespace, disk) in disks.filter(|(_, disk)| disk.owner.is_none() && !disk.is_witness_only()) {
            has_nodes |= takes_puts_soon(namespace, disk);
            if hosts.len() < MAX_COPIES && namespace.writable(disk).is_some() && !hosts.contains(&&disk.disk.host) {
                hosts.push(&disk.disk.host);
            }
        }
        let bounds = Bounds::of(cx.catalog, cx.config.max_records);
        Self { catalog: cx.catalog, bounds, has_nodes, open_hosts: hosts.len() }
    }
}

impl Pins {
    /// Whether a bound has room for so much more, or `freed` makes up for it.
    fn fits(&self, prospects: &Prospects, bound: Bound, room: Room, freed: &Charges) -> bool {
        freed.0.get(&bound).is_some_and(|&freed| room.less(freed) == Room::NONE)
            || self.has_room(&prospects.bounds, bound, room)
    }

    fn fits_nodes(&self, prospects: &Prospects, room: Room, copies: u8, freed: &Charges) -> bool {
        let room = Room { bytes: room.bytes * u64::from(copies), records: room.records * u64::from(copies) };
        ON_NODES.into_iter().all(|bound| self.fits(prospects, bound, room, freed))
    }

    /// Whether a save with `keep` should pass over its writer's disk, which leaves with it. That takes only the keeps that the
    /// nodes can't.
    pub fn sends_to_nodes(&self, prospects: &Prospects, request: &Reserve) -> bool {
        let bytes = request.objects.iter().map(|wanted| wanted.footprint).sum();
        let room = Room { bytes, records: request.objects.len() as u64 };
        prospects.has_nodes && self.fits_nodes(prospects, room, request.copies, &Charges::default())
    }

    /// `None` if the run can't take over what it inherits.
    pub fn terms(
        &self,
        prospects: &Prospects,
        (tenant, request, run): (TenantId, &Reserve, &Wanted),
        own_disk: Option<NamespaceNumber>,
        inheritance: Option<Inheritance>,
    ) -> Option<Terms> {
        let room = Room { bytes: run.footprint, records: 1 };
        let mut terms = Terms { inheritance, room, most_on_nodes: MAX_COPIES, own_disk, copies: request.copies };
        let Some(Inheritance { kept_until_s, copies, needs_node, is_too_brief, ref freed, .. }) = terms.inheritance
        else {
            return Some(terms);
        };
        let size = (run.footprint, run.keys().len() as u64);
        let charges = Charges::of(prospects.catalog, tenant, size, std::iter::repeat_n(None, copies.into()));
        let mut anywhere = charges.0.into_iter().filter(|(bound, _)| !ON_NODES.contains(bound));
        if is_too_brief || !anywhere.all(|(bound, room)| self.fits(prospects, bound, room, freed)) {
            return None;
        }
        terms.most_on_nodes = (1..=copies).take_while(|&count| self.fits_nodes(prospects, room, count, freed)).count();
        // A missing copy counts toward the nodes' bounds.
        let all_fit = terms.most_on_nodes == copies.into();
        terms.copies = if all_fit { (prospects.open_hosts as u8).clamp(request.copies, copies) } else { copies };
        let goes_to_nodes = needs_node || kept_until_s > 0 && all_fit && prospects.has_nodes;
        terms.own_disk.take_if(|_| goes_to_nodes && !probe::broken(Guard::HeirStaysOnNodes));
        Some(terms)
    }

    /// Whether the copy that follows those `beside` may go to this disk.
    pub fn may_hold(
        &self,
        prospects: &Prospects,
        terms: &Terms,
        beside: &[NamespaceNumber],
        disk: NamespaceNumber,
    ) -> bool {
        let Some(inheritance) = &terms.inheritance else { return true };
        let is_node = |disk| prospects.catalog.namespace(disk).mounted.owner.is_none();
        let on_nodes = beside.iter().filter(|&&disk| is_node(disk)).count();
        let fits = |bound| self.fits(prospects, bound, terms.room, &inheritance.freed);
        if is_node(disk) {
            return on_nodes < terms.most_on_nodes;
        }
        (on_nodes > 0 || !inheritance.needs_node || probe::broken(Guard::HeirStaysOnNodes))
            && fits(Bound::LentDisk(disk))
            && (inheritance.kept_until_s > 0 || terms.own_disk != Some(disk) || fits(Bound::OwnDisk(disk)))
    }

    /// Gives a put that has been granted on these terms what it inherits, and holds the room for that.
    pub fn hand_down(&mut self, catalog: &Catalog, terms: Terms, put: &mut Reservation) {
        let Some(Inheritance { kept_until_s, is_pinned, copies, .. }) = terms.inheritance else { return };
        probe::reached(if kept_until_s > 0 {
            "master: a put took over a keep"
        } else {
            "master: a put took over a pin"
        });
        (put.is_heir, put.kept_until_s) = (true, kept_until_s);
        (put.save.terms.pinned, put.save.terms.copies) = (is_pinned, copies);
        let charges = charges_of(catalog, put);
        self.release_inherited(put.name());
        self.charge(&charges);
        self.inherited.insert(put.name(), charges);
    }

    /// Call when a put has been saved, or never will be.
    pub fn release_inherited(&mut self, put: Name) {
        if let Some(charges) = self.inherited.remove(&put) {
            self.refund(&charges);
        }
    }
}

/// What pinning this put counts against each bound.
pub(super) fn charges_of(catalog: &Catalog, put: &Reservation) -> Charges {
    let homes = put.homes(catalog).map(Some).chain(std::iter::repeat(None)).take(put.save.terms.copies.into());
    Charges::of(catalog, put.save.tenant, (put.footprint(), put.save.keys().len() as u64), homes)
}
