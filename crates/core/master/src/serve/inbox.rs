//! The events that wait for a master's core thread, and which requests are turned away.
//!
//! Invariant: each turn takes every urgent event, and then a bounded amount from each of the other queues. So a heartbeat
//! waits for no queue, a commit waits for no new put, and a request is never handled before an urgent event that came earlier.

use std::{collections::VecDeque, time::Duration};

use kvkeep_protocol::{
    RequestId, Time,
    control::ToMaster,
    limits::{MAX_BATCH, REQUEST_WINDOW},
    mount::NodeMessage,
    objects::{Reply, Request},
};

/// Work is counted in keys put. This much takes about a millisecond.
const TURN_WORK: u32 = 512;
/// Once new puts wait this long, their clients are told to slow down.
const SLOW_AFTER: Duration = Duration::from_millis(50);
/// With this much work in new puts waiting, further ones are refused. It holds a prefix from each of 8,000 clients.
const MAX_WORK: u32 = 512 * TURN_WORK;
/// No message counts for more. It is both of a client's windows, each with one request over.
pub const MAX_MESSAGE_WORK: u32 = 2 * (REQUEST_WINDOW + MAX_BATCH) as u32;

pub struct Inbox<E> {
    urgent: Vec<E>,
    ahead: Queue<E>,
    behind: Queue<E>,
}

/// Which queue an event joins, and with how much work.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Priority {
    Urgent,
    /// What ends work that is nearly done, such as commits.
    AheadOfPuts(u32),
    /// New puts, and what must not overtake them.
    BehindPuts(u32),
}

/// What to do with a message from a client, a node or an operator.
#[derive(Debug, PartialEq)]
pub struct Admission {
    /// `None` if it is shed.
    pub priority: Option<Priority>,
    /// What its sender must be told at once.
    pub reply: Option<(RequestId, Reply)>,
}

struct Queue<E> {
    /// With its work, and when it came.
    events: VecDeque<(u32, Time, E)>,
    work: u32,
}

impl<E> Queue<E> {
    fn new() -> Self {
        Self { events: VecDeque::new(), work: 0 }
    }

    fn push(&mut self, now: Time, work: u32, event: E) {
        self.work += work;
        self.events.push_back((work, now, event));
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

impl<E> Default for Inbox<E> {
    fn default() -> Self {
        Self { urgent: Vec::new(), ahead: Queue::new(), behind: Queue::new() }
    }
}

impl<E> Inbox<E> {
    pub fn is_empty(&self) -> bool {
        self.urgent.is_empty() && self.ahead.events.is_empty() && self.behind.events.is_empty()
    }

    pub fn admit(&self, now: Time, message: &ToMaster) -> Admission {
        let is_slow = self.behind.events.front().is_some_and(|&(_, came, _)| now - came > SLOW_AFTER);
        let is_full = self.behind.work > MAX_WORK;
        let priority = match message {
            ToMaster::Node(..) => Some(Priority::Urgent),
            ToMaster::Admin(..)
            | ToMaster::AdminOf(..)
            | ToMaster::Request(_, Request::Commit(_) | Request::Remove { .. }) => {
                Some(Priority::AheadOfPuts(work(message)))
            }
            ToMaster::Request(_, Request::Reserve(_)) if is_full => None,
            // Only hints, of which an overload brings a flood.
            ToMaster::Request(_, Request::Slow(_)) if is_slow || is_full => None,
            ToMaster::Request(_, Request::Unreachable(disks)) if (is_slow || is_full) && !disks.is_empty() => None,
            ToMaster::Request(..) => Some(Priority::BehindPuts(work(message))),
            ToMaster::Relay(_) => None,
        };
        let reply = match *message {
            ToMaster::Request(id, Request::Reserve(_)) if is_full => {
                metrics::counter!("kvkeep_master_shed_requests_total").increment(1);
                Some((id, Reply::Overloaded))
            }
            ToMaster::Request(id, Request::Reserve(_)) if is_slow => Some((id, Reply::Queued)),
            _ => None,
        };
        Admission { priority, reply }
    }

    pub fn push(&mut self, now: Time, priority: Priority, event: E) {
        match priority {
            Priority::Urgent => self.urgent.push(event),
            Priority::AheadOfPuts(work) => self.ahead.push(now, work, event),
            Priority::BehindPuts(work) => self.behind.push(now, work, event),
        }
    }

    pub fn take_turn(&mut self, events: &mut Vec<E>) {
        events.append(&mut self.urgent);
        self.ahead.take_turn(events);
        self.behind.take_turn(events);
    }
}

/// What a message costs the core thread, in keys put.
pub fn work(message: &ToMaster) -> u32 {
    let keys = match message {
        // Each key that is only named may need a pin or a keep of its own.
        ToMaster::Request(_, request @ Request::Reserve(it)) => request.batch_len() + it.leading.len() / 4,
        ToMaster::Request(_, request) => request.batch_len(),
        ToMaster::Node(_, NodeMessage::Report { copies, .. } | NodeMessage::Listed { copies, .. }) => {
            copies.0.len() / 256
        }
        ToMaster::Node(_, NodeMessage::Digests { ranges, .. }) => ranges.len() / 64,
        ToMaster::Node(..) | ToMaster::Relay(_) => 0,
        // A status lists every namespace.
        ToMaster::Admin(..) | ToMaster::AdminOf(..) => 2 * TURN_WORK as usize,
    };
    keys.clamp(1, MAX_MESSAGE_WORK as usize) as u32
}

#[cfg(test)]
mod tests {
    use kvkeep_protocol::objects::Reserve;

    use super::*;

    #[test]
    fn a_heartbeat_and_a_commit_pass_a_full_queue_of_puts() {
        let (mut inbox, start) = (Inbox::default(), Time::default());
        let later = start + 2 * SLOW_AFTER;
        let take = |inbox: &mut Inbox<_>| {
            let mut events = Vec::new();
            inbox.take_turn(&mut events);
            events
        };
        let reserve = Reserve::new(Vec::new(), 1);
        let reserve = ToMaster::Request(RequestId(1), Request::Reserve(reserve));
        let reply = |inbox: &Inbox<_>, now| inbox.admit(now, &reserve).reply.map(|(_, reply)| reply);
        while reply(&inbox, start).is_none() {
            inbox.push(start, Priority::BehindPuts(TURN_WORK / 2), "reserve");
        }
        inbox.push(start, Priority::BehindPuts(1), "abort");
        inbox.push(start, Priority::AheadOfPuts(1), "commit");
        inbox.push(start, Priority::Urgent, "heartbeat");

        assert_eq!(reply(&inbox, start), Some(Reply::Overloaded));
        assert_eq!(take(&mut inbox), ["heartbeat", "commit", "reserve", "reserve"]);
        assert_eq!(reply(&inbox, later), Some(Reply::Queued));
        while *take(&mut inbox).last().unwrap() != "abort" {}
        assert_eq!(reply(&inbox, later), None);
    }
}
