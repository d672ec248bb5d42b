//! Recoveries beside masters that still run.

use std::time::Duration;

use kvkeep_protocol::probe::Guard;
use kvkeep_sim::{Fault, Plan, run};
use rayon::prelude::*;

/// Some seed must break the promise with these words while the guard is broken, and not with it whole.
fn caught(guard: Guard, words: &str) {
    let plan = |seed| Plan {
        masters: 3,
        nodes: 2 + seed as usize % 2,
        faults: vec![Fault::TurnBack],
        faults_for: Duration::from_secs(6),
        ..Plan::from_seed(seed)
    };
    let is_caught = |&seed: &u64| run(plan(seed), &[guard]).violation.is_some_and(|it| it.detail.contains(words));
    let seed = (0..400).into_par_iter().find_first(is_caught).expect("no seed noticed");
    println!("{guard:?} was caught by seed {seed}");
    assert_eq!(run(plan(seed), &[]).violation, None, "seed {seed} fails with every guard whole");
}

#[test]
fn recovering_without_the_witnesses_is_caught() {
    caught(Guard::RecoveryFences, "left the absent masters their witnesses");
}

#[test]
fn leading_on_beside_a_recovered_disk_is_caught() {
    caught(Guard::StandDown, "leads on");
}

#[test]
fn serving_on_without_a_member_and_most_witnesses_is_caught() {
    caught(Guard::Tenure, "serves beside a recovered one");
}
