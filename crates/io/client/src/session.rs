//! The connections, or lanes, to one node, and the transfers on them.
//!
//! The first lane carries every request, and all that a client of small objects ever sends. Large objects earn more lanes,
//! so that several cores can move them. Lanes stay open.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap},
    convert::Infallible,
    io, mem,
    sync::{Arc, Mutex, MutexGuard, atomic::AtomicBool},
};

use kvkeep_client_core::Failure;
use kvkeep_net::{Lane, LaneReceiver, LaneSender, Scratch};
use kvkeep_protocol::{
    Address, chunk_count,
    data::{Begin, FromNode, ToNode, TransferId},
    limits::{BULK_BYTES, CHUNK_BYTES},
};
use tokio::{sync::Notify, task::yield_now};
use tokio_util::sync::CancellationToken;

use crate::transfer::{Body, Transfer};

/// The bytes of reads that earn one more lane.
const BYTES_PER_LANE: u64 = 1 << 20;

/// Told of each transfer that ends, unless it was stopped first.
pub(crate) type OnEnd<'a> = &'a (dyn Fn(TransferId, Result<(), Failure>) + Sync);

/// Those likeliest to be read go first, and then the oldest.
type Writes = BTreeMap<(Reverse<u8>, TransferId), Arc<Transfer>>;

pub(crate) struct Session {
    pub node: Address,
    number: u128,
    state: Mutex<State>,
    /// For the first lane, and for the others: there may be something to send.
    work: [Notify; 2],
    pub closed: CancellationToken,
    /// Set whenever any bytes arrive.
    pub heard: Arc<AtomicBool>,
}

#[derive(Default)]
struct State {
    transfers: HashMap<TransferId, Arc<Transfer>>,
    unsent: Vec<ToNode>,
    /// Small and large writes that have credit and no lane yet.
    credited: [Writes; 2],
    /// How many lanes the transfers could keep busy.
    demand: usize,
    has_bulk_lane: bool,
}

impl State {
    /// Large writes keep off the first lane if they can, since requests would wait behind them.
    fn writes_for(&mut self, is_first: bool) -> &mut Writes {
        let takes_bulk = !is_first || !self.has_bulk_lane && self.credited[0].is_empty();
        &mut self.credited[usize::from(takes_bulk)]
    }
}

fn lanes_for(transfer: &Transfer) -> usize {
    match transfer.body {
        _ if !transfer.is_bulk() => 0,
        Body::Read(_) => transfer.identity.size.div_ceil(BYTES_PER_LANE) as usize,
        Body::Write(_) => 1,
    }
}

impl Session {
    pub fn new(node: Address, number: u128) -> Self {
        let (state, work, closed, heard) = Default::default();
        Self { node, number, state, work, closed, heard }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    pub fn is_idle(&self) -> bool {
        self.state().transfers.is_empty()
    }

    /// Gives how many lanes the session could use beside its first. Nothing is sent until [`Self::flush`].
    pub fn begin(&self, transfer: Arc<Transfer>, begin: Begin) -> usize {
        let mut state = self.state();
        state.demand += lanes_for(&transfer);
        state.transfers.insert(transfer.id, transfer);
        state.unsent.push(ToNode::Begin(begin));
        if state.demand > 1 { state.demand } else { 0 }
    }

    /// Tells the node, unless it was the node that ended the transfer. Nothing is sent until [`Self::flush`].
    pub fn end(&self, id: TransferId) {
        let mut state = self.state();
        if Self::forget(&mut state, id) {
            state.unsent.push(ToNode::End(id));
        }
    }

    pub fn flush(&self) {
        self.work[0].notify_one();
    }

    fn forget(state: &mut State, id: TransferId) -> bool {
        let Some(transfer) = state.transfers.remove(&id) else { return false };
        state.demand -= lanes_for(&transfer);
        state.credited[usize::from(transfer.is_bulk())].remove(&(Reverse(transfer.priority), id));
        true
    }

    /// Moves one lane's bytes, until it breaks.
    pub async fn run(&self, mut lane: Lane, is_first: bool, on_end: OnEnd<'_>) -> io::Result<Infallible> {
        lane.receiver.report_to(self.heard.clone());
        lane.sender.send(&ToNode::Join(self.number)).await?;
        self.state().has_bulk_lane |= !is_first;
        tokio::select! {
            biased;
            ended = self.receive(&mut lane.receiver, on_end) => ended,
            ended = self.send(&mut lane.sender, is_first, on_end) => ended,
        }
    }

    async fn receive(&self, lane: &mut LaneReceiver, on_end: OnEnd<'_>) -> io::Result<Infallible> {
        loop {
            match lane.next().await? {
                FromNode::Chunk(header) if header.length as usize <= CHUNK_BYTES => {
                    let mut staging = Scratch::take();
                    let stored = &mut staging[..header.length as usize];
                    lane.body(stored).await?;
                    let transfer = self.state().transfers.get(&header.transfer).cloned();
                    let outcome = transfer.and_then(|transfer| transfer.deliver(&header, stored));
                    drop(staging);
                    outcome.into_iter().for_each(|outcome| on_end(header.transfer, outcome));
                    if u64::from(header.length) >= BULK_BYTES {
                        yield_now().await;
                    }
                }
                FromNode::Chunk(_) => return Err(io::Error::new(io::ErrorKind::InvalidData, "a chunk is too long")),
                FromNode::Credit(id) => self.credit(id),
                FromNode::Ended(id, reply) => {
                    let mut state = self.state();
                    // Only its chunks can make a read a hit.
                    let is_write = state.transfers.get(&id).is_some_and(|it| matches!(it.body, Body::Write(_)));
                    if (is_write || reply.is_err()) && Self::forget(&mut state, id) {
                        drop(state);
                        on_end(id, reply.map_err(Failure::Refused));
                    }
                }
                FromNode::Alive => {}
            }
        }
    }

    fn credit(&self, id: TransferId) {
        let mut state = self.state();
        let Some(transfer) = state.transfers.get(&id).cloned() else { return };
        let is_bulk = transfer.is_bulk();
        state.credited[usize::from(is_bulk)].insert((Reverse(transfer.priority), id), transfer);
        let lanes = &self.work[usize::from(is_bulk && state.has_bulk_lane)];
        drop(state);
        lanes.notify_one();
    }

    async fn send(&self, lane: &mut LaneSender, is_first: bool, on_end: OnEnd<'_>) -> io::Result<Infallible> {
        let mut writing: Option<(Arc<Transfer>, u32)> = None;
        loop {
            if is_first {
                let unsent = mem::take(&mut self.state().unsent);
                for message in unsent {
                    lane.send(&message).await?;
                }
            }
            let next = writing.take().or_else(|| Some((self.state().writes_for(is_first).pop_first()?.1, 0)));
            let Some((transfer, index)) = next else {
                lane.flush().await?;
                let woken = self.work[usize::from(!is_first)].notified();
                if self.state().writes_for(is_first).is_empty() {
                    woken.await;
                }
                continue;
            };
            let mut staging = Scratch::take();
            match transfer.encode(index, &mut staging) {
                Ok(header) => lane.send_with(&ToNode::Chunk(header), &staging[..header.length as usize]).await?,
                Err(failure) => {
                    on_end(transfer.id, Err(failure));
                    continue;
                }
            }
            drop(staging);
            let is_bulk = transfer.is_bulk();
            writing = (index + 1 < chunk_count(transfer.identity.size)).then_some((transfer, index + 1));
            if is_bulk {
                // Other lanes, and this one's replies, get a turn between chunks.
                yield_now().await;
            }
        }
    }
}
