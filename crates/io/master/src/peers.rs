//! Links between masters. Each sends on the links that it dialled, and receives on those that it accepted.
//!
//! They run on a thread of their own, so no client load delays them. A message that can't be sent soon is dropped.

use std::{collections::BTreeMap, convert::Infallible, io, sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_consensus::PeerMessage;
use kvkeep_net::{Accepted, Endpoint, Error, FrameSender, Link, Rejection};
use kvkeep_protocol::{Address, ConnectionId, Principal};
use tokio::{
    runtime::Handle,
    sync::{Semaphore, watch},
    task::JoinSet,
    time::{Interval, MissedTickBehavior, interval},
};

use crate::{
    event::{Event, Events},
    pulse::{Progress, Pulse},
};

/// With this much unsent, the peer is frozen or cut off.
const MAX_UNSENT_BYTES: usize = 16 << 20;
/// A new dial starts this often, without waiting for earlier ones, so that a healed partition is noticed at once.
const DIAL_EVERY: Duration = Duration::from_millis(40);
const MAX_DIALS: usize = 24;
/// Messages that one link may have waiting for the core thread.
const WINDOW: usize = 256;
/// More than one packet holds, with jumbo frames too.
const PADDING_BYTES: usize = 10_000;
const PAD_EVERY: Duration = Duration::from_millis(250);

#[derive(BorshSerialize, BorshDeserialize)]
enum Frame {
    Message(PeerMessage),
    /// Stalls a link whose path drops large packets. Heartbeats alone would pass, and so keep a primary that no
    /// request can reach.
    Padding(Vec<u8>),
}

pub struct Peers {
    progress: Progress,
    endpoint: Endpoint,
    links: BTreeMap<Address, Dialled>,
    /// Where links to and from masters are served.
    runtime: Handle,
}

impl Peers {
    pub fn new(endpoint: Endpoint, runtime: Handle, progress: Progress) -> Self {
        Self { progress, endpoint, links: BTreeMap::new(), runtime }
    }

    /// Closes the links to all others.
    pub fn keep_only(&mut self, peers: Vec<Address>) {
        self.links.retain(|address, _| peers.contains(address));
    }

    pub fn send(&mut self, to: Address, message: PeerMessage) {
        let dial = |to: &Address| Dialled::start(&self.runtime, &self.endpoint, to, Pulse::new(self.progress.clone()));
        self.links.entry(to).or_insert_with_key(dial).send(message);
    }
}

/// Keeps a link to one master until it is dropped.
struct Dialled {
    sender: watch::Receiver<Option<FrameSender>>,
    pulse: Arc<Pulse>,
}

impl Dialled {
    fn start(runtime: &Handle, endpoint: &Endpoint, to: &Address, pulse: Pulse) -> Self {
        let (current, sender) = watch::channel(None);
        let dialled = Self { sender, pulse: Arc::new(pulse) };
        let (endpoint, to, pulse) = (endpoint.clone(), to.clone(), dialled.pulse.clone());
        runtime.spawn(async move {
            tokio::select! {
                never = keep(&endpoint, &to, &current, &pulse) => match never {},
                () = current.closed() => {}
            }
        });
        dialled
    }

    fn send(&self, message: PeerMessage) {
        self.pulse.sending(&message);
        if let Some(sender) = self.sender.borrow().as_ref() {
            queue(sender, &Frame::Message(message));
        }
    }
}

fn queue(sender: &FrameSender, frame: &Frame) {
    if sender.queued_bytes() < MAX_UNSENT_BYTES {
        sender.queue(frame);
    }
}

async fn keep(
    endpoint: &Endpoint,
    to: &Address,
    current: &watch::Sender<Option<FrameSender>>,
    pulse: &Pulse,
) -> Infallible {
    loop {
        let mut link = dial(endpoint, to).await;
        tracing::info!(master = %to, "connected to a master");
        current.send_replace(Some(link.sender.clone()));
        let error = keep_alive(&mut link, pulse).await;
        current.send_replace(None);
        tracing::info!(master = %to, %error, "lost the link to a master");
    }
}

async fn keep_alive(link: &mut Link, pulse: &Pulse) -> io::Error {
    let mut beats = every(pulse.period());
    let mut paddings = every(PAD_EVERY);
    loop {
        tokio::select! {
            _ = paddings.tick() => queue(&link.sender, &Frame::Padding(vec![0; PADDING_BYTES])),
            _ = beats.tick() => {
                if let Some(heartbeat) = pulse.due() {
                    metrics::counter!("kvkeep_master_repeated_heartbeats_total").increment(1);
                    queue(&link.sender, &Frame::Message(heartbeat));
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

pub async fn receive(
    connection: ConnectionId,
    from: Address,
    accepted: Accepted,
    events: Events,
) -> io::Result<Infallible> {
    let mut link = accepted.into_link()?;
    let window = Arc::new(Semaphore::new(WINDOW));
    let error = loop {
        let room = window.clone().acquire_owned().await.expect("it is never closed");
        match link.reader.next().await {
            Ok(Frame::Padding(_)) => {}
            Ok(Frame::Message(message)) => {
                events.urgent(Event::Peer(connection, from.clone(), Box::new(message), room))
            }
            Err(error) => break error,
        }
    };
    events.urgent(Event::PeerClosed(connection, from));
    Err(error)
}
