//! Thousands of sessions read from the first node. One process can't hold that many whole clients, so each is a bare lane
//! that asks as a client would, and checks every chunk's checksum.

use std::{
    io,
    num::NonZero,
    sync::Arc,
    thread::available_parallelism,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use kvkeep_cluster::{Machine, usage::Cost};
use kvkeep_net::{Endpoint, Lane, Role, Scratch, Threads};
use kvkeep_protocol::{
    TenantId,
    data::{Begin, DataRequest, FromNode, Read, ToNode, TransferId},
    limits::SILENT_AFTER,
};
use serde_json::json;
use tokio::time::sleep;

use super::{
    Args, percentile_ms,
    stage::{Stage, TENANTS},
};

/// A worker that is refused computes the prefix, and asks for nothing meanwhile.
pub const AFTER_REFUSAL: Duration = Duration::from_millis(500);

struct Plan {
    prefixes: Vec<Vec<Read>>,
    timeout: Duration,
    /// The mean pause of a session between its calls.
    pause: Duration,
    end: Instant,
}

#[derive(Default)]
struct Call {
    bytes: u64,
    took: Duration,
    was_refused: bool,
    /// A client would have taken the node for dead.
    met_silence: bool,
}

pub fn crowd(args: &Args) -> Result<()> {
    ensure!(args.nodes == 1, "it needs --nodes 1");
    let stage = Stage::start(args)?;
    stage.store(TENANTS[0], args.prefixes)?;
    let prefixes = locate_all(&stage)?;
    let _visit = stage.cluster.machine_of(0).map(Machine::visit).transpose()?;
    let threads = Threads::start("crowd", available_parallelism().map_or(1, NonZero::get).div_ceil(2))?;
    let endpoint = Endpoint::new(&stage.cluster.security(), Role::Tenant(TENANTS[0].into()))?;
    let dial = || endpoint.connect_data(&stage.cluster.nodes[0].address, TenantId::of(TENANTS[0]));
    let mut lanes = Vec::new();
    for _ in 0..args.clients[0] {
        let mut lane = threads.handle().block_on(dial())?;
        threads.handle().block_on(async {
            lane.sender.send(&ToNode::Join { session: rand::random(), lane: 0 }).await?;
            lane.sender.flush().await
        })?;
        lanes.push(lane);
    }

    let pause = args.rate.map_or(Duration::ZERO, |rate| Duration::from_secs(lanes.len() as u64) / rate);
    let (before, began) = (Cost::so_far(Some(&stage.cluster))?, Instant::now());
    let plan = Arc::new(Plan { prefixes, timeout: args.timeout, pause, end: began + args.duration });
    let tasks = Vec::from_iter(lanes.into_iter().map(|lane| threads.handle().spawn(keep_loading(lane, plan.clone()))));
    let mut calls = Vec::new();
    for task in tasks {
        calls.extend(threads.handle().block_on(task)??);
    }
    let seconds = began.elapsed().as_secs_f64();
    let cost = Cost::so_far(Some(&stage.cluster))?.since(before);

    let gigabytes = calls.iter().map(|call| call.bytes).sum::<u64>() as f64 / 1e9;
    let share = |is_one: fn(&&Call) -> bool| calls.iter().filter(is_one).count() as f64 / calls.len() as f64;
    let times = |was_refused| calls.iter().filter(move |call| call.was_refused == was_refused).map(|call| call.took);
    args.print(json!({
        "gb_per_s": gigabytes / seconds,
        "server_cpu_s_per_gb": cost.server_cpu_seconds / gigabytes,
        "served_p99_ms": percentile_ms(times(false), 99),
        "refused": share(|call| call.was_refused),
        "refused_p50_ms": percentile_ms(times(true), 50),
        "met_silence": share(|call| call.met_silence),
    }))
}

fn locate_all(stage: &Stage) -> Result<Vec<Vec<Read>>> {
    let worker = stage.worker(TENANTS[0], 0)?;
    let client = worker.client()?;
    let locate = |key: String| {
        let location = client.locate(key)?.context("a block is gone: raise --disk-size")?;
        let copy = &location.copies[0];
        Ok(Read { namespace: copy.namespace, blocks: location.identity().into(), generation: copy.generation })
    };
    (0..stage.args.prefixes).map(|prefix| stage.keys(prefix.into()).into_iter().map(locate).collect()).collect()
}

async fn keep_loading(mut lane: Lane, plan: Arc<Plan>) -> io::Result<Vec<Call>> {
    let mut calls: Vec<Call> = Vec::new();
    loop {
        let mut pause = plan.pause.mul_f64(-(1.0 - rand::random::<f64>()).ln());
        if calls.last().is_some_and(|call| call.was_refused) {
            pause += AFTER_REFUSAL;
        }
        if Instant::now() + pause >= plan.end {
            return Ok(calls);
        }
        sleep(pause).await;
        let reads = &plan.prefixes[rand::random_range(0..plan.prefixes.len())];
        calls.push(load(&mut lane, calls.len() as u64, reads, plan.timeout).await?);
    }
}

async fn load(lane: &mut Lane, number: u64, reads: &[Read], timeout: Duration) -> io::Result<Call> {
    let first_id = number * reads.len() as u64;
    for (block, read) in (0..).zip(reads) {
        let begin = Begin {
            id: TransferId(first_id + block),
            call: number,
            bytes_ahead: block * read.blocks.bytes(),
            time_left_ms: timeout.as_millis() as u32,
            may_refer: false,
            request: DataRequest::Read(read.clone()),
            range: None,
        };
        lane.sender.send(&ToNode::Begin(begin)).await?;
    }
    lane.sender.flush().await?;

    let began = Instant::now();
    let mut call = Call::default();
    let mut chunks_left = Vec::from_iter(reads.iter().map(|read| read.blocks.chunks()));
    let block_of = |id: TransferId| id.0.checked_sub(first_id).map(|block| block as usize);
    while chunks_left.iter().any(|left| *left > 0) {
        let waiting_since = Instant::now();
        let message = lane.receiver.next().await?;
        call.met_silence |= waiting_since.elapsed() >= SILENT_AFTER;
        match message {
            FromNode::Chunk(header) => {
                let mut staging = Scratch::take();
                let chunk = &mut staging[..header.length as usize];
                lane.receiver.body(chunk).await?;
                let Some(block) = block_of(header.transfer).filter(|block| chunks_left[*block] > 0) else { continue };
                if reads[block].blocks.checksum(header.index, chunk) != header.checksum {
                    return Err(io::Error::other("a chunk came with wrong bytes"));
                }
                chunks_left[block] -= 1;
                if chunks_left[block] == 0 {
                    call.bytes += reads[block].blocks.bytes();
                    lane.sender.send(&ToNode::End(header.transfer)).await?;
                    lane.sender.flush().await?;
                }
            }
            FromNode::Ended(id, _) => {
                if let Some(block) = block_of(id).filter(|block| chunks_left[*block] > 0) {
                    chunks_left[block] = 0;
                    call.was_refused = true;
                }
            }
            _ => {}
        }
    }
    Ok(Call { took: began.elapsed(), ..call })
}
