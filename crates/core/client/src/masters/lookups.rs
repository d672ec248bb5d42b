//! Gets each lookup answered by one master. Any master's answer is linearizable.
//!
//! A client keeps to one master. One that is late with an answer, whether frozen or overloaded, is sent nothing more until
//! it has caught up, and the next takes its place. If all are late, lookups wait here, where they cost the masters
//! nothing. Asking a second master for the same lookup comes out of a budget, so trouble adds little to the load.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kvkeep_protocol::{
    ConnectionId, RequestId, Time,
    control::ToMaster,
    limits::{LOOKUP_WINDOW, MAX_LOOKUP_WAIT},
    objects::{Lookup, Reply, Request},
    probe,
};

use super::{
    Answered,
    pace::{Conditions, Pace},
};
use crate::{CallId, Effect, timing::millis_after};

/// A lookup that has waited here for half of a load's 100 ms yields to those that can still be on time.
const STALE_AFTER: Duration = Duration::from_millis(50);
/// With this many batches under way, new lookups gather for the next. So the slower the master, the larger the batches.
const MAX_BATCHES: usize = 4;
const BATCH_WEIGHT: usize = LOOKUP_WINDOW / MAX_BATCHES;
/// One prefix, or four lone keys, which cost a master little more than one does.
const LEAST_WINDOW: usize = 32;
/// The batches that must be sent to earn the right to send one again.
const RESEND_COST: u32 = 8;
/// Enough to move every batch under way, twice.
const MAX_BUDGET: u32 = 2 * (MAX_BATCHES as u32 + 1) * RESEND_COST;
/// A master that has dropped a lookup is the last choice for this long. It may be starting, or cut off from the others.
const SHUNNED_FOR: Duration = Duration::from_secs(2);
/// A client's loads are back this soon after an overload.
const LONGEST_REST: Duration = Duration::from_millis(800);
/// In an overload, lookups that yield leave in one small batch this often.
const TRICKLE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Lookups {
    pending: BTreeMap<RequestId, Pending>,
    /// Those that no master has. The newest go first.
    timely: BTreeSet<RequestId>,
    yielding: BTreeSet<RequestId>,
    /// In order of preference.
    masters: Vec<Master>,
    /// How much of [`MAX_BUDGET`] is used up.
    spent: u32,
    next_trickle: Time,
    wake_at: Option<Time>,
}

struct Pending {
    call: CallId,
    lookup: Lookup,
    began: Time,
}

struct Master {
    connection: ConnectionId,
    /// Oldest first. A master replies to every lookup, so each stays until it has, even if its call has ended.
    batches: Vec<Batch>,
    pace: Pace,
    shunned_until: Time,
    /// The weight that may be under way in timely lookups, and in those that yield. Each grows with every quick answer,
    /// and falls to the least at a late one. So what the master has no time for stays here.
    windows: [usize; 2],
}

/// Lookups that left together.
struct Batch {
    /// Those without a reply, and their weights.
    owed: BTreeMap<RequestId, usize>,
    weight: usize,
    sent: Time,
    yields: bool,
    is_resent: bool,
}

impl Batch {
    fn new(sent: Time, yields: bool) -> Self {
        Self { owed: BTreeMap::new(), weight: 0, sent, yields, is_resent: false }
    }

    /// One that yields is expected to wait.
    fn late_at(&self, patience: Duration) -> Time {
        self.sent + if self.yields { 8 * patience } else { patience }
    }

    /// A master that is alive has replied by now.
    fn lost_at(&self, patience: Duration) -> Time {
        self.late_at(patience) + MAX_LOOKUP_WAIT
    }

    fn add(&mut self, id: RequestId, lookup: Lookup, to: ConnectionId, out: &mut Vec<Effect>) {
        self.weight += lookup.weight();
        self.owed.insert(id, lookup.weight());
        out.push(Effect::Send(to, ToMaster::Request(id, Request::Lookup(lookup))));
    }
}

impl Master {
    fn new(connection: ConnectionId) -> Self {
        Self {
            connection,
            batches: Vec::new(),
            pace: Pace::default(),
            shunned_until: Time::default(),
            windows: [LOOKUP_WINDOW, LEAST_WINDOW],
        }
    }

    fn is_late(&self, now: Time) -> bool {
        let patience = self.pace.patience();
        let is_late =
            |batch: &Batch| if batch.yields { batch.lost_at(patience) } else { batch.late_at(patience) } <= now;
        self.batches.iter().any(is_late) || self.pace.resting(now).is_some()
    }

    /// The times at which it may become late, or be fit again.
    fn alarms(&self, now: Time) -> impl Iterator<Item = Time> {
        let patience = self.pace.patience();
        let times = self.batches.iter().flat_map(move |batch| [batch.late_at(patience), batch.lost_at(patience)]);
        times.filter(move |&time| time > now).chain(self.pace.resting(now))
    }

    fn owes(&self, id: RequestId) -> bool {
        self.batches.iter().any(|batch| batch.owed.contains_key(&id))
    }

    fn free_window(&self) -> usize {
        LOOKUP_WINDOW.saturating_sub(self.batches.iter().map(|batch| batch.weight).sum())
    }

    /// The weight that a new batch may reach. Those that yield go one at a time.
    fn room(&self, yields: bool) -> usize {
        let under_way = || self.batches.iter().filter(|batch| batch.yields == yields);
        if under_way().count() >= if yields { 1 } else { MAX_BATCHES } {
            return 0;
        }
        let open = self.windows[usize::from(yields)].saturating_sub(under_way().map(|batch| batch.weight).sum());
        open.min(self.free_window()).min(BATCH_WEIGHT)
    }
}

impl Pending {
    fn to_send(&self, now: Time, yields: bool) -> Lookup {
        Lookup { wait_ms: millis_after(self.lookup.wait_ms, now - self.began), yields, ..self.lookup.clone() }
    }
}

impl Lookups {
    /// `id` must be above all earlier ones.
    pub fn begin(&mut self, now: Time, id: RequestId, call: CallId, lookup: Lookup) {
        if lookup.yields { &mut self.yielding } else { &mut self.timely }.insert(id);
        self.pending.insert(id, Pending { call, lookup, began: now });
    }

    pub fn forget(&mut self, id: RequestId) -> Option<CallId> {
        self.timely.remove(&id);
        self.yielding.remove(&id);
        self.pending.remove(&id).map(|pending| pending.call)
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.wake_at
    }

    /// These are now the masters, in order of preference. One has appeared, gone or changed its role.
    pub fn follow(&mut self, order: &[ConnectionId], changed: ConnectionId) {
        let mut earlier = std::mem::take(&mut self.masters);
        for &connection in order {
            let known = earlier.extract_if(.., |master| master.connection == connection).next();
            let mut master = known.unwrap_or_else(|| Master::new(connection));
            if connection == changed {
                master.shunned_until = Time::default();
            }
            // Whoever has a lookup now may be no better placed than its first master, so it may move once more.
            master.batches.iter_mut().for_each(|batch| batch.is_resent = false);
            self.masters.push(master);
        }
        for batch in earlier.into_iter().flat_map(|gone| gone.batches) {
            batch.owed.into_keys().for_each(|id| self.take_back(id));
        }
        self.spent = 0;
    }

    /// Queues a lookup again, unless it has ended or another master has it.
    fn take_back(&mut self, id: RequestId) {
        if let Some(pending) = self.pending.get(&id).filter(|_| !self.masters.iter().any(|master| master.owes(id))) {
            if pending.lookup.yields { &mut self.yielding } else { &mut self.timely }.insert(id);
        }
    }

    /// The best master that is not late, and is not the one at `except`.
    fn choose(&self, now: Time, except: Option<usize>) -> Option<usize> {
        let is_fit = |&at: &usize| Some(at) != except && !self.masters[at].is_late(now);
        (0..self.masters.len()).filter(is_fit).min_by_key(|&at| self.masters[at].shunned_until > now)
    }

    pub fn flush(&mut self, now: Time, conditions: Conditions, out: &mut Vec<Effect>) {
        self.resend_late_batches(now, out);
        while let Some(&oldest) = self.timely.first().filter(|id| now - self.pending[id].began >= STALE_AFTER) {
            self.timely.remove(&oldest);
            self.yielding.insert(oldest);
        }
        if let Some(at) = self.choose(now, None) {
            while self.send_batch(now, at, false, out) {}
            self.send_yielding(now, at, conditions, out);
        }
        let trickle = Some(self.next_trickle).filter(|&next| next > now && !self.yielding.is_empty());
        let alarms = self.masters.iter().flat_map(|master| master.alarms(now));
        self.wake_at = alarms.chain(trickle).min().filter(|_| !self.pending.is_empty());
    }

    fn send_yielding(&mut self, now: Time, to: usize, conditions: Conditions, out: &mut Vec<Effect>) {
        if !conditions.is_overloaded(now) {
            self.send_batch(now, to, true, out);
        } else if now >= self.next_trickle {
            self.masters[to].windows[usize::from(true)] = LEAST_WINDOW;
            if self.send_batch(now, to, true, out) {
                self.next_trickle = now + TRICKLE;
            }
        }
    }

    /// Returns whether there was anything to send, and room for it.
    fn send_batch(&mut self, now: Time, to: usize, yields: bool, out: &mut Vec<Effect>) -> bool {
        let unsent = if yields { &mut self.yielding } else { &mut self.timely };
        let master = &mut self.masters[to];
        let room = master.room(yields);
        let mut batch = Batch::new(now, yields);
        while batch.weight < room
            && let Some(id) = unsent.pop_last()
        {
            batch.add(id, self.pending[&id].to_send(now, yields), master.connection, out);
        }
        if batch.owed.is_empty() {
            return false;
        }
        master.batches.push(batch);
        self.spent = self.spent.saturating_sub(1);
        true
    }

    fn resend_late_batches(&mut self, now: Time, out: &mut Vec<Effect>) {
        for from in 0..self.masters.len() {
            let patience = self.masters[from].pace.patience();
            for at in 0..self.masters[from].batches.len() {
                let batch = &self.masters[from].batches[at];
                let is_affordable = self.spent + RESEND_COST <= MAX_BUDGET || batch.lost_at(patience) <= now;
                if !batch.is_resent && batch.late_at(patience) <= now && is_affordable {
                    self.resend(now, from, at, out);
                }
            }
        }
    }

    fn resend(&mut self, now: Time, from: usize, at: usize, out: &mut Vec<Effect>) {
        let Some(to) = self.choose(now, Some(from)) else { return };
        let (late, other) = (&self.masters[from].batches[at], &self.masters[to]);
        if late.weight > other.free_window() {
            return;
        }
        let mut batch = Batch::new(now, late.yields);
        for (&id, pending) in late.owed.keys().filter_map(|id| self.pending.get_key_value(id)) {
            if !other.owes(id) {
                // The first master may yet answer, so this one counts toward no total and is no use of the keys.
                let again = Lookup { probe: true, asked: 0, ..pending.to_send(now, late.yields) };
                batch.add(id, again, other.connection, out);
            }
        }
        self.masters[from].batches[at].is_resent = true;
        if !batch.owed.is_empty() {
            probe::reached("client: asked a second master");
            metrics::counter!("kvkeep_client_resent_lookups_total").increment(batch.owed.len() as u64);
            self.masters[to].batches.push(batch);
            self.spent = MAX_BUDGET.min(self.spent + RESEND_COST);
        }
    }

    pub fn replied(
        &mut self,
        now: Time,
        from: ConnectionId,
        id: RequestId,
        reply: Reply,
        conditions: &mut Conditions,
    ) -> Option<Answered> {
        let master = self.masters.iter_mut().find(|master| master.connection == from)?;
        let at = master.batches.iter().position(|batch| batch.owed.contains_key(&id))?;
        let batch = &mut master.batches[at];
        let weight = batch.owed.remove(&id)?;
        batch.weight -= weight;
        let took = now - batch.sent;
        let window = &mut master.windows[usize::from(batch.yields)];
        *window = if took < master.pace.patience() { LOOKUP_WINDOW.min(*window + weight) } else { LEAST_WINDOW };
        if batch.owed.is_empty() {
            let batch = master.batches.remove(at);
            if !batch.yields {
                master.pace.answered(now, batch.sent, LONGEST_REST, conditions);
            }
        }
        if reply == Reply::Overloaded {
            master.shunned_until = now + SHUNNED_FOR;
            self.take_back(id);
            return None;
        }
        self.forget(id).map(|call| Answered { call, id, reply, resent: false })
    }
}
