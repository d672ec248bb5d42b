//! Lookups and reads.
//!
//! A buffer is bound to the first object that its key is found to hold. Later lookups may only add copies of that
//! object, so a buffer never mixes two values of one key.

use std::{collections::BTreeSet, mem};

use kvkeep_protocol::{
    Address, KeyDigest, RequestId, Time,
    data::{Backlog, DataRequest, Read, Refusal, TransferId},
    limits::{MAX_BATCH, TRANSFER_TICK},
    objects::{CopyAt, Found, Lookup, Reply, Request, Stored},
    probe::{self, Guard},
    time_for,
};

use crate::{
    Answer, CallError, Cause, Effect, Failure, Location, Origin, Outcome, Status,
    context::{Context, Step, Task, unexpected_reply},
    recompute::ON_TIME,
    referral::{self, Referral},
    slot::Slot,
    timing::{Backoff, Terms, earliest},
};

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Goal {
    Existence,
    Identity { readers: u16 },
    Location,
    Bytes,
    Prefetch,
}

impl Goal {
    /// Whether the objects are about to be read.
    fn is_use(self) -> bool {
        !matches!(self, Goal::Existence | Goal::Identity { .. })
    }

    /// How many times a miss counts in the hit rate. A prefetch's is counted by the load that follows it.
    fn miss_weight(self) -> u16 {
        match self {
            Goal::Identity { readers } => readers,
            Goal::Prefetch => 0,
            Goal::Existence | Goal::Location | Goal::Bytes => 1,
        }
    }
}

pub(crate) struct Load {
    terms: Terms,
    goal: Goal,
    prefix: bool,
    /// Its objects come from its own lookup. Only then may a local cache give them, since those keep what has been removed.
    is_fresh: bool,
    /// It asks for one object, and not for whatever its key holds.
    is_of_object: bool,
    slots: Vec<Slot>,
    /// How many leading slots count toward the hit rate if they miss.
    asked: usize,
    /// Slots without an answer.
    open: usize,
    /// The first slot that no lookup has named. Reads wait until there is none, so that a wrong buffer size changes
    /// nothing.
    unasked_from: usize,
    /// A buffer may have been written, so the call can no longer fail as a mistake.
    has_begun_reading: bool,
    /// The slots to ask about again, after the backoff.
    to_look_up: BTreeSet<usize>,
    /// The slots that the lookup in flight is about.
    lookup: Option<(RequestId, Vec<usize>)>,
    backoff: Backoff,
    to_read: BTreeSet<usize>,
    reading: BTreeSet<usize>,
    /// When to look for overdue reads, if any has another copy or is from a peer.
    watch_at: Option<Time>,
    /// The block that a prefix is waiting for, until when, and its answer if it does not come.
    awaited: Option<(usize, Time, Answer)>,
    /// How many leading slots are hits, and the capacity of all those before a prefix's first gap.
    head: usize,
    wanted_bytes: u64,
    /// When the head must be returned, to be on time.
    cut_at: Option<Time>,
}

impl Load {
    pub fn new(terms: Terms, goal: Goal, prefix: bool, keys: Vec<KeyDigest>, capacities: &[u64]) -> Self {
        let mut bytes = 0u64;
        let slots = keys.into_iter().enumerate().map(|(index, key)| {
            let slot = Slot::new(key, capacities.get(index).copied().unwrap_or_default(), bytes);
            bytes = bytes.saturating_add(slot.capacity);
            slot
        });
        let slots: Vec<_> = slots.collect();
        let (to_look_up, to_read, reading, backoff, lookup, watch_at, awaited) = Default::default();
        let open = slots.len();
        Self {
            terms,
            goal,
            prefix,
            is_fresh: true,
            is_of_object: false,
            slots,
            asked: open,
            open,
            unasked_from: 0,
            has_begun_reading: false,
            to_look_up,
            lookup,
            backoff,
            to_read,
            reading,
            watch_at,
            awaited,
            head: 0,
            wanted_bytes: bytes,
            cut_at: None,
        }
    }

    pub fn at(cx: &Context, terms: Terms, location: Location, capacity: u64, ends_a_get: bool) -> Self {
        let mut load = Self::new(terms, Goal::Bytes, false, vec![location.key], &[capacity]);
        load.slots[0].location = Some(location);
        load.unasked_from = 1;
        load.is_of_object = !ends_a_get;
        // Nodes let go of a removed object. The local cache does not, so the key must still hold it.
        load.is_fresh = cx.has_local_cache || probe::broken(Guard::PeersNeedLookup);
        if cx.has_local_cache { &mut load.to_look_up } else { &mut load.to_read }.insert(0);
        load
    }

    /// Part of a prefix whose lookup belongs to the same load, so the local cache may be trusted with its objects.
    pub fn of_located(terms: Terms, locations: Vec<Location>, capacities: &[u64]) -> Self {
        let keys = locations.iter().map(|location| location.key).collect();
        let mut load = Self::new(terms, Goal::Bytes, true, keys, capacities);
        load.unasked_from = locations.len();
        load.to_read.extend(0..locations.len());
        for (slot, location) in load.slots.iter_mut().zip(locations) {
            slot.location = Some(location);
        }
        load
    }

    /// Gives a slot its answer. A gap in a prefix also ends every slot after it.
    fn settle(&mut self, cx: &mut Context, index: usize, answer: Answer) {
        let end = if self.prefix && !answer.is_hit() { self.slots.len() } else { index + 1 };
        self.unasked_from = self.unasked_from.max(end);
        self.awaited.take_if(|(awaited, ..)| (index..end).contains(awaited));
        for (index, slot) in (index..).zip(&mut self.slots[index..end]) {
            self.open -= usize::from(slot.answer.replace(answer).is_none());
            slot.read.take().into_iter().for_each(|(id, _)| cx.stop(id));
            if let Some(referral) = &mut slot.referral {
                referral.stop(cx);
            }
            if mem::take(&mut slot.asked_locally) {
                cx.effects.push(Effect::LeaveLocalCache(self.terms.id, index..index + 1));
            }
            for set in [&mut self.to_look_up, &mut self.to_read, &mut self.reading] {
                set.remove(&index);
            }
        }
        if self.prefix {
            self.follow_head(cx.now, index, answer.is_hit());
        }
    }

    /// A block of a prefix has its answer.
    fn follow_head(&mut self, now: Time, index: usize, is_hit: bool) {
        let Some(recompute) = &mut self.terms.recompute else { return };
        if !is_hit {
            self.wanted_bytes = self.wanted_bytes.min(self.slots[index].bytes_ahead);
            recompute.bytes_after = 0;
        }
        let has_arrived = |slot: &&Slot| slot.answer.is_some_and(|answer| answer.is_hit());
        self.head += self.slots[self.head..].iter().take_while(has_arrived).count();
        let head_bytes = self.slots.get(self.head).map_or(self.wanted_bytes, |next| next.bytes_ahead);
        self.cut_at = recompute.cut(self.terms.began, now, head_bytes, self.wanted_bytes);
    }

    /// When its caller would do better to compute whatever has not arrived.
    fn late_at(&self) -> Option<Time> {
        let end = self.terms.recompute.map(|recompute| recompute.end(self.terms.began, self.wanted_bytes));
        earliest([end, self.cut_at])
    }

    fn look_up(&mut self, cx: &mut Context) {
        let first = self.unasked_from;
        let (indexes, asked): (Vec<_>, _) = if first < self.slots.len() {
            // For the hit rate, a prompt counts once, though it is matched and then loaded.
            let last = self.slots.last().filter(|_| self.prefix && self.goal.is_use() && first == 0);
            let matched = last.and_then(|last| cx.matches.take(last.key));
            self.asked = matched.unwrap_or(self.asked);
            ((first..self.slots.len()).take(MAX_BATCH).collect(), matched.unwrap_or(self.slots.len() - first))
        } else if self.backoff.pending(cx.now).is_none() {
            (std::iter::from_fn(|| self.to_look_up.pop_first()).take(MAX_BATCH).collect(), 0)
        } else {
            return;
        };
        if indexes.is_empty() {
            return;
        }
        let keys = indexes.iter().map(|index| self.slots[*index].key).collect();
        let probe = !self.goal.is_use() || indexes.iter().all(|index| self.slots[*index].location.is_some());
        let wait_ms = self.terms.millis_left(cx.now);
        let yields = first == self.slots.len() && cx.now - self.terms.began >= ON_TIME / 2;
        let asked = if self.goal == (Goal::Identity { readers: 0 }) { 0 } else { asked as u32 };
        let lookup = Lookup { keys, prefix: self.prefix, probe, asked, wait_ms, yields };
        self.lookup = Some((cx.masters.ask(cx.now, self.terms.id, Request::Lookup(lookup), &mut cx.effects), indexes));
    }

    fn found(&mut self, cx: &mut Context, index: usize, stored: Stored) -> Result<(), CallError> {
        let (slot, Stored { object, size, copies, has_hidden_copies, .. }) = (&mut self.slots[index], stored);
        slot.has_hidden_copies = has_hidden_copies;
        match &slot.location {
            Some(location) if (location.object, location.size) != (object, size) => {
                probe::reached("client: the key changed during a read");
                // The key may never have been empty, and the buffer may hold some of its earlier value.
                self.settle(cx, index, if self.is_of_object { Status::Miss.into() } else { Cause::Replaced.into() });
                return Ok(());
            }
            Some(_) => slot.relist(copies),
            None => slot.location = Some(Location { cluster: cx.cluster, key: slot.key, object, size, copies }),
        }
        if self.goal == Goal::Prefetch {
            slot.capacity = size;
        }
        if !matches!(self.goal, Goal::Bytes | Goal::Prefetch) {
            self.settle(cx, index, Answer::hit(size));
        } else if slot.capacity < size || self.prefix && slot.capacity != size {
            if !self.has_begun_reading {
                return Err(CallError::BufferSize { index, buffer: slot.capacity, object: size });
            }
            self.settle(cx, index, Cause::DoesNotFit.into());
        } else if slot.best_copy(cx, 0).is_some() {
            self.to_read.insert(index);
        } else {
            let answer = slot.without_copies();
            self.settle(cx, index, answer);
        }
        Ok(())
    }

    /// Asks about a key again shortly. With `otherwise`, a prefix waits for it only while its head would not be late.
    fn wait_for(&mut self, cx: &mut Context, index: usize, otherwise: Option<Answer>) {
        probe::reached("client: a lookup must wait");
        self.to_look_up.insert(index);
        self.backoff.wait(cx.now);
        if !self.prefix {
            return;
        }
        // The head need not wait for the keys behind this one.
        self.to_look_up.extend(self.unasked_from..self.slots.len());
        self.unasked_from = self.slots.len();
        let wait = (ON_TIME / 2 + time_for(self.slots[index].bytes_ahead)).min(self.terms.timeout() / 2);
        if self.awaited.is_none_or(|(awaited, ..)| index <= awaited) {
            self.awaited = otherwise.map(|answer| (index, self.terms.began + wait, answer));
        }
    }

    fn read(&mut self, cx: &mut Context, index: usize, copy: CopyAt) {
        let slot = &mut self.slots[index];
        let location = slot.location.as_ref().expect("a copy comes from a location");
        let read = Read { namespace: copy.namespace, blocks: location.identity().into(), generation: copy.generation };
        let node = (Some(copy.namespace) != cx.own_disk).then(|| copy.address.clone());
        if location.copies.len() > 1 {
            self.watch_at.get_or_insert(cx.now + TRANSFER_TICK);
        }
        let mut job = cx.transfers.job(&self.terms, (index, slot.bytes_ahead), node, DataRequest::Read(read));
        let has_time_for_peers = self.terms.deadline - cx.now >= referral::LEAST_TIME;
        job.begin.may_refer = self.is_fresh && slot.referral.is_none() && has_time_for_peers;
        slot.read = Some((cx.begin_job(&self.terms, job), copy));
        self.reading.insert(index);
    }

    /// Reads a referred object from its next peer, or from a node once there is none.
    fn ask_next_peer(&mut self, cx: &mut Context, index: usize) {
        let slot = &mut self.slots[index];
        let referral = slot.referral.as_mut().expect("it was referred");
        if referral.ask_next(cx, &self.terms, (index, slot.bytes_ahead)) {
            self.watch_at.get_or_insert(cx.now + TRANSFER_TICK);
        } else {
            self.reading.remove(&index);
            self.to_read.insert(index);
        }
    }

    /// Leaves copies and peers that take much longer than they should.
    fn move_overdue_reads(&mut self, cx: &mut Context) {
        for index in self.reading.clone() {
            if self.slots[index].referral.as_mut().is_some_and(|referral| referral.leave_if_late(cx)) {
                self.ask_next_peer(cx, index);
                continue;
            }
            let slot = &self.slots[index];
            let (Some(&(id, _)), Some(other)) = (slot.read.as_ref(), slot.best_copy(cx, self.terms.salt).cloned())
            else {
                continue;
            };
            if cx.transfers.is_overdue(cx.now, id, &other.address) {
                probe::reached("client: left a slow copy");
                metrics::counter!("kvkeep_client_slow_reads_total").increment(1);
                cx.stop(id);
                slot.report_slow(cx);
                self.read(cx, index, other);
            }
        }
    }

    fn arrived(&mut self, cx: &mut Context, index: usize, size: u64, origin: Origin) {
        self.slots[index].arrived = Some((cx.now, origin));
        self.settle(cx, index, Answer::hit(size));
    }

    fn outcome(&mut self, cx: &mut Context) -> Outcome {
        match self.goal {
            Goal::Bytes => cx.tally.loaded(cx.now, &self.terms, self.prefix, self.asked, &self.slots),
            goal => cx.tally.probed(cx.now, &self.slots, goal.miss_weight()),
        }
        if let Some((id, _)) = self.lookup.take() {
            cx.masters.forget(id);
        }
        if self.prefix
            && !self.goal.is_use()
            && self.goal.miss_weight() > 0
            && let Some(found) = self.slots.iter().position(|slot| !slot.answer.is_some_and(|answer| answer.is_hit()))
        {
            cx.matches.note(self.slots[self.slots.len() - 1].key, found);
        }
        if matches!((self.goal, self.prefix), (Goal::Identity { .. } | Goal::Prefetch, _) | (Goal::Location, true)) {
            let identify = |slot: &mut Slot| {
                let answer = slot.answer?;
                Some(slot.location.take().filter(|_| answer.is_hit()).ok_or(answer))
            };
            return Outcome::Identified(self.slots.iter_mut().filter_map(identify).collect());
        }
        match self.slots.first_mut().and_then(|slot| slot.location.take()) {
            Some(location) if self.goal == Goal::Location => Outcome::Located(location),
            _ => Outcome::Answers(self.slots.iter().filter_map(|slot| slot.answer).collect()),
        }
    }
}

impl Task for Load {
    fn advance(&mut self, cx: &mut Context) -> Step {
        if let Some((index, _, answer)) = self.awaited.take_if(|(_, until, _)| *until <= cx.now) {
            self.settle(cx, index, answer);
        }
        if self.open == 0 {
            return Step::Done(self.outcome(cx));
        }
        if self.late_at().is_some_and(|at| at <= cx.now) {
            probe::reached("client: a load ended rather than be late");
            cx.transfers.ran_out(self.terms.id);
            return Step::Done(self.give_up(cx, None));
        }
        if self.watch_at.is_some_and(|at| at <= cx.now) {
            self.watch_at = Some(cx.now + TRANSFER_TICK);
            self.move_overdue_reads(cx);
        }
        let mut to_try_locally = Vec::new();
        while self.unasked_from == self.slots.len()
            && self.reading.len() < MAX_BATCH
            && let Some(index) = self.to_read.pop_first()
        {
            self.has_begun_reading = true;
            let slot = &mut self.slots[index];
            if cx.has_local_cache && !mem::replace(&mut slot.asked_locally, true) {
                to_try_locally.push((index, slot.location.as_ref().expect("it was found").identity().into()));
                continue;
            }
            match slot.best_copy(cx, self.terms.salt).cloned() {
                Some(copy) => self.read(cx, index, copy),
                None => _ = self.to_look_up.insert(index),
            }
        }
        if !to_try_locally.is_empty() {
            cx.effects.push(Effect::TryLocalCache(self.terms.id, to_try_locally));
        }
        if self.lookup.is_none() {
            self.look_up(cx);
        }
        let awaited_until = self.awaited.map(|(_, until, _)| until);
        Step::Wait(earliest([self.backoff.pending(cx.now), self.watch_at, awaited_until, self.late_at()]))
    }

    fn replied(&mut self, cx: &mut Context, _: RequestId, reply: Reply, _: bool) -> Result<(), CallError> {
        let (Some((_, indexes)), Reply::Found(mut found)) = (self.lookup.take(), reply) else {
            return Err(unexpected_reply());
        };
        let is_being_saved = self.prefix && found.ends_with(&Found::EXPECTED) && found.pop().is_some();
        self.unasked_from = self.unasked_from.max(indexes[indexes.len() - 1] + 1);
        let mut found = found.into_iter();
        for index in indexes {
            let slot = &mut self.slots[index];
            let (None, Some(found)) = (slot.answer, found.next()) else {
                // A prefix's answers end at its first gap.
                self.to_look_up.extend(slot.answer.is_none().then_some(index));
                continue;
            };
            self.awaited.take_if(|(awaited, ..)| *awaited == index);
            slot.is_quarantined = matches!(found, Found::Later | Found::Unmounted(_));
            match found {
                Found::Hit(stored) => self.found(cx, index, stored)?,
                Found::Miss if is_being_saved && self.goal.is_use() && slot.location.is_none() => {
                    self.wait_for(cx, index, Some(Status::Miss.into()));
                }
                Found::Miss => self.settle(cx, index, Status::Miss.into()),
                Found::Later => self.wait_for(cx, index, Some(Cause::NotReady.into())),
                // A lender that has just started wants its own disk, and knows that the mount is under way.
                Found::Unmounted(disk) if Some(disk) == cx.own_disk => self.wait_for(cx, index, None),
                Found::Hidden | Found::Unmounted(_) => self.settle(cx, index, Cause::Offline.into()),
            }
        }
        Ok(())
    }

    fn tried_local_cache(&mut self, cx: &mut Context, index: usize, loaded: bool) {
        let Slot { answer: None, location: Some(Location { size, .. }), .. } = self.slots[index] else { return };
        if loaded {
            metrics::counter!("kvkeep_client_local_hit_bytes_total").increment(size);
            self.arrived(cx, index, size, Origin::Local);
        } else {
            metrics::counter!("kvkeep_client_local_miss_bytes_total").increment(size);
            self.to_read.insert(index);
        }
    }

    fn queued(&mut self, cx: &mut Context, id: TransferId, index: usize, backlog: Backlog) {
        let slot = &mut self.slots[index];
        if let Some(referral) = slot.referral.as_mut().filter(|referral| referral.is_asking(id)) {
            if referral.leave_if_busier(cx, backlog) {
                self.ask_next_peer(cx, index);
            }
            return;
        }
        let Some(other) = slot.less_busy_copy(cx, self.terms.salt, backlog).cloned() else { return };
        probe::reached("client: left a queue for a shorter one");
        slot.moves += 1;
        cx.stop(id);
        self.read(cx, index, other);
    }

    fn referred(&mut self, cx: &mut Context, index: usize, peers: Vec<Address>) {
        let slot = &mut self.slots[index];
        let (Some(location), Some((id, copy))) = (&slot.location, slot.read.take()) else { return };
        cx.stop(id);
        slot.referral = Some(Referral::new(cx, copy.address, location.identity().into(), peers));
        self.ask_next_peer(cx, index);
    }

    fn transferred(&mut self, cx: &mut Context, id: TransferId, index: usize, result: Result<(), Failure>) {
        let slot = &mut self.slots[index];
        let Some(size) = slot.location.as_ref().map(|location| location.size) else { return };
        if let Some(referral) = slot.referral.as_mut().filter(|referral| referral.is_asking(id)) {
            referral.ended(cx, result);
            return match result {
                Ok(()) => self.arrived(cx, index, size, Origin::Peer),
                Err(_) if probe::broken(Guard::PeersAreHints) => self.settle(cx, index, Status::Miss.into()),
                Err(_) => self.ask_next_peer(cx, index),
            };
        }
        if slot.read.as_ref().is_none_or(|(read, _)| *read != id) {
            return;
        }
        let is_late = self.goal != Goal::Prefetch && cx.now > self.terms.due(slot.bytes_ahead + size);
        let is_overloaded = result == Err(Failure::Refused(Refusal::Overloaded));
        if is_late && result.is_ok() || is_overloaded {
            slot.report_slow(cx);
        }
        let Err(failure) = result else { return self.arrived(cx, index, size, Origin::Node) };
        probe::reached("client: a read failed");
        metrics::counter!("kvkeep_client_failed_reads_total").increment(1);
        slot.read_failed(failure);
        self.reading.remove(&index);
        if (is_overloaded || failure == Failure::Silent) && slot.best_copy(cx, 0).is_none() {
            return self.settle(cx, index, Cause::from(failure).into());
        }
        self.to_read.insert(index);
        self.backoff.wait(cx.now);
    }

    fn give_up(&mut self, cx: &mut Context, cause: Option<Cause>) -> Outcome {
        for index in 0..self.slots.len() {
            if self.slots[index].answer.is_none() {
                let answer = cause.map_or_else(|| self.slots[index].at_deadline(cx), Answer::from);
                self.settle(cx, index, answer);
            }
        }
        self.outcome(cx)
    }
}
