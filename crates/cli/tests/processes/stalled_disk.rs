//! One disk of a live node stops answering.

use std::{
    ffi::OsStr,
    fs::{self, File},
    net::TcpStream,
    path::{Path, PathBuf},
    process::Command,
    thread,
    time::Duration,
};

use anyhow::ensure;
use kvkeep::PutOptions;
use kvkeep_cluster::{Cluster, PATIENCE};
use kvkeep_protocol::admin::{ClusterStatus, Problem};
use rustix::process::Signal;

use crate::support::*;

pub fn run(program: &str, arguments: &[&dyn AsRef<OsStr>]) -> Result<()> {
    let output = Command::new(program).args(arguments).output()?;
    ensure!(output.status.success(), "{program}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

/// Runs a command on a path when it is dropped.
pub struct Undo(pub &'static str, pub &'static str, pub PathBuf);

impl Drop for Undo {
    fn drop(&mut self) {
        _ = run(self.0, &[&self.1, &self.2]);
    }
}

/// Mounts a new file system that can be frozen, and puts the first node's first disk on it.
fn give_own_drive(cluster: &mut Cluster, scratch: &Path) -> Result<(PathBuf, Undo)> {
    let (image, drive) = (scratch.join("image"), scratch.join("drive"));
    fs::create_dir(&drive)?;
    run("mkfs.ext4", &[&"-q", &image, &"160M"])?;
    run("mount", &[&"-oloop", &image, &drive])?;
    let node = &mut cluster.nodes[0];
    *node.argv.iter_mut().find(|word| **word == *node.data).unwrap() = drive.join("disk").into();
    Ok((drive.clone(), Undo("umount", "--lazy", drive)))
}

#[test]
#[ignore = "needs root and loop devices"]
fn as_root_a_short_stall_hides_no_object_and_fails_no_call() -> Result<()> {
    let scratch = tempfile::tempdir()?;
    let mut cluster = Cluster::plan(spec(1))?;
    let (drive, _unmount) = give_own_drive(&mut cluster, scratch.path())?;
    let rig = Rig::start(cluster)?;
    let old = rig.put("old", 4, &[600 * KB])?;

    let thaw = Undo("fsfreeze", "--unfreeze", drive.clone());
    run("fsfreeze", &[&"--freeze", &drive])?;
    let (new, client) = (Objects::new("new", 4, &[600 * KB]), &rig.client);
    thread::scope(|scope| {
        let saving = scope.spawn(|| new.put(client));
        thread::sleep(Duration::from_millis(1200));
        let during = old.try_get(client);
        drop(thaw);
        assert_eq!(count(&during?, Status::Hit), old.len());
        saving.join().unwrap()
    })?;
    rig.all_hit(&new)?;
    rig.finish()
}

#[test]
#[ignore = "needs root and loop devices"]
fn as_root_a_stalled_disk_costs_only_its_own_keys_and_only_while_it_stalls() -> Result<()> {
    let scratch = tempfile::tempdir()?;
    // Extras of the other node's two disks could only go to the stalled disk's neighbour, and would use up its turns for puts.
    let mut cluster = Cluster::plan(without_extras(Spec { disks_per_node: 2, ..spec(2) }))?;
    let (drive, _unmount) = give_own_drive(&mut cluster, scratch.path())?;
    let rig = Rig::start(cluster)?;
    let (client, series) = (rig.client.with_timeout(PATIENCE), Objects::new("block", 0, &[KB, 600 * KB]));
    let mut numbers = 0..;
    let mut save = |copies| {
        let object = series.numbered(numbers.next());
        let answers = object.try_put(&client.with_options(PutOptions { copies, ..PutOptions::default() }))?;
        assert_eq!(answers[0].status, Status::Saved);
        anyhow::Ok(rig.locate(&object.keys()[0])?.copies[0].namespace)
    };
    (0..80).try_for_each(|number| save(if number < 60 { 1 } else { 2 }).map(drop))?;
    let (single, copied) = (series.numbered(0..60), series.numbered(60..80));

    // Every write to it now blocks in the kernel, where not even a kill ends it.
    let thaw = Undo("fsfreeze", "--unfreeze", drive.clone());
    run("fsfreeze", &[&"--freeze", &drive])?;
    let mut stalled = None;
    eventually("the disk to be found stalled", || {
        save(1)?;
        stalled = rig.status()?.namespaces.into_iter().find(|disk| disk.silent);
        Ok(stalled.is_some())
    })?;
    let stalled = stalled.unwrap();
    assert_eq!(stalled.address, rig.nodes[0].address);
    thread::sleep(2 * LEASE);

    let homes = (0..60).map(|_| save(1)).collect::<Result<Vec<_>>>()?;
    for disk in rig.status()?.namespaces {
        assert_eq!(homes.contains(&disk.id), disk.id != stalled.id, "{disk:?}");
    }
    assert_eq!(count(&copied.try_get(&client)?, Status::Hit), copied.len());
    let answers = single.try_get(&client)?;
    let out_of_reach = count(&answers, Status::Unavailable);
    assert!(out_of_reach as u64 <= stalled.objects && count(&answers, Status::Hit) + out_of_reach == single.len());

    drop(thaw);
    eventually("a put to land on the disk", || Ok(save(1)? == stalled.id))?;
    rig.all_hit(&series.numbered(0..numbers.start))?;
    rig.finish()
}

#[test]
#[ignore = "needs root and loop devices"]
fn as_root_a_drive_that_hangs_at_a_start_is_named_keeps_no_other_out_and_joins_later() -> Result<()> {
    let scratch = tempfile::tempdir()?;
    let mut cluster = Cluster::plan(spec(1))?;
    let (drive, _unmount) = give_own_drive(&mut cluster, scratch.path())?;
    let mut rig = Rig::start(cluster)?;
    let old = rig.put("old", 40, &[40 * KB])?;

    // The node's only disk moves to a good drive, and it is to make a second one on the drive that hangs.
    rig.nodes[0].stop();
    let moved = scratch.path().join("moved");
    run("mv", &[&drive.join("disk"), &moved])?;
    forge_stamp(&moved)?;
    rig.nodes[0].argv.extend(["--disk".into(), moved.into()]);
    let thaw = Undo("fsfreeze", "--unfreeze", drive.clone());
    run("fsfreeze", &[&"--freeze", &drive])?;
    rig.nodes[0].start()?;
    let is_named = |problem: &Problem| problem.kind == "disk_unusable" && problem.message.contains("drive/disk");
    rig.wait_for("the other disk", |status| status.problems.iter().any(is_named) && status.namespaces[0].writable)?;
    rig.all_hit(&old)?;

    drop(thaw);
    let has_both = |status: &ClusterStatus| status.namespaces.iter().filter(|disk| disk.writable).count() == 2;
    rig.wait_for("both disks", |status| has_both(status) && !status.problems.iter().any(is_named))?;
    let new = rig.put("new", 40, &[40 * KB])?;
    rig.all_hit(&new)?;
    assert!(rig.status()?.namespaces.iter().all(|disk| disk.objects > 0));
    rig.finish()
}

#[test]
#[ignore = "needs root and loop devices"]
fn as_root_a_node_that_is_killed_while_a_drive_hangs_keeps_only_that_disk() -> Result<()> {
    let scratch = tempfile::tempdir()?;
    let mut cluster = Cluster::plan(Spec { disks_per_node: 2, ..spec(1) })?;
    let (drive, _unmount) = give_own_drive(&mut cluster, scratch.path())?;
    let mut rig = Rig::start(cluster)?;
    let old = rig.put("old", 40, &[40 * KB])?;
    let [hung, good] = [File::open(drive.join("disk"))?, File::open(&rig.disks(0)[1])?];

    let thaw = Undo("fsfreeze", "--unfreeze", drive.clone());
    run("fsfreeze", &[&"--freeze", &drive])?;
    Objects::new("new", 20, &[40 * KB]).try_put(&rig.client)?;
    rig.wait_for("a write to hang", |status| status.namespaces.iter().any(|disk| !disk.writable))?;
    rig.nodes[0].signal(Signal::KILL);
    eventually("the other disk and the port to come free", || {
        Ok(good.try_lock().is_ok() && TcpStream::connect(rig.nodes[0].address.as_str()).is_err())
    })?;
    assert!(hung.try_lock().is_err(), "its write may still land");

    drop((thaw, hung, good));
    rig.nodes[0].restart()?;
    rig.wait_for("both disks", |status| status.namespaces.iter().all(|disk| disk.writable))?;
    rig.all_hit(&old)?;
    rig.finish()
}
