//! One master's part in the group.
//!
//! The library keeps terms, grants votes, matches logs, paces replication and advances the commit index. It is never
//! ticked, so its clock and its randomness decide nothing. This module decides when to call an election, and which
//! votes and acknowledgements the library gets to count.

mod durable;
mod election;
mod following;
mod founding;
mod growth;
mod leading;
mod library;
mod members;
mod read_back;
mod reads;
mod recoveries;
mod snapshots;
mod status;
mod transfer;
mod wall_clocks;
mod window;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use kvkeep_protocol::{
    Address, ClusterId, Time, VERSION,
    probe::{self, Guard},
};
use raft::Raft;
use rand::{Rng, SeedableRng, rngs::SmallRng};

pub(crate) use self::wall_clocks::Stamp;
pub use self::wall_clocks::WallClock;
use self::{
    durable::Durable,
    election::Election,
    following::{Backlog, Release},
    founding::Founding,
    growth::Growth,
    leading::Leading,
    snapshots::Snapshots,
    wall_clocks::{Heard, OwnClock},
    window::Window,
};
use crate::{
    Config, LogIndex, Output, PeerMessage, Restored,
    disk::Memo,
    entry::{BootId, DiskState, Payload, Position},
    log::Log,
    membership::{Membership, raft_id},
    message::{Body, Standing},
};

/// Bounds the masters that are remembered although the membership doesn't name them.
const MAX_PEERS: usize = 64;
/// How much log is handed over between two inputs, so that a master far behind still answers its peers.
const APPLY_BYTES: u64 = 1 << 20;

/// See the crate's documentation for how to drive it.
pub struct Consensus {
    config: Config,
    rng: SmallRng,
    raft: Raft<Log>,
    me: Standing,
    memo: Memo,
    /// Set once the cluster's creation is known to have committed.
    cluster: Option<ClusterId>,
    /// The membership in force: the log's latest, or else the listed masters.
    members: Membership,
    peers: BTreeMap<Address, Peer>,
    /// How long this process has been awake. Every timer runs on it, so that a stall here is blamed on no peer.
    clock: Duration,
    last_now: Time,
    own_clock: OwnClock,
    next_hello: Duration,
    /// The last master of another cluster to speak, and when.
    foreigner: Option<(Address, Duration)>,
    applied: LogIndex,
    apply_budget: u64,
    /// No more of the log is read back until then: for ever while a read is under way.
    reading_back: Option<Duration>,
    /// The entry that will end this boot's recovery.
    release: Option<Release>,
    backlog: Backlog,
    /// The latest in which another master has led this boot.
    followed_in_term: u64,
    last_ticket: u64,
    election: Election,
    founding: Option<Founding>,
    growth: Growth,
    refuses_recoveries: bool,
    lead: Option<Leading>,
    durable: Durable,
    snapshots: Snapshots,
    outputs: VecDeque<Output>,
}

struct Peer {
    id: u64,
    cluster: Option<ClusterId>,
    standing: Standing,
    heard: Option<Duration>,
    wall_clock: Heard,
    window: Window,
    /// Its link closed, and nothing has come since.
    closed: bool,
    /// It was still answering when its link closed, as when a process ends. A link also closes after long silence.
    hung_up: bool,
    /// It has applied entries that this log lacks, as this master found when it last led.
    has_diverged: bool,
    /// From its last `Hello`. Until the first, it may have been a voter in any term.
    unheard: BTreeSet<Address>,
    voter_since: Position,
    version: Option<String>,
    primary: Option<Address>,
}

impl Peer {
    fn new(address: &Address) -> Self {
        let (standing, unheard) = Default::default();
        let voter_since = Position { term: u64::MAX, index: u64::MAX };
        Self {
            id: raft_id(address),
            cluster: None,
            standing,
            heard: None,
            wall_clock: Heard::default(),
            window: Window::default(),
            closed: false,
            hung_up: false,
            has_diverged: false,
            unheard,
            voter_since,
            version: None,
            primary: None,
        }
    }
}

impl Consensus {
    /// The seed must be random, and new at every start.
    pub fn new(config: Config, restored: Restored, seed: [u8; 32], now: Time) -> Self {
        let Restored { hard, log, snapshot, increments } = restored;
        let mut rng = SmallRng::from_seed(seed);
        let me = Standing {
            boot: BootId(rng.random()),
            recovering: !probe::broken(Guard::Recovering),
            disk: hard.disk,
            loading: false,
            stuck: false,
            lagging: false,
            forced: log.recovery_at(LogIndex::MAX),
            prevailing: Default::default(),
            owner: None,
            is_copied: config.is_copied,
        };
        let mut this = Self {
            raft: library::start(&config.me, log, &hard),
            config,
            rng,
            me,
            memo: hard.memo,
            cluster: hard.cluster,
            members: Membership::default(),
            peers: BTreeMap::new(),
            clock: Duration::ZERO,
            last_now: now,
            own_clock: OwnClock::default(),
            next_hello: Duration::ZERO,
            foreigner: None,
            applied: 0,
            apply_budget: APPLY_BYTES,
            reading_back: None,
            release: None,
            backlog: Backlog::default(),
            followed_in_term: 0,
            last_ticket: 0,
            election: Election::default(),
            founding: None,
            growth: Growth::default(),
            refuses_recoveries: false,
            lead: None,
            durable: Durable::new(hard),
            snapshots: Snapshots::default(),
            outputs: VecDeque::new(),
        };
        if let Some((meta, size)) = snapshot {
            this.load_snapshot(meta, size);
            this.add_increments(increments);
        }
        this.refresh_members();
        if this.members.voters.len() == 1 && this.config.masters.len() > 1 {
            // A sole voter asks no one, so give a primary that knows better the time to speak.
            this.postpone_election();
        }
        if this.members.voters.len() == 1 {
            this.poll_no_sooner_than(this.config.dialled_within);
        }
        this
    }

    pub fn tick(&mut self, now: Time) {
        self.advance(now);
        self.me.stuck =
            self.durable.waiting_since().is_some_and(|since| self.clock - since > self.config.timings.stuck);
        if self.clock >= self.next_hello {
            self.next_hello = self.clock + self.config.timings.election / 4;
            self.greet();
        }
        self.tick_leading();
        self.tick_transfers();
    }

    pub fn receive(&mut self, now: Time, from: &Address, message: PeerMessage) {
        self.advance(now);
        if !self.admit(from, &message) {
            return;
        }
        let PeerMessage { term, sender, to_boot, body, .. } = message;
        let for_this_boot = to_boot == self.me.boot;
        // No entry reaches such a master if it is no member, so its terms and votes then count for nothing.
        let gives_way = self.gives_way(from);
        match body {
            Body::Hello { unheard, version, voter_since, primary, .. } => {
                let peer = self.peers.get_mut(from).expect("it was admitted");
                (peer.unheard, peer.voter_since) = (unheard, if gives_way { Position::default() } else { voter_since });
                (peer.version, peer.primary) = (Some(version), primary);
            }
            Body::Force { .. } => {}
            _ if gives_way && !self.members.is_member(from) => {}
            Body::Poll { round, last, founds } => self.on_poll(from, term, sender, round, last, founds),
            Body::Vote { last } => self.on_vote_request(from, term, last),
            Body::Heartbeat { .. }
            | Body::Append { .. }
            | Body::Confirm { .. }
            | Body::TakeOver
            | Body::SnapshotChunk { .. } => self.on_leader_message(from, term, for_this_boot, body),
            // The rest answer something, and an earlier boot's questions died with it.
            _ if !for_this_boot => {}
            Body::PollGranted { .. } if self.cannot_follow(from) => {}
            Body::PollGranted { round } => self.on_poll_granted(from, term, sender, round),
            Body::VoteGranted => self.on_vote_granted(from, term, sender),
            _ => self.on_follower_message(from, term, sender, body),
        }
        self.settle();
        self.learn_cluster();
    }

    /// The link that this peer sends on has closed. If it was the primary, an election starts at once.
    pub fn peer_closed(&mut self, now: Time, peer: &Address) {
        self.advance(now);
        let was_answering = self.is_reachable(peer);
        if let Some(known) = self.peers.get_mut(peer) {
            known.closed = true;
            known.hung_up |= was_answering;
            self.leader_gone(peer);
        }
    }

    /// Call until it returns `None`. Proposals and reads made since the last drain go out together.
    pub fn next_output(&mut self) -> Option<Output> {
        if self.outputs.is_empty() {
            self.end_recovery_if_due();
            self.notice_an_old_disk();
            self.run_election();
            self.run_leading();
            self.apply();
            self.tell_commit_if_idle();
            self.confirm_reads();
            self.snapshot_if_due();
            self.read_back_if_needed();
            self.store_and_send();
        }
        self.outputs.pop_front()
    }

    /// Whether more log may be waiting to be applied. A tick gets it going, and need not wait until one is due.
    pub fn has_backlog(&self) -> bool {
        self.apply_budget == 0
    }

    fn log(&self) -> &Log {
        self.raft.store()
    }

    fn own_standing(&self) -> Standing {
        Standing { prevailing: self.prevailing(), owner: self.memo.owner, ..self.me }
    }

    fn committed(&self) -> LogIndex {
        self.raft.raft_log.committed
    }

    fn advance(&mut self, now: Time) {
        self.clock += (now - self.last_now).min(2 * self.config.timings.heartbeat);
        self.last_now = self.last_now.max(now);
        self.apply_budget = APPLY_BYTES;
    }

    fn admit(&mut self, from: &Address, message: &PeerMessage) -> bool {
        let no_room = self.peers.len() >= MAX_PEERS && !self.peers.contains_key(from);
        if *from == self.config.me || no_room || !message.is_valid() {
            metrics::counter!("kvkeep_consensus_bad_messages_total").increment(1);
            return false;
        }
        let is_of_another_cluster = self.cluster.zip(message.cluster).is_some_and(|(ours, theirs)| ours != theirs);
        if is_of_another_cluster || self.is_of_refused_recovery(&message.sender) {
            if self.foreigner.replace((from.clone(), self.clock)).is_none() {
                tracing::error!(peer = %from, "ignoring a master whose disk belongs to another cluster");
            }
            return false;
        }
        if !self.is_reachable(from) {
            self.next_hello = self.clock;
        }
        let peer = self.peers.entry(from.clone()).or_insert_with(|| Peer::new(from));
        let restarted = peer.heard.is_some() && peer.standing.boot != message.sender.boot;
        peer.has_diverged &= !restarted && peer.standing.forced == message.sender.forced;
        let awake = peer.heard.filter(|_| !restarted).map_or(Duration::ZERO, |heard| self.clock - heard);
        (peer.standing, peer.heard, peer.closed) = (message.sender, Some(self.clock), false);
        (peer.hung_up, peer.cluster) = (false, message.cluster);
        let stamp = if message.to_boot == self.me.boot { message.stamp } else { message.stamp.without_echo() };
        peer.wall_clock = peer.wall_clock.then(stamp, self.last_now, awake);
        // A backup that 0.5.0 has recovered elsewhere greets any master that dials it, and is no member.
        if self.members.is_member(from) || !matches!(message.body, Body::Hello { .. }) {
            self.stand_down_for(message.sender.prevailing);
        }
        if restarted {
            self.leader_gone(from);
        }
        true
    }

    fn greet(&mut self) {
        let (clock, memory) = (self.clock, self.config.timings.stuck);
        self.foreigner.take_if(|(_, heard)| clock - *heard > memory);
        self.peers
            .retain(|who, peer| self.members.is_member(who) || peer.heard.is_some_and(|heard| clock - heard < memory));
        let has_listened = clock >= 2 * self.config.timings.election;
        let unheard =
            self.members.members().into_iter().filter(|who| has_listened && !self.is_reachable(who)).cloned().collect();
        let since = self.log().position(self.membership_index()).unwrap_or(self.log().base());
        let hello = Body::Hello {
            unheard,
            version: VERSION.into(),
            voter_since: if self.members.is_voter(&self.config.me) { since } else { Position::default() },
            primary: self.primary().cloned(),
            leaving: None,
        };
        for who in self.peers() {
            self.send(&who, hello.clone());
        }
    }

    fn is_reachable(&self, who: &Address) -> bool {
        let recent = |heard| self.clock - heard < 2 * self.config.timings.election;
        *who == self.config.me || self.peers.get(who).is_some_and(|peer| !peer.closed && peer.heard.is_some_and(recent))
    }

    /// A log may begin in an earlier cluster, which an operator has given up, so the leader's word comes first. This runs
    /// after each message, since the leader may be gone by the time that its entries are applied.
    fn learn_cluster(&mut self) {
        if self.cluster.is_none() {
            let leaders = self.election.leader.as_ref().and_then(|(leader, _)| self.peers.get(leader)?.cluster);
            self.cluster = self.log().membership_at(self.committed()).map(|(_, it)| leaders.unwrap_or(it.cluster));
        }
    }

    fn apply(&mut self) {
        let committed = self.committed();
        self.learn_cluster();
        if self.snapshots.is_loading() {
            self.me.loading = true;
            return;
        }
        // Committed entries are durable on a majority, so they need not wait for this master's own sync.
        for (index, entry) in self.raft.store().after(self.applied).take_while(|(index, _)| *index <= committed) {
            if self.apply_budget == 0 {
                break;
            }
            (self.applied, self.apply_budget) = (index, self.apply_budget.saturating_sub(entry.weight()));
            if let Payload::Proposal(bytes) = &entry.payload {
                self.outputs.push_back(Output::Apply { index, bytes: bytes.clone() });
            }
        }
        self.me.loading &= self.applied < committed;
        self.announce_if_due();
    }

    fn stop_recovering(&mut self) {
        if self.me.recovering {
            tracing::info!(term = self.raft.term, "recovered: this master's votes and acknowledgements now count");
        }
        (self.me.recovering, self.me.disk, self.release) = (false, DiskState::Intact, None);
        self.me.is_copied = false;
        self.memo.owner = Some(raft_id(&self.config.me));
    }
}
