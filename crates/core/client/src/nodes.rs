//! What the client knows of each node: how fast it has been, and whether it is there at all.
//!
//! A node with transfers says something at least every other tick, however busy it is, so silence means that it or the way to it is
//! dead. Silence is counted in ticks, not read off a clock, so a client that was itself paused blames no one.
//! It adds up over calls until something is heard, so calls of any deadline find it.
//!
//! Those messages are short, and a path with a wrong MTU drops only large packets. So a node whose transfers wait is also
//! sent a large ping, and one that has been in doubt is trusted again only once it has answered one.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

use kvkeep_protocol::{
    Address, NamespaceId, Time,
    data::Backlog,
    limits::{BULK_BYTES, MAX_BATCH, SILENT_AFTER, TRANSFER_TICK},
    objects::CopyAt,
};

use crate::{Failure, Sign};

/// Several missed ticks. A node this quiet holds up no other, and is given up if it fell silent before, unless it
/// [has a second chance](Node::has_second_chance).
const QUIET_AFTER: Duration = Duration::from_millis(200);
/// A node that has been quiet for this long has stalled. A starved one is as quick as any between its stalls, so each is remembered.
const STALL: Duration = TRANSFER_TICK.saturating_mul(2);
const STALLS_ARE_REMEMBERED_FOR: Duration = Duration::from_secs(30);
/// What a copy that a lookup has marked as slow counts as, beside its known wait. A silent node is still worse.
const MARKED_SLOW: Duration = Duration::from_millis(400);
/// Each lookup renews the mark, so this need only outlast the reads that follow one.
const MARKS_ARE_REMEMBERED_FOR: Duration = Duration::from_secs(3);
/// The least time between two pings. A node that can't be reached gets them until nothing has wanted it for
/// [`FORGET_AFTER`].
const PROBE_PERIOD: Duration = Duration::from_secs(1);
/// The pings of such a node grow rarer, in proportion to the time for which it has not answered, up to about this. Each may be a
/// dial, and thousands of those a second would keep a starved node from answering any.
const LONGEST_PROBE_PERIOD: Duration = Duration::from_secs(8);
/// Of the nodes that can't be reached, this many are tried at a time. A client that is short of CPU finds hundreds silent,
/// and a dial and a large ping for each, every second, would keep it so.
const MAX_PROBES: usize = 8;
/// The least time between two reports of those nodes to the primary.
const REPORT_GAP: Duration = Duration::from_millis(100);
const FORGET_AFTER: Duration = Duration::from_secs(300);
/// What one lane is expected to carry, in bytes a second, which is under half of what a core can. More lanes than a
/// node's rate needs would only overflow the queues on its link, and a lane that carries more earns another.
const LANE_RATE: f64 = 400e6;

/// The one estimate for a node: the bytes of large objects that it has moved lately, and the time in which it had any
/// to move.
#[derive(Clone, Copy)]
struct Rate {
    bytes: f64,
    seconds: f64,
}

impl Default for Rate {
    fn default() -> Self {
        Self { bytes: LANE_RATE / 1e3, seconds: 1e-3 }
    }
}

impl Rate {
    const MEMORY: Self = Self { bytes: 128e6, seconds: 0.5 };

    fn per_second(self) -> f64 {
        self.bytes / self.seconds
    }

    fn add(&mut self, bytes: u64, took: Duration) {
        let kept = (Self::MEMORY.bytes / self.bytes).min(Self::MEMORY.seconds / self.seconds).min(1.0);
        // However long a node stalls, its rate stays above zero.
        self.bytes = (self.bytes * kept + bytes as f64).max(BULK_BYTES as f64);
        self.seconds = self.seconds * kept + took.as_secs_f64();
    }
}

#[derive(Default)]
pub(crate) struct Nodes {
    nodes: BTreeMap<Address, Node>,
    /// The disks of nodes that can't be reached, and when each was last wanted.
    unreachable: BTreeMap<Address, (BTreeSet<NamespaceId>, Time)>,
    /// The disks that lookups have marked as slow, and when they last did.
    slow: BTreeMap<NamespaceId, Time>,
    /// The disks that the primary has asked this client to try.
    tried: BTreeMap<NamespaceId, Address>,
    probe_at: Time,
    /// The soonest that a change may bring the next probe.
    next_report: Time,
    /// The masters were last told of some.
    has_reported: bool,
    last_quiet: Option<Time>,
}

#[derive(Default)]
struct Node {
    /// The transfers under way, and the bytes of the large ones.
    transfers: usize,
    bytes: u64,
    rate: Rate,
    /// When the rate last took account of time.
    counted_to: Time,
    /// When it should be done with everybody's reads: by its own last word, and what this client has asked for since.
    busy_until: Time,
    /// What it last said that a byte takes. Zero if it has never had a queue.
    micros_per_byte: f64,
    quiet_for: Duration,
    last_stall: Option<Time>,
    /// It fell silent or ignored a ping, and has answered none since.
    is_silent: bool,
    /// The disks of the transfers that its silence ended. They are reported if it ignores the next session too, though no
    /// call may want it again.
    suspect_disks: BTreeSet<NamespaceId>,
    unreachable_since: Time,
    has_session: bool,
    /// Its machine has taken a connection since it fell silent. So the silence may have been only the old session's, and the
    /// new one gets as long.
    has_second_chance: bool,
    /// It and this client refused each other's credentials, and it has not been heard since.
    is_shut: bool,
    /// Since the last tick, some transfer has run for [`QUIET_AFTER`], or run out of time sooner.
    is_slow: bool,
    next_ping: Time,
    /// While a ping is unanswered: how long the node has been alive with nothing moving either way.
    ping_ignored_for: Option<Duration>,
    /// The session has been idle since that ping, so the driver may have closed it.
    ping_may_be_lost: bool,
}

/// What to do about a node.
#[derive(Clone, Copy)]
pub(crate) enum Action {
    Ping,
    /// End its transfers.
    Fail(Failure),
    /// End its transfers and its session, and ping it on a new one. A machine that vanished, a firewall that forgot the
    /// flow, or a packet that never passes leaves a session that carries nothing and never breaks.
    Redial(Failure),
}

impl Node {
    fn ping(&mut self, now: Time) -> Action {
        self.next_ping = now + PROBE_PERIOD;
        self.ping_ignored_for = Some(Duration::ZERO);
        self.ping_may_be_lost = false;
        Action::Ping
    }

    fn redial(&mut self, now: Time, failure: Failure) -> Action {
        self.ping(now);
        (self.has_session, self.has_second_chance) = (false, false);
        self.quiet_for = Duration::ZERO;
        Action::Redial(failure)
    }

    fn patience(&self) -> Duration {
        if self.has_second_chance { SILENT_AFTER } else { QUIET_AFTER }
    }

    /// For a node that can't be reached.
    fn is_backed_off(&self, now: Time) -> bool {
        let period = ((self.next_ping - self.unreachable_since) / 4).min(LONGEST_PROBE_PERIOD);
        now < self.next_ping + period.saturating_sub(2 * PROBE_PERIOD)
    }

    /// For a node with transfers. One that is unreachable is left to [`Nodes::probe`] to ping.
    fn tick(&mut self, now: Time, is_unreachable: bool) -> Option<Action> {
        self.quiet_for += TRANSFER_TICK;
        if self.quiet_for >= STALL {
            self.last_stall = Some(now);
        }
        let needs_proof = mem::take(&mut self.is_slow) || self.is_silent;
        let waited = self.quiet_for.max(self.ping_ignored_for.unwrap_or_default());
        if self.is_silent && (self.quiet_for >= self.patience() || self.ping_ignored_for >= Some(QUIET_AFTER)) {
            (self.quiet_for, self.has_second_chance) = (Duration::ZERO, false);
            Some(Action::Fail(Failure::Silent))
        } else if waited >= SILENT_AFTER {
            self.is_silent = true;
            Some(self.redial(now, Failure::Broken))
        } else if needs_proof && !is_unreachable && self.ping_ignored_for.is_none() && now >= self.next_ping {
            Some(self.ping(now))
        } else if !self.is_silent && self.ping_ignored_for.is_some() && mem::take(&mut self.ping_may_be_lost) {
            self.next_ping = now + PROBE_PERIOD;
            Some(Action::Ping)
        } else {
            None
        }
    }
}

impl Nodes {
    /// How long a transfer that began now should take, by this client's own experience.
    pub fn expected(&self, address: &Address, bytes: u64) -> Duration {
        let unknown = Node::default();
        let node = self.nodes.get(address).unwrap_or(&unknown);
        self.doubt(address) + Duration::from_secs_f64((node.bytes + bytes) as f64 / node.rate.per_second())
    }

    /// How long a node should take over a transfer, and over all that this client already has under way with a peer.
    pub fn expected_instead(&self, now: Time, node: &Address, peer: &Address, bytes: u64) -> Duration {
        let at_peer = self.nodes.get(peer).map_or(0, |peer| peer.bytes);
        self.expected(node, at_peer + bytes).max(self.backlog(now, node))
    }

    /// How long a read that began now should wait, by the node's word. One that has said nothing lately is taken to be
    /// free, since asking it costs only a round trip.
    pub fn backlog(&self, now: Time, address: &Address) -> Duration {
        self.doubt(address) + self.nodes.get(address).map_or(Duration::ZERO, |node| node.busy_until - now)
    }

    /// The part of its backlog that is not this client's own transfers.
    pub fn backlog_of_others(&self, now: Time, address: &Address) -> Duration {
        let Some(node) = self.nodes.get(address) else { return Duration::ZERO };
        (node.busy_until - now).saturating_sub(Duration::from_micros((node.micros_per_byte * node.bytes as f64) as u64))
    }

    /// What to add to a node's expected wait, when there is a choice of copies.
    pub fn risk_of_stall(&self, now: Time, copy: &CopyAt) -> Duration {
        let last = self.nodes.get(&copy.address).and_then(|node| node.last_stall);
        let has_stalled = last.is_some_and(|at| now - at < STALLS_ARE_REMEMBERED_FOR);
        self.marked_wait(now, copy).max(if has_stalled { STALL } else { Duration::ZERO })
    }

    /// The part of that which rests on the masters' word.
    pub fn marked_wait(&self, now: Time, copy: &CopyAt) -> Duration {
        let is_marked = self.slow.get(&copy.namespace).is_some_and(|&at| now - at < MARKS_ARE_REMEMBERED_FOR);
        if is_marked { MARKED_SLOW } else { Duration::ZERO }
    }

    pub fn marked_slow(&mut self, now: Time, disk: NamespaceId) {
        if self.slow.insert(disk, now).is_none() {
            self.slow.retain(|_, &mut at| now - at < MARKS_ARE_REMEMBERED_FOR);
        }
    }

    fn doubt(&self, address: &Address) -> Duration {
        let is_silent = self.nodes.get(address).is_some_and(|node| node.is_silent);
        if is_silent || self.unreachable.contains_key(address) { SILENT_AFTER } else { Duration::ZERO }
    }

    /// The node has queued a read of so many bytes.
    pub fn set_backlog(&mut self, now: Time, address: &Address, bytes: u64, backlog: Backlog) {
        let Some(node) = self.nodes.get_mut(address) else { return };
        node.busy_until = now + Duration::from_micros(backlog.micros.into());
        node.micros_per_byte = f64::from(backlog.own_micros) / bytes.max(1) as f64;
    }

    /// Call it after [`Self::begin`], for a read.
    pub fn add_to_backlog(&mut self, now: Time, address: &Address, bytes: u64) {
        let node = self.nodes.get_mut(address).expect("it began");
        let takes = Duration::from_micros((node.micros_per_byte * bytes as f64) as u64).min(SILENT_AFTER);
        node.busy_until = node.busy_until.max(now) + takes;
    }

    /// How many lanes should carry large objects.
    pub fn width(&self, address: &Address) -> usize {
        self.nodes.get(address).map_or(1, |node| (node.rate.per_second() / LANE_RATE).ceil() as usize)
    }

    pub fn is_quiet(&self, address: &Address) -> bool {
        self.quiet_for(address) >= QUIET_AFTER
    }

    /// When a node or peer with transfers was last [quiet](Self::is_quiet).
    pub fn last_quiet(&self) -> Option<Time> {
        self.last_quiet
    }

    pub fn quiet_for(&self, address: &Address) -> Duration {
        self.nodes.get(address).map_or(Duration::ZERO, |node| node.quiet_for)
    }

    pub fn has_transfers(&self, address: &Address) -> bool {
        self.nodes.get(address).is_some_and(|node| node.transfers > 0)
    }

    /// Whether it did. A peer may also lend a disk, and so be in use as a node.
    pub fn forget_if_idle(&mut self, address: &Address) -> bool {
        let is_idle = !self.has_transfers(address) && !self.unreachable.contains_key(address);
        if is_idle {
            self.nodes.remove(address);
        }
        is_idle
    }

    pub fn begin(&mut self, now: Time, address: &Address, bytes: u64) {
        let node = self.nodes.entry(address.clone()).or_default();
        node.ping_may_be_lost |= node.transfers == 0 && now >= node.next_ping;
        if node.bytes == 0 {
            node.counted_to = now;
        }
        node.transfers += 1;
        node.bytes += if bytes >= BULK_BYTES { bytes } else { 0 };
    }

    pub fn end(&mut self, now: Time, address: &Address, bytes: u64, finished: bool) {
        let node = self.nodes.get_mut(address).expect("it began");
        node.transfers -= 1;
        if bytes >= BULK_BYTES {
            node.bytes -= bytes;
            node.rate.add(if finished { bytes } else { 0 }, now - mem::replace(&mut node.counted_to, now));
        }
    }

    pub fn heard(&mut self, address: &Address, sign: Sign) {
        let Some(node) = self.nodes.get_mut(address) else { return };
        node.quiet_for = Duration::ZERO;
        node.has_session = true;
        node.is_shut = false;
        match (sign, &mut node.ping_ignored_for) {
            (Sign::Idle, Some(ignored_for)) => *ignored_for += TRANSFER_TICK,
            // The ping or its answer may be waiting behind what moves.
            (Sign::Progress, Some(ignored_for)) => *ignored_for = Duration::ZERO,
            (Sign::Pong, _) => {
                node.ping_ignored_for = None;
                node.is_silent = false;
                node.suspect_disks.clear();
                if self.unreachable.remove(address).is_some() {
                    self.probe_at = self.next_report;
                }
            }
            _ => {}
        }
    }

    pub fn accepted(&mut self, address: &Address) {
        if let Some(node) = self.nodes.get_mut(address) {
            node.has_second_chance = !self.unreachable.contains_key(address);
        }
    }

    /// A transfer to it was still running at its call's deadline.
    pub fn ran_out(&mut self, address: &Address) {
        self.nodes.get_mut(address).expect("it began").is_slow = true;
    }

    /// Its session has broken or could not be opened, and any ping is lost with it.
    pub fn closed(&mut self, address: &Address) {
        if let Some(node) = self.nodes.get_mut(address) {
            (node.has_session, node.has_second_chance) = (false, false);
            node.quiet_for = Duration::ZERO;
            node.ping_ignored_for = None;
        }
    }

    /// Call it for each running transfer before a tick.
    pub fn has_waited(&mut self, address: &Address, waited: Duration) {
        if waited >= QUIET_AFTER {
            self.nodes.get_mut(address).expect("it began").is_slow = true;
        }
    }

    pub fn could_not_reach(&mut self, now: Time, address: &Address, disk: NamespaceId) {
        let node = self.nodes.get_mut(address).expect("a transfer to it began");
        node.suspect_disks.remove(&disk);
        if !self.unreachable.contains_key(address) {
            node.unreachable_since = now;
        }
        let (disks, wanted_at) = self.unreachable.entry(address.clone()).or_default();
        *wanted_at = now;
        if disks.insert(disk) {
            self.probe_at = self.next_report;
        }
    }

    /// A transfer of this disk has ended with its session.
    pub fn broke(&mut self, address: &Address, disk: NamespaceId) {
        self.nodes
            .get_mut(address)
            .filter(|node| node.is_silent)
            .into_iter()
            .for_each(|node| _ = node.suspect_disks.insert(disk));
    }

    /// Whether [`Self::tick`] is needed even with no transfers.
    pub fn has_suspects(&self) -> bool {
        self.nodes.values().any(|node| !node.suspect_disks.is_empty())
    }

    pub fn shut_out_by(&mut self, address: &Address) {
        self.nodes.get_mut(address).into_iter().for_each(|node| node.is_shut = true);
    }

    /// Whether it is for its credential that the client can't reach some node.
    pub fn is_shut_out(&self) -> bool {
        self.unreachable.keys().any(|address| self.nodes[address].is_shut)
    }

    pub fn try_to_reach(&mut self, disk: NamespaceId, address: &Address) {
        self.tried.insert(disk, address.clone());
    }

    /// The disks that were being tried at this node, which has answered a ping.
    pub fn reached(&mut self, address: &Address) -> Vec<NamespaceId> {
        self.tried.extract_if(.., |_, at| at == address).map(|(disk, _)| disk).collect()
    }

    /// The primary knows that these disks are not there. If one returns, a transfer will try it afresh.
    pub fn stop_trying(&mut self, away: &[(NamespaceId, Address)]) {
        for (disk, address) in away {
            if let Some((disks, _)) = self.unreachable.get_mut(address)
                && disks.remove(disk)
                && disks.is_empty()
            {
                self.unreachable.remove(address);
                self.nodes.get_mut(address).expect("a transfer to it began").ping_ignored_for = None;
                self.probe_at = self.next_report;
            }
        }
    }

    pub fn tick(&mut self, now: Time) -> Vec<(Address, Action)> {
        let (mut actions, mut unreached) = (Vec::new(), Vec::new());
        for (address, node) in &mut self.nodes {
            if node.transfers > 0 {
                actions.extend(node.tick(now, self.unreachable.contains_key(address)).map(|it| (address.clone(), it)));
                self.last_quiet = if node.quiet_for >= QUIET_AFTER { Some(now) } else { self.last_quiet };
            } else if !node.suspect_disks.is_empty() {
                node.quiet_for += TRANSFER_TICK;
                if node.quiet_for >= node.patience() {
                    (node.quiet_for, node.has_second_chance) = (Duration::ZERO, false);
                    unreached.extend(node.suspect_disks.iter().map(|&disk| (address.clone(), disk)));
                }
            }
        }
        unreached.into_iter().for_each(|(address, disk)| self.could_not_reach(now, &address, disk));
        actions
    }

    pub fn probe_at(&self) -> Option<Time> {
        (self.has_reported || !self.unreachable.is_empty()).then_some(self.probe_at)
    }

    /// Tries again each node that can't be reached.
    pub fn probe(&mut self, now: Time) -> Vec<(Address, Action)> {
        self.unreachable.retain(|_, (_, wanted_at)| now - *wanted_at < FORGET_AFTER);
        self.probe_at = now + PROBE_PERIOD;
        self.next_report = now + REPORT_GAP;
        self.has_reported = !self.unreachable.is_empty();
        let mut actions = Vec::new();
        let mut turns = Vec::from_iter(self.unreachable.keys().map(|address| (self.nodes[address].next_ping, address)));
        let under_way = turns.extract_if(.., |(next_ping, _)| *next_ping > now).count();
        turns.retain(|(_, address)| !self.nodes[*address].is_backed_off(now));
        turns.sort_unstable();
        for (_, address) in turns.into_iter().take(MAX_PROBES.saturating_sub(under_way)) {
            let node = self.nodes.get_mut(address).expect("a transfer to it began");
            let is_stuck = node.has_session && node.ping_ignored_for.is_some();
            actions.push((address.clone(), if is_stuck { node.redial(now, Failure::Silent) } else { node.ping(now) }));
        }
        actions
    }

    /// Those that the masters should keep this client's puts from.
    pub fn unreachable_disks(&self) -> Vec<(NamespaceId, Address)> {
        let disks = self.unreachable.iter().flat_map(|(at, (disks, _))| disks.iter().map(|&disk| (disk, at.clone())));
        disks.take(MAX_BATCH).collect()
    }
}
