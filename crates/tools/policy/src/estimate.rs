//! `kvkeep size`: what a cluster needs, by arithmetic, for someone who has no trace.

use std::{
    io::{self, Write},
    time::Duration,
};

use anyhow::{Context, ensure};
use clap::value_parser;
use kvkeep_protocol::limits::MAX_COPIES;
use kvkeep_units::parse_duration;
use serde::Serialize;

use crate::{
    model, positive, print,
    sizing::{Node, Peak},
};

/// Eviction begins when the disks are this full.
const FILL: f64 = 0.95;
const DAY_S: f64 = 86_400.0;
/// A master holds a record in 280 bytes, and gives records three quarters of its memory.
const MEMORY_PER_RECORD: f64 = 280.0 / 0.75;
/// Smaller objects are packed into runs, and then take about a quarter of a record's memory each.
const PACKED_BELOW_BYTES: f64 = (1 << 20) as f64;

#[derive(clap::Args)]
#[command(mut_arg("block_tokens", |it| it.help("The tokens in each block that the engine saves [default: 512]")))]
#[command(mut_arg("block_size", |it| it.hide(true)), mut_arg("model", |it| it.required(true)))]
pub struct Args {
    #[command(flatten)]
    blocks: model::Blocks,
    /// Requests a second, over the whole fleet, in its busiest stretch as long as the retention
    #[arg(long, value_name = "REQUESTS", value_parser = positive)]
    rate: f64,
    /// How long a saved block should stay, such as 1h
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    retention: Duration,
    /// The tokens of a mean request that are loaded from the cluster
    #[arg(long, value_name = "TOKENS", default_value_t = 6000)]
    loaded_tokens: u32,
    /// The tokens of a mean request that are new, and are saved
    #[arg(long, value_name = "TOKENS", default_value_t = 2000, value_parser = value_parser!(u32).range(1..))]
    new_tokens: u32,
    /// The copies that each save asks for
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u8).range(1..=MAX_COPIES as i64))]
    copies: u8,
    /// The objects that a block is stored in: one for each rank, or for each KV head with share_across_tp
    #[arg(long, value_name = "OBJECTS", default_value_t = 8, value_parser = value_parser!(u16).range(1..))]
    parts: u16,
    #[command(flatten)]
    node: Node,
    /// What the drives are rated for, in drive writes a day
    #[arg(long, value_name = "DWPD", default_value_t = 3.0, value_parser = positive)]
    write_budget: f64,
    /// Print a JSON object
    #[arg(long)]
    json: bool,
}

/// Before compression, and without local caches.
#[derive(Debug, PartialEq, Serialize)]
struct Estimate {
    token_bytes: u64,
    read_bytes_per_second: u64,
    written_bytes_per_second: u64,
    disk_bytes: u64,
    nodes_for_space: u64,
    nodes_for_traffic: u64,
    nodes_for_wear: u64,
    /// The most of those three, and at least one for each copy.
    nodes: u64,
    /// How long a block stays on that many nodes, if none is spared for having been read.
    retention_seconds: u64,
    objects_per_second: u64,
    /// Of each master, or the sum over the groups, once those nodes are full.
    master_memory_bytes: u64,
}

fn estimate(args: &Args) -> anyhow::Result<Estimate> {
    ensure!(!args.retention.is_zero(), "--retention must be more than zero");
    let token_bytes = args.blocks.token_bytes().context("give --model")?;
    let object_bytes = args.blocks.bytes(None).context("give --model")? as f64 / f64::from(args.parts);
    let per_second = |tokens: u32| args.rate * f64::from(tokens) * token_bytes as f64;
    let (read, saved) = (per_second(args.loaded_tokens), per_second(args.new_tokens));
    let (written, node_disk) = (saved * f64::from(args.copies), args.node.node_disk as f64);
    let disk_bytes = (written * args.retention.as_secs_f64() / FILL).ceil();
    ensure!(disk_bytes.max(read).max(written) < 1e19, "that needs over 10 EB: check --rate and --retention");

    let traffic = Peak { peak_read_bytes_per_second: read, peak_written_bytes_per_second: written };
    let (nodes_for_space, nodes_for_traffic) =
        (args.node.count(disk_bytes as u64, None), args.node.count(0, Some(traffic)));
    let nodes_for_wear = (written * DAY_S / args.write_budget / node_disk).ceil() as u64;
    let nodes = nodes_for_space.max(nodes_for_traffic).max(nodes_for_wear).max(args.copies.into());
    let held_bytes = nodes as f64 * node_disk * FILL;
    let records = held_bytes / object_bytes / if object_bytes < PACKED_BELOW_BYTES { 4.0 } else { 1.0 };
    Ok(Estimate {
        token_bytes,
        read_bytes_per_second: read as u64,
        written_bytes_per_second: written as u64,
        disk_bytes: disk_bytes as u64,
        nodes_for_space,
        nodes_for_traffic,
        nodes_for_wear,
        nodes,
        retention_seconds: (held_bytes / written) as u64,
        objects_per_second: (saved / object_bytes).ceil() as u64,
        master_memory_bytes: (records * MEMORY_PER_RECORD) as u64,
    })
}

fn describe(out: &mut impl Write, it: &Estimate, args: &Args) -> io::Result<()> {
    let [read, written, memory] =
        [it.read_bytes_per_second, it.written_bytes_per_second, it.master_memory_bytes].map(|bytes| bytes as f64 / 1e9);
    let (token_kb, disk_tb, hours) =
        (it.token_bytes as f64 / 1e3, it.disk_bytes as f64 / 1e12, it.retention_seconds as f64 / 3600.0);
    let (node_tb, node_gb) = (args.node.node_disk as f64 / 1e12, args.node.node_speed as f64 / 1e9);
    writeln!(
        out,
        "Each request loads {} tokens and saves {}, of {token_kb:.0} kB each.\n",
        args.loaded_tokens, args.new_tokens
    )?;
    writeln!(out, "FOR      NODES  BECAUSE")?;
    writeln!(out, "space    {:>5}  {disk_tb:.1} TB, at {node_tb} TB a node", it.nodes_for_space)?;
    writeln!(
        out,
        "traffic  {:>5}  {read:.2} GB/s read and {written:.2} written, at half of {node_gb} GB/s a node",
        it.nodes_for_traffic
    )?;
    writeln!(
        out,
        "wear     {:>5}  {:.1} TB written a day, at {} drive writes a day\n",
        it.nodes_for_wear,
        written * DAY_S / 1e3,
        args.write_budget
    )?;
    writeln!(out, "Nodes: {}, on which a block stays for about {hours:.1} hours.", it.nodes)?;
    writeln!(
        out,
        "Masters: {memory:.1} GB of memory each, and {} objects saved a second. Groups divide both.",
        it.objects_per_second
    )
}

pub fn run(args: Args) -> anyhow::Result<()> {
    print(&mut io::stdout().lock(), args.json, &[estimate(&args)?], |out, rows| describe(out, &rows[0], &args))
}

#[cfg(test)]
mod tests {
    use clap::{Args as _, FromArgMatches};

    use super::*;

    fn of(flags: &str) -> anyhow::Result<Estimate> {
        let command = Args::augment_args(clap::Command::new("size").no_binary_name(true));
        estimate(&Args::from_arg_matches(&command.try_get_matches_from(flags.split(' '))?)?)
    }

    #[test]
    fn the_nodes_are_the_most_that_space_traffic_or_wear_needs() {
        // A token has 2 x 1 x 1 x 250 values of 2 bytes, so 1,000 requests a second write 2 GB/s and read 6.
        let with = |more| of(&format!("--model 1x1x250 --rate 1000 {more}")).unwrap();
        let it = with("--retention 1h");
        assert_eq!((it.written_bytes_per_second, it.read_bytes_per_second), (2_000_000_000, 6_000_000_000));
        assert_eq!([it.nodes_for_space, it.nodes_for_traffic, it.nodes_for_wear, it.nodes], [1, 3, 8, 8]);
        assert_eq!((it.retention_seconds, it.objects_per_second), (30_400, 31_250));
        assert_eq!(it.master_memory_bytes / 1_000_000_000, 88);
        assert_eq!(with("--retention 1h --write-budget 100").nodes, 3);
        assert_eq!(with("--retention 24h --copies 2").nodes, 46);
    }

    #[test]
    fn what_makes_no_sense_is_refused() {
        for flags in ["--rate 1 --retention 0s", "--rate 0 --retention 1h", "--rate 1e300 --retention 1h", "--rate 1"] {
            assert!(of(&format!("--model llama-3-8b {flags}")).is_err(), "{flags}");
        }
        assert!(of("--rate 1 --retention 1h").is_err());
    }
}
