//! `kvkeep bench fleet`: real masters, nodes and clients under a fleet's rates of requests, and its faults.
//!
//! Petabytes don't fit in a test, so each body is 512 bytes. Nothing else stands in, unless ballast is asked for.

mod ballast;
mod crowd;
mod fleet;
mod idle;
mod ledger;
mod phases;
mod remote;
mod report;
mod saves;
mod steps;
mod stub_disk;
mod tally;
mod traffic;
mod worker;

use std::{path::PathBuf, time::Duration};

use clap::{
    ValueEnum,
    builder::{PossibleValuesParser, RangedU64ValueParser, TypedValueParser},
};
pub use fleet::{Findings, Fleet, Shape, disk_bytes};
use kvkeep_units::{parse_duration, parse_size};
pub use steps::{Step, Steps};
pub use tally::{Kind, Tally};
pub use traffic::{Stream, Traffic};
pub use worker::Worker;

use crate::{
    phases::{Phase, Run},
    report::Report,
};

#[derive(Debug, clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    remote: Option<Box<Remote>>,
    /// How many records to hold. This is the masters' record limit, so every later put evicts. Allow 12 KB of memory
    /// for each.
    #[arg(long, default_value_t = 4_000_000, value_parser = clap::value_parser!(u64).range(10_000..=500_000_000))]
    records: u64,
    /// This many more records, with no bodies, on disks that only the masters know of. They take 128 bytes in each master
    /// and 40 here. There is then no record limit, and it is for space that each put evicts.
    #[arg(long, default_value_t = 0, value_name = "RECORDS", value_parser = clap::value_parser!(u64).range(..=500_000_000))]
    ballast: u64,
    /// Make each record of ballast a run of this many blocks, and each save one such run.
    #[arg(long, default_value_t = 1, value_name = "BLOCKS", value_parser = clap::value_parser!(u16).range(1..=256))]
    ballast_run: u16,
    /// Spread the ballast over at least this many disks. By default each holds 150,000 records.
    #[arg(long, default_value_t = 0, value_name = "DISKS", requires = "ballast", value_parser = clap::value_parser!(u16).range(..=30_000))]
    ballast_disks: u16,
    /// After the fill, open this many more connections to the primary, which ask for nothing.
    #[arg(long, default_value_t = 0, value_name = "COUNT")]
    idle_connections: usize,
    /// Before the cold phase, put ballast until a snapshot is due, so that the start replays the most log that it can.
    #[arg(long, requires = "ballast")]
    longest_log: bool,
    /// Groups of masters, which share the records and the nodes. Clients choose among them, and a failover strikes the first.
    #[arg(long, default_value_t = 1, value_parser = groups())]
    groups: usize,
    /// In each group. With one, the phases that need a standby are skipped.
    #[arg(long, default_value_t = 3, value_parser = PossibleValuesParser::new(["1", "3", "5", "7", "9"]).try_map(|count| count.parse::<usize>()))]
    masters: usize,
    /// Each is a process.
    #[arg(long, default_value_t = 20, value_parser = clap::builder::RangedU64ValueParser::<usize>::new().range(2..=10_000))]
    nodes: usize,
    /// For each node.
    #[arg(long, default_value_t = 20, value_parser = count())]
    disks: usize,
    /// By default, a quarter more than the records need. If it is too small, it is for space that the masters evict.
    #[arg(long, value_parser = parse_size)]
    disk_size: Option<u64>,
    /// Each keeps a connection to every master and node.
    #[arg(long, default_value_t = 200, value_parser = count())]
    clients: usize,
    /// How many more clients lend a disk and restart in the rereport phase.
    #[arg(long, default_value_t = 32, value_parser = count())]
    restarts: usize,
    /// Scales the open-loop rates, of which the peak is 80,000 keys put and 300,000 got a second.
    #[arg(long, default_value_t = 1.0, value_name = "SHARE")]
    load: f64,
    /// How long each rate is measured for. A failover is measured for three times as long.
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    duration: Duration,
    /// Run only these phases after the fill.
    #[arg(long, value_delimiter = ',', value_name = "PHASES")]
    only: Vec<Phase>,
    /// After the phases, run this shell command with KVKEEP_MASTERS and KVKEEP_CREDENTIALS set. It may start workers with
    /// more clients than one process has descriptors for.
    #[arg(long, value_name = "COMMAND")]
    then: Option<String>,
    /// Use no TLS.
    #[arg(long)]
    plaintext: bool,
    /// Where the masters keep their logs and snapshots during the run. By default, under TMPDIR.
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Where the disk files go.
    #[arg(long, default_value = "/dev/shm", value_name = "DIR")]
    disks_dir: PathBuf,
    /// End with one line of JSON.
    #[arg(long)]
    json: bool,
}

#[derive(Debug, clap::Subcommand)]
enum Remote {
    /// Be one of many workers that load a cluster on other machines
    Load(Box<remote::LoadArgs>),
    /// Add up the figures of such workers
    Merge(remote::MergeArgs),
    /// Take masters with few cores through overloads and failovers, under thousands of clients
    Crowd(crowd::CrowdArgs),
    /// Time the masters' own limit on evicting saves, and their cold start, with stand-ins for the nodes and the workers
    Saves(saves::SavesArgs),
}

fn count() -> RangedU64ValueParser<usize> {
    RangedU64ValueParser::new().range(1..=100_000)
}

fn groups() -> RangedU64ValueParser<usize> {
    RangedU64ValueParser::new().range(1..=kvkeep_protocol::MAX_GROUPS as u64)
}

fn rate(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|rate| (0.0..=1e8).contains(rate)).ok_or("a rate is from 0 to 100000000 keys a second")
}

pub fn run(mut args: Args) -> anyhow::Result<()> {
    kvkeep_cluster::catch_interrupts()?;
    match args.remote.take().map(|remote| *remote) {
        Some(Remote::Load(args)) => return remote::load(*args),
        Some(Remote::Merge(args)) => return remote::merge(args),
        Some(Remote::Crowd(args)) => return crowd::run(args),
        Some(Remote::Saves(args)) => return saves::run(&args),
        None => {}
    }
    anyhow::ensure!((1e-4..=100.0).contains(&args.load), "--load must be from 0.0001 to 100");
    let Args { records, masters, nodes, disks, clients, .. } = args;
    let mut report = Report::new(args.json);
    report.say(&format!("masters: {masters}, nodes: {nodes} of {disks} disks, clients: {clients}"))?;
    report.set("masters", masters)?;
    report.set("groups", args.groups)?;
    report.set("tls", !args.plaintext)?;
    // With ballast, the disks are a little too small for the records.
    let each = records / (nodes * disks) as u64 * if args.ballast > 0 { 3 } else { 4 } / 4;
    let shape = Shape {
        records,
        ballast: args.ballast,
        ballast_run: args.ballast_run,
        ballast_disks: args.ballast_disks,
        groups: args.groups,
        masters,
        nodes,
        disks_per_node: disks,
        disk_bytes: args.disk_size.unwrap_or(disk_bytes(each)),
        clients,
        tls: !args.plaintext,
        masters_dir: args.dir.clone(),
        disks_dir: Some(args.disks_dir.clone()),
        master_args: Vec::new(),
    };
    let mut run = Run::start(&args, Fleet::start(shape)?, report)?;
    let _idle = (args.idle_connections > 0).then(|| run.connect_idle()).transpose()?;
    for &phase in Phase::value_variants().iter().filter(|phase| args.only.is_empty() || args.only.contains(phase)) {
        run.phase(phase)?;
    }
    args.then.iter().try_for_each(|command| run.run_command(command))?;
    run.finish()
}
