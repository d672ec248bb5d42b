//! Hit rate against capacity, beside LRU and Belady.

use std::{
    io::{self, Write},
    ops::Range,
};

use anyhow::{Context, ensure};
use kvkeep_protocol::{
    Time,
    limits::{BLOCK_BYTES, MAX_EXTENTS},
};
use kvkeep_traffic::Request;
use rustc_hash::FxHashSet;
use serde::Serialize;

use crate::{
    Args, baselines,
    cache::{Cache, Settings},
    groups::Groups,
    share,
    sizing::{self, Moved, Peak},
};

/// Thousandths of the distinct blocks.
const DEFAULT_SIZES: [usize; 7] = [5, 10, 20, 50, 100, 200, 500];
const PLOT_WIDTH: f64 = 40.0;

pub struct Traffic {
    pub requests: Vec<Request>,
    /// The mean, where requests give their own.
    pub block_bytes: Option<u64>,
    /// Whether the requests' times are real ones.
    pub is_timed: bool,
}

/// Shares of the block references in some run of requests.
#[derive(Serialize)]
pub struct Rates {
    pub hit_rate: f64,
    pub lru_hit_rate: f64,
    pub belady_hit_rate: f64,
}

/// Before compression.
#[derive(Serialize)]
pub struct Bytes {
    pub block_bytes: u64,
    pub capacity_bytes: u64,
    /// With the headroom that a master keeps free.
    pub disk_bytes: u64,
    #[serde(flatten)]
    pub peak: Option<Peak>,
    pub nodes: u64,
}

#[derive(Serialize)]
pub struct Row {
    pub capacity_blocks: u32,
    pub distinct_blocks: usize,
    #[serde(flatten)]
    pub bytes: Option<Bytes>,
    #[serde(flatten)]
    pub whole: Rates,
    pub first_half: Rates,
    pub second_half: Rates,
    pub written_blocks: u64,
    pub lru_written_blocks: u64,
    pub declined_blocks: u64,
    /// Of the blocks stored at the end, those with a missing ancestor.
    pub orphan_share: f64,
    /// Its writes over the mean, if there are several.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub busiest_group: Option<f64>,
    /// With several groups, how many a choice asked on average.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub groups_asked: Option<f64>,
}

pub fn measure(traffic: &Traffic, args: &Args) -> anyhow::Result<Vec<Row>> {
    let distinct = traffic.requests.iter().flat_map(|request| &request.blocks).collect::<FxHashSet<_>>().len();
    let defaults = DEFAULT_SIZES.map(|size| ((distinct * size / 1000) as u32).max(args.disks));
    let mut given = args.capacity_blocks.clone();
    for &bytes in &args.capacity {
        let block_bytes = traffic.block_bytes.context("--capacity needs --model or --block-size")?;
        let blocks = bytes / block_bytes;
        ensure!(
            (1..=1_000_000_000).contains(&blocks),
            "{bytes} bytes must hold 1 to a billion blocks of {block_bytes}"
        );
        given.push(blocks as u32);
    }
    let capacities = if given.is_empty() { &defaults[..] } else { &given };
    for &capacity in capacities {
        ensure!(capacity >= args.disks, "{} disks cannot share {capacity} blocks: lower --disks", args.disks);
    }
    Ok(capacities.iter().map(|&capacity| measure_one(traffic, args, capacity, distinct)).collect())
}

fn measure_one(traffic: &Traffic, args: &Args, capacity_blocks: u32, distinct_blocks: usize) -> Row {
    let requests = &traffic.requests;
    let Args { evict_ahead, drive_writes_per_day, seed, disks, .. } = *args;
    let cache = |group| {
        Cache::new(Settings {
            run_blocks: args.run_blocks.into(),
            evict_ahead,
            max_extents: MAX_EXTENTS,
            drive_writes_per_day,
            seed: seed ^ u64::from(group) << 32,
        })
    };
    // The baselines store a request and then evict down to their capacity, so by default the policy does too.
    let longest = requests.iter().map(|request| request.blocks.len() as u64).max().unwrap_or(0);
    let spare_bytes = if evict_ahead { 0 } else { longest * BLOCK_BYTES };
    let sizes = (0..disks).map(|disk| u64::from((capacity_blocks + disk) / disks) * BLOCK_BYTES);
    let mut groups = Groups::new((0..args.groups).map(cache).collect(), sizes, spare_bytes);
    let hits = Vec::from_iter(requests.iter().map(|request| groups.request(Time(request.at), &request.blocks)));
    let (caches, written) = (&groups.caches, Vec::from_iter(groups.writes.iter().map(|&(_, blocks)| blocks)));
    let lru = baselines::lru(requests, capacity_blocks as usize);
    let belady = baselines::belady(requests, capacity_blocks as usize);
    let rates = |range: Range<usize>| {
        let references = requests[range.clone()].iter().map(|request| request.blocks.len() as u64).sum();
        let rate = |hits: &[usize]| share(hits[range.clone()].iter().sum::<usize>() as u64, references);
        Rates { hit_rate: rate(&hits), lru_hit_rate: rate(&lru.hits), belady_hit_rate: rate(&belady.hits) }
    };
    let bytes = traffic.block_bytes.map(|block_bytes| {
        let capacity_bytes = block_bytes.saturating_mul(capacity_blocks.into());
        let disk_bytes = if evict_ahead { capacity_bytes } else { capacity_bytes.saturating_add(capacity_bytes / 24) };
        let moved = |(index, request): (usize, &Request)| {
            let bytes = request.block_bytes.map_or(block_bytes, u64::from) as f64;
            Moved { at: request.at, read: hits[index] as f64 * bytes, written: written[index] as f64 * bytes }
        };
        let peak = sizing::peak(&Vec::from_iter(requests.iter().enumerate().map(moved))).filter(|_| traffic.is_timed);
        Bytes { block_bytes, capacity_bytes, disk_bytes, peak, nodes: args.node.count(disk_bytes, peak) }
    });
    Row {
        bytes,
        capacity_blocks,
        distinct_blocks,
        whole: rates(0..requests.len()),
        first_half: rates(0..requests.len() / 2),
        second_half: rates(requests.len() / 2..requests.len()),
        written_blocks: written.iter().sum(),
        lru_written_blocks: lru.written,
        declined_blocks: caches.iter().map(|cache| cache.counts.declined).sum(),
        orphan_share: caches.iter().map(Cache::orphan_share).sum::<f64>() / caches.len() as f64,
        busiest_group: (caches.len() > 1).then(|| groups.imbalance()),
        groups_asked: (caches.len() > 1).then(|| groups.asked as f64 / requests.len().max(1) as f64),
    }
}

pub fn print(out: &mut impl Write, rows: &[Row], node: &sizing::Node) -> io::Result<()> {
    writeln!(out, "       capacity          hit rate, %        kvkeep/LRU by half    writes")?;
    writeln!(
        out,
        "    blocks       %   kvkeep   LRU  Belady     first     second    /LRU's  (= LRU, # gain, . Belady)"
    )?;
    let best = rows.iter().map(|row| row.whole.belady_hit_rate).fold(f64::MIN_POSITIVE, f64::max);
    for row in rows {
        let Rates { hit_rate, lru_hit_rate, belady_hit_rate } = row.whole;
        let half = |rates: &Rates| format!("{:.1}/{:.1}", 100.0 * rates.hit_rate, 100.0 * rates.lru_hit_rate);
        let length = |rate: f64| (rate / best * PLOT_WIDTH).round() as usize;
        let bar = "=".repeat(length(lru_hit_rate.min(hit_rate)));
        let bar = format!("{bar:#<0$}", length(hit_rate));
        writeln!(
            out,
            "{:>10} {:>7.1} {:>8.1} {:>5.1} {:>7.1} {:>11} {:>10} {:>7.2}   {bar:.<width$}",
            row.capacity_blocks,
            100.0 * share(row.capacity_blocks.into(), row.distinct_blocks as u64),
            100.0 * hit_rate,
            100.0 * lru_hit_rate,
            100.0 * belady_hit_rate,
            half(&row.first_half),
            half(&row.second_half),
            share(row.written_blocks, row.lru_written_blocks),
            width = length(belady_hit_rate),
        )?;
    }
    let imbalances = Vec::from_iter(rows.iter().filter_map(|row| Some(format!("{:.2}", row.busiest_group?))));
    if !imbalances.is_empty() {
        writeln!(out, "The busiest group's writes over the mean, by row: {}.", imbalances.join(", "))?;
    }
    print_sizing(out, rows, node)
}

fn print_sizing(out: &mut impl Write, rows: &[Row], node: &sizing::Node) -> io::Result<()> {
    let Some(Bytes { block_bytes, peak, .. }) = rows[0].bytes else { return Ok(()) };
    writeln!(out, "\n      disk  hit rate, %    peak reads   peak writes   nodes")?;
    for (row, bytes) in rows.iter().filter_map(|row| Some((row, row.bytes.as_ref()?))) {
        let rates = bytes.peak.map(|peak| [peak.peak_read_bytes_per_second, peak.peak_written_bytes_per_second]);
        let [reads, writes] = [0, 1].map(|way| rates.map_or("-".into(), |rates| size(rates[way] as u64) + "/s"));
        let (disk, hit_rate) = (size(bytes.disk_bytes), 100.0 * row.whole.hit_rate);
        writeln!(out, "{disk:>10} {hit_rate:>12.1} {reads:>13} {writes:>13} {:>7}", bytes.nodes)?;
    }
    writeln!(out, "A block is {}. Sizes are for one copy, before compression.", size(block_bytes))?;
    let (disk, speed) = (size(node.node_disk), size(node.node_speed));
    match peak {
        Some(_) => writeln!(out, "Each node has {disk}, and uses at most half of its {speed}/s in the busiest 10 s."),
        None => writeln!(out, "Each node has {disk}. Bandwidth can be sized only from a trace with times."),
    }
}

fn size(bytes: u64) -> String {
    let power = (bytes.max(1).ilog10() / 3).min(5);
    format!("{:.1} {}", bytes as f64 / 1000f64.powi(power as i32), ["B", "kB", "MB", "GB", "TB", "PB"][power as usize])
}

#[cfg(test)]
mod tests {
    use clap::{Parser, ValueEnum};
    use kvkeep_traffic::{Generator, Kind, Shape};

    use rand::{Rng, SeedableRng, rngs::SmallRng};

    use super::*;

    #[derive(Parser)]
    struct Command {
        #[command(flatten)]
        args: Args,
    }

    fn rows(kind: Kind, flags: &str) -> anyhow::Result<Vec<Row>> {
        let requests: Vec<_> = Generator::new(Shape::new(kind, 9)).take(5000).collect();
        let args = Command::parse_from(["policy"].into_iter().chain(flags.split(' '))).args;
        measure(&Traffic { requests, block_bytes: args.blocks.bytes(None), is_timed: false }, &args)
    }

    #[test]
    fn the_policy_beats_lru_when_space_is_short_and_keeps_up_when_it_is_not() {
        for &kind in Kind::value_variants() {
            let capacities = if kind == Kind::LongAgent { "100000,450000" } else { "500,12000" };
            let rows = rows(kind, &format!("--capacity-blocks {capacities}")).unwrap();
            let [tight, roomy] = [0, 1].map(|row| rows[row].whole.hit_rate - rows[row].whole.lru_hit_rate);
            assert!(tight > 0.02 && roomy > -0.01, "{kind:?}: {tight} {roomy}");
            assert!(rows.iter().all(|row| row.whole.hit_rate <= row.whole.belady_hit_rate));
            rows.iter().for_each(|row| assert!(row.orphan_share < 0.01, "{kind:?}: {}", row.orphan_share));
        }
    }

    #[test]
    fn groups_keep_the_hits_of_one_and_share_its_writes() {
        let [one, four] = [1, 4]
            .map(|it| rows(Kind::Chat, &format!("--capacity-blocks 12000 --disks 4 --groups {it}")).unwrap().remove(0));
        assert!(four.whole.hit_rate > 0.97 * one.whole.hit_rate, "{} {}", four.whole.hit_rate, one.whole.hit_rate);
        assert!(four.busiest_group.unwrap() < 1.5, "{:?}", four.busiest_group);
    }

    const PROMPTS_HELD: u64 = 200;

    /// The hits of each of these prompts of ten blocks, under the policy and under LRU.
    fn hits_beside_lru(prompts: impl Iterator<Item = u64>) -> [Vec<usize>; 2] {
        let prompt = |number: u64| Request { blocks: (number * 10..number * 10 + 10).collect(), ..Request::default() };
        let requests: Vec<_> = prompts.map(prompt).collect();
        let mut cache = Cache::new(Settings {
            run_blocks: 1,
            evict_ahead: false,
            max_extents: 1,
            drive_writes_per_day: None,
            seed: 1,
        });
        cache.add_disk(10 * PROMPTS_HELD * BLOCK_BYTES);
        let hits = requests.iter().map(|request| cache.request(Time(request.at), &request.blocks, BLOCK_BYTES));
        [hits.collect(), baselines::lru(&requests, 10 * PROMPTS_HELD as usize).hits]
    }

    /// A loop over four times the cache teaches the policy that young blocks are never read. Then all are.
    #[test]
    fn after_a_change_in_traffic_the_policy_trails_lru_for_one_turnover_at_most() {
        let looping = (0..24 * PROMPTS_HELD).map(|turn| turn % (4 * PROMPTS_HELD));
        let fitting = (0..8 * PROMPTS_HELD).map(|turn| 10_000 + turn % (PROMPTS_HELD * 8 / 10));
        let ([hits, lru], change) = (hits_beside_lru(looping.chain(fitting)), 24 * PROMPTS_HELD as usize);
        assert!(hits[..change].iter().sum::<usize>() > change / 2 && lru[..change].iter().all(|&hits| hits == 0));
        let behind = hits.iter().zip(&lru).skip(change).filter(|(ours, theirs)| ours < theirs).count();
        assert!(behind <= PROMPTS_HELD as usize, "behind on {behind} requests");
    }

    #[test]
    fn uniform_traffic_that_nearly_fits_hits_about_as_under_lru() {
        let mut rng = SmallRng::seed_from_u64(1);
        let prompts = (0..40 * PROMPTS_HELD).map(|_| rng.random_range(0..PROMPTS_HELD * 13 / 10));
        let [rate, lru_rate] =
            hits_beside_lru(prompts).map(|hits| hits.iter().sum::<usize>() as f64 / (10 * hits.len()) as f64);
        assert!(lru_rate > 0.7 && rate > lru_rate - 0.03, "{rate} against {lru_rate}");
    }

    #[test]
    fn a_write_budget_halves_writes_and_keeps_the_hits_of_lru() {
        let row = rows(Kind::Retrieval, "--capacity-blocks 2000 --disks 4 --write-budget 1000").unwrap().remove(0);
        assert!(row.written_blocks < row.lru_written_blocks / 2, "{} {}", row.written_blocks, row.lru_written_blocks);
        assert!(row.whole.hit_rate >= row.whole.lru_hit_rate);
    }

    #[test]
    fn a_capacity_in_bytes_is_that_many_of_the_models_blocks() {
        let row = rows(Kind::Chat, "--model llama-3-8b --block-tokens 256 --capacity 48GiB").unwrap().remove(0);
        let Bytes { block_bytes, capacity_bytes, disk_bytes, .. } = row.bytes.unwrap();
        assert_eq!(
            (row.capacity_blocks, block_bytes, capacity_bytes, disk_bytes),
            (1536, 32 << 20, 48 << 30, 50 << 30)
        );
    }

    #[test]
    fn more_disks_than_blocks_is_refused() {
        let error = rows(Kind::Chat, "--capacity-blocks 3 --disks 4").err().unwrap();
        assert_eq!(error.to_string(), "4 disks cannot share 3 blocks: lower --disks");
    }
}
