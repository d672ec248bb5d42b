//! What the processes of a replay's own cluster went through, warm-up included.

use kvkeep_cluster::{
    Cluster, Process,
    usage::{Resources, device_read_bytes},
};
use kvkeep_protocol::admin::ClusterStatus;
use serde::Serialize;

#[derive(Clone, Copy, Serialize)]
pub struct Servers {
    /// Without a fault, each is a false one.
    pub failovers: u64,
    /// By the last primary.
    pub copies_made: u64,
    /// The part of the disks that extra copies took at the end.
    pub extra_share: f64,
    /// The most that any one running process has held.
    pub peak_node_memory: u64,
    pub peak_master_memory: u64,
    /// What the nodes read from block devices, so nothing on tmpfs.
    pub device_read_bytes: u64,
}

impl Servers {
    pub fn since(before: &ClusterStatus, cluster: &Cluster) -> anyhow::Result<Self> {
        let after = cluster.wait_for("a primary", |_| true)?;
        let peak = |processes: &[Process]| {
            processes.iter().filter_map(|process| Some(Resources::of(process).ok()?.peak_bytes)).max().unwrap_or(0)
        };
        Ok(Self {
            failovers: u64::from(after.epoch.0 - before.epoch.0),
            copies_made: after.totals.copied,
            extra_share: after.extra_bytes as f64
                / after.namespaces.iter().map(|it| it.capacity).sum::<u64>().max(1) as f64,
            peak_node_memory: peak(&cluster.nodes),
            peak_master_memory: peak(&cluster.masters),
            device_read_bytes: cluster.nodes.iter().filter_map(|node| device_read_bytes(node).ok()).sum(),
        })
    }
}
