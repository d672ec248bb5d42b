//! A running node, and the threads that it always has: master links, heartbeats, lanes, and for each disk one that flushes and one that retries reads.

use std::{
    collections::BTreeMap,
    io, mem,
    net::TcpListener,
    process,
    sync::{Arc, Mutex, atomic::Ordering::Relaxed},
    thread::{self, Thread},
    time::{Duration, Instant},
};

use kvkeep_host::ParentOnly;
use kvkeep_net::{LinkEvent, LinkSender, MasterLinks};
use kvkeep_protocol::{ClusterId, ConnectionId, binding::Disks, control::FromMaster, limits::HEARTBEAT};
use metrics::gauge;

use crate::{
    Config, Error,
    connections::Connections,
    copier,
    lane_threads::{LaneThreads, THREADS_PER_DISK},
    peer_cache::SERVING_THREADS,
    shared::Shared,
    status::{DiskState, DiskStatus, status},
    system::spawn,
    volume::{CopyOrders, Volume},
    volumes::Volumes,
};

const SWEEP_EVERY: Duration = Duration::from_secs(1);
/// After this a stop returns anyway. A thread that is stuck in the disk keeps that one file locked until it comes back.
const STOP_WAIT: Duration = Duration::from_secs(6);

/// Dropping it stops the threads. In a forked child it does nothing.
pub(crate) struct Server {
    process: u32,
    running: Option<(Arc<Shared>, Option<MasterLinks>, Thread, LaneThreads)>,
    heard: Arc<Mutex<Heard>>,
}

/// What a disk that opens late has missed.
#[derive(Default)]
struct Heard {
    links: Option<LinkSender>,
    named: Option<ClusterId>,
    announcements: BTreeMap<ConnectionId, FromMaster>,
}

impl Server {
    pub fn start(
        mut config: Config,
        listener: ParentOnly<TcpListener>,
        volumes: Volumes,
        copy_orders: CopyOrders,
    ) -> Result<Self, Error> {
        // Its handshakes name a cluster only once a disk is open in it, and a lender's client must not share that.
        config.endpoint = config.endpoint.in_cluster(config.endpoint.cluster());
        let shared = Arc::new(Shared::new(&config, volumes)?);
        let connections = Arc::new(Connections::new(shared.clone()));
        // With no disk it only serves a local cache, which the masters know nothing of.
        let has_disks = shared.volumes.places() > 0;
        let threads =
            LaneThreads::start(if has_disks { THREADS_PER_DISK * config.disks.len() } else { SERVING_THREADS })?;
        let inside = threads.handle().enter();
        listener.set_nonblocking(true)?;
        let (listener, spawner) = (listener.try_map(TryInto::try_into)?, threads.spawner());
        tokio::spawn(connections.clone().keep_accepting(listener, spawner.clone()));
        tokio::spawn(connections.clone().keep_ticking());
        tokio::spawn(copier::keep_copying(shared.clone(), copy_orders, spawner.clone()));
        drop(inside);

        let (for_links, for_binding) = (shared.clone(), shared.clone());
        let own = move || own_clusters(&for_binding);
        let heard = Arc::<Mutex<Heard>>::default();
        let hearing = heard.clone();
        let sink = move |links: &LinkSender, event| on_link_event(&for_links, &hearing, links, event);
        let links =
            has_disks.then(|| MasterLinks::start_for_disks(config.endpoint, &config.masters, own, sink)).transpose()?;
        let heartbeat = spawn("kvkeep-beat", &connections, keep_beating)?;
        // From here on, a failure stops what has been started.
        let running = Some((shared, links, heartbeat, threads));
        let node = Self { process: process::id(), running, heard };
        let shared = node.shared().expect("it was just started");
        shared.volumes.iter().try_for_each(|volume| start_threads(&volume))?;
        Ok(node)
    }

    /// Serves a disk that has opened since the start.
    pub fn add(&self, place: usize, volume: &Arc<Volume>) -> io::Result<()> {
        let (Some(shared), heard) = (self.shared(), self.heard.lock().unwrap()) else { return Ok(()) };
        start_threads(volume)?;
        shared.volumes.fill(place, volume.clone());
        heard.links.iter().for_each(|links| link_up(volume, links));
        heard.named.into_iter().for_each(|cluster| volume.step(|node, _| node.settings_name(cluster)));
        for (&connection, announcement) in &heard.announcements {
            volume.step(|node, now| node.on_master(now, connection, announcement.clone()));
        }
        Ok(())
    }

    /// Stops serving a disk. Its file is closed once the transfers that are under way have ended.
    pub fn remove(&self, place: usize) {
        let Some(volume) = self.shared().and_then(|shared| shared.volumes.take(place)) else { return };
        volume.close();
        publish_disk(DiskStatus { state: DiskState::Mounting, objects: 0, ..status(&volume) });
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
        // Being the last owner means that the files are unlocked when this returns. Each volume that is listed counts once more.
        let deadline = Instant::now() + STOP_WAIT;
        let in_use = || Arc::strong_count(&shared) > 1 || shared.volumes.iter().any(|one| Arc::strong_count(&one) > 2);
        while in_use() && Instant::now() < deadline {
            thread::sleep(Duration::from_millis(1));
        }
    }
}

fn own_clusters(shared: &Shared) -> Disks {
    let in_use = |volume: Arc<Volume>| volume.step(|node, _| node.cluster().filter(|_| node.stopped().is_none()));
    shared.volumes.iter().filter_map(in_use).collect()
}

fn start_threads(volume: &Arc<Volume>) -> io::Result<()> {
    spawn("kvkeep-flush", volume, |volume| volume.keep_flushing())?;
    spawn("kvkeep-retry", volume, |volume| volume.keep_trying_reads()).map(drop)
}

fn link_up(volume: &Volume, links: &LinkSender) {
    drop(volume.links.set(links.clone()));
    volume.step(|node, now| node.set_wall_clock(now, kvkeep_host::wall_clock()));
}

fn on_link_event(shared: &Arc<Shared>, heard: &Mutex<Heard>, links: &LinkSender, event: LinkEvent) {
    // Held throughout, so that a disk which is being added hears each event once.
    let mut heard = heard.lock().unwrap();
    match event {
        LinkEvent::Up(_) => {
            heard.links = Some(links.clone());
            shared.volumes.iter().for_each(|volume| link_up(&volume, links));
        }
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
            for volume in shared.volumes.iter() {
                volume.step(|node, now| node.on_master(now, connection, message.clone()));
            }
            if matches!(message, FromMaster::Announce(_)) {
                heard.announcements.insert(connection, message);
            }
        }
        LinkEvent::Down(connection) => {
            heard.announcements.remove(&connection);
            shared.volumes.iter().for_each(|volume| volume.step(|node, now| node.on_closed(now, connection)));
        }
        LinkEvent::Named(cluster) => {
            heard.named = Some(cluster);
            shared.volumes.iter().for_each(|volume| volume.step(|node, _| node.settings_name(cluster)));
        }
        // A lender's puts must not wait for a mount that can't come.
        LinkEvent::Disputed(Some(_)) => shared.volumes.iter().for_each(|volume| volume.step(|node, _| node.displace())),
        // The links have logged these.
        LinkEvent::Rejected(..) | LinkEvent::Disputed(None) => {}
    }
}

fn keep_beating(connections: &Arc<Connections>) {
    let (shared, mut next_sweep) = (&connections.shared, Instant::now());
    let mut next_measurement = Instant::now();
    while !shared.is_stopping() {
        // Each disk has its own beat, and one measurement serves them all.
        if Instant::now() >= next_measurement {
            next_measurement = Instant::now() + HEARTBEAT * 3 / 4;
            for (place, load) in connections.turns.measure(shared).into_iter().enumerate() {
                shared.volumes.get(place).inspect(|volume| volume.set_load(load));
            }
        }
        let waits = shared.volumes.iter().map(|volume| {
            volume.step(|node, now| {
                node.set_wall_clock(now, kvkeep_host::wall_clock());
                node.tick(now) - now
            })
        });
        let wait = waits.min().unwrap_or(HEARTBEAT);
        if Instant::now() >= next_sweep {
            next_sweep = Instant::now() + SWEEP_EVERY;
            shared.buffers.trim();
            shared.cache.trim();
            publish_gauges(connections);
        }
        thread::park_timeout(wait);
    }
}

fn publish_gauges(connections: &Connections) {
    let shared = &connections.shared;
    gauge!("kvkeep_node_connections").set(connections.count() as f64);
    gauge!("kvkeep_node_cache_bytes").set(shared.cache.bytes() as f64);
    gauge!("kvkeep_node_transfers").set(connections.turns.transfers() as f64);
    shared.volumes.iter().for_each(|volume| publish_disk(status(&volume)));
}

fn publish_disk(DiskStatus { namespace, state, objects, .. }: DiskStatus) {
    let labels = [("namespace", namespace.to_string())];
    gauge!("kvkeep_node_objects", &labels).set(objects as f64);
    gauge!("kvkeep_node_disk_open", &labels).set(u8::from(state == DiskState::Open));
    gauge!("kvkeep_node_disk_failing", &labels).set(u8::from(state == DiskState::Failing));
}
