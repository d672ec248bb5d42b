//! Lookups and reads.
//!
//! A buffer is bound to the first object that its key is found to hold. Later lookups may only add copies of that
//! object, so a buffer never mixes two values of one key.

use std::{collections::BTreeSet, time::Duration};

use kvkeep_protocol::{
    KeyDigest, NamespaceId, RequestId, Time,
    data::Refusal,
    limits::MAX_BATCH,
    objects::{Found, Lookup, Reply, Request, Stored},
    probe,
};

use crate::{
    Answer, CallError, Cause, Failure, JobId, Location, Outcome, Status,
    context::{Context, Step, Task, Terms, unexpected_reply},
    slot::{Piece, Slot, split},
    timing::{Backoff, WATCH_PERIOD, earliest},
};

/// How often a stalled read asks whether its node has been given up, or its object has another copy.
const RECHECK_PERIOD: Duration = Duration::from_millis(200);
/// How long past due a load may wait for its first turn at a disk before it gives way to newer loads.
const MAX_QUEUE_WAIT: Duration = Duration::from_millis(50);
/// A piece that takes this long leaves its load little chance of being on time, and saves should make room.
const CROWDED_READ: Duration = Duration::from_millis(50);
/// Broken connections for one object, after each of its copies has had a turn.
const MAX_BREAKS: u32 = 3;
/// A watch visits every slot, and must take far less time than the pause before the next, or nothing else would run.
const SLOTS_PER_WATCH_PERIOD: usize = 1024;
/// A prefix is worth 100 ms more than it is due, and then recomputing is quicker. It stops waiting for a lagging node
/// at the first watch after this, which leaves the caller some of that time.
const LAGGING_WAIT: Duration = Duration::from_millis(60);
/// A new connection and a read take up to four round trips, and a busy machine makes each as slow as the lookup was.
const LAGGING_ROUND_TRIPS: u32 = 8;
/// A node is lagging when its lag is this part of the call's timeout, since a patient caller wants every block.
const LAG_PER_TIMEOUT: u32 = 16;
const MIN_LAG: Duration = Duration::from_millis(60);
/// How long past due a prefix waits for a block that another worker is about to save, and how often it asks.
const SAVE_WAIT: Duration = Duration::from_millis(75);
/// However long the head is, a put that has not ended by then has stalled.
const MAX_SAVE_WAIT: Duration = Duration::from_millis(200);
const SAVE_POLL: Duration = Duration::from_millis(8);

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Goal {
    Existence,
    Location,
    Bytes,
}

pub(crate) struct Load {
    terms: Terms,
    goal: Goal,
    prefix: bool,
    slots: Vec<Slot>,
    /// Slots without an answer.
    open: usize,
    /// The slots that the lookup in flight is about.
    lookup: Option<(RequestId, Vec<usize>)>,
    /// Whether some slot may want a lookup, or may have pieces to start. These spare a long call a scan at each event.
    to_look_up: bool,
    to_read: bool,
    /// Slots with a piece that has just failed. A node's death fails every read of a call, one event at a time.
    to_retry: Vec<usize>,
    /// Reads wait until each key has been asked about once, so that a wrong buffer size changes nothing.
    unasked: usize,
    backoff: Backoff,
    watch_at: Option<Time>,
    /// The disks at which it has had a turn.
    served_by: BTreeSet<NamespaceId>,
    /// The slots from here on have given way to other loads.
    postponed_from: usize,
    /// The slot at which a prefix missed, while a put of its key was expected.
    awaited: Option<Awaited>,
    /// How long the first lookup took.
    round_trip: Option<Duration>,
}

#[derive(Clone, Copy)]
struct Awaited {
    index: usize,
    ask_at: Time,
    until: Time,
}

impl Load {
    pub fn new(terms: Terms, goal: Goal, prefix: bool, keys: Vec<KeyDigest>, capacities: &[u64]) -> Self {
        let slots = keys.into_iter().enumerate().map(|(index, key)| {
            let capacity = capacities.get(index).copied().unwrap_or_default();
            Slot { key, capacity, wants_lookup: true, ..Slot::default() }
        });
        let slots: Vec<_> = slots.collect();
        Self {
            terms,
            goal,
            prefix,
            open: slots.len(),
            unasked: slots.len(),
            postponed_from: slots.len(),
            served_by: BTreeSet::new(),
            slots,
            lookup: None,
            to_look_up: true,
            to_read: false,
            to_retry: Vec::new(),
            backoff: Backoff::default(),
            watch_at: None,
            awaited: None,
            round_trip: None,
        }
    }

    pub fn at(terms: Terms, location: Location, capacity: u64) -> Self {
        let mut load = Self::new(terms, Goal::Bytes, false, vec![location.key], &[capacity]);
        load.slots[0].wants_lookup = location.copies.is_empty();
        load.slots[0].location = Some(location);
        load.mark_asked(0);
        load.to_read = true;
        load
    }

    fn mark_asked(&mut self, index: usize) {
        self.unasked -= usize::from(!std::mem::replace(&mut self.slots[index].asked, true));
    }

    /// Gives a slot its answer. A gap in a prefix also ends every slot after it.
    fn settle(&mut self, cx: &mut Context, index: usize, answer: Answer) {
        let end = if self.prefix && !answer.is_hit() { self.slots.len() } else { index + 1 };
        for index in index..end {
            self.mark_asked(index);
            self.awaited.take_if(|awaited| awaited.index == index);
            let slot = &mut self.slots[index];
            slot.wants_lookup = false;
            self.open -= usize::from(slot.answer.replace(answer).is_none());
            for (job, _) in slot.pieces.take().into_iter().flatten().filter_map(|piece| piece.job) {
                cx.stop(job);
            }
        }
    }

    fn look_up(&mut self, cx: &mut Context) {
        let wanting = (0..self.slots.len()).filter(|index| self.slots[*index].wants_lookup);
        // Keys that have not been asked about go first, or a full batch of quarantined ones would block them.
        let fresh = wanting.filter(|index| self.unasked == 0 || !self.slots[*index].asked);
        let indexes: Vec<_> = fresh.take(MAX_BATCH).collect();
        if indexes.is_empty() {
            self.to_look_up = false;
            return;
        }
        let keys = indexes.iter().map(|index| self.slots[*index].key).collect();
        let is_recheck = indexes.iter().all(|index| self.slots[*index].location.is_some());
        let asked = self.uncounted_from(cx, indexes[0]) as u32;
        let lookup = Lookup { keys, prefix: self.prefix, probe: self.goal == Goal::Existence || is_recheck, asked };
        let id = cx.masters.ask(cx.now, self.terms.id, Request::Lookup(lookup), &mut cx.effects);
        self.lookup = Some((id, indexes));
    }

    /// How many blocks a lookup that starts at this slot counts for in the hit rate.
    fn uncounted_from(&self, cx: &mut Context, index: usize) -> usize {
        if self.slots[index].asked {
            return 0;
        }
        let starts_a_prompt = self.prefix && self.goal == Goal::Bytes && index == 0;
        let matched = self.slots.last().filter(|_| starts_a_prompt).and_then(|last| cx.matches.take(last.key));
        matched.unwrap_or(self.slots.len() - index)
    }

    fn found(&mut self, cx: &mut Context, index: usize, stored: Stored) -> Result<(), CallError> {
        let slot = &mut self.slots[index];
        let Stored { object, size, copies } = stored;
        slot.wants_lookup = false;
        let Some(location) = &mut slot.location else {
            slot.location = Some(Location { key: slot.key, object, size, copies });
            if self.goal != Goal::Bytes {
                self.settle(cx, index, Answer::hit(size));
            } else if slot.capacity < size || self.prefix && slot.capacity != size {
                return Err(CallError::BufferSize { index, buffer: slot.capacity, object: size });
            }
            return Ok(());
        };
        if (location.object, location.size) != (object, size) {
            probe::reached("client: the key changed during a read");
            self.settle(cx, index, Status::Miss.into());
            return Ok(());
        }
        location.copies = copies;
        let may_retry = slot.breaks < MAX_BREAKS;
        slot.breaks += u32::from(slot.failed.iter().any(|(_, failure)| *failure == Failure::Broken));
        slot.failed.retain(|(copy, failure)| match failure {
            Failure::Broken => !may_retry,
            // It can't be tried again, and may be sound: the others' loss must not make this a miss.
            Failure::Refused(_) if !location.copies.contains(copy) => true,
            Failure::Refused(refusal) => !matches!(refusal, Refusal::NotOpen | Refusal::Overloaded),
        });
        if slot.usable_copies().next().is_none() {
            let answer = slot.without_copies();
            self.settle(cx, index, answer);
        }
        Ok(())
    }

    /// When the bytes before a slot are due.
    fn due(&self, index: usize) -> Time {
        self.terms.due(self.slots[..index].iter().map(|slot| slot.capacity).sum())
    }

    /// A chat's next turn often comes while its last is being saved. The head of the prefix loads meanwhile.
    fn await_put(&mut self, cx: &mut Context, index: usize) {
        probe::reached("client: a prefix waited for a put");
        // Half of the timeout is kept for reading.
        let halfway = self.terms.began + self.terms.timeout() / 2;
        let until = (self.due(index).min(self.terms.began + MAX_SAVE_WAIT) + SAVE_WAIT).min(halfway);
        self.awaited = Some(Awaited { index, ask_at: cx.now + SAVE_POLL, until });
        (index..self.slots.len()).for_each(|index| self.mark_asked(index));
    }

    /// Ends a prefix at the first block that it lacks, if only lagging nodes have it and its head would soon be late.
    fn leave_lagging(&mut self, cx: &mut Context) {
        let Some(index) = self.slots.iter().position(|slot| slot.answer.is_none()) else { return };
        let slot = &self.slots[index];
        let lag = slot.usable_copies().map(|copy| cx.streams.lag(cx.now, &copy.address)).min();
        let too_long = MIN_LAG.max(self.terms.timeout() / LAG_PER_TIMEOUT);
        let wait = LAGGING_WAIT.max(self.round_trip.unwrap_or_default() * LAGGING_ROUND_TRIPS);
        if lag.is_none_or(|lag| lag < too_long) || cx.now < self.due(index) + wait {
            return;
        }
        probe::reached("client: a prefix left a lagging node");
        metrics::counter!("kvkeep_client_abandoned_prefixes_total").increment(1);
        if !slot.reported {
            let copies = slot.usable_copies().map(|copy| (slot.key, copy.namespace)).collect();
            cx.masters.tell(Request::Slow(copies), &mut cx.effects);
        }
        self.settle(cx, index, Cause::Slow.into());
    }

    /// Queues every piece that has no job, and asks the masters about objects with no copy left to try.
    fn read(&mut self, cx: &mut Context) {
        let sizes = self.slots.iter().filter_map(|slot| Some(slot.location.as_ref()?.size));
        let piece_chunks = cx.streams.piece_chunks(sizes.sum());
        let mut bytes_ahead = 0;
        for (index, slot) in self.slots.iter_mut().enumerate() {
            let Some(size) = slot.location.as_ref().map(|location| location.size) else { continue };
            if slot.answer.is_none() {
                slot.pieces.get_or_insert_with(|| split(size, piece_chunks, self.terms.due(bytes_ahead)));
                slot.queue_pieces(cx, &self.terms, index);
                self.to_look_up |= slot.wants_lookup;
            }
            bytes_ahead += size;
        }
        self.watch_at = self.watch_at.or(Some(self.next_watch(cx.now)));
    }

    fn next_watch(&self, now: Time) -> Time {
        now + WATCH_PERIOD * self.slots.len().div_ceil(SLOTS_PER_WATCH_PERIOD) as u32
    }

    /// Moves slow pieces to other copies. Where there is none, asks the masters whether to go on waiting.
    fn watch(&mut self, cx: &mut Context) {
        self.watch_at = Some(self.next_watch(cx.now));
        let mut slow = Vec::new();
        for (index, slot) in self.slots.iter_mut().enumerate() {
            let Some(mut pieces) = slot.pieces.take() else { continue };
            for piece in &mut pieces {
                let Some((job, copy)) = &piece.job else { continue };
                cx.streams.check_crowding(cx.now, *job, CROWDED_READ);
                let is_overdue = cx.streams.is_overdue(cx.now, *job, piece.moves);
                // A read with another copy to go to leaves before it can be said to crawl.
                let is_slow = cx.streams.is_crawling(cx.now, *job) || is_overdue && slot.usable_copies().count() > 1;
                if is_slow && !slot.reported && slow.len() < MAX_BATCH {
                    slot.reported = true;
                    slow.push((slot.key, copy.namespace));
                }
                if !is_overdue && !cx.streams.is_stuck_in_queue(*job) {
                    continue;
                }
                let other = slot.best_copy(cx, &self.terms, Some(copy));
                if let Some(other) = other.filter(|other| is_overdue || !cx.streams.is_suspect(cx.now, &other.address))
                {
                    probe::reached("client: left a slow copy");
                    metrics::counter!("kvkeep_client_slow_reads_total").increment(1);
                    cx.stop(*job);
                    piece.moves += 1;
                    slot.start(cx, &self.terms, index, piece, other);
                } else if slot.recheck_at <= cx.now {
                    slot.recheck_at = cx.now + RECHECK_PERIOD;
                    (slot.wants_lookup, self.to_look_up) = (true, true);
                }
            }
            slot.pieces = Some(pieces);
        }
        if !slow.is_empty() {
            cx.masters.tell(Request::Slow(slow), &mut cx.effects);
        }
    }

    /// Under overload, taking turns in order would start every load just before its deadline, and finish none. So a
    /// load that a disk has not begun in time goes to the back, with the blocks that are useless without that one.
    fn give_way(&mut self, cx: &mut Context) {
        let jobs = self.slots.iter().enumerate().flat_map(|(index, slot)| {
            slot.pieces.iter().flatten().filter_map(move |piece| Some((index, piece.due, piece.job.as_ref()?)))
        });
        for (index, due, (job, copy)) in jobs {
            if cx.streams.is_running(*job) {
                self.served_by.insert(copy.namespace);
            } else if index < self.postponed_from
                && due + MAX_QUEUE_WAIT <= cx.now
                && !self.served_by.contains(&copy.namespace)
            {
                probe::reached("client: a load gave way");
                if self.prefix {
                    self.postponed_from = index;
                }
                cx.streams.postpone(*job);
            } else if index >= self.postponed_from {
                cx.streams.postpone(*job);
            }
        }
    }

    fn outcome(&mut self, cx: &mut Context) -> Outcome {
        if let Some((id, _)) = self.lookup.take() {
            cx.masters.forget(id);
        }
        if self.prefix
            && self.goal == Goal::Existence
            && let Some(found) = self.slots.iter().position(|slot| !slot.answer.is_some_and(|answer| answer.is_hit()))
        {
            cx.matches.note(self.slots[self.slots.len() - 1].key, found);
        }
        match self.slots.first_mut().and_then(|slot| slot.location.take()) {
            Some(location) if self.goal == Goal::Location => Outcome::Located(location),
            _ => Outcome::Answers(self.slots.iter().filter_map(|slot| slot.answer).collect()),
        }
    }
}

impl Task for Load {
    fn advance(&mut self, cx: &mut Context) -> Step {
        if let Some(Awaited { index, .. }) = self.awaited.take_if(|awaited| awaited.until <= cx.now) {
            cx.hope.waited(false);
            self.settle(cx, index, Status::Miss.into());
        }
        if self.goal == Goal::Bytes && self.unasked == 0 && std::mem::take(&mut self.to_read) {
            self.read(cx);
        }
        for index in self.to_retry.drain(..) {
            self.slots[index].queue_pieces(cx, &self.terms, index);
            self.to_look_up |= self.slots[index].wants_lookup;
        }
        if self.watch_at.is_some_and(|at| at <= cx.now) {
            self.watch(cx);
            self.give_way(cx);
            if self.prefix {
                self.leave_lagging(cx);
            }
        }
        if self.open == 0 {
            return Step::Done(self.outcome(cx));
        }
        let ask_at = self.awaited.map(|awaited| awaited.ask_at).filter(|at| *at > cx.now);
        let retry_at = self.backoff.pending(cx.now).or(ask_at);
        if self.to_look_up && self.lookup.is_none() && retry_at.is_none() {
            self.look_up(cx);
        }
        Step::Wait(earliest([retry_at, self.watch_at, self.awaited.map(|awaited| awaited.until)]))
    }

    fn replied(&mut self, cx: &mut Context, _: RequestId, reply: Reply, _: bool) -> Result<(), CallError> {
        let (Some((_, indexes)), Reply::Found(mut found)) = (self.lookup.take(), reply) else {
            return Err(unexpected_reply());
        };
        let is_expected = self.prefix && found.ends_with(&Found::EXPECTED) && found.pop().is_some();
        self.round_trip.get_or_insert(cx.now - self.terms.began);
        self.to_read = true;
        for (index, found) in indexes.into_iter().zip(found) {
            self.mark_asked(index);
            if self.slots[index].answer.is_some() {
                continue;
            }
            self.slots[index].obstacle = None;
            let was_awaited = self.awaited.take_if(|awaited| awaited.index == index).is_some();
            let may_wait = is_expected && found == Found::Miss && self.slots[index].location.is_none();
            if may_wait && self.goal == Goal::Bytes && (was_awaited || cx.hope.takes_chance()) {
                self.await_put(cx, index);
                continue;
            } else if was_awaited {
                cx.hope.waited(matches!(found, Found::Hit(_)));
            }
            match found {
                Found::Hit(stored) => self.found(cx, index, stored)?,
                Found::Miss => self.settle(cx, index, Status::Miss.into()),
                Found::Hidden => self.settle(cx, index, Cause::Offline.into()),
                Found::Unmounted(disk) if Some(disk) != cx.own_disk => self.settle(cx, index, Cause::Offline.into()),
                Found::Later | Found::Unmounted(_) => {
                    probe::reached("client: a lookup must wait");
                    self.slots[index].obstacle = Some(Cause::NotReady);
                    self.backoff.wait(cx.now);
                    if self.prefix {
                        // The head of the prefix need not wait for the keys behind this one.
                        (index..self.slots.len()).for_each(|index| self.mark_asked(index));
                    }
                }
            }
        }
        Ok(())
    }

    fn transferred(&mut self, cx: &mut Context, job: JobId, index: usize, result: Result<(), Failure>) {
        let slot = &mut self.slots[index];
        let (Some(pieces), Some(location)) = (&mut slot.pieces, &slot.location) else { return };
        let is_its = |piece: &Piece| piece.job.as_ref().is_some_and(|(id, _)| *id == job);
        let Some(position) = pieces.iter().position(is_its) else { return };
        match result {
            Ok(()) => {
                self.served_by.extend(pieces.remove(position).job.map(|(_, copy)| copy.namespace));
                if pieces.is_empty() {
                    let answer = Answer::hit(location.size);
                    self.settle(cx, index, answer);
                }
            }
            Err(failure) => {
                probe::reached("client: a read failed");
                metrics::counter!("kvkeep_client_failed_reads_total").increment(1);
                let (_, copy) = pieces[position].job.take().expect("matched above");
                slot.failed.retain(|(failed, _)| *failed != copy);
                slot.failed.push((copy, failure));
                self.to_retry.push(index);
                self.backoff.wait(cx.now);
            }
        }
    }

    fn give_up(&mut self, cx: &mut Context, cause: Option<Cause>) -> Outcome {
        for index in 0..self.slots.len() {
            if self.slots[index].answer.is_none() {
                let answer = cause.map_or_else(|| self.slots[index].at_deadline(), Answer::from);
                self.settle(cx, index, answer);
            }
        }
        self.outcome(cx)
    }
}
