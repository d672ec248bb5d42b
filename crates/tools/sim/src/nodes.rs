//! Drives the production [`Node`], as the real server does.

mod reports;

use std::{cell::Cell, collections::BTreeMap, io, rc::Rc, time::Duration};

use kvkeep_node::{Config, Disk, Effect, MemoryDisk, Node, WriteId};
use kvkeep_protocol::{
    ConnectionId, Epoch, InstanceId, MountGeneration, Principal, Time,
    control::{FromMaster, ToMaster},
    data::TransferId,
    limits::{BLOCK_BYTES, HEARTBEAT},
    mount::{Gauge, Load},
    mount::{Health, NodeMessage},
    probe,
};
use rand::Rng;

use crate::world::{HostId, World, address};

/// Twice what every key of both tenants and every put under way can take.
const ROOMY_BYTES: u64 = 8 << 20;

/// A disk that can be told to put its next write in the wrong place, and say that all went well.
#[derive(Default)]
pub struct FaultyDisk {
    pub memory: MemoryDisk,
    pub misdirect_to: Cell<Option<u64>>,
    pub misdirected: Cell<bool>,
    /// Zero, unless it was made by copying a file. A snapshot of the drive keeps the number.
    born: u64,
}

impl Disk for FaultyDisk {
    fn size(&self) -> io::Result<u64> {
        self.memory.size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.memory.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let Some(elsewhere) = self.misdirect_to.take() else { return self.memory.write_at(offset, bytes) };
        self.misdirected.set(true);
        let blocks = (self.size()? - bytes.len() as u64) / BLOCK_BYTES + 1;
        self.memory.write_at(elsewhere % blocks * BLOCK_BYTES, bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.memory.sync()
    }

    fn allocate(&self, size: u64) -> io::Result<()> {
        self.memory.allocate(size)
    }
}

#[derive(Default)]
pub struct NodeHost {
    pub disk: Rc<FaultyDisk>,
    pub backup: Option<Vec<u8>>,
    pub node: Option<Node>,
    /// What it reports while no faults strike.
    pub steady_load: Load,
    /// The last fence that it answered.
    pub fenced: (Epoch, MountGeneration),
    /// Until the disk opens.
    report: Option<reports::WholeReport>,
    /// How far its clock has jumped during trial reads, which then seem to have taken that long.
    pub jumps_in_trials: Duration,
    /// Writes that wait for a sync.
    pub unsynced: BTreeMap<WriteId, TransferId>,
}

impl World {
    /// A copy of a file, or of its whole drive, as the plan says.
    pub fn disk_with(&mut self, image: Vec<u8>) -> Rc<FaultyDisk> {
        let born = if self.plan.copies_files { self.rng.random::<u32>().into() } else { 0 };
        Rc::new(FaultyDisk { memory: MemoryDisk::from_image(image), born, ..FaultyDisk::default() })
    }

    pub fn lent_host(&self) -> Option<HostId> {
        self.plan.lender.then(|| self.spare_host() - 1)
    }

    pub fn principal(&self, host: HostId) -> Principal {
        if self.client_hosts().contains(&host) {
            Principal::Tenant(self.tenant_of(host))
        } else if self.lent_host() == Some(host) {
            Principal::Tenant(self.tenant_of(self.client_hosts().start))
        } else {
            Principal::Node
        }
    }

    pub fn start_node(&mut self, host: HostId) {
        let only_tenant = if let Principal::Tenant(tenant) = self.principal(host) { Some(tenant) } else { None };
        let (instance, address) = (InstanceId::new(host as u64, self.rng.random()), address(host));
        let mut config = Config {
            instance,
            host: self.same_process(host).start.to_string(),
            rack: self.rack_label(host),
            address,
            path: format!("disk {host}"),
            stamp: 1 + self.nodes.get(&host).map_or(0, |state| state.disk.born),
            write_budget: (self.plan.has_witness && host == self.node_hosts().start).then_some(0),
            only_tenant,
        };
        let size = if self.plan.roomy && host == self.node_hosts().start { ROOMY_BYTES } else { self.plan.disk_bytes };
        let state = self.nodes.entry(host).or_default();
        state.disk.memory.set_failing(false);
        if kvkeep_node::inspect(&*state.disk).is_err() {
            state.disk.memory.set_unreadable(false);
        }
        state.disk.misdirect_to.set(None);
        let mut node = Node::open(&*state.disk, config.clone()).unwrap_or_else(|_| {
            // The file is new, or so damaged that an operator deletes it.
            probe::reached("sim: formatted a disk");
            (state.disk, config.stamp) = (Rc::default(), 1);
            kvkeep_node::format(&*state.disk, size, self.rng.random::<u128>().into()).expect("the disk works");
            Node::open(&*state.disk, config).expect("it was just formatted")
        });
        self.clusters.in_settings.into_iter().for_each(|cluster| node.settings_name(cluster));
        state.node = Some(node);
        self.tick_node(host);
    }

    pub fn stop_node(&mut self, host: HostId, power_cut: bool) {
        let state = self.nodes.get_mut(&host).expect("it was up");
        state.node = None;
        state.unsynced.clear();
        if power_cut {
            let survival = self.rng.random();
            state.disk.memory.crash(|| self.rng.random_bool(survival));
        }
    }

    fn tick_node(&mut self, host: HostId) {
        self.step(host, HEARTBEAT / 2, move |world| world.tick_node(host));
        // Any load must be safe, so nodes claim one at random, and keep to it for a second or two.
        if !self.stormy || self.rng.random_ratio(1, 15) {
            let load = if self.stormy { self.random_load() } else { self.nodes[&host].steady_load };
            self.drive_node(host, |node, _| node.set_load(load));
        }
        let wall = self.wall_clock(host);
        self.drive_node(host, |node, now| {
            node.set_wall_clock(now, wall);
            node.tick(now);
        });
    }

    fn random_load(&mut self) -> Load {
        let mut gauge = || match self.rng.random_range(0..8) {
            0 => Gauge { rate: 100, moved: 100, queued: self.rng.random_range(0..200) },
            1 => Gauge { rate: 100, moved: self.rng.random_range(0..100), queued: 0 },
            _ => Gauge::default(),
        };
        let mut load = Load { send: gauge(), receive: gauge(), read: gauge(), write: gauge(), ..Load::default() };
        // Few of these small objects are worth a copy, so one node in three is far behind with its reads.
        if self.rng.random_ratio(1, 3) {
            load.send = Gauge { rate: 100, moved: 100, queued: 100 };
        }
        load
    }

    pub fn disk(&self, host: HostId) -> Rc<FaultyDisk> {
        self.nodes[&host].disk.clone()
    }

    /// `None` is the end of the connection.
    pub fn deliver_to_node(&mut self, host: HostId, connection: ConnectionId, message: Option<FromMaster>) {
        self.drive_node(host, |node, now| match message {
            Some(message) => node.on_master(now, connection, message),
            None => node.on_closed(now, connection),
        });
    }

    pub fn drive_node<T>(&mut self, host: HostId, act: impl FnOnce(&mut Node, Time) -> T) -> T {
        let now = self.clock(host);
        let state = self.nodes.get_mut(&host).expect("it is up");
        let node = state.node.as_mut().expect("it is up");
        if state.disk.misdirected.take() {
            self.oracle.miswritten(node.namespace());
        }
        let (former, cluster) = (node.namespace(), node.cluster());
        let result = act(node, now);
        let level = node.level();
        if node.namespace() != former && node.cluster() != cluster {
            state.fenced = Default::default();
            self.oracle.moved(former, node.namespace());
        } else if node.namespace() != former {
            let (id, mut unproven) = (node.namespace(), Vec::new());
            for catalog in self.masters.values().filter_map(|it| Some(it.running.as_ref()?.master.catalog())) {
                let Some(disk) = catalog.namespace_number(former).map(|disk| catalog.freeze(disk)) else { continue };
                let records =
                    disk.records().filter(|(_, record)| record.is_adopted() || !node.holds(record.generation));
                unproven.extend(records.map(|(_, record)| record.generation));
            }
            self.oracle.took_new_id(former, id, &unproven);
        }
        self.check_report_once_open(host);
        self.check_nodes_level(host, level);
        self.carry_out_for_node(host, now);
        result
    }

    fn carry_out_for_node(&mut self, host: HostId, now: Time) {
        let node = self.nodes.get_mut(&host).and_then(|state| state.node.as_mut()).expect("it is up");
        let (effects, flush) = (node.take_effects(), node.begin_flush(now));
        if let Some(mut trial) = node.begin_trial_read(now) {
            let (reading, skew) = (self.disk_delay(), self.hosts[host].skew);
            self.step(host, reading, move |world| {
                trial.run(&*world.disk(host));
                let jumped = world.hosts[host].skew - skew;
                world.nodes.entry(host).or_default().jumps_in_trials += jumped;
                world.drive_node(host, |node, now| node.finish_trial_read(now, trial));
            });
        }
        if let Some(flush) = flush {
            let (writing, syncing) = (self.disk_delay(), self.disk_delay() + self.stall() / 2);
            self.step(host, writing, move |world| {
                let written = flush.write(&*world.disk(host));
                world.drive_node(host, |_, _| {});
                world.step(host, syncing, move |world| {
                    let succeeded = written.and_then(|()| flush.sync(&*world.disk(host))).is_ok();
                    world.drive_node(host, |node, now| node.finish_flush(now, flush, succeeded));
                });
            });
        }
        for effect in effects {
            match effect {
                Effect::Send(connection, mut message) => {
                    if let ToMaster::Node(_, NodeMessage::Mount(mount)) = &mut message {
                        mount.release = self.release_of(host);
                    }
                    if let ToMaster::Node(
                        namespace,
                        NodeMessage::Report { mount, .. } | NodeMessage::Digests { mount, .. },
                    ) = message
                    {
                        self.reporting(host, namespace, mount);
                    }
                    if let ToMaster::Node(namespace, NodeMessage::Fenced { epoch, mount }) = message {
                        self.clusters.fenced(namespace);
                        self.nodes.entry(host).or_default().fenced = (epoch, mount);
                    }
                    // A sync that hangs for a second takes a disk out of placement, as a failed one does.
                    if let ToMaster::Node(
                        _,
                        NodeMessage::Heartbeat(Health::ReadOnly | Health::Stalled | Health::Behind | Health::Failed, _),
                    ) = message
                    {
                        self.oracle.upset(self.plan.lease);
                    }
                    if let ToMaster::Node(namespace, NodeMessage::Mount(mount)) = &message {
                        self.oracle.check_mark(*namespace, mount.seen.map(|mark| (mark.epoch, mark.position)));
                        self.send_false_mark(connection, mount);
                    }
                    if let ToMaster::Node(namespace, NodeMessage::Witnessed(mark)) = message {
                        self.oracle.witnessed(namespace, (mark.epoch, mark.position));
                    }
                    if let ToMaster::Node(namespace, NodeMessage::Erased(below)) = message {
                        self.oracle.erased(namespace, below, &self.disk(host).memory.image());
                    }
                    self.send_up(connection, message);
                }
                Effect::WriteDone(write, reply) => {
                    let transfer = self.nodes.get_mut(&host).and_then(|state| state.unsynced.remove(&write));
                    self.answer(transfer.expect("a finished write waits here"), host, reply);
                }
                Effect::Copy(order) => {
                    self.step(host, Duration::ZERO, move |world| world.fetch_for_copy(host, order, 0))
                }
            }
        }
    }
}
