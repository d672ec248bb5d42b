//! The clock, the hosts and the queue of events.
//!
//! An event belongs to one run of one process, and is lost if that process has died. It waits while the process is
//! frozen, or while the link that it must cross is cut.

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use kvkeep_protocol::{Address, MountGeneration, ObjectId, TenantId, Time, key_spaces::KeySpaceTag};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use twox_hash::XxHash3_64;

use crate::{
    Fault, Plan,
    bursts::Spells,
    clients::ClientHost,
    dialler::Dialler,
    groups::Membership,
    links::Links,
    masters::MasterHost,
    neighbour::Neighbour,
    new_cluster::Clusters,
    nodes::NodeHost,
    oracle::{Moment, Oracle},
    transfers::{Body, Transfers},
    upgrades::Rollout,
};

/// Masters come first, then disks, then a spare host for a cloned disk, then clients. The disks of one node start, stop
/// and freeze together, and share the first one's links.
pub type HostId = usize;

/// One run of the process on a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Process {
    pub host: HostId,
    boot: u32,
}

#[derive(Default)]
pub struct Host {
    /// How many racks on from its first it stands.
    pub racks_moved: usize,
    boot: u32,
    pub up: bool,
    pub frozen: bool,
    /// It stays down until an operator replaces it, or brings it in.
    pub lost: bool,
    /// How far its monotonic clock has jumped ahead.
    pub skew: Duration,
    pub wall_skew_s: i32,
}

struct Event {
    from: Option<HostId>,
    to: Option<Process>,
    act: Box<dyn FnOnce(&mut World)>,
}

pub struct World {
    pub plan: Plan,
    pub rng: SmallRng,
    pub now: Duration,
    pub trace: u64,
    pub hosts: Vec<Host>,
    /// Directed.
    pub cut: BTreeSet<(HostId, HostId)>,
    pub masters: BTreeMap<HostId, MasterHost>,
    pub nodes: BTreeMap<HostId, NodeHost>,
    pub clients: BTreeMap<HostId, ClientHost>,
    pub links: Links,
    pub transfers: Transfers,
    /// Every object that a client has begun to write.
    pub local_cache: BTreeMap<ObjectId, Body>,
    pub oracle: Oracle,
    /// Each mount that a primary has opened, with the nonce of that primary's promotion.
    pub opened_mounts: BTreeSet<(u64, MountGeneration)>,
    pub spells: Spells,
    /// In place of the masters' default.
    pub max_records: Option<u64>,
    pub rollout: Rollout,
    pub clusters: Clusters,
    pub neighbour: Option<Box<Neighbour>>,
    /// If it is one group of several.
    pub membership: Option<Membership>,
    /// Without a neighbour there are none, and a process hears every master.
    pub diallers: BTreeMap<HostId, Dialler>,
    /// False once the faults have stopped.
    pub stormy: bool,
    /// A master whose disk went bad and which has not caught up since. There is at most one.
    pub bad_master: Option<HostId>,
    /// A fault has begun that will take most masters' folders.
    pub is_turning_back: bool,
    /// For each of the operator's requests that is a purge, its tenant, its key space and when it was made.
    pub purges_asked: Vec<Option<(TenantId, Option<KeySpaceTag>, Moment)>>,
    queue: BTreeMap<(Duration, u64), Event>,
    waiting: Vec<Event>,
    scheduled: u64,
}

thread_local! {
    /// The group whose world is running, and its first client.
    static NAMING: Cell<(usize, HostId)> = const { Cell::new((0, 0)) };
}

/// Each group's servers have addresses of their own, and a client has the same in all.
pub fn name_hosts_in(group: usize, first_client: HostId) {
    NAMING.set((group, first_client));
}

pub fn address(host: HostId) -> Address {
    match NAMING.get() {
        (group @ 1.., first_client) if host < first_client => format!("group{group}:{host}").as_str().into(),
        _ => format!("host:{host}").as_str().into(),
    }
}

pub fn group_at(address: &Address) -> usize {
    let number = address.as_str().strip_prefix("group").and_then(|rest| rest.split_once(':'));
    number.map_or(0, |(number, _)| number.parse().expect("the simulator made this address"))
}

pub fn host_at(address: &Address) -> HostId {
    let (_, number) = address.as_str().split_once(':').expect("the simulator made this address");
    number.parse().expect("the simulator made this address")
}

impl World {
    pub fn new(plan: Plan) -> Self {
        let plan = plan.with_enough_nodes();
        let hosts = (0..plan.masters + plan.nodes + 1 + plan.clients).map(|_| Host::default()).collect();
        let mut world = Self {
            rng: SmallRng::seed_from_u64(plan.seed),
            plan,
            now: Duration::ZERO,
            trace: 0,
            hosts,
            cut: BTreeSet::new(),
            masters: BTreeMap::new(),
            nodes: BTreeMap::new(),
            clients: BTreeMap::new(),
            links: Links::default(),
            transfers: Transfers::default(),
            local_cache: BTreeMap::new(),
            oracle: Oracle::new(),
            opened_mounts: BTreeSet::new(),
            max_records: None,
            spells: Spells::default(),
            rollout: Rollout::default(),
            clusters: Clusters::default(),
            neighbour: None,
            membership: None,
            diallers: BTreeMap::new(),
            stormy: true,
            bad_master: None,
            is_turning_back: false,
            purges_asked: Vec::new(),
            queue: BTreeMap::new(),
            waiting: Vec::new(),
            scheduled: 0,
        };
        world.later(Duration::ZERO, World::init_if_wanted);
        world
    }

    pub fn master_hosts(&self) -> Range<HostId> {
        0..self.plan.masters
    }

    pub fn node_hosts(&self) -> Range<HostId> {
        self.plan.masters..self.spare_host()
    }

    pub fn spare_host(&self) -> HostId {
        self.plan.masters + self.plan.nodes
    }

    pub fn client_hosts(&self) -> Range<HostId> {
        self.spare_host() + 1..self.hosts.len()
    }

    /// The hosts that one process stands for.
    pub fn same_process(&self, host: HostId) -> Range<HostId> {
        let shared = self.plan.masters..self.lent_host().unwrap_or(self.spare_host());
        if !shared.contains(&host) {
            return host..host + 1;
        }
        let first = host - (host - shared.start) % self.plan.disks_per_node;
        first..shared.end.min(first + self.plan.disks_per_node)
    }

    pub fn boot(&mut self) {
        for host in self.master_hosts() {
            self.hosts[host].wall_skew_s = self.rng.random_range(0..=self.plan.wall_skew_s);
        }
        self.later(Duration::ZERO, World::watch_drains);
        if self.plan.key_spaces {
            self.later(Duration::ZERO, World::purge_key_spaces);
        }
        if self.plan.has_neighbour {
            self.found_neighbour();
        }
        let calm = match self.plan.nodes_come_after {
            Some(wait) => self.hold_back_nodes(wait),
            None => Duration::from_millis(500),
        };
        self.start_all();
        self.later(calm, World::follow_advice);
        if self.plan.loses_volumes {
            self.lose_volumes_soon();
        }
        self.later(calm, World::strike);
        if self.plan.upgrades {
            self.later(calm, World::roll_out);
        }
    }

    /// The lender is alone at first, and is away when the nodes come. Returns when that is.
    fn hold_back_nodes(&mut self, wait: Duration) -> Duration {
        let lender = self.lent_host().expect("the plan has one");
        let nodes = self.node_hosts().start..lender;
        self.hosts[nodes.clone()].iter_mut().for_each(|host| host.lost = true);
        self.later(wait, move |world| {
            world.oracle.upset(world.plan.lease);
            world.kill(lender, false);
            world.hosts[nodes].iter_mut().for_each(|host| host.lost = false);
            world.node_hosts().filter(|&host| host != lender).for_each(|host| world.start(host));
            // What the masters then go back to is a log that names no witnesses.
            if world.plan.faults.contains(&Fault::TurnBack) && world.rng.random() {
                world.turn_back();
            }
            let away = world.up_to(world.plan.faults_for - wait);
            world.later(away, move |world| world.start(lender));
        });
        wait
    }

    pub fn start_all(&mut self) {
        self.master_hosts().chain(self.node_hosts()).chain(self.client_hosts()).for_each(|host| self.start(host));
    }

    /// Does nothing if the host is up.
    pub fn start(&mut self, host: HostId) {
        if self.hosts[host].up || self.hosts[host].lost {
            return;
        }
        tracing::info!(host, now = ?self.now, "start");
        let hosts = self.same_process(host);
        for state in &mut self.hosts[hosts.clone()] {
            (state.boot, state.up, state.frozen) = (state.boot + 1, true, false);
        }
        if self.master_hosts().contains(&host) {
            return self.start_master(host);
        }
        if self.client_hosts().contains(&host) {
            self.start_client(host)
        } else {
            hosts.clone().for_each(|host| self.start_node(host))
        }
        if self.plan.has_neighbour {
            return self.start_dialler(hosts.start);
        }
        self.master_hosts().for_each(|master| self.dial(hosts.start, master));
    }

    /// After a power cut, unsynced writes are at risk and peers find out only when they time out.
    pub fn kill(&mut self, host: HostId, power_cut: bool) {
        if !self.hosts[host].up {
            return;
        }
        tracing::info!(host, power_cut, now = ?self.now, "kill");
        let noticed = if power_cut { self.up_to(Duration::from_millis(1500)) } else { Duration::ZERO };
        for host in self.same_process(host) {
            (self.hosts[host].up, self.hosts[host].frozen) = (false, false);
            self.close_links_of(host, noticed);
            self.end_visits_of(host);
            self.diallers.remove(&host);
            self.break_transfers_of(host, noticed, power_cut);
            if self.master_hosts().contains(&host) {
                self.stop_master(host, power_cut);
            } else if self.client_hosts().contains(&host) {
                self.clients.remove(&host);
            } else {
                self.stop_node(host, power_cut);
            }
        }
        self.release_waiting();
    }

    pub fn process(&self, host: HostId) -> Process {
        Process { host, boot: self.hosts[host].boot }
    }

    pub fn is_running(&self, process: Process) -> bool {
        self.hosts[process.host].up && self.process(process.host) == process
    }

    pub fn clock(&self, host: HostId) -> Time {
        Time(self.now + self.hosts[host].skew)
    }

    pub fn wall_clock(&self, host: HostId) -> Duration {
        Duration::from_secs(1_800_000_000_u32.saturating_add_signed(self.hosts[host].wall_skew_s).into()) + self.now
    }

    pub fn up_to(&mut self, longest: Duration) -> Duration {
        Duration::from_micros(self.rng.random_range(1..=longest.as_micros() as u64))
    }

    /// Mostly near `mean`, and now and then ten times as long.
    pub fn about(&mut self, mean: Duration) -> Duration {
        let spike = if self.rng.random_ratio(1, 50) { 10 } else { 1 };
        self.up_to(mean * 2) * spike
    }

    pub fn network_delay(&mut self) -> Duration {
        self.about(self.plan.delay)
    }

    pub fn disk_delay(&mut self) -> Duration {
        self.about(self.plan.disk_delay)
    }

    /// Usually nothing.
    pub fn stall(&mut self) -> Duration {
        if self.stormy && self.rng.random_bool(self.plan.stalls) {
            self.up_to(Duration::from_millis(2500))
        } else {
            Duration::ZERO
        }
    }

    fn schedule(&mut self, delay: Duration, event: Event) {
        self.scheduled += 1;
        self.queue.insert((self.now + delay, self.scheduled), event);
    }

    /// An act of the world's own.
    pub fn later(&mut self, delay: Duration, act: impl FnOnce(&mut World) + 'static) {
        self.schedule(delay, Event { from: None, to: None, act: Box::new(act) });
    }

    /// A step of the process that runs on this host now.
    pub fn step(&mut self, host: HostId, delay: Duration, act: impl FnOnce(&mut World) + 'static) {
        self.schedule(delay, Event { from: None, to: Some(self.process(host)), act: Box::new(act) });
    }

    /// A step that has to cross the network first, by a stream that retransmits until it gets through.
    pub fn send(&mut self, from: HostId, to: Process, extra: Duration, act: impl FnOnce(&mut World) + 'static) {
        let delay = self.network_delay() + extra;
        self.schedule(delay, Event { from: Some(from), to: Some(to), act: Box::new(act) });
    }

    /// Call after waking a host or healing a link.
    pub fn release_waiting(&mut self) {
        for event in std::mem::take(&mut self.waiting) {
            let delay = self.up_to(Duration::from_millis(2));
            self.schedule(delay, event);
        }
    }

    pub fn note(&mut self, value: u64) {
        self.trace = XxHash3_64::oneshot_with_seed(self.trace, &value.to_le_bytes());
    }

    /// Stops early at the first violation.
    pub fn run_for(&mut self, span: Duration) {
        let end = self.now + span;
        while self.oracle.violation.is_none() {
            if self.next_event_at().is_none_or(|at| at > end) {
                self.now = end;
                return;
            }
            self.run_next_event();
        }
    }

    pub fn next_event_at(&self) -> Option<Duration> {
        self.queue.first_key_value().map(|(&(at, _), _)| at)
    }

    pub fn run_next_event(&mut self) {
        let ((at, number), event) = self.queue.pop_first().expect("there is one");
        self.now = at;
        self.oracle.tick(at);
        match event.to {
            Some(to) if !self.is_running(to) => {}
            Some(to)
                if self.hosts[to.host].frozen || event.from.is_some_and(|from| self.cut.contains(&(from, to.host))) =>
            {
                self.waiting.push(event);
            }
            _ => {
                self.note(at.as_micros() as u64 ^ number << 32);
                let _span = tracing::info_span!("at", now = ?at, host = event.to.map(|to| to.host)).entered();
                (event.act)(self);
            }
        }
    }
}
