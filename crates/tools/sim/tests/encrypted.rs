//! Every promise holds for clients that encrypt, even beside peers that forge, and each broken guard of theirs is caught.

use kvkeep_protocol::probe::Guard;
use kvkeep_sim::{Plan, Promise, run};
use rayon::prelude::*;

fn plan(seed: u64) -> Plan {
    Plan { encrypts: true, ..Plan::from_seed(seed) }.packed()
}

#[test]
fn encrypted_runs_keep_every_promise() {
    let reports: Vec<_> = (0..60).into_par_iter().map(|seed| run(plan(seed), &[])).collect();
    for (seed, report) in reports.iter().enumerate() {
        assert_eq!(report.violation, None, "kvkeep-sim --encrypt --packed --replay {seed}");
    }
    for path in [
        "oracle: a chunk was encrypted",
        "oracle: several blocks were saved as a run",
        "sim: decoded a compressed chunk",
        "sim: loaded from the local cache",
        "answer: hit",
    ] {
        assert!(reports.iter().filter(|report| report.reached.contains_key(path)).count() > 2, "{path}");
    }
}

/// Only a peer forges chunks, and most seeds draw none.
#[test]
fn they_keep_them_beside_peers_that_forge() {
    let reports: Vec<_> = (0..60).into_par_iter().map(|seed| run(Plan { peers: true, ..plan(seed) }, &[])).collect();
    for (seed, report) in reports.iter().enumerate() {
        assert_eq!(report.violation, None, "seed {seed}");
    }
    let forged = reports.iter().filter(|report| report.reached.contains_key("client: a chunk failed its tag")).count();
    assert!(forged > 2, "{forged}");
}

#[test]
fn a_repeated_nonce_and_an_unchecked_tag_are_caught() {
    for (guard, promise) in [(Guard::FreshNonces, Promise::Private), (Guard::TagChecked, Promise::OwnBytes)] {
        let plan = |seed| Plan { peers: true, ..plan(seed) };
        let seed = (0..100).find(|&seed| run(plan(seed), &[guard]).violation.is_some_and(|it| it.promise == promise));
        assert_eq!(run(plan(seed.expect("some seed shows it")), &[]).violation, None, "{guard:?}");
    }
}
