//! The only way to the core thread, which owns all state.

use std::sync::{Arc, mpsc::SyncSender};

use kvkeep_consensus::{PeerMessage, Stored, TransferDone};
use kvkeep_master::{Finished, PolicyTurnDone, SnapshotWritten, State};
use kvkeep_protocol::{Address, ConnectionId, Principal, admin::ClusterStatus, control::ToMaster};
use tokio::sync::OwnedSemaphorePermit;

use crate::inbox::Inbox;

pub type Events = Arc<Inbox<Event>>;

/// What other threads tell the core thread.
#[expect(clippy::large_enum_variant, reason = "nearly all are messages, and a box would cost each a cache miss")]
pub enum Event {
    Connected(ConnectionId, Principal),
    TenantName(String),
    /// The permit is its share of its connection's window.
    Message(
        ConnectionId,
        Principal,
        ToMaster,
        #[expect(dead_code, reason = "held to be dropped")] OwnedSemaphorePermit,
    ),
    Closed(ConnectionId),
    Peer(
        ConnectionId,
        Address,
        Box<PeerMessage>,
        #[expect(dead_code, reason = "held to be dropped")] OwnedSemaphorePermit,
    ),
    PeerClosed(ConnectionId, Address),
    Stored(Stored),
    Transferred(Box<TransferDone>),
    Finished(Box<Finished>),
    PolicyRan(Box<PolicyTurnDone>),
    SnapshotWritten(Box<SnapshotWritten>),
    SnapshotLoaded(Box<State>),
    SnapshotWanted,
    Status(SyncSender<ClusterStatus>),
}
