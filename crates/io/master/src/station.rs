//! Threads that the core thread hands work to, and when they sleep.
//!
//! In a virtual machine, waking a thread costs the waker 10 to 30 microseconds. So the core thread wakes at most one
//! station a turn, and that one wakes the others. In a [`Rush`] nobody wakes anyone: each looks for work between naps.
//!
//! Invariant: a station waits without a time limit only while it has no work and no other station to wake.

use std::{
    future::poll_fn,
    io, mem,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Poll, Waker},
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle};

use crate::threads::Threads;

/// In a rush, a thread looks for work no more often than this. The kernel adds some 50 microseconds.
pub const NAP: Duration = Duration::from_micros(100);

/// Whether requests come so fast that naps cost less than wakes. The core thread decides.
#[derive(Clone, Default)]
pub struct Rush(Arc<AtomicBool>);

impl Rush {
    /// Above what a few clients that each wait for a reply can send, since naps add to their every round trip.
    const REQUESTS_PER_S: f64 = 60_000.0;

    pub fn is_on(&self) -> bool {
        self.0.load(Relaxed)
    }

    /// It ends only at half the rate that begins it.
    pub fn observe(&self, requests: usize, span: Duration) {
        let needed = Self::REQUESTS_PER_S * span.as_secs_f64() / if self.is_on() { 2.0 } else { 1.0 };
        self.0.store(requests as f64 > needed, Relaxed);
    }
}

/// The stations that were given work while they slept. Dropping this wakes them.
#[derive(Default)]
pub struct Sleepers {
    first: Option<(Waker, Arc<dyn Relay>)>,
    others: Vec<Waker>,
}

trait Relay {
    /// Returns the station's waker if it has gone to sleep again.
    fn pass_on(&self, others: Vec<Waker>) -> Option<Waker>;
}

impl Drop for Sleepers {
    fn drop(&mut self) {
        let Some((first, relay)) = self.first.take() else { return };
        let again = if self.others.is_empty() { None } else { relay.pass_on(mem::take(&mut self.others)) };
        again.unwrap_or(first).wake();
    }
}

pub struct Mailbox<T>(Arc<Mutex<Slot<T>>>);

struct Slot<T> {
    items: Vec<T>,
    to_wake: Vec<Waker>,
    sleeper: Option<Waker>,
}

impl<T> Relay for Mutex<Slot<T>> {
    fn pass_on(&self, others: Vec<Waker>) -> Option<Waker> {
        let mut slot = self.lock();
        slot.to_wake.extend(others);
        slot.sleeper.take()
    }
}

impl<T> Clone for Mailbox<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T: Send + 'static> Mailbox<T> {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new(Slot { items: Vec::new(), to_wake: Vec::new(), sleeper: None })))
    }

    pub fn post(&self, item: T, sleepers: &mut Sleepers) {
        let mut slot = self.0.lock();
        slot.items.push(item);
        match (slot.sleeper.take(), &sleepers.first) {
            (Some(sleeper), None) => sleepers.first = Some((sleeper, self.0.clone())),
            (sleeper, _) => sleepers.others.extend(sleeper),
        }
    }

    /// Starts a thread with a runtime of its own. Whenever the tasks that were ready there have run, it gives `work`
    /// all that has been posted, which in a rush may be nothing.
    pub fn serve(
        &self,
        name: &'static str,
        threads: &Threads,
        runtime: &mut Builder,
        rush: Rush,
        mut work: impl FnMut(&mut Vec<T>) -> anyhow::Result<()> + Send + 'static,
    ) -> io::Result<Handle> {
        let (runtime, mailbox) = (runtime.build()?, self.clone());
        let handle = runtime.handle().clone();
        // A task, and not the runtime's main future, so that it queues behind the sockets that the same poll found.
        let serving = runtime.spawn(async move {
            let (mut items, mut awake_since) = (Vec::new(), Instant::now());
            loop {
                mailbox.take(&mut items, &rush).await;
                work(&mut items)?;
                items.clear();
                if rush.is_on() && awake_since.elapsed() < NAP {
                    thread::sleep(NAP);
                }
                awake_since = Instant::now();
                tokio::task::yield_now().await;
            }
        });
        threads.drive(name, runtime, serving)?;
        Ok(handle)
    }

    async fn take(&self, items: &mut Vec<T>, rush: &Rush) {
        let to_wake = poll_fn(|context| {
            let mut slot = self.0.lock();
            if slot.items.is_empty() && slot.to_wake.is_empty() && !rush.is_on() {
                slot.sleeper = Some(context.waker().clone());
                return Poll::Pending;
            }
            mem::swap(items, &mut slot.items);
            Poll::Ready(mem::take(&mut slot.to_wake))
        });
        to_wake.await.into_iter().for_each(Waker::wake);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use super::*;

    #[test]
    fn every_item_arrives_in_order_as_rushes_come_and_go() {
        let ((threads, _failures), rush, (done, arrived)) = (Threads::new(), Rush::default(), channel());
        let mailboxes = [0, 1, 2].map(|station| {
            let (mailbox, done) = (Mailbox::new(), done.clone());
            let work =
                move |items: &mut Vec<usize>| Ok(items.iter().try_for_each(|&item| done.send((station, item)))?);
            mailbox.serve("test", &threads, &mut Builder::new_current_thread(), rush.clone(), work).unwrap();
            mailbox
        });
        for round in 0..1000 {
            rush.observe(if round % 7 == 0 { usize::MAX } else { 0 }, Duration::from_secs(1));
            let mut sleepers = Sleepers::default();
            for item in [2 * round, 2 * round + 1] {
                (0..3).for_each(|station| mailboxes[(round + station) % 3].post(item, &mut sleepers));
            }
            drop(sleepers);
            let mut next = [2 * round; 3];
            for _ in 0..6 {
                let (station, item) = arrived.recv_timeout(Duration::from_secs(60)).unwrap();
                assert_eq!(mem::replace(&mut next[station], item + 1), item);
            }
        }
    }
}
