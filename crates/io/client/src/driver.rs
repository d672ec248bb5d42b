//! Runs the client's state machine on real sockets, threads and time.
//!
//! Whichever thread has an event takes the lock, feeds the machine and carries out its effects, so no event waits for
//! a hand-over. A call's completion is reported only after each of its gates has closed.

use std::{
    collections::HashMap,
    mem,
    ops::Range,
    panic::{self, AssertUnwindSafe},
    sync::{Arc, Condvar, Mutex, MutexGuard, atomic::AtomicU32},
    thread,
    time::{Duration, Instant},
};

use kvkeep_client_core::{
    Call, CallError, CallId, Effect, Failure, Job, Location, Machine, Origin, Outcome, Recompute, Settings, Sign,
    chunks::{Download, Encoding},
    encryption::{self, Secret},
};
use kvkeep_local_cache::Purge;
use kvkeep_net::{Endpoint, LinkEvent, LinkSender, MasterLinks, Rejection};
use kvkeep_node_server::{DiskStatus, LocalDisks};
use kvkeep_protocol::{
    ConnectionId, TenantId, Time,
    control::ToMaster,
    data::{DataRequest, Read, Refusal, TransferId},
    key_spaces::{KeySpace, Matches},
};
use rustix::io::Errno;
use tokio::{runtime::Handle, task::yield_now};
use tokio_util::sync::CancellationToken;

use crate::{
    Completion, Config, Error,
    buffer::{Owner, Spans},
    completion::{Question, Times},
    gate::Gate,
    local_cache::{Local, Part, Parts, Patience, Tried},
    operation::Prepared,
    planning::{Planning, Progress},
    random,
    session::{Event, Session},
    sessions::Sessions,
    transfer::{Body, Transfer},
};

pub(crate) type OnDone = Box<dyn FnOnce(Completion) + Send>;
/// Gives the lent disk, unless it has failed.
pub(crate) type OwnDisk = Box<dyn Fn() -> Option<DiskStatus> + Send>;

pub(crate) struct Driver {
    state: Mutex<State>,
    alarm_moved: Condvar,
    greeted: Condvar,
    /// A client with a local cache does not close before it is this old, unless it has heard from the primary.
    greeted_within: Duration,
    origin: Instant,
    endpoint: Endpoint,
    tenant: TenantId,
    settings: Settings,
    threads: Handle,
    /// The client's own server, of its lent disk or its local cache.
    local_disks: Option<LocalDisks>,
    serves_peers: bool,
}

struct State {
    machine: Machine,
    own_disk: Option<OwnDisk>,
    local: Option<Arc<Local>>,
    /// Only the primary can say whether the local cache holds purged bytes, and none has yet.
    awaits_greeting: bool,
    links: LinkSender,
    calls: HashMap<CallId, Pending>,
    /// With a local cache, the calls that have not been reported. One may wait for the cache after the machine is done.
    unreported: HashMap<CallId, CancellationToken>,
    /// With its session, unless it reads the lent disk.
    transfers: HashMap<TransferId, (Arc<Transfer>, Option<Arc<Session>>)>,
    sessions: Sessions,
    /// When the timer thread will next wake.
    alarm: Option<Time>,
    closed: bool,
}

struct Pending {
    buffers: Vec<(Arc<Spans>, Owner)>,
    secrets: Option<Vec<Secret>>,
    planning: Option<Arc<Planning>>,
    /// One for each buffer of a put, once it is planned.
    encodings: Vec<Arc<Encoding>>,
    /// The buffers of a load for which the local cache has been tried.
    parts: Parts,
    /// For each buffer, where it was last read from. The local cache counts only if it did not wait for a fetch.
    origins: Vec<Origin>,
    question: Question,
    patience: Patience,
    on_done: OnDone,
}

/// What effects leave for after the lock is released: wake-ups, callbacks and work.
#[derive(Default)]
struct Deferred {
    /// These alone go before the lock is released, which keeps their order.
    to_send: Vec<(ConnectionId, ToMaster)>,
    to_flush: Vec<Arc<Session>>,
    to_plan: Vec<(CallId, Arc<Planning>)>,
    local_reads: Vec<(Arc<Transfer>, Read)>,
    to_try_locally: Vec<LocalTry>,
    done: Vec<(CallId, Pending, Result<Outcome, CallError>)>,
}

struct LocalTry {
    local: Arc<Local>,
    call: CallId,
    parts: Vec<Arc<Part>>,
    patience: Patience,
    alone: Option<Patience>,
    is_prefetch: bool,
}

impl Deferred {
    fn flush(&mut self, session: Arc<Session>) {
        if !self.to_flush.last().is_some_and(|last| Arc::ptr_eq(last, &session)) {
            self.to_flush.push(session);
        }
    }
}

impl Driver {
    pub fn start(
        config: &Config,
        endpoint: Endpoint,
        threads: Handle,
        local: Option<Arc<Local>>,
        local_disks: Option<LocalDisks>,
    ) -> Result<(Arc<Self>, MasterLinks), Error> {
        let mut machine = Machine::with_randomness(config.settings, random::fill);
        machine.set_rack(config.rack.as_deref());
        if local.is_some() {
            machine.use_local_cache();
        }
        let driver = Arc::new(Self {
            state: Mutex::new(State {
                machine,
                own_disk: None,
                awaits_greeting: local.is_some(),
                local,
                links: LinkSender::default(),
                calls: HashMap::new(),
                unreported: HashMap::new(),
                transfers: HashMap::new(),
                sessions: Sessions::new(config.settings.streams_per_node),
                alarm: None,
                closed: false,
            }),
            alarm_moved: Condvar::new(),
            greeted: Condvar::new(),
            greeted_within: config.timeout / 2,
            origin: Instant::now(),
            endpoint: endpoint.clone(),
            tenant: TenantId::of(&config.tenant),
            settings: config.settings,
            threads,
            local_disks,
            serves_peers: config.served_cache().is_some(),
        });
        let (listener, timer) = (driver.clone(), driver.clone());
        let links = MasterLinks::start(endpoint, &config.masters, move |links, event| listener.heard(links, event))?;
        thread::Builder::new().name("kvkeep-timer".into()).spawn(move || timer.keep_time())?;
        Ok((driver, links))
    }

    fn now(&self) -> Time {
        Time(self.origin.elapsed())
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    /// The buffers' memory must stay valid until `on_done` is called, or [`Driver::cancel`] has returned.
    pub fn submit(
        self: &Arc<Self>,
        Prepared { call, buffers, secrets }: Prepared,
        question: Question,
        times: Times,
        on_done: OnDone,
    ) -> Result<CallId, Error> {
        let origins = vec![Origin::Node; buffers.len()];
        let bytes = buffers.iter().map(|buffer| buffer.spans.len()).fold(0, usize::saturating_add);
        let buffers =
            buffers.into_iter().map(|buffer| (Arc::new(buffer.spans.in_call_of(bytes)), buffer.owner)).collect();
        let mut state = self.lock();
        if state.closed {
            return Err(Error::Closed);
        }
        state.check_own_disk();
        // The address may be known only once the masters' names resolve.
        if let Some(address) = self.local_disks.as_ref().and_then(LocalDisks::address).filter(|_| self.serves_peers) {
            state.machine.serve_peers_at(address.clone());
        }
        let call = match call {
            // There is nowhere to put what it would fetch.
            Call::Prefetch { keys } if state.local.is_none() => Call::Identify { keys, prefix: true, readers: 0 },
            call => call,
        };
        let timeout = times.deadline.saturating_duration_since(Instant::now());
        let mut patience = Patience::of_call(timeout);
        patience.looked_up = times.began;
        // A prefetch that is cut short still has to learn what the local cache took.
        let kept_back = if question == Question::Prefetched { patience.longest_wait } else { Duration::ZERO };
        let recompute = times.recompute.map(|recompute| Recompute { spent: times.began.elapsed(), ..recompute });
        let id = state.machine.start_against(self.now(), call, timeout - kept_back, recompute)?;
        let pending = Pending {
            buffers,
            secrets,
            planning: None,
            encodings: Vec::new(),
            parts: Parts::default(),
            origins,
            question,
            patience,
            on_done,
        };
        state.calls.insert(id, pending);
        if state.local.is_some() {
            state.unreported.insert(id, CancellationToken::new());
        }
        self.carry_out(state);
        Ok(id)
    }

    pub fn follow_own_disk(&self, own_disk: OwnDisk) {
        self.lock().own_disk = Some(own_disk);
    }

    pub fn set_key_space(self: &Arc<Self>, key_space: KeySpace) {
        let mut state = self.lock();
        state.machine.set_key_space(self.now(), key_space);
        self.carry_out(state);
    }

    pub fn count_key_space(self: &Arc<Self>, key_space: KeySpace, matches: Matches) {
        let mut state = self.lock();
        state.machine.count_key_space(self.now(), key_space, matches);
        self.carry_out(state);
    }

    pub fn cancel(self: &Arc<Self>, call: CallId) {
        let mut state = self.lock();
        state.unreported.get(&call).into_iter().for_each(CancellationToken::cancel);
        state.note_progress(self.now());
        state.machine.cancel(self.now(), call);
        self.carry_out(state);
    }

    pub fn close(self: &Arc<Self>) {
        let mut state = self.lock();
        state.closed = true;
        state.note_progress(self.now());
        state.machine.cancel_all(self.now());
        self.alarm_moved.notify_one();
        self.carry_out(state);
        let patience = self.greeted_within.saturating_sub(self.origin.elapsed());
        let (mut state, _) = self.greeted.wait_timeout_while(self.lock(), patience, |it| it.awaits_greeting).unwrap();
        if mem::take(&mut state.awaits_greeting) {
            tracing::warn!("no primary was reached, so the local cache was not checked for purged objects");
        }
        let local = state.local.take();
        drop(state);
        local.inspect(|local| local.close());
    }

    fn heard(self: &Arc<Self>, links: &LinkSender, event: LinkEvent) {
        let mut state = self.lock();
        let now = self.now();
        match event {
            LinkEvent::Up(_) => state.links = links.clone(),
            LinkEvent::Message(connection, message) => state.machine.received(now, connection, message),
            LinkEvent::Down(connection) => state.machine.closed(now, connection),
            LinkEvent::Named(_) => {}
            LinkEvent::Disputed(dispute) => state.machine.set_disputed(dispute.is_some()),
            LinkEvent::Rejected(master, rejection) => {
                let why = format!("{master} turned this client away: {rejection}");
                let is_credential = matches!(rejection, Rejection::Credential(_));
                state
                    .machine
                    .turned_away(now, if is_credential { CallError::Credential(why) } else { CallError::Refused(why) });
            }
        }
        if state.awaits_greeting && state.machine.has_primary() {
            state.awaits_greeting = false;
            self.greeted.notify_all();
        }
        self.carry_out(state);
    }

    fn keep_time(self: &Arc<Self>) {
        let mut state = self.lock();
        while !state.closed {
            let now = self.now();
            state.alarm = state.machine.wake_at();
            state = match state.alarm {
                None => self.alarm_moved.wait(state).unwrap(),
                Some(at) if at > now => self.alarm_moved.wait_timeout(state, at - now).unwrap().0,
                Some(_) => {
                    state.check_own_disk();
                    state.note_progress(now);
                    let State { machine, transfers, .. } = &mut *state;
                    for session in transfers.values().filter_map(|(_, session)| session.as_ref()) {
                        if let Some(sign) = session.take_sign() {
                            machine.heard(&session.node, sign);
                        }
                    }
                    machine.tick(now);
                    self.carry_out(state);
                    self.lock()
                }
            };
        }
    }

    fn carry_out(self: &Arc<Self>, state: MutexGuard<'_, State>) {
        self.carry_out_with(Deferred::default(), state)
    }

    fn carry_out_with(self: &Arc<Self>, mut deferred: Deferred, mut state: MutexGuard<'_, State>) {
        for effect in state.machine.take_effects() {
            state.apply(effect, &mut deferred);
        }
        // A link that is down is reported as such, and the machine then resends.
        state.links.send_all(&deferred.to_send);
        let local = state.local.clone().filter(|_| !deferred.done.is_empty() && !state.closed);
        let (wake_at, to_dial) = (state.machine.wake_at(), mem::take(&mut state.sessions.to_dial));
        if wake_at.is_some_and(|at| state.alarm.is_none_or(|alarm| at < alarm)) {
            state.alarm = wake_at;
            self.alarm_moved.notify_one();
        }
        drop(state);
        deferred.to_flush.iter().for_each(|session| session.flush());
        for (call, pending, result) in deferred.done {
            self.complete(call, pending, result, local.as_deref());
        }
        for (session, number) in to_dial {
            let driver = self.clone();
            self.threads
                .spawn(async move { session.closed.run_until_cancelled(driver.run_lane(&session, number)).await });
        }
        deferred.to_plan.into_iter().for_each(|(call, planning)| self.plan(call, planning));
        deferred.local_reads.into_iter().for_each(|(transfer, read)| self.read_locally(transfer, &read));
        for LocalTry { local, call, parts, patience, alone, is_prefetch } in deferred.to_try_locally {
            let driver = self.clone();
            local.load(parts, patience, alone, is_prefetch, move |buffers, tried| {
                let mut state = driver.lock();
                if let Some(pending) = state.calls.get_mut(&call).filter(|_| tried == Tried::Held) {
                    pending.origins[buffers.clone()].fill(Origin::Local);
                }
                match tried {
                    Tried::Slow => state.machine.local_cache_is_slow(driver.now(), call, buffers),
                    _ => state.machine.tried_local_cache(driver.now(), call, buffers, tried != Tried::Missing),
                }
                driver.carry_out(state);
            });
        }
    }

    /// A save, a prefetch and `exists_locally` first wait for the local cache's writes, so that they agree with each other.
    fn complete(
        self: &Arc<Self>,
        call: CallId,
        mut pending: Pending,
        result: Result<Outcome, CallError>,
        local: Option<&Local>,
    ) {
        let objects = match (&result, pending.question) {
            (_, Question::Prefix(_)) => None,
            (Ok(Outcome::Identified(objects)), _) => {
                Some(objects.iter().map(|object| object.as_ref().ok().map(Location::blocks)).collect())
            }
            (Ok(_), _) if pending.planning.is_some() => Some(Vec::new()),
            _ => None,
        };
        match local.zip(objects) {
            Some((local, objects)) => {
                let (driver, after_writes) = (self.clone(), pending.question != Question::Origins);
                let cancelled = self.lock().unreported.get(&call).cloned().unwrap_or_default();
                local.holds(objects, after_writes, pending.patience, cancelled, move |held| {
                    driver.lock().unreported.remove(&call);
                    let origins = held.into_iter().map(|is_held| if is_held { Origin::Local } else { Origin::Node });
                    pending.report(call, result, origins.collect());
                });
            }
            None => {
                if local.is_some() {
                    self.lock().unreported.remove(&call);
                }
                let origins = mem::take(&mut pending.origins);
                pending.report(call, result, origins);
            }
        }
    }

    fn plan(self: &Arc<Self>, call: CallId, planning: Arc<Planning>) {
        let threads = planning.threads().min(self.settings.streams);
        for _ in 0..threads {
            let (driver, planning) = (self.clone(), planning.clone());
            self.threads.spawn(async move {
                while driver.plan_chunk(call, &planning) {
                    yield_now().await;
                }
            });
        }
        while threads == 0 && self.plan_chunk(call, &planning) {}
    }

    /// Whether there may be more to plan.
    fn plan_chunk(self: &Arc<Self>, call: CallId, planning: &Planning) -> bool {
        let encodings = match planning.step() {
            Progress::More => return true,
            Progress::Idle => return false,
            Progress::Done(encodings) => encodings,
        };
        let stored: Vec<_> = encodings.iter().map(|encoding| encoding.stored_bytes()).collect();
        let mut state = self.lock();
        state.calls.entry(call).and_modify(|pending| pending.encodings = encodings);
        state.machine.planned(self.now(), call, &stored);
        self.carry_out(state);
        false
    }

    fn read_locally(self: &Arc<Self>, transfer: Arc<Transfer>, read: &Read) {
        let disks = self.local_disks.as_ref().ok_or(Refusal::UnknownNamespace);
        let reading = match disks.and_then(|disks| disks.read(self.tenant, read)) {
            Ok(reading) => reading,
            Err(refusal) => return self.transferred(transfer.id, Err(Failure::Refused(refusal))),
        };
        let shared = Arc::new((self.clone(), transfer, reading, AtomicU32::new(0)));
        for _ in 0..self.settings.streams.min(read.blocks.chunks() as usize) {
            let shared = shared.clone();
            self.threads.spawn(async move {
                let (driver, transfer, reading, next) = &*shared;
                if let Some(outcome) = transfer.read_locally(reading, next).await {
                    driver.transferred(transfer.id, outcome);
                }
            });
        }
    }

    /// A session goes on without a further lane that fails to open. Any that breaks may have lost chunks, and ends it.
    async fn run_lane(self: &Arc<Self>, session: &Session, number: u8) {
        let node = &session.node;
        let on_accepted = || {
            if number == 0 {
                self.on_session(session, |state| state.machine.accepted_by(node));
            }
        };
        let was_open = match Box::pin(self.endpoint.connect_data_telling(node, self.tenant, on_accepted)).await {
            Ok(lane) => {
                self.on_session(session, |state| state.machine.heard(node, Sign::Bytes));
                let on_event = |event| match event {
                    Event::Ended(id, outcome) => self.transferred(id, outcome),
                    Event::Queued(id, backlog) => {
                        self.on_session(session, |state| state.machine.queued(self.now(), id, backlog))
                    }
                    Event::Referred(id, backlog, peers) => {
                        self.on_session(session, |state| state.machine.referred(self.now(), id, backlog, peers))
                    }
                    Event::Ponged => self.on_session(session, |state| state.machine.heard(node, Sign::Pong)),
                };
                let Err(error) = session.run(lane, number, &on_event).await;
                tracing::debug!(%node, %error, "a connection to a node ended");
                true
            }
            Err(_) if number > 0 => return,
            // The process is out of descriptors, which is no fault of the node's.
            Err(kvkeep_net::Error::Io(error)) if Errno::from_io_error(&error) == Some(Errno::MFILE) => {
                self.lock().sessions.close_idle();
                true
            }
            Err(error) => {
                tracing::debug!(%node, %error, "could not reach a node");
                if let kvkeep_net::Error::Rejected(kvkeep_net::Rejection::Credential(_)) = error {
                    self.on_session(session, |state| state.machine.shut_out_by(node));
                }
                false
            }
        };
        self.on_session(session, |state| {
            state.sessions.close(node);
            state.note_progress(self.now());
            state.machine.disconnected(self.now(), node, was_open);
        });
    }

    /// Does nothing if the session has been closed, since another may have taken its place.
    fn on_session(self: &Arc<Self>, session: &Session, event: impl FnOnce(&mut State)) {
        let mut state = self.lock();
        if !session.closed.is_cancelled() {
            event(&mut state);
            self.carry_out(state);
        }
    }

    fn transferred(self: &Arc<Self>, id: TransferId, result: Result<(), Failure>) {
        let (mut state, mut deferred) = (self.lock(), Deferred::default());
        let head = state.transfers.get(&id).filter(|_| result.is_err()).and_then(|(transfer, _)| progress(transfer));
        state.machine.progressed(self.now(), head);
        state.stop(id, &mut deferred);
        state.machine.transferred(self.now(), id, result);
        self.carry_out_with(deferred, state);
    }
}

/// How many leading blocks of a read are whole.
fn progress(transfer: &Transfer) -> Option<(TransferId, usize)> {
    let Body::Read(download) = &transfer.body else { return None };
    Some((transfer.id, download.whole_blocks()))
}

impl State {
    fn note_progress(&mut self, now: Time) {
        self.machine.progressed(now, self.transfers.values().filter_map(|(transfer, _)| progress(transfer)));
    }

    /// Calls wait for their client's own mount, and the masters can't know of a disk that failed before it mounted.
    fn check_own_disk(&mut self) {
        if let Some(own_disk) = &self.own_disk {
            let disk = own_disk();
            self.machine.set_own_disk(disk.as_ref().map(|disk| disk.namespace));
            self.machine.set_former_disk(disk.and_then(|disk| disk.former));
        }
    }

    fn apply(&mut self, effect: Effect, deferred: &mut Deferred) {
        match effect {
            Effect::Send(connection, message) => deferred.to_send.push((connection, message)),
            Effect::Plan(call) => {
                let pending = self.calls.get_mut(&call).expect("the call is not done");
                let open = |(spans, _): &(Arc<Spans>, _)| {
                    #[allow(unsafe_code)]
                    // SAFETY: the memory is valid until the call is done, which stops the planning. That only reads.
                    let gate = unsafe { Gate::open([spans.clone()]) };
                    (gate, spans.stored_size(), spans.secret().cloned())
                };
                let planning = Arc::new(Planning::new(pending.buffers.iter().map(open).collect()));
                deferred.to_plan.push((call, pending.planning.insert(planning).clone()));
            }
            Effect::TryLocalCache(call, objects, time_left) => {
                let Some(local) = self.local.clone() else { return };
                let pending = self.calls.get_mut(&call).expect("the call is not done");
                let parts = objects.into_iter().map(|(buffer, blocks)| {
                    if time_left.is_some() {
                        let chunks = blocks.shape().chunks_per_block();
                        pending.spans(buffer..buffer + blocks.count()).for_each(|spans| spans.share(chunks));
                    }
                    #[allow(unsafe_code)]
                    // SAFETY: the memory is a sink's, and is valid until the call is done. Before that the machine leaves each
                    // buffer, which closes the gate for it. It reads into one that is not shared only after an answer, which
                    // does so too.
                    let gate = unsafe { Gate::open(pending.spans(buffer..buffer + blocks.count())) };
                    pending.parts.add(buffer, blocks, gate)
                });
                let parts = parts.collect();
                let is_prefetch = pending.question == Question::Prefetched;
                let (patience, alone) = (pending.patience, time_left.map(|left| pending.patience.ending_in(left)));
                deferred.to_try_locally.push(LocalTry { local, call, parts, patience, alone, is_prefetch });
            }
            Effect::LeaveLocalCache(call, buffers) => {
                if let Some(pending) = self.calls.get(&call) {
                    pending.parts.leave(buffers);
                }
            }
            Effect::PurgeLocalCache(below) => {
                self.local.iter().for_each(|local| local.purge(Purge { cluster: self.machine.cluster(), below }));
            }
            Effect::Start(job) => self.start(job, deferred),
            Effect::Stop(id) => self.stop(id, deferred),
            Effect::Ping(node) => {
                let session = self.sessions.to(&node);
                session.ping();
                deferred.flush(session);
            }
            Effect::Tell(node, news) => {
                if let Some(session) = self.sessions.get(&node) {
                    session.tell(news);
                    deferred.flush(session.clone());
                }
            }
            Effect::Width(node, width) => self.sessions.widen(&node, width),
            Effect::Disconnect(node) => self.sessions.close(&node),
            Effect::Done(call, result) => {
                let pending = self.calls.remove(&call).expect("a call is done once");
                pending.planning.iter().for_each(|planning| planning.stop());
                deferred.done.push((call, pending, result));
            }
        }
    }

    fn start(&mut self, Job { call, buffer, node, begin }: Job, deferred: &mut Deferred) {
        let pending = self.calls.get_mut(&call).expect("the call is not done");
        let (blocks, id) = (begin.request.blocks(), begin.id);
        let buffers = buffer..buffer + blocks.count();
        let generation = match &begin.request {
            DataRequest::Read(read) => Some(read.generation),
            DataRequest::Write(write) => Some(write.grant.generation),
            DataRequest::Cached(_) => None,
        };
        pending.origins[buffers.clone()].fill(if generation.is_none() { Origin::Peer } else { Origin::Node });
        let body = match &begin.request {
            DataRequest::Read(_) | DataRequest::Cached(_) => Body::Read(Download::new(blocks.clone())),
            DataRequest::Write(write) => Body::Write {
                run: blocks.clone(),
                encodings: pending.encodings[buffers.clone()].into(),
                is_compressed: write.is_compressed(),
            },
        };
        #[allow(unsafe_code)]
        // SAFETY: the memory is valid until the call is done, and by then the machine has stopped this transfer or heard
        // of its end, both of which close the gate. It runs one read at a time into a buffer, a `Download` gives each
        // range once, and an `Operation` pairs reads only with sinks.
        let gate = unsafe { Gate::open(pending.spans(buffers.clone())) };
        let fillers = match (&body, &self.local) {
            (Body::Write { .. }, Some(local)) => local.fillers_for_save(blocks, pending.patience),
            _ => pending.parts.fillers(buffers),
        };
        let transfer = Arc::new(Transfer { id, priority: begin.request.priority(), generation, gate, body, fillers });
        let session = node.map(|node| self.sessions.to(&node));
        match (&session, &begin.request) {
            (None, DataRequest::Read(read)) => deferred.local_reads.push((transfer.clone(), read.clone())),
            (None, _) => unreachable!("all else goes through a session"),
            (Some(session), _) => {
                session.begin(transfer.clone(), begin);
                deferred.flush(session.clone());
            }
        }
        self.transfers.insert(id, (transfer, session));
    }

    fn stop(&mut self, id: TransferId, deferred: &mut Deferred) {
        let Some((transfer, session)) = self.transfers.remove(&id) else { return };
        transfer.gate.close();
        if let Some(session) = session {
            session.end(id);
            deferred.flush(session);
        }
    }
}

impl Pending {
    fn spans(&self, buffers: Range<usize>) -> impl Iterator<Item = Arc<Spans>> {
        self.buffers[buffers].iter().map(|(spans, _)| spans.clone())
    }

    fn report(self, call: CallId, result: Result<Outcome, CallError>, origins: Vec<Origin>) {
        let result = match self.secrets {
            Some(secrets) => encryption::decrypted(result, secrets),
            None => result,
        };
        // The callback and a shared body's drop are the caller's code, and this thread serves every other call.
        _ = panic::catch_unwind(AssertUnwindSafe(|| {
            let vectors = self.buffers.into_iter().filter_map(|(_, owner)| match owner {
                Owner::Vector(vector) => Some(vector),
                Owner::Caller | Owner::Shared(_) => None,
            });
            (self.on_done)(Completion::new(call.into(), self.question, result, origins, vectors.collect()));
        }));
    }
}
