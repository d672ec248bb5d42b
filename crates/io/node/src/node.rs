//! A running node, and the threads that it always has: master links, heartbeats, lanes, and a flusher for each disk.

use std::{
    io, mem,
    path::PathBuf,
    process,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc,
    },
    thread::{self, Thread},
    time::{Duration, Instant},
};

use kvkeep_net::{Endpoint, LinkEvent, LinkSender, MasterLinks, Rejection, Role, Threads};
use kvkeep_node::{Disk, Stopped};
use kvkeep_protocol::{
    Address, ClusterId, NamespaceId, Principal, TenantId,
    control::{Announce, FromMaster},
    data::{Read, Refusal},
    limits::HEARTBEAT,
    mount::Health,
};
use metrics::{Histogram, counter, gauge, histogram};
use rustix::rand::{GetRandomFlags, getrandom};

use crate::{
    Config, DiskConfig, DiskProblem, Error,
    buffer::Pool,
    connections::{self, Connections},
    copier::{self, CopyQueue},
    file::DiskFile,
    fork::ParentOnly,
    pacer::Pacer,
    read::{RamCache, Reading},
    session::Schedulers,
    volume::Volume,
};

/// Threads for lanes, at most. One moves 2 to 4 GB/s.
const MAX_THREADS: usize = 16;
/// Chunks that one lane or write may have on their way from or to a device, until this many buffers are in use in all.
const DEPTH: usize = 8;
const DEEP_BUFFERS: usize = 256;
const SWEEP_EVERY: Duration = Duration::from_secs(1);
/// After this a stop returns anyway. A thread that is stuck in the disk keeps the file locked until it comes back.
const STOP_WAIT: Duration = Duration::from_secs(6);

/// Dropping it stops the node and unlocks its disks. In a forked child it does nothing, and every disk reads as failed.
pub struct Node {
    address: Address,
    namespaces: Vec<NamespaceId>,
    process: u32,
    running: Option<(Arc<Shared>, MasterLinks, Thread, Threads)>,
}

/// Reads a node's disks from inside its own process, with no socket.
#[derive(Clone)]
pub struct LocalDisks(Weak<Shared>);

impl LocalDisks {
    pub fn read(&self, tenant: TenantId, read: &Read) -> Result<Arc<Reading>, Refusal> {
        Reading::begin(&self.0.upgrade().ok_or(Refusal::UnknownNamespace)?, &Principal::Tenant(tenant), read)
    }
}

#[derive(Clone, Debug)]
pub struct DiskStatus {
    pub path: PathBuf,
    pub namespace: NamespaceId,
    pub state: DiskState,
    pub objects: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskState {
    /// Waiting for a primary to open it.
    Mounting,
    Open,
    /// Its writes fail or it does not answer. It recovers unaided.
    Failing,
    Stopped(Stopped),
}

pub(crate) struct Shared {
    pub endpoint: Endpoint,
    pub volumes: Vec<Arc<Volume>>,
    pub connections: Connections,
    pub schedulers: Schedulers,
    pub buffers: Arc<Pool>,
    pub cache: RamCache,
    pub read_seconds: Histogram,
    pub write_seconds: Histogram,
    pub sending: Pacer,
    pub receiving: Pacer,
    stopping: AtomicBool,
}

impl Node {
    /// Locks the disks, formats any that is missing or empty, and reads their indexes. The mounts go on in the
    /// background, so the masters need not be up.
    pub fn start(config: Config) -> Result<Self, Error> {
        let listen = config.listen_address();
        let listener = config.endpoint.bind(&listen)?;
        let bound = listener.local_addr()?;
        let address = match (&config.advertise, listen.rsplit_once(':')) {
            (Some(advertised), _) => advertised.clone(),
            (None, Some((host, _))) if !bound.ip().is_unspecified() => {
                format!("{host}:{}", bound.port()).as_str().into()
            }
            (None, _) => return Err(Error::NeedsAdvertise(listen)),
        };

        let (copies, copy_orders) = tokio::sync::mpsc::unbounded_channel();
        let volumes = open_volumes(&config, &address, &copies)?;
        let namespaces = volumes.iter().map(|volume| volume.namespace).collect();
        let shared = Arc::new(Shared {
            endpoint: config.endpoint.clone(),
            volumes,
            connections: Connections::default(),
            schedulers: Schedulers::default(),
            buffers: Arc::default(),
            cache: RamCache::new(config.cache_bytes),
            read_seconds: histogram!("kvkeep_node_read_seconds"),
            write_seconds: histogram!("kvkeep_node_write_seconds"),
            sending: Pacer::new(config.bandwidth, counter!("kvkeep_node_read_bytes_total")),
            receiving: Pacer::new(config.bandwidth, counter!("kvkeep_node_written_bytes_total")),
            stopping: AtomicBool::new(false),
        });

        let threads = Threads::start("kvkeep-lane", MAX_THREADS)?;
        let inside = threads.handle().enter();
        listener.set_nonblocking(true)?;
        tokio::spawn(connections::keep_accepting(shared.clone(), ParentOnly::new(listener.try_into()?)?));
        tokio::spawn(connections::keep_ticking(shared.clone()));
        tokio::spawn(copier::keep_copying(shared.clone(), copy_orders));
        drop(inside);

        let for_links = shared.clone();
        let sink = move |links: &LinkSender, event| on_link_event(&for_links, links, event);
        let links = MasterLinks::start(config.endpoint, &config.masters, sink)?;
        let heartbeat = spawn("kvkeep-beat", &shared, keep_beating)?;
        // From here on, a failure stops what has been started.
        let running = Some((shared, links, heartbeat, threads));
        let node = Self { address, namespaces, process: process::id(), running };
        let shared = node.shared().expect("it was just started");
        for volume in &shared.volumes {
            spawn("kvkeep-flush", volume, |volume| volume.keep_flushing())?;
        }
        Ok(node)
    }

    /// The address that clients dial.
    pub fn address(&self) -> &Address {
        &self.address
    }

    /// One for each disk, in the order given.
    pub fn namespaces(&self) -> &[NamespaceId] {
        &self.namespaces
    }

    pub fn local_disks(&self) -> LocalDisks {
        LocalDisks(self.shared().map(Arc::downgrade).unwrap_or_default())
    }

    /// Whether no disk can take a put, and waiting for a mount will not change that.
    pub fn has_failed(&self) -> bool {
        self.disks().iter().all(|disk| matches!(disk.state, DiskState::Failing | DiskState::Stopped(_)))
    }

    /// Never waits for a disk.
    pub fn disks(&self) -> Vec<DiskStatus> {
        self.shared().map_or_else(Vec::new, |shared| shared.volumes.iter().map(|volume| status(volume)).collect())
    }

    fn shared(&self) -> Option<&Arc<Shared>> {
        self.running.as_ref().filter(|_| self.process == process::id()).map(|(shared, ..)| shared)
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        let Some((shared, links, heartbeat, threads)) = self.running.take() else { return };
        if self.process != process::id() {
            // The threads are the parent's, and so is any lock that one of them held at the fork.
            return mem::forget((shared, links, heartbeat, threads));
        }
        shared.stopping.store(true, Relaxed);
        drop(links);
        heartbeat.unpark();
        shared.volumes.iter().for_each(|volume| volume.close());
        drop(threads);
        // Being the last owner means that the files are unlocked when this returns.
        let deadline = Instant::now() + STOP_WAIT;
        let in_use = || Arc::strong_count(&shared) > 1 || shared.volumes.iter().any(|one| Arc::strong_count(one) > 1);
        while in_use() && Instant::now() < deadline {
            thread::sleep(Duration::from_millis(1));
        }
    }
}

impl Shared {
    pub fn volume(&self, namespace: NamespaceId) -> Result<&Arc<Volume>, Refusal> {
        self.volumes.iter().find(|volume| volume.namespace == namespace).ok_or(Refusal::UnknownNamespace)
    }

    /// How many chunks one lane or write may have in flight on this disk.
    pub fn depth(&self, volume: &Volume) -> usize {
        if volume.file.is_in_ram() || self.buffers.in_use() >= DEEP_BUFFERS { 1 } else { DEPTH }
    }

    pub fn is_stopping(&self) -> bool {
        self.stopping.load(Relaxed)
    }
}

pub(crate) fn spawn<T: Send + Sync + 'static>(name: &str, with: &Arc<T>, run: fn(&Arc<T>)) -> io::Result<Thread> {
    let with = with.clone();
    Ok(thread::Builder::new().name(name.into()).stack_size(512 << 10).spawn(move || run(&with))?.thread().clone())
}

pub(crate) fn count_refusal(of: &'static str, refusal: Refusal) {
    let reason = match refusal {
        Refusal::Absent => "absent",
        Refusal::Corrupt => "corrupt",
        Refusal::NotOpen => "not_open",
        Refusal::Fenced => "fenced",
        Refusal::Overloaded => "overloaded",
        Refusal::DiskFailed => "disk_failed",
        Refusal::UnknownNamespace => "unknown_namespace",
        Refusal::Malformed => "malformed",
    };
    counter!("kvkeep_node_refusals_total", "of" => of, "reason" => reason).increment(1);
}

pub(crate) fn random_id<Id: From<u128>>() -> io::Result<Id> {
    let mut bytes = [0; 16];
    getrandom(&mut bytes, GetRandomFlags::empty())?;
    Ok(u128::from_le_bytes(bytes).into())
}

/// The cluster that the masters belong to, if one of them says so soon.
fn masters_cluster(config: &Config) -> Option<ClusterId> {
    let (sender, announced) = mpsc::channel();
    let sink = move |_: &LinkSender, event| {
        if let LinkEvent::Message(_, FromMaster::Announce(Announce { cluster: Some(cluster), .. })) = event {
            let _ = sender.send(cluster);
        }
    };
    let _links = MasterLinks::start(config.endpoint.clone(), &config.masters, sink).ok()?;
    announced.recv_timeout(Duration::from_secs(2)).ok()
}

fn open_volumes(config: &Config, address: &Address, copies: &CopyQueue) -> Result<Vec<Arc<Volume>>, Error> {
    let open = |disk: &DiskConfig| -> Result<Volume, DiskProblem> {
        let (began, file) = (Instant::now(), DiskFile::open(disk, || masters_cluster(config))?);
        let size = file.metadata().size()? as f64;
        let logic = kvkeep_node::Config {
            instance: random_id()?,
            address: address.clone(),
            host: config.host_label(),
            path: std::path::absolute(&disk.path)?.to_string_lossy().into_owned(),
            write_budget: config.write_budget.map(|drive_writes| (drive_writes * size) as u64),
            only_tenant: if let Role::Tenant(name) = config.endpoint.role() { Some(TenantId::of(name)) } else { None },
        };
        let node = kvkeep_node::Node::open(&file.metadata(), logic)?;
        let (namespace, objects, took) = (node.namespace(), node.objects(), began.elapsed());
        tracing::info!(path = %disk.path.display(), %namespace, objects, ?took, "read the disk's index");
        Ok(Volume::new(disk.path.clone(), file, node, copies.clone()))
    };
    let opened: Vec<_> = thread::scope(|scope| {
        let opening: Vec<_> = config.disks.iter().map(|disk| scope.spawn(|| open(disk))).collect();
        opening.into_iter().map(|thread| thread.join().expect("opening a disk does not panic")).collect()
    });
    let mut volumes: Vec<Arc<Volume>> = Vec::new();
    for (volume, disk) in opened.into_iter().zip(&config.disks) {
        let volume = volume.map_err(|problem| problem.at(&disk.path))?;
        if volumes.iter().any(|other| other.namespace == volume.namespace) {
            return Err(DiskProblem::Duplicate.at(&disk.path));
        }
        volumes.push(Arc::new(volume));
    }
    Ok(volumes)
}

fn status(volume: &Volume) -> DiskStatus {
    let status = |state, objects| DiskStatus { path: volume.path.clone(), namespace: volume.namespace, state, objects };
    // A lender's own thread asks this, and must outlive a bug in the node.
    if volume.is_broken() {
        return status(DiskState::Failing, 0);
    }
    volume.step(|node, now| {
        let state = match node.stopped() {
            Some(why) => DiskState::Stopped(why),
            None if node.health(now) != Health::Good => DiskState::Failing,
            None if node.is_open() => DiskState::Open,
            None => DiskState::Mounting,
        };
        status(state, node.objects())
    })
}

fn on_link_event(shared: &Arc<Shared>, links: &LinkSender, event: LinkEvent) {
    match event {
        LinkEvent::Up(_) => shared.volumes.iter().for_each(|volume| drop(volume.links.set(links.clone()))),
        LinkEvent::Message(connection, message @ FromMaster::Node(namespace, _)) => {
            let Ok(volume) = shared.volume(namespace) else { return };
            volume.step(|node, now| {
                node.on_master(now, connection, message);
                // Until a primary has accepted a disk, the cluster that it names may be the wrong one.
                if let Some(cluster) = node.cluster().filter(|_| node.is_open()) {
                    shared.endpoint.set_cluster(cluster);
                }
            });
        }
        LinkEvent::Message(connection, message) => {
            for volume in &shared.volumes {
                volume.step(|node, now| node.on_master(now, connection, message.clone()));
            }
        }
        LinkEvent::Down(connection) => {
            shared.volumes.iter().for_each(|volume| volume.step(|node, now| node.on_closed(now, connection)));
        }
        LinkEvent::Rejected(_, Rejection::Cluster { listener, .. }) => {
            shared.volumes.iter().for_each(|volume| volume.step(|node, _| node.met_foreign_cluster(listener)));
        }
        LinkEvent::Rejected(master, rejection) => tracing::error!(%master, "can't join a master: {rejection}"),
    }
}

fn keep_beating(shared: &Arc<Shared>) {
    let mut next_sweep = Instant::now();
    while !shared.is_stopping() {
        let waits = shared.volumes.iter().map(|volume| volume.step(|node, now| node.tick(now) - now));
        let wait = waits.min().unwrap_or(HEARTBEAT);
        if Instant::now() >= next_sweep {
            next_sweep = Instant::now() + SWEEP_EVERY;
            shared.buffers.trim();
            publish_gauges(shared);
        }
        thread::park_timeout(wait);
    }
}

fn publish_gauges(shared: &Shared) {
    gauge!("kvkeep_node_connections").set(shared.connections.count() as f64);
    gauge!("kvkeep_node_cache_bytes").set(shared.cache.bytes() as f64);
    gauge!("kvkeep_node_transfers").set(shared.schedulers.transfers() as f64);
    for DiskStatus { namespace, state, objects, .. } in shared.volumes.iter().map(|volume| status(volume)) {
        let labels = [("namespace", namespace.to_string())];
        gauge!("kvkeep_node_objects", &labels).set(objects as f64);
        gauge!("kvkeep_node_disk_open", &labels).set(u8::from(state == DiskState::Open));
        gauge!("kvkeep_node_disk_failing", &labels).set(u8::from(state == DiskState::Failing));
    }
}
