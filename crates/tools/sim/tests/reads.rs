//! Every promise holds for streaming loads and for blocks that are read in ranges, and each broken guard of theirs is caught.

use std::time::Duration;

use kvkeep_protocol::probe::Guard;
use kvkeep_sim::{Plan, Promise, run};
use rayon::prelude::*;

fn keep_every_promise(plan: fn(u64) -> Plan, seeds: u64, paths: &[&str]) {
    let reports: Vec<_> = (0..seeds).into_par_iter().map(|seed| run(plan(seed), &[])).collect();
    for (seed, report) in reports.iter().enumerate() {
        assert_eq!(report.violation, None, "seed {seed}");
    }
    for path in paths {
        assert!(reports.iter().filter(|report| report.reached.contains_key(path)).count() > 2, "{path}");
    }
}

fn is_caught(plan: fn(u64) -> Plan, guard: Guard, promise: Promise) -> bool {
    (0..200).into_par_iter().any(|seed| run(plan(seed), &[guard]).violation.is_some_and(|it| it.promise == promise))
}

fn streaming(seed: u64) -> Plan {
    Plan { streams: true, recomputes: seed.is_multiple_of(2), ..Plan::from_seed(seed).packed() }
}

#[test]
fn streaming_loads_keep_every_promise() {
    keep_every_promise(streaming, 40, &["sim: read a stream", "sim: read a stream that was held"]);
}

#[test]
fn trusting_the_lookup_of_a_held_stream_is_caught() {
    assert!(is_caught(streaming, Guard::HeldStreams, Promise::RightBytes));
}

fn in_ranges(seed: u64) -> Plan {
    Plan {
        max_object_bytes: 1_400_000,
        disk_bytes: 8 << 20,
        keys: 8,
        call_gap: Duration::from_millis(150),
        roomy: false,
        nodes: 3,
        stalls: 0.03,
        peers: !seed.is_multiple_of(3),
        recomputes: seed.is_multiple_of(2),
        encrypts: seed % 4 == 1,
        ..Plan::from_seed(seed)
    }
}

#[test]
fn blocks_that_are_read_in_ranges_keep_every_promise() {
    let paths = [
        "client: read a block in ranges",
        "client: went back from ranges to a whole block",
        "client: read from a peer",
        "client: left a slow copy",
        "sim: a peer sent a chunk of another range",
    ];
    keep_every_promise(in_ranges, 40, &paths);
}

#[test]
fn taking_part_of_a_block_for_a_hit_is_caught() {
    assert!(is_caught(in_ranges, Guard::WholeBlocks, Promise::RightBytes));
}

#[test]
fn taking_a_chunk_of_another_range_is_caught() {
    assert!(is_caught(in_ranges, Guard::OwnRange, Promise::RightBytes));
}
