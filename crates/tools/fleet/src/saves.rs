//! `kvkeep bench fleet saves`: how many evicting saves real masters take, and how long they need for a cold start.
//!
//! The masters are real processes with their own logs, and place every copy. The nodes and the workers stand in, with no bodies
//! and no TLS. Each worker saves in one group, so the groups are equally busy and nothing is probed.

mod nodes;
mod writers;

use std::{
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use clap::value_parser;
use kvkeep_cluster::{Cluster, Process, Spec, rest, usage::Resources};
use kvkeep_protocol::{Epoch, admin::NamespaceState, footprint, limits::MAX_BATCH};
use kvkeep_units::parse_duration;

use self::{
    nodes::Nodes,
    writers::{Counts, OBJECT_BYTES, Way, Writers},
};
use crate::{phases::thread_seconds, report::Report};

const POLL: Duration = Duration::from_millis(20);
/// For any progress, and for a cold start.
const PATIENCE: Duration = Duration::from_secs(600);
const WARM_UP: Duration = Duration::from_secs(2);

#[derive(Debug, clap::Args)]
pub struct SavesArgs {
    /// They share the records, the disks and the racks.
    #[arg(long, default_value_t = 1, value_parser = crate::groups())]
    groups: usize,
    /// In each group.
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u8).range(1..=9))]
    masters: u8,
    /// How many copies fill the disks. Allow 140 bytes of memory for each in each master, and 35 for each block of a run.
    #[arg(long, default_value_t = 2_000_000, value_parser = value_parser!(u64).range(10_000..=2_000_000_000))]
    records: u64,
    /// Each is on a host of its own.
    #[arg(long, default_value_t = 400, value_parser = crate::count())]
    disks: usize,
    #[arg(long, default_value_t = 0)]
    racks: usize,
    /// The objects of each save, which form a chain.
    #[arg(long, default_value_t = 32, value_parser = value_parser!(u16).range(1..=256))]
    chain: u16,
    /// The blocks that each object holds.
    #[arg(long, default_value_t = 1, value_name = "BLOCKS", value_parser = value_parser!(u16).range(1..=256))]
    run_blocks: u16,
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u8).range(1..=3))]
    copies: u8,
    /// Each timed save is then kept for this many seconds.
    #[arg(long, default_value_t = 0, value_name = "SECONDS", value_parser = value_parser!(u32).range(..=86_400))]
    keep: u32,
    /// How long each of three timings lasts.
    #[arg(long, default_value = "5s", value_parser = parse_duration)]
    duration: Duration,
    /// Afterwards, kill every master, and time the start until every disk is open.
    #[arg(long)]
    cold: bool,
    /// Where the masters keep their logs and snapshots. By default, under TMPDIR.
    #[arg(long)]
    dir: Option<PathBuf>,
    /// End with one line of JSON.
    #[arg(long)]
    json: bool,
}

struct Run<'a> {
    args: &'a SavesArgs,
    cluster: Cluster,
    writers: Vec<Writers>,
    report: Report,
}

pub fn run(args: &SavesArgs) -> Result<()> {
    let SavesArgs { groups, disks, chain, run_blocks, copies, .. } = *args;
    ensure!(disks >= 3 * groups, "each group needs three disks");
    ensure!(usize::from(chain) * usize::from(run_blocks) <= MAX_BATCH, "a save has at most {MAX_BATCH} blocks");
    let master_args = vec!["--max-records=4000000000".into()];
    let spec = Spec { groups, masters: args.masters.into(), nodes: groups, master_args, ..Spec::default() };
    let mut cluster = Cluster::plan(Spec { scratch: args.dir.clone(), ..spec })?;
    cluster.nodes.clear();
    cluster.start_all()?;
    cluster.wait_ready()?;
    // Objects compress to 70% on average, and eviction keeps 4% free.
    let disk_bytes = footprint(args.records.div_ceil(disks as u64) * OBJECT_BYTES * 70 / 96);
    let lines = cluster.groups()?.lines().to_vec();
    let mount = |line| Nodes::mount(line, disks / groups, args.racks / groups, disk_bytes);
    let _nodes = lines.iter().map(mount).collect::<Result<Vec<_>>>()?;
    let writers = lines.iter().map(Writers::start).collect::<Result<_>>()?;
    let mut run = Run { args, cluster, writers, report: Report::new(args.json) };
    run.await_open(Epoch(0))?;

    let way = Way { chain: chain.into(), run_blocks: run_blocks.into(), copies, keep_s: 0 };
    run.fill(way)?;
    run.time(Way { keep_s: args.keep, ..way })?;
    let mut wrong = run.check()?;
    if args.cold {
        run.start_cold()?;
        wrong += run.check()?;
    }
    run.report.set("lost_or_wrong", wrong)?;
    run.report.finish()?;
    ensure!(wrong == 0, "the latest saves were not all found");
    Ok(())
}

impl Run<'_> {
    fn counts(&self) -> Counts {
        self.writers.iter().map(Writers::counts).sum()
    }

    fn wait(&mut self, what: &str, mut is_done: impl FnMut(&Self) -> bool) -> Result<()> {
        let (mut since, mut saved) = (Instant::now(), 0);
        while !is_done(self) {
            self.cluster.check_alive()?;
            if std::mem::replace(&mut saved, self.counts().saved) < saved {
                since = Instant::now();
            }
            ensure!(since.elapsed() < PATIENCE, "waited {PATIENCE:?} for {what}");
            rest(POLL)?;
        }
        Ok(())
    }

    fn await_open(&mut self, after: Epoch) -> Result<()> {
        for group in 0..self.args.groups {
            let mut admin = self.cluster.admin_of(group)?;
            self.wait("every disk to open", |run| {
                let Ok(status) = admin.status(10 * POLL) else { return false };
                let open = status.namespaces.iter().filter(|disk| disk.state == NamespaceState::Open).count();
                let is_serving = status.primary.is_some() && status.epoch > after && !status.withholding;
                is_serving && status.settled_seats > 0 && open == run.args.disks / run.args.groups
            })?;
        }
        Ok(())
    }

    /// A tenth more than fits, so that every disk has begun to evict.
    fn fill(&mut self, way: Way) -> Result<()> {
        let (began, objects) = (Instant::now(), self.args.records / u64::from(way.copies) * 11 / 10);
        self.writers.iter().for_each(|writers| writers.save(way, objects / self.args.groups as u64));
        self.wait("the fill", |run| run.writers.iter().all(Writers::is_idle))?;
        Ok(self.report.measured("fill_s", began.elapsed().as_secs_f64())?)
    }

    fn time(&mut self, way: Way) -> Result<()> {
        let primary = self.cluster.masters[self.cluster.primary()?].pid().expect("it has answered");
        let evicted = |run: &Self| anyhow::Ok(run.cluster.statuses()?.iter().map(|it| it.totals.evicted).sum::<u64>());
        self.writers.iter().for_each(|writers| writers.save(way, u64::MAX));
        rest(WARM_UP.min(self.args.duration))?;
        let (evicted_before, threads, began, first) =
            (evicted(self)?, thread_seconds(primary)?, Instant::now(), self.counts());
        let mut rates = Vec::new();
        for _ in 0..3 {
            let (before, began) = (self.counts(), Instant::now());
            rest(self.args.duration)?;
            // A save with a keep counts once it is kept.
            let done = |counts: Counts| if way.keep_s > 0 { counts.kept } else { counts.saved };
            rates.push(((done(self.counts()) - done(before)) as f64 / began.elapsed().as_secs_f64()).round());
        }
        let (last, seconds) = (self.counts(), began.elapsed().as_secs_f64());
        let busy =
            |(id, (name, now)): (_, (String, f64))| (name, (now - threads.get(&id).map_or(0.0, |it| it.1)) / seconds);
        let mut busy = Vec::from_iter(thread_seconds(primary)?.into_iter().map(busy).filter(|it| it.1 > 0.05));
        let evicted = evicted(self)? - evicted_before;
        self.writers.iter().for_each(|writers| writers.save(way, 0));
        self.wait("the last saves", |run| run.writers.iter().all(Writers::is_idle))?;

        let (mean, statuses) = (rates.iter().sum::<f64>() / 3.0, self.cluster.statuses()?);
        let report = &mut self.report;
        report.set("objects_per_s_in_each_timing", rates)?;
        report.measured("objects_per_s", mean)?;
        report.measured("blocks_per_s", mean * way.run_blocks as f64)?;
        report.measured("evicted_copies_per_s", evicted as f64 / seconds)?;
        report.measured("refused_objects_per_s", (last.refused - first.refused) as f64 / seconds)?;
        report.set("blocks", statuses.iter().map(|status| status.objects).sum::<u64>())?;
        busy.sort_by(|a, b| b.1.total_cmp(&a.1));
        let busy = Vec::from_iter(busy.iter().map(|(name, share)| format!("{name} {:.0}%", 100.0 * share)));
        report.set("first_primarys_threads", busy.join(", "))?;
        let peaks = self.cluster.masters.iter().filter_map(|master| Some(Resources::of(master).ok()?.peak_bytes));
        Ok(report.set("largest_masters_peak_bytes", peaks.max())?)
    }

    /// How many of the latest saves' blocks are not found, or are found in another object.
    fn check(&mut self) -> Result<u64> {
        self.writers.iter().for_each(Writers::look_up_latest);
        self.wait("the lookups", |run| run.writers.iter().all(Writers::is_idle))?;
        let Counts { checked, wrong, .. } = self.counts();
        ensure!(checked > 0, "nothing was saved");
        self.report.set("checked_blocks", checked)?;
        Ok(wrong)
    }

    fn start_cold(&mut self) -> Result<()> {
        let (epoch, masters) = (self.cluster.statuses()?.iter().map(|it| it.epoch).min(), &mut self.cluster.masters);
        // A large process takes a second to end, in which the others would elect a primary.
        masters.iter_mut().for_each(|master| master.signal(rustix::process::Signal::KILL));
        masters.iter_mut().for_each(Process::kill);
        self.report.set("master_disk_bytes", masters[0].folder_bytes()?)?;
        let began = Instant::now();
        masters.iter_mut().try_for_each(Process::start)?;
        self.await_open(epoch.unwrap_or_default())?;
        Ok(self.report.measured("cold_start_s", began.elapsed().as_secs_f64())?)
    }
}
