//! What masters say to each other. The connection's handshake carries the version.

use std::collections::BTreeSet;

use bytes::Bytes;
use kvkeep_protocol::{Address, ClusterId, limits::MAX_VERSION_BYTES, mount::Recovery, wire::Wire};

use crate::{
    LogIndex, MAX_MASTERS,
    entry::{BootId, DiskState, Entry, MAX_NUMBER, Position, SnapshotMeta},
    replica::Stamp,
};

/// Opaque to the driver.
#[derive(Clone, Debug, Wire)]
pub struct PeerMessage {
    /// The sender's, once it knows that the cluster's creation committed.
    pub(crate) cluster: Option<ClusterId>,
    pub(crate) term: u64,
    pub(crate) sender: Standing,
    /// The boot that the sender has in mind. A reply to another boot is dropped.
    pub(crate) to_boot: BootId,
    pub(crate) stamp: Stamp,
    pub(crate) body: Body,
}

/// What a master says about itself in every message.
#[derive(Clone, Copy, Debug, Default, PartialEq, Wire)]
pub(crate) struct Standing {
    pub boot: BootId,
    pub recovering: bool,
    pub disk: DiskState,
    /// It has yet to load its snapshot, or to apply the log after it. Its log counts all the same.
    pub loading: bool,
    /// A write to its log has stood still for too long. Its heartbeats go on, and it can acknowledge nothing.
    pub stuck: bool,
    /// It has long lacked entries that the primary has stored, so a commit that needs it would wait as long.
    pub lagging: bool,
    /// The last forced recovery in its log.
    pub forced: Recovery,
    /// The latest that it knows to have committed, in its own log or in another's.
    pub prevailing: Recovery,
    /// The Raft id of the master whose folder it has.
    pub owner: Option<u64>,
    /// It is recovering, and on a copy of a folder.
    pub is_copied: bool,
}

#[derive(Clone, Debug, Wire)]
pub(crate) enum Body {
    /// Shows that the sender is alive.
    Hello {
        /// The members that it does not hear.
        unheard: BTreeSet<Address>,
        /// The release that it runs.
        version: String,
        /// Where its membership is in its log, if that makes it a voter.
        voter_since: Position,
        /// The primary that it is or follows.
        #[wire(added)]
        primary: Option<Address>,
        /// Only 0.5.0 sets it, during a recovery. It is ignored.
        #[wire(added)]
        leaving: Option<ClusterId>,
    },
    /// Raft's pre-vote. It changes no term.
    Poll {
        round: u64,
        last: Position,
        /// The cluster that an operator has told the sender to make.
        #[wire(added)]
        founds: Option<ClusterId>,
    },
    PollGranted {
        round: u64,
    },
    Vote {
        last: Position,
    },
    VoteGranted,
    Heartbeat {
        commit: LogIndex,
        /// How far the leader has stored its log.
        stored: LogIndex,
        /// By the leader's clock.
        sent_us: u64,
    },
    /// Also tells a leader of a later term.
    HeartbeatReply {
        /// That of the heartbeat which it answers, or zero.
        sent_us: u64,
    },
    Append {
        after: Position,
        entries: Vec<Entry>,
        commit: LogIndex,
    },
    /// The sender has stored its log up to here.
    Appended {
        last: Position,
    },
    AppendRefused {
        after: LogIndex,
        hint: Position,
    },
    /// Asks whether the sender's term is still current.
    Confirm {
        round: u64,
    },
    Confirmed {
        round: u64,
    },
    /// The leader asks the receiver to call an election now.
    TakeOver,
    SnapshotChunk {
        meta: Box<SnapshotMeta>,
        size: u64,
        offset: u64,
        bytes: Bytes,
    },
    SnapshotReceived {
        last: Position,
        bytes: u64,
    },
    /// The whole file arrived and failed its checksums.
    SnapshotRefused {
        last: Position,
    },
    /// An order of 0.5.0 to go on without the other masters. It is ignored.
    Force {
        survivors: BTreeSet<Address>,
        order: Order,
        #[wire(added)]
        on_loss: Option<Bytes>,
    },
}

#[derive(Clone, Debug, Wire)]
pub(crate) struct Order {
    recovery: Recovery,
    keeps: Keeps,
}

#[derive(Clone, Debug, Wire)]
enum Keeps {
    IfWitnessed,
    IfIntact,
    Nothing { from: ClusterId, to: ClusterId },
}

impl PeerMessage {
    /// Whether it only shows that a leader, or its follower, is still there. Repeating it puts off an election.
    pub fn is_heartbeat(&self) -> bool {
        matches!(self.body, Body::Heartbeat { .. } | Body::HeartbeatReply { .. })
    }

    /// Whether an honest master could have sent it.
    pub(crate) fn is_valid(&self) -> bool {
        let within_term = |position: &Position| position.is_valid() && position.term <= self.term;
        self.term < MAX_NUMBER
            && match &self.body {
                Body::Hello { unheard, version, .. } => {
                    unheard.len() <= MAX_MASTERS && version.len() <= MAX_VERSION_BYTES
                }
                Body::PollGranted { .. } | Body::Force { .. } => true,
                Body::Poll { last, .. } => within_term(last),
                // The library takes a message of term 0 for one of its own.
                _ if self.term == 0 => false,
                Body::Vote { last } | Body::Appended { last } => within_term(last),
                Body::Append { after, entries, .. } => {
                    within_term(after)
                        && Entry::can_follow(*after, entries)
                        && entries.last().is_none_or(|entry| entry.term <= self.term)
                }
                Body::AppendRefused { after, hint } => *after < MAX_NUMBER && hint.index <= *after,
                Body::SnapshotChunk { meta, size, offset, bytes } => {
                    meta.is_valid()
                        && within_term(&meta.last)
                        && !bytes.is_empty()
                        && offset.checked_add(bytes.len() as u64).is_some_and(|end| end <= *size)
                }
                _ => true,
            }
    }
}
