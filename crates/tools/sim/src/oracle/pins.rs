//! The oracle's account of pins, which it keeps from the log's commands alone.

use std::collections::{BTreeMap, BTreeSet};

use kvkeep_catalog::{Catalog, Cause, Command, Name, PinCommand, Removal};
use kvkeep_protocol::{KeyDigest, ObjectId, TenantId, mount::CopyId, probe};

use super::{Oracle, Promise};

#[derive(Default)]
pub(super) struct Pins {
    /// Each with its object, and the block that it follows.
    held: BTreeMap<Name, (ObjectId, Option<KeyDigest>)>,
    /// Those that are kept, and those whose pins were asked for as such.
    kept: BTreeSet<Name>,
    asked: BTreeSet<Name>,
    /// The most that the disks have had room for. A pin may have been granted before one left.
    most_bytes: u64,
    /// Whether pins have ever had over three quarters of the nodes in service.
    have_crowded: bool,
    /// The pinned copies on lent disks, and the tenants of which one has left while its object stayed.
    lent: BTreeSet<(Name, CopyId)>,
    movers: BTreeSet<TenantId>,
}

/// A quarter of the nodes' bytes, and three quarters of a lent disk's. What lies on a lent disk may be a spare of what lies on
/// the nodes, and is then taken off their account, so it counts in full.
fn most_pinned_bytes(catalog: &Catalog) -> u64 {
    let disks = catalog.namespaces().map(|(_, it)| &it.mounted);
    disks.map(|it| it.disk.geometry.data.length / if it.owner.is_some() { 1 } else { 4 }).sum()
}

fn are_crowding(catalog: &Catalog) -> bool {
    let nodes = catalog.namespaces().map(|(_, it)| it).filter(|it| it.mounted.owner.is_none());
    let in_service = nodes.filter(|it| !it.mounted.is_dormant() && !it.mounted.draining);
    let (pinned, all) = in_service
        .fold((0, 0), |sum, it| (sum.0 + it.usage.pinned.bytes, sum.1 + it.mounted.disk.geometry.data.length));
    4 * pinned > 3 * all
}

fn is_kept(catalog: &Catalog, name: Name) -> bool {
    catalog.pins().get(name).is_some_and(|pin| pin.kept_until_s > 0)
}

impl Pins {
    fn is_followed(&self, catalog: &Catalog, name: Name) -> bool {
        let is_in_it = |key| catalog.object_name(Name { key, ..name }) == name;
        self.held.iter().any(|(other, pin)| other.tenant == name.tenant && pin.1.is_some_and(is_in_it))
    }
}

impl Oracle {
    /// A command has been applied.
    pub(super) fn check_pins(&mut self, command: &Command) {
        let (pins, catalog) = (&mut self.pins, &self.catalog);
        pins.most_bytes = pins.most_bytes.max(most_pinned_bytes(catalog));
        pins.have_crowded |= are_crowding(catalog);
        pins.held.retain(|&name, (object, _)| catalog.holder(name).is_some_and(|record| record.object == *object));
        [&mut pins.kept, &mut pins.asked].into_iter().for_each(|it| it.retain(|name| pins.held.contains_key(name)));
        let on_lent = |&name: &Name| {
            let is_lent = |&slot: &_| catalog.namespace(catalog.namespace_of(slot)).mounted.owner.is_some();
            catalog.copies(name).filter(is_lent).map(move |slot| (name, catalog.record(slot).copy_id()))
        };
        let were_lent = std::mem::replace(&mut pins.lent, pins.held.keys().flat_map(on_lent).collect());
        let moved = were_lent.difference(&pins.lent).filter(|(name, _)| pins.held.contains_key(name));
        pins.movers.extend(moved.map(|(name, _)| name.tenant));
        let follows = if let Command::Pin(PinCommand::Pin { follows, .. }) = *command { follows } else { None };
        match *command {
            Command::Pin(PinCommand::Pin { name, object, .. } | PinCommand::Keep { name, object, .. })
                if catalog
                    .holder(catalog.name_of_object(name, object))
                    .is_some_and(|record| record.object == object) =>
            {
                let name = catalog.name_of_object(name, object);
                probe::reached("oracle: an object was pinned");
                let object_of = |key| catalog.object_name(Name { key, ..name });
                let closes_no_ring = |&key: &KeyDigest| {
                    let before = std::iter::successors(Some(object_of(key)), |it| pins.held.get(it)?.1.map(object_of));
                    before.take(pins.held.len() + 1).all(|it| it != name)
                };
                let follows = follows.filter(closes_no_ring);
                let (_, earlier) = pins.held.entry(name).or_insert((object, None));
                *earlier = earlier.or(follows);
                let is_keep = matches!(command, Command::Pin(PinCommand::Keep { .. }));
                if is_keep { &mut pins.kept } else { &mut pins.asked }.insert(name);
                let (bytes, most) = (catalog.pinned().bytes, pins.most_bytes);
                self.require(bytes <= most, Promise::Pinned, || {
                    format!("pins hold {bytes} bytes, and may hold {most}")
                });
            }
            Command::Pin(PinCommand::EndKeep(name)) if !is_kept(catalog, name) => {
                probe::reached("oracle: a keep was ended");
                if pins.kept.remove(&name) && !pins.asked.contains(&name) && !pins.is_followed(catalog, name) {
                    pins.held.remove(&name);
                }
            }
            Command::Pin(PinCommand::Unpin(name)) => {
                probe::reached("oracle: a pin was ended");
                let outlived_its_keep = pins.held.contains_key(&name) && !pins.asked.contains(&name);
                if !pins.kept.contains(&name) && !pins.is_followed(catalog, name) {
                    pins.held.remove(&name);
                }
                // No run is as long as a pin's lifetime.
                let has_cause =
                    outlived_its_keep || pins.have_crowded || pins.movers.contains(&name.tenant) || self.may_end_pins();
                self.require(has_cause, Promise::Pinned, || format!("{name:?} was unpinned without cause"));
            }
            Command::Pin(PinCommand::Used { .. }) | Command::Term(_) => return,
            _ => {}
        }
        self.require(self.do_pins_agree(), Promise::Pinned, || "the catalog's pins are not those of the log".into());
    }

    /// Whether each copy has the flag exactly if the log has pinned its object, and the sums agree.
    fn do_pins_agree(&self) -> bool {
        let (catalog, held) = (&self.catalog, &self.pins.held);
        let copies = || held.keys().flat_map(|&name| catalog.copies(name)).map(|slot| catalog.record(slot));
        let on_disks = catalog.namespaces().map(|(_, it)| it.usage.pinned);
        let asked = held.keys().filter_map(|&name| catalog.holder(name)).map(|record| record.copies_asked() as u64);
        let extra = held
            .keys()
            .filter_map(|&name| Some(catalog.copies(name).skip(catalog.holder(name)?.copies_asked()).count() as u64));
        copies().all(|record| record.is_pinned())
            && catalog.namespaces().map(|(disk, _)| catalog.pinned_extra_on(disk).records).sum::<u64>()
                == extra.sum::<u64>()
            && on_disks.fold((0, 0), |sum, it| (sum.0 + it.records, sum.1 + it.bytes))
                == (copies().count() as u64, copies().map(|record| record.footprint()).sum())
            && catalog.pinned().records == asked.sum::<u64>()
    }

    pub(super) fn check_not_pinned(&mut self, gone: &Removal) {
        let name = Name { tenant: self.runs[&gone.record.object][0].name.tenant, key: gone.record.key };
        let is_evicted = gone.cause == Cause::Evicted && !self.catalog.is_dead(&gone.record);
        let is_pinned = self.pins.held.contains_key(&name);
        self.require(!(is_evicted && is_pinned), Promise::Pinned, || {
            format!("{name:?} was evicted while it was pinned")
        });
    }
}
