//! How a namespace comes to be open, between its node and the primary.
//!
//! ```text
//! node: Mount ─▶ Fenced ──────▶ (Report pages) ──▶ Heartbeat, Lost, Copied, Witnessed
//! primary:    Fence       (SendReport)         Open     Alive, Release, Copy, Witness
//! ```
//!
//! A node sends `Mount` on every new connection to a primary, on every new epoch, and when told to `Remount`. It sends
//! heartbeats from its `Mount` on. It obeys only the connection that it last sent `Mount` on, and keeps serving
//! while there is no primary. The primary listens only to the connection that the current instance last mounted on.

pub mod report;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Address, Blocks, ClusterId, Epoch, Extent, ExtentGeneration, Generations, Geometry, Identity, InstanceId,
    KeyDigest, MountGeneration, NamespaceId, ObjectId, TenantId,
    data::{Grant, GrantKey},
    objects::CopyAt,
    problem::Problem,
    release::{Level, Release, TooOld},
    wire::Wire,
};

/// The answer takes at most 1.1 KB for each.
pub const COPIES_PER_DESCRIBE: usize = 256;
/// The pings whose answers renew a primary's tenure. A disk answers these to every master, since any may be running a recovery.
pub const TENURE_PINGS: std::ops::Range<u64> = 1 << 48..1 << 49;

#[derive(Clone, Debug, PartialEq, Wire)]
#[allow(clippy::large_enum_variant, reason = "nodes send few messages")]
#[wire(ignore_unknown)]
pub enum NodeMessage {
    Mount(Mount),
    /// The fence is durable, and no write admitted before it can land another byte.
    Fenced {
        epoch: Epoch,
        mount: MountGeneration,
    },
    /// A page of a report that lists the durable copies.
    Report {
        mount: MountGeneration,
        /// As it was asked for. A page of a report that has since started over must not pass for another.
        from: u64,
        copies: Generations,
        /// Where the next page begins, unless this is the last.
        next: Option<u64>,
    },
    Heartbeat(Health, Load),
    /// A read found this copy absent or corrupt. Never sent for a write that is still under way.
    Lost {
        mount: MountGeneration,
        tenant: TenantId,
        key: KeyDigest,
        copy: CopyId,
        /// It was read and has been dropped. One that is only absent may be in an unread part of the index.
        is_corrupt: bool,
    },
    /// The outcome of a [`NodeOrder::Copy`].
    Copied {
        tenant: TenantId,
        key: KeyDigest,
        copy: CopyId,
        durable: bool,
    },
    /// Answers a [`NodeOrder::NameMostRead`], with the most read first.
    MostRead(Vec<(TenantId, KeyDigest, u16)>),
    /// Only 0.5.0 sends or heeds it.
    Unread(Vec<(TenantId, KeyDigest)>),
    /// Answers a [`NodeOrder::Ping`], and so shows that every earlier order has been read.
    Pong(u64),
    /// The [`NodeOrder::Erase`] with this bound is durable.
    Erased(ExtentGeneration),
    /// Answers a [`NodeOrder::Witness`] with the mark that is now durable.
    Witnessed(Mark),
    /// The node's wall clock, in Unix milliseconds. It comes before each `Mount` and every ten seconds, as a sole master's
    /// second opinion.
    WallClock(i64),
    /// To every master, in place of a heartbeat, while the disk knows no primary.
    Leaderless {
        latest: Recovery,
        seen: Option<Mark>,
        /// As in [`Newest`].
        #[wire(added)]
        is_copy: bool,
        #[wire(added)]
        cluster: Option<ClusterId>,
        /// As in [`Newest`].
        #[wire(added)]
        is_unstamped: bool,
    },
    /// The disk's latest recovery. It answers a [`NodeOrder::Recover`], and every master that says it leads.
    Recovered {
        latest: Recovery,
        is_durable: bool,
        seen: Option<Mark>,
    },
    /// The drive has failed to read this copy, or can read it again.
    Tried {
        mount: MountGeneration,
        tenant: TenantId,
        key: KeyDigest,
        copy: CopyId,
        is_readable: bool,
    },
    /// The disk may hold copies that it can't list. Comes before the first page of a report, and now and then after it.
    IndexUnreadable {
        mount: MountGeneration,
        /// Set from when the file takes a new id until it has opened under that.
        #[wire(added)]
        restored: Option<Restored>,
    },
    /// In place of `Copied`: the order was given up before anything was written.
    CopyNotBegun {
        tenant: TenantId,
        key: KeyDigest,
        copy: CopyId,
    },
    Described(Described),
    /// In place of `Erased`, if ranges were spared for index entries that can't be read. They may hold purged bytes.
    ErasedInPart(ExtentGeneration),
    /// In place of `Report`. The first range begins at the generation `from`, and the next page after the last range.
    Digests {
        mount: MountGeneration,
        from: u64,
        ranges: Vec<report::RangeDigest>,
    },
    /// Answers a [`NodeOrder::ListRanges`].
    Listed {
        token: u64,
        copies: Generations,
    },
    /// With each heartbeat, while the node waits to stop. Answered by [`NodeOrder::Covering`].
    Stopping,
}

/// Which records of another disk a file may have the copies of.
#[derive(Clone, Copy, Debug, PartialEq, Wire)]
pub struct Restored {
    /// Its last id.
    pub former: NamespaceId,
    /// The highest generation that it was given.
    pub newest: ExtentGeneration,
}

/// Answers a [`NodeOrder::Describe`].
#[derive(Clone, Debug, Default, PartialEq, Wire)]
pub struct Described {
    pub token: u64,
    /// The id that the file had before it was found to be behind, or zero.
    pub former: NamespaceId,
    /// Those that it holds, and in which no damage was found if they were to be verified.
    pub copies: Vec<HeldCopy>,
}

/// An entry of a disk's index.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize, Wire)]
pub struct HeldCopy {
    pub tenant: TenantId,
    /// Of the run's first block.
    pub identity: Identity,
    pub generation: ExtentGeneration,
    pub extents: Vec<Extent>,
}

#[derive(Clone, Debug, PartialEq, Wire)]
#[wire(ignore_unknown)]
pub enum NodeOrder {
    /// Refuse it if the epoch is below the one persisted. If epoch and mount are those that the node already holds,
    /// just answer. Otherwise stop serving, persist the mark, stop or drain all writers, and then answer.
    Fence {
        mark: Mark,
        mount: MountGeneration,
        key: GrantKey,
        /// What the log has committed.
        level: Level,
    },
    /// Send a page of the report. The primary asks for each, so no report can flood a link.
    SendReport {
        mount: MountGeneration,
        /// The lowest generation in the page. No copy is added while the primary waits for a report.
        from: u64,
        /// The most copies in the page.
        page: u32,
    },
    /// Serve, if this is the fence that the node holds.
    Open {
        epoch: Epoch,
        mount: MountGeneration,
    },
    /// Answers a heartbeat. No grant below `oldest_grant` can still commit, so the node may refuse them, and forget
    /// the generations below it that it keeps for fencing.
    Alive {
        mark: Mark,
        oldest_grant: ExtentGeneration,
        #[cfg(feature = "next-release")]
        #[wire(added)]
        note: Option<u64>,
    },
    /// These copies are in no record and never will be, so their index entries may go. Best effort, but for those
    /// that a report listed.
    Release(Generations),
    /// Read this object from one of `sources` and write it here, as a client would.
    Copy {
        tenant: TenantId,
        /// The whole run, with its dead blocks.
        blocks: Blocks,
        sources: Vec<CopyAt>,
        grant: Grant,
    },
    /// Name the objects that were read most in the last few seconds, each with how often.
    NameMostRead {
        /// Stop once their sizes come to this part of what the disk serves between two heartbeats.
        percent: u8,
        least_reads: u16,
    },
    /// This connection holds no live mount: its lease expired, say. Send `Mount` again.
    Remount,
    Refused(MountRefusal),
    Ping(u64),
    /// Drop each tenant's copies and refuse its grants below its generation, and zero all that no copy covers. `below` is
    /// the highest of those generations. It is sent again until it is answered.
    Erase {
        below: ExtentGeneration,
        purges: Vec<(TenantId, ExtentGeneration)>,
        /// Not to be zeroed, in order: the ranges of copies that the disk may be unable to list.
        spared: Vec<Extent>,
        /// As `purges`, for one key space each. Since [`Level::ONE_HISTORY`](crate::Level::ONE_HISTORY).
        #[wire(required)]
        key_spaces: Vec<(TenantId, crate::key_spaces::KeySpaceTag, ExtentGeneration)>,
    },
    /// Store this recovery, if it is later than the disk's. From the primary, or from any master while there is none.
    Recover(Recovery),
    /// An operator has given up the disk's cluster, and its masters go on as this one. Only while there is no other primary.
    MoveTo(ClusterId),
    /// Make this mark durable now. The answer to a removal waits for it.
    Witness(Mark),
    /// Answers [`NodeMessage::IndexUnreadable`]: no record needs those parts of the index, so they may be written afresh.
    ClearUnread {
        mount: MountGeneration,
    },
    /// Say what these copies are. They have no record, but may be of objects that have.
    Describe {
        token: u64,
        copies: Generations,
        /// Read each through first.
        verify: bool,
    },
    /// List the durable copies from the first to the last generation of each range. Their digests are not the records'.
    ListRanges {
        token: u64,
        ranges: Vec<(ExtentGeneration, ExtentGeneration)>,
    },
    /// The cluster's level has risen since the fence.
    Level(Level),
    /// The primary is having the disk's hot objects copied elsewhere.
    Covering {
        is_done: bool,
    },
}

/// An idempotent compare-and-swap. It succeeds if `instance` is the current one, or the namespace is unknown, or
/// `replaces` is the current generation and the current instance no longer answers. A node that wants to report afresh, because its index has filled with
/// copies that were never released or has lost some, mounts with a new instance id.
#[derive(Clone, Debug, PartialEq, Wire)]
pub struct Mount {
    pub instance: InstanceId,
    pub replaces: Option<MountGeneration>,
    pub disk: Disk,
    /// The cluster that the disk belongs to, unless it is new. To any other, its mark means nothing.
    pub cluster: Option<ClusterId>,
    /// The latest mark that the node has seen.
    pub seen: Option<Mark>,
    pub newest: Newest,
    /// The bound of the last [`NodeOrder::Erase`] that this very file has finished.
    pub erased_below: ExtentGeneration,
    /// The disk file's absolute path, which marks its mount point. It proves nothing, and serves only the status.
    pub path: String,
    /// What is wrong with the node's other disks, which can't speak for themselves.
    pub problems: Vec<Problem>,
    pub release: Release,
    pub rack: Option<String>,
}

/// The newest writes that a file has been given. Writes end out of order, so the highest generation alone would not tell.
#[derive(Clone, Debug, Default, PartialEq, Wire)]
pub struct Newest {
    /// It was given every copy that was saved up to here. `None` if it has served since it was opened.
    pub whole_through: Option<ExtentGeneration>,
    /// The first and the last of each stretch of consecutive writes that it was given above that, in rising order.
    pub later: Generations,
    /// The last mount whose fence it stored, or zero. It may lack the copies that a later one adopted.
    pub mount: Option<MountGeneration>,
    /// The first and the last of the writes that `later` had no room for. Only the file's report can show a gap among those.
    #[wire(added)]
    pub unlisted: Option<(ExtentGeneration, ExtentGeneration)>,
    /// It is not the file that last stored a fence under this id. That one may have seen anything since.
    #[wire(added)]
    pub is_copy: bool,
    /// The id that it had before its last new one, or zero.
    #[wire(added)]
    pub former: NamespaceId,
    /// 0.4.0 served it last, so it can't tell whether it is a copy.
    #[wire(added)]
    pub is_unstamped: bool,
}

impl Newest {
    pub fn is_whole_through(&self, generation: ExtentGeneration) -> bool {
        self.whole_through.is_none_or(|through| generation <= through)
    }

    pub fn is_unlisted(&self, generation: ExtentGeneration) -> bool {
        self.unlisted.is_some_and(|(first, last)| (first..=last).contains(&generation))
    }

    /// A file is behind if this is false for a live record that is not unlisted.
    pub fn includes(&self, generation: ExtentGeneration) -> bool {
        self.is_whole_through(generation) || self.later.0.binary_search(&generation).err().is_none_or(|at| at % 2 == 1)
    }
}

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize, Wire)]
pub struct Disk {
    pub address: Address,
    /// Copies of one object go to different hosts.
    pub host: String,
    pub geometry: Geometry,
    /// The write budget in bytes a day, if there is one.
    pub write_budget: Option<u64>,
}

/// Names one recovery, which only 0.5.0 and earlier make. Of two histories that have parted, the one with the lesser gives way. The default is that
/// of a cluster which has never been recovered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Wire)]
pub struct Recovery {
    pub number: u32,
    /// Random. Tells apart attempts that took the same number.
    pub id: u64,
}

/// A point in the committed history. A primary whose log lacks it has lost history, and can't open the namespace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Wire)]
pub struct Mark {
    pub epoch: Epoch,
    pub position: u64,
    /// Random for each epoch, since a history that was lost may have used the same number.
    pub nonce: u64,
    /// The masters' signature of the rest, and of who were the witnesses. Zero in a mark from a release that had none.
    pub signature: u64,
}

impl Mark {
    pub fn is_same_epoch(self, other: Self) -> bool {
        (self.epoch, self.nonce) == (other.epoch, other.nonce)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire, thiserror::Error)]
pub enum MountRefusal {
    /// An instance that has never been fenced tries again, replacing `current`. One that has been is superseded, and
    /// stops for good.
    #[error("another instance holds this disk, at mount generation {current}")]
    Held { current: MountGeneration },
    /// Stop serving. The primary says `Remount` once an operator has let it go on.
    #[error("this disk has seen history that the masters have lost: see `kvkeep status`")]
    HistoryLost,
    #[error("this disk belongs to another tenant, or this credential may not mount one")]
    NotAllowed,
    #[error("this disk's size or description is not valid")]
    Invalid,
    #[error("the cluster has as many disks as it allows; `kvkeep forget` those that have departed")]
    TooManyDisks,
    /// Stop for good.
    #[error("it is a copy of a disk that another process is serving; to use this file, stop that process first")]
    InUse,
    /// Look for another master.
    #[error("this disk belongs to another cluster")]
    OtherCluster,
    /// Stop for good.
    #[error("it is damaged: it shows history that the masters never signed; delete it to start with an empty disk")]
    FalseMark,
    /// Take a new id, and mount again.
    #[error("it is an older copy: another file of this disk has saved objects since")]
    OlderCopy,
    /// Stop for good.
    #[error(transparent)]
    TooOld(TooOld),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Wire)]
pub struct CopyId {
    pub generation: ExtentGeneration,
    pub object: ObjectId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub enum Health {
    Good,
    /// Writes are failing, so puts go elsewhere. Reads still work.
    ReadOnly,
    /// The drive has not answered for seconds.
    Stalled,
    /// An I/O or a sync is slow, so puts go elsewhere, or wait if there is nowhere else. Reads wait for the drive.
    Behind,
    /// The drive fails its reads.
    Failed,
}

impl Health {
    /// A disk that is down counts as silent: its records are hidden, and its lease is not renewed.
    pub fn is_down(self) -> bool {
        matches!(self, Self::Stalled | Self::Failed)
    }
}

/// How hard a disk and its node's link are working.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Wire, Serialize, Deserialize)]
pub struct Load {
    /// The link, which all of a node's disks share.
    pub send: Gauge,
    pub receive: Gauge,
    /// This disk's drive.
    pub read: Gauge,
    pub write: Gauge,
    /// Bytes of bodies, as a mean over about the last day that its node has run. Nodes of 0.5.0 say zero.
    #[wire(added)]
    #[serde(default)]
    pub written_a_day: u64,
}

/// One direction of a link or a drive, in bytes as they are stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Wire, Serialize, Deserialize)]
pub struct Gauge {
    /// Bytes a second that it can move, as measured while it had work. Zero if that is not known yet.
    pub rate: u64,
    /// Bytes a second that it has moved lately.
    pub moved: u64,
    /// Bytes that are waiting for it or passing through it. Those that wait for a slow client do not count.
    pub queued: u64,
}

impl Gauge {
    /// The share of its rate that is in use, if that rate is known.
    pub fn fullness(&self) -> Option<f64> {
        (self.rate > 0).then(|| self.moved.min(self.rate) as f64 / self.rate as f64)
    }
}
