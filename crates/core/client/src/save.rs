//! Puts: reserve, write every copy, commit. Each of these steps is taken for a whole [run](packing).
//!
//! A put starts over, under a new object id, only while it is certain that the last try was never stored. Once a
//! commit may have taken effect, starting over could bring back a value that someone has since removed.
//!
//! A run of a chain is of no use without those before it. So its commit waits for theirs, unless they wait for room,
//! which it may be holding. A run that others have so passed is never given up, and asks again if it is declined,
//! unless the block before it has been evicted.
//!
//! Invariant: each block either has its answer, or is in exactly one run. A run is cut anew only while it has no reservation.

mod chain;
mod packing;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use kvkeep_protocol::{
    KeyDigest, NamespaceId, ObjectId, RequestId, Time,
    data::{DataRequest, Grant, Refusal, TransferId, Write},
    limits::{MAX_BATCH, MAX_LEADING},
    objects::{BlockState, Committed, NoRoom, Reply, Request, Reserve, Reserved, Written},
    probe,
};

pub(crate) use self::chain::Chain;
use crate::{
    Answer, CallError, Cause, Failure, Outcome, PutOptions, Status,
    context::{Context, Step, Task, unexpected_reply},
    masters::Masters,
    timing::{Backoff, Terms, earliest},
};

/// A call holds reservations for no more than this, so that a long one does not evict far ahead of its writes.
const WINDOW_BYTES: u64 = 512 << 20;
/// Runs that finish while this many commits are in flight share the next one.
const MAX_COMMITS: usize = 4;
/// A written run waits this long for the rest of its call. A commit that went ahead would make the call's last one
/// wait for a second round of the masters' log.
const GATHER: Duration = Duration::from_millis(20);
/// The latest namespaces to have failed this call are avoided.
const MAX_AVOIDED: usize = 32;

pub(crate) struct Save {
    terms: Terms,
    options: PutOptions,
    /// That of the [`KeptSave`](crate::keep::KeptSave) which this is a part of.
    keep: Option<Duration>,
    chain: Chain,
    /// One for each buffer.
    answers: Vec<Option<Answer>>,
    /// Here and below, a run goes by the index of its first buffer.
    runs: BTreeMap<usize, Run>,
    /// Runs that need a reservation. None does until the call is planned.
    waiting: BTreeSet<usize>,
    /// Runs that hold a reservation or have asked for one.
    reserved: BTreeSet<usize>,
    reserved_blocks: usize,
    reserved_bytes: u64,
    was_granted: bool,
    reserve: Option<(RequestId, Vec<usize>)>,
    /// When the last reserve was made. The time that the primary held it counts toward the backoff, or a put would miss its turn.
    asked_at: Time,
    /// Runs whose copies are all durable, and whose commit has not been sent.
    written: Vec<usize>,
    commit_at: Option<Time>,
    /// Runs of a chain that have been granted room, and that later runs' commits wait for.
    unwritten: BTreeSet<usize>,
    /// The furthest run whose commit has been sent.
    furthest_committed: Option<usize>,
    commits: BTreeMap<RequestId, Vec<usize>>,
    avoid: Vec<NamespaceId>,
    backoff: Backoff,
    /// The first block of a chain that was declined.
    declined_from: Option<usize>,
    /// The first that was given up for lack of time.
    shed_from: Option<usize>,
}

#[derive(Default)]
struct Run {
    buffers: Range<usize>,
    /// Of its latest try.
    object: ObjectId,
    /// The copies that are being written.
    writes: Vec<(TransferId, NamespaceId)>,
    /// What a commit of the latest try says.
    granted: Option<Written>,
    /// A node had no time for it.
    was_shed: bool,
    /// What held it up last.
    obstacle: Option<Cause>,
}

/// Consecutive blocks that are to be cut into runs anew.
struct Loose {
    buffers: Range<usize>,
    state: BlockState,
    most: usize,
    /// Later runs' commits wait for them.
    is_awaited: bool,
    was_shed: bool,
    obstacle: Option<Cause>,
}

/// Rounded up.
pub(crate) fn whole_seconds(time: Duration) -> u32 {
    time.as_nanos().div_ceil(1_000_000_000).max(1).try_into().unwrap_or(u32::MAX)
}

impl Save {
    pub fn new(terms: Terms, chain: Chain, options: PutOptions, keep: Option<Duration>) -> Self {
        let runs = packing::cut(&chain, 0..chain.sizes.len(), usize::MAX);
        Self {
            terms,
            options,
            keep,
            answers: vec![None; chain.sizes.len()],
            chain,
            runs: runs.into_iter().map(|buffers| (buffers.start, Run { buffers, ..Run::default() })).collect(),
            waiting: BTreeSet::new(),
            reserved: BTreeSet::new(),
            reserved_blocks: 0,
            reserved_bytes: 0,
            was_granted: false,
            reserve: None,
            asked_at: Time::default(),
            written: Vec::new(),
            commit_at: None,
            unwritten: BTreeSet::new(),
            furthest_committed: None,
            commits: BTreeMap::new(),
            avoid: Vec::new(),
            backoff: Backoff::default(),
            declined_from: None,
            shed_from: None,
        }
    }

    /// Another put of a block may fail, and its prefix could then not be kept.
    fn outwaits_others(&self) -> bool {
        self.keep.is_some()
    }

    fn run(&mut self, index: usize) -> &mut Run {
        self.runs.get_mut(&index).expect("it has no answer yet")
    }

    fn name(&self, index: usize) -> (KeyDigest, ObjectId) {
        (self.chain.key(index), self.runs[&index].object)
    }

    fn release(&mut self, index: usize) {
        if self.reserved.remove(&index) {
            let blocks = self.runs[&index].buffers.len();
            self.reserved_blocks -= blocks;
            self.reserved_bytes -= blocks as u64 * self.chain.sizes[index];
        }
    }

    fn take_run(&mut self, index: usize) -> Run {
        self.release(index);
        self.unwritten.remove(&index);
        self.runs.remove(&index).expect("it has no answer yet")
    }

    fn settle(&mut self, index: usize, answer: impl Into<Answer>) {
        let Run { buffers, .. } = self.take_run(index);
        self.answers[buffers].fill(Some(answer.into()));
    }

    fn retry(&mut self, since: Time, index: usize, obstacle: Cause) {
        self.release(index);
        self.run(index).obstacle = Some(obstacle);
        self.waiting.insert(index);
        self.backoff.wait(since);
    }

    /// Drops a try whose commit has not been sent.
    fn abort(&mut self, cx: &mut Context, index: usize) {
        self.run(index).writes.drain(..).for_each(|(id, _)| cx.stop(id));
        cx.masters.abort(&[self.name(index)], cx.effects);
    }

    /// Gives up a run that two nodes had no time for.
    fn shed(&mut self, cx: &mut Context, index: usize) {
        probe::reached("client: a put was shed");
        self.abort(cx, index);
        if !self.chain.is_prefix {
            return self.settle(index, Cause::Node(Refusal::Overloaded));
        }
        self.shed_from = self.shed_from.into_iter().chain([index]).min();
        self.decline(cx, index, Status::Declined);
        self.waiting.split_off(&index).into_iter().for_each(|later| self.settle(later, Status::Declined));
    }

    /// The runs behind it in a chain would be out of reach, so they go too.
    fn decline(&mut self, cx: &mut Context, index: usize, answer: impl Into<Answer>) {
        self.settle(index, answer);
        if !self.chain.is_prefix || self.is_behind_declined(index) {
            return;
        }
        self.declined_from = Some(index);
        let written = BTreeSet::from_iter(self.written.extract_if(.., |&mut later| later > index));
        for later in Vec::from_iter(self.runs.range(index..).map(|(&later, _)| later)) {
            if !self.runs[&later].writes.is_empty() || written.contains(&later) {
                self.abort(cx, later);
                self.settle(later, Status::Declined);
            }
        }
    }

    fn is_behind_declined(&self, index: usize) -> bool {
        self.declined_from.is_some_and(|declined| declined < index)
    }

    /// Whether later blocks of its chain may have been stored, which it alone can bring within reach.
    fn fills_gap(&self, index: usize) -> bool {
        self.chain.is_prefix && self.furthest_committed > Some(index)
    }

    fn start_over(&mut self, cx: &mut Context, index: usize, obstacle: Cause, avoid: Option<NamespaceId>) {
        probe::reached("client: a put started over");
        metrics::counter!("kvkeep_client_restarted_puts_total").increment(1);
        self.abort(cx, index);
        self.keep_off(avoid);
        self.retry(cx.now, index, obstacle);
    }

    fn ask_for_room(&mut self, cx: &mut Context) {
        // Refilling a half-empty window keeps the batches long.
        let refills = self.reserved_bytes <= WINDOW_BYTES / 2 && self.reserved_blocks <= MAX_BATCH / 2;
        // A run that starts over keeps its place in the window, which the runs behind it can't leave.
        let mut restarted = Vec::from_iter(self.unwritten.intersection(&self.waiting).copied());
        let mut indexes = Vec::new();
        loop {
            let fits = |index: &usize| self.reserved_blocks + self.runs[index].buffers.len() <= MAX_BATCH;
            let next = self.waiting.first().copied().filter(|_| refills && self.reserved_bytes < WINDOW_BYTES);
            let Some(index) = restarted.pop().or(next.filter(fits)) else { break };
            self.waiting.remove(&index);
            let object = cx.new_object();
            self.run(index).object = self.options.key_space.map_or(object, |tag| object.tagged(tag));
            let blocks = self.runs[&index].buffers.len();
            self.reserved_blocks += blocks;
            self.reserved_bytes += blocks as u64 * self.chain.sizes[index];
            self.reserved.insert(index);
            indexes.push(index);
        }
        if indexes.is_empty() {
            return;
        }
        indexes.sort_unstable();
        // Rounding must not make a time to live fall short of a keep that is as long.
        let ttl_s = self.options.ttl.map(whole_seconds);
        let ttl_s = ttl_s.map_or(0, |it| it + u32::from(ttl_s == self.keep.map(whole_seconds)));
        let earlier_tries = indexes.iter().filter_map(|index| self.runs[index].granted);
        let leading = if self.options.pin { self.chain.leading_to(indexes[indexes.len() - 1]) } else { &[] };
        let reserve = Reserve {
            objects: indexes
                .iter()
                .map(|index| &self.runs[index])
                .map(|run| self.chain.wanted(run.buffers.clone(), run.object))
                .collect(),
            copies: self.options.copies,
            own_disk: cx.own_disk,
            avoid: self.avoid.clone(),
            given_up: earlier_tries.map(|earlier| (earlier.key, earlier.object)).collect(),
            hold_ms: self.terms.millis_left(cx.now),
            ttl_s,
            pin: self.options.pin,
            leading: leading[..leading.len().min(MAX_LEADING)].to_vec(),
            beside: self.chain.beside.map(Box::new),
            will_keep: self.keep.is_some(),
            great_depths: indexes.iter().filter_map(|&index| self.chain.great_depth(index)).collect(),
            rack: cx.rack,
            names_gaps: true,
            is_renewable: cx.renewals.is_some(),
            counts_on_parent: indexes[0] == 0 && self.chain.parent().is_some_and(|it| cx.chain_ends.contains(it)),
        };
        let ask = if self.was_granted { Masters::ask_first } else { Masters::ask };
        let id = ask(cx.masters, cx.now, self.terms.id, Request::Reserve(reserve), cx.effects);
        (self.reserve, self.asked_at) = (Some((id, indexes)), cx.now);
    }

    fn keep_off(&mut self, disk: Option<NamespaceId>) {
        if let Some(namespace) = disk.filter(|namespace| !self.avoid.contains(namespace)) {
            self.avoid.insert(0, namespace);
            self.avoid.truncate(MAX_AVOIDED);
        }
    }

    fn reserved(&mut self, cx: &mut Context, indexes: Vec<usize>, answers: Vec<Reserved>) {
        let mut is_cornered = false;
        // A long save that gets its room in parts is not being turned away.
        let is_first_grant = |(&index, answer): (&usize, &Reserved)| {
            matches!(answer, Reserved::Granted(_)) && self.runs[&index].granted.is_none()
        };
        if indexes.iter().zip(&answers).any(is_first_grant) {
            self.backoff = Backoff::default();
        }
        let mut loose = Vec::new();
        for (index, answer) in indexes.into_iter().zip(answers) {
            match answer {
                Reserved::Recut { blocks, most } => self.take_apart(index, &blocks, most.into(), &mut loose),
                Reserved::Granted(_) | Reserved::Later if self.is_behind_declined(index) => {
                    self.abort(cx, index);
                    self.settle(index, Status::Declined);
                }
                Reserved::Granted(grants) => self.write(cx, index, grants.into_vec()),
                Reserved::Exists => self.settle(index, Status::Exists),
                Reserved::Busy if !self.outwaits_others() => self.settle(index, Status::Busy),
                Reserved::ParentEvicted => self.decline(cx, index, Cause::ParentGone),
                Reserved::Declined if !self.fills_gap(index) => self.decline(cx, index, Status::Declined),
                Reserved::Later | Reserved::Busy | Reserved::Declined => {
                    self.unwritten.remove(&index);
                    self.retry(self.asked_at, index, Cause::NotReady);
                }
                Reserved::Refused(NoRoom::TooFewHosts | NoRoom::LargerThanDisks) if !self.avoid.is_empty() => {
                    is_cornered = true;
                    self.retry(cx.now, index, self.runs[&index].obstacle.unwrap_or(Cause::NotReady));
                }
                // The lent file is another tenant's, so its mount is about to be refused too.
                Reserved::Refused(why @ NoRoom::AnothersDisk) => {
                    self.keep_off(cx.own_disk);
                    self.retry(cx.now, index, Cause::NoRoom(why));
                }
                Reserved::Refused(why) => self.settle(index, Cause::NoRoom(why)),
                Reserved::Unwitnessed => self.settle(index, Cause::NoWitness),
            }
        }
        loose.into_iter().for_each(|loose| self.cut_again(loose));
        if is_cornered {
            // There is nowhere else, so the disks that failed get another turn.
            self.avoid.clear();
        }
    }

    /// Answers for the blocks of a run that others have saved or are saving, and adds the rest to `loose`.
    fn take_apart(&mut self, index: usize, states: &[BlockState], most: usize, loose: &mut Vec<Loose>) {
        probe::reached("client: a run was cut anew");
        let (is_awaited, is_declined) = (self.unwritten.contains(&index), self.is_behind_declined(index));
        let Run { buffers, was_shed, obstacle, .. } = self.take_run(index);
        for (block, &state) in buffers.zip(states) {
            let state = if state == BlockState::Busy && self.outwaits_others() { BlockState::Later } else { state };
            let follows = |last: &&mut Loose| {
                (last.buffers.end, last.state, last.most, last.is_awaited) == (block, state, most, is_awaited)
            };
            match (state, loose.last_mut().filter(follows)) {
                (BlockState::Exists, _) => self.answers[block] = Some(Status::Exists.into()),
                (BlockState::Busy, _) => self.answers[block] = Some(Status::Busy.into()),
                _ if is_declined => self.answers[block] = Some(Status::Declined.into()),
                (_, Some(last)) => last.buffers.end = block + 1,
                (_, None) => {
                    loose.push(Loose { buffers: block..block + 1, state, most, is_awaited, was_shed, obstacle })
                }
            }
        }
    }

    fn cut_again(&mut self, Loose { buffers, state, most, is_awaited, was_shed, obstacle }: Loose) {
        for buffers in packing::cut(&self.chain, buffers, most) {
            let index = buffers.start;
            self.runs.insert(index, Run { buffers, was_shed, obstacle, ..Run::default() });
            if state == BlockState::Later {
                self.retry(self.asked_at, index, Cause::NotReady);
            } else {
                self.waiting.insert(index);
                self.unwritten.extend(is_awaited.then_some(index));
            }
        }
    }

    fn write(&mut self, cx: &mut Context, index: usize, grants: Vec<Grant>) {
        let run = self.runs.get_mut(&index).expect("it has no answer yet");
        let (blocks, place) =
            (self.chain.blocks(run.buffers.clone(), run.object), (index, self.chain.bytes_ahead(index)));
        self.unwritten.extend(self.chain.is_prefix.then_some(index));
        self.was_granted = true;
        run.granted = grants.first().map(|first| Written::new(blocks.identity(0), first));
        for grant in grants {
            let (namespace, address) = (grant.namespace, grant.address.clone());
            let request = DataRequest::Write(Write { blocks: blocks.clone(), grant });
            run.writes.push((cx.begin(&self.terms, place, Some(address), request), namespace));
        }
    }

    fn committed(&mut self, now: Time, indexes: Vec<usize>, answers: Vec<Committed>, resent: bool) {
        for (index, answer) in indexes.into_iter().zip(answers) {
            match answer {
                Committed::Saved => self.settle(index, Status::Saved),
                Committed::Unwitnessed => self.settle(index, Cause::NoWitness),
                Committed::Gone if resent => {
                    probe::reached("client: an ambiguous commit");
                    self.settle(index, Cause::CommitLost);
                }
                Committed::Gone => self.retry(now, index, Cause::CommitLost),
            }
        }
    }

    /// Whether any reserved run is neither written nor being committed. One that has been told to wait does not count, since
    /// it may be waiting for the room that the written ones hold.
    fn is_writing(&self) -> bool {
        let asked = self.reserve.iter().flat_map(|(_, indexes)| indexes);
        let waiting = asked.filter(|&&index| self.runs[&index].obstacle == Some(Cause::NotReady)).count();
        self.reserved.len() > waiting + self.written.len() + self.commits.values().map(Vec::len).sum::<usize>()
    }

    fn outcome(&self, cx: &mut Context) -> Outcome {
        if let Some(first) = self.shed_from {
            let runs = packing::cut(&self.chain, first..self.answers.len().min(first + MAX_BATCH), usize::MAX);
            let unsaved = runs.into_iter().map(|buffers| self.chain.wanted(buffers, ObjectId::default()));
            cx.masters.tell(Request::Unsaved(unsaved.collect()), cx.effects);
        }
        let mut answers: Vec<_> = self.answers.iter().flatten().copied().collect();
        // These passed the declined run. No load can reach them, and the primary evicts them.
        let passed = answers.iter_mut().skip(self.declined_from.unwrap_or(usize::MAX));
        passed.filter(|it| it.status == Status::Saved).for_each(|it| *it = Cause::BehindGap.into());
        let is_stored = |answer: &&Answer| matches!(answer.status, Status::Saved | Status::Exists | Status::Busy);
        match (answers.iter().take_while(is_stored).count().checked_sub(1), self.chain.parent()) {
            (Some(end), _) if self.chain.is_prefix => cx.chain_ends.note(self.chain.key(end)),
            (None, Some(parent)) if self.declined_from == Some(0) => cx.chain_ends.forget(parent),
            _ => {}
        }
        if let Some(renewals) = &mut cx.renewals {
            let existing = (0..answers.len()).filter(|&at| answers[at].status == Status::Exists);
            let used = self.chain.parent().into_iter().chain(existing.map(|at| self.chain.key(at)));
            renewals.note(cx.now, used, self.chain.is_prefix, self.keep.map(|_| self.terms.id));
        }
        cx.tally.saved(cx.now, &answers);
        Outcome::Answers(answers)
    }
}

impl Task for Save {
    fn advance(&mut self, cx: &mut Context) -> Step {
        if self.runs.is_empty() {
            return Step::Done(self.outcome(cx));
        }
        // Near the deadline, waiting for the rest would put what is written at risk.
        let gather = GATHER.min((self.terms.deadline - cx.now) / 8);
        let first_unwritten = self.unwritten.first().copied().unwrap_or(usize::MAX);
        let is_due = self.written.iter().any(|&index| index < first_unwritten) && self.commits.len() < MAX_COMMITS;
        let commit_at = is_due.then(|| *self.commit_at.get_or_insert(cx.now + gather));
        if commit_at.is_some_and(|at| at <= cx.now || !self.is_writing()) {
            self.commit_at = None;
            let indexes = Vec::from_iter(self.written.extract_if(.., |&mut index| index < first_unwritten));
            self.furthest_committed = self.furthest_committed.max(indexes.iter().max().copied());
            let names = indexes.iter().filter_map(|index| self.runs[index].granted).collect();
            self.commits.insert(cx.masters.ask(cx.now, self.terms.id, Request::Commit(names), cx.effects), indexes);
        }
        let retry_at = self.backoff.pending(cx.now);
        if !self.waiting.is_empty() && self.reserve.is_none() && retry_at.is_none() {
            self.ask_for_room(cx);
        }
        Step::Wait(earliest([retry_at, commit_at.and(self.commit_at)]))
    }

    fn replied(&mut self, cx: &mut Context, id: RequestId, reply: Reply, resent: bool) -> Result<(), CallError> {
        match (self.commits.remove(&id), reply) {
            (Some(indexes), Reply::Committed(answers)) if answers.len() == indexes.len() => {
                self.committed(cx.now, indexes, answers, resent);
            }
            (None, Reply::Reserved(answers)) => {
                let fits = |(index, answer): (&usize, &Reserved)| match answer {
                    Reserved::Recut { blocks, .. } => blocks.len() == self.runs[index].buffers.len(),
                    _ => true,
                };
                let asked = self
                    .reserve
                    .take()
                    .filter(|(_, indexes)| indexes.len() == answers.len() && indexes.iter().zip(&answers).all(fits));
                self.reserved(cx, asked.ok_or_else(unexpected_reply)?.1, answers);
            }
            _ => return Err(unexpected_reply()),
        }
        Ok(())
    }

    fn planned(&mut self, stored: &[u64]) {
        self.chain.stored = stored.to_vec();
        self.waiting.extend(self.runs.keys());
    }

    fn transferred(&mut self, cx: &mut Context, job: TransferId, index: usize, result: Result<(), Failure>) {
        let Some(Run { writes, .. }) = self.runs.get_mut(&index) else { return };
        let Some(position) = writes.iter().position(|(id, _)| *id == job) else { return };
        let (_, namespace) = writes.swap_remove(position);
        match result {
            Ok(()) if writes.is_empty() => {
                self.unwritten.remove(&index);
                self.written.push(index);
            }
            Ok(()) => {}
            Err(Failure::Changed) => {
                self.abort(cx, index);
                self.settle(index, Cause::Changed);
            }
            Err(Failure::Refused(Refusal::Overloaded)) if self.runs[&index].was_shed && !self.fills_gap(index) => {
                self.shed(cx, index)
            }
            Err(failure) => {
                self.run(index).was_shed |= failure == Failure::Refused(Refusal::Overloaded);
                // A fence says nothing against the disk: the next grant will carry its new generations.
                let is_fence = matches!(failure, Failure::Refused(Refusal::Fenced | Refusal::NotOpen));
                self.start_over(cx, index, failure.into(), (!is_fence).then_some(namespace));
            }
        }
    }

    fn give_up(&mut self, cx: &mut Context, cause: Option<Cause>) -> Outcome {
        self.commits.keys().for_each(|&id| _ = cx.masters.forget(id));
        // Aborting what the primary never took would only add to an overload.
        if let Some((_, indexes)) = self.reserve.take().filter(|&(id, _)| !cx.masters.forget(id)) {
            indexes.iter().for_each(|index| _ = self.reserved.remove(index));
        }
        let names: Vec<_> = self.reserved.iter().map(|index| self.name(*index)).collect();
        cx.masters.abort(&names, cx.effects);
        let unwritten =
            self.runs.keys().copied().find(|index| self.chain.is_prefix && !self.runs[index].writes.is_empty());
        self.shed_from = self.shed_from.into_iter().chain(unwritten).min();
        for (index, run) in std::mem::take(&mut self.runs) {
            let is_held = self.unwritten.first().is_some_and(|&first| first < index);
            let is_behind = !run.writes.is_empty() || is_held || self.was_granted && self.waiting.contains(&index);
            let obstacle = run.obstacle.unwrap_or(if is_behind { Cause::Slow } else { Cause::NoPrimary });
            self.answers[run.buffers].fill(Some(cause.unwrap_or(obstacle).into()));
            run.writes.into_iter().for_each(|(job, _)| cx.stop(job));
        }
        self.outcome(cx)
    }
}
