//! A standby's side of replication, and the end of its recovery.

use std::time::Duration;

use kvkeep_protocol::{Address, probe};
use raft::eraftpb::{Message, MessageType};

use super::{Consensus, library::message};
use crate::{
    LogIndex,
    entry::{DiskState, Payload, Position},
    message::Body,
};

pub(super) struct Release {
    entry: Position,
    needs_commit: bool,
}

/// A standby lags once it has lacked an entry for this many election timeouts, and until it gets one in half of that.
const LAGS_AFTER: u32 = 7;

/// How far the leader had stored its log at some time.
#[derive(Default)]
pub(super) struct Backlog {
    through: LogIndex,
    since: Duration,
    /// The same time by the clock of that term's leader.
    sent: Duration,
    term: u64,
}

impl Consensus {
    pub(super) fn on_leader_message(&mut self, from: &Address, term: u64, for_this_boot: bool, body: Body) {
        if term < self.raft.term {
            return self.send(from, Body::HeartbeatReply { sent_us: 0 });
        }
        self.observe_term(term);
        // After fewer recoveries its term can still be the higher one. The next election here outbids it.
        if self.lead.is_some() || self.gives_way(from) {
            return;
        }
        if self.raft.leader_id == raft::INVALID_ID {
            self.raft.become_follower(term, crate::membership::raft_id(from));
        }
        self.leader_spoke(from);
        self.followed_in_term = term;
        // Heartbeats wait behind the log, so each message must tell of the queue.
        let queued = self.peers[from].wall_clock.queued;
        self.me.lagging |= queued > LAGS_AFTER * self.config.timings.election;
        match body {
            Body::Heartbeat { commit, stored, sent_us } => {
                // The index rests on what some boot acknowledged, and this one may hold less.
                let commit = if for_this_boot { commit.min(self.log().last().index) } else { 0 };
                self.step(Message { commit, ..message(MessageType::MsgHeartbeat, from, term) });
                self.measure_lag(stored, Duration::from_micros(sent_us), queued);
                self.send(from, Body::HeartbeatReply { sent_us });
            }
            Body::Append { after, entries, commit } if entries.is_empty() || self.has_room().is_ok() => {
                let entries = (after.index + 1..).zip(&entries).map(|(index, entry)| entry.to_raft(index)).collect();
                let append = message(MessageType::MsgAppend, from, term);
                self.step(Message { index: after.index, log_term: after.term, entries, commit, ..append });
            }
            Body::Confirm { round } => self.send(from, Body::Confirmed { round }),
            Body::TakeOver if for_this_boot => self.take_over(),
            Body::SnapshotChunk { meta, size, offset, bytes } => self.on_chunk(from, *meta, size, offset, bytes),
            _ => {}
        }
    }

    /// Whether this master can't keep up with the log.
    pub fn is_lagging(&self) -> bool {
        self.me.lagging
    }

    fn measure_lag(&mut self, stored_by_leader: LogIndex, sent: Duration, queued: Duration) {
        let (term, limit) = (self.raft.term, LAGS_AFTER * self.config.timings.election);
        // Heartbeats that have queued behind the log arrive together.
        let by_leader = if term == self.backlog.term { sent.saturating_sub(self.backlog.sent) } else { Duration::ZERO };
        let waited = by_leader.max(self.clock - self.backlog.since);
        if self.raft.raft_log.persisted >= self.backlog.through.min(stored_by_leader) {
            self.me.lagging &= waited.max(queued) > limit / 2;
            self.backlog = Backlog { through: stored_by_leader, since: self.clock, sent, term };
        } else if waited > limit {
            probe::reached("consensus: a standby lags");
            self.me.lagging = true;
        }
    }

    /// Looks through newly appended entries for one that names this boot.
    pub(super) fn look_for_release(&mut self, after: LogIndex) {
        if !self.me.recovering {
            return;
        }
        for (index, entry) in self.raft.store().after(after) {
            let needs_commit = match &entry.payload {
                Payload::Rejoin(boot) if *boot == self.me.boot => true,
                Payload::Voted(boots) if boots.contains(&self.me.boot) => false,
                _ => continue,
            };
            self.release = Some(Release { entry: Position { term: entry.term, index }, needs_commit });
        }
    }

    /// A sole voter asks no one before it leads. One that is only at that point of catching up with a later leader must
    /// not, even after a restart.
    pub(super) fn notice_an_old_disk(&mut self) {
        let is_behind = self.me.recovering && self.followed_in_term > self.log().last().term;
        if is_behind && self.me.disk == DiskState::Intact && self.members.all_voters().eq([&self.config.me]) {
            probe::reached("consensus: a sole voter heard of a later leader");
            self.me.disk = DiskState::Behind;
        }
    }

    pub(super) fn end_recovery_if_due(&mut self) {
        let Some(Release { entry, needs_commit }) = self.release else { return };
        let stored = self.log().contains(entry) && entry.index <= self.raft.raft_log.persisted;
        if stored && (!needs_commit || entry.index <= self.committed()) {
            probe::reached(if needs_commit { "consensus: rejoined" } else { "consensus: recovered by voting" });
            self.stop_recovering();
            if let Some((leader, _)) = self.election.leader.clone() {
                self.send(&leader, Body::HeartbeatReply { sent_us: 0 });
            }
        }
    }
}
