//! A node's disks: opening them, and finding the address to serve them at.

use std::{
    mem,
    net::TcpListener,
    path::PathBuf,
    process,
    sync::{Arc, Mutex, OnceLock, Weak, mpsc::Receiver},
    thread,
};

use kvkeep_host::ParentOnly;
use kvkeep_node::Stopped;
use kvkeep_protocol::{
    Address, NamespaceId, Principal, TenantId,
    admin::Problem,
    data::{Read, Refusal},
    limits::HEARTBEAT,
};

use crate::{
    Config, DiskProblem, Error,
    node::Server,
    opening::{Opened, open_all},
    read::Reading,
    shared::Shared,
    status::{DiskState, DiskStatus, status},
    volume::{CopyOrders, Volume},
    volumes::Volumes,
};

/// Dropping it stops the node and unlocks its disks. In a forked child it does nothing, and every disk reads as failed.
pub struct Node {
    served: Arc<OnceLock<Served>>,
    host: String,
    fates: Arc<[Fate]>,
    process: u32,
    stage: Arc<Mutex<Stage>>,
}

/// What has come of one of the disks that were given.
struct Fate {
    path: PathBuf,
    /// Both are unset while it is being opened. A disk that was locked at first comes to have both.
    refusal: OnceLock<Error>,
    served: OnceLock<Weak<Volume>>,
}

impl Fate {
    fn volume(&self) -> Option<Arc<Volume>> {
        self.served.get()?.upgrade()
    }

    fn is_opening(&self) -> bool {
        self.refusal.get().is_none() && self.served.get().is_none()
    }
}

/// Where the disks are served, and by what.
struct Served(Address, Weak<Shared>);

enum Stage {
    /// The way to the masters is not known yet, so nor is the interface that their other clients can reach.
    Unaddressed(Volumes, CopyOrders),
    Serving(Server, Address),
    Stopped,
}

impl Stage {
    fn add(&self, place: usize, volume: Arc<Volume>) -> Result<Weak<Volume>, DiskProblem> {
        let added = Arc::downgrade(&volume);
        match self {
            Self::Unaddressed(volumes, _) => volumes.fill(place, unless_duplicate(volumes, volume)?),
            Self::Serving(server, address) => {
                let volumes = &server.shared().expect("a forked child opens no disk").volumes;
                volume.step(|node, _| node.set_address(address.clone()));
                server.add(place, &unless_duplicate(volumes, volume)?)?;
            }
            Self::Stopped => {}
        }
        Ok(added)
    }
}

/// Of a disk and a copy of it, the one that was written last is served, whichever opens first.
fn unless_duplicate(volumes: &Volumes, volume: Arc<Volume>) -> Result<Arc<Volume>, DiskProblem> {
    if let Some(rival) = volumes.place_of(volume.namespace()).and_then(|place| volumes.get(place)) {
        let recency = volume.step(|node, _| node.recency());
        rival
            .step(|node, _| (node.recency() < recency).then(|| node.stop(Stopped::Outdated)))
            .ok_or(DiskProblem::Duplicate)?;
    }
    Ok(volume)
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
    /// can't open, unless that is all of them. Slow disks and the mounts go on in the background, so the masters need not be up.
    pub fn start(config: Config) -> Result<Self, Error> {
        let listening = config.listen_address().map(|listen| bind(&config, listen)).transpose()?;
        let (copies, copy_orders) = tokio::sync::mpsc::unbounded_channel();
        let volumes = Volumes::new(config.disks.len());
        let (mut in_time, late) = open_all(&config, &volumes, &copies)?;
        if in_time.iter().all(|(_, outcome)| outcome.is_err())
            && let Some((place, Err(problem))) = in_time.drain(..).next()
        {
            return Err(problem.at(&config.disks[place].path));
        }
        let stage = Stage::Unaddressed(volumes, copy_orders);
        let fates: Arc<[_]> = config
            .disks
            .iter()
            .map(|disk| Fate { path: disk.path.clone(), refusal: OnceLock::new(), served: OnceLock::new() })
            .collect();
        in_time.into_iter().for_each(|opened| settle(&stage, &fates, opened));
        let node = Self {
            served: Arc::default(),
            host: config.host_label(),
            fates,
            process: process::id(),
            stage: Arc::new(Mutex::new(stage)),
        };
        if node.volumes().count() < node.fates.len() {
            let (stage, fates) = (Arc::downgrade(&node.stage), node.fates.clone());
            thread::Builder::new().name("kvkeep-late".into()).spawn(move || settle_late(&stage, &fates, &late))?;
        }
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

    /// Of the disks that have opened, in the order given. An older copy's changes as it mounts.
    pub fn namespaces(&self) -> Vec<NamespaceId> {
        self.volumes().map(|volume| volume.namespace()).collect()
    }

    /// Whether no disk can take a put, and waiting for a mount will not change that.
    pub fn has_failed(&self) -> bool {
        self.disks()
            .iter()
            .all(|disk| matches!(disk.state, DiskState::Failing | DiskState::Displaced | DiskState::Stopped(_)))
    }

    /// Whether some disk has neither opened nor been refused yet.
    pub fn is_opening(&self) -> bool {
        self.fates.iter().any(Fate::is_opening)
    }

    /// Of those that have opened. Never waits for a disk.
    pub fn disks(&self) -> Vec<DiskStatus> {
        self.volumes().map(|volume| status(&volume)).collect()
    }

    /// Asks the primary to have the disks' hot objects copied elsewhere.
    pub(crate) fn announce_stop(&self) {
        self.volumes().for_each(|volume| volume.step(|node, now| node.announce_stop(now)));
    }

    pub(crate) fn is_being_covered(&self) -> bool {
        self.volumes().any(|volume| volume.step(|node, now| node.is_being_covered(now)))
    }

    /// Has the disks that work tell the primary of those that did not open, or have stopped since.
    pub(crate) fn report_problems(&self) {
        let problem = |fate: &Fate| match (fate.served.get(), fate.refusal.get()) {
            (None, None) => Some(unusable(&self.host, &DiskProblem::Late.at(&fate.path))),
            (None, Some(error)) => Some(unusable(&self.host, error)),
            (Some(_), _) => Some(unusable(&self.host, &fate.volume()?.problem()?.at(&fate.path))),
        };
        let problems: Vec<_> = self.fates.iter().filter_map(problem).take(Problem::MOST_PER_NODE).collect();
        self.volumes().for_each(|volume| volume.step(|node, now| node.set_problems(now, &problems)));
    }

    fn volumes(&self) -> impl Iterator<Item = Arc<Volume>> {
        self.fates.iter().filter(|_| self.process == process::id()).filter_map(Fate::volume)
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

fn bind(config: &Config, listen: String) -> Result<(ParentOnly<TcpListener>, Address), Error> {
    let listener = ParentOnly::new(config.endpoint.bind(&listen)?)?;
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
    (listener, address): (ParentOnly<TcpListener>, Address),
    stage: &Mutex<Stage>,
    served: &OnceLock<Served>,
) -> Result<(), Error> {
    let mut stage = stage.lock().unwrap();
    if let Stage::Unaddressed(volumes, copies) = mem::replace(&mut *stage, Stage::Stopped) {
        volumes.iter().for_each(|volume| volume.step(|node, _| node.set_address(address.clone())));
        let server = Server::start(config, listener, volumes, copies)?;
        served.get_or_init(|| Served(address.clone(), server.shared().map(Arc::downgrade).unwrap_or_default()));
        *stage = Stage::Serving(server, address);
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

fn settle(stage: &Stage, fates: &[Fate], (place, opened): Opened) {
    let Fate { path, refusal, served } = &fates[place];
    match opened.and_then(|volume| stage.add(place, volume)).map_err(|problem| problem.at(path)) {
        Ok(volume) => _ = served.set(volume),
        Err(error) => {
            tracing::error!("going on without a disk: {error}");
            _ = refusal.set(error);
        }
    }
}

fn settle_late(stage: &Weak<Mutex<Stage>>, fates: &[Fate], late: &Receiver<Opened>) {
    for fate in fates.iter().filter(|fate| fate.is_opening()) {
        tracing::warn!("going on without a disk: {}", DiskProblem::Late.at(&fate.path));
    }
    for opened in late {
        let Some(stage) = stage.upgrade() else { return };
        settle(&stage.lock().unwrap(), fates, opened);
    }
}
