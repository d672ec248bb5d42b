//! All that a master asks of the world.

use kvkeep_catalog::Image;
use kvkeep_consensus::{StoreBatch, TransferJob};
use kvkeep_protocol::{Address, ConnectionId, RequestId, control::FromMaster};

use crate::{IncrementJob, Job, LoadJob, PolicyTurn, SnapshotJob, ToPeer};

/// What a driver must do for a [`Master`](crate::Master).
///
/// Nearly all are replies, and each takes as much room as the largest variant. So the large ones are boxed.
pub enum Effect {
    /// Keep the order on each connection. One that can't keep up is closed, never skipped.
    Send(ConnectionId, FromMaster),
    /// Send this, or drop it.
    SendToPeer { to: Address, message: ToPeer },
    /// Write it to the log, then call `stored`.
    Store(StoreBatch),
    /// Run it on the snapshot store, then call `transferred`.
    Transfer(Box<TransferJob>),
    /// Run it on any thread, then call `finished`.
    Run(Box<Job>),
    /// Run it on any thread, then call `policy_ran`. Eviction waits for it, so give it a thread of its own.
    RunPolicy(PolicyTurn),
    /// Run it on any thread, then call `snapshot_written`.
    WriteSnapshot(Box<SnapshotJob>),
    /// Run it on any thread, then call `increment_written`. It should not wait for a snapshot.
    WriteIncrement(Box<IncrementJob>),
    /// Run it on any thread, then call `snapshot_loaded`. If it fails, end the process.
    LoadSnapshot(Box<LoadJob>),
    /// Send each of [`Image::into_extents`] as an `AdminReply::Extents`, as fast as the reader takes them, and then `Done`.
    Dump { connection: ConnectionId, request: RequestId, image: Box<Image> },
}
