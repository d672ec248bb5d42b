//! How much of each node's own link a replay used, after its warm-up.

use std::time::Instant;

use anyhow::Result;
use kvkeep_cluster::Cluster;
use serde::Serialize;

#[derive(Clone, Copy, Serialize)]
pub struct NodeLinks {
    pub sending: Use,
    pub receiving: Use,
}

/// Parts of a link's speed, headers included.
#[derive(Clone, Copy, Serialize)]
pub struct Use {
    pub mean: f64,
    pub busiest: f64,
}

/// The links' counters at one time.
pub struct Reading {
    at: Instant,
    bytes: Vec<[u64; 2]>,
}

impl Reading {
    /// `None` unless the cluster is deployed.
    pub fn take(cluster: Option<&Cluster>) -> Result<Option<Self>> {
        let Some(network) = cluster.and_then(|cluster| cluster.network.as_ref()) else { return Ok(None) };
        Ok(Some(Self { at: Instant::now(), bytes: network.node_link_bytes()? }))
    }

    pub fn since(&self, earlier: &Self, link_bits: u64) -> NodeLinks {
        let could_carry = (self.at - earlier.at).as_secs_f64() * link_bits as f64 / 8.0;
        let [sending, receiving] = [0, 1].map(|way| {
            let pairs = self.bytes.iter().zip(&earlier.bytes);
            let used: Vec<_> = pairs.map(|(now, then)| (now[way] - then[way]) as f64 / could_carry).collect();
            Use { mean: used.iter().sum::<f64>() / used.len() as f64, busiest: used.into_iter().fold(0.0, f64::max) }
        });
        NodeLinks { sending, receiving }
    }
}
