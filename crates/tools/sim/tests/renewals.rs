//! Clients that renew times to live keep every promise, and a renewal that goes too far is caught.

use std::time::Duration;

use kvkeep_protocol::probe::Guard;
use kvkeep_sim::{Plan, Promise, run};
use rayon::prelude::*;

fn renewing(seed: u64) -> Plan {
    let plan = Plan { renews: true, keeps: seed.is_multiple_of(3), ..Plan::from_seed(seed) };
    if seed.is_multiple_of(2) { plan.packed() } else { plan }
}

#[test]
fn renewals_keep_every_promise() {
    let reports: Vec<_> = (0..60).into_par_iter().map(|seed| run(renewing(seed), &[])).collect();
    for (seed, report) in reports.iter().enumerate() {
        assert_eq!(report.violation, None, "seed {seed}");
    }
    let renewed = reports.iter().filter(|report| report.reached.contains_key("catalog: renewed a time to live"));
    assert!(renewed.count() > 40);
}

#[test]
fn renewing_a_plain_ttl_is_caught() {
    let plan = |seed| Plan { call_gap: Duration::from_millis(15), ..renewing(seed) };
    let promise = |seed| run(plan(seed), &[Guard::PlainTtlStands]).violation.map(|it| it.promise);
    assert!((0..100).any(|seed| promise(seed) == Some(Promise::Erased)));
}

#[test]
fn renewing_an_expired_object_is_caught() {
    let plan = |seed| Plan { call_gap: Duration::from_millis(15), ..renewing(seed) };
    let promise = |seed| run(plan(seed), &[Guard::ExpiryIsFinal]).violation.map(|it| it.promise);
    assert!((0..100).any(|seed| promise(seed) == Some(Promise::Erased)));
}
