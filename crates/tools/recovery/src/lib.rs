//! `kvkeep bench recovery`: times each kind of recovery as a client sees it, and counts the objects that survive.

pub mod restart;
mod scenario;

use std::{
    io::{self, Write},
    path::PathBuf,
};

use anyhow::{Context, ensure};
use clap::{ValueEnum, value_parser};
use serde::Serialize;

use crate::scenario::{Bench, Scenario, Timing};

#[derive(clap::Args)]
pub struct Args {
    /// What to time [default: all]
    scenarios: Vec<Scenario>,
    /// Objects of 4,000 bytes on the disk that recovers. The masters hold them all
    #[arg(long, default_value_t = 150_000, value_parser = value_parser!(u32).range(1..=10_000_000))]
    objects: u32,
    /// Runs of each scenario
    #[arg(long, default_value_t = 5, value_parser = value_parser!(u16).range(1..))]
    repeats: u16,
    /// Where the clusters' files go until the run ends [default: the temporary directory]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Print a JSON line for each scenario
    #[arg(long)]
    json: bool,
}

/// Milliseconds over the runs.
#[derive(Serialize)]
struct Spread {
    min: f64,
    median: f64,
    max: f64,
}

impl Spread {
    fn of(timings: &[Timing], field: fn(&Timing) -> std::time::Duration) -> Self {
        let mut all: Vec<_> = timings.iter().map(|timing| field(timing).as_secs_f64() * 1e3).collect();
        all.sort_by(f64::total_cmp);
        Self { min: all[0], median: all[all.len() / 2], max: all[all.len() - 1] }
    }

    fn cell(&self) -> String {
        format!("{:.0} ({:.0} to {:.0})", self.median, self.min, self.max)
    }
}

#[derive(Serialize)]
struct Row {
    scenario: String,
    runs: usize,
    first_get_ms: Spread,
    first_put_ms: Spread,
    recovered_ms: Spread,
    objects: usize,
    /// After the last run.
    objects_kept: usize,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    kvkeep_cluster::catch_interrupts()?;
    let print = |[name, get, put, recovered, kept]: [&str; 5]| {
        writeln!(io::stdout(), "{name:<18}{get:<22}{put:<22}{recovered:<26}{kept}")
    };
    if !args.json {
        print(["scenario", "first get, ms", "first put, ms", "recovered, ms", "objects kept"])?;
    }
    for &scenario in if args.scenarios.is_empty() { Scenario::value_variants() } else { &args.scenarios } {
        let name = scenario.to_possible_value().expect("none is hidden").get_name().to_owned();
        let row = measure(&args, scenario, name.clone()).context(name)?;
        if args.json {
            writeln!(io::stdout(), "{}", serde_json::to_string(&row)?)?;
        } else {
            let kept = format!("{} of {}", row.objects_kept, row.objects);
            print([
                &row.scenario,
                &row.first_get_ms.cell(),
                &row.first_put_ms.cell(),
                &row.recovered_ms.cell(),
                &kept,
            ])?;
        }
        ensure!(row.objects_kept == row.objects, "{} lost objects", row.scenario);
    }
    Ok(())
}

fn measure(args: &Args, scenario: Scenario, name: String) -> anyhow::Result<Row> {
    let mut bench = Bench::prepare(scenario, args.objects as usize, args.dir.clone())?;
    let timings = (0..args.repeats).map(|run| bench.run(run)).collect::<anyhow::Result<Vec<_>>>()?;
    let (objects_kept, objects) = bench.count()?;
    Ok(Row {
        scenario: name,
        runs: timings.len(),
        first_get_ms: Spread::of(&timings, |timing| timing.first_get),
        first_put_ms: Spread::of(&timings, |timing| timing.first_put),
        recovered_ms: Spread::of(&timings, |timing| timing.recovered),
        objects,
        objects_kept,
    })
}
