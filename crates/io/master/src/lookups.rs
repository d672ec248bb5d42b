//! The tasks that answer lookups, one for each of the threads that serve connections.
//!
//! A task takes one turn, and then lets its thread read whatever has arrived. So in an overload the lookups wait in the
//! [`LookupQueue`], which chooses among them, and not in the sockets, where all would grow late alike.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use kvkeep_consensus::PollReply;
use kvkeep_master::{LookupQueue, Lookups, Turn, Waiting};
use kvkeep_net::FrameSender;
use kvkeep_protocol::{
    Address, RequestId, TenantId, Time,
    control::FromMaster,
    frame,
    limits::{LOOKUP_WINDOW, MAX_PREFIX_BATCH},
    objects::{Lookup, Reply},
};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, OwnedSemaphorePermit},
    task::yield_now,
    time::timeout,
};

use crate::peers::{Frame, Peers};

/// How often lookups that wait are looked over when nothing happens.
const RECHECK: Duration = Duration::from_millis(2);
/// How often an idle queue is told that the master is running.
const PULSE: Duration = Duration::from_millis(100);
/// The weight of lookups that are read from one connection before any is answered.
pub const WINDOW: usize = LOOKUP_WINDOW + MAX_PREFIX_BATCH;

pub struct Caller {
    pub sender: FrameSender,
    pub request: RequestId,
    /// Its share of its connection's window.
    pub _room: OwnedSemaphorePermit,
}

pub struct LookupService {
    pub state: Lookups,
    queue: Mutex<LookupQueue<Caller>>,
    has_work: Notify,
    peers: Arc<Peers>,
    /// When the master's clock read zero.
    started: Instant,
}

impl LookupService {
    pub fn new(lookups: Lookups, peers: Arc<Peers>, started: Instant) -> Arc<Self> {
        let queue = Mutex::new(LookupQueue::new(lookups.clone(), rand::random()));
        Arc::new(Self { state: lookups, queue, has_work: Notify::new(), peers, started })
    }

    fn now(&self) -> Time {
        Time(self.started.elapsed())
    }

    /// Takes all of these.
    pub fn ask(&self, lookups: &mut Vec<(Caller, TenantId, Lookup)>) {
        if lookups.is_empty() {
            return;
        }
        let mut queue = self.queue.lock();
        let now = self.now();
        for (caller, tenant, lookup) in lookups.drain(..) {
            let others = WINDOW - caller._room.semaphore().available_permits() - lookup.weight();
            queue.push_beside(others, now, caller, tenant, lookup);
        }
        drop(queue);
        self.has_work.notify_one();
    }

    pub fn poll_replied(&self, from: &Address, reply: PollReply) {
        self.queue.lock().poll_replied(from, reply);
        self.has_work.notify_one();
    }

    /// The core thread has published more of the log. It waits for no lock here.
    pub fn log_grew(&self) {
        if self.queue.try_lock().is_none_or(|queue| queue.awaits_log()) {
            self.has_work.notify_one();
        }
    }

    pub async fn run(self: Arc<Self>) {
        loop {
            let (turn, is_idle, has_more) = {
                let mut queue = self.queue.lock();
                let now = self.now();
                queue.awake(now);
                (queue.take_turn(now), queue.is_empty(), queue.has_cleared())
            };
            if has_more {
                self.has_work.notify_one();
            }
            let was_busy = !turn.cleared.is_empty();
            self.carry_out(turn);
            if was_busy {
                yield_now().await;
            } else {
                _ = timeout(if is_idle { PULSE } else { RECHECK }, self.has_work.notified()).await;
            }
        }
    }

    fn carry_out(&self, Turn { polls, cleared, dropped }: Turn<Caller>) {
        for (to, round) in polls {
            self.peers.send_now(&to, &Frame::Poll(round));
        }
        let mut replies = Replies::default();
        let unix_s = kvkeep_host::unix_seconds();
        for waiting in cleared {
            let now = self.now();
            match self.state.answer(waiting.tenant, &waiting.lookup, now - waiting.arrived, unix_s) {
                Some(reply) => replies.add(waiting, reply),
                None => self.queue.lock().put_off(now, waiting),
            }
        }
        for waiting in dropped {
            metrics::counter!("kvkeep_master_shed_requests_total").increment(1);
            replies.add(waiting, Reply::Overloaded);
        }
        replies.send();
    }
}

/// Replies that follow each other to one connection leave together.
#[derive(Default)]
struct Replies {
    to: Option<FrameSender>,
    frames: Vec<u8>,
}

impl Replies {
    fn add(&mut self, waiting: Waiting<Caller>, reply: Reply) {
        let Caller { sender, request, .. } = waiting.caller;
        if !self.to.as_ref().is_some_and(|to| to.is_same_link(&sender)) {
            self.send();
            self.to = Some(sender);
        }
        frame::encode(&FromMaster::Reply(request, reply), &mut self.frames);
    }

    fn send(&mut self) {
        if let Some(to) = self.to.take() {
            to.push(&self.frames, true);
            self.frames.clear();
        }
    }
}
