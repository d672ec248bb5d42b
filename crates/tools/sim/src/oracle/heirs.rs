//! A save that replaces a hidden block must take nothing from its keep or its pin.

use std::collections::BTreeMap;

use kvkeep_catalog::{Absence, Catalog, Command, Name, ObjectCommand, Pin, PinCommand};
use kvkeep_protocol::{ObjectId, probe};

use super::{Oracle, Promise};

#[derive(Default)]
pub(super) struct Heirs {
    /// The index at which each object was first pinned. A put that was granted earlier knows nothing of that.
    pinned_at: BTreeMap<ObjectId, u64>,
    /// The blocks that the present entry replaces, with what they had.
    owed: Vec<(Name, Protection)>,
}

#[derive(Debug)]
struct Protection {
    is_pinned: bool,
    copies: usize,
    is_on_a_node: bool,
}

impl Protection {
    fn of(catalog: &Catalog, block: Name) -> Option<Self> {
        let is_on_a_node = |slot| catalog.namespace(catalog.namespace_of(slot)).mounted.owner.is_none();
        Some(Self {
            is_pinned: catalog.pins().get(catalog.object_name(block)).is_some_and(Pin::is_renewed_by_use),
            copies: catalog.live_holder(block)?.copies_asked(),
            is_on_a_node: catalog.copies(block).any(is_on_a_node),
        })
    }
}

impl Oracle {
    /// A command is about to be applied.
    pub(super) fn note_heirs(&mut self, index: u64, command: &Command) {
        if let Command::Pin(PinCommand::Pin { object, .. }) = *command {
            self.heirs.pinned_at.entry(object).or_insert(index);
        }
        let Command::Object(ObjectCommand::Save(save)) = command else { return };
        let (catalog, first) = (&self.catalog, &save.places[0]);
        for block in save.keys().iter().map(|&key| Name { tenant: save.tenant, key }) {
            let Some((mut had, record)) = Protection::of(catalog, block).zip(catalog.holder(block)) else { continue };
            let granted_at = self.grant_marks.get(&(first.namespace, first.generation));
            // Damage ends a keep or a pin, though the record stays.
            let is_intact = |slot| catalog.absence(slot) != Some(Absence::Damaged);
            let is_sound = |slot| is_intact(slot) && self.disks[&self.homes[&slot]].unreadable.is_empty();
            had.is_pinned &=
                self.heirs.pinned_at.get(&record.object) <= granted_at && catalog.copies(block).any(is_sound);
            if had.is_pinned || self.is_kept(block) && catalog.copies(block).any(is_intact) {
                probe::reached("oracle: a kept or pinned block was saved again");
                self.heirs.owed.push((block, had));
            }
        }
    }

    /// An entry has been applied.
    pub(super) fn check_heirs(&mut self) {
        for (block, had) in std::mem::take(&mut self.heirs.owed) {
            let Some(has) = Protection::of(&self.catalog, block) else { continue };
            let holds =
                has.is_pinned >= had.is_pinned && has.copies >= had.copies && has.is_on_a_node >= had.is_on_a_node;
            self.require(holds, if had.is_pinned { Promise::Pinned } else { Promise::Kept }, || {
                format!("{block:?} was saved again, and went from {had:?} to {has:?}")
            });
        }
    }
}
