//! Gets each request to the primary, whoever that is by now, and each lookup answered by a majority of masters.
//!
//! Every sending to the primary has its own request id, so a reply is only ever taken for the sending that it answers.

mod lookups;

use std::collections::BTreeMap;

use kvkeep_protocol::{
    ConnectionId, Epoch, KeyDigest, ObjectId, RequestId, Time,
    control::{Announce, PrimaryFinder, ToMaster},
    limits::MAX_BATCH,
    objects::{Reply, Request},
    probe,
};

use self::lookups::Lookups;
use crate::{
    CallId, Effect,
    timing::{Backoff, earliest},
};

/// The most keys of lookups, and of other requests, that a master may owe answers for. At 100 bytes a key, that is well
/// under what a link may queue, so a call of any size is paced by the master.
const MAX_SENT_KEYS: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct Masters {
    finder: PrimaryFinder,
    primary: Option<(ConnectionId, Epoch)>,
    lookups: Lookups,
    /// By the id that the call knows, which is never sent.
    asks: BTreeMap<RequestId, Ask>,
    /// From the id of each sending that may still be answered to its ask.
    sendings: BTreeMap<RequestId, RequestId>,
    sent_keys: usize,
    /// An ask is waiting for room.
    is_blocked: bool,
    last_id: u64,
    wake_at: Option<Time>,
}

struct Ask {
    call: CallId,
    request: Request,
    sending: Option<RequestId>,
    /// Whether an earlier sending may have taken effect.
    resent: bool,
    backoff: Backoff,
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
        earliest([self.wake_at, self.lookups.wake_at()])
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
            for ask in self.asks.values_mut() {
                ask.backoff = Backoff::default();
                if let Some(sending) = ask.sending.take() {
                    probe::reached("client: resent to a new primary");
                    self.sendings.remove(&sending);
                    self.sent_keys -= ask.request.batch_len();
                    ask.resent = true;
                }
            }
        }
        self.drive_all(now, out);
    }

    /// A lookup leaves at the next [`Self::flush`].
    pub fn ask(&mut self, now: Time, call: CallId, request: Request, out: &mut Vec<Effect>) -> RequestId {
        let id = next_id(&mut self.last_id);
        if let Request::Lookup(lookup) = request {
            self.last_id += 1;
            self.lookups.begin(id, call, lookup);
        } else {
            self.asks.insert(id, Ask { call, request, sending: None, resent: false, backoff: Backoff::default() });
            self.drive(now, id, out);
        }
        id
    }

    /// Call after every batch of inputs.
    pub fn flush(&mut self, now: Time, out: &mut Vec<Effect>) {
        self.lookups.flush(now, &self.finder, out);
        if self.is_blocked && self.sent_keys < MAX_SENT_KEYS / 2 {
            self.drive_all(now, out);
        }
    }

    /// Sent once at most: reservations also end with their connection, their epoch and their deadline.
    pub fn abort(&mut self, reservations: &[(KeyDigest, ObjectId)], out: &mut Vec<Effect>) {
        reservations.chunks(MAX_BATCH).for_each(|batch| self.tell(Request::Abort(batch.to_vec()), out));
    }

    /// Sends a request that has no answer, if there is a primary to hear it.
    pub fn tell(&mut self, request: Request, out: &mut Vec<Effect>) {
        let Some((primary, _)) = self.primary else { return };
        out.push(Effect::Send(primary, ToMaster::Request(next_id(&mut self.last_id), request)));
    }

    pub fn forget(&mut self, id: RequestId) {
        match self.asks.remove(&id) {
            Some(Ask { sending: Some(sending), request, .. }) => {
                self.sendings.remove(&sending);
                self.sent_keys -= request.batch_len();
            }
            Some(_) => {}
            None => _ = self.lookups.forget(id),
        }
    }

    /// One reply may settle several lookups.
    pub fn replied(&mut self, now: Time, from: ConnectionId, sending: RequestId, reply: Reply) -> Vec<Answered> {
        let Some(id) = self.sendings.remove(&sending) else {
            return self.lookups.replied(now, from, self.primary.map(|(primary, _)| primary), sending, reply);
        };
        let mut ask = self.asks.remove(&id).expect("a sending is forgotten with its ask");
        self.sent_keys -= ask.request.batch_len();
        if !matches!(reply, Reply::NotPrimary | Reply::Overloaded) {
            return vec![Answered { call: ask.call, id, reply, resent: ask.resent }];
        }
        ask.sending = None;
        ask.resent |= reply == Reply::NotPrimary;
        ask.backoff.wait(now);
        self.wake_at = earliest([self.wake_at, ask.backoff.pending(now)]);
        self.asks.insert(id, ask);
        Vec::new()
    }

    pub fn tick(&mut self, now: Time, out: &mut Vec<Effect>) {
        if self.wake_at.is_some_and(|at| at <= now) {
            self.drive_all(now, out);
        }
    }

    fn drive_all(&mut self, now: Time, out: &mut Vec<Effect>) {
        (self.wake_at, self.is_blocked) = (None, false);
        for id in self.asks.keys().copied().collect::<Vec<_>>() {
            self.drive(now, id, out);
        }
    }

    /// Sends one ask if it is due, and otherwise notes when it will be.
    fn drive(&mut self, now: Time, id: RequestId, out: &mut Vec<Effect>) {
        let Some(ask) = self.asks.get_mut(&id) else { return };
        self.is_blocked |= self.sent_keys >= MAX_SENT_KEYS;
        if let (None, None, Some((primary, _))) = (ask.sending, ask.backoff.pending(now), self.primary)
            && !self.is_blocked
        {
            self.sent_keys += ask.request.batch_len();
            let sending = *ask.sending.insert(next_id(&mut self.last_id));
            self.sendings.insert(sending, id);
            out.push(Effect::Send(primary, ToMaster::Request(sending, ask.request.clone())));
        }
        self.wake_at = earliest([self.wake_at, ask.backoff.pending(now)]);
    }
}

fn next_id(last: &mut u64) -> RequestId {
    *last += 1;
    RequestId(*last)
}
