//! Drives come and go while their node runs.

use std::{fs, os::unix::fs::symlink, path::Path};

use kvkeep::{Client, Config, Status};
use kvkeep_cluster::{Cluster, PATIENCE};
use kvkeep_protocol::admin::{NamespaceState, NamespaceStatus};
use rustix::process::Signal;
use tempfile::TempDir;

use crate::support::*;

/// Has the cluster's one node take its disks from a settings file, and lists these there.
fn list(cluster: &mut Cluster, disks: &[&str]) {
    let masters = cluster.masters_flag();
    let node = &mut cluster.nodes[0];
    let (file, listen) = (node.data.with_extension("toml"), &node.address);
    let rest = format!("disk-size = '32MiB'\nlisten = '{listen}'\nmasters = ['{masters}']\nhost = 'storage'");
    fs::write(&file, format!("disk = {disks:?}\n{rest}")).unwrap();
    node.argv.splice(2.., ["--config".into(), file.into()]);
    if node.is_running() {
        node.signal(Signal::HUP);
    }
}

fn serving(cluster: &Cluster, file: &str) -> NamespaceStatus {
    let is_it = |disk: &NamespaceStatus| disk.file == file && disk.state == NamespaceState::Open && !disk.silent;
    let mut found = None;
    eventually(file, || {
        found = cluster.status().ok().and_then(|status| status.namespaces.into_iter().find(is_it));
        found.is_some()
    });
    found.unwrap()
}

#[test]
fn a_drive_is_added_and_replaced_while_its_node_runs() {
    let (mut cluster, folder) = (Cluster::plan(spec(1, 1)).unwrap(), TempDir::new().unwrap());
    let [kept, old] = ["kept", "old"].map(|name| folder.path().join(name).display().to_string());
    list(&mut cluster, &[&kept]);
    cluster.start_all().unwrap();
    cluster.wait_ready().unwrap();
    let (first, masters) = (serving(&cluster, &kept), format!("--masters={}", cluster.masters_flag()));

    list(&mut cluster, &[&kept, &format!("{old}=48MiB")]);
    let added = serving(&cluster, &old);
    assert_eq!(fs::metadata(&old).unwrap().len(), 48 << 20);
    let config = Config::from_list(cluster.masters_flag().parse().unwrap(), "acme");
    let client = Client::new(Config { timeout: PATIENCE, ..config }).unwrap();
    let keys = Vec::from_iter((0..40).map(|number| format!("key {number}")));
    keys.iter().for_each(|key| assert_eq!(client.put(key, key.as_bytes()).unwrap().status, Status::Saved));
    eventually("its wear", || serving(&cluster, &old).drive_writes_a_day().is_some());
    assert!(kvkeep(["status", &masters]).succeeds().contains(&old));

    list(&mut cluster, &[]);
    eventually("the bad list to be refused", || cluster.nodes[0].log_tail(20).contains("can't take up"));
    let name = format!("storage:{old}");
    kvkeep(["drain", &name, "--timeout=60s", &masters]).succeeds();
    list(&mut cluster, &[&kept]);
    eventually("its file to be closed", || fs::File::open(&old).unwrap().try_lock().is_ok());
    eventually("it to be silent", || {
        cluster.status().unwrap().namespaces.iter().any(|it| it.id == added.id && it.silent)
    });
    kvkeep(["forget", "storage", &masters]).fails(1, "in use");
    kvkeep(["forget", &name, "--timeout=60s", &masters]).succeeds();

    fs::remove_file(&old).unwrap();
    list(&mut cluster, &[&kept, &old]);
    assert_ne!(serving(&cluster, &old).id, added.id);
    keys.iter().for_each(|key| assert_eq!(client.put(format!("new {key}"), b"new").unwrap().status, Status::Saved));
    assert!(serving(&cluster, &old).objects > 0);
    keys.iter().for_each(|key| assert_eq!(client.get(key).unwrap().as_deref(), Some(key.as_bytes())));
    assert_eq!(serving(&cluster, &kept).generation, first.generation);

    cluster.nodes[0].kill();
    eventually("both to be silent", || cluster.status().unwrap().namespaces.iter().all(|disk| disk.silent));
    kvkeep(["forget", "storage", "--drop-hidden", "--timeout=60s", &masters]).succeeds();
    assert!(cluster.status().unwrap().namespaces.is_empty());
}

#[test]
fn a_drive_that_is_not_mounted_is_not_formatted_and_stops_no_other() {
    // A link to another file system stands for a mount, which would take root.
    let (drives, mut cluster) = (TempDir::new_in("/dev/shm").unwrap(), Cluster::plan(spec(1, 1)).unwrap());
    let beneath = TempDir::new_in("/tmp").unwrap();
    let (mount_point, drive) = (beneath.path().join("nvme1"), drives.path().join("nvme1"));
    let [other, file] = [drives.path(), &mount_point].map(|folder| folder.join("kv.disk").display().to_string());
    fs::create_dir(&drive).unwrap();
    symlink(&drive, &mount_point).unwrap();
    list(&mut cluster, &[&other, &file]);
    cluster.start_all().unwrap();
    cluster.wait_ready().unwrap();
    let id = serving(&cluster, &file).id;

    cluster.nodes[0].kill();
    fs::remove_file(&mount_point).unwrap();
    fs::create_dir(&mount_point).unwrap();
    cluster.nodes[0].start().unwrap();
    let problems = || cluster.status().unwrap().problems;
    eventually("the problem", || problems().iter().any(|it| it.message.contains("seems not to be mounted")));
    serving(&cluster, &other);
    assert!(!Path::new(&file).exists());

    fs::remove_dir(&mount_point).unwrap();
    symlink(&drive, &mount_point).unwrap();
    eventually("the problem to end", || problems().is_empty());
    assert_eq!(serving(&cluster, &file).id, id);
}

/// B2700.
#[test]
fn a_mistyped_path_closes_no_disk_that_holds_objects_and_makes_no_file() {
    let (mut cluster, folder) = (Cluster::plan(spec(1, 1)).unwrap(), TempDir::new().unwrap());
    let path = |name: &str| folder.path().join(name).display().to_string();
    let disk = path("kv.disk");
    list(&mut cluster, &[&disk]);
    cluster.start_all().unwrap();
    cluster.wait_ready().unwrap();
    let config = Config::from_list(cluster.masters_flag().parse().unwrap(), "acme");
    let client = Client::new(Config { timeout: PATIENCE, ..config }).unwrap();
    assert_eq!(client.put("key", b"value").unwrap().status, Status::Saved);
    let first = serving(&cluster, &disk);

    for (before, slip) in ["kv.dsk", "kv.disk=32MiBB", "absent/kv.disk"].into_iter().enumerate() {
        list(&mut cluster, &[&path(slip)]);
        let log = || cluster.nodes[0].log_tail(1000);
        eventually("the list to be read", || log().matches("up the list of disks").count() > before);
        assert_eq!(log().matches("can't take up").count(), before + 1, "{slip}");
        assert_eq!(client.get("key").unwrap().as_deref(), Some(&b"value"[..]));
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
    }
    assert_eq!(serving(&cluster, &disk).generation, first.generation);

    // A node's only drive can be replaced in no other way, since a list is never empty.
    assert_eq!(client.remove("key").unwrap().status, Status::Removed);
    eventually("the empty disk to be replaced", || {
        list(&mut cluster, &[&path("new.disk")]);
        Path::new(&path("new.disk")).exists()
    });
    assert_ne!(serving(&cluster, &path("new.disk")).id, first.id);
}
