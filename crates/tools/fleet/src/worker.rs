//! A client without bodies: it looks up, reserves and commits as a real one does, and checks every answer.
//!
//! Invariant: a commit is sent again until some primary answers it, so the ledger knows the outcome of every put.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use kvkeep_protocol::{
    Epoch, KeyDigest, NamespaceId, ObjectId, RequestId,
    control::ToMaster,
    objects::{Committed, Found, Link, Lookup, Reply, Request, Reserve, Reserved, Wanted, Written},
};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rustc_hash::FxHashMap;

use crate::{
    ledger,
    load::{Load, Pace, Stream},
    world::World,
};

/// Beyond this many unanswered requests, further ones count as failed.
const MAX_PENDING: usize = 4096;
const RETRY_AFTER: Duration = Duration::from_millis(10);
const MAX_RETRY_AFTER: Duration = Duration::from_secs(1);
/// A put's deadline, as a real client's default.
const TIMEOUT: Duration = Duration::from_secs(5);

enum Step {
    Lookup(Range<u64>),
    Reserve { chain: Range<u64>, numbers: Vec<u64> },
    Commit(Vec<(u64, Written)>),
}

struct Call {
    step: Step,
    due: Instant,
    load: Arc<Load>,
}

pub struct Worker {
    index: usize,
    world: Arc<World>,
    load: Arc<Load>,
    rng: SmallRng,
    pub own_disk: Option<NamespaceId>,
    primary: Option<Epoch>,
    next_request: u64,
    next_lookup: Option<Instant>,
    next_put: Option<Instant>,
    puts_left: u64,
    pending: FxHashMap<RequestId, Call>,
    /// By when they are due, and then by number.
    retries: BTreeMap<(Instant, u64), Call>,
    /// For the primary.
    pub outbox: Vec<ToMaster>,
}

impl Worker {
    pub fn new(index: usize, world: Arc<World>, load: Arc<Load>) -> Self {
        Self {
            index,
            world,
            load,
            rng: SmallRng::seed_from_u64(index as u64),
            own_disk: None,
            primary: None,
            next_request: 0,
            next_lookup: None,
            next_put: None,
            puts_left: 0,
            pending: FxHashMap::default(),
            retries: BTreeMap::new(),
            outbox: Vec::new(),
        }
    }

    pub fn set_load(&mut self, now: Instant, load: Arc<Load>) {
        // What was due under the old load is still sent, however late.
        self.advance(now);
        self.load.tally(self.index).clients_gone += 1;
        self.next_lookup = self.first_due(now, load.lookups);
        self.next_put = self.first_due(now, load.puts);
        self.puts_left = load.puts_each;
        self.load = load;
    }

    /// The connection that requests went to is gone, or no longer leads.
    pub fn set_primary(&mut self, now: Instant, primary: Option<Epoch>) {
        self.primary = primary;
        self.outbox.clear();
        for call in std::mem::take(&mut self.pending).into_values() {
            self.retry(now, call);
        }
    }

    pub fn next_due(&self) -> Option<Instant> {
        [self.next_lookup, self.next_put, self.retries.keys().next().map(|(at, _)| *at)].into_iter().flatten().min()
    }

    pub fn advance(&mut self, now: Instant) {
        while let Some(call) = self.retries.first_entry().filter(|first| first.key().0 <= now).map(|due| due.remove()) {
            self.send(now, call);
        }
        while let Some(due) = self.next_lookup.filter(|due| *due <= now) {
            self.next_lookup = self.due_after(due, self.load.lookups);
            self.load.tally(self.index).lookups_under_way += 1;
            let numbers = self.popular(self.load.lookups.batch);
            self.send(now, Call { step: Step::Lookup(numbers), due, load: self.load.clone() });
        }
        while let Some(due) = self.next_put.take_if(|due| *due <= now).filter(|_| self.puts_left > 0) {
            self.next_put = self.due_after(due, self.load.puts);
            let count = self.load.puts.batch.min(self.puts_left);
            self.puts_left -= count;
            self.world.puts_under_way.fetch_add(count, Relaxed);
            let chain = self.world.ledger.issue(count);
            let step = Step::Reserve { numbers: chain.clone().collect(), chain };
            self.send(now, Call { step, due, load: self.load.clone() });
        }
    }

    pub fn replied(&mut self, now: Instant, request: RequestId, reply: Reply) {
        let Some(call) = self.pending.remove(&request) else { return };
        match (&call.step, reply) {
            (
                Step::Lookup(numbers),
                Reply::Found(found) | Reply::View(kvkeep_protocol::objects::View { found: Some(found), .. }),
            ) => self.found(now, &call, numbers.clone(), &found),
            (Step::Reserve { chain, numbers }, Reply::Reserved(reserved)) if numbers.len() == reserved.len() => {
                self.reserved(now, &call, chain, numbers, reserved);
            }
            (Step::Commit(numbers), Reply::Committed(outcomes)) if numbers.len() == outcomes.len() => {
                let saved = numbers.iter().zip(outcomes).filter(|(_, outcome)| *outcome == Committed::Saved);
                let saved = saved.inspect(|(put, _)| self.world.ledger.saved.insert(put.0)).count();
                call.load.tally(self.index).put_took(now - call.due);
                self.puts_ended(now, &call, saved, numbers.len() - saved);
            }
            (_, Reply::NotPrimary | Reply::Overloaded) => self.retry(now, call),
            (_, reply) => self.world.complain(format!("a client got the reply {reply:?}")),
        }
    }

    fn found(&mut self, now: Instant, call: &Call, numbers: Range<u64>, found: &[Found]) {
        let mut tally = call.load.tally(self.index);
        let hits_before = tally.hits;
        for (number, found) in numbers.zip(found) {
            match found {
                Found::Hit(hit) if hit.object == ledger::object(number) && hit.size == ledger::size(number) => {
                    tally.hits += 1;
                }
                Found::Hit(_) => tally.wrong += 1,
                Found::Miss => tally.misses += 1,
                Found::Later | Found::Hidden | Found::Unmounted(_) => tally.unavailable += 1,
            }
        }
        if let Some(epoch) = self.primary.filter(|_| tally.hits > hits_before) {
            tally.first_hit.entry(epoch).or_insert(now);
        }
        tally.lookup_took(now - call.due);
        self.lookup_ended(now);
    }

    fn reserved(&mut self, now: Instant, call: &Call, chain: &Range<u64>, numbers: &[u64], reserved: Vec<Reserved>) {
        let (mut written, mut later, mut aborted, mut refused) = (Vec::new(), Vec::new(), Vec::new(), 0);
        for (&number, reserved) in numbers.iter().zip(reserved) {
            match reserved {
                Reserved::Granted(grants) if grants.iter().all(|grant| self.world.write(grant, number)) => {
                    written.push((number, Written::new(ledger::identity(number), &grants[0])));
                }
                Reserved::Granted(_) => aborted.push(number),
                Reserved::Later => later.push(number),
                _ => refused += 1,
            }
        }
        if !aborted.is_empty() {
            self.outbox.push(ToMaster::Request(RequestId(0), Request::Abort(names(&aborted))));
        }
        let next = |step| Call { step, due: call.due, load: call.load.clone() };
        if !written.is_empty() {
            self.send(now, next(Step::Commit(written)));
        }
        if !later.is_empty() {
            self.retry(now, next(Step::Reserve { chain: chain.clone(), numbers: later }));
        }
        if aborted.len() + refused > 0 {
            self.puts_ended(now, call, 0, aborted.len() + refused);
        }
    }

    fn send(&mut self, now: Instant, call: Call) {
        if self.primary.is_none() || self.pending.len() >= MAX_PENDING {
            return self.retry(now, call);
        }
        let request = match &call.step {
            Step::Lookup(numbers) => Request::Lookup(Lookup {
                asked: (numbers.end - numbers.start) as u32,
                keys: numbers.clone().map(ledger::key).collect(),
                prefix: numbers.end - numbers.start > 1,
                probe: false,
            }),
            Step::Reserve { chain, numbers } => Request::Reserve(Reserve {
                objects: numbers.iter().map(|&number| wanted(chain, number)).collect(),
                copies: 1,
                own_disk: self.own_disk,
                avoid: Vec::new(),
                hold_ms: TIMEOUT.as_millis() as u32,
                ttl_s: 0,
                pin: false,
            }),
            Step::Commit(puts) => Request::Commit(puts.iter().map(|&(_, written)| written).collect()),
        };
        self.next_request += 1;
        self.pending.insert(RequestId(self.next_request), call);
        self.outbox.push(ToMaster::Request(RequestId(self.next_request), request));
    }

    /// A lookup is not tried again: a worker would rather recompute.
    fn retry(&mut self, now: Instant, call: Call) {
        match &call.step {
            Step::Lookup(numbers) => {
                call.load.tally(self.index).lookup_failed(numbers.end - numbers.start, now - call.due);
                self.lookup_ended(now + RETRY_AFTER);
            }
            Step::Reserve { numbers, .. } if now - call.due > TIMEOUT => self.puts_ended(now, &call, 0, numbers.len()),
            _ => {
                // The wait grows with the call's age, or retries alone would keep an overloaded master overloaded.
                let wait =
                    (now - call.due).clamp(RETRY_AFTER, MAX_RETRY_AFTER).mul_f64(self.rng.random_range(0.5..1.0));
                self.next_request += 1;
                self.retries.insert((now + wait, self.next_request), call);
            }
        }
    }

    fn lookup_ended(&mut self, now: Instant) {
        if self.next_lookup.is_none() && self.is_idle(|step| matches!(step, Step::Lookup(_))) {
            self.next_lookup = self.first_due(now, self.load.lookups);
        }
    }

    fn puts_ended(&mut self, now: Instant, call: &Call, saved: usize, unsaved: usize) {
        let mut tally = call.load.tally(self.index);
        tally.saved += saved as u64;
        tally.unsaved += unsaved as u64;
        self.world.puts_under_way.fetch_sub((saved + unsaved) as u64, Relaxed);
        if Arc::ptr_eq(&call.load, &self.load) {
            self.puts_left = self.puts_left.saturating_add(unsaved as u64);
        }
        if self.next_put.is_none() && self.is_idle(|step| !matches!(step, Step::Lookup(_))) {
            self.next_put = self.first_due(now, self.load.puts);
        }
    }

    fn is_idle(&self, of_kind: impl Fn(&Step) -> bool) -> bool {
        !self.pending.values().chain(self.retries.values()).any(|call| of_kind(&call.step))
    }

    fn first_due(&mut self, now: Instant, stream: Stream) -> Option<Instant> {
        match stream.pace {
            Pace::Clients(clients) => (self.index < clients).then_some(now),
            _ => self.due_after(now, stream),
        }
    }

    fn due_after(&mut self, last: Instant, stream: Stream) -> Option<Instant> {
        let Pace::PerSecond(keys) = stream.pace else { return None };
        let mean_gap_s = self.world.clients as f64 * stream.batch as f64 / keys;
        Some(last + Duration::from_secs_f64(-mean_gap_s * (1.0 - self.rng.random::<f64>()).ln()))
    }

    /// Consecutive puts, the newer the likelier: of the last `records` puts, the newest 1% draw 22% of the lookups.
    fn popular(&mut self, count: u64) -> Range<u64> {
        let newest = self.world.ledger.issued().saturating_sub(self.world.puts_under_way.load(Relaxed) + count);
        let age = (newest.min(self.world.records) as f64 * self.rng.random::<f64>().powi(3)) as u64;
        let first = (newest - age) / count * count;
        first..first + count
    }
}

fn wanted(chain: &Range<u64>, number: u64) -> Wanted {
    let link = Link {
        parent: (number > chain.start).then(|| ledger::key(number - 1)),
        depth: (number - chain.start) as u16,
        is_last: number + 1 == chain.end,
    };
    Wanted {
        identity: ledger::identity(number),
        footprint: kvkeep_protocol::footprint(ledger::size(number)),
        link: (chain.end - chain.start > 1).then_some(link),
    }
}

fn names(numbers: &[u64]) -> Vec<(KeyDigest, ObjectId)> {
    numbers.iter().map(|&number| (ledger::key(number), ledger::object(number))).collect()
}
