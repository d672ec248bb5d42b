//! `kvkeep chaos`: load and faults on real processes, and a checker that judges the recorded history.

mod body;
mod caller;
mod check;
mod crowd;
mod faults;
mod history;
mod load;
mod local;
mod network;
mod prompts;
mod race;
mod stage;

use std::{
    fmt::Display,
    io::{self, Write},
};

use anyhow::{Result, ensure};
use serde::Serialize;

#[derive(Debug, clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
#[group(skip)]
pub struct Args {
    #[command(subcommand)]
    part: Option<Part>,
    #[command(flatten)]
    local: local::Args,
    /// Print the result as JSON.
    #[arg(long, global = true)]
    json: bool,
}

#[derive(Debug, clap::Subcommand)]
enum Part {
    /// Record load on a cluster that is already running, while you inject the faults
    Load(Box<load::Args>),
    /// Keep a running cluster's masters busy with small requests, and check each answer
    Crowd(crowd::Args),
    /// Judge recorded histories
    Check(check::Args),
    /// Race readers that hold old lookups against puts that reuse their slots, across a failover
    Race(race::Args),
}

pub fn run(args: Args) -> Result<()> {
    let verdict = match args.part {
        None => local::run(&args.local)?,
        Some(Part::Check(check)) => check::run(&check)?,
        Some(Part::Load(load)) => return load::run(&load),
        Some(Part::Crowd(crowd)) => {
            let report = crowd::run(&crowd)?;
            print(&report, args.json)?;
            return report.check();
        }
        Some(Part::Race(race)) => {
            let report = race::run(&race)?;
            print(&report, args.json)?;
            return report.judge();
        }
    };
    print(&verdict, args.json)?;
    ensure!(verdict.violations.is_empty(), "the history failed its check");
    Ok(())
}

fn print(report: &(impl Display + Serialize), json: bool) -> Result<()> {
    let text = if json { serde_json::to_string(report)? + "\n" } else { report.to_string() };
    Ok(io::stdout().write_all(text.as_bytes())?)
}
