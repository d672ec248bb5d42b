//! Memory holds only the newest proposals. Older ones are read back from disk, a few megabytes at a time, for a start
//! that has yet to apply them or a follower that has yet to get them.

use std::io;

use raft::ProgressState;

use super::Consensus;
use crate::RETRY_AFTER;
use crate::{LogIndex, Output, TransferJob, disk::Job, entry::Entry, membership::raft_id};

impl Consensus {
    pub(super) fn read_back_if_needed(&mut self) {
        // What is not yet committed is about to be applied, and has a limit of its own.
        let (stored, keep) = (self.raft.raft_log.persisted.min(self.committed()), self.config.log_memory_bytes);
        self.raft.mut_store().cool(stored, keep);
        if self.log().is_all_in_memory() {
            return;
        }
        let followers = self.lead.iter().flat_map(|lead| lead.followers.keys()).filter(|who| self.is_reachable(who));
        let sending = followers.filter_map(|who| self.progress(who)).filter(|it| it.state != ProgressState::Snapshot);
        let needed: Vec<_> = [self.applied + 1].into_iter().chain(sending.map(|progress| progress.next_idx)).collect();
        self.raft.mut_store().keep_warm_only(&needed);
        if self.reading_back.is_some_and(|until| self.clock < until) {
            return;
        }
        if let Some(first) = needed.into_iter().find(|index| self.log().is_only_on_disk(*index)) {
            self.reading_back = Some(std::time::Duration::MAX);
            self.outputs.push_back(Output::Transfer(TransferJob(Job::ReadLog { first })));
        }
    }

    pub(super) fn on_read_back(&mut self, first: LogIndex, entries: io::Result<Vec<Entry>>) {
        self.reading_back = None;
        let error = entries.map(|entries| self.raft.mut_store().warm(first, entries)).err();
        if self.log().is_only_on_disk(first) {
            tracing::error!(first, ?error, "can't read entries back from the log's files");
            self.reading_back = Some(self.clock + RETRY_AFTER);
            // A follower can do with a snapshot instead.
            let covered = self.snapshots.latest_index().min(self.raft.raft_log.persisted);
            self.raft.mut_store().compact(covered);
            self.snapshots.wanted |= (covered + 1..=self.applied).contains(&first);
            return;
        }
        kvkeep_protocol::probe::reached("consensus: entries read back");
        let followers = self.lead.iter().flat_map(|lead| lead.followers.keys());
        let waiting = followers.filter(|who| self.progress(who).is_some_and(|progress| progress.next_idx == first));
        for id in waiting.map(raft_id).collect::<Vec<_>>() {
            self.raft.send_append(id);
        }
        self.settle();
    }
}
