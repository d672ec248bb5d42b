//! The Rust client of kvkeep, a distributed disk-backed cache for LLM attention state.
//!
//! ```no_run
//! use kvkeep::{Client, Config, Status};
//!
//! let cache = Client::new(Config::new(["127.0.0.1:7100".parse()?], "acme"))?;
//! assert_eq!(cache.put("block", b"attention")?.status, Status::Saved);
//! let mut buffer = [0; 9];
//! assert!(cache.get_into("block", &mut buffer)?.is_hit());
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```
//!
//! A fault in the cluster is a [`Status`], and only a caller's mistake is an [`Error`]. Once a call has returned, or
//! its completion has been reported, nothing touches its buffers.
//!
//! # What a client holds
//!
//! - One thread for the masters, one for deadlines, and one for each stream or core, whichever are fewer. A local cache
//!   adds up to one reader for each stream, and a writer that queues up to 256 MiB.
//! - 330 KiB of staging for each chunk in transit.
//! - One connection to each master and to each node that it has used. Large objects open up to half as many more to a
//!   node as there are streams.
//!
//! # Counters
//!
//! These go through the `metrics` facade, each as `kvkeep_client_NAME_total`.
//!
//! | Name | Counts |
//! |---|---|
//! | `resent_lookups` | Lookups that were moved to another master |
//! | `slow_reads`, `failed_reads` | Reads from nodes that were slow, and that failed |
//! | `restarted_puts` | Puts that had to start over |
//! | `checksum_failures` | Chunks that failed verification |
//! | `local_hit_bytes`, `local_miss_bytes` | Bytes that the local cache had, and lacked |
//! | `local_stalls` | Loads that gave up on the local cache's folder |
//! | `groups_left_out` | Groups that a `choose` went without, since they were late or down |
//! | `served_bytes` | Bytes served to peers, as stored |
//! | `peer_misses`, `failed_peers` | Peers that lacked an object, and that were passed over |

mod buffer;
mod choice;
mod client;
mod completion;
mod config;
mod driver;
mod error;
mod gate;
mod kind;
mod local_cache;
mod operation;
mod planning;
mod queue;
mod random;
mod server;
mod transfer;
mod transport;
mod uncached;

pub use buffer::{Sink, Source};
pub use choice::Choice;
pub use client::Client;
pub use completion::{Completion, Prefix};
pub use config::{Config, Disk, LocalCache};
pub use error::Error;
pub use kind::Kind;
pub use kvkeep_client_core::{
    Answer, CallError, Cause, Location, Origin, PutOptions, Settings, Status, Wait, Waits, choice::Chosen,
};
pub use kvkeep_protocol::key_spaces::KeySpaceTag;
pub use kvkeep_protocol::{
    Address, ClusterId, ClusterName, GroupList, KeyDigest, MasterList, NamespaceId, ObjectId, limits,
    objects::{CopyAt, NotKept},
};
pub use operation::{Operation, Ticket, recompute_rate, seconds};
pub use queue::{Mailbox, Queue};
