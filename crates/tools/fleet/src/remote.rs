//! `bench fleet load` and `bench fleet merge`: one worker's share of the load on a cluster that runs elsewhere, and
//! the sum of many workers' figures.

use std::{
    fs,
    path::PathBuf,
    thread::sleep,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, ensure};
use kvkeep::{Config, Disk};
use kvkeep_protocol::Address;
use kvkeep_units::{parse_duration, parse_size};
use serde_json::Value;

use crate::{
    Kind, Step, Steps, Stream, Tally, Worker, count,
    ledger::{Ledger, Names},
    rate,
    report::Report,
};

/// It fills, offers traffic and verifies, in that order, each if asked to.
#[derive(Debug, clap::Args)]
pub struct LoadArgs {
    #[arg(long, env = "KVKEEP_MASTERS", value_name = "[NAME@]HOST:PORT,...", required = true)]
    masters: Vec<kvkeep_protocol::GroupList>,
    /// The tenant's file from `kvkeep credentials`, or the folder that holds it.
    #[arg(long, env = "KVKEEP_CREDENTIALS", value_name = "PATH")]
    credentials: Option<PathBuf>,
    #[arg(long, default_value = crate::fleet::TENANT)]
    tenant: String,
    /// A number that no other worker on this cluster has. It is part of each key.
    #[arg(long)]
    worker: u32,
    /// Lists the keys that were acknowledged, from one run to the next. It is made if it is missing.
    #[arg(long, value_name = "FILE")]
    ledger: PathBuf,
    #[arg(long, default_value_t = 4, value_parser = count())]
    clients: usize,
    /// The rack that these clients stand in.
    #[arg(long, value_name = "LABEL")]
    rack: Option<String>,
    /// Of each block that is saved.
    #[arg(long, default_value_t = 1)]
    copies: u8,
    /// Play agents: each save of 32 small blocks continues a conversation of up to this many, and a load reads all of
    /// one so far. With 68, a load has 1,100 blocks on average.
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..), conflicts_with = "lone")]
    turns: Option<u8>,
    /// Each client lends a disk file in this folder, which takes its puts.
    #[arg(long, value_name = "DIR")]
    lend: Option<PathBuf>,
    /// Of each lent disk. Allow 5 KB a key.
    #[arg(long, default_value = "512MiB", value_parser = parse_size, value_name = "SIZE")]
    lend_size: u64,
    /// Where the disk of a lone client is served. By default, on any port.
    #[arg(long, value_name = "HOST:PORT", requires = "lend")]
    listen: Option<Address>,
    /// Save prefixes until the ledger holds this many keys.
    #[arg(long, default_value_t = 0, value_name = "KEYS")]
    fill: u64,
    /// Offer traffic for this long.
    #[arg(long, value_parser = parse_duration)]
    duration: Option<Duration>,
    /// Offer each of these multiples of the rates in turn, for --duration each, and give figures for each.
    /// FACTOR/SHARE gives one step its own --lone.
    #[arg(long, value_name = "FACTOR,...", value_delimiter = ',', requires = "duration")]
    steps: Vec<Step>,
    /// Begin the traffic at this Unix time, so that the workers' seconds line up.
    #[arg(long, value_name = "SECONDS", requires = "duration")]
    start_at: Option<u32>,
    /// First connect every client to the nodes, and offer the same traffic for this long, uncounted.
    #[arg(long, value_parser = parse_duration, requires = "duration")]
    warmup: Option<Duration>,
    /// Keys a second to read.
    #[arg(long, default_value_t = 0.0, value_parser = rate, value_name = "RATE")]
    gets: f64,
    /// Keys a second to save.
    #[arg(long, default_value_t = 0.0, value_parser = rate, value_name = "RATE")]
    puts: f64,
    /// Keys a second to look up without reading them.
    #[arg(long, default_value_t = 0.0, value_parser = rate, value_name = "RATE")]
    lookups: f64,
    /// The share of those keys that go one to a request. The rest go in prefixes of 32.
    #[arg(long, default_value_t = 0.0, value_name = "SHARE")]
    lone: f64,
    /// Also save prefixes as fast as they are taken.
    #[arg(long)]
    saturate: bool,
    /// Prefixes under way during --fill and --saturate. A few hundred over all workers keep the primary busy.
    #[arg(long, default_value_t = 32, value_parser = count())]
    in_flight: usize,
    /// Read only this many of the newest keys. By default, all.
    #[arg(long, value_name = "KEYS")]
    working_set: Option<u64>,
    /// Each call's deadline.
    #[arg(long, default_value = "5s", value_parser = parse_duration)]
    timeout: Duration,
    /// Read every key in the ledger, and fail if any is missing.
    #[arg(long)]
    verify: bool,
    /// End with one line of JSON, which `merge` reads.
    #[arg(long)]
    json: bool,
}

#[derive(Debug, clap::Args)]
pub struct MergeArgs {
    /// Each holds the JSON lines of some workers of one run. Their seconds are lined up by --start-at.
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// End with one line of JSON.
    #[arg(long)]
    json: bool,
}

/// The figures that are summed over workers, beside the tally.
const SUMS: [&str; 4] = ["filled_keys", "fill_keys_per_s", "verified_keys", "lost"];
const LATEST_START_S: u64 = 86_400;

pub fn load(args: LoadArgs) -> Result<()> {
    ensure!((0.0..=1.0).contains(&args.lone), "--lone must be from 0 to 1");
    ensure!(args.listen.is_none() || args.clients == 1, "--listen needs --clients 1");
    let masters = kvkeep_net::cluster_file::resolve(&args.masters)?;
    Worker::check_room(args.clients, masters.lines().iter().map(|line| line.addresses.len()).sum())?;
    let config = |client| Config {
        timeout: args.timeout,
        credentials: args.credentials.clone(),
        rack: args.rack.clone(),
        disk: args.lend.as_ref().map(|dir| Disk {
            listen: args.listen.clone(),
            ..Disk::new(dir.join(format!("{}-{client}.disk", args.worker)), args.lend_size)
        }),
        ..Config::from_list(masters.clone(), &args.tenant)
    };
    let ledger = Ledger::read(&args.ledger, Names { worker: args.worker, turns: args.turns })?;
    let mut worker = Worker::new((0..args.clients).map(config).collect(), ledger)?;
    worker.set_copies(args.copies);
    worker.working_set = args.working_set.unwrap_or(u64::MAX);
    worker.in_flight = args.in_flight;
    worker.wait_connected()?;
    let (mut report, mut tally, mut lost) = (Report::new(args.json), Tally::default(), 0);

    let unfilled = args.fill.saturating_sub(worker.ledger.lock().keys());
    if unfilled > 0 {
        let filled = worker.fill(unfilled);
        worker.ledger.lock().write(&args.ledger)?;
        let filled = filled?;
        report.set("filled_keys", filled.of(Kind::Put).total().done())?;
        report.measured("fill_keys_per_s", filled.rate(Kind::Put))?;
    }
    if let Some(duration) = args.duration {
        let has_keys = worker.ledger.lock().pick(u64::MAX, 0.0).is_some();
        ensure!(has_keys || args.gets + args.lookups == 0.0, "there is nothing to read yet: pass --fill");
        let rates = [(Kind::Get, args.gets), (Kind::Put, args.puts), (Kind::Lookup, args.lookups)];
        let split = |(kind, rate)| [Stream::lone(kind, rate), Stream::prefixes(kind, rate)];
        let mut streams = Vec::from_iter(rates.into_iter().flat_map(split));
        streams.extend(args.saturate.then_some(Stream::flat_out(Kind::Put, args.in_flight)));
        if args.warmup.is_some() {
            report.measured("nodes_per_load", worker.nodes_per_load()?)?;
            worker.connect_to_nodes()?;
        }
        let step_s = duration.as_secs();
        ensure!(args.steps.is_empty() || duration == Duration::from_secs(step_s.max(1)), "steps last whole seconds");
        let mut offer = |duration, steps: &[Step]| {
            worker.steps = Steps { steps: steps.to_vec(), each: duration, lone: Some(args.lone) };
            let duration = duration * steps.len().max(1) as u32;
            let offered = worker.offer_for(&streams, duration);
            worker.ledger.lock().write(&args.ledger).and(offered)
        };
        let warmup = args.warmup.map(|warmup| offer(warmup, args.steps.get(..1).unwrap_or_default())).transpose()?;
        if let Some(at) = args.start_at {
            report.attach("start_at", at.into());
            let at = SystemTime::UNIX_EPOCH + Duration::from_secs(at.into());
            sleep(at.duration_since(SystemTime::now()).context("the clients were not ready by --start-at")?);
        }
        tally = offer(duration, &args.steps)?;
        tally.wrong_bytes += warmup.map_or(0, |warmup| warmup.wrong_bytes);
    }
    if args.verify {
        let checked = worker.check(true)?;
        (lost, tally.wrong_bytes) = (checked.missing, tally.wrong_bytes + checked.wrong_bytes);
        report.set("verified_keys", checked.keys)?;
        report.set("lost", lost)?;
    }
    finish(report, &tally, lost)
}

pub fn merge(args: MergeArgs) -> Result<()> {
    merge_into(Report::new(args.json), &args.files)
}

pub fn merge_into(mut report: Report, files: &[PathBuf]) -> Result<()> {
    let (mut tallies, mut workers) = (Vec::<Tally>::new(), Vec::new());
    for file in files {
        let mut read = || {
            for line in fs::read_to_string(file)?.lines().filter(|line| !line.trim().is_empty()) {
                let mut figures: Value = serde_json::from_str(line)?;
                tallies.push(serde_json::from_value(figures.get_mut("tally").context("it has no tally")?.take())?);
                workers.push(figures);
            }
            anyhow::Ok(())
        };
        read().with_context(|| format!("cannot read the figures in {}", file.display()))?;
    }
    let starts = Vec::from_iter(workers.iter().map(|figures| figures["start_at"].as_u64()));
    let (first, mut tally) = (starts.iter().flatten().min(), Tally::default());
    for (start, theirs) in starts.iter().zip(tallies) {
        let delay = start.zip(first).map_or(0, |(start, first)| start - first);
        ensure!(delay <= LATEST_START_S, "these workers began over a day apart, so they are not of one run");
        tally.add(&theirs.delayed(delay as usize));
    }
    report.set("workers", workers.len())?;
    let sum = |key: &str| workers.iter().filter_map(|figures| figures[key].as_f64()).reduce(|sum, more| sum + more);
    SUMS.into_iter().try_for_each(|key| sum(key).map_or(Ok(()), |sum| report.set(key, sum as u64)))?;
    if let Some(nodes) = sum("nodes_per_load") {
        report.measured("nodes_per_load", nodes / workers.len() as f64)?;
    }
    finish(report, &tally, sum("lost").unwrap_or(0.0) as u64)
}

fn finish(mut report: Report, tally: &Tally, lost: u64) -> Result<()> {
    report.traffic("", tally)?;
    report.steps(tally)?;
    report.set("wrong_bytes", tally.wrong_bytes)?;
    report.attach("tally", serde_json::to_value(tally)?);
    report.finish()?;
    ensure!((lost, tally.wrong_bytes) == (0, 0), "objects were lost or wrong");
    Ok(())
}
