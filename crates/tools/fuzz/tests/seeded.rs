//! The same mutations every time. `KVKEEP_FUZZ_SCALE=100` runs a hundred times as many.

use std::{env, panic};

use kvkeep_fuzz::{Capped, MEMORY_CAP, mutate, peak_of, primary, target};
use rand::{SeedableRng, rngs::SmallRng};
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: Capped = Capped;

fn scaled(cases: usize) -> usize {
    cases * env::var("KVKEEP_FUZZ_SCALE").map_or(1, |scale| scale.parse().expect("a whole number"))
}

fn fuzz(name: &str, cases: usize) {
    let cases = scaled(cases);
    let (run, seeds) = (target(name).run, (target(name).seeds)());
    assert!(seeds.iter().all(|seed| run(seed)), "a seed is no longer valid");
    let (mut rng, mut accepted) = (SmallRng::seed_from_u64(1), 0);
    for case in 0..cases {
        let input = mutate(&seeds, &mut rng);
        let (outcome, peak) = peak_of(|| panic::catch_unwind(|| run(&input)));
        assert!(outcome.is_ok() && peak <= MEMORY_CAP, "case {case} held {peak} bytes: {}", input.escape_ascii());
        accepted += usize::from(outcome.unwrap());
    }
    println!("{accepted} of {cases} were accepted");
    // Otherwise the mutations stop at the first check, or nothing is checked.
    assert!((cases / 20..cases * 19 / 20).contains(&accepted), "{accepted} of {cases} were accepted");
}

#[test]
fn the_allocator_counts() {
    assert!(peak_of(|| drop(std::hint::black_box(vec![1u8; MEMORY_CAP + 1]))).1 > MEMORY_CAP);
}

#[test]
fn frames() {
    fuzz("frames", 100_000);
}

#[test]
fn handshake() {
    fuzz("handshake", 2000);
}

#[test]
fn entries() {
    fuzz("entries", 10_000);
}

#[test]
fn snapshots() {
    fuzz("snapshots", 10_000);
}

#[test]
fn master_folder() {
    fuzz("master-folder", 10_000);
}

#[test]
fn node_disk() {
    fuzz("node-disk", 10_000);
}

#[test]
fn node_run() {
    fuzz("node-run", 5000);
}

#[test]
fn chunks() {
    fuzz("chunks", 50_000);
}

#[test]
fn local_cache() {
    fuzz("local-cache", 20_000);
}

/// `KVKEEP_FUZZ_TRACE=SEED` plays only that script, and prints each message.
#[test]
fn primary() {
    let only: Option<u64> = env::var("KVKEEP_FUZZ_TRACE").ok().map(|seed| seed.parse().expect("a seed"));
    let seeds = only.map_or(0..scaled(1000) as u64, |seed| seed..seed + 1);
    let play = |seed| (seed, peak_of(|| panic::catch_unwind(|| primary::play(&primary::script(seed)))));
    let (mut totals, mut failed) = (primary::Counts::new(), Vec::new());
    for (seed, outcome) in seeds.into_par_iter().map(play).collect::<Vec<_>>() {
        match outcome {
            (Ok(counts), ..=MEMORY_CAP) => {
                counts.into_iter().for_each(|(what, count)| *totals.entry(what).or_default() += count)
            }
            _ => failed.push(seed),
        }
    }
    println!("{totals:?}");
    assert!(failed.is_empty(), "the scripts with these seeds failed: {failed:?}");
    assert!(only.is_some() || totals.values().filter(|&&count| count > 300).count() == 13, "the scripts do too little");
}

#[test]
fn very_long_pinned_chains() {
    const LENGTH: usize = 50_000;
    (0..scaled(2) as u64).into_par_iter().for_each(|seed| {
        let (counts, peak) = peak_of(|| primary::play_long_chain(seed, LENGTH));
        println!("{} bytes a block, with the judge's and the nodes'", peak / LENGTH);
        assert!(counts.contains_key("an honest save") && peak <= MEMORY_CAP + 4096 * LENGTH);
    });
}
