//! Submit and poll. The descriptor is readable exactly while completions wait.

use std::{
    mem,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
    sync::{Arc, Condvar, Mutex, MutexGuard},
    time::Duration,
};

use rustix::event::{EventfdFlags, eventfd};

use crate::{Client, Completion, Error, Operation, Ticket};

/// Collects the completions of one client's operations, for an event loop to poll.
pub struct Queue(Arc<Mailbox<Completion>>);

impl Queue {
    pub fn new() -> Result<Self, Error> {
        Ok(Self(Arc::new(Mailbox::new()?)))
    }

    /// Starts an operation without waiting. Unless this fails, exactly one completion follows.
    pub fn submit(&self, client: &Client, operation: Operation<'static>) -> Result<Ticket, Error> {
        let completions = self.0.clone();
        client.submit(operation, move |completion| completions.push(completion))
    }

    /// Takes the completions that have arrived, after waiting up to `timeout` for the first.
    pub fn poll(&self, timeout: Duration) -> Vec<Completion> {
        self.0.take(timeout)
    }
}

impl AsFd for Queue {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

/// A list whose descriptor is readable exactly while it is not empty. The Python package has a queue of its own on it.
#[doc(hidden)]
pub struct Mailbox<T> {
    items: Mutex<Vec<T>>,
    arrived: Condvar,
    signal: OwnedFd,
}

impl<T> Mailbox<T> {
    pub fn new() -> Result<Self, Error> {
        let signal = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK).map_err(std::io::Error::from)?;
        Ok(Self { items: Mutex::default(), arrived: Condvar::new(), signal })
    }

    pub fn push(&self, item: T) {
        let mut items = self.items.lock().unwrap();
        items.push(item);
        rustix::io::write(&self.signal, &1u64.to_ne_bytes()).expect("the counter is far from full");
        self.arrived.notify_all();
    }

    /// Waits up to `timeout` for the first item.
    pub fn wait(&self, timeout: Duration) {
        drop(self.when_filled(timeout));
    }

    /// Takes every item, after waiting up to `timeout` for the first.
    pub fn take(&self, timeout: Duration) -> Vec<T> {
        let mut items = self.when_filled(timeout);
        // It fails only if the counter is zero already.
        let _ = rustix::io::read(&self.signal, &mut [0; 8]);
        mem::take(&mut items)
    }

    fn when_filled(&self, timeout: Duration) -> MutexGuard<'_, Vec<T>> {
        self.arrived.wait_timeout_while(self.items.lock().unwrap(), timeout, |items| items.is_empty()).unwrap().0
    }
}

impl<T> AsFd for Mailbox<T> {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.signal.as_fd()
    }
}
