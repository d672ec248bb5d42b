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

mod buffer;
mod client;
mod completion;
mod config;
mod driver;
mod error;
mod gate;
mod local_cache;
mod operation;
mod planning;
mod queue;
mod server;
mod session;
mod sessions;
mod transfer;
mod uncached;

pub use buffer::{Sink, Source};
pub use client::Client;
pub use completion::{Completion, Prefix};
pub use config::{Config, Disk, LocalCache};
pub use error::Error;
pub use kvkeep_client_core::{Answer, CallError, Cause, Location, Origin, PutOptions, Settings, Status};
pub use kvkeep_protocol::{
    Address, ClusterName, KeyDigest, MasterList, NamespaceId, ObjectId, limits,
    objects::{CopyAt, NotKept},
};
pub use operation::{Operation, Ticket};
pub use queue::{Mailbox, Queue};
