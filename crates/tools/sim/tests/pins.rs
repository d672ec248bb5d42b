//! The oracle notices when a rule of pins or keeps is broken.

use std::time::Duration;

use kvkeep_protocol::probe::Guard;
use kvkeep_sim::{Fault, Plan, Promise, run, run_saved_again};
use rayon::prelude::*;

fn caught(guard: Guard, detail: &str) {
    // Full disks, busy clients and a slow log, so that victims are chosen while pins are on their way.
    let plan = |seed| Plan {
        pins_often: true,
        faults: Vec::new(),
        masters: 3,
        clients: 4,
        keys: 64,
        roomy: false,
        removes: true,
        disk_bytes: 96 << 10,
        max_object_bytes: 20_000,
        call_gap: Duration::from_millis(10),
        delay: Duration::from_millis(8),
        ..Plan::from_seed(seed)
    };
    let is_caught = |&seed: &u64| {
        run(plan(seed), &[guard])
            .violation
            .is_some_and(|it| it.promise == Promise::Pinned && it.detail.contains(detail))
    };
    let seed = (0..400).into_par_iter().find_first(is_caught).expect("no seed noticed");
    println!("{guard:?} was caught by seed {seed}");
    assert_eq!(run(plan(seed), &[]).violation, None, "seed {seed} fails with every guard whole");
}

#[test]
fn pinning_past_the_bound_is_caught() {
    caught(Guard::PinsFit, "may hold");
}

#[test]
fn telling_the_policy_of_a_pin_only_from_the_log_is_caught() {
    caught(Guard::PolicyHearsPinsFirst, "evicted while it was pinned");
}

#[test]
fn keeps_are_granted_hold_and_end_under_all_faults() {
    let plan = |seed| Plan { keeps: true, ..Plan::from_seed(seed) };
    let reports: Vec<_> = (0..40)
        .into_par_iter()
        .map(|seed| run(if seed % 2 == 0 { plan(seed) } else { plan(seed).packed() }, &[]))
        .collect();
    reports.iter().enumerate().for_each(|(seed, report)| assert_eq!(report.violation, None, "seed {seed}"));
    for (path, least) in [
        ("oracle: a block was kept", 1000),
        ("oracle: a keep was ended", 100),
        ("master: a keep did not fit its bound", 100),
        ("master: a put took over a keep", 1),
    ] {
        assert!(reports.iter().filter_map(|it| it.reached.get(path)).sum::<u64>() >= least, "{path}");
    }
}

#[test]
fn keeping_a_tail_without_its_head_or_by_a_clock_that_has_jumped_is_caught() {
    for (guard, faults) in [(Guard::KeepCoversChain, vec![]), (Guard::KeepsOutwaitJumps, vec![Fault::ClockJump])] {
        let plan = |seed| Plan {
            keeps: true,
            masters: 3,
            wrong_clock: Some(0),
            faults: faults.clone(),
            ..Plan::from_seed(seed)
        };
        let is_caught = |&seed: &u64| run(plan(seed), &[guard]).violation.is_some_and(|it| it.promise == Promise::Kept);
        let seed = (0..100).find(is_caught).expect("no seed noticed");
        println!("{guard:?} was caught by seed {seed}");
        assert_eq!(run(plan(seed), &[]).violation, None, "seed {seed} fails with every guard whole");
    }
}

/// Hosts come and go beside a lender, while the clients save whatever they could not load.
fn saving_again(seed: u64) -> Plan {
    let plan = Plan {
        saves_again: true,
        keeps: !seed.is_multiple_of(3),
        pins_often: seed % 3 < 2,
        nodes: 5,
        lender: true,
        roomy: false,
        removes: false,
        keys: 16,
        disk_bytes: 512 << 10,
        max_object_bytes: 20_000,
        fault_gap: Duration::from_millis(500),
        faults: vec![Fault::Kill, Fault::Freeze, Fault::Isolate],
        ..Plan::from_seed(seed)
    };
    if seed.is_multiple_of(2) { plan } else { plan.packed() }
}

/// B1101.
#[test]
fn what_is_saved_again_loses_no_keep_pin_or_copy() {
    let reports: Vec<_> = (0..40).into_par_iter().map(|seed| run(saving_again(seed), &[])).collect();
    reports.iter().enumerate().for_each(|(seed, report)| assert_eq!(report.violation, None, "seed {seed}"));
    let saved_again = reports.iter().filter_map(|it| it.reached.get("oracle: a kept or pinned block was saved again"));
    let saved_again: u64 = saved_again.sum();
    println!("{saved_again} kept or pinned blocks were saved again");
    assert!(saved_again >= 50);
}

#[test]
fn a_save_that_weakens_the_keep_or_pin_of_a_hidden_block_is_caught() {
    for guard in [Guard::HeirTakesPin, Guard::HeirStaysOnNodes] {
        let is_caught =
            |seed| run(saving_again(seed), &[guard]).violation.is_some_and(|it| it.detail.contains("was saved again"));
        assert!((0..400).into_par_iter().any(is_caught), "no seed noticed {guard:?}");
    }
}

/// Random faults seldom hide both copies of a block, so this has a scene of its own.
#[test]
fn a_save_that_leaves_a_hidden_block_fewer_copies_is_caught_at_every_seed() {
    (0..10).into_par_iter().for_each(|seed| {
        let violation = run_saved_again(seed, &[Guard::HeirTakesCopies]);
        assert!(
            violation.as_ref().is_some_and(|it| it.detail.contains("was saved again")),
            "seed {seed}: {violation:?}"
        );
        assert_eq!(run_saved_again(seed, &[]), None, "seed {seed}");
    });
}
