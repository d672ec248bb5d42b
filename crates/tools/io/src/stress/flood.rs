//! More calls than the links or nodes can serve. Only what a caller could use counts: a prefix up to its first gap.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use kvkeep::{Answer, Status};
use kvkeep_cluster::{Driver, Worker, interrupted, rest, side_by_side, usage::Cost};
use serde_json::json;

use super::{
    Args, percentile_ms,
    prefixes::Prefixes,
    stage::{Stage, TENANTS},
};

/// Saves take their prefixes from here on, past any that was stored.
const FIRST_FRESH: u64 = 1 << 32;
/// Each call in flight has a thread.
const MOST_IN_FLIGHT: f64 = 4096.0;
/// Of the last saves, to check their bytes.
const READ_BACK: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Call {
    LoadPrefix,
    GetMany,
    SavePrefix,
}

#[derive(Clone, Copy)]
pub struct Done {
    pub prefix: u64,
    usable_blocks: usize,
    pub due: Instant,
    pub ended: Instant,
}

#[derive(Clone, Copy)]
pub struct Traffic<'a> {
    pub call: Call,
    pub workers: &'a [Worker],
    /// Loads choose among this many.
    pub prefixes: u32,
    /// Calls a second. Without it, each client makes its next call when its last has ended.
    pub rate: Option<f64>,
    /// How long a client whose call brought nothing waits before its next.
    pub pause_after_refusal: Duration,
}

fn usable_bytes(args: &Args, done: &[Done]) -> f64 {
    done.iter().map(|one| one.usable_blocks as u64 * args.block_size).sum::<u64>() as f64
}

/// Up to the end of the last call, since what it brings counts too.
pub fn gb_per_second(args: &Args, done: &[Done]) -> f64 {
    let time = done.iter().map(|one| done[done.len() - 1].ended - one.due).max().unwrap_or_default();
    usable_bytes(args, done) / time.as_secs_f64() / 1e9
}

pub fn share_on_time(args: &Args, done: &[Done]) -> f64 {
    let allowance = Duration::from_millis(100) + Duration::from_nanos(args.prefix_bytes());
    let is_on_time = |one: &&Done| one.usable_blocks == usize::from(args.blocks) && one.ended - one.due <= allowance;
    done.iter().filter(is_on_time).count() as f64 / done.len() as f64
}

impl Traffic<'_> {
    fn call(&self, stage: &Prefixes, number: usize, due: Instant) -> Result<Done> {
        let client = self.workers[number % self.workers.len()].client()?;
        let mut prefix = rand::random_range(0..self.prefixes).into();
        let (usable_blocks, ended) = match self.call {
            Call::LoadPrefix => stage.load(&client, prefix)?,
            Call::GetMany => stage.read(prefix, |keys, buffers| {
                Ok(client.get_many_into(keys, buffers)?.iter().map(Answer::is_hit).collect())
            })?,
            Call::SavePrefix => {
                prefix = rand::random_range(FIRST_FRESH..u64::MAX);
                let answers = stage.save(&client, prefix)?;
                (answers.iter().take_while(|answer| answer.status == Status::Saved).count(), Instant::now())
            }
        };
        Ok(Done { prefix, usable_blocks, due, ended })
    }

    /// Every call that was due within `length`, in the order in which they ended.
    pub fn run(&self, stage: &Prefixes, length: Duration) -> Result<Vec<Done>> {
        let in_flight = |rate: f64| (rate * stage.args.timeout.as_secs_f64() * 1.2 + 8.0).min(MOST_IN_FLIGHT) as usize;
        let threads = self.rate.map_or(self.workers.len(), in_flight);
        // Time for the threads to start.
        let driver = Driver::starting_at(Instant::now() + Duration::from_micros(100) * threads as u32);
        let call = |thread: &mut usize, due, number| {
            let client = if self.rate.is_some() { number } else { *thread };
            let call = self.call(stage, client, driver.start() + due)?;
            if call.usable_blocks == 0 {
                rest(self.pause_after_refusal)?;
            }
            Ok(call)
        };
        let schedule = driver.arrivals(self.rate, length).zip(0..);
        let mut done = driver.play(0..threads, schedule, call)?;
        ensure!(!interrupted(), "interrupted");
        done.sort_by_key(|one| one.ended);
        ensure!(!done.is_empty(), "no call was due: raise --duration");
        Ok(done)
    }
}

/// Each combination of the flags, on a new cluster.
fn for_each_flood(args: &Args, measure: impl Fn(&Stage, Traffic, u8) -> Result<()>) -> Result<()> {
    for &call in &args.calls {
        for (&clients, &offered) in
            args.clients.iter().flat_map(|one| args.offered.iter().map(move |other| (one, other)))
        {
            let stage = Stage::start(args)?;
            let of_allowed = || {
                let allowed = stage.allowed().context("--offered needs --bandwidth or a link's speed")?;
                anyhow::Ok(f64::from(offered) * allowed as f64 / args.prefix_bytes() as f64)
            };
            let rate = args.rate.map(f64::from).or((offered > 0).then(of_allowed).transpose()?);
            if call != Call::SavePrefix {
                stage.store(TENANTS[0], args.prefixes)?;
            }
            let workers = stage.workers(clients)?;
            measure(
                &stage,
                Traffic { call, workers: &workers, prefixes: args.prefixes, rate, pause_after_refusal: Duration::ZERO },
                offered,
            )?;
        }
    }
    Ok(())
}

pub fn flood(args: &Args) -> Result<()> {
    for_each_flood(args, |stage, traffic, offered| {
        if args.rate.is_some() {
            // A stated rate is one that warm clients should keep up with.
            traffic.run(stage, args.duration)?;
        }
        let before = Cost::so_far(Some(&stage.cluster))?;
        let done = traffic.run(stage, args.duration)?;
        let cost = Cost::so_far(Some(&stage.cluster))?.since(before);
        if traffic.call == Call::SavePrefix {
            let client = traffic.workers[0].client()?;
            let mut saved = done.iter().rev().filter(|one| one.usable_blocks > 0).take(READ_BACK);
            saved.try_for_each(|one| stage.load(&client, one.prefix).map(drop))?;
        }
        let bytes = usable_bytes(args, &done);
        let gb_per_s = gb_per_second(args, &done);
        let (calls, times) = (done.len() as f64, || done.iter().map(|one| one.ended - one.due));
        args.print(json!({
            "call": traffic.call,
            "clients": traffic.workers.len(),
            "offered": offered,
            "gb_per_s": gb_per_s,
            "of_allowed": stage.allowed().map(|allowed| gb_per_s * 1e9 / allowed as f64),
            "of_asked": bytes / calls / args.prefix_bytes() as f64,
            "on_time": share_on_time(args, &done),
            "server_cpu_s_per_gb": cost.server_cpu_seconds / (bytes / 1e9),
            "p50_ms": percentile_ms(times(), 50),
            "p99_ms": percentile_ms(times(), 99),
            "connections_per_call": cost.network.map(|network| network.connections_opened as f64 / calls),
            "resent": cost.network.map(|network| network.segments_resent as f64 / network.segments_sent as f64),
        }))
    })
}

pub fn quiet_tenant(args: &Args) -> Result<()> {
    const QUIET_PREFIXES: u32 = 8;
    /// Of what the links or nodes allow.
    const QUIET_SHARE: f64 = 0.05;
    for_each_flood(args, |stage, busy, offered| {
        let allowed = stage.allowed().context("it needs --bandwidth or a link's speed")?;
        stage.store(TENANTS[1], QUIET_PREFIXES)?;
        let rate = Some(QUIET_SHARE * allowed as f64 / args.prefix_bytes() as f64);
        let workers = &[stage.worker(TENANTS[1], 0)?];
        let quiet =
            Traffic { call: busy.call, workers, prefixes: QUIET_PREFIXES, rate, pause_after_refusal: Duration::ZERO };
        let (_, done) = side_by_side(|| busy.run(stage, args.duration), || quiet.run(stage, args.duration))?;
        let blocks = done.iter().map(|one| one.usable_blocks).sum::<usize>();
        let times = || done.iter().map(|one| one.ended - one.due);
        args.print(json!({
            "call": busy.call,
            "clients": busy.workers.len(),
            "offered": offered,
            "quiet_calls": done.len(),
            "quiet_of_asked": blocks as f64 / done.len() as f64 / f64::from(args.blocks),
            "quiet_p50_ms": percentile_ms(times(), 50),
            "quiet_p99_ms": percentile_ms(times(), 99),
        }))
    })
}
