//! Every promise holds for streaming loads, and each broken guard of theirs is caught.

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
