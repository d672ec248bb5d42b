//! Which disks and masters are ill, though they still answer the masters. Nothing here is logged, and no promise rests on it.
//!
//! A process is ill when a [symptom](symptom::Symptom) recurs and its peers don't have it. An overload strikes them all, so it
//! makes none of them ill.

mod disks;
mod masters;
mod nodes;
mod reachability;
mod symptom;

pub use disks::DiskHealth;
pub use masters::{GiveUp, MasterHealth};
pub use reachability::Reachability;
