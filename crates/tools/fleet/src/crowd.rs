//! `bench fleet crowd`: thousands of clients, in several processes, take the masters through steps of load and faults.
//! The masters get few cores, so that one machine can overload them.

use std::{
    collections::HashMap,
    fs,
    path::PathBuf,
    process::{Child, Command, Stdio},
    thread::sleep,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, ensure};
use kvkeep_cluster::{program, spawn_tied};
use kvkeep_protocol::Epoch;
use kvkeep_units::parse_duration;

use crate::{
    Fleet, Shape, count, disk_bytes,
    fleet::TENANT,
    phases::{PEAK_GETS, PEAK_PUTS},
    remote,
    report::Report,
};

const CLIENTS_PER_WORKER: usize = 500;
const WARM_UP: Duration = Duration::from_secs(3);

#[derive(Debug, clap::Args)]
pub struct CrowdArgs {
    #[arg(long, default_value_t = 3000, value_parser = count())]
    clients: usize,
    #[arg(long, default_value_t = 4, value_parser = count())]
    nodes: usize,
    /// The masters' record limit. It is reached before the first step, so every put evicts.
    #[arg(long, default_value_t = 500_000, value_parser = clap::value_parser!(u64).range(10_000..=500_000_000))]
    records: u64,
    /// Confines each of the three masters to its own cores, as `taskset` lists them, such as 0/1/2 or 0-3/4-7/8-11.
    #[arg(long, value_name = "CORES/CORES/CORES", value_delimiter = '/')]
    master_cores: Vec<String>,
    /// Each is a share of the peak. With `:kill` or `:freeze`, the primary is lost for the middle third of the step.
    #[arg(long, default_value = "0.5,0.5:kill,0.5:freeze,1,5,0.5", value_delimiter = ',', value_parser = step)]
    steps: Vec<Step>,
    /// Of each step, in whole seconds.
    #[arg(long, default_value = "15s", value_parser = parse_duration)]
    duration: Duration,
    /// The share of keys that go one to a request.
    #[arg(long, default_value_t = 0.1, value_name = "SHARE")]
    lone: f64,
    /// How long the clients get to start and connect.
    #[arg(long, default_value = "15s", value_parser = parse_duration)]
    lead: Duration,
    /// Where the masters' folders and the disk files go.
    #[arg(long, default_value = "/dev/shm")]
    dir: PathBuf,
    /// End with one line of JSON.
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Debug)]
struct Step {
    /// As a worker's --steps takes it.
    load: String,
    fault: Option<Fault>,
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    Freeze,
}

fn step(text: &str) -> Result<Step, &'static str> {
    let (load, fault) = match text.split_once(':') {
        None => (text, None),
        Some((load, "kill")) => (load, Some(Fault::Kill)),
        Some((load, "freeze")) => (load, Some(Fault::Freeze)),
        Some(_) => return Err("a step's fault is kill or freeze"),
    };
    load.parse::<crate::Step>()?;
    Ok(Step { load: load.into(), fault })
}

pub fn run(args: CrowdArgs) -> Result<()> {
    ensure!([0, 3].contains(&args.master_cores.len()), "--master-cores must list the cores of three masters");
    let mut report = Report::new(args.json);
    let mut fleet = start(&args)?;
    let workers = args.clients.div_ceil(CLIENTS_PER_WORKER);
    let fill = format!("--fill {}", args.records / workers as u64);
    for filler in start_workers(&fleet, workers, &fill)? {
        ensure!(filler.wait_with_output()?.status.success(), "a worker could not fill the cluster");
    }

    let first_epoch = fleet.primary()?.1;
    let start_at = (SystemTime::UNIX_EPOCH.elapsed()? + args.lead + WARM_UP).as_secs();
    let running = start_workers(&fleet, workers, &traffic_flags(&args, workers, start_at))?;
    let mut began = SystemTime::UNIX_EPOCH + Duration::from_secs(start_at);
    for (number, step) in (1..).zip(&args.steps) {
        sleep_until(began);
        match step.fault {
            Some(fault) => lose_primary(&mut fleet, fault, began, args.duration)?,
            None => {
                report.set(&format!("step_{number}_packets_per_s"), packet_rates(&mut fleet, args.duration / 2)?)?
            }
        }
        began += args.duration;
    }

    let mut lines = String::new();
    for worker in running {
        let output = worker.wait_with_output()?;
        ensure!(output.status.success(), "a worker failed: {}", String::from_utf8_lossy(&output.stderr));
        lines += &String::from_utf8(output.stdout)?;
    }
    let faults = args.steps.iter().filter(|step| step.fault.is_some()).count();
    let promotions = fleet.primary()?.1.0 - first_epoch.0;
    report.set("false_failovers", promotions.saturating_sub(faults as u32))?;
    let figures = fleet.cluster.dir().join("workers.json");
    fs::write(&figures, lines)?;
    remote::merge_into(report, &[figures])
}

fn start(args: &CrowdArgs) -> Result<Fleet> {
    let shape = Shape {
        groups: 1,
        records: args.records,
        ballast: 0,
        ballast_run: 1,
        ballast_disks: 0,
        masters: 3,
        nodes: args.nodes,
        disks_per_node: 2,
        disk_bytes: disk_bytes(args.records / (2 * args.nodes) as u64),
        clients: 1,
        tls: true,
        masters_dir: Some(args.dir.clone()),
        disks_dir: Some(args.dir.clone()),
        master_args: Vec::new(),
    };
    let mut cores = args.master_cores.iter();
    let mut fleet = Fleet::start_with(shape, |master| {
        if let Some(cores) = cores.next() {
            master.argv.splice(..0, ["taskset", "-c", cores].map(Into::into));
        }
    })?;
    fleet.start_nodes(0..args.nodes)?;
    fleet.wait_open(Epoch(0))?;
    fleet.wait_caught_up()?;
    Ok(fleet)
}

fn traffic_flags(args: &CrowdArgs, workers: usize, start_at: u64) -> String {
    let steps = Vec::from_iter(args.steps.iter().map(|step| step.load.as_str())).join(",");
    let clients = args.clients / workers;
    let gets = PEAK_GETS / workers as f64;
    let puts = PEAK_PUTS / workers as f64;
    let working_set = args.records / 2 / workers as u64;
    format!(
        "--clients {clients} --gets {gets} --puts {puts} --lone {} --working-set {working_set} --steps {steps} \
         --duration {}ms --warmup {}ms --start-at {start_at}",
        args.lone,
        args.duration.as_millis(),
        WARM_UP.as_millis(),
    )
}

fn start_workers(fleet: &Fleet, count: usize, flags: &str) -> Result<Vec<Child>> {
    let credentials = fleet.cluster.client_config(TENANT).credentials.context("the cluster has credentials")?;
    let start = |worker: usize| {
        let mut command = Command::new(program());
        command.args(["bench", "fleet", "load", "--json", "--masters", &fleet.cluster.masters_flag()]);
        command.args(["--worker", &worker.to_string()]).args(flags.split_whitespace());
        command.arg("--credentials").arg(&credentials);
        command.arg("--ledger").arg(fleet.cluster.dir().join(format!("ledger-{worker}")));
        command.stdout(Stdio::piped()).stderr(Stdio::piped());
        Ok(spawn_tied(command)?)
    };
    (1..=count).map(start).collect()
}

fn sleep_until(time: SystemTime) {
    sleep(time.duration_since(SystemTime::now()).unwrap_or_default());
}

fn lose_primary(fleet: &mut Fleet, fault: Fault, began: SystemTime, duration: Duration) -> Result<()> {
    let (primary, _) = fleet.primary()?;
    let master = &mut fleet.cluster.masters[primary];
    sleep_until(began + duration / 3);
    match fault {
        Fault::Kill => master.kill(),
        Fault::Freeze => master.freeze(),
    }
    sleep_until(began + duration * 2 / 3);
    match fault {
        Fault::Kill => master.start()?,
        Fault::Freeze => master.wake(),
    }
    Ok(())
}

/// The packets a second, in and out, of each master's connections. The primary comes first.
fn packet_rates(fleet: &mut Fleet, span: Duration) -> Result<Vec<u64>> {
    let (primary, _) = fleet.primary()?;
    let mut pids = Vec::from_iter(fleet.cluster.masters.iter().map(|master| master.pid().unwrap_or_default()));
    pids.rotate_left(primary);
    let began = SystemTime::now();
    let before = count_packets(&pids)?;
    sleep_until(began + span);
    let took_s = began.elapsed()?.as_secs_f64();
    // Connection by connection, since one that has closed meanwhile would take its whole count out of a sum.
    let rate = |(after, before): (Packets, Packets)| {
        let added = |(ends, count): (&String, &u64)| count.saturating_sub(before.get(ends).copied().unwrap_or(0));
        (after.iter().map(added).sum::<u64>() as f64 / took_s).ceil() as u64
    };
    Ok(count_packets(&pids)?.into_iter().zip(before).map(rate).collect())
}

/// By the two addresses of a connection.
type Packets = HashMap<String, u64>;

/// What the kernel has counted on each of these processes' open connections.
fn count_packets(pids: &[u32]) -> Result<Vec<Packets>> {
    let sockets = Command::new("ss").args(["--tcp", "--info", "--processes", "--oneline"]).output();
    let sockets = String::from_utf8(sockets.context("cannot run ss, which counts packets")?.stdout)?;
    let packets = |word: &str| word.strip_prefix("segs_in:").or(word.strip_prefix("segs_out:"))?.parse::<u64>().ok();
    let connection = |line: &str| {
        let ends = line.split_whitespace().skip(3).take(2).collect();
        (ends, line.split_whitespace().filter_map(packets).sum())
    };
    let count = |pid: &u32| {
        let owner = format!("pid={pid},");
        sockets.lines().filter(|line| line.contains(&owner)).map(connection).collect()
    };
    Ok(pids.iter().map(count).collect())
}
