//! Copies that take none of the places of repairs and drains. Each kind has a few of its own.

use kvkeep_catalog::{Name, Slot};
use kvkeep_eviction::WriteBudget;
use kvkeep_protocol::probe;

use super::{
    Copies, Parts, awaits_witnesses, cannot_fetch,
    found::Found,
    gate::{Admitted, NotAdmitted, admit_evening},
    sources::CONCURRENT_TRIALS,
};
use crate::context::Context;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Errand {
    /// A repair or drain from [sources](super::sources) that may fail.
    Trial,
    /// A [kept](super::kept) object leaves a lent disk.
    ToNode,
    /// A copy leaves a [crowded](super::evening) disk.
    Evening,
}

impl Copies {
    pub(super) fn count_errands(&self, kind: Errand) -> usize {
        self.errands.values().filter(|&&it| it == kind).count()
    }

    /// Whether the object's copy under way takes the place of one that could stay. Its failure is then no problem.
    pub(super) fn is_relocating(&self, name: Name) -> bool {
        self.errands.get(&name).is_some_and(|&it| it != Errand::Trial)
    }

    pub(super) fn are_failing(&self, found: &Found) -> bool {
        found.sources.iter().all(|it| self.sources.is_failing(it.namespace))
    }

    /// Whether a copy from these sources would be a trial. It is an error if that is not due.
    pub(super) fn is_trial(&self, cx: &Context, found: &Found) -> Result<bool, NotAdmitted> {
        let mut disks = found.sources.iter().map(|it| it.namespace);
        if !disks.clone().any(|it| self.sources.is_due(cx.now, it)) {
            return Err(NotAdmitted::Stuck(cannot_fetch(disks.next())));
        }
        Ok(disks.all(|disk| self.sources.is_doubted(cx.catalog, disk)))
    }

    pub(super) fn has_place_for_trial(&self) -> bool {
        self.count_errands(Errand::Trial) < CONCURRENT_TRIALS
    }

    /// Starts a copy on a node that will replace this readable one, unless the object can't be copied now.
    pub(super) fn relocate(
        &mut self,
        cx: &mut Context,
        parts: &mut Parts,
        slot: Slot,
        found: Found,
        errand: Errand,
    ) -> Result<(), NotAdmitted> {
        let (catalog, name) = (cx.catalog, cx.catalog.name_of(slot));
        if self.is_being_copied(name) {
            return Err(NotAdmitted::RoomIsComing);
        }
        let is_leaving = !catalog.is_live(slot) || catalog.copies(name).any(|it| parts.evictions.is_victim(it));
        if is_leaving
            || awaits_witnesses(catalog, name)
            || catalog.doubts().is_lost_for(name.tenant)
            || self.are_failing(&found)
        {
            return Ok(());
        }
        let found = found.without(catalog, slot);
        let room = if errand == Errand::Evening {
            let may_take = |_: &[_], disk| self.evening.may_take(catalog, disk, catalog.record(slot).copies_asked());
            admit_evening(cx, parts, name, &found, &may_take).ok_or(NotAdmitted::Displaced)?
        } else {
            self.gate.admit(cx, parts, name, &found, true, self.kept.standing(name))?
        };
        let home = room.home;
        if self.order(
            cx,
            parts,
            name,
            found.sources,
            Admitted { stands_in_for: Some(catalog.namespace_of(slot)), ..room },
        ) {
            probe::reached(if errand == Errand::Evening {
                "master: a copy left a crowded disk"
            } else {
                "master: a kept object left a lent disk"
            });
            self.errands.insert(name, errand);
            if errand == Errand::ToNode && self.kept.standing(name) == WriteBudget::BACKGROUND {
                parts.placement.count_as_background(cx.now, home, catalog.record(slot).footprint());
            }
        }
        Ok(())
    }
}
