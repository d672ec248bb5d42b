//! What small blocks cost: one client loads prefixes of equal bytes, in blocks of each size in turn.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use kvkeep::{Client, Status};
use kvkeep_cluster::usage::Cost;
use serde_json::json;

use super::{
    Args, percentile_ms,
    prefixes::Prefixes,
    stage::{Stage, TENANTS},
};

pub fn block_sizes(args: &Args) -> Result<()> {
    let cut = |&block_size: &u64| {
        let blocks = args.prefix_bytes().checked_div(block_size).and_then(|blocks| u16::try_from(blocks).ok());
        let blocks = blocks.filter(|&blocks| blocks > 0).context("each size must give from 1 to 65,535 blocks")?;
        Ok(Args { blocks, block_size, ..args.clone() })
    };
    let cuts = [args.block_size].iter().chain(&args.other_sizes).map(cut).collect::<Result<Vec<_>>>()?;
    let kinds = cuts.iter().map(Prefixes::new).collect::<Result<Vec<_>>>()?;
    let stage = Stage::start(args)?;
    let worker = stage.worker(TENANTS[0], 0)?;
    let client = worker.client()?;

    let prefixes = || (0..kinds.len()).cycle().zip(0..u64::from(args.prefixes) * kinds.len() as u64);
    let mut saves = vec![Vec::new(); kinds.len()];
    for (kind, prefix) in prefixes() {
        saves[kind].push(time_save(&kinds[kind], &client, prefix)?);
        // The local cache skips what comes faster than it can write.
        let keys = kinds[kind].keys(prefix);
        ensure!(
            args.deployment.local_cache_size.is_none() || client.prefetch(&keys)? == keys.len(),
            "the local cache did not take every block"
        );
    }
    prefixes().try_for_each(|(kind, prefix)| time_load(&stage, &kinds[kind], &client, prefix).map(drop))?;

    let (mut loads, began) = (vec![Vec::new(); kinds.len()], Instant::now());
    let mut cpu_seconds = vec![0.0; kinds.len()];
    while began.elapsed() < args.duration {
        for (kind, prefix) in prefixes() {
            let (took, cost) = time_load(&stage, &kinds[kind], &client, prefix)?;
            loads[kind].push(took);
            cpu_seconds[kind] += cost.client_cpu_seconds + cost.server_cpu_seconds;
        }
    }
    let ms_per_byte = |kind: usize| Some(percentile_ms(loads[kind].clone(), 50)? / cuts[kind].prefix_bytes() as f64);
    cuts.iter().enumerate().try_for_each(|(kind, cut)| {
        args.print(json!({
            "block_size": cut.block_size,
            "cpu_ms": cpu_seconds[kind] * 1e3 / loads[kind].len() as f64,
            "loads": loads[kind].len(),
            "p50_ms": percentile_ms(loads[kind].clone(), 50),
            "p99_ms": percentile_ms(loads[kind].clone(), 99),
            "ratio": ms_per_byte(kind).zip(ms_per_byte(0)).map(|(own, first)| own / first),
            "save_p50_ms": percentile_ms(saves[kind].clone(), 50),
        }))
    })
}

fn time_save(kind: &Prefixes, client: &Client, prefix: u64) -> Result<Duration> {
    let keys = kind.keys(prefix);
    kind.with_bodies(&keys, |bodies| {
        let began = Instant::now();
        let answers = client.save_prefix(&keys, bodies)?;
        ensure!(answers.iter().all(|answer| answer.status == Status::Saved), "the disks are too small");
        Ok(began.elapsed())
    })
}

/// The cost is of all the processes, without the check of the bytes.
fn time_load(stage: &Stage, kind: &Prefixes, client: &Client, prefix: u64) -> Result<(Duration, Cost)> {
    let mut measured = None;
    let (hits, _) = kind.read(prefix, |keys, buffers| {
        let (before, began) = (Cost::so_far(Some(&stage.cluster))?, Instant::now());
        let hits = client.load_prefix(keys, buffers)?;
        measured = Some((began.elapsed(), Cost::so_far(Some(&stage.cluster))?.since(before)));
        Ok(vec![true; hits])
    })?;
    ensure!(hits == usize::from(kind.args.blocks), "a load gave only {hits} blocks");
    Ok(measured.expect("the load has run"))
}
