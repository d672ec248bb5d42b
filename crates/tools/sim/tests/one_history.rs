//! The masters' rules for one history, in the production code. The model in `kvkeep-consensus` shows what each prevents.

use kvkeep_protocol::probe::Guard;
use kvkeep_sim::{Fault, Plan, Promise, run};
use rayon::prelude::*;

#[test]
fn masters_that_boot_without_their_volumes_make_a_second_cluster_only_if_they_need_no_order() {
    let reports = |broken: &[Guard]| -> Vec<_> {
        (0..30).into_par_iter().map(|seed| run(Plan::from_seed(seed).without_volumes(), broken)).collect()
    };
    let whole = reports(&[]);
    for (seed, report) in whole.iter().enumerate() {
        assert_eq!(report.violation, None, "kvkeep-sim --without-volumes --replay {seed}");
    }
    for path in ["sim: the masters booted without their volumes", "answer: hit"] {
        assert!(whole.iter().filter(|report| report.reached.contains_key(path)).count() > 15, "{path}");
    }
    let caught = reports(&[Guard::FoundingNeedsOrder]).into_iter().filter_map(|report| report.violation);
    let caught = Vec::from_iter(caught);
    assert!(caught.iter().filter(|it| it.promise == Promise::OneHistory).count() > 5, "{caught:?}");
}

/// Some seed must break a promise with these words while the guard is broken, and none while it is whole.
fn caught(guard: Guard, words: &str, plan: impl Fn(u64) -> Plan + Sync) {
    let is_caught = |&seed: &u64| run(plan(seed), &[guard]).violation.is_some_and(|it| it.detail.contains(words));
    let seed = (0..400).into_par_iter().find_first(is_caught).expect("no seed noticed");
    println!("{guard:?} was caught by seed {seed}");
    assert_eq!(run(plan(seed), &[]).violation, None, "seed {seed} fails with every guard whole");
}

fn only(seed: u64, faults: &[Fault]) -> Plan {
    Plan { faults: faults.to_vec(), ..Plan::from_seed(seed) }
}

#[test]
fn changing_seats_just_after_a_restart_is_caught() {
    caught(Guard::SeatsWait, "restarted masters", |seed| only(seed, &[Fault::Blackout, Fault::EmptyDisk]));
}

#[test]
fn electing_a_master_on_copied_folders_is_caught() {
    caught(Guard::CopyIsDamaged, "elected on copied folders", |seed| only(seed, &[Fault::TurnBack]));
}

#[test]
fn crashes_power_cuts_pauses_and_partitions_need_no_operator_once_the_witnesses_sit() {
    use Fault::*;
    let faults = [Kill, PowerCut, Blackout, Freeze, Isolate, Partition, CutOffPrimary, RestartWave, FullMaster];
    // One master's disk at a time goes bad too.
    let faults = [&faults[..], &[EmptyMaster, OldMaster, RottenMaster]].concat();
    let reports: Vec<_> = (0..100).into_par_iter().map(|seed| run(only(seed, &faults), &[])).collect();
    for (seed, report) in reports.iter().enumerate() {
        assert_eq!(report.violation, None, "seed {seed}");
        let count = |path| report.reached.get(path).copied().unwrap_or(0);
        assert_eq!(count("sim: gave up a cluster"), count("sim: a restart came before any witness sat"), "seed {seed}");
        assert_eq!(count("sim: forgot a missing witness"), 0, "seed {seed}");
    }
    assert!(reports.iter().filter(|report| report.reached.contains_key("answer: hit")).count() > 90);
}
