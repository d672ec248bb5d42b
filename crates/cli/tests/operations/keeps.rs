//! A guaranteed lifetime.

use std::{thread, time::Duration};

use kvkeep::{Answer, Cause, Client, Config, Disk, NotKept, Status};
use kvkeep_cluster::{Spec, Value};
use kvkeep_protocol::{TenantId, admin::TenantStatus};

use crate::support::*;

const BLOCK: usize = 30_000;

fn keeping(client: &Client, seconds: u64) -> Client {
    client.with_keep(Some(Duration::from_secs(seconds)))
}

/// It shares its first blocks with every other.
fn prompt(name: &str, shared: usize, blocks: usize) -> Vec<String> {
    (0..blocks).map(|at| format!("{} {at}", if at < shared { "system" } else { name })).collect()
}

fn blocks(keys: &[String]) -> Vec<Vec<u8>> {
    keys.iter().map(|key| Value::new(key.as_bytes(), 0).to_vec(BLOCK)).collect()
}

fn is_granted(answer: &Answer) -> bool {
    matches!(answer.status, Status::Saved | Status::Exists)
}

/// Three times what the disks hold.
fn flood(client: &Client, name: &str) {
    for keys in (0..120).map(|at| prompt(&format!("{name} {at}"), 0, 20)) {
        client.save_prefix(&keys, blocks(&keys)).unwrap();
    }
}

fn status_of_acme(site: &Site) -> TenantStatus {
    site.cluster.status().unwrap().tenants.into_iter().find(|it| it.id == TenantId::of("acme")).unwrap()
}

#[test]
fn prompts_kept_during_a_flood_outlast_a_failover_a_drain_a_lowered_quota_and_a_restart() {
    let mut site = Site::secured(Spec { disk_size: 8 << 20, ..spec(3, 3) });
    let (acme, rival) = (site.client("acme"), site.client("rival"));
    let prompts = Vec::from_iter((0..8).map(|at| prompt(&format!("talk {at}"), 3 + at, 16)));
    flood(&rival, "before");
    thread::scope(|scope| {
        scope.spawn(|| flood(&rival, "during"));
        for keys in &prompts {
            scope.spawn(|| {
                let answers = keeping(&acme, 3600).save_prefix(keys, blocks(keys)).unwrap();
                assert!(answers.iter().all(is_granted), "{answers:?}");
            });
        }
    });
    let primary = site.cluster.primary().unwrap();
    site.cluster.masters[primary].kill();
    flood(&acme, "after the failover");
    site.run(&["drain", site.cluster.nodes[0].address.as_str(), "--force"]).succeeds();
    assert!(site.run(&["quota", "acme", "1MiB", "--force"]).succeeds().contains("is kept"));
    assert!(site.run(&["status"]).out.contains("more kept than its quota"));
    let longer = keeping(&acme, 7200).save_prefix(&prompts[0], &blocks(&prompts[0])[15..]).unwrap();
    assert_eq!((longer[0].status, longer[0].cause), (Status::Declined, Some(Cause::NotKept(NotKept::TenantLimit))));
    site.cluster.kill_all();
    site.cluster.start_all().unwrap();
    site.cluster.wait_ready().unwrap();
    flood(&rival, "after the restart");

    for keys in &prompts {
        let mut loaded = vec![vec![0; BLOCK]; keys.len()];
        acme.load_prefix(keys, &mut loaded).unwrap();
        assert!(loaded == blocks(keys), "{keys:?}");
    }
    let own = status_of_acme(&site);
    assert_eq!((own.kept, own.keep_limit), (own.used, 256 << 10));
    site.run(&["purge", "acme"]).succeeds();
    assert_eq!((status_of_acme(&site).kept, acme.match_prefix(&prompts[0]).unwrap()), (0, 0));
}

#[test]
fn a_prompt_of_several_requests_is_kept_up_to_its_first_gap() {
    let site = Site::open(spec(1, 1));
    let (acme, keys) = (site.client("acme"), prompt("long", 0, 40_000));
    assert!(keeping(&acme, 600).save_prefix(&keys, vec![b"x"; keys.len()]).unwrap().iter().all(is_granted));
    let own = status_of_acme(&site);
    for (name, bytes) in [("kept", own.used), ("keep_limit", own.keep_limit)] {
        let name = format!(r#"kvkeep_tenant_{name}_bytes{{tenant="acme"}}"#);
        eventually(&name, || metric(&site.cluster.masters[0].address, &name) == bytes);
    }
    acme.remove(&keys[20_000]).unwrap();
    let ask = |blocks: usize| keeping(&acme, 600).save_prefix(&keys[..blocks], [b"x"]).unwrap()[0];
    assert_eq!([ask(20_000), ask(40_000)], [Status::Exists.into(), Cause::NotKept(NotKept::Missing).into()]);
}

#[test]
fn the_command_keeps_an_object_for_its_time_or_says_why_not() {
    let site = Site::secured(spec(1, 1));
    let file = site.cluster.dir().join("object");
    std::fs::write(&file, body("key")).unwrap();
    let put = |flags: &[&str]| site.run(&[&["put", "--tenant=acme", "key", file.to_str().unwrap()], flags].concat());
    put(&["--keep=2s", "--ttl=1h"]).succeeds();
    eventually("the keep's end", || status_of_acme(&site).pinned == 0);
    assert!(put(&["--keep=2h"]).error.contains("shorter time to live"));
    assert!(put(&["--keep=8d"]).error.contains("at most"));
    assert!(put(&["--keep=30m", "--json"]).out.contains("EXISTS"));
    assert!(status_of_acme(&site).kept_seconds > 1500 && holds(&site.client("acme"), "key"));
}

#[test]
fn kept_conversations_go_on_at_the_limit_while_a_node_is_away() {
    let mut site = Site::open(spec(1, 3));
    let (acme, talks) = (site.client("acme"), Vec::from_iter((0..24).map(|at| prompt(&format!("talk {at}"), 0, 6))));
    for keys in talks.iter().flat_map(|keys| [&keys[..2], &keys[..5]]) {
        assert!(keeping(&acme, 3600).save_prefix(keys, blocks(keys)).unwrap().iter().all(is_granted));
    }
    let kept = status_of_acme(&site).kept;
    site.run(&["quota", "acme", &(4 * kept).to_string()]).succeeds();
    site.cluster.nodes[0].kill();
    eventually("a hidden prompt", || talks.iter().any(|keys| acme.match_prefix(keys).unwrap() < 5));
    for keys in &talks {
        let answers = acme.save_prefix(keys, blocks(keys)).unwrap();
        assert!(answers.iter().all(is_granted), "{answers:?}");
        assert_eq!(acme.match_prefix(keys).unwrap(), 6);
    }
    assert_eq!(status_of_acme(&site).kept, kept);
}

/// B764.
#[test]
fn a_lender_keeps_more_than_its_disk_holds_and_takes_none_of_it_away() {
    let site = Site::open(Spec { disk_size: 32 << 20, ..spec(1, 2) });
    let disk = Some(Disk::new(site.cluster.dir().join("lent.disk"), 4 << 20));
    let lender = Client::new(Config { disk, ..site.config("acme") }).unwrap();
    save(&lender, "own");
    let talks = Vec::from_iter((0..20).map(|at| prompt(&format!("talk {at}"), 2, 16)));
    for keys in &talks {
        assert!(keeping(&lender, 3600).save_prefix(keys, blocks(keys)).unwrap().iter().all(is_granted));
    }
    drop(lender);
    let acme = site.client("acme");
    for keys in &talks {
        let mut loaded = vec![vec![0; BLOCK]; keys.len()];
        acme.load_prefix(keys, &mut loaded).unwrap();
        assert!(loaded == blocks(keys), "{keys:?}");
    }
}

/// B763.
#[test]
fn one_tenants_scattered_keeps_are_moved_whole_for_anothers_large_puts() {
    let site = Site::open(Spec { disk_size: 32 << 20, ..spec(1, 1) });
    let (acme, rival) = (keeping(&site.client("acme"), 3600), site.client("rival"));
    let (keys, value) = (prompt("kept", 0, 600), |key: &str, size| Value::new(key.as_bytes(), 0).to_vec(size));
    for key in &keys {
        assert_eq!(acme.put(key, value(key, 3000)).unwrap().status, Status::Saved);
        rival.put(key, value(key, 50_000)).unwrap();
    }
    for (key, size) in [("first", 4 << 20), ("second", 8 << 20), ("third", 8 << 20)] {
        assert_eq!(rival.put(key, value(key, size)).unwrap().status, Status::Saved);
        assert!(rival.get(key).unwrap().unwrap()[..] == value(key, size));
    }
    assert!(keys.iter().all(|key| acme.get(key).unwrap().unwrap()[..] == value(key, 3000)));
}
