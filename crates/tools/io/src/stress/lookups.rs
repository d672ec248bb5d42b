//! Calls that move no bodies.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use kvkeep_cluster::{PATIENCE, in_parallel, rest};
use serde_json::json;

use super::{
    Args, percentile_ms,
    stage::{Stage, TENANTS},
};

/// One worker misses a prefix, and then another does. In two cases of five the first saves it 10 ms later.
pub fn cold_miss(args: &Args) -> Result<()> {
    let stage = Stage::start(args)?;
    let (workers, mut unsaved) = (stage.workers(2)?, Vec::new());
    for prefix in 0..args.prefixes.into() {
        let is_saved = [0, 2].contains(&(prefix % 5));
        stage.load(&*workers[0].client()?, prefix)?;
        let times = in_parallel(0..2, |role| {
            let (client, began) = (workers[role].client()?, Instant::now());
            if role == 1 {
                return Ok(stage.load(&client, prefix)?.1 - began);
            } else if is_saved {
                rest(Duration::from_millis(10))?;
                stage.save(&client, prefix)?;
            }
            Ok(began.elapsed())
        })?;
        unsaved.extend((!is_saved).then_some(times[1]));
    }
    let at = |percent| percentile_ms(unsaved.iter().copied(), percent);
    args.print(json!({"misses": unsaved.len(), "p50_ms": at(50), "p99_ms": at(99)}))
}

pub fn exists(args: &Args) -> Result<()> {
    let stage = Stage::start(args)?;
    let worker = stage.worker(TENANTS[0], 0)?;
    let client = worker.client()?.with_timeout(PATIENCE);
    let keys = Vec::from_iter((0..1_000_000u32).map(u32::to_le_bytes));
    for slice in [keys.len(), 10_000] {
        let began = Instant::now();
        for keys in keys.chunks(slice) {
            ensure!(!client.exists(keys)?.contains(&true), "a key that was never put exists");
        }
        args.print(json!({"keys_per_call": slice, "seconds": began.elapsed().as_secs_f64()}))?;
    }
    Ok(())
}
