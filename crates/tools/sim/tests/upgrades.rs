//! Every promise holds through rolling upgrades, and no server is in service at a level that it does not support.

use kvkeep_protocol::probe::Guard;
use kvkeep_sim::{Plan, Promise, run};
use rayon::prelude::*;

fn plan(seed: u64) -> Plan {
    Plan { upgrades: true, ..Plan::from_seed(seed) }
}

#[test]
fn servers_that_are_put_back_as_an_upgrade_finishes_break_no_promise() {
    let reports: Vec<_> = (0..200).into_par_iter().map(|seed| run(plan(seed), &[])).collect();
    for (seed, report) in reports.iter().enumerate() {
        assert_eq!(report.violation, None, "kvkeep-sim --upgrades --replay {seed}");
    }
    for path in [
        "upgrade: finished",
        "upgrade: a master stopped for its release",
        "master: refused a release that is too old",
        "catalog: a mount overtook a raise of the level",
    ] {
        assert!(reports.iter().filter(|report| report.reached.contains_key(path)).count() > 5, "{path}");
    }
}

#[test]
fn a_mount_and_a_raise_that_ignore_each_other_are_caught() {
    for guard in [Guard::RaiseChecksMounts, Guard::MountChecksLevelAgain] {
        let violation = |seed| run(Plan { faults: Vec::new(), ..plan(seed) }, &[guard]).violation;
        assert!((0..200).into_par_iter().filter_map(violation).any(|it| it.promise == Promise::Levels), "{guard:?}");
    }
}
