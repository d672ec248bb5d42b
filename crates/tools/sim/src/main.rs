//! Runs many seeds on all cores, or one seed with its log.

use std::{collections::BTreeMap, io::Write, process::ExitCode, time::Duration};

use clap::Parser;
use kvkeep_sim::{Plan, Report};
use rayon::prelude::*;

/// Runs kvkeep's logic through simulated faults and checks its promises.
#[derive(Parser)]
struct Args {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
    /// Run only this seed, and print its log.
    #[arg(long, conflicts_with_all = ["from", "seeds"])]
    replay: Option<u64>,
    /// Makes the masters' disks go back in time in every run that lets them.
    #[arg(long)]
    turn_back: bool,
    /// Leaves only emptied masters after that.
    #[arg(long, conflicts_with = "turn_back")]
    emptied: bool,
    /// Copies disks as files, and puts such copies back with the masters' folders.
    #[arg(long)]
    copy_files: bool,
    /// Begins with a lent disk alone, which is away when the nodes come.
    #[arg(long)]
    lender_first: bool,
    /// Runs a second cluster too, to which some of the masters' addresses lead now and then.
    #[arg(long, conflicts_with_all = ["turn_back", "emptied"])]
    neighbour: bool,
    /// Boots every master once without its volume.
    #[arg(long, conflicts_with_all = ["turn_back", "emptied", "neighbour", "upgrades"])]
    without_volumes: bool,
    /// Fills the disks, and then only reads and reboots.
    #[arg(long)]
    resting: bool,
    /// Pins half of the puts.
    #[arg(long)]
    pins: bool,
    /// Has half of the puts ask for a lifetime.
    #[arg(long)]
    keeps: bool,
    /// Has most puts name a key space, and purges one about every second.
    #[arg(long)]
    key_spaces: bool,
    /// Gives half of the puts a time to live, which every other client renews.
    #[arg(long)]
    renew: bool,
    /// Has the clients save what they could not load, as engines do.
    #[arg(long)]
    save_again: bool,
    /// Gives prompts equal blocks, which are packed into runs, and branches.
    #[arg(long)]
    packed: bool,
    /// Has the clients encrypt, and peers forge chunks.
    #[arg(long)]
    encrypt: bool,
    /// Stands the hosts in racks, and strikes whole ones.
    #[arg(long)]
    racks: bool,
    /// Gives even the smallest objects an extra copy when they are read.
    #[arg(long)]
    extras: bool,
    /// Also starves nodes and masters, cuts nodes off from the clients, and announces stops.
    #[arg(long)]
    partial_faults: bool,
    /// Rolls servers to later releases and back, and finishes the upgrades.
    #[arg(long, conflicts_with_all = ["emptied", "neighbour"])]
    upgrades: bool,
    /// Runs so many groups, with clients whose lists of them differ and change.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=8))]
    #[arg(conflicts_with_all = ["turn_back", "emptied", "neighbour", "without_volumes", "lender_first", "upgrades"])]
    groups: u8,
    /// How much a replay prints. At `debug`, every message and log entry.
    #[arg(long, default_value = "info")]
    log: tracing::Level,
}

#[derive(Default)]
struct Summary {
    simulated: Duration,
    reached: BTreeMap<&'static str, u64>,
    failures: Vec<String>,
}

impl Summary {
    fn of(seed: u64, Report { violation, simulated, reached, .. }: Report) -> Self {
        Self {
            simulated,
            reached,
            failures: violation.map(|violation| format!("seed {seed}: {violation}")).into_iter().collect(),
        }
    }

    fn merge(mut self, other: Self) -> Self {
        self.simulated += other.simulated;
        self.failures.extend(other.failures);
        other.reached.into_iter().for_each(|(path, count)| *self.reached.entry(path).or_default() += count);
        self
    }
}

fn main() -> anyhow::Result<ExitCode> {
    let args = Args::parse();
    let mut out = std::io::stdout();
    let seeds = args.replay.map_or(args.from..args.from + args.seeds, |seed| seed..seed + 1);
    let plan = |seed| {
        let plan = Plan { upgrades: args.upgrades, groups: args.groups.into(), ..Plan::from_seed(seed) };
        let plan = if args.extras { plan.with_extras() } else { plan };
        let plan = if args.lender_first { plan.lender_first() } else { plan };
        let plan = Plan {
            has_partial_faults: args.partial_faults,
            pins_often: args.pins,
            keeps: args.keeps,
            key_spaces: args.key_spaces,
            renews: args.renew,
            saves_again: args.save_again,
            ..plan
        };
        let plan = Plan { encrypts: args.encrypt, copies_files: args.copy_files, ..plan };
        let plan = if args.packed { plan.packed() } else { plan };
        let plan = if args.racks { plan.in_racks() } else { plan };
        let plan = if args.resting { plan.resting() } else { plan };
        let plan = if args.emptied { plan.emptied() } else { plan };
        let plan = if args.neighbour { plan.with_neighbour() } else { plan };
        let plan = if args.without_volumes { plan.without_volumes() } else { plan };
        if args.turn_back { plan.turning_back() } else { plan }
    };
    if let Some(seed) = args.replay {
        tracing_subscriber::fmt().without_time().with_ansi(false).with_target(false).with_max_level(args.log).init();
        writeln!(out, "{:?}", plan(seed))?;
    }
    let run = |seed| Summary::of(seed, kvkeep_sim::run(plan(seed), &[]));
    let summary = seeds.clone().into_par_iter().map(run).reduce(Summary::default, Summary::merge);
    for (path, count) in &summary.reached {
        writeln!(out, "{count:>12}  {path}")?;
    }
    for failure in &summary.failures {
        writeln!(out, "{failure}")?;
    }
    let hours = summary.simulated.as_secs_f64() / 3600.0;
    writeln!(out, "{} seeds, {hours:.1} simulated hours, {} failed", seeds.count(), summary.failures.len())?;
    Ok(if summary.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
