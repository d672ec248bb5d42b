//! Routes events to calls, and keeps their deadlines. Each call that starts ends in exactly one [`Effect::Done`].

mod groups;
mod work;

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

use kvkeep_protocol::{
    Address, ConnectionId, NamespaceId, RackId, Time,
    data::{Backlog, DataRequest, Holder, HolderNews, MAX_PEERS, Refusal, TransferId},
    key_spaces::{KeySpace, Matches},
    limits::BULK_BYTES,
};

use self::work::Work;
use crate::{
    Call, CallError, CallId, Cause, Effect, Failure, Job, Outcome, Recompute, Sign, Stream,
    choice::Search,
    context::{Context, Process, Step, Task},
    group::Group,
    keep::KeptSave,
    load::{Goal, Load},
    remove::Removal,
    save::{Chain, Save},
    timing::{Terms, earliest},
    transfers::{Ended, Transfers},
};

/// A choice waits this long only if no group answers. That is time for a new client's handshakes, and leaves a load its own.
const LONGEST_CHOICE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// Calls that read large objects at once, and as many that write them. Also the most threads that move bytes.
    pub streams: usize,
    /// The most connections that carry large objects to and from one node.
    pub streams_per_node: usize,
}

impl Default for Settings {
    fn default() -> Self {
        Self { streams: 16, streams_per_node: 8 }
    }
}

/// One client. After any input, carry out [`Machine::take_effects`], and call [`Machine::tick`] at [`Machine::wake_at`].
///
/// The driver keeps a connection to every master of each group, as a [`Binding`](kvkeep_protocol::binding::Binding) directs.
pub struct Machine {
    process: Process,
    /// By their lines in the cluster file. There is always a first.
    groups: Vec<Group>,
    /// The groups of the connections, and of the disks that have been used. The first group's are not listed.
    connections: BTreeMap<ConnectionId, usize>,
    disks: BTreeMap<NamespaceId, usize>,
    /// The group of the disk that this client lends.
    lends_in: usize,
    calls: BTreeMap<CallId, Active>,
    timers: BTreeSet<(Time, CallId)>,
    last_call: u64,
}

struct Active {
    work: Work,
    terms: Terms,
    timer: Time,
}

impl Machine {
    /// For tests that must repeat. Object ids come from `seed`, so no two clients may share one.
    pub fn new(settings: Settings, seed: [u8; 32]) -> Self {
        let mut random = blake3::Hasher::new_keyed(&seed).finalize_xof();
        Self::with_randomness(settings, move |bytes| random.fill(bytes))
    }

    /// Each object id is drawn from `fill_random` when it is needed. That must keep no state in the process, since workers that
    /// are restored from one checkpoint would then give one id to different objects.
    pub fn with_randomness(settings: Settings, mut fill_random: impl FnMut(&mut [u8]) + Send + 'static) -> Self {
        let mut salt = [0; 32];
        fill_random(&mut salt);
        let process = Process {
            now: Time::default(),
            transfers: Transfers::new(settings),
            peers: Default::default(),
            choices: Default::default(),
            ranges: Default::default(),
            effects: Vec::new(),
            rack: RackId::NONE,
            has_local_cache: false,
            renews_ttl: false,
            largest_block: 0,
            removals: u64::from_le_bytes(*salt.first_chunk().expect("it is longer")) / 2,
            to_wake: Vec::new(),
            fill_random: Box::new(fill_random),
        };
        Self {
            process,
            groups: vec![Group::new(salt)],
            connections: BTreeMap::new(),
            disks: BTreeMap::new(),
            lends_in: 0,
            calls: BTreeMap::new(),
            timers: BTreeSet::new(),
            last_call: 0,
        }
    }

    /// Has the lent disk belong to this group in place of the first. Call it before the disk is named.
    pub fn lend_in(&mut self, group: usize) {
        self.group(group);
        self.lends_in = group;
    }

    /// Names the disk that this client lends, which then takes its puts in that disk's group.
    pub fn set_own_disk(&mut self, namespace: Option<NamespaceId>) {
        self.groups[self.lends_in].own_disk = namespace;
    }

    /// Names the id that the lent disk had before it was restored, until it has opened under its new one.
    pub fn set_former_disk(&mut self, namespace: Option<NamespaceId>) {
        self.groups[self.lends_in].former_disk = namespace;
    }

    /// Whether each group's primary has announced itself, and so named its tenant's last purge.
    pub fn has_primary(&self) -> bool {
        self.groups.iter().all(|group| group.masters.has_primary() || !group.is_live)
    }

    /// Tells operators which keys this client makes. It must have passed [`KeySpace::check`].
    pub fn set_key_space(&mut self, now: Time, key_space: KeySpace) {
        self.groups.iter_mut().for_each(|group| group.tally.set_key_space(now, key_space.clone()));
    }

    /// The same for a worker on whose behalf this client has looked keys up.
    pub fn count_key_space(&mut self, now: Time, key_space: KeySpace, matches: Matches) {
        self.groups[0].tally.count_key_space(now, key_space, matches);
    }

    /// Has every load try the machine's cache before it reads from a node.
    pub fn use_local_cache(&mut self) {
        self.process.has_local_cache = true;
    }

    /// Makes the times to live of this client's saves renewable, and has its loads and saves renew those of the blocks that they use.
    pub fn renew_ttls(&mut self) {
        self.process.renews_ttl = true;
    }

    /// Has the client tell nodes that its local cache is served at this address, so that they can name it to other readers.
    pub fn serve_peers_at(&mut self, address: Address) {
        self.process.peers.own_address = Some(address);
    }

    /// For tests whose blocks are small: one of over twice so many chunks is read in ranges of that many.
    pub fn read_in_ranges_of(&mut self, chunks: u32) {
        self.process.ranges.chunks = chunks;
    }

    pub fn set_rack(&mut self, label: Option<&str>) {
        self.process.rack = RackId::of(label);
    }

    /// Starts a call in the first group.
    pub fn start(&mut self, now: Time, call: Call, timeout: Duration) -> Result<CallId, CallError> {
        self.start_in(now, 0, call, timeout, None)
    }

    /// With `recompute`, a call that fills its caller's buffers also ends once it would be [late](Recompute).
    pub fn start_against(
        &mut self,
        now: Time,
        call: Call,
        timeout: Duration,
        recompute: Option<Recompute>,
    ) -> Result<CallId, CallError> {
        self.start_in(now, 0, call, timeout, recompute)
    }

    /// The same in any group. A location is read in the group that gave it. A remove and a choice go to every group.
    pub fn start_in(
        &mut self,
        now: Time,
        group: usize,
        call: Call,
        timeout: Duration,
        recompute: Option<Recompute>,
    ) -> Result<CallId, CallError> {
        call.check()?;
        self.process.now = now;
        self.last_call += 1;
        let id = CallId(self.last_call);
        let mut salt = [0; 8];
        (self.process.fill_random)(&mut salt);
        let is_locating = matches!(call, Call::Locate { .. } | Call::LocatePrefix { .. } | Call::Sizes { .. });
        let is_put = matches!(call, Call::Put { .. });
        let is_reading = matches!(call, Call::Get { .. } | Call::Read { .. } | Call::ReadPrefix { .. });
        let recompute = recompute.filter(|_| is_locating || is_reading);
        let timeout = if matches!(call, Call::Choose(_)) { timeout.min(LONGEST_CHOICE) } else { timeout };
        let terms = Terms {
            id,
            began: now,
            deadline: now + timeout,
            recompute,
            load_bytes: None,
            salt: u64::from_le_bytes(salt),
        };
        let locations = match &call {
            Call::ReadPrefix { locations, .. } => &locations[..],
            Call::Read { location, .. } => std::slice::from_ref(location),
            _ => &[],
        };
        let clusters = || locations.iter().filter_map(|location| location.cluster);
        let giver = clusters().next().and_then(|cluster| self.groups.iter().position(|it| it.cluster == Some(cluster)));
        let group = giver.unwrap_or(group);
        // A call in a group that is not listed ends at once, and counts in the first group's reports.
        let is_listed = self.groups.get(group).is_some_and(|group| group.is_live);
        let group = if is_listed { group } else { 0 };
        let cluster = clusters().max_by_key(|&cluster| Some(cluster) != self.groups[group].cluster);
        let work = match call {
            Call::Remove { keys } => Work::Removal(Removal::new(id, keys, self.live_groups())),
            Call::Choose(prompt) => Work::Search(Box::new(Search::new(terms, prompt, &mut self.process, &self.groups))),
            call => Work::InGroup { group, cluster, task: self.task(group, terms, call) },
        };
        let is_homeless = !is_listed && matches!(work, Work::InGroup { .. });
        work.refusal(&self.groups).filter(|_| !is_homeless).map_or(Ok(()), Err)?;
        self.calls.insert(id, Active { work, terms, timer: terms.deadline });
        if is_homeless {
            self.give_up(id, Some(Cause::NoGroup), None);
        } else if is_put {
            self.process.effects.push(Effect::Plan(id));
        }
        self.end_if_foreign(id);
        self.advance(id);
        Ok(id)
    }

    fn task(&mut self, group: usize, terms: Terms, call: Call) -> Box<dyn Task> {
        match call {
            Call::Exists { keys, prefix } => Box::new(Load::new(terms, Goal::Existence, prefix, keys, &[])),
            Call::Identify { keys, prefix, readers } => {
                Box::new(Load::new(terms, Goal::Identity { readers }, prefix, keys, &[]))
            }
            Call::Sizes { keys } => Box::new(Load::new(terms, Goal::Existence, false, keys, &[])),
            Call::LocatePrefix { keys, stream } => {
                Box::new(Load::locating(&self.process.with(&mut self.groups[group]), terms, keys, stream))
            }
            Call::ReadPrefix { locations, capacities, stream } => {
                let cx = self.process.with(&mut self.groups[group]);
                Box::new(Load::of_located(&cx, terms, locations, &capacities, stream))
            }
            Call::Prefetch { keys } => Box::new(Load::new(terms, Goal::Prefetch, true, keys, &[])),
            Call::Locate { key } => Box::new(Load::new(terms, Goal::Location, false, vec![key], &[])),
            Call::Get { keys, capacities, prefix } => {
                Box::new(Load::new(terms, Goal::Bytes, prefix, keys, &capacities))
            }
            Call::Read { location, capacity, ends_a_get } => {
                Box::new(Load::at(&self.process.with(&mut self.groups[group]), terms, location, capacity, ends_a_get))
            }
            Call::Put { keys, skipped, beside, sizes, prefix, mut options, keep } => {
                options.key_space = options.key_space.or_else(|| self.groups[0].tally.key_space().map(KeySpace::tag));
                self.process.largest_block = sizes.iter().copied().fold(self.process.largest_block, u64::max);
                let chain = Chain::new(keys, skipped, beside, sizes, prefix);
                match keep {
                    None => Box::new(Save::new(terms, chain, options, None)),
                    Some(keep) => Box::new(KeptSave::new(terms, chain, options, keep)),
                }
            }
            Call::Remove { .. } | Call::Choose(_) => unreachable!("these go to every group"),
        }
    }

    /// Ends a call now, with what it has so far. Does nothing if it has ended.
    pub fn cancel(&mut self, now: Time, call: CallId) {
        self.process.now = now;
        self.give_up(call, Some(Cause::Cancelled), None);
    }

    /// Ends a streaming load's reads now, with what they have so far. Later ones end as they begin.
    pub fn close_stream(&mut self, now: Time, stream: &Stream) {
        self.process.now = now;
        stream.end_at(0, 0).into_iter().for_each(|call| self.advance(call));
    }

    pub fn cancel_all(&mut self, now: Time) {
        while let Some(&call) = self.calls.keys().next() {
            self.cancel(now, call);
        }
        for group in &mut self.groups {
            group.renewals.close(&mut group.masters, &mut self.process.effects);
            group.report(&mut self.process.effects);
        }
    }

    /// Answers an [`Effect::Plan`], with each buffer's [stored bytes](crate::chunks::Encoding::stored_bytes).
    pub fn planned(&mut self, now: Time, call: CallId, stored: &[u64]) {
        self.process.now = now;
        self.with_task(call, |task, _| task.planned(stored));
        self.advance(call);
    }

    /// Answers an [`Effect::TryLocalCache`] for some buffers, which the local cache will not touch again.
    pub fn tried_local_cache(&mut self, now: Time, call: CallId, buffers: std::ops::Range<usize>, loaded: bool) {
        self.process.now = now;
        self.with_task(call, |task, cx| task.tried_local_cache(cx, buffers, loaded));
        self.advance(call);
    }

    /// The local cache is slow to answer for these buffers, so they are read from the cluster as well. Its answer is still awaited.
    pub fn local_cache_is_slow(&mut self, now: Time, call: CallId, buffers: std::ops::Range<usize>) {
        self.process.now = now;
        self.with_task(call, |task, _| task.local_cache_is_slow(buffers));
        self.advance(call);
    }

    /// Say what has come from each node at least before each [`Self::tick`].
    pub fn heard(&mut self, node: &Address, sign: Sign) {
        self.process.transfers.nodes.heard(node, sign);
        if sign == Sign::Pong {
            self.process.peers.ponged(node);
            for disk in self.process.transfers.nodes.reached(node) {
                self.report_reached(disk, node);
            }
        }
    }

    /// This node's machine has taken the first connection of a new session.
    pub fn accepted_by(&mut self, node: &Address) {
        self.process.transfers.nodes.accepted(node);
    }

    /// This node and the client don't accept each other's credentials. Call it before [`Self::disconnected`].
    pub fn shut_out_by(&mut self, node: &Address) {
        self.process.transfers.nodes.shut_out_by(node);
    }

    /// This node's session has broken, or if not `was_open`, could not be opened.
    pub fn disconnected(&mut self, now: Time, node: &Address, was_open: bool) {
        self.process.now = now;
        self.process.transfers.nodes.closed(node);
        self.process.transfers.fail(now, node, Failure::Broken, !was_open, &mut self.process.effects);
    }

    /// A node has said that a read must wait.
    pub fn queued(&mut self, now: Time, id: TransferId, backlog: Backlog) {
        self.process.now = now;
        let Some((call, buffer)) = self.process.transfers.queued(now, id, backlog) else { return };
        self.with_task(call, |task, cx| task.queued(cx, id, buffer, backlog));
        self.advance(call);
    }

    /// The first of a read's several chunks has come.
    pub fn flowing(&mut self, now: Time, id: TransferId) {
        self.process.now = now;
        self.process.transfers.flowing(id).into_iter().for_each(|call| self.advance(call));
    }

    /// A busy node has ended a read, and named peers that may have its object.
    pub fn referred(&mut self, now: Time, id: TransferId, backlog: Backlog, mut peers: Vec<Holder>) {
        if self.process.transfers.get(id).is_some_and(|job| !job.begin.may_refer) {
            return self.transferred(now, id, Err(Failure::Refused(Refusal::Malformed)));
        }
        self.process.now = now;
        let Some((call, buffer)) = self.process.transfers.queued(now, id, backlog) else { return };
        peers.truncate(MAX_PEERS);
        let peers = peers.into_iter().map(|holder| self.process.peers.note_rack(holder, self.process.rack)).collect();
        self.with_task(call, |task, cx| task.referred(cx, id, buffer, peers));
        self.advance(call);
    }

    /// So many leading blocks of each of these reads are whole. Say so before a tick or a failure, or a load that ends then loses them.
    pub fn progressed(&mut self, now: Time, reads: impl IntoIterator<Item = (TransferId, usize)>) {
        self.process.now = now;
        let mut calls = BTreeSet::new();
        for (id, whole) in reads.into_iter().filter(|&(_, whole)| whole > 0) {
            let Some(&Job { call, buffer, .. }) = self.process.transfers.get(id) else { continue };
            self.with_task(call, |task, cx| task.progressed(cx, buffer..buffer + whole));
            calls.insert(call);
        }
        calls.into_iter().for_each(|call| self.advance(call));
    }

    /// A transfer has ended, and will not touch its buffer again.
    pub fn transferred(&mut self, now: Time, id: TransferId, result: Result<(), Failure>) {
        self.process.now = now;
        if matches!(result, Ok(()) | Err(Failure::Refused(_))) {
            self.process.transfers.heard_of(id);
        }
        if result.is_ok() {
            self.offer_to_serve(id);
        }
        self.process.transfers.finish(now, id, result, &mut self.process.effects);
    }

    /// What has just gone to a node is in the local cache too. A small object is not worth a referral.
    fn offer_to_serve(&mut self, id: TransferId) {
        if let Some(own_address) = &self.process.peers.own_address
            && let Some(Job { node: Some(node), begin, .. }) = self.process.transfers.get(id)
            && let DataRequest::Write(_) = begin.request
            && begin.request.blocks().bytes() >= BULK_BYTES
        {
            let news = HolderNews::new(
                begin.request.blocks(),
                vec![Holder { address: own_address.clone(), rack: self.process.rack }],
                Vec::new(),
            );
            self.process.effects.push(Effect::Tell(node.clone(), news));
        }
    }

    pub fn wake_at(&self) -> Option<Time> {
        let (first_call, transfers) = (self.timers.first().map(|(at, _)| *at), &self.process.transfers);
        earliest(
            [first_call, transfers.tick_at(), transfers.nodes.probe_at()]
                .into_iter()
                .chain(self.groups.iter().map(Group::wake_at)),
        )
    }

    pub fn tick(&mut self, now: Time) {
        self.process.now = now;
        self.process.transfers.tick(now, &mut self.process.effects);
        self.deliver_ends();
        if self.process.transfers.nodes.probe_at().is_some_and(|at| at <= now) {
            let disks = self.process.transfers.probe(now, &mut self.process.effects);
            self.report_unreachable(&disks);
        }
        self.groups.iter_mut().for_each(|group| group.tick(now, &mut self.process.effects));
        let due: Vec<_> = self.timers.iter().take_while(|(at, _)| *at <= now).map(|(_, call)| *call).collect();
        for call in due {
            if self.calls[&call].terms.deadline <= now {
                self.process.transfers.ran_out(call);
                self.give_up(call, None, None);
            } else {
                self.advance(call);
            }
        }
    }

    /// What the driver must do now, in order.
    pub fn take_effects(&mut self) -> Vec<Effect> {
        self.deliver_ends();
        self.groups.iter_mut().for_each(|group| group.masters.flush(self.process.now, &mut self.process.effects));
        self.note_groups_of_disks();
        mem::take(&mut self.process.effects)
    }

    /// Tells calls of their transfers' ends, which may end other transfers and make room for more.
    fn deliver_ends(&mut self) {
        loop {
            let Process { now, ref mut effects, ref mut to_wake, .. } = self.process;
            self.groups.iter_mut().for_each(|group| group.renewals.advance(now, &mut group.masters, effects, to_wake));
            let mut calls = BTreeSet::from_iter(mem::take(&mut self.process.to_wake));
            while let Some(&Job { call, buffer, ref begin, .. }) = self.process.transfers.next_read() {
                let id = begin.id;
                self.with_task(call, |task, cx| task.turn_came(cx, id, buffer));
                self.process.transfers.start_read(self.process.now, id, &mut self.process.effects);
                calls.insert(call);
            }
            self.process.transfers.give_turns(self.process.now, &mut self.process.effects);
            let ended = self.process.transfers.take_ended();
            if ended.is_empty() && calls.is_empty() {
                return;
            }
            for Ended { id, call, buffer, result } in ended {
                self.with_task(call, |task, cx| task.transferred(cx, id, buffer, result));
                calls.insert(call);
            }
            calls.into_iter().for_each(|call| self.advance(call));
        }
    }

    /// Does nothing if the call has ended.
    fn with_task(&mut self, call: CallId, event: impl FnOnce(&mut dyn Task, &mut Context)) {
        if let Some(Active { work: Work::InGroup { group, task, .. }, .. }) = self.calls.get_mut(&call) {
            event(task.as_mut(), &mut self.process.with(&mut self.groups[*group]));
        }
    }

    fn advance(&mut self, call: CallId) {
        let Some(active) = self.calls.get_mut(&call) else { return };
        match active.work.advance(&mut self.process, &mut self.groups) {
            Step::Wait(until) => {
                self.timers.remove(&(active.timer, call));
                active.timer = until.map_or(active.terms.deadline, |until| until.min(active.terms.deadline));
                self.timers.insert((active.timer, call));
            }
            Step::Done(outcome) => self.finish(call, Ok(outcome)),
        }
    }

    fn give_up(&mut self, call: CallId, cause: Option<Cause>, error: Option<CallError>) {
        let Some(active) = self.calls.get_mut(&call) else { return };
        let outcome = active.work.give_up(&mut self.process, &mut self.groups, cause);
        self.finish(call, error.map_or(Ok(outcome), Err));
    }

    fn finish(&mut self, call: CallId, result: Result<Outcome, CallError>) {
        if let Some(active) = self.calls.remove(&call) {
            self.timers.remove(&(active.timer, call));
            self.process.removals += u64::from(matches!(active.work, Work::Removal(_)));
            self.process.effects.push(Effect::Done(call, result));
        }
    }
}
