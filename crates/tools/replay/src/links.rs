//! How much of each machine's own link a replay used, after its warm-up.

use std::time::{Duration, Instant};

use anyhow::Result;
use kvkeep_cluster::{Network, Topology};
use serde::Serialize;

/// Each is `None` unless those machines have links of a limited speed.
#[derive(Clone, Copy, Default, Serialize)]
pub struct AllLinks {
    pub node_links: Option<Links>,
    pub worker_links: Option<Links>,
}

#[derive(Clone, Copy, Serialize)]
pub struct Links {
    pub sending: Use,
    pub receiving: Use,
}

/// Parts of a link's speed, headers included.
#[derive(Clone, Copy, Serialize)]
pub struct Use {
    pub mean: f64,
    pub median: f64,
    pub p90: f64,
    pub busiest: f64,
}

/// The links' counters at one time.
pub struct Reading {
    at: Instant,
    nodes: Vec<[u64; 2]>,
    workers: Vec<[u64; 2]>,
}

impl Reading {
    pub fn take(network: &Network) -> Result<Self> {
        Ok(Self { at: Instant::now(), nodes: network.node_link_bytes()?, workers: network.worker_link_bytes()? })
    }

    pub fn since(&self, earlier: &Self, topology: Topology) -> AllLinks {
        let period = self.at - earlier.at;
        AllLinks {
            node_links: topology.node_link.map(|bits| Links::of(&earlier.nodes, &self.nodes, period, bits)),
            worker_links: topology.worker_link.map(|bits| Links::of(&earlier.workers, &self.workers, period, bits)),
        }
    }
}

impl Links {
    fn of(before: &[[u64; 2]], after: &[[u64; 2]], period: Duration, link_bits: u64) -> Self {
        let could_carry = period.as_secs_f64() * link_bits as f64 / 8.0;
        let [sending, receiving] = [0, 1].map(|way| {
            let pairs = after.iter().zip(before);
            let mut used: Vec<_> = pairs.map(|(now, then)| (now[way] - then[way]) as f64 / could_carry).collect();
            used.sort_by(f64::total_cmp);
            let [median, p90, busiest] = [50, 90, 100].map(|percent| used[(used.len() * percent).div_ceil(100) - 1]);
            Use { mean: used.iter().sum::<f64>() / used.len() as f64, median, p90, busiest }
        });
        Self { sending, receiving }
    }
}
