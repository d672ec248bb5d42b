//! All that a master asks of the world.

use std::ops::Range;

use kvkeep_catalog::Image;
use kvkeep_consensus::{PeerMessage, StoreBatch, TransferJob};
use kvkeep_protocol::{Address, ConnectionId, Listed, RequestId, Unsealed, control::FromMaster, frame};

use crate::{Job, LoadJob, SnapshotJob};

/// What a driver must do for a [`Master`](crate::Master).
pub enum Effect {
    /// Keep the order on each connection. One that can't keep up is closed, never skipped.
    Send(ConnectionId, FromMaster),
    /// `Send`s whose messages are already encoded.
    SendFrames(Frames),
    /// Seal them on any thread, and then send them. Later messages may pass them.
    SendGrants(Grants),
    /// Send this, or drop it.
    SendToPeer { to: Address, message: PeerMessage },
    /// Write it to the log, then call `stored`.
    Store(StoreBatch),
    /// Run it on the snapshot store, then call `transferred`.
    Transfer(TransferJob),
    /// Run it on any thread, then call `finished`.
    Run(Job),
    /// Run it on any thread, then call `snapshot_written`.
    WriteSnapshot(SnapshotJob),
    /// Run it on any thread, then call `snapshot_loaded`. If it fails, end the process.
    LoadSnapshot(LoadJob),
    /// Send each of [`Image::into_extents`] as `AdminReply::Extents`, as fast as the reader takes them, then `Done`.
    Dump { connection: ConnectionId, request: RequestId, image: Image },
}

/// Whole frames, each for a connection, in one buffer.
#[derive(Default)]
pub struct Frames {
    pub bytes: Vec<u8>,
    pub(crate) listed: Vec<(ConnectionId, Listed)>,
}

impl Frames {
    /// Where each is in `bytes`.
    pub fn spans(&self) -> impl Iterator<Item = (ConnectionId, Range<usize>)> {
        self.listed.iter().map(|(connection, listed)| (*connection, listed.span.clone()))
    }

    /// For a driver that has no sockets.
    pub fn decoded(&self) -> impl Iterator<Item = (ConnectionId, FromMaster)> {
        let decode = |span: Range<usize>| frame::decode(&self.bytes[span][frame::PREFIX_BYTES..]);
        self.spans()
            .map(move |(connection, span)| (connection, decode(span).expect("a master's frames are well formed")))
    }
}

/// Replies to reserves, all but the seals of their grants.
pub struct Grants {
    pub(crate) frames: Frames,
    pub(crate) unsealed: Vec<Unsealed>,
}

impl Grants {
    pub fn count(&self) -> usize {
        self.unsealed.len()
    }

    pub fn seal(mut self) -> Frames {
        self.unsealed.into_iter().for_each(|grant| grant.seal(&mut self.frames.bytes));
        self.frames
    }
}
