//! The connections of clients, nodes and operators. Lookups go to the [`LookupService`]. All else goes to the core
//! thread, and its replies come back a turn's worth at a time.
//!
//! Invariant: a connection has at most a window of work waiting, and is not read while its replies go unread. So no
//! peer can make the master hold more than a bounded amount for it.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use kvkeep_master::{
    Effect,
    inbox::{MAX_MESSAGE_WORK, Priority, work},
};
use kvkeep_net::{Accepted, FrameReader, FrameSender, Link, Role};
use kvkeep_protocol::{
    Address, ConnectionId, Principal,
    control::{FromMaster, ToMaster},
    frame,
    limits::{MAX_PROBED_KEYS, max_lookup_keys},
    objects::{Reply, Request},
    relay::{RelayedReply, RelayedRequest, Route},
};
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc::UnboundedReceiver},
    time::{sleep, timeout},
};

use crate::{
    dumps::{Dumps, UNREAD_LIMIT},
    event::{Event, Events, Received},
    large_replies::LargeReplies,
    lookups::{self, Caller, LookupService},
    peers::{Frame, MAX_RELAYED_BYTES, Peers},
    relay::Relay,
};

const MAX_UNREAD_BYTES: usize = 256 << 10;
/// By then the core thread has usually heard that a master's link has closed, and no more is relayed there.
const CLOSE_IS_KNOWN_AFTER: Duration = Duration::from_millis(5);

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
    large_replies: LargeReplies,
    /// On a standby: where its last relayed request went, until that is answered, and the answer if it is lost.
    unanswered: Mutex<Option<(Address, RelayedReply)>>,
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

    /// Runs until the connection ends, or its place is `needed`.
    pub async fn serve(
        self: Arc<Self>,
        id: ConnectionId,
        accepted: Accepted,
        needed: impl Future<Output = ()>,
    ) -> io::Result<Infallible> {
        if let Role::Tenant(name) = accepted.role() {
            self.events.urgent(Event::TenantName(name.clone()));
        }
        if let Some(release) = accepted.release() {
            self.events.urgent(Event::Release(id, accepted.peer().clone(), release));
        }
        if let Some(process) = accepted.process() {
            self.events.urgent(Event::Process(id, process));
        }
        let Link { peer, mut reader, sender } = accepted.into_link()?;
        let window = Arc::new(Semaphore::new(MAX_MESSAGE_WORK as usize));
        let large_replies = LargeReplies::new();
        let (route, unanswered) = Default::default();
        let connection = Arc::new(Connection { id, peer, sender, window, route, large_replies, unanswered });
        let open = metrics::gauge!("kvkeep_master_connections");
        open.increment(1);
        self.open.write().insert(id, connection.clone());
        self.events.urgent(Event::Connected(id, connection.peer.clone()));
        let ended = tokio::select! {
            ended = self.read(&connection, &mut reader) => ended,
            () = needed => Err(io::Error::other("a node or a lender needs its place")),
        };
        self.open.write().remove(&id);
        // Behind its last reserve, so that no reservation outlives it.
        self.events.push(Priority::BehindPuts(1), Event::Closed(id));
        open.decrement(1);
        ended
    }

    async fn read(&self, connection: &Connection, reader: &mut FrameReader) -> io::Result<Infallible> {
        let sender = &connection.sender;
        let lookup_window = Arc::new(Semaphore::new(lookups::WINDOW));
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
                    if lookup.keys.len() <= max_lookup_keys(lookup.prefix) =>
                {
                    if lookup_window.available_permits() < lookup.weight() {
                        self.lookups.ask(&mut lookups);
                    }
                    let _room = take_room(&lookup_window, lookup.weight() as u32).await;
                    lookups.push((Caller { sender: sender.clone(), request, _room }, tenant, lookup));
                }
                (ToMaster::Request(request, Request::Probe(keys)), &Principal::Tenant(tenant))
                    if keys.len() <= MAX_PROBED_KEYS =>
                {
                    let reply = Reply::Probed(self.lookups.state.probe(tenant, &keys));
                    sender.send(&FromMaster::Reply(request, reply));
                }
                (ToMaster::Relay(relay), &Principal::Tenant(tenant)) => {
                    let Some((primary, request)) = relay.pass_on(connection.id, tenant) else { continue };
                    if self.lookups.state.is_replaced(&primary) {
                        self.relayed_reply(request.refusal());
                    } else {
                        if matches!(request.request, Request::Reserve(_) | Request::Commit(_) | Request::Remove { .. })
                        {
                            *connection.unanswered.lock() = Some((primary.clone(), request.refusal()));
                        }
                        self.relay.pass_on(primary, request);
                    }
                }
                (message, _) => {
                    self.lookups.ask(&mut lookups);
                    let room = take_room(&connection.window, work(&message)).await;
                    let mut route = connection.route.lock();
                    if matches!(&message, ToMaster::Request(id, request) if !route.came_directly(*id, request)) {
                        continue;
                    }
                    let reply = self.events.admit(connection.received(message, room));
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
        if connection.sender.queued_bytes() > MAX_UNREAD_BYTES {
            return;
        }
        if !route.came_via(standby, &relayed) {
            return self.peers.queue(standby, &Frame::Reply(relayed.refusal()));
        }
        metrics::counter!("kvkeep_master_relayed_requests_total").increment(1);
        let message = ToMaster::Request(relayed.id, relayed.request);
        let Ok(room) = connection.window.clone().try_acquire_many_owned(work(&message)) else { return };
        if let Some((id, reply)) = self.events.admit(connection.received(message, room)) {
            self.peers.queue(standby, &Frame::Reply(RelayedReply { client: relayed.client, id, reply }));
        }
    }

    /// On a standby. A client that leaves its replies unread loses them.
    pub fn relayed_reply(&self, RelayedReply { client, id, reply }: RelayedReply) {
        if let Some(connection) = self.get(client).filter(|it| it.sender.queued_bytes() <= MAX_UNREAD_BYTES) {
            connection.unanswered.lock().take_if(|(_, refusal)| refusal.id == id);
            connection.sender.queue(&FromMaster::Reply(id, reply));
        }
    }

    /// On a standby, whose link from that master has closed. If it was killed, clients' own links to it may close much later.
    pub async fn refuse_relayed_to(&self, master: &Address) {
        sleep(CLOSE_IS_KNOWN_AFTER).await;
        let lost = |connection: &Arc<Connection>| connection.unanswered.lock().take_if(|(to, _)| to == master);
        let lost = Vec::from_iter(self.open.read().values().filter_map(lost));
        lost.into_iter().for_each(|(_, refusal)| self.relayed_reply(refusal));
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
            (FromMaster::Admin(id, reply), _) => connection.large_replies.send(&connection.sender, id, reply),
            (message, _) => _ = connection.sender.queue(&message),
        }
    }
}

async fn take_room(window: &Arc<Semaphore>, amount: u32) -> OwnedSemaphorePermit {
    window.clone().acquire_many_owned(amount).await.expect("it is never closed")
}
