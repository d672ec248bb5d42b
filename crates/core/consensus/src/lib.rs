//! The masters' replicated log: Raft, the rule by which a restarted master rejoins, and the files behind both.
//!
//! An entry that was handed over for apply on any master is handed over at the same index on all of them, even if a
//! master restarts with an old or empty disk. `docs/masters.md` says what each fault leads to.
//!
//! # The rejoin rule
//!
//! 1. Every start is recovering, with a random boot id. Its acknowledgements count toward no commit and no read.
//! 2. An election needs a candidate and a majority that are not recovering, or else every voter. In that case each
//!    voter must have been running, under the same boot id, before any vote was asked for.
//! 3. A master votes only in a term higher than its own, so never twice in one term, even for the same candidate.
//! 4. A master has recovered once it has stored a committed `Rejoin` entry with its boot id, has won an every-voter
//!    election, or has stored the winner's entry that lists its boot id.
//! 5. Voters change by joint consensus, and a membership takes effect when it is appended.
//! 6. The leader demotes a dead voter to learner, never below two voters, and promotes it once it has recovered and
//!    caught up. Only a committed entry makes a learner a voter.
//! 7. No every-voter election is held if most voters report empty, damaged or copied folders, unless all of those are empty
//!    and the best log shows that the cluster was never used. That is how a cluster is created: every listed master must
//!    answer, and the winner must have an operator's [order](Consensus::init), which draws the cluster's id.
//! 8. Two old drives can win an every-voter election. So the winner skips a random number of terms, and its first entry
//!    makes every master withhold the restored records until the witnesses have been heard.
//! 9. The voters can commit without an earlier set of voters only once the witnesses have stored the end of that set.
//!
//! `tests/model.rs` searches this rule exhaustively, and in wider bounds with `--ignored`. `tests/history_model` searches what
//! the witnesses add to it.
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
    BackupReader, DiskError, File, Folder, LogStore, MemoryFolder, Opened, Restored, SnapshotReader, SnapshotStore,
    SnapshotWriter, Span, StoreBatch, Stored, TransferDone, TransferJob, holds_no_history, open, open_with,
};
pub use entry::SnapshotMeta;
pub use limits::*;
pub use message::PeerMessage;
pub use polls::{LogEnd, PollReply, Polls, Round};
pub use replica::{Consensus, WallClock};
