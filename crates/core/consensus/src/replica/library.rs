//! The seam with the Raft library. Its message and entry types are built and taken apart here, and never decoded.

use std::collections::BTreeSet;

use kvkeep_protocol::Address;
use raft::{
    Changer, Progress, ProgressTracker, Raft, RaftLog, StateRole,
    eraftpb::{ConfChangeSingle, ConfChangeType, Message, MessageType},
};

use super::{
    Consensus, Peer,
    window::{PIECE_BYTES, Window},
};
use crate::{
    disk::HardState,
    entry::{Entry, Payload, Position, SnapshotMeta},
    log::Log,
    membership::{Membership, raft_id},
    message::Body,
};

/// Marks the id of an empty seat. No master has such an id, so no acknowledgement ever comes from it.
const EMPTY_SEAT: u64 = 1 << 63;

fn no_logger() -> slog::Logger {
    slog::Logger::root(slog::Discard, slog::o!())
}

pub(super) fn start(me: &Address, log: Log, hard: &HardState) -> Raft<Log> {
    let config = raft::Config {
        id: raft_id(me),
        max_size_per_msg: PIECE_BYTES,
        max_inflight_msgs: Window::default().pieces,
        // The next append or heartbeat carries the commit index.
        skip_bcast_commit: true,
        ..Default::default()
    };
    let mut raft = Raft::new(&config, log, &no_logger()).expect("the configuration is constant");
    (raft.term, raft.vote, raft.raft_log.committed) = (hard.term, hard.vote, hard.commit);
    raft
}

pub(super) fn message(kind: MessageType, from: &Address, term: u64) -> Message {
    Message { msg_type: kind, from: raft_id(from), term, ..Default::default() }
}

impl Consensus {
    pub(super) fn step(&mut self, message: Message) {
        self.raft.step(message).expect("only proposals fail, and those are appended directly");
    }

    /// Appends as leader. It goes out at the next drain.
    pub(super) fn append(&mut self, payload: Payload) -> u64 {
        let entry = Entry { term: self.raft.term, payload }.to_raft(0);
        assert!(self.raft.append_entry(&mut [entry]), "the library was given no size limit");
        self.settle();
        self.log().last().index
    }

    /// Takes what the library has produced. Runs after every call into it, so that the log is always whole.
    pub(super) fn settle(&mut self) {
        if self.raft.state != StateRole::Leader {
            self.end_leading();
        }
        let entries: Vec<_> = self.raft.raft_log.unstable_entries().iter().map(Entry::from_raft).collect();
        if !entries.is_empty() {
            let (after, last_membership) = (self.raft.raft_log.unstable.offset - 1, self.membership_index());
            self.raft.mut_store().replace_after(after, entries);
            let last = self.log().last();
            self.raft.raft_log.stable_entries(last.index, last.term);
            self.durable.changed_after(after);
            self.look_for_release(after);
            if last_membership > after || self.membership_index() > after {
                self.refresh_members();
            }
        }
        for message in std::mem::take(&mut self.raft.msgs) {
            self.translate(message);
        }
    }

    fn translate(&mut self, message: Message) {
        let Some(to) = self.peers.iter().find(|(_, peer)| peer.id == message.to).map(|(to, _)| to.clone()) else {
            return;
        };
        let position = Position { term: message.log_term, index: message.index };
        // No standby may answer a lookup from an entry that the primary has yet to apply.
        let commit = message.commit.min(self.applied);
        let body = match message.msg_type {
            MessageType::MsgRequestVote => Body::Vote { last: position },
            MessageType::MsgRequestVoteResponse if !message.reject => Body::VoteGranted,
            MessageType::MsgHeartbeat => self.heartbeat(commit),
            MessageType::MsgAppend => {
                self.window_mut(&to).used_at = self.clock;
                let entries = message.entries.iter().map(Entry::from_raft).collect();
                Body::Append { after: position, entries, commit }
            }
            MessageType::MsgAppendResponse if message.reject => {
                Body::AppendRefused { after: message.index, hint: Position { index: message.reject_hint, ..position } }
            }
            MessageType::MsgAppendResponse => {
                Body::Appended { last: self.log().position(message.index).expect("it acknowledges what it holds") }
            }
            MessageType::MsgSnapshot => return self.start_transfer(&to),
            _ => return,
        };
        self.send(&to, body);
    }

    /// Starts the log afresh after a snapshot that it does not contain.
    pub(super) fn restart_log(&mut self, snapshot: &SnapshotMeta) {
        let mut log = Log::default();
        log.rebase(snapshot);
        self.raft.raft_log = RaftLog::new(log, no_logger());
        self.durable.restart_after(snapshot.index());
        self.refresh_members();
    }

    pub(super) fn membership_index(&self) -> u64 {
        self.log().membership().map_or(0, |(index, _)| index)
    }

    pub(super) fn progress(&self, who: &Address) -> Option<&Progress> {
        self.raft.prs().get(raft_id(who))
    }

    pub(super) fn progress_mut(&mut self, who: &Address) -> Option<&mut Progress> {
        self.raft.mut_prs().get_mut(raft_id(who))
    }

    /// Forgets how much of the log a follower has.
    pub(super) fn reset_progress(&mut self, who: &Address) {
        let (next, pieces) = (self.log().last().index + 1, self.window_mut(who).pieces);
        if let Some(progress) = self.progress_mut(who) {
            *progress = Progress::new(next, pieces);
        }
    }

    pub(super) fn window_mut(&mut self, who: &Address) -> &mut Window {
        &mut self.peers.get_mut(who).expect("a follower is a peer").window
    }

    /// Sends each follower what it lacks, as far as its window allows. The library would send only one piece.
    pub(super) fn broadcast(&mut self) {
        let sent = |raft: &Raft<Log>| raft.prs().iter().fold(0, |sum, (_, it)| it.next_idx.wrapping_add(sum));
        self.raft.bcast_append();
        let (mut before, last) = (0, self.log().last().index);
        while std::mem::replace(&mut before, sent(&self.raft)) != before {
            let unfinished = self.raft.prs().iter().filter(|(id, it)| **id != self.raft.id && it.next_idx <= last);
            Vec::from_iter(unfinished.map(|(&id, _)| id)).into_iter().for_each(|id| self.raft.send_append(id));
        }
        self.settle();
    }

    /// Works out the membership in force, and tells the library.
    pub(super) fn refresh_members(&mut self) {
        let only = |voters| Membership { voters, ..Membership::default() };
        self.members = match self.log().membership() {
            Some((_, membership)) => membership.clone(),
            None if self.config.join => Membership::default(),
            None => only(self.config.masters.iter().cloned().collect()),
        };
        self.note_earlier_voters();
        self.me.forced = self.log().recovery_at(crate::LogIndex::MAX);
        for who in self.members.members().into_iter().filter(|who| **who != self.config.me) {
            self.peers.entry(who.clone()).or_insert_with(|| Peer::new(who));
        }
        if let Some(lead) = &mut self.lead {
            lead.follow_members(&self.members, &self.config.me, self.clock);
        }
        self.reseat();
    }

    /// Gives the library its voters. On a leader, a voter that is recovering is replicated to as a learner while its
    /// seat stays empty, so the quorum keeps its size and that voter's acknowledgements count toward none.
    pub(super) fn reseat(&mut self) {
        if self.members.voters.is_empty() {
            return;
        }
        let seat = |who: &Address| raft_id(who) | if self.lead.is_none() || self.counts(who) { 0 } else { EMPTY_SEAT };
        let voters: BTreeSet<_> = self.members.voters.iter().map(seat).collect();
        let outgoing: BTreeSet<_> = self.members.outgoing.iter().map(seat).collect();
        let everyone = self.members.members().into_iter().chain([&self.config.me]).map(raft_id);
        let learners: Vec<_> = everyone.filter(|id| !voters.contains(id) && !outgoing.contains(id)).collect();

        let next = self.log().last().index + 1;
        let mut tracker = build_tracker(&voters, &outgoing, &learners, next).expect("the membership is valid");
        for (id, progress) in tracker.iter_mut() {
            if let Some(known) = self.raft.prs().get(*id) {
                *progress = known.clone();
            }
            progress.paused |= id & EMPTY_SEAT != 0;
        }
        *self.raft.mut_prs() = tracker;
        if self.lead.is_some() {
            self.raft.maybe_commit();
        }
    }
}

fn build_tracker(
    voters: &BTreeSet<u64>,
    outgoing: &BTreeSet<u64>,
    learners: &[u64],
    next: u64,
) -> raft::Result<ProgressTracker> {
    let change = |change_type| move |id: &u64| ConfChangeSingle { change_type, node_id: *id, ..Default::default() };
    let (add, remove) = (change(ConfChangeType::AddNode), change(ConfChangeType::RemoveNode));
    let first = if outgoing.is_empty() { voters } else { outgoing };
    let mut tracker = ProgressTracker::new(Window::default().pieces);
    for single in first.iter().map(add).chain(learners.iter().map(change(ConfChangeType::AddLearnerNode))) {
        let (conf, changes) = Changer::new(&tracker).simple(&[single])?;
        tracker.apply_conf(conf, changes, next);
    }
    if !outgoing.is_empty() {
        let swap: Vec<_> = outgoing.iter().map(remove).chain(voters.iter().map(add)).collect();
        let (conf, changes) = Changer::new(&tracker).enter_joint(false, &swap)?;
        tracker.apply_conf(conf, changes, next);
    }
    Ok(tracker)
}
