//! `kvkeep bench replay` and `kvkeep demo`: the main job, open-loop, through a fault, with every byte checked.

mod args;
mod buffers;
mod drive;
mod fault;
mod losses;
mod reference;
mod report;
mod score;
mod servers;
mod sizes;
mod victim;

use std::time::Duration;

use anyhow::{Context, ensure};
use kvkeep::{Client, Config, PutOptions};
use kvkeep_cluster::{Cluster, Spec, catch_interrupts, overlaps};
use kvkeep_net::Admin;
use kvkeep_protocol::{Address, admin::NamespaceState};
use kvkeep_traffic::Request;

pub use crate::args::{Args, DemoArgs};
use crate::{
    drive::{Pass, Replay},
    fault::Fault,
    losses::Losses,
    report::{FaultReport, Report},
    score::{ByNeed, Resumed, Second, Share, Totals},
    servers::Servers,
    victim::Victim,
};

const ADMIN_TIMEOUT: Duration = Duration::from_secs(10);

pub fn demo(args: DemoArgs) -> anyhow::Result<()> {
    run(args.into_replay())
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let requests = args.requests()?;
    let warmup = requests.partition_point(|request| request.at < args.warmup);
    ensure!(warmup < requests.len(), "the warm-up leaves no request to measure");
    catch_interrupts()?;

    let control = match args.fault {
        Some(_) if !args.no_control => Some(measure(&args, &requests, warmup, None, "without the fault")?),
        _ => None,
    };
    let measured = measure(&args, &requests, warmup, args.fault, "replaying")?;

    let outcomes = &measured.pass.outcomes[warmup..];
    let lru = reference::lru_hits(&requests, &args.block_size, measured.capacity);
    let own_hits =
        |control: &Measured| control.pass.outcomes.iter().map(|outcome| outcome.hit_bytes).collect::<Vec<_>>();
    let runs = || control.iter().chain([&measured]);
    let report = Report {
        block_size: args.block_size.to_string(),
        capacity: measured.capacity,
        totals: Totals::of(outcomes),
        lru_hit_bytes: lru[warmup..].iter().sum(),
        on_time_share: Share::of(outcomes, &lru[warmup..]),
        lost_bytes: Losses::of(&requests, &measured.pass.outcomes, &lru, warmup),
        on_time_share_of_own_hits: control.as_ref().map(|control| Share::of(outcomes, &own_hits(control)[warmup..])),
        without_fault: control.as_ref().map(|control| Totals::of(&control.pass.outcomes[warmup..])),
        fault: args.fault.zip(measured.pass.struck).map(|(kind, (sent, held))| FaultReport {
            kind,
            at_seconds: (sent - outcomes[0].due).as_secs_f64(),
            resumed: Resumed::after(sent, held, outcomes),
            by_need: (!kind.hits_primary()).then(|| ByNeed::after(sent, outcomes)),
            by_need_without_fault: (control.as_ref().filter(|_| !kind.hits_primary()))
                .map(|control| ByNeed::after(sent, &control.pass.outcomes)),
        }),
        wrong_bytes: runs().flat_map(|run| &run.pass.outcomes).map(|outcome| outcome.wrong_bytes).sum(),
        overlaps: runs().filter_map(|run| run.overlaps).reduce(|first, second| first + second),
        servers: measured.servers,
        by_second: Second::all(outcomes, &lru[warmup..]),
    };
    let printed = report.print(args.json);
    ensure!(report.wrong_bytes == 0, "{} bytes were wrong", report.wrong_bytes);
    ensure!(report.overlaps.unwrap_or(0) == 0, "the cluster's records overlap");
    ensure!(report.totals.hit_blocks + report.totals.saved_blocks > 0, "nothing was saved or loaded");
    if let Some(fault) = &report.fault {
        let Resumed { first_get_ms, first_put_ms } = fault.resumed;
        ensure!(first_get_ms.or(first_put_ms).is_some(), "nothing was saved or loaded after the fault");
    }
    printed
}

struct Measured {
    pass: Pass,
    capacity: u64,
    /// Checked only on a cluster of our own, since another's dump may be huge.
    overlaps: Option<usize>,
    servers: Option<Servers>,
}

/// One pass over the requests, on the user's cluster or else on a new one.
fn measure(
    args: &Args,
    requests: &[Request],
    warmup: usize,
    fault: Option<Fault>,
    label: &str,
) -> anyhow::Result<Measured> {
    let spec = Spec {
        masters: args.master_count.into(),
        nodes: args.nodes.into(),
        disk_size: args.disk_size,
        scratch: args.dir.clone(),
        master_args: args.master_arg.clone(),
        node_args: args.node_arg.clone(),
        ..Spec::default()
    };
    let mut cluster = args.masters.is_empty().then(|| Cluster::start(spec)).transpose()?;
    let masters = cluster.as_ref().map_or_else(|| args.masters.clone(), Cluster::addresses);
    let security = if cluster.is_some() { Default::default() } else { args.security.clone() };

    let status = Admin::connect(&security.security(), &masters)?.status(ADMIN_TIMEOUT);
    let capacity = match args.capacity {
        Some(capacity) => capacity,
        None => {
            let status = status.context("cannot learn the cluster's size, which --capacity can state instead")?;
            ensure!(status.primary.is_some(), "the cluster has no primary");
            status.namespaces.iter().filter(|disk| disk.state == NamespaceState::Open).map(|disk| disk.capacity).sum()
        }
    };
    ensure!(capacity > 0, "the cluster has no open disk");

    let connect = |_| connect(args, &masters, &security);
    let clients = (0..args.clients).map(connect).collect::<anyhow::Result<Vec<_>>>()?;
    let halfway = (requests[warmup].at + requests[requests.len() - 1].at) / 2;
    let strikes_node = args.fault.is_some_and(|fault| !fault.hits_primary());
    let victim = cluster.as_ref().filter(|_| strikes_node).map(|cluster| Victim::new(cluster.nodes[0].address.clone()));
    let before = cluster.as_ref().map(Cluster::status).transpose()?;
    let strike = fault.zip(cluster.as_mut()).map(|(fault, cluster)| (halfway, fault, cluster));
    let pass = Replay::new(args, requests, clients, victim).run(strike, label)?;

    let (mut checked, mut servers) = (None, None);
    if let Some((cluster, before)) = cluster.as_mut().zip(before) {
        cluster.check_alive()?;
        checked = Some(overlaps(&cluster.dump()?).len());
        servers = Some(Servers::since(&before, cluster)?);
    }
    Ok(Measured { pass, capacity, overlaps: checked, servers })
}

fn connect(args: &Args, masters: &[Address], security: &kvkeep_net::SecurityArgs) -> anyhow::Result<Client> {
    let mut config = Config::new(masters.iter().cloned(), &args.tenant);
    config.credentials = security.credentials.clone();
    let client = Client::new(config)?;
    // Connecting to the masters is not part of any load.
    client.with_timeout(ADMIN_TIMEOUT).match_prefix(&["connect"])?;
    Ok(client.with_timeout(args.timeout).with_options(PutOptions { copies: args.copies, ..PutOptions::default() }))
}
