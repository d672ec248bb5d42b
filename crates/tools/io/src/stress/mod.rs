//! `kvkeep bench stress`: the path between client and node under overload, at scale, and with bad addresses.
//!
//! Each scenario starts a cluster of its own, checks every byte, and prints a line for each measurement.

mod addresses;
mod block_sizes;
mod crowd;
mod flood;
mod lookups;
mod memory;
mod prefixes;
mod roofline;
mod slow_crowd;
mod space;
mod stage;
mod uneven;

use std::{
    ffi::OsString,
    io::{Write, stdout},
    path::PathBuf,
    time::Duration,
};

use anyhow::Result;
use clap::value_parser;
use kvkeep_cluster::{Deployment, parse_speed, percentile};
use kvkeep_protocol::limits::MAX_OBJECT_BYTES;
use kvkeep_units::{parse_duration, parse_size};
use serde_json::Value;

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Scenario {
    /// Usable bytes over what the links or nodes allow, for each of --calls, --clients and --offered
    Flood,
    /// One tenant's light calls, beside a flood from another
    QuietTenant,
    /// Calls at --rate from healthy workers, beside --slow-clients that share a --slow-link and never pause
    SlowWorkers,
    /// Loads at --rate, beside saves at each of --save-rates
    BesideSaves,
    /// Loads at --rate, for each disk. Give --disks of different speeds
    SlowDrive,
    /// One node's rate, refusals and silences, when thousands of sessions read from it
    Crowd,
    /// CPU seconds a GB for each thing that a node must do to a chunk. It only reads the first of --disks
    Roofline,
    /// The share of the prefixes' bytes that can be loaded while each node in turn is down
    NodeDown,
    /// Bytes of bodies held, over the size of the disks
    Held,
    /// What crosses the link, and the CPU used, when all clients of a machine load the same prefixes at once
    SharedPrefix,
    /// How long one client takes to load a prefix, and the same bytes in blocks of each of --other-sizes
    BlockSizes,
    /// How long a miss takes, when another worker saves some of the missing blocks a moment later
    ColdMiss,
    /// Gets after a firewall has forgotten every open connection to the nodes
    ForgottenFlows,
    /// Saves while one node advertises an address that drops packets
    WrongAddress,
    /// A node's memory for each idle client
    IdleClients,
    /// A node's memory between bursts of reads
    Bursts,
    /// `exists` of a million keys, in one call and in slices
    Exists,
}

#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    scenario: Scenario,
    #[arg(long, value_enum, value_delimiter = ',', default_value = "load-prefix")]
    calls: Vec<flood::Call>,
    /// Numbers of clients
    #[arg(long, value_delimiter = ',', value_parser = value_parser!(u16).range(1..=8192), default_value = "8")]
    clients: Vec<u16>,
    /// Open-loop traffic, in multiples of what the links or nodes allow. With 0, each client calls back to back
    #[arg(long, value_delimiter = ',', value_parser = value_parser!(u8).range(0..=20), default_value = "0")]
    offered: Vec<u8>,
    /// Open-loop calls a second over all clients, in place of --offered
    #[arg(long, value_parser = value_parser!(u32).range(1..=100_000), conflicts_with = "offered")]
    rate: Option<u32>,
    /// Blocks in a prefix
    #[arg(long, value_parser = value_parser!(u16).range(1..=1024), default_value_t = 8)]
    blocks: u16,
    #[arg(long, value_parser = parse_size, default_value = "2MiB")]
    block_size: u64,
    /// Sizes of block to compare with --block-size
    #[arg(long, value_delimiter = ',', value_parser = parse_size, default_value = "630KiB,112KiB")]
    other_sizes: Vec<u64>,
    /// Prefixes that are stored, for loads to choose from
    #[arg(long, value_parser = value_parser!(u32).range(1..=1_000_000), default_value_t = 64)]
    prefixes: u32,
    /// A stored prefix grows by this many blocks with each save, as a conversation does [default: all at once]
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    turn: Option<u16>,
    /// Of each measurement
    #[arg(long, value_parser = parse_duration, default_value = "10s")]
    duration: Duration,
    /// The deadline of each call
    #[arg(long, value_parser = parse_duration, default_value = "5s")]
    timeout: Duration,
    #[arg(long, value_parser = value_parser!(u16).range(1..=4096), default_value_t = 4)]
    nodes: u16,
    #[arg(long, value_parser = parse_size, default_value = "1GiB")]
    disk_size: u64,
    /// Each node's own cap, in bytes a second
    #[arg(long, value_parser = parse_size)]
    bandwidth: Option<u64>,
    /// The first node's cap, if it has another
    #[arg(long, value_parser = parse_size)]
    slow_node: Option<u64>,
    /// Numbers of slow workers
    #[arg(long, value_delimiter = ',', value_parser = value_parser!(u16).range(1..=8192), default_value = "16")]
    slow_clients: Vec<u16>,
    #[arg(long, value_name = "SPEED", value_parser = parse_speed, default_value = "400Mbit")]
    slow_link: u64,
    /// Makes this process the slow workers of another
    #[arg(long, hide = true)]
    slow_crowd: Option<String>,
    /// Bytes a second of saves
    #[arg(long, value_delimiter = ',', value_parser = parse_size, default_value = "500MB")]
    save_rates: Vec<u64>,
    /// New files or blank devices for the first node, in place of its own disks. They serve for one measurement
    #[arg(long, value_delimiter = ',', value_name = "PATH,...")]
    disks: Vec<PathBuf>,
    /// TCP's, between the machines of a deployed cluster [default: the host's]
    #[arg(long, value_name = "NAME", value_parser = ["bbr", "cubic", "reno"], requires = "deployed")]
    congestion_control: Option<String>,
    /// Added to each node's command line, as in --node-arg=--ram-cache=1GiB
    #[arg(long, value_name = "ARG")]
    node_arg: Vec<OsString>,
    /// Where the disk files go, until the end of the run [default: the temporary directory]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Print each line as a JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    deployment: Deployment,
}

/// Fails if a byte was wrong.
pub fn run(args: Args) -> Result<()> {
    anyhow::ensure!((1..=MAX_OBJECT_BYTES).contains(&args.block_size), "a block is from 1 byte to 1 GiB");
    anyhow::ensure!(!args.save_rates.contains(&0), "--save-rates must be above zero");
    kvkeep_cluster::catch_interrupts()?;
    if let Some(order) = &args.slow_crowd {
        return slow_crowd::serve(&args, order);
    }
    let scenario = match args.scenario {
        Scenario::Flood => flood::flood,
        Scenario::QuietTenant => flood::quiet_tenant,
        Scenario::SlowWorkers => uneven::slow_workers,
        Scenario::BesideSaves => uneven::beside_saves,
        Scenario::SlowDrive => uneven::slow_drive,
        Scenario::Crowd => crowd::crowd,
        Scenario::Roofline => roofline::roofline,
        Scenario::NodeDown => space::node_down,
        Scenario::Held => space::held,
        Scenario::SharedPrefix => space::shared_prefix,
        Scenario::BlockSizes => block_sizes::block_sizes,
        Scenario::ColdMiss => lookups::cold_miss,
        Scenario::Exists => lookups::exists,
        Scenario::ForgottenFlows => addresses::forgotten_flows,
        Scenario::WrongAddress => addresses::wrong_address,
        Scenario::IdleClients => memory::idle_clients,
        Scenario::Bursts => memory::bursts,
    };
    scenario(&args)
}

impl Args {
    fn prefix_bytes(&self) -> u64 {
        self.block_size * u64::from(self.blocks)
    }

    fn print(&self, row: Value) -> Result<()> {
        let field = |(name, value): (&String, &Value)| match value {
            Value::Null => None,
            Value::Number(number) if number.is_f64() => Some(format!("{name}={:.3}", number.as_f64()?)),
            value => Some(format!("{name}={value}")),
        };
        let fields = Vec::from_iter(row.as_object().into_iter().flatten().filter_map(field));
        Ok(writeln!(stdout(), "{}", if self.json { row.to_string() } else { fields.join(" ") })?)
    }
}

fn percentile_ms(times: impl IntoIterator<Item = Duration>, percent: usize) -> Option<f64> {
    let mut times = Vec::from_iter(times);
    times.sort_unstable();
    (!times.is_empty()).then(|| percentile(&times, percent).as_secs_f64() * 1e3)
}
