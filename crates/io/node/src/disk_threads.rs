//! The threads that wait for one device. They start on demand and leave when idle.

use std::{
    collections::VecDeque,
    sync::{Arc, Condvar, Mutex},
    time::Duration,
};

use crate::system::spawn;

/// The queue depth that one disk sees: 16 MiB of chunks.
const MAX_THREADS: usize = 64;
/// On a saturated disk, loads go before saves, but never starve them.
const WRITES_TURN_EVERY: usize = 8;
const SPARE_THREAD_WAIT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Direction {
    Read,
    Write,
}

type Job = Box<dyn FnOnce() + Send>;

#[derive(Default)]
pub(crate) struct JobQueue {
    state: Mutex<Jobs>,
    arrived: Condvar,
}

#[derive(Default)]
struct Jobs {
    reads: VecDeque<Job>,
    writes: VecDeque<Job>,
    taken: usize,
    threads: usize,
    idle_threads: usize,
    closed: bool,
}

impl Jobs {
    fn waiting(&self) -> usize {
        self.reads.len() + self.writes.len()
    }

    fn pop(&mut self) -> Option<Job> {
        self.taken += 1;
        let writes_turn = self.reads.is_empty() || self.taken.is_multiple_of(WRITES_TURN_EVERY);
        if writes_turn && !self.writes.is_empty() { &mut self.writes } else { &mut self.reads }.pop_front()
    }
}

impl JobQueue {
    pub fn run(self: &Arc<Self>, direction: Direction, job: Job) {
        let mut jobs = self.state.lock().unwrap();
        let short_of_threads = jobs.waiting() >= jobs.idle_threads && jobs.threads < MAX_THREADS;
        if short_of_threads && spawn("kvkeep-disk", self, Self::run_jobs).is_ok() {
            jobs.threads += 1;
        }
        if jobs.threads == 0 {
            drop(jobs);
            return job();
        }
        if direction == Direction::Read { &mut jobs.reads } else { &mut jobs.writes }.push_back(job);
        let any_idle = jobs.idle_threads > 0;
        drop(jobs);
        if any_idle {
            self.arrived.notify_one();
        }
    }

    fn run_jobs(self: &Arc<Self>) {
        while let Some(job) = self.next() {
            job();
        }
    }

    /// Lets the threads leave as soon as they are idle.
    pub fn close(&self) {
        self.state.lock().unwrap().closed = true;
        self.arrived.notify_all();
    }

    /// With `None`, the calling thread is counted out.
    fn next(&self) -> Option<Job> {
        let mut jobs = self.state.lock().unwrap();
        jobs.idle_threads += 1;
        let nothing = |jobs: &mut Jobs| jobs.waiting() == 0 && !jobs.closed;
        jobs = self.arrived.wait_timeout_while(jobs, SPARE_THREAD_WAIT, nothing).unwrap().0;
        jobs.idle_threads -= 1;
        jobs.threads -= usize::from(jobs.waiting() == 0);
        jobs.pop()
    }
}
