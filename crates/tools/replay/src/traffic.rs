//! The requests that the flags ask for, each at the time that it is due.

use std::{collections::HashMap, time::Duration};

use anyhow::{Result, ensure};
use kvkeep_traffic::{Generator, Request, Shape, read_trace};

use crate::{Args, surge::Surge};

/// Each request is held in memory with its outcome: about 3 GB at this many.
const MAX_GENERATED: usize = 10_000_000;
/// Their chains take 8 GB at this many.
const MAX_BLOCKS: usize = 1_000_000_000;

/// Those of the prefill are all due at once.
pub fn requests(args: &Args) -> Result<Vec<Request>> {
    let max_blocks = args.max_blocks.map_or(args.traffic.max_blocks(), usize::from);
    let end = args.warmup.saturating_add(args.measured_for().unwrap_or(Duration::MAX));
    let end = end.min(Duration::from_secs(u32::MAX.into()));
    let source: Box<dyn Iterator<Item = Request>> = match &args.trace {
        Some(path) => {
            let mut recorded = read_trace(path, args.time_unit)?;
            recorded.iter_mut().for_each(|request| request.blocks.truncate(max_blocks));
            Box::new(recorded.into_iter())
        }
        None => Box::new(generate(args, max_blocks, end)?),
    };
    let surge = Surge::of(args);
    let (mut requests, mut start, mut blocks) = (Vec::new(), Duration::ZERO, 0);
    for request in source.filter(|request| !request.blocks.is_empty()) {
        if requests.len() < args.prefill as usize {
            start = request.at;
        }
        let steady = (request.at - start).as_secs_f64() / args.speed;
        let at = Duration::try_from_secs_f64(surge.map_or(steady, |surge| surge.hasten(steady)));
        let Some(at) = at.ok().filter(|at| *at <= end) else { break };
        let bytes = args.block_size.bytes_of(&request);
        ensure!(bytes <= args.memory, "a prompt is {bytes} bytes: raise --memory or lower --max-blocks");
        blocks += request.blocks.len();
        ensure!(blocks <= MAX_BLOCKS, "that is over {MAX_BLOCKS} blocks: shorten the run");
        requests.push(Request { at, ..request });
    }
    Ok(requests)
}

/// The most bytes of prompts that are due within one timeout.
pub fn most_in_flight(args: &Args, requests: &[Request]) -> u64 {
    let mut earlier = requests.iter().peekable();
    let in_flight = requests.iter().scan(0, |bytes, request| {
        *bytes += args.block_size.bytes_of(request);
        while let Some(ended) = earlier.next_if(|earlier| request.at - earlier.at > args.timeout) {
            *bytes -= args.block_size.bytes_of(ended);
        }
        Some(*bytes)
    });
    in_flight.max().unwrap_or(0)
}

fn generate(args: &Args, max_blocks: usize, end: Duration) -> Result<impl Iterator<Item = Request>> {
    let &Args { sessions, rate: requests_per_second, burstiness, tenants, tenant_skew, .. } = args;
    let fastest = args.rate * args.speed * args.surge.unwrap_or(1.0).max(1.0);
    let count = end.as_secs_f64() * fastest + f64::from(args.prefill);
    ensure!(count <= MAX_GENERATED as f64, "that is over {MAX_GENERATED} requests: shorten the run");
    let (kind, seed) = (args.traffic, args.seed);
    let shape = Shape { kind, seed, sessions, requests_per_second, burstiness, max_blocks, tenants, tenant_skew };
    shape.check(count)?;
    let generator = Generator::new(shape);
    let sizes: HashMap<_, _> =
        generator.tenants().iter().cloned().zip(args.tenant_block_sizes.iter().cycle()).collect();
    Ok(generator.map(move |request| match request.tenant.as_ref().and_then(|tenant| sizes.get(tenant)) {
        Some(&&size) => args.block_size.recut(request, size),
        None => request,
    }))
}
