//! The oracle notices when a put evicts with no plan.

use std::time::Duration;

use kvkeep_protocol::probe::Guard;
use kvkeep_sim::{Plan, run};
use rayon::prelude::*;

#[test]
fn keeping_the_victims_of_a_failed_plan_is_caught() {
    // Full disks and busy clients, so that one copy has room made for it while another has to wait.
    let plan = |seed| Plan {
        faults: Vec::new(),
        clients: 4,
        keys: 64,
        roomy: false,
        disk_bytes: 96 << 10,
        max_object_bytes: 20_000,
        call_gap: Duration::from_millis(10),
        ..Plan::from_seed(seed)
    };
    let is_caught = |&seed: &u64| {
        run(plan(seed), &[Guard::PlanBeforeEvicting]).violation.is_some_and(|it| it.detail.contains("has evicted"))
    };
    let seed = (0..100).into_par_iter().find_first(is_caught).expect("no seed noticed");
    assert_eq!(run(plan(seed), &[]).violation, None, "seed {seed} fails with every guard whole");
}
