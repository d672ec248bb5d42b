//! Sends a snapshot file to a follower that the log can't help: a window of chunks, sent again from the last
//! acknowledged byte when it stalls. A chunk is acknowledged once written, so neither side queues more than a window.

use std::{io, time::Duration};

use bytes::Bytes;
use kvkeep_protocol::{Address, Time, probe};
use raft::{ProgressState, StateRole};

use super::{Consensus, window::PIECE_BYTES};
use crate::RETRY_AFTER;
use crate::{
    Output, SnapshotMeta, TransferDone, TransferJob,
    disk::{Done, Job},
    entry::Position,
    message::Body,
};

/// The most, however large the link's window is.
const WINDOW_BYTES: u64 = 4 << 20;
const CHUNKS_TO_A_WINDOW: u64 = 8;

pub(super) struct Outgoing {
    transfer: u64,
    meta: SnapshotMeta,
    size: u64,
    acknowledged: u64,
    next: u64,
    reads_pending: u32,
    moved_at: Duration,
}

impl Outgoing {
    pub fn pieces_in_flight(&self) -> usize {
        (self.next - self.acknowledged).div_ceil(PIECE_BYTES) as usize
    }
}

pub(super) struct Incoming {
    transfer: u64,
    from: Address,
    term: u64,
    meta: SnapshotMeta,
    size: u64,
    accepted: u64,
    written: u64,
}

impl Consensus {
    pub fn transferred(&mut self, now: Time, TransferDone(done): TransferDone) {
        self.advance(now);
        match done {
            Done::Read { transfer, to, offset, bytes } => self.on_chunk_read(&to, transfer, offset, bytes),
            Done::Written { transfer, size } => self.on_chunk_written(transfer, size),
            Done::ReadLog { first, entries } => self.on_read_back(first, entries),
        }
    }

    fn outgoing(&mut self, to: &Address) -> Option<&mut Outgoing> {
        self.follower_mut(to)?.transfer.as_mut()
    }

    pub(super) fn start_transfer(&mut self, to: &Address) {
        let sending = self.progress(to).is_some_and(|progress| progress.state == ProgressState::Snapshot);
        // A snapshot from before a forced recovery could not displace the history that the recovery gave up.
        let forced = self.committed_recovery();
        let is_under_way = sending && self.outgoing(to).is_some_and(|it| it.meta.membership.forced == forced);
        if self.follower(to).is_none() || is_under_way {
            return;
        }
        if self.cannot_follow(to) {
            return self.abandon_transfer(to);
        }
        // Nor could one of an earlier term, since a master keeps the snapshots of the latest terms. But there is none of this
        // term until something commits, which may need masters that give way.
        let least_term =
            if self.gives_way(to) && self.can_commit_without(|who| self.gives_way(who)) { self.raft.term } else { 0 };
        let usable = |(meta, _): &(SnapshotMeta, u64)| {
            meta.membership.forced == forced && meta.last.term >= least_term && !self.snapshots.wanted
        };
        let Some((meta, size)) = self.snapshots.latest.clone().filter(usable) else {
            self.snapshots.wanted = true;
            return self.abandon_transfer(to);
        };
        tracing::info!(peer = %to, index = meta.index(), size, "sending a snapshot");
        self.progress_mut(to).expect("it is a follower").become_snapshot(meta.index());
        self.lead.as_mut().expect("it has a follower").skips_through(to, meta.index());
        self.snapshots.transfers_begun += 1;
        let (transfer, moved_at) = (self.snapshots.transfers_begun, self.clock);
        let outgoing = Outgoing { transfer, meta, size, acknowledged: 0, next: 0, reads_pending: 0, moved_at };
        self.follower_mut(to).expect("it is a follower").transfer = Some(outgoing);
        self.fill_window(to);
    }

    /// The follower's next reply starts things again.
    pub(super) fn abandon_transfer(&mut self, to: &Address) {
        self.follower_mut(to).expect("it is a follower").transfer = None;
        let progress = self.progress_mut(to).expect("it is a follower");
        progress.snapshot_failure();
        progress.become_probe();
        progress.pause();
    }

    fn fill_window(&mut self, to: &Address) {
        let window = WINDOW_BYTES.min(self.window_mut(to).pieces as u64 * PIECE_BYTES);
        let chunk = PIECE_BYTES.max(window / CHUNKS_TO_A_WINDOW);
        while let Some(it) = self.outgoing(to).filter(|it| it.next < it.size.min(it.acknowledged + window)) {
            let (offset, length) = (it.next, chunk.min(it.size - it.next));
            (it.next, it.reads_pending) = (offset + length, it.reads_pending + 1);
            let (transfer, last) = (it.transfer, it.meta.last);
            let job = Job::Read { transfer, to: to.clone(), last, offset, length: length as usize };
            self.outputs.push_back(Output::Transfer(TransferJob(job)));
        }
    }

    pub(super) fn tick_transfers(&mut self) {
        let Some(lead) = &self.lead else { return };
        let (clock, timings) = (self.clock, self.config.timings);
        let sending = lead.followers.iter().filter(|(_, follower)| follower.transfer.is_some());
        for (to, heard) in sending.map(|(to, follower)| (to.clone(), follower.heard)).collect::<Vec<_>>() {
            if self.progress(&to).is_some_and(|progress| progress.state != ProgressState::Snapshot) {
                self.follower_mut(&to).expect("listed above").transfer = None;
            } else if clock - heard > timings.stuck {
                self.abandon_transfer(&to);
            } else if self.window_mut(&to).is_drained()
                && let Some(it) = self.outgoing(&to)
                && it.reads_pending == 0
                && clock - it.moved_at > timings.election
            {
                (it.next, it.moved_at) = (it.acknowledged, clock);
                self.fill_window(&to);
            }
        }
    }

    fn on_chunk_read(&mut self, to: &Address, transfer: u64, offset: u64, bytes: io::Result<Bytes>) {
        let Some(it) = self.outgoing(to).filter(|it| it.transfer == transfer) else { return };
        it.reads_pending -= 1;
        let (meta, size) = (Box::new(it.meta.clone()), it.size);
        self.window_mut(to).used_at = self.clock;
        match bytes {
            Ok(bytes) => self.send(to, Body::SnapshotChunk { meta, size, offset, bytes }),
            Err(error) => {
                tracing::warn!(%error, "can't read a snapshot for sending");
                self.on_snapshot_refused(to, meta.last);
            }
        }
    }

    pub(super) fn on_chunks_received(&mut self, from: &Address, last: Position, bytes: u64) {
        let clock = self.clock;
        let Some(it) = self.outgoing(from).filter(|it| it.meta.last == last && bytes < it.size) else { return };
        if bytes > it.acknowledged {
            (it.acknowledged, it.next, it.moved_at) = (bytes, it.next.max(bytes), clock);
            self.fill_window(from);
        } else if bytes == 0 {
            it.acknowledged = 0;
        }
    }

    pub(super) fn on_snapshot_refused(&mut self, from: &Address, last: Position) {
        if self.outgoing(from).is_some_and(|it| it.meta.last == last) {
            probe::reached("consensus: unsendable snapshot replaced");
            self.snapshots.wanted |= self.snapshots.latest.as_ref().is_some_and(|(meta, _)| meta.last == last);
            self.abandon_transfer(from);
        }
    }

    fn needs(&self, meta: &SnapshotMeta) -> bool {
        let forced = self.log().recovery_at(self.committed());
        // Terms never fall within one history.
        let is_further =
            self.log().position(self.committed()).is_some_and(|own| own.index < meta.index() && own < meta.last);
        !self.log().contains(meta.last) && (is_further || meta.membership.forced > forced)
    }

    pub(super) fn on_chunk(&mut self, from: &Address, meta: SnapshotMeta, size: u64, offset: u64, bytes: Bytes) {
        if !self.needs(&meta) {
            if self.log().contains(meta.last) {
                self.raft.raft_log.commit_to(meta.index());
            }
            let last = self.log().position(self.committed()).expect("only applied entries are compacted");
            return self.send(from, Body::Appended { last });
        }
        if self.snapshots.is_loading() || self.clock < self.snapshots.rest_until {
            return;
        }
        let (term, snapshots) = (self.raft.term, &mut self.snapshots);
        snapshots.incoming.take_if(|it| (it.term, &it.meta, it.size) != (term, &meta, size));
        let it = snapshots.incoming.get_or_insert_with(|| {
            snapshots.transfers_begun += 1;
            let transfer = snapshots.transfers_begun;
            Incoming { transfer, from: from.clone(), term, meta: meta.clone(), size, accepted: 0, written: 0 }
        });
        if offset != it.accepted || it.accepted - it.written > WINDOW_BYTES {
            let bytes = it.written;
            return self.send(from, Body::SnapshotReceived { last: meta.last, bytes });
        }
        it.accepted += bytes.len() as u64;
        let job = Job::Write { transfer: it.transfer, meta, offset, bytes, is_last: it.accepted == size };
        self.outputs.push_back(Output::Transfer(TransferJob(job)));
    }

    fn on_chunk_written(&mut self, transfer: u64, result: io::Result<u64>) {
        let Some(mut it) = self.snapshots.incoming.take_if(|it| it.transfer == transfer) else { return };
        let (from, last) = (it.from.clone(), it.meta.last);
        match result {
            Ok(written) if written < it.size => {
                it.written = written;
                self.snapshots.incoming = Some(it);
                self.send(&from, Body::SnapshotReceived { last, bytes: written });
            }
            Ok(size) if self.raft.state == StateRole::Follower && self.needs(&it.meta) => {
                probe::reached("consensus: snapshot installed");
                tracing::info!(index = last.index, size, "installing a snapshot from the primary");
                self.restart_log(&it.meta);
                self.load_snapshot(it.meta, size);
                self.postpone_election();
                if it.term == self.raft.term {
                    self.send(&from, Body::Appended { last });
                }
            }
            Ok(_) => {}
            Err(error) => {
                tracing::error!(%error, "can't store a snapshot from the primary");
                self.snapshots.rest_until = self.clock + RETRY_AFTER;
                if error.kind() == io::ErrorKind::InvalidData {
                    self.send(&from, Body::SnapshotRefused { last });
                }
            }
        }
    }
}
