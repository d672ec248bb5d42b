//! The storage node: exports disk files over TCP, as `kvkeep node` or inside a client that lends a disk.
//! It also serves a client's local cache to its peers, with or without a disk.
//!
//! Every decision is [`kvkeep_node`]'s. This crate moves the bytes, and holds that crate's lock across no I/O.

mod buffer;
mod command;
mod config;
mod connections;
mod copier;
mod direct_index;
mod disk_threads;
mod disks;
mod error;
mod file;
mod handshake_turns;
mod high_water;
mod lane;
mod lane_threads;
mod mount_points;
mod node;
mod opening;
mod pacer;
mod peer_cache;
mod ram_cache;
mod read;
mod send_budget;
mod session;
mod shared;
mod source;
mod status;
mod system;
mod turns;
mod volume;
mod volumes;
mod wear;
mod write;

pub use command::{Args, ReadAgain, run};
pub use config::{Config, DiskConfig};
pub use disks::{LocalDisks, Node};
pub use error::{DiskProblem, Error};
pub use file::audit;
pub use kvkeep_node::Audit;
pub use peer_cache::ServedCache;
pub use read::Reading;
pub use source::Chunk;
pub use status::{DiskState, DiskStatus};
