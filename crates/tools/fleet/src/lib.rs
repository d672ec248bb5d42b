//! `kvkeep bench fleet`: real masters, with their real log and snapshots, under a fleet's load and faults.
//!
//! Petabytes don't fit on one machine, so the nodes and clients are tasks of this process. They speak the real
//! protocol over real sockets, and skip only the bodies.

mod audit;
mod disk;
mod fleet;
mod ledger;
mod load;
mod member;
mod phases;
mod real;
mod report;
mod threads;
mod worker;
mod world;

use std::{path::PathBuf, time::Duration};

pub use audit::Findings;
use clap::{
    ValueEnum,
    builder::{PossibleValuesParser, RangedU64ValueParser, TypedValueParser},
};
pub use fleet::{Fleet, Shape};
use kvkeep_protocol::limits::MAX_DISK_BYTES;
use kvkeep_units::{parse_duration, parse_size};
pub use load::{Load, Stream, Tally};

use crate::{
    phases::{Phase, Run},
    report::Report,
};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// How many records to hold. This is the masters' record limit, so every later put evicts. Allow 800 bytes of
    /// memory and 800 of disk for each, with three masters.
    #[arg(long, default_value_t = 60_000_000, value_parser = clap::value_parser!(u64).range(10_000..=500_000_000))]
    records: u64,
    /// With one, the phases that need a standby are skipped.
    #[arg(long, default_value_t = 3, value_parser = PossibleValuesParser::new(["1", "3", "5", "7", "9"]).try_map(|count| count.parse::<usize>()))]
    masters: usize,
    #[arg(long, default_value_t = 400, value_parser = count())]
    nodes: usize,
    /// Each keeps a connection to every master.
    #[arg(long, default_value_t = 6000, value_parser = count())]
    clients: usize,
    /// How many of the clients lend a disk and restart in the rereport phase.
    #[arg(long, default_value_t = 500, value_parser = count())]
    restarts: usize,
    /// Every client lends a disk from the start.
    #[arg(long)]
    lending: bool,
    /// Objects average 12.7 MB. If the disks hold fewer than --records, it is for space that the masters evict.
    #[arg(long, default_value = "8TB", value_parser = parse_size)]
    disk_size: u64,
    /// Scales the open-loop rates: 80,000 puts and 300,000 gets a second, and 900,000 lookups beside the puts.
    #[arg(long, default_value_t = 1.0, value_name = "SHARE")]
    load: f64,
    /// How long each rate is measured for.
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    duration: Duration,
    /// Run only these phases after the fill.
    #[arg(long, value_delimiter = ',', value_name = "PHASES")]
    only: Vec<Phase>,
    /// Instead, run each node as a process, with small real bodies, through failovers and remounts.
    #[arg(long, conflicts_with_all = ["records", "masters", "clients", "restarts", "lending", "disk_size", "load", "duration", "only"])]
    real: bool,
    /// Every connection uses TLS.
    #[arg(long, conflicts_with = "real")]
    tls: bool,
    /// Where the masters keep their logs and snapshots during the run. By default, under TMPDIR.
    #[arg(long)]
    dir: Option<PathBuf>,
    /// End with one line of JSON.
    #[arg(long)]
    json: bool,
}

fn count() -> RangedU64ValueParser<usize> {
    RangedU64ValueParser::new().range(2..=100_000)
}

pub fn run(args: Args) -> anyhow::Result<()> {
    anyhow::ensure!((1e-4..=100.0).contains(&args.load), "--load must be from 0.0001 to 100");
    anyhow::ensure!(
        (1 << 30..MAX_DISK_BYTES).contains(&args.disk_size),
        "--disk-size must be from 1 GiB to under 16 TiB"
    );
    let Args { records, masters, nodes, clients, .. } = args;
    let mut report = Report::new(args.json);
    if args.real {
        return real::run(&args, report);
    }
    let plural = if masters == 1 { "" } else { "s" };
    report.say(&format!(
        "{masters} master{plural}, {nodes} nodes and {clients} clients: the real protocol, but no bodies"
    ))?;
    report.set("bodies", false)?;
    report.set("masters", masters)?;
    let scratch = args.dir.clone();
    let shape = Shape {
        records,
        masters,
        nodes,
        clients,
        disk_bytes: args.disk_size,
        scratch,
        tls: args.tls,
        master_args: Vec::new(),
    };
    let mut run = Run::start(&args, Fleet::start(shape)?, report)?;
    for &phase in Phase::value_variants().iter().filter(|phase| args.only.is_empty() || args.only.contains(phase)) {
        run.phase(phase)?;
    }
    run.finish()
}
