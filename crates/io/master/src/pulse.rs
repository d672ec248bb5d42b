//! Heartbeats that depend on no one thread or CPU. While the core thread is held up, by a long apply, a lock or a shortage
//! of CPU, two threads that share no CPU repeat the last heartbeat or reply on each link. Raft allows any message to be
//! repeated. While the links' thread is held up, the core thread waits for it, and so blames the silence on no peer.
//!
//! So load causes no election. A thread that is stuck for good is covered only for a while, and its master is then replaced.

use std::{
    convert::Infallible,
    io,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use kvkeep_consensus::{PeerMessage, Timings};
use parking_lot::Mutex;
use rustix::{
    process::setpriority_process,
    thread::{CpuSet, gettid, sched_getaffinity, sched_setaffinity},
};

use crate::threads::Threads;

/// A thread counts as stuck after this many election timeouts without progress: 3 s by default.
const STUCK_AFTER: u32 = 10;
/// The core thread's pauses add up only if they last this many. An overloaded master has shorter ones, one after another, and
/// an election would only add to its load.
const CORE_STALLED_AFTER: u32 = 3;
const NICENESS: i32 = -15;

/// So that heartbeats go first on a crowded machine. Without the right to that, this thread runs like any other.
fn raise_priority() {
    let _ = setpriority_process(Some(gettid()), NICENESS);
}

/// Calls `repeat` every `period`, on each half of this process's CPUs. Interrupts can hold one CPU for an election timeout,
/// and with it every thread that runs or sleeps there.
pub fn start(threads: &Threads, period: Duration, repeat: impl Fn() + Clone + Send + 'static) -> io::Result<()> {
    let allowed = sched_getaffinity(None).unwrap_or_default();
    let cpus = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)));
    <[_; 2]>::from(cpus.split_at(cpus.len() / 2)).into_iter().try_for_each(|half| {
        let (repeat, mut own) = (repeat.clone(), CpuSet::new());
        half.iter().for_each(|&cpu| own.set(cpu));
        threads.spawn("pulse", move || {
            // With an empty half, or without the right, it runs anywhere.
            let _ = sched_setaffinity(None, &own);
            raise_priority();
            loop {
                thread::sleep(period);
                repeat();
            }
        })
    })
}

/// When the core thread last finished a tick, and when the links' thread last ran.
#[derive(Clone)]
pub struct Progress {
    core: Arc<Mutex<Runs>>,
    links: Arc<Mutex<Runs>>,
    timings: Timings,
}

#[derive(Clone, Copy)]
struct Runs {
    ran: Instant,
    /// How long it has been held up, less the time since for which it has not. Otherwise a thread that ran for a moment
    /// between stalls would be covered for ever.
    behind: Duration,
}

impl Runs {
    fn note(&mut self, now: Instant, stalled_after: Duration, most: Duration) {
        let silence = now.saturating_duration_since(self.ran);
        let behind = if silence >= stalled_after { self.behind + silence } else { self.behind.saturating_sub(silence) };
        *self = Self { ran: now, behind: behind.min(most) };
    }
}

impl Progress {
    pub fn new(timings: Timings) -> Self {
        let runs = Runs { ran: Instant::now(), behind: Duration::ZERO };
        Self { core: Arc::new(Mutex::new(runs)), links: Arc::new(Mutex::new(runs)), timings }
    }

    fn links_stalled_after(&self) -> Duration {
        3 * self.timings.heartbeat
    }

    fn core_stalled_after(&self) -> Duration {
        CORE_STALLED_AFTER * self.timings.election
    }

    fn stuck_after(&self) -> Duration {
        STUCK_AFTER * self.timings.election
    }

    /// To be run on the links' thread.
    pub async fn watch_links(self) -> Infallible {
        raise_priority();
        loop {
            self.links.lock().note(Instant::now(), self.links_stalled_after(), self.stuck_after());
            tokio::time::sleep(self.timings.heartbeat).await;
        }
    }

    /// For the core thread. Gives how long it waited.
    pub fn wait_for_links(&self) -> Duration {
        let began = Instant::now();
        let is_covered = || {
            let Runs { ran, behind } = *self.links.lock();
            ran.elapsed() >= self.links_stalled_after() && behind + ran.elapsed() < self.stuck_after()
        };
        while is_covered() {
            thread::sleep(Duration::from_millis(1));
        }
        began.elapsed()
    }

    pub fn note_tick(&self, now: Instant) {
        self.core.lock().note(now, self.core_stalled_after(), self.stuck_after());
    }

    /// Whether a heartbeat that was sent then should be repeated now.
    fn needs_repeat(&self, sent: Instant, now: Instant) -> bool {
        let Timings { heartbeat, election, .. } = self.timings;
        let Runs { ran: ticked, behind } = *self.core.lock();
        let held_up_for = now.saturating_duration_since(ticked);
        // An older one was the last on purpose, as when a primary steps down.
        let was_still_sending = ticked.saturating_duration_since(sent) < election;
        let covered_for = self.stuck_after().saturating_sub(behind).max(self.core_stalled_after());
        was_still_sending && (heartbeat..covered_for).contains(&held_up_for)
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
        [500, 1000].into_iter().for_each(|ms| progress.note_tick(at(ms)));

        assert!(!progress.needs_repeat(at(990), at(1010)), "it is on time");
        assert!(progress.needs_repeat(at(990), at(1040)));
        assert!(progress.needs_repeat(at(990), at(3900)));
        assert!(!progress.needs_repeat(at(990), at(4100)), "it is stuck");
        assert!(!progress.needs_repeat(at(0), at(1040)), "it had stopped sending them");
    }

    #[test]
    fn only_long_pauses_of_the_core_thread_add_up() {
        let is_covered = |earlier_pauses: &[u64], pause| {
            let progress = Progress::new(Timings::default());
            let mut now = progress.core.lock().ran;
            for &ms in earlier_pauses {
                now += Duration::from_millis(ms);
                progress.note_tick(now);
            }
            progress.needs_repeat(now, now + Duration::from_millis(pause))
        };
        assert!(!is_covered(&[2500, 5], 1000));
        assert!(is_covered(&[2900], 800), "the backlog of a pause takes time too");
        assert!(is_covered(&[800; 50], 2900), "it is only overloaded");
        assert!(is_covered(&[2000, 500, 500, 500, 500], 2900), "it has made up for the first");
    }
}
