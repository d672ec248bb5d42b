//! Which disks' records must be checked for too few copies or too many.
//!
//! A change of one disk bears only on the objects that it holds, and on those that could not be copied before. So only that disk is
//! scanned, and [`Copies`](super::Copies) keeps a list of the others. A new primary sees every disk change, and so scans them all.

use std::collections::{BTreeMap, BTreeSet};

use kvkeep_catalog::{Catalog, Namespace, NamespaceNumber};
use kvkeep_namespace::{Namespaces, Visibility};
use kvkeep_protocol::{MountGeneration, NamespaceId};

use super::found::cannot_open;
use crate::job::Filter;

/// All that decides whether a disk's copies count, and whether they can be read. A new mount may bring another host or rack.
#[derive(Clone, Copy, PartialEq)]
struct Standing {
    mount: (NamespaceId, MountGeneration),
    is_draining: bool,
    is_lost: bool,
    is_readable: bool,
}

/// In the order that disks are scanned.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Urgency {
    /// Its copies no longer count.
    Lost,
    Draining,
    Routine,
}

#[derive(Default)]
pub(super) struct Audits {
    standings: BTreeMap<NamespaceNumber, Standing>,
    due: BTreeSet<(Urgency, NamespaceNumber)>,
    last_scanned: Option<NamespaceNumber>,
}

impl Audits {
    pub fn note_changes(&mut self, catalog: &Catalog, namespaces: &Namespaces) {
        let mut has_node_opened = false;
        for (number, namespace) in namespaces.iter() {
            let disk = &catalog.namespace(number).mounted;
            let now = Standing {
                mount: (disk.id, disk.mount),
                is_draining: disk.draining,
                is_lost: disk.is_dormant() || cannot_open(namespace),
                is_readable: matches!(namespace.visibility(), Visibility::Visible(_)),
            };
            // The copies of a disk that is silent or opening still count, and none can be made from them.
            if self.standings.insert(number, now) != Some(now) && (now.is_lost || now.is_readable || now.is_draining) {
                has_node_opened |= disk.owner.is_none() && now.is_readable;
                self.add(number);
            }
        }
        // A kept or replicated object lies on a lent disk for want of a node.
        let lent = catalog.namespaces().filter(|(_, it)| has_node_opened && it.mounted.owner.is_some());
        lent.filter(|it| it.1.mounted.is_in_service()).for_each(|(number, _)| self.add(number));
    }

    pub fn add(&mut self, disk: NamespaceNumber) {
        let urgency = match self.standings.get(&disk) {
            Some(it) if it.is_lost => Urgency::Lost,
            Some(it) if it.is_draining => Urgency::Draining,
            _ => Urgency::Routine,
        };
        self.due.insert((urgency, disk));
    }

    pub fn add_all(&mut self, catalog: &Catalog) {
        catalog.namespaces().for_each(|(number, _)| self.add(number));
    }

    pub fn is_lost(&self, disk: NamespaceNumber) -> bool {
        self.standings.get(&disk).is_some_and(|it| it.is_lost)
    }

    /// The next disk that has records to check, and which of them. Disks of one urgency take turns, however often some are added.
    pub fn next(&mut self, catalog: &Catalog, has_room: impl Fn(Urgency) -> bool) -> Option<(NamespaceId, Filter)> {
        for urgency in [Urgency::Lost, Urgency::Draining, Urgency::Routine].into_iter().filter(|&it| has_room(it)) {
            let from = |due: &BTreeSet<(Urgency, _)>, disk| {
                due.range((urgency, disk)..).next().copied().filter(|it| it.0 == urgency)
            };
            let after_last = |last: Option<NamespaceNumber>| NamespaceNumber(last.map_or(0, |it| it.0.wrapping_add(1)));
            while let Some(due) = from(&self.due, after_last(self.last_scanned)).or(from(&self.due, NamespaceNumber(0)))
            {
                self.due.remove(&due);
                self.last_scanned = Some(due.1);
                if let Some(scan) =
                    catalog.get_namespace(due.1).and_then(|it| Some((it.mounted.id, filter(catalog, it)?)))
                {
                    return Some(scan);
                }
            }
        }
        None
    }
}

fn filter(catalog: &Catalog, Namespace { mounted, usage, .. }: &Namespace) -> Option<Filter> {
    let is_lent = mounted.owner.is_some() && mounted.is_in_service();
    if mounted.draining && usage.records > 0 {
        Some(Filter::All)
    } else if is_lent && usage.pinned.bytes > 0 && catalog.pins().has_keeps() {
        Some(Filter::ReplicatedOrPinned)
    } else {
        (usage.replicated > 0).then_some(Filter::Replicated)
    }
}
