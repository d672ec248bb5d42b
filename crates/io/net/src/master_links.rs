//! A link to every master, kept from one thread. Each `Up` is followed by its messages and then one `Down`.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    hash::{BuildHasher, RandomState},
    io, mem, process,
    rc::Rc,
    sync::{Arc, RwLock},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use kvkeep_protocol::{
    Address, ConnectionId, Epoch,
    control::{Announce, FromMaster, ToMaster},
    frame,
};
use tokio::{
    sync::{Notify, oneshot},
    task::{AbortHandle, LocalSet, spawn_local},
};

use crate::{Endpoint, Error, FrameSender, Link, Rejection};

const FIRST_BACKOFF: Duration = Duration::from_millis(10);
/// Without a primary, which is then found within a quarter of a second.
const MAX_BACKOFF: Duration = Duration::from_millis(250);
/// While another master leads. 6,400 peers then dial a dead one 8,500 times a second, and its return brings it their
/// handshakes over a second and not all at once.
const MAX_BACKOFF_WHILE_LED: Duration = Duration::from_secs(1);
const REJECTED_BACKOFF: Duration = Duration::from_secs(1);
const MAX_LEARNED_MASTERS: usize = 32;

#[derive(Debug)]
pub enum LinkEvent {
    Up(ConnectionId),
    Message(ConnectionId, FromMaster),
    Down(ConnectionId),
    /// The set-up is wrong: a credential, version or cluster. It is tried again each second, as it may be put right.
    Rejected(Address, Rejection),
}

/// Sends on the links of a [`MasterLinks`]. Cheap to clone.
#[derive(Clone, Default)]
pub struct LinkSender(Arc<RwLock<BTreeMap<ConnectionId, FrameSender>>>);

impl LinkSender {
    /// Never blocks, and never calls the sink. False if the link is down, which the sink has heard or soon will.
    pub fn send(&self, connection: ConnectionId, message: &ToMaster) -> bool {
        self.get(connection).is_some_and(|sender| sender.send(message))
    }

    /// As [`Self::send`], with one write for each run of messages to the same master.
    pub fn send_all(&self, messages: &[(ConnectionId, ToMaster)]) {
        for run in messages.chunk_by(|a, b| a.0 == b.0) {
            let mut frames = Vec::new();
            run.iter().for_each(|(_, message)| frame::encode(message, &mut frames));
            self.get(run[0].0).map(|sender| sender.push(&frames, true));
        }
    }

    /// Drops a link. The sink hears `Down`, and the master is dialled again.
    pub fn close(&self, connection: ConnectionId) {
        if let Some(sender) = self.get(connection) {
            sender.close();
        }
    }

    fn get(&self, connection: ConnectionId) -> Option<FrameSender> {
        self.0.read().unwrap().get(&connection).cloned()
    }
}

/// Dropping it closes the links and waits for the sink's last call, so hold no lock then that the sink takes.
pub struct MasterLinks {
    sender: LinkSender,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
    process: u32,
}

impl MasterLinks {
    /// Returns at once. `sink` runs on the links' thread, so it must not block for long. It may send.
    pub fn start(
        endpoint: Endpoint,
        masters: &[Address],
        sink: impl FnMut(&LinkSender, LinkEvent) + Send + 'static,
    ) -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (stop, stopped) = oneshot::channel();
        let sender = LinkSender::default();
        let (links, seeds) = (sender.clone(), masters.iter().cloned().collect::<BTreeSet<_>>());
        let thread = thread::Builder::new().name("kvkeep-links".into()).spawn(move || {
            let dialler = Rc::new(Dialler {
                endpoint,
                links,
                sink: RefCell::new(Box::new(sink)),
                state: <_>::default(),
                lost_primary: Notify::new(),
            });
            LocalSet::new().block_on(&runtime, async {
                for seed in seeds {
                    dialler.state.borrow_mut().seeds.insert(seed.clone(), None);
                    spawn_local(dialler.clone().keep(seed));
                }
                let _ = stopped.await;
                *dialler.sink.borrow_mut() = Box::new(|_, _| {});
            });
            // A name lookup may be stuck, and can't be cancelled.
            runtime.shutdown_background();
        })?;
        Ok(Self { sender, running: Some((stop, thread)), process: process::id() })
    }

    /// See [`LinkSender::send`].
    pub fn send(&self, connection: ConnectionId, message: &ToMaster) -> bool {
        self.sender.send(connection, message)
    }

    pub fn sender(&self) -> &LinkSender {
        &self.sender
    }
}

impl Drop for MasterLinks {
    fn drop(&mut self) {
        let Some((stop, thread)) = self.running.take() else { return };
        if self.process != process::id() {
            // A forked child has no such thread, and shares the parent's sockets and epoll instance.
            return mem::forget((stop, thread, self.sender.clone()));
        }
        drop(stop);
        if thread.thread().id() != thread::current().id() {
            // A panic in the sink has been printed already.
            let _ = thread.join();
        }
    }
}

type Sink = Box<dyn FnMut(&LinkSender, LinkEvent)>;

struct Dialler {
    endpoint: Endpoint,
    links: LinkSender,
    sink: RefCell<Sink>,
    state: RefCell<State>,
    lost_primary: Notify,
}

#[derive(Default)]
struct State {
    /// The addresses given, each with the one that its master advertises. They are dialled for ever.
    seeds: BTreeMap<Address, Option<Address>>,
    members: BTreeSet<Address>,
    members_epoch: Epoch,
    /// The members that no seed reaches.
    learned: BTreeMap<Address, AbortHandle>,
    last_connection: u64,
    /// The links whose masters say that they lead.
    leading: BTreeSet<ConnectionId>,
}

/// Reports `Down` however its link's task ends.
struct Connected<'a>(&'a Dialler, ConnectionId);

impl Drop for Connected<'_> {
    fn drop(&mut self) {
        self.0.links.0.write().unwrap().remove(&self.1);
        if !thread::panicking() {
            self.0.note_role(self.1, false);
            self.0.emit(LinkEvent::Down(self.1));
        }
    }
}

impl Dialler {
    fn emit(&self, event: LinkEvent) {
        self.sink.borrow_mut()(&self.links, event);
    }

    fn note_role(&self, connection: ConnectionId, leads: bool) {
        let leading = &mut self.state.borrow_mut().leading;
        if leads {
            leading.insert(connection);
        } else if leading.remove(&connection) && leading.is_empty() {
            self.lost_primary.notify_waiters();
        }
    }

    async fn keep(self: Rc<Self>, address: Address) {
        let mut backoff = FIRST_BACKOFF;
        loop {
            match self.endpoint.connect_master(&address).await {
                Ok(link) => {
                    let since = Instant::now();
                    let error = self.serve(&address, link).await;
                    tracing::debug!(master = %address, %error, "lost the link to a master");
                    if since.elapsed() > MAX_BACKOFF {
                        backoff = FIRST_BACKOFF;
                    }
                }
                Err(Error::Rejected(rejection)) => {
                    if rejection.is_mistake() {
                        self.emit(LinkEvent::Rejected(address.clone(), rejection));
                    } else {
                        tracing::warn!(master = %address, "a master is at its limit of connections");
                    }
                    backoff = REJECTED_BACKOFF;
                }
                Err(error) => tracing::trace!(master = %address, %error, "could not reach a master"),
            }
            // Jitter, so that a fleet does not dial in step.
            let fraction = RandomState::new().hash_one(()) as f64 / u64::MAX as f64;
            // The next primary may be this master.
            let _ = tokio::time::timeout(backoff.mul_f64(0.5 + fraction / 2.0), self.lost_primary.notified()).await;
            let is_led = !self.state.borrow().leading.is_empty();
            backoff = (backoff * 2).min(if is_led { MAX_BACKOFF_WHILE_LED } else { MAX_BACKOFF });
        }
    }

    async fn serve(self: &Rc<Self>, address: &Address, mut link: Link) -> io::Error {
        self.state.borrow_mut().last_connection += 1;
        let connection = ConnectionId(self.state.borrow().last_connection);
        self.links.0.write().unwrap().insert(connection, link.sender);
        let _connected = Connected(self, connection);
        self.emit(LinkEvent::Up(connection));
        loop {
            let message = match link.reader.next().await {
                Ok(message) => message,
                Err(error) => return error,
            };
            if let FromMaster::Announce(announce) = &message {
                self.note_role(connection, announce.leads.is_some());
                self.learn(address, announce);
            }
            self.emit(LinkEvent::Message(connection, message));
        }
    }

    /// Any master can add to the members, but only the latest primary takes one away.
    fn learn(self: &Rc<Self>, dialled: &Address, announce: &Announce) {
        let State { seeds, members, members_epoch, learned, .. } = &mut *self.state.borrow_mut();
        if let Some(advertised) = seeds.get_mut(dialled) {
            *advertised = Some(announce.sender.clone());
        }
        if let Some(epoch) = announce.leads.filter(|epoch| epoch >= members_epoch) {
            *members_epoch = epoch;
            members.clear();
        }
        members.extend(announce.masters.iter().take(MAX_LEARNED_MASTERS - members.len()).cloned());
        let seeded =
            |member: &Address| seeds.iter().any(|(seed, alias)| seed == member || alias.as_ref() == Some(member));
        let wanted: BTreeSet<_> = members.iter().filter(|member| !seeded(member)).collect();
        learned.extract_if(.., |address, _| !wanted.contains(address)).for_each(|(_, task)| task.abort());
        for address in wanted {
            let dial = || spawn_local(self.clone().keep(address.clone())).abort_handle();
            learned.entry(address.clone()).or_insert_with(dial);
        }
    }
}
