//! When to take a snapshot, and how much log to keep: all of it since the last snapshot but one, whoever is down, and
//! within a limit whatever a follower that is answering still needs.

use std::time::Duration;

use raft::{Progress, ProgressState};

use super::{Consensus, transfer::Incoming};
use crate::{LogIndex, Output, RETRY_AFTER, SnapshotMeta, Span};

/// Once the log since the last snapshot is this long, and eight times overdue, no more entries are taken.
const FULL_LOG_BYTES: u64 = 4 << 30;
/// This much log, or four snapshots' worth, is kept for a slow follower before it is sent a snapshot instead.
const KEPT_FOR_FOLLOWER_BYTES: u64 = 1 << 30;

#[derive(Default)]
pub(super) struct Snapshots {
    /// With its size in bytes.
    pub latest: Option<(SnapshotMeta, u64)>,
    /// The latest won't do for some follower, so take one now.
    pub wanted: bool,
    pub incoming: Option<Incoming>,
    pub transfers_begun: u64,
    /// The disk failed a snapshot, so leave it alone until then.
    pub rest_until: Duration,
    /// Those that a start found, until they are asked for.
    increments: Vec<Span>,
    taking: bool,
    loading: bool,
}

impl Snapshots {
    pub fn is_loading(&self) -> bool {
        self.loading
    }

    pub fn latest_index(&self) -> LogIndex {
        self.latest.as_ref().map_or(0, |(meta, _)| meta.index())
    }
}

impl Consensus {
    pub fn snapshot_taken(&mut self, meta: SnapshotMeta, size_bytes: u64) {
        self.snapshots.taking = false;
        // Before the entry that ends it can be compacted.
        self.end_recovery_if_due();
        // One from the leader may have overtaken it.
        if !self.log().contains(meta.last) {
            return;
        }
        let previous = self.snapshots.latest_index();
        if meta.index() > previous {
            let through = self.needed_by_followers().fold(previous.min(self.raft.raft_log.persisted), LogIndex::min);
            self.durable.discard_through(through);
            self.raft.mut_store().compact(through);
        }
        self.snapshots.latest = Some((meta, size_bytes));
        metrics::counter!("kvkeep_consensus_snapshots_taken_total").increment(1);
    }

    /// Without this, a follower that takes longer over a snapshot than we take between two would never catch up.
    fn needed_by_followers(&self) -> impl Iterator<Item = LogIndex> {
        let limit = self.snapshot_interval().saturating_mul(4).max(KEPT_FOR_FOLLOWER_BYTES);
        let followers = self.lead.iter().flat_map(|lead| lead.followers.keys()).filter(|who| self.is_reachable(who));
        let has = |progress: &Progress| match progress.state {
            ProgressState::Replicate => progress.matched,
            ProgressState::Probe => progress.next_idx - 1,
            ProgressState::Snapshot => progress.pending_snapshot,
        };
        let within_limit =
            move |index: &LogIndex| *index >= self.log().base().index && self.log().weight_after(*index) <= limit;
        followers.filter_map(|who| self.progress(who)).map(has).filter(within_limit)
    }

    /// Nothing is lost. Another is asked for shortly.
    pub fn snapshot_failed(&mut self) {
        (self.snapshots.taking, self.snapshots.rest_until) = (false, self.clock + RETRY_AFTER);
        self.snapshot_now();
        metrics::counter!("kvkeep_consensus_snapshots_failed_total").increment(1);
    }

    /// Asks for a snapshot at the next drain, however short the log is.
    pub fn snapshot_now(&mut self) {
        self.snapshots.wanted = true;
    }

    pub fn snapshot_loaded(&mut self) {
        self.snapshots.loading = false;
    }

    pub(super) fn load_snapshot(&mut self, meta: SnapshotMeta, size_bytes: u64) {
        self.applied = meta.index();
        (self.snapshots.loading, self.snapshots.latest) = (true, Some((meta.clone(), size_bytes)));
        self.outputs.push_back(Output::LoadSnapshot(meta));
    }

    /// At a start, just after its snapshot.
    pub(super) fn add_increments(&mut self, increments: Vec<Span>) {
        self.applied = increments.last().map_or(self.applied, |span| span.last.index);
        self.snapshots.increments = increments;
    }

    /// Call at each [`Output::LoadSnapshot`]. The state must take these in too, since their entries are not handed over.
    pub fn take_increments(&mut self) -> Vec<Span> {
        std::mem::take(&mut self.snapshots.increments)
    }

    /// Names the state as it is after every output so far.
    pub fn applied_meta(&self) -> Option<SnapshotMeta> {
        let (membership_index, membership) = self.log().membership_at(self.applied)?;
        let last = self.log().position(self.applied).expect("only applied entries are compacted");
        Some(SnapshotMeta { last, membership_index, membership: membership.clone() })
    }

    /// How much log has been handed over since this index, as snapshots count it.
    pub fn bytes_applied_after(&self, index: LogIndex) -> u64 {
        self.log().weight_after(index).saturating_sub(self.log().weight_after(self.applied))
    }

    /// Grows with the state, so that snapshots write at most twice what the log does. With the increments that is under
    /// 700 bytes in all for a put and its eviction. A longer log would write less, and take more room.
    fn snapshot_interval(&self) -> u64 {
        self.config.snapshot_after_bytes.max(self.snapshots.latest.as_ref().map_or(1, |(_, size)| size / 2))
    }

    pub(super) fn is_log_full(&self) -> bool {
        let limit = self.snapshot_interval().saturating_mul(8).max(FULL_LOG_BYTES);
        self.log().weight_after(self.snapshots.latest_index()) > limit
    }

    pub(super) fn snapshot_if_due(&mut self) {
        let snapshots = &self.snapshots;
        if snapshots.taking || snapshots.loading || self.clock < snapshots.rest_until {
            return;
        }
        // Two more snapshots would delete the file that is being sent.
        let sending = self.lead.iter().flat_map(|lead| lead.followers.values()).any(|it| it.transfer.is_some());
        let interval = self.snapshot_interval().saturating_mul(if sending { 4 } else { 1 });
        let grown = self.bytes_applied_after(snapshots.latest_index());
        if (snapshots.wanted || grown >= interval)
            && let Some(meta) = self.applied_meta()
        {
            (self.snapshots.taking, self.snapshots.wanted) = (true, false);
            self.outputs.push_back(Output::TakeSnapshot(meta));
        }
    }
}
