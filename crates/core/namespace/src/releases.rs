//! The copies whose index entries a node has yet to be told to drop.
//!
//! A purge can list millions at once. So a node is sent one window of them, and the next only when it has
//! answered the ping behind that one.

use kvkeep_protocol::{ExtentGeneration, Generations, Geometry, mount::NodeOrder};

/// The ping that ends a window.
pub(crate) const WINDOW_PING: u64 = 0;

pub(crate) struct Releases {
    queued: Vec<ExtentGeneration>,
    sent_in_window: usize,
    /// So many go out at once. Fewer wait for the next round, unless the disk's index is too small to spare them.
    batch: usize,
}

impl Releases {
    pub fn new(geometry: Geometry) -> Self {
        Self { queued: Vec::new(), sent_in_window: 0, batch: (geometry.max_extents / 4096).clamp(1, 1024) as usize }
    }

    /// Returns whether that makes a batch.
    pub fn push(&mut self, copy: ExtentGeneration) -> bool {
        self.queued.push(copy);
        self.queued.len() == self.batch
    }

    pub fn cancel(&mut self) {
        self.queued.clear();
    }

    pub fn prefetch(&self) {
        self.queued.last().into_iter().for_each(kvkeep_protocol::prefetch);
    }

    pub fn open_window(&mut self) {
        self.sent_in_window = 0;
    }

    pub fn send(&mut self, window: usize, mut order: impl FnMut(NodeOrder)) {
        let count = self.queued.len().min(window - self.sent_in_window);
        if count > 0 {
            order(NodeOrder::Release(Generations(self.queued.split_off(self.queued.len() - count))));
            self.queued.shrink_to(window.max(2 * self.queued.len()));
            self.sent_in_window += count;
            if self.sent_in_window == window {
                order(NodeOrder::Ping(WINDOW_PING));
            }
        }
    }
}
