//! Increments: what the log changed between two positions, so that a start need not replay it.
//!
//! They are laid out as snapshots are, but never leave their master, and the log is kept as if they did not exist. So
//! one that is missing or damaged only makes a start slower.
//!
//! Invariant: a start uses an increment only if its own log has committed the entry that the increment ends at. The log
//! before that entry is then the one that the increment was made from.

use std::io;

use kvkeep_protocol::{probe, tasks::RunAll};

use super::{SnapshotReader, SnapshotStore, SnapshotWriter};
use crate::{
    LogIndex,
    entry::{Position, SnapshotMeta},
    log::Log,
};

pub(super) const MAGIC: &[u8; 8] = b"kvkeepIN";

/// The entries that an increment covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    after: LogIndex,
    pub(crate) last: Position,
}

impl Span {
    fn name(self) -> String {
        format!("increment-{:016x}-{:016x}-{:016x}", self.after, self.last.term, self.last.index)
    }

    pub(super) fn parse(name: &str) -> Option<Self> {
        let mut numbers = name.strip_prefix("increment-")?.split('-').map(|hex| u64::from_str_radix(hex, 16).ok());
        let after = numbers.next()??;
        let last = Position { term: numbers.next()??, index: numbers.next()?? };
        Some(Self { after, last }).filter(|span| span.name() == name)
    }
}

impl SnapshotStore {
    /// For the entries that follow `after`, up to the last that `meta` covers.
    pub fn create_increment(&self, after: LogIndex, meta: &SnapshotMeta) -> io::Result<SnapshotWriter> {
        self.create_file(Span { after, last: meta.last }.name(), MAGIC, meta)
    }

    pub fn read_increment(&self, span: Span) -> io::Result<SnapshotReader> {
        Ok(self.reader(&span.name(), span.last)?.1)
    }

    /// The sound increments that lead on from the snapshot at the log's base, in order.
    pub(super) fn usable_increments(&self, found: &[Span], log: &Log, commit: LogIndex, run_all: RunAll) -> Vec<Span> {
        let is_committed = |span: &Span| log.contains(span.last) && span.last.index <= commit;
        let is_sound = |span: &Span| {
            let checked = self.verify(&span.name(), span.last, run_all);
            checked
                .inspect_err(|error| tracing::warn!(file = span.name(), %error, "replaying the log in its place"))
                .is_ok()
        };
        let mut chain = Vec::new();
        let mut reached = log.base().index;
        loop {
            let following = found.iter().copied().filter(|span| span.after == reached && span.last.index > reached);
            let Some(next) = following.filter(is_committed).max_by_key(|span| span.last).filter(is_sound) else {
                return chain;
            };
            probe::reached("consensus: a start used an increment");
            reached = next.last.index;
            chain.push(next);
        }
    }

    /// Deletes those of these files that are increments from before the snapshot at `index`.
    pub(super) fn discard_increments(&self, names: &[String], index: LogIndex) {
        for name in names.iter().filter(|name| Span::parse(name).is_some_and(|span| span.after < index)) {
            // Another thread may have got there first, and what stays is tried again next time.
            let _ = self.folder.remove(name);
        }
    }
}
