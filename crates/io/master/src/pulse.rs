//! Heartbeats that wait for nothing. While the core thread is held up, by a long apply, a lock or a shortage of CPU, each
//! link to a peer repeats the last heartbeat or reply that it carried. Raft allows any message to be repeated.
//!
//! So load causes no election. A core thread that is stuck for good is covered only for a while, and is then replaced.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use kvkeep_consensus::{PeerMessage, Timings};
use parking_lot::Mutex;

/// The core thread counts as stuck after this many election timeouts without a tick: 3 s by default.
const STUCK_AFTER: u32 = 10;

/// When the core thread last finished a tick.
#[derive(Clone)]
pub struct Progress {
    ticked: Arc<Mutex<Instant>>,
    timings: Timings,
}

impl Progress {
    pub fn new(timings: Timings) -> Self {
        Self { ticked: Arc::new(Mutex::new(Instant::now())), timings }
    }

    pub fn note_tick(&self, now: Instant) {
        *self.ticked.lock() = now;
    }

    /// Whether a heartbeat that was sent then should be repeated now.
    fn needs_repeat(&self, sent: Instant, now: Instant) -> bool {
        let Timings { heartbeat, election, .. } = self.timings;
        let ticked = *self.ticked.lock();
        let held_up_for = now.saturating_duration_since(ticked);
        // An older one was the last on purpose, as when a primary steps down.
        let was_still_sending = ticked.saturating_duration_since(sent) < election;
        was_still_sending && (heartbeat..STUCK_AFTER * election).contains(&held_up_for)
    }
}

/// One link's last heartbeat.
pub struct Pulse {
    progress: Progress,
    last: Mutex<Option<(PeerMessage, Instant)>>,
}

impl Pulse {
    pub fn new(progress: Progress) -> Self {
        Self { progress, last: Mutex::new(None) }
    }

    /// How often to ask for [`Self::due`].
    pub fn period(&self) -> Duration {
        self.progress.timings.heartbeat
    }

    pub fn sending(&self, message: &PeerMessage) {
        if message.is_heartbeat() {
            *self.last.lock() = Some((message.clone(), Instant::now()));
        }
    }

    pub fn due(&self) -> Option<PeerMessage> {
        let (message, sent) = self.last.lock().clone()?;
        self.progress.needs_repeat(sent, Instant::now()).then_some(message)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_heartbeat_is_repeated_only_for_a_core_thread_that_is_late_and_not_stuck() {
        let progress = Progress::new(Timings::default());
        let start = Instant::now();
        let at = |ms| start + Duration::from_millis(ms);
        progress.note_tick(at(1000));

        assert!(!progress.needs_repeat(at(990), at(1010)), "it is on time");
        assert!(progress.needs_repeat(at(990), at(1040)));
        assert!(progress.needs_repeat(at(990), at(3900)));
        assert!(!progress.needs_repeat(at(990), at(4100)), "it is stuck");
        assert!(!progress.needs_repeat(at(0), at(1040)), "it had stopped sending them");
    }
}
