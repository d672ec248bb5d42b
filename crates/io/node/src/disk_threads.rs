//! The threads that wait for one device. They start on demand and leave when idle.

use std::{
    sync::{Arc, Condvar, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use kvkeep_node::{Direction, DriveQueue};
use kvkeep_protocol::{Time, mount::Gauge};

use crate::system::spawn;

const SPARE_THREAD_WAIT: Duration = Duration::from_secs(5);

type Job = Box<dyn FnOnce() + Send>;

pub(crate) struct DiskThreads {
    origin: Instant,
    state: Mutex<State>,
    arrived: Condvar,
}

#[derive(Default)]
struct State {
    /// It bounds the I/Os in flight, and so the threads.
    queue: DriveQueue<Job>,
    /// Those that have no job: asleep, or on their way to the queue.
    idle_threads: usize,
    closed: bool,
}

impl Default for DiskThreads {
    fn default() -> Self {
        Self { origin: Instant::now(), state: Mutex::default(), arrived: Condvar::new() }
    }
}

impl DiskThreads {
    /// Queues an I/O of about this many bytes.
    pub fn run(self: &Arc<Self>, direction: Direction, bytes: u64, job: Job) {
        let mut state = self.state();
        let was_ready = state.queue.ready();
        state.queue.push(self.now(), direction, bytes, job);
        if state.queue.ready() > was_ready {
            self.call_a_thread(state);
        }
    }

    pub fn is_behind(&self, direction: Direction) -> bool {
        self.state().queue.is_behind(self.now(), direction)
    }

    pub fn measure(&self, direction: Direction) -> (Gauge, bool) {
        self.state().queue.measure(self.now(), direction)
    }

    /// For another disk, once the last one's I/O has ended.
    pub fn reopen(&self) {
        self.state().closed = false;
    }

    /// Lets the threads leave as soon as they are idle.
    pub fn close(&self) {
        self.state().closed = true;
        self.arrived.notify_all();
    }

    fn now(&self) -> Time {
        Time(self.origin.elapsed())
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    fn call_a_thread(self: &Arc<Self>, mut state: MutexGuard<'_, State>) {
        if state.queue.ready() <= state.idle_threads {
            drop(state);
            return self.arrived.notify_one();
        }
        state.idle_threads += 1;
        drop(state);
        if spawn("kvkeep-disk", self, |threads| threads.work(SPARE_THREAD_WAIT)).is_err() {
            // A process that can start no thread lends this one, until the queue is empty.
            self.work(Duration::ZERO);
        }
    }

    /// Runs jobs until there has been none for `patience`.
    fn work(self: &Arc<Self>, patience: Duration) {
        let mut state = self.state();
        loop {
            let has_no_job = |state: &mut State| state.queue.ready() == 0 && !state.closed;
            state = self.arrived.wait_timeout_while(state, patience, has_no_job).unwrap().0;
            state.idle_threads -= 1;
            let Some((issued, job)) = state.queue.pop(self.now()) else { return };
            drop(state);
            job();
            state = self.state();
            let was_ready = state.queue.ready();
            state.queue.finish(self.now(), issued);
            state.idle_threads += 1;
            // This thread takes the room that its own job has left. A depth that has grown needs others.
            for _ in was_ready + 1..state.queue.ready() {
                self.call_a_thread(state);
                state = self.state();
            }
        }
    }
}
