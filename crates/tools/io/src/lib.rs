//! `kvkeep bench io`: how fast bodies move, beside what the machine's TCP and disk allow in the same run.

pub mod cluster;
pub mod floor;
mod limits;
mod report;
pub mod stress;
mod sustained;
pub mod tcp;
mod workload;

use std::{
    io::{Write, stdout},
    path::PathBuf,
    time::Duration,
};

use anyhow::ensure;
use kvkeep_cluster::{Bodies, Cluster, Deployment, Network, Spec, usage};
use kvkeep_net::SecurityArgs;
use kvkeep_protocol::{
    footprint,
    limits::{MAX_BATCH, MAX_OBJECT_BYTES},
};
use kvkeep_units::{parse_duration, parse_size};

use crate::{
    limits::Limits,
    report::{Operation, Report, Row},
    sustained::Sustained,
    workload::Workload,
};

#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// Object sizes.
    #[arg(long, value_delimiter = ',', value_parser = parse_size, default_value = "2MiB,8MiB,32MiB")]
    sizes: Vec<u64>,
    /// Numbers of clients. Each keeps one batch in flight.
    #[arg(long, value_delimiter = ',', value_parser = clap::value_parser!(u16).range(1..=1024), default_value = "1,8")]
    clients: Vec<u16>,
    /// Objects in a batch.
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=MAX_BATCH as i64), default_value_t = 8)]
    batch: u16,
    /// The bytes stored. Keep it several times the nodes' RAM caches, unless those are what you want to measure.
    #[arg(long, value_parser = parse_size, default_value = "8GiB")]
    working_set: u64,
    /// The bytes that each client moves in a round, and so the memory that it needs.
    #[arg(long, value_parser = parse_size, default_value = "1GiB")]
    round_size: u64,
    /// Rounds of each measurement.
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..), default_value_t = 3)]
    rounds: u16,
    /// Nodes of the cluster that is started.
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=4096), default_value_t = 4)]
    nodes: u16,
    /// Where its disk files go, until the end of the run [default: the temporary directory]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Each of its nodes' RAM cache.
    #[arg(long, value_parser = parse_size, default_value = "256MiB")]
    ram_cache: u64,
    /// Measure this running cluster instead. CPU time then covers only the clients.
    #[arg(long, value_name = "[NAME@]HOST:PORT,...", conflicts_with_all = ["dir", "nodes", "ram_cache"])]
    #[arg(conflicts_with_all = Deployment::NEED_OWN_CLUSTER)]
    masters: Vec<kvkeep_protocol::GroupList>,
    /// The deadline of one batch.
    #[arg(long, value_parser = parse_duration, default_value = "30s")]
    timeout: Duration,
    /// The tenant to store under. The benchmark's objects are removed at the end.
    #[arg(long, default_value = "bench")]
    tenant: String,
    #[command(flatten)]
    security: SecurityArgs,
    /// The cluster that is started uses TLS.
    #[arg(long, conflicts_with = "masters")]
    tls: bool,
    /// With --tls or --deployed, its nodes move bodies in the clear.
    #[arg(long)]
    plaintext_bodies: bool,
    /// Don't measure what raw TCP and the raw disk allow.
    #[arg(long)]
    no_limits: bool,
    /// Print one JSON object.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    sustained: Sustained,
    #[command(flatten)]
    deployment: Deployment,
}

impl Args {
    fn most_clients(&self) -> usize {
        self.clients.iter().copied().max().unwrap_or(1).into()
    }

    fn uses_tls(&self) -> bool {
        self.tls || self.deployment.topology().is_some()
    }

    fn check(&self) -> anyhow::Result<()> {
        ensure!(self.uses_tls() || !self.plaintext_bodies, "--plaintext-bodies needs --tls or --deployed");
        for &size in &self.sizes {
            ensure!((1..=MAX_OBJECT_BYTES).contains(&size), "an object must be 1 byte to 1 GiB, not {size} bytes");
            let least = size * u64::from(self.batch) * self.most_clients() as u64;
            ensure!(self.working_set >= least, "--working-set must hold a batch for every client: {least} bytes");
        }
        Ok(())
    }

    fn start_cluster(&self, size: u64) -> anyhow::Result<Cluster> {
        // With room to spare, so that nothing is evicted unless a busy machine makes puts avoid some of the disks.
        let disks = u64::from(self.nodes) * u64::from(self.deployment.disks_per_node);
        let share = workload::object_count(self, size) as u64 * footprint(size) / disks;
        let mut node_args = vec!["--ram-cache".into(), self.ram_cache.to_string().into()];
        node_args.extend(self.plaintext_bodies.then(|| "--plaintext-bodies".into()));
        Cluster::start(Spec {
            nodes: self.nodes.into(),
            disk_size: share * 3 / 2 + 4 * u64::from(self.batch) * footprint(size) + (16 << 20),
            scratch: self.dir.clone(),
            node_args,
            tenants: Vec::from_iter(self.uses_tls().then(|| self.tenant.clone())),
            ..self.deployment.spec(&self.tenant)
        })
    }
}

/// Fails if a byte was wrong, or any put or get did not succeed.
pub fn run(args: Args) -> anyhow::Result<()> {
    args.check()?;
    kvkeep_cluster::catch_interrupts()?;
    let is_local = args.masters.is_empty();
    let dir = args.dir.clone().unwrap_or_else(std::env::temp_dir);
    let bodies = Bodies::new(&args.deployment.bodies())?;
    let measure_limits = || {
        let nodes = usize::from(args.nodes).min(limits::TCP_STREAMS);
        let network = args.deployment.topology().map(|topology| Network::new(topology, 0, nodes)).transpose()?;
        Limits::measure(network.as_ref(), &dir, args.working_set)
    };
    let limits = (is_local && !args.no_limits).then(measure_limits).transpose()?;
    let mut report = Report { limits, rows: Vec::new(), load_average: 0.0 };
    if !args.json {
        write!(stdout(), "{}", report.heading())?;
    }
    for &size in &args.sizes {
        let cluster = is_local.then(|| args.start_cluster(size)).transpose()?;
        let mut workload = Workload::new(&args, size, cluster.as_ref(), &bodies)?;
        let mut record = |row: Row| {
            if !args.json {
                writeln!(stdout(), "{}", row.line(report.limits.as_ref()))?;
            }
            report.rows.push(row);
            anyhow::Ok(())
        };
        record(workload.fill()?)?;
        if let Some(length) = args.sustained.sustain {
            let mut spells = args.sustained.spells(length)?;
            for &clients in &args.clients {
                for spell in spells.by_ref().take(args.sustained.rates.len()) {
                    record(workload.sustain(spell, clients.into())?)?;
                }
            }
            continue;
        }
        for operation in [Operation::Get, Operation::Put] {
            args.clients.iter().try_for_each(|&clients| record(workload.measure(operation, clients.into())?))?;
        }
    }
    report.load_average = usage::load_average()?;
    let ending = if args.json { serde_json::to_string(&report)? } else { report.footing() };
    writeln!(stdout(), "{ending}")?;
    let (wrong, failed) = (report.wrong_bytes(), report.failed());
    ensure!(wrong == 0 && failed == 0, "{wrong} bytes were wrong, and {failed} puts or gets did not succeed");
    Ok(())
}
