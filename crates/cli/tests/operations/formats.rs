//! A whole cluster's files, as format version 1 wrote them, must open in every later build.

use std::{
    fs,
    path::{Path, PathBuf},
};

use kvkeep::Status;
use kvkeep_cluster::{Cluster, Spec, Value, copy_data};
use kvkeep_protocol::TenantId;

use crate::support::*;

/// A master's name is in its files. It is never dialled, since the address that leads to it is given.
const MASTER: &str = "stored.invalid:7100";

fn stored(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/version-1").join(name)
}

fn plan() -> Site {
    let mut cluster = Cluster::plan(Spec { disk_size: 128 << 10, ..spec(1, 1) }).unwrap();
    let argv = &mut cluster.masters[0].argv;
    let masters = argv.iter().position(|word| word == "--masters").unwrap();
    argv.splice(masters..masters + 2, ["--advertise".into(), MASTER.into()]);
    Site { cluster }
}

fn value(key: &str) -> Vec<u8> {
    Value::new(key.as_bytes(), 0).to_vec(100)
}

#[test]
fn a_stored_version_1_cluster_opens() {
    let mut site = plan();
    site.cluster.masters[0].restore_copy(&stored("master")).unwrap();
    site.cluster.nodes[0].restore_copy(&stored("node.disk")).unwrap();
    site.cluster.start_all().unwrap();
    site.cluster.wait_ready().unwrap();
    let client = site.client("acme");
    for key in ["in the snapshot", "in the log"] {
        assert_eq!(client.get(key).unwrap(), Some(value(key)));
    }
    assert_eq!(client.get("removed").unwrap(), None);
    let tenant = site.cluster.status().unwrap().tenants.remove(0);
    assert_eq!((tenant.id, tenant.quota), (TenantId::of("acme"), Some(1 << 30)));
}

#[test]
#[ignore = "writes the stored cluster: run it only to add a format version"]
fn store_a_cluster() {
    let mut site = plan();
    site.cluster.start_all().unwrap();
    site.cluster.wait_ready().unwrap();
    let (client, master) = (site.client("acme"), site.cluster.masters[0].data.clone());
    let put = |key| assert_eq!(client.put(key, value(key)).unwrap().status, Status::Saved);
    site.run(&["quota", "acme", "1GiB"]).succeeds();
    put("in the snapshot");
    put("removed");
    site.cluster.masters[0].ask_for_snapshot();
    eventually("a snapshot", || !site.cluster.masters[0].snapshots().unwrap().finished.is_empty());
    put("in the log");
    assert_eq!(client.remove("removed").unwrap().status, Status::Removed);
    site.cluster.stop_all();
    fs::create_dir_all(stored("")).unwrap();
    copy_data(&master, &stored("master")).unwrap();
    copy_data(&site.cluster.nodes[0].data, &stored("node.disk")).unwrap();
}
