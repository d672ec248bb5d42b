//! Addresses that swallow packets. The routers drop them, with no answer.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use kvkeep::Status;
use kvkeep_cluster::rest;
use serde_json::json;

use super::{
    Args, percentile_ms,
    stage::{Stage, TENANTS},
};

const NEEDS_NETWORK: &str = "this scenario needs --deployed";

pub fn forgotten_flows(args: &Args) -> Result<()> {
    const GETS: u64 = 12;
    let stage = Stage::start(args)?;
    let network = stage.cluster.network.as_ref().context(NEEDS_NETWORK)?;
    stage.store(TENANTS[0], args.prefixes)?;
    let worker = stage.worker(TENANTS[0], 0)?;
    let client = worker.client()?;
    (0..args.prefixes.into()).try_for_each(|prefix| stage.load(&client, prefix).map(drop))?;
    rest(Duration::from_secs(1))?;

    let nodes =
        Vec::from_iter(network.nodes.iter().map(|node| format!("{:08X}:", u32::from_ne_bytes(node.ip.octets()))));
    let (machine, mut rules) = (network.worker(0), Vec::new());
    for line in machine.read("tcp")?.lines() {
        if let [_, local, remote, "01", ..] = Vec::from_iter(line.split_whitespace())[..]
            && nodes.iter().any(|node| remote.starts_with(node))
        {
            let (ip, port) = (machine.ip, u16::from_str_radix(&local[local.len() - 4..], 16)?);
            rules.push(format!("rule add from {ip} to 10.3.0.0/16 sport {port} blackhole\nrule add from 10.3.0.0/16 to {ip} dport {port} blackhole\n"));
        }
    }
    network.core.configure("ip", &rules.concat())?;

    let (mut times, mut failed) = (Vec::new(), 0);
    for prefix in (0..args.prefixes.into()).cycle().take(GETS as usize) {
        let began = Instant::now();
        let get = |keys: &[String], mut buffers: Vec<&mut [u8]>| {
            Ok(vec![client.get_into(&keys[0], buffers.remove(0))?.is_hit()])
        };
        let (hits, ended) = stage.read(prefix, get)?;
        times.push((ended - began).as_millis() as u64);
        failed += u32::from(hits == 0);
    }
    args.print(json!({"connections_forgotten": rules.len(), "failed_gets": failed, "each_get_ms": times}))
}

pub fn wrong_address(args: &Args) -> Result<()> {
    const NOWHERE: &str = "10.9.9.9";
    let stage = Stage::start_with(args, |cluster| {
        cluster
            .network
            .as_ref()
            .context(NEEDS_NETWORK)?
            .core
            .configure("ip", &format!("route add blackhole {NOWHERE}\n"))?;
        let node = &mut cluster.nodes[0];
        node.address = format!("{NOWHERE}:{}", node.port()).as_str().into();
        node.argv.push(format!("--advertise={}", node.address).into());
        Ok(())
    })?;
    let worker = stage.worker(TENANTS[0], 0)?;
    let (client, start) = (worker.client()?, Instant::now());
    let (mut times, mut failed) = (Vec::new(), 0);
    for prefix in (0..).take_while(|_| start.elapsed() < args.duration) {
        let began = Instant::now();
        let saved = stage.save(&client, prefix)?.iter().all(|answer| answer.status == Status::Saved);
        // The first half is for finding out.
        if start.elapsed() > args.duration / 2 {
            times.push(began.elapsed());
            failed += u32::from(!saved);
        }
        rest(Duration::from_millis(50))?;
    }
    let at = |percent| percentile_ms(times.iter().copied(), percent);
    let status = serde_json::to_value(stage.cluster.status()?)?;
    args.print(json!({"saves": times.len(), "failed": failed, "p50_ms": at(50), "p99_ms": at(99), "problems": status["problems"]}))
}
