//! Puts: reserve, write every copy, commit.
//!
//! A put starts over, under a new object id, only while it is certain that the last try was never stored. Once a
//! commit may have taken effect, starting over could bring back a value that someone has since removed.
//!
//! A block of a chain is of no use without those before it. So its commit waits for theirs, unless they wait for room,
//! which it may be holding. A block that others have so passed is never given up, and asks again if it is declined.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kvkeep_protocol::{
    Identity, KeyDigest, NamespaceId, ObjectId, RequestId, Time,
    data::{DataRequest, Grant, Refusal, TransferId, Write},
    limits::{MAX_BATCH, MAX_LEADING},
    objects::{Committed, Link, NoRoom, Reply, Request, Reserve, Reserved, Wanted, Written},
    probe,
};

use crate::{
    Answer, CallError, Cause, Failure, Outcome, PutOptions, Status,
    context::{Context, Step, Task, unexpected_reply},
    masters::Masters,
    timing::{Backoff, Terms, earliest},
};

/// A call holds reservations for no more than this, so that a long one does not evict far ahead of its writes.
const WINDOW_BYTES: u64 = 512 << 20;
/// Blocks that finish while this many commits are in flight share the next one.
const MAX_COMMITS: usize = 4;
/// A written block waits this long for the rest of its call. A commit that went ahead would make the call's last one
/// wait for a second round of the masters' log.
const GATHER: Duration = Duration::from_millis(20);
/// The latest namespaces to have failed this call are avoided.
const MAX_AVOIDED: usize = 32;

pub(crate) struct Save {
    terms: Terms,
    options: PutOptions,
    /// All keys of a prefix that is to be pinned, with those before the first block.
    pinned_prefix: Vec<KeyDigest>,
    blocks: Vec<Block>,
    open: usize,
    /// Blocks that need a reservation. None does until the call is planned.
    waiting: BTreeSet<usize>,
    /// Blocks that hold a reservation or have asked for one.
    reserved: BTreeSet<usize>,
    reserved_bytes: u64,
    reserve: Option<(RequestId, Vec<usize>)>,
    /// When the last reserve was made. The time that the primary held it counts toward the backoff, or a put would miss its turn.
    asked_at: Time,
    /// Blocks whose copies are all durable, and whose commit has not been sent.
    written: Vec<usize>,
    commit_at: Option<Time>,
    /// Blocks of a chain that have been granted room, and that later blocks' commits wait for.
    unwritten: BTreeSet<usize>,
    /// The furthest block whose commit has been sent.
    furthest_committed: Option<usize>,
    commits: BTreeMap<RequestId, Vec<usize>>,
    avoid: Vec<NamespaceId>,
    backoff: Backoff,
    /// The first block of a chain that was declined.
    declined_from: Option<usize>,
    /// The first that was given up for lack of time.
    shed_from: Option<usize>,
}

struct Block {
    wanted: Wanted,
    bytes_ahead: u64,
    /// The copies that are being written.
    writes: Vec<(TransferId, NamespaceId)>,
    /// What a commit of the latest try says.
    granted: Option<Written>,
    /// A node had no time for it.
    was_shed: bool,
    /// What held the block up last.
    obstacle: Option<Cause>,
    answer: Option<Answer>,
}

impl Block {
    fn name(&self) -> (KeyDigest, ObjectId) {
        (self.wanted.identity.key, self.wanted.identity.object)
    }
}

impl Save {
    pub fn new(terms: Terms, keys: &[KeyDigest], sizes: &[u64], prefix: bool, options: PutOptions) -> Self {
        let mut bytes = 0;
        let blocks = (keys.len() - sizes.len()..).zip(sizes).map(|(depth, &size)| {
            let link = prefix.then(|| Link {
                parent: depth.checked_sub(1).map(|parent| keys[parent]),
                depth: depth.try_into().unwrap_or(u16::MAX),
                is_last: depth + 1 == keys.len(),
            });
            let identity = Identity { key: keys[depth], object: ObjectId::default(), size };
            let (wanted, bytes_ahead) = (Wanted::lone(identity, 0, link), bytes);
            bytes += size;
            Block {
                wanted,
                bytes_ahead,
                writes: Vec::new(),
                granted: None,
                was_shed: false,
                obstacle: None,
                answer: None,
            }
        });
        Self {
            terms,
            options,
            pinned_prefix: if prefix && options.pin { keys.to_vec() } else { Vec::new() },
            blocks: blocks.collect(),
            open: sizes.len(),
            waiting: BTreeSet::new(),
            reserved: BTreeSet::new(),
            reserved_bytes: 0,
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

    fn release(&mut self, index: usize) {
        if self.reserved.remove(&index) {
            self.reserved_bytes -= self.blocks[index].wanted.identity.size;
        }
    }

    fn settle(&mut self, index: usize, answer: impl Into<Answer>) {
        self.release(index);
        self.unwritten.remove(&index);
        self.blocks[index].answer = Some(answer.into());
        self.open -= 1;
    }

    fn retry(&mut self, since: Time, index: usize, obstacle: Cause) {
        self.release(index);
        self.blocks[index].obstacle = Some(obstacle);
        self.waiting.insert(index);
        self.backoff.wait(since);
    }

    /// Drops a try whose commit has not been sent.
    fn abort(&mut self, cx: &mut Context, index: usize) {
        self.blocks[index].writes.drain(..).for_each(|(id, _)| cx.stop(id));
        cx.masters.abort(&[self.blocks[index].name()], &mut cx.effects);
    }

    /// Gives up a block that two nodes had no time for.
    fn shed(&mut self, cx: &mut Context, index: usize) {
        probe::reached("client: a put was shed");
        self.abort(cx, index);
        if self.blocks[index].wanted.link.is_none() {
            return self.settle(index, Cause::Node(Refusal::Overloaded));
        }
        self.shed_from = self.shed_from.into_iter().chain([index]).min();
        self.decline(cx, index);
        self.waiting.split_off(&index).into_iter().for_each(|later| self.settle(later, Status::Declined));
    }

    /// The blocks behind it in a chain would be out of reach, so they go too.
    fn decline(&mut self, cx: &mut Context, index: usize) {
        self.settle(index, Status::Declined);
        if self.blocks[index].wanted.link.is_none() || self.is_behind_declined(index) {
            return;
        }
        self.declined_from = Some(index);
        let written = BTreeSet::from_iter(self.written.extract_if(.., |&mut later| later > index));
        for later in index + 1..self.blocks.len() {
            if !self.blocks[later].writes.is_empty() || written.contains(&later) {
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
        self.blocks[index].wanted.link.is_some() && self.furthest_committed > Some(index)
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
        let refills = self.reserved_bytes <= WINDOW_BYTES / 2 && self.reserved.len() <= MAX_BATCH / 2;
        // A block that starts over keeps its place in the window, which the blocks behind it can't leave.
        let mut restarted = Vec::from_iter(self.unwritten.intersection(&self.waiting).copied());
        let mut indexes = Vec::new();
        loop {
            let has_room = refills && self.reserved_bytes < WINDOW_BYTES && self.reserved.len() < MAX_BATCH;
            let Some(index) = restarted.pop().or(self.waiting.first().copied().filter(|_| has_room)) else { break };
            self.waiting.remove(&index);
            let identity = &mut self.blocks[index].wanted.identity;
            identity.object = cx.new_object();
            self.reserved_bytes += identity.size;
            self.reserved.insert(index);
            indexes.push(index);
        }
        if indexes.is_empty() {
            return;
        }
        indexes.sort_unstable();
        let whole_seconds = |ttl: Duration| ttl.as_nanos().div_ceil(1_000_000_000).max(1);
        let earlier_tries = indexes.iter().filter_map(|index| self.blocks[*index].granted);
        let depth = (self.pinned_prefix.len() + indexes[indexes.len() - 1]).saturating_sub(self.blocks.len());
        let reserve = Reserve {
            objects: indexes.iter().map(|index| self.blocks[*index].wanted.clone()).collect(),
            copies: self.options.copies,
            own_disk: cx.own_disk,
            avoid: self.avoid.clone(),
            given_up: earlier_tries.map(|earlier| (earlier.key, earlier.object)).collect(),
            hold_ms: self.terms.millis_left(cx.now),
            ttl_s: self.options.ttl.map_or(0, |ttl| whole_seconds(ttl).try_into().unwrap_or(u32::MAX)),
            pin: self.options.pin,
            leading: self.pinned_prefix[..depth.min(MAX_LEADING)].to_vec(),
        };
        let ask = if self.was_granted() { Masters::ask_first } else { Masters::ask };
        let id = ask(&mut cx.masters, cx.now, self.terms.id, Request::Reserve(reserve), &mut cx.effects);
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
            matches!(answer, Reserved::Granted(_)) && self.blocks[index].granted.is_none()
        };
        if indexes.iter().zip(&answers).any(is_first_grant) {
            self.backoff = Backoff::default();
        }
        for (index, answer) in indexes.into_iter().zip(answers) {
            match answer {
                Reserved::Granted(_) | Reserved::Later if self.is_behind_declined(index) => {
                    self.abort(cx, index);
                    self.settle(index, Status::Declined);
                }
                Reserved::Granted(grants) => self.write(cx, index, grants.into_vec()),
                Reserved::Exists => self.settle(index, Status::Exists),
                Reserved::Busy => self.settle(index, Status::Busy),
                Reserved::Declined if !self.fills_gap(index) => self.decline(cx, index),
                Reserved::Later | Reserved::Declined | Reserved::Recut { .. } => {
                    self.unwritten.remove(&index);
                    self.retry(self.asked_at, index, Cause::NotReady);
                }
                Reserved::Refused(NoRoom::TooFewHosts | NoRoom::LargerThanDisks) if !self.avoid.is_empty() => {
                    is_cornered = true;
                    self.retry(cx.now, index, self.blocks[index].obstacle.unwrap_or(Cause::NotReady));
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
        if is_cornered {
            // There is nowhere else, so the disks that failed get another turn.
            self.avoid.clear();
        }
    }

    fn write(&mut self, cx: &mut Context, index: usize, grants: Vec<Grant>) {
        let block = &mut self.blocks[index];
        self.unwritten.extend(block.wanted.link.map(|_| index));
        block.granted = grants.first().map(|first| Written::new(block.wanted.identity, first));
        for grant in grants {
            let (namespace, address) = (grant.namespace, grant.address.clone());
            let request = DataRequest::Write(Write { blocks: block.wanted.identity.into(), grant });
            block.writes.push((cx.begin(&self.terms, (index, block.bytes_ahead), Some(address), request), namespace));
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

    fn was_granted(&self) -> bool {
        self.blocks.iter().any(|block| block.granted.is_some())
    }

    /// Whether any reserved block is neither written nor being committed. One that has been told to wait does not count, since
    /// it may be waiting for the room that the written ones hold.
    fn is_writing(&self) -> bool {
        let asked = self.reserve.iter().flat_map(|(_, indexes)| indexes);
        let waiting = asked.filter(|&&index| self.blocks[index].obstacle == Some(Cause::NotReady)).count();
        self.reserved.len() > waiting + self.written.len() + self.commits.values().map(Vec::len).sum::<usize>()
    }

    fn outcome(&self, cx: &mut Context) -> Outcome {
        if let Some(first) = self.shed_from {
            let blocks = self.blocks[first..].iter().map(|block| block.wanted.clone());
            cx.masters.tell(Request::Unsaved(blocks.take(MAX_BATCH).collect()), &mut cx.effects);
        }
        let answers: Vec<_> = self.blocks.iter().filter_map(|block| block.answer).collect();
        cx.tally.saved(cx.now, &answers);
        Outcome::Answers(answers)
    }
}

impl Task for Save {
    fn advance(&mut self, cx: &mut Context) -> Step {
        if self.open == 0 {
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
            let names = indexes.iter().filter_map(|index| self.blocks[*index].granted).collect();
            self.commits
                .insert(cx.masters.ask(cx.now, self.terms.id, Request::Commit(names), &mut cx.effects), indexes);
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
                let asked = self.reserve.take().filter(|(_, indexes)| indexes.len() == answers.len());
                self.reserved(cx, asked.ok_or_else(unexpected_reply)?.1, answers);
            }
            _ => return Err(unexpected_reply()),
        }
        Ok(())
    }

    fn planned(&mut self, stored: &[u64]) {
        for (Block { wanted, .. }, &stored) in self.blocks.iter_mut().zip(stored) {
            wanted.footprint = kvkeep_protocol::Shape::lone(wanted.identity.size).least_footprint(stored);
        }
        self.waiting.extend(0..self.blocks.len());
    }

    fn transferred(&mut self, cx: &mut Context, job: TransferId, index: usize, result: Result<(), Failure>) {
        let writes = &mut self.blocks[index].writes;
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
            Err(Failure::Refused(Refusal::Overloaded)) if self.blocks[index].was_shed && !self.fills_gap(index) => {
                self.shed(cx, index)
            }
            Err(failure) => {
                self.blocks[index].was_shed |= failure == Failure::Refused(Refusal::Overloaded);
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
        let names: Vec<_> = self.reserved.iter().map(|index| self.blocks[*index].name()).collect();
        cx.masters.abort(&names, &mut cx.effects);
        let unwritten = self.blocks.iter().position(|block| block.wanted.link.is_some() && !block.writes.is_empty());
        self.shed_from = self.shed_from.into_iter().chain(unwritten).min();
        let was_granted = self.was_granted();
        for (index, block) in self.blocks.iter_mut().enumerate().filter(|(_, block)| block.answer.is_none()) {
            let is_held = self.unwritten.first().is_some_and(|&first| first < index);
            let is_behind = !block.writes.is_empty() || is_held || was_granted && self.waiting.contains(&index);
            let obstacle = block.obstacle.unwrap_or(if is_behind { Cause::Slow } else { Cause::NoPrimary });
            block.answer = Some(cause.unwrap_or(obstacle).into());
            block.writes.drain(..).for_each(|(job, _)| cx.stop(job));
        }
        self.outcome(cx)
    }
}
