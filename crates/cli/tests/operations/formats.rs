//! Whole clusters' files, in each version of the formats, must open in every later build. The scripts in
//! `tests/fixtures` made them.

use std::{
    collections::BTreeSet,
    fs,
    path::Path,
    process::Command,
    time::{Duration, UNIX_EPOCH},
};

use kvkeep::{Client, Status};
use kvkeep_cluster::{Cluster, Port, Spec};
use kvkeep_master_server::identity;
use kvkeep_protocol::{
    TenantId,
    admin::{
        ClusterStatus,
        NamespaceState::{Dormant, Open},
        StoredExtent,
    },
};

use crate::support::*;

/// A master's name is in its files. It is never dialled, since the address that leads to it is given.
const MASTER: &str = "stored.invalid:7100";
const VERSIONS: [u8; 9] = [1, 2, 3, 6, 7, 8, 9, 10, 11];

/// The master's folder passes for the original, as at an upgrade in place.
pub fn unpack(fixture: &str, into: &Path) {
    unpack_as_copies(fixture, into);
    if into.join("master").join(identity::FILE).exists() {
        identity::renew(&into.join("master")).unwrap();
    }
}

fn unpack_as_copies(fixture: &str, into: &Path) {
    let archive = format!("{}/tests/fixtures/{fixture}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    assert!(Command::new("tar").args(["-xzf", &archive, "-C"]).arg(into).status().unwrap().success());
}

fn open_fixture(name: &str) -> Site {
    let mut site = plan_stored(name);
    site.cluster.start_all().unwrap();
    site.cluster.wait_ready().unwrap();
    site
}

fn open_stored(version: u8) -> Site {
    let mut site = plan_stored(&format!("version-{version}"));
    // Its records are compared with those that were stored.
    site.cluster.masters[0].argv.push("--extra-copies=0".into());
    // These files would know that they are copies.
    for file in site.cluster.nodes.iter().map(|node| &node.data).filter(|_| version >= 11) {
        let born = fs::metadata(file).unwrap().created().unwrap_or(UNIX_EPOCH).duration_since(UNIX_EPOCH).unwrap();
        let disk = kvkeep_node::MemoryDisk::from_image(fs::read(file).unwrap());
        kvkeep_node::forge_stamp(&disk, born.as_nanos() as u64).unwrap();
        fs::write(file, disk.image()).unwrap();
    }
    site.cluster.start_all().unwrap();
    site.cluster.wait_ready().unwrap();
    if version < 6 {
        resume(&site);
    }
    site
}

/// The folders of 0.3.0 and before name no witnesses.
fn resume(site: &Site) {
    site.run(&["resume", "--masters-are-current"]).succeeds();
}

fn plan_stored(version: &str) -> Site {
    let mut cluster = Cluster::plan(Spec { disk_size: 4 << 20, tenants: vec!["acme".into()], ..spec(1, 2) }).unwrap();
    unpack(version, cluster.dir());
    fs::rename(cluster.dir().join("master"), &cluster.masters[0].data).unwrap();
    plan_as_stored(&mut cluster);
    Site { cluster }
}

pub fn plan_as_stored(cluster: &mut Cluster) {
    let argv = &mut cluster.masters[0].argv;
    let masters = argv.iter().position(|word| word == "--masters").unwrap();
    argv.splice(masters..masters + 2, ["--advertise".into(), MASTER.into()]);
}

#[track_caller]
fn assert_holds(site: &Site, tenant: &str, key: &str, size: usize) {
    assert_holds_in(&site.client(tenant), key, size);
}

#[track_caller]
pub fn assert_holds_in(client: &Client, key: &str, size: usize) {
    let lines = (0..size).step_by(64).flat_map(|at| format!("{:<63}\n", format!("{key} {at}")).into_bytes());
    assert!(client.get(key).unwrap() == Some(lines.take(size).collect()), "{key}");
}

fn assert_whole(site: &Site) {
    (1..18).step_by(2).for_each(|n| assert_holds(site, "acme", &format!("filler {n}"), 200_000));
    assert_holds(site, "acme", "scattered", 1_000_000);
    for place in ["snapshot", "log"] {
        for (name, size) in [("byte", 1), ("pinned", 5000), ("lasting", 5000), ("twice", 270_000)] {
            assert_holds(site, "acme", &format!("{place} {name}"), size);
        }
        assert_holds(site, "rival", &format!("{place} byte"), 2);
    }
    for key in ["filler 0", "removed later", "expired"] {
        assert_eq!(site.client("acme").get(key).unwrap(), None, "{key}");
    }
    let quotas = site.cluster.status().unwrap().tenants.into_iter().map(|tenant| (tenant.id, tenant.quota));
    assert!(quotas.eq([(TenantId::of("acme"), Some(1 << 30)), (TenantId::of("rival"), Some(2 << 30))]));
}

/// Objects of each type that the codec knows, which the fixture lists with their checksums.
fn assert_holds_floats(site: &Site) {
    let dir = site.cluster.dir();
    let client = site.client("acme");
    let listed = fs::read_to_string(dir.join("floats.sha256")).unwrap();
    assert_eq!(listed.lines().count(), 12);
    for line in listed.lines() {
        let (_, key) = line.split_once("  ").unwrap();
        fs::write(dir.join(key), client.get(key).unwrap().expect(key)).unwrap();
    }
    let mut check = Command::new("sha256sum");
    assert!(check.args(["--check", "--quiet", "floats.sha256"]).current_dir(dir).status().unwrap().success());
    let status = site.cluster.status().unwrap();
    assert!(status.used < status.uncompressed, "the stored objects are compressed");
}

#[test]
fn a_cluster_of_version_1_opens_whole_and_again_after_new_writes() {
    opens_and_opens_again(1, assert_whole);
}

#[test]
fn clusters_of_later_versions_open_whole_and_again_after_new_writes() {
    for &version in &VERSIONS[1..] {
        opens_and_opens_again(version, |site| {
            assert_whole(site);
            assert_holds_floats(site);
        });
    }
}

#[test]
fn stored_runs_and_encrypted_bodies_open_whole() {
    let mut cluster = Cluster::plan(Spec { disk_size: 32 << 20, ..spec(1, 1) }).unwrap();
    unpack("version-10-runs", cluster.dir());
    fs::rename(cluster.dir().join("master"), &cluster.masters[0].data).unwrap();
    plan_as_stored(&mut cluster);
    let mut site = Site { cluster };
    site.cluster.start_all().unwrap();
    site.cluster.wait_ready().unwrap();
    for (tenant, encrypt) in [("plain", false), ("encrypted", true)] {
        let client = Client::new(kvkeep::Config { encrypt, ..site.config(tenant) }).unwrap();
        for place in ["snapshot", "log"] {
            (0..40).filter(|&n| n != 30).for_each(|n| assert_holds_in(&client, &format!("{place} {n}"), 3000));
            assert_eq!(client.get(format!("{place} 30")).unwrap(), None);
            assert_holds_in(&client, &format!("{place} lone"), 300_000);
        }
    }
}

#[test]
fn a_restored_disk_of_6b3d1a5_and_its_original_each_still_serve_what_they_hold() {
    let files = [("node-0.disk", &["moved", "meanwhile"][..]), ("original.disk", &["moved", "in its place", "late"])];
    for folder in ["master", "master-with-snapshot"] {
        let mut site = plan_stored("version-7-restored-disk");
        let dir = site.cluster.dir().to_owned();
        if folder != "master" {
            site.cluster.masters[0].restore_copy(&dir.join(folder)).unwrap();
        }
        files.iter().for_each(|(file, _)| fs::rename(dir.join(file), dir.join(format!("{file}.aside"))).unwrap());
        for (file, keys) in [0, 1, 0].map(|at| files[at]) {
            let aside = dir.join(format!("{file}.aside"));
            fs::rename(&aside, &site.cluster.nodes[0].data).unwrap();
            site.cluster.start_all().unwrap();
            site.cluster.wait_ready().unwrap();
            keys.iter().for_each(|key| assert_holds(&site, "acme", key, 5000));
            assert_eq!(site.cluster.status().unwrap().objects, 4);
            site.cluster.nodes[0].kill();
            fs::rename(&site.cluster.nodes[0].data, aside).unwrap();
        }
    }
}

/// B42.
#[test]
fn check_says_that_a_file_is_too_old_to_show_zeroed_slots_until_a_node_has_served_it() {
    let mut site = plan_stored("version-3");
    let file = site.cluster.nodes[0].data.to_str().unwrap().to_owned();
    site.run(&["check", "--disk", &file]).fails(1, "could not be tested");
    site.cluster.start_all().unwrap();
    site.cluster.wait_ready().unwrap();
    site.cluster.kill_all();
    site.run(&["check", "--disk", &file]).succeeds();
}

fn opens_and_opens_again(version: u8, assert_whole: impl Fn(&Site)) {
    let mut site = open_stored(version);
    assert_whole(&site);
    let place = |extent: StoredExtent| (extent.namespace, extent.offset, extent.length, extent.object);
    let dumped = fs::read_to_string(site.cluster.dir().join("dump.jsonl")).unwrap();
    let then: BTreeSet<_> = dumped.lines().map(|line| place(serde_json::from_str(line).unwrap())).collect();
    let now: BTreeSet<_> = site.cluster.dump().unwrap().into_iter().map(place).collect();
    assert!(now.is_subset(&then) && now.len() + 1 >= then.len(), "only the expired object may have gone");

    save(&site.client("acme"), "new");
    let earlier = site.cluster.masters[0].snapshots().unwrap().finished;
    site.cluster.masters[0].ask_for_snapshot();
    eventually("a snapshot", || !site.cluster.masters[0].snapshots().unwrap().finished.is_subset(&earlier));
    site.cluster.kill_all();
    site.cluster.start_all().unwrap();
    site.cluster.wait_ready().unwrap();
    assert_whole(&site);
    assert!(holds(&site.client("acme"), "new"));
}

#[test]
fn a_backup_from_before_the_upgrade_brings_no_removed_value_back() {
    let mut site = plan_stored("version-3");
    let backup = site.cluster.dir().join("backup");
    site.cluster.masters[0].save_copy(&backup).unwrap();
    // Each time only one node is up, until the masters have stopped waiting for the other.
    let start_with = |site: &mut Site, node: usize| {
        site.cluster.kill_all();
        site.cluster.masters[0].restore_copy(&backup).unwrap();
        site.cluster.masters[0].start().unwrap();
        site.cluster.nodes[node].start().unwrap();
        site.cluster.id = site.cluster.wait_for("a primary", |_| true).unwrap().cluster;
        let has_state = |status: &ClusterStatus, state| status.namespaces.iter().any(|disk| disk.state == state);
        let has_waited = |it: &ClusterStatus| has_state(it, Open) && has_state(it, Dormant) && !it.withholding;
        site.cluster.wait_for("a lease", has_waited).unwrap();
    };
    let keys = Vec::from_iter((1..18).step_by(2).map(|n| format!("filler {n}")));
    start_with(&mut site, 1);
    resume(&site);
    let client = site.client("acme");
    keys.iter().for_each(|key| eventually(key, || client.remove(key).unwrap().status != Status::Unavailable));
    start_with(&mut site, 0);
    let client = site.client("acme");
    keys.iter().for_each(|key| assert!(!matches!(client.get(key), Ok(Some(_))), "{key} came back"));
}

#[test]
fn a_backup_from_before_the_upgrade_brings_back_no_value_whose_removal_was_confirmed() {
    let mut site = plan_stored("version-3");
    let backup = site.cluster.dir().join("backup");
    site.cluster.masters[0].save_copy(&backup).unwrap();
    site.cluster.start_all().unwrap();
    site.cluster.wait_ready().unwrap();
    resume(&site);
    // The fillers are on node 0.
    let keys = Vec::from_iter((1..18).step_by(2).map(|n| format!("filler {n}")));
    keys.iter().for_each(|key| assert_holds(&site, "acme", key, 200_000));
    keys.iter().for_each(|key| assert_eq!(site.client("acme").remove(key).unwrap().status, Status::Removed));

    site.cluster.kill_all();
    site.cluster.masters[0].restore_copy(&backup).unwrap();
    site.cluster.masters[0].start().unwrap();
    site.cluster.nodes[0].start().unwrap();
    let is_alarmed = |it: &ClusterStatus| it.problems.iter().any(|problem| problem.kind == "history_lost");
    site.cluster.wait_for("the alarm", is_alarmed).unwrap();
    let client = site.client("acme");
    keys.iter().for_each(|key| assert!(!matches!(client.get(key), Ok(Some(_))), "{key} came back"));
}

/// B1756.
#[test]
fn a_whole_cluster_that_is_put_back_from_0_4_0_serves_nothing() {
    let mut site = plan_stored("version-10");
    let (dir, folder) = (site.cluster.dir().to_owned(), site.cluster.masters[0].data.clone());
    fs::remove_dir_all(&folder).unwrap();
    unpack_as_copies("version-10", &dir);
    fs::rename(dir.join("master"), folder).unwrap();
    site.cluster.is_new = false;
    // A second start does not make the folder pass for the original.
    for _ in 0..2 {
        site.cluster.kill_all();
        site.cluster.start_all().unwrap();
        let is_stuck = |status: ClusterStatus| status.problems.iter().any(|it| it.kind == "masters_stuck");
        eventually("the master to wait", || site.cluster.status().is_ok_and(is_stuck));
        site.cluster.id = site.cluster.status().unwrap().cluster;
        let client = site.client("acme").with_timeout(Duration::from_secs(3));
        assert_eq!(client.get_into("log byte", &mut [0; 1]).unwrap().status, Status::Unavailable);
    }
    site.cluster.kill_all();
    identity::renew(&site.cluster.masters[0].data).unwrap();
    site.cluster.start_all().unwrap();
    site.cluster.wait_ready().unwrap();
    assert_whole(&site);
}

/// B1756.
#[test]
fn a_disks_backup_from_0_4_0_is_a_copy_once_its_original_has_been_upgraded() {
    let mut site = plan_stored("version-10");
    let backup = site.cluster.dir().join("backup");
    fs::copy(&site.cluster.nodes[1].data, &backup).unwrap();
    site.cluster.start_all().unwrap();
    site.cluster.wait_ready().unwrap();
    assert_whole(&site);
    assert_eq!(site.cluster.status().unwrap().namespaces.len(), 2);
    site.cluster.nodes[1].kill();
    fs::rename(backup, &site.cluster.nodes[1].data).unwrap();
    site.cluster.start_all().unwrap();
    site.cluster.wait_ready().unwrap();
    assert_eq!(site.cluster.status().unwrap().namespaces.len(), 3);
    assert_whole(&site);
}

#[test]
fn stored_pins_outlast_a_flood() {
    // From version 8 on a pin is stored with its end, which for a fixture is long past.
    for version in VERSIONS.into_iter().filter(|&version| version < 8) {
        let site = open_stored(version);
        let client = site.client("rival");
        for key in 0..100 {
            assert_ne!(client.put(key.to_string(), body(&key.to_string())).unwrap().status, Status::Unavailable);
        }
        let status = site.cluster.status().unwrap();
        let pinned: u64 = status.tenants.iter().map(|tenant| tenant.pinned).sum();
        // Each takes one or two blocks. The objects that may lead to them take up to half of the pins' 2 MiB.
        assert!(status.totals.evicted > 0 && (2 * 4096..=1 << 20).contains(&pinned), "{version}: {pinned}");
        assert!(status.tenants.iter().all(|it| it.pinned == 0 || it.id == TenantId::of("acme")), "{version}");
        ["snapshot pinned", "log pinned"].iter().for_each(|key| assert_holds(&site, "acme", key, 5000));
    }
}

/// That release stored no pin for the blocks that lead to one, and let pins pass their bound.
#[test]
fn stored_pinned_prompts_keep_their_heads() {
    let mut cluster = Cluster::plan(Spec { disk_size: 4 << 20, ..spec(1, 1) }).unwrap();
    unpack("version-7-pinned-prompts", cluster.dir());
    fs::rename(cluster.dir().join("master"), &cluster.masters[0].data).unwrap();
    plan_as_stored(&mut cluster);
    cluster.start_all().unwrap();
    cluster.wait_ready().unwrap();
    let site = Site { cluster };
    let [acme, early, rival] = ["acme", "early", "rival"].map(|tenant| site.client(tenant));
    for client in [&acme, &early, &rival] {
        for batch in 0..60 {
            let keys = Vec::from_iter((0..20).map(|n| format!("flood {batch} {n}")));
            client.put_many(&keys, keys.iter().map(String::as_bytes)).unwrap();
        }
    }
    let keys = |name: &str, count| Vec::from_iter((0..count).map(|n| format!("{name} {n}")));
    for talk in ["first", "second"] {
        assert_eq!(acme.match_prefix(&[keys("system", 10), keys(talk, 5)].concat()).unwrap(), 15, "{talk}");
    }
    // A quarter of a quota is 50 blocks, and each that stays pinned can be reached.
    for (place, client) in [("log", &rival), ("snapshot", &early)] {
        let reached: usize = (0..5).map(|n| client.match_prefix(&keys(&format!("prompt {n}"), 20)).unwrap()).sum();
        assert_eq!(reached, 50, "{place}");
    }
}

/// In version 0.2.0 a learner could take a dead voter's place in one step. Master 1 was replaced so, and never heard.
#[test]
fn a_group_in_which_a_voter_was_replaced_opens_whole() {
    for replaced_returns_at_once in [true, false] {
        let dir = tempfile::tempdir().unwrap();
        unpack("version-2-replaced-voter", dir.path());
        // The masters' names are in their files, so a second run of this test must wait for the ports.
        let mut ports = Vec::new();
        for number in 7961..=7963 {
            eventually("the stored masters' ports", || Port::claim(number).map(|port| ports.push(port)).is_ok());
        }
        let spec = Spec { disk_size: 4 << 20, ..spec(3, 1) };
        let cluster = Cluster::plan_in(dir.path(), spec, ports, vec![Port::free().unwrap()]).unwrap();
        let mut site = Site { cluster };
        let assert_whole = |site: &Site| {
            for key in ["three voters", "two voters", "after the replacement"] {
                assert_holds(site, "acme", key, 5000);
            }
            assert_eq!(site.client("acme").get("removed later").unwrap(), None);
        };
        for process in site.cluster.processes() {
            if replaced_returns_at_once || process.name != "master-1" {
                process.start().unwrap();
            }
        }
        site.cluster.wait_for("the disk", |status| status.namespaces.iter().any(|disk| disk.state == Open)).unwrap();
        resume(&site);
        assert_whole(&site);

        site.cluster.start_all().unwrap();
        site.cluster.wait_ready().unwrap();
        let primary = site.cluster.primary().unwrap();
        site.cluster.masters[primary].kill();
        save(&site.client("acme"), "new");
        assert_whole(&site);
    }
}

#[test]
fn a_cluster_that_an_earlier_release_recovered_opens_whole_and_again() {
    let assert_whole = |site: &Site| {
        for key in ["first", "second", "third", "stored"] {
            assert_eq!(site.client("acme").get(key).unwrap(), Some(key.into()));
            assert_eq!(site.client("acme").get(format!("{key} removed")).unwrap(), None);
        }
    };
    let mut site = open_fixture("version-7-recovered");
    assert_whole(&site);
    site.cluster.kill_all();
    site.cluster.start_all().unwrap();
    site.cluster.wait_ready().unwrap();
    assert_whole(&site);
}

#[test]
fn a_node_that_joined_after_the_upgrade_raises_the_alarm_when_all_else_is_put_back() {
    let mut site = open_stored(7);
    let (added, dir) = (site.cluster.plan_node().unwrap(), site.cluster.dir().to_owned());
    site.cluster.nodes[added].start().unwrap();
    site.cluster.wait_ready().unwrap();
    eventually("a remove", || site.client("acme").remove("log byte").unwrap().status != Status::Unavailable);

    site.cluster.kill_all();
    fs::remove_dir_all(&site.cluster.masters[0].data).unwrap();
    unpack("version-7", &dir);
    fs::rename(dir.join("master"), &site.cluster.masters[0].data).unwrap();
    site.cluster.masters[0].start().unwrap();
    site.cluster.nodes[..added].iter_mut().for_each(|node| node.start().unwrap());
    site.cluster.wait_ready().unwrap();
    site.cluster.nodes[added].start().unwrap();
    site.cluster.wait_for("the alarm", |it| it.problems.iter().any(|it| it.kind == "history_lost")).unwrap();
    assert_eq!(site.client("acme").get("log byte").unwrap(), None);
    site.cluster.give_nodes_the_file();
    site.cluster.nodes.iter_mut().for_each(|node| node.restart().unwrap());
    site.cluster.make_successor().unwrap();
    site.cluster.wait_ready().unwrap();
    assert_eq!(site.client("acme").get("log byte").unwrap(), None);
    save(&site.client("acme"), "new");
    assert!(holds(&site.client("acme"), "new"));
}
