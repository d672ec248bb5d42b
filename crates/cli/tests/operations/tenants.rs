//! Quotas and purges.

use std::{collections::HashSet, fs, ops::Range};

use kvkeep::{Cause, Client, Config, Status};
use kvkeep_cluster::Spec;
use kvkeep_protocol::objects::NoRoom;

use crate::support::*;

fn used(site: &Site, tenant: &str) -> u64 {
    let report = site.run(&["quota", tenant, "--json"]).json();
    report["used"].as_u64().unwrap()
}

#[test]
fn a_flood_under_a_quota_evicts_only_its_own_objects_even_after_a_failover() {
    let mut site = Site::open(spec(3, 1));
    let (quiet, noisy) = (site.client("quiet"), site.client("noisy"));
    let keys: Vec<_> = (0..50).map(|key| format!("quiet {key}")).collect();
    keys.iter().for_each(|key| save(&quiet, key));
    site.run(&["quota", "noisy", "8MiB"]).succeeds();
    let primary = site.cluster.primary().unwrap();
    site.cluster.masters[primary].kill();
    site.cluster.wait_ready().unwrap();

    // More than the whole disk.
    (0..250).for_each(|key| save(&noisy, &format!("noisy {key}")));
    assert!((4 << 20..=8 << 20).contains(&used(&site, "noisy")));
    assert!(keys.iter().all(|key| holds(&quiet, key)));
    assert!(holds(&noisy, "noisy 249"));

    site.run(&["quota", "noisy", "1MiB", "--force"]).succeeds();
    eventually("a lowered quota to be met", || used(&site, "noisy") <= 1 << 20);
    assert_eq!(noisy.put("huge", vec![1; 2 << 20]).unwrap().cause, Some(Cause::NoRoom(NoRoom::LargerThanQuota)));
    site.run(&["quota", "noisy", "none"]).succeeds();
    (0..10).for_each(|key| save(&noisy, &format!("free {key}")));
    assert!(used(&site, "noisy") > 10 * SIZE as u64);
}

#[test]
fn a_purge_removes_one_tenants_objects_for_good_even_from_a_node_that_is_down() {
    let mut site = Site::open(spec(3, 2));
    let (kept, gone) = (site.client("kept"), site.client("gone"));
    let keys: Vec<_> = (0..20).map(|key| key.to_string()).collect();
    // A busy machine may cause a failover, which leaves a commit unanswered.
    let store = |client: &Client, key: &String| {
        eventually("a put", || matches!(client.put(key, body(key)).unwrap().status, Status::Saved | Status::Exists));
    };
    keys.iter().for_each(|key| [&kept, &gone].into_iter().for_each(|client| store(client, key)));
    site.cluster.nodes[0].kill();
    site.run(&["purge", "gone"]).succeeds();
    assert_eq!(used(&site, "gone"), 0);

    site.cluster.kill_all();
    site.cluster.start_all().unwrap();
    site.cluster.wait_ready().unwrap();
    assert!(keys.iter().all(|key| holds(&kept, key) && !holds(&gone, key)));
    assert_eq!(site.cluster.status().unwrap().objects, 20);
    save(&gone, "0");
}

/// Bytes that no codec changes, and whose every 32 differ.
fn secret(key: u64) -> Vec<u8> {
    (0..100u64).flat_map(|at| *blake3::hash(&(key << 32 | at).to_le_bytes()).as_bytes()).collect()
}

/// How many of these keys' secrets have some part in the node's disk file.
fn traces(site: &Site, node: usize, keys: Range<u64>) -> usize {
    let starts: HashSet<_> = keys.map(|key| secret(key)[320..336].to_vec()).collect();
    let disk = fs::read(&site.cluster.nodes[node].data).unwrap();
    disk.windows(16).filter(|window| window[..4] != [0; 4] && starts.contains(*window)).count()
}

#[test]
fn a_begun_purge_finishes_through_a_failover_and_erases_every_disk() {
    let mut site = Site::open(Spec { disk_size: 8 << 20, ..spec(3, 2) });
    let (kept, gone) = (site.client("kept"), site.client("gone"));
    for key in 0..200u64 {
        assert_eq!(gone.put(key.to_string(), secret(key)).unwrap().status, Status::Saved);
        assert_eq!(kept.put(key.to_string(), secret(key + 1000)).unwrap().status, Status::Saved);
    }
    // These lie in free space, where no index says whose they are.
    (0..50).for_each(|key| assert_eq!(gone.remove(key.to_string()).unwrap().status, Status::Removed));
    assert_eq!(traces(&site, 0, 0..200) + traces(&site, 1, 0..200), 200);

    // One node is down, and the other can't begin before the primary has died.
    site.cluster.nodes[0].kill();
    site.cluster.nodes[1].freeze();
    let mut purge = site.command(&["purge", "gone"]).spawn().unwrap();
    eventually("the purge to begin", || used(&site, "gone") < 150 * 4096);
    let primary = site.cluster.primary().unwrap();
    site.cluster.masters[primary].kill();
    purge.kill().unwrap();
    purge.wait().unwrap();
    site.cluster.nodes[1].wake();
    assert_eq!(gone.put("later", secret(5000)).unwrap().status, Status::Saved);

    let unfinished = |site: &Site| {
        let status = site.cluster.wait_for("a primary", |_| true).unwrap();
        status.problems.iter().filter(|problem| problem.kind == "purge_unfinished").count()
    };
    eventually("one disk to be erased", || traces(&site, 1, 0..200) == 0 && unfinished(&site) == 1);
    site.cluster.start_all().unwrap();
    site.cluster.wait_ready().unwrap();
    eventually("the other to be erased", || traces(&site, 0, 0..200) == 0 && unfinished(&site) == 0);
    for key in 0..200u64 {
        assert_eq!(
            (gone.get(key.to_string()).unwrap(), kept.get(key.to_string()).unwrap()),
            (None, Some(secret(key + 1000)))
        );
    }
    assert_eq!(gone.get("later").unwrap(), Some(secret(5000)));

    site.run(&["purge", "kept"]).succeeds();
    assert_eq!(traces(&site, 0, 1000..1200) + traces(&site, 1, 1000..1200), 0, "a finished purge has erased");
}

#[test]
fn the_purge_command_waits_through_a_failover() {
    let mut site = Site::open(Spec { node_args: vec!["--bandwidth=1MB".into()], ..spec(3, 1) });
    let client = site.client("gone");
    assert_eq!(client.put("key", secret(0)).unwrap().status, Status::Saved);
    std::thread::scope(|scope| {
        // A purge waits for the puts that were granted before it.
        scope.spawn(|| client.put("slow", kvkeep_cluster::Value::new(b"slow", 0).to_vec(3 << 20)));
        site.cluster.wait_for("the put to begin", |status| status.namespaces[0].writing + status.objects > 1).unwrap();
        let purge = site.command(&["purge", "gone"]).spawn().unwrap();
        eventually("the purge to begin", || client.exists(&["key"]).unwrap() == [false]);
        let primary = site.cluster.primary().unwrap();
        site.cluster.masters[primary].kill();
        assert!(purge.wait_with_output().unwrap().status.success());
    });
}

#[test]
fn with_credentials_an_encrypted_object_outlasts_a_restart_and_is_not_on_the_disk_in_the_clear() {
    let mut site = Site::secured(Spec { disk_size: 8 << 20, ..spec(1, 1) });
    let encrypting = |site: &Site, tenant| Client::new(Config { encrypt: true, ..site.config(tenant) }).unwrap();
    save(&encrypting(&site, "acme"), "private");
    save(&site.client("acme"), "public");
    site.cluster.stop_all();
    let disk = fs::read(&site.cluster.nodes[0].data).unwrap();
    let is_on_disk = |body: Vec<u8>| disk.windows(32).any(|window| window == &body[1000..1032]);
    assert_eq!(["private", "public"].map(body).map(is_on_disk), [false, true]);

    site.cluster.start_all().unwrap();
    site.cluster.wait_ready().unwrap();
    assert_eq!(["acme", "rival"].map(|tenant| holds(&encrypting(&site, tenant), "private")), [true, false]);
}

#[test]
fn a_slip_in_a_command_evicts_nothing() {
    let site = Site::open(spec(1, 2));
    let acme = site.client("acme");
    // Nearly all that the disks can hold.
    let keys: Vec<_> = (0..340).map(|key| key.to_string()).collect();
    keys.iter().for_each(|key| save(&acme, key));
    let node = site.cluster.nodes[0].address.as_str();

    site.run(&["quota", "acme", "20"]).fails(1, "a quota of 20 B would evict about");
    site.run(&["purge", "acmee"]).fails(1, "no tenant named \"acmee\"");
    site.run(&["drain", node]).fails(1, "this drain would evict about");
    let status = site.cluster.status().unwrap();
    assert!(status.tenants.iter().map(|it| it.quota).eq([None]) && status.namespaces.iter().all(|it| !it.draining));
    assert!(keys.iter().all(|key| holds(&acme, key)));

    let a_little_less = used(&site, "acme") / 20 * 19;
    for words in [["quota", "acme", &a_little_less.to_string()], ["drain", node, "--force"]] {
        let ran = site.run(&words);
        assert!(ran.code == Some(0) && ran.error.contains("evicts about"), "{ran:?}");
    }
    site.run(&["quota", "acme", "20", "--force"]).succeeds();
    eventually("the tenant to be emptied", || used(&site, "acme") == 0);
}
