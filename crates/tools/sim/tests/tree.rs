//! Every master keeps one tree of objects, and the oracle notices if one does not.

use kvkeep_protocol::probe::Guard;
use kvkeep_sim::{Plan, Promise, run};
use rayon::prelude::*;

fn plan(seed: u64) -> Plan {
    Plan { keeps: true, saves_again: true, ..Plan::from_seed(seed) }.in_racks()
}

#[test]
fn the_tree_follows_the_records_through_faults() {
    for (seed, report) in (0..60).into_par_iter().map(|seed| (seed, run(plan(seed), &[]))).collect::<Vec<_>>() {
        assert_eq!(report.violation, None, "kvkeep-sim --keeps --save-again --racks --replay {seed}");
        assert!(report.reached["oracle: checked a master's tree"] > 0, "seed {seed}");
    }
}

#[test]
fn a_copy_or_a_child_outside_its_chain_is_caught() {
    for guard in [Guard::CopiesShareLinks, Guard::SnapshotsHoldLinks, Guard::OrphansAreLinkedAgain] {
        let violation = |seed| run(plan(seed), &[guard]).violation;
        assert!((0..60).into_par_iter().filter_map(violation).any(|it| it.promise == Promise::Chains), "{guard:?}");
    }
}
