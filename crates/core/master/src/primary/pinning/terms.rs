//! The terms of a put that is to be kept or pinned. They are settled before it is planned, so one that is declined has cost nothing.
//!
//! An engine saves again whatever it could not load, and that put ends the hidden objects which have its keys. So it is their heir.
//!
//! Invariant: the new object has their keep, their pin and their number of copies, from the entry that saves it. It lies on a node if
//! any of them did, and does not expire before they would have stopped being protected. A put that can't be all that is declined.

use kvkeep_catalog::{Absence, Catalog, Held, Name, NamespaceNumber, Record, Slot, StorageOptions};
use kvkeep_namespace::Namespaces;
use kvkeep_protocol::{
    ConnectionId, TenantId, Time,
    limits::MAX_COPIES,
    objects::{Reserve, Wanted},
    probe::{self, Guard},
};

use super::{Bound, Bounds, Charges, Pins, Room};
use crate::{
    context::Context,
    primary::room::{
        placement::{Placement, takes_puts_soon},
        reservations::Reservation,
    },
};

/// A pin whose disks have been dormant for longer than a reboot no longer holds up a put that can't take it over. Nor does
/// a keep, once they have also [departed](crate::recovery::departures).
const REBOOT_S: u32 = 5 * 60;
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

impl Pins {
    /// `None` if the run replaces nothing that is live, and kept or pinned.
    pub fn inheritance(
        &self,
        cx: &Context,
        tenant: TenantId,
        run: &Wanted,
        options: StorageOptions,
    ) -> Option<Inheritance> {
        let (catalog, mut inheritance) = (cx.catalog, None);
        let replaced = Vec::from_iter(run.keys().iter().filter_map(|&key| catalog.live_holder(Name { tenant, key })));
        for blocks in replaced.chunk_by(|a, b| a.object == b.object) {
            let (record, name): (&Record, _) = (blocks[0], Name { tenant, key: blocks[0].key });
            let Some(pin) = catalog.pins().get(name) else { continue };
            let it = inheritance.get_or_insert(Inheritance { copies: options.copies, ..Inheritance::default() });
            let (is_kept, disk) = (pin.kept_until_s > 0, |slot| &catalog.namespace(catalog.namespace_of(slot)).mounted);
            let may_return = |slot: Slot| {
                (is_kept || catalog.absence(slot).is_none())
                    && disk(slot).dormant_since_unix_s.is_none_or(|since| cx.unix_s.saturating_sub(since) < REBOOT_S)
            };
            let left_s = pin.kept_until_s.saturating_sub(catalog.pins().keep_time());
            let protected_until = if pin.is_renewed_by_use() { u32::MAX } else { cx.unix_s.saturating_add(left_s) };
            it.is_too_brief |= options.expired(protected_until) && !record.terms().expired(options.expires_unix_s);
            let is_awaited =
                |slot| is_kept && disk(slot).owner.is_none() && !self.census.departed.contains(&disk(slot).id);
            // A damaged copy misses until it is replaced, so it must never be why a put is declined.
            let mut intact = catalog.copies(name).filter(|&slot| catalog.absence(slot) != Some(Absence::Damaged));
            it.is_binding |= intact.any(|slot| may_return(slot) || is_awaited(slot));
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
    will_keep: bool,
    /// Of one copy.
    room: Room,
    most_on_nodes: usize,
    /// The writer's, if the first copy should go there.
    pub own_disk: Option<NamespaceNumber>,
    /// How many copies are written now. Repair makes the rest of a replacement's, so that it need not wait for hosts.
    pub copies: u8,
}

/// What the terms of all of a request's runs depend on.
pub(in crate::primary) struct Prospects<'a> {
    catalog: &'a Catalog,
    bounds: Bounds<'a>,
    /// Whether a node takes this writer's puts, or soon will.
    has_nodes: bool,
    /// How many hosts have a node that takes them now.
    open_hosts: usize,
}

impl Pins {
    pub fn prospects<'a>(
        &self,
        cx: &Context<'a>,
        namespaces: &Namespaces,
        placement: &Placement,
        writer: impl Into<Option<ConnectionId>>,
    ) -> Prospects<'a> {
        let writer = writer.into();
        let disks = namespaces.iter().map(|(number, it)| (number, it, &cx.catalog.namespace(number).mounted));
        let (mut has_nodes, mut hosts) = (false, Vec::new());
        for (number, namespace, disk) in disks.filter(|(.., disk)| disk.owner.is_none() && !disk.is_witness_only()) {
            let is_cut_off = || {
                namespace.writable(disk).is_some()
                    && writer.is_some_and(|it| placement.health.reachability.is_reported_by(it, number))
            };
            has_nodes = has_nodes || takes_puts_soon(namespace, disk) && !is_cut_off();
            if hosts.len() < MAX_COPIES && namespace.writable(disk).is_some() && !hosts.contains(&&disk.disk.host) {
                hosts.push(&disk.disk.host);
            }
            if has_nodes && hosts.len() == MAX_COPIES {
                break;
            }
        }
        let bounds = Bounds::clone(&self.bounds(cx));
        Prospects { catalog: cx.catalog, bounds, has_nodes, open_hosts: hosts.len() }
    }

    /// So many bytes do not fit beside the pins. Says whether some of those are about to end for them.
    pub fn make_room(&mut self, now: Time, prospects: &Prospects, bytes: u64) -> bool {
        prospects.bounds.are_owed(bytes) && self.search.ask_for_room(now)
    }

    /// Whether a bound has room for so much more, or `freed` makes up for it.
    fn fits(&self, prospects: &Prospects, bound: Bound, room: Room, freed: &Charges) -> bool {
        freed.get(bound).is_some_and(|freed| room.less(freed) == Room::NONE)
            || self.has_room(&prospects.bounds, bound, room)
    }

    fn fits_nodes(&self, prospects: &Prospects, tenant: TenantId, room: Room, copies: u8, freed: &Charges) -> bool {
        Bound::on_nodes(tenant).into_iter().all(|bound| self.fits(prospects, bound, room.times(copies), freed))
    }

    /// Whether a save with `keep` should pass over its writer's disk, which leaves with it. That takes only the keeps that the
    /// nodes can't.
    pub fn sends_to_nodes(&self, prospects: &Prospects, request: &Reserve, held: &Held) -> bool {
        let own_disk = request.own_disk.and_then(|id| prospects.catalog.namespace_number(id));
        let lender = own_disk.and_then(|it| prospects.catalog.namespace(it).mounted.owner).unwrap_or_default();
        let mut are_pinned =
            (0..).map(|at| held.copies(at).iter().any(|&slot| prospects.catalog.record(slot).is_pinned()));
        let room = request.objects.iter().fold(Room::NONE, |sum, run| {
            let unpinned = are_pinned.by_ref().take(run.keys().len()).filter(|is_pinned| !is_pinned).count() as u64;
            sum.plus(Room {
                bytes: (run.footprint * unpinned).div_ceil(run.keys().len() as u64),
                records: unpinned.min(1),
            })
        });
        self.nodes_can_keep(prospects, lender, room.times(request.copies))
    }

    /// Beside the saves with `keep` that are under way.
    pub(super) fn nodes_can_keep(&self, prospects: &Prospects, tenant: TenantId, room: Room) -> bool {
        let fits = |bound| self.has_room(&prospects.bounds, bound, room.plus(self.expected.under(bound)));
        prospects.has_nodes && Bound::on_nodes(tenant).into_iter().all(fits)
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
        let mut terms = Terms {
            inheritance,
            will_keep: request.will_keep,
            room,
            most_on_nodes: MAX_COPIES,
            own_disk,
            copies: request.copies,
        };
        let Some(Inheritance { kept_until_s, copies, needs_node, is_too_brief, ref freed, .. }) = terms.inheritance
        else {
            return Some(terms);
        };
        let size = (run.footprint, run.keys().len() as u64);
        let charges = Charges::of(prospects.catalog, tenant, size, std::iter::repeat_n(None, copies.into()));
        let mut anywhere = charges.0.into_iter().filter(|(bound, _)| !Bound::on_nodes(tenant).contains(bound));
        if is_too_brief || !anywhere.all(|(bound, room)| self.fits(prospects, bound, room, freed)) {
            return None;
        }
        terms.most_on_nodes =
            (1..=copies).take_while(|&count| self.fits_nodes(prospects, tenant, room, count, freed)).count();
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
        let is_node = |disk| prospects.catalog.namespace(disk).mounted.owner.is_none();
        let Some(inheritance) = &terms.inheritance else {
            let has_room = || {
                self.has_room(
                    &prospects.bounds,
                    Bound::NodeDisk(disk),
                    terms.room.plus(self.expected.under(Bound::NodeDisk(disk))),
                )
            };
            // If that leaves no disk, the put is placed with no regard to room for keeps, and so still tries the nodes first.
            let may_be_lent = terms.own_disk == Some(disk) || !prospects.has_nodes;
            return !terms.will_keep || if is_node(disk) { has_room() } else { may_be_lent };
        };
        let on_nodes = beside.iter().filter(|&&disk| is_node(disk)).count();
        let fits = |bound| self.fits(prospects, bound, terms.room, &inheritance.freed);
        if is_node(disk) {
            return on_nodes < terms.most_on_nodes && (inheritance.kept_until_s == 0 || fits(Bound::NodeDisk(disk)));
        }
        (on_nodes > 0 || !inheritance.needs_node || probe::broken(Guard::HeirStaysOnNodes))
            && fits(Bound::LentDisk(disk))
            && (inheritance.kept_until_s > 0 || terms.own_disk != Some(disk) || fits(Bound::OwnDisk(disk)))
    }

    /// Gives a put that has been granted on these terms what it inherits, and holds the room for that.
    pub fn hand_down(&mut self, catalog: &Catalog, terms: Terms, put: &mut Reservation) {
        if terms.will_keep && terms.inheritance.as_ref().is_none_or(|it| it.kept_until_s == 0) {
            self.expected.insert(catalog, put);
        }
        let Some(Inheritance { kept_until_s, is_pinned, copies, .. }) = terms.inheritance else { return };
        probe::reached(if kept_until_s > 0 {
            "master: a put took over a keep"
        } else {
            "master: a put took over a pin"
        });
        (put.is_heir, put.kept_until_s) = (true, kept_until_s);
        (put.save.terms.pinned, put.save.terms.copies) = (is_pinned, copies);
        let mut charges = charges_of(catalog, put);
        charges.add_node_disks(catalog, put.footprint(), put.homes(catalog).filter(|_| kept_until_s > 0));
        self.release_inherited(put.name());
        self.charge(&charges);
        self.inherited.insert(put.name(), charges);
    }

    pub fn cancelled(&mut self, put: &Reservation) {
        self.expected.remove((put.save.tenant, put.save.identity.object));
        self.release_inherited(put.name());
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
