//! The only way to the core thread, which owns all state.

use std::{
    sync::{Arc, mpsc::SyncSender},
    time::Instant,
};

use kvkeep_consensus::{Stored, TransferDone};
use kvkeep_master::{Finished, PolicyTurnDone, SnapshotWritten, State, ToPeer};
use kvkeep_protocol::{
    Address, ConnectionId, Principal, Release,
    admin::{Busy, ClusterStatus},
    control::ToMaster,
};
use tokio::sync::OwnedSemaphorePermit;

use crate::inbox::SharedInbox;

pub type Events = Arc<SharedInbox>;

/// What other threads tell the core thread.
#[expect(clippy::large_enum_variant, reason = "nearly all are messages, and a box would cost each a cache miss")]
pub enum Event {
    Connected(ConnectionId, Principal),
    Release(ConnectionId, Principal, Release),
    TenantName(String),
    Process(ConnectionId, kvkeep_protocol::admin::Process),
    Message(Received),
    Closed(ConnectionId),
    Peer(ConnectionId, Address, Box<ToPeer>, #[expect(dead_code, reason = "held to be dropped")] OwnedSemaphorePermit),
    PeerClosed(ConnectionId, Address),
    Stored(Stored),
    Transferred(Box<TransferDone>),
    Finished(Box<Finished>),
    PolicyRan(Box<PolicyTurnDone>),
    SnapshotWritten(Box<SnapshotWritten>),
    IncrementWritten,
    SnapshotLoaded(Box<State>),
    SnapshotWanted,
    /// With the percentage of the CPU time that was stolen.
    Busy(Busy, u8),
    Status(SyncSender<ClusterStatus>),
}

/// A message from a client, a node or an operator.
pub struct Received {
    pub connection: ConnectionId,
    pub from: Principal,
    pub message: ToMaster,
    pub arrived: Instant,
    /// Its share of its connection's window.
    pub _room: OwnedSemaphorePermit,
}
