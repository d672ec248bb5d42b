//! When each transfer may begin, for one drive in one direction.
//!
//! TCP shares a full link by the connection, so if everything ran at once, everything would be half done at its
//! deadline. Instead peers take turns, and the rest wait in order. What can't finish in time is refused, as early as that
//! is known.
//!
//! Three things can hold a transfer up, and each has a limit of its own, which follows how long transfers take:
//!
//! | What is full | Limit |
//! |---|---|
//! | A peer's own link | The bytes that it may have running |
//! | The node's link or CPU | The turns of each queue |
//! | The drive | The same turns, since each drive has its own scheduler, and below them its [`DriveQueue`](crate::DriveQueue) |
//!
//! From the node, peers behind a full link of their own look just like peers of a full node. So each pace of peer has
//! its own queue, in each tenant. Slow peers then wait only for each other. If it is the node that is full, all peers
//! become slow, and still take turns.
//!
//! No decision walks the peers, and a tick walks only those that have a turn.

mod flow;
mod queue;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kvkeep_protocol::{
    TenantId, Time,
    data::{Begin, TransferId},
    probe, time_for,
};

use self::{
    flow::{Flow, Lesson, MIN_WINDOW, Pace, Transfer},
    queue::{FIRST_TURNS, Queue},
};

/// A transfer should run for no longer than this and [`time_for`] its bytes. That is half of what a load may take.
const TARGET: Duration = Duration::from_millis(50);
/// A tenant's further transfers are refused. These take about 100 MB.
const MAX_TRANSFERS: usize = 1 << 18;
/// For this long, one quick transfer shows that the slow peers are slow by themselves.
const QUICK_MEMORY: Duration = Duration::from_secs(1);

/// Whether work that should take `expected` is worth beginning. A third of the time is kept for bad luck.
fn fits(expected: Duration, time_left: Duration) -> bool {
    expected <= time_left * 2 / 3
}

/// In chunks. Slow peers only sit on what is read for them, so among many each gets the least: a thousand hold 600 MB.
fn read_ahead(pace: Pace, turns_taken: usize) -> u32 {
    match pace {
        Pace::Fast => 16,
        _ if turns_taken <= FIRST_TURNS => 8,
        _ => 2,
    }
}

/// `P` names a peer: a session, or whatever stands for one.
#[derive(Debug, PartialEq, Eq)]
pub enum Decision<P> {
    /// With when it is due, and how many chunks each of its peer's lanes may read ahead. Of a peer's running transfers,
    /// the earliest due should move first.
    Start(P, TransferId, Time, u32),
    /// The scheduler has forgotten it.
    Refuse(P, TransferId),
}

pub struct Scheduler<P> {
    /// Nodes that copy from this one count as the tenant `None`.
    tenants: BTreeMap<Option<TenantId>, Tenant<P>>,
    /// Every peer that has asked for anything, until it leaves.
    flows: BTreeMap<P, Flow>,
    with_turn: BTreeSet<P>,
    deadlines: BTreeSet<(Time, P, TransferId)>,
    /// When a fast peer last showed that the node had room, unless one has been late since.
    last_quick: Option<Time>,
    /// The highest rate of any peer that was not quick, in bytes a second, since there were last no transfers.
    best_slow_rate: f64,
    decisions: Vec<Decision<P>>,
}

struct Tenant<P> {
    /// By [`Pace`].
    queues: [Queue<P>; 4],
    flows: usize,
    transfers: usize,
}

impl<P> Default for Tenant<P> {
    fn default() -> Self {
        Self { queues: Default::default(), flows: 0, transfers: 0 }
    }
}

impl<P> Default for Scheduler<P> {
    fn default() -> Self {
        Self {
            tenants: BTreeMap::new(),
            flows: BTreeMap::new(),
            with_turn: BTreeSet::new(),
            best_slow_rate: 0.0,
            deadlines: BTreeSet::new(),
            last_quick: None,
            decisions: Vec::new(),
        }
    }
}

impl<P: Ord + Clone> Scheduler<P> {
    /// A transfer of `bytes` has been asked for. Does nothing if its peer has one with that id already.
    pub fn begin(&mut self, now: Time, tenant: Option<TenantId>, peer: &P, begin: &Begin, bytes: u64) {
        if self.deadlines.is_empty() {
            self.best_slow_rate = 0.0;
        }
        if !self.flows.contains_key(peer) {
            self.flows.insert(peer.clone(), Flow::new(tenant));
            self.tenants.entry(tenant).or_default().flows += 1;
        }
        let flow = &self.flows[peer];
        if flow.has(begin.id) {
            return;
        }
        let priority = Reverse(begin.request.priority());
        let time_left = Duration::from_millis(begin.time_left_ms.into());
        let Tenant { queues, transfers, .. } = &self.tenants[&flow.tenant];
        let wait = flow.expected_wait(now, priority).max(queues[flow.queue as usize].expected_wait(now, priority));
        let is_admitted = flow.verdict_on(now, begin.call).unwrap_or(fits(wait, time_left));
        if !is_admitted || *transfers >= MAX_TRANSFERS {
            probe::reached("node: refused a call at once");
            self.change(peer, |flow| flow.refuse_call(now, begin.call));
            return self.decisions.push(Decision::Refuse(peer.clone(), begin.id));
        }

        let rank = (priority, now + time_for(begin.bytes_ahead), begin.id);
        let deadline = now + time_left;
        self.deadlines.insert((deadline, peer.clone(), begin.id));
        self.change(peer, |flow| flow.add(begin.call, Transfer::new(rank, bytes, now, deadline)));
        self.dispatch(now, tenant);
    }

    /// A transfer will move no more, and `is_whole` if it has moved all of its body. Does nothing if it is not known.
    pub fn end(&mut self, now: Time, peer: &P, id: TransferId, is_whole: bool) {
        let Some(transfer) = self.remove(peer, id) else { return };
        let tenant = self.flows[peer].tenant;
        if let Some(lesson) = self.change(peer, |flow| flow.learn(now, &transfer, is_whole)) {
            let was_crowded = self.was_crowded(now, &lesson);
            self.queue(tenant, lesson.started_as).learn(&lesson, was_crowded);
            if self.last_quick >= Some(lesson.started) {
                self.change(peer, Flow::change_queue);
            }
        }
        self.dispatch(now, tenant);
    }

    /// Whether a transfer would have run faster with fewer peers beside it.
    fn was_crowded(&mut self, now: Time, lesson: &Lesson) -> bool {
        let fills_a_window_in_time = lesson.rate * TARGET.as_secs_f64() >= MIN_WINDOW as f64;
        if !fills_a_window_in_time {
            self.best_slow_rate = self.best_slow_rate.max(lesson.rate);
        }
        // Among thousands on a full node, some transfer is always quick by chance. So only fast peers are asked.
        if lesson.was_fast && lesson.was_late {
            self.last_quick = None;
        } else if lesson.was_fast && fills_a_window_in_time {
            self.last_quick = Some(now);
        }
        if !lesson.was_late || self.last_quick >= Some(lesson.started) {
            return false;
        }
        // Peers that each have a slow link of their own run as fast in any company, and so earn more of it.
        lesson.started_as != Pace::Slow || lesson.rate < self.best_slow_rate * 0.8
    }

    /// A peer has gone, with all its transfers.
    pub fn leave(&mut self, now: Time, peer: &P) {
        let Some(flow) = self.flows.get(peer) else { return };
        let tenant = flow.tenant;
        for id in flow.ids() {
            self.remove(peer, id);
        }
        self.flows.remove(peer);
        self.dispatch(now, tenant);
        let flows = &mut self.tenants.get_mut(&tenant).expect("a flow's tenant is kept").flows;
        *flows -= 1;
        if *flows == 0 {
            self.tenants.remove(&tenant);
        }
    }

    /// Call it at each [`TRANSFER_TICK`](kvkeep_protocol::limits::TRANSFER_TICK).
    pub fn tick(&mut self, now: Time) {
        let mut changed = BTreeSet::new();
        while let Some((_, peer, id)) = self.deadlines.first().filter(|(deadline, ..)| *deadline <= now).cloned() {
            self.remove(&peer, id);
            changed.insert(self.flows[&peer].tenant);
            self.decisions.push(Decision::Refuse(peer, id));
        }
        for peer in self.with_turn.clone() {
            let flow = &self.flows[&peer];
            // While nobody runs quickly, the node may be what is slow, and letting more in would make that worse.
            let was_crowded = self.last_quick < flow.turn_since();
            let typical = self.tenants[&flow.tenant].queues[flow.queue as usize].typical;
            if flow.has_overstayed(now, if was_crowded { typical } else { Duration::ZERO }) {
                probe::reached("node: a slow peer lost its turn");
                changed.insert(flow.tenant);
                self.queue(flow.tenant, flow.queue).overstayed(was_crowded);
                self.change(&peer, |flow| flow.lose_turn(now));
            }
        }
        for tenant in changed {
            self.dispatch(now, tenant);
        }
    }

    /// What the driver must do now.
    pub fn take_decisions(&mut self) -> Vec<Decision<P>> {
        std::mem::take(&mut self.decisions)
    }

    /// How many transfers are running or waiting.
    pub fn transfers(&self) -> usize {
        self.deadlines.len()
    }

    /// The bytes that have not begun to move, but for those that only wait for their own peer's link.
    /// If nobody moves quickly, what runs slowly counts too: a few peers can fill a slow link with nothing left waiting.
    pub fn backlog(&self, now: Time) -> u64 {
        let mut bytes = 0;
        for queue in self.queues_for_the_node(now) {
            bytes += queue.waiting_bytes();
            if queue.typical > TARGET && !self.is_node_quick(now) {
                bytes += queue.running_bytes();
            }
        }
        bytes
    }

    /// All that the same peers have waiting or running.
    pub fn unfinished_bytes(&self, now: Time) -> u64 {
        self.queues_for_the_node(now).map(|queue| queue.waiting_bytes() + queue.running_bytes()).sum()
    }

    fn queues_for_the_node(&self, now: Time) -> impl Iterator<Item = &Queue<P>> {
        let counted = if self.is_node_quick(now) { Pace::New } else { Pace::Slow };
        self.tenants.values().flat_map(move |tenant| &tenant.queues[..=counted as usize])
    }

    fn is_node_quick(&self, now: Time) -> bool {
        self.last_quick.is_some_and(|at| now - at < QUICK_MEMORY)
    }

    fn queue(&mut self, tenant: Option<TenantId>, pace: Pace) -> &mut Queue<P> {
        &mut self.tenants.get_mut(&tenant).expect("a flow's tenant is kept").queues[pace as usize]
    }

    /// The only way to change a flow, so that the sums which it is part of stay right.
    fn change<T>(&mut self, peer: &P, change: impl FnOnce(&mut Flow) -> T) -> T {
        let flow = self.flows.get_mut(peer).expect("the caller found it");
        let tenant = self.tenants.get_mut(&flow.tenant).expect("a flow's tenant is kept");
        let had_turn = flow.has_turn();
        tenant.queues[flow.queue as usize].withdraw(peer, flow);
        tenant.transfers -= flow.transfers();
        let result = change(flow);
        if flow.transfers() == 0 {
            flow.change_queue();
        }
        tenant.queues[flow.queue as usize].enter(peer, flow);
        tenant.transfers += flow.transfers();
        match (had_turn, flow.has_turn()) {
            (false, true) => _ = self.with_turn.insert(peer.clone()),
            (true, false) => _ = self.with_turn.remove(peer),
            _ => {}
        }
        result
    }

    fn remove(&mut self, peer: &P, id: TransferId) -> Option<Transfer> {
        self.flows.get(peer)?;
        let transfer = self.change(peer, |flow| flow.remove(id))?;
        self.deadlines.remove(&(transfer.deadline, peer.clone(), id));
        Some(transfer)
    }

    /// Starts a tenant's waiting transfers in order, while their peers have turns or can take them.
    fn dispatch(&mut self, now: Time, tenant: Option<TenantId>) {
        for pace in [Pace::Fast, Pace::Doubted, Pace::New, Pace::Slow] {
            while let Some(peer) = self.queue(tenant, pace).first().cloned() {
                let queue = &self.tenants[&tenant].queues[pace as usize];
                let flow = &self.flows[&peer];
                if !flow.has_turn() && !queue.has_free_turn() {
                    break;
                }
                let next = flow.next().expect("a queue holds only flows that can start a transfer");
                let (_, due, id) = next.rank;
                if next.has_waited(now) && !fits(flow.typical.unwrap_or(queue.typical), next.deadline - now) {
                    probe::reached("node: refused a transfer at its turn");
                    self.remove(&peer, id);
                    self.change(&peer, Flow::leave_the_newcomers);
                    self.decisions.push(Decision::Refuse(peer, id));
                } else {
                    let turns_taken = queue.turns_taken() + usize::from(!flow.has_turn());
                    let read_ahead = read_ahead(flow.pace, turns_taken);
                    self.change(&peer, |flow| flow.start(now, id, turns_taken));
                    self.decisions.push(Decision::Start(peer, id, due, read_ahead));
                }
            }
        }
    }
}
