//! Every promise holds for each block of a run, and each broken guard of runs is caught.

use std::time::Duration;

use kvkeep_protocol::probe::Guard;
use kvkeep_sim::{Fault, Plan, run};
use rayon::prelude::*;

fn keep_every_promise(flags: &str, seeds: u64, vary: fn(Plan) -> Plan, paths: &[&str]) {
    let reports: Vec<_> =
        (0..seeds).into_par_iter().map(|seed| run(vary(Plan::from_seed(seed).packed()), &[])).collect();
    for (seed, report) in reports.iter().enumerate() {
        assert_eq!(report.violation, None, "kvkeep-sim --packed {flags} --replay {seed}");
    }
    for path in paths {
        assert!(reports.iter().filter(|report| report.reached.contains_key(path)).count() > 5, "{path}");
    }
}

#[test]
fn prompts_that_branch_race_and_return_keep_every_promise() {
    let paths = [
        "oracle: several blocks were saved as a run",
        "oracle: a block was saved again with other bounds",
        "oracle: a block was removed from its run",
        "oracle: a block of a hidden run was replaced",
        "client: a run was cut anew",
        "client: the head of a range arrived",
        "sim: loaded from the local cache",
    ];
    keep_every_promise("", 150, |plan| plan, &paths);
}

#[test]
fn no_packed_value_returns_when_the_masters_go_back_in_time() {
    keep_every_promise("--turn-back", 60, Plan::turning_back, &["sim: made a new cluster"]);
}

#[test]
fn no_pinned_run_is_evicted() {
    keep_every_promise("--pins", 40, |plan| Plan { pins_often: true, ..plan }, &["oracle: an object was pinned"]);
}

/// Some seed must show this harm with the guards broken, and none with them whole.
fn caught(guards: &[Guard], faults: &[Fault], harm: &str) {
    let plan = |seed| Plan {
        masters: 3,
        clients: 4,
        disk_bytes: 160 << 10,
        max_object_bytes: 5000,
        keys: 16,
        packs: true,
        removes: true,
        call_gap: Duration::from_millis(15),
        faults: faults.to_vec(),
        ..Plan::from_seed(seed)
    };
    let seed = (0..200).find(|&seed| run(plan(seed), guards).violation.is_some_and(|it| it.to_string().contains(harm)));
    assert_eq!(run(plan(seed.expect(harm)), &[]).violation, None, "seed {seed:?} fails with every guard whole");
}

#[test]
fn a_block_in_two_runs_is_caught() {
    caught(&[Guard::OneRunAtReserve, Guard::OneRunAtApply], &[], "joined");
}

#[test]
fn a_removed_block_that_stays_in_its_run_is_caught() {
    caught(&[Guard::DeadBlocks], &[], "which it did not hold");
}

#[test]
fn a_blocks_removal_without_a_witness_is_caught() {
    caught(&[Guard::Witnesses], &[Fault::TurnBack], "returned under");
}

#[test]
fn verifying_no_block_is_caught() {
    caught(&[Guard::NodeVerifies, Guard::ClientVerifies], &[Fault::BitRot, Fault::MisdirectedWrite], "OwnBytes");
}
