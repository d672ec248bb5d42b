//! Routes events to calls, and keeps their deadlines. Each call that starts ends in exactly one [`Effect::Done`].

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kvkeep_protocol::{
    Address, ClusterId, ConnectionId, ExtentGeneration, NamespaceId, RackId, Time,
    control::FromMaster,
    data::{Backlog, Holder, HolderNews, MAX_PEERS, Refusal, TransferId},
    key_spaces::{KeySpace, Matches},
    limits::BULK_BYTES,
    objects::{Reply, Request},
};

use crate::{
    Call, CallError, CallId, Cause, Effect, Failure, Job, Outcome, Recompute, Sign,
    context::{Context, Step, Task},
    keep::KeptSave,
    load::{Goal, Load},
    masters::Masters,
    remove::Remove,
    save::{Chain, Save},
    timing::{Terms, earliest},
    transfers::{Ended, Transfers},
};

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
/// The driver keeps a connection to every master of one cluster, as a [`Binding`](kvkeep_protocol::binding::Binding) directs.
pub struct Machine {
    cx: Context,
    calls: BTreeMap<CallId, Active>,
    timers: BTreeSet<(Time, CallId)>,
    last_call: u64,
    refusal: Option<CallError>,
    /// Masters that may yet join another cluster, each with the purge that it has told of before naming its own.
    empty_masters: BTreeMap<ConnectionId, Option<ExtentGeneration>>,
    is_disputed: bool,
}

struct Active {
    task: Box<dyn Task>,
    /// Whose answers or locations it holds.
    cluster: Option<ClusterId>,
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
        let cx = Context {
            peers: Default::default(),
            matches: Default::default(),
            tally: Default::default(),
            now: Time::default(),
            cluster: None,
            masters: Masters::new(salt),
            transfers: Transfers::new(settings.streams),
            effects: Vec::new(),
            own_disk: None,
            former_disk: None,
            rack: RackId::NONE,
            has_local_cache: false,
            largest_block: 0,
            fill_random: Box::new(fill_random),
        };
        Self {
            cx,
            calls: BTreeMap::new(),
            timers: BTreeSet::new(),
            last_call: 0,
            refusal: None,
            empty_masters: BTreeMap::new(),
            is_disputed: false,
        }
    }

    /// Names the disk that this client lends, which then takes its puts.
    pub fn set_own_disk(&mut self, namespace: Option<NamespaceId>) {
        self.cx.own_disk = namespace;
    }

    /// Names the id that the lent disk had before it was restored, until it has opened under its new one.
    pub fn set_former_disk(&mut self, namespace: Option<NamespaceId>) {
        self.cx.former_disk = namespace;
    }

    /// Whether a primary has announced itself, and so named its tenant's last purge.
    pub fn has_primary(&self) -> bool {
        self.cx.masters.has_primary()
    }

    /// Tells operators which keys this client makes. It must have passed [`KeySpace::check`].
    pub fn set_key_space(&mut self, now: Time, key_space: KeySpace) {
        self.cx.tally.set_key_space(now, key_space);
    }

    /// The same for a worker on whose behalf this client has looked keys up.
    pub fn count_key_space(&mut self, now: Time, key_space: KeySpace, matches: Matches) {
        self.cx.tally.count_key_space(now, key_space, matches);
    }

    /// Has every load try the machine's cache before it reads from a node.
    pub fn use_local_cache(&mut self) {
        self.cx.has_local_cache = true;
    }

    /// Has the client tell nodes that its local cache is served at this address, so that they can name it to other readers.
    pub fn serve_peers_at(&mut self, address: Address) {
        self.cx.peers.own_address = Some(address);
    }

    pub fn set_rack(&mut self, label: Option<&str>) {
        self.cx.rack = RackId::of(label);
    }

    pub fn start(&mut self, now: Time, call: Call, timeout: Duration) -> Result<CallId, CallError> {
        self.start_against(now, call, timeout, None)
    }

    /// With `recompute`, a call that fills its caller's buffers also ends once it would be [late](Recompute).
    pub fn start_against(
        &mut self,
        now: Time,
        call: Call,
        timeout: Duration,
        recompute: Option<Recompute>,
    ) -> Result<CallId, CallError> {
        call.check()?;
        self.refusal.clone().map_or(Ok(()), Err)?;
        self.cx.now = now;
        self.last_call += 1;
        let id = CallId(self.last_call);
        let mut salt = [0; 8];
        (self.cx.fill_random)(&mut salt);
        let is_locating = matches!(call, Call::Locate { .. } | Call::LocatePrefix { .. } | Call::Sizes { .. });
        let is_reading = matches!(call, Call::Get { .. } | Call::Read { .. } | Call::ReadPrefix { .. });
        let recompute = recompute.filter(|_| is_locating || is_reading);
        let terms = Terms { id, began: now, deadline: now + timeout, recompute, salt: u64::from_le_bytes(salt) };
        let locations = match &call {
            Call::ReadPrefix { locations, .. } => &locations[..],
            Call::Read { location, .. } => std::slice::from_ref(location),
            _ => &[],
        };
        let clusters = locations.iter().filter_map(|location| location.cluster);
        let cluster = clusters.max_by_key(|&cluster| Some(cluster) != self.cx.cluster);
        let task: Box<dyn Task> = match call {
            Call::Exists { keys, prefix } => Box::new(Load::new(terms, Goal::Existence, prefix, keys, &[])),
            Call::Identify { keys, prefix, readers } => {
                Box::new(Load::new(terms, Goal::Identity { readers }, prefix, keys, &[]))
            }
            Call::Sizes { keys } => Box::new(Load::new(terms, Goal::Existence, false, keys, &[])),
            Call::LocatePrefix { keys } => Box::new(Load::new(terms, Goal::Location, true, keys, &[])),
            Call::ReadPrefix { locations, capacities } => Box::new(Load::of_located(terms, locations, &capacities)),
            Call::Prefetch { keys } => Box::new(Load::new(terms, Goal::Prefetch, true, keys, &[])),
            Call::Locate { key } => Box::new(Load::new(terms, Goal::Location, false, vec![key], &[])),
            Call::Get { keys, capacities, prefix } => {
                Box::new(Load::new(terms, Goal::Bytes, prefix, keys, &capacities))
            }
            Call::Read { location, capacity, ends_a_get } => {
                Box::new(Load::at(&self.cx, terms, location, capacity, ends_a_get))
            }
            Call::Put { keys, skipped, beside, sizes, prefix, options, keep } => {
                self.cx.effects.push(Effect::Plan(id));
                self.cx.largest_block = sizes.iter().copied().fold(self.cx.largest_block, u64::max);
                let chain = Chain::new(keys, skipped, beside, sizes, prefix);
                match keep {
                    None => Box::new(Save::new(terms, chain, options, None)),
                    Some(keep) => Box::new(KeptSave::new(terms, chain, options, keep)),
                }
            }
            Call::Remove { keys } => Box::new(Remove::new(id, keys)),
        };
        self.calls.insert(id, Active { task, cluster, terms, timer: terms.deadline });
        self.end_if_foreign(id);
        self.advance(id);
        Ok(id)
    }

    /// Ends a call now, with what it has so far. Does nothing if it has ended.
    pub fn cancel(&mut self, now: Time, call: CallId) {
        self.cx.now = now;
        self.give_up(call, Some(Cause::Cancelled), None);
    }

    pub fn cancel_all(&mut self, now: Time) {
        while let Some(&call) = self.calls.keys().next() {
            self.cancel(now, call);
        }
        self.report();
    }

    /// The cluster that its masters have last named.
    pub fn cluster(&self) -> Option<ClusterId> {
        self.cx.cluster
    }

    /// While the client has no cluster that it may use, that is why a call runs out of time.
    pub fn set_disputed(&mut self, is_disputed: bool) {
        self.is_disputed = is_disputed;
    }

    /// The nodes of a cluster that has been replaced may still serve what it held.
    fn end_if_foreign(&mut self, call: CallId) {
        let its_own = self.calls.get(&call).and_then(|active| active.cluster);
        if its_own.zip(self.cx.cluster).is_some_and(|(its_own, ours)| its_own != ours) {
            self.give_up(call, Some(Cause::OtherCluster), None);
        }
    }

    /// No master has let the client in. Until one lets it in, every call fails with this error.
    pub fn turned_away(&mut self, now: Time, error: CallError) {
        self.cx.now = now;
        if !self.cx.masters.is_connected() {
            while let Some(&call) = self.calls.keys().next() {
                self.give_up(call, None, Some(error.clone()));
            }
            self.refusal = Some(error);
        }
    }

    pub fn received(&mut self, now: Time, connection: ConnectionId, message: FromMaster) {
        self.cx.now = now;
        self.refusal = None;
        match message {
            FromMaster::Announce(announce) => {
                if announce.cluster.is_some() && announce.cluster != self.cx.cluster {
                    self.cx.cluster = announce.cluster;
                    Vec::from_iter(self.calls.keys().copied()).into_iter().for_each(|call| self.end_if_foreign(call));
                }
                if announce.cluster.is_none() {
                    self.empty_masters.entry(connection).or_default();
                } else if let Some(purge) = self.empty_masters.remove(&connection).flatten() {
                    self.received(now, connection, FromMaster::Purged(purge));
                }
                self.cx.effects.extend(announce.purged.map(Effect::PurgeLocalCache));
                self.cx.masters.announced(now, connection, announce, &mut self.cx.effects)
            }
            FromMaster::Reply(_, Reply::Away(disks)) => self.cx.transfers.nodes.stop_trying(&disks),
            FromMaster::Reply(_, Reply::Calm) => self.cx.masters.calmed(),
            FromMaster::Reply(sending, reply) => {
                let Some(answered) = self.cx.masters.replied(now, connection, sending, reply) else { return };
                let Some(active) = self.calls.get_mut(&answered.call) else { return };
                active.cluster = self.cx.cluster;
                let handled = match answered.reply {
                    Reply::Unsupported(why) => {
                        tracing::warn!("a call is unavailable: {why}");
                        return self.give_up(answered.call, Some(Cause::Unsupported), None);
                    }
                    Reply::Invalid(why) => Err(CallError::Refused(why)),
                    reply => active.task.replied(&mut self.cx, answered.id, reply, answered.resent),
                };
                match handled {
                    Ok(()) => self.advance(answered.call),
                    Err(error) => self.give_up(answered.call, None, Some(error)),
                }
            }
            FromMaster::Purged(purge) if self.empty_masters.contains_key(&connection) => {
                self.empty_masters.insert(connection, Some(purge));
            }
            FromMaster::Purged(purge) => self.cx.effects.push(Effect::PurgeLocalCache(purge)),
            FromMaster::TryToReach(disk, node) => {
                self.cx.transfers.nodes.try_to_reach(disk, &node);
                self.cx.effects.push(Effect::Ping(node));
            }
            FromMaster::Node(..) | FromMaster::Admin(..) => {}
        }
    }

    /// A connection to a master has closed.
    pub fn closed(&mut self, now: Time, connection: ConnectionId) {
        self.cx.now = now;
        self.empty_masters.remove(&connection);
        self.cx.masters.closed(now, connection, &mut self.cx.effects);
    }

    /// Answers an [`Effect::Plan`], with each buffer's [stored bytes](crate::chunks::Encoding::stored_bytes).
    pub fn planned(&mut self, now: Time, call: CallId, stored: &[u64]) {
        self.cx.now = now;
        let Some(active) = self.calls.get_mut(&call) else { return };
        active.task.planned(stored);
        self.advance(call);
    }

    /// Answers an [`Effect::TryLocalCache`] for some buffers, which the local cache will not touch again.
    pub fn tried_local_cache(&mut self, now: Time, call: CallId, buffers: std::ops::Range<usize>, loaded: bool) {
        self.cx.now = now;
        let Some(active) = self.calls.get_mut(&call) else { return };
        active.task.tried_local_cache(&mut self.cx, buffers, loaded);
        self.advance(call);
    }

    /// The local cache is slow to answer for these buffers, so they are read from the cluster as well. Its answer is still awaited.
    pub fn local_cache_is_slow(&mut self, now: Time, call: CallId, buffers: std::ops::Range<usize>) {
        self.cx.now = now;
        let Some(active) = self.calls.get_mut(&call) else { return };
        active.task.local_cache_is_slow(buffers);
        self.advance(call);
    }

    /// Say what has come from each node at least before each [`Self::tick`].
    pub fn heard(&mut self, node: &Address, sign: Sign) {
        self.cx.transfers.nodes.heard(node, sign);
        if sign == Sign::Pong {
            self.cx.peers.ponged(node);
            for disk in self.cx.transfers.nodes.reached(node) {
                self.cx.masters.tell(Request::Reached(disk, node.clone()), &mut self.cx.effects);
            }
        }
    }

    /// This node's machine has taken the first connection of a new session.
    pub fn accepted_by(&mut self, node: &Address) {
        self.cx.transfers.nodes.accepted(node);
    }

    /// This node and the client don't accept each other's credentials. Call it before [`Self::disconnected`].
    pub fn shut_out_by(&mut self, node: &Address) {
        self.cx.transfers.nodes.shut_out_by(node);
    }

    /// This node's session has broken, or if not `was_open`, could not be opened.
    pub fn disconnected(&mut self, now: Time, node: &Address, was_open: bool) {
        self.cx.now = now;
        self.cx.transfers.nodes.closed(node);
        self.cx.transfers.fail(now, node, Failure::Broken, !was_open, &mut self.cx.effects);
    }

    /// A node has said that a read must wait.
    pub fn queued(&mut self, now: Time, id: TransferId, backlog: Backlog) {
        self.cx.now = now;
        let Some((call, buffer)) = self.cx.transfers.queued(now, id, backlog) else { return };
        let Some(active) = self.calls.get_mut(&call) else { return };
        active.task.queued(&mut self.cx, id, buffer, backlog);
        self.advance(call);
    }

    /// A busy node has ended a read, and named peers that may have its object.
    pub fn referred(&mut self, now: Time, id: TransferId, backlog: Backlog, mut peers: Vec<Holder>) {
        if self.cx.transfers.get(id).is_some_and(|job| !job.begin.may_refer) {
            return self.transferred(now, id, Err(Failure::Refused(Refusal::Malformed)));
        }
        self.cx.now = now;
        let Some((call, buffer)) = self.cx.transfers.queued(now, id, backlog) else { return };
        let Some(active) = self.calls.get_mut(&call) else { return };
        peers.truncate(MAX_PEERS);
        let peers = peers.into_iter().map(|holder| self.cx.peers.note_rack(holder, self.cx.rack)).collect();
        active.task.referred(&mut self.cx, buffer, peers);
        self.advance(call);
    }

    /// So many leading blocks of each of these reads are whole. Say so before a tick or a failure, or a load that ends then loses them.
    pub fn progressed(&mut self, now: Time, reads: impl IntoIterator<Item = (TransferId, usize)>) {
        self.cx.now = now;
        let mut calls = BTreeSet::new();
        for (id, whole) in reads.into_iter().filter(|&(_, whole)| whole > 0) {
            let Some(&Job { call, buffer, .. }) = self.cx.transfers.get(id) else { continue };
            let Some(active) = self.calls.get_mut(&call) else { continue };
            active.task.progressed(&mut self.cx, buffer..buffer + whole);
            calls.insert(call);
        }
        calls.into_iter().for_each(|call| self.advance(call));
    }

    /// A transfer has ended, and will not touch its buffer again.
    pub fn transferred(&mut self, now: Time, id: TransferId, result: Result<(), Failure>) {
        self.cx.now = now;
        if matches!(result, Ok(()) | Err(Failure::Refused(_))) {
            self.cx.transfers.heard_of(id);
        }
        if result.is_ok() {
            self.offer_to_serve(id);
        }
        self.cx.transfers.finish(now, id, result, &mut self.cx.effects);
    }

    /// What has just come from a node or gone to one is in the local cache too. A small object is not worth a referral.
    fn offer_to_serve(&mut self, id: TransferId) {
        if let Some(own_address) = &self.cx.peers.own_address
            && let Some(Job { node: Some(node), begin, .. }) = self.cx.transfers.get(id)
            && begin.request.namespace().is_some()
            && begin.request.blocks().bytes() >= BULK_BYTES
        {
            let news = HolderNews::new(
                begin.request.blocks(),
                vec![Holder { address: own_address.clone(), rack: self.cx.rack }],
                Vec::new(),
            );
            self.cx.effects.push(Effect::Tell(node.clone(), news));
        }
    }

    pub fn wake_at(&self) -> Option<Time> {
        let (first_call, transfers) = (self.timers.first().map(|(at, _)| *at), &self.cx.transfers);
        earliest([
            first_call,
            self.cx.masters.wake_at(),
            transfers.tick_at(),
            transfers.nodes.probe_at(),
            self.report_at(),
            self.cx.tally.key_space_at().filter(|_| self.cx.masters.has_primary()),
        ])
    }

    /// A report waits for a primary, so that what a failover cost is not lost with it.
    fn report_at(&self) -> Option<Time> {
        self.cx.tally.report_at().filter(|_| self.cx.masters.has_primary())
    }

    fn report(&mut self) {
        if let Some(outcomes) = self.cx.tally.take_report() {
            self.cx.masters.tell(Request::Report(Box::new(outcomes)), &mut self.cx.effects);
        }
    }

    pub fn tick(&mut self, now: Time) {
        self.cx.now = now;
        self.cx.transfers.tick(now, &mut self.cx.effects);
        self.deliver_ends();
        if self.cx.transfers.nodes.probe_at().is_some_and(|at| at <= now) {
            let disks = self.cx.transfers.probe(now, &mut self.cx.effects);
            if self.cx.transfers.nodes.is_shut_out() {
                self.cx.masters.tell(Request::ShutOut, &mut self.cx.effects);
            }
            self.cx.masters.tell(Request::Unreachable(disks), &mut self.cx.effects);
        }
        if self.report_at().is_some_and(|at| at <= now) {
            self.report();
        }
        if self.cx.masters.has_primary()
            && let Some(request) = self.cx.tally.take_key_space(now)
        {
            self.cx.masters.tell(request, &mut self.cx.effects);
        }
        let due: Vec<_> = self.timers.iter().take_while(|(at, _)| *at <= now).map(|(_, call)| *call).collect();
        for call in due {
            if self.calls[&call].terms.deadline <= now {
                self.cx.transfers.ran_out(call);
                self.give_up(call, self.is_disputed.then_some(Cause::Disputed), None);
            } else {
                self.advance(call);
            }
        }
    }

    /// What the driver must do now, in order.
    pub fn take_effects(&mut self) -> Vec<Effect> {
        self.deliver_ends();
        self.cx.masters.flush(self.cx.now, &mut self.cx.effects);
        std::mem::take(&mut self.cx.effects)
    }

    /// Tells calls of their transfers' ends, which may end other transfers and make room for more.
    fn deliver_ends(&mut self) {
        loop {
            self.cx.transfers.give_turns(self.cx.now, &mut self.cx.effects);
            let ended = self.cx.transfers.take_ended();
            if ended.is_empty() {
                return;
            }
            let mut calls = BTreeSet::new();
            for Ended { id, call, buffer, result } in ended {
                let Some(active) = self.calls.get_mut(&call) else { continue };
                active.task.transferred(&mut self.cx, id, buffer, result);
                calls.insert(call);
            }
            calls.into_iter().for_each(|call| self.advance(call));
        }
    }

    fn advance(&mut self, call: CallId) {
        let Some(active) = self.calls.get_mut(&call) else { return };
        match active.task.advance(&mut self.cx) {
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
        let outcome = active.task.give_up(&mut self.cx, cause);
        self.finish(call, error.map_or(Ok(outcome), Err));
    }

    fn finish(&mut self, call: CallId, result: Result<Outcome, CallError>) {
        if let Some(active) = self.calls.remove(&call) {
            self.timers.remove(&(active.timer, call));
            self.cx.effects.push(Effect::Done(call, result));
        }
    }
}
