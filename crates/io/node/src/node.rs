//! A running node, and the threads that it always has: master links, heartbeats, lanes, and a flusher for each disk.

use std::{
    io, mem,
    net::TcpListener,
    process,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread::{self, Thread},
    time::{Duration, Instant},
};

use kvkeep_net::{Endpoint, LinkEvent, LinkSender, MasterLinks, Rejection};
use kvkeep_node::BUFFER_BYTES;
use kvkeep_protocol::{NamespaceId, control::FromMaster, data::Refusal, limits::HEARTBEAT};
use metrics::{Histogram, counter, gauge, histogram};
use rustix::rand::{GetRandomFlags, getrandom};

use crate::{
    Config, Error,
    buffer::Pool,
    connections::{self, Connections},
    copier::{self, CopyOrders},
    disks::{DiskState, DiskStatus, status},
    fork::ParentOnly,
    lane_threads::LaneThreads,
    pacer::Pacer,
    read::RamCache,
    session::Schedulers,
    volume::Volume,
};

/// Chunks that one lane or write may have on their way from or to a device, until this many buffers are in use in all.
const DEPTH: usize = 16;
const DEEP_BUFFERS: usize = 256;
const SWEEP_EVERY: Duration = Duration::from_secs(1);
/// After this a stop returns anyway. A thread that is stuck in the disk keeps the file locked until it comes back.
const STOP_WAIT: Duration = Duration::from_secs(6);

/// Dropping it stops the threads. In a forked child it does nothing.
pub(crate) struct Server {
    process: u32,
    running: Option<(Arc<Shared>, MasterLinks, Thread, LaneThreads)>,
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

impl Server {
    pub fn start(
        config: Config,
        listener: TcpListener,
        volumes: Vec<Arc<Volume>>,
        copy_orders: CopyOrders,
    ) -> Result<Self, Error> {
        let shared = Arc::new(Shared {
            endpoint: config.endpoint.clone(),
            volumes,
            connections: Connections::default(),
            schedulers: Schedulers::default(),
            buffers: Pool::new(BUFFER_BYTES),
            cache: RamCache::new(config.cache_bytes),
            read_seconds: histogram!("kvkeep_node_read_seconds"),
            write_seconds: histogram!("kvkeep_node_write_seconds"),
            sending: Pacer::new(config.bandwidth, counter!("kvkeep_node_read_bytes_total")),
            receiving: Pacer::new(config.bandwidth, counter!("kvkeep_node_written_bytes_total")),
            stopping: AtomicBool::new(false),
        });

        let threads = LaneThreads::start()?;
        let inside = threads.handle().enter();
        listener.set_nonblocking(true)?;
        let (listener, spawner) = (ParentOnly::new(listener.try_into()?)?, threads.spawner());
        tokio::spawn(connections::keep_accepting(shared.clone(), listener, spawner.clone()));
        tokio::spawn(connections::keep_ticking(shared.clone()));
        tokio::spawn(copier::keep_copying(shared.clone(), copy_orders, spawner.clone()));
        drop(inside);

        let for_links = shared.clone();
        let sink = move |links: &LinkSender, event| on_link_event(&for_links, links, event);
        let links = MasterLinks::start(config.endpoint, &config.masters, sink)?;
        let heartbeat = spawn("kvkeep-beat", &shared, keep_beating)?;
        // From here on, a failure stops what has been started.
        let running = Some((shared, links, heartbeat, threads));
        let node = Self { process: process::id(), running };
        let shared = node.shared().expect("it was just started");
        for volume in &shared.volumes {
            spawn("kvkeep-flush", volume, |volume| volume.keep_flushing())?;
        }
        Ok(node)
    }

    pub fn shared(&self) -> Option<&Arc<Shared>> {
        self.running.as_ref().filter(|_| self.process == process::id()).map(|(shared, ..)| shared)
    }
}

impl Drop for Server {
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
            shared.cache.trim();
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
