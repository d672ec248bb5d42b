//! The oracle notices when a rule of pins is broken.

use std::time::Duration;

use kvkeep_protocol::probe::Guard;
use kvkeep_sim::{Plan, Promise, run};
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
