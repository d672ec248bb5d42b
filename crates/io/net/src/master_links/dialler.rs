//! Dials the addresses that the [`Binding`] names, tells it what comes of each, and passes on what its cluster says.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    hash::{BuildHasher, RandomState},
    io, mem,
    rc::Rc,
    thread,
    time::{Duration, Instant},
};

use kvkeep_protocol::{
    Address, ClusterId, ConnectionId, GroupList, MasterList,
    binding::{Binding, Disks, Dispute, Word},
    control::{Announce, FromMaster},
};
use tokio::{
    sync::{Notify, watch},
    task::{AbortHandle, spawn_local},
    time::{sleep, timeout},
};

use super::{LinkEvent, LinkSender};
use crate::{Endpoint, Error, HANDSHAKE_TIMEOUT, Link, Rejection, Role};

const FIRST_BACKOFF: Duration = Duration::from_millis(10);
/// Without a primary, which is then found within a quarter of a second.
const MAX_BACKOFF: Duration = Duration::from_millis(250);
/// While another master leads. 6,400 peers then dial a dead one 8,500 times a second, and its return brings it their
/// handshakes over a second and not all at once.
const MAX_BACKOFF_WHILE_LED: Duration = Duration::from_secs(1);
const REJECTED_BACKOFF: Duration = Duration::from_secs(1);
/// About as long as a dial of a host that is down takes to fail.
const LATE_AFTER: Duration = Duration::from_secs(1);
/// Once a process with no id has found a cluster, the other addresses get three times as long, and at least this. It pays
/// that beside a frozen master, so it must fit in a short timeout.
const LEAST_WAIT_FOR_RIVALS: Duration = Duration::from_millis(200);
/// Longer than an election takes, or a standby to say that it hears no primary. So a failover brings no storm of tunnels.
const TUNNEL_AFTER: Duration = Duration::from_millis(1500);
/// How often the direct way is tried while a tunnel is in use.
const RETRY_DIRECT_EVERY: Duration = Duration::from_secs(5);
/// How long a tunnel then outlasts the direct link's start. A disk is silent if its link closes before it has mounted on another.
const HAND_OVER_WITHIN: Duration = Duration::from_secs(3);
/// A master that is asked nothing says little, so a link that holds back more than this is dialled again.
const MAX_HELD: usize = 64;

type Sink = Box<dyn FnMut(&LinkSender, LinkEvent)>;
type Own = Box<dyn Fn() -> Disks>;

pub(super) struct Dialler {
    endpoint: Endpoint,
    links: LinkSender,
    own: RefCell<Own>,
    sink: RefCell<Sink>,
    state: RefCell<State>,
    /// The primary is lost or the cluster is another, so no dial should wait.
    hurry: Notify,
    started: Instant,
}

#[derive(Default)]
struct State {
    binding: Binding,
    /// What the binding said at the last review.
    cluster: Option<ClusterId>,
    named: Option<ClusterId>,
    dispute: Option<Dispute>,
    dials: BTreeMap<Address, AbortHandle>,
    /// The addresses whose last dial found a mistake in the set-up.
    rejections: BTreeMap<Address, Rejection>,
    open: BTreeMap<ConnectionId, Open>,
    has_awaited_rivals: bool,
    /// When the link to a primary was last lost, or a dial first failed without one.
    unled_since: Option<Instant>,
}

struct Open {
    address: Address,
    announce: Option<Announce>,
    /// What the sink has yet to hear.
    held: Vec<FromMaster>,
}

impl Open {
    fn cluster(&self) -> Option<ClusterId> {
        self.announce.as_ref()?.cluster
    }
}

impl State {
    fn is_led(&self) -> bool {
        let mut announced = self.open.values().filter_map(|open| open.announce.as_ref());
        announced.any(|announce| announce.leads.is_some() && announce.cluster == self.cluster)
    }

    /// If the primary is out of reach and may be this master: a standby that hears the primary, and its name for this one.
    fn way_around(&mut self, address: &Address) -> Option<(Address, Address)> {
        if self.is_led() || self.unled_since.get_or_insert_with(Instant::now).elapsed() < TUNNEL_AFTER {
            return None;
        }
        self.way_through_standby(address)
    }

    /// The same, if this master's link is open and it alone claims to lead.
    fn way_past_link(&self, address: &Address) -> Option<(Address, Address)> {
        let leading = self.open.values().filter(|link| link.announce.as_ref().is_some_and(|it| it.leads.is_some()));
        self.way_through_standby(address).filter(|_| leading.map(|link| &link.address).eq([address]))
    }

    fn way_through_standby(&self, address: &Address) -> Option<(Address, Address)> {
        let master = self.binding.advertised(address);
        let can_pass_on = |announce: &Announce| {
            announce.cluster == self.cluster
                && announce.leads.is_none()
                && !announce.abstains
                && announce.masters.contains(master)
        };
        let standbys = self.open.values().filter(|link| link.announce.as_ref().is_some_and(can_pass_on));
        let order = RandomState::new();
        Some((standbys.min_by_key(|link| order.hash_one(&link.address))?.address.clone(), master.clone()))
    }

    /// One master's refusal is not the cluster's.
    fn refusal(&self) -> Option<LinkEvent> {
        let is_tried = |address| !matches!(self.binding.word(address), Word::Awaited | Word::Late);
        let (address, why) = self.rejections.first_key_value()?;
        (self.open.is_empty() && self.dials.keys().all(is_tried))
            .then(|| LinkEvent::Rejected(address.clone(), why.clone()))
    }
}

/// Reports `Down` however its link's task ends.
struct Connected<'a>(&'a Dialler, ConnectionId);

impl Drop for Connected<'_> {
    fn drop(&mut self) {
        if thread::panicking() {
            self.0.links.0.write().unwrap().remove(&self.1);
        } else {
            self.0.close(self.1);
        }
    }
}

impl Dialler {
    /// Call it inside a `LocalSet`.
    pub fn start(
        endpoint: Endpoint,
        links: LinkSender,
        masters: Vec<Address>,
        mut settings: watch::Receiver<GroupList>,
        own: Own,
        sink: Sink,
    ) -> Rc<Self> {
        let binding = Binding::new(endpoint.given_name(), &endpoint.masters(&masters));
        let state = RefCell::new(State { binding, ..State::default() });
        let dialler = Rc::new(Self {
            endpoint,
            links,
            own: own.into(),
            sink: sink.into(),
            state,
            hurry: Notify::new(),
            started: Instant::now(),
        });
        let follower = dialler.clone();
        spawn_local(async move {
            loop {
                let current = settings.borrow_and_update().line(follower.endpoint.group());
                follower.take_settings(&current, &masters);
                if settings.changed().await.is_err() {
                    break;
                }
            }
        });
        dialler
    }

    fn take_settings(self: &Rc<Self>, settings: &MasterList, given: &[Address]) {
        let is_worker = matches!(self.endpoint.role(), Role::Tenant(_));
        if settings.is_retired && is_worker {
            // The settings take only a successor in its place, so nothing of it need be remembered.
            self.state.borrow_mut().binding = Binding::default();
        } else if let Some(id) = settings.id {
            let seeds = if settings.file.is_some() { &settings.addresses } else { given };
            // Nodes must join a pending cluster, since it waits for witnesses.
            let must_wait = settings.is_pending && is_worker;
            if let Err(outdated) = self.state.borrow_mut().binding.told(id, seeds, must_wait) {
                tracing::error!("{outdated}");
            }
        }
        self.review();
    }

    /// Drops the owner's callbacks, and all that they hold.
    pub fn mute(&self) {
        *self.sink.borrow_mut() = Box::new(|_, _| {});
        *self.own.borrow_mut() = Box::new(Disks::new);
    }

    fn emit(&self, event: LinkEvent) {
        self.sink.borrow_mut()(&self.links, event);
    }

    async fn keep(self: Rc<Self>, address: Address) {
        let mut backoff = FIRST_BACKOFF;
        loop {
            tokio::select! {
                () = self.dial(&address, &mut backoff) => {}
                () = self.time_answer(&address) => {}
            }
            self.tunnel_if_need_be(&address).await;
            // Jitter, so that a fleet does not dial in step.
            let fraction = RandomState::new().hash_one(()) as f64 / u64::MAX as f64;
            let _ = timeout(backoff.mul_f64(0.5 + fraction / 2.0), self.hurry.notified()).await;
            backoff = (backoff * 2).min(if self.state.borrow().is_led() { MAX_BACKOFF_WHILE_LED } else { MAX_BACKOFF });
        }
    }

    /// Never ends. A master may finish the handshake and then say nothing.
    async fn time_answer(self: &Rc<Self>, address: &Address) {
        for (wait, from, to) in
            [(LATE_AFTER, Word::Awaited, Word::Late), (HANDSHAKE_TIMEOUT, Word::Late, Word::Nothing)]
        {
            sleep(wait).await;
            if self.state.borrow().binding.word(address) == from {
                self.heard(address, to);
            }
        }
        std::future::pending().await
    }

    async fn await_rivals(self: Rc<Self>) {
        sleep(LEAST_WAIT_FOR_RIVALS.max(3 * self.started.elapsed())).await;
        let state = self.state.borrow();
        let is_awaited = |address: &&Address| state.cluster.is_none() && state.binding.word(address) == Word::Awaited;
        let late = Vec::from_iter(state.dials.keys().filter(is_awaited).cloned());
        drop(state);
        late.iter().for_each(|address| self.heard(address, Word::Late));
    }

    /// Dials once, and serves the link until it ends.
    async fn dial(self: &Rc<Self>, address: &Address, backoff: &mut Duration) {
        let endpoint = self.endpoint.in_cluster(self.state.borrow().cluster);
        let dialled = endpoint.connect_master(address).await;
        let earlier = self.state.borrow_mut().rejections.remove(address);
        let word = match dialled {
            Ok(link) => {
                let since = Instant::now();
                self.serve_tunnels(address, self.serve_direct(address, link).await).await;
                if since.elapsed() > MAX_BACKOFF {
                    *backoff = FIRST_BACKOFF;
                }
                let State { binding, cluster, .. } = &*self.state.borrow();
                match binding.word(address) {
                    Word::Names(named) if Some(named) == *cluster => Word::Awaited,
                    Word::Names(other) => Word::Names(other),
                    _ => Word::Nothing,
                }
            }
            Err(Error::Rejected(Rejection::Cluster { listener, .. })) => {
                if self.state.borrow().cluster != Some(listener) {
                    *backoff = REJECTED_BACKOFF;
                }
                Word::Names(listener)
            }
            Err(Error::Rejected(Rejection::Name { listener, .. })) => {
                *backoff = REJECTED_BACKOFF;
                Word::OtherName(listener)
            }
            Err(Error::Rejected(rejection)) => {
                if earlier.as_ref() != Some(&rejection) {
                    tracing::warn!(master = %address, "can't join a master: {rejection}");
                }
                if rejection.is_mistake() {
                    self.state.borrow_mut().rejections.insert(address.clone(), rejection);
                }
                *backoff = REJECTED_BACKOFF;
                Word::Nothing
            }
            Err(error) => {
                tracing::trace!(master = %address, %error, "could not reach a master");
                // A master that has just gone is not back at once. Thousands of workers would dial it while the others elect.
                let state = self.state.borrow();
                if matches!(self.endpoint.role(), Role::Tenant(_))
                    && state.binding.word(address) == Word::Awaited
                    && !state.open.is_empty()
                {
                    *backoff = MAX_BACKOFF.max(*backoff);
                }
                Word::Nothing
            }
        };
        self.heard(address, word);
        let refusal = self.state.borrow().refusal();
        refusal.into_iter().for_each(|event| self.emit(event));
    }

    async fn tunnel_if_need_be(self: &Rc<Self>, address: &Address) {
        let is_unreached = self.state.borrow().binding.word(address) == Word::Nothing;
        let Some((via, master)) = self.state.borrow_mut().way_around(address).filter(|_| is_unreached) else { return };
        let Some(tunnel) = self.open_tunnel(&via, &master).await else { return };
        self.serve_tunnels(address, Some(tunnel)).await;
    }

    async fn open_tunnel(&self, via: &Address, master: &Address) -> Option<Link> {
        let endpoint = self.endpoint.in_cluster(self.state.borrow().cluster);
        let tunnel = endpoint.connect_master_via(via, master).await.ok()?;
        tracing::warn!(%master, %via, "can't reach a master directly, so going through another");
        Some(tunnel)
    }

    async fn serve_tunnels(self: &Rc<Self>, address: &Address, mut next: Option<Link>) {
        while let Some(tunnel) = next {
            next = self.serve_tunnel(address, tunnel).await;
        }
    }

    /// Serves a direct link until it ends. If its master leads, and answers through a standby while this link stays quiet, the
    /// link is at fault. It is closed then, and the tunnel is given.
    async fn serve_direct(self: &Rc<Self>, address: &Address, mut link: Link) -> Option<Link> {
        let is_quiet = link.reader.watch_quiet();
        tokio::select! {
            biased;
            error = self.serve(address, link, |_| true) => {
                tracing::debug!(master = %address, %error, "lost the link to a master");
                None
            }
            Some(tunnel) = self.tunnel_once_quiet(address, is_quiet) => Some(tunnel),
        }
    }

    /// Tries once in each quiet spell. A primary that is only slow answers the ping first, since a handshake takes longer.
    async fn tunnel_once_quiet(&self, address: &Address, mut is_quiet: watch::Receiver<bool>) -> Option<Link> {
        loop {
            is_quiet.wait_for(|&is_quiet| is_quiet).await.ok()?;
            let way = self.state.borrow().way_past_link(address);
            let tunnel = async {
                let (via, master) = way?;
                self.open_tunnel(&via, &master).await
            };
            tokio::select! {
                biased;
                heard = is_quiet.wait_for(|&is_quiet| !is_quiet) => drop(heard.ok()?),
                Some(tunnel) = tunnel => return Some(tunnel),
            }
        }
    }

    async fn serve_tunnel(self: &Rc<Self>, address: &Address, link: Link) -> Option<Link> {
        let endpoint = self.endpoint.in_cluster(self.state.borrow().cluster);
        let direct_way = async {
            loop {
                sleep(RETRY_DIRECT_EVERY).await;
                if let Ok(direct) = endpoint.connect_master(address).await {
                    break direct;
                }
            }
        };
        let mut tunnel = Box::pin(self.serve(address, link, |announce| announce.leads.is_some()));
        let direct = tokio::select! {
            _ = &mut tunnel => return None,
            direct = direct_way => direct,
        };
        tokio::join!(timeout(HAND_OVER_WITHIN, tunnel), self.serve_direct(address, direct)).1
    }

    fn heard(self: &Rc<Self>, address: &Address, word: Word) {
        let mut state = self.state.borrow_mut();
        if state.binding.word(address) != word {
            if let (Word::Names(theirs), Some(ours)) = (word, state.cluster)
                && theirs != ours
            {
                tracing::warn!(master = %address, %ours, %theirs, "ignoring a master of another cluster");
            }
            state.binding.heard(address, word);
            drop(state);
            self.review();
        }
    }

    async fn serve(self: &Rc<Self>, address: &Address, mut link: Link, is_wanted: fn(&Announce) -> bool) -> io::Error {
        let connection = self.links.add(link.sender);
        let open = Open { address: address.clone(), announce: None, held: Vec::new() };
        self.state.borrow_mut().open.insert(connection, open);
        let _connected = Connected(self, connection);
        self.emit(LinkEvent::Up(connection));
        loop {
            match link.reader.next().await {
                Ok(FromMaster::Announce(announce)) if !is_wanted(&announce) => return io::Error::other("not needed"),
                Ok(message) => self.received(connection, message),
                Err(error) => return error,
            }
        }
    }

    fn received(self: &Rc<Self>, connection: ConnectionId, message: FromMaster) {
        let mut state = self.state.borrow_mut();
        let State { binding, open, cluster, .. } = &mut *state;
        let Some(link) = open.get_mut(&connection) else { return };
        if let FromMaster::Announce(announce) = &message {
            binding.announced(&link.address, announce);
            // An operator may have no other way to learn the id that `kvkeep init --succeeds` takes.
            if let (Some(ours), None, None) = (cluster, &link.announce, announce.cluster) {
                tracing::warn!(master = %link.address, "a master of cluster {ours} has started on an empty folder");
            }
            let earlier = link.announce.replace(announce.clone());
            link.held.push(message);
            drop(state);
            self.note_if_primary_is_lost(earlier);
            self.review();
        } else if link.held.is_empty() {
            drop(state);
            self.emit(LinkEvent::Message(connection, message));
        } else {
            link.held.push(message);
        }
    }

    /// Does nothing if the link is down already.
    fn close(&self, connection: ConnectionId) {
        self.links.close(connection);
        self.links.0.write().unwrap().remove(&connection);
        let Some(link) = self.state.borrow_mut().open.remove(&connection) else { return };
        self.note_if_primary_is_lost(link.announce);
        self.emit(LinkEvent::Down(connection));
    }

    fn note_if_primary_is_lost(&self, withdrawn: Option<Announce>) {
        if withdrawn.is_some_and(|announce| announce.leads.is_some()) && !self.state.borrow().is_led() {
            self.state.borrow_mut().unled_since = Some(Instant::now());
            self.hurry.notify_waiters();
        }
    }

    /// Brings the links into line with the binding.
    fn review(self: &Rc<Self>) {
        let own = self.own.borrow()();
        self.state.borrow_mut().binding.review(&own);
        self.close_other_clusters_links();
        self.report_named();
        self.report_dispute();
        self.pass_on_held();
        let State { binding, dials, rejections, has_awaited_rivals, .. } = &mut *self.state.borrow_mut();
        if binding.awaits_only_rivals() && !mem::replace(has_awaited_rivals, true) {
            spawn_local(self.clone().await_rivals());
        }
        let wanted = binding.to_dial();
        dials.extract_if(.., |address, _| !wanted.contains(address)).for_each(|(_, task)| task.abort());
        rejections.retain(|address, _| wanted.contains(address));
        for address in wanted {
            let dial = || spawn_local(self.clone().keep(address.clone())).abort_handle();
            dials.entry(address.clone()).or_insert_with(dial);
        }
    }

    fn close_other_clusters_links(&self) {
        let mut state = self.state.borrow_mut();
        let cluster = state.binding.cluster();
        let earlier = mem::replace(&mut state.cluster, cluster);
        // With no cluster yet, any link may turn out to be the right one.
        let must_go = |link: &Open| {
            link.held.len() > MAX_HELD
                || link.cluster().is_some_and(|its| cluster.map_or(earlier == Some(its), |ours| its != ours))
        };
        let going: Vec<_> = state.open.iter().filter(|(_, link)| must_go(link)).map(|(&id, _)| id).collect();
        drop(state);
        going.into_iter().for_each(|connection| self.close(connection));
        if let Some(left) = earlier.filter(|_| cluster != earlier) {
            tracing::warn!(cluster = %left, "leaving a cluster, since the settings name another or have retired it");
            self.hurry.notify_waiters();
        }
    }

    fn report_named(&self) {
        let named = self.state.borrow().binding.named_cluster();
        let earlier = mem::replace(&mut self.state.borrow_mut().named, named);
        named.filter(|_| named != earlier).into_iter().for_each(|cluster| self.emit(LinkEvent::Named(cluster)));
    }

    fn report_dispute(&self) {
        let dispute = self.state.borrow().binding.dispute();
        if mem::replace(&mut self.state.borrow_mut().dispute, dispute.clone()) != dispute {
            if let Some(dispute) = &dispute {
                tracing::error!("can't use a cluster: {}", dispute.text);
            }
            self.emit(LinkEvent::Disputed(dispute));
        }
    }

    fn pass_on_held(&self) {
        let mut events = Vec::new();
        let mut state = self.state.borrow_mut();
        let State { binding, cluster, open, .. } = &mut *state;
        for (&connection, link) in open.iter_mut().filter(|(_, link)| [None, *cluster].contains(&link.cluster())) {
            if let Some(announce) = link.announce.as_ref().filter(|_| !link.held.is_empty()) {
                binding.learn(&link.address, announce);
            }
            events.extend(link.held.drain(..).map(|message| LinkEvent::Message(connection, message)));
        }
        drop(state);
        events.into_iter().for_each(|event| self.emit(event));
    }
}
