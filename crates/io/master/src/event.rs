//! The only way to the core thread, which owns all state.

use std::sync::{Arc, mpsc::SyncSender};

use kvkeep_consensus::{PeerMessage, Stored, TransferDone};
use kvkeep_master::{Finished, SnapshotWritten, State};
use kvkeep_protocol::{Address, ConnectionId, Principal, admin::ClusterStatus, control::ToMaster};
use tokio::sync::oneshot;

use crate::inbox::Inbox;

pub type Events = Arc<Inbox<Event>>;

/// What other threads tell the core thread.
pub enum Event {
    Connected(ConnectionId, Principal),
    TenantName(String),
    /// The message is next in its batch's bytes.
    Request(ConnectionId, Principal),
    Node(ConnectionId, Box<ToMaster>),
    Closed(ConnectionId),
    Peer(ConnectionId, Address, Box<PeerMessage>),
    PeerClosed(ConnectionId, Address),
    Stored(Stored),
    Transferred(Box<TransferDone>),
    Finished(Box<Finished>),
    SnapshotWritten(Box<SnapshotWritten>),
    SnapshotLoaded(Box<State>),
    SnapshotWanted,
    Status(SyncSender<ClusterStatus>),
    /// Tells a reader that what it queued before has been handled.
    Marker(ConnectionId, oneshot::Sender<()>),
    PeerMarker(oneshot::Sender<()>),
}
