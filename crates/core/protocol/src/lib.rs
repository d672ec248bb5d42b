//! The names, messages and checksums that every part of kvkeep shares.

// Derived code names this crate as other crates do.
extern crate self as kvkeep_protocol;

pub mod admin;
pub mod binding;
mod checksum;
mod clients;
pub mod control;
pub mod data;
mod extent;
pub mod few;
pub mod frame;
mod generations;
mod group_list;
mod hash_index;
mod ids;
pub mod key_spaces;
mod keyed_hash;
pub mod limits;
pub mod mount;
mod naming;
pub mod objects;
pub mod outcomes;
mod peer;
mod prefetch;
pub mod probe;
mod problem;
mod rack;
pub mod relay;
pub mod release;
mod run;
pub mod tasks;
mod time;
pub mod wire;

pub use checksum::Identity;
pub use extent::*;
pub use few::Few;
pub use generations::Generations;
pub use group_list::{GroupList, MAX_GROUPS};
pub use hash_index::HashIndex;
pub use ids::*;
pub use keyed_hash::{KeyedHash, KeyedMap};
pub use naming::{BadList, ClusterLabel, ClusterName, MasterList};
pub use peer::Principal;
pub use prefetch::{prefetch, prefetch_whole};
pub use rack::{BadRack, RackId, parse_rack};
pub use release::{Level, Release, VERSION};
pub use run::*;
pub use time::{Time, time_for};
