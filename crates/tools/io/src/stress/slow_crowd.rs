//! Slow workers, in a process and on cores of their own.
//!
//! They stand for other machines. A thousand clients have thousands of threads, and in the healthy workers' process those
//! would hold them up through its CPU and its memory map, whatever the node did.

use std::{
    env,
    io::{self, BufRead, BufReader, Read, Write},
    path::PathBuf,
    process::{Child, ChildStdout, Command, Stdio},
};

use anyhow::{Context, Result, ensure};
use kvkeep::Config;
use kvkeep_cluster::{Cluster, Machine, PATIENCE, Worker, program, spawn_tied};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde::{Deserialize, Serialize};

use super::{
    Args,
    crowd::AFTER_REFUSAL,
    flood::{Call, Traffic, gb_per_second},
    prefixes::Prefixes,
    stage::TENANTS,
};

/// What the process needs beside its parent's arguments.
#[derive(Serialize, Deserialize)]
struct Order {
    masters: String,
    credentials: Option<PathBuf>,
    cores: Vec<usize>,
    clients: u16,
    call: Call,
}

/// The process writes a line once it has connected, waits for one, and writes its result.
pub struct SlowCrowd {
    process: Child,
    output: BufReader<ChildStdout>,
}

/// Takes a quarter of its cores from this thread and all that it will start, and gives those.
pub fn set_cores_aside() -> Result<Vec<usize>> {
    let allowed = sched_getaffinity(None)?;
    let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)));
    ensure!(cores.len() > 1, "it needs two cores");
    let (quarter, rest) = cores.split_at(cores.len().div_ceil(4));
    run_on(rest)?;
    Ok(quarter.to_vec())
}

fn run_on(cores: &[usize]) -> Result<()> {
    let mut set = CpuSet::new();
    cores.iter().for_each(|core| set.set(*core));
    Ok(sched_setaffinity(None, &set)?)
}

impl SlowCrowd {
    pub fn connect(cluster: &Cluster, machine: &Machine, cores: &[usize], clients: u16, call: Call) -> Result<Self> {
        let masters = cluster.masters_flag();
        let order = Order { masters, credentials: cluster.credentials(), cores: cores.to_vec(), clients, call };
        let [launcher, namespace] = machine.launcher();
        let mut command = Command::new(launcher);
        command.arg(namespace).arg(program()).args(env::args_os().skip(1));
        command.arg("--slow-crowd").arg(serde_json::to_string(&order)?);
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut process = spawn_tied(command)?;
        let output = BufReader::new(process.stdout.take().expect("it is piped"));
        let mut crowd = Self { process, output };
        crowd.read_line()?;
        Ok(crowd)
    }

    /// They call for the scenario's duration.
    pub fn begin(&mut self) -> Result<()> {
        Ok(writeln!(self.process.stdin.as_mut().expect("it is piped"))?)
    }

    /// The GB/s that they got.
    pub fn finish(mut self) -> Result<f64> {
        Ok(self.read_line()?.trim().parse()?)
    }

    fn read_line(&mut self) -> Result<String> {
        let line = self.output.by_ref().lines().next();
        Ok(line.context("the slow workers failed")??)
    }
}

impl Drop for SlowCrowd {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

/// The other process's half.
pub fn serve(args: &Args, order: &str) -> Result<()> {
    let Order { masters, credentials, cores, clients, call } = serde_json::from_str(order)?;
    run_on(&cores)?;
    let config = Config {
        credentials,
        timeout: args.timeout,
        encrypt: args.deployment.encrypt,
        ..Config::from_list(masters.parse()?, TENANTS[0])
    };
    let mut workers = Vec::new();
    for _ in 0..clients {
        let worker = Worker::new(config.clone(), None)?;
        worker.client()?.with_timeout(PATIENCE).match_prefix(&["connect"])?;
        workers.push(worker);
    }
    let prefixes = Prefixes::new(args)?;
    writeln!(io::stdout(), "connected")?;

    io::stdin().read_line(&mut String::new())?;
    let traffic =
        Traffic { call, workers: &workers, prefixes: args.prefixes, rate: None, pause_after_refusal: AFTER_REFUSAL };
    let done = traffic.run(&prefixes, args.duration)?;
    Ok(writeln!(io::stdout(), "{}", gb_per_second(args, &done))?)
}
