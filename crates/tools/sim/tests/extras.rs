//! Every promise holds while each object that is read earns an extra copy, and the oracle notices when one of their rules is broken.

use kvkeep_protocol::probe::Guard;
use kvkeep_sim::{Plan, run};
use rayon::prelude::*;

/// Each kind of run in turn.
fn plan(seed: u64) -> Plan {
    let plan = Plan::from_seed(seed).with_extras();
    match seed % 8 {
        0 => plan,
        1 => plan.packed(),
        2 => plan.in_racks(),
        3 => plan.resting(),
        4 => Plan { keeps: true, pins_often: true, ..plan },
        5 => Plan { upgrades: true, ..plan },
        6 => Plan { copies_files: true, ..plan }.turning_back(),
        _ => Plan { saves_again: true, ..plan.lender_first() },
    }
}

#[test]
fn extras_break_no_promise_under_any_fault() {
    let reports: Vec<_> = (0..240).into_par_iter().map(|seed| run(plan(seed), &[])).collect();
    for (seed, report) in reports.iter().enumerate() {
        assert_eq!(report.violation, None, "seed {seed}");
    }
    for path in ["oracle: an extra copy was logged", "master: dropped an extra copy"] {
        let runs = reports.iter().filter(|report| report.reached.contains_key(path)).count();
        assert!(runs > 60, "{path} in only {runs} runs");
    }
}

fn caught(guard: Guard, detail: &str, plan: fn(u64) -> Plan) {
    let is_caught = |&seed: &u64| run(plan(seed), &[guard]).violation.is_some_and(|it| it.detail.contains(detail));
    let seed = (0..200).into_par_iter().find_first(is_caught).expect("no seed noticed");
    assert_eq!(run(plan(seed), &[]).violation, None, "seed {seed} fails with every guard whole");
}

#[test]
fn extras_that_fill_the_disks_are_caught() {
    caught(Guard::ExtrasKeepToAFifth, "past a fifth", |seed| Plan::from_seed(seed).with_extras());
}
