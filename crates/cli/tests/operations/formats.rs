//! A whole cluster's files, as version 0.1.0 wrote them, must open in every later build. `store-cluster.sh` made them.

use std::{collections::BTreeSet, fs, process::Command};

use kvkeep::Status;
use kvkeep_cluster::{Cluster, Spec};
use kvkeep_protocol::{TenantId, admin::StoredExtent};

use crate::support::*;

/// A master's name is in its files. It is never dialled, since the address that leads to it is given.
const MASTER: &str = "stored.invalid:7100";
const STORED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/version-1.tar.gz");

fn open_stored() -> Site {
    let mut cluster = Cluster::plan(Spec { disk_size: 4 << 20, tenants: vec!["acme".into()], ..spec(1, 2) }).unwrap();
    assert!(Command::new("tar").args(["-xzf", STORED, "-C"]).arg(cluster.dir()).status().unwrap().success());
    fs::rename(cluster.dir().join("master"), &cluster.masters[0].data).unwrap();
    let argv = &mut cluster.masters[0].argv;
    let masters = argv.iter().position(|word| word == "--masters").unwrap();
    argv.splice(masters..masters + 2, ["--advertise".into(), MASTER.into()]);
    let mut site = Site { cluster };
    site.cluster.start_all().unwrap();
    site.cluster.wait_ready().unwrap();
    site
}

#[track_caller]
fn assert_holds(site: &Site, tenant: &str, key: &str, size: usize) {
    let lines = (0..size).step_by(64).flat_map(|at| format!("{:<63}\n", format!("{key} {at}")).into_bytes());
    assert!(site.client(tenant).get(key).unwrap() == Some(lines.take(size).collect()), "{key}");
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

#[test]
fn a_stored_cluster_opens_whole_and_again_after_new_writes() {
    let mut site = open_stored();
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
fn stored_pins_outlast_a_flood() {
    let site = open_stored();
    let client = site.client("rival");
    for key in 0..100 {
        assert_ne!(client.put(key.to_string(), body(&key.to_string())).unwrap().status, Status::Unavailable);
    }
    assert!(site.cluster.status().unwrap().totals.evicted > 0);
    ["snapshot pinned", "log pinned"].iter().for_each(|key| assert_holds(&site, "acme", key, 5000));
}
