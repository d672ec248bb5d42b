//! `kvkeep bench cluster`: machines and a cluster for another program's benchmark, until its standard input ends.

use std::{
    io::{self, Write},
    path::PathBuf,
};

use anyhow::Result;
use clap::value_parser;
use kvkeep_cluster::{Bodies, Cluster, Deployment, Network, Process, Spec};
use kvkeep_units::parse_size;
use serde_json::json;

use crate::limits::Limits;

#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    #[arg(long, value_parser = value_parser!(u16).range(1..=4096), default_value_t = 4)]
    nodes: u16,
    #[arg(long, value_parser = parse_size, default_value = "1GiB")]
    disk_size: u64,
    /// Where the cluster's files go, until it ends [default: the temporary directory]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Make the machines and the directory, and start nothing on them
    #[arg(long)]
    empty: bool,
    /// First measure what raw TCP and the raw disk allow
    #[arg(long)]
    limits: bool,
    /// Changes nothing, as it always prints one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    deployment: Deployment,
}

pub fn run(args: Args) -> Result<()> {
    let (nodes, disk_size, scratch) = (args.nodes.into(), args.disk_size, args.dir);
    let mut cluster = Cluster::plan(Spec { nodes, disk_size, scratch, ..args.deployment.spec("bench") })?;
    let limits = args.limits.then(|| Limits::measure(cluster.network.as_ref(), cluster.dir(), 4 << 30)).transpose()?;
    let sample = cluster.dir().join("sample");
    std::fs::write(&sample, Bodies::new(&args.deployment.bodies())?.sample())?;
    if !args.empty {
        cluster.start_all()?;
        cluster.wait_ready()?;
    }
    let pids = |processes: &[Process]| Vec::from_iter(processes.iter().filter_map(Process::pid));
    let description = json!({
        "masters": Vec::from_iter(cluster.masters_flag().split(',')),
        "tenant": "bench",
        "credentials": cluster.credentials(),
        "dir": cluster.dir(),
        "sample": sample,
        "limits": limits,
        "machines": cluster.network.as_ref().map(Network::describe),
        "pids": {"master": pids(&cluster.masters), "node": pids(&cluster.nodes)},
    });
    writeln!(io::stdout(), "{description}")?;
    // Ctrl-C reaches the program that started this one too, and the end of that program ends the input.
    kvkeep_cluster::catch_interrupts()?;
    io::copy(&mut io::stdin(), &mut io::sink())?;
    Ok(())
}
