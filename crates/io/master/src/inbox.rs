//! The events that wait for the core thread.
//!
//! Invariant: each turn takes every urgent event, and then a bounded amount from each of the other queues. So a heartbeat
//! waits for no queue, a commit waits for no new put, and a request is never handled before an urgent event that came earlier.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex};

/// Work is counted in keys put. This much takes about a millisecond.
pub const TURN_WORK: u32 = 512;
/// Once new puts wait this long, their clients are told to slow down.
const SLOW_AFTER: Duration = Duration::from_millis(50);
/// With this much work in new puts waiting, further ones are refused. It holds a prefix from each of 8,000 clients.
const MAX_WORK: u32 = 512 * TURN_WORK;

pub struct Inbox<E> {
    queues: Mutex<Queues<E>>,
    filled: Condvar,
}

struct Queues<E> {
    urgent: Vec<E>,
    /// What ends work that is nearly done, such as commits.
    ahead: Queue<E>,
    /// New puts, and what must not overtake them.
    behind: Queue<E>,
}

struct Queue<E> {
    /// With its work, and when it came.
    events: VecDeque<(u32, Instant, E)>,
    work: u32,
}

/// How the queue of new puts stands.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Backlog {
    Short,
    Slow,
    Full,
}

impl<E> Queue<E> {
    fn new() -> Self {
        Self { events: VecDeque::new(), work: 0 }
    }

    fn push(&mut self, work: u32, event: E) {
        self.work += work;
        self.events.push_back((work, Instant::now(), event));
    }

    fn take_turn(&mut self, events: &mut Vec<E>) {
        let mut taken = 0;
        while let Some((work, _, event)) = self.events.pop_front_if(|_| taken < TURN_WORK) {
            taken += work;
            events.push(event);
        }
        self.work -= taken;
    }
}

impl<E> Queues<E> {
    fn is_empty(&self) -> bool {
        self.urgent.is_empty() && self.ahead.events.is_empty() && self.behind.events.is_empty()
    }
}

impl<E> Inbox<E> {
    pub fn new() -> Self {
        let queues = Queues { urgent: Vec::new(), ahead: Queue::new(), behind: Queue::new() };
        Self { queues: Mutex::new(queues), filled: Condvar::new() }
    }

    pub fn urgent(&self, event: E) {
        self.queues.lock().urgent.push(event);
        self.filled.notify_one();
    }

    pub fn ahead_of_puts(&self, work: u32, event: E) {
        self.queues.lock().ahead.push(work, event);
        self.filled.notify_one();
    }

    pub fn behind_puts(&self, work: u32, event: E) {
        self.queues.lock().behind.push(work, event);
        self.filled.notify_one();
    }

    pub fn backlog(&self, now: Instant) -> Backlog {
        let puts = &self.queues.lock().behind;
        match puts.events.front() {
            _ if puts.work > MAX_WORK => Backlog::Full,
            Some((_, came, _)) if now.saturating_duration_since(*came) > SLOW_AFTER => Backlog::Slow,
            _ => Backlog::Short,
        }
    }

    /// Takes one turn's events, waiting until `deadline` if there are none. Returns whether it left any.
    pub fn take(&self, deadline: Instant, events: &mut Vec<E>) -> bool {
        let mut queues = self.queues.lock();
        self.filled.wait_while_until(&mut queues, |queues| queues.is_empty(), deadline);
        events.append(&mut queues.urgent);
        queues.ahead.take_turn(events);
        queues.behind.take_turn(events);
        !queues.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_heartbeat_and_a_commit_pass_a_full_queue_of_puts() {
        let (inbox, start) = (Inbox::new(), Instant::now());
        let take = || {
            let mut events = Vec::new();
            inbox.take(Instant::now(), &mut events);
            events
        };
        while inbox.backlog(start) == Backlog::Short {
            inbox.behind_puts(TURN_WORK / 2, "reserve");
        }
        inbox.behind_puts(1, "abort");
        inbox.ahead_of_puts(1, "commit");
        inbox.urgent("heartbeat");

        assert_eq!(inbox.backlog(start), Backlog::Full);
        assert_eq!(take(), ["heartbeat", "commit", "reserve", "reserve"]);
        assert_eq!(inbox.backlog(Instant::now() + 2 * SLOW_AFTER), Backlog::Slow);
        while *take().last().unwrap() != "abort" {}
        assert_eq!(inbox.backlog(Instant::now() + 2 * SLOW_AFTER), Backlog::Short);
    }
}
