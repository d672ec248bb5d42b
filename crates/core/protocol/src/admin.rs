//! What an operator asks of the masters.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::AddAssign,
    time::Duration,
};

use serde::{Deserialize, Serialize};

use crate::{
    Address, ClusterId, Epoch, ExtentGeneration, MountGeneration, NamespaceId, ObjectId, TenantId,
    key_spaces::{KeySpaceStatus, KeySpaceTag},
    mount::{Disk, Load},
    outcomes::{Misses, Outcomes, Period},
    release::UpgradeStatus,
    wire::Wire,
};
pub use crate::{
    clients::{ClientStatus, LISTED_CLIENTS, Process},
    problem::Problem,
};

/// How far back [`ClusterStatus::recent`] goes.
pub const RECENT: Duration = Duration::from_secs(10);
/// How often a master measures how [`Busy`] it is.
pub const BUSY_PERIOD: Duration = Duration::from_secs(1);
/// From this share of what it can do, a link, drive or thread keeps a queue.
pub const SATURATED: f64 = 0.9;

/// The way on when the masters and witnesses can't prove that nothing was lost. Messages end with it.
pub const MAKE_A_NEW_CLUSTER: &str = "make a new, empty cluster: empty every master's folder, run `kvkeep init --succeeds` \
                                      with this cluster's id, set the quotas again and hand out the new id";

/// What an operator decides for the objects that a roll call hides.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub enum Choice {
    /// They are served again, on the operator's word that the masters have lost no history. Only for folders of 0.3.0
    /// and earlier, which name no witnesses.
    MastersAreCurrent,
    DropHidden,
}

/// Any master answers `Status` and `Init`. The rest are for the primary.
#[derive(Clone, Debug, PartialEq, Wire)]
#[wire(named)]
pub enum AdminRequest {
    Status,
    /// Answered by `Extents` pages, all as of one log position, and then `Done`.
    Dump,
    /// Drops a namespace and its records. Refused while its node is connected, or if other disks' objects would stay
    /// hidden for want of it.
    Forget(NamespaceId),
    /// The same, with a choice for those objects.
    ForgetAnd(NamespaceId, Choice),
    /// Goes on from folders that name no witnesses. `Busy` while disks still have time to show their marks.
    Resume(Choice),
    /// Starts or stops moving a namespace's objects to others. It takes no puts meanwhile. Watch `objects` in the status.
    Drain {
        namespace: NamespaceId,
        on: bool,
    },
    /// To the named master, or to the best placed. `Done` means that it has begun.
    HandOver(Option<Address>),
    /// `Done` means that it has begun.
    AddMaster(Address),
    /// `Done` means that it has begun.
    RemoveMaster(Address),
    /// Only 0.5.0 sends it. It is refused.
    Recover {
        nodes_lost: bool,
    },
    SetQuota {
        tenant: TenantId,
        bytes: Option<u64>,
    },
    /// `Done` comes once the tenant's earlier objects are gone, and erased from every disk that is in service.
    Purge(TenantId),
    /// Changes nothing. Answered by a `Ticket` for `PurgeOnce`.
    TakeTicket,
    /// A `Purge` that may be repeated. If the tenant has been purged since the ticket was taken, it only waits for that.
    PurgeOnce(TenantId, ExtentGeneration),
    /// Tells the master a tenant's name, so that it can show that in place of its id.
    NameTenant(String),
    /// Only 0.5.0 sends these three. They are refused.
    CanRecover {
        nodes_lost: bool,
    },
    StartNewCluster,
    Backup,
    /// Answered by `Upgrade`.
    UpgradeStatus,
    /// Raises the cluster's level to its target. Refused while a server is behind.
    FinishUpgrade {
        /// Dormant disks may be behind. They are refused until they return with the later release.
        skip_dormant: bool,
    },
    /// Tells an empty master to make a cluster with the others. `Done` means that it has begun: repeat it until there is one.
    Init {
        succeeds: Option<ClusterId>,
    },
    /// Logs one of the cache's groups. Once it is logged as retired it stays so.
    NoteGroup(NotedGroup),
    /// A `SetQuota` of this group's share, which also logs the quota over all groups.
    ShareQuota {
        tenant: TenantId,
        share: Option<u64>,
        whole: Option<u64>,
    },
    /// A `PurgeOnce` from a caller whose list has these groups. It is refused if the log names another that is in use.
    PurgeAmong(TenantId, ExtentGeneration, Vec<ClusterId>),
    /// A `PurgeAmong` of the objects of one key space.
    PurgeKeySpace {
        tenant: TenantId,
        tag: KeySpaceTag,
        ticket: ExtentGeneration,
        groups: Vec<ClusterId>,
    },
    /// Answered by `Clients`.
    Clients,
    #[cfg(feature = "next-release")]
    Note(u64),
    /// What a request from a later release is read as. It is refused in these words.
    #[wire(unknown)]
    Unknown(String),
}

#[derive(Clone, Debug, PartialEq, Wire)]
pub enum AdminReply {
    Status(Box<ClusterStatus>),
    Extents(Vec<StoredExtent>),
    Done,
    NotPrimary,
    Refused(String),
    /// It was not done, or not finished, for a reason that should soon pass.
    Busy(String),
    /// The next bytes of an encoded reply that is too large for one frame. An empty piece ends it.
    Piece(Vec<u8>),
    /// What a reply from a later release is read as.
    #[wire(unknown)]
    Unknown(String),
    Upgrade(Box<UpgradeStatus>),
    /// Only 0.5.0 sends it.
    Backup(Vec<u8>),
    /// Only 0.5.0 sends it.
    Loading(Address),
    /// It lies above every grant and every purge so far.
    Ticket(ExtentGeneration),
    /// Only 0.5.0 sends these two.
    PurgeInstead(Vec<TenantId>),
    WouldEmpty(String),
    Clients(Vec<ClientStatus>),
}

/// One master's view. Only the primary's is current.
#[derive(Clone, Debug, Default, PartialEq, Wire, Serialize, Deserialize)]
pub struct ClusterStatus {
    pub cluster: Option<ClusterId>,
    pub epoch: Epoch,
    pub primary: Option<Address>,
    /// How the primary came to lead, if it saw another master lead before.
    pub takeover: Option<Takeover>,
    /// The last log position applied.
    pub position: u64,
    pub objects: u64,
    /// Bytes of disk, over all copies.
    pub used: u64,
    /// The sizes of the same copies, as their writers gave them.
    pub uncompressed: u64,
    /// What an operator should look into. Empty in a healthy cluster.
    pub problems: Vec<Problem>,
    pub masters: Vec<MasterStatus>,
    /// The masters without which no primary can safely be elected.
    pub waiting_for: Vec<Address>,
    /// Restored records are not served yet, because some disks have yet to show that no history was lost.
    #[serde(default)]
    pub withholding: bool,
    pub namespaces: Vec<NamespaceStatus>,
    /// The disks of `kvkeep node --witness`, which take no objects.
    #[serde(default)]
    pub witnesses: Vec<NamespaceStatus>,
    pub tenants: Vec<TenantStatus>,
    pub totals: Totals,
    /// What clients have reported to this master since it started.
    pub outcomes: Outcomes,
    /// The part of that from the last 10 s.
    pub recent: Outcomes,
    /// What this master has counted while it was the primary.
    pub misses: Misses,
    pub saturated: Vec<Saturation>,
    /// The time that `recent` covers.
    pub recent_ms: u64,
    pub last_minute: Period,
    /// Objects that are known to have fewer copies in service than they asked for.
    #[wire(added)]
    #[serde(default)]
    pub short_of_copies: u64,
    /// The bytes of objects that the nodes can hold with one copy each, with two and with three, as far as they have the hosts.
    #[wire(added)]
    #[serde(default)]
    pub room_by_copies: Vec<u64>,
    /// How many witnesses sit, by the primary's view. It is zero while none does, or while the seats are changing.
    #[wire(added)]
    #[serde(default)]
    pub settled_seats: u32,
    /// The cache's groups, as far as this cluster has been told. Empty if it has always been the only one.
    #[wire(added)]
    #[serde(default)]
    pub noted_groups: Vec<NotedGroup>,
    /// The extra copies, which the masters make of objects that are read.
    #[wire(added)]
    #[serde(default)]
    pub extra_copies: u64,
    /// Their part of `used`.
    #[wire(added)]
    #[serde(default)]
    pub extra_bytes: u64,
    /// The bytes that they may keep while puts evict.
    #[wire(added)]
    #[serde(default)]
    pub extra_room: u64,
    /// It has a primary, and yet can neither save nor load.
    #[wire(added)]
    #[serde(default)]
    pub is_down: bool,
    /// What would most raise the hit rate, by the misses of the last minute.
    #[wire(added)]
    #[serde(default)]
    pub advice: Option<String>,
    /// The copies that were evicted, lost and corrupt while this master was the primary. `totals` has other primaries' too.
    #[wire(added)]
    #[serde(default)]
    pub dropped_as_primary: (u64, u64, u64),
    /// How many clients are connected.
    #[wire(added)]
    #[serde(default)]
    pub client_count: u64,
    /// The first few of them, [in order](ClientStatus::rank).
    #[wire(added)]
    #[serde(default)]
    pub clients: Vec<ClientStatus>,
    #[cfg(feature = "next-release")]
    #[wire(added)]
    pub note: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire, Serialize, Deserialize)]
pub struct NotedGroup {
    pub id: ClusterId,
    pub is_retired: bool,
}

impl NotedGroup {
    /// The ids that none of these notes retires or succeeds, each once.
    pub fn in_use(notes: &[Self]) -> BTreeSet<ClusterId> {
        let is_over = |id| notes.iter().any(|it| it.id == id && it.is_retired || it.id.succeeds(id));
        BTreeSet::from_iter(notes.iter().map(|it| it.id)).into_iter().filter(|&id| !is_over(id)).collect()
    }
}

#[derive(Clone, Debug, PartialEq, Wire, Serialize, Deserialize)]
pub struct Takeover {
    pub from: Address,
    pub seconds_ago: u32,
    /// Whether another master could take over in turn.
    pub has_successor: bool,
}

/// One kind of link, drive or process, of which some are full.
#[derive(Clone, Debug, PartialEq, Wire, Serialize, Deserialize)]
pub struct Saturation {
    /// A plural noun.
    pub what: String,
    pub full: u64,
    pub of: u64,
}

#[derive(Clone, Debug, PartialEq, Wire, Serialize, Deserialize)]
pub struct MasterStatus {
    pub address: Address,
    pub role: Role,
    pub voter: bool,
    /// The release that it runs, if it can be heard.
    pub version: Option<String>,
    /// A standby knows only its own.
    pub busy: Option<Busy>,
    /// As it last said.
    pub rack: Option<String>,
}

/// The part of a master that has the least slack, over about the last second.
#[derive(Clone, Debug, PartialEq, Wire, Serialize, Deserialize)]
pub struct Busy {
    /// Such as "core thread", or "CPUs" for all of them together.
    pub part: String,
    pub percent: u8,
}

impl Busy {
    pub fn is_saturated(&self) -> bool {
        f64::from(self.percent) / 100.0 >= SATURATED
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Primary,
    Standby,
    Recovering,
    Unreachable,
}

#[derive(Clone, Debug, PartialEq, Wire, Serialize, Deserialize)]
pub struct NamespaceStatus {
    pub id: NamespaceId,
    pub address: Address,
    pub host: String,
    pub rack: Option<String>,
    /// The release that its node or lender runs, while that is connected.
    pub version: Option<String>,
    pub state: NamespaceState,
    pub generation: MountGeneration,
    /// Bytes that can hold bodies.
    pub capacity: u64,
    pub used: u64,
    pub uncompressed: u64,
    pub objects: u64,
    /// Copies that have been granted room here, and are not yet saved or given up.
    pub writing: u64,
    /// It has missed heartbeats or its disk has stalled, so it is in no lookup or placement.
    pub silent: bool,
    /// It is dormant and not expected back, so nothing waits for it. Its records are kept like any dormant disk's.
    pub departed: bool,
    pub writable: bool,
    pub draining: bool,
    /// It has seen history that the masters lack, and so is refused.
    pub ahead: bool,
    /// The tenant that lends it.
    pub owner: Option<TenantId>,
    /// Percent in use of each of up to 64 equal slices of the disk.
    pub occupancy: Vec<u8>,
    /// Over about the last second. Zeros while it is silent.
    pub load: Load,
    /// Each gauge at its fullest in the last 5 to 10 s.
    pub peak_load: Load,
    /// It holds one of the witnesses' seats.
    #[wire(added)]
    pub seated: bool,
    /// What its running node says of each of its other disk files that has not opened, or has stopped.
    #[wire(added)]
    #[serde(default)]
    pub unusable_beside: Vec<String>,
    /// Its file or device, as its node last named that.
    #[wire(added)]
    #[serde(default)]
    pub file: String,
    /// The bytes that it may be written in a day.
    #[wire(added)]
    #[serde(default)]
    pub write_budget: Option<u64>,
    /// It is a node's disk that has `departed` only by being away for long. Nothing has taken its place, so it stays a problem.
    #[wire(added)]
    #[serde(default)]
    pub overdue: bool,
}

impl NamespaceStatus {
    pub fn is_serving(&self) -> bool {
        self.state == NamespaceState::Open && !self.silent
    }

    /// Whether an operator counts it among the cluster's disks.
    pub fn is_expected(&self) -> bool {
        !self.departed || self.overdue
    }

    /// How often it is written over in a day, if its node has said.
    pub fn drive_writes_a_day(&self) -> Option<f64> {
        (self.load.written_a_day > 0).then(|| self.load.written_a_day as f64 / self.capacity.max(1) as f64)
    }

    /// A put that was granted before a drain began may still be saved on the disk.
    pub fn is_empty(&self) -> bool {
        self.objects + self.writing == 0
    }

    /// A disk of which nothing is known but its description.
    pub fn unmounted(id: NamespaceId, disk: &Disk) -> Self {
        Self {
            id,
            address: disk.address.clone(),
            host: disk.host.clone(),
            rack: None,
            version: None,
            state: NamespaceState::Quarantined,
            generation: MountGeneration(0),
            capacity: disk.geometry.data.length,
            used: 0,
            uncompressed: 0,
            objects: 0,
            writing: 0,
            silent: false,
            departed: false,
            writable: false,
            draining: false,
            ahead: false,
            owner: None,
            occupancy: Vec::new(),
            load: Load::default(),
            peak_load: Load::default(),
            seated: false,
            unusable_beside: Vec::new(),
            file: String::new(),
            write_budget: disk.write_budget,
            overdue: false,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NamespaceState {
    Open,
    Quarantined,
    Dormant,
}

#[derive(Clone, Debug, PartialEq, Wire, Serialize, Deserialize)]
pub struct TenantStatus {
    pub id: TenantId,
    /// `None` until one of its clients has connected, or an operator has set its quota.
    pub name: Option<String>,
    pub used: u64,
    pub uncompressed: u64,
    pub quota: Option<u64>,
    /// The part of `used` that is pinned.
    pub pinned: u64,
    /// The part of `pinned` that is kept until a fixed time.
    pub kept: u64,
    /// The most that `pinned` may come to. Other tenants' pins may leave it less.
    pub keep_limit: u64,
    /// Until its last keep ends.
    pub kept_seconds: u32,
    /// What its clients have reported to this master since it started.
    pub outcomes: Outcomes,
    pub misses: Misses,
    /// Those that its workers use or that hold objects, or some of them if they are many.
    pub key_spaces: Vec<KeySpaceStatus>,
    pub last_minute: Period,
    /// Its quota over all groups, if that has been divided. One group's `quota` is then its share.
    #[wire(added)]
    #[serde(default)]
    pub whole_quota: Option<u64>,
}

impl TenantStatus {
    pub fn quota_in_all(&self) -> Option<u64> {
        self.whole_quota.or(self.quota)
    }

    /// The part of `used` that is in none of its listed key spaces.
    pub fn unlisted_bytes(&self) -> u64 {
        let by_id = BTreeMap::from_iter(self.key_spaces.iter().map(|it| (&it.key_space.id, it.used)));
        self.used.saturating_sub(by_id.values().sum())
    }

    /// Its name, or failing that its id.
    pub fn label(&self) -> String {
        self.name.clone().unwrap_or_else(|| self.id.to_string())
    }
}

/// Counts since this master started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Wire, Serialize, Deserialize)]
pub struct Totals {
    pub hits: u64,
    pub misses: u64,
    /// Lookups of keys held only in quarantine.
    pub quarantined: u64,
    /// Lookups of keys held only on silent or dormant namespaces.
    pub hidden: u64,
    pub saved: u64,
    pub declined: u64,
    /// Blocks that asked for a pin, and did not fit the bounds on pins.
    pub pins_refused: u64,
    /// Copies, as are the counts below.
    /// Since the cluster began, whichever master is asked.
    pub evicted: u64,
    /// Missing from a report, or declared absent or corrupt by their node.
    pub lost: u64,
    /// Overlapping or out of bounds at a rebuild.
    pub corrupt: u64,
    /// Made again, moved off a draining disk, or added because they are hot.
    pub copied: u64,
    /// Lookups by how long they waited for a quorum. Bucket `i` is from 2^i up to 2^(i+1) microseconds.
    pub lookup_micros: [u64; 24],
}

impl AddAssign for Totals {
    fn add_assign(&mut self, more: Self) {
        self.add_lookups(&more);
        self.saved += more.saved;
        self.declined += more.declined;
        self.pins_refused += more.pins_refused;
        self.evicted += more.evicted;
        self.lost += more.lost;
        self.corrupt += more.corrupt;
        self.copied += more.copied;
    }
}

impl Totals {
    /// Adds the counts that lookups make.
    pub fn add_lookups(&mut self, other: &Self) {
        self.hits += other.hits;
        self.misses += other.misses;
        self.quarantined += other.quarantined;
        self.hidden += other.hidden;
        self.lookup_micros.iter_mut().zip(other.lookup_micros).for_each(|(ours, theirs)| *ours += theirs);
    }

    pub fn lookup_took(&mut self, time: Duration) {
        self.lookup_micros[(time.as_micros().max(1).ilog2() as usize).min(self.lookup_micros.len() - 1)] += 1;
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire, Serialize, Deserialize)]
pub struct StoredExtent {
    pub namespace: NamespaceId,
    pub offset: u64,
    pub length: u64,
    pub object: ObjectId,
    /// How many the object was saved with. Histories from before runs lack it.
    #[serde(default)]
    pub blocks: u64,
}
