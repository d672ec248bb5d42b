//! Tests of real processes on loopback. Each checks hit counts as well as bytes, and none asserts on speed.

mod bad_input;
mod bench_io;
mod callers;
mod chaos;
mod clocks;
mod commands;
#[path = "../common/mod.rs"]
mod common;
mod compressed;
mod connections;
mod eviction;
mod failing_disks;
mod failover;
mod false_marks;
mod fences;
mod held_up;
mod hot;
mod lenders;
mod local_cache;
mod lost_history;
mod master_disks;
mod membership;
mod node_disks;
mod packed;
mod parted;
mod peers;
mod placement;
mod purges;
mod recoveries;
mod replay;
mod replicas;
mod stalled_disk;
mod support;
mod swapped_files;
mod two_clusters;
mod up;
