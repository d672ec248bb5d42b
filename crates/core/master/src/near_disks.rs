//! The disks that would take this master's order to recover: they know no primary, or it is theirs. A master can't tell
//! whether its absent peers are dead or cut off, so it goes by these.

use std::{collections::BTreeMap, time::Duration};

use kvkeep_catalog::{Catalog, Panel};
use kvkeep_protocol::{
    ClusterId, ConnectionId, Epoch, NamespaceId, Time,
    limits::SILENT_AFTER,
    mount::{Mark, Recovery},
};

/// A disk speaks with each heartbeat. This leaves room for one that is as late as a primary would bear.
const BELIEVED_FOR: Duration = SILENT_AFTER.saturating_mul(2);

/// The low bits of a recovery's id are a signature, and the rest are random.
const SIGNATURE: u64 = (1 << 40) - 1;

/// No mark of the log has this position.
fn as_mark(recovery: Recovery) -> Mark {
    Mark { epoch: Epoch(recovery.number), position: u64::MAX, nonce: recovery.id & !SIGNATURE, signature: 0 }
}

/// Recoveries are signed as marks are, or any node could stop the cluster by inventing one.
pub(crate) fn sign(catalog: &Catalog, recovery: Recovery) -> Recovery {
    Recovery { id: recovery.id & !SIGNATURE | catalog.sign(as_mark(recovery)).signature & SIGNATURE, ..recovery }
}

pub(crate) fn is_signed(catalog: &Catalog, recovery: Recovery) -> bool {
    catalog.mark().signature != 0 && sign(catalog, recovery) == recovery
}

pub(crate) fn may_be_genuine(catalog: &Catalog, recovery: Recovery) -> bool {
    sign(catalog, recovery) == recovery || catalog.may_be_genuine(as_mark(recovery), None)
}

#[derive(Default)]
pub(crate) struct NearDisk {
    pub link: ConnectionId,
    /// A lender's word on recoveries counts only with the masters' signature, or one tenant could stop the cluster.
    pub is_lent: bool,
    /// It has named a later recovery that no master signed. It is then neither believed nor mounted.
    pub is_false: bool,
    /// The file has said that it is a copy. Its original may be serving other masters.
    pub is_copy: bool,
    /// The latest recovery that it has named.
    pub latest: Recovery,
    /// The latest that it has said is durable.
    pub stored: Recovery,
    /// The last mark that it has shown.
    pub seen: Option<Mark>,
    /// The cluster that it last named while it had no primary.
    pub cluster: Option<ClusterId>,
    heard: Time,
}

#[derive(Default)]
pub(crate) struct NearDisks {
    /// By link too, since a disk and its clone each store a recovery for themselves.
    files: BTreeMap<(NamespaceId, ConnectionId), NearDisk>,
    /// For each recovery that an operator has ordered, the marks that the master which took the order had been shown.
    ordered: BTreeMap<Recovery, Vec<Mark>>,
}

impl NearDisks {
    pub fn heard(&mut self, now: Time, link: ConnectionId, disk: NamespaceId, is_lent: bool) -> &mut NearDisk {
        let near = self.files.entry((disk, link)).or_default();
        (near.link, near.is_lent, near.heard) = (link, is_lent, now);
        near
    }

    pub fn tick(&mut self, now: Time) {
        self.files.retain(|_, near| now - near.heard < BELIEVED_FOR);
    }

    pub fn all(&self) -> impl Iterator<Item = (NamespaceId, &NearDisk)> {
        self.files.iter().map(|(&(disk, _), near)| (disk, near))
    }

    pub fn of_nodes(&self) -> impl Iterator<Item = (NamespaceId, &NearDisk)> {
        self.all().filter(|(_, near)| !near.is_lent && !near.is_false)
    }

    /// Of a node's files with this id, the one that has stored the latest recovery.
    pub fn of_node(&self, disk: NamespaceId) -> Option<&NearDisk> {
        let files = self.files.range((disk, ConnectionId(0))..=(disk, ConnectionId(u64::MAX)));
        files.map(|(_, near)| near).filter(|near| !near.is_lent && !near.is_false).max_by_key(|near| near.stored)
    }

    /// Whether a node's file with this id, which is no copy, has stored this recovery or a later one.
    pub fn has_original(&self, disk: NamespaceId, stored: Recovery) -> bool {
        let mut files = self.files.range((disk, ConnectionId(0))..=(disk, ConnectionId(u64::MAX)));
        files.any(|(_, near)| !near.is_lent && !near.is_false && !near.is_copy && near.stored >= stored)
    }

    /// Whether a file with this id, which may be lent and is no copy, has stored this recovery's number or a higher one.
    pub fn has_stored(&self, disk: NamespaceId, recovery: Recovery) -> bool {
        let mut files = self.files.range((disk, ConnectionId(0))..=(disk, ConnectionId(u64::MAX)));
        files.any(|(_, near)| !near.is_false && !near.is_copy && near.stored.number >= recovery.number)
    }

    /// The panel in which every node's disk within reach sits, as in most small clusters.
    pub fn as_panel(&self) -> Panel {
        Panel::of(self.of_nodes().map(|(disk, _)| disk))
    }

    pub fn latest_recovery(&self) -> Recovery {
        self.of_nodes().map(|(_, near)| near.latest).max().unwrap_or_default()
    }

    pub fn marks(&self) -> Vec<Mark> {
        self.of_nodes().filter_map(|(_, near)| near.seen).collect()
    }

    pub fn note_order(&mut self, recovery: Recovery, marks: Vec<Mark>) {
        self.ordered.insert(recovery, marks);
    }

    /// The marks of the disks that this recovery has reached. The master that wins its election may not have heard them itself.
    pub fn shown_to(&self, recovery: Recovery) -> Vec<Mark> {
        [self.marks(), self.ordered.get(&recovery).cloned().unwrap_or_default()].concat()
    }
}

#[test]
fn marks_that_were_shown_at_an_order_count_for_that_recovery_alone() {
    let (mut disks, recovery) = (NearDisks::default(), Recovery { number: 1, id: 7 });
    let [earlier, present] = [5, 9].map(|position| Mark { epoch: Epoch(1), position, nonce: 0, signature: 0 });
    disks.note_order(recovery, vec![earlier]);
    // Word of an earlier attempt may come late.
    disks.note_order(Recovery { id: 6, ..recovery }, Vec::new());
    disks.heard(Time::default(), ConnectionId(1), 1.into(), false).seen = Some(present);
    assert_eq!(disks.shown_to(recovery), [present, earlier]);
    assert_eq!(disks.shown_to(Recovery { id: 8, ..recovery }), [present]);
}
