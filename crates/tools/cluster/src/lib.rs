//! Local clusters of real processes, for `up`, `demo`, the benchmarks, `chaos` and the process tests.
//!
//! ```no_run
//! # fn main() -> anyhow::Result<()> {
//! use kvkeep_cluster::{Cluster, Spec};
//!
//! let mut cluster = Cluster::start(Spec { nodes: 2, ..Spec::default() })?;
//! cluster.nodes[0].kill();
//! cluster.nodes[0].wipe()?;
//! cluster.nodes[0].start()?;
//! cluster.wait_ready()?;
//! # Ok(()) }
//! ```

mod bodies;
mod cluster;
mod deployment;
mod driver;
mod files;
mod init;
mod interrupt;
mod master_folder;
mod network;
mod objects;
mod overlap;
mod percentile;
mod ports;
mod process;
pub mod relay;
mod spawn;
pub mod usage;
mod value;
mod watch;

pub use bodies::{Bodies, BodyKind};
pub use cluster::{Cluster, Spec};
pub use deployment::{Deployment, OnMachine, Worker, parse_speed};
pub use driver::{Driver, in_parallel, side_by_side};
pub use files::{copy_data, damage};
pub use interrupt::{catch_interrupts, interrupted, rest};
pub use master_folder::Snapshots;
pub use network::{Counters, Machine, Network, Racks, Topology, Visit};
pub use objects::Objects;
pub use overlap::overlaps;
pub use percentile::percentile;
pub use ports::Port;
pub use process::Process;
pub use spawn::{program, set_program, spawn_tied, tie_to_parent};
pub use value::{MARKER, Value, is_blank};
pub use watch::{PATIENCE, dump, eventually};
