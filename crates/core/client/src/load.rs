//! Lookups and reads.
//!
//! A buffer is bound to the first object that its key is found to hold. Later lookups may only add copies of that
//! object, so a buffer never mixes two values of one key.
//!
//! A location that the caller has held is looked up again before it is read, unless it is of a [stream](crate::stream) that is under way. Only the masters know that an object has been
//! removed, has expired or was purged: nodes hear of that later, and local caches never do.
//!
//! Keys that follow each other in a run are one [slot](slots), which is [read](reads) as one transfer, or in several if it is one large block.

mod reads;
mod slots;

use std::{
    collections::{BTreeMap, BTreeSet},
    iter, mem,
    ops::Range,
};

use kvkeep_protocol::{
    Address, KeyDigest, MAX_RUN_BLOCKS, RequestId, Time,
    data::{Backlog, TransferId},
    limits::{MAX_BATCH, TRANSFER_TICK, max_lookup_keys},
    objects::{Found, Lookup, Reply, Request, Stored},
    probe::{self, Guard},
    time_for,
};

use self::slots::Slots;
use crate::{
    Answer, CallError, Cause, Effect, Failure, Location, Origin, Outcome, Recompute, Status, Stream, Wait,
    context::{Context, Step, Task, unexpected_reply},
    recompute::{ON_TIME, can_catch_up, cannot_finish},
    slot::{LocalTry, Slot},
    stream::Member,
    timing::{Backoff, Terms, earliest},
    transfers::Stage,
    waits::Stopwatch,
};

/// A longer range of a run is read in parts, so that several copies and peers can share it.
const MAX_READ_BYTES: u64 = 4 << 20;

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
    /// It is no part of a prefix that was located before.
    is_whole_prefix: bool,
    /// Its objects come from its own lookup. Only then may a local cache give them, since those keep what has been removed.
    is_fresh: bool,
    /// It asks for one object, and not for whatever its key holds.
    is_of_object: bool,
    /// Its next lookup counts as a use though it has a location, which its caller may have held for any time.
    owes_use: bool,
    slots: Slots,
    /// The capacity of the buffers before each key, and then of all.
    bytes_ahead: Vec<u64>,
    /// How many leading keys count toward the hit rate if they miss.
    asked: usize,
    /// Keys without an answer.
    open: usize,
    /// The first key that no lookup has named. Reads wait until there is none, so that a wrong buffer size changes
    /// nothing.
    unasked_from: usize,
    /// A buffer may have been written, so the call can no longer fail as a mistake.
    has_begun_reading: bool,
    /// The slots to ask about again, after the backoff.
    to_look_up: BTreeSet<usize>,
    /// The keys that the lookup in flight is about.
    lookup: Option<(RequestId, Vec<usize>)>,
    backoff: Backoff,
    to_read: BTreeSet<usize>,
    reading: BTreeSet<usize>,
    /// The local cache's answers that wait for a read to reach them or end. By their first keys: their ends, and whether they loaded.
    local_answers: BTreeMap<usize, (usize, bool)>,
    /// When to look for overdue reads, if any has another copy or is from a peer, or the load has a pace to keep.
    watch_at: Option<Time>,
    /// The block that a prefix is waiting for, until when, and its answer if it does not come.
    awaited: Option<(usize, Time, Answer)>,
    /// How many leading keys are hits, and the capacity of all those before a prefix's first gap.
    head: usize,
    wanted_bytes: u64,
    /// When the head must be returned, to be on time.
    cut_at: Option<Time>,
    /// It has let a head become late, since it expected to catch up.
    chose_to_lag: bool,
    stream: Option<Member>,
    /// No other call of its stream is reading earlier blocks.
    leads: bool,
    /// The first key without an answer, or an earlier one.
    first_open: usize,
    stopwatch: Stopwatch,
}

impl Load {
    pub fn new(terms: Terms, goal: Goal, prefix: bool, keys: Vec<KeyDigest>, capacities: &[u64]) -> Self {
        let mut bytes = 0u64;
        let mut pass = |capacity| {
            let after = bytes.saturating_add(capacity);
            mem::replace(&mut bytes, after)
        };
        let bytes_ahead =
            (0..=keys.len()).map(|index| pass(capacities.get(index).copied().unwrap_or_default())).collect();
        let (to_look_up, to_read, reading, backoff, lookup, watch_at, awaited) = Default::default();
        let open = keys.len();
        Self {
            terms,
            goal,
            prefix,
            is_whole_prefix: prefix,
            is_fresh: true,
            is_of_object: false,
            owes_use: false,
            slots: Slots::new(keys),
            bytes_ahead,
            asked: open,
            open,
            unasked_from: 0,
            has_begun_reading: false,
            to_look_up,
            lookup,
            backoff,
            to_read,
            reading,
            local_answers: BTreeMap::new(),
            watch_at,
            awaited,
            head: 0,
            wanted_bytes: bytes,
            cut_at: None,
            chose_to_lag: false,
            stream: None,
            leads: true,
            first_open: 0,
            stopwatch: Stopwatch::default(),
        }
    }

    pub fn at(cx: &Context, terms: Terms, location: Location, capacity: u64, ends_a_get: bool) -> Self {
        let mut load = Self::new(terms, Goal::Bytes, false, vec![location.key], &[capacity]);
        let must_look_up = cx.has_local_cache || !ends_a_get;
        let copies = if must_look_up { Vec::new() } else { location.copies.clone() };
        load.slots[0].stored = Some(Stored { copies, ..location.with_next(0) });
        load.unasked_from = 1;
        (load.is_of_object, load.owes_use) = (!ends_a_get, !ends_a_get);
        load.is_fresh = must_look_up || probe::broken(Guard::PeersNeedLookup);
        if must_look_up { &mut load.to_look_up } else { &mut load.to_read }.insert(0);
        load
    }

    /// The lookup of a prefix that will be read in parts.
    pub fn locating(cx: &Context, terms: Terms, keys: Vec<KeyDigest>, stream: Option<Stream>) -> Self {
        let stream = stream.map(|stream| stream.open(cx.now, cx.removals, terms.id));
        Self { stream, ..Self::new(terms, Goal::Location, true, keys, &[]) }
    }

    /// Part of a prefix that has been located.
    pub fn of_located(
        cx: &Context,
        mut terms: Terms,
        locations: Vec<Location>,
        capacities: &[u64],
        stream: Option<(Stream, usize)>,
    ) -> Self {
        if let (None, Some((stream, first))) = (terms.recompute, &stream) {
            terms.recompute = stream.implied_rate(cx.now, *first..first.saturating_add(locations.len()));
        }
        let is_current = stream.as_ref().is_some_and(|(stream, _)| stream.is_current(cx.now, cx.removals));
        let keys = locations.iter().map(|location| location.key).collect();
        let mut load = Self::new(terms, Goal::Bytes, true, keys, capacities);
        (load.unasked_from, load.is_whole_prefix) = (locations.len(), false);
        let mut index = 0;
        let ranges = locations.chunk_by(Location::is_followed_by);
        for part in ranges.flat_map(|range| range.chunks(blocks_to_a_read(range[0].size))) {
            load.slots.split(index + part.len());
            let copies = if is_current { part[0].copies.clone() } else { Vec::new() };
            load.slots[index].stored = Some(Stored { copies, ..part[0].with_next(part.len() - 1) });
            if is_current { &mut load.to_read } else { &mut load.to_look_up }.insert(index);
            index += part.len();
        }
        load.leads = stream.is_none();
        load.stream = stream.map(|(stream, first)| {
            stream.join(first, load.bytes_into_prefix(0)..load.bytes_into_prefix(index), terms.id)
        });
        load
    }

    fn len(&self) -> usize {
        self.slots.keys.len()
    }

    /// The bytes before this key in the whole load, of which this call may be a part.
    fn bytes_into_prefix(&self, index: usize) -> u64 {
        self.bytes_ahead[index].saturating_add(self.terms.recompute.map_or(0, |recompute| recompute.bytes_before))
    }

    /// Has a slot begin at this key.
    fn split(&mut self, index: usize) {
        let Some(head) = self.slots.split(index) else { return };
        for set in [&mut self.to_look_up, &mut self.to_read, &mut self.reading] {
            set.extend(set.contains(&head).then_some(index));
        }
    }

    /// Gives a slot its answer. A gap in a prefix also ends every slot after it.
    fn settle(&mut self, cx: &mut Context, index: usize, answer: Answer) {
        self.wants_only(index, 0);
        let end = if self.prefix && !answer.is_hit() { self.len() } else { self.slots[index].buffers.end };
        self.unasked_from = self.unasked_from.max(end);
        self.awaited.take_if(|(awaited, ..)| (index..end).contains(awaited));
        for slot in self.slots.within(index..end) {
            self.open -= slot.answer.replace(answer).map_or(slot.buffers.len(), |_| 0);
            slot.pieces.iter_mut().for_each(|piece| piece.stop(cx));
            if mem::take(&mut slot.local) != LocalTry::Unasked {
                cx.effects.push(Effect::LeaveLocalCache(self.terms.id, slot.buffers.clone()));
            }
            for set in [&mut self.to_look_up, &mut self.to_read, &mut self.reading] {
                set.remove(&slot.buffers.start);
            }
        }
        if let Some(member) = self.stream.as_ref().filter(|_| !answer.is_hit() && self.goal == Goal::Bytes) {
            cx.to_wake.extend(member.end_at(index, self.bytes_into_prefix(index)));
        }
        if self.prefix {
            self.follow_head(cx, index, answer.is_hit());
        }
    }

    /// Takes in what the other calls of its stream have done.
    fn follow_stream(&mut self, cx: &mut Context) {
        let Some(member) = self.stream.as_ref().filter(|_| self.goal == Goal::Bytes && self.open > 0) else { return };
        let (leads, end) = (member.leads(), self.bytes_into_prefix(self.len()));
        if member.is_behind_a_gap() {
            return self.end_all(cx, Some(Cause::Ended));
        } else if self.terms.timeout().is_zero() {
            return self.end_all(cx, None);
        }
        if let Some(recompute) = &mut self.terms.recompute {
            recompute.bytes_after = recompute.bytes_after.min(member.most_bytes().saturating_sub(end));
        }
        if mem::replace(&mut self.leads, leads) != leads {
            self.follow_head(cx, 0, true);
        }
    }

    /// Those of the earlier reads of its stream that were under way as it began.
    fn bytes_in_front(&self) -> u64 {
        self.stream.as_ref().map_or(0, |member| member.bytes_in_front)
    }

    /// Of the whole load, the bytes that no call has asked for yet.
    fn unasked_bytes(&self) -> u64 {
        let (end, after) = (self.bytes_into_prefix(self.len()), self.terms.recompute.map_or(0, |it| it.bytes_after));
        after.saturating_sub(self.stream.as_ref().map_or(0, |member| member.asked_bytes().saturating_sub(end)))
    }

    /// What the first of its missing bytes waits for.
    fn waits_for(&mut self, cx: &Context) -> Option<Wait> {
        let slot = self.slots.from(self.first_open).iter().find(|slot| slot.answer.is_none())?;
        self.first_open = slot.buffers.start;
        let piece = slot.pieces.first()?;
        Some(match (piece.transfer().and_then(|id| cx.transfers.stage(id)), piece.copy()) {
            (None, _) if slot.local == LocalTry::Awaited => Wait::LocalCache,
            (None, _) => Wait::Lookup,
            (Some(Stage::Waiting), _) => Wait::ClientQueue,
            (Some(Stage::Asked), Some(_)) => Wait::NodeQueue,
            (Some(Stage::Asked), None) => Wait::PeerQueue,
            (Some(Stage::Flowing), Some(_)) => Wait::NodeLink,
            (Some(Stage::Flowing), None) => Wait::PeerLink,
        })
    }

    /// Without a `cause`, the deadline has come.
    fn end_all(&mut self, cx: &mut Context, cause: Option<Cause>) {
        for index in Vec::from_iter(self.slots.from(0).iter().map(|slot| slot.buffers.start)) {
            if self.slots[index].answer.is_none() {
                let answer = cause.map_or_else(|| self.slots[index].at_deadline(), Answer::from);
                self.settle(cx, index, answer);
            }
        }
    }

    /// Until its keys are found, a slot counts for all of its buffers. A prefix's are never larger than their blocks.
    fn wants_only(&mut self, index: usize, size: u64) {
        let Slot { buffers, stored: None, answer: None, .. } = &self.slots[index] else { return };
        let capacity = self.bytes_ahead[buffers.end] - self.bytes_ahead[index];
        if !self.prefix {
            self.wanted_bytes -= capacity.saturating_sub(size.saturating_mul(buffers.len() as u64));
        }
    }

    /// A block of a prefix has its answer.
    fn follow_head(&mut self, cx: &Context, index: usize, is_hit: bool) {
        if !is_hit {
            self.wanted_bytes = self.wanted_bytes.min(self.bytes_ahead[index]);
        }
        let (Some(recompute), Goal::Bytes) = (&mut self.terms.recompute, self.goal) else { return };
        if !is_hit {
            recompute.bytes_after = 0;
        }
        let arrived = self.slots.from(self.head).iter().take_while(|slot| slot.is_hit());
        self.head = arrived.last().map_or(self.head, |slot| slot.buffers.end);
        self.cut_at = recompute.cut(self.terms.began, cx.now, self.bytes_ahead[self.head]).filter(|_| self.leads);
        let has_head = self.leads && (self.head > 0 || self.stream.is_some() && recompute.bytes_before > 0);
        if self.cut_at.is_none() && has_head && !self.chose_to_lag && self.is_hopeless(cx) {
            self.cut_at = Some(cx.now);
        }
    }

    /// Whether it is a prefix with no recompute rate, among enough other loads that it should keep the pace of its timeout.
    fn lacks_a_rate(&self, cx: &Context) -> bool {
        self.prefix && self.terms.recompute.is_none() && cx.transfers.is_crowded(cx.now)
    }

    /// A caller that gave only a timeout gets all of it, unless it is other loads that keep this one from finishing, and not its own
    /// length or a node's pause.
    fn must_go_on(&self, cx: &Context) -> bool {
        let Some(rate) = self.terms.recompute.filter(|rate| rate.is_implied) else { return false };
        let has_met_a_pause = cx.transfers.nodes.last_quiet().is_some_and(|at| at + rate.spent > self.terms.began);
        has_met_a_pause || !cx.transfers.has_outrun(rate.bytes_per_second.get())
    }

    fn is_hopeless(&self, cx: &Context) -> bool {
        let Terms { id, began, recompute: Some(recompute), .. } = self.terms else { return false };
        let end = recompute.end(began, self.wanted_bytes);
        let seconds = cx.transfers.seconds_to_finish(cx.now, id, end, self.unasked_bytes());
        // The link's pace says nothing of the local cache's.
        let is_raced = self.slots.from(self.head).first().is_some_and(|next| next.local == LocalTry::Raced);
        !is_raced && seconds.is_some_and(|seconds| !can_catch_up(seconds, end - cx.now))
    }

    /// Whether it has no head on time to return, and is too far behind to finish, while others want the links that it takes.
    /// That may be so in the middle of a large block.
    fn is_in_the_way(&self, cx: &Context) -> bool {
        let Terms { id, began, recompute: Some(recompute), .. } = self.terms else { return false };
        let is_exposed = self.prefix && self.leads && self.cut_at.is_none() && cx.transfers.is_crowded(cx.now);
        let Some(next) = self.slots.from(self.head).first().filter(|_| is_exposed) else { return false };
        let arrived = self.bytes_ahead[self.head] + next.pieces.first().map_or(0, |piece| next.bytes_of(piece).start);
        if cx.now <= recompute.due(began, arrived) + ON_TIME || next.local == LocalTry::Raced {
            return false;
        }
        let end = recompute.end(began, self.wanted_bytes);
        let seconds = cx.transfers.seconds_to_finish(cx.now, id, end, self.unasked_bytes());
        seconds.is_some_and(|seconds| cannot_finish(seconds, end - cx.now)) && !self.must_go_on(cx)
    }

    fn should_catch_up(&self, cx: &Context) -> bool {
        let Terms { id, began, recompute: Some(recompute), .. } = self.terms else { return false };
        let wanted = self.wanted_bytes;
        let seconds = cx.transfers.seconds_to_finish(cx.now, id, recompute.end(began, wanted), self.unasked_bytes());
        seconds.is_some_and(|seconds| recompute.may_lag(began, cx.now, wanted, seconds))
    }

    /// When all that it wants is due. A lookup that has no buffers goes by the size that its caller expects, or else by the
    /// largest blocks that the client knows. It may always lag as far as any load that still catches up.
    fn due_at(&self, cx: &Context) -> Option<Time> {
        let Terms { began, recompute: Some(recompute), .. } = self.terms else { return None };
        if self.goal == Goal::Bytes {
            return Some(recompute.end(began, self.wanted_bytes));
        }
        let guess = if recompute.bytes_after == 0 { cx.largest_block.saturating_mul(self.len() as u64) } else { 0 };
        Some(recompute.end(began, guess).max(recompute.expiry(began, 0)))
    }

    /// Every wait within the load is a part of the time until then.
    fn end(&self, cx: &Context) -> Time {
        self.due_at(cx).map_or(self.terms.deadline, |due| due.min(self.terms.deadline))
    }

    /// When its caller would do better to compute whatever has not arrived.
    fn late_at(&self, cx: &Context) -> Option<Time> {
        earliest([self.due_at(cx), self.cut_at])
    }

    fn look_up(&mut self, cx: &mut Context) {
        let (first, mut indexes, mut asked) = (self.unasked_from, Vec::new(), 0);
        if first < self.len() {
            // For the hit rate, a prompt counts once, though it is matched and then loaded.
            let last = self.slots.keys.last().filter(|_| self.prefix && self.goal.is_use() && first == 0);
            let matched = last.and_then(|&last| cx.matches.take(last));
            self.asked = matched.unwrap_or(self.asked);
            indexes.extend((first..self.len()).take(max_lookup_keys(self.prefix)));
            asked = matched.unwrap_or(self.len() - first);
            self.split(first + indexes.len());
        } else if self.backoff.pending(cx.now).is_none() {
            while let Some(&index) = self.to_look_up.first().filter(|_| indexes.len() < MAX_BATCH) {
                self.split((index + MAX_BATCH - indexes.len()).min(self.slots[index].buffers.end));
                self.to_look_up.remove(&index);
                indexes.extend(self.slots[index].buffers.clone());
            }
        }
        if indexes.is_empty() {
            return;
        }
        let keys = indexes.iter().map(|index| self.slots.keys[*index]).collect();
        let is_located = indexes.iter().all(|index| self.slots[*index].stored.is_some());
        let probe = !mem::take(&mut self.owes_use) && (!self.goal.is_use() || is_located);
        let wait_ms = self.terms.millis_left(cx.now);
        let yields = first == self.len() && cx.now - self.terms.began >= ON_TIME / 2;
        let asked = if self.goal == (Goal::Identity { readers: 0 }) { 0 } else { asked as u32 };
        let lookup = Lookup { keys, prefix: self.prefix, probe, asked, wait_ms, yields };
        self.lookup = Some((cx.masters.ask(cx.now, self.terms.id, Request::Lookup(lookup), cx.effects), indexes));
    }

    fn capacity(&self, index: usize) -> u64 {
        self.bytes_ahead[index + 1] - self.bytes_ahead[index]
    }

    fn fits(&self, index: usize, size: u64) -> bool {
        self.goal != Goal::Bytes || self.capacity(index) == size || self.capacity(index) > size && !self.prefix
    }

    /// Takes one of a lookup's answers, which is about these keys.
    fn answered(
        &mut self,
        cx: &mut Context,
        mut indexes: &[usize],
        mut found: Found,
        is_being_saved: bool,
    ) -> Result<(), CallError> {
        while let Some(&index) = indexes.first() {
            let mut count = indexes.len().min(self.slots[index].buffers.end - index);
            if let (&Found::Hit(Stored { size, .. }), Goal::Bytes | Goal::Prefetch) = (&found, self.goal) {
                let part = (index..).take(count.min(blocks_to_a_read(size)));
                count = part.take_while(|&next| self.fits(next, size) == self.fits(index, size)).count();
            }
            self.split(index + count);
            indexes = &indexes[count..];
            let slot = &mut self.slots[index];
            if slot.answer.is_some() {
                // The local cache has given it meanwhile, or it lies behind a gap in a prefix.
                if let Found::Hit(rest) = &mut found {
                    rest.first = rest.first.saturating_add(count as u16);
                }
                continue;
            }
            self.awaited.take_if(|(awaited, ..)| *awaited == index);
            slot.is_quarantined = matches!(found, Found::Later | Found::Unmounted(_));
            match &mut found {
                Found::Hit(rest) if usize::from(rest.first) + count > MAX_RUN_BLOCKS => return Err(unexpected_reply()),
                Found::Hit(rest) => {
                    let copies = if indexes.is_empty() { mem::take(&mut rest.copies) } else { rest.copies.clone() };
                    self.found(cx, index, Stored { count: count as u16, copies, ..*rest })?;
                    rest.first += count as u16;
                }
                Found::Miss if is_being_saved && self.goal.is_use() && slot.stored.is_none() => {
                    self.wait_for(cx, index, Some(Status::Miss.into()));
                }
                Found::Miss => self.settle(cx, index, Status::Miss.into()),
                Found::Later => self.wait_for(cx, index, Some(Cause::NotReady.into())),
                // A lender that has just started wants its own disk, and knows that the mount is under way.
                Found::Unmounted(disk) if [cx.own_disk, cx.former_disk].contains(&Some(*disk)) => {
                    self.wait_for(cx, index, None)
                }
                Found::Hidden | Found::Unmounted(_) => self.settle(cx, index, Cause::Offline.into()),
            }
        }
        Ok(())
    }

    fn found(&mut self, cx: &mut Context, index: usize, stored: Stored) -> Result<(), CallError> {
        let (size, fits) = (stored.size, self.fits(index, stored.size));
        self.wants_only(index, size);
        stored.slow_disks().for_each(|disk| cx.transfers.nodes.marked_slow(cx.now, disk));
        *cx.largest_block = size.max(*cx.largest_block);
        let (slot, value) = (&mut self.slots[index], |it: &Stored| (it.object, it.size, it.first));
        if slot.stored.as_ref().is_some_and(|earlier| value(earlier) != value(&stored)) {
            probe::reached("client: the key changed during a read");
            // The key may never have been empty, and the buffer may hold some of its earlier value.
            self.settle(cx, index, if self.is_of_object { Status::Miss.into() } else { Cause::Replaced.into() });
            return Ok(());
        }
        slot.relist(stored);
        if !matches!(self.goal, Goal::Bytes | Goal::Prefetch) {
            self.settle(cx, index, Answer::hit(size));
        } else if !fits {
            if !self.has_begun_reading {
                return Err(CallError::BufferSize { index, buffer: self.capacity(index), object: size });
            }
            self.settle(cx, index, Cause::DoesNotFit.into());
        } else if slot.has_usable_copy() {
            self.to_read.insert(index);
        } else {
            let answer = slot.without_copies();
            self.out_of_copies(cx, index, answer);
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
        self.to_look_up.extend(self.slots.from(self.unasked_from).iter().map(|slot| slot.buffers.start));
        self.unasked_from = self.len();
        // The head is read meanwhile. A disk is sure to open, and every load waits for it, so it gets nearly all of the time.
        let patience = if self.slots[index].is_quarantined { ON_TIME * 9 / 10 } else { ON_TIME / 2 };
        let wait = (patience + time_for(self.bytes_ahead[index])).min(self.terms.timeout() / 2);
        if self.awaited.is_none_or(|(awaited, ..)| index <= awaited) {
            self.awaited = otherwise.map(|answer| (index, self.terms.began + wait, answer));
        }
    }

    fn take_local_answer(&mut self, cx: &mut Context, buffers: Range<usize>, loaded: bool) {
        let mut next = buffers.start;
        while next < buffers.end {
            let (index, slot) = (next, &self.slots[next]);
            next = slot.buffers.end.min(buffers.end);
            // A read that is under way can lose only its head.
            if self.reading.contains(&slot.buffers.start) && !(loaded && slot.buffers.start == index) {
                self.local_answers.insert(index, (next, loaded));
                continue;
            }
            if slot.answer.is_some() {
                continue;
            }
            self.split(index);
            self.split(next);
            let was = mem::replace(&mut self.slots[index].local, LocalTry::Answered);
            if loaded {
                let bytes = self.slots[index].bytes().expect("it was found");
                metrics::counter!("kvkeep_client_local_hit_bytes_total").increment(bytes);
                self.arrived(cx, index, Origin::Local);
            } else if was == LocalTry::Awaited {
                self.turn_to_cluster(index);
            }
        }
    }

    fn turn_to_cluster(&mut self, index: usize) {
        let bytes = self.slots[index].bytes().expect("it was found");
        metrics::counter!("kvkeep_client_local_miss_bytes_total").increment(bytes);
        self.to_read.insert(index);
    }

    /// No node will give it, though the local cache still may.
    fn out_of_copies(&mut self, cx: &mut Context, index: usize, answer: Answer) {
        match &mut self.slots[index].local {
            local @ LocalTry::Raced => *local = LocalTry::Awaited,
            _ => self.settle(cx, index, answer),
        }
    }

    fn arrived(&mut self, cx: &mut Context, index: usize, origin: Origin) {
        let slot = &mut self.slots[index];
        slot.arrived = Some((cx.now, origin));
        let size = slot.stored.as_ref().expect("it was found").size;
        self.settle(cx, index, Answer::hit(size));
    }

    fn outcome(&mut self, cx: &mut Context) -> Outcome {
        match self.goal {
            Goal::Bytes => cx.tally.loaded(cx.now, &self.terms, self.prefix, self.asked, self.slots.from(0)),
            goal => cx.tally.probed(cx.now, self.slots.from(0), goal.miss_weight(), !goal.is_use()),
        }
        if let Some(renewals) = cx.renewals.as_mut().filter(|_| self.goal.is_use()) {
            // The blocks of a run share their time to live, so one key stands for all.
            let mut last = None;
            let runs = self.slots.from(0).iter().filter(|slot| {
                slot.stored.as_ref().is_some_and(|stored| last.replace(stored.object) != Some(stored.object))
            });
            renewals.note(cx.now, runs.map(|slot| self.slots.keys[slot.buffers.start]), self.prefix, None);
        }
        if let Some((id, _)) = self.lookup.take() {
            cx.masters.forget(id);
        }
        if let Some(member) = self.stream.as_ref().filter(|_| self.goal == Goal::Location && self.lacks_a_rate(cx)) {
            let found = self.slots.from(0).iter().map_while(|slot| slot.stored.as_ref().filter(|_| slot.is_hit()));
            member.imply_rate(&self.terms, found.flat_map(|run| iter::repeat_n(run.size, run.count.into())));
        }
        cx.to_wake.extend(self.stream.take().and_then(|member| member.leave(cx.now)));
        self.stopwatch.switch(cx.now, None);
        cx.effects.push(Effect::Waited(self.terms.id, self.stopwatch.waits));
        if let Some(end) = self.slots.from(0).iter().take_while(|slot| self.prefix && slot.is_hit()).last() {
            cx.chain_ends.note(self.slots.keys[end.buffers.end - 1]);
        }
        if self.prefix
            && !self.goal.is_use()
            && self.goal.miss_weight() > 0
            && let Some(gap) = self.slots.from(0).iter().find(|slot| !slot.is_hit())
        {
            cx.matches.note(self.slots.keys[self.len() - 1], gap.buffers.start);
        }
        let keys = self.slots.from(0).iter().flat_map(|slot| slot.buffers.clone().map(move |index| (slot, index)));
        let locate = |(slot, index): (&Slot, _)| self.slots.location(slot, index, cx.cluster).filter(|_| slot.is_hit());
        if matches!((self.goal, self.prefix), (Goal::Identity { .. } | Goal::Prefetch, _) | (Goal::Location, true)) {
            return Outcome::Identified(keys.filter_map(|key| Some(locate(key).ok_or(key.0.answer?))).collect());
        }
        match keys.clone().next().filter(|_| self.goal == Goal::Location).and_then(locate) {
            Some(location) => Outcome::Located(location),
            None => Outcome::Answers(keys.filter_map(|(slot, _)| slot.answer).collect()),
        }
    }
}

fn blocks_to_a_read(block_size: u64) -> usize {
    (MAX_READ_BYTES / block_size.max(1)).max(1) as usize
}

impl Task for Load {
    fn advance(&mut self, cx: &mut Context) -> Step {
        for (start, (end, loaded)) in mem::take(&mut self.local_answers) {
            self.take_local_answer(cx, start..end, loaded);
        }
        if let Some((index, _, answer)) = self.awaited.take_if(|(_, until, _)| *until <= cx.now) {
            self.settle(cx, index, answer);
        }
        self.follow_stream(cx);
        if self.open == 0 {
            return Step::Done(self.outcome(cx));
        }
        if self.cut_at.is_some_and(|at| at <= cx.now) && (self.should_catch_up(cx) || self.must_go_on(cx)) {
            self.cut_at = None;
            self.chose_to_lag = true;
        }
        let is_watch_due = self.watch_at.is_some_and(|at| at <= cx.now);
        if self.late_at(cx).is_some_and(|at| at <= cx.now) || is_watch_due && self.is_in_the_way(cx) {
            probe::reached("client: a load ended rather than be late");
            cx.transfers.ran_out(self.terms.id);
            if let Some(referral) =
                self.reading.first().and_then(|&first| self.slots[first].pieces[0].referral.as_mut())
            {
                referral.ran_out(cx);
            }
            return Step::Done(self.give_up(cx, None));
        }
        if is_watch_due {
            self.watch_at = Some(cx.now + TRANSFER_TICK);
            self.move_overdue_reads(cx);
        }
        let is_about_to_read = !self.has_begun_reading && self.unasked_from == self.len() && !self.to_read.is_empty();
        if is_about_to_read && self.goal == Goal::Bytes && self.is_whole_prefix && self.lacks_a_rate(cx) {
            self.terms.recompute = Recompute::implied(self.wanted_bytes, self.terms.timeout());
        }
        self.terms.load_bytes =
            (self.goal == Goal::Bytes).then(|| self.bytes_in_front().saturating_add(self.wanted_bytes));
        let mut to_try_locally = Vec::new();
        while self.unasked_from == self.len()
            && self.reading.len() < MAX_BATCH
            && let Some(index) = self.to_read.pop_first()
        {
            self.has_begun_reading = true;
            let slot = &mut self.slots[index];
            if cx.has_local_cache && slot.local == LocalTry::Unasked {
                slot.local = LocalTry::Awaited;
                to_try_locally.push((index, self.slots.blocks(index)));
                continue;
            }
            self.read_idle_pieces(cx, index);
        }
        if !to_try_locally.is_empty() {
            let time_left = self.due_at(cx).map(|due| due - cx.now);
            cx.effects.push(Effect::TryLocalCache(self.terms.id, to_try_locally, time_left));
        }
        if self.lookup.is_none() {
            self.look_up(cx);
        }
        let wait = self.waits_for(cx).filter(|_| self.leads);
        self.stopwatch.switch(cx.now, wait);
        let awaited_until = self.awaited.map(|(_, until, _)| until);
        Step::Wait(earliest([self.backoff.pending(cx.now), self.watch_at, awaited_until, self.late_at(cx)]))
    }

    fn replied(&mut self, cx: &mut Context, _: RequestId, reply: Reply, _: bool) -> Result<(), CallError> {
        let (Some((_, indexes)), Reply::Found(mut found)) = (self.lookup.take(), reply) else {
            return Err(unexpected_reply());
        };
        let is_being_saved = self.prefix && found.ends_with(&Found::EXPECTED) && found.pop().is_some();
        self.unasked_from = self.unasked_from.max(indexes[indexes.len() - 1] + 1);
        let mut rest = &indexes[..];
        for found in found {
            let about = rest.split_off(..found.keys().min(rest.len())).expect("it is no longer than the rest");
            self.answered(cx, about, found, is_being_saved)?;
        }
        // A prefix's answers end at its first gap.
        while let Some(&index) = rest.first() {
            let slot = &self.slots[index];
            self.to_look_up.extend(slot.answer.is_none().then_some(slot.buffers.start));
            rest = &rest[rest.len().min(slot.buffers.end - index)..];
        }
        Ok(())
    }

    fn tried_local_cache(&mut self, cx: &mut Context, buffers: Range<usize>, loaded: bool) {
        self.take_local_answer(cx, buffers, loaded);
    }

    fn local_cache_is_slow(&mut self, buffers: Range<usize>) {
        let awaited = self.slots.within(buffers).iter().filter(|slot| slot.local == LocalTry::Awaited);
        for index in Vec::from_iter(awaited.map(|slot| slot.buffers.start)) {
            self.slots[index].local = LocalTry::Raced;
            self.turn_to_cluster(index);
        }
    }

    fn progressed(&mut self, cx: &mut Context, buffers: Range<usize>) {
        self.take_whole_head(cx, buffers);
    }

    fn turn_came(&mut self, cx: &mut Context, id: TransferId, buffer: usize) {
        if let Some(at) = self.piece_of(id, buffer) {
            self.choose_copy_again(cx, at, id);
        }
    }

    fn queued(&mut self, cx: &mut Context, id: TransferId, buffer: usize, backlog: Backlog) {
        if let Some(at) = self.piece_of(id, buffer) {
            self.leave_long_queue(cx, at, backlog);
        }
    }

    fn referred(&mut self, cx: &mut Context, id: TransferId, buffer: usize, peers: Vec<Address>) {
        if let Some(at) = self.piece_of(id, buffer) {
            self.follow_referral(cx, at, peers);
        }
    }

    fn transferred(&mut self, cx: &mut Context, id: TransferId, buffer: usize, result: Result<(), Failure>) {
        if let Some(at) = self.piece_of(id, buffer) {
            self.read_ended(cx, at, result);
        }
    }

    fn give_up(&mut self, cx: &mut Context, cause: Option<Cause>) -> Outcome {
        // The node that held the load up may never finish a read, late or not.
        if let Some(&first) = self.reading.first().filter(|_| cause.is_none() && self.goal == Goal::Bytes) {
            self.slots[first].report_slow(cx, self.slots.keys[first], 0);
        }
        self.end_all(cx, cause);
        self.outcome(cx)
    }
}
