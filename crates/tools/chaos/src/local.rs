//! `kvkeep chaos`: a whole run on this machine. It records load and faults, reads every key back, and has the record checked.

use std::{
    ffi::OsString,
    fs,
    path::{Path, PathBuf},
    process::Command,
    thread,
    time::Duration,
};

use anyhow::{Result, ensure};
use kvkeep_cluster::{Driver, PATIENCE, Spec, catch_interrupts, interrupted, program, spawn_tied};
use kvkeep_protocol::admin::AdminRequest;
use kvkeep_units::parse_duration;

use crate::{
    check::{self, Verdict},
    faults::Faults,
    history::{Event, Recorder, now},
    load,
    stage::{LEASE, Stage, credentials_flag},
};

/// Any one disk holds every key twice over.
const ROOMY_DISK: u64 = 128 << 20;
/// All of them together hold under a third of the keys and their copies.
const TIGHT_DISK: u64 = 9 << 18;

#[derive(Debug, clap::Args)]
#[group(skip)]
pub struct Args {
    /// Chooses the faults and the calls. Timing still differs between runs [default: from the clock]
    #[arg(long)]
    seed: Option<u64>,
    /// No new round of faults begins after this long.
    #[arg(long, default_value = "60s", value_parser = parse_duration)]
    duration: Duration,
    /// Use disks so small that eviction never stops. Otherwise nothing needs evicting, and a miss without cause is a loss.
    #[arg(long)]
    evicting: bool,
    /// Make every round one in which most masters' disks go back in time. Otherwise one in sixteen is.
    #[arg(long)]
    turn_back: bool,
    /// Use nodes so slow that they refer reads to the workers' local caches, and caches so small that they keep evicting.
    #[arg(long)]
    peers: bool,
    /// Have the workers ask for keeps, which must hold even with --evicting, and save again what they can't load.
    #[arg(long)]
    keeps: bool,
    /// Have the workers encrypt each body under its key.
    #[arg(long)]
    encrypt: bool,
    #[arg(long, value_name = "COUNT", default_value_t = 3, value_parser = clap::value_parser!(u8).range(3..=9))]
    masters: u8,
    /// Deal the processes out to this many racks. Half of the rounds then kill, freeze or cut off a whole one.
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u8).range(2..=4))]
    racks: Option<u8>,
    /// Where the cluster's files go while it runs, up to 1.9 GB [default: under TMPDIR]
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    /// Keep the history and the logs in this empty directory [default: under TMPDIR, and only if the run fails]
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// The path of libfaketimeMT.so.1, with which the masters' wall clocks disagree and jump.
    #[arg(long, value_name = "LIBRARY")]
    faketime: Option<PathBuf>,
    /// Refuse a run with fewer hits.
    #[arg(long, value_name = "COUNT", default_value_t = 1000)]
    min_hits: u64,
}

pub fn run(args: &Args) -> Result<Verdict> {
    catch_interrupts()?;
    let (seed, mut temporary) = (args.seed.unwrap_or_else(now), tempfile::TempDir::with_prefix("kvkeep-chaos-")?);
    let out = args.out.clone().unwrap_or_else(|| temporary.path().to_owned());
    let is_used = fs::read_dir(&out).is_ok_and(|mut entries| entries.next().is_some());
    ensure!(!is_used, "{} is not empty, and one run's history must not mix with another's", out.display());
    record(args, seed, &out)?;
    let (histories, min_hits) = (vec![out.clone()], args.min_hits);
    let verdict =
        check::run(&check::Args { histories, clock_uncertainty: Duration::ZERO, lost: Vec::new(), min_hits })?;
    if !verdict.violations.is_empty() {
        temporary.disable_cleanup(args.out.is_none());
        eprintln!("The history and the logs are in {}", out.display());
    }
    Ok(Verdict { seed: Some(seed), ..verdict })
}

fn record(args: &Args, seed: u64, out: &Path) -> Result<()> {
    let recorder = Recorder::create(out, args.evicting)?;
    let mut load_args: Vec<OsString> = vec!["--out".into(), out.into()];
    load_args.extend(args.evicting.then(|| "--evicting".into()));
    load_args.extend(args.keeps.then(|| "--keeps".into()));
    load_args.extend(args.encrypt.then(|| "--encrypt".into()));
    let disk_size = if args.evicting { TIGHT_DISK } else { ROOMY_DISK };
    let mut spec = Spec { masters: args.masters.into(), disk_size, scratch: args.dir.clone(), ..Spec::default() };
    spec.racks = args.racks.map_or(0, usize::from);
    if args.peers {
        spec.node_args.push("--bandwidth=4MB".into());
        load_args
            .extend(["--usual-timeout=1s", "--local-cache-size=6MiB", "--large-one-in=1", "--keys=48"].map(Into::into));
    }
    let mut stage = Stage::start(spec, seed, args.faketime.as_deref(), &load_args)?;
    let admin = stage.cluster.admin_from_file()?;
    let driver = Driver::default();
    let watch = || driver.repeat([admin], |admin| load::watch(admin, &recorder));
    let outcome = driver.during(watch, || {
        let mut faults = Faults::new(&mut stage, &recorder, seed);
        while driver.now() < args.duration && !interrupted() {
            if args.turn_back { faults.round_of_turning_back() } else { faults.round() }?;
        }
        read_back(&mut stage, &load_args)
    });
    ensure!(!interrupted(), "interrupted");
    for index in stage.everyone() {
        let process = stage.process(index);
        process.kill();
        fs::copy(&process.log, out.join(format!("{}.log", process.name)))?;
    }
    outcome.or_else(|error| recorder.record(&Event::Broken { at: now(), what: format!("{error:#}") }))
}

/// Restarts the workers without their load, outwaits their earlier instances' leases, and reads every key.
fn read_back(stage: &mut Stage, load_args: &[OsString]) -> Result<()> {
    stage.settle()?;
    for worker in &mut stage.workers {
        worker.argv.extend(["--threads", "0"].map(Into::into));
        worker.restart()?;
    }
    thread::sleep(LEASE * 3 / 2);
    stage.settle()?;
    // Their keys then miss at once. If this fails, the read-back only takes longer.
    let mut admin = stage.cluster.admin()?;
    stage.wiped.iter().for_each(|&disk| drop(admin.request(AdminRequest::Forget(disk), PATIENCE)));
    let mut command = Command::new(program());
    command.args(["chaos", "load", "--duration", "0s", "--read-back", "60s", "--masters"]);
    command.arg(stage.cluster.masters_flag()).args(credentials_flag(&stage.cluster)).args(load_args);
    let exit = spawn_tied(command)?.wait()?;
    ensure!(exit.success(), "the read-back failed ({exit})");
    stage.check_alive()
}
