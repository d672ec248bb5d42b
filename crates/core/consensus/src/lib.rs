//! The masters' replicated log: Raft, the rule by which a restarted master rejoins, and the files behind both.
//!
//! An entry that was handed over for apply on any master is handed over at the same index on all of them, even if a
//! master restarts with an old or empty disk. `docs/masters.md` gives the rule and its limits.
//!
//! # The driver's duties
//!
//! 1. At each start, call [`open`] on the master's own [`Folder`], and pass what it restored to [`Consensus::new`]
//!    with a **fresh random seed**. The boot id comes from the seed, and safety rests on its never repeating.
//! 2. Call [`Consensus::tick`] every [`Timings::tick`]. A much longer gap is taken for a stall of this process, and
//!    counts against no peer.
//! 3. Keep a link to each of [`Consensus::peers`], and pass what arrives to [`Consensus::receive`]. Messages may be
//!    lost, repeated or reordered, so drop them when a link is down or its queue is full. When the link that a peer
//!    sends on closes, call [`Consensus::peer_closed`] after its last message.
//! 4. After each input, or better each batch of inputs, drain [`Consensus::next_output`] and act in that order.
//! 5. Do disk work on other threads: one for [`LogStore::write`], one for [`SnapshotStore::transfer`], one for writing
//!    snapshots. If the log can't be written, or a snapshot can't be loaded, end the process.

mod api;
mod disk;
mod entry;
mod limits;
mod log;
mod membership;
mod message;
mod polls;
mod replica;

pub use api::*;
pub use disk::{
    BackupWriter, DiskError, File, Folder, LogStore, MemoryFolder, Opened, Restored, SnapshotReader, SnapshotStore,
    SnapshotWriter, Span, StoreBatch, Stored, TransferDone, TransferJob, open, open_with,
};
pub use entry::SnapshotMeta;
pub use limits::*;
pub use message::PeerMessage;
pub use polls::{LogEnd, PollReply, Polls, Round};
pub use replica::{Consensus, WallClock};
