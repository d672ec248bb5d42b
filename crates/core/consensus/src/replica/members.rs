//! Changes of membership: one at a time, and by joint consensus whenever the voters change.

use std::collections::BTreeSet;

use kvkeep_protocol::{Address, probe};

use super::Consensus;
use crate::{MAX_MASTERS, Refused, entry::Payload, membership::Membership};

impl Consensus {
    /// Begins to add a master. It becomes a voter by itself once it has caught up.
    pub fn add_master(&mut self, who: &Address) -> Result<(), Refused> {
        self.ready_for_change()?;
        if self.members.is_member(who) {
            return Ok(());
        }
        let mut next = self.members.clone();
        next.learners.insert(who.clone());
        if !next.is_valid() {
            return Err(Refused::Invalid(format!("a cluster has at most {MAX_MASTERS} masters")));
        }
        self.change_to(next);
        Ok(())
    }

    /// Begins to remove a master. A primary that removes itself hands over afterwards.
    pub fn remove_master(&mut self, who: &Address) -> Result<(), Refused> {
        self.ready_for_change()?;
        let invalid = |why: &str| Err(Refused::Invalid(format!("can't remove {who}: {why}")));
        if !self.members.is_member(who) {
            return invalid("it is not a master of this cluster");
        }
        let mut voters = self.members.voters.clone();
        let mut next = if voters.remove(who) { self.members.towards(voters) } else { self.members.clone() };
        next.learners.remove(who);
        if next.voters.is_empty() || (next.is_joint() && next.voters.len() == 1 && !next.learners.is_empty()) {
            return invalid("too few voters would be left");
        }
        if !next.has_quorum(|who| self.keeps_up(who)) {
            return invalid("too few of the other masters are reachable and have caught up");
        }
        if self.outgrows_unwitnessed(&next) {
            return Err(Refused::Busy("most of the witnesses have yet to store the last change of masters"));
        }
        self.change_to(next);
        Ok(())
    }

    fn is_membership_committed(&self) -> bool {
        self.membership_index() <= self.committed()
    }

    fn ready_for_change(&mut self) -> Result<(), Refused> {
        let handing_over = self.as_primary()?.hand_over.is_some();
        if handing_over || self.members.is_joint() || !self.is_membership_committed() {
            return Err(Refused::Busy("another change of masters is under way"));
        }
        Ok(())
    }

    fn change_to(&mut self, next: Membership) {
        tracing::info!(voters = ?next.voters, outgoing = ?next.outgoing, learners = ?next.learners, "changing masters");
        self.append(Payload::Membership(Box::new(next)));
    }

    pub(super) fn leave_joint_if_due(&mut self) {
        if self.members.is_joint() && self.is_membership_committed() && self.as_primary().is_ok() {
            self.change_to(Membership { outgoing: BTreeSet::new(), ..self.members.clone() });
        }
    }

    pub(super) fn demote_or_promote(&mut self) {
        if self.ready_for_change().is_err() {
            return;
        }
        let mut voters = self.members.voters.clone();
        let recent_commit = self.lead.as_ref().map_or(0, |lead| lead.recent_commit);
        // Under load no follower is ever quite level, so a learner is judged by its distance.
        let caught_up = |who: &&Address| {
            let matched = self.matched(who);
            matched >= recent_commit
                || (matched > self.log().base().index && self.log().weight_after(matched) < 16 << 20)
        };
        let returned = self.members.learners.iter().filter(|who| self.is_live(who)).filter(caught_up);
        for who in returned {
            let mut more = voters.clone();
            more.insert(who.clone());
            if !self.outgrows_unwitnessed(&self.members.towards(more.clone())) {
                voters = more;
            }
        }
        for who in self.members.voters.iter().filter(|who| self.stays_dead(who)) {
            // A sole voter's old disk would have no witness against it.
            if voters.len() > 2 {
                voters.remove(who);
            }
        }
        if voters == self.members.voters {
            return;
        }
        let next = self.members.towards(voters);
        // A standby takes seconds to find that it lags. A demotion that waited for it could not be taken back.
        let is_level =
            |who: &Address| next.voters.len() >= next.outgoing.len() || self.matched(who) >= self.committed();
        if next.has_quorum(|who| self.keeps_up(who) && is_level(who)) && !self.outgrows_unwitnessed(&next) {
            probe::reached(if next.voters.len() < next.outgoing.len() {
                "consensus: demoted"
            } else {
                "consensus: promoted"
            });
            self.change_to(next);
        }
    }

    fn stays_dead(&self, who: &Address) -> bool {
        let timings = &self.config.timings;
        let hung_up = self.peers.get(who).is_some_and(|peer| peer.hung_up);
        // A master that is well can go that much longer between two replies.
        let patience = if hung_up { timings.demote_closed } else { timings.demote_silent + timings.election };
        let Some(follower) = self.follower(who) else { return false };
        let stuck_for = follower.stuck_since.map(|since| self.clock - since + timings.stuck);
        self.clock - follower.heard >= patience || stuck_for >= Some(timings.demote_silent)
    }
}
