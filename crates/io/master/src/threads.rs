//! The master's threads.
//!
//! Invariant: if any fails or panics, the process ends. None is waited for long at a stop, since whatever they were writing
//! is safe to abandon, as it is in a crash.

use std::{
    io,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{
        Arc,
        mpsc::{Sender, channel},
    },
    thread,
    time::Duration,
};

use anyhow::anyhow;
use parking_lot::Mutex;
use tokio::{
    runtime::Runtime,
    sync::{
        mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
        watch,
    },
    task::JoinHandle,
    time::timeout,
};

const CLOSING_TIME: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct Threads {
    failures: UnboundedSender<anyhow::Error>,
    stopping: watch::Sender<()>,
}

impl Threads {
    /// Also gives the failures.
    pub fn new() -> (Self, UnboundedReceiver<anyhow::Error>) {
        let (failures, failed) = unbounded_channel();
        (Self { failures, stopping: watch::Sender::new(()) }, failed)
    }

    pub fn spawn(
        &self,
        name: &'static str,
        work: impl FnOnce() -> anyhow::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let threads = self.clone();
        thread::Builder::new().name(name.into()).spawn(move || threads.run_here(name, work)).map(drop)
    }

    /// For a thread that something else has started.
    pub fn run_here(&self, name: &str, work: impl FnOnce() -> anyhow::Result<()>) {
        let outcome = catch_unwind(AssertUnwindSafe(work));
        if let Err(error) = outcome.unwrap_or_else(|_| Err(anyhow!("the {name} thread panicked"))) {
            let _ = self.failures.send(error);
        }
    }

    /// Drives the runtime until its main task fails, or its sockets are to be closed.
    pub fn drive(&self, name: &'static str, runtime: Runtime, main: JoinHandle<anyhow::Result<()>>) -> io::Result<()> {
        let mut stopping = self.stopping.subscribe();
        self.spawn(name, move || {
            kvkeep_host::run_promptly();
            let outcome = runtime.block_on(async {
                tokio::select! {
                    outcome = main => outcome?,
                    _ = stopping.changed() => Ok(()),
                }
            });
            runtime.shutdown_background();
            outcome
        })
    }

    /// A closed link is what starts the election, and the kernel would free gigabytes before it closed any.
    pub async fn close_sockets(&self) {
        self.stopping.send_replace(());
        let _ = timeout(CLOSING_TIME, self.stopping.closed()).await;
    }

    /// Starts `count` threads that share one queue. With one, tasks are done in order.
    pub fn pool<T: Send + 'static>(
        &self,
        name: &'static str,
        count: usize,
        work: impl FnMut(T) -> anyhow::Result<()> + Clone + Send + 'static,
    ) -> io::Result<Sender<T>> {
        let (sender, tasks) = channel();
        let tasks = Arc::new(Mutex::new(tasks));
        for _ in 0..count {
            let (tasks, work) = (tasks.clone(), work.clone());
            self.spawn(name, move || std::iter::from_fn(|| tasks.lock().recv().ok()).try_for_each(work))?;
        }
        Ok(sender)
    }
}
