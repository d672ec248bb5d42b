//! What the client knows of each node: how fast it has been, and whether it is there at all.
//!
//! A node with transfers says something at every tick, however busy it is, so silence means that it or the way to it is
//! dead. Silence is counted in ticks, not read off a clock, so a client that was itself paused blames no one.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kvkeep_protocol::{
    Address, NamespaceId, Time,
    limits::{MAX_BATCH, SILENT_AFTER, TRANSFER_TICK},
};

use crate::Failure;

/// Several missed ticks. A node this quiet holds up no other, and is given up if it fell silent before.
const QUIET_AFTER: Duration = Duration::from_millis(200);
/// A node that can't be reached is dialled this often, until nothing has wanted it for [`FORGET_AFTER`].
const PROBE_PERIOD: Duration = Duration::from_secs(1);
const FORGET_AFTER: Duration = Duration::from_secs(300);
/// What a round trip costs, in bytes, so that small transfers don't make a node look slow.
const ROUND_TRIP_BYTES: u64 = 1 << 20;

#[derive(Default)]
pub(crate) struct Nodes {
    nodes: BTreeMap<Address, Node>,
    /// The disks of nodes that can't be reached, and when each was last wanted.
    unreachable: BTreeMap<Address, (BTreeSet<NamespaceId>, Time)>,
    probe_at: Time,
    /// The masters were last told of some.
    has_reported: bool,
}

struct Node {
    /// Of the transfers under way.
    bytes: u64,
    /// The one estimate: seconds for each byte, its own or ahead of it, that a transfer has taken lately.
    pace: f64,
    quiet_for: Duration,
    /// It fell silent, and has not been heard since.
    is_silent: bool,
}

impl Default for Node {
    fn default() -> Self {
        Self { bytes: 0, pace: 1e-9, quiet_for: Duration::ZERO, is_silent: false }
    }
}

impl Nodes {
    /// How long a transfer that began now should take.
    pub fn expected(&self, address: &Address, bytes: u64) -> Duration {
        let unknown = Node::default();
        let node = self.nodes.get(address).unwrap_or(&unknown);
        let is_absent = node.is_silent || self.unreachable.contains_key(address);
        let doubt = if is_absent { SILENT_AFTER } else { Duration::ZERO };
        doubt + Duration::from_secs_f64(node.pace * (ROUND_TRIP_BYTES + node.bytes + bytes) as f64)
    }

    pub fn is_quiet(&self, address: &Address) -> bool {
        self.nodes.get(address).is_some_and(|node| node.quiet_for >= QUIET_AFTER)
    }

    /// Gives the bytes that the transfer must wait for, its own included.
    pub fn begin(&mut self, address: &Address, bytes: u64) -> u64 {
        let node = self.nodes.entry(address.clone()).or_default();
        if node.bytes == 0 {
            node.quiet_for = Duration::ZERO;
        }
        node.bytes += bytes;
        node.bytes
    }

    /// A transfer that did not finish shows only that the node is no faster than that.
    pub fn end(&mut self, address: &Address, bytes: u64, backlog: u64, took: Duration, finished: bool) {
        let node = self.nodes.get_mut(address).expect("it began");
        node.bytes -= bytes;
        let pace = took.as_secs_f64() / (ROUND_TRIP_BYTES + backlog) as f64;
        node.pace = if finished { (3.0 * node.pace + pace) / 4.0 } else { node.pace.max(pace) };
    }

    pub fn heard(&mut self, address: &Address) {
        if let Some(node) = self.nodes.get_mut(address) {
            (node.quiet_for, node.is_silent) = (Duration::ZERO, false);
        }
        if self.unreachable.remove(address).is_some() {
            self.probe_at = Time::default();
        }
    }

    pub fn could_not_reach(&mut self, now: Time, address: &Address, disk: NamespaceId) {
        let (disks, wanted_at) = self.unreachable.entry(address.clone()).or_default();
        *wanted_at = now;
        if disks.insert(disk) {
            self.probe_at = Time::default();
        }
    }

    /// Gives the nodes whose transfers must be given up, and how those end.
    pub fn tick(&mut self) -> Vec<(Address, Failure)> {
        let mut silent = Vec::new();
        for (address, node) in self.nodes.iter_mut().filter(|(_, node)| node.bytes > 0) {
            node.quiet_for += TRANSFER_TICK;
            if node.quiet_for >= if node.is_silent { QUIET_AFTER } else { SILENT_AFTER } {
                let was_silent = std::mem::replace(&mut node.is_silent, true);
                silent.push((address.clone(), if was_silent { Failure::Silent } else { Failure::Broken }));
            }
        }
        silent
    }

    pub fn probe_at(&self) -> Option<Time> {
        (self.has_reported || !self.unreachable.is_empty()).then_some(self.probe_at)
    }

    /// Gives the nodes to dial, and the disks that the masters should keep this client's puts from.
    pub fn probe(&mut self, now: Time) -> (Vec<Address>, Vec<NamespaceId>) {
        self.unreachable.retain(|_, (_, wanted_at)| now - *wanted_at < FORGET_AFTER);
        (self.probe_at, self.has_reported) = (now + PROBE_PERIOD, !self.unreachable.is_empty());
        let disks = self.unreachable.values().flat_map(|(disks, _)| disks).copied().take(MAX_BATCH);
        (self.unreachable.keys().cloned().collect(), disks.collect())
    }
}
