//! `kvkeep chaos`, briefly. Each command fails by itself on a broken promise.

use std::fs;

use crate::support::*;

fn run(arguments: &[&str]) -> serde_json::Value {
    let verdict = kvkeep([&["chaos", "--json", "--duration", "8s", "--min-hits", "50"], arguments].concat()).json();
    assert!(verdict["faults"].as_u64() > Some(0) && verdict["dumps"].as_u64() > Some(0), "{verdict}");
    assert_eq!(verdict["read_back"], 2048);
    assert!(verdict["packed_runs"].as_u64() > Some(0), "{verdict}");
    verdict
}

#[test]
fn no_saved_object_vanishes_under_random_faults() {
    assert_eq!(run(&["--seed", "1"])["saw_eviction"], false);
}

#[test]
fn no_wrong_value_is_read_under_random_faults_and_eviction() {
    assert_eq!(run(&["--seed", "2", "--evicting"])["evicting"], true);
}

#[test]
fn no_kept_object_is_evicted_under_random_faults_while_workers_save_again() {
    assert!(run(&["--seed", "6", "--evicting", "--keeps"])["kept"].as_u64() > Some(0));
}

#[test]
fn no_value_returns_when_most_masters_go_back_in_time() {
    run(&["--seed", "3", "--turn-back"]);
}

#[test]
fn no_promise_breaks_while_whole_racks_are_away() {
    run(&["--seed", "4", "--racks", "3"]);
}

#[test]
fn no_promise_breaks_for_encrypted_objects() {
    run(&["--seed", "5", "--encrypt"]);
}

#[test]
fn stale_readers_get_no_foreign_byte_while_slots_are_reused() {
    let report = kvkeep(["chaos", "race", "--json", "--duration", "4s", "--writers", "2", "--readers", "2"]).json();
    assert!(report["wrong_buffers"] == 0 && report["stale_reads"].as_u64() > Some(0), "{report}");
}

#[test]
fn a_crowd_tells_its_two_clients_calls_apart() -> Result<()> {
    let rig = Rig::new(2)?;
    // At equal rates, both clients have tickets of the same numbers in flight.
    let rates = ["--lookups", "2000", "--puts", "2000", "--gets", "0"];
    let crowd = ["chaos", "crowd", "--json", "--duration", "500ms", "--masters", &rig.masters_flag()];
    let report = kvkeep([&crowd[..], &rates].concat()).json();
    for tally in [&report["lookups"], &report["puts"]] {
        assert!(tally["answered"].as_u64() > Some(0) || tally["unavailable"].as_u64() > Some(0), "{report}");
    }
    rig.finish()
}

#[test]
fn the_checker_notices_a_real_loss_unless_told_of_it() -> Result<()> {
    let mut rig = Rig::new(2)?;
    let (out, masters) = (rig.path("history").to_str().unwrap().to_owned(), rig.masters_flag());
    let load = |more: &[&str]| {
        kvkeep([&["chaos", "load", "--masters", &masters, "--out", &out, "--keys", "256"], more].concat()).succeeds()
    };
    let check = |more: &[&str]| kvkeep([&["chaos", "check", &out, "--min-hits", "1"], more].concat());
    let status = loop {
        load(&["--duration", "1s"]);
        let status = rig.wait_for("a primary", |_| true)?;
        if status.namespaces.iter().all(|disk| disk.objects > 50) {
            break status;
        }
    };
    check(&[]).succeeds();

    let lost = status.namespaces.iter().find(|disk| disk.address == rig.nodes[0].address).unwrap().id.to_string();
    rig.nodes[0].kill();
    rig.wait_for("the disk to be dormant", |status| status.namespaces.iter().any(|disk| disk.state == Dormant))?;
    load(&["--duration", "0s", "--read-back", "0s"]);
    assert!(check(&[]).fails(1, "failed its check").contains("vanished"));
    check(&["--lost", &lost]).succeeds();

    fs::write(rig.path("history/notes.jsonl"), "{}\n")?;
    check(&[]).fails(1, "not a chaos history");
    rig.finish()
}
