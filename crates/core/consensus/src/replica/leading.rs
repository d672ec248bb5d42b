//! The leader's side of replication.
//!
//! What it believes about a follower comes only from that follower's replies in this term, and holds only for the
//! boot that made them.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use kvkeep_protocol::{Address, probe};
use raft::eraftpb::{Message, MessageType};

use super::{Consensus, library::message, transfer::Outgoing};
use crate::{
    Attendance, LogIndex, MAX_ENTRY_BYTES, Output, Refused,
    entry::{BootId, Payload, Position},
    membership::Membership,
    message::{Body, Standing},
};

/// Bounds the log that is not yet committed, and the log that is not yet stored here: 5 s at 50 MB/s.
const MAX_BACKLOG_BYTES: u64 = 256 << 20;

#[derive(Default)]
pub(super) struct Leading {
    pub followers: BTreeMap<Address, Follower>,
    pub reads: Reads,
    pub hand_over: Option<HandOver>,
    /// Whether `Elected` has been output.
    pub announced: bool,
    /// The commit index at the last heartbeat. A follower that has stored this much has caught up.
    pub recent_commit: LogIndex,
    /// The last of the entries with which this term began.
    opening: LogIndex,
    /// The boots that will stop recovering by storing the opening entries.
    voted: BTreeMap<Address, BootId>,
    broadcast_through: LogIndex,
    next_heartbeat: Duration,
}

#[derive(Default)]
pub(super) struct Follower {
    /// Unknown until it first replies.
    pub boot: Option<BootId>,
    pub counts: bool,
    pub heard: Duration,
    /// When the last heartbeat that it has answered was sent.
    answered: Duration,
    /// Since when it has said that its log is stuck.
    pub stuck_since: Option<Duration>,
    pub confirmed_round: u64,
    pub transfer: Option<Outgoing>,
    rejoin: Option<LogIndex>,
    /// It has committed entries that this log lacks.
    pub diverged: bool,
    /// The last index that it was told of as committed when the log fell idle.
    told_commit: LogIndex,
}

pub(super) struct HandOver {
    to: Address,
    until: Duration,
    told: bool,
}

impl Leading {
    /// A follower that gets a snapshot never sees the entries in it, so none of them will end its recovery.
    pub fn skips_through(&mut self, who: &Address, index: LogIndex) {
        if self.opening <= index {
            self.voted.remove(who);
        }
        if let Some(follower) = self.followers.get_mut(who) {
            follower.rejoin.take_if(|rejoin| *rejoin <= index);
        }
    }

    pub fn follow_members(&mut self, members: &Membership, me: &Address, clock: Duration) {
        self.followers.retain(|who, _| members.is_member(who));
        for who in members.members().into_iter().filter(|who| *who != me) {
            self.followers.entry(who.clone()).or_insert_with(|| Follower { heard: clock, ..Follower::default() });
        }
    }
}

/// The rounds that confirm reads.
#[derive(Default)]
pub(super) struct Reads {
    /// Oldest first.
    pub in_flight: VecDeque<u64>,
    /// The last ticket taken since the newest round was sent.
    pub waiting: Option<u64>,
}

impl Consensus {
    /// The entry is applied at the returned index, unless `Deposed` comes first.
    pub fn propose(&mut self, bytes: Vec<u8>) -> Result<LogIndex, Refused> {
        if self.as_primary()?.hand_over.is_some() {
            return Err(Refused::Busy("the primary is handing over"));
        }
        if bytes.len() > MAX_ENTRY_BYTES {
            return Err(Refused::Invalid(format!("an entry of {} bytes is over {MAX_ENTRY_BYTES}", bytes.len())));
        }
        if self.log().weight_after(self.committed()) > MAX_BACKLOG_BYTES {
            return Err(Refused::Busy("the standbys are too far behind"));
        }
        self.has_room()?;
        Ok(self.append(Payload::Proposal(bytes.into())))
    }

    /// Begins to make another master the primary: the named one, or the best placed. Proposals wait meanwhile.
    pub fn hand_over(&mut self, to: Option<&Address>) -> Result<(), Refused> {
        self.as_primary()?;
        if to == Some(&self.config.me) {
            return Ok(());
        }
        let wanted = || self.members.voters.iter().filter(|who| to.is_none_or(|to| to == *who));
        let Some(best) = wanted().filter(|who| self.can_take_over(who)).max_by_key(|who| self.matched(who)).cloned()
        else {
            // A standby that has just started says that it is ready a moment before the primary hears so.
            if wanted().any(|who| *who != self.config.me && self.is_reachable(who)) {
                return Err(Refused::Busy("the standby has not caught up"));
            }
            return Err(Refused::Invalid(match to {
                Some(to) => format!("{to} is not a standby that is reachable and has caught up"),
                None => "no standby is reachable and has caught up".into(),
            }));
        };
        let until = self.clock + 2 * self.config.timings.election;
        self.as_primary()?.hand_over = Some(HandOver { to: best, until, told: false });
        Ok(())
    }

    /// On the primary: whether that master is a standby that has caught up.
    pub fn can_take_over(&self, who: &Address) -> bool {
        let has_loaded = self.peers.get(who).is_some_and(|peer| !peer.standing.loading);
        has_loaded && self.members.voters.contains(who) && self.keeps_up(who)
    }

    /// On the primary: whether the standbys could elect one of themselves, though they may lag.
    pub fn could_elect_another(&self) -> bool {
        let standbys = || self.members.all_voters().filter(|who| **who != self.config.me);
        let is_ready =
            |who: &Address| self.peers.get(who).is_some_and(|peer| peer.unheard.is_empty() && !peer.standing.loading);
        self.members.has_quorum(|who| *who != self.config.me)
            && standbys().all(|who| self.is_live(who) && is_ready(who))
    }

    /// Steps down, and leaves the next election to the others. Unlike a handover, it waits for no backlog and drops it.
    pub fn abdicate(&mut self) {
        self.step_down();
        self.poll_no_sooner_than(self.clock + 10 * self.config.timings.election);
    }

    pub(super) fn as_primary(&mut self) -> Result<&mut Leading, Refused> {
        self.lead.as_mut().filter(|lead| lead.announced).ok_or(Refused::NotPrimary)
    }

    pub(super) fn has_room(&self) -> Result<(), Refused> {
        if self.log().weight_after(self.raft.raft_log.persisted) > MAX_BACKLOG_BYTES {
            return Err(Refused::Busy("the log's disk is too far behind"));
        }
        if self.is_log_full() {
            Err(Refused::Busy("the log is full, because no snapshot can be written"))
        } else {
            Ok(())
        }
    }

    pub(super) fn follower(&self, who: &Address) -> Option<&Follower> {
        self.lead.as_ref()?.followers.get(who)
    }

    pub(super) fn follower_mut(&mut self, who: &Address) -> Option<&mut Follower> {
        self.lead.as_mut()?.followers.get_mut(who)
    }

    /// Whether this leader may count that master's acknowledgements.
    pub(super) fn counts(&self, who: &Address) -> bool {
        *who == self.config.me || self.follower(who).is_some_and(|follower| follower.counts)
    }

    /// Whether that master counts, is answering, and can write its log.
    pub(super) fn is_live(&self, who: &Address) -> bool {
        let answers = |follower: &Follower| {
            follower.stuck_since.is_none() && self.clock - follower.heard < self.config.timings.election
        };
        self.counts(who) && self.is_reachable(who) && self.follower(who).is_none_or(answers)
    }

    /// Whether a commit could rest on that master without waiting long.
    pub(super) fn keeps_up(&self, who: &Address) -> bool {
        self.is_live(who) && !self.lags(who)
    }

    /// Whether that master last said that it can't keep up with the log.
    pub fn lags(&self, who: &Address) -> bool {
        self.peers.get(who).is_some_and(|peer| peer.standing.lagging)
    }

    pub fn attendance(&self) -> Attendance {
        let followers = || self.lead.iter().flat_map(|lead| &lead.followers);
        Attendance {
            clock: self.clock,
            answered: followers().map(|(_, it)| it.answered).min(),
            stored: followers().map(|(who, _)| self.matched(who)).min().unwrap_or(LogIndex::MAX),
            is_anyone_away: followers().any(|(who, _)| !self.is_reachable(who)),
        }
    }

    pub(super) fn matched(&self, who: &Address) -> LogIndex {
        self.progress(who).map_or(0, |progress| progress.matched)
    }

    pub(super) fn begin_leading(&mut self, voted: BTreeMap<Address, BootId>, is_in_doubt: bool) {
        tracing::info!(term = self.raft.term, every_voter = !voted.is_empty(), "won an election");
        self.stop_recovering();
        self.me.lagging = false;
        // A full window would take seconds to cross a slow link, and every poll and vote would wait behind it.
        self.peers.values_mut().filter(|it| it.standing.lagging).for_each(|it| it.window.resize(self.clock, 1));
        self.lead = Some(Leading { voted: voted.clone(), ..Leading::default() });
        self.settle();
        if self.log().membership().is_none() {
            let first = self.first_membership();
            self.append(Payload::Membership(Box::new(first)));
        } else if let Some(doubt) = self.config.doubt.clone().filter(|_| is_in_doubt) {
            self.append(Payload::Proposal(doubt));
        }
        self.refresh_members();
        if !voted.is_empty() {
            self.append(Payload::Voted(voted.into_values().collect()));
        }
        let opening = self.log().last().index;
        self.lead.as_mut().expect("set above").opening = opening;
    }

    pub(super) fn announce_if_due(&mut self) {
        if let Some(lead) = self.lead.as_mut().filter(|lead| !lead.announced && self.applied >= lead.opening) {
            lead.announced = true;
            self.outputs.push_back(Output::Elected);
        }
    }

    pub(super) fn end_leading(&mut self) {
        let Some(lead) = self.lead.take() else { return };
        tracing::info!(term = self.raft.term, "no longer the leader");
        if lead.announced {
            self.outputs.push_back(Output::Deposed);
        }
        self.reseat();
    }

    pub(super) fn step_down(&mut self) {
        self.raft.become_follower(self.raft.term, raft::INVALID_ID);
        self.settle();
        self.poll_now();
    }

    pub(super) fn tick_leading(&mut self) {
        let (timings, committed) = (self.config.timings, self.committed());
        let Some(lead) = self.lead.as_mut().filter(|lead| self.clock >= lead.next_heartbeat) else { return };
        // Half a tick early, so that a tick that comes a hair too soon doesn't stretch the interval.
        lead.next_heartbeat = self.clock + timings.heartbeat - timings.tick() / 2;
        lead.recent_commit = committed;
        let gave_up = lead.hand_over.take_if(|hand_over| self.clock >= hand_over.until).is_some();
        let dropped = self.membership_index() <= committed && !self.members.is_voter(&self.config.me);
        if !self.can_commit() || (dropped && gave_up) {
            probe::reached("consensus: leader stepped down");
            return self.step_down();
        }
        if self.needs_every_voter() {
            probe::reached("consensus: stepped down so as not to wait for a voter that lags");
            self.await_every_voter();
            return self.step_down();
        }
        if (dropped || self.me.stuck) && !gave_up && self.lead.as_ref().is_some_and(|lead| lead.hand_over.is_none()) {
            // With no one fit to take over, this master is still the best there is.
            let _ = self.hand_over(None);
        }
        self.raft.ping();
        self.settle();
        self.ask_for_confirmation();
        self.demote_or_promote();
    }

    /// Whether a quorum is answering and counts, or soon will. If not, only a new election can help.
    fn can_commit(&self) -> bool {
        self.can_commit_without(|_| false)
    }

    /// Whether commits wait for a voter that lags, while a restarted one has all that is committed. Its `Rejoin` would wait
    /// too, but an election in which every voter takes part ends its recovery at once.
    fn needs_every_voter(&self) -> bool {
        let has_caught_up = |who: &Address| !self.lags(who) && self.matched(who) >= self.committed().max(1);
        !self.can_commit_without(|who| self.lags(who))
            && self.members.all_voters().all(|who| self.is_reachable(who) && !self.cannot_follow(who))
            && self.members.all_voters().any(|who| !self.counts(who) && has_caught_up(who))
            && self.members.has_quorum(has_caught_up)
    }

    pub(super) fn can_commit_without(&self, is_absent: impl Fn(&Address) -> bool) -> bool {
        let Some(lead) = &self.lead else { return false };
        self.members.has_quorum(|who| {
            !is_absent(who)
                && !self.cannot_follow(who)
                && lead.followers.get(who).is_none_or(|follower| {
                    let will_count =
                        follower.counts || follower.boot.is_none_or(|boot| lead.voted.get(who) == Some(&boot));
                    will_count && self.clock - follower.heard < 2 * self.config.timings.election
                })
        })
    }

    /// Appends carry the commit index, so the last of a run would stay in doubt at the standbys until the next heartbeat.
    /// Lookups of its keys wait for that.
    pub(super) fn tell_commit_if_idle(&mut self) {
        let Some(lead) = self.lead.as_ref().filter(|_| self.applied == self.log().last().index) else { return };
        let commit = self.applied;
        let untold = lead.followers.iter().filter(|(who, it)| it.told_commit < commit && self.matched(who) == commit);
        for who in Vec::from_iter(untold.map(|(who, _)| who.clone())) {
            self.follower_mut(&who).expect("it was just listed").told_commit = commit;
            self.send(&who, self.heartbeat(commit));
        }
    }

    pub(super) fn heartbeat(&self, commit: LogIndex) -> Body {
        Body::Heartbeat { commit, stored: self.raft.raft_log.persisted, sent_us: self.clock.as_micros() as u64 }
    }

    fn on_heartbeat_reply(&mut self, from: &Address, sent: Duration) {
        self.follower_mut(from).into_iter().for_each(|it| it.answered = it.answered.max(sent));
        let appends = self.progress(from).map_or(0, |progress| progress.ins.count());
        let chunks = self.follower(from).and_then(|it| it.transfer.as_ref()).map_or(0, Outgoing::pieces_in_flight);
        let (clock, target) = (self.clock, self.config.timings.election / 4);
        let window = self.window_mut(from);
        window.answered(clock, sent, appends + chunks, target);
        let (pieces, is_drained) = (window.pieces, window.is_drained());
        let Some(progress) = self.progress_mut(from) else { return };
        progress.ins.set_cap(pieces);
        // The library takes each reply as leave to send one more piece, in case the others were lost.
        if is_drained || !progress.is_paused() {
            self.step(message(MessageType::MsgHeartbeatResponse, from, self.raft.term));
        }
    }

    pub(super) fn run_leading(&mut self) {
        self.leave_joint_if_due();
        let last = self.log().last().index;
        let Some(lead) = &mut self.lead else { return };
        if std::mem::replace(&mut lead.broadcast_through, last) != last {
            self.broadcast();
        }
        let Some(HandOver { to, told: false, .. }) = self.lead.as_ref().and_then(|lead| lead.hand_over.as_ref()) else {
            return;
        };
        if self.matched(to) == last && self.committed() == last {
            self.send(&to.clone(), Body::TakeOver);
            self.lead.iter_mut().flat_map(|lead| &mut lead.hand_over).for_each(|hand_over| hand_over.told = true);
        }
    }

    pub(super) fn on_follower_message(&mut self, from: &Address, term: u64, sender: Standing, body: Body) {
        self.observe_term(term);
        if term != self.raft.term || !self.note_follower(from, sender) {
            return;
        }
        let reply = |kind| message(kind, from, term);
        match body {
            Body::HeartbeatReply { sent_us } => self.on_heartbeat_reply(from, Duration::from_micros(sent_us)),
            // It has matched this log since. A snapshot would draw no higher acknowledgement, so its sending would never end.
            Body::Appended { last } if self.contradicts_log(last) && self.has_matched_log(from) => {}
            Body::Appended { last } if self.contradicts_log(last) => self.on_diverged(from),
            Body::Appended { last } => {
                self.step(Message { index: last.index, ..reply(MessageType::MsgAppendResponse) })
            }
            // An acknowledgement has overtaken it. The library would go back past that, and wait for it again.
            Body::AppendRefused { after, .. } if after <= self.matched(from) => {}
            Body::AppendRefused { after, hint } => {
                let refusal = Message { reject: true, index: after, ..reply(MessageType::MsgAppendResponse) };
                self.step(Message { reject_hint: hint.index, log_term: hint.term, ..refusal });
            }
            Body::Confirmed { round } => self.on_confirmed(from, round),
            Body::SnapshotReceived { last, bytes } => self.on_chunks_received(from, last, bytes),
            Body::SnapshotRefused { last } => self.on_snapshot_refused(from, last),
            _ => {}
        }
        self.settle();
        self.offer_rejoin(from);
    }

    /// Returns whether this master leads that one.
    fn note_follower(&mut self, who: &Address, standing: Standing) -> bool {
        let clock = self.clock;
        let Some(follower) = self.follower_mut(who) else { return false };
        let (counted, restarted) = (follower.counts, follower.boot.is_some_and(|boot| boot != standing.boot));
        if restarted {
            *follower = Follower::default();
        }
        (follower.boot, follower.heard, follower.counts) = (Some(standing.boot), clock, !standing.recovering);
        follower.stuck_since = standing.stuck.then(|| follower.stuck_since.unwrap_or(clock));
        if restarted {
            probe::reached("consensus: follower restarted");
            self.reset_progress(who);
        }
        if counted == standing.recovering {
            self.reseat();
        }
        true
    }

    fn offer_rejoin(&mut self, who: &Address) {
        let last = self.log().last().index;
        // Only once it has matched the log, so that the entry reaches it as an entry.
        let replicating = self.has_matched_log(who);
        let Some(lead) = &mut self.lead else { return };
        let Some(follower) = lead.followers.get_mut(who).filter(|follower| !follower.counts) else { return };

        let boot = follower.boot.expect("it has replied");
        if replicating && lead.voted.get(who) != Some(&boot) && follower.rejoin.is_none() {
            follower.rejoin = Some(last + 1);
            self.append(Payload::Rejoin(boot));
        }
    }

    /// Whether it has acknowledged an entry that this log still names.
    fn has_matched_log(&self, who: &Address) -> bool {
        self.matched(who) >= self.log().base().index.max(1)
    }

    fn contradicts_log(&self, position: Position) -> bool {
        let base = self.log().base();
        if position.index >= base.index { !self.log().contains(position) } else { position.term > base.term }
    }

    /// The follower has applied entries that this log lacks. They are overwritten only if a recovery gave them up.
    fn on_diverged(&mut self, who: &Address) {
        probe::reached("consensus: follower diverged");
        self.peers.get_mut(who).expect("it was admitted").has_diverged = true;
        if self.follower_mut(who).is_some_and(|follower| !std::mem::replace(&mut follower.diverged, true)) {
            tracing::error!(peer = %who, "that master holds committed history which this one lacks");
        }
        if !self.cannot_follow(who) {
            self.start_transfer(who);
        } else if self.follower(who).is_some_and(|follower| follower.transfer.is_some()) {
            self.abandon_transfer(who);
        }
    }
}
