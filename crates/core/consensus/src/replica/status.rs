//! Questions that change nothing.

use std::collections::BTreeSet;

use kvkeep_protocol::{
    Address, ClusterId, VERSION,
    admin::{MAKE_A_NEW_CLUSTER, MasterStatus, Problem, Role},
    mount::Recovery,
};

use super::Consensus;
use crate::{Bytes, LogEnd, LogIndex, Status, entry::Payload, membership::Membership, message::Standing};

impl Consensus {
    /// Known once the cluster's creation has committed, and always before the first `Apply` or `Elected`.
    pub fn cluster(&self) -> Option<ClusterId> {
        self.cluster
    }

    /// Who leads, as far as this master knows. It names itself only between `Elected` and `Deposed`.
    pub fn primary(&self) -> Option<&Address> {
        match &self.lead {
            Some(lead) => lead.announced.then_some(&self.config.me),
            None => self.election.leader.as_ref().map(|(leader, _)| leader),
        }
    }

    pub fn is_member(&self, who: &Address) -> bool {
        self.members.is_member(who)
    }

    /// Whether it leads, or it and the primary hear each other and it keeps up.
    pub fn is_in_touch(&self) -> bool {
        let hears_me = |who| self.peers.get(who).is_none_or(|peer| !peer.unheard.contains(&self.config.me));
        !self.me.lagging && self.primary().is_some_and(|primary| self.is_reachable(primary) && hears_me(primary))
    }

    /// Whether the state has yet to be loaded, or has committed entries to take in.
    pub fn is_loading(&self) -> bool {
        self.snapshots.is_loading() || self.me.loading
    }

    /// The last index handed over, counting the log's own entries.
    pub fn applied(&self) -> LogIndex {
        self.applied
    }

    /// The last recovery in this master's log. Only earlier releases make them.
    pub fn last_recovery(&self) -> Recovery {
        self.me.forced
    }

    /// The masters to keep links to, in order and without this one.
    pub fn peers(&self) -> Vec<Address> {
        // While recovering, the membership on disk may be out of date.
        let listed = self.config.masters.iter().filter(|_| self.me.recovering);
        let all: BTreeSet<_> = self.peers.keys().chain(listed).filter(|who| **who != self.config.me).collect();
        all.into_iter().cloned().collect()
    }

    /// The proposals in this master's log that have not been handed over. `None` unless it may be counted toward a
    /// majority that holds every committed entry.
    pub fn unapplied(&self) -> Option<impl Iterator<Item = &Bytes>> {
        let (membership_index, membership) = self.log().membership()?;
        let all_in_view = self.log().cold_through() <= self.applied && !self.snapshots.is_loading();
        let settled = !membership.is_joint() && membership_index <= self.applied && all_in_view;
        let proposals = self.log().after(self.applied).filter_map(|(_, entry)| match &entry.payload {
            Payload::Proposal(bytes) => Some(bytes),
            _ => None,
        });
        (settled && self.may_answer() && membership.is_voter(&self.config.me)).then_some(proposals)
    }

    /// One that is recovering may have forgotten entries that it acknowledged.
    fn may_answer(&self) -> bool {
        !self.me.recovering && !self.is_superseded()
    }

    /// `None` while this master is recovering, or knows that its history has been given up.
    pub fn log_end(&self) -> Option<LogEnd> {
        let (_, members) = self.log().membership().filter(|_| self.may_answer())?;
        let me = self.config.me.clone();
        Some(LogEnd { me, primary: self.primary().cloned(), last: self.log().last(), members: members.clone() })
    }

    pub fn status(&self) -> Status {
        let mut everyone = self.members.members();
        everyone.extend(self.committed_members().members());
        if everyone.is_empty() {
            everyone.extend(self.config.masters.iter().chain([&self.config.me]));
        }
        let describe = |who: &Address| MasterStatus {
            address: who.clone(),
            role: self.role(who),
            voter: self.members.is_voter(who),
            version: self.version(who),
            busy: None,
            rack: None,
        };
        let recovered = |who: &Address| self.standing(who).is_some_and(|standing| !standing.recovering);
        let stuck = self.primary().is_none() && !self.members.has_quorum(recovered);
        let waiting_for: Vec<_> =
            self.members.all_voters().filter(|who| stuck && !self.is_reachable(who)).cloned().collect();
        Status {
            cluster: self.cluster,
            term: self.raft.term,
            primary: self.primary().cloned(),
            applied: self.applied,
            masters: everyone.into_iter().map(describe).collect(),
            problems: [("masters_stuck", self.problem(stuck)), ("no_failover", self.failover_warning())]
                .into_iter()
                .filter_map(|(kind, message)| Some(Problem::new(kind, &self.config.me, message?)))
                .chain(self.diverged_masters())
                .chain(self.stuck_masters())
                .chain(self.lagging_masters())
                .collect(),
            waiting_for,
        }
    }

    /// After two bad disks, those that hold the lost history.
    fn diverged_masters(&self) -> impl Iterator<Item = Problem> {
        let followers = self.lead.iter().flat_map(|lead| &lead.followers);
        let stuck = followers
            .filter(|(who, follower)| follower.diverged && follower.transfer.is_none() && self.matched(who) == 0);
        // An operator has already given up the history of one that gives way.
        stuck.filter(|(who, _)| !self.gives_way(who)).map(|(who, _)| {
            let message = format!("{who} holds history that the primary has lost. Put back the other masters' current folders. If those are lost, {MAKE_A_NEW_CLUSTER}.");
            Problem::new("master_diverged", who, message)
        })
    }

    fn stuck_masters(&self) -> impl Iterator<Item = Problem> {
        let stuck = self.members.members().into_iter().filter(|who| self.standing(who).is_some_and(|it| it.stuck));
        stuck.map(|who| {
            Problem::new("master_log_stuck", who, format!("{who} cannot finish a write to its log. Check its drive."))
        })
    }

    fn lagging_masters(&self) -> impl Iterator<Item = Problem> {
        let lags = |who: &&Address| self.standing(who).is_some_and(|it| it.lagging && !it.stuck && !it.recovering);
        self.members.members().into_iter().filter(lags).map(|who| {
            let message = format!(
                "{who} cannot keep up with the log. Check its link and drive before you restart another master."
            );
            Problem::new("master_lagging", who, message)
        })
    }

    /// An operator who sees that a change is over may stop a master, so the status shows none before it has committed.
    fn committed_members(&self) -> &Membership {
        self.log().membership_at(self.committed()).map_or(&self.members, |(_, membership)| membership)
    }

    fn has_settled_as_voter(&self, who: &Address) -> bool {
        let committed = self.committed_members();
        let joining = committed.is_joint() && !committed.outgoing.contains(who);
        self.members.voters.contains(who) && committed.voters.contains(who) && !joining
    }

    pub(super) fn standing(&self, who: &Address) -> Option<Standing> {
        let standing = if *who == self.config.me { self.me } else { self.peers.get(who)?.standing };
        self.is_reachable(who).then_some(standing)
    }

    fn version(&self, who: &Address) -> Option<String> {
        if *who == self.config.me {
            return Some(VERSION.into());
        }
        self.peers.get(who).filter(|_| self.is_reachable(who))?.version.clone()
    }

    /// Whether this master's folder is a copy that has yet to catch up.
    pub fn is_copied(&self) -> bool {
        self.me.is_copied
    }

    fn role(&self, who: &Address) -> Role {
        match self.standing(who) {
            None => Role::Unreachable,
            Some(_) if self.primary() == Some(who) => Role::Primary,
            Some(standing) if standing.recovering || !self.has_settled_as_voter(who) => Role::Recovering,
            // An operator goes on to the next master when this one says so.
            Some(standing) if standing.loading || standing.stuck || standing.lagging => Role::Recovering,
            Some(_) if *who == self.config.me && self.durable.is_storing_disk_state(self.me.disk) => Role::Recovering,
            Some(_) => Role::Standby,
        }
    }

    /// On a primary of three or more: why no other master could be elected if this one died now.
    fn failover_warning(&self) -> Option<String> {
        let (me, members) = (&self.config.me, self.members.members());
        let standbys: Vec<_> = members.iter().copied().filter(|who| *who != me).collect();
        let hears = |one: &Address, other: &Address| self.peers.get(one).is_some_and(|it| !it.unheard.contains(other));
        let backs = |candidate: &Address, who: &Address| {
            let linked = who == candidate || hears(candidate, who) && hears(who, candidate);
            who != me && linked && self.standing(who).is_some_and(|it| !it.recovering && !it.stuck && !it.lagging)
        };
        let could_win = |candidate: &&Address| self.members.has_quorum(|who| backs(candidate, who));
        if self.primary() != Some(me) || standbys.len() < 2 || standbys.iter().any(could_win) {
            return None;
        }
        let trouble = |who: &&Address| match self.standing(who) {
            None => Some(format!("{who} is unreachable")),
            Some(standing) if standing.recovering => Some(format!("{who} is recovering")),
            Some(standing) if standing.stuck => Some(format!("{who} cannot write its log")),
            Some(standing) if standing.lagging => Some(format!("{who} cannot keep up with the log")),
            Some(_) => {
                let unheard = standbys.iter().find(|other| self.is_reachable(other) && !hears(who, other))?;
                Some(format!("{who} does not hear {unheard}"))
            }
        };
        Some(format!(
            "If the primary fails now, no other master can take over, and the cache stops until one returns: {}.",
            Vec::from_iter(standbys.iter().filter_map(trouble)).join(", ")
        ))
    }

    fn problem(&self, stuck: bool) -> Option<String> {
        let me = &self.config.me;
        if let Some((who, _)) = &self.foreigner {
            Some(format!("{who} and {me} have disks from different clusters"))
        } else if self.is_superseded() && self.primary().is_none() {
            Some(format!(
                "an earlier release recovered the cluster without {me}: start the masters that went on, and add it if it \
                 was removed. If they are gone for good, {MAKE_A_NEW_CLUSTER}"
            ))
        } else if self.needs_an_order() {
            Some(
                "the masters within reach have empty or damaged folders. If they had a cluster, start them on its volumes. \
                 To make a new cluster, empty any damaged folder and run `kvkeep init`"
                    .into(),
            )
        } else if stuck && self.too_many_disks_lost(|who| self.standing(who)) {
            Some(format!(
                "most masters' folders are empty, damaged or copies: put back the current originals. If those are lost, \
                 {MAKE_A_NEW_CLUSTER}"
            ))
        } else if !self.members.is_member(me) && self.primary().is_none() {
            Some(format!("{me} is not a master of any cluster that it knows, and waits to be added"))
        } else if self.is_log_full() {
            Some("the log is full, because no snapshot can be written".into())
        } else {
            None
        }
    }
}
