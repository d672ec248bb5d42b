//! Each group keeps its promises beside the others, for clients whose lists of groups differ and change.

use kvkeep_protocol::probe::Guard;
use kvkeep_sim::{Plan, Promise, run};
use rayon::prelude::*;

fn with_groups(seed: u64) -> Plan {
    let plan = Plan { groups: 2 + seed as usize % 2, shares_a_head: seed.is_multiple_of(3), ..Plan::from_seed(seed) };
    if seed % 4 == 2 { plan.packed() } else { plan }
}

#[test]
fn several_groups_break_no_promise() {
    let reports: Vec<_> = (0..24).into_par_iter().map(|seed| run(with_groups(seed), &[])).collect();
    for (seed, report) in reports.iter().enumerate() {
        assert_eq!(report.violation, None, "seed {seed}");
    }
    for path in [
        "sim: a client's file gained a group",
        "sim: a client's file retired a group",
        "sim: removed in a further group",
        "sim: the first group had the prompt",
        "sim: a further group had the prompt",
        "sim: a chain moved to another group",
    ] {
        let count: u64 = reports.iter().filter_map(|report| report.reached.get(path)).sum();
        assert!(count > 10, "{path}: {count}");
    }
}

#[test]
fn a_remove_that_skips_a_group_or_does_not_await_one_is_caught() {
    for guard in [Guard::RemoveEverywhere, Guard::RemoveAwaitsAll] {
        let is_stale = |promise| [Promise::RightBytes, Promise::NoLoss].contains(&promise);
        let breaks = |&seed: &u64| run(with_groups(seed), &[guard]).violation.is_some_and(|it| is_stale(it.promise));
        let seed = (0..50).find(breaks).expect("no seed noticed");
        assert_eq!(run(with_groups(seed), &[]).violation, None, "seed {seed} fails with every guard whole");
    }
}
