//! `kvkeep demo`, `bench replay` and `bench recovery`.

use std::fs;

use crate::support::*;

/// For tests that count hits exactly. On a busy machine a load would otherwise end after its 100 ms.
const PATIENT: &str = "--no-recompute-rate";

#[test]
fn the_demo_survives_its_failover_and_cleans_up() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let report = kvkeep(["demo", "--json", "--duration", "6s", "--dir", dir.path().to_str().unwrap()]).json();
    assert_eq!((&report["wrong_bytes"], &report["overlaps"]), (&0.into(), &0.into()));
    assert!(report["hit_blocks"].as_u64() > Some(0) && report["fault"]["first_put_ms"].is_f64(), "{report}");
    assert_eq!(fs::read_dir(dir.path())?.count(), 0);
    Ok(())
}

#[test]
fn a_trace_hits_what_it_should_on_a_running_cluster() -> Result<()> {
    let rig = Rig::with(spec(2))?;
    let trace = rig.path("trace.jsonl").to_str().unwrap().to_owned();
    let replay = |more: &[&str]| {
        rig.run(&[&["bench", "replay", "--trace", &trace, "--workers", "1", "--json", PATIENT], more].concat())
    };
    let lines = [r#"{"timestamp": 0, "hash_ids": [1, 2, 3]}"#, r#"{"timestamp": 10, "hash_ids": [1, 2, 4, 5]}"#];
    fs::write(&trace, format!("\u{feff}{}\r\n", lines.join("\r\n")))?;
    // The second run must not hit the first one's blocks.
    for size in [1000, 2000] {
        let report = replay(&["--block-size", &size.to_string()]).json();
        let figures = ["blocks", "hit_blocks", "saved_blocks", "hit_bytes", "lru_hit_bytes", "wrong_bytes"];
        assert_eq!(figures.map(|name| report[name].as_u64().unwrap()), [7, 2, 5, 2 * size, 2 * size, 0]);
        assert_eq!(report["found_on_time"], report["on_time_bytes"].as_f64().unwrap() / (2 * size) as f64);
    }

    replay(&["--fault", "kill-primary"]).fails(2, "cannot be used with");
    replay(&["--speed", "0"]).fails(2, "--speed");
    fs::write(&trace, format!("{}\nnot json\n", lines[0]))?;
    replay(&[]).fails(1, "line 2");
    rig.finish()
}

#[test]
fn a_prefix_that_cannot_come_in_time_still_counts_as_found() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let trace = dir.path().join("trace.jsonl");
    // Each save of one block takes 0.1 s. A load of all twenty would take twice a call's time.
    let chains = (0..20).map(|block| vec![block]).chain([Vec::from_iter(0..20)]);
    fs::write(&trace, String::from_iter(chains.map(|chain| format!("{{\"hash_ids\": {chain:?}}}\n"))))?;
    let flags = "bench replay --json --master-count 1 --nodes 1 --disk-size 128MiB --node-arg=--bandwidth=10MB \
                 --block-size 1MB --workers 1 --memory 64MiB --timeout 1s --trace";
    let report = kvkeep(flags.split_whitespace().chain(trace.to_str()).chain([PATIENT])).json();
    assert!(report["found_bytes"] == 20_000_000 && report["hit_bytes"].as_u64() < Some(20_000_000), "{report}");
    Ok(())
}

#[test]
fn a_trace_gives_each_request_a_real_tenant_and_a_size() -> Result<()> {
    let rig = Rig::with(spec(2))?;
    let trace = rig.path("trace.jsonl").to_str().unwrap().to_owned();
    let replay =
        || rig.run(&["bench", "replay", "--trace", &trace, "--workers", "1", "--block-size", "10", "--json", PATIENT]);
    let lines =
        [r#""tenant": "a", "block_bytes": 1000,"#, r#""tenant": "b", "block_bytes": 1000,"#, r#""tenant": "b","#, ""]
            .map(|fields| format!("{{{fields} \"hash_ids\": [1, 2]}}\n"));
    fs::write(&trace, lines.concat().repeat(2))?;
    let report = replay().json();
    // The first two use the same keys for other bodies.
    assert!(report["saved_blocks"] == 8 && report["wrong_bytes"] == 0, "{report}");
    for (tenant, bytes) in [("a", 2000), ("b", 2020), ("replay", 20)] {
        let own = &report["by_tenant"][tenant];
        assert!(own["hit_bytes"] == bytes && own["lru_hit_bytes"] == bytes, "{report}");
    }
    fs::write(&trace, format!(r#"{{"tenant": "{}", "hash_ids": [1]}}"#, "long".repeat(1000)))?;
    replay().fails(1, "cannot replay the tenant");
    rig.finish()
}

#[test]
fn generated_tenants_of_several_sizes_go_through_a_surge() {
    let flags = "bench replay --json --master-count 1 --nodes 1 --disk-size 256MiB --block-size 4KB --sessions 9 --tenants 3 \
                 --tenant-skew 0 --tenant-block-sizes 4KB,9KB --burstiness 0.5 --rate 60 --duration 3s --surge 4 \
                 --memory 64MiB --workers 8 --timeout 20s";
    let report = kvkeep(flags.split_whitespace()).json();
    for (tenant, size) in [("tenant-0", 4000), ("tenant-1", 9000), ("tenant-2", 4000)] {
        assert!(report["by_tenant"][tenant]["hit_bytes"].as_u64().is_some_and(|bytes| bytes > 0 && bytes % size == 0));
    }
    let [before, during, after] =
        ["before", "during", "after"].map(|part| report["surge"][part]["requests"].as_u64().unwrap());
    assert!(before > 0 && after > 0 && during > before + after, "{report}");
}

#[test]
fn the_recovery_benchmark_counts_what_was_kept() {
    for scenario in ["freeze-primary", "restart-lender", "everything-off"] {
        let row = kvkeep(["bench", "recovery", scenario, "--objects", "500", "--repeats", "1", "--json"]).json();
        assert_eq!(row["objects_kept"], 500);
    }
}

#[test]
#[ignore = "needs root and iproute2"]
fn as_root_a_replay_goes_on_without_a_tenth_of_its_worker_machines() {
    let flags = "bench replay --json --worker-link 1Gbit --machines 3 --clients 3 --nodes 2 --disk-size 64MiB \
                 --local-cache-size 16MiB --block-size 40KB --max-blocks 8 --sessions 4 --rate 20 --duration 2s \
                 --prefill 20 --memory 64MiB --workers 8 --timeout 20s --worker-fault";
    for fault in ["kill", "freeze", "firewall"] {
        let report = kvkeep(flags.split_whitespace().chain([fault])).json();
        assert!(report["wrong_bytes"] == 0 && report["hit_blocks"].as_u64() > Some(0), "{report}");
        assert!(report["worker_links"]["receiving"]["mean"].as_f64() > Some(0.0), "{report}");
    }
    kvkeep(["bench", "replay", "--worker-fault", "kill"]).fails(1, "needs --deployed");
}

/// Saves 30 lone blocks on three racks, reads all of them each second for 20 s, and gives the fault's report.
fn replay_on_racks(flags: &str) -> Result<serde_json::Value> {
    let dir = tempfile::tempdir()?;
    let trace = dir.path().join("trace.jsonl");
    let line = |turn: u64| format!("{{\"timestamp\": {}, \"hash_ids\": [{}]}}\n", turn * 33, turn % 30);
    fs::write(&trace, String::from_iter((0..630).map(line)))?;
    let common = "bench replay --json --nodes 3 --racks 3 --disk-size 64MiB --block-size 4KB --prefill 30 --clients 3 \
                  --memory 64MiB --workers 64 --timeout 20s --no-control --trace";
    let report = kvkeep(common.split_whitespace().chain(trace.to_str()).chain(flags.split_whitespace())).json();
    assert!(report["wrong_bytes"] == 0 && report["overlaps"] == 0, "{report}");
    Ok(report)
}

/// The lost rack's blocks had to be saved again, and loads hit after its return.
fn assert_rack_left_and_returned(report: &serde_json::Value) {
    let later_hits = &report["fault"]["after_return"]["hit_bytes"];
    assert!(report["saved_blocks"].as_u64() > Some(0) && later_hits.as_u64() > Some(0), "{report}");
}

#[test]
fn a_replay_goes_on_while_a_rack_is_killed_and_returns_empty() -> Result<()> {
    assert_rack_left_and_returned(&replay_on_racks("--fault kill-rack --return-after 4s --return-empty")?);
    kvkeep(["bench", "replay", "--fault", "kill-rack"]).fails(1, "needs --racks");
    kvkeep(["bench", "replay", "--fault", "cut-rack", "--racks", "2"]).fails(1, "needs --deployed");
    kvkeep(["bench", "replay", "--fault", "kill-node", "--return-after", "1h"]).fails(1, "under half of the run");
    Ok(())
}

#[test]
fn a_replay_goes_on_while_a_rack_is_frozen() -> Result<()> {
    assert_rack_left_and_returned(&replay_on_racks("--fault freeze-rack --return-after 6s")?);
    Ok(())
}

#[test]
fn a_replay_of_a_roll_lasts_as_long_as_the_roll() {
    let flags = "bench replay --json --nodes 3 --disk-size 64MiB --block-size 4KB --rate 30 --sessions 5 --clients 2 \
                 --memory 64MiB --workers 64 --no-control --duration 1s --fault roll --return-after 1s";
    let report = kvkeep(flags.split_whitespace()).json();
    assert!(report["seconds"].as_f64() > Some(2.0) && report["hit_blocks"].as_u64() > Some(0), "{report}");
    assert!(report["wrong_bytes"] == 0 && report["overlaps"] == 0, "{report}");
}

#[test]
fn a_replay_goes_on_through_three_faults_at_once() -> Result<()> {
    let report = replay_on_racks("--fault compound --slow-bandwidth 12MB")?;
    assert!(report["servers"]["failovers"].as_u64() > Some(0) && report["fault"]["first_get_ms"].is_f64(), "{report}");
    Ok(())
}

#[test]
fn a_replay_goes_on_through_a_wave_of_restarts() -> Result<()> {
    let report = replay_on_racks("--fault restart-wave")?;
    assert!(report["servers"]["failovers"].as_u64() > Some(0) && report["fault"]["first_get_ms"].is_f64(), "{report}");
    Ok(())
}

#[test]
#[ignore = "needs root and iproute2"]
fn as_root_a_replay_goes_on_while_a_rack_is_cut_off() -> Result<()> {
    let report =
        replay_on_racks("--rack-uplink 1Gbit --node-link 1Gbit --fault cut-rack --fault-rack 1 --return-after 6s")?;
    assert_rack_left_and_returned(&report);
    assert!(report["node_links"]["sending"]["mean"].as_f64() > Some(0.0), "{report}");
    Ok(())
}

#[test]
fn a_replay_over_several_groups_hits_as_one_group_does() {
    let flags = "bench replay --json --master-count 1 --nodes 6 --disk-size 32MiB --block-size 4KB --max-blocks 16 \
                 --sessions 20 --rate 200 --duration 2s --warmup 0s --workers 1 --groups";
    let [one, three] = ["1", "3"].map(|groups| kvkeep(flags.split_whitespace().chain([groups, PATIENT])).json());
    let hits = [&one, &three].map(|report| report["hit_blocks"].as_f64().unwrap());
    // A group that a busy machine makes late is left out of a choice.
    assert!(hits[0] > 0.0 && hits[1] > 0.6 * hits[0], "{one}\n{three}");
    assert_eq!((&three["wrong_bytes"], &three["overlaps"]), (&0.into(), &0.into()));
}
