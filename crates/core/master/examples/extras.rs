//! Replays traffic through a real master with scripted nodes, with extra copies and without, and prints what they cost and cover.
//!
//!     cargo run --release -p kvkeep-master --example extras -- TRACE|mixed|agent|chat BLOCKS...
//!
//! With `reads` or `reads-without` it looks up 300,000 blocks a second for 20 s of the master's clock. Time both, and subtract.

#[expect(dead_code, reason = "the stories use the rest")]
#[path = "../tests/stories/stage.rs"]
mod stage;

use std::{io::Write, path::Path};

use kvkeep_master::Config;
use kvkeep_protocol::{objects::*, *};
use kvkeep_traffic::{Generator, Kind, Shape, read_trace};
use stage::{CLIENT, Stage};

const DISKS: u128 = 16;
const SIZE: u64 = 100_000;

#[derive(Default)]
struct Counts {
    hits: usize,
    /// The hits that a lost disk would cost, summed over the disks.
    exposed: usize,
    /// Those from a prefix's first block with one copy on, which the loss of its rack would cost.
    exposed_to_rack: usize,
}

fn key(block: u64) -> KeyDigest {
    KeyDigest::of(TenantId::default(), &block.to_le_bytes())
}

fn load(stage: &mut Stage, chain: &[u64], counts: &mut Counts) -> usize {
    let (keys, asked) = (chain.iter().copied().map(key).collect(), chain.len() as _);
    let lookup = Lookup { keys, prefix: true, probe: false, asked, wait_ms: 1000, yields: false };
    let Some(Reply::Found(found)) = stage.try_ask(CLIENT, Request::Lookup(lookup)) else { panic!("no answer") };
    let hits =
        Vec::from_iter(found.iter().map_while(|it| if let Found::Hit(stored) = it { Some(stored) } else { None }));
    let gap = |disk: u128| hits.iter().position(|it| it.copies.iter().all(|copy| copy.namespace == disk.into()));
    counts.hits += hits.len();
    counts.exposed += (0..DISKS).filter_map(gap).map(|gap| hits.len() - gap).sum::<usize>();
    counts.exposed_to_rack += hits.iter().skip_while(|it| it.copies.len() > 1).count();
    hits.len()
}

fn save(stage: &mut Stage, chain: &[u64], from: usize) {
    let mut block = |depth: usize| {
        let identity = Identity { key: key(chain[depth]), object: u128::from(stage.fresh()).into(), size: SIZE };
        let parent = depth.checked_sub(1).map(|it| key(chain[it]));
        Wanted::lone(
            identity,
            footprint(SIZE),
            Some(Link { parent, depth: depth as u16, is_last: depth + 1 == chain.len() }),
        )
    };
    let mut waiting = Vec::from_iter((from..chain.len()).map(&mut block));
    for _ in 0..100 {
        if waiting.is_empty() {
            return;
        }
        let request = Request::Reserve(Reserve::new(waiting.clone(), 5000));
        let Some(Reply::Reserved(answers)) = stage.try_ask(CLIENT, request) else { panic!("no answer") };
        for (block, answer) in std::mem::take(&mut waiting).into_iter().zip(answers) {
            match answer {
                Reserved::Granted(grants) => _ = stage.commit(CLIENT, &Reserve::new(vec![block], 0), &grants),
                Reserved::Later => waiting.push(block),
                _ => {}
            }
        }
    }
}

fn replay(chains: &[Vec<u64>], blocks: u64, configure: fn(&mut Config)) -> (Counts, admin::ClusterStatus) {
    let (mut stage, mut counts) = (Stage::new(0, configure), Counts::default());
    (0..DISKS).for_each(|disk| stage.add_disk(disk.into(), blocks / DISKS as u64 * footprint(SIZE), 1 << 20));
    for chain in chains {
        let hits = load(&mut stage, chain, &mut counts);
        save(&mut stage, chain, hits);
        stage.pass_ms(50);
    }
    (counts, stage.master.status())
}

/// Most prompts are read, so the primary always has extras to make and to replace.
fn read_at_full_speed(configure: fn(&mut Config)) -> admin::ClusterStatus {
    const PROMPTS: u64 = 25_000;
    let mut stage = Stage::new(0, configure);
    (0..10 * DISKS).for_each(|disk| stage.add_disk(disk.into(), 4000 * footprint(SIZE), 1 << 20));
    let chain = |prompt: u64| Vec::from_iter(20 * prompt..20 * prompt + 20);
    (0..PROMPTS).for_each(|prompt| save(&mut stage, &chain(prompt), 0));
    for lookup in 0..300_000u64 {
        let uneven = lookup.wrapping_mul(0x9e37_79b9_7f4a_7c15) % PROMPTS % (1 + lookup % PROMPTS);
        load(&mut stage, &chain(uneven), &mut Counts::default());
        stage.pass_ms(if lookup % 150 == 0 { 10 } else { 0 });
    }
    stage.master.status()
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut args = std::env::args().skip(1);
    let mut out = std::io::stdout();
    let generated = |kind| Generator::new(Shape { max_blocks: 64, ..Shape::new(kind, 1) }).take(12_000).collect();
    let requests = match args.next().ok_or("name a trace or a kind of traffic")?.as_str() {
        "mixed" => generated(Kind::Mixed),
        "agent" => generated(Kind::Agent),
        "chat" => generated(Kind::Chat),
        "reads" => return Ok(writeln!(out, "{} copies", read_at_full_speed(|_| {}).totals.copied)?),
        "reads-without" => {
            return Ok(writeln!(out, "{} copies", read_at_full_speed(|it| it.extra_percent = 0).totals.copied)?);
        }
        path => read_trace(Path::new(path), None)?,
    };
    let chains = Vec::from_iter(requests.into_iter().map(|it| it.blocks).filter(|it| !it.is_empty()));
    writeln!(out, "  blocks  hits kept  lost with a disk (without)  with its rack  space  copies a put")?;
    for blocks in args {
        let blocks: u64 = blocks.parse()?;
        let (with, status) = replay(&chains, blocks, |_| {});
        let (without, _) = replay(&chains, blocks, |config| config.extra_percent = 0);
        let lost = |it: &Counts| 100.0 * it.exposed as f64 / DISKS as f64 / it.hits as f64;
        writeln!(
            out,
            "{blocks:>8}  {:>8.2}%  {:>15.1}% ({:>5.1}%)  {:>12.1}%  {:>5.1}%  {:>12.2}",
            100.0 * with.hits as f64 / without.hits as f64,
            lost(&with),
            lost(&without),
            100.0 * with.exposed_to_rack as f64 / with.hits as f64,
            100.0 * status.extra_copies as f64 / blocks as f64,
            status.totals.copied as f64 / status.totals.saved as f64,
        )?;
    }
    Ok(())
}
