//! Runs the client's state machine on real sockets, threads and time.
//!
//! Whichever thread has an event takes the lock, feeds the machine and carries out its effects, so no event waits for
//! a hand-over. This file has that loop. Each other job is a module of its own, and the bytes move in a [`Transport`].

mod calls;
mod lanes;
mod local;
mod plans;
mod transfers;

use std::{
    collections::HashMap,
    mem,
    sync::{
        Arc, Condvar, Mutex, MutexGuard,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use kvkeep_client_core::{CallError, CallId, Effect, Machine, Outcome, Settings};
use kvkeep_local_cache::Purge;
use kvkeep_net::{Endpoint, GroupEvent, LinkEvent, LinkSender, MasterLinks, Rejection};
use kvkeep_node_server::{DiskStatus, LocalDisks};
use kvkeep_protocol::{
    ConnectionId, MAX_GROUPS, MasterList, TenantId, Time,
    control::ToMaster,
    data::TransferId,
    key_spaces::{KeySpace, Matches},
};
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

use calls::Pending;
use local::LocalTry;

use crate::{
    Completion, Config, Error,
    local_cache::Local,
    planning::Planning,
    random,
    transfer::Transfer,
    transport::{LentDisk, Sessions, Transport},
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
    /// A bit for each live group, so that a caller need not take the lock to learn that there is only one.
    live_groups: AtomicU64,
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
    transfers: HashMap<TransferId, (Arc<Transfer>, Arc<dyn Transport>)>,
    lent_disk: Arc<LentDisk>,
    sessions: Sessions,
    /// When the timer thread will next wake.
    alarm: Option<Time>,
    closed: bool,
}

/// What effects leave for after the lock is released: wake-ups, callbacks and work.
#[derive(Default)]
struct Deferred {
    /// These alone go before the lock is released, which keeps their order.
    to_send: Vec<(ConnectionId, ToMaster)>,
    to_flush: Vec<Arc<dyn Transport>>,
    to_plan: Vec<(CallId, Arc<Planning>)>,
    to_try_locally: Vec<LocalTry>,
    done: Vec<(CallId, Pending, Result<Outcome, CallError>)>,
}

impl Deferred {
    fn flush(&mut self, transport: Arc<dyn Transport>) {
        if !self.to_flush.last().is_some_and(|last| Arc::ptr_eq(last, &transport)) {
            self.to_flush.push(transport);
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
        if config.renew_ttl {
            machine.renew_ttls();
        }
        if local.is_some() {
            machine.use_local_cache();
        }
        machine.lend_in(config.disk_group());
        let tenant = TenantId::of(&config.tenant);
        let driver = Arc::new_cyclic(|driver| Self {
            state: Mutex::new(State {
                machine,
                own_disk: None,
                awaits_greeting: local.is_some(),
                local,
                links: LinkSender::default(),
                calls: HashMap::new(),
                unreported: HashMap::new(),
                transfers: HashMap::new(),
                lent_disk: Arc::new(LentDisk::new(
                    local_disks.clone(),
                    tenant,
                    threads.clone(),
                    config.settings.streams,
                    Self::on_end(driver),
                )),
                sessions: Sessions::new(config.settings.streams_per_node),
                alarm: None,
                closed: false,
            }),
            alarm_moved: Condvar::new(),
            greeted: Condvar::new(),
            greeted_within: config.timeout / 2,
            origin: Instant::now(),
            endpoint: endpoint.clone(),
            tenant,
            settings: config.settings,
            threads,
            local_disks,
            serves_peers: config.served_cache().is_some(),
            live_groups: AtomicU64::default(),
        });
        driver.set_groups(&mut driver.lock(), endpoint.groups().lines().iter().map(MasterList::is_live));
        let (listener, timer) = (driver.clone(), driver.clone());
        let links =
            MasterLinks::start_for_groups(endpoint, &config.masters, move |links, event| listener.heard(links, event))?;
        thread::Builder::new().name("kvkeep-timer".into()).spawn(move || timer.keep_time())?;
        Ok((driver, links))
    }

    fn now(&self) -> Time {
        Time(self.origin.elapsed())
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    fn set_groups(&self, state: &mut State, live: impl IntoIterator<Item = bool>) {
        state.machine.set_groups(self.now(), live);
        self.live_groups.store(state.machine.live_groups().map(|group| 1 << group).sum(), Relaxed);
    }

    pub fn live_groups(&self) -> Vec<usize> {
        let live = self.live_groups.load(Relaxed);
        (0..MAX_GROUPS).filter(|group| live >> group & 1 == 1).collect()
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

    fn heard(self: &Arc<Self>, links: &LinkSender, event: GroupEvent) {
        let mut state = self.lock();
        match event {
            GroupEvent::Listed(live) => self.set_groups(&mut state, live),
            GroupEvent::Link(group, event) => state.heard(self.now(), links, group, event),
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
                    for (node, sign) in transfers.values().filter_map(|(_, transport)| transport.take_sign()) {
                        machine.heard(node, sign);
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
        deferred.to_flush.iter().for_each(|transport| transport.flush());
        for (call, pending, result) in deferred.done {
            self.complete(call, pending, result, local.as_deref());
        }
        to_dial.into_iter().for_each(|(session, number)| self.dial(session, number));
        deferred.to_plan.into_iter().for_each(|(call, planning)| self.plan(call, planning));
        deferred.to_try_locally.into_iter().for_each(|attempt| self.try_local_cache(attempt));
    }
}

impl State {
    fn heard(&mut self, now: Time, links: &LinkSender, group: usize, event: LinkEvent) {
        match event {
            LinkEvent::Up(connection) => {
                self.links = links.clone();
                self.machine.connected(connection, group);
            }
            LinkEvent::Message(connection, message) => self.machine.received(now, connection, message),
            LinkEvent::Down(connection) => self.machine.closed(now, connection),
            LinkEvent::Named(_) => {}
            LinkEvent::Disputed(dispute) => self.machine.set_disputed(group, dispute.is_some()),
            LinkEvent::Rejected(master, rejection) => {
                let why = format!("{master} turned this client away: {rejection}");
                let is_credential = matches!(rejection, Rejection::Credential(_));
                let error = if is_credential { CallError::Credential(why) } else { CallError::Refused(why) };
                self.machine.turned_away(now, group, error);
            }
        }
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
            Effect::Plan(call) => deferred.to_plan.push((call, self.call(call).begin_planning())),
            Effect::TryLocalCache(call, objects, time_left) => {
                deferred.to_try_locally.extend(self.local_try(call, objects, time_left));
            }
            Effect::LeaveLocalCache(call, buffers) => {
                if let Some(pending) = self.calls.get(&call) {
                    pending.parts.leave(buffers);
                }
            }
            Effect::PurgeLocalCache(cluster, below) => {
                self.local.iter().for_each(|local| local.purge(Purge { cluster, below }));
            }
            Effect::Start(job) => self.start(job, deferred),
            Effect::Stop(id) => self.stop(id, deferred),
            Effect::Ping(node) => {
                let session = self.sessions.to(&node);
                session.ping();
                deferred.flush(session);
            }
            Effect::Tell(node, news) => {
                let session = self.sessions.to(&node);
                session.tell(news);
                deferred.flush(session);
            }
            Effect::Width(node, width) => self.sessions.widen(&node, width),
            Effect::Disconnect(node) => self.sessions.close(&node),
            Effect::Waited(call, waits) => self.call(call).waits = waits,
            Effect::Done(call, result) => {
                let pending = self.calls.remove(&call).expect("a call is done once");
                pending.planning.iter().for_each(|planning| planning.stop());
                deferred.done.push((call, pending, result));
            }
        }
    }

    fn call(&mut self, call: CallId) -> &mut Pending {
        self.calls.get_mut(&call).expect("the call is not done")
    }
}
