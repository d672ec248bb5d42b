//! The client's transfers. Nodes decide when each one moves, so a call's all begin at once.
//!
//! Large ones first wait for the client's own link: for their call's [turn](Turns), or in the [`Intake`] if their load knows
//! when each block is due.

use std::{collections::BTreeMap, time::Duration};

use kvkeep_protocol::{
    Address, NamespaceId, Time,
    data::{Backlog, Begin, DataRequest, Refusal, TransferId},
    limits::{BULK_BYTES, TRANSFER_TICK},
    objects::CopyAt,
    probe,
};

use crate::{
    CallId, Effect, Failure, Job, Settings, Sign,
    intake::{Intake, Place, Waiting},
    lanes::Lanes,
    nodes::{Action, Nodes},
    recompute::{Left, ON_TIME},
    timing::{Terms, millis},
    turns::Turns,
};

/// A client is crowded once a node or peer has this much to send to others first, and stays so through a few loads.
const CROWDED_FROM: Duration = ON_TIME;
const CROWDED_FOR: Duration = Duration::from_secs(10);

pub(crate) struct Transfers {
    pub nodes: Nodes,
    all: BTreeMap<TransferId, Transfer>,
    /// For reads and for writes.
    directions: [Turns; 2],
    lanes: [Lanes; 2],
    intake: Intake,
    /// Those that have ended, and whose calls have not been told.
    ended: Vec<Ended>,
    last_id: u64,
    tick_at: Option<Time>,
    crowded_until: Time,
}

struct Transfer {
    job: Job,
    running: Option<Running>,
    keeps_turn: bool,
    in_intake: Option<Place>,
}

struct Running {
    since: Time,
    expected: Duration,
    is_flowing: bool,
}

/// How far a transfer has got.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Stage {
    /// At the client.
    Waiting,
    Asked,
    /// A large read's first chunk has come.
    Flowing,
}

pub(crate) struct Ended {
    pub id: TransferId,
    pub call: CallId,
    pub buffer: usize,
    pub result: Result<(), Failure>,
}

impl Transfer {
    fn bytes(&self) -> u64 {
        self.job.begin.bytes()
    }

    fn direction(&self) -> usize {
        matches!(self.job.begin.request, DataRequest::Write(_)).into()
    }

    fn needs_turn(&self) -> bool {
        self.job.node.is_some() && self.bytes() >= BULK_BYTES
    }

    fn width(&self, nodes: &Nodes, lanes: &[Lanes; 2]) -> Option<Effect> {
        let node = self.job.node.as_ref().filter(|_| self.needs_turn())?;
        let width = nodes.width(node);
        // A first further lane is for writes, which a peer never gets. A client's peers are many flows already.
        if let DataRequest::Cached(_) = self.job.begin.request {
            return (width > 1).then(|| Effect::Width(node.clone(), width));
        }
        Some(Effect::Width(node.clone(), lanes.iter().map(Lanes::width).fold(width, usize::max)))
    }

    fn leave_turn(&mut self, directions: &mut [Turns; 2]) {
        if let (true, Some(node)) = (std::mem::take(&mut self.keeps_turn), &self.job.node) {
            directions[self.direction()].leave(self.job.call, node);
        }
    }
}

impl Transfers {
    pub fn new(Settings { streams, streams_per_node }: Settings) -> Self {
        let (nodes, all, intake, ended) = Default::default();
        let (directions, lanes) = ([streams; 2].map(Turns::new), [streams_per_node; 2].map(Lanes::new));
        Self { nodes, all, directions, lanes, intake, ended, last_id: 0, tick_at: None, crowded_until: Time::default() }
    }

    /// `buffer` is the index of the call's buffer, and the bytes in those before it.
    pub fn job(
        &mut self,
        terms: &Terms,
        (buffer, bytes_ahead): (usize, u64),
        node: Option<Address>,
        request: DataRequest,
    ) -> Job {
        self.last_id += 1;
        let id = TransferId(self.last_id);
        let begin =
            Begin { id, call: terms.id.0, bytes_ahead, time_left_ms: 0, may_refer: false, request, range: None };
        Job { call: terms.id, buffer, node, begin, is_reused: false }
    }

    pub fn begin(&mut self, now: Time, terms: &Terms, job: Job, out: &mut Vec<Effect>) -> TransferId {
        let (id, priority) = (job.begin.id, job.begin.request.priority());
        let mut transfer = Transfer { job, running: None, keeps_turn: false, in_intake: None };
        if transfer.needs_turn()
            && terms.recompute.is_some()
            && let Some(source) = transfer.job.node.clone()
        {
            let place = *transfer.in_intake.insert((terms.due(transfer.job.begin.bytes_ahead), id));
            self.intake.add(place, Waiting { source, bytes: transfer.bytes(), terms: *terms });
            self.all.insert(id, transfer);
            return id;
        }
        let turns = &mut self.directions[transfer.direction()];
        let waits_for = transfer.job.node.clone().filter(|_| transfer.needs_turn() && !turns.is_open_to(terms));
        let bytes = transfer.bytes();
        self.all.insert(id, transfer);
        match waits_for {
            Some(node) => turns.wait(terms, priority, id, &node, bytes),
            None => self.start(now, terms, id, out),
        }
        id
    }

    fn start(&mut self, now: Time, terms: &Terms, id: TransferId, out: &mut Vec<Effect>) {
        let Some(transfer) = self.all.get_mut(&id) else { return };
        let (mut running, bytes) =
            (Running { since: now, expected: Duration::ZERO, is_flowing: false }, transfer.bytes());
        if let Some(node) = &transfer.job.node {
            running.expected = self.nodes.expected(node, bytes);
            self.nodes.begin(now, node, bytes);
            if let DataRequest::Read(_) | DataRequest::Cached(_) = transfer.job.begin.request {
                self.nodes.add_to_backlog(now, node, bytes);
            }
        }
        transfer.running = Some(running);
        if transfer.needs_turn() {
            self.lanes[transfer.direction()].begin(now);
        }
        transfer.keeps_turn = transfer.needs_turn() && transfer.in_intake.is_none();
        if let (true, Some(node)) = (transfer.keeps_turn, &transfer.job.node) {
            self.directions[transfer.direction()].keep(terms, node);
        }
        let begin = &mut transfer.job.begin;
        begin.time_left_ms = terms.millis_left(now);
        if let Some(recompute) = terms.recompute {
            // A range is worth waiting for as long as its block is.
            let all = begin.request.blocks().bytes();
            let rest = all - begin.range.map_or(0, |range| range.bytes(all).start);
            let expiry = recompute.read_expiry(terms.began, begin.bytes_ahead + rest);
            if !recompute.is_implied {
                begin.time_left_ms = begin.time_left_ms.min(millis(expiry - now));
            }
            // A node allows a nanosecond for each byte ahead.
            begin.bytes_ahead = (terms.due(begin.bytes_ahead).min(terms.deadline) - now).as_nanos() as u64;
        }
        out.push(Effect::Start(transfer.job.clone()));
        out.extend(transfer.width(&self.nodes, &self.lanes));
        self.tick_at.get_or_insert(now + TRANSFER_TICK);
    }

    /// A read that may leave the [`Intake`] now. It does with [`Self::start_read`].
    pub fn next_read(&self) -> Option<&Job> {
        self.get(self.intake.next()?)
    }

    /// Has a read that has not begun go to another node.
    pub fn redirect(&mut self, id: TransferId, node: Address, request: DataRequest) {
        if let Some(Transfer { job, running: None, .. }) = self.all.get_mut(&id) {
            (job.node, job.begin.request) = (Some(node), request);
        }
    }

    pub fn start_read(&mut self, now: Time, id: TransferId, out: &mut Vec<Effect>) {
        let Some(Transfer { job: Job { node: Some(source), .. }, in_intake: Some(place), .. }) = self.all.get(&id)
        else {
            return;
        };
        let terms = self.intake.start(now, *place, source);
        self.start(now, &terms, id, out);
    }

    /// Gives free turns to waiting calls. One that has used most of its time would only be cut short, and is refused.
    pub fn give_turns(&mut self, now: Time, out: &mut Vec<Effect>) {
        for direction in 0..2 {
            while let Some((terms, ids)) = self.directions[direction].next(now, &self.nodes) {
                for id in ids {
                    if now - terms.began <= terms.timeout() * 2 / 3 {
                        self.start(now, &terms, id, out);
                    } else {
                        probe::reached("client: a call waited too long for its turn");
                        self.finish(now, id, Err(Failure::Refused(Refusal::Overloaded)), out);
                    }
                }
            }
        }
    }

    /// `None` once the transfer has ended.
    pub fn get(&self, id: TransferId) -> Option<&Job> {
        self.all.get(&id).map(|transfer| &transfer.job)
    }

    pub fn stage(&self, id: TransferId) -> Option<Stage> {
        Some(match self.all.get(&id)?.running {
            None => Stage::Waiting,
            Some(Running { is_flowing: false, .. }) => Stage::Asked,
            Some(_) => Stage::Flowing,
        })
    }

    /// A read's first chunk has come. Gives its call, unless it has ended.
    pub fn flowing(&mut self, id: TransferId) -> Option<CallId> {
        let transfer = self.all.get_mut(&id)?;
        transfer.running.as_mut()?.is_flowing = true;
        Some(transfer.job.call)
    }

    pub fn is_running(&self, id: TransferId) -> bool {
        self.all.get(&id).is_some_and(|transfer| transfer.running.is_some())
    }

    /// Whether a read has taken twice as long as it should have, and as it would from `other`. Each of the `restarts` before
    /// it doubles that time, or a read would never end while all its copies are slower than expected.
    pub fn is_overdue(&self, now: Time, id: TransferId, other: &CopyAt, restarts: u32) -> bool {
        let Some(transfer @ Transfer { running: Some(running), .. }) = self.all.get(&id) else { return false };
        let elsewhere = self.nodes.expected(&other.address, transfer.bytes());
        let patience = TRANSFER_TICK + 2 * running.expected.max(elsewhere) + self.nodes.marked_wait(now, other);
        now - running.since >= patience.saturating_mul(2u32.saturating_pow(restarts))
    }

    /// How many seconds a load needs that ends then, and has so many bytes in later calls. `None` if it waits for a quiet node.
    pub fn seconds_to_finish(&self, now: Time, call: CallId, end: Time, bytes_after: u64) -> Option<f64> {
        let mut by_source = BTreeMap::<&Address, Left>::new();
        for transfer in self.all.values().filter(|it| it.job.call == call) {
            let Some(source) = &transfer.job.node else { continue };
            by_source
                .entry(source)
                .or_default()
                .add(transfer.bytes(), transfer.running.as_ref().map(|it| now - it.since));
        }
        let at_its_pace = self.intake.seconds_for(end, bytes_after);
        let is_heard = by_source.keys().all(|node| !self.nodes.is_quiet(node));
        is_heard.then(|| by_source.values().map(Left::seconds).fold(at_its_pace, f64::max))
    }

    /// Notes the backlog of a transfer's node. Gives the transfer's call and buffer, unless it has ended.
    pub fn queued(&mut self, now: Time, id: TransferId, backlog: Backlog) -> Option<(CallId, usize)> {
        self.heard_of(id);
        let transfer = self.all.get(&id)?;
        let node = transfer.job.node.as_ref()?;
        self.nodes.set_backlog(now, node, transfer.bytes(), backlog);
        if self.nodes.backlog_of_others(now, node) >= CROWDED_FROM {
            self.crowded_until = now + CROWDED_FOR;
        }
        Some((transfer.job.call, transfer.job.buffer))
    }

    /// Whether other clients' reads have lately been in the way of this one's.
    pub fn is_crowded(&self, now: Time) -> bool {
        now < self.crowded_until
    }

    /// Whether the client has lately had bytes faster than this.
    pub fn has_outrun(&self, bytes_per_second: u64) -> bool {
        self.intake.best_rate() > bytes_per_second as f64
    }

    /// The transfer's node has said something of it. That may be its only word between two ticks.
    pub fn heard_of(&mut self, id: TransferId) {
        if let Some(node) = self.all.get(&id).and_then(|transfer| transfer.job.node.as_ref()) {
            self.nodes.heard(node, Sign::Bytes);
        }
    }

    /// Call it at a call's deadline, before its transfers are stopped.
    pub fn ran_out(&mut self, call: CallId) {
        let running = self.all.values().filter(|it| it.job.call == call && it.running.is_some());
        running.flat_map(|it| &it.job.node).for_each(|node| self.nodes.ran_out(node));
    }

    /// Ends a transfer that its call no longer wants.
    pub fn stop(&mut self, now: Time, id: TransferId, out: &mut Vec<Effect>) {
        out.extend(self.remove(now, id, false).and_then(|transfer| transfer.running).map(|_| Effect::Stop(id)));
    }

    /// Does nothing if the transfer has ended already.
    pub fn finish(&mut self, now: Time, id: TransferId, result: Result<(), Failure>, out: &mut Vec<Effect>) {
        let Some(transfer) = self.remove(now, id, result.is_ok()) else { return };
        out.extend(transfer.width(&self.nodes, &self.lanes));
        self.ended.push(Ended { id, call: transfer.job.call, buffer: transfer.job.buffer, result });
    }

    pub fn take_ended(&mut self) -> Vec<Ended> {
        std::mem::take(&mut self.ended)
    }

    fn remove(&mut self, now: Time, id: TransferId, finished: bool) -> Option<Transfer> {
        let mut transfer = self.all.remove(&id)?;
        transfer.leave_turn(&mut self.directions);
        self.directions[transfer.direction()].stop_waiting(transfer.job.call, id);
        if finished && transfer.needs_turn() && transfer.direction() == 0 {
            self.intake.arrived(now, transfer.in_intake, transfer.bytes());
        }
        if let Some(place) = transfer.in_intake {
            self.intake.remove(now, place);
        }
        if let (Some(node), Some(_)) = (&transfer.job.node, &transfer.running) {
            self.nodes.end(now, node, transfer.bytes(), finished);
            if transfer.needs_turn() {
                self.lanes[transfer.direction()].end(now, if finished { transfer.bytes() } else { 0 });
            }
        }
        Some(transfer)
    }

    /// Ends every transfer that is running on this node.
    pub fn fail(&mut self, now: Time, node: &Address, failure: Failure, is_unreachable: bool, out: &mut Vec<Effect>) {
        let running = self.all.values().filter(|it| it.running.is_some() && it.job.node.as_ref() == Some(node));
        for (id, disk) in running.map(|it| (it.job.begin.id, it.job.begin.request.namespace())).collect::<Vec<_>>() {
            out.push(Effect::Stop(id));
            self.finish(now, id, Err(failure), out);
            match disk {
                Some(disk) if is_unreachable => self.nodes.could_not_reach(now, node, disk),
                Some(disk) => self.nodes.broke(node, disk),
                None => {}
            }
        }
    }

    fn act(&mut self, now: Time, node: Address, action: Action, out: &mut Vec<Effect>) {
        if let Action::Fail(failure) | Action::Redial(failure) = action {
            probe::reached("client: a node fell silent");
            tracing::debug!(address = %node, "a node fell silent");
            self.fail(now, &node, failure, failure == Failure::Silent, out);
        }
        if let Action::Redial(_) = action {
            out.push(Effect::Disconnect(node.clone()));
        }
        if let Action::Redial(_) | Action::Ping = action {
            out.push(Effect::Ping(node));
        }
    }

    /// Tries the nodes that can't be reached, and gives their disks.
    pub fn probe(&mut self, now: Time, out: &mut Vec<Effect>) -> Vec<(NamespaceId, Address)> {
        for (node, action) in self.nodes.probe(now) {
            self.act(now, node, action, out);
        }
        self.nodes.unreachable_disks()
    }

    pub fn tick_at(&self) -> Option<Time> {
        self.tick_at
    }

    pub fn tick(&mut self, now: Time, out: &mut Vec<Effect>) {
        if self.tick_at.is_none_or(|at| at > now) {
            return;
        }
        if self.all.is_empty() && !self.nodes.has_suspects() {
            self.tick_at = None;
            return;
        }
        self.intake.tick(now);
        for transfer in self.all.values() {
            if let (Some(node), Some(running)) = (&transfer.job.node, &transfer.running) {
                self.nodes.has_waited(node, now - running.since);
            }
        }
        for (node, action) in self.nodes.tick(now) {
            self.act(now, node, action, out);
        }
        for transfer in self.all.values_mut().filter(|transfer| transfer.keeps_turn) {
            if transfer.job.node.as_ref().is_some_and(|node| self.nodes.is_quiet(node)) {
                transfer.leave_turn(&mut self.directions);
            }
        }
        self.tick_at = (!self.all.is_empty() || self.nodes.has_suspects()).then(|| now + TRANSFER_TICK);
    }
}
