//! Where blocks lie, how many fit, and how often they cross the link.

use std::{sync::Barrier, time::Instant};

use anyhow::{Result, ensure};
use kvkeep_cluster::{in_parallel, usage::Cost};
use serde_json::json;

use super::{
    Args,
    stage::{Stage, TENANTS},
};

pub fn node_down(args: &Args) -> Result<()> {
    const MOST_VICTIMS: u16 = 8;
    let mut stage = Stage::start(args)?;
    stage.store(TENANTS[0], args.prefixes)?;
    let mut shares = Vec::new();
    for victim in 0..args.nodes.min(MOST_VICTIMS).into() {
        stage.cluster.nodes[victim].kill();
        let address = &stage.cluster.nodes[victim].address;
        stage.cluster.wait_for("the node to be missed", |status| {
            status.namespaces.iter().all(|disk| disk.address != *address || disk.silent)
        })?;
        let worker = stage.worker(TENANTS[0], 0)?;
        let load = |prefix| Ok(stage.load(&*worker.client()?, prefix)?.0);
        let blocks: usize = (0..args.prefixes.into()).map(load).sum::<Result<_>>()?;
        shares.push(blocks as f64 / f64::from(args.prefixes) / f64::from(args.blocks));
        stage.cluster.nodes[victim].start()?;
        stage.cluster.wait_ready()?;
    }
    args.print(json!({
        "nodes": args.nodes,
        "usable": shares.iter().sum::<f64>() / shares.len() as f64,
        "worst_node": shares.iter().copied().reduce(f64::min),
    }))
}

pub fn held(args: &Args) -> Result<()> {
    let stage = Stage::start(args)?;
    let size = stage.cluster.status()?.namespaces.iter().map(|disk| disk.capacity).sum::<u64>();
    let (worker, offered) = (stage.worker(TENANTS[0], 0)?, 3 * size / args.prefix_bytes());
    let client = worker.client()?;
    (0..offered).try_for_each(|prefix| stage.save(&client, prefix).map(drop))?;
    let blocks: usize = (0..offered).map(|prefix| Ok(stage.load(&client, prefix)?.0)).sum::<Result<_>>()?;
    args.print(json!({"blocks": blocks, "held_over_size": (blocks as u64 * args.block_size) as f64 / size as f64}))
}

pub fn shared_prefix(args: &Args) -> Result<()> {
    let stage = Stage::start(args)?;
    stage.store(TENANTS[0], args.prefixes)?;
    let on_one_machine = |number| stage.worker(TENANTS[0], number * usize::from(args.deployment.machines));
    let workers = (0..args.clients[0].into()).map(on_one_machine).collect::<Result<Vec<_>>>()?;
    // Made up front, as an engine's are, so that no page fault counts as a load's CPU time.
    let mut memories = vec![vec![1; args.prefix_bytes() as usize]; workers.len()];
    for pass in ["first", "again"] {
        let (mut cpu_seconds, mut seconds, start) = (0.0, 0.0, Cost::so_far(Some(&stage.cluster))?);
        for prefix in 0..args.prefixes.into() {
            let (keys, barrier) = (stage.keys(prefix), Barrier::new(workers.len()));
            memories.iter_mut().for_each(|memory| memory.fill(0));
            let (before, began) = (Cost::so_far(Some(&stage.cluster))?, Instant::now());
            in_parallel(workers.iter().zip(&mut memories), |(worker, memory)| {
                barrier.wait();
                let hits = worker.client()?.load_prefix(&keys, memory.chunks_mut(args.block_size as usize))?;
                ensure!(hits == keys.len(), "a stored block did not arrive");
                Ok(())
            })?;
            seconds += began.elapsed().as_secs_f64();
            let cost = Cost::so_far(Some(&stage.cluster))?.since(before);
            cpu_seconds += cost.client_cpu_seconds + cost.server_cpu_seconds;
            memories.iter().try_for_each(|memory| stage.check(&keys, memory, &vec![true; keys.len()]))?;
        }
        let network = Cost::so_far(Some(&stage.cluster))?.since(start).network;
        let bytes = (args.prefix_bytes() * u64::from(args.prefixes)) as f64;
        args.print(json!({
            "pass": pass,
            "copies_over_the_link": network.map(|network| network.bytes_to_workers as f64 / bytes),
            "gb_per_s_each": bytes / 1e9 / seconds,
            "cpu_s_per_gb": cpu_seconds / (bytes * workers.len() as f64 / 1e9),
        }))?;
    }
    Ok(())
}
