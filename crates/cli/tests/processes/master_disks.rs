//! Whatever disk a master comes back with, it catches up before it votes or answers.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use kvkeep_cluster::{Process, damage};

use crate::support::*;

/// The files whose names begin so, oldest first.
fn files(dir: &Path, prefix: &str) -> Vec<PathBuf> {
    let mut paths: Vec<_> = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.retain(|path| path.file_name().unwrap().to_string_lossy().starts_with(prefix) && path.extension().is_none());
    paths.sort();
    paths
}

fn damage_middle(path: &Path) -> Result<()> {
    Ok(damage(path, fs::metadata(path)?.len() / 2, 8)?)
}

/// Spoils each master's disk in turn, and makes that master the primary to show that it knows everything.
fn each_master_comes_back(spoil: impl Fn(&Process, &Path) -> Result<()>) -> Result<()> {
    let mut rig = Rig::new(2)?;
    let (old, removed) = (rig.put("old", 2000, &[KB])?, rig.put("removed", 100, &[KB])?);
    let older = |rig: &Rig, index: usize| rig.path(&format!("older-{index}"));
    for index in 0..3 {
        eventually("a snapshot", || Ok(!files(&rig.masters[index].data, "snapshot-").is_empty()))?;
        rig.masters[index].freeze();
        rig.masters[index].save_copy(&older(&rig, index))?;
        rig.masters[index].wake();
    }
    removed.remove(&rig.client)?;
    let load = Load::start(&rig)?;
    for index in rig.roles()? {
        let new = rig.put(&format!("new{index}"), 300, &[KB])?;
        rig.masters[index].kill();
        spoil(&rig.masters[index], &older(&rig, index))?;
        rig.revive()?;
        rig.run(&["handover", "--to", rig.masters[index].address.as_str()]).succeeds();
        rig.all_hit(&new)?;
        rig.all_miss(&removed)?;
    }
    rig.all_hit(&old)?;
    load.end_intact(&rig)?;
    rig.finish()
}

#[test]
fn an_empty_disk() -> Result<()> {
    each_master_comes_back(|master, _| Ok(master.wipe()?))
}

#[test]
fn an_older_copy() -> Result<()> {
    each_master_comes_back(|master, older| Ok(master.restore_copy(older)?))
}

#[test]
fn a_torn_log_tail() -> Result<()> {
    each_master_comes_back(|master, _| {
        let log = File::options().write(true).open(files(&master.data, "log-").last().unwrap())?;
        Ok(log.set_len(log.metadata()?.len() - 11)?)
    })
}

#[test]
fn damage_inside_the_log() -> Result<()> {
    each_master_comes_back(|master, _| files(&master.data, "log-").iter().try_for_each(|log| damage_middle(log)))
}

#[test]
fn bad_snapshots() -> Result<()> {
    each_master_comes_back(|master, _| {
        let snapshots = files(&master.data, "snapshot-");
        assert!(!snapshots.is_empty());
        snapshots.iter().try_for_each(|snapshot| damage_middle(snapshot))
    })
}

#[test]
fn a_standby_that_fell_behind_the_truncated_log_gets_a_snapshot() -> Result<()> {
    let mut rig = Rig::new(1)?;
    let [primary, behind, _] = rig.roles()?;
    let first_log = files(&rig.masters[primary].data, "log-")[0].clone();
    rig.masters[behind].kill();
    let load = Load::start(&rig)?;
    let mut all = Vec::new();
    eventually("the log to be truncated", || {
        all.push(rig.put(&format!("batch{}", all.len()), 500, &[100])?);
        Ok(!first_log.exists())
    })?;

    rig.revive()?;
    rig.run(&["handover", "--to", rig.masters[behind].address.as_str()]).succeeds();
    all.iter().try_for_each(|batch| rig.all_hit(batch))?;
    load.end_intact(&rig)?;
    rig.finish()
}

/// Alone, so that no peer can make up for a loss, and with a snapshot of everything.
fn lone_master_with_a_large_snapshot() -> Result<(Rig, Objects, PathBuf)> {
    let mut rig = Rig::with(Spec { masters: 1, disk_size: 256 << 20, master_args: Vec::new(), ..spec(1) })?;
    let old = rig.put("old", 10_000, &[100])?;
    rig.masters[0].ask_for_snapshot();
    eventually("a snapshot", || Ok(!files(&rig.masters[0].data, "snapshot-").is_empty()))?;
    let snapshot = files(&rig.masters[0].data, "snapshot-").remove(0);
    Ok((rig, old, snapshot))
}

#[test]
fn a_master_stopped_or_killed_mid_snapshot_loses_nothing() -> Result<()> {
    let (mut rig, old, _) = lone_master_with_a_large_snapshot()?;
    let load = Load::start(&rig)?;
    for polite in [true, false] {
        let master = &mut rig.masters[0];
        eventually("it to be frozen mid-snapshot", || {
            master.wake();
            master.ask_for_snapshot();
            let asked = Instant::now();
            while !master.snapshots()?.is_writing && asked.elapsed() < Duration::from_millis(20) {}
            master.freeze();
            Ok(master.snapshots()?.is_writing)
        })?;
        if polite {
            assert!(master.stop().is_some_and(|status| status.success()));
        }
        master.restart()?;
        rig.wait_ready()?;
        rig.all_hit(&old)?;
    }
    load.end_intact(&rig)?;
    rig.finish()
}

#[test]
fn requests_go_on_while_snapshots_cannot_be_written() -> Result<()> {
    let (mut rig, old, snapshot) = lone_master_with_a_large_snapshot()?;
    // A new log segment begins at each start, so this limit stops a snapshot and leaves the log room.
    rig.masters[0].restart()?;
    rig.wait_ready()?;
    Rig::limit_writes(&rig.masters[0], Some(fs::metadata(&snapshot)?.len() * 9 / 10))?;
    let load = Load::start(&rig)?;

    rig.masters[0].ask_for_snapshot();
    eventually("the snapshot to fail", || Ok(rig.masters[0].log_tail(50).contains("File too large")))?;
    load.goes_on()?;
    assert_eq!(files(&rig.masters[0].data, "snapshot-"), [snapshot]);

    rig.masters[0].restart()?;
    rig.all_hit(&old)?;
    load.end_intact(&rig)?;
    rig.finish()
}

#[test]
fn a_snapshot_that_failed_is_tried_again_unasked() -> Result<()> {
    let (mut rig, old, snapshot) = lone_master_with_a_large_snapshot()?;
    rig.masters[0].restart()?;
    rig.wait_ready()?;
    Rig::limit_writes(&rig.masters[0], Some(fs::metadata(&snapshot)?.len() * 9 / 10))?;
    rig.masters[0].ask_for_snapshot();
    eventually("the snapshot to fail", || Ok(rig.masters[0].log_tail(50).contains("File too large")))?;

    Rig::limit_writes(&rig.masters[0], None)?;
    eventually("a second snapshot", || Ok(rig.masters[0].snapshots()?.finished.len() == 2))?;
    rig.masters[0].restart()?;
    rig.all_hit(&old)?;
    rig.finish()
}

#[test]
fn two_stale_masters_wait_for_the_one_that_knows_more() -> Result<()> {
    let mut rig = Rig::new(1)?;
    let [primary, first, second] = rig.roles()?;
    let old = rig.put("old", 100, &[KB])?;
    rig.masters[second].freeze();
    // Only the primary and the first standby hold these.
    let new = rig.put("new", 100, &[KB])?;
    rig.kill_all();
    rig.masters[first].wipe()?;
    [first, second].into_iter().try_for_each(|index| rig.masters[index].start())?;
    rig.nodes[0].start()?;

    let absent = rig.masters[primary].address.clone();
    eventually("the wait to show", || Ok(rig.status().is_ok_and(|status| status.waiting_for.contains(&absent))))?;
    assert_eq!(count(&new.try_get(&rig.client.with_timeout(LEASE))?, Status::Unavailable), new.len());
    kvkeep(["status", "--masters", &rig.masters_flag()]).fails(4, &format!("waiting for {absent}"));

    rig.revive()?;
    rig.all_hit(&old)?;
    rig.all_hit(&new)?;
    rig.finish()
}

#[test]
fn when_all_die_and_one_is_gone_for_good_an_empty_one_takes_its_place() -> Result<()> {
    let mut rig = Rig::new(1)?;
    let old = rig.put("old", 200, &[KB])?;
    let load = Load::start(&rig)?;
    let [_, gone, _] = rig.roles()?;
    rig.kill_all();
    (0..3).filter(|&index| index != gone).try_for_each(|index| rig.masters[index].start())?;
    rig.nodes[0].start()?;
    eventually("the wait to show", || Ok(rig.status().is_ok_and(|status| !status.waiting_for.is_empty())))?;

    rig.masters[gone].wipe()?;
    rig.masters[gone].start()?;

    // Every acknowledged entry was on two of the three, so these two lack none.
    rig.all_hit(&old)?;
    load.end_intact(&rig)?;
    rig.finish()
}

#[test]
fn a_master_and_a_node_that_both_missed_a_removal_bring_no_value_back() -> Result<()> {
    let mut rig = Rig::new(2)?;
    let old = rig.put("old", 40, &[KB])?;
    let [primary, stale, other] = rig.roles()?;
    rig.masters[stale].stop();
    rig.nodes[0].stop();
    old.remove(&rig.client)?;
    old.version(1).put(&rig.client)?;
    [primary, other].into_iter().for_each(|index| rig.masters[index].kill());
    rig.masters[stale].start()?;
    rig.nodes[0].start()?;
    eventually("the wait to show", || Ok(rig.status().is_ok_and(|status| !status.waiting_for.is_empty())))?;

    [primary, other].into_iter().try_for_each(|index| rig.masters[index].wipe())?;
    [primary, other].into_iter().try_for_each(|index| rig.masters[index].start())?;
    assert_eq!(count(&old.try_get(&rig.client.with_timeout(LEASE))?, Status::Unavailable), old.len());
    rig.make_new_cluster()?;
    rig.all_miss(&old)?;
    old.version(2).put(&rig.client)?;
    rig.revive()?;
    rig.all_hit(&old.version(2))?;
    rig.finish()
}

#[test]
fn a_node_refuses_masters_that_all_went_back_in_time() -> Result<()> {
    let mut rig = Rig::new(1)?;
    let removed = rig.put("removed", 50, &[100 * KB])?;
    let older = |rig: &Rig, index: usize| rig.path(&format!("older-{index}"));
    rig.kill_all();
    (0..3).try_for_each(|index| rig.masters[index].save_copy(&older(&rig, index)))?;
    rig.revive()?;
    removed.remove(&rig.client)?;
    let late = rig.put("late", 50, &[100 * KB])?;

    rig.kill_all();
    (0..3).try_for_each(|index| rig.masters[index].restore_copy(&older(&rig, index)))?;
    rig.masters.iter().try_for_each(pass_for_original)?;
    rig.start_all()?;
    rig.wait_for("the node to object", |status| status.namespaces.iter().any(|disk| disk.ahead))?;
    assert_eq!(count(&removed.try_get(&rig.client.with_timeout(BRIEFLY))?, Status::Hit), 0);
    rig.run(&["check"]).fails(1, "problem");

    rig.make_new_cluster()?;
    rig.all_miss(&removed)?;
    rig.all_miss(&late)?;
    late.version(1).put(&rig.client)?;
    rig.all_hit(&late.version(1))?;
    rig.finish()
}

#[test]
fn a_master_whose_folder_is_deleted_confirms_nothing_more() -> Result<()> {
    let mut rig = Rig::with(as_shipped(1, 1))?;
    rig.put("old", 1, &[KB])?;
    fs::remove_dir_all(&rig.masters[0].data)?;
    let answers = Objects::new("new", 10, &[KB]).try_put(&rig.client.with_timeout(Duration::from_secs(2)))?;
    assert_eq!(count(&answers, Status::Unavailable), 10);
    eventually("the master to stop", || Ok(!rig.masters[0].is_running()))?;
    assert!(rig.masters[0].log_tail(5).contains("has been deleted"));
    rig.kill_all();
    Ok(())
}
