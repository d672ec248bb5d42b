//! Moving a copy that could stay where it is to a better disk.

use kvkeep_catalog::Slot;
use kvkeep_eviction::WriteBudget;
use kvkeep_protocol::probe;

use super::{
    Copies, Parts, awaits_witnesses,
    found::Found,
    gate::{Admitted, NotAdmitted, admit_rebalancing},
    jobs::{Evicts, Reason},
    orders::Plan,
};
use crate::context::Context;

impl Copies {
    /// Starts a copy on a node that will replace this readable one, unless the object can't be copied now.
    pub(super) fn relocate(
        &mut self,
        cx: &mut Context,
        parts: &mut Parts,
        slot: Slot,
        found: Found,
        reason: Reason,
    ) -> Result<(), NotAdmitted> {
        let (catalog, name) = (cx.catalog, cx.catalog.name_of(slot));
        if self.is_being_copied(name) {
            return Err(NotAdmitted::RoomIsComing);
        }
        let is_leaving = !catalog.is_live(slot) || catalog.copies(name).any(|it| parts.evictions.is_victim(it));
        if is_leaving
            || awaits_witnesses(catalog, name)
            || catalog.doubts().is_lost_for(name.tenant)
            || self.sources.are_failing(&found)
        {
            return Ok(());
        }
        let found = found.without(catalog, slot);
        let room = if reason.rules().evicts == Evicts::Never {
            let may_take =
                |_: &[_], disk| self.rebalancing.may_take(catalog, disk, catalog.record(slot).copies_asked());
            admit_rebalancing(cx, parts, name, &found, &may_take).ok_or(NotAdmitted::RoomIsComing)?
        } else {
            self.gate.admit(cx, parts, name, &found, reason, self.kept.standing(name))?
        };
        let home = room.home;
        let room = Admitted { stands_in_for: Some(catalog.namespace_of(slot)), ..room };
        if self.order(cx, parts, Plan::new(name, reason, found.sources, room)) {
            probe::reached(if reason == Reason::Rebalance {
                "master: a copy left a crowded disk"
            } else {
                "master: a kept object left a lent disk"
            });
            if reason == Reason::ToNode && self.kept.standing(name) == WriteBudget::BACKGROUND {
                parts.placement.count_as_background(cx.now, home, catalog.record(slot).footprint());
            }
        }
        Ok(())
    }
}
