//! What the first node holds in memory while it has nothing to do.

use std::time::{Duration, Instant};

use anyhow::Result;
use kvkeep_cluster::{in_parallel, rest, usage::Resources};
use serde_json::json;

use super::{
    Args,
    stage::{Stage, TENANTS},
};

const PAUSE: Duration = Duration::from_secs(4);

pub fn idle_clients(args: &Args) -> Result<()> {
    let stage = Stage::start(args)?;
    stage.store(TENANTS[0], 1)?;
    let mut workers = Vec::new();
    let mut grow_to = |count: usize| {
        while workers.len() < count {
            let worker = stage.worker(TENANTS[0], workers.len())?;
            stage.load(&*worker.client()?, 0)?;
            workers.push(worker);
        }
        rest(PAUSE)?;
        Resources::of(&stage.cluster.nodes[0])
    };
    // The first few pay for what all of them share.
    let (first, more) = (16, usize::from(args.clients[0]));
    let (before, after) = (grow_to(first)?, grow_to(first + more)?);
    let kib = after.resident_bytes.saturating_sub(before.resident_bytes) as f64 / 1024.0;
    let connections = after.descriptors.saturating_sub(before.descriptors);
    args.print(json!({
        "clients": more,
        "connections": connections,
        "threads": after.threads,
        "kib_per_client": kib / more as f64,
        "kib_per_connection": kib / connections as f64,
    }))
}

/// In each burst, every client loads a prefix at once.
pub fn bursts(args: &Args) -> Result<()> {
    let stage = Stage::start(args)?;
    stage.store(TENANTS[0], args.prefixes)?;
    let (workers, start, mut idle_mib) = (stage.workers(args.clients[0])?, Instant::now(), Vec::new());
    while start.elapsed() < args.duration {
        in_parallel(&workers, |worker| stage.load(&*worker.client()?, rand::random_range(0..args.prefixes).into()))?;
        rest(PAUSE)?;
        idle_mib.push(Resources::of(&stage.cluster.nodes[0])?.resident_bytes >> 20);
    }
    args.print(json!({"idle_mib": idle_mib, "peak_mib": Resources::of(&stage.cluster.nodes[0])?.peak_bytes >> 20}))
}
