//! The threads that move a node's bytes.
//!
//! Each has a runtime of its own, and a task stays on the thread that it was given. A socket that becomes ready then wakes
//! the very thread that will read it. In a shared runtime one thread waits for all sockets, and has to wake the others.

use std::{
    io,
    num::NonZero,
    sync::{Arc, Mutex, mpsc},
    thread::{self, available_parallelism},
};

use kvkeep_host::open_file_limit;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio_util::sync::CancellationToken;

/// One moves 1 to 4 GB/s.
pub(crate) const THREADS_PER_DISK: usize = 16;
/// A runtime takes up to four descriptors, so the threads take at most a sixteenth of what the process may open.
const DESCRIPTOR_LIMIT_PER_THREAD: usize = 64;

/// Dropping it drops their tasks and waits for none, so it may be dropped anywhere, even by one of them.
pub(crate) struct LaneThreads {
    first: Handle,
    spawner: Spawner,
    stop: CancellationToken,
}

/// Gives tasks to the threads, without keeping them alive.
#[derive(Clone)]
pub(crate) struct Spawner(Arc<Mutex<Runtimes>>);

#[derive(Default)]
struct Runtimes {
    running: Vec<Handle>,
    /// The threads that have not been needed yet. Each waits to be sent a runtime.
    spare: Vec<mpsc::Sender<Runtime>>,
}

impl LaneThreads {
    /// At most one for each core. All start here, so they have this thread's cores and network namespace.
    pub fn start(most: usize) -> io::Result<Self> {
        let cores = available_parallelism().map_or(1, NonZero::get);
        let affordable = open_file_limit() / DESCRIPTOR_LIMIT_PER_THREAD;
        let (mut runtimes, stop) = (Runtimes::default(), CancellationToken::new());
        for _ in 0..most.min(cores).min(affordable).max(1) {
            let ((sender, receiver), stop) = (mpsc::channel::<Runtime>(), stop.clone());
            thread::Builder::new().name("kvkeep-lane".into()).stack_size(512 << 10).spawn(move || {
                let Ok(runtime) = receiver.recv() else { return };
                runtime.block_on(stop.cancelled());
                runtime.shutdown_background();
            })?;
            runtimes.spare.push(sender);
        }
        let first = runtimes.start_spare()?;
        Ok(Self { first, spawner: Spawner(Arc::new(Mutex::new(runtimes))), stop })
    }

    /// The first thread's runtime.
    pub fn handle(&self) -> &Handle {
        &self.first
    }

    pub fn spawner(&self) -> &Spawner {
        &self.spawner
    }
}

impl Drop for LaneThreads {
    fn drop(&mut self) {
        *self.spawner.0.lock().unwrap() = Runtimes::default();
        self.stop.cancel();
    }
}

impl Spawner {
    /// Runs a task on the thread that has the fewest, or drops it if the threads have stopped.
    pub fn spawn(&self, task: impl Future<Output: Send> + Send + 'static) {
        let least_busy = self.0.lock().unwrap().least_busy();
        if let Some(runtime) = least_busy {
            runtime.spawn(task);
        }
    }
}

impl Runtimes {
    fn least_busy(&mut self) -> Option<Handle> {
        let tasks = |runtime: &Handle| runtime.metrics().num_alive_tasks();
        let least_busy = self.running.iter().min_by_key(|runtime| tasks(runtime))?.clone();
        if tasks(&least_busy) == 0 || self.spare.is_empty() {
            return Some(least_busy);
        }
        // A process that is out of descriptors makes do with the threads that it has.
        Some(self.start_spare().unwrap_or(least_busy))
    }

    fn start_spare(&mut self) -> io::Result<Handle> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let handle = runtime.handle().clone();
        self.spare.pop().expect("the caller has checked").send(runtime).expect("a spare thread waits for this");
        self.running.push(handle.clone());
        Ok(handle)
    }
}
