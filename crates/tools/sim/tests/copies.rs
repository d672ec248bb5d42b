//! Disks are restored and cloned as files, also together with the masters' folders.

use kvkeep_protocol::probe::Guard;
use kvkeep_sim::{Fault, Plan, Promise, run};
use rayon::prelude::*;

fn plan(seed: u64) -> Plan {
    Plan { copies_files: true, ..Plan::from_seed(seed) }
}

#[test]
fn copied_files_keep_every_promise() {
    let reports: Vec<_> = (0..60).into_par_iter().map(|seed| run(plan(seed).turning_back(), &[])).collect();
    for (seed, report) in reports.iter().enumerate() {
        assert_eq!(report.violation, None, "kvkeep-sim --copy-files --turn-back --replay {seed}");
    }
    for path in ["sim: put a disk file back with the masters", "node: took a new id", "answer: hit"] {
        assert!(reports.iter().filter(|report| report.reached.contains_key(path)).count() > 15, "{path}");
    }
}

/// K7.
#[test]
fn a_copy_that_vouches_for_the_masters_is_caught() {
    let plan = |seed| Plan { faults: vec![Fault::TurnBack], ..plan(seed) };
    let is_caught = |&seed: &u64| {
        run(plan(seed), &[Guard::CopyIsAnotherDisk]).violation.is_some_and(|it| it.promise == Promise::RightBytes)
    };
    let seed = (0..200).into_par_iter().find_first(is_caught).expect("no seed noticed");
    assert_eq!(run(plan(seed), &[]).violation, None, "seed {seed} fails with every guard whole");
}
