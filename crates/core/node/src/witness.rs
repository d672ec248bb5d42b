//! A disk remembers how far the masters' log had committed, so that it can tell masters that have gone back in time.
//!
//! Invariant: the mark is always one that has committed, and it never goes back within an epoch.

use kvkeep_protocol::mount::{Mark, NodeMessage};

use crate::Node;

impl Node {
    /// Returns whether the mark is of the primary whose fence this disk holds. No other's is taken.
    pub(crate) fn raise_mark(&mut self, mark: Mark) -> bool {
        let is_current = self.fence.as_ref().is_some_and(|fence| fence.mark.is_same_epoch(mark));
        if is_current {
            self.superblock.mark = self.superblock.mark.max(Some(mark));
        }
        is_current
    }

    /// The primary waits for this mark to be in both superblocks, since either may be all that a start can read.
    pub(crate) fn witness(&mut self, mark: Mark) {
        if self.raise_mark(mark) {
            self.flusher.awaited_mark = self.flusher.awaited_mark.max(Some(mark));
            if self.flusher.older_mark >= Some(mark) {
                self.answer_witness();
            }
        }
    }

    pub(crate) fn answer_witness(&mut self) {
        let Some(awaited) = self.flusher.awaited_mark else { return };
        let Some(durable) = self.flusher.older_mark.filter(|mark| mark.is_same_epoch(awaited)) else { return };
        if durable >= awaited {
            self.flusher.awaited_mark = None;
        }
        // Also if a later mark is awaited by now. Otherwise a stream of removals would starve the first.
        self.send(NodeMessage::Witnessed(durable));
    }
}
