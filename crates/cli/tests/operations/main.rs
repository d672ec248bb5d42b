//! What an operator does to a cluster of real processes: securing it, limiting it, watching it and maintaining it.

mod backups;
#[path = "../common/mod.rs"]
mod common;
mod drives;
mod erasure;
mod formats;
mod hostile;
mod isolation;
mod keeps;
mod late_names;
mod limits;
mod memory;
mod monitoring;
mod next_release;
mod overgrown;
mod routine;
mod settings;
mod slow_peers;
mod stored_chains;
mod support;
mod tenants;
mod vouching;
