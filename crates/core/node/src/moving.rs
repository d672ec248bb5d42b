//! A disk moves to another cluster only if the settings name that cluster and it succeeds the disk's own.
//!
//! The successor counts epochs and generations from the start, so nothing of the old cluster may remain. The disk stops
//! serving, waits for its I/O, zeroes its index, and only then becomes a new disk of the successor. A crash before that
//! leaves a disk of the old cluster, which moves again. The old bodies are zeroed in the background, as a purge's are.

use std::io;

use kvkeep_protocol::{ClusterId, Extent, NamespaceId, probe};

use crate::{Disk, Node, copies::Copies, flush::Flusher, popularity::Popularity, restored, trial_read::Trials};

impl Node {
    /// Says which cluster the settings name. Call it before that cluster's masters are heard.
    pub fn settings_name(&mut self, cluster: ClusterId) {
        self.named = Some(cluster);
    }

    /// A master of this cluster has announced itself.
    pub(crate) fn move_if_due(&mut self, theirs: ClusterId) {
        let is_due = self.named == Some(theirs) && self.cluster().is_some_and(|ours| theirs.succeeds(ours));
        if is_due && self.moving_to.replace(theirs) != Some(theirs) {
            tracing::warn!(namespace = %self.namespace(), cluster = %theirs, "emptying this disk, to join its cluster's successor");
            self.close();
            (self.fence, self.session.primary) = (None, None);
            self.session.finder.keep_only(theirs);
        }
    }

    /// The index, once no I/O can land after it has been zeroed.
    pub(crate) fn index_to_zero(&self) -> Option<Extent> {
        let is_quiet = self.pins.is_empty() && !self.trials.is_running && self.stopped.is_none();
        self.moving_to.filter(|_| is_quiet).map(|_| self.superblock.index())
    }

    /// The index is durably empty.
    pub(crate) fn finish_move(&mut self) {
        let cluster = self.moving_to.take().expect("only a move zeroes the index");
        probe::reached("node: moved to a successor");
        self.superblock = self.superblock.emptied(self.next_id(), cluster);
        self.copies = Copies::load(&Zeros, &self.superblock);
        self.flusher = Flusher::new(self.flusher.durable.clone());
        (self.trials, self.popularity) = (Trials::default(), Popularity::default());
        self.session.start_over(restored::newest(&mut self.superblock, &self.copies));
        self.erase_free_space();
    }

    /// It mounts only once its new id is durable. The masters may seat that id as a witness, so no crash may take it back.
    pub(crate) fn is_moving(&self) -> bool {
        self.moving_to.is_some() || self.flusher.durable.cluster.is_some_and(|stored| Some(stored) != self.cluster())
    }

    /// An id that no disk has had, since the instance is random for each start.
    pub(crate) fn next_id(&self) -> NamespaceId {
        let basis = [self.namespace().0, self.config.instance.0].concat();
        let half = |seed| u128::from(twox_hash::XxHash3_64::oneshot_with_seed(seed, &basis));
        (half(0) << 64 | half(1)).into()
    }
}

/// What an index that has just been zeroed reads as.
struct Zeros;

impl Disk for Zeros {
    fn size(&self) -> io::Result<u64> {
        Ok(u64::MAX)
    }

    fn read_at(&self, _: u64, buffer: &mut [u8]) -> io::Result<()> {
        buffer.fill(0);
        Ok(())
    }

    fn write_at(&self, _: u64, _: &[u8]) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn allocate(&self, _: u64) -> io::Result<()> {
        Ok(())
    }
}
