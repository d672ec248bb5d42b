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
    pub fn since(before: &[ClusterStatus], cluster: &Cluster) -> anyhow::Result<Self> {
        let after = cluster.statuses()?;
        let peak = |processes: &[Process]| {
            processes.iter().filter_map(|process| Some(Resources::of(process).ok()?.peak_bytes)).max().unwrap_or(0)
        };
        let extras: u64 = after.iter().map(|status| status.extra_bytes).sum();
        let capacity: u64 = after.iter().flat_map(|status| &status.namespaces).map(|disk| disk.capacity).sum();
        Ok(Self {
            failovers: after.iter().zip(before).map(|(after, before)| u64::from(after.epoch.0 - before.epoch.0)).sum(),
            copies_made: after.iter().map(|status| status.totals.copied).sum(),
            extra_share: extras as f64 / capacity.max(1) as f64,
            peak_node_memory: peak(&cluster.nodes),
            peak_master_memory: peak(&cluster.masters),
            device_read_bytes: cluster.nodes.iter().filter_map(|node| device_read_bytes(node).ok()).sum(),
        })
    }
}
