//! Gets each request to the primary, whoever that is by now, and each lookup answered by some master.
//!
//! Every sending to the primary has its own request id, so a reply is only ever taken for the sending that it answers.
//!
//! What the primary has no time for waits here, where it costs the primary nothing and holds up no lookup.

mod lookups;
mod pace;
mod probes;
mod route;
mod suspicion;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kvkeep_protocol::{
    Address, ConnectionId, KeyDigest, NamespaceId, ObjectId, RequestId, Time,
    control::{Announce, PrimaryFinder, ToMaster},
    limits::{MAX_BATCH, REQUEST_WINDOW},
    objects::{Reply, Request, Reserved, WAITING_PERIOD},
    probe,
};

pub(crate) use self::probes::{LEAST_PATIENCE, PATIENCE as PROBE_PATIENCE};
use self::{
    lookups::Lookups,
    pace::{LastAnswer, Pace},
    probes::Probes,
    route::{DETOUR_FOR, MAX_FAILED_RELAYS, MAX_LATE_RESERVES, Relayed, Route},
    suspicion::Suspicion,
};
use crate::{
    CallId, Effect,
    timing::{Backoff, earliest, millis_after},
};

/// So a primary that refuses everything hears from each client about twice a second.
const LONGEST_BACKOFF: Duration = Duration::from_millis(512);
const SLOW_HINT_PERIOD: Duration = Duration::from_secs(5);
/// Just short of an election. If clients said so sooner, their words would queue on the link that the fences need.
const PROBABLY_FROZEN_AFTER: Duration = Duration::from_millis(250);
/// The two queues.
const OTHERS: usize = 0;
const NEW_PUTS: usize = 1;

#[derive(Default)]
pub(crate) struct Masters {
    /// Random, so that clients spread evenly over the masters.
    salt: [u8; 32],
    finder: PrimaryFinder,
    route: Option<Route>,
    /// How many standbys have been slow to relay, and until when they are passed over.
    slow_relays: usize,
    detour: Suspicion,
    /// Since a relayed request was last answered in time.
    failed_relays: usize,
    relayed: Relayed,
    pace: Pace,
    lookups: Lookups,
    pub probes: Probes,
    last_reserve: LastAnswer,
    puts_rest_until: Time,
    /// By the id that the call knows, which is never sent.
    asks: BTreeMap<RequestId, Ask>,
    /// From the id of each sending that may still be answered to its ask.
    sendings: BTreeMap<RequestId, RequestId>,
    /// The primary may turn new puts away while it takes all else.
    queues: [Queue; 2],
    next_slow_hint: Time,
    /// Until then the standbys remember that this client has said it is waiting.
    said_waiting_until: Time,
    /// The last answer said that the route does not lead to the primary.
    is_misdirected: bool,
    last_id: u64,
}

#[derive(Default)]
struct Queue {
    /// The newest call goes first. In an overload the oldest would be served just as their deadlines passed.
    unsent: BTreeSet<(Reverse<CallId>, RequestId)>,
    sent_keys: usize,
    /// How much of [`REQUEST_WINDOW`] is shut. Word of a queue, or a refusal, shuts all of it. Each answered key opens it by one.
    shut: usize,
    backoff: Backoff,
    retry_at: Option<Time>,
}

struct Ask {
    call: CallId,
    /// Its place among the unsent.
    rank: Reverse<CallId>,
    request: Request,
    began: Time,
    sent: Time,
    sending: Option<RequestId>,
    /// Whether an earlier sending may have taken effect.
    resent: bool,
}

impl Ask {
    fn queue(&self) -> usize {
        if matches!(self.request, Request::Reserve(_)) { NEW_PUTS } else { OTHERS }
    }

    /// The request, less the part of its deadline that has passed here.
    fn to_send(&self, now: Time) -> Request {
        let mut request = self.request.clone();
        match &mut request {
            Request::Reserve(reserve) => reserve.hold_ms = millis_after(reserve.hold_ms, now - self.began),
            Request::Keep(keep) => keep.least_life_ms = millis_after(keep.least_life_ms, now - self.began),
            _ => {}
        }
        request
    }
}

pub(crate) struct Answered {
    pub call: CallId,
    pub id: RequestId,
    pub reply: Reply,
    pub resent: bool,
}

impl Masters {
    pub fn new(salt: [u8; 32]) -> Self {
        Self { salt, ..Self::default() }
    }

    pub fn is_connected(&self) -> bool {
        self.finder.masters().next().is_some()
    }

    pub fn wake_at(&self) -> Option<Time> {
        let [others, new_puts] = self.queues.each_ref().map(|queue| queue.retry_at);
        earliest([others, new_puts, self.relayed.first_due(), self.lookups.wake_at(), self.say_waiting_at()])
    }

    /// When to tell the standbys that calls are held up by a primary that has gone, or is late and so may be frozen. One of them
    /// may have taken its place, with thousands of clients to tell. If there are few, all hear at once anyway.
    fn say_waiting_at(&self) -> Option<Time> {
        if !self.pace.is_crowded {
            return None;
        }
        let held_up_at = match &self.route {
            Some(_) if !self.is_misdirected => {
                self.sendings.values().next().map(|oldest| self.asks[oldest].sent + PROBABLY_FROZEN_AFTER)
            }
            _ => self.asks.values().next().map(|ask| ask.began),
        };
        Some(held_up_at?.max(self.said_waiting_until))
    }

    fn say_waiting(&mut self, now: Time, out: &mut Vec<Effect>) {
        self.said_waiting_until = now + WAITING_PERIOD;
        for master in self.ranked() {
            if !self.is_primary(master) {
                out.push(Effect::Send(master, ToMaster::Request(next_id(&mut self.last_id), Request::Waiting)));
            }
        }
    }

    pub fn announced(&mut self, now: Time, connection: ConnectionId, announce: Announce, out: &mut Vec<Effect>) {
        self.finder.announced(connection, announce);
        // It may have just started, or have been the primary when the others were told.
        self.said_waiting_until = now;
        self.follow_primary(now, connection, out);
    }

    pub fn closed(&mut self, now: Time, connection: ConnectionId, out: &mut Vec<Effect>) {
        self.finder.closed(connection);
        self.probes.closed(connection);
        self.follow_primary(now, connection, out);
    }

    /// The masters in this client's own random order, which no failover changes. Those that are behind come last.
    fn ranked(&self) -> Vec<ConnectionId> {
        let rank = |master: &Address| *blake3::keyed_hash(&self.salt, master.as_str().as_bytes()).as_bytes();
        // An empty master may join another cluster, and answer from that one's records before it has said so.
        let mut masters = Vec::from_iter(self.finder.masters().filter(|(_, announce)| announce.cluster.is_some()));
        masters.sort_by_key(|&(link, announce)| (self.is_behind(link), rank(&announce.sender)));
        masters.into_iter().map(|(link, _)| link).collect()
    }

    /// It says that it can't serve, or has not heard that it was replaced, and so is probably frozen or cut off.
    fn is_behind(&self, link: ConnectionId) -> bool {
        let mut its_word = self.finder.masters().filter(|&(it, _)| it == link);
        !self.is_primary(link) && its_word.any(|(_, announce)| announce.abstains || announce.leads.is_some())
    }

    fn is_primary(&self, link: ConnectionId) -> bool {
        self.finder.primary().is_some_and(|(primary, _)| primary == link)
    }

    /// The order in which masters are asked for lookups. A crowded primary takes its share of the clients, but is the last
    /// resort of the others: if its link filled, the log would slow, and with it every standby.
    fn preference(&self) -> Vec<ConnectionId> {
        let mut masters = self.ranked();
        // One that is behind would swallow every lookup that the others were too busy for.
        if masters.iter().any(|&link| !self.is_behind(link)) {
            masters.retain(|&link| !self.is_behind(link));
        }
        if !self.pace.is_crowded {
            masters.sort_by_key(|&link| !self.is_primary(link));
        } else if let [_, others @ ..] = &mut masters[..] {
            others.sort_by_key(|&link| self.is_primary(link));
        }
        masters
    }

    fn follow_primary(&mut self, now: Time, changed: ConnectionId, out: &mut Vec<Effect>) {
        if self.finder.primary().is_some() {
            self.pace.is_crowded = self.finder.masters().any(|(_, announce)| announce.ticket.is_some());
        }
        let preference = self.preference();
        self.lookups.follow(&preference, changed);
        self.probes.masters = preference.into_iter().filter(|&link| !self.is_behind(link)).collect();
        if self.route.as_ref().map(|route| route.primary) != self.finder.primary() {
            (self.slow_relays, self.failed_relays) = (0, 0);
        }
        self.choose_route();
        self.send_due(now, out);
    }

    fn choose_route(&mut self) {
        let may_relay = |&link: &ConnectionId| !self.is_primary(link) && !self.is_behind(link);
        let mut standbys = self.ranked().into_iter().filter(may_relay);
        let standby = match self.failed_relays {
            0..MAX_FAILED_RELAYS => standbys.cycle().nth(self.slow_relays),
            _ => standbys.nth(self.slow_relays),
        };
        let route = Route::choose(&self.finder, standby);
        if self.route == route {
            return;
        }
        (self.route, self.is_misdirected) = (route, false);
        self.sendings.clear();
        self.relayed = Relayed::default();
        // Thousands of clients would otherwise send all that they have gathered at once.
        let shut = if self.pace.is_crowded && !self.asks.is_empty() { REQUEST_WINDOW } else { 0 };
        self.queues = [(); 2].map(|()| Queue { shut, ..Queue::default() });
        for (&id, ask) in &mut self.asks {
            self.queues[ask.queue()].unsent.insert((ask.rank, id));
            if ask.sending.take().is_some() {
                probe::reached("client: resent to a new primary");
                ask.resent = true;
            }
        }
    }

    /// The standby is too slow for this client's puts. It still answers, so the commits and removes under way may end
    /// there: one that was sent again might not learn what it had done. Further ones wait for the next way.
    fn is_leaving_relay(&self) -> bool {
        self.relayed.late_reserves >= if self.detour.is_clear() { MAX_LATE_RESERVES } else { 1 }
    }

    /// Leaves a standby that is slow to relay for the next, and all for the primary itself if they keep failing.
    /// It goes back only when that makes it send nothing again.
    fn review_route(&mut self, now: Time) {
        let may_leave = self.is_leaving_relay() && self.queues[OTHERS].sent_keys == 0;
        if may_leave || self.relayed.first_due().is_some_and(|due| due <= now) {
            probe::reached("client: left a slow relay");
            self.slow_relays += 1;
            self.failed_relays += 1;
            self.detour.failed(now, DETOUR_FOR);
            // A sole standby may have lost what it was sent.
            self.route = None;
            self.choose_route();
        } else if self.slow_relays > 0 && self.sendings.is_empty() && !self.detour.lasts_at(now) {
            self.slow_relays = 0;
            self.choose_route();
        }
    }

    /// A lookup leaves at the next [`Self::flush`].
    pub fn ask(&mut self, now: Time, call: CallId, request: Request, out: &mut Vec<Effect>) -> RequestId {
        let id = next_id(&mut self.last_id);
        if let Request::Lookup(lookup) = request {
            self.lookups.begin(now, id, call, lookup);
        } else {
            self.enqueue(
                id,
                Ask { call, rank: Reverse(call), request, began: now, sent: now, sending: None, resent: false },
            );
            self.send_due(now, out);
        }
        id
    }

    /// For the rest of a save that has begun. It goes ahead of newer calls, since the primary keeps room and a half-saved chain for it.
    pub fn ask_first(&mut self, now: Time, call: CallId, request: Request, out: &mut Vec<Effect>) -> RequestId {
        let (id, rank) = (next_id(&mut self.last_id), Reverse(CallId(u64::MAX)));
        self.enqueue(id, Ask { call, rank, request, began: now, sent: now, sending: None, resent: false });
        self.send_due(now, out);
        id
    }

    /// Asks how many of these keys lead the prompt that the group holds. `None` if no master can be [asked now](Probes::send).
    pub fn probe(
        &mut self,
        now: Time,
        call: CallId,
        (keys, earlier): (impl FnOnce() -> Vec<KeyDigest>, &[RequestId]),
        out: &mut Vec<Effect>,
    ) -> Option<RequestId> {
        let id = next_id(&mut self.last_id);
        self.probes.distance = self.pace.distance();
        self.probes.send(now, (id, call), (keys, earlier), out).then_some(id)
    }

    /// Call after every batch of inputs.
    pub fn flush(&mut self, now: Time, out: &mut Vec<Effect>) {
        self.lookups.flush(now, self.pace, out);
        self.review_route(now);
        self.send_due(now, out);
        if self.say_waiting_at().is_some_and(|at| at <= now) {
            self.say_waiting(now, out);
        }
    }

    /// Sent once at most: reservations also end with their connection, their epoch and their deadline.
    pub fn abort(&mut self, reservations: &[(KeyDigest, ObjectId)], out: &mut Vec<Effect>) {
        reservations.chunks(MAX_BATCH).for_each(|batch| self.tell(Request::Abort(batch.to_vec()), out));
    }

    /// The primary has too little to do for there to be a queue, so how long answers take now is how far away the masters are.
    pub fn calmed(&mut self) {
        self.pace.measure_afresh();
        self.last_reserve.was_no_queue();
        self.puts_rest_until = Time::default();
        self.lookups.calmed();
    }

    pub fn has_primary(&self) -> bool {
        self.route.is_some()
    }

    /// Sends a request that has no answer, if there is a primary to hear it.
    pub fn tell(&mut self, request: Request, out: &mut Vec<Effect>) {
        let Some(route) = &self.route else { return };
        out.push(route.send(next_id(&mut self.last_id), request));
    }

    /// Tells the primary of a read that was too slow. An overload makes every block late, so a crowded primary hears only a sample.
    pub fn tell_slow(&mut self, now: Time, copy: (KeyDigest, NamespaceId), out: &mut Vec<Effect>) {
        if now >= self.next_slow_hint || !self.pace.is_crowded {
            self.next_slow_hint = now + SLOW_HINT_PERIOD;
            self.tell(Request::Slow(vec![copy]), out);
        }
    }

    /// Returns whether the request may have taken effect.
    pub fn forget(&mut self, id: RequestId) -> bool {
        let Some(ask) = self.asks.remove(&id) else { return self.lookups.forget(id).is_some() };
        let queue = &mut self.queues[ask.queue()];
        queue.unsent.remove(&(ask.rank, id));
        if let Some(sending) = ask.sending {
            self.sendings.remove(&sending);
            queue.sent_keys -= ask.request.batch_len();
        }
        ask.sending.is_some() || ask.resent
    }

    pub fn replied(&mut self, now: Time, from: ConnectionId, sending: RequestId, reply: Reply) -> Option<Answered> {
        if let Some(call) = self.probes.replied(now, from, sending) {
            return Some(Answered { call, id: sending, reply, resent: false });
        }
        let was_relayed = self.relayed.heard(now, sending);
        if was_relayed && self.relayed.late_reserves == 0 {
            self.failed_relays = 0;
            if self.slow_relays == 0 {
                self.detour.answered();
            }
        }
        if reply == Reply::Queued {
            let ask = self.asks.get(self.sendings.get(&sending)?)?;
            self.queues[ask.queue()].shut = REQUEST_WINDOW;
            if was_relayed {
                self.relayed.queued(now, sending);
            }
            return None;
        }
        let Some(id) = self.sendings.remove(&sending) else {
            return self.lookups.replied(now, from, sending, reply, &mut self.pace);
        };
        let mut ask = self.asks.remove(&id).expect("a sending is forgotten with its ask");
        let (queue, keys) = (&mut self.queues[ask.queue()], ask.request.batch_len());
        queue.sent_keys -= keys;
        self.is_misdirected = reply == Reply::NotPrimary;
        if !matches!(reply, Reply::NotPrimary | Reply::Overloaded) {
            // Each put would ask again every 32 ms until its deadline, so here they wait and ask one at a time.
            if self.pace.is_crowded && is_all_later(&reply) {
                queue.shut = REQUEST_WINDOW;
                queue.backoff.wait_up_to(now, LONGEST_BACKOFF);
            } else {
                queue.shut = queue.shut.saturating_sub(keys);
                queue.backoff = Backoff::default();
            }
            if ask.queue() == NEW_PUTS {
                let queueing = self.pace.answered(now, now - ask.sent, &mut self.last_reserve);
                self.puts_rest_until = now + pace::NEW_PUTS.after(queueing);
                if self.puts_rest_until > now {
                    queue.shut = REQUEST_WINDOW;
                }
            }
            return Some(Answered { call: ask.call, id, reply, resent: ask.resent });
        }
        queue.shut = REQUEST_WINDOW;
        queue.backoff.wait_up_to(now, LONGEST_BACKOFF);
        ask.sending = None;
        ask.resent |= reply == Reply::NotPrimary;
        self.enqueue(id, ask);
        None
    }

    fn enqueue(&mut self, id: RequestId, ask: Ask) {
        self.queues[ask.queue()].unsent.insert((ask.rank, id));
        self.asks.insert(id, ask);
    }

    /// A window that is shut still lets one request through at a time.
    fn send_due(&mut self, now: Time, out: &mut Vec<Effect>) {
        let Some(route) = &self.route else { return };
        let is_leaving = self.is_leaving_relay();
        for (number, queue) in self.queues.iter_mut().enumerate() {
            let rest = Some(self.puts_rest_until).filter(|&until| number == NEW_PUTS && until > now);
            queue.retry_at = queue.backoff.pending(now).max(rest);
            while queue.retry_at.is_none()
                && !(is_leaving && number == OTHERS)
                && queue.sent_keys + queue.shut <= REQUEST_WINDOW
                && let Some((_, id)) = queue.unsent.pop_first()
            {
                let ask = self.asks.get_mut(&id).expect("a forgotten ask leaves its queue");
                queue.sent_keys += ask.request.batch_len();
                let sending = *ask.sending.insert(next_id(&mut self.last_id));
                ask.sent = now;
                self.sendings.insert(sending, id);
                let request = ask.to_send(now);
                if route.is_relayed() {
                    self.relayed.sent(now, sending, &request);
                }
                out.push(route.send(sending, request));
            }
        }
    }
}

fn is_all_later(reply: &Reply) -> bool {
    matches!(reply, Reply::Reserved(answers) if answers.iter().all(|answer| *answer == Reserved::Later))
}

fn next_id(last: &mut u64) -> RequestId {
    *last += 1;
    RequestId(*last)
}
