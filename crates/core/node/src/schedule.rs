//! When each transfer may begin, in one direction of a node's link.
//!
//! TCP shares a full link by the connection, so if everything ran at once, everything would be half done at its
//! deadline. Instead a window bounds the bytes that are running, and the rest wait in order. The window follows the time
//! that transfers take, whether the link, a disk or the CPU is the limit, and needs to know none of their speeds. Each
//! tenant has an equal share of it. What can't finish in time is refused, as early as that is known.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kvkeep_protocol::{
    TenantId, Time,
    data::{Begin, TransferId},
    limits::{SILENT_AFTER, TRANSFER_TICK},
    probe, time_for,
};

/// The window grows while transfers run for less than this and [`time_for`] their own bytes, and shrinks otherwise.
const TARGET: Duration = Duration::from_millis(50);
const MIN_WINDOW: u64 = 4 << 20;
const FIRST_WINDOW: u64 = 16 << 20;
/// One peer's transfers count for at most this part of its tenant's share, since its own link may be what is slow.
const MIN_PEERS: u64 = 8;
/// A tenant's further transfers are refused. These take about 100 MB.
const MAX_TRANSFERS: usize = 1 << 18;

/// Whether work that should take `expected` is worth beginning. A third of the time is kept for bad luck.
fn fits(expected: Duration, time_left: Duration) -> bool {
    expected <= time_left * 2 / 3
}

/// `P` names a peer: a session, or whatever stands for one.
#[derive(Debug, PartialEq, Eq)]
pub enum Decision<P> {
    /// With when it is due. Of a peer's running transfers, the earliest due should move first.
    Start(P, TransferId, Time),
    /// The scheduler has forgotten it.
    Refuse(P, TransferId),
}

pub struct Scheduler<P> {
    /// Only those with transfers. Nodes that copy from this one count as the tenant `None`.
    tenants: BTreeMap<Option<TenantId>, BTreeMap<P, Peer>>,
    window: u64,
    /// How long the latest window of bytes ran for, on average.
    typical: Duration,
    decisions: Vec<Decision<P>>,
}

/// The writes likeliest to be read go first. Otherwise the earliest due does.
type Rank = (Reverse<u8>, Time, TransferId);

#[derive(Default)]
struct Peer {
    transfers: BTreeMap<TransferId, Transfer>,
    waiting: BTreeSet<Rank>,
    waiting_bytes: u64,
    running_bytes: u64,
    /// The call of the last transfer admitted. The rest of that call is admitted too, so that prefixes come whole.
    admitted: Option<u64>,
    /// Ticks since it last moved a chunk, while it had something running.
    idle_ticks: u32,
    /// Its transfers are not using the link, so they count for nothing.
    is_stalled: bool,
}

struct Transfer {
    rank: Rank,
    bytes: u64,
    arrived: Time,
    deadline: Time,
    started: Option<Time>,
}

impl Peer {
    fn charge(&self, share: u64) -> u64 {
        if self.is_stalled { 0 } else { self.running_bytes.min(share / MIN_PEERS) }
    }

    fn remove(&mut self, id: TransferId) -> Option<Transfer> {
        let transfer = self.transfers.remove(&id)?;
        self.waiting.remove(&transfer.rank);
        *if transfer.started.is_some() { &mut self.running_bytes } else { &mut self.waiting_bytes } -= transfer.bytes;
        Some(transfer)
    }
}

impl<P> Default for Scheduler<P> {
    fn default() -> Self {
        Self { tenants: BTreeMap::new(), window: FIRST_WINDOW, typical: Duration::ZERO, decisions: Vec::new() }
    }
}

impl<P: Ord + Clone> Scheduler<P> {
    /// A transfer of `bytes` has been asked for. Does nothing if its peer has one with that id already.
    pub fn begin(&mut self, now: Time, tenant: Option<TenantId>, peer: &P, begin: &Begin, bytes: u64) {
        let rank = (Reverse(begin.request.priority()), now + time_for(begin.bytes_ahead), begin.id);
        let time_left = Duration::from_millis(begin.time_left_ms.into());
        let peers = self.tenants.entry(tenant).or_default();
        let is_full = peers.values().map(|peer| peer.transfers.len()).sum::<usize>() >= MAX_TRANSFERS;
        let state = peers.entry(peer.clone()).or_default();
        let (is_admitted, is_repeat) = (state.admitted == Some(begin.call), state.transfers.contains_key(&begin.id));
        if is_repeat {
        } else if is_full || !is_admitted && !fits(self.expected_wait(now, tenant, peer, rank.0), time_left) {
            probe::reached("node: refused a call at once");
            self.decisions.push(Decision::Refuse(peer.clone(), begin.id));
        } else {
            let state = self.peer(tenant, peer).expect("just added");
            let transfer = Transfer { rank, bytes, arrived: now, deadline: now + time_left, started: None };
            state.transfers.insert(begin.id, transfer);
            state.waiting.insert(rank);
            state.waiting_bytes += bytes;
            state.admitted = Some(begin.call);
        }
        self.dispatch(now, tenant);
    }

    /// A transfer has moved all of its body, or will move no more. Does nothing if it is not known.
    pub fn end(&mut self, now: Time, tenant: Option<TenantId>, peer: &P, id: TransferId) {
        let Some(state) = self.peer(tenant, peer) else { return };
        let (is_stalled, ended) = (state.is_stalled, state.remove(id));
        if let Some(Transfer { bytes, started: Some(started), .. }) = ended.filter(|_| !is_stalled) {
            self.learn(bytes, now - started);
        }
        self.dispatch(now, tenant);
    }

    /// A peer has gone, with all its transfers.
    pub fn leave(&mut self, now: Time, tenant: Option<TenantId>, peer: &P) {
        self.tenants.entry(tenant).or_default().remove(peer);
        self.dispatch(now, tenant);
    }

    /// Call it at each [`TRANSFER_TICK`]. `has_moved` says whether a peer has moved a chunk since the last.
    pub fn tick(&mut self, now: Time, mut has_moved: impl FnMut(&P) -> bool) {
        let mut is_link_idle = true;
        for (name, peer) in self.tenants.values_mut().flatten() {
            let moved = has_moved(name);
            peer.idle_ticks = if moved || peer.running_bytes == 0 { 0 } else { peer.idle_ticks + 1 };
            is_link_idle &= !moved;
        }
        for (name, peer) in self.tenants.values_mut().flatten() {
            // On a full link a healthy peer can wait a while for its turn.
            let patience = if is_link_idle { TRANSFER_TICK } else { SILENT_AFTER };
            peer.is_stalled = peer.idle_ticks > 0 && peer.is_stalled || TRANSFER_TICK * peer.idle_ticks > patience;
            let late = peer.transfers.iter().filter(|(_, transfer)| transfer.deadline <= now);
            for id in late.map(|(id, _)| *id).collect::<Vec<_>>() {
                peer.remove(id);
                self.decisions.push(Decision::Refuse(name.clone(), id));
            }
        }
        self.tenants.keys().copied().collect::<Vec<_>>().into_iter().for_each(|tenant| self.dispatch(now, tenant));
    }

    /// What the driver must do now.
    pub fn take_decisions(&mut self) -> Vec<Decision<P>> {
        std::mem::take(&mut self.decisions)
    }

    /// How many transfers are running or waiting.
    pub fn transfers(&self) -> usize {
        self.peers().map(|peer| peer.transfers.len()).sum()
    }

    fn peers(&self) -> impl Iterator<Item = &Peer> {
        self.tenants.values().flat_map(BTreeMap::values)
    }

    fn peer(&mut self, tenant: Option<TenantId>, peer: &P) -> Option<&mut Peer> {
        self.tenants.get_mut(&tenant)?.get_mut(peer)
    }

    fn share(&self) -> u64 {
        (self.window / self.tenants.len() as u64).max(MIN_PEERS)
    }

    /// Doubles or halves the window for each window of bytes, as TCP's slow start does.
    fn learn(&mut self, bytes: u64, took: Duration) {
        let weight = bytes as f64 / (bytes + self.window) as f64;
        self.typical = self.typical.mul_f64(1.0 - weight) + took.mul_f64(weight);
        if took > TARGET + time_for(bytes) {
            self.window = self.window.saturating_sub(bytes / 2).max(MIN_WINDOW);
        } else if self.peers().any(|peer| !peer.waiting.is_empty() && !peer.is_stalled) {
            self.window += bytes;
        }
    }

    /// By Little's law, from the queue that a new call would join. That is its tenant's if the tenant's share is in use,
    /// and otherwise only its peer's. A queue that has just formed says nothing yet about the rate that it drains at.
    fn expected_wait(&self, now: Time, tenant: Option<TenantId>, name: &P, priority: Reverse<u8>) -> Duration {
        let (peers, share) = (&self.tenants[&tenant], self.share());
        let is_share_used = peers.values().map(|peer| peer.charge(share)).sum::<u64>() >= share;
        let (mut running, mut waiting, mut is_standing) = (0, 0, false);
        for (_, peer) in peers.iter().filter(|(other, peer)| *other == name || is_share_used && !peer.is_stalled) {
            running += peer.running_bytes;
            if let Some((_, _, first)) = peer.waiting.first().filter(|rank| rank.0 <= priority) {
                waiting += peer.waiting_bytes;
                is_standing |= peer.transfers[first].arrived + TARGET <= now;
            }
        }
        if is_standing { self.typical.mul_f64(1.0 + waiting as f64 / running.max(1) as f64) } else { Duration::ZERO }
    }

    /// Starts a tenant's waiting transfers in order, while its share has room.
    fn dispatch(&mut self, now: Time, tenant: Option<TenantId>) {
        let share = self.share();
        let peers = self.tenants.get_mut(&tenant).expect("the caller found it");
        let mut used: u64 = peers.values().map(|peer| peer.charge(share)).sum();
        loop {
            let ready = peers.iter_mut().filter(|(_, peer)| peer.running_bytes < share);
            let heads = ready.filter_map(|(name, peer)| Some((*peer.waiting.first()?, name, peer)));
            let Some((rank @ (_, due, id), name, peer)) = heads.min_by_key(|(rank, ..)| *rank) else { break };
            let charged = peer.charge(share);
            if used >= share && charged < share / MIN_PEERS {
                break;
            }
            let transfer = peer.transfers.get_mut(&id).expect("it is waiting");
            if transfer.arrived + TARGET <= now && !fits(self.typical, transfer.deadline - now) {
                probe::reached("node: refused a transfer at its turn");
                peer.remove(id);
                self.decisions.push(Decision::Refuse(name.clone(), id));
                continue;
            }
            transfer.started = Some(now);
            peer.waiting.remove(&rank);
            peer.waiting_bytes -= transfer.bytes;
            peer.running_bytes += transfer.bytes;
            used += peer.charge(share) - charged;
            self.decisions.push(Decision::Start(name.clone(), id, due));
        }
        peers.retain(|_, peer| !peer.transfers.is_empty());
        if peers.is_empty() {
            self.tenants.remove(&tenant);
        }
    }
}
