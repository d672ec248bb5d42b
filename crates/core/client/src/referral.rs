//! One read that a busy node has referred to peers. They are asked one at a time, and after them comes the node again.
//!
//! Nothing that a peer says or does reaches the masters or the caller's answer.

use std::time::Duration;

use kvkeep_protocol::{
    Address, Blocks, Time,
    data::{Backlog, ChunkRange, DataRequest, Holder, HolderNews, Refusal, TransferId},
    limits::TRANSFER_TICK,
    probe,
};

use crate::{Effect, Failure, context::Context, recompute::ON_TIME, slot::TIE_MILLIS, timing::Terms};

/// A peer whose reads wait says something at every other tick, so it has missed two. This matters only where nodes are slow,
/// since a read otherwise gives a peer up as slow before that.
const SILENT_AFTER: Duration = TRANSFER_TICK.saturating_mul(6);
/// With less time than this left, a call could not wait for a peer that fails and still read from the node.
pub(crate) const LEAST_TIME: Duration = ON_TIME.saturating_mul(3);

pub(crate) struct Referral {
    node: Address,
    blocks: Blocks,
    range: Option<ChunkRange>,
    /// In the node's order.
    untried: Vec<Address>,
    /// Those that lack the object, or have failed.
    gone: Vec<Address>,
    asked: Option<Asked>,
    met_busy_peer: bool,
    met_empty_peer: bool,
    /// Its load asks for only a [window](crate::intake) at a time.
    is_windowed: bool,
}

struct Asked {
    id: TransferId,
    peer: Address,
    since: Time,
    give_up_at: Time,
}

impl Referral {
    pub fn new(
        cx: &mut Context,
        node: Address,
        (blocks, range): (Blocks, Option<ChunkRange>),
        mut peers: Vec<Address>,
    ) -> Self {
        cx.peers.tidy(cx.now, &mut cx.transfers.nodes, cx.effects);
        peers.retain(|peer| range.is_none() || cx.ranges.are_served_by(cx.now, peer));
        for peer in &peers {
            cx.peers.named(cx.now, peer, cx.effects);
        }
        Self {
            node,
            blocks,
            range,
            untried: peers,
            gone: Vec::new(),
            asked: None,
            met_busy_peer: false,
            met_empty_peer: false,
            is_windowed: false,
        }
    }

    fn bytes(&self) -> u64 {
        let bytes = self.range.map_or(0..self.blocks.bytes(), |range| range.bytes(self.blocks.bytes()));
        bytes.end - bytes.start
    }

    /// The read from a peer, if one is being asked.
    pub fn transfer(&self) -> Option<TransferId> {
        self.asked.as_ref().map(|asked| asked.id)
    }

    /// Whether the peers that had the blocks have evicted them, as far as they were asked.
    pub fn came_too_late(&self) -> bool {
        self.met_empty_peer && !self.met_busy_peer
    }

    pub fn give_up_at(&self) -> Option<Time> {
        self.asked.as_ref().map(|asked| asked.give_up_at)
    }

    /// The untried peer that should be quickest, with how long a read should wait there.
    fn best_peer(&self, cx: &Context) -> Option<(usize, Duration)> {
        let usable = self
            .untried
            .iter()
            .enumerate()
            .filter(|(_, peer)| cx.peers.is_usable(peer) && !self.has_its_share(cx, peer));
        let waits = usable.map(|(place, peer)| (place, peer, cx.transfers.nodes.backlog(cx.now, peer)));
        let best = waits.min_by_key(|(_, peer, wait)| {
            (wait.as_millis() / TIE_MILLIS, !cx.peers.is_near(peer), !cx.peers.has_session(peer))
        });
        best.map(|(place, _, wait)| (place, wait))
    }

    /// Whether a peer would take twice as long as the node, for what this client has asked of it already. One peer may hold
    /// a whole prefix, which must not come through its one link while the nodes of the stripe have room.
    fn has_its_share(&self, cx: &Context, peer: &Address) -> bool {
        let nodes = &cx.transfers.nodes;
        let at_node = nodes.expected(&self.node, self.bytes()).max(nodes.backlog(cx.now, &self.node));
        !self.is_windowed && nodes.has_transfers(peer) && nodes.expected(peer, self.bytes()) > 2 * at_node
    }

    /// Asks the next peer for the blocks that are still `missing`. If there is none, the caller goes back to the node
    /// before the load's `end`.
    pub fn ask_next(
        &mut self,
        cx: &mut Context,
        terms: &Terms,
        end: Time,
        buffer: (usize, u64),
        missing: Blocks,
    ) -> bool {
        self.blocks = missing;
        let time_left = terms.deadline - cx.now;
        self.is_windowed = terms.recompute.is_some();
        let Some((place, _)) = self.best_peer(cx).filter(|_| time_left >= LEAST_TIME) else {
            probe::reached("client: went back from peers to the node");
            self.tell_node(cx, Vec::new());
            return false;
        };
        let peer = self.untried.remove(place);
        // A peer is slow if it takes twice as long as the node would. Half of the call's time is kept for the node.
        let at_node = cx.transfers.nodes.expected_instead(cx.now, &self.node, &peer, self.bytes());
        // A peer rightly keeps a read waiting while others are due sooner.
        let to_spare =
            terms.recompute.map_or(Duration::ZERO, |recompute| recompute.expiry(terms.began, buffer.1) - cx.now);
        let give_up_at = cx.now + (ON_TIME.max(to_spare / 2) + 2 * at_node).min(ON_TIME.max(end - cx.now) / 2);
        cx.peers.asking(cx.now, &peer);
        let mut job = cx.transfers.job(terms, buffer, Some(peer.clone()), DataRequest::Cached(self.blocks.clone()));
        job.begin.range = self.range;
        let id = cx.begin_job(terms, job);
        self.asked = Some(Asked { id, peer, since: cx.now, give_up_at });
        true
    }

    /// The read from a peer has ended. `is_last` says that no other piece of the blocks is missing.
    pub fn ended(&mut self, cx: &mut Context, result: Result<(), Failure>, is_last: bool) {
        let Some(Asked { peer, .. }) = self.asked.take() else { return };
        match result {
            Ok(()) => {
                probe::reached("client: read from a peer");
                cx.peers.served(&peer);
                // Having been read, the peer's copy is protected from eviction. This client's would be too if it were
                // offered and read, and so would take room from another object. That pays only if peers are busy.
                let own = cx.peers.own_address.clone().filter(|_| self.met_busy_peer && is_last);
                let holding =
                    [peer.into()].into_iter().chain(own.map(|address| Holder { address, rack: cx.rack })).collect();
                self.tell_node(cx, holding);
            }
            Err(Failure::Refused(Refusal::Overloaded)) => self.met_busy_peer = true,
            Err(Failure::Refused(Refusal::Unsupported)) if self.range.is_some() => cx.ranges.refused_by(cx.now, peer),
            Err(Failure::Refused(Refusal::Absent)) => {
                probe::reached("client: a peer lacked the object");
                metrics::counter!("kvkeep_client_peer_misses_total").increment(1);
                cx.peers.answered(&peer);
                self.met_empty_peer = true;
                self.gone.push(peer);
            }
            Err(_) => {
                cx.peers.failed(cx.now, &peer);
                self.gone.push(peer);
            }
        }
    }

    /// The peer has said that the read must wait. Leaves it if another peer, or else the node, should be done sooner.
    pub fn leave_if_busier(&mut self, cx: &mut Context, backlog: Backlog) -> bool {
        self.met_busy_peer = true;
        let elsewhere = self.best_peer(cx).map_or(cx.transfers.nodes.backlog(cx.now, &self.node), |(_, wait)| wait);
        let is_busier = backlog.is_worse_than(elsewhere);
        if is_busier {
            self.stop(cx);
        }
        is_busier
    }

    /// Leaves a peer that is silent or slow, and with it all the others, so that a read waits in vain only once.
    pub fn leave_if_late(&mut self, cx: &mut Context) -> bool {
        let Some(Asked { peer, give_up_at, .. }) = &self.asked else { return false };
        let is_late = cx.now >= *give_up_at || cx.transfers.nodes.quiet_for(peer) >= SILENT_AFTER;
        if is_late {
            self.give_up_on_peers(cx);
        }
        is_late
    }

    /// The load has ended for want of these blocks. That counts against a peer that has had time for them.
    pub fn ran_out(&mut self, cx: &mut Context) {
        if self.asked.as_ref().is_some_and(|asked| cx.now - asked.since >= ON_TIME) {
            self.give_up_on_peers(cx);
            self.tell_node(cx, Vec::new());
        }
    }

    fn give_up_on_peers(&mut self, cx: &mut Context) {
        // A read that still waits for its call's turn has not reached the peer.
        if let Some(Asked { peer, .. }) = self.asked.as_ref().filter(|asked| cx.transfers.is_running(asked.id)) {
            cx.peers.failed(cx.now, peer);
            self.gone.push(peer.clone());
        }
        self.untried.clear();
        self.stop(cx);
    }

    pub fn stop(&mut self, cx: &mut Context) {
        if let Some(asked) = self.asked.take() {
            cx.stop(asked.id);
        }
    }

    fn tell_node(&mut self, cx: &mut Context, holding: Vec<Holder>) {
        let news = HolderNews::new(&self.blocks, holding, std::mem::take(&mut self.gone));
        if !news.holding.is_empty() || !news.gone.is_empty() {
            cx.effects.push(Effect::Tell(self.node.clone(), news));
        }
    }
}
