//! Who sits for the records of a log from before version 4, which names no witnesses.
//!
//! Invariant: the choice depends on the log alone. So an upgrade and a restore of the same folder name the same disks.

use std::collections::{BTreeMap, BTreeSet};

use kvkeep_protocol::TenantId;

use crate::{Catalog, Mounted, Panel, Seats, panel::LEAST_HOSTS};

/// Lenders that went dormant this long before the last of them have probably left for good.
const LENDERS_LEAVE_TOGETHER_S: u32 = 60;

fn panel<'a>(disks: impl IntoIterator<Item = &'a Mounted>) -> Panel {
    Panel(disks.into_iter().map(|disk| disk.id).collect())
}

impl Catalog {
    /// The owner's disks that may be expected back. A disk is not if it was drained, or went dormant
    /// and another has its host and path.
    fn expected(&self, owner: Option<TenantId>) -> Vec<&Mounted> {
        let owned = self.namespaces().map(|(_, it)| it).filter(|it| it.mounted.owner == owner);
        let kept = Vec::from_iter(owned.filter(|it| !it.mounted.forgetting));
        let mut latest = BTreeMap::new();
        for Mounted { disk, path, mount, .. } in kept.iter().map(|it| &it.mounted) {
            latest.entry((&disk.host, path)).and_modify(|it| *it = *mount.max(it)).or_insert(*mount);
        }
        let is_replaced = |it: &Mounted| latest[&(&it.disk.host, &it.path)] > it.mount;
        let has_left = |it: &Mounted, records| it.is_dormant() && (is_replaced(it) || it.draining && records == 0);
        let stay = kept.iter().filter(|it| !has_left(&it.mounted, it.usage.records));
        let mut disks = Vec::from_iter(stay.map(|it| &it.mounted));
        let last = disks.iter().filter_map(|disk| disk.dormant_since_unix_s).max().unwrap_or_default();
        let is_recent = |left_at| last - left_at <= LENDERS_LEAVE_TOGETHER_S;
        disks.retain(|disk| owner.is_none() || disk.dormant_since_unix_s.is_none_or(is_recent));
        disks
    }

    /// Gives a log that names no witnesses its own disks as such.
    ///
    /// The log does not say whether its dormant disks were stopped just before the masters, or have left for good. So those
    /// in service are one panel and all are another, and either ends this first roll call. Of the nodes, both must witness.
    /// Of lenders only the first does, since they leave for good all the time, and each record's own disk stands in for the other.
    pub(crate) fn seat_heirs(&mut self) {
        // The nodes come first, and if they sit then no lenders need to.
        for owner in BTreeSet::from_iter(self.namespaces().map(|(_, it)| it.mounted.owner)) {
            if !self.needs_panel(owner) {
                continue;
            }
            let expected = self.expected(owner);
            let in_service = || expected.iter().copied().filter(|disk| !disk.is_dormant());
            let hosts = BTreeSet::from_iter(in_service().map(|it| &it.disk.host)).len();
            let all = panel(expected.iter().copied());
            let sitting =
                if hosts >= if owner.is_none() { LEAST_HOSTS } else { 1 } { panel(in_service()) } else { all.clone() };
            if sitting.0.is_empty() {
                continue;
            }
            let wider = (all != sitting).then_some(all);
            // A later log can't count on the wider panel, which may have agreed to leave with marks that such a log has.
            for call in self.doubts.calls.iter_mut().filter(|call| call.owner == owner && call.panels.is_empty()) {
                call.panels.extend(wider.iter().chain([&sitting]).cloned());
                call.is_either_enough = wider.is_some();
            }
            let leaving = wider.filter(|_| owner.is_none()).map(|all| (all, Seats::FROM_THE_START));
            self.doubts.seats.insert(owner, Seats { sitting, leaving });
        }
        // A version 6 log has no `Upgraded`, and counts on this.
        if !self.doubts.seats.contains_key(&None) {
            self.await_holders(|owner| owner.is_some());
        }
    }
}
