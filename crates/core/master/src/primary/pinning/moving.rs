//! Where the copies that nodes make of kept and pinned objects may go.

use std::collections::BTreeSet;

use kvkeep_catalog::{Catalog, Name, NamespaceNumber};
use kvkeep_namespace::Namespaces;

use super::{Bound, Bounds, Charges, Pins, Prospects, Room};
use crate::{
    context::Context,
    primary::{
        copies::kept::{KeptCopies, Lack},
        room::placement::Placement,
    },
};

impl Pins {
    /// Has these kept objects given what they lack. They move to the nodes in order, as far as those can keep them.
    pub(super) fn secure(
        &mut self,
        cx: &Context,
        prospects: &Prospects,
        kept: &mut KeptCopies,
        lacking: &[(Name, Lack)],
    ) {
        let mut has_room = true;
        for &(name, lack) in lacking {
            kept.forget_unasked_failure(name);
            if lack == Lack::Node && !kept.has(name) && !self.moving.contains_key(&name) {
                let room = Room { bytes: cx.catalog.holder(name).map_or(0, |it| it.footprint()), records: 1 };
                has_room = has_room && self.nodes_can_keep(prospects, name.tenant, room);
                if !has_room {
                    continue;
                }
                let charges = Charges(Bound::on_nodes(name.tenant).map(|bound| (bound, room)).into());
                self.charge(&charges);
                self.moving.insert(name, charges);
            }
            kept.want(cx.now, name, lack);
        }
    }

    /// Gives back the room of the moves that have failed, and starts some for objects that were kept on a lent disk.
    pub fn review_moves(
        &mut self,
        cx: &Context,
        namespaces: &Namespaces,
        placement: &Placement,
        kept: &mut KeptCopies,
    ) {
        self.moving
            .extract_if(.., |&name, _| !kept.is_wanted(name))
            .for_each(|(_, charges)| self.promised.take(&charges));
        let stranded = kept.take_stranded(cx.catalog);
        if !stranded.is_empty() {
            let prospects = self.prospects(cx, namespaces, placement, None);
            for name in stranded {
                self.secure(cx, &prospects, kept, &[(name, Lack::Node)]);
                kept.put_last(name);
            }
        }
    }
}

/// If the object is pinned, tells whether a further copy on a disk would keep to the bounds. All that is being written counts as pinned.
pub(in crate::primary) fn may_take_copy<'a>(
    cx: &Context<'a>,
    namespaces: &'a Namespaces,
    name: Name,
    is_on_a_node: bool,
) -> Option<impl Fn(&[NamespaceNumber], NamespaceNumber) -> bool + use<'a>> {
    let (catalog, is_kept) = (cx.catalog, cx.catalog.pins().get(name)?.kept_until_s > 0);
    let room = Room { bytes: catalog.holder(name)?.footprint(), records: 1 };
    let is_node = move |disk| catalog.namespace(disk).mounted.owner.is_none();
    let bounds = Bounds::of(catalog, cx.config.max_records, &BTreeSet::new());
    let fits_nodes = is_on_a_node || {
        let nodes = namespaces.iter().filter(|&(disk, _)| is_node(disk));
        bounds.has_room(
            Bound::Nodes,
            nodes.map(|(disk, _)| being_written(catalog, namespaces, disk)).fold(room, Room::plus),
        )
    };
    Some(move |_: &[NamespaceNumber], disk| {
        let fits = |bound| bounds.has_room(bound, room.plus(being_written(catalog, namespaces, disk)));
        if is_node(disk) {
            fits_nodes && (!is_kept || fits(Bound::NodeDisk(disk)))
        } else {
            fits(Bound::LentDisk(disk))
        }
    })
}

/// Whether a kept object that lies only on lent disks could come to the nodes only in place of pins, which may be another tenant's.
pub(in crate::primary) fn keep_would_end_pins(cx: &Context, namespaces: &Namespaces, name: Name) -> bool {
    let catalog = cx.catalog;
    let Some(record) = catalog.holder(name).filter(|_| catalog.pins().get(name).is_some_and(|it| it.kept_until_s > 0))
    else {
        return false;
    };
    let nodes = namespaces.iter().filter(|&(disk, _)| catalog.namespace(disk).mounted.owner.is_none());
    let room = Room { bytes: record.footprint(), records: 1 };
    let room = nodes.map(|(disk, _)| being_written(catalog, namespaces, disk)).fold(room, Room::plus);
    !Bounds::of(catalog, cx.config.max_records, &BTreeSet::new()).has_room(Bound::NodesInService, room)
}

fn being_written(catalog: &Catalog, namespaces: &Namespaces, disk: NamespaceNumber) -> Room {
    let (logged, geometry) = (catalog.namespace(disk), catalog.namespace(disk).mounted.disk.geometry);
    namespaces[disk].serving().map_or(Room::NONE, |serving| Room {
        bytes: geometry.data.length.saturating_sub(serving.free_bytes() + logged.usage.bytes),
        records: geometry.max_extents.saturating_sub(serving.index_room(logged) + logged.usage.extents),
    })
}
