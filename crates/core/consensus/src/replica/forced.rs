//! Recoveries. Each has a number, and a history that lacks a higher one gives way to the history that has it.
//!
//! The caller must have kept the absent masters from going on, as `kvkeep-master` does through the witnesses. If it can't,
//! it orders a new cluster, whose history never meets theirs. No clock has a say in either.
//!
//! No number is used twice, so an attempt that comes to nothing leaves a gap. A log may skip numbers and keep its state,
//! since the witnesses show whatever was done under them. They can't if the state was emptied, which seats new witnesses
//! without the old ones. So a recovery that may empty it takes a multiple of [`EMPTYING`], and a log that skips one keeps nothing.

use std::{collections::BTreeSet, ops::RangeInclusive, time::Duration};

use kvkeep_protocol::{Address, ClusterId, mount::Recovery};
use rand::Rng;

use super::Consensus;
use crate::{
    Bytes, Keeps, LogIndex, MAX_MASTERS, Order, Refused,
    disk::recovery::{HAS_ID, can_store},
    entry::DiskState,
    membership::Membership,
    message::Body,
};

const EMPTYING: u32 = 64;

/// Whether a recovery between these two may have emptied the state.
fn skips_an_emptying(logged: Recovery, next: u32) -> bool {
    (logged.number + 1).next_multiple_of(EMPTYING) < next
}

impl Consensus {
    /// One that outranks this, and every other that the masters within reach have heard of.
    pub fn next_recovery(&mut self, above: Recovery, may_empty: bool) -> Recovery {
        let last = above.max(self.memo.superseded_by).max(self.latest_recovery_in_reach());
        let step = if may_empty || self.has_missed_an_emptying(last) { EMPTYING } else { 1 };
        let number = (last.number.min(HAS_ID) + 1).next_multiple_of(step);
        Recovery { number: number.min(HAS_ID - 1), id: self.rng.random() }
    }

    /// Whether this recovery was drawn as one that may empty the state.
    pub fn may_empty(recovery: Recovery) -> bool {
        recovery.number.is_multiple_of(EMPTYING)
    }

    /// Whether the logs within reach lack a recovery, up to this one, that may have emptied the state.
    pub fn has_missed_an_emptying(&self, through: Recovery) -> bool {
        skips_an_emptying(self.latest_recovery_in_reach(), through.number.saturating_add(1))
    }

    /// This recovery's number, and those before it that this master's log skips.
    pub fn numbers_through(&self, recovery: Recovery) -> RangeInclusive<u32> {
        (self.me.forced.number + 1).min(recovery.number)..=recovery.number
    }

    /// The latest in the log of any master within reach.
    pub fn latest_recovery_in_reach(&self) -> Recovery {
        let near = self.peers.iter().filter(|(who, _)| self.is_reachable(who));
        near.map(|(_, peer)| peer.standing.forced).fold(self.me.forced, Recovery::max)
    }

    /// The latest that this master has stood down for.
    pub fn superseded_by(&self) -> Recovery {
        self.memo.superseded_by
    }

    /// One that this master has stood down for, that no log within reach holds, and that can't have emptied the state. Only
    /// the first of the members within reach is told, and only if their own folders hold every commit.
    pub fn abandoned_recovery(&self) -> Option<Recovery> {
        let (recovery, me) = (self.memo.superseded_by, &self.config.me);
        let near = || self.members.members().into_iter().filter_map(|who| Some((who, self.standing(who)?)));
        let is_abandoned = recovery.number > self.latest_recovery_in_reach().number
            && !self.has_missed_an_emptying(recovery)
            && !self.has_left_its_cluster()
            && near().next().is_some_and(|(first, _)| first == me)
            && near().all(|(_, it)| !it.is_copied && !it.loading)
            && self.reaches_every_commit();
        is_abandoned.then_some(recovery)
    }

    pub fn committed_recovery(&self) -> Recovery {
        self.log().recovery_at(self.applied)
    }

    /// Goes on with the masters that are reachable now. What only the others hold is lost, and is dropped from them
    /// when they return. If the state does not outlast that, the winner proposes `on_loss` with its election.
    pub fn force_recovery(&mut self, order: Order, on_loss: Option<Bytes>) -> Result<(), Refused> {
        self.check_that_none_serves()?;
        self.change_cluster_for(order);
        if self.lead.is_some() || self.election.leader.is_some() {
            return Err(Refused::Invalid("there is a primary, so no master is being waited for".into()));
        }
        // A listed master that this log lacks may have joined since. One that was removed claims no later vote.
        // Restored or moved masters can show no such vote. One with a member's folder has moved, listed or not.
        let has_joined = |who: &Address| self.keeps_to_its_list() || self.peers[who].voter_since > self.log().last();
        let known = |who: &&Address| {
            self.members.is_member(who)
                || self.member_of(self.peers[*who].standing.owner).is_some()
                || self.config.masters.contains(who) && has_joined(who)
        };
        let others = self.peers.keys().filter(known).filter(|who| self.is_reachable(who));
        let near = BTreeSet::from_iter([&self.config.me].into_iter().chain(others).take(MAX_MASTERS).cloned());
        // History that was given up can be replaced only after a commit, so that commit must not need its holder.
        let (given_up, current): (BTreeSet<_>, _) = near.iter().cloned().partition(|who| self.gives_way(who));
        let survivors = if current.is_empty() { given_up } else { current };
        if survivors.contains(&self.config.me) {
            self.begin_force(survivors.clone(), order, on_loss.clone(), true);
        }
        self.pass_on_force(&near, &survivors, order, on_loss);
        Ok(())
    }

    /// A cluster that is serving is never overruled. Only its primary can tell whether it has lost history.
    pub fn check_that_none_serves(&self) -> Result<(), Refused> {
        let me = &self.config.me;
        let near = self.peers.iter().filter(|(who, _)| self.lead.is_none() && self.is_reachable(who));
        let mut named = self.primary().into_iter().chain(near.filter_map(|(_, peer)| peer.primary.as_ref()));
        match named.find(|primary| *primary != me) {
            Some(primary) => {
                Err(Refused::Invalid(format!("there is a primary, {primary}, so no master is being waited for")))
            }
            None => Ok(()),
        }
    }

    /// A master within reach that has yet to load its state, and so can't say what a recovery would lose.
    pub fn loading_master(&self) -> Option<&Address> {
        let mut others = self.peers.keys().filter(|who| self.standing(who).is_some_and(|it| it.loading));
        self.is_loading().then_some(&self.config.me).or_else(|| others.next())
    }

    pub(super) fn pass_on_force(
        &mut self,
        to: &BTreeSet<Address>,
        survivors: &BTreeSet<Address>,
        order: Order,
        on_loss: Option<Bytes>,
    ) {
        for who in to {
            if *who != self.config.me {
                self.send(who, Body::Force { survivors: survivors.clone(), order, on_loss: on_loss.clone() });
            }
        }
    }

    /// The id changes before the log does. Until then this master [is superseded](Self::is_superseded).
    pub(super) fn change_cluster_for(&mut self, order: Order) {
        if let Keeps::Nothing { from, to } = order.keeps {
            self.change_cluster(from, to);
        }
    }

    pub(super) fn change_cluster(&mut self, from: ClusterId, to: ClusterId) {
        if self.cluster == Some(from) {
            tracing::warn!(%from, %to, "an operator has given up this cluster, so this master starts a new, empty one");
            self.cluster = Some(to);
            self.step_down();
            self.election.leader = None;
        }
    }

    /// For a primary whose operator gives up the history that other masters or disks hold.
    pub fn accept_loss(&mut self, recovery: Recovery) -> Result<(), Refused> {
        self.ready_for_change()?;
        self.change_to(Membership { forced: recovery.max(self.me.forced), ..self.members.clone() });
        Ok(())
    }

    /// Whether an operator's order is being carried out.
    pub fn has_order(&self) -> bool {
        self.election.survivors().is_some()
    }

    /// Whether it has an order, or has won an election of any kind and is not yet the primary.
    pub fn is_forcing(&self) -> bool {
        self.has_order() || self.lead.as_ref().is_some_and(|lead| !lead.announced)
    }

    pub fn reaches_a_majority(&self) -> bool {
        self.members.has_quorum(|who| self.is_reachable(who))
    }

    /// A log that is empty, damaged or copied may lack some members, so the listed masters then count too.
    pub fn reaches_every_member(&self) -> bool {
        let members = self.members.members();
        let listed = self.config.masters.iter().filter(|_| self.may_have_forgotten());
        !members.is_empty()
            && self.lead.as_ref().is_none_or(|lead| !lead.has_dropped_masters)
            && members.into_iter().chain(listed).all(|who| self.is_reachable(who))
    }

    /// Whether a master that is out of reach would still be a member after a recovery.
    pub fn would_keep_an_absent_member(&self) -> bool {
        self.members.members().into_iter().any(|who| self.may_dial(who) && !self.is_reachable(who))
    }

    /// Whether this master's folder is known to have lost some of what it had stored, or is a copy.
    pub fn may_have_forgotten(&self) -> bool {
        self.me.is_copied || self.me.disk != DiskState::Intact
    }

    /// How long this process has been running, less its stalls and any jumps of its clock.
    pub fn time_awake(&self) -> Duration {
        self.clock
    }

    /// The latest forced recovery that this master knows to have committed.
    pub(super) fn prevailing(&self) -> Recovery {
        self.committed_recovery().max(self.memo.superseded_by)
    }

    /// Whether that master's history has been given up.
    pub(super) fn gives_way(&self, who: &Address) -> bool {
        let standing = if *who == self.config.me { Some(&self.me) } else { self.peers.get(who).map(|it| &it.standing) };
        standing.is_some_and(|standing| standing.forced < self.prevailing())
    }

    /// Such a master would never store this one's entries. A leader that needed it would keep every other from leading,
    /// and an operator from going on. Only a recovery that has committed gives a snapshot that displaces its history.
    pub(super) fn cannot_follow(&self, who: &Address) -> bool {
        self.peers.get(who).is_some_and(|peer| peer.has_diverged && peer.standing.forced >= self.committed_recovery())
    }

    /// Whether this master's history has been given up. It stands in no election and answers no lookup, even after a
    /// restart, until it has the history that prevails or an operator forces an election.
    pub(super) fn is_superseded(&self) -> bool {
        self.has_left_its_cluster() || self.memo.superseded_by > self.me.forced
    }

    pub(super) fn has_left_its_cluster(&self) -> bool {
        self.cluster_being_left().is_some()
    }

    /// The one that the log is still of, if this master has taken another id.
    pub fn cluster_being_left(&self) -> Option<ClusterId> {
        let logged: Option<ClusterId> = self.log().membership_at(LogIndex::MAX).map(|(_, it)| it.cluster);
        logged.filter(|&logged| self.cluster.is_some_and(|ours| ours != logged))
    }

    /// Whether the state can outlast this order. A master may have heard of the order's own recovery from a disk.
    pub(super) fn may_keep(&self, order: Order) -> bool {
        let has_missed_none = !self.is_superseded() || self.memo.superseded_by == order.recovery;
        !self.has_left_its_cluster()
            && !skips_an_emptying(self.me.forced, order.recovery.number)
            && self.memo.superseded_by <= order.recovery
            && (has_missed_none || order.keeps == Keeps::IfWitnessed)
    }

    /// Another master, or a disk, has named this recovery.
    pub fn stand_down_for(&mut self, recovery: Recovery) {
        if self.election.order().is_some_and(|order| order.recovery == recovery) {
            return;
        }
        if recovery <= self.memo.superseded_by.max(self.me.forced) || self.cluster.is_none() || !can_store(recovery) {
            return;
        }
        tracing::warn!("the cluster was recovered without this master, which must catch up, or be added again");
        self.memo.superseded_by = recovery;
        self.step_down();
        self.election.leader = None;
    }
}
