//! What must be on disk before a message may leave.
//!
//! An acknowledgement waits for the entries that it names. Every other Raft message waits only for the term and vote,
//! so a leader sends in parallel with its own sync, and a slow sync delays no heartbeat or reply to one.

use std::{collections::VecDeque, time::Duration};

use kvkeep_protocol::{Address, Time};

use super::Consensus;
use crate::{
    LogIndex, Output, PeerMessage, StoreBatch, Stored,
    disk::{HardState, Record},
    entry::{DiskState, Position},
    message::Body,
};

/// With a stuck disk, messages beyond this many are dropped.
const MAX_HELD_MESSAGES: usize = 4096;

#[derive(Default)]
pub(super) struct Durable {
    written: HardState,
    written_at: Duration,
    /// The log has changed after this index since the last batch.
    changed_after: Option<LogIndex>,
    discard_through: LogIndex,
    last_batch: u64,
    /// The batch that holds the current term and vote.
    term_batch: u64,
    /// The batch that holds the current state of the disk.
    disk_batch: u64,
    stored_batch: u64,
    pending: VecDeque<Pending>,
    /// Made since the last drain, so the batch that they wait for isn't known yet.
    fresh: Vec<(Address, PeerMessage)>,
    held: Vec<(u64, Address, PeerMessage)>,
}

struct Pending {
    batch: u64,
    last: Position,
    since: Duration,
}

impl Durable {
    pub fn new(written: HardState) -> Self {
        Self { written, ..Self::default() }
    }

    pub fn changed_after(&mut self, index: LogIndex) {
        self.changed_after = Some(self.changed_after.map_or(index, |earlier| earlier.min(index)));
    }

    pub fn restart_after(&mut self, index: LogIndex) {
        (self.changed_after, self.discard_through) = (Some(index), index);
    }

    pub fn discard_through(&mut self, index: LogIndex) {
        self.discard_through = index;
    }

    pub fn is_storing_term(&self) -> bool {
        self.term_batch > self.stored_batch
    }

    /// Whether a power cut now would leave the disk in another state than this.
    pub fn is_storing_disk_state(&self, state: DiskState) -> bool {
        self.written.disk != state || self.disk_batch > self.stored_batch
    }

    /// When the oldest unfinished write was asked for.
    pub fn waiting_since(&self) -> Option<Duration> {
        self.pending.front().map(|pending| pending.since)
    }
}

impl Consensus {
    pub fn stored(&mut self, now: Time, Stored(batch): Stored) {
        self.advance(now);
        if self.durable.is_storing_term() {
            self.keep_quiet();
        }
        self.durable.stored_batch = self.durable.stored_batch.max(batch);
        while let Some(Pending { last, .. }) = self.durable.pending.pop_front_if(|pending| pending.batch <= batch) {
            self.raft.on_persist_entries(last.index, last.term);
        }
        self.settle();
    }

    /// The message says what is true of this master now, however long it is held.
    pub(super) fn send(&mut self, to: &Address, body: Body) {
        let as_follower = self.lead.as_ref().and_then(|lead| lead.followers.get(to)?.boot);
        let to_boot = as_follower.or(self.peers.get(to).map(|peer| peer.standing.boot)).unwrap_or_default();
        let heard = self.peers.get(to).filter(|peer| peer.heard.is_some() && peer.standing.boot == to_boot);
        let message = PeerMessage {
            cluster: self.cluster,
            term: self.raft.term,
            sender: self.own_standing(),
            to_boot,
            stamp: self.stamp(heard.map(|peer| peer.wall_clock)),
            body,
        };
        self.durable.fresh.push((to.clone(), message));
    }

    pub(super) fn store_and_send(&mut self) {
        self.store();
        let Durable { fresh, held, last_batch, term_batch, stored_batch, .. } = &mut self.durable;
        held.extend(fresh.drain(..).map(|(to, message)| {
            let batch = match message.body {
                Body::Hello { .. } => 0,
                Body::Appended { .. } | Body::AppendRefused { .. } => *last_batch,
                _ => *term_batch,
            };
            (batch, to, message)
        }));
        // Sends go first, since applying may take the driver a while.
        let free: Vec<_> = held.extract_if(.., |(batch, ..)| batch <= stored_batch).collect();
        for (_, to, message) in free.into_iter().rev() {
            self.outputs.push_front(Output::Send { to, message });
        }
        held.truncate(MAX_HELD_MESSAGES);
    }

    fn store(&mut self) {
        let (term, vote, commit) = (self.raft.term, self.raft.vote, self.committed());
        let hard = HardState { term, vote, commit, cluster: self.cluster, disk: self.me.disk, memo: self.memo };
        let durable = &self.durable;
        let urgent = durable.changed_after.is_some() || hard != HardState { commit, ..durable.written };
        // Besides the commit index, this closing record lets damage to the last entries be told from a torn write.
        let idle = durable.pending.is_empty() && self.clock - durable.written_at >= self.config.timings.election;
        if !(urgent || (idle && hard != durable.written)) {
            return;
        }
        let last = self.log().last().index;
        let after = self.durable.changed_after.take().unwrap_or(last);
        let (log, durable) = (self.raft.store(), &mut self.durable);
        durable.last_batch += 1;
        if (term, vote) != (durable.written.term, durable.written.vote) {
            durable.term_batch = durable.last_batch;
        }
        if hard.disk != durable.written.disk {
            durable.disk_batch = durable.last_batch;
        }
        (durable.written, durable.written_at) = (hard, self.clock);
        let record = Record {
            hard,
            after: log.position(after).expect("only stored entries are compacted"),
            entries: log.after(after).map(|(_, entry)| entry.clone()).collect(),
        };
        durable.pending.push_back(Pending { batch: durable.last_batch, last: log.last(), since: self.clock });
        let batch = StoreBatch { number: durable.last_batch, record, discard_through: durable.discard_through };
        self.outputs.push_front(Output::Store(batch));
    }
}
