//! The connections, or lanes, to one node, and the transfers on them.
//!
//! Lane 0 carries every request, and all that a client of small objects ever sends. Large objects take as many lanes as
//! the session's width, so that several cores can move them. Lanes stay open.
//!
//! If the node's name has several addresses, the lanes are dealt to them in turn.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    convert::Infallible,
    io, mem,
    net::SocketAddr,
    ops::RangeInclusive,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use kvkeep_client_core::{Failure, Sign};
use kvkeep_net::{Addresses, Lane, LaneReceiver, LaneSender, NetworkPath, Scratch};
use kvkeep_protocol::{
    Address,
    data::{Backlog, Begin, FromNode, Holder, HolderNews, PING_PADDING, ToNode, TransferId},
    limits::CHUNK_BYTES,
};
use tokio::sync::{Notify, OnceCell, SetOnce};
use tokio_util::sync::CancellationToken;

use super::{
    Transport,
    writes::{Sending, Writes},
};
use crate::transfer::{Body, Transfer};

/// What the driver must hear of at once.
pub(crate) enum Event {
    /// Not for a transfer that was stopped first.
    Ended(TransferId, Result<(), Failure>),
    /// The first of a read's several chunks has come.
    Flowing(TransferId),
    Queued(TransferId, Backlog),
    Referred(TransferId, Backlog, Vec<Holder>),
    Ponged,
}

/// A dial costs the two ends about as much CPU as moving 2 MB. So each further lane is earned by this many bytes of large
/// objects, and when thousands of clients return to a restarted node, it first gets only the dials that calls wait for.
const BYTES_TO_EARN_A_LANE: u64 = 16 << 20;

pub(crate) type OnEvent<'a> = &'a (dyn Fn(Event) + Sync);

pub(crate) struct Session {
    pub node: Address,
    /// Resolved once, so that all lanes deal from one list.
    addresses: OnceCell<Addresses>,
    /// The address that lane 0 has reached. The deal goes on from there.
    first_address: SetOnce<SocketAddr>,
    number: u128,
    state: Mutex<State>,
    pub closed: CancellationToken,
    /// Set whenever any bytes arrive.
    heard: Arc<AtomicBool>,
    /// The node has said that it is alive.
    said_alive: AtomicBool,
    /// A chunk has come, or the node has said that bytes are reaching it.
    has_moved: AtomicBool,
    /// One lane has answered a ping, and others have yet to.
    partly_proven: Notify,
}

#[derive(Default)]
struct State {
    transfers: HashMap<TransferId, Arc<Transfer>>,
    unsent: Vec<ToNode>,
    /// Small and large writes that have credit and no lane yet.
    credited: [Writes; 2],
    /// Each open lane's signal that there may be something for it to send.
    lanes: BTreeMap<u8, Arc<Notify>>,
    /// The lanes that last found no write to send, and have not been woken for one.
    idle: BTreeSet<u8>,
    width: u8,
    /// Of all the large transfers that it has been given.
    bulk_bytes: u64,
    /// The lanes on which the last ping has yet to be answered.
    unproven: BTreeSet<u8>,
    /// The further lanes on which it has yet to be sent.
    to_ping: BTreeSet<u8>,
}

impl State {
    /// A write earns the first further lane at once, to keep off lane 0.
    fn add_bulk(&mut self, bytes: u64, is_write: bool) {
        self.bulk_bytes = (self.bulk_bytes + bytes).max(if is_write { BYTES_TO_EARN_A_LANE } else { 0 });
    }

    /// Large writes keep off lane 0 if they can, since requests would wait behind them.
    fn bulk_lanes(&self) -> RangeInclusive<u8> {
        let lanes = 1..=self.width.max(1);
        if self.lanes.range(lanes.clone()).next().is_some() { lanes } else { 0..=0 }
    }

    /// If there is more to send, it wakes the next lane that has nothing to do.
    fn next_write(&mut self, lane: u8) -> Option<Sending> {
        if let Some(small) = (lane == 0).then(|| self.credited[0].take(1)).flatten() {
            return Some(small);
        }
        let bulk_lanes = Some(self.bulk_lanes()).filter(|lanes| lanes.contains(&lane));
        let sending = bulk_lanes.and_then(|lanes| self.credited[1].take(self.lanes.range(lanes).count()));
        _ = if sending.is_none() { self.idle.insert(lane) } else { self.idle.remove(&lane) };
        self.wake_a_writer();
        sending
    }

    fn wake_a_writer(&mut self) {
        if let Some(&lane) = self.idle.range(self.bulk_lanes()).next().filter(|_| !self.credited[1].is_empty()) {
            self.idle.remove(&lane);
            self.wake(lane..=lane);
        }
    }

    fn wake(&self, lanes: RangeInclusive<u8>) {
        self.lanes.range(lanes).for_each(|(_, work)| work.notify_one());
    }
}

impl Session {
    pub fn new(node: Address, number: u128) -> Self {
        let (state, closed, heard, said_alive, has_moved, addresses, first_address, partly_proven) = Default::default();
        Self { node, addresses, first_address, number, state, closed, heard, said_alive, has_moved, partly_proven }
    }

    /// The node's addresses, with this lane's own first. Sessions begin at random ones, since many only ever have lane 0.
    pub async fn addresses_for(&self, lane: u8) -> Result<Vec<SocketAddr>, kvkeep_net::Error> {
        let addresses = self.addresses.get_or_try_init(|| Addresses::of(&self.node)).await?;
        if lane == 0 || addresses.count() == 1 {
            return Ok(addresses.in_turn(self.number as usize));
        }
        Ok(addresses.in_turn(addresses.turn_of(*self.first_address.wait().await) + usize::from(lane)))
    }

    /// How many addresses the lanes are dealt to, as far as is known yet.
    pub fn address_count(&self) -> usize {
        self.addresses.get().map_or(1, Addresses::count)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    pub fn is_idle(&self) -> bool {
        self.state().transfers.is_empty()
    }

    /// How many lanes beside the first are worth their dials so far.
    pub fn earned_lanes(&self) -> u8 {
        (self.state().bulk_bytes / BYTES_TO_EARN_A_LANE).try_into().unwrap_or(u8::MAX)
    }

    /// Pings on every lane, since each may take a path of its own. The first sends nothing until [`Self::flush`].
    pub fn ping(&self) {
        let mut state = self.state();
        state.unproven = state.lanes.keys().copied().chain([0]).collect();
        state.to_ping = state.lanes.keys().copied().filter(|&lane| lane > 0).collect();
        state.unsent.push(ToNode::Ping);
        state.wake(1..=u8::MAX);
    }

    /// Nothing is sent until [`Self::flush`].
    pub fn tell(&self, news: HolderNews) {
        self.state().unsent.push(ToNode::Holders(news));
    }

    /// How many lanes large objects may take, each way.
    pub fn set_width(&self, width: u8) {
        let mut state = self.state();
        if mem::replace(&mut state.width, width) != width {
            state.unsent.push(ToNode::Width(width));
            state.wake(0..=width);
        }
    }

    fn forget(state: &mut State, id: TransferId) -> bool {
        let Some(transfer) = state.transfers.remove(&id) else { return false };
        state.credited[usize::from(transfer.is_bulk())].remove(&transfer);
        true
    }

    /// Moves one lane's bytes, until it breaks.
    pub async fn run(&self, mut lane: Lane, number: u8, on_event: OnEvent<'_>) -> io::Result<Infallible> {
        lane.receiver.report_to(self.heard.clone());
        lane.sender.send(&ToNode::Join { session: self.number, lane: number }).await?;
        if number == 0 {
            _ = self.first_address.set(lane.path.peer);
            lane.sender.send(&ToNode::Here).await?;
        }
        tokio::select! {
            biased;
            ended = self.receive(&mut lane.receiver, number, on_event) => ended,
            ended = self.send(&mut lane.sender, number, on_event) => ended,
            error = self.watch(&lane.path, number), if self.address_count() > 1 => Err(error),
        }
    }

    /// Ends when this lane's path is lost and another's is not. The node then never falls silent, and the transfers that have
    /// chunks on this lane would wait out their deadlines.
    async fn watch(&self, path: &NetworkPath, number: u8) -> io::Error {
        loop {
            self.partly_proven.notified().await;
            while self.state().unproven.contains(&number) {
                if path.proves_lost().await {
                    tracing::warn!(node = %self.node, "one of a node's addresses has stopped answering");
                    return io::ErrorKind::HostUnreachable.into();
                }
            }
        }
    }

    async fn receive(&self, lane: &mut LaneReceiver, number: u8, on_event: OnEvent<'_>) -> io::Result<Infallible> {
        loop {
            match lane.next().await? {
                FromNode::Chunk(header) if header.length as usize <= CHUNK_BYTES => {
                    let mut staging = Scratch::take();
                    let stored = &mut staging[..header.length as usize];
                    lane.body(stored).await?;
                    self.has_moved.store(true, Relaxed);
                    let transfer = self.state().transfers.get(&header.transfer).cloned();
                    if transfer.as_ref().is_some_and(|transfer| transfer.begins_to_flow()) {
                        on_event(Event::Flowing(header.transfer));
                    }
                    let outcome = transfer.and_then(|transfer| transfer.deliver(&header, stored));
                    outcome.into_iter().for_each(|outcome| on_event(Event::Ended(header.transfer, outcome)));
                }
                FromNode::Chunk(_) => return Err(io::Error::new(io::ErrorKind::InvalidData, "a chunk is too long")),
                FromNode::Credit(id, takes_parts) => self.credit(id, takes_parts),
                FromNode::Queued(id, backlog) => on_event(Event::Queued(id, backlog)),
                FromNode::Referred(id, backlog, peers) => {
                    if Self::forget(&mut self.state(), id) {
                        on_event(Event::Referred(id, backlog, peers));
                    }
                }
                FromNode::Ended(id, reply) => {
                    let mut state = self.state();
                    // Only its chunks can make a read a hit.
                    let is_write = state.transfers.get(&id).is_some_and(|it| matches!(it.body, Body::Write { .. }));
                    if (is_write || reply.is_err()) && Self::forget(&mut state, id) {
                        drop(state);
                        on_event(Event::Ended(id, reply.map_err(Failure::Refused)));
                    }
                }
                FromNode::AreYouThere => {
                    let mut state = self.state();
                    state.unsent.push(ToNode::Here);
                    state.wake(0..=0);
                }
                FromNode::Alive { has_heard: true } => self.has_moved.store(true, Relaxed),
                FromNode::Alive { has_heard: false } => self.said_alive.store(true, Relaxed),
                FromNode::Pong => {
                    lane.body(&mut Scratch::take()[..PING_PADDING.len()]).await?;
                    let mut state = self.state();
                    if state.unproven.remove(&number) && state.unproven.is_empty() {
                        drop(state);
                        on_event(Event::Ponged);
                    } else {
                        self.partly_proven.notify_waiters();
                    }
                }
            }
        }
    }

    fn credit(&self, id: TransferId, takes_parts: bool) {
        let mut state = self.state();
        let Some(transfer) = state.transfers.get(&id).cloned() else { return };
        let is_bulk = transfer.is_bulk();
        state.credited[usize::from(is_bulk)].add(transfer, takes_parts);
        if is_bulk { state.wake_a_writer() } else { state.wake(0..=0) }
    }

    async fn send(&self, lane: &mut LaneSender, number: u8, on_event: OnEvent<'_>) -> io::Result<Infallible> {
        let work = self.state().lanes.entry(number).or_default().clone();
        let mut writing: Option<Sending> = None;
        loop {
            if number == 0 {
                let unsent = mem::take(&mut self.state().unsent);
                for message in unsent {
                    lane.send_with(&message, if message == ToNode::Ping { PING_PADDING } else { &[] }).await?;
                }
            } else if self.state().to_ping.remove(&number) {
                lane.send_with(&ToNode::Ping, PING_PADDING).await?;
            }
            let Some(Sending { transfer, mut chunks, part }) =
                writing.take().or_else(|| self.state().next_write(number))
            else {
                lane.flush().await?;
                work.notified().await;
                continue;
            };
            if let Some(part) = part {
                lane.send(&ToNode::Part(part)).await?;
            }
            let mut staging = Scratch::take();
            match transfer.encode(chunks.next().expect("a part has chunks"), &mut staging) {
                Ok(header) => lane.send_with(&ToNode::Chunk(header), &staging[..header.length as usize]).await?,
                Err(failure) => {
                    on_event(Event::Ended(transfer.id, Err(failure)));
                    continue;
                }
            }
            writing = (!chunks.is_empty()).then_some(Sending { transfer, chunks, part: None });
        }
    }
}

impl Transport for Session {
    fn begin(&self, transfer: Arc<Transfer>, begin: Begin) {
        let mut state = self.state();
        if state.transfers.is_empty() {
            // Nobody takes an idle session's signs, and they say nothing of this transfer.
            self.take_sign();
        }
        if transfer.is_bulk() {
            state.add_bulk(transfer.blocks().bytes(), matches!(transfer.body, Body::Write { .. }));
        }
        state.transfers.insert(transfer.id, transfer);
        state.unsent.push(ToNode::Begin(begin));
    }

    /// Tells the node, unless it was the node that ended the transfer.
    fn end(&self, id: TransferId) {
        let mut state = self.state();
        if Self::forget(&mut state, id) {
            state.unsent.push(ToNode::End(id));
        }
    }

    fn flush(&self) {
        self.state().wake(0..=0);
    }

    fn take_sign(&self) -> Option<(&Address, Sign)> {
        let signs = [(&*self.heard, Sign::Bytes), (&self.said_alive, Sign::Idle), (&self.has_moved, Sign::Progress)];
        let mut best = None;
        for (flag, sign) in signs {
            if flag.swap(false, Relaxed) {
                best = Some((&self.node, sign));
            }
        }
        best
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::transport::Sessions;

    #[test]
    fn a_new_session_dials_further_lanes_only_as_its_transfers_earn_them() {
        let (mut sessions, node) = (Sessions::new(8), Address::from("node:1"));
        let dialled_for = |sessions: &mut Sessions, mebibytes: u64, is_write| {
            sessions.to(&node).state().add_bulk(mebibytes << 20, is_write);
            sessions.widen(&node, 4);
            Vec::from_iter(sessions.to_dial.drain(..).map(|(_, lane)| lane))
        };
        assert_eq!(dialled_for(&mut sessions, 2, false), [0]);
        assert_eq!(dialled_for(&mut sessions, 14, false), [1]);
        assert_eq!(dialled_for(&mut sessions, 256, false), [2, 3, 4]);
        sessions.close(&node);
        assert_eq!(dialled_for(&mut sessions, 2, true), [0, 1]);
    }
}
