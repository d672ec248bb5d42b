//! Serving beside masters of 0.5.0, which can still be recovered. This release makes no recovery.
//!
//! Such a recovery first stores a higher number on most witnesses, and **a master that finds a higher number on a disk stands
//! down.** With the [lease on the witnesses](crate::primary) and the [deputies](crate::recovery::deputies), that keeps two histories from
//! serving at once. All three end at [`Level::ONE_HISTORY`], which no master of 0.5.0 can join.

use std::collections::{BTreeMap, BTreeSet};

use kvkeep_catalog::{Catalog, TermCommand};
use kvkeep_protocol::{
    ConnectionId, Epoch, Level, NamespaceId, TenantId, Time,
    mount::{Mark, NodeMessage, NodeOrder, Recovery},
    probe,
};

use crate::{Master, role::Role};

/// Even where no signature can be checked, a disk must not use up the numbers.
const MAX_RECOVERIES_AHEAD: u32 = 1 << 16;
/// The low bits of a recovery's id are a signature, and the rest are random.
const SIGNATURE: u64 = (1 << 40) - 1;

pub(crate) fn may_be_recovered(catalog: &Catalog) -> bool {
    catalog.level() < Level::ONE_HISTORY
}

/// Recoveries are signed as marks are, or any disk could stop the cluster by inventing one. A lender's word counts only with
/// the signature.
fn may_be_genuine(catalog: &Catalog, recovery: Recovery, lender: Option<TenantId>) -> bool {
    let mark =
        Mark { epoch: Epoch(recovery.number), position: u64::MAX, nonce: recovery.id & !SIGNATURE, signature: 0 };
    let is_signed = catalog.mark().signature != 0 && (catalog.sign(mark).signature ^ recovery.id) & SIGNATURE == 0;
    is_signed || lender.is_none() && catalog.may_be_genuine(mark, None)
}

/// What each disk has said of recoveries, by its connection.
#[derive(Default)]
pub(crate) struct Recoveries {
    /// The number of the latest that it has stored durably.
    stored: BTreeMap<(ConnectionId, NamespaceId), u32>,
    /// It has named one that no master signed. It gets no second try, and a node's disk is not mounted.
    disbelieved: BTreeSet<(ConnectionId, NamespaceId)>,
}

impl Recoveries {
    pub fn closed(&mut self, connection: ConnectionId) {
        self.stored.retain(|&(link, _), _| link != connection);
        self.disbelieved.retain(|&(link, _)| link != connection);
    }
}

impl Master {
    /// What each promotion logs first. It empties the cache if a recovery was interrupted before it said what it keeps.
    pub(crate) fn count_of_recoveries(&self) -> TermCommand {
        let (times, at_start) = (self.consensus.last_recovery().number, self.recoveries_at_start);
        if times == self.catalog().times_forced().unwrap_or(at_start) {
            return TermCommand::Forced { times, at_start, without_loss: false };
        }
        TermCommand::ForcedApart { times, at_start, shown: Vec::new() }
    }

    /// Call with every message from a disk. Returns whether the primary is to see it.
    pub(crate) fn check_recoveries(
        &mut self,
        now: Time,
        link: ConnectionId,
        lender: Option<TenantId>,
        disk: NamespaceId,
        message: &NodeMessage,
    ) -> bool {
        let is_primary = matches!(self.role, Role::Primary(_));
        let is_concerned =
            matches!(message, NodeMessage::Recovered { .. } | NodeMessage::Mount(_) | NodeMessage::Fenced { .. });
        if !is_concerned || !may_be_recovered(&self.catalog()) {
            return true;
        }
        let (logged, is_disbelieved) =
            (self.consensus.committed_recovery(), self.recoveries.disbelieved.contains(&(link, disk)));
        match *message {
            _ if lender.is_some() && self.catalog().kept_disk(disk).is_none_or(|it| it.owner != lender) => {}
            NodeMessage::Recovered { latest, is_durable, .. } if !is_disbelieved => {
                let ahead = latest.number.saturating_sub(self.consensus.last_recovery().number);
                if ahead == 0 {
                    self.recoveries.stored.extend(is_durable.then_some(((link, disk), latest.number)));
                    return true;
                }
                self.deputies.dismiss(disk);
                if ahead <= MAX_RECOVERIES_AHEAD && may_be_genuine(&self.catalog(), latest, lender) {
                    probe::reached("master: found a later recovery on a disk");
                    self.consensus.stand_down_for(latest);
                } else {
                    self.recoveries.disbelieved.insert((link, disk));
                }
            }
            _ if !is_primary || lender.is_some() => {}
            NodeMessage::Mount(ref mount) => {
                // Once heard in the roll call, it could still witness for the absent masters. Its heartbeat draws a `Remount`.
                let must_store = self.recoveries.stored.get(&(link, disk)).copied().unwrap_or(0) < logged.number
                    && mount.cluster.is_some()
                    && !self.catalog().doubts().calls.is_empty();
                if is_disbelieved || must_store {
                    self.as_primary(now, |primary, _| primary.mount_put_off(disk));
                    if !is_disbelieved {
                        self.out.order(link, disk, NodeOrder::Recover(logged));
                    }
                    // A lost mark counts even if the disk can store nothing, and its mount is refused anyway.
                    return !is_disbelieved && mount.seen.is_some_and(|mark| self.catalog().has_lost(mark, None));
                }
            }
            // Any disk may come to be a witness, or be the first to meet a master that returns.
            NodeMessage::Fenced { .. } if logged.number > 0 => self.out.order(link, disk, NodeOrder::Recover(logged)),
            _ => {}
        }
        true
    }
}
