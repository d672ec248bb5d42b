//! `kvkeep bench restart`: kills the node of a full disk of a fleet's size, and times its return.

mod filler;

use std::{
    io::{self, Write},
    path::PathBuf,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use kvkeep::{Client, Config};
use kvkeep_cluster::{Cluster, Objects, PATIENCE, Port, Spec, usage::Resources};
use kvkeep_protocol::admin::{ClusterStatus, NamespaceState, NamespaceStatus};
use serde::Serialize;

use self::filler::Filler;

#[derive(clap::Args)]
pub struct Args {
    /// Objects on the disk. They have records and index entries, and no bodies. A master needs about 150 bytes for each, and 30 more for each block of a run
    #[arg(long, default_value_t = 5_000_000, value_parser = value_parser!(u32).range(1..=30_000_000))]
    objects: u32,
    /// The file is sparse, and takes 128 bytes for each object
    #[arg(long, default_value = "8TB", value_parser = kvkeep_units::parse_size)]
    disk_size: u64,
    #[arg(long, default_value = "2MB", value_parser = kvkeep_units::parse_size)]
    block_size: u64,
    /// Blocks in an object, on average
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u16).range(1..=128))]
    blocks: u16,
    /// Percent of its size that an object takes once compressed, on average
    #[arg(long, default_value_t = 75, value_parser = value_parser!(u64).range(51..=100))]
    stored: u64,
    /// Ages the disk first, by replacing this many percent of the objects at random
    #[arg(long, default_value_t = 100)]
    aged: u16,
    /// Objects that are removed just before each kill, which the node never hears of
    #[arg(long, default_value_t = 1000)]
    removed: u32,
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u8).range(1..=5))]
    masters: u8,
    #[arg(long, default_value_t = 5, value_parser = value_parser!(u16).range(1..))]
    repeats: u16,
    /// Where the cluster's files go until the run ends. ext4 allows no file over 16 TiB [default: the temporary directory]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Print a JSON line for each restart
    #[arg(long)]
    json: bool,
}

/// Times are from the kill.
#[derive(Serialize)]
struct Row {
    open_ms: u128,
    first_get_ms: u128,
    node_bytes: u64,
    node_peak_bytes: u64,
    blocks: u64,
    /// Of the whole file.
    used_percent: f64,
}

pub fn run(args: Args) -> Result<()> {
    kvkeep_cluster::catch_interrupts()?;
    let (masters, disk_size, scratch) = (args.masters.into(), args.disk_size, args.dir.clone());
    let mut cluster = Cluster::plan(Spec { masters, nodes: 1, disk_size, scratch, ..Spec::default() })?;
    cluster.plan_witness(Port::free()?);
    cluster.masters.iter_mut().chain(&mut cluster.witnesses).try_for_each(|process| process.start())?;
    cluster.wait_ready()?;
    let mut filler = Filler::fill(&cluster, &args)?;
    cluster.start_all()?;
    cluster.wait_ready()?;

    let client = Client::new(cluster.client_config("restart"))?;
    let real = Objects::new("real", 16, &[4000, 300_000]);
    real.put(&client)?;
    if !args.json {
        writeln!(io::stdout(), "open, ms  first get, ms  node, MB  its peak, MB      blocks   used")?;
    }
    for _ in 0..args.repeats {
        let row = beside_puts(&cluster.client_config("writer"), || {
            restart(&mut cluster, || filler.remove(args.removed), || Ok(real.numbered(0..1).hits(&client)?.len() == 1))
        })?;
        ensure!(real.hits(&client)? == real, "an object was lost");
        filler.check(&cluster.status()?)?;
        let Row { open_ms, first_get_ms, blocks, used_percent, .. } = row;
        let [node, peak] = [row.node_bytes, row.node_peak_bytes].map(|bytes| bytes / 1_000_000);
        let line = format!("{open_ms:>8}{first_get_ms:>15}{node:>10}{peak:>14}{blocks:>12}{used_percent:>6.1}%");
        writeln!(io::stdout(), "{}", if args.json { serde_json::to_string(&row)? } else { line })?;
    }
    Ok(())
}

/// Keeps a few small puts under way, so that the file's last writes are as a busy node's would be.
fn beside_puts<T>(config: &Config, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let (client, is_done) = (Client::new(config.clone())?, AtomicBool::new(false));
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Relaxed) {
                _ = Objects::new(&rand::random::<u64>().to_string(), 8, &[4000]).try_put(&client);
                thread::sleep(Duration::from_millis(5));
            }
        });
        thread::sleep(Duration::from_millis(500));
        let outcome = work();
        is_done.store(true, Relaxed);
        outcome
    })
}

fn largest_disk(status: ClusterStatus) -> Result<NamespaceStatus> {
    status.namespaces.into_iter().max_by_key(|disk| disk.capacity).context("the masters know no disk")
}

fn restart(
    cluster: &mut Cluster,
    unheard: impl FnOnce() -> Result<()>,
    hits: impl FnOnce() -> Result<bool> + Send,
) -> Result<Row> {
    let mut admin = cluster.admin()?;
    let (before, node) = (largest_disk(admin.status(PATIENCE)?)?, &mut cluster.nodes[0]);
    node.freeze();
    unheard()?;
    let killed = Instant::now();
    node.restart()?;
    thread::scope(|scope| {
        let get = scope.spawn(|| hits().map(|hits| hits.then(|| killed.elapsed().as_millis())));
        let (disk, open_ms) = loop {
            let disk = largest_disk(admin.status(PATIENCE)?)?;
            if disk.generation > before.generation && disk.state == NamespaceState::Open {
                break (disk, killed.elapsed().as_millis());
            }
            ensure!(node.is_running() && killed.elapsed() < PATIENCE, "the disk did not open: {}", node.log_tail(5));
            thread::sleep(Duration::from_millis(2));
        };
        let first_get_ms = get.join().expect("the get panicked")?.context("an object was lost")?;
        let Resources { resident_bytes: node_bytes, peak_bytes: node_peak_bytes, .. } = Resources::of(node)?;
        let used_percent = 100.0 * disk.used as f64 / cluster.spec.disk_size as f64;
        Ok(Row { open_ms, first_get_ms, node_bytes, node_peak_bytes, blocks: disk.objects, used_percent })
    })
}
