//! The flags of `bench replay`. Results are compared across versions, so none changes its meaning or default.

use std::{ffi::OsString, path::PathBuf, time::Duration};

use anyhow::ensure;
use clap::value_parser;
use kvkeep_cluster::Deployment;
use kvkeep_net::SecurityArgs;
use kvkeep_traffic::{Kind, TimeUnit};
use kvkeep_units::{parse_duration, parse_size};

use crate::{
    fault::Fault,
    roll,
    sizes::{SizeMix, parse_block_size},
    tenants::MAX_TENANTS,
    worker_fault::WorkerFault,
};

const GENERATED_FOR: Duration = Duration::from_secs(30);
/// A model of 8 billion parameters makes 128 KiB of state a token, and one GPU reads about 16,000 tokens a second.
const DEPLOYED_COMPUTE_RATE: u64 = 2_000_000_000;
const TRAFFIC: &str = "Traffic";
const OWN_CLUSTER: &str = "Its own cluster, without --masters";
const EXISTING: &str = "A running cluster";

#[derive(clap::Parser, Clone)]
// As the engines' adapters do. See journal/encryption-at-rest.md.
#[command(mut_arg("encrypt", |flag| flag.default_value("true")))]
pub struct Args {
    /// Print one JSON object
    #[arg(long)]
    pub json: bool,
    /// The deadline of each load and each save
    #[arg(long, default_value = "2s", value_parser = parse_duration)]
    pub timeout: Duration,
    /// Copies of each block, on different hosts
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u8).range(1..=8))]
    pub copies: u8,
    /// Clients, each with its own connections. Each tenant has up to this many, by its share of the traffic
    #[arg(long, default_value_t = 8, value_parser = value_parser!(u16).range(1..=1024))]
    pub clients: u16,
    /// The most requests in flight. One that waits for its turn is late
    #[arg(long, default_value_t = 512, value_parser = value_parser!(u16).range(1..=8192))]
    pub workers: u16,
    /// For the buffers of requests in flight. Saves may hold half, and beyond that are shed, as an engine's would be
    #[arg(long, default_value = "4GiB", value_parser = parse_size)]
    pub memory: u64,
    /// Bytes of state a second that a request computes, between its load and its save. 0 takes no time
    /// [default: 2GB if deployed, or else 0]
    #[arg(long, value_parser = parse_size, value_name = "SIZE")]
    pub compute_rate: Option<u64>,
    /// A load is on time within 100 ms, plus its bytes at this many a second. Lower it only for links that are slower.
    #[arg(long, default_value = "1GB", value_parser = parse_rate, value_name = "SIZE")]
    pub on_time_rate: u64,
    /// Don't give that rate to the clients as their `recompute_rate`, so that only --timeout ends a load
    #[arg(long)]
    pub no_recompute_rate: bool,
    /// Match each prompt first, and give its load only as long as the match may take to be on time, in place of --timeout
    #[arg(long, requires = "no_recompute_rate", conflicts_with = "peer")]
    pub on_time_timeout: bool,
    /// Send every turn of a session to the same client. Otherwise requests go to the clients in turn
    #[arg(long)]
    pub affinity: bool,
    /// Repeat at other speeds, to find the capacity: the most traffic at which 95% of LRU's hits, and of the
    /// bytes found, come on time
    #[arg(long, conflicts_with = "masters")]
    pub sweep: bool,
    /// The percentage that must come on time, for --sweep and after a --surge
    #[arg(long, default_value_t = 95.0, value_parser = parse_percent, value_name = "PERCENT")]
    pub least_on_time: f64,

    /// JSON lines with `timestamp` and `hash_ids`, and perhaps `tenant` and `block_bytes`. Without it, traffic is generated
    #[arg(long, value_name = "FILE", help_heading = TRAFFIC)]
    pub trace: Option<PathBuf>,
    /// The unit of the trace's timestamps [default: ms, or the one in which they are dates]
    #[arg(long, requires = "trace", ignore_case = true, help_heading = TRAFFIC)]
    pub time_unit: Option<TimeUnit>,
    /// One size, or a weighted mix such as 2MB:3,40MB:1, for the requests that give none
    #[arg(long, default_value = "256KiB", help_heading = TRAFFIC)]
    pub block_size: SizeMix,
    /// How many times faster than recorded, or than --rate
    #[arg(long, default_value_t = 1.0, value_parser = parse_positive, help_heading = TRAFFIC)]
    pub speed: f64,
    /// How long to measure [default: the whole trace, or 30s of generated traffic]
    #[arg(long, value_parser = parse_duration, help_heading = TRAFFIC)]
    pub duration: Option<Duration>,
    /// How long to replay before measuring
    #[arg(long, default_value = "0s", value_parser = parse_duration, help_heading = TRAFFIC)]
    pub warmup: Duration,
    /// Before the warm-up, fill the cache with this many requests, back to back and with no limit on the links
    #[arg(long, default_value_t = 0, value_name = "REQUESTS", help_heading = TRAFFIC)]
    pub prefill: u32,
    /// Play this many times faster for the middle third of --duration, and report how soon loads are on time again
    #[arg(long, value_parser = parse_positive, value_name = "FACTOR", help_heading = TRAFFIC)]
    pub surge: Option<f64>,
    /// Longer prompts are cut to this many blocks [default: 256, or 2000 for long-agent]
    #[arg(long, value_parser = value_parser!(u16).range(1..), help_heading = TRAFFIC)]
    pub max_blocks: Option<u16>,
    /// What to generate
    #[arg(long, default_value = "chat", conflicts_with = "trace", help_heading = TRAFFIC)]
    pub traffic: Kind,
    /// Generated requests a second
    #[arg(long, default_value_t = 200.0, value_parser = parse_positive, conflicts_with = "trace", help_heading = TRAFFIC)]
    pub rate: f64,
    /// The shape of the gamma distribution of the gaps between generated requests. Below 1 they come in bursts
    #[arg(long, default_value_t = 1.0, value_parser = parse_positive, conflicts_with = "trace", help_heading = TRAFFIC)]
    pub burstiness: f64,
    /// Share the generated sessions among this many tenants, from tenant-0 on, each with its own clients and credentials
    #[arg(long, value_parser = value_parser!(u32).range(1..=MAX_TENANTS as i64))]
    #[arg(conflicts_with = "trace", help_heading = TRAFFIC)]
    pub tenants: Option<u32>,
    /// The exponent of the Zipf law by which they share them. At 0 they share them evenly
    #[arg(long, default_value_t = 1.0, value_parser = parse_skew, requires = "tenants", help_heading = TRAFFIC)]
    pub tenant_skew: f64,
    /// Sizes of block that the tenants take in turn. A prompt keeps the bytes that --block-size gives it, in whole blocks
    #[arg(long, value_name = "SIZE,...", value_delimiter = ',', value_parser = parse_block_size)]
    #[arg(requires = "tenants", help_heading = TRAFFIC)]
    pub tenant_block_sizes: Vec<u32>,
    /// Generated sessions in progress
    #[arg(long, default_value_t = 200, value_parser = value_parser!(u32).range(1..=1_000_000))]
    #[arg(conflicts_with = "trace", help_heading = TRAFFIC)]
    pub sessions: u32,
    #[arg(long, default_value_t = 1, conflicts_with = "trace", help_heading = TRAFFIC)]
    pub seed: u64,

    /// What to do halfway, or for a roll throughout. It is not undone, without --return-after
    #[arg(long, conflicts_with = "masters", help_heading = OWN_CLUSTER)]
    pub fault: Option<Fault>,
    /// The rack that a fault strikes, from 0
    #[arg(long, default_value_t = 0, value_name = "NUMBER", requires = "fault", help_heading = OWN_CLUSTER)]
    pub fault_rack: u16,
    /// Start, wake or reconnect the servers that the fault struck, this long after it
    #[arg(long, value_parser = parse_duration, requires = "fault", conflicts_with = "peer", help_heading = OWN_CLUSTER)]
    pub return_after: Option<Duration>,
    /// Those that were killed return with empty disks
    #[arg(long, requires = "return_after", help_heading = OWN_CLUSTER)]
    pub return_empty: bool,
    /// What to do to a tenth of the worker machines, a quarter of the way through. It needs --deployed or a link
    #[arg(long, conflicts_with_all = ["masters", "peer"], help_heading = OWN_CLUSTER)]
    pub worker_fault: Option<WorkerFault>,
    /// Bytes a second, each way, that are left to a slow node
    #[arg(long, default_value = "200MB", value_parser = parse_size, requires = "fault", help_heading = OWN_CLUSTER)]
    pub slow_bandwidth: u64,
    /// Skip the second pass, which replays the same traffic without the fault
    #[arg(long, requires = "fault", help_heading = OWN_CLUSTER)]
    pub no_control: bool,
    /// Groups of masters, among which the nodes are shared. A fault that strikes a primary strikes the first group's
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u16).range(1..=kvkeep_protocol::MAX_GROUPS as i64))]
    #[arg(conflicts_with_all = ["masters", "peer"], help_heading = OWN_CLUSTER)]
    pub groups: u16,
    /// In each group
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u16).range(1..=9))]
    #[arg(conflicts_with = "masters", help_heading = OWN_CLUSTER)]
    pub master_count: u16,
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u16).range(1..=4096))]
    #[arg(conflicts_with = "masters", help_heading = OWN_CLUSTER)]
    pub nodes: u16,
    #[arg(long, default_value = "1GiB", value_parser = parse_size, conflicts_with = "masters", help_heading = OWN_CLUSTER)]
    pub disk_size: u64,
    /// Added to each master's command line, as in --master-arg=--lease=5s
    #[arg(long, value_name = "ARG", conflicts_with = "masters", help_heading = OWN_CLUSTER)]
    pub master_arg: Vec<OsString>,
    /// Added to each node's command line, as in --node-arg=--bandwidth=1GB
    #[arg(long, value_name = "ARG", conflicts_with = "masters", help_heading = OWN_CLUSTER)]
    pub node_arg: Vec<OsString>,
    /// Where its files go until the run ends [default: the temporary directory]
    #[arg(long, conflicts_with = "masters", help_heading = OWN_CLUSTER)]
    pub dir: Option<PathBuf>,
    /// Measure the store that this program starts on the same machines, or reaches at --masters, in place of kvkeep.
    /// See benchmarks/peer.py
    #[arg(long, value_name = "WORD")]
    pub peer: Vec<OsString>,
    #[command(flatten)]
    pub deployment: Deployment,

    /// Replay against these masters. The blocks that it saves evict others
    #[arg(long, value_name = "[NAME@]HOST:PORT,...", help_heading = EXISTING)]
    #[arg(conflicts_with_all = Deployment::NEED_OWN_CLUSTER)]
    pub masters: Vec<kvkeep_protocol::GroupList>,
    #[arg(long, env = "KVKEEP_TENANT", default_value = "replay", help_heading = EXISTING)]
    pub tenant: String,
    /// The size of the LRU cache to compare with [default: that of the open disks]
    #[arg(long, value_parser = parse_size, help_heading = EXISTING)]
    pub capacity: Option<u64>,
    #[command(flatten, next_help_heading = EXISTING)]
    pub security: SecurityArgs,
}

fn parse_positive(text: &str) -> Result<f64, String> {
    text.parse().ok().filter(|number| (1e-3..=1e9).contains(number)).ok_or("expected a number from 0.001 to 1e9".into())
}

fn parse_percent(text: &str) -> Result<f64, String> {
    let percent = text.trim_end_matches('%').parse().ok();
    percent.filter(|percent| (1.0..100.0).contains(percent)).ok_or("expected a number from 1 to below 100".into())
}

fn parse_skew(text: &str) -> Result<f64, String> {
    text.parse().ok().filter(|skew| (0.0..=10.0).contains(skew)).ok_or("expected a number from 0 to 10".into())
}

fn parse_rate(text: &str) -> Result<u64, String> {
    parse_size(text).and_then(|rate| if rate > 0 { Ok(rate) } else { Err("it must be above zero".into()) })
}

impl Args {
    pub(crate) fn time_to_compute(&self, bytes: usize) -> Duration {
        let rate = self.compute_rate.or(self.deployment.topology().map(|_| DEPLOYED_COMPUTE_RATE));
        rate.filter(|&rate| rate > 0).map_or(Duration::ZERO, |rate| Duration::from_secs_f64(bytes as f64 / rate as f64))
    }

    /// Refuses flags that don't go together.
    pub(crate) fn check(&self) -> anyhow::Result<()> {
        self.fault.map_or(Ok(()), |fault| self.check_fault(fault))?;
        let can_strike_workers = self.deployment.topology().is_some() && self.deployment.machines.min(self.clients) > 1;
        let needs = "--worker-fault needs --deployed, and clients on two machines or more";
        ensure!(self.worker_fault.is_none() || can_strike_workers, needs);
        ensure!(self.surge.is_none() || self.measured_for().is_some(), "with --trace, --surge needs --duration");
        Ok(())
    }

    fn check_fault(&self, fault: Fault) -> anyhow::Result<()> {
        let fails_over = fault.hits_primary() || matches!(fault, Fault::RestartWave | Fault::Compound);
        ensure!(!fails_over || self.master_count >= 3, "a failover needs at least 3 masters");
        ensure!(self.peer.is_empty() || fault.hits_primary(), "with --peer, a fault must strike the primary alone");
        let racks = self.deployment.racks.unwrap_or(0).min(self.nodes);
        ensure!(!fault.hits_rack() || racks > 1, "a rack's fault needs --racks, and nodes in two of them or more");
        ensure!(!fault.hits_rack() || self.fault_rack < racks, "--fault-rack must be below {racks}");
        ensure!(fault != Fault::CutRack || self.deployment.topology().is_some(), "cut-rack needs --deployed");
        ensure!(fault != Fault::SlowNode || self.return_after.is_none(), "a slow node is not away, so it can't return");
        ensure!(fault != Fault::Compound || self.nodes >= 3, "compound needs at least 3 nodes");
        ensure!(
            !fault.rolls() || self.surge.is_none(),
            "a roll sets the length of the run, so it can't have a --surge"
        );
        ensure!(fault.kills() || !self.return_empty, "--return-empty needs a fault that kills");
        Ok(())
    }

    /// `None` for a whole trace.
    pub(crate) fn measured_for(&self) -> Option<Duration> {
        let of_roll = self.fault.filter(|fault| fault.rolls()).map(|_| roll::longest(self));
        of_roll.or(self.duration).or(self.trace.is_none().then_some(GENERATED_FOR))
    }
}

#[derive(clap::Args)]
pub struct DemoArgs {
    /// How long to replay
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    duration: Duration,
    /// Where the cluster's 1 GiB of files go until the demo ends [default: the temporary directory]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

impl DemoArgs {
    /// Light enough for a laptop.
    pub(crate) fn into_replay(self) -> Args {
        let flags = "demo --fault kill-primary --no-control --disk-size 256MiB --block-size 128KiB:3,512KiB:1 \
                     --rate 100 --sessions 40 --max-blocks 64 --clients 2 --workers 128 --memory 512MiB";
        let defaults: Args = clap::Parser::parse_from(flags.split_whitespace());
        Args { duration: Some(self.duration), dir: self.dir, json: self.json, ..defaults }
    }
}
