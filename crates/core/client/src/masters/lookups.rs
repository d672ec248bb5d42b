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
    pace::{LATE_LOOKUPS, LastAnswer, Pace, TIMELY_LOOKUPS},
    suspicion::Suspicion,
};
use crate::{CallId, Effect, timing::millis_after};

/// A lookup yields once its wait here and the queue at the masters leave too little of a load's 100 ms for the reads.
const STALE_AFTER: Duration = Duration::from_millis(75);
/// However long that queue is, the newest lookups are tried as timely.
const FRESH_FOR: Duration = Duration::from_millis(20);
/// With this many batches under way, new lookups gather for the next. So the slower the master, the larger the batches.
/// A crowded cluster allows one.
const MAX_BATCHES: usize = 4;
const MAX_BATCH_WEIGHT: usize = LOOKUP_WINDOW / MAX_BATCHES;
/// One prefix, or four lone keys, which cost a master little more than one does.
const LEAST_BATCH_WEIGHT: usize = 32;
/// The batches that must be sent to earn the right to move a late master's lookups to another.
const MOVE_COST: u32 = 32;
/// A master that has dropped a lookup is the last choice, at first for this long. It may be cut off from the others.
const SHUNNED_FOR: Duration = Duration::from_secs(2);
/// Two moves in a row. Every client spends them as an overload begins.
const MAX_BUDGET: u32 = 2 * MOVE_COST;

#[derive(Clone, Copy, PartialEq)]
enum Urgency {
    Timely,
    /// Its load is late already.
    Yielding,
}

#[derive(Default)]
pub(super) struct Lookups {
    pending: BTreeMap<RequestId, Pending>,
    /// Those that no master has, by [`Urgency`]. The newest go first.
    unsent: [BTreeSet<RequestId>; 2],
    /// In order of preference.
    masters: Vec<Master>,
    /// How much of [`MAX_BUDGET`] is used up.
    spent: u32,
    /// What the last answer showed, from any master, and until when that holds back the lookups that yield.
    queueing: Duration,
    yielding_rest_until: Time,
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
    last_answer: LastAnswer,
    rests_until: Time,
    shunned: Suspicion,
    /// The weight that the next batch may reach, by [`Urgency`]. It is twice that of a batch that was answered quickly, and
    /// halves at any other answer. So what the master has no time for stays here.
    allowed: [usize; 2],
}

/// Lookups that left together.
struct Batch {
    /// Those without a reply.
    owed: BTreeSet<RequestId>,
    weight: usize,
    sent: Time,
    urgency: Urgency,
    is_moved: bool,
}

impl Batch {
    fn new(sent: Time, urgency: Urgency) -> Self {
        Self { owed: BTreeSet::new(), weight: 0, sent, urgency, is_moved: false }
    }

    /// When to ask another master. One that yields is expected to wait.
    fn late_at(&self, pace: Pace) -> Time {
        self.sent + if self.urgency == Urgency::Yielding { 8 * pace.patience() } else { pace.patience() }
    }

    /// A master that is alive has replied by now.
    fn lost_at(&self, pace: Pace) -> Time {
        self.late_at(pace) + MAX_LOOKUP_WAIT
    }

    fn add(&mut self, id: RequestId, lookup: Lookup, to: ConnectionId, out: &mut Vec<Effect>) {
        self.weight += lookup.weight();
        self.owed.insert(id);
        out.push(Effect::Send(to, ToMaster::Request(id, Request::Lookup(lookup))));
    }
}

impl Master {
    fn new(connection: ConnectionId) -> Self {
        let never = Time::default();
        Self {
            connection,
            batches: Vec::new(),
            last_answer: LastAnswer::default(),
            rests_until: never,
            shunned: Suspicion::default(),
            allowed: [LEAST_BATCH_WEIGHT; 2],
        }
    }

    /// Whether it may be sent anything.
    fn is_fit(&self, now: Time, pace: Pace) -> bool {
        let blocks_at = |batch: &Batch| match batch.urgency {
            Urgency::Timely => batch.late_at(pace),
            Urgency::Yielding => batch.lost_at(pace),
        };
        self.rests_until <= now && self.batches.iter().all(|batch| blocks_at(batch) > now)
    }

    /// The times at which it may become late, or be fit again.
    fn alarms(&self, pace: Pace) -> impl Iterator<Item = Time> {
        self.batches.iter().flat_map(move |batch| [batch.late_at(pace), batch.lost_at(pace)]).chain([self.rests_until])
    }

    fn owes(&self, id: RequestId) -> bool {
        self.batches.iter().any(|batch| batch.owed.contains(&id))
    }

    fn free_window(&self) -> usize {
        LOOKUP_WINDOW.saturating_sub(self.batches.iter().map(|batch| batch.weight).sum())
    }

    /// The weight that a new batch may reach.
    fn room(&self, urgency: Urgency, pace: Pace) -> usize {
        let under_way = self.batches.iter().filter(|batch| batch.urgency == urgency).count();
        let is_limited = pace.is_crowded || urgency == Urgency::Yielding;
        let room = match under_way {
            0 if is_limited => self.allowed[urgency as usize],
            0..MAX_BATCHES if !is_limited => MAX_BATCH_WEIGHT,
            _ => 0,
        };
        room.min(self.free_window())
    }

    /// Gives the queueing that it shows.
    fn answered(&mut self, now: Time, batch: &Batch, pace: &mut Pace) -> Duration {
        let took = now - batch.sent;
        let queueing = pace.answered(now, took, &mut self.last_answer);
        let allowed = &mut self.allowed[batch.urgency as usize];
        // A backlog of late lookups must drain without making a queue.
        let is_backlog = pace.is_crowded && batch.urgency == Urgency::Yielding;
        if took < if is_backlog { pace.patience() / 8 } else { pace.patience() * 3 / 4 } {
            *allowed = (2 * batch.weight).clamp(*allowed, MAX_BATCH_WEIGHT);
        } else {
            *allowed = LEAST_BATCH_WEIGHT.max(*allowed / 2);
        }
        if batch.urgency == Urgency::Timely {
            self.rests_until = now + TIMELY_LOOKUPS.after(queueing);
        }
        queueing
    }
}

impl Pending {
    fn urgency(&self) -> Urgency {
        if self.lookup.yields { Urgency::Yielding } else { Urgency::Timely }
    }

    fn to_send(&self, now: Time, urgency: Urgency) -> Lookup {
        let wait_ms = millis_after(self.lookup.wait_ms, now - self.began);
        Lookup { wait_ms, yields: urgency == Urgency::Yielding, ..self.lookup.clone() }
    }
}

impl Lookups {
    /// `id` must be above all earlier ones.
    pub fn begin(&mut self, now: Time, id: RequestId, call: CallId, lookup: Lookup) {
        let pending = Pending { call, lookup, began: now };
        self.unsent[pending.urgency() as usize].insert(id);
        self.pending.insert(id, pending);
    }

    pub fn forget(&mut self, id: RequestId) -> Option<CallId> {
        for unsent in &mut self.unsent {
            unsent.remove(&id);
        }
        self.pending.remove(&id).map(|pending| pending.call)
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.wake_at
    }

    pub fn calmed(&mut self) {
        for master in &mut self.masters {
            master.last_answer.was_no_queue();
            master.rests_until = Time::default();
        }
        (self.queueing, self.yielding_rest_until) = Default::default();
    }

    /// These are now the masters, in order of preference. One has appeared, gone or changed its role.
    pub fn follow(&mut self, order: &[ConnectionId], changed: ConnectionId) {
        let mut earlier = std::mem::take(&mut self.masters);
        for &connection in order {
            let known = earlier.extract_if(.., |master| master.connection == connection).next();
            let mut master = known.unwrap_or_else(|| Master::new(connection));
            if connection == changed {
                master.shunned = Suspicion::default();
            }
            // Whoever has a lookup now may be no better placed than its first master, so it may move once more.
            master.batches.iter_mut().for_each(|batch| batch.is_moved = false);
            self.masters.push(master);
        }
        for batch in earlier.into_iter().flat_map(|gone| gone.batches) {
            batch.owed.into_iter().for_each(|id| self.take_back(id));
        }
        self.spent = 0;
    }

    /// Queues a lookup again, unless it has ended or another master has it.
    fn take_back(&mut self, id: RequestId) {
        if let Some(pending) = self.pending.get(&id).filter(|_| !self.masters.iter().any(|master| master.owes(id))) {
            self.unsent[pending.urgency() as usize].insert(id);
        }
    }

    /// The best master that is fit, and is not the one at `except`.
    fn choose(&self, now: Time, pace: Pace, except: Option<usize>) -> Option<usize> {
        let is_fit = |&at: &usize| Some(at) != except && self.masters[at].is_fit(now, pace);
        (0..self.masters.len()).filter(is_fit).min_by_key(|&at| self.masters[at].shunned.lasts_at(now))
    }

    pub fn flush(&mut self, now: Time, pace: Pace, out: &mut Vec<Effect>) {
        for from in 0..self.masters.len() {
            self.move_if_late(now, pace, from, out);
        }
        let stale_after = STALE_AFTER.saturating_sub(self.queueing).max(FRESH_FOR);
        let [timely, yielding] = &mut self.unsent;
        while let Some(&oldest) = timely.first().filter(|id| now - self.pending[id].began >= stale_after) {
            timely.remove(&oldest);
            yielding.insert(oldest);
        }
        if let Some(to) = self.choose(now, pace, None) {
            while self.send_batch(now, pace, to, Urgency::Timely, out) {}
            if now >= self.yielding_rest_until {
                self.send_batch(now, pace, to, Urgency::Yielding, out);
            }
        }
        let alarms = self.masters.iter().flat_map(|master| master.alarms(pace)).chain([self.yielding_rest_until]);
        self.wake_at = alarms.filter(|&time| time > now).min().filter(|_| !self.pending.is_empty());
    }

    /// Returns whether there was anything to send, and room for it.
    fn send_batch(&mut self, now: Time, pace: Pace, to: usize, urgency: Urgency, out: &mut Vec<Effect>) -> bool {
        let master = &mut self.masters[to];
        let room = master.room(urgency, pace);
        let mut batch = Batch::new(now, urgency);
        while batch.weight < room
            && let Some(id) = self.unsent[urgency as usize].pop_last()
        {
            batch.add(id, self.pending[&id].to_send(now, urgency), master.connection, out);
        }
        if batch.owed.is_empty() {
            return false;
        }
        master.batches.push(batch);
        self.spent = self.spent.saturating_sub(1);
        true
    }

    /// Asks another master for all that this one owes, if it is late and the budget allows, or if it seems dead.
    fn move_if_late(&mut self, now: Time, pace: Pace, from: usize, out: &mut Vec<Effect>) {
        let is_affordable = self.spent + MOVE_COST <= MAX_BUDGET;
        let due_at = |batch: &Batch| if is_affordable { batch.late_at(pace) } else { batch.lost_at(pace) };
        if !self.masters[from].batches.iter().any(|batch| !batch.is_moved && due_at(batch) <= now) {
            return;
        }
        let Some(to) = self.choose(now, pace, Some(from)) else { return };
        let [late, other] = self.masters.get_disjoint_mut([from, to]).expect("they differ");
        let mut moved = 0;
        for owed in late.batches.iter_mut().filter(|batch| !batch.is_moved) {
            if owed.weight > other.free_window() {
                break;
            }
            owed.is_moved = true;
            let mut batch = Batch::new(now, owed.urgency);
            for &id in owed.owed.iter().filter(|&&id| !other.owes(id)) {
                let Some(pending) = self.pending.get(&id) else { continue };
                // The first master may yet answer, so this one counts toward no total and is no use of the keys.
                let again = Lookup { probe: true, asked: 0, ..pending.to_send(now, owed.urgency) };
                batch.add(id, again, other.connection, out);
            }
            moved += batch.owed.len();
            if !batch.owed.is_empty() {
                other.batches.push(batch);
            }
        }
        if moved > 0 {
            probe::reached("client: asked a second master");
            metrics::counter!("kvkeep_client_resent_lookups_total").increment(moved as u64);
            self.spent = MAX_BUDGET.min(self.spent + MOVE_COST);
        }
    }

    pub fn replied(
        &mut self,
        now: Time,
        from: ConnectionId,
        id: RequestId,
        reply: Reply,
        pace: &mut Pace,
    ) -> Option<Answered> {
        let has_other = self.masters.iter().any(|master| master.connection != from && master.shunned.is_clear());
        let master = self.masters.iter_mut().find(|master| master.connection == from)?;
        let at = master.batches.iter().position(|batch| batch.owed.contains(&id))?;
        master.batches[at].owed.remove(&id);
        if master.batches[at].owed.is_empty() {
            let batch = master.batches.remove(at);
            let queueing = master.answered(now, &batch, pace);
            // How long one master held a lookup before it gave up says nothing of the others' queues.
            if reply != Reply::Overloaded || !has_other {
                self.queueing = queueing;
                self.yielding_rest_until = now + LATE_LOOKUPS.after(queueing);
            }
        }
        if reply == Reply::Overloaded {
            master.shunned.failed(now, SHUNNED_FOR);
            self.take_back(id);
            return None;
        }
        master.shunned.answered();
        self.forget(id).map(|call| Answered { call, id, reply, resent: false })
    }
}
