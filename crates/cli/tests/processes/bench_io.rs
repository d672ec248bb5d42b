//! `kvkeep bench io`.

use std::fs;

use crate::support::*;

const SMALL: [&str; 10] =
    ["--sizes", "300KB", "--clients", "2", "--working-set", "12MB", "--round-size", "3MB", "--rounds", "2"];

#[test]
fn it_moves_every_byte_measures_the_limits_and_cleans_up() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let own = ["bench", "io", "--json", "--nodes", "2", "--dir", dir.path().to_str().unwrap()];
    let report = kvkeep([&own[..], &SMALL].concat()).json();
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
    rig.run(&[&["bench", "io"][..], &SMALL].concat()).succeeds();
    assert_eq!(rig.dump()?.len(), 0);
    rig.finish()
}

#[test]
fn it_sustains_gets_at_each_rate_and_refuses_a_start_that_has_passed() -> Result<()> {
    let rig = Rig::with(spec(2))?;
    let sustain = [&["bench", "io", "--sustain", "1s"][..], &SMALL[..8]].concat();
    let report = rig.run(&[&sustain[..], &["--rates", "0,12MB", "--json"]].concat()).json();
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

#[test]
fn prefixes_in_blocks_of_any_size_load_whole_from_nodes_and_from_the_local_cache() {
    let flags = "bench stress block-sizes --duration 100ms --timeout 60s --nodes 2 --prefixes 2 --blocks 2 --block-size 1MB \
                 --other-sizes 300001,112KiB,6450 --disk-size 64MiB --bodies bfloat16";
    for more in [None, Some("--local-cache-size=64MiB")] {
        kvkeep(flags.split_whitespace().chain(more)).succeeds();
    }
}
