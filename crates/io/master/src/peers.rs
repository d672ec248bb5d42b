//! Links between masters. Each sends on the links that it dialled, and receives on those that it accepted.
//!
//! They run on a thread of their own, so no client load delays them. A message that can't be sent soon is dropped.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    io,
    time::Duration,
};

use kvkeep_consensus::PeerMessage;
use kvkeep_net::{Accepted, Endpoint, Error, FrameSender, Link, Rejection};
use kvkeep_protocol::{Address, ConnectionId, Principal};
use tokio::{
    runtime::{Builder, Handle},
    sync::{oneshot, watch},
    task::JoinSet,
    time::{MissedTickBehavior, interval},
};

use crate::{
    event::{Event, Events},
    station::{Mailbox, Rush, Sleepers},
    threads::Threads,
};

/// With this much unsent, the peer is frozen or cut off.
const MAX_UNSENT_BYTES: usize = 16 << 20;
/// A new dial starts this often, without waiting for earlier ones, so that a healed partition is noticed at once.
const DIAL_EVERY: Duration = Duration::from_millis(40);
const MAX_DIALS: usize = 24;
/// Messages that one link may have waiting for the core thread.
const WINDOW: u32 = 256;

enum Order {
    Send(Address, PeerMessage),
    KeepOnly(Vec<Address>),
}

pub struct Peers {
    mailbox: Mailbox<Order>,
    /// The masters that may have a link.
    dialled: BTreeSet<Address>,
    /// Where links to and from masters are served.
    pub runtime: Handle,
}

impl Peers {
    pub fn start(endpoint: Endpoint, threads: &Threads, rush: Rush) -> io::Result<Self> {
        let mut links = BTreeMap::new();
        let obey = move |orders: &mut Vec<Order>| {
            for order in orders.drain(..) {
                match order {
                    Order::Send(to, message) => {
                        let link = links.entry(to).or_insert_with_key(|to| Dialled::start(&endpoint, to));
                        link.send(&message);
                    }
                    Order::KeepOnly(peers) => links.retain(|address, _| peers.contains(address)),
                }
            }
            Ok(())
        };
        let mailbox = Mailbox::new();
        let runtime = mailbox.serve("peer", threads, Builder::new_current_thread().enable_all(), rush, obey)?;
        Ok(Self { mailbox, dialled: BTreeSet::new(), runtime })
    }

    /// Closes the links to all others.
    pub fn keep_only(&mut self, peers: Vec<Address>, sleepers: &mut Sleepers) {
        if self.dialled.extract_if(.., |address| !peers.contains(address)).count() > 0 {
            self.mailbox.post(Order::KeepOnly(peers), sleepers);
        }
    }

    pub fn send(&mut self, to: Address, message: PeerMessage, sleepers: &mut Sleepers) {
        self.dialled.insert(to.clone());
        self.mailbox.post(Order::Send(to, message), sleepers);
    }
}

/// Keeps a link to one master until it is dropped.
struct Dialled(watch::Receiver<Option<FrameSender>>);

impl Dialled {
    fn start(endpoint: &Endpoint, to: &Address) -> Self {
        let (current, sender) = watch::channel(None);
        let (endpoint, to) = (endpoint.clone(), to.clone());
        tokio::spawn(async move {
            tokio::select! {
                never = keep(&endpoint, &to, &current) => match never {},
                () = current.closed() => {}
            }
        });
        Self(sender)
    }

    fn send(&self, message: &PeerMessage) {
        if let Some(sender) = self.0.borrow().as_ref().filter(|sender| sender.queued_bytes() < MAX_UNSENT_BYTES) {
            sender.send(message);
        }
    }
}

async fn keep(endpoint: &Endpoint, to: &Address, current: &watch::Sender<Option<FrameSender>>) -> Infallible {
    loop {
        let mut link = dial(endpoint, to).await;
        tracing::info!(master = %to, "connected to a master");
        current.send_replace(Some(link.sender));
        let error = loop {
            // Nothing comes this way but the echoes that show the link to be alive.
            if let Err(error) = link.reader.next::<()>().await {
                break error;
            }
        };
        current.send_replace(None);
        tracing::info!(master = %to, %error, "lost the link to a master");
    }
}

async fn dial(endpoint: &Endpoint, to: &Address) -> Link {
    let mut dials = JoinSet::new();
    let mut ticks = interval(DIAL_EVERY);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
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

pub async fn receive(
    connection: ConnectionId,
    from: Address,
    accepted: Accepted,
    events: Events,
) -> io::Result<Infallible> {
    let mut link = accepted.into_link()?;
    let mut received = 0u32;
    let error = loop {
        match link.reader.next().await {
            Ok(message) => events.urgent(Event::Peer(connection, from.clone(), Box::new(message))),
            Err(error) => break error,
        }
        received = received.wrapping_add(1);
        if received.is_multiple_of(WINDOW) {
            let (reached, waiting) = oneshot::channel();
            events.urgent(Event::PeerMarker(reached));
            let _ = waiting.await;
        }
    };
    events.urgent(Event::PeerClosed(connection, from));
    Err(error)
}
