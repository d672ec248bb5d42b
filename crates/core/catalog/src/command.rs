//! What goes into the log. Every command names the object id or the generation that it is about, and does nothing on
//! a mismatch, so a late one is harmless.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{
    Epoch, Extent, ExtentGeneration, Few, Identity, InstanceId, KeyDigest, MountGeneration, NamespaceId, ObjectId,
    TenantId, few, is_footprint,
    limits::{MAX_EXTENTS, MAX_OBJECT_BYTES},
    mount::{CopyId, Disk, HeldCopy},
};

use crate::{Absence, CallOutcome, Panel};

/// The version of log entries and of the snapshot's contents. Version 1 has fewer commands and no
/// compressed copies, and its snapshots lack what the newer commands set. Version 2 has no doubts about history.
/// Version 3 has fewer commands. Version 4 has no absent copies, and keeps no trace of how copies went.
/// Version 5 does not say which witnesses have yet to learn of a doubt. Version 6 has no [`Command::Upgraded`], and gives
/// lenders no blank panel.
pub const FORMAT_VERSION: u8 = 7;
/// An entry that needs nothing later says that it is of this version, so that masters can be upgraded one at a time.
const PLAIN_ENTRY_VERSION: u8 = 6;

/// A key, with the tenant that it was asked for by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Name {
    pub tenant: TenantId,
    pub key: KeyDigest,
}

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Command {
    /// A new primary's first entry. The epoch rises by one, or to `at_least`.
    Promote {
        nonce: u64,
        at_least: Epoch,
    },
    Mount {
        namespace: NamespaceId,
        instance: InstanceId,
        replaces: Option<MountGeneration>,
        disk: Disk,
        owner: Option<TenantId>,
    },
    /// Every record of the namespace is confirmed by this mount's report, or has been marked absent.
    Reported {
        namespace: NamespaceId,
        mount: MountGeneration,
    },
    Expire {
        namespace: NamespaceId,
        mount: MountGeneration,
        unix_s: u32,
    },
    /// What a version 4 log has for [`Command::Forget`]. The disk keeps its seats.
    ForgetV4 {
        namespace: NamespaceId,
        mount: MountGeneration,
    },
    Drain {
        namespace: NamespaceId,
        on: bool,
    },
    Save(Save),
    /// Adds a copy of an object that the key still holds.
    AddCopy {
        name: Name,
        object: ObjectId,
        place: Allocation,
    },
    Remove {
        name: Name,
        object: ObjectId,
    },
    Drop {
        namespace: NamespaceId,
        cause: Cause,
        copies: Vec<CopyName>,
    },
    SetQuota {
        tenant: TenantId,
        bytes: Option<u64>,
    },
    /// Changes nothing. Once it is applied, so is everything proposed before it.
    Barrier(u64),
    /// Tells the standbys what is being read, so that a promotion doesn't evict it.
    Used {
        tenant: TenantId,
        chain: Vec<KeyDigest>,
        /// What logs before version 4 have for [`Command::Pin`].
        pin: bool,
    },
    /// Records what a known tenant is called, for operators. Its id is the digest of this name.
    NameTenant(String),
    /// Moves the catalog's clock on to this second. Objects expire by that clock alone, so all masters agree on it.
    Clock(u32),
    /// Kills the tenant's copies that were granted below this generation, which no earlier grant has reached.
    Purge {
        tenant: TenantId,
        below: ExtentGeneration,
    },
    /// What the purges up to this generation killed is gone from the namespace's records and from its disk.
    Erased {
        namespace: NamespaceId,
        below: ExtentGeneration,
    },
    /// History may have been lost, and with it the removal of any object. Forgets every namespace.
    Recover,
    /// How often the masters' membership has been forced. If that has risen, it is a [`Command::Recover`]. A catalog
    /// that has never been told compares it with the count when the proposer started.
    Forced {
        times: u32,
        at_start: u32,
        /// The last time is known to have lost nothing.
        without_loss: bool,
    },
    /// Where this instance has its file.
    SetPath {
        namespace: NamespaceId,
        instance: InstanceId,
        path: String,
    },
    /// Changes nothing. Version 2 logs hold it.
    NotReplaced(NamespaceId),
    /// What a log before version 6 has for [`Command::Doubt`]. It holds up no put, and seats nobody.
    DoubtV5,
    /// Ends a roll call in a version 3 log.
    MarksShown {
        owner: Option<TenantId>,
    },
    /// This disk has shown a mark that the log lacks.
    HistoryLost {
        owner: Option<TenantId>,
        witness: NamespaceId,
    },
    /// Makes a tenant known, so that a purge can name it.
    Enrol(TenantId),
    /// What a version 3 log has for [`Command::ClockLeads`], in whole seconds.
    WallClockLead(i64),
    ClockLeads(ClockLeads),
    /// Pins every copy of whatever these keys hold.
    Pin {
        tenant: TenantId,
        keys: Vec<KeyDigest>,
    },
    /// Names the witnesses among this owner's disks. Void while an earlier panel is still leaving.
    Seat {
        owner: Option<TenantId>,
        panel: Panel,
    },
    /// What a version 4 log has for [`Command::Retire`]. It may leave records with no panel.
    RetireV4 {
        owner: Option<TenantId>,
    },
    /// How far each tenant's witnesses have stored the log.
    Witnessed(Vec<(TenantId, u64)>),
    /// What has come of a roll call.
    Called {
        owner: Option<TenantId>,
        through: Epoch,
        outcome: CallOutcome,
    },
    /// Hides copies that this mount can't produce, or with `None` shows them again. The next mount shows them all.
    SetAbsence {
        namespace: NamespaceId,
        mount: MountGeneration,
        absence: Option<Absence>,
        copies: Vec<CopyName>,
    },
    /// An [`Command::AddCopy`] that takes the place of the copy on the same disk.
    MoveCopy {
        name: Name,
        object: ObjectId,
        place: Allocation,
    },
    /// The file that is mounted has erased no further than this, whatever another file with its id has.
    ErasedOnly {
        namespace: NamespaceId,
        below: ExtentGeneration,
    },
    /// Hides the namespace for good, and leaves its seats vacant. It goes when its last record has been dropped.
    Forget {
        namespace: NamespaceId,
        mount: MountGeneration,
    },
    /// The panel that is leaving has witnessed that.
    Retire {
        owner: Option<TenantId>,
    },
    /// Begins the term of a leader whose election could not rule out lost history. The records so far are withheld
    /// until [`Command::Called`], and no put is granted until [`Command::Told`].
    Doubt,
    /// Enough of this owner's witnesses have stored a mark from after the last doubt.
    Told {
        owner: Option<TenantId>,
    },
    /// Leaves the tenant's lenders only its [early](crate::Early) values to witness: those granted below this generation,
    /// which no earlier grant has reached. Void unless both they and the nodes sit.
    Narrow {
        tenant: TenantId,
        below: ExtentGeneration,
    },
    /// A copy that this mount lacks gives up its range.
    YieldRoom {
        namespace: NamespaceId,
        mount: MountGeneration,
        copy: CopyName,
    },
    /// Puts this mount's copy of a key's present object on record, in place of any that it lacks. Void once it has reported.
    Reinstate {
        namespace: NamespaceId,
        mount: MountGeneration,
        copy: HeldCopy,
    },
    /// These disks are [unaware](crate::Unaware) no longer.
    Aware(Vec<NamespaceId>),
    /// Makes each disk that holds anything [unaware](crate::Unaware). A primary whose log
    /// [awaits](crate::Doubts::awaits_upgrade) it proposes it before any disk mounts.
    Upgraded,
}

/// How far other clocks are ahead of the catalog's, in milliseconds. A new primary tells the time by them.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct ClockLeads {
    /// At most.
    pub wall_ms: i64,
    /// A sole master's machine's uptime, with the id of that boot.
    pub uptime_ms: Option<(u128, i64)>,
}

impl ClockLeads {
    /// Rounding could leave such a lead two seconds short.
    pub(crate) fn from_whole_seconds(wall_s: i64) -> Self {
        Self { wall_ms: wall_s.saturating_add(2).saturating_mul(1000), uptime_ms: None }
    }
}

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Save {
    pub tenant: TenantId,
    pub identity: Identity,
    /// The hidden or expired object that this one may replace.
    pub replaces: Option<ObjectId>,
    #[borsh(serialize_with = "few::write", deserialize_with = "few::read")]
    pub places: Few<Allocation>,
    pub hint: PolicyHint,
    pub terms: StorageOptions,
}

/// What the eviction policy should know of a new object. The catalog only passes it on.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct PolicyHint {
    pub rank: u32,
    /// The block before this one in its prefix.
    pub parent: Option<KeyDigest>,
}

/// What the writer asked for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StorageOptions {
    /// Zero for never.
    pub expires_unix_s: u32,
    pub copies: u8,
    pub pinned: bool,
}

impl StorageOptions {
    pub fn expired(self, unix_s: u32) -> bool {
        self.expires_unix_s != 0 && self.expires_unix_s <= unix_s
    }
}

/// Where one copy was granted.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Allocation {
    pub namespace: NamespaceId,
    pub mount: MountGeneration,
    pub generation: ExtentGeneration,
    #[borsh(serialize_with = "few::write", deserialize_with = "few::read")]
    pub extents: Few<Extent>,
}

impl Allocation {
    pub fn footprint(&self) -> u64 {
        total_length(&self.extents)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct CopyName {
    pub name: Name,
    pub copy: CopyId,
}

/// Why a copy goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Cause {
    Evicted,
    /// Removed, purged, replaced or past its time to live.
    Removed,
    /// The instance with this generation does not have it. Void once another has mounted, since that one may.
    Lost(MountGeneration),
    /// Its record overlaps another or lies out of bounds.
    Corrupt,
    Forgotten,
    /// [`Cause::Surplus`] in a version 1 log, where every other copy counted.
    SurplusV1,
    /// [`Cause::Surplus`] in a log of version 2 or 3, where a lent disk's copy counted in place of a node's.
    SurplusV3,
    /// More than were asked for. Void unless [`Catalog::is_surplus`](crate::Catalog::is_surplus).
    Surplus,
    /// Moved to this disk, since version 6. Void unless that has a copy which can be read.
    MovedTo(NamespaceId),
}

impl Command {
    /// Calls `visit` with each key that this command saves, hides or removes by name.
    pub fn names(&self, mut visit: impl FnMut(Name)) {
        match self {
            Self::Save(save) => visit(Name { tenant: save.tenant, key: save.identity.key }),
            Self::Remove { name, .. } | Self::YieldRoom { copy: CopyName { name, .. }, .. } => visit(*name),
            Self::Drop { copies, .. } | Self::SetAbsence { copies, .. } => {
                copies.iter().for_each(|named| visit(named.name))
            }
            _ => {}
        }
    }

    /// About how many records it touches.
    pub fn weight(&self) -> usize {
        match self {
            Self::Drop { copies, .. } | Self::SetAbsence { copies, .. } => copies.len().max(1),
            Self::Used { chain: keys, .. } | Self::Pin { keys, .. } => keys.len().max(1),
            _ => 1,
        }
    }

    /// Appends this command to a log entry: a version byte, then commands back to back.
    pub fn append_to(&self, entry: &mut Vec<u8>) {
        append(self, entry);
        let seats_blank_lenders = matches!(self, Self::Seat { owner: Some(_), panel } if panel.is_blank());
        if seats_blank_lenders || matches!(self, Self::Upgraded) {
            entry[0] = FORMAT_VERSION;
        }
    }

    /// An entry's commands, one at a time. Stop at an error.
    pub fn read_entry(mut entry: &[u8]) -> io::Result<impl Iterator<Item = io::Result<Command>>> {
        check_version(u8::deserialize(&mut entry)?, "log entry")?;
        Ok(std::iter::from_fn(move || (!entry.is_empty()).then(|| Command::deserialize(&mut entry))))
    }

    pub fn decode_entry(entry: &[u8]) -> io::Result<Vec<Command>> {
        Self::read_entry(entry)?.collect()
    }
}

impl Save {
    /// Where [`Command::Save`] stands among the variants.
    const VARIANT: u8 = 6;

    /// Bytes of disk for each copy.
    pub fn footprint(&self) -> u64 {
        self.places.first().map_or(0, Allocation::footprint)
    }

    /// Appends a [`Command::Save`] of this to a log entry, without a copy.
    pub fn append_to(&self, entry: &mut Vec<u8>) {
        append(&(Self::VARIANT, self), entry);
    }
}

/// Whether the extents are one copy's worth, in a form that a record can hold.
pub(crate) fn well_formed(size: u64, extents: &[Extent]) -> bool {
    (1..=MAX_OBJECT_BYTES).contains(&size) && extents.len() <= MAX_EXTENTS && is_footprint(size, total_length(extents))
}

pub(crate) fn total_length(extents: &[Extent]) -> u64 {
    extents.iter().fold(0, |sum, extent| sum.saturating_add(extent.length))
}

fn append(command: &impl BorshSerialize, entry: &mut Vec<u8>) {
    if entry.is_empty() {
        entry.push(PLAIN_ENTRY_VERSION);
    }
    command.serialize(entry).expect("writing to memory cannot fail");
}

pub(crate) fn check_version(version: u8, what: &str) -> io::Result<()> {
    if (1..=FORMAT_VERSION).contains(&version) {
        return Ok(());
    }
    let message = format!("{what} has format version {version}, and this kvkeep reads versions 1 to {FORMAT_VERSION}");
    Err(io::Error::new(io::ErrorKind::Unsupported, message))
}
