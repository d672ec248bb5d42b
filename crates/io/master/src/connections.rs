//! The connections of clients, nodes and operators. Lookups are answered here. All else goes to the core thread, and
//! its replies come back a turn's worth at a time.
//!
//! Invariant: a connection has at most a window of work waiting, and is not read while its replies go unread. So no
//! peer can make the master hold more than a bounded amount for it.

use std::{convert::Infallible, io, sync::Arc, time::Instant};

use kvkeep_master::{Effect, Lookups};
use kvkeep_net::{Accepted, FrameSender, Link, Role};
use kvkeep_protocol::{
    ConnectionId, Principal,
    control::{FromMaster, ToMaster},
    frame,
    limits::{MAX_BATCH, REQUEST_WINDOW},
    mount::NodeMessage,
    objects::{Reply, Request},
};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::{
    sync::{Semaphore, mpsc::UnboundedReceiver},
    time::timeout,
};

use crate::{
    driver::unix_seconds,
    dumps::{Dumps, UNREAD_LIMIT},
    event::{Event, Events},
    inbox::TURN_WORK,
};

const MAX_UNREAD_BYTES: usize = 256 << 10;
/// Both of a client's windows, each with one request over.
const WINDOW_WORK: u32 = 2 * (REQUEST_WINDOW + MAX_BATCH) as u32;

pub struct Connections {
    events: Events,
    lookups: Lookups,
    senders: Mutex<FxHashMap<ConnectionId, FrameSender>>,
}

impl Connections {
    pub fn new(events: Events, lookups: Lookups) -> Arc<Self> {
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
        self.events.request(1, Event::Closed(connection));
        self.senders.lock().remove(&connection);
        open.decrement(1);
        ended
    }

    async fn read(&self, connection: ConnectionId, Link { peer, reader, sender }: &mut Link) -> io::Result<Infallible> {
        let window = Arc::new(Semaphore::new(WINDOW_WORK as usize));
        loop {
            // The replies to requests that came together leave together.
            let (mut next, mut replies) = (Some(reader.next().await?), Vec::new());
            let (arrived, unix_s) = (Instant::now(), unix_seconds());
            while let Some(message) = next {
                match (message, &*peer) {
                    (ToMaster::Request(id, Request::Lookup(lookup)), &Principal::Tenant(tenant)) => {
                        let reply = self.lookups.answer(tenant, &lookup, unix_s, || arrived.elapsed());
                        frame::encode(&FromMaster::Reply(id, reply), &mut replies);
                    }
                    // Only new puts. Shedding a commit or an abort would throw away work that is nearly done.
                    (ToMaster::Request(id, Request::Reserve(_)), _) if self.events.is_full() => {
                        metrics::counter!("kvkeep_master_shed_requests_total").increment(1);
                        frame::encode(&FromMaster::Reply(id, Reply::Overloaded), &mut replies);
                    }
                    // Only a hint, of which an overload brings a flood.
                    (ToMaster::Request(_, Request::Slow(_)), _) if self.events.is_full() => {}
                    (message, _) => {
                        let (work, is_urgent) =
                            (work(&message).min(WINDOW_WORK), matches!(message, ToMaster::Node(..)));
                        let room = window.clone().acquire_many_owned(work).await.expect("it is never closed");
                        let event = Event::Message(connection, peer.clone(), message, room);
                        if is_urgent { self.events.urgent(event) } else { self.events.request(work, event) }
                    }
                }
                next = if replies.len() < MAX_UNREAD_BYTES { reader.buffered()? } else { None };
            }
            if !replies.is_empty() {
                sender.push(&replies, true);
            }
            if sender.queued_bytes() > MAX_UNREAD_BYTES {
                timeout(UNREAD_LIMIT, sender.flushed()).await?;
            }
        }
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

/// What a message costs the core thread, in keys put.
fn work(message: &ToMaster) -> u32 {
    let keys = match message {
        ToMaster::Request(_, request) => request.batch_len(),
        ToMaster::Node(_, NodeMessage::Report { copies, .. }) => copies.0.len() / 256,
        ToMaster::Node(..) => 0,
        // A status lists every namespace.
        ToMaster::Admin(..) => 2 * TURN_WORK as usize,
    };
    keys.max(1) as u32
}
