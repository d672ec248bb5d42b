//! Which of an object's copies count, and which it can do without.

use std::collections::BTreeSet;

use kvkeep_catalog::{Catalog, Mounted, Name, NamespaceNumber, Slot};
use kvkeep_namespace::{Namespace, Namespaces, Visibility};
use kvkeep_protocol::{Few, mount::Health, objects::CopyAt};

use super::Parts;
use crate::{
    context::Context,
    primary::room::eviction::{count_hosts, was_copied_with_its_file},
};

/// An object's copies.
#[derive(Default)]
pub(super) struct Found {
    /// The disks of those that count toward what was asked for: one for each host, and none that is absent, dormant,
    /// draining or unable to open. If a node has any copy, lent disks can't make up the whole number, and
    /// if the nodes have that number in any state, or could take the rest after a loss, none of it.
    pub lasting: Vec<NamespaceNumber>,
    /// Where those can be read that can.
    pub sources: Vec<CopyAt>,
    /// Whether a node has one, in any state.
    pub is_on_a_node: bool,
    pub draining: Vec<Slot>,
    /// How many of those would count if their disks were not draining.
    pub leaving: usize,
    unreadable: Vec<Slot>,
    pub readable: Vec<Slot>,
}

pub(super) fn disk_of(catalog: &Catalog, slot: Slot) -> &Mounted {
    &catalog.namespace(catalog.namespace_of(slot)).mounted
}

/// A host with no label counts as a rack.
pub(super) fn count_racks<'a>(disks: impl Iterator<Item = &'a Mounted>) -> usize {
    let racks = Few::from_iter(disks.map(Mounted::failure_domain));
    (0..racks.len()).filter(|&at| !racks[..at].contains(&racks[at])).count()
}

/// A disk that can't write can't persist a fence either. Its node's heartbeats keep it from turning dormant.
pub(super) fn cannot_open(namespace: &Namespace) -> bool {
    namespace.serving().is_none() && namespace.health == Health::ReadOnly
}

/// Whether nodes are in service on this many hosts.
fn has_node_hosts(catalog: &Catalog, count: usize) -> bool {
    let disks = catalog.namespaces().map(|(_, it)| &it.mounted).filter(|it| it.owner.is_none() && it.is_in_service());
    let mut hosts = BTreeSet::new();
    disks.filter(|it| hosts.insert(&it.disk.host)).take(count).count() == count
}

impl Found {
    pub fn of(catalog: &Catalog, namespaces: &Namespaces, name: Name) -> Self {
        let mut found = Self::default();
        let mut slots = Vec::from_iter(catalog.copies(name));
        slots.sort_by_key(|&slot| disk_of(catalog, slot).owner.is_some());
        let mut lasts_on_a_node = false;
        let disks = slots.iter().map(|&slot| disk_of(catalog, slot));
        let on_nodes = disks.filter(|disk| disk.owner.is_none() && !disk.draining).count();
        for slot in slots {
            let (home, mounted, record) = (catalog.namespace_of(slot), disk_of(catalog, slot), catalog.record(slot));
            let is_node = mounted.owner.is_none();
            found.is_on_a_node |= is_node;
            found.draining.extend(mounted.draining.then_some(slot));
            if catalog.absence(slot).is_some() {
                found.unreadable.push(slot);
                continue;
            }
            let is_lost = mounted.is_dormant() || cannot_open(&namespaces[home]);
            found.leaving += usize::from(mounted.draining && !is_lost);
            let is_out = is_lost || mounted.draining;
            let has_same_host = |&other: &_| catalog.namespace(other).mounted.disk.host == mounted.disk.host;
            let takes_a_nodes_place =
                !is_node && found.is_on_a_node && !lasts_on_a_node && found.lasting.len() + 1 >= record.copies_asked();
            // Once a copy is lost for good, nothing tells a lent extra from a copy that the put placed there.
            let may_be_extra =
                || record.has_lost_copy() && on_nodes > 0 && has_node_hosts(catalog, record.copies_asked());
            let is_lent_extra = !is_node && (on_nodes >= record.copies_asked() || may_be_extra());
            if !is_out && !takes_a_nodes_place && !is_lent_extra && !found.lasting.iter().any(has_same_host) {
                found.lasting.push(home);
                lasts_on_a_node |= is_node;
            }
            if let Visibility::Visible(serving) = namespaces[home].visibility() {
                found.sources.push(serving.locate(record));
                found.readable.push(slot);
            }
        }
        found
    }

    /// As if this copy's disk were being drained, and only a node could take it.
    pub fn without(mut self, catalog: &Catalog, slot: Slot) -> Self {
        self.lasting.retain(|&disk| disk != catalog.namespace_of(slot));
        Self { draining: vec![slot], is_on_a_node: true, ..self }
    }

    /// How many racks the lasting copies are in.
    pub fn racks(&self, catalog: &Catalog) -> usize {
        count_racks(self.lasting.iter().map(|&disk| &catalog.namespace(disk).mounted))
    }

    /// If `required` readable copies are on different hosts, drops the other readable ones but for extras, and any that is draining
    /// or unreadable. Those that stay are in as many racks as can be, and include an extra only if the others are too few.
    /// An adopted copy takes the place of no readable one, which may be all that is left once a restore is undone.
    pub fn drop_surplus(&self, cx: &mut Context, parts: &mut Parts, required: usize) {
        let (catalog, has_racks) = (cx.catalog, parts.has_racks(cx));
        let (evictions, reach) = (&mut *parts.evictions, &parts.placement.health.reachability);
        let mut others = Vec::from_iter(self.readable.iter().copied().filter(|slot| !self.draining.contains(slot)));
        let asked = others.iter().filter(|&&slot| !catalog.is_extra(slot));
        if count_hosts(catalog, asked.map(|&slot| catalog.namespace_of(slot))) >= required {
            others.retain(|&slot| !catalog.is_extra(slot));
        }
        let adds_rack = |kept: &[Slot], slot| {
            let rack = |slot| disk_of(catalog, slot).failure_domain();
            has_racks && kept.iter().all(|&other| rack(other) != rack(slot))
        };
        let drawbacks = |kept: &[Slot], slot| {
            let (home, disk) = (catalog.namespace_of(slot), disk_of(catalog, slot));
            let fullness = catalog.namespace(home).usage.bytes / (disk.disk.geometry.data.length / 1000).max(1);
            let by_racks = (!adds_rack(kept, slot), catalog.is_extra(slot));
            // A pin's lent copy takes back its place, for which the nodes' bound was never asked.
            let record = catalog.record(slot);
            let is_lent_due = kept.is_empty() && required > 1 && record.is_pinned() && !record.has_lost_copy();
            (
                if is_lent_due { disk.owner.is_none() || record.is_adopted() } else { disk.owner.is_some() },
                catalog.record(slot).is_adopted(),
                by_racks,
                reach.is_in_doubt(cx.now, home),
                // So that a stand-in gives back the reserve that it took.
                catalog.is_pinned_extra(slot),
                fullness,
            )
        };
        let (mut kept, mut surplus) = (Vec::new(), Vec::new());
        while let Some(best) = (0..others.len()).min_by_key(|&at| drawbacks(&kept, others[at])) {
            let slot = others.remove(best);
            let has_same_host = |&other: &_| disk_of(catalog, other).disk.host == disk_of(catalog, slot).disk.host;
            if kept.len() < required && !kept.iter().any(has_same_host) {
                kept.push(slot);
            } else if !catalog.is_extra(slot) {
                surplus.push(slot);
            }
        }
        if kept.iter().any(|&slot| catalog.record(slot).is_adopted()) {
            surplus.clear();
        }
        surplus.retain(|&slot| !kept.iter().any(|&other| was_copied_with_its_file(catalog, slot, other)));
        // Each lent copy leaves with its own worker.
        let is_lent = |slot| disk_of(catalog, slot).owner.is_some();
        if required == 1 && kept.iter().all(|&slot| is_lent(slot)) {
            surplus.retain(|&slot| catalog.record(slot).is_adopted());
        }
        let surplus = [&self.draining[..], &self.unreadable, &surplus].concat();
        surplus.into_iter().for_each(|slot| _ = evictions.drop_surplus(cx, slot, |other| kept.contains(&other)));
    }
}
