//! Loads at a steady rate, beside something that should not delay them: slow workers, a flood of saves, or a slow drive.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kvkeep_cluster::{Worker, side_by_side, usage::Resources};
use serde_json::json;

use super::{
    Args,
    flood::{Call, Done, Traffic, gb_per_second, share_on_time},
    percentile_ms,
    slow_crowd::{SlowCrowd, set_cores_aside},
    stage::{Stage, TENANTS},
};

/// The loads whose timing is the result. They run alone for a second first, as workers that are already serving would.
fn steady_loads<'a>(stage: &Stage, workers: &'a [Worker]) -> Result<Traffic<'a>> {
    let rate = stage.args.rate.context("it needs --rate, for the loads")?;
    stage.store(TENANTS[0], stage.args.prefixes)?;
    let loads = Traffic {
        call: Call::LoadPrefix,
        workers,
        prefixes: stage.args.prefixes,
        rate: Some(rate.into()),
        pause_after_refusal: Duration::ZERO,
    };
    loads.run(stage, Duration::from_secs(1))?;
    Ok(loads)
}

fn p99_ms(done: &[Done]) -> Option<f64> {
    percentile_ms(done.iter().map(|one| one.ended - one.due), 99)
}

pub fn slow_workers(args: &Args) -> Result<()> {
    let slow_cores = set_cores_aside()?;
    for &call in &args.calls {
        for &slow_clients in &args.slow_clients {
            let stage = Stage::start(args)?;
            let network = stage.cluster.network.as_ref().context("it needs --deployed")?;
            let machines = network.workers.len();
            ensure!(machines > 1, "it needs two --machines");
            // The slow workers are on the first machine, and the others on the second.
            let healthy =
                (0..args.clients[0].into()).map(|number: usize| stage.worker(TENANTS[0], 1 + number * machines));
            let healthy = healthy.collect::<Result<Vec<_>>>()?;
            let mut slow = SlowCrowd::connect(&stage.cluster, &network.workers[0], &slow_cores, slow_clients, call)?;
            let mut steady = steady_loads(&stage, &healthy)?;
            steady.call = call;
            steady.run(&stage, Duration::from_secs(1))?;
            network.slow_down_worker(0, args.slow_link)?;
            slow.begin()?;
            let done = steady.run(&stage, args.duration)?;
            args.print(json!({
                "call": call,
                "slow_clients": slow_clients,
                "on_time": share_on_time(args, &done),
                "p99_ms": p99_ms(&done),
                "slow_gb_per_s": slow.finish()?,
                "node_peak_mb": Resources::of(&stage.cluster.nodes[0])?.peak_bytes / 1_000_000,
            }))?;
        }
    }
    Ok(())
}

pub fn beside_saves(args: &Args) -> Result<()> {
    let stage = Stage::start(args)?;
    let (loaders, savers) = (stage.workers(args.clients[0])?, stage.workers(args.clients[0])?);
    let loads = steady_loads(&stage, &loaders)?;
    for &bytes in &args.save_rates {
        let rate = Some(bytes as f64 / args.prefix_bytes() as f64);
        let saves = Traffic { call: Call::SavePrefix, workers: &savers, rate, ..loads };
        let (saved, done) = side_by_side(|| saves.run(&stage, args.duration), || loads.run(&stage, args.duration))?;
        args.print(json!({
            "saves_offered_gb_per_s": bytes as f64 / 1e9,
            "saved_gb_per_s": gb_per_second(args, &saved),
            "on_time": share_on_time(args, &done),
            "p99_ms": p99_ms(&done),
        }))?;
    }
    Ok(())
}

pub fn slow_drive(args: &Args) -> Result<()> {
    let stage = Stage::start(args)?;
    let workers = stage.workers(args.clients[0])?;
    let loads = steady_loads(&stage, &workers)?;
    let done = loads.run(&stage, args.duration)?;
    let status = stage.cluster.status()?;
    let client = workers[0].client()?;
    let mut homes = Vec::new();
    for prefix in 0..args.prefixes {
        let locations = stage.keys(prefix.into()).into_iter().map(|key| client.locate(key)?.context("a block is gone"));
        let disks = locations.map(|location| Ok(location?.copies[0].namespace));
        homes.push(disks.collect::<Result<Vec<_>>>()?);
    }
    for disk in &status.namespaces {
        let is_there = |one: &Done| homes[one.prefix as usize].iter().all(|home| *home == disk.id);
        let there = Vec::from_iter(done.iter().copied().filter(is_there));
        let problem = status.problems.iter().find(|problem| problem.subject == disk.id.to_string());
        args.print(json!({
            "disk": disk.id.to_string(),
            "loads_wholly_from_it": there.len(),
            "on_time": share_on_time(args, &there),
            "p99_ms": p99_ms(&there),
            "problem": problem.map(|problem| &problem.kind),
        }))?;
    }
    Ok(())
}
