//! The connections of clients, nodes and operators. Lookups go to the [`LookupService`]. All else goes to the core
//! thread, and its replies come back a turn's worth at a time.
//!
//! Invariant: a connection has at most a window of work waiting, and is not read while its replies go unread. So no
//! peer can make the master hold more than a bounded amount for it.

use std::{collections::BTreeMap, convert::Infallible, io, sync::Arc, time::Instant};

use kvkeep_master::Effect;
use kvkeep_net::{Accepted, FrameReader, FrameSender, Link, Role};
use kvkeep_protocol::{
    Address, ConnectionId, Principal, RequestId,
    control::{FromMaster, ToMaster},
    frame,
    limits::{LOOKUP_WINDOW, MAX_BATCH, REQUEST_WINDOW},
    mount::NodeMessage,
    objects::{Reply, Request},
    relay::{RelayedReply, RelayedRequest, Route},
};
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc::UnboundedReceiver},
    time::timeout,
};

use crate::{
    dumps::{Dumps, UNREAD_LIMIT},
    event::{Event, Events, Received},
    inbox::{Backlog, TURN_WORK},
    lookups::{Caller, LookupService},
    peers::{Frame, MAX_RELAYED_BYTES, Peers},
    relay::Relay,
};

const MAX_UNREAD_BYTES: usize = 256 << 10;
/// Both of a client's windows, each with one request over.
const WINDOW_WORK: u32 = 2 * (REQUEST_WINDOW + MAX_BATCH) as u32;

pub struct Connections {
    events: Events,
    lookups: Arc<LookupService>,
    peers: Arc<Peers>,
    relay: Arc<Relay>,
    open: RwLock<FxHashMap<ConnectionId, Arc<Connection>>>,
}

struct Connection {
    id: ConnectionId,
    peer: Principal,
    sender: FrameSender,
    /// For all but lookups.
    window: Arc<Semaphore>,
    /// Held while a request is queued for the core thread, so that requests keep their order whichever way they come.
    route: Mutex<Route>,
}

impl Connection {
    fn received(&self, message: ToMaster, room: OwnedSemaphorePermit) -> Received {
        Received { connection: self.id, from: self.peer.clone(), message, arrived: Instant::now(), _room: room }
    }
}

impl Connections {
    pub fn new(events: Events, lookups: Arc<LookupService>, peers: Arc<Peers>, relay: Arc<Relay>) -> Arc<Self> {
        Arc::new(Self { events, lookups, peers, relay, open: RwLock::default() })
    }

    fn get(&self, id: ConnectionId) -> Option<Arc<Connection>> {
        self.open.read().get(&id).cloned()
    }

    /// Runs until the connection ends.
    pub async fn serve(self: Arc<Self>, id: ConnectionId, accepted: Accepted) -> io::Result<Infallible> {
        if let Role::Tenant(name) = accepted.role() {
            self.events.urgent(Event::TenantName(name.clone()));
        }
        let Link { peer, mut reader, sender } = accepted.into_link()?;
        let window = Arc::new(Semaphore::new(WINDOW_WORK as usize));
        let connection = Arc::new(Connection { id, peer, sender, window, route: Mutex::default() });
        let open = metrics::gauge!("kvkeep_master_connections");
        open.increment(1);
        self.open.write().insert(id, connection.clone());
        self.events.urgent(Event::Connected(id, connection.peer.clone()));
        let ended = self.read(&connection, &mut reader).await;
        self.open.write().remove(&id);
        // Behind its last reserve, so that no reservation outlives it.
        self.events.behind_puts(1, Event::Closed(id));
        open.decrement(1);
        ended
    }

    async fn read(&self, connection: &Connection, reader: &mut FrameReader) -> io::Result<Infallible> {
        let sender = &connection.sender;
        let lookup_window = Arc::new(Semaphore::new(LOOKUP_WINDOW + MAX_BATCH));
        // Lookups that came together are queued together, so that their replies leave in one packet too.
        let mut lookups = Vec::new();
        loop {
            let message = match reader.buffered()? {
                Some(message) => message,
                None => {
                    self.lookups.ask(&mut lookups);
                    if sender.queued_bytes() > MAX_UNREAD_BYTES {
                        timeout(UNREAD_LIMIT, sender.flushed()).await?;
                    }
                    reader.next().await?
                }
            };
            match (message, &connection.peer) {
                (ToMaster::Request(request, Request::Lookup(lookup)), &Principal::Tenant(tenant))
                    if lookup.keys.len() <= MAX_BATCH =>
                {
                    if lookup_window.available_permits() < lookup.weight() {
                        self.lookups.ask(&mut lookups);
                    }
                    let _room = take_room(&lookup_window, lookup.weight() as u32).await;
                    lookups.push((Caller { sender: sender.clone(), request, _room }, tenant, lookup));
                }
                (ToMaster::Relay(relay), &Principal::Tenant(tenant)) => {
                    if let Some((primary, request)) = relay.pass_on(connection.id, tenant) {
                        self.relay.pass_on(primary, request);
                    }
                }
                (message, _) => {
                    self.lookups.ask(&mut lookups);
                    let room = take_room(&connection.window, work(&message)).await;
                    let mut route = connection.route.lock();
                    if let ToMaster::Request(id, _) = message {
                        route.came_directly(id);
                    }
                    let reply = self.admit(connection.received(message, room));
                    drop(route);
                    if let Some((id, reply)) = reply {
                        sender.send(&FromMaster::Reply(id, reply));
                    }
                }
            }
        }
    }

    /// On the primary. It never waits, so a request that is past its connection's window is dropped.
    pub fn relayed_request(&self, standby: &Address, relayed: RelayedRequest) {
        let is_its_own = |connection: &Arc<Connection>| connection.peer == Principal::Tenant(relayed.tenant);
        let Some(connection) = self.get(relayed.ticket).filter(is_its_own) else { return };
        let mut route = connection.route.lock();
        if connection.sender.queued_bytes() > MAX_UNREAD_BYTES || !route.came_via(standby, &relayed) {
            return;
        }
        metrics::counter!("kvkeep_master_relayed_requests_total").increment(1);
        let message = ToMaster::Request(relayed.id, relayed.request);
        let Ok(room) = connection.window.clone().try_acquire_many_owned(work(&message)) else { return };
        if let Some((id, reply)) = self.admit(connection.received(message, room)) {
            self.peers.queue(standby, &Frame::Reply(RelayedReply { client: relayed.client, id, reply }));
        }
    }

    /// On a standby. A client that leaves its replies unread loses them.
    pub fn relayed_reply(&self, RelayedReply { client, id, reply }: RelayedReply) {
        if let Some(connection) = self.get(client).filter(|it| it.sender.queued_bytes() <= MAX_UNREAD_BYTES) {
            connection.sender.queue(&FromMaster::Reply(id, reply));
        }
    }

    /// Queues a message for the core thread, or sheds it. Gives what its sender must be told at once.
    fn admit(&self, received: Received) -> Option<(RequestId, Reply)> {
        let work = work(&received.message);
        let backlog = || self.events.backlog(received.arrived);
        let mut reply = None;
        match &received.message {
            ToMaster::Node(..) => self.events.urgent(Event::Message(received)),
            ToMaster::Admin(..) | ToMaster::Request(_, Request::Commit(_) | Request::Remove { .. }) => {
                self.events.ahead_of_puts(work, Event::Message(received));
            }
            &ToMaster::Request(id, Request::Reserve(_)) => match backlog() {
                Backlog::Full => {
                    metrics::counter!("kvkeep_master_shed_requests_total").increment(1);
                    reply = Some((id, Reply::Overloaded));
                }
                backlog => {
                    reply = (backlog == Backlog::Slow).then_some((id, Reply::Queued));
                    self.events.behind_puts(work, Event::Message(received));
                }
            },
            // Only hints, of which an overload brings a flood.
            ToMaster::Request(_, Request::Slow(_)) if backlog() != Backlog::Short => {}
            ToMaster::Request(_, Request::Unreachable(disks)) if !disks.is_empty() && backlog() != Backlog::Short => {}
            ToMaster::Relay(_) => {}
            ToMaster::Request(..) => self.events.behind_puts(work, Event::Message(received)),
        }
        reply
    }

    /// One task, so that each connection's messages stay in order. The system calls are left to the links' own tasks.
    pub async fn send_all(self: Arc<Self>, mut turns: UnboundedReceiver<Vec<Effect>>, dumps: Dumps) {
        while let Some(effects) = turns.recv().await {
            let mut relayed = BTreeMap::new();
            for effect in effects {
                match effect {
                    Effect::Send(connection, message) => self.send(connection, message, &mut relayed),
                    Effect::Dump { connection, request, image } => {
                        if let Some(connection) = self.get(connection) {
                            dumps.start(connection.sender.clone(), request, *image);
                        }
                    }
                    _ => unreachable!("the core thread carries out the others"),
                }
            }
            for (standby, frames) in relayed {
                self.peers.send_relayed(&standby, &frames);
            }
        }
    }

    /// A reply goes back the way that its client's requests come, while this turn's frames for that standby have room.
    fn send(&self, to: ConnectionId, message: FromMaster, relayed: &mut BTreeMap<Address, Vec<u8>>) {
        let Some(connection) = self.get(to) else { return };
        let via = connection.route.lock().via.clone();
        match (message, via.map(|(standby, client)| (relayed.entry(standby).or_default(), client))) {
            (FromMaster::Reply(id, reply), Some((frames, client))) if frames.len() < MAX_RELAYED_BYTES => {
                frame::encode(&Frame::Reply(RelayedReply { client, id, reply }), frames);
            }
            (message, _) => _ = connection.sender.queue(&message),
        }
    }
}

async fn take_room(window: &Arc<Semaphore>, amount: u32) -> OwnedSemaphorePermit {
    window.clone().acquire_many_owned(amount).await.expect("it is never closed")
}

/// What a message costs the core thread, in keys put.
fn work(message: &ToMaster) -> u32 {
    let keys = match message {
        ToMaster::Request(_, request) => request.batch_len(),
        ToMaster::Node(_, NodeMessage::Report { copies, .. }) => copies.0.len() / 256,
        ToMaster::Node(..) | ToMaster::Relay(_) => 0,
        // A status lists every namespace.
        ToMaster::Admin(..) => 2 * TURN_WORK as usize,
    };
    keys.clamp(1, WINDOW_WORK as usize) as u32
}
