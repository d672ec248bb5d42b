//! `kvkeep bench io`.

use std::fs;

use kvkeep::Cause;

use crate::{
    common::starvation::{CLIENT_FOUND_SILENCE, SILENCE_FILTER, Starvation, report_excuse},
    support::*,
};

const SMALL: [&str; 10] =
    ["--sizes", "300KB", "--clients", "2", "--working-set", "12MB", "--round-size", "3MB", "--rounds", "2"];

/// The benchmark tries each call once, and rightly fails if a node got no CPU for a second. That alone earns a second run,
/// and only if a log shows the silence. Without a rig it starts a cluster, whose logs go with it.
fn unless_starved(rig: Option<&Rig>, arguments: &[&str]) -> Ran {
    let filter = format!("warn,{SILENCE_FILTER}");
    let arguments = [arguments, &["--log", &filter]].concat();
    let run = || rig.map_or_else(|| kvkeep(&arguments), |rig| rig.run(&arguments));
    let starvation = rig.map(|rig| Starvation::watch(rig));
    let ran = run();
    let causes: Vec<String> = match serde_json::from_str::<serde_json::Value>(&ran.out) {
        Ok(report) => {
            let rows = report["rows"].as_array().unwrap();
            rows.iter().flat_map(|row| row["failures"].as_object().unwrap().keys().cloned()).collect()
        }
        Err(_) => ran.out.lines().filter_map(|line| Some(line.split_once(" failed: ")?.1.into())).collect(),
    };
    let excuses = [Cause::Offline, Cause::Unreachable].map(|cause| cause.to_string());
    let may_be_starved = !causes.is_empty() && causes.iter().all(|cause| excuses.contains(cause));
    let by_client = ran.error.lines().find(|line| line.contains(CLIENT_FOUND_SILENCE)).map(String::from);
    let is_only_offline = causes.iter().all(|cause| *cause == Cause::Offline.to_string());
    match by_client.or_else(|| starvation.filter(|_| is_only_offline)?.evidence(Cause::Offline)) {
        Some(evidence) if may_be_starved && ran.error.contains(" 0 bytes were wrong") => {
            report_excuse(&format!("{ran:?}"), &evidence);
            run()
        }
        _ => ran,
    }
}

#[test]
fn it_moves_every_byte_measures_the_limits_and_cleans_up() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let own = ["bench", "io", "--json", "--nodes", "2", "--dir", dir.path().to_str().unwrap()];
    let report = unless_starved(None, &[&own[..], &SMALL].concat()).json();
    let rows = report["rows"].as_array().unwrap();
    assert_eq!(rows.iter().map(|row| &row["operation"]).collect::<Vec<_>>(), ["fill", "get", "put"]);
    assert!(rows.iter().all(|row| row["wrong_bytes"] == 0 && row["slowest_round"].as_f64() > Some(0.0)), "{report}");
    assert!(report["limits"]["disk_write"].as_f64() > Some(0.0));
    assert_eq!(fs::read_dir(dir.path())?.count(), 0);
    kvkeep(["bench", "io", "--working-set", "1MB"]).fails(1, "--working-set");
    Ok(())
}

#[test]
fn it_leaves_nothing_on_a_running_cluster() -> Result<()> {
    let rig = Rig::with(spec(2))?;
    unless_starved(Some(&rig), &[&["bench", "io"][..], &SMALL].concat()).succeeds();
    assert_eq!(rig.dump()?.len(), 0);
    rig.finish()
}

#[test]
fn it_sustains_gets_at_each_rate_and_refuses_a_start_that_has_passed() -> Result<()> {
    let rig = Rig::with(spec(2))?;
    let sustain = [&["bench", "io", "--sustain", "1s"][..], &SMALL[..8]].concat();
    let report = unless_starved(Some(&rig), &[&sustain[..], &["--rates", "0,12MB", "--json"]].concat()).json();
    let rates: Vec<_> = report["rows"].as_array().unwrap().iter().map(|row| row["gb_per_second"].as_f64()).collect();
    assert!(rates.len() == 3 && rates.iter().all(|rate| *rate > Some(0.0)), "{report}");
    // Each client's third batch is the last that can be due.
    assert!(rates[2] < Some(0.0145), "{report}");
    rig.run(&[&sustain[..], &["--start-at", "1"]].concat()).fails(1, "--start-at");
    assert_eq!(rig.dump()?.len(), 0);
    rig.finish()
}

#[test]
#[ignore = "needs root and iproute2"]
fn as_root_bodies_cross_a_shaped_link_and_no_faster() {
    let deployed = ["bench", "io", "--json", "--link", "400Mbit", "--bodies", "random", "--disks-per-node", "2"];
    let report = kvkeep([&deployed[..], &SMALL].concat()).json();
    assert!(report["limits"]["tcp"].as_f64().unwrap() < 0.051, "{report}");
    for row in report["rows"].as_array().unwrap() {
        assert!(row["wrong_bytes"] == 0 && row["wire_bytes_per_byte"].as_f64() > Some(1.0), "{report}");
    }
}

#[test]
fn a_flood_that_the_nodes_can_serve_is_wholly_usable() {
    for call in ["load-prefix", "get-many", "save-prefix"] {
        let flags = "bench stress flood --json --rate 10 --duration 1s --timeout 60s --clients 2 --nodes 2 --prefixes 3 \
                     --blocks 3 --block-size 300001 --disk-size 64MiB --bodies bfloat16 --calls";
        assert_eq!(kvkeep(flags.split_whitespace().chain([call])).json()["of_asked"], 1.0);
    }
}
