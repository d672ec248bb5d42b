//! Following a recovery that a master of 0.5.0 has made. This release makes none.
//!
//! Each recovery has a number, and a history that lacks a higher one gives way to the history that has it. Once the cluster's
//! level has shut 0.5.0 out, the number never rises again, and a master that claims a higher one is ignored.

use kvkeep_protocol::{Address, mount::Recovery};

use super::Consensus;
use crate::{LogIndex, disk::recovery::can_store, message::Standing};

impl Consensus {
    pub fn committed_recovery(&self) -> Recovery {
        self.log().recovery_at(self.applied)
    }

    /// Call once the log has a level at which no master can be recovered.
    pub fn refuse_recoveries(&mut self) {
        self.refuses_recoveries = true;
    }

    pub(super) fn is_of_refused_recovery(&self, sender: &Standing) -> bool {
        self.refuses_recoveries && sender.forced > self.me.forced
    }

    /// The latest recovery that this master knows to have committed.
    pub(super) fn prevailing(&self) -> Recovery {
        self.committed_recovery().max(self.memo.superseded_by)
    }

    /// Whether that master's history has been given up.
    pub(super) fn gives_way(&self, who: &Address) -> bool {
        let standing = if *who == self.config.me { Some(&self.me) } else { self.peers.get(who).map(|it| &it.standing) };
        standing.is_some_and(|standing| standing.forced < self.prevailing())
    }

    /// Such a master would never store this one's entries, and a leader that needed it would keep every other from leading.
    /// Only a recovery that has committed gives a snapshot that displaces its history.
    pub(super) fn cannot_follow(&self, who: &Address) -> bool {
        self.peers.get(who).is_some_and(|peer| peer.has_diverged && peer.standing.forced >= self.committed_recovery())
    }

    /// Whether this master's history has been given up. It stands in no election and answers no lookup, even after a
    /// restart, until it has the history that prevails. A recovery that made a new cluster changed the id before the log.
    pub(super) fn is_superseded(&self) -> bool {
        let logged = self.log().membership_at(LogIndex::MAX).map(|(_, it)| it.cluster);
        logged.zip(self.cluster).is_some_and(|(logged, ours)| logged != ours)
            || self.memo.superseded_by > self.me.forced
    }

    /// Another master, or a disk, has named this recovery.
    pub fn stand_down_for(&mut self, recovery: Recovery) {
        let is_news = recovery > self.memo.superseded_by.max(self.me.forced);
        if is_news && !self.refuses_recoveries && self.cluster.is_some() && can_store(recovery) {
            tracing::warn!("the cluster was recovered without this master, which must catch up, or be added again");
            self.memo.superseded_by = recovery;
            self.step_down();
            self.election.leader = None;
        }
    }
}
