//! Which calls may move large bodies in one direction.
//!
//! No node can see the client's own link, which many calls at once would share until none finished. So only a few calls have
//! a **turn** at a time, and the others wait.
//!
//! A slow node would soon hold every turn, since its calls stay while the others leave. So the calls that are left with only
//! one node count up to that node's **share**, against a call that has something to move elsewhere.
//!
//! Several slow nodes could still hold them all. So a few **spare** turns go only to calls whose nodes have none of this client's.
//!
//! Nothing says that a node is slow before it has had a turn, so slow nodes can take the spare ones too. A spare turn that has been
//! held for long is therefore given again, but only to a call whose nodes have been fast enough to end it soon. When it is the client's
//! own link that is full, every node has been slow, and the limit holds.
//!
//! A **short** load does not wait for long ones, whose link it hardly takes. Together such loads may have a small part of a long one's bytes.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kvkeep_protocol::{Address, Time, data::TransferId};

use crate::{CallId, nodes::Nodes, timing::Terms};

/// One node's share is one part in this many of the turns. There are as many spare ones.
const NODE_PART: usize = 4;
/// Short loads may have one part in this many of the bytes of the mean load that has a turn.
const SHORT_PART: u64 = 8;
/// How many waiting calls are searched for one that may have a spare turn.
const MOST_SEARCHED: usize = 64;
/// How long a spare turn is held against a call that should take less.
const SPARE_LEASE: Duration = Duration::from_millis(200);

/// A waiting call's place: its first transfer's priority, and then its age.
type Place = (Reverse<u8>, CallId);

pub(crate) struct Turns {
    most: usize,
    /// The calls that have a turn, with how many of their transfers keep it at each node.
    moving: BTreeMap<CallId, Counts>,
    /// How many of those calls are left with only this node.
    left_with: Counts,
    /// How many of their transfers keep a turn at each node.
    busy: Counts,
    /// Those of them whose turn is a spare one, and since when.
    on_spare: BTreeMap<CallId, Time>,
    /// The bytes of those that are loads. A short one that has passed the line is listed apart, and takes no turn from it.
    loads: BTreeMap<CallId, u64>,
    short_loads: BTreeMap<CallId, u64>,
    waiting: BTreeMap<CallId, Waiting>,
    /// The waiting calls that have something for each node.
    queues: BTreeMap<Address, BTreeSet<Place>>,
}

struct Waiting {
    place: Place,
    terms: Terms,
    transfers: BTreeSet<TransferId>,
    /// With its bytes for each.
    nodes: BTreeMap<Address, u64>,
}

#[derive(Default)]
struct Counts(BTreeMap<Address, usize>);

impl Counts {
    fn add(&mut self, node: &Address) {
        *self.0.entry(node.clone()).or_default() += 1;
    }

    fn subtract(&mut self, node: &Address) {
        let count = self.0.get_mut(node).expect("it was added");
        *count -= 1;
        if *count == 0 {
            self.0.remove(node);
        }
    }

    fn only_node(&self) -> Option<&Address> {
        self.0.keys().next().filter(|_| self.0.len() == 1)
    }
}

impl Turns {
    pub fn new(most: usize) -> Self {
        let (moving, left_with, busy, on_spare, loads, short_loads, waiting, queues) = Default::default();
        Self { most, moving, left_with, busy, on_spare, loads, short_loads, waiting, queues }
    }

    /// Whether a transfer of this call may start now. Only a short load passes a call that waits.
    pub fn is_open_to(&mut self, terms: &Terms) -> bool {
        let has_room = self.moving.len() - self.short_loads.len() < self.most && self.waiting.is_empty();
        self.moving.contains_key(&terms.id) || has_room || self.lets_pass(terms)
    }

    fn lets_pass(&mut self, terms: &Terms) -> bool {
        let Some(bytes) = terms.load_bytes.filter(|_| !self.waiting.contains_key(&terms.id)) else { return false };
        let sum = |loads: &BTreeMap<CallId, u64>| loads.values().copied().fold(0, u64::saturating_add);
        let mean = sum(&self.loads) / self.loads.len().max(1) as u64;
        let is_short = sum(&self.short_loads).saturating_add(bytes) <= mean / SHORT_PART;
        self.short_loads.extend(is_short.then_some((terms.id, bytes)));
        is_short
    }

    pub fn wait(&mut self, terms: &Terms, priority: u8, id: TransferId, node: &Address, bytes: u64) {
        let (transfers, nodes) = Default::default();
        let new = Waiting { place: (Reverse(priority), terms.id), terms: *terms, transfers, nodes };
        let call = self.waiting.entry(terms.id).or_insert(new);
        call.transfers.insert(id);
        *call.nodes.entry(node.clone()).or_default() += bytes;
        self.queues.entry(node.clone()).or_default().insert(call.place);
    }

    /// A transfer has ended before it started.
    pub fn stop_waiting(&mut self, call: CallId, id: TransferId) {
        if self.waiting.get_mut(&call).is_some_and(|call| call.transfers.remove(&id) && call.transfers.is_empty()) {
            self.take_waiting(call);
        }
    }

    /// A call whose transfers may all start now.
    pub fn next(&mut self, now: Time, nodes: &Nodes) -> Option<(Terms, BTreeSet<TransferId>)> {
        self.waiting.first_key_value()?;
        self.on_spare.retain(|call, _| self.moving.contains_key(call));
        let call = self
            .next_in_turn()
            .or_else(|| self.next_on_spare(now, nodes).inspect(|&call| _ = self.on_spare.insert(call, now)));
        call.map(|call| self.take_waiting(call))
    }

    fn share(&self) -> usize {
        self.most.div_ceil(NODE_PART)
    }

    fn next_in_turn(&self) -> Option<CallId> {
        let (share, taken) = (self.share(), self.moving.len() - self.on_spare.len() - self.short_loads.len());
        let past_shares: usize = self.left_with.0.values().map(|calls| calls.saturating_sub(share)).sum();
        if taken >= self.most + past_shares {
            return None;
        }
        let has_room = |node| taken < self.most || self.left_with.0.get(node).is_none_or(|it| *it < share);
        let firsts = self.queues.iter().filter(|(node, _)| has_room(*node)).filter_map(|(_, queue)| queue.first());
        let &(_, call) = firsts.min()?;
        // It takes along any older call that waits for one of its nodes, which would otherwise never get there.
        let &(_, oldest) = self.waiting[&call].nodes.keys().filter_map(|node| self.queues[node].first()).min()?;
        Some(oldest)
    }

    fn next_on_spare(&self, now: Time, nodes: &Nodes) -> Option<CallId> {
        if self.on_spare.values().filter(|since| now - **since < SPARE_LEASE).count() >= self.share() {
            return None;
        }
        let is_idle = |node: &Address| !self.busy.0.contains_key(node);
        let is_free = self.on_spare.len() < self.share();
        let will_do = |(node, &bytes)| is_idle(node) && (is_free || nodes.expected(node, bytes) < SPARE_LEASE);
        let places = self.queues.iter().filter(|(node, _)| is_idle(node)).flat_map(|(_, queue)| queue);
        let fit = places.take(MOST_SEARCHED).filter(|(_, call)| self.waiting[call].nodes.iter().all(will_do));
        fit.min().map(|&(_, call)| call)
    }

    fn take_waiting(&mut self, call: CallId) -> (Terms, BTreeSet<TransferId>) {
        let Waiting { place, terms, transfers, nodes } = self.waiting.remove(&call).expect("it waits");
        for node in nodes.into_keys() {
            if self.queues.get_mut(&node).is_some_and(|queue| queue.remove(&place) && queue.is_empty()) {
                self.queues.remove(&node);
            }
        }
        (terms, transfers)
    }

    /// A transfer has started, and keeps its call's turn.
    pub fn keep(&mut self, terms: &Terms, node: &Address) {
        if let Some(bytes) = terms.load_bytes.filter(|_| !self.short_loads.contains_key(&terms.id)) {
            self.loads.insert(terms.id, bytes);
        }
        self.busy.add(node);
        self.change(terms.id, |nodes| nodes.add(node));
    }

    pub fn leave(&mut self, call: CallId, node: &Address) {
        self.busy.subtract(node);
        self.change(call, |nodes| nodes.subtract(node));
    }

    fn change(&mut self, call: CallId, change: impl FnOnce(&mut Counts)) {
        let nodes = self.moving.entry(call).or_default();
        nodes.only_node().into_iter().for_each(|node| self.left_with.subtract(node));
        change(nodes);
        nodes.only_node().into_iter().for_each(|node| self.left_with.add(node));
        if nodes.0.is_empty() {
            self.moving.remove(&call);
            self.loads.remove(&call);
            self.short_loads.remove(&call);
        }
    }
}
