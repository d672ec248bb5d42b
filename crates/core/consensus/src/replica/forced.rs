//! Histories that have parted. One gives way to another only on an operator's order, and never unnoticed.

use std::{ops::Range, time::Duration};

use kvkeep_protocol::{Address, Time, probe};
use rand::Rng;

use super::{Consensus, election::FORCED_TERM_LEAP};
use crate::{
    LogIndex, PeerMessage, Refused,
    lineage::{Ago, Earlier, Lineage, Recoveries},
    membership::Membership,
    message::Standing,
};

/// A leader was still leading if a majority had proved this recently that they heard it. Its own timers leave out its
/// stalls, so by them a leader that was frozen for an hour would pass.
const STILL_LEADING: Duration = Duration::from_secs(2);

impl Consensus {
    /// For a primary whose operator gives up the history that other masters or disks hold. It counts as a forced recovery.
    pub fn accept_loss(&mut self) -> Result<(), Refused> {
        self.ready_for_change()?;
        let highest = self.peers.values().map(|peer| peer.standing.forced).fold(self.me.forced, Lineage::max);
        let forced = Recoveries::emptied_by(self.lineage_after(highest));
        self.change_to(Membership { forced, ..self.members.clone() });
        Ok(())
    }

    /// For a new forced recovery. It also outranks the history that has superseded this one.
    pub(super) fn lineage_after(&mut self, last: Lineage) -> Lineage {
        last.max(self.memo.superseded_by).next(self.unix_ms(), self.rng.random())
    }

    /// Call whenever the log's last membership may have changed.
    pub(super) fn note_lineage(&mut self) {
        let forced = self.log().lineage_at(LogIndex::MAX);
        if forced > self.me.forced {
            // One that joins later may come to be the only master that can tell when it was.
            let tellers = self.peers.values().filter(|peer| peer.standing.forced == forced);
            let ago = tellers.map(|peer| peer.standing.forced_ago.ms(self.agrees_with(peer.wall_clock.stamp))).max();
            self.memo.forced_at = Some(self.unix_ms().saturating_sub(ago.unwrap_or(0)));
            self.forced_at = Some(self.clock);
            self.me.ran_beside.take_if(|theirs| *theirs <= forced.count);
        }
        self.me.forced = forced;
    }

    pub fn reaches_a_majority(&self) -> bool {
        self.members.has_quorum(|who| self.is_reachable(who))
    }

    pub fn reaches_every_member(&self) -> bool {
        self.members.members().into_iter().all(|who| self.is_reachable(who))
    }

    /// The latest forced recovery that this master knows to have committed.
    pub(super) fn prevailing(&self) -> Lineage {
        self.log().lineage_at(self.applied).max(self.memo.superseded_by)
    }

    /// Whether that master's history has been given up.
    pub(super) fn gives_way(&self, who: &Address) -> bool {
        let standing = if *who == self.config.me { Some(&self.me) } else { self.peers.get(who).map(|it| &it.standing) };
        standing.is_some_and(|standing| standing.forced < self.prevailing())
    }

    /// Such a master would never store this one's entries. A leader that needed it would keep every other from leading,
    /// and an operator from going on.
    pub(super) fn cannot_follow(&self, who: &Address) -> bool {
        self.peers.get(who).is_some_and(|peer| peer.has_diverged) && !self.gives_way(who)
    }

    /// Whether this master's history has been given up. It stands in no election and answers no lookup, even after a
    /// restart, until it has the history that prevails or an operator forces an election.
    pub(super) fn is_superseded(&self) -> bool {
        self.memo.superseded_by > self.me.forced && self.election.survivors().is_none()
    }

    pub(super) fn notice_being_superseded(&mut self, from: &Address, prevailing: Lineage) {
        if prevailing <= self.memo.superseded_by.max(self.me.forced) || self.cluster.is_none() {
            return;
        }
        tracing::warn!(peer = %from, "the cluster was recovered without this master, which must catch up, or be added again");
        self.memo.superseded_by = prevailing;
        self.step_down();
        self.election.leader = None;
    }

    /// Call whenever this leader can confirm something to a client. Masters that return together may elect one of themselves
    /// just before they hear of a forced leader, and that is no second cluster.
    pub fn began_to_serve(&mut self) {
        if let Some(lead) = self.lead.as_mut().filter(|lead| self.clock >= lead.hears_old_news_until) {
            lead.has_served = true;
        }
    }

    /// Call with when a disk was asked for something that it has now done for a client. Unlike a heartbeat, which may have
    /// waited in a socket, that shows service at once after a stall. A recent request counts even across a short stall, or a
    /// leader that stalls during every round trip would never be seen to serve.
    pub fn served_since(&mut self, asked: Time) {
        let is_recent = asked + STILL_LEADING >= self.last_now;
        if let Some(lead) = self.lead.as_mut().filter(|lead| is_recent || asked >= lead.stalled_until) {
            lead.has_served = true;
            self.me.leads_a_majority = self.leads_a_majority();
        }
    }

    /// The latest run of entries that this leader wrote while it served, and told its followers so. Once one has committed,
    /// their files show that service however they stop.
    pub fn traced_entries(&self) -> Range<LogIndex> {
        self.lead.as_ref().map(|lead| lead.traced.clone()).unwrap_or_default()
    }

    /// Call before each write to the log, with the entries that it holds.
    pub(super) fn trace_service(&mut self, entries: Range<LogIndex>) {
        if !self.is_in_a_serving_majority() || self.log().lineage_at(self.committed()) != self.me.forced {
            return;
        }
        self.memo.served = Some((self.unix_ms(), self.me.forced));
        if let Some(lead) = self.lead.as_mut().filter(|_| self.me.leads_a_majority && !entries.is_empty()) {
            lead.traced = if lead.traced.end == entries.start { lead.traced.start..entries.end } else { entries };
        }
    }

    /// Call whenever it can't. What it has confirmed until now is judged by when that was.
    pub fn ceased_to_serve(&mut self) {
        if let Some(lead) = &mut self.lead {
            lead.has_served = false;
        }
    }

    /// A recovery may have been forced during a stall. What waited in the sockets meanwhile says nothing of the time since.
    pub(super) fn notice_a_stall(&mut self, now: Time) {
        let length = now - self.last_now;
        if let Some(lead) = self.lead.as_mut().filter(|_| length > self.config.timings.election) {
            (lead.has_served, lead.hears_old_news_until) = (false, self.clock + STILL_LEADING);
            lead.stalled_until = now;
            self.me.leads_a_majority = false;
        }
    }

    pub(super) fn leads_a_majority(&self) -> bool {
        let follows = |who: &Address| *who == self.config.me || self.has_heard_us_within(who, STILL_LEADING);
        self.lead.as_ref().is_some_and(|lead| lead.has_served)
            && self.members.has_quorum(|who| follows(who) && self.is_live(who))
    }

    fn follows_a_majoritys_leader(&self) -> bool {
        let leader = self.election.leader.as_ref().and_then(|(leader, _)| self.peers.get_key_value(leader));
        // Its leader may be the very master that has since been forced.
        leader.is_some_and(|(who, peer)| {
            peer.standing.forced == self.me.forced
                && peer.standing.leads_a_majority
                && self.has_heard_us_within(who, STILL_LEADING)
        })
    }

    pub(super) fn is_in_a_serving_majority(&self) -> bool {
        self.leads_a_majority() || self.follows_a_majoritys_leader()
    }

    /// Unknown if the clock has since been set back past that time.
    fn ago(&self, unix_ms: i64) -> Option<i64> {
        Some(self.unix_ms().saturating_sub(unix_ms)).filter(|&ago| ago >= 0)
    }

    pub(super) fn forced_ago(&self) -> Ago {
        let awake = self.forced_at.map_or(0, |at| (self.clock - at).as_millis() as i64);
        Ago { awake, by_wall_clock: self.memo.forced_at.and_then(|at| self.ago(at)) }
    }

    pub(super) fn earlier_recoveries(&self) -> Earlier {
        self.log().membership().map(|(_, membership)| membership.forced.earlier.clone()).unwrap_or_default()
    }

    /// Whether it served after a recovery that it lacks, and since which the sender may have kept objects. Each side goes by
    /// its own clock. One that had jumped ahead would put every recovery before all service.
    fn served_after_recovery_of(&self, message: &PeerMessage) -> bool {
        let Standing { forced, forced_ago, .. } = message.sender;
        let Some((served_at, served)) = self.memo.served else { return false };
        let earlier = message.earlier.iter().map(|(lineage, before)| (lineage, before.plus(forced_ago)));
        let mut lacked = earlier.chain([(forced, forced_ago)]).filter(|&(it, _)| it > served.max(self.me.forced));
        let clocks_agree = self.agrees_with(message.stamp);
        self.ago(served_at).is_some_and(|served_ago| lacked.any(|(_, ago)| served_ago < ago.ms(clocks_agree)))
    }

    /// Whether this master has served in a history that gives way to one which may hold objects from another recovery of the
    /// same count. Those two were made without knowing of each other, so the other may have kept what this one replaced,
    /// whichever came first.
    fn served_a_twin_of(&self, message: &PeerMessage) -> bool {
        let Standing { forced, prevailing, .. } = message.sender;
        let Some((_, served)) = self.memo.served else { return false };
        let is_twin = |lineage: Lineage| lineage.count == served.count && lineage != served;
        let has_earlier_twin =
            message.earlier.iter().any(|(it, _)| is_twin(it)) || message.earlier.may_lack_the_one_after(served);
        prevailing > served.max(self.me.forced) && (is_twin(prevailing) || prevailing == forced && has_earlier_twin)
    }

    /// Call with each message, before it can depose this master's leader.
    pub(super) fn notice_a_rival(&mut self, from: &Address, message: &PeerMessage) {
        let &PeerMessage { term, sender, .. } = message;
        // Either side may have leapt a little further at random.
        let has_leapt = |ours: u64| term >= ours + FORCED_TERM_LEAP / 2;
        // A master that missed this side's recovery leaps from before it, so its term tells nothing. It has no vote here.
        let is_outsider = self.me.forced.count > 0 && !self.members.is_voter(from);
        // A cut-off primary may hold a recovery that never committed.
        let is_later_outsider = is_outsider && sender.forced.min(sender.prevailing) > self.me.forced;
        let was_forced_since = |ours| has_leapt(ours) || is_later_outsider && term != ours;
        let runs_beside = was_forced_since(self.raft.term) && self.is_in_a_serving_majority();
        let ran_beside = was_forced_since(self.log().last().term) && self.served_after_recovery_of(message);
        if runs_beside || ran_beside {
            // A sender whose election is still under way has yet to count it.
            self.tell_of_a_rival(if sender.forced > self.me.forced {
                sender.forced.count
            } else {
                self.me.forced.count + 1
            });
        }
        if self.served_a_twin_of(message) {
            self.tell_of_a_rival(sender.prevailing.count);
        }
        // The sender says so only until it has given way.
        self.rivalled = self.rivalled.max(sender.ran_beside);
    }

    fn tell_of_a_rival(&mut self, forced: u32) {
        if self.me.ran_beside < Some(forced) {
            self.me.ran_beside = Some(forced);
            probe::reached("consensus: two histories met");
            tracing::error!("a recovery was forced while this master had a primary, so two clusters have been running");
        }
    }

    /// Whether a master has said that it went on beside this history, and the cache has not been emptied since.
    pub fn has_met_a_rival(&self) -> bool {
        self.rivalled.is_some_and(|count| {
            count == self.me.forced.count || self.earlier_recoveries().iter().any(|(it, _)| it.count == count)
        })
    }
}
