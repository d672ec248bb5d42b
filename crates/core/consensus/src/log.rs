//! The log in memory: an unbroken run of entries after a base, and the memberships among them.
//!
//! Older proposals are cold: their slots stay, but their bytes are only on disk until they are read back.

use std::collections::VecDeque;

use bytes::Bytes;
use kvkeep_protocol::mount::Recovery;
use raft::{GetEntriesContext, RaftState, StorageError, eraftpb};

use crate::{
    LogIndex,
    entry::{Entry, Payload, Position, SnapshotMeta},
    membership::Membership,
};

#[derive(Debug, Default)]
pub(crate) struct Log {
    base: Position,
    /// Each entry, with the weight of all entries up to and including it.
    entries: VecDeque<(Entry, u64)>,
    base_weight: u64,
    cold_through: LogIndex,
    /// Stretches of cold entries that were read back, each with its first index.
    warm: Vec<(LogIndex, Vec<Entry>)>,
    /// Oldest first. The first may lie at or before the base.
    memberships: Vec<(LogIndex, Membership)>,
}

impl Log {
    pub fn starting_after(base: Position) -> Self {
        Self { base, ..Self::default() }
    }

    /// Drops what the snapshot covers, and everything else too unless it continues the snapshot.
    pub fn rebase(&mut self, snapshot: &SnapshotMeta) {
        if self.contains(snapshot.last) {
            self.compact(snapshot.index());
        } else {
            *self = Self::starting_after(snapshot.last);
        }
        self.memberships.retain(|(index, _)| *index > snapshot.index());
        self.memberships.insert(0, (snapshot.membership_index, snapshot.membership.clone()));
    }

    pub fn base(&self) -> Position {
        self.base
    }

    pub fn last(&self) -> Position {
        let term = self.entries.back().map_or(self.base.term, |(entry, _)| entry.term);
        Position { term, index: self.base.index + self.entries.len() as u64 }
    }

    fn slot(&self, index: LogIndex) -> Option<&(Entry, u64)> {
        self.entries.get(index.checked_sub(self.base.index + 1)? as usize)
    }

    pub fn position(&self, index: LogIndex) -> Option<Position> {
        if index == self.base.index {
            return Some(self.base);
        }
        self.slot(index).map(|(entry, _)| Position { term: entry.term, index })
    }

    pub fn contains(&self, position: Position) -> bool {
        self.position(position.index) == Some(position)
    }

    fn entry(&self, index: LogIndex) -> Option<&Entry> {
        let (entry, _) = self.slot(index)?;
        if index > self.cold_through {
            return Some(entry);
        }
        self.warm.iter().find_map(|(first, entries)| entries.get(index.checked_sub(*first)? as usize))
    }

    /// The entries after `index`, up to the first that is only on disk.
    pub fn after(&self, index: LogIndex) -> impl Iterator<Item = (LogIndex, &Entry)> {
        (index + 1..).map_while(|index| Some((index, self.entry(index)?)))
    }

    pub fn cold_through(&self) -> LogIndex {
        self.cold_through
    }

    pub fn is_all_in_memory(&self) -> bool {
        self.cold_through <= self.base.index
    }

    pub fn is_only_on_disk(&self, index: LogIndex) -> bool {
        self.slot(index).is_some() && self.entry(index).is_none()
    }

    /// Lets go of the oldest stored proposals, until the rest weigh no more than `keep`.
    pub fn cool(&mut self, stored: LogIndex, keep: u64) {
        self.cold_through = self.cold_through.max(self.base.index);
        while self.cold_through < stored && self.weight_after(self.cold_through) > keep {
            let (entry, _) = &mut self.entries[(self.cold_through - self.base.index) as usize];
            if let Payload::Proposal(bytes) = &mut entry.payload {
                *bytes = Bytes::new();
            }
            self.cold_through += 1;
        }
    }

    /// Takes entries that were read back. One with the same index and term as ours is ours.
    pub fn warm(&mut self, first: LogIndex, entries: Vec<Entry>) {
        let ours = |(index, entry): &(LogIndex, Entry)| self.contains(Position { term: entry.term, index: *index });
        let entries = (first..).zip(entries).take_while(ours).map(|(_, entry)| entry).collect();
        self.warm.push((first, entries));
    }

    pub fn keep_warm_only(&mut self, needed: &[LogIndex]) {
        self.warm
            .retain(|(first, entries)| needed.iter().any(|it| (*first..first + entries.len() as u64).contains(it)));
    }

    pub fn weight_after(&self, index: LogIndex) -> u64 {
        let last = self.last().index;
        self.weight_through(last) - self.weight_through(index.min(last))
    }

    fn weight_through(&self, index: LogIndex) -> u64 {
        self.slot(index).map_or(self.base_weight, |(_, weight)| *weight)
    }

    /// Replaces whatever follows `index`.
    pub fn replace_after(&mut self, index: LogIndex, entries: impl IntoIterator<Item = Entry>) {
        assert!((self.base.index..=self.last().index).contains(&index));
        if index < self.last().index {
            self.cold_through = self.cold_through.min(index);
            self.warm.clear();
        }
        self.entries.truncate((index - self.base.index) as usize);
        self.memberships.retain(|(at, _)| *at <= index);
        let mut weight = self.weight_through(index);
        for (index, entry) in (index + 1..).zip(entries) {
            if let Payload::Membership(membership) = &entry.payload {
                self.memberships.push((index, (**membership).clone()));
            }
            weight += entry.weight();
            self.entries.push_back((entry, weight));
        }
    }

    pub fn compact(&mut self, index: LogIndex) {
        let Some(base) = self.position(index) else { return };
        self.base_weight = self.weight_through(index);
        self.entries.drain(..(index - self.base.index) as usize);
        self.base = base;
        self.warm.clear();
        let covered = self.memberships.iter().filter(|(at, _)| *at <= index).count();
        self.memberships.drain(..covered.saturating_sub(1));
    }

    /// The membership in force at `index`, and where it was appended.
    pub fn membership_at(&self, index: LogIndex) -> Option<(LogIndex, &Membership)> {
        self.memberships.iter().rev().find(|(at, _)| *at <= index).map(|(at, membership)| (*at, membership))
    }

    /// Oldest first.
    pub fn memberships(&self) -> impl Iterator<Item = (LogIndex, &Membership)> {
        self.memberships.iter().map(|(index, membership)| (*index, membership))
    }

    pub fn membership(&self) -> Option<(LogIndex, &Membership)> {
        self.membership_at(LogIndex::MAX)
    }

    pub fn recovery_at(&self, index: LogIndex) -> Recovery {
        self.membership_at(index).map(|(_, membership)| membership.forced).unwrap_or_default()
    }

    pub fn never_held_proposals(&self) -> bool {
        self.base.index == 0 && !self.entries.iter().any(|(entry, _)| matches!(entry.payload, Payload::Proposal(_)))
    }
}

impl raft::Storage for Log {
    /// The replica sets the term, vote and membership itself.
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(RaftState::default())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if low <= self.base.index {
            return Err(StorageError::Compacted.into());
        }
        if self.is_only_on_disk(low) {
            return Err(StorageError::LogTemporarilyUnavailable.into());
        }
        let (limit, before) = (max_size.into().unwrap_or(u64::MAX), self.weight_through(low - 1));
        let fits = |index: u64| index < high && (index == low || self.weight_through(index) - before <= limit);
        Ok(self
            .after(low - 1)
            .take_while(|(index, _)| fits(*index))
            .map(|(index, entry)| entry.to_raft(index))
            .collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        let missing = if index < self.base.index { StorageError::Compacted } else { StorageError::Unavailable };
        Ok(self.position(index).ok_or(missing)?.term)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last().index)
    }

    /// Only a signal: the replica sees the library's snapshot message, and streams the newest file instead.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<eraftpb::Snapshot> {
        let mut snapshot = eraftpb::Snapshot::default();
        snapshot.mut_metadata().index = self.base.index.max(1);
        Ok(snapshot)
    }
}
