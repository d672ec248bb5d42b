//! Histories that have parted. One gives way to another only on an operator's order, and never unnoticed.

use std::time::Duration;

use kvkeep_protocol::{Address, probe};

use super::{Consensus, election::FORCED_TERM_LEAP};
use crate::{Refused, membership::Membership};

/// A leader was still leading if a majority had proved this recently that they heard it. Its own timers leave out its
/// stalls, so by them a leader that was frozen for an hour would pass.
const STILL_LEADING: Duration = Duration::from_secs(2);

impl Consensus {
    /// For a primary whose operator gives up the history that other masters or disks hold. It counts as a forced recovery.
    pub fn accept_loss(&mut self) -> Result<(), Refused> {
        self.ready_for_change()?;
        let highest = self.peers.values().map(|peer| peer.standing.forced).fold(self.members.forced, u32::max);
        self.change_to(Membership { forced: highest.saturating_add(1), ..self.members.clone() });
        Ok(())
    }

    pub fn reaches_a_majority(&self) -> bool {
        self.members.has_quorum(|who| self.is_reachable(who))
    }

    /// Whether that master's history is from before a forced recovery that this one has applied.
    pub(super) fn gives_way(&self, who: &Address) -> bool {
        let applied = self.log().membership_at(self.applied).map_or(0, |(_, membership)| membership.forced);
        self.peers.get(who).is_some_and(|peer| peer.standing.forced < applied)
    }

    /// Call with each message's term and its sender's count, before it can depose this master.
    pub(super) fn notice_a_rival(&mut self, term: u64, forced: u32) {
        let follows = |who: &Address| *who == self.config.me || self.has_heard_us_within(who, STILL_LEADING);
        if self.lead.is_some()
            && term >= self.raft.term + FORCED_TERM_LEAP
            && self.members.has_quorum(|who| follows(who) && self.is_live(who))
        {
            probe::reached("consensus: two histories met");
            tracing::error!("a recovery was forced while this master was leading, so two clusters have been running");
            self.me.led_beside = Some(forced.max(self.me.forced.saturating_add(1)));
        }
    }

    /// Whether a master says that it went on leading beside this history's latest forced recovery.
    pub fn has_met_a_rival(&self) -> bool {
        self.peers.iter().any(|(who, peer)| self.is_reachable(who) && peer.standing.led_beside == Some(self.me.forced))
    }
}
