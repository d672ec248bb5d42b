//! Bounds the memory of the chunks that have been read for peers, and that their sockets have yet to take.
//!
//! The schedulers give a stalled reader's turn to the next, so they bound no such sum. Lanes wait here in order, and for
//! each that waits, one of the readers that have stalled longest loses its session.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use tokio::sync::{Semaphore, SemaphorePermit};

use crate::session::Session;

/// A reader that has taken no chunk for this long has stalled. Ten times what the schedulers allow a transfer.
const STALLED_AFTER: Duration = Duration::from_millis(500);

pub(crate) struct SendBudget {
    bytes: Semaphore,
    waiting: AtomicUsize,
}

/// Counts a lane for as long as it waits.
struct Waiting<'a>(&'a AtomicUsize);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl SendBudget {
    pub fn new(bytes: usize) -> Self {
        Self { bytes: Semaphore::new(bytes), waiting: AtomicUsize::new(0) }
    }

    pub fn try_take(&self, bytes: u32) -> Option<SemaphorePermit<'_>> {
        self.bytes.try_acquire_many(bytes).ok()
    }

    pub async fn take(&self, bytes: u32) -> SemaphorePermit<'_> {
        self.waiting.fetch_add(1, Relaxed);
        let _waiting = Waiting(&self.waiting);
        self.bytes.acquire_many(bytes).await.expect("it is never closed")
    }

    /// Call it at every tick.
    pub fn make_room<'a>(&self, now: Instant, sessions: impl Iterator<Item = &'a Arc<Session>>) {
        let waiting @ 1.. = self.waiting.load(Relaxed) else { return };
        let blocked = sessions.filter_map(|session| Some((session.blocked_since()?, session)));
        let mut stalled = Vec::from_iter(blocked.filter(|&(since, _)| now - since >= STALLED_AFTER));
        stalled.sort_unstable();
        stalled.into_iter().take(waiting).for_each(|(_, session)| session.closed.cancel());
    }
}
