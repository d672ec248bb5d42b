//! The connections of clients, nodes and operators. Lookups go to the [`LookupService`]. All else goes to the core
//! thread, and its replies come back a turn's worth at a time.
//!
//! Invariant: a connection has at most a window of work waiting, and is not read while its replies go unread. So no
//! peer can make the master hold more than a bounded amount for it.

use std::{convert::Infallible, io, sync::Arc, time::Instant};

use kvkeep_master::Effect;
use kvkeep_net::{Accepted, FrameSender, Link, Role};
use kvkeep_protocol::{
    ConnectionId, Principal,
    control::{FromMaster, ToMaster},
    limits::{LOOKUP_WINDOW, MAX_BATCH, REQUEST_WINDOW},
    mount::NodeMessage,
    objects::{Reply, Request},
};
use parking_lot::Mutex;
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
};

const MAX_UNREAD_BYTES: usize = 256 << 10;
/// Both of a client's windows, each with one request over.
const WINDOW_WORK: u32 = 2 * (REQUEST_WINDOW + MAX_BATCH) as u32;

pub struct Connections {
    events: Events,
    lookups: Arc<LookupService>,
    senders: Mutex<FxHashMap<ConnectionId, FrameSender>>,
}

impl Connections {
    pub fn new(events: Events, lookups: Arc<LookupService>) -> Arc<Self> {
        Arc::new(Self { events, lookups, senders: Mutex::default() })
    }

    /// Runs until the connection ends.
    pub async fn serve(self: Arc<Self>, connection: ConnectionId, accepted: Accepted) -> io::Result<Infallible> {
        if let Role::Tenant(name) = accepted.role() {
            self.events.urgent(Event::TenantName(name.clone()));
        }
        let mut link = accepted.into_link()?;
        let open = metrics::gauge!("kvkeep_master_connections");
        open.increment(1);
        self.senders.lock().insert(connection, link.sender.clone());
        self.events.urgent(Event::Connected(connection, link.peer.clone()));
        let ended = self.read(connection, &mut link).await;
        // Behind its last reserve, so that no reservation outlives it.
        self.events.behind_puts(1, Event::Closed(connection));
        self.senders.lock().remove(&connection);
        open.decrement(1);
        ended
    }

    async fn read(&self, connection: ConnectionId, Link { peer, reader, sender }: &mut Link) -> io::Result<Infallible> {
        let window = Arc::new(Semaphore::new(WINDOW_WORK as usize));
        let lookup_window = Arc::new(Semaphore::new(LOOKUP_WINDOW + MAX_BATCH));
        loop {
            match (reader.next().await?, &*peer) {
                (ToMaster::Request(request, Request::Lookup(lookup)), &Principal::Tenant(tenant))
                    if lookup.keys.len() <= MAX_BATCH =>
                {
                    let _room = take_room(&lookup_window, lookup.weight() as u32).await;
                    self.lookups.ask(Caller { sender: sender.clone(), request, _room }, tenant, lookup);
                }
                (message, _) => {
                    let _room = take_room(&window, work(&message)).await;
                    let received = Received { connection, from: peer.clone(), message, arrived: Instant::now(), _room };
                    if let Some(reply) = self.admit(received) {
                        sender.send(&reply);
                    }
                }
            }
            if sender.queued_bytes() > MAX_UNREAD_BYTES {
                timeout(UNREAD_LIMIT, sender.flushed()).await?;
            }
        }
    }

    /// Queues a message for the core thread, or sheds it. Gives what its sender must be told at once.
    fn admit(&self, received: Received) -> Option<FromMaster> {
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
                    reply = Some(FromMaster::Reply(id, Reply::Overloaded));
                }
                backlog => {
                    reply = (backlog == Backlog::Slow).then_some(FromMaster::Reply(id, Reply::Queued));
                    self.events.behind_puts(work, Event::Message(received));
                }
            },
            // Only a hint, of which an overload brings a flood.
            ToMaster::Request(_, Request::Slow(_)) if backlog() != Backlog::Short => {}
            ToMaster::Request(..) => self.events.behind_puts(work, Event::Message(received)),
        }
        reply
    }

    /// One task, so that each connection's messages stay in order. The system calls are left to the links' own tasks.
    pub async fn send_all(self: Arc<Self>, mut turns: UnboundedReceiver<Vec<Effect>>, dumps: Dumps) {
        let sender = |connection| self.senders.lock().get(&connection).cloned();
        while let Some(effects) = turns.recv().await {
            for effect in effects {
                match effect {
                    Effect::Send(connection, message) => _ = sender(connection).map(|sender| sender.queue(&message)),
                    Effect::Dump { connection, request, image } => {
                        sender(connection)
                            .into_iter()
                            .zip([image])
                            .for_each(|(to, image)| dumps.start(to, request, image));
                    }
                    _ => unreachable!("the core thread carries out the others"),
                }
            }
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
        ToMaster::Node(..) => 0,
        // A status lists every namespace.
        ToMaster::Admin(..) => 2 * TURN_WORK as usize,
    };
    keys.clamp(1, WINDOW_WORK as usize) as u32
}
