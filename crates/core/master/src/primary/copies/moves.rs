//! Moving objects within their disk, as a [`Round`] plans. The node copies each from itself, and the log swaps the two.

use kvkeep_catalog::{CopyName, NamespaceNumber};
use kvkeep_namespace::Serving;
use kvkeep_protocol::{mount::NodeOrder, probe};

use super::{Copies, Ordered, Parts, gate::Admitted};
use crate::{
    context::Context,
    primary::eviction::{Charge, Round},
};

/// The round whose moves have been ordered.
pub(super) struct Moving {
    home: NamespaceNumber,
    /// As they were before. They are taken off as they end.
    copies: Vec<CopyName>,
    has_moved: bool,
}

impl Copies {
    pub(super) fn advance_moves(&mut self, cx: &mut Context, parts: &mut Parts) {
        if let Some(round) = parts.evictions.clearing.planned.take() {
            self.order_moves(cx, parts, &round);
            self.moving = Some(Moving { home: round.home, copies: round.copies, has_moved: false });
        }
        let Some(mut moving) = self.moving.take() else { return };
        while let Some(copy) = moving.copies.pop_if(|copy| !self.is_being_copied(copy.name)) {
            moving.has_moved |= cx.catalog.find_copy(moving.home, copy).is_none();
        }
        match moving.copies.is_empty() {
            true => parts.evictions.clearing.end_round(cx.now, moving.has_moved),
            false => self.moving = Some(moving),
        }
    }

    fn order_moves(&mut self, cx: &mut Context, parts: &mut Parts, &Round { home, ref windows, ref copies }: &Round) {
        let catalog = cx.catalog;
        // The disk may have been forgotten or mounted again since the plan.
        let Some(logged) = catalog.get_namespace(home) else { return };
        let Some(link) = parts.namespaces[home].writable(&logged.mounted).and(parts.namespaces[home].link) else {
            return;
        };
        let order_all = |serving: &mut Serving| {
            for &named @ CopyName { name, .. } in copies {
                let Some(record) = catalog.find_copy(home, named).map(|slot| catalog.record(slot)) else { continue };
                let (tenant, identity, bytes) = (name.tenant, record.identity(), record.footprint());
                if !self.is_being_copied(name)
                    && !catalog.doubts().is_lost_for(tenant)
                    && let Some((hold, grant)) = serving.allocate(catalog, tenant, &identity, bytes)
                {
                    probe::reached("master: moved an object within its disk");
                    let sources = vec![serving.locate(record)];
                    cx.out.order(link, hold.namespace(), NodeOrder::Copy { tenant, identity, sources, grant });
                    parts.placement.spend(cx.now, home, bytes);
                    let room = Admitted { home, charge: Charge::NONE, debt: None };
                    self.ordered
                        .insert(name, Ordered { hold, link, room, bytes, last_progress: cx.now, is_move: true });
                }
            }
        };
        parts.namespaces.serving(home).expect("it is writable").outside(windows, order_all);
    }
}
