//! Opens a node's disks side by side, so that a drive that hangs keeps no other out.

use std::{
    cmp::Reverse,
    collections::BTreeSet,
    io, mem,
    path::PathBuf,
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
    mount_points,
    system::random_id,
    volume::{CopyQueue, Volume},
};

/// Once one disk has opened, a start waits this long for the others.
const PATIENCE: Duration = Duration::from_secs(3);

const RETRY_AFTER: Duration = Duration::from_secs(1);

/// A drive needs several reads in flight, however few the cores are. Beyond the second, the drive sets the pace.
const LOADING_THREADS: (usize, usize) = (4, 16);

/// A disk's place, and what came of it.
pub(crate) type Opened = (usize, Result<Arc<Volume>, DiskProblem>);

/// What opens a node's disks.
#[derive(Clone)]
pub(crate) struct Opener {
    pub config: Config,
    /// By place. They end with the node.
    pub queues: Vec<Weak<DiskThreads>>,
    pub copies: CopyQueue,
}

impl Opener {
    /// Opens the disks that have these places, each for as long as its token lives. Gives where the outcomes will come.
    pub fn begin(&self, disks: Vec<(usize, DiskConfig, Weak<()>)>) -> io::Result<mpsc::Receiver<Opened>> {
        let ((sender, outcomes), others) = (mpsc::channel(), mount_points::of_existing(&self.config.disks)?);
        for (place, disk, wanted) in disks {
            let (opener, sender, others) = (self.clone(), sender.clone(), others.clone());
            thread::Builder::new()
                .name("kvkeep-open".into())
                .spawn(move || opener.open_when_there(place, &disk, &wanted, &others, &sender))?;
        }
        Ok(outcomes)
    }

    /// A predecessor that was stopped while its drive hung keeps the lock until the drive answers, and a drive may be mounted
    /// late. So such a disk is refused, and then tried again.
    fn open_when_there(
        &self,
        place: usize,
        disk: &DiskConfig,
        wanted: &Weak<()>,
        others: &[PathBuf],
        outcomes: &mpsc::Sender<Opened>,
    ) {
        let (mut was_locked, mut said) = (false, None);
        while let Some(queue) = self.queues[place].upgrade()
            && wanted.strong_count() > 0
            && (!was_locked || disk.path.exists())
        {
            let open = |()| open(&self.config, disk, queue, self.copies.clone()).map(Arc::new);
            let outcome = mount_points::check(&disk.path, others).and_then(open);
            let passing = outcome.as_ref().err().filter(|it| it.is_lock() || it.is_absence());
            was_locked = passing.is_some_and(DiskProblem::is_lock);
            let before = mem::replace(&mut said, passing.map(ToString::to_string));
            if said.is_none() || said != before {
                _ = outcomes.send((place, outcome));
            }
            if said.is_none() {
                return;
            }
            thread::sleep(RETRY_AFTER);
        }
    }
}

/// Of the first so many places' disks, those that were in time, the most recently written first.
pub(crate) fn await_first(outcomes: &mpsc::Receiver<Opened>, disks: usize) -> Vec<Opened> {
    let (mut in_time, mut deadline) = (Vec::<Opened>::new(), None::<Instant>);
    let time_left = |deadline: Option<Instant>| deadline.map_or(Duration::MAX, |deadline| deadline - Instant::now());
    let mut awaited = BTreeSet::from_iter(0..disks);
    while !awaited.is_empty()
        && let Ok(opened) = outcomes.recv_timeout(time_left(deadline))
    {
        awaited.remove(&opened.0);
        deadline = deadline.or(opened.1.is_ok().then(|| Instant::now() + PATIENCE));
        in_time.push(opened);
    }
    let recency = |volume: &Arc<Volume>| volume.step(|node, _| node.recency());
    in_time.sort_by_cached_key(|(place, volume)| (Reverse(volume.as_ref().ok().map(recency)), *place));
    in_time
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
