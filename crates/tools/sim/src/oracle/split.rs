//! Judges what may follow a recovery that did not reach every master or disk.
//!
//! The absent masters go on until they hear of it, with a log of their own and perhaps under the same epochs. A disk that
//! has seen more of the lost history than the recovery knew raises the alarm again.

use std::collections::{BTreeMap, BTreeSet};

use kvkeep_master::Master;
use kvkeep_protocol::{
    ConnectionId, Epoch, ExtentGeneration, NamespaceId,
    data::Grant,
    mount::{Mark, NodeMessage, Recovery},
    probe,
};
use twox_hash::XxHash3_64;

use super::{Moment, Oracle, Promise, fork::Point};

/// Tells a disk's file from its copies.
pub type FileId = Moment;
/// The nonce of a promotion, which tells two histories' epochs apart.
type Nonce = u64;

#[derive(Default)]
pub(super) struct Split {
    /// An operator has recovered a master while others ran.
    has_happened: bool,
    /// What the absent masters have applied since.
    other_log: BTreeMap<u64, u64>,
    /// When each call began that was under way while one of them answered its client.
    crossing_calls: BTreeSet<Moment>,
    /// A disk that the recovery did not reach has shown history which it does not forgive.
    has_late_disk: bool,
    last_grants: BTreeMap<(NamespaceId, Epoch), BTreeMap<(Nonce, FileId), ExtentGeneration>>,
    /// The last mark that each file has vouched for since the split, while it held no recovery.
    witnessed: BTreeMap<(NamespaceId, FileId), Point>,
    /// The mark that each file held when it stored a recovery.
    recovered_at: BTreeMap<(NamespaceId, FileId), Option<Point>>,
    mounting: BTreeMap<(NamespaceId, ConnectionId), FileId>,
    /// The file that each promotion last fenced.
    fenced: BTreeMap<(NamespaceId, Nonce), FileId>,
}

impl Split {
    pub fn forget_grants(&mut self) {
        self.last_grants.clear();
    }
}

impl Oracle {
    pub fn split(&mut self) {
        self.fork();
        self.split.has_happened = true;
    }

    pub fn has_split(&self) -> bool {
        self.split.has_happened
    }

    /// A file that holds this recovery sends this message.
    pub fn file_says(
        &mut self,
        (disk, file): (NamespaceId, FileId),
        stored: Recovery,
        on: ConnectionId,
        message: &NodeMessage,
    ) {
        let point = |mark: Mark| (mark.epoch, mark.position);
        match *message {
            NodeMessage::Mount(_) => _ = self.split.mounting.insert((disk, on), file),
            _ if !self.split.has_happened => {}
            NodeMessage::Witnessed(mark) if stored.number == 0 => {
                _ = self.split.witnessed.insert((disk, file), point(mark))
            }
            NodeMessage::Recovered { seen, .. } if stored.number > 0 => {
                self.split.recovered_at.entry((disk, file)).or_insert(seen.map(point));
            }
            _ => {}
        }
    }

    /// Whether one file of this disk vouched for this point to the absent masters, and the recovery heard an older one.
    pub(super) fn has_served_both_sides(&self, disk: NamespaceId, point: Point) -> bool {
        let Split { witnessed, recovered_at, .. } = &self.split;
        witnessed.iter().filter(|&(&(same, _), &mark)| same == disk && mark >= point).any(|(&(_, file), _)| {
            recovered_at.iter().any(|(&(same, other), &seen)| same == disk && other != file && seen < Some(point))
        })
    }

    pub fn fencing(&mut self, disk: NamespaceId, on: ConnectionId, by: Nonce) {
        // A neighbour's disk is not known here.
        let file = self.split.mounting.get(&(disk, on)).copied().unwrap_or_default();
        self.split.fenced.insert((disk, by), file);
    }

    /// Whether the present primary has accepted a mount of the disk, and so has seen its mark.
    pub(super) fn has_been_fenced(&self, disk: NamespaceId) -> bool {
        self.split.fenced.contains_key(&(disk, self.catalog.mark().nonce))
    }

    /// Grants on a namespace must rise, across remounts too. Only the two sides of a split may share an epoch, and then
    /// never on one file.
    pub(super) fn check_generation(&mut self, grant: &Grant, by: Nonce) {
        let Split { has_happened, last_grants, fenced, .. } = &mut self.split;
        let file = fenced[&(grant.namespace, by)];
        let earlier = last_grants.entry((grant.namespace, grant.generation.epoch())).or_default();
        let is_apart = |&(nonce, other): &(Nonce, FileId)| *has_happened && nonce != by && other != file;
        if earlier.keys().any(is_apart) {
            probe::reached("oracle: the sides of a split shared an epoch, on a disk and its copy");
        }
        let last = earlier.iter().filter(|(whose, _)| !is_apart(whose)).map(|(_, &last)| last).max();
        earlier.insert((by, file), grant.generation);
        self.require(last < Some(grant.generation), Promise::Fenced, || format!("{grant:?} came after {last:?}"));
    }

    /// Whether this master has yet to hear of the recovery whose log is being followed.
    pub fn is_beyond_split(&self, master: &Master) -> bool {
        let consensus = master.consensus();
        let known = consensus.committed_recovery().max(consensus.superseded_by());
        self.split.has_happened && known < self.followed_recovery()
    }

    /// A master [beyond the split](Self::is_beyond_split) has applied this entry. Those masters must agree among themselves.
    pub fn applied_beyond_split(&mut self, index: u64, entry: &[u8]) {
        let digest = XxHash3_64::oneshot(entry);
        self.ever_applied.insert((index, digest));
        if self.follows(index) {
            probe::reached("oracle: the absent masters went on beside a recovered log");
            let is_agreed = *self.split.other_log.entry(index).or_insert(digest) == digest;
            self.require(is_agreed, Promise::OneHistory, || format!("two entries at index {index}, beyond the split"));
        }
    }

    /// These calls are judged as during a fork: they may miss, and no value that was removed before it may return.
    pub fn crossed_split(&mut self, calls: impl Iterator<Item = Moment>) {
        self.split.crossing_calls.extend(calls);
    }

    pub fn has_crossed_split(&self, began: Moment) -> bool {
        self.split.crossing_calls.contains(&began)
    }

    /// A node's disk that holds this recovery shows this mark in a mount.
    pub fn note_late_disk(&mut self, stored: Recovery, shown: Mark) {
        self.split.has_late_disk |= stored < self.followed_recovery() && self.catalog.has_lost(shown, None);
    }

    /// Every get then misses, and the next `recover` empties the cache.
    pub fn is_alarmed_by_late_disk(&self) -> bool {
        self.split.has_late_disk && self.catalog.doubts().lost.contains_key(&None)
    }
}
