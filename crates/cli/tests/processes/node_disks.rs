//! Whatever disk a node comes back with, just what is gone misses, and the next put heals it.

use std::time::{Duration, Instant};

use kvkeep_cluster::{Cluster, PATIENCE, Process, damage};
use kvkeep_protocol::{admin::ClusterStatus, limits::BLOCK_BYTES};

use crate::{support::*, swapped_files::all_unavailable};

const SIZES: [usize; 3] = [KB, 300 * KB, 40 * KB];
/// The index follows the two superblocks.
const INDEX_OFFSET: u64 = 2 * BLOCK_BYTES;

fn heals(rig: &Rig, lost: &Objects) -> Result<()> {
    let again = lost.version(1);
    // The record of a damaged body goes a moment after the read that found it.
    eventually("the lost records to go", || Ok(!rig.client.exists(&lost.keys())?.contains(&true)))?;
    again.put(&rig.client)?;
    rig.all_hit(&again)
}

#[test]
fn a_dormant_disk_returns_warm_without_what_was_removed_or_replaced() -> Result<()> {
    let mut rig = Rig::with(without_extras(spec(2)))?;
    let disk = rig.disk_of(0)?.id;
    let put_there = |name| Ok::<_, anyhow::Error>(rig.split(&rig.put(name, 60, &SIZES)?, disk)?.0);
    let (kept, removed, replaced) = (put_there("kept")?, put_there("removed")?, put_there("replaced")?);
    let load = Load::start(&rig)?;

    rig.nodes[0].kill();
    rig.wait_state(disk, Dormant)?;
    assert_eq!(count(&kept.try_get(&rig.client)?, Status::Hit), 0);
    removed.remove(&rig.client)?;
    replaced.version(1).put(&rig.client)?;
    // Dormant records are in the log, not only in the primary's memory.
    rig.primary_process()?.restart()?;
    rig.revive()?;

    rig.all_hit(&kept)?;
    rig.all_miss(&removed)?;
    rig.all_hit(&replaced.version(1))?;
    load.end_intact(&rig)?;
    rig.finish()
}

#[test]
fn a_forgotten_disk_brings_nothing_back() -> Result<()> {
    let mut rig = Rig::with(without_extras(spec(2)))?;
    let disk = rig.disk_of(0)?.id;
    let (there, elsewhere) = rig.split(&rig.put("old", 60, &SIZES)?, disk)?;
    let load = Load::start(&rig)?;
    rig.run(&["forget", &disk.to_string()]).fails(1, "refused");

    rig.nodes[0].kill();
    rig.wait_state(disk, Dormant)?;
    rig.run(&["forget", &disk.to_string()[..8]]).succeeds();
    assert_eq!(rig.wait_for("a primary", |_| true)?.namespaces.len(), 1);
    rig.all_miss(&there)?;

    rig.revive()?;
    rig.all_miss(&there)?;
    rig.all_hit(&elsewhere)?;
    heals(&rig, &there)?;
    load.end()?;
    rig.finish()
}

#[test]
fn a_disk_dormant_past_the_retention_is_forgotten() -> Result<()> {
    let mut spec = without_extras(spec(2));
    spec.master_args.extend(["--retention", "4s"].map(Into::into));
    let mut rig = Rig::with(spec)?;
    let (there, elsewhere) = rig.split(&rig.put("old", 60, &SIZES)?, rig.disk_of(0)?.id)?;
    rig.nodes[0].kill();
    rig.wait_for("the retention to end", |status| status.namespaces.len() == 1)?;
    rig.all_miss(&there)?;
    rig.all_hit(&elsewhere)?;
    rig.finish()
}

#[test]
fn an_empty_disk_at_an_old_address_is_a_new_namespace() -> Result<()> {
    let mut rig = Rig::with(without_extras(spec(2)))?;
    let disk = rig.disk_of(0)?.id;
    let (there, elsewhere) = rig.split(&rig.put("old", 60, &SIZES)?, disk)?;
    let load = Load::start(&rig)?;

    rig.nodes[0].kill();
    rig.nodes[0].wipe()?;
    rig.revive()?;
    rig.put("new", 60, &SIZES)?;

    assert_ne!(rig.disk_of(0)?.id, disk);
    assert_eq!(count(&there.try_get(&rig.client)?, Status::Hit), 0);
    rig.all_hit(&elsewhere)?;
    heals(&rig, &there)?;
    load.end()?;
    rig.finish()
}

#[test]
fn an_older_copy_loses_just_what_was_put_since() -> Result<()> {
    let mut rig = Rig::with(without_extras(spec(2)))?;
    let (disk, copy) = (rig.disk_of(0)?.id, rig.path("older.disk"));
    let (early, rewritten) = (rig.put("early", 60, &SIZES)?, rig.put("rewritten", 60, &SIZES)?);
    rig.nodes[0].save_copy(&copy)?;
    rewritten.remove(&rig.client)?;
    // The copy holds these keys' earlier bytes, perhaps at the very offsets of the later ones.
    rewritten.version(7).put(&rig.client)?;
    let (lost, elsewhere) = rig.split(&rewritten.version(7), disk)?;
    let load = Load::start(&rig)?;

    rig.nodes[0].kill();
    rig.nodes[0].restore_copy(&copy)?;
    rig.revive()?;

    rig.all_hit(&early)?;
    rig.all_hit(&elsewhere)?;
    all_unavailable(&rig, &lost)?;
    heals(&rig, &lost)?;
    load.end()?;
    rig.finish()
}

#[test]
fn what_an_older_copy_lacks_returns_with_the_original() -> Result<()> {
    let mut rig = Rig::with(without_extras(spec(1)))?;
    let (copy, original) = (rig.path("older.disk"), rig.path("original.disk"));
    let early = rig.put("early", 30, &SIZES)?;
    rig.nodes[0].save_copy(&copy)?;
    let (late, removed) = (rig.put("late", 30, &SIZES)?, rig.put("removed", 30, &SIZES)?);
    let replaced = rig.put("replaced", 30, &SIZES)?;
    let run_on = |rig: &mut Rig, file, kept| {
        rig.nodes[0].kill();
        rig.nodes[0].save_copy(kept)?;
        rig.nodes[0].restore_copy(file)?;
        rig.revive()
    };

    run_on(&mut rig, &copy, &original)?;
    all_unavailable(&rig, &late)?;
    removed.remove(&rig.client)?;
    replaced.version(1).put(&rig.client)?;
    rig.primary_process()?.restart()?;
    rig.wait_ready()?;

    run_on(&mut rig, &original, &copy)?;
    rig.all_hit(&early)?;
    rig.all_hit(&late)?;
    rig.all_miss(&removed)?;
    all_unavailable(&rig, &replaced.version(1))?;

    run_on(&mut rig, &copy, &original)?;
    rig.all_hit(&replaced.version(1))?;
    rig.finish()
}

/// One node with objects from before and after a copy of its disk was given to a second, which has not started.
fn with_clone() -> Result<(Rig, Objects, Objects)> {
    let mut rig = Rig::with(without_extras(spec(1)))?;
    let early = rig.put("early", 60, &SIZES)?;
    let clone = rig.plan_node()?;
    rig.nodes[0].save_copy(&rig.nodes[clone].data)?;
    let late = rig.put("late", 60, &SIZES)?;
    Ok((rig, early, late))
}

#[track_caller]
fn ends_with_an_error(node: &mut Process, words: &str) {
    assert_eq!(node.finish(Instant::now() + PATIENCE).and_then(|status| status.code()), Some(1));
    assert!(node.log_tail(1).contains(words), "{}", node.log_tail(5));
}

#[test]
fn a_clone_is_refused_however_often_it_starts_while_the_original_answers() -> Result<()> {
    let (mut rig, early, late) = with_clone()?;
    let (load, mount) = (Load::start(&rig)?, rig.disk_of(0)?.generation);
    for round in 0..6 {
        if round % 2 == 1 {
            // The two then race to mount on the new primary.
            rig.primary_process()?.restart()?;
        }
        rig.nodes[1].start()?;
        ends_with_an_error(&mut rig.nodes[1], "another process is serving");
        rig.wait_ready()?;
    }
    assert_eq!(rig.disk_of(0)?.generation, mount);
    rig.all_hit(&early)?;
    rig.all_hit(&late)?;
    load.end_intact(&rig)?;
    rig.finish()
}

#[test]
fn an_older_copy_joins_as_another_disk_and_displaces_no_original_that_is_frozen_or_down() -> Result<()> {
    let (mut rig, early, late) = with_clone()?;
    let (load, disk) = (Load::start(&rig)?, rig.disk_of(0)?.id);
    rig.nodes[0].freeze();
    rig.nodes[1].start()?;
    let other = rig.disk_of(1)?.id;
    assert_ne!(other, disk);
    rig.all_hit(&early)?;
    rig.nodes[0].wake();
    rig.all_hit(&late)?;

    rig.nodes[0].kill();
    rig.wait_state(disk, Dormant)?;
    rig.primary_process()?.restart()?;
    rig.nodes[1].restart()?;
    assert_eq!(rig.disk_of(1)?.id, other);
    rig.nodes[0].start()?;
    rig.wait_state(disk, Open)?;
    rig.all_hit(&early)?;
    rig.all_hit(&late)?;
    load.end_intact(&rig)?;

    rig.nodes[0].kill();
    rig.wait_state(disk, Dormant)?;
    rig.run(&["forget", &disk.to_string()]).succeeds();
    rig.all_miss(&late)?;
    heals(&rig, &late)?;
    rig.finish()
}

#[test]
fn a_clone_of_the_drive_takes_over_from_a_frozen_original_which_then_stays_out() -> Result<()> {
    let (mut rig, early, late) = with_clone()?;
    let load = Load::start(&rig)?;
    rig.nodes[0].freeze();
    rig.nodes[0].save_copy(&rig.nodes[1].data)?;
    forge_stamp(&rig.nodes[1].data)?;
    rig.nodes[1].start()?;
    rig.disk_of(1)?;
    load.goes_on()?;
    rig.nodes[0].wake();
    ends_with_an_error(&mut rig.nodes[0], "has mounted a copy of this disk");
    rig.nodes[0].start()?;
    ends_with_an_error(&mut rig.nodes[0], "another process is serving");

    assert_eq!(rig.status()?.namespaces.len(), 1);
    rig.all_hit(&early)?;
    rig.all_hit(&late)?;
    load.end_intact(&rig)?;
    rig.finish()
}

#[test]
fn a_disk_that_was_away_returns_whole_though_another_served_at_its_path() -> Result<()> {
    let mut rig = Rig::with(without_extras(spec(2)))?;
    let (stood_in_for, absent) = (rig.disk_of(0)?.id, rig.disk_of(1)?.id);
    let (objects, away) = (rig.put("old", 60, &SIZES)?, rig.path("away.disk"));
    rig.nodes.iter_mut().for_each(Process::kill);
    std::fs::rename(&rig.nodes[0].data, &away)?;
    rig.nodes[0].start()?;
    rig.wait_ready()?;
    rig.primary_process()?.restart()?;
    assert!(rig.wait_state(stood_in_for, Dormant)?.departed);
    rig.wait_state(absent, Dormant)?;
    // Time for a forgetting that must not come.
    std::thread::sleep(Duration::from_secs(2));
    let status = rig.run(&["status", "--json"]).json();
    let problems = status["problems"].as_array().unwrap().iter().filter(|problem| problem["kind"] == "disk_dormant");
    assert_eq!(Vec::from_iter(problems.map(|problem| &problem["subject"])), [&absent.to_string()]);

    rig.nodes[0].kill();
    std::fs::rename(&away, &rig.nodes[0].data)?;
    rig.revive()?;
    rig.all_hit(&objects)?;
    rig.finish()
}

#[test]
fn nodes_that_advertise_one_address_are_named() -> Result<()> {
    let mut rig = Rig::with(Spec { disks_per_node: 2, ..spec(1) })?;
    let clashes = |status: &ClusterStatus| status.problems.iter().any(|problem| problem.kind == "address_clash");
    assert!(!clashes(&rig.status()?));
    let (address, copied) = (rig.nodes[0].address.to_string(), [rig.plan_node()?, rig.plan_node()?]);
    for node in copied {
        rig.nodes[node].argv.extend(["--advertise".into(), address.clone().into()]);
        rig.nodes[node].start()?;
    }
    rig.wait_for("every disk", |status| status.namespaces.iter().filter(|disk| disk.writable).count() == 6)?;
    assert!(rig.run(&["status"]).succeeds().contains(&format!("problem: 3 nodes advertise {address}")));

    copied.into_iter().for_each(|node| rig.nodes[node].kill());
    rig.wait_for("the clash to end", |status| !clashes(status))?;
    rig.finish()
}

#[test]
fn a_file_in_an_empty_mount_point_does_not_replace_its_drive() -> Result<()> {
    // A link to another file system stands for the mount, which would take root.
    let (drive, root) = (tempfile::tempdir_in("/dev/shm")?, tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?);
    let mount_point = root.path().join("nvme0");
    let mount = || std::os::unix::fs::symlink(&drive, &mount_point);
    let mut cluster = Cluster::plan(Spec { disk_size: 16 << 20, ..spec(1) })?;
    let node = &mut cluster.nodes[0];
    let planned = std::mem::replace(&mut node.data, mount_point.join("kv.disk"));
    node.argv.iter_mut().filter(|word| **word == planned).for_each(|word| *word = node.data.clone().into());
    mount()?;
    let mut rig = Rig::start(cluster)?;
    let (disk, objects) = (rig.disk_of(0)?.id, rig.put("kept", 20, &[40 * KB])?);

    rig.nodes[0].kill();
    std::fs::remove_file(&mount_point)?;
    std::fs::create_dir(&mount_point)?;
    rig.nodes[0].start()?;
    rig.wait_for("the new file", |status| status.namespaces.iter().any(|new| new.id != disk && new.state == Open))?;
    rig.wait_state(disk, Dormant)?;
    // Time for a forgetting that must not come.
    std::thread::sleep(Duration::from_secs(2));

    rig.nodes[0].kill();
    std::fs::remove_dir_all(&mount_point)?;
    mount()?;
    rig.nodes[0].start()?;
    rig.wait_state(disk, Open)?;
    rig.all_hit(&objects)?;
    rig.finish()
}

#[test]
fn a_drain_waits_for_a_put_that_is_under_way() -> Result<()> {
    let mut cluster = Cluster::plan(spec(1))?;
    cluster.nodes[0].argv.extend(["--bandwidth", "20MB"].map(Into::into));
    let mut rig = Rig::start(cluster)?;
    let (disk, client) = (rig.disk_of(0)?.id.to_string(), rig.client.with_timeout(PATIENCE));
    let spare = rig.plan_node()?;
    // Random bytes, which no codec makes quicker to send.
    let body: Vec<u8> = (0..40 * MB as u64 / 32).flat_map(|at| *blake3::hash(&at.to_le_bytes()).as_bytes()).collect();
    std::thread::scope(|scope| {
        let put = scope.spawn(|| client.put("slow", &body[..]));
        rig.wait_for("the put to begin", |status| status.namespaces[0].writing + status.objects > 0)?;
        rig.nodes[spare].start()?;
        rig.disk_of(spare)?;
        rig.run(&["drain", &disk]).succeeds();
        assert_eq!(put.join().unwrap()?.status, Status::Saved);
        anyhow::Ok(())
    })?;
    rig.nodes[0].kill();
    rig.wait_for("the node to be missed", |status| status.namespaces.iter().any(|disk| disk.silent))?;
    rig.run(&["forget", &disk]).succeeds();
    assert!(client.get("slow")? == Some(body));
    rig.finish()
}

#[test]
fn a_copy_that_a_drain_has_moved_is_unavailable_and_no_miss_while_the_masters_pause() -> Result<()> {
    let mut rig = Rig::with(without_extras(spec(2)))?;
    let key = &rig.put("moved", 1, &[40 * KB])?.keys()[0];
    let (location, mut buffer) = (rig.locate(key)?, vec![0; 40 * KB]);
    let left = &location.copies[0];
    let mut finish_get = |client: &kvkeep::Client| -> Result<Status> {
        Ok(client.run(kvkeep::Operation::finish_get(&location, &mut buffer))?.answers?[0].status)
    };
    rig.run(&["drain", &left.namespace.to_string()]).succeeds();
    eventually("the node to drop its copy", || {
        assert_eq!(finish_get(&rig.client)?, Status::Hit);
        Ok(crate::common::get(&left.address, "/metrics").1.contains("reason=\"absent\""))
    })?;

    rig.masters.iter_mut().for_each(Process::freeze);
    assert_eq!(finish_get(&rig.client.with_timeout(BRIEFLY))?, Status::Unavailable);
    rig.masters.iter_mut().for_each(Process::wake);
    rig.wait_ready()?;
    assert_eq!(finish_get(&rig.client)?, Status::Hit);
    rig.finish()
}

#[test]
fn damage_in_the_index_costs_only_the_entries_that_it_hits() -> Result<()> {
    let mut rig = Rig::new(1)?;
    let old = rig.put("old", 100, &SIZES)?;
    let load = Load::start(&rig)?;
    rig.nodes[0].kill();
    // Ten slots of 128 bytes.
    damage(&rig.nodes[0].data, INDEX_OFFSET + 20 * 128, 10 * 128)?;
    kvkeep(["check", "--disk", rig.nodes[0].data.to_str().unwrap()]).fails(1, "10 index slots");
    rig.revive()?;

    assert_eq!(old.hits(&rig.client)?.len(), 90);
    let lost = old.chosen(old.try_get(&rig.client)?.iter().map(|answer| answer.status == Status::Miss));
    assert_eq!(lost.len(), 10);
    heals(&rig, &lost)?;
    load.end_intact(&rig)?;
    rig.finish()
}

#[test]
fn damage_in_a_body_costs_only_that_object() -> Result<()> {
    let mut rig = Rig::new(1)?;
    let (sound, hurt) = (rig.put("sound", 20, &SIZES)?, rig.put("hurt", 3, &[2 * MB])?);
    // In the first chunk, a middle one and the last.
    let places: Vec<_> = hurt.keys().iter().map(|key| rig.extents_of(key)).collect::<Result<_>>()?;
    rig.nodes[0].stop();
    let file = rig.nodes[0].data.to_str().unwrap().to_owned();
    assert_eq!(kvkeep(["check", "--disk", &file, "--json"]).json()["objects"], 23);
    for (extents, offset) in places.iter().zip([0, MB, 2 * MB - 1]) {
        damage(&rig.nodes[0].data, extents[0].offset + offset as u64, 1)?;
    }
    kvkeep(["check", "--disk", &file]).fails(1, "3 objects");
    rig.revive()?;
    let load = Load::start(&rig)?;

    rig.all_miss(&hurt)?;
    rig.all_hit(&sound)?;
    heals(&rig, &hurt)?;
    load.end_intact(&rig)?;
    rig.finish()
}

#[test]
fn a_node_with_several_disks_loses_only_the_one_that_was_replaced() -> Result<()> {
    let mut rig = Rig::with(Spec { disks_per_node: 3, ..spec(1) })?;
    let old = rig.put("old", 120, &SIZES)?;
    let load = Load::start(&rig)?;
    rig.nodes[0].restart()?;
    rig.all_hit(&old)?;
    load.end_intact(&rig)?;

    let status = rig.wait_for("three disks", |status| status.namespaces.len() == 3)?;
    let splits: Vec<_> =
        status.namespaces.iter().map(|disk| Ok((disk.id, rig.split(&old, disk.id)?))).collect::<Result<_>>()?;
    rig.nodes[0].stop();
    let replaced = kvkeep(["check", "--json", "--disk", rig.disks(0)[1].to_str().unwrap()]).json()["namespace"].clone();
    let (_, (lost, kept)) = splits.into_iter().find(|(id, _)| replaced == id.to_string()).unwrap();
    std::fs::remove_file(&rig.disks(0)[1])?;
    rig.revive()?;

    rig.all_hit(&kept)?;
    assert_eq!(count(&lost.try_get(&rig.client)?, Status::Hit), 0);
    heals(&rig, &lost)?;
    rig.finish()
}

#[test]
fn a_node_serves_its_good_disk_while_anothers_folder_is_missing_and_says_so() -> Result<()> {
    let mut cluster = Cluster::plan(spec(1))?;
    let (drive, away) = (cluster.dir().join("drive"), cluster.dir().join("away"));
    std::fs::create_dir(&drive)?;
    cluster.nodes[0].argv.extend(["--disk".into(), drive.join("kv.disk").into()]);
    let mut rig = Rig::start(cluster)?;
    rig.wait_for("both disks", |status| status.namespaces.iter().filter(|disk| disk.writable).count() == 2)?;
    let old = rig.put("old", 60, &SIZES)?;
    let disks = rig.status()?.namespaces;
    let halves = rig.split(&old, disks[0].id)?;

    rig.nodes[0].stop();
    std::fs::rename(&drive, &away)?;
    rig.nodes[0].start()?;
    let status = rig.wait_for("the problem", |status| status.problems.iter().any(|it| it.kind == "disk_unusable"))?;
    assert!(status.problems.iter().any(|problem| problem.message.contains("drive/kv.disk")));
    rig.all_hit(if rig.disk_of(0)?.id == disks[0].id { &halves.0 } else { &halves.1 })?;
    rig.put("new", 10, &SIZES)?;

    rig.nodes[0].stop();
    std::fs::rename(&away, &drive)?;
    rig.nodes[0].start()?;
    let is_whole = |status: &ClusterStatus| status.namespaces.iter().all(|disk| disk.writable);
    rig.wait_for("both disks again", |status| {
        is_whole(status) && status.problems.iter().all(|it| it.kind != "disk_unusable")
    })?;
    rig.all_hit(&old)?;
    rig.finish()
}

/// Its real objects come to lie beyond 16 TiB, and it has too many to list in one page of a report.
#[test]
fn a_sparse_disk_of_64_tb_fills_and_keeps_every_object_through_restarts() -> Result<()> {
    let sizes = "--disk-size 64TB --objects 61000 --block-size 1GB --stored 100 --aged 0 --removed 20";
    let line = format!("bench restart {sizes} --masters 1 --repeats 2 --dir /dev/shm --json");
    let output = command(line.split(' ')).output()?;
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let rows = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<serde_json::Value>();
    let rows = rows.collect::<Result<Vec<_>, _>>()?;
    assert!(rows.len() == 2 && rows.iter().all(|row| row["used_percent"].as_f64() > Some(95.0)), "{rows:?}");
    Ok(())
}
