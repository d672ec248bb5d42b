//! The threads that the fleet's members run on. Each member stays on one, with its sockets and its timer.

use std::{io, sync::LazyLock, thread, time::Duration};

use tokio::{
    runtime::{Builder, Handle},
    sync::oneshot,
};

/// Over loopback it is the sender that pays for waking the receiver, which a master does not on a real network. A thread
/// that naps before it waits seldom needs waking. The nap counts in every latency.
const NAP: Duration = Duration::from_micros(100);

pub static COUNT: LazyLock<usize> =
    LazyLock::new(|| thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(3)));

/// Where members sort their reports. In a real fleet that takes no core from a master, so here it gets only a few.
pub static REPORTERS: LazyLock<rayon::ThreadPool> = LazyLock::new(|| {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(COUNT.div_ceil(2)).thread_name(|_| "reports".into());
    pool.build().expect("a few threads can be started")
});

/// Dropping it ends the threads and their tasks.
pub struct Threads(Vec<(Handle, oneshot::Sender<()>, thread::JoinHandle<()>)>);

impl Threads {
    pub fn start() -> io::Result<Self> {
        let start = |_| {
            let runtime = Builder::new_current_thread().enable_all().on_thread_park(|| thread::sleep(NAP)).build()?;
            let (handle, (stop, stopped)) = (runtime.handle().clone(), oneshot::channel());
            let thread = thread::Builder::new().name("members".into()).spawn(move || _ = runtime.block_on(stopped))?;
            Ok((handle, stop, thread))
        };
        (0..*COUNT).map(start).collect::<io::Result<_>>().map(Self)
    }

    /// The runtime for the client or node with this number among its kind.
    pub fn of(&self, number: usize) -> &Handle {
        &self.0[number % *COUNT].0
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        for (_, stop, thread) in self.0.drain(..) {
            drop(stop);
            // A panic there has been printed already.
            let _ = thread.join();
        }
    }
}
