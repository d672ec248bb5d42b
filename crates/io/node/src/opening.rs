//! Opens a node's disks side by side, so that a drive that hangs keeps no other out.

use std::{
    cmp::Reverse,
    collections::BTreeSet,
    io,
    sync::{Arc, Mutex, Weak, mpsc},
    thread,
    time::{Duration, Instant},
};

use kvkeep_net::{LinkEvent, LinkSender, MasterLinks, Role};
use kvkeep_node::Disk;
use kvkeep_protocol::{
    ClusterId, InstanceId, TenantId,
    control::{Announce, FromMaster},
    tasks::Task,
};

use crate::{
    Config, DiskConfig, DiskProblem,
    disk_threads::DiskThreads,
    file::{DiskFile, path_with_mount_point},
    system::random_id,
    volume::{CopyQueue, Volume},
    volumes::Volumes,
};

/// Once one disk has opened, a start waits this long for the others.
const PATIENCE: Duration = Duration::from_secs(3);

const RETRY_LOCKED_AFTER: Duration = Duration::from_secs(1);

/// A drive needs several reads in flight, however few the cores are. Beyond the second, the drive sets the pace.
const LOADING_THREADS: (usize, usize) = (4, 16);

/// A disk's place, and what came of it.
pub(crate) type Opened = (usize, Result<Arc<Volume>, DiskProblem>);

/// Gives the disks that were in time, the most recently written first, and where the others will come.
pub(crate) fn open_all(
    config: &Config,
    volumes: &Volumes,
    copies: &CopyQueue,
) -> io::Result<(Vec<Opened>, mpsc::Receiver<Opened>)> {
    let (sender, outcomes) = mpsc::channel();
    for (place, queue) in volumes.queues.iter().map(Arc::downgrade).enumerate() {
        let (config, copies, sender) = (config.clone(), copies.clone(), sender.clone());
        thread::Builder::new()
            .name("kvkeep-open".into())
            .spawn(move || open_when_free(&config, place, &queue, &copies, &sender))?;
    }
    drop(sender);
    let (mut in_time, mut deadline) = (Vec::<Opened>::new(), None::<Instant>);
    let time_left = |deadline: Option<Instant>| deadline.map_or(Duration::MAX, |deadline| deadline - Instant::now());
    let mut awaited = BTreeSet::from_iter(0..volumes.places());
    while !awaited.is_empty()
        && let Ok(opened) = outcomes.recv_timeout(time_left(deadline))
    {
        awaited.remove(&opened.0);
        deadline = deadline.or(opened.1.is_ok().then(|| Instant::now() + PATIENCE));
        in_time.push(opened);
    }
    let recency = |volume: &Arc<Volume>| volume.step(|node, _| node.recency());
    in_time.sort_by_cached_key(|(place, volume)| (Reverse(volume.as_ref().ok().map(recency)), *place));
    Ok((in_time, outcomes))
}

/// A predecessor that was stopped while its drive hung keeps the lock until the drive answers. So a locked disk is refused,
/// and then tried again for as long as the node has its `queue`.
fn open_when_free(
    config: &Config,
    place: usize,
    queue: &Weak<DiskThreads>,
    copies: &CopyQueue,
    outcomes: &mpsc::Sender<Opened>,
) {
    let disk = &config.disks[place];
    let mut was_locked = false;
    while let Some(queue) = queue.upgrade().filter(|_| !was_locked || disk.path.exists()) {
        let outcome = open(config, disk, queue, copies.clone()).map(Arc::new);
        let is_locked = matches!(outcome, Err(DiskProblem::Locked | DiskProblem::DeviceInUse));
        if !(is_locked && was_locked) {
            _ = outcomes.send((place, outcome));
        }
        if !is_locked {
            return;
        }
        was_locked = true;
        thread::sleep(RETRY_LOCKED_AFTER);
    }
}

fn open(config: &Config, disk: &DiskConfig, queue: Arc<DiskThreads>, copies: CopyQueue) -> Result<Volume, DiskProblem> {
    let (began, file) = (Instant::now(), DiskFile::open(disk, || masters_cluster(config))?);
    let size = file.metadata().size()? as f64;
    let logic = kvkeep_node::Config {
        instance: InstanceId::new(file.lock_id()?, random_id::<u128>()? as u64),
        address: "".into(),
        host: config.host_label(),
        rack: config.rack.clone(),
        path: path_with_mount_point(&disk.path)?,
        stamp: file.stamp()?,
        write_budget: config.write_budget.map(|drive_writes| (drive_writes * size) as u64),
        only_tenant: if let Role::Tenant(name) = config.endpoint.role() { Some(TenantId::of(name)) } else { None },
    };
    let mut node = kvkeep_node::Node::open_on(run_all, &file.index(), logic)?;
    node.has_once_reached(file.high_water(), file.upgraded_from());
    let (namespace, objects, took) = (node.namespace(), node.objects(), began.elapsed());
    tracing::info!(path = %disk.path.display(), %namespace, objects, ?took, "read the disk's index");
    Ok(Volume::new(disk.path.clone(), file, node, queue, copies))
}

/// Its threads end with it, so a worker that lends a disk is left with no pool.
fn run_all(tasks: &mut [Task]) {
    let cores = || thread::available_parallelism().map_or(1, usize::from).clamp(LOADING_THREADS.0, LOADING_THREADS.1);
    let helpers = if tasks.len() > 1 { tasks.len().min(cores()) - 1 } else { 0 };
    let tasks = Mutex::new(tasks.iter_mut());
    let work = || std::iter::from_fn(|| tasks.lock().unwrap().next()).for_each(|task| task());
    thread::scope(|scope| {
        // If one can't be started, the others do its share.
        (0..helpers).for_each(|_| _ = thread::Builder::new().name("kvkeep-load".into()).spawn_scoped(scope, work));
        work();
    });
}

/// The cluster that the masters belong to, if that is settled soon.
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
