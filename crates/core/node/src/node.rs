//! A node's state, and what it asks of its driver. Its behaviour is in `session`, `store` and `flush`.

use std::collections::BTreeMap;

use kvkeep_protocol::{
    Address, ClusterId, ConnectionId, ExtentGeneration, Geometry, InstanceId, NamespaceId, TenantId, Time,
    control::ToMaster,
    data::{Write, WriteReply},
    mount::{Health, Load, MountRefusal},
    objects::CopyAt,
    tasks::RunAll,
};

use crate::{
    Access, Direction, Disk, OpenError, WriteId,
    copies::Copies,
    flush::{Flusher, erase::Eraser},
    health::Monitor,
    popularity::Popularity,
    restored,
    session::Session,
    store::Fence,
    superblock::Superblock,
    trial_read::Trials,
};

#[derive(Clone, Debug)]
pub struct Config {
    /// Random for each start.
    pub instance: InstanceId,
    pub address: Address,
    pub host: String,
    pub rack: Option<String>,
    /// The disk file's absolute path.
    pub path: String,
    /// Tells the file from its copies, and stays the same for as long as it exists. Zero if there is no such number.
    pub stamp: u64,
    /// Bytes a day.
    pub write_budget: Option<u64>,
    /// Set for a lent disk, which holds only this tenant's objects.
    pub only_tenant: Option<TenantId>,
}

#[derive(Clone, Debug, PartialEq)]
#[allow(clippy::large_enum_variant, reason = "the driver takes them at once")]
pub enum Effect {
    Send(ConnectionId, ToMaster),
    /// Comes exactly once for each successful [`Node::finish_write`].
    WriteDone(WriteId, WriteReply),
    /// Read the object from a source, write it here as its tenant, and then call [`Node::finish_copy`] or [`Node::give_up_copy`].
    Copy(CopyOrder),
}

#[derive(Clone, Debug, PartialEq)]
pub struct CopyOrder {
    pub tenant: TenantId,
    pub sources: Vec<CopyAt>,
    pub write: Write,
}

impl CopyOrder {
    /// For its read. A copy has no deadline, and ends when its source falls silent. One of the least priority yields to loads.
    pub fn time_left_ms(&self) -> u32 {
        kvkeep_protocol::data::Begin::IN_BACKGROUND - u32::from(self.write.grant.priority > 0)
    }
}

/// Why a node has stopped for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Stopped {
    #[error("another process has mounted a copy of this disk, so this one has stopped")]
    Superseded,
    #[error("it is an older copy of another of this node's disks")]
    Outdated,
    #[error(
        "it belongs to cluster {ours}, and these masters are cluster {theirs}; correct the settings, or delete it to join them"
    )]
    Foreign { ours: ClusterId, theirs: ClusterId },
    #[error("the primary refused it: {0}")]
    Refused(MountRefusal),
}

pub struct Node {
    pub(crate) config: Config,
    /// As it should be. The disk's may be behind.
    pub(crate) superblock: Superblock,
    pub(crate) copies: Copies,
    pub(crate) session: Session,
    pub(crate) fence: Option<Fence>,
    /// Body I/O in flight.
    pub(crate) pins: BTreeMap<u64, Access>,
    pub(crate) flusher: Flusher,
    pub(crate) eraser: Eraser,
    pub(crate) monitor: Monitor,
    pub(crate) trials: Trials,
    /// What the next heartbeat says.
    pub(crate) load: Load,
    pub(crate) popularity: Popularity,
    /// The cluster that the settings name.
    pub(crate) named: Option<ClusterId>,
    /// The successor that the disk is being emptied for.
    pub(crate) moving_to: Option<ClusterId>,
    pub(crate) stopped: Option<Stopped>,
    pub(crate) effects: Vec<Effect>,
    last_serial: u64,
}

impl Node {
    /// Reads the superblock and the index, and no bodies. Writes nothing.
    pub fn open(disk: &impl Disk, config: Config) -> Result<Self, OpenError> {
        let superblock = Superblock::read(disk)?;
        Ok(Self::new(Copies::load(disk, &superblock), superblock, config))
    }

    /// The same, on as many threads as `run_all` has.
    pub fn open_on(run_all: RunAll, disk: &(impl Disk + Sync), config: Config) -> Result<Self, OpenError> {
        let superblock = Superblock::read(disk)?;
        Ok(Self::new(Copies::load_on(run_all, disk, &superblock), superblock, config))
    }

    fn new(copies: Copies, superblock: Superblock, config: Config) -> Self {
        if copies.damaged_at_start > 0 {
            kvkeep_protocol::probe::reached("node: damaged index slots");
            metrics::counter!("kvkeep_node_damaged_index_slots_total").increment(copies.damaged_at_start as u64);
            tracing::warn!(namespace = %superblock.namespace, slots = copies.damaged_at_start, "index slots are damaged");
        }
        let mut updated = superblock.clone();
        let newest = restored::newest(&mut updated, &copies);
        Self {
            session: Session::new(config.instance, superblock.mount, newest),
            flusher: Flusher::new(superblock.clone()),
            trials: Trials::of_index(superblock.index_offset(), copies.unread_blocks()),
            config,
            superblock: updated,
            copies,
            fence: None,
            pins: BTreeMap::new(),
            eraser: Eraser::default(),
            monitor: Monitor::default(),
            load: Load::default(),
            popularity: Popularity::default(),
            named: None,
            moving_to: None,
            stopped: None,
            effects: Vec::new(),
            last_serial: 0,
        }
    }

    pub fn take_effects(&mut self) -> Vec<Effect> {
        std::mem::take(&mut self.effects)
    }

    pub fn namespace(&self) -> NamespaceId {
        self.superblock.namespace
    }

    pub fn host(&self) -> &str {
        &self.config.host
    }

    /// For an address that was not known at the start. Call it before any master is heard from.
    pub fn set_address(&mut self, address: Address) {
        self.config.address = address;
    }

    /// `None` until the disk is first fenced.
    pub fn cluster(&self) -> Option<ClusterId> {
        self.superblock.cluster
    }

    pub fn geometry(&self) -> Geometry {
        self.superblock.geometry()
    }

    /// How many durable copies the disk holds.
    pub fn objects(&self) -> usize {
        self.copies.durable_count()
    }

    /// Of two copies of a disk, the one that was in use last has the greater.
    pub fn recency(&self) -> (ExtentGeneration, u64) {
        (self.superblock.newest, self.superblock.sequence)
    }

    /// What a report that listed every copy would say.
    pub fn durable_copies(&self) -> impl Iterator<Item = ExtentGeneration> {
        self.copies.generations_from(ExtentGeneration(0))
    }

    pub fn holds(&self, copy: ExtentGeneration) -> bool {
        self.copies.get(copy).is_some()
    }

    pub fn is_open(&self) -> bool {
        self.fence.as_ref().is_some_and(|fence| fence.open)
    }

    pub fn stopped(&self) -> Option<Stopped> {
        self.stopped
    }

    /// Gives the next heartbeats the scheduler's latest measurements.
    pub fn set_load(&mut self, load: Load) {
        self.load = load;
    }

    pub fn health(&self, now: Time) -> Health {
        self.monitor.health(now, self.flusher.running_since)
    }

    /// Whether transfers in this direction should give up on the drive, and not wait for it.
    pub fn is_stalled(&self, now: Time, direction: Direction) -> bool {
        self.monitor.is_stalled(now, direction, self.flusher.running_since)
    }

    /// Whether the drive has stood still for so long that the transfers under way show nothing of its usual pace.
    pub fn has_paused(&self, now: Time, direction: Direction) -> bool {
        self.monitor.has_paused(now, direction, self.flusher.running_since)
    }

    pub(crate) fn next_serial(&mut self) -> u64 {
        self.last_serial += 1;
        self.last_serial
    }
}
