//! A copy is dropped only for a better one.

use std::collections::{BTreeMap, BTreeSet};

use kvkeep_catalog::{Cause, Command, ObjectCommand, Removal, Slot};
use kvkeep_master::Master;
use kvkeep_protocol::{Level, NamespaceId, ObjectId, probe};

use super::Oracle;

#[derive(Default)]
pub(super) struct Surplus {
    /// By the nonce of each primary: where its log ended at its last flush, and which disks it called silent.
    latest: BTreeMap<u64, (u64, BTreeSet<NamespaceId>)>,
    /// By nonce and index, the disks that were silent both before and after the flush that proposed an entry.
    silent: BTreeMap<(u64, u64), BTreeSet<NamespaceId>>,
    /// Those that the command being applied names.
    extras: BTreeSet<Slot>,
}

impl Oracle {
    pub fn primary_flushed(&mut self, master: &Master, is_any_host_down: bool) {
        let Some(end) = master.consensus().log_end().map(|it| it.index()) else { return };
        let (nonce, mut silent) = (master.catalog().nonce(), BTreeSet::new());
        if is_any_host_down && master.catalog().unasked_records() > 0 {
            silent.extend(master.status().namespaces.iter().filter(|it| it.silent).map(|it| it.id));
        }
        let Some((began, before)) = self.surplus.latest.insert(nonce, (end, silent.clone())) else { return };
        if !before.is_disjoint(&silent) {
            self.surplus.silent.extend((began + 1..=end).map(|index| ((nonce, index), &before & &silent)));
        }
    }

    pub(super) fn note_extras(&mut self, command: &Command) {
        if let Command::Object(ObjectCommand::Drop { cause: Cause::MovedTo(_), copies, .. }) = command {
            let slots = copies.iter().flat_map(|it| self.catalog.copies(it.name));
            self.surplus.extras = slots.filter(|&slot| self.catalog.is_extra(slot)).collect();
        }
    }

    /// Whether the copies that are left could do without the one that has gone from `home`.
    pub(super) fn was_surplus(&self, gone: &Removal, home: NamespaceId) -> bool {
        let object = gone.record.object;
        let left = || self.copies[&object].iter().filter(|(_, kept)| **kept).map(|(&(disk, _), _)| disk);
        if let Some(silent) = self.surplus.silent.get(&(self.catalog.nonce(), self.catalog.mark().position))
            && !silent.contains(&home)
            && left().all(|disk| silent.contains(&disk))
        {
            return false;
        }
        // A lent disk leaves with its worker, so it stands in only for a node's extra of what was put there.
        if self.is_lent(home) || left().any(|disk| !self.is_lent(disk)) {
            return true;
        }
        probe::reached("oracle: a node's last copy went for a lent one");
        let is_extra = self.surplus.extras.contains(&gone.slot) || self.catalog.level() < Level::SPARES;
        is_extra
            && matches!(gone.cause, Cause::MovedTo(disk) if self.put_on.contains(&(object, disk)))
            && self.was_put_only_on_lent_disks(object)
            && !gone.record.is_pinned()
    }

    fn was_put_only_on_lent_disks(&self, object: ObjectId) -> bool {
        self.copies[&object].keys().all(|&(disk, _)| self.is_lent(disk) || !self.put_on.contains(&(object, disk)))
    }
}
