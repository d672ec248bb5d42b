//! Judges hits after the masters have gone back in time. Their log can't be followed then, and any key may miss.
//!
//! A value must not return once a client was told that it is gone, or has read a later one. Silence is no excuse. The
//! only one is that a witness has gone back in time too, and there is none once anyone has been told that history is lost.

use std::collections::{BTreeMap, BTreeSet};

use kvkeep_catalog::{Catalog, Name};
use kvkeep_protocol::{Address, Epoch, NamespaceId, ObjectId, TenantId, mount::Mark, probe};

use super::{DiskAccount, Moment, Oracle, Promise};

/// A point in the history from before the fork.
pub(super) type Point = (Epoch, u64);

#[derive(Default)]
pub(super) struct Witnesses {
    /// What each disk has said that it holds, or was granted with a write that it finished, and the tenant that lends it.
    marks: BTreeMap<NamespaceId, (Point, Option<TenantId>)>,
    /// The values that a client has been told are gone: when it was told.
    retired: BTreeMap<ObjectId, Moment>,
    /// The disks at whose address another has been mounted.
    displaced: BTreeSet<NamespaceId>,
    /// Witnesses whose seats were given up without them. They count as having stored that, and as rolled back if they return.
    written_off: BTreeSet<NamespaceId>,
    fork: Option<Fork>,
}

#[derive(Default)]
struct Fork {
    /// The disks that have since shown less than they had stored, each with the tenant that lends it.
    rolled_back: BTreeMap<NamespaceId, Option<TenantId>>,
    /// When each owner's disk was first told that history is lost.
    alarms: BTreeMap<Option<TenantId>, Moment>,
    /// When a recovery let the log be followed again.
    ended: Option<Moment>,
}

fn is_spoiled(disks: &BTreeMap<NamespaceId, DiskAccount>, disk: NamespaceId) -> bool {
    disks.get(&disk).is_some_and(|it| it.cloned || it.damaged != Moment::default())
}

impl Oracle {
    pub fn witnessed(&mut self, disk: NamespaceId, point: Point) {
        if let (Some(number), None) = (self.catalog.namespace_number(disk), &self.witnesses.fork) {
            let owner = self.catalog.namespace(number).mounted.owner;
            let (latest, _) = self.witnesses.marks.entry(disk).or_insert((point, owner));
            *latest = point.max(*latest);
        }
    }

    /// A disk shows its mark in a mount.
    pub fn check_mark(&mut self, disk: NamespaceId, shown: Option<Point>) {
        let Some(&(promised, owner)) = self.witnesses.marks.get(&disk).filter(|(point, _)| shown < Some(*point)) else {
            return;
        };
        let has_cause = is_spoiled(&self.disks, disk) || self.witnesses.written_off.contains(&disk);
        self.require(has_cause, Promise::OneHistory, || format!("{disk} had stored {promised:?}, and shows {shown:?}"));
        if let Some(fork) = &mut self.witnesses.fork {
            fork.rolled_back.insert(disk, owner);
        }
    }

    pub(super) fn note_displaced(&mut self, by: NamespaceId, at: &Address) {
        let disks = self.catalog.namespaces().map(|(_, it)| &it.mounted);
        self.witnesses.displaced.extend(disks.filter(|it| it.id != by && it.disk.address == *at).map(|it| it.id));
    }

    /// A panel is about to leave. Where no majority knows of that, the rest must have been forgotten or replaced in place.
    pub(super) fn check_retirement(&mut self, owner: Option<TenantId>) {
        let Some((panel, since)) = self.catalog.doubts().seats.get(&owner).and_then(|it| it.leaving.clone()) else {
            return;
        };
        let point = (self.catalog.epoch(), since);
        let knows = |disk| self.witnesses.marks.get(&disk).is_some_and(|(stored, _)| *stored >= point);
        if self.has_lost_history() || panel.has_majority(knows) {
            return;
        }
        let is_kept = |disk| self.catalog.namespaces().any(|(_, it)| it.mounted.id == disk && !it.mounted.forgetting);
        let is_gone = |disk| !is_kept(disk) || self.witnesses.displaced.contains(&disk);
        let gone = BTreeSet::from_iter(panel.0.iter().copied().filter(|&disk| !knows(disk) && is_gone(disk)));
        let is_agreed = panel.has_majority(|disk| knows(disk) || gone.contains(&disk));
        self.require(is_agreed, Promise::OneHistory, || format!("{panel:?} left, and no majority of it knows"));
        self.witnesses.marks.extend(gone.iter().map(|&disk| (disk, (point, owner))));
        self.witnesses.written_off.extend(gone);
    }

    /// A client has read this object, and so knows that the key's earlier ones are gone.
    pub(super) fn retire_before(&mut self, name: Name, object: ObjectId) {
        let now = self.moment();
        let earlier = self.tenures[&name].iter().rev().skip_while(|tenure| tenure.object != object).skip(1);
        for tenure in earlier.filter(|tenure| tenure.ended_at.is_some()) {
            if *self.witnesses.retired.entry(tenure.object).or_insert(now) != now {
                break;
            }
        }
    }

    /// A client has been told that whatever these keys held before `before` is gone.
    pub fn retire(&mut self, is_named: impl Fn(Name) -> bool, before: Moment) {
        let now = self.moment();
        let tenures = self.tenures.iter().filter(|(name, _)| is_named(**name)).flat_map(|(_, tenures)| tenures);
        for tenure in tenures.filter(|tenure| tenure.from < before && tenure.ended_at.is_some()) {
            self.witnesses.retired.entry(tenure.object).or_insert(now);
        }
    }

    pub fn fork(&mut self) {
        self.lose_history();
        self.last_grants.clear();
        self.witnesses.fork = Some(Fork::default());
    }

    pub fn is_forked(&self) -> bool {
        self.witnesses.fork.as_ref().is_some_and(|fork| fork.ended.is_none())
    }

    /// Whether a call that began then may have been answered from the restored log.
    pub(super) fn overlaps_fork(&self, began: Moment) -> bool {
        self.witnesses.fork.as_ref().is_some_and(|fork| fork.ended.is_none_or(|ended| began < ended))
    }

    /// Returns whether the fork is over, which it is once a recovery has leapt past every epoch so far.
    pub(super) fn follow_fork(&mut self, primary: &Catalog) -> bool {
        let moment = self.moment();
        let Some(fork) = &mut self.witnesses.fork else { return true };
        // A purge may leap too. Only a recovery vouches for a mark that was never given.
        if primary.has_seen(Mark { epoch: Epoch(0), position: 0, nonce: 0 }) {
            fork.ended.get_or_insert(moment);
        }
        fork.ended.is_some()
    }

    pub fn told_of_lost_history(&mut self, owner: Option<TenantId>) {
        let now = self.moment();
        match &mut self.witnesses.fork {
            Some(fork) => _ = fork.alarms.entry(owner).or_insert(now),
            None => {
                self.require(self.has_lost_history(), Promise::OneHistory, || "a false alarm of lost history".into())
            }
        }
    }

    pub(super) fn check_hit_after_fork(&mut self, name: Name, began: Moment, object: Option<ObjectId>) {
        let Witnesses { retired, fork, .. } = &self.witnesses;
        let fork = fork.as_ref().expect("the call overlaps it");
        if object.and_then(|object| retired.get(&object)).is_none_or(|told| *told >= began) {
            return;
        }
        let speaks_for_tenant = |owner: &Option<TenantId>| owner.is_none_or(|owner| owner == name.tenant);
        let is_known_lost = fork.alarms.iter().any(|(owner, told)| speaks_for_tenant(owner) && *told < began);
        if !is_known_lost && fork.rolled_back.values().any(speaks_for_tenant) {
            return probe::reached("sim: a value returned, and a witness had gone back in time too");
        }
        self.violate(Promise::RightBytes, format!("{object:?} returned under {name:?}. Known lost: {is_known_lost}"));
    }
}
