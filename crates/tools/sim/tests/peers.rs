//! Peers that fail in every way cost no promise, and each guard against them is needed.

use std::time::Duration;

use kvkeep_protocol::probe::Guard;
use kvkeep_sim::{Fault, Plan, Promise, run};
use rayon::prelude::*;

fn with_peers(seed: u64) -> Plan {
    Plan {
        peers: true,
        clients: 6,
        local_cache: false,
        removes: true,
        faults: vec![Fault::Kill, Fault::PowerCut, Fault::Freeze, Fault::Isolate, Fault::Partition],
        fault_gap: Duration::from_millis(700),
        ..Plan::from_seed(seed)
    }
}

#[test]
fn peers_that_fail_in_every_way_break_no_promise() {
    let reports: Vec<_> = (0..40).into_par_iter().map(|seed| run(with_peers(seed), &[])).collect();
    for (seed, report) in reports.iter().enumerate() {
        assert_eq!(report.violation, None, "seed {seed}");
    }
    for path in [
        "client: read from a peer",
        "client: a peer lacked the object",
        "client: passed over a peer",
        "client: went back from peers to the node",
        "sim: asked a node or another tenant as a peer",
        "sim: a peer evicted what it was sending",
        "sim: a peer sent a damaged chunk",
        "sim: a peer sent another object's chunk",
        "sim: a peer crawled",
    ] {
        let count: u64 = reports.iter().filter_map(|report| report.reached.get(path)).sum();
        println!("{path}: {count}");
        assert!(count > 10, "{path}: {count}");
    }
}

fn caught(guard: Guard, promise: Promise) {
    let breaks = |&seed: &u64| run(with_peers(seed), &[guard]).violation.is_some_and(|found| found.promise == promise);
    let seed = (0..400).find(breaks).expect("no seed noticed");
    println!("{guard:?} was caught by seed {seed}");
    assert_eq!(run(with_peers(seed), &[]).violation, None, "seed {seed} fails with every guard whole");
}

#[test]
fn trusting_a_peers_chunks_is_caught() {
    caught(Guard::ClientVerifies, Promise::OwnBytes);
}

#[test]
fn reading_a_held_location_from_a_peer_is_caught() {
    caught(Guard::PeersNeedLookup, Promise::RightBytes);
}

#[test]
fn taking_a_peers_miss_for_the_keys_is_caught() {
    caught(Guard::PeersAreHints, Promise::NoLoss);
}
