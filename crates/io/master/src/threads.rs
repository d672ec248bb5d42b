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
};

use anyhow::anyhow;
use parking_lot::Mutex;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

#[derive(Clone)]
pub struct Threads {
    failures: UnboundedSender<anyhow::Error>,
}

impl Threads {
    /// Also gives the failures.
    pub fn new() -> (Self, UnboundedReceiver<anyhow::Error>) {
        let (failures, failed) = unbounded_channel();
        (Self { failures }, failed)
    }

    pub fn spawn(
        &self,
        name: &'static str,
        work: impl FnOnce() -> anyhow::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let failures = self.failures.clone();
        let run = move || {
            let outcome = catch_unwind(AssertUnwindSafe(work));
            if let Err(error) = outcome.unwrap_or_else(|_| Err(anyhow!("the {name} thread panicked"))) {
                let _ = failures.send(error);
            }
        };
        thread::Builder::new().name(name.into()).spawn(run).map(drop)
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
