//! A node's disks: opening, adding and removing them, and finding the address to serve them at.

use std::{
    mem,
    net::TcpListener,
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
    Config, DiskConfig, DiskProblem, Error,
    node::Server,
    opening::{Opened, Opener, await_first},
    read::Reading,
    shared::Shared,
    status::{DiskState, DiskStatus, status},
    volume::{CopyOrders, Volume},
    volumes::Volumes,
};

/// Dropping it stops the node and unlocks its disks. In a forked child it does nothing, and every disk reads as failed.
pub struct Node {
    served: Arc<OnceLock<Served>>,
    fates: Arc<Fates>,
    opener: Opener,
    process: u32,
    stage: Arc<Mutex<Stage>>,
}

/// By place. The stage's lock comes first.
type Fates = Mutex<Vec<Fate>>;

/// What has come of one of the disks that were given.
struct Fate {
    disk: DiskConfig,
    /// Until the settings no longer list it.
    wanted: Option<Arc<()>>,
    /// Both are unset while it is being opened. A disk that was refused at first comes to have both.
    refusal: Option<Error>,
    served: Option<Weak<Volume>>,
}

/// The disks that are being opened together, each by its place.
type Attempts = Vec<(usize, DiskConfig, Weak<()>)>;

impl Fate {
    fn new(disk: &DiskConfig) -> Self {
        Self { disk: disk.clone(), wanted: Some(Arc::default()), refusal: None, served: None }
    }

    fn attempt(&self, place: usize) -> (usize, DiskConfig, Weak<()>) {
        (place, self.disk.clone(), self.wanted.as_ref().map(Arc::downgrade).unwrap_or_default())
    }

    /// A drive that hangs keeps its place's queue full, so the place is free only once its volume has gone.
    fn has_left(&self) -> bool {
        self.wanted.is_none() && self.served.as_ref().is_none_or(|it| it.strong_count() == 0)
    }

    fn volume(&self) -> Option<Arc<Volume>> {
        self.served.as_ref().filter(|_| self.wanted.is_some())?.upgrade()
    }

    fn is_opening(&self) -> bool {
        self.wanted.is_some() && self.refusal.is_none() && self.served.is_none()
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

    fn remove(&self, place: usize) {
        match self {
            Self::Unaddressed(volumes, _) => drop(volumes.take(place)),
            Self::Serving(server, _) => server.remove(place),
            Self::Stopped => {}
        }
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
        let volumes = Volumes::new(config.disks.len() + config.spare_places);
        let opener =
            Opener { config: config.clone(), queues: volumes.queues.iter().map(Arc::downgrade).collect(), copies };
        let mut fates = Vec::from_iter(config.disks.iter().map(Fate::new));
        let attempts = Attempts::from_iter(fates.iter().enumerate().map(|(place, fate)| fate.attempt(place)));
        let late = opener.begin(attempts.clone())?;
        let mut in_time = await_first(&late, fates.len());
        if in_time.iter().all(|(_, outcome)| outcome.is_err())
            && let Some((place, Err(problem))) = in_time.drain(..).next()
        {
            return Err(problem.at(&config.disks[place].path));
        }
        let stage = Stage::Unaddressed(volumes, copy_orders);
        in_time.into_iter().for_each(|opened| settle(&stage, &mut fates, opened));
        for fate in fates.iter().filter(|fate| fate.is_opening()) {
            tracing::warn!("going on without a disk: {}", DiskProblem::Late.at(&fate.disk.path));
        }
        let node = Self {
            served: Arc::default(),
            fates: Arc::new(Mutex::new(fates)),
            opener,
            process: process::id(),
            stage: Arc::new(Mutex::new(stage)),
        };
        if node.volumes().count() < config.disks.len() {
            node.settle_later(attempts, late)?;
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

    /// Closes the disks that are no longer listed, and opens those that are new or were refused. The others go on as they are.
    pub fn set_disks(&self, disks: Vec<DiskConfig>) -> Result<(), Error> {
        self.check_for_slip(&disks)?;
        let (stage, mut fates) = (self.stage.lock().unwrap(), self.fates.lock().unwrap());
        for (place, fate) in fates.iter_mut().enumerate() {
            let is_listed = disks.iter().any(|disk| disk.path == fate.disk.path);
            let is_refused = fate.refusal.is_some() && fate.served.is_none();
            if fate.wanted.take_if(|_| !is_listed || is_refused).is_some() && !is_listed {
                tracing::info!(path = %fate.disk.path.display(), "closing a disk that is no longer listed");
                stage.remove(place);
            }
        }
        let (mut attempts, mut outcome) = (Attempts::new(), Ok(()));
        for disk in &disks {
            let place = fates.iter().position(Fate::has_left).unwrap_or(fates.len());
            if fates.iter().any(|fate| fate.wanted.is_some() && fate.disk.path == disk.path) {
                continue;
            } else if place == self.opener.queues.len() {
                outcome = Err(DiskProblem::NoPlace.at(&disk.path));
                continue;
            }
            match fates.get_mut(place) {
                Some(fate) => *fate = Fate::new(disk),
                None => fates.push(Fate::new(disk)),
            }
            attempts.push(fates[place].attempt(place));
        }
        drop((stage, fates));
        let opener = Opener { config: Config { disks, ..self.opener.config.clone() }, ..self.opener.clone() };
        self.settle_later(attempts.clone(), opener.begin(attempts)?)?;
        outcome
    }

    /// A mistyped path reads as one disk that goes and another that comes. Following it would hide the first one's objects.
    fn check_for_slip(&self, disks: &[DiskConfig]) -> Result<(), Error> {
        let in_use = |it: &DiskStatus| it.objects > 0 && matches!(it.state, DiskState::Open | DiskState::Mounting);
        let left_out = self.disks().into_iter().filter(in_use).find(|it| disks.iter().all(|disk| disk.path != it.path));
        let fates = self.fates.lock().unwrap();
        let is_new = |disk: &&DiskConfig| !fates.iter().any(|it| it.wanted.is_some() && it.disk.path == disk.path);
        match (left_out, disks.iter().find(is_new)) {
            (Some(old), Some(new)) => Err(Error::LikelySlip { old: old.path, new: new.path.clone() }),
            _ => Ok(()),
        }
    }

    fn settle_later(&self, attempts: Attempts, outcomes: Receiver<Opened>) -> Result<(), Error> {
        let (stage, fates) = (Arc::downgrade(&self.stage), self.fates.clone());
        thread::Builder::new().name("kvkeep-late".into()).spawn(move || {
            for opened in outcomes {
                let Some(stage) = stage.upgrade() else { return };
                let (stage, mut fates) = (stage.lock().unwrap(), fates.lock().unwrap());
                if attempts.iter().any(|(place, _, wanted)| *place == opened.0 && wanted.strong_count() > 0) {
                    settle(&stage, &mut fates, opened);
                }
            }
        })?;
        Ok(())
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
        self.process == process::id() && self.fates.lock().unwrap().iter().any(Fate::is_opening)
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
        let host = &self.opener.config.host_label();
        let problem = |fate: &Fate| match (&fate.served, &fate.refusal) {
            _ if fate.wanted.is_none() => None,
            (None, None) => Some(unusable(host, &DiskProblem::Late.at(&fate.disk.path))),
            (None, Some(error)) => Some(unusable(host, error)),
            (Some(_), _) => Some(unusable(host, &fate.volume()?.problem()?.at(&fate.disk.path))),
        };
        let problems =
            Vec::from_iter(self.fates.lock().unwrap().iter().filter_map(problem).take(Problem::MOST_PER_NODE));
        self.volumes().for_each(|volume| volume.step(|node, now| node.set_problems(now, &problems)));
    }

    fn volumes(&self) -> impl Iterator<Item = Arc<Volume>> {
        // In a forked child, one of the parent's threads may hold the lock for ever.
        let listed = || Vec::from_iter(self.fates.lock().unwrap().iter().filter_map(Fate::volume));
        (self.process == process::id()).then(listed).into_iter().flatten()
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

fn settle(stage: &Stage, fates: &mut [Fate], (place, opened): Opened) {
    let Fate { disk, refusal, served, .. } = &mut fates[place];
    match opened.and_then(|volume| stage.add(place, volume)).map_err(|problem| problem.at(&disk.path)) {
        Ok(volume) => *served = Some(volume),
        Err(error) => {
            tracing::error!("going on without a disk: {error}");
            *refusal = Some(error);
        }
    }
}
