//! Gets each request to the primary, whoever that is by now, and each lookup answered by a majority of masters.
//!
//! Every sending to the primary has its own request id, so a reply is only ever taken for the sending that it answers.
//!
//! What the primary has no time for waits here, where it costs the primary nothing and holds up no lookup.

mod lookups;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use kvkeep_protocol::{
    ConnectionId, Epoch, KeyDigest, ObjectId, RequestId, Time,
    control::{Announce, PrimaryFinder, ToMaster},
    limits::{MAX_BATCH, REQUEST_WINDOW},
    objects::{Reply, Request},
    probe,
};

use self::lookups::Lookups;
use crate::{
    CallId, Effect,
    timing::{Backoff, earliest},
};

#[derive(Default)]
pub(crate) struct Masters {
    finder: PrimaryFinder,
    primary: Option<(ConnectionId, Epoch)>,
    lookups: Lookups,
    /// By the id that the call knows, which is never sent.
    asks: BTreeMap<RequestId, Ask>,
    /// From the id of each sending that may still be answered to its ask.
    sendings: BTreeMap<RequestId, RequestId>,
    /// New puts, and all else. The primary may turn the first away while it takes the second.
    queues: [Queue; 2],
    last_id: u64,
}

#[derive(Default)]
struct Queue {
    /// The newest call goes first. In an overload the oldest would be served just as their deadlines passed.
    unsent: BTreeSet<(Reverse<CallId>, RequestId)>,
    sent_keys: usize,
    /// How much of [`REQUEST_WINDOW`] is shut. A refusal shuts all of it, and each answered key opens it by one.
    shut: usize,
    backoff: Backoff,
    retry_at: Option<Time>,
}

struct Ask {
    call: CallId,
    request: Request,
    sending: Option<RequestId>,
    /// Whether an earlier sending may have taken effect.
    resent: bool,
}

impl Ask {
    fn queue(&self) -> usize {
        usize::from(matches!(self.request, Request::Reserve(_)))
    }
}

pub(crate) struct Answered {
    pub call: CallId,
    pub id: RequestId,
    pub reply: Reply,
    pub resent: bool,
}

impl Masters {
    pub fn is_connected(&self) -> bool {
        self.finder.masters().next().is_some()
    }

    pub fn wake_at(&self) -> Option<Time> {
        earliest([self.queues[0].retry_at, self.queues[1].retry_at, self.lookups.wake_at()])
    }

    pub fn announced(&mut self, now: Time, connection: ConnectionId, announce: Announce, out: &mut Vec<Effect>) {
        self.finder.announced(connection, announce);
        self.follow_primary(now, connection, out);
    }

    pub fn closed(&mut self, now: Time, connection: ConnectionId, out: &mut Vec<Effect>) {
        self.finder.closed(connection);
        self.follow_primary(now, connection, out);
    }

    fn follow_primary(&mut self, now: Time, changed: ConnectionId, out: &mut Vec<Effect>) {
        self.lookups.reconsider(now, changed);
        if self.primary != self.finder.primary() {
            self.primary = self.finder.primary();
            (self.sendings, self.queues) = Default::default();
            for (&id, ask) in &mut self.asks {
                self.queues[ask.queue()].unsent.insert((Reverse(ask.call), id));
                if ask.sending.take().is_some() {
                    probe::reached("client: resent to a new primary");
                    ask.resent = true;
                }
            }
        }
        self.send_due(now, out);
    }

    /// A lookup leaves at the next [`Self::flush`].
    pub fn ask(&mut self, now: Time, call: CallId, request: Request, out: &mut Vec<Effect>) -> RequestId {
        let id = next_id(&mut self.last_id);
        if let Request::Lookup(lookup) = request {
            self.last_id += 1;
            self.lookups.begin(id, call, lookup);
        } else {
            self.enqueue(id, Ask { call, request, sending: None, resent: false });
            self.send_due(now, out);
        }
        id
    }

    /// Call after every batch of inputs.
    pub fn flush(&mut self, now: Time, out: &mut Vec<Effect>) {
        self.lookups.flush(now, &self.finder, out);
        self.send_due(now, out);
    }

    /// Sent once at most: reservations also end with their connection, their epoch and their deadline.
    pub fn abort(&mut self, reservations: &[(KeyDigest, ObjectId)], out: &mut Vec<Effect>) {
        reservations.chunks(MAX_BATCH).for_each(|batch| self.tell(Request::Abort(batch.to_vec()), out));
    }

    pub fn has_primary(&self) -> bool {
        self.primary.is_some()
    }

    /// Sends a request that has no answer, if there is a primary to hear it.
    pub fn tell(&mut self, request: Request, out: &mut Vec<Effect>) {
        let Some((primary, _)) = self.primary else { return };
        out.push(Effect::Send(primary, ToMaster::Request(next_id(&mut self.last_id), request)));
    }

    /// Returns whether the request may have taken effect.
    pub fn forget(&mut self, id: RequestId) -> bool {
        let Some(ask) = self.asks.remove(&id) else { return self.lookups.forget(id).is_some() };
        let queue = &mut self.queues[ask.queue()];
        queue.unsent.remove(&(Reverse(ask.call), id));
        if let Some(sending) = ask.sending {
            self.sendings.remove(&sending);
            queue.sent_keys -= ask.request.batch_len();
        }
        ask.sending.is_some() || ask.resent
    }

    /// One reply may settle several lookups.
    pub fn replied(&mut self, now: Time, from: ConnectionId, sending: RequestId, reply: Reply) -> Vec<Answered> {
        let Some(id) = self.sendings.remove(&sending) else {
            return self.lookups.replied(now, from, self.primary.map(|(primary, _)| primary), sending, reply);
        };
        let mut ask = self.asks.remove(&id).expect("a sending is forgotten with its ask");
        let (queue, keys) = (&mut self.queues[ask.queue()], ask.request.batch_len());
        queue.sent_keys -= keys;
        if !matches!(reply, Reply::NotPrimary | Reply::Overloaded) {
            (queue.shut, queue.backoff) = (queue.shut.saturating_sub(keys), Backoff::default());
            return vec![Answered { call: ask.call, id, reply, resent: ask.resent }];
        }
        queue.shut = REQUEST_WINDOW;
        queue.backoff.wait(now);
        ask.sending = None;
        ask.resent |= reply == Reply::NotPrimary;
        self.enqueue(id, ask);
        Vec::new()
    }

    fn enqueue(&mut self, id: RequestId, ask: Ask) {
        self.queues[ask.queue()].unsent.insert((Reverse(ask.call), id));
        self.asks.insert(id, ask);
    }

    /// A window that is shut still lets one request through at a time.
    fn send_due(&mut self, now: Time, out: &mut Vec<Effect>) {
        let Some((primary, _)) = self.primary else { return };
        for queue in &mut self.queues {
            queue.retry_at = queue.backoff.pending(now);
            while queue.retry_at.is_none()
                && queue.sent_keys + queue.shut <= REQUEST_WINDOW
                && let Some((_, id)) = queue.unsent.pop_first()
            {
                let ask = self.asks.get_mut(&id).expect("a forgotten ask leaves its queue");
                queue.sent_keys += ask.request.batch_len();
                let sending = *ask.sending.insert(next_id(&mut self.last_id));
                self.sendings.insert(sending, id);
                out.push(Effect::Send(primary, ToMaster::Request(sending, ask.request.clone())));
            }
        }
    }
}

fn next_id(last: &mut u64) -> RequestId {
    *last += 1;
    RequestId(*last)
}
