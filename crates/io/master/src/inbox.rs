//! The events that wait for the core thread.
//!
//! Invariant: each turn takes every urgent event, and then a bounded amount of requests. So a heartbeat waits for no
//! queue, and a request is never handled before an urgent event that came earlier.

use std::{collections::VecDeque, time::Instant};

use parking_lot::{Condvar, Mutex};

/// Work is counted in keys put. This much takes about a millisecond.
pub const TURN_WORK: u32 = 512;
/// With this much work waiting, new puts are shed.
const MAX_WORK: u32 = 64 * TURN_WORK;

pub struct Inbox<E> {
    queues: Mutex<Queues<E>>,
    filled: Condvar,
}

struct Queues<E> {
    urgent: Vec<E>,
    requests: VecDeque<(u32, E)>,
    work: u32,
}

impl<E> Inbox<E> {
    pub fn new() -> Self {
        let queues = Queues { urgent: Vec::new(), requests: VecDeque::new(), work: 0 };
        Self { queues: Mutex::new(queues), filled: Condvar::new() }
    }

    pub fn urgent(&self, event: E) {
        self.queues.lock().urgent.push(event);
        self.filled.notify_one();
    }

    pub fn request(&self, work: u32, event: E) {
        let mut queues = self.queues.lock();
        queues.work += work;
        queues.requests.push_back((work, event));
        drop(queues);
        self.filled.notify_one();
    }

    pub fn is_full(&self) -> bool {
        self.queues.lock().work > MAX_WORK
    }

    /// Takes one turn's events, waiting until `deadline` if there are none. Returns whether it left any.
    pub fn take(&self, deadline: Instant, events: &mut Vec<E>) -> bool {
        let mut queues = self.queues.lock();
        let is_empty = |queues: &mut Queues<E>| queues.urgent.is_empty() && queues.requests.is_empty();
        self.filled.wait_while_until(&mut queues, is_empty, deadline);
        events.append(&mut queues.urgent);
        let mut taken = 0;
        while let Some((work, event)) = queues.requests.pop_front_if(|_| taken < TURN_WORK) {
            taken += work;
            events.push(event);
        }
        queues.work -= taken;
        !queues.requests.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_heartbeat_passes_a_full_queue_of_puts() {
        let inbox = Inbox::new();
        let take = || {
            let mut events = Vec::new();
            inbox.take(Instant::now(), &mut events);
            events
        };
        while !inbox.is_full() {
            inbox.request(TURN_WORK / 2, "reserve");
        }
        inbox.request(1, "commit");
        inbox.urgent("heartbeat");

        assert_eq!(take(), ["heartbeat", "reserve", "reserve"]);
        while *take().last().unwrap() != "commit" {}
        assert!(!inbox.is_full());
    }
}
