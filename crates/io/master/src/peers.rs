//! Links between masters. Each sends on the links that it dialled, and receives on those that it accepted.
//!
//! They run on a thread of their own, so no client load delays them. A message that can't be sent soon is dropped.

mod lifeline;

use std::{
    collections::BTreeMap,
    convert::Infallible,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use kvkeep_consensus::{PollReply, Round};
use kvkeep_master::ToPeer;
use kvkeep_net::{Accepted, Endpoint, Error, FrameSender, Link, Rejection};
use kvkeep_protocol::{
    Address, ConnectionId, Principal,
    relay::{RelayedReply, RelayedRequest},
    wire::Wire,
};
use parking_lot::RwLock;
use tokio::{
    runtime::Handle,
    sync::{OwnedSemaphorePermit, Semaphore, watch},
    task::JoinSet,
    time::{Interval, MissedTickBehavior, interval},
};

use self::lifeline::Lifelines;
use crate::{
    connections::Connections,
    event::{Event, Events},
    lookups::LookupService,
    pulse::{Progress, Pulse},
};

/// With this much unsent, the peer is frozen or cut off.
const MAX_UNSENT_BYTES: usize = 16 << 20;
/// What is relayed for clients may fill no more of a link than this, so that it never holds up the log.
pub const MAX_RELAYED_BYTES: usize = 256 << 10;
/// A new dial starts this often, without waiting for earlier ones, so that a healed partition is noticed at once.
const DIAL_EVERY: Duration = Duration::from_millis(40);
const MAX_DIALS: usize = 24;
/// Messages that one link may have waiting for the core thread.
const WINDOW: usize = 256;
/// More than one packet holds, with jumbo frames too.
const PADDING_BYTES: usize = 10_000;
const PAD_EVERY: Duration = Duration::from_millis(250);
/// Toward a master that lags. Padding waits for no window, so it alone would fill a link of under 1 Mbit/s.
const PAD_LAGGING_EVERY: Duration = Duration::from_secs(5);

#[derive(Wire)]
#[wire(ignore_unknown)]
pub enum Frame {
    Message(ToPeer),
    /// For lookups. It and its reply never wait for the core thread.
    Poll(Round),
    PollReply(PollReply),
    Request(RelayedRequest),
    Reply(RelayedReply),
    /// Stalls a link whose path drops large packets. Heartbeats alone would pass, and so keep a primary that no
    /// request can reach.
    Padding(Vec<u8>),
    /// The only frame of a [`lifeline`].
    Lifeline,
}

pub struct Peers {
    progress: Progress,
    endpoint: Endpoint,
    links: RwLock<BTreeMap<Address, Dialled>>,
    lifelines: Lifelines,
    /// Where links to and from masters are served.
    runtime: Handle,
}

impl Peers {
    pub fn new(endpoint: Endpoint, runtime: Handle, progress: Progress) -> Arc<Self> {
        Arc::new(Self { progress, endpoint, links: RwLock::default(), lifelines: Lifelines::default(), runtime })
    }

    /// Closes the links to all others.
    pub fn keep_only(&self, peers: Vec<Address>) {
        if self.links.read().keys().any(|address| !peers.contains(address)) {
            self.links.write().retain(|address, _| peers.contains(address));
        }
    }

    pub fn note_lag(&self, lags: impl Fn(&Address) -> bool) {
        self.links.read().iter().for_each(|(master, link)| link.lags.store(lags(master), Relaxed));
    }

    /// For the core thread. It dials the master if need be, and leaves the system call to the link's own task.
    pub fn send(&self, to: Address, message: ToPeer) {
        if !self.links.read().contains_key(&to) {
            let dialled = Dialled::start(&self.runtime, &self.endpoint, &to, Pulse::new(self.progress.clone()));
            self.links.write().insert(to.clone(), dialled);
        }
        if let Some(link) = self.links.read().get(&to) {
            link.send(message);
        }
    }

    /// Writes from this thread, and only if the core thread is held up.
    pub fn repeat_heartbeats(&self) {
        for link in self.links.read().values() {
            if let Some((heartbeat, sender)) = link.pulse.due().zip(link.sender.borrow().clone()) {
                sender.send_if_free(&Frame::Message(ToPeer::Consensus(heartbeat)));
                metrics::counter!("kvkeep_master_repeated_heartbeats_total").increment(1);
            }
        }
    }

    pub fn knows(&self, master: &Address) -> bool {
        self.links.read().contains_key(master)
    }

    fn sender(&self, to: &Address) -> Option<FrameSender> {
        self.links.read().get(to)?.sender.borrow().clone()
    }

    /// Writes from this thread, if there is a link.
    pub fn send_now(&self, to: &Address, frame: &Frame) {
        if let Some(sender) = self.sender(to).filter(has_room) {
            sender.send(frame);
        }
    }

    /// Leaves the system call to the link's own task.
    pub fn queue(&self, to: &Address, frame: &Frame) {
        if let Some(sender) = self.sender(to) {
            queue(&sender, frame);
        }
    }

    /// Writes encoded frames from this thread, unless the link is backed up.
    pub fn send_relayed(&self, to: &Address, frames: &[u8]) {
        if let Some(sender) = self.sender(to).filter(|sender| sender.queued_bytes() < MAX_RELAYED_BYTES) {
            sender.push(frames, true);
        }
    }
}

/// Keeps a link to one master until it is dropped.
struct Dialled {
    sender: watch::Receiver<Option<FrameSender>>,
    pulse: Pulse,
    lags: Arc<AtomicBool>,
}

impl Dialled {
    fn start(runtime: &Handle, endpoint: &Endpoint, to: &Address, pulse: Pulse) -> Self {
        let (current, sender) = watch::channel(None);
        let dialled = Self { sender, pulse, lags: Arc::default() };
        let (endpoint, to, lags) = (endpoint.clone(), to.clone(), dialled.lags.clone());
        runtime.spawn(async move {
            tokio::select! {
                never = keep(&endpoint, &to, &current, &lags) => match never {},
                () = current.closed() => {}
            }
        });
        dialled
    }

    fn send(&self, message: ToPeer) {
        if let ToPeer::Consensus(message) = &message {
            self.pulse.sending(message);
        }
        if let Some(sender) = self.sender.borrow().as_ref() {
            queue(sender, &Frame::Message(message));
        }
    }
}

fn has_room(sender: &FrameSender) -> bool {
    sender.queued_bytes() < MAX_UNSENT_BYTES
}

fn queue(sender: &FrameSender, frame: &Frame) {
    if has_room(sender) {
        sender.queue(frame);
    }
}

async fn keep(
    endpoint: &Endpoint,
    to: &Address,
    current: &watch::Sender<Option<FrameSender>>,
    lags: &AtomicBool,
) -> Infallible {
    loop {
        let mut link = dial(endpoint, to).await;
        tracing::info!(master = %to, "connected to a master");
        current.send_replace(Some(link.sender.clone()));
        let error = tokio::select! {
            error = keep_alive(&mut link, lags) => error,
            never = async { lifeline::hold(dial(endpoint, to).await).await } => match never {},
        };
        current.send_replace(None);
        tracing::info!(master = %to, %error, "lost the link to a master");
    }
}

async fn keep_alive(link: &mut Link, lags: &AtomicBool) -> io::Error {
    let (mut paddings, mut padded) = (every(PAD_EVERY), Instant::now());
    loop {
        tokio::select! {
            _ = paddings.tick() => {
                if !lags.load(Relaxed) || padded.elapsed() >= PAD_LAGGING_EVERY {
                    padded = Instant::now();
                    queue(&link.sender, &Frame::Padding(vec![0; PADDING_BYTES]));
                }
            }
            // Nothing comes this way but the echoes that show the link to be alive.
            echo = link.reader.next::<()>() => {
                if let Err(error) = echo {
                    return error;
                }
            }
        }
    }
}

fn every(period: Duration) -> Interval {
    let mut ticks = interval(period);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    ticks
}

async fn dial(endpoint: &Endpoint, to: &Address) -> Link {
    let mut dials = JoinSet::new();
    let mut ticks = every(DIAL_EVERY);
    let mut last_mistake = String::new();
    loop {
        tokio::select! {
            _ = ticks.tick(), if dials.len() < MAX_DIALS => {
                let (endpoint, to) = (endpoint.clone(), to.clone());
                dials.spawn(async move { connect(&endpoint, &to).await });
            }
            Some(Ok(dialled)) = dials.join_next() => match dialled {
                Ok(link) => return link,
                Err(error) if error.is_mistake() && error.to_string() != last_mistake => {
                    tracing::error!(master = %to, %error, "cannot connect to a master");
                    last_mistake = error.to_string();
                }
                Err(_) => {}
            },
        }
    }
}

/// A name may lead to another master for a while, such as one that has taken over the address that it used to have.
async fn connect(endpoint: &Endpoint, to: &Address) -> Result<Link, Error> {
    let link = endpoint.connect_master(to).await?;
    match &link.peer {
        Principal::Master(reached) if reached != to => {
            Err(Rejection::WrongPeer(format!("{to} leads to the master {reached}")).into())
        }
        _ => Ok(link),
    }
}

/// Where the messages of other masters go.
pub struct Receiver {
    pub events: Events,
    pub peers: Arc<Peers>,
    pub lookups: Arc<LookupService>,
    pub connections: Arc<Connections>,
    /// For work that may wait for the catalog's lock, as the thread of the links must not.
    pub io_runtime: Handle,
}

impl Receiver {
    /// Runs until the link ends.
    pub async fn serve(
        self: Arc<Self>,
        connection: ConnectionId,
        from: Address,
        accepted: Accepted,
    ) -> io::Result<Infallible> {
        let (release, mut link) = (accepted.release(), accepted.into_link()?);
        let mut next = link.reader.next().await?;
        if let Frame::Lifeline = next {
            return self.peers.lifelines.watch(&from, link).await;
        }
        self.peers.lifelines.note_link(&from, &link.sender);
        if let Some(release) = release {
            self.events.urgent(Event::Release(connection, link.peer.clone(), release));
        }
        let window = Arc::new(Semaphore::new(WINDOW));
        let error = loop {
            let room = window.clone().acquire_owned().await.expect("it is never closed");
            self.pass_on(connection, &from, next, room);
            match link.reader.next().await {
                Ok(frame) => next = frame,
                Err(error) => break error,
            }
        };
        self.events.urgent(Event::PeerClosed(connection, from.clone()));
        let connections = self.connections.clone();
        self.io_runtime.spawn(async move { connections.refuse_relayed_to(&from).await });
        Err(error)
    }

    fn pass_on(&self, connection: ConnectionId, from: &Address, frame: Frame, room: OwnedSemaphorePermit) {
        match frame {
            Frame::Message(ToPeer::Uses(uses)) => {
                let lookups = self.lookups.state.clone();
                self.io_runtime.spawn(async move {
                    lookups.add_uses(uses);
                    drop(room);
                });
            }
            Frame::Message(message) => self.events.urgent(Event::Peer(connection, from.clone(), message.into(), room)),
            Frame::Poll(round) => {
                if let Some(reply) = self.lookups.state.polled(round) {
                    self.peers.send_now(from, &Frame::PollReply(reply));
                }
            }
            Frame::PollReply(reply) => self.lookups.poll_replied(from, reply),
            Frame::Request(request) => self.connections.relayed_request(from, request),
            Frame::Reply(reply) => self.connections.relayed_reply(reply),
            Frame::Padding(_) | Frame::Lifeline => {}
        }
    }
}
