//! A node's disks: opening them, and finding the address to serve them at.

use std::{
    mem,
    net::TcpListener,
    process,
    sync::{Arc, Mutex, OnceLock, Weak, mpsc},
    thread,
    time::{Duration, Instant},
};

use kvkeep_net::{LinkEvent, LinkSender, MasterLinks, Role};
use kvkeep_node::Disk;
use kvkeep_protocol::{
    Address, ClusterId, InstanceId, NamespaceId, Principal, TenantId,
    admin::Problem,
    control::{Announce, FromMaster},
    data::{Read, Refusal},
    limits::HEARTBEAT,
};

use crate::{
    Config, DiskConfig, DiskProblem, Error,
    file::{DiskFile, path_with_mount_point},
    node::Server,
    read::Reading,
    shared::Shared,
    status::{DiskState, DiskStatus, status},
    system::random_id,
    volume::{CopyOrders, CopyQueue, Volume},
};

/// Dropping it stops the node and unlocks its disks. In a forked child it does nothing, and every disk reads as failed.
pub struct Node {
    namespaces: Vec<NamespaceId>,
    served: Arc<OnceLock<Served>>,
    volumes: Vec<Weak<Volume>>,
    unopened: Vec<Problem>,
    process: u32,
    stage: Arc<Mutex<Stage>>,
}

/// Where the disks are served, and by what.
struct Served(Address, Weak<Shared>);

enum Stage {
    /// The way to the masters is not known yet, so nor is the interface that their other clients can reach.
    Unaddressed(Vec<Arc<Volume>>, CopyOrders),
    Serving {
        _server: Server,
    },
    Stopped,
}

/// Reads a node's disks from inside its own process, with no socket.
#[derive(Clone)]
pub struct LocalDisks(Arc<OnceLock<Served>>);

impl LocalDisks {
    /// The address that clients dial, once it is known.
    pub fn address(&self) -> Option<&Address> {
        self.0.get().map(|Served(address, _)| address)
    }

    pub fn read(&self, tenant: TenantId, read: &Read) -> Result<Arc<Reading>, Refusal> {
        Reading::begin(
            &self.0.get().and_then(|Served(_, shared)| shared.upgrade()).ok_or(Refusal::UnknownNamespace)?,
            &Principal::Tenant(tenant),
            read,
        )
    }
}

impl Node {
    /// Locks the disks, formats any that is missing or empty, and reads their indexes. It goes on without those that it
    /// can't open, unless that is all of them. The mounts go on in the background, so the masters need not be up.
    pub fn start(config: Config) -> Result<Self, Error> {
        let listening = config.listen_address().map(|listen| bind(&config, listen)).transpose()?;
        let (copies, copy_orders) = tokio::sync::mpsc::unbounded_channel();
        let (volumes, unopened) = open_volumes(&config, &copies)?;
        let node = Self {
            namespaces: volumes.iter().map(|volume| volume.namespace).collect(),
            served: Arc::default(),
            volumes: volumes.iter().map(Arc::downgrade).collect(),
            unopened,
            process: process::id(),
            stage: Arc::new(Mutex::new(Stage::Unaddressed(volumes, copy_orders))),
        };
        node.report_problems();
        if let Some(listening) = listening {
            serve(config, listening, &node.stage, &node.served)?;
        } else {
            tracing::warn!("no master's name resolves, so this client serves nothing until one does");
            let (stage, served) = (Arc::downgrade(&node.stage), node.served.clone());
            thread::Builder::new().name("kvkeep-resolve".into()).spawn(move || {
                if let Err(error) = serve_once_resolved(config, &stage, &served) {
                    tracing::error!("this client serves nothing: {error}");
                }
            })?;
        }
        Ok(node)
    }

    /// The address that clients dial, once it is known.
    pub fn address(&self) -> Option<&Address> {
        self.served.get().map(|Served(address, _)| address)
    }

    pub fn local_disks(&self) -> LocalDisks {
        LocalDisks(self.served.clone())
    }

    /// One for each disk that opened, in the order given.
    pub fn namespaces(&self) -> &[NamespaceId] {
        &self.namespaces
    }

    /// Whether no disk can take a put, and waiting for a mount will not change that.
    pub fn has_failed(&self) -> bool {
        self.disks()
            .iter()
            .all(|disk| matches!(disk.state, DiskState::Failing | DiskState::Displaced | DiskState::Stopped(_)))
    }

    /// Never waits for a disk.
    pub fn disks(&self) -> Vec<DiskStatus> {
        self.volumes().map(|volume| status(&volume)).collect()
    }

    /// Has the disks that work tell the primary of those that did not open, or have stopped since.
    pub(crate) fn report_problems(&self) {
        let stopped = self.volumes().filter_map(|volume| {
            volume.step(|node, _| Some(unusable(node.host(), &DiskProblem::Stopped(node.stopped()?).at(&volume.path))))
        });
        let problems: Vec<_> = self.unopened.iter().cloned().chain(stopped).take(Problem::MOST_PER_NODE).collect();
        self.volumes().for_each(|volume| volume.step(|node, now| node.set_problems(now, &problems)));
    }

    fn volumes(&self) -> impl Iterator<Item = Arc<Volume>> {
        self.volumes.iter().filter(|_| self.process == process::id()).filter_map(Weak::upgrade)
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        if self.process == process::id() {
            *self.stage.lock().unwrap() = Stage::Stopped;
        } else {
            // The files' locks are the parent's.
            mem::forget(self.stage.clone());
        }
    }
}

fn bind(config: &Config, listen: String) -> Result<(TcpListener, Address), Error> {
    let listener = config.endpoint.bind(&listen)?;
    let bound = listener.local_addr()?;
    let address = match (&config.advertise, listen.rsplit_once(':')) {
        (Some(advertised), _) => advertised.clone(),
        (None, Some((host, _))) if !bound.ip().is_unspecified() => format!("{host}:{}", bound.port()).as_str().into(),
        (None, _) => return Err(Error::NeedsAdvertise(listen)),
    };
    Ok((listener, address))
}

fn serve(
    config: Config,
    (listener, address): (TcpListener, Address),
    stage: &Mutex<Stage>,
    served: &OnceLock<Served>,
) -> Result<(), Error> {
    let mut stage = stage.lock().unwrap();
    if let Stage::Unaddressed(volumes, copies) = mem::replace(&mut *stage, Stage::Stopped) {
        volumes.iter().for_each(|volume| volume.step(|node, _| node.set_address(address.clone())));
        let server = Server::start(config, listener, volumes, copies)?;
        served.get_or_init(|| Served(address, server.shared().map(Arc::downgrade).unwrap_or_default()));
        *stage = Stage::Serving { _server: server };
    }
    Ok(())
}

fn serve_once_resolved(config: Config, stage: &Weak<Mutex<Stage>>, served: &OnceLock<Served>) -> Result<(), Error> {
    loop {
        thread::sleep(HEARTBEAT);
        let listen = config.listen_address();
        let Some(stage) = stage.upgrade() else { return Ok(()) };
        if let Some(listen) = listen {
            let listening = bind(&config, listen).inspect_err(|_| *stage.lock().unwrap() = Stage::Stopped)?;
            return serve(config, listening, &stage, served);
        }
    }
}

fn unusable(host: &str, error: &Error) -> Problem {
    let subject = if let Error::Disk { path, .. } = error { format!("{host}:{}", path.display()) } else { host.into() };
    Problem::new("disk_unusable", subject, format!("The node on {host} {error}."))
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

fn open_volumes(config: &Config, copies: &CopyQueue) -> Result<(Vec<Arc<Volume>>, Vec<Problem>), Error> {
    let open = |disk: &DiskConfig| -> Result<Volume, DiskProblem> {
        let (began, file) = (Instant::now(), DiskFile::open(disk, || masters_cluster(config))?);
        let size = file.metadata().size()? as f64;
        let logic = kvkeep_node::Config {
            instance: InstanceId::new(file.lock_id()?, random_id::<u128>()? as u64),
            address: "".into(),
            host: config.host_label(),
            path: path_with_mount_point(&disk.path)?,
            write_budget: config.write_budget.map(|drive_writes| (drive_writes * size) as u64),
            only_tenant: if let Role::Tenant(name) = config.endpoint.role() { Some(TenantId::of(name)) } else { None },
        };
        let node = kvkeep_node::Node::open(&file.metadata(), logic)?;
        let (namespace, objects, took) = (node.namespace(), node.objects(), began.elapsed());
        tracing::info!(path = %disk.path.display(), %namespace, objects, ?took, "read the disk's index");
        Ok(Volume::new(disk.path.clone(), file, node, copies.clone()))
    };
    let opened: Vec<_> = thread::scope(|scope| {
        let opening: Vec<_> =
            config.disks.iter().map(|disk| thread::Builder::new().spawn_scoped(scope, || open(disk))).collect();
        let join = |thread: thread::ScopedJoinHandle<_>| thread.join().expect("opening a disk does not panic");
        opening.into_iter().map(|thread| thread.map(join)).collect::<std::io::Result<_>>()
    })?;
    let (mut volumes, mut errors) = (Vec::<Arc<Volume>>::new(), Vec::new());
    for (volume, disk) in opened.into_iter().zip(&config.disks) {
        match volume {
            Ok(volume) if volumes.iter().any(|other| other.namespace == volume.namespace) => {
                // Only an operator knows which of the two is the later.
                return Err(DiskProblem::Duplicate.at(&disk.path));
            }
            Ok(volume) => volumes.push(Arc::new(volume)),
            Err(problem) => errors.push(problem.at(&disk.path)),
        }
    }
    if volumes.is_empty() && !errors.is_empty() {
        return Err(errors.swap_remove(0));
    }
    errors.iter().for_each(|error| tracing::error!("going on without a disk: {error}"));
    Ok((volumes, errors.iter().map(|error| unusable(&config.host_label(), error)).collect()))
}
