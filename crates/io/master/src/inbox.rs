//! The [`Inbox`] of the core thread, shared with the threads that fill it.

use std::time::Instant;

use kvkeep_master::inbox::{Admission, Inbox, Priority};
use kvkeep_protocol::{RequestId, Time, objects::Reply};
use parking_lot::{Condvar, Mutex};

use crate::event::{Event, Received};

pub struct SharedInbox {
    inbox: Mutex<Inbox<Event>>,
    filled: Condvar,
    started: Instant,
}

impl SharedInbox {
    pub fn new() -> Self {
        Self { inbox: Mutex::default(), filled: Condvar::new(), started: Instant::now() }
    }

    pub fn urgent(&self, event: Event) {
        self.push(Priority::Urgent, event);
    }

    pub fn push(&self, priority: Priority, event: Event) {
        let now = Time(self.started.elapsed());
        self.inbox.lock().push(now, priority, event);
        self.filled.notify_one();
    }

    /// Queues a message, or sheds it. Gives what its sender must be told at once.
    pub fn admit(&self, received: Received) -> Option<(RequestId, Reply)> {
        let now = Time(received.arrived - self.started);
        let mut inbox = self.inbox.lock();
        let Admission { priority, reply } = inbox.admit(now, &received.message);
        if let Some(priority) = priority {
            inbox.push(now, priority, Event::Message(received));
            drop(inbox);
            self.filled.notify_one();
        }
        reply
    }

    /// Takes one turn's events, waiting until `deadline` if there are none. Returns whether it left any.
    pub fn take(&self, deadline: Instant, events: &mut Vec<Event>) -> bool {
        let mut inbox = self.inbox.lock();
        self.filled.wait_while_until(&mut inbox, |inbox| inbox.is_empty(), deadline);
        inbox.take_turn(events);
        !inbox.is_empty()
    }
}
