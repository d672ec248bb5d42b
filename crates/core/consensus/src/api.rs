//! What goes into a [`Consensus`](crate::Consensus) and what comes out.

use std::time::Duration;

pub use bytes::Bytes;
use kvkeep_protocol::{
    Address, ClusterId, ClusterName,
    admin::{MasterStatus, Problem},
};

use crate::{LOG_MEMORY_BYTES, LogIndex, PeerMessage, SnapshotMeta, StoreBatch, TransferJob};

#[derive(Clone, Debug)]
pub struct Config {
    /// This master's advertised address, which is its name.
    pub me: Address,
    /// The masters that create the cluster, `me` included. Once the log holds a membership, that counts instead.
    pub masters: Vec<Address>,
    /// The name of the cluster that they create. By default, a random one.
    pub name: Option<ClusterName>,
    /// Never create a cluster: wait to be added to one.
    pub join: bool,
    pub timings: Timings,
    /// How long others may take to connect to this master after its start. A sole voter stands no sooner, since its
    /// folder may be from before its group grew.
    pub dialled_within: Duration,
    /// A snapshot is taken after this many bytes of log, or half of the last snapshot's size if that is more.
    /// The disk holds the log from the last snapshot but one.
    pub snapshot_after_bytes: u64,
    /// Memory holds this much of the stored log. The rest is read back when it is needed.
    pub log_memory_bytes: u64,
    /// A leader that needed every voter begins its term with this proposal, since two bad disks may have cost it history.
    /// It comes before the entry that ends its voters' recovery, so every later leader has it too.
    pub doubt: Option<Bytes>,
    /// This master's folder is a copy, and so counts as damaged in an election.
    pub is_copied: bool,
    /// Whether the caller reports what is [witnessed](crate::Consensus::witnessed), so that changes of masters can wait for it.
    pub has_witnesses: bool,
}

impl Config {
    pub fn new(me: Address, masters: Vec<Address>) -> Self {
        Self {
            me,
            masters,
            name: None,
            join: false,
            timings: Timings::default(),
            dialled_within: Duration::ZERO,
            snapshot_after_bytes: 64 << 20,
            log_memory_bytes: LOG_MEMORY_BYTES,
            doubt: None,
            is_copied: false,
            has_witnesses: false,
        }
    }
}

/// When to give up on a peer. Safety depends on none of these.
#[derive(Clone, Copy, Debug)]
pub struct Timings {
    pub heartbeat: Duration,
    /// A standby calls an election after 1 to 1.5 times this much silence. A primary steps down after twice this.
    pub election: Duration,
    /// How long a master whose link closed stays a voter. It will come back recovering, so its vote is worth little.
    pub demote_closed: Duration,
    /// How long a silent master stays a voter. Much longer: one that was only paused or cut off can vote when it
    /// returns, and as a learner it could not.
    pub demote_silent: Duration,
    /// How long a write to the log or a snapshot's transfer may stand still before it is given up.
    pub stuck: Duration,
}

impl Default for Timings {
    fn default() -> Self {
        let ms = Duration::from_millis;
        Self {
            heartbeat: ms(30),
            election: ms(300),
            demote_closed: ms(500),
            demote_silent: ms(30_000),
            stuck: ms(5000),
        }
    }
}

impl Timings {
    /// How often the driver calls `tick`.
    pub fn tick(&self) -> Duration {
        self.heartbeat / 3
    }
}

/// Names one call of `read_barrier`. Never falls while the process lives.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ReadTicket(pub u64);

#[derive(Debug)]
pub enum Output {
    /// Send this, or drop it.
    Send { to: Address, message: PeerMessage },
    /// Pass to [`LogStore::write`](crate::LogStore::write) in order, all that are waiting at once, then call `stored`.
    Store(StoreBatch),
    /// Pass to [`SnapshotStore::transfer`](crate::SnapshotStore::transfer) in order, then call `transferred`.
    Transfer(TransferJob),
    /// A committed proposal. Indexes rise, with gaps where the log holds entries of its own.
    Apply { index: LogIndex, bytes: Bytes },
    /// This master is the primary, and every earlier entry has been handed over.
    Elected,
    /// Follows an `Elected`. Proposals not yet applied may or may not be applied later. Unconfirmed reads never will be
    /// confirmed.
    Deposed,
    /// This master was still the primary after these tickets were taken, and all that was committed before they were
    /// taken has been handed over.
    ReadsConfirmed { up_to: ReadTicket },
    /// Write the state as it is after the outputs before this one, with
    /// [`SnapshotStore::create`](crate::SnapshotStore::create). Then call `snapshot_taken` or `snapshot_failed`.
    TakeSnapshot(SnapshotMeta),
    /// Replace the state with what [`SnapshotStore::read`](crate::SnapshotStore::read) gives. Nothing is applied until
    /// `snapshot_loaded` is called. This is also how a start gets its snapshot. After a forced recovery, the
    /// snapshot may be of an earlier index than the state that it replaces.
    LoadSnapshot(SnapshotMeta),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refused {
    #[error("this master is not the primary")]
    NotPrimary,
    /// Try again shortly.
    #[error("{0}")]
    Busy(&'static str),
    /// Trying again won't help.
    #[error("{0}")]
    Invalid(String),
}

/// One master's view of the group.
#[derive(Clone, Debug, PartialEq)]
pub struct Status {
    pub cluster: Option<ClusterId>,
    pub term: u64,
    pub primary: Option<Address>,
    pub applied: LogIndex,
    /// A learner shows as recovering.
    pub masters: Vec<MasterStatus>,
    /// The absent voters, while an election can't be won without them.
    pub waiting_for: Vec<Address>,
    /// What an operator should know.
    pub problems: Vec<Problem>,
}

/// What a leader knows of all the other members, learners too.
#[derive(Clone, Copy, Debug, Default)]
pub struct Attendance {
    /// How long this process has been awake.
    pub clock: std::time::Duration,
    /// Each has answered a heartbeat that was sent then or later, by that clock. `None` if there are no others.
    pub answered: Option<std::time::Duration>,
    /// Each has stored the log this far.
    pub stored: LogIndex,
    pub is_anyone_away: bool,
}
