//! Judges hits after the masters have gone back in time. Their log can't be followed then, and any key may miss.
//!
//! A value that a client was told is gone must not return. The one excuse is the documented one: that every witness of
//! its going has been silent for a lease, has lost its own disk, or is unknown to the restored log. There is none once
//! anyone has been told that history is lost.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kvkeep_catalog::{Catalog, Name};
use kvkeep_protocol::{Epoch, NamespaceId, ObjectId, TenantId, probe};

use super::{DiskAccount, Moment, Oracle, Promise};

/// A point in the history from before the fork.
pub(super) type Point = (Epoch, u64);

#[derive(Default)]
pub(super) struct Witnesses {
    /// What each disk has said that it holds, or was granted with a write that it finished, and the tenant that lends it.
    marks: BTreeMap<NamespaceId, (Point, Option<TenantId>)>,
    /// The values that a client has been told are gone: when it was told, and where in the log they went.
    retired: BTreeMap<ObjectId, (Moment, Point)>,
    fork: Option<Fork>,
}

struct Fork {
    lease: Duration,
    /// When a primary last heard each disk that the restored log knows. `None` until one leads.
    heard: Option<BTreeMap<NamespaceId, Duration>>,
    fell_silent: BTreeSet<NamespaceId>,
    /// When each owner's disk was first told that history is lost.
    alarms: BTreeMap<Option<TenantId>, Moment>,
    /// When a recovery let the log be followed again.
    ended: Option<Moment>,
}

impl Fork {
    /// A jump of the primary's clock can cut its wait short by a round.
    fn note_silences(&mut self, now: Duration) {
        let silent = self.heard.iter().flatten().filter(|(_, heard)| now - **heard > self.lease * 3 / 4);
        self.fell_silent.extend(silent.map(|(&disk, _)| disk));
    }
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
        let promised = self.witnesses.marks.get(&disk).map(|&(point, _)| point);
        let holds = shown >= promised || is_spoiled(&self.disks, disk);
        self.require(holds, Promise::OneHistory, || format!("{disk} had stored {promised:?}, and shows {shown:?}"));
    }

    /// A client has been told that whatever these keys held before `before` is gone.
    pub fn retire(&mut self, is_named: impl Fn(Name) -> bool, before: Moment) {
        let now = self.moment();
        let tenures = self.tenures.iter().filter(|(name, _)| is_named(**name)).flat_map(|(_, tenures)| tenures);
        for tenure in tenures.filter(|tenure| tenure.from < before) {
            if let Some(point) = tenure.ended_at {
                self.witnesses.retired.entry(tenure.object).or_insert((now, point));
            }
        }
    }

    pub fn fork(&mut self, lease: Duration) {
        self.lose_history();
        self.last_grants.clear();
        let (fell_silent, alarms) = Default::default();
        self.witnesses.fork = Some(Fork { lease, heard: None, fell_silent, alarms, ended: None });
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
        let (now, moment) = (self.now, self.moment());
        let Some(fork) = &mut self.witnesses.fork else { return true };
        fork.heard.get_or_insert_with(|| primary.namespaces().map(|(_, it)| (it.mounted.id, now)).collect());
        if primary.epoch() > Epoch(1024) {
            fork.ended.get_or_insert(moment);
        }
        fork.ended.is_some()
    }

    /// A message from this disk has reached the primary.
    pub fn heard(&mut self, disk: NamespaceId) {
        let Some(fork) = &mut self.witnesses.fork else { return };
        fork.note_silences(self.now);
        if let Some(heard) = fork.heard.as_mut().and_then(|heard| heard.get_mut(&disk)) {
            *heard = self.now;
        }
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
        let Witnesses { marks, retired, fork } = &mut self.witnesses;
        let fork = fork.as_mut().expect("the call overlaps it");
        let Some(&(_, went_at)) = object.and_then(|object| retired.get(&object)).filter(|(told, _)| *told < began)
        else {
            return;
        };
        fork.note_silences(self.now);
        let speaks_for_tenant = |owner: &Option<TenantId>| owner.is_none_or(|owner| owner == name.tenant);
        let is_known_lost = fork.alarms.iter().any(|(owner, told)| speaks_for_tenant(owner) && *told < began);
        let witnesses = marks.iter().filter(|(_, (point, owner))| *point >= went_at && speaks_for_tenant(owner));
        let witnesses: Vec<_> = witnesses.map(|(&disk, _)| disk).collect();
        let is_excused = |disk: &NamespaceId| {
            let is_unknown = fork.heard.as_ref().is_some_and(|heard| !heard.contains_key(disk));
            is_unknown || is_spoiled(&self.disks, *disk) || fork.fell_silent.contains(disk)
        };
        if !is_known_lost && !witnesses.is_empty() && witnesses.iter().all(is_excused) {
            return probe::reached("sim: a value returned, with every witness silent or unknown");
        }
        let detail =
            format!("{object:?} returned under {name:?}. Its witnesses: {witnesses:?}. Known lost: {is_known_lost}");
        self.violate(Promise::RightBytes, detail);
    }
}
