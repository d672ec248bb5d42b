//! Routes events to calls, and keeps their deadlines. Each call that starts ends in exactly one [`Effect::Done`].

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kvkeep_protocol::{
    Address, ClusterId, ConnectionId, NamespaceId, RackId, Time,
    control::FromMaster,
    data::{Backlog, Holder, HolderNews, MAX_PEERS, Refusal, TransferId},
    key_spaces::{KeySpace, Matches},
    limits::BULK_BYTES,
    objects::{Reply, Request},
};

use crate::{
    Call, CallError, CallId, Cause, Effect, Failure, Job, Outcome, Recompute, Sign,
    context::{Process, Step, Task},
    group::Group,
    keep::KeptSave,
    load::{Goal, Load},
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
    process: Process,
    group: Group,
    calls: BTreeMap<CallId, Active>,
    timers: BTreeSet<(Time, CallId)>,
    last_call: u64,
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
        let process = Process {
            now: Time::default(),
            transfers: Transfers::new(settings.streams),
            peers: Default::default(),
            effects: Vec::new(),
            rack: RackId::NONE,
            has_local_cache: false,
            largest_block: 0,
            fill_random: Box::new(fill_random),
        };
        Self { process, group: Group::new(salt), calls: BTreeMap::new(), timers: BTreeSet::new(), last_call: 0 }
    }

    /// Names the disk that this client lends, which then takes its puts.
    pub fn set_own_disk(&mut self, namespace: Option<NamespaceId>) {
        self.group.own_disk = namespace;
    }

    /// Names the id that the lent disk had before it was restored, until it has opened under its new one.
    pub fn set_former_disk(&mut self, namespace: Option<NamespaceId>) {
        self.group.former_disk = namespace;
    }

    /// Whether a primary has announced itself, and so named its tenant's last purge.
    pub fn has_primary(&self) -> bool {
        self.group.masters.has_primary()
    }

    /// Tells operators which keys this client makes. It must have passed [`KeySpace::check`].
    pub fn set_key_space(&mut self, now: Time, key_space: KeySpace) {
        self.group.tally.set_key_space(now, key_space);
    }

    /// The same for a worker on whose behalf this client has looked keys up.
    pub fn count_key_space(&mut self, now: Time, key_space: KeySpace, matches: Matches) {
        self.group.tally.count_key_space(now, key_space, matches);
    }

    /// Has every load try the machine's cache before it reads from a node.
    pub fn use_local_cache(&mut self) {
        self.process.has_local_cache = true;
    }

    /// Has the client tell nodes that its local cache is served at this address, so that they can name it to other readers.
    pub fn serve_peers_at(&mut self, address: Address) {
        self.process.peers.own_address = Some(address);
    }

    pub fn set_rack(&mut self, label: Option<&str>) {
        self.process.rack = RackId::of(label);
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
        self.group.refusal.clone().map_or(Ok(()), Err)?;
        self.process.now = now;
        self.last_call += 1;
        let id = CallId(self.last_call);
        let mut salt = [0; 8];
        (self.process.fill_random)(&mut salt);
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
        let cluster = clusters.max_by_key(|&cluster| Some(cluster) != self.group.cluster);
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
                Box::new(Load::at(&self.process.with(&mut self.group), terms, location, capacity, ends_a_get))
            }
            Call::Put { keys, skipped, beside, sizes, prefix, options, keep } => {
                self.process.effects.push(Effect::Plan(id));
                self.process.largest_block = sizes.iter().copied().fold(self.process.largest_block, u64::max);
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
        self.process.now = now;
        self.give_up(call, Some(Cause::Cancelled), None);
    }

    pub fn cancel_all(&mut self, now: Time) {
        while let Some(&call) = self.calls.keys().next() {
            self.cancel(now, call);
        }
        self.group.report(&mut self.process.effects);
    }

    /// The cluster that its masters have last named.
    pub fn cluster(&self) -> Option<ClusterId> {
        self.group.cluster
    }

    /// While the client has no cluster that it may use, that is why a call runs out of time.
    pub fn set_disputed(&mut self, is_disputed: bool) {
        self.group.is_disputed = is_disputed;
    }

    /// The nodes of a cluster that has been replaced may still serve what it held.
    fn end_if_foreign(&mut self, call: CallId) {
        let its_own = self.calls.get(&call).and_then(|active| active.cluster);
        if its_own.zip(self.group.cluster).is_some_and(|(its_own, ours)| its_own != ours) {
            self.give_up(call, Some(Cause::OtherCluster), None);
        }
    }

    /// No master has let the client in. Until one lets it in, every call fails with this error.
    pub fn turned_away(&mut self, now: Time, error: CallError) {
        self.process.now = now;
        if !self.group.masters.is_connected() {
            while let Some(&call) = self.calls.keys().next() {
                self.give_up(call, None, Some(error.clone()));
            }
            self.group.refusal = Some(error);
        }
    }

    pub fn received(&mut self, now: Time, connection: ConnectionId, message: FromMaster) {
        self.process.now = now;
        self.group.refusal = None;
        match message {
            FromMaster::Announce(announce) => {
                if announce.cluster.is_some() && announce.cluster != self.group.cluster {
                    self.group.cluster = announce.cluster;
                    Vec::from_iter(self.calls.keys().copied()).into_iter().for_each(|call| self.end_if_foreign(call));
                }
                if announce.cluster.is_none() {
                    self.group.empty_masters.entry(connection).or_default();
                } else if let Some(purge) = self.group.empty_masters.remove(&connection).flatten() {
                    self.received(now, connection, FromMaster::Purged(purge));
                }
                self.process.effects.extend(announce.purged.map(Effect::PurgeLocalCache));
                self.group.masters.announced(now, connection, announce, &mut self.process.effects)
            }
            FromMaster::Reply(_, Reply::Away(disks)) => self.process.transfers.nodes.stop_trying(&disks),
            FromMaster::Reply(_, Reply::Calm) => self.group.masters.calmed(),
            FromMaster::Reply(sending, reply) => {
                let Some(answered) = self.group.masters.replied(now, connection, sending, reply) else { return };
                let Some(active) = self.calls.get_mut(&answered.call) else { return };
                active.cluster = self.group.cluster;
                let handled = match answered.reply {
                    Reply::Unsupported(why) => {
                        tracing::warn!("a call is unavailable: {why}");
                        return self.give_up(answered.call, Some(Cause::Unsupported), None);
                    }
                    Reply::Invalid(why) => Err(CallError::Refused(why)),
                    reply => active.task.replied(
                        &mut self.process.with(&mut self.group),
                        answered.id,
                        reply,
                        answered.resent,
                    ),
                };
                match handled {
                    Ok(()) => self.advance(answered.call),
                    Err(error) => self.give_up(answered.call, None, Some(error)),
                }
            }
            FromMaster::Purged(purge) if self.group.empty_masters.contains_key(&connection) => {
                self.group.empty_masters.insert(connection, Some(purge));
            }
            FromMaster::Purged(purge) => self.process.effects.push(Effect::PurgeLocalCache(purge)),
            FromMaster::TryToReach(disk, node) => {
                self.process.transfers.nodes.try_to_reach(disk, &node);
                self.process.effects.push(Effect::Ping(node));
            }
            FromMaster::Node(..) | FromMaster::Admin(..) => {}
        }
    }

    /// A connection to a master has closed.
    pub fn closed(&mut self, now: Time, connection: ConnectionId) {
        self.process.now = now;
        self.group.empty_masters.remove(&connection);
        self.group.masters.closed(now, connection, &mut self.process.effects);
    }

    /// Answers an [`Effect::Plan`], with each buffer's [stored bytes](crate::chunks::Encoding::stored_bytes).
    pub fn planned(&mut self, now: Time, call: CallId, stored: &[u64]) {
        self.process.now = now;
        let Some(active) = self.calls.get_mut(&call) else { return };
        active.task.planned(stored);
        self.advance(call);
    }

    /// Answers an [`Effect::TryLocalCache`] for some buffers, which the local cache will not touch again.
    pub fn tried_local_cache(&mut self, now: Time, call: CallId, buffers: std::ops::Range<usize>, loaded: bool) {
        self.process.now = now;
        let Some(active) = self.calls.get_mut(&call) else { return };
        active.task.tried_local_cache(&mut self.process.with(&mut self.group), buffers, loaded);
        self.advance(call);
    }

    /// The local cache is slow to answer for these buffers, so they are read from the cluster as well. Its answer is still awaited.
    pub fn local_cache_is_slow(&mut self, now: Time, call: CallId, buffers: std::ops::Range<usize>) {
        self.process.now = now;
        let Some(active) = self.calls.get_mut(&call) else { return };
        active.task.local_cache_is_slow(buffers);
        self.advance(call);
    }

    /// Say what has come from each node at least before each [`Self::tick`].
    pub fn heard(&mut self, node: &Address, sign: Sign) {
        self.process.transfers.nodes.heard(node, sign);
        if sign == Sign::Pong {
            self.process.peers.ponged(node);
            for disk in self.process.transfers.nodes.reached(node) {
                self.group.masters.tell(Request::Reached(disk, node.clone()), &mut self.process.effects);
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
        let Some(active) = self.calls.get_mut(&call) else { return };
        active.task.queued(&mut self.process.with(&mut self.group), id, buffer, backlog);
        self.advance(call);
    }

    /// A busy node has ended a read, and named peers that may have its object.
    pub fn referred(&mut self, now: Time, id: TransferId, backlog: Backlog, mut peers: Vec<Holder>) {
        if self.process.transfers.get(id).is_some_and(|job| !job.begin.may_refer) {
            return self.transferred(now, id, Err(Failure::Refused(Refusal::Malformed)));
        }
        self.process.now = now;
        let Some((call, buffer)) = self.process.transfers.queued(now, id, backlog) else { return };
        let Some(active) = self.calls.get_mut(&call) else { return };
        peers.truncate(MAX_PEERS);
        let peers = peers.into_iter().map(|holder| self.process.peers.note_rack(holder, self.process.rack)).collect();
        active.task.referred(&mut self.process.with(&mut self.group), buffer, peers);
        self.advance(call);
    }

    /// So many leading blocks of each of these reads are whole. Say so before a tick or a failure, or a load that ends then loses them.
    pub fn progressed(&mut self, now: Time, reads: impl IntoIterator<Item = (TransferId, usize)>) {
        self.process.now = now;
        let mut calls = BTreeSet::new();
        for (id, whole) in reads.into_iter().filter(|&(_, whole)| whole > 0) {
            let Some(&Job { call, buffer, .. }) = self.process.transfers.get(id) else { continue };
            let Some(active) = self.calls.get_mut(&call) else { continue };
            active.task.progressed(&mut self.process.with(&mut self.group), buffer..buffer + whole);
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

    /// What has just come from a node or gone to one is in the local cache too. A small object is not worth a referral.
    fn offer_to_serve(&mut self, id: TransferId) {
        if let Some(own_address) = &self.process.peers.own_address
            && let Some(Job { node: Some(node), begin, .. }) = self.process.transfers.get(id)
            && begin.request.namespace().is_some()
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
        earliest([first_call, self.group.wake_at(), transfers.tick_at(), transfers.nodes.probe_at()])
    }

    pub fn tick(&mut self, now: Time) {
        self.process.now = now;
        self.process.transfers.tick(now, &mut self.process.effects);
        self.deliver_ends();
        if self.process.transfers.nodes.probe_at().is_some_and(|at| at <= now) {
            let disks = self.process.transfers.probe(now, &mut self.process.effects);
            if self.process.transfers.nodes.is_shut_out() {
                self.group.masters.tell(Request::ShutOut, &mut self.process.effects);
            }
            self.group.masters.tell(Request::Unreachable(disks), &mut self.process.effects);
        }
        self.group.tick(now, &mut self.process.effects);
        let due: Vec<_> = self.timers.iter().take_while(|(at, _)| *at <= now).map(|(_, call)| *call).collect();
        for call in due {
            if self.calls[&call].terms.deadline <= now {
                self.process.transfers.ran_out(call);
                self.give_up(call, self.group.is_disputed.then_some(Cause::Disputed), None);
            } else {
                self.advance(call);
            }
        }
    }

    /// What the driver must do now, in order.
    pub fn take_effects(&mut self) -> Vec<Effect> {
        self.deliver_ends();
        self.group.masters.flush(self.process.now, &mut self.process.effects);
        std::mem::take(&mut self.process.effects)
    }

    /// Tells calls of their transfers' ends, which may end other transfers and make room for more.
    fn deliver_ends(&mut self) {
        loop {
            self.process.transfers.give_turns(self.process.now, &mut self.process.effects);
            let ended = self.process.transfers.take_ended();
            if ended.is_empty() {
                return;
            }
            let mut calls = BTreeSet::new();
            for Ended { id, call, buffer, result } in ended {
                let Some(active) = self.calls.get_mut(&call) else { continue };
                active.task.transferred(&mut self.process.with(&mut self.group), id, buffer, result);
                calls.insert(call);
            }
            calls.into_iter().for_each(|call| self.advance(call));
        }
    }

    fn advance(&mut self, call: CallId) {
        let Some(active) = self.calls.get_mut(&call) else { return };
        match active.task.advance(&mut self.process.with(&mut self.group)) {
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
        let outcome = active.task.give_up(&mut self.process.with(&mut self.group), cause);
        self.finish(call, error.map_or(Ok(outcome), Err));
    }

    fn finish(&mut self, call: CallId, result: Result<Outcome, CallError>) {
        if let Some(active) = self.calls.remove(&call) {
            self.timers.remove(&(active.timer, call));
            self.process.effects.push(Effect::Done(call, result));
        }
    }
}
