//! When each transfer may begin, for all of a node's drives in one direction.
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
//! | The node's link or CPU | The link's turns, which the drives share |
//! | A drive | That drive's turns, and below them its [`DriveQueue`](crate::DriveQueue) |
//!
//! From the node, peers behind a full link of their own look just like peers of a full node. So each pace of peer has
//! its own queue, which all tenants share. Slow peers then wait only for each other. If it is the node that is full, all peers
//! are late, and still take turns.
//!
//! The queues together can give out several times the turns that a full link can serve well. So on such a link a transfer that is
//! not due yet also **yields** to a few more urgent peers, whichever queues they stand in.
//!
//! A peer that is frozen looks like a full link too, once it has a turn. So one that waits must show that it is running.
//!
//! No decision walks the peers, and a tick walks only those that have a turn.

mod background;
mod drive;
mod flow;
mod queue;
mod shares;
mod turns;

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
    background::Background,
    drive::Drive,
    flow::{Flow, Pace, Transfer},
    queue::{Crowding, Queue},
    shares::Shares,
    turns::{FIRST_TURNS, MIN_TURNS},
};

/// A transfer should run for no longer than this and [`time_for`] its bytes. That is half of what a load may take.
const TARGET: Duration = Duration::from_millis(50);
/// A tenant's further transfers are refused. These take about 100 MB.
const MAX_TRANSFERS: usize = 1 << 18;

/// Whether work that should take `expected` is worth beginning. A third of the time is kept for bad luck.
fn fits(expected: Duration, time_left: Duration) -> bool {
    expected <= time_left * 2 / 3
}

/// In chunks. Slow peers only sit on what is read for them, so among many each gets the least: a thousand hold 600 MB.
fn read_ahead(pace: Pace, moving_flows: usize) -> u32 {
    match pace {
        Pace::Fast => 16,
        _ if moving_flows < FIRST_TURNS => 8,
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

/// Whose transfer it is. Nodes that copy from this one count as the tenant `None`.
type Owner = Option<TenantId>;

/// A peer, and the number of a drive.
type FlowName<P> = (P, usize);

pub struct Scheduler<P> {
    drives: Vec<Drive>,
    /// By [`Pace`].
    queues: [Queue<P>; 4],
    shares: Shares,
    tenants: BTreeMap<Owner, Tenant>,
    /// Every peer that has asked a drive for anything, until it leaves.
    flows: BTreeMap<FlowName<P>, Flow>,
    /// For each peer, the drive on which it last asked for a transfer or ended one, of those that were not behind.
    latest_drives: BTreeMap<P, usize>,
    with_turn: BTreeSet<FlowName<P>>,
    /// The same flows, by when their first running transfers are due.
    by_urgency: BTreeSet<(Time, FlowName<P>)>,
    deadlines: BTreeSet<(Time, FlowName<P>, TransferId)>,
    background: Background<P>,
    decisions: Vec<Decision<P>>,
}

#[derive(Default)]
struct Tenant {
    flows: usize,
    transfers: usize,
}

impl<P: Ord + Clone> Scheduler<P> {
    /// The drives are numbered from zero.
    pub fn new(drives: usize) -> Self {
        Self {
            drives: vec![Drive::default(); drives],
            queues: std::array::from_fn(|_| Queue::new(drives)),
            shares: Shares::default(),
            tenants: BTreeMap::new(),
            flows: BTreeMap::new(),
            latest_drives: BTreeMap::new(),
            with_turn: BTreeSet::new(),
            by_urgency: BTreeSet::new(),
            deadlines: BTreeSet::new(),
            background: Background::new(),
            decisions: Vec::new(),
        }
    }

    /// A transfer of `bytes` has been asked for. Does nothing if its peer has one with that id on that drive already.
    pub fn begin(&mut self, now: Time, tenant: Option<TenantId>, peer: &P, drive: usize, begin: &Begin, bytes: u64) {
        if tenant.is_none() && begin.time_left_ms == Begin::IN_BACKGROUND {
            self.background.add(peer, begin.id, bytes);
            return self.background.dispatch(now, &mut self.decisions);
        }
        let name = &(peer.clone(), drive);
        self.drives[drive].forget_rates_if_idle();
        if !self.flows.contains_key(name) {
            self.add_flow(name, tenant);
        }
        if self.flows[name].has(begin.id) {
            return;
        }
        self.follow_other_drives(name);

        let flow = &self.flows[name];
        let priority = Reverse(begin.request.priority());
        let time_left = Duration::from_millis(begin.time_left_ms.into());
        let wait_for_own = flow.expected_wait(now, priority);
        let wait_for_others =
            self.queue_of(flow).expected_wait(now, &self.shares, &self.drives, drive, tenant, priority);
        let is_admitted =
            flow.verdict_on(now, begin.call).unwrap_or(fits(wait_for_own.max(wait_for_others), time_left));
        if !is_admitted || self.tenants[&flow.tenant].transfers >= MAX_TRANSFERS {
            probe::reached("node: refused a call at once");
            self.change(name, |flow| flow.refuse_call(now, begin.call));
            return self.decisions.push(Decision::Refuse(peer.clone(), begin.id));
        }

        let rank = (priority, now + time_for(begin.bytes_ahead), begin.id);
        let deadline = now + time_left;
        self.deadlines.insert((deadline, name.clone(), begin.id));
        self.change(name, |flow| flow.add(begin.call, Transfer::new(rank, bytes, now, deadline)));
        self.dispatch(now);
    }

    /// A call's blocks may lie on several drives. They must be admitted together and stand in one queue, or the link would
    /// carry tails whose heads never come. A drive that is behind keeps its verdicts and its peers' paces to itself.
    fn follow_other_drives(&mut self, name: &FlowName<P>) {
        let (peer, drive) = (&name.0, name.1);
        if self.drives[drive].is_behind {
            return;
        }
        let Some(latest) = self.latest_drives.insert(peer.clone(), drive) else { return };
        if latest != drive && !self.drives[latest].is_behind {
            let reputation = self.flows[&(peer.clone(), latest)].reputation();
            self.change(name, |flow| flow.adopt(reputation));
        }
    }

    /// A transfer will move no more, and `is_whole` if it has moved all of its body. Does nothing if it is not known.
    pub fn end(&mut self, now: Time, peer: &P, drive: usize, id: TransferId, is_whole: bool) {
        let name = &(peer.clone(), drive);
        let Some(transfer) = self.remove(name, id) else {
            self.background.remove(peer, Some(id));
            return self.background.dispatch(now, &mut self.decisions);
        };
        let known_so_far = self.drives[drive].clone();
        // Taking a pause for the usual time of a transfer would refuse all those that have waited it out.
        let shows_the_pace = known_so_far.last_paused.is_none_or(|paused| transfer.started_after(paused));
        if shows_the_pace
            && let Some(lesson) = self.change(name, |flow| flow.learn(now, &transfer, is_whole, &known_so_far))
        {
            let crowding = self.drives[drive].learn(now, &lesson);
            self.queues[lesson.started_as as usize].learn(&self.drives, drive, &lesson, crowding);
            if crowding != Crowding::Drive {
                self.latest_drives.insert(peer.clone(), drive);
            }
            if self.drives[drive].had_room_since(lesson.started) {
                self.change(name, Flow::change_queue);
            }
        }
        self.dispatch(now);
    }

    /// A peer has gone, with all its transfers.
    pub fn leave(&mut self, now: Time, peer: &P) {
        let names = Vec::from_iter((0..self.drives.len()).map(|drive| (peer.clone(), drive)));
        self.latest_drives.remove(peer);
        self.background.remove(peer, None);
        self.background.dispatch(now, &mut self.decisions);
        let mut left_tenant = None;
        for name in &names {
            let Some(flow) = self.flows.get(name) else { continue };
            let tenant = flow.tenant;
            for id in flow.ids() {
                self.remove(name, id);
            }
            self.flows.remove(name);
            self.tenants.get_mut(&tenant).expect("a flow's tenant is kept").flows -= 1;
            left_tenant = Some(tenant);
        }
        if let Some(tenant) = left_tenant.filter(|tenant| self.tenants[tenant].flows == 0) {
            self.tenants.remove(&tenant);
            self.shares.forget(tenant);
            self.queues.iter_mut().for_each(|queue| queue.forget(tenant));
        }
        self.dispatch(now);
    }

    /// A silent peer's waiting transfers keep their ranks, but get no turn and count toward nobody's wait.
    pub fn set_silent(&mut self, now: Time, peer: &P, is_silent: bool) {
        for name in (0..self.drives.len()).map(|drive| (peer.clone(), drive)) {
            if self.flows.contains_key(&name) {
                self.change(&name, |flow| flow.is_silent = is_silent);
            }
        }
        self.dispatch(now);
    }

    /// Says whether a drive [is behind](crate::DriveQueue::is_behind). Call it at least before each tick.
    pub fn set_behind(&mut self, now: Time, drive: usize, is_behind: bool) {
        self.drives[drive].set_behind(now, is_behind);
    }

    /// Call it before each tick at which a drive [has paused](crate::Node::has_paused).
    pub fn paused(&mut self, now: Time, drive: usize) {
        self.drives[drive].last_paused = Some(now);
    }

    /// Call it at each [`TRANSFER_TICK`](kvkeep_protocol::limits::TRANSFER_TICK).
    pub fn tick(&mut self, now: Time) {
        while let Some((_, name, id)) = self.deadlines.first().filter(|(deadline, ..)| *deadline <= now).cloned() {
            self.remove(&name, id);
            self.decisions.push(Decision::Refuse(name.0, id));
        }
        for name in self.with_turn.clone() {
            self.take_turn_if_overstayed(now, &name);
        }
        self.background.dispatch(now, &mut self.decisions);
        // If a drive has fallen behind, its turns on the link are free for others.
        self.dispatch(now);
    }

    fn take_turn_if_overstayed(&mut self, now: Time, name: &FlowName<P>) {
        let (flow, drive) = (&self.flows[name], name.1);
        let since = flow.turn_since().expect("it has a turn");
        let crowding = self.drives[drive].crowding_since(since);
        let node_had_room = crowding == Crowding::None;
        let typical = if node_had_room { Duration::ZERO } else { self.queue_of(flow).typical(&self.drives, drive) };
        if flow.has_overstayed(now, typical) {
            probe::reached("node: a slow peer lost its turn");
            self.queues[flow.queue as usize].overstayed(&self.drives, drive, crowding);
            self.change(name, |flow| flow.lose_turn(now, node_had_room));
        }
    }

    /// What the driver must do now.
    pub fn take_decisions(&mut self) -> Vec<Decision<P>> {
        std::mem::take(&mut self.decisions)
    }

    /// How many transfers are running or waiting.
    pub fn transfers(&self) -> usize {
        self.deadlines.len() + self.background.len()
    }

    /// A drive's bytes that have not begun to move, but for those that only wait for their own peer's link.
    /// If nobody moves quickly, what runs slowly counts too: a few peers can fill a slow link with nothing left waiting.
    pub fn backlog(&self, now: Time, drive: usize) -> u64 {
        let mut bytes = 0;
        for queue in self.queues_for_the_node(now, drive) {
            bytes += queue.waiting_bytes(drive);
            if queue.typical(&self.drives, drive) > TARGET && !self.drives[drive].has_room(now) {
                bytes += queue.running_bytes(drive);
            }
        }
        bytes
    }

    /// All that the same peers have waiting or running.
    pub fn unfinished_bytes(&self, now: Time, drive: usize) -> u64 {
        self.queues_for_the_node(now, drive).map(|queue| queue.waiting_bytes(drive) + queue.running_bytes(drive)).sum()
    }

    fn queues_for_the_node(&self, now: Time, drive: usize) -> impl Iterator<Item = &Queue<P>> {
        let counted = if self.drives[drive].has_room(now) { Pace::New } else { Pace::Slow };
        self.queues[..=counted as usize].iter()
    }

    fn queue_of(&self, flow: &Flow) -> &Queue<P> {
        &self.queues[flow.queue as usize]
    }

    fn add_flow(&mut self, name: &FlowName<P>, tenant: Owner) {
        self.tenants.entry(tenant).or_default().flows += 1;
        self.flows.insert(name.clone(), Flow::new(tenant));
    }

    /// The only way to change a flow, so that the sums which it is part of stay right.
    fn change<T>(&mut self, name: &FlowName<P>, change: impl FnOnce(&mut Flow) -> T) -> T {
        let (peer, drive) = (&name.0, name.1);
        let flow = self.flows.get_mut(name).expect("the caller found it");
        let tenant = self.tenants.get_mut(&flow.tenant).expect("a flow's tenant is kept");
        let (had_turn, was_due) = (flow.has_turn(), flow.urgency());
        self.queues[flow.queue as usize].withdraw(&self.shares, drive, peer, flow);
        tenant.transfers -= flow.transfers();
        self.drives[drive].transfers -= flow.transfers();
        self.drives[drive].moving_flows -= usize::from(flow.running_bytes > 0);

        let result = change(flow);
        if flow.transfers() == 0 {
            flow.change_queue();
        }

        self.queues[flow.queue as usize].enter(&self.shares, drive, peer, flow);
        tenant.transfers += flow.transfers();
        self.drives[drive].transfers += flow.transfers();
        self.drives[drive].moving_flows += usize::from(flow.running_bytes > 0);
        if flow.urgency() != was_due {
            was_due.into_iter().for_each(|due| _ = self.by_urgency.remove(&(due, name.clone())));
            self.by_urgency.extend(flow.urgency().map(|due| (due, name.clone())));
        }
        match (had_turn, flow.has_turn()) {
            (false, true) => _ = self.with_turn.insert(name.clone()),
            (true, false) => _ = self.with_turn.remove(name),
            _ => {}
        }
        result
    }

    fn remove(&mut self, name: &FlowName<P>, id: TransferId) -> Option<Transfer> {
        self.flows.get(name)?;
        let transfer = self.change(name, |flow| flow.remove(id))?;
        self.deadlines.remove(&(transfer.deadline, name.clone(), id));
        Some(transfer)
    }

    /// Starts waiting transfers in order, while their peers have turns or can take them.
    fn dispatch(&mut self, now: Time) {
        for pace in [Pace::Fast, Pace::Doubted, Pace::New, Pace::Slow] {
            while let Some(name) = self.next_in(now, pace) {
                self.start_or_refuse(now, name);
            }
        }
    }

    fn next_in(&self, now: Time, pace: Pace) -> Option<FlowName<P>> {
        let queue = &self.queues[pace as usize];
        let has_turn = |drive, peer: &P| self.with_turn.contains(&(peer.clone(), drive));
        let yields = |drive, peer: &P, due| queue.has_filled_the_link() && self.yields(now, drive, peer, due);
        let (drive, peer) = queue.next(&self.shares, &self.drives, has_turn, yields)?;
        Some((peer, drive))
    }

    /// Whether a transfer has time to wait, and enough others that are due sooner are running to keep the link full.
    fn yields(&self, now: Time, drive: usize, peer: &P, due: Time) -> bool {
        let uses_link = |drive: usize| !self.drives[drive].is_behind;
        let sooner = self.by_urgency.iter().take_while(|(first, _)| *first < due);
        let mut others = sooner.filter(|(_, (other, drive))| other != peer && uses_link(*drive));
        due > now + 2 * TARGET && uses_link(drive) && others.nth(MIN_TURNS - 1).is_some()
    }

    fn start_or_refuse(&mut self, now: Time, name: FlowName<P>) {
        let (flow, drive) = (&self.flows[&name], name.1);
        let queue = self.queue_of(flow);
        let next = flow.next().expect("a queue holds only flows that can start a transfer");
        let (_, due, id) = next.rank;
        if next.has_waited(now)
            && !fits(flow.typical.unwrap_or(queue.typical(&self.drives, drive)), next.deadline - now)
        {
            probe::reached("node: refused a transfer at its turn");
            self.remove(&name, id);
            self.change(&name, Flow::leave_the_newcomers);
            return self.decisions.push(Decision::Refuse(name.0, id));
        }

        let mut company = queue.company(&self.drives, drive);
        if !flow.has_turn() {
            company.on_drive += 1;
            company.on_link += 1;
        }
        let read_ahead = read_ahead(flow.pace, self.drives[drive].moving_flows);
        let place = self.shares.place(flow.tenant);
        self.shares.charge(flow.tenant, next.bytes);
        self.queues.iter_mut().for_each(|queue| queue.reorder(&self.shares, flow.tenant, place));
        self.change(&name, |flow| flow.start(now, id, company));
        self.decisions.push(Decision::Start(name.0, id, due, read_ahead));
    }
}
