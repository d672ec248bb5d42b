//! A disk's file is swapped for another with its id. Whatever present object either of them holds is served from it.

use std::{
    fs,
    path::{Path, PathBuf},
};

use kvkeep::{Client, Config, Disk, PutOptions};
use kvkeep_cluster::{Cluster, damage};
use kvkeep_protocol::mount::NodeMessage;

use crate::support::*;

/// Stops the node, and exchanges its file with the one that is kept aside for it.
fn swap(rig: &mut Rig, node: usize) -> Result<()> {
    let [aside, passing] = ["aside", "passing"].map(|name| rig.path(&format!("{name}-{node}")));
    rig.nodes[node].kill();
    fs::rename(&rig.nodes[node].data, &passing)?;
    fs::rename(&aside, &rig.nodes[node].data)?;
    Ok(fs::rename(&passing, &aside)?)
}

fn back_up(rig: &Rig, node: usize) -> Result<()> {
    Ok(rig.nodes[node].save_copy(&rig.path(&format!("aside-{node}")))?)
}

fn twice(rig: &Rig) -> Client {
    rig.client.with_options(PutOptions { copies: 2, ..PutOptions::default() })
}

/// Their only copies are in a file that is not in use.
pub fn all_unavailable(rig: &Rig, objects: &Objects) -> Result<()> {
    assert_eq!(count(&objects.try_get(&rig.client)?, Status::Unavailable), objects.len());
    Ok(())
}

#[test]
fn a_restored_disk_keeps_what_was_only_moved_since_and_the_original_what_took_its_place() -> Result<()> {
    let mut rig = Rig::with(Spec { disk_size: 32 << 20, ..spec(1) })?;
    let count = rig.disk_of(0)?.capacity as usize * 90 / 100 / 8192;
    let small = Objects::new("small", count, &[8000]);
    small.put(&rig.client)?;
    small.numbered((1..count).step_by(2)).remove(&rig.client)?;
    back_up(&rig, 0)?;
    let [kept, removed] = [0, 2].map(|first| small.numbered((first..count).step_by(4)));
    let [large, given_up] = ["large", "given up"].map(|name| Objects::new(name, 1, &[4 * MB]));
    [&large, &given_up].into_iter().try_for_each(|object| object.put(&rig.client))?;
    let totals = rig.status()?.totals;
    assert!(totals.evicted == 0 && totals.copied > 0, "{totals:?}");
    removed.remove(&rig.client)?;

    for round in 0..4 {
        swap(&mut rig, 0)?;
        rig.revive()?;
        if round >= 2 {
            rig.disk_of(0)?;
            rig.primary_process()?.restart()?;
        }
        rig.all_hit(&kept)?;
        rig.all_miss(&removed)?;
        if round % 2 == 1 {
            rig.all_hit(&large)?
        } else {
            all_unavailable(&rig, &large)?
        }
        if round == 0 {
            given_up.remove(&rig.client)?;
        }
        rig.all_miss(&given_up)?;
    }
    rig.finish()
}

#[test]
fn the_originals_of_full_hosts_that_were_restored_in_turn_still_serve() -> Result<()> {
    let mut rig = Rig::with(Spec { disk_size: 8 << 20, ..spec(2) })?;
    (0..2).try_for_each(|node| back_up(&rig, node))?;
    let objects = Objects::new("twice", 100, &[60 * KB]);
    objects.put(&twice(&rig))?;
    let has_both =
        |rig: &Rig| Ok(objects.keys().iter().all(|key| rig.locate(key).is_ok_and(|it| it.copies.len() == 2)));
    for node in 0..2 {
        swap(&mut rig, node)?;
        rig.revive()?;
        eventually("the repairs", || has_both(&rig))?;
    }
    for fails_over in [false, true] {
        (0..2).try_for_each(|node| swap(&mut rig, node))?;
        if fails_over {
            rig.primary_process()?.restart()?;
        }
        rig.revive()?;
        rig.all_hit(&objects)?;
        eventually("both copies", || has_both(&rig))?;
    }
    rig.finish()
}

/// The first node and its clone have one path, as on two machines. That is a link to the file of the one that is about to start.
struct Twins {
    path: PathBuf,
    /// It has not started, and has no file yet.
    clone: usize,
}

impl Twins {
    fn start(spec: Spec) -> Result<(Rig, Self)> {
        let mut cluster = Cluster::plan(spec)?;
        let (own, path) = (cluster.nodes[0].data.clone(), cluster.dir().join("disk"));
        *cluster.nodes[0].argv.iter_mut().find(|word| **word == *own).unwrap() = path.clone().into();
        fs::File::create(&own)?;
        std::os::unix::fs::symlink(&own, &path)?;
        let mut rig = Rig::start(cluster)?;
        let clone = rig.plan_node()?;
        let cloned = rig.nodes[clone].data.clone();
        for word in &mut rig.nodes[clone].argv {
            if *word == "node-1" {
                *word = "node-0".into();
            } else if *word == *cloned {
                *word = path.clone().into();
            }
        }
        Ok((rig, Self { path, clone }))
    }

    fn lead_to(&self, file: &Path) -> Result<()> {
        fs::remove_file(&self.path)?;
        Ok(std::os::unix::fs::symlink(file, &self.path)?)
    }
}

#[test]
fn an_original_that_returns_after_an_older_clone_has_started_serves_beside_it() -> Result<()> {
    for is_restarted in [false, true] {
        let (mut rig, twins) = Twins::start(spec(1))?;
        let (clone, disk) = (twins.clone, rig.disk_of(0)?.id);
        let early = rig.put("early", 20, &[40 * KB])?;
        rig.nodes[0].save_copy(&rig.nodes[clone].data)?;
        let (late, removed) = (rig.put("late", 300, &[KB, 100 * KB])?, rig.put("removed", 20, &[KB])?);
        removed.remove(&rig.client)?;

        if is_restarted {
            rig.nodes[0].kill()
        } else {
            rig.nodes[0].freeze()
        }
        twins.lead_to(&rig.nodes[clone].data)?;
        rig.nodes[clone].start()?;
        assert_ne!(rig.disk_of(clone)?.id, disk);
        rig.all_hit(&early)?;
        all_unavailable(&rig, &late)?;
        let meanwhile = rig.put("meanwhile", 20, &[40 * KB])?;
        twins.lead_to(&rig.nodes[0].data)?;
        if is_restarted {
            rig.nodes[0].start()?
        } else {
            rig.nodes[0].wake()
        }
        [&early, &late, &meanwhile].into_iter().try_for_each(|objects| rig.all_hit(objects))?;
        rig.all_miss(&removed)?;
        // Either file may be the one that is retired, so each keeps what it came with (B1765).
        assert_eq!([rig.disk_of(0)?.objects, rig.disk_of(clone)?.objects], [320, 40]);

        rig.nodes[clone].kill();
        [&early, &late].into_iter().try_for_each(|objects| rig.all_hit(objects))?;
        rig.finish()?;
    }
    Ok(())
}

#[test]
fn a_restored_witness_does_not_vouch_for_restarted_masters_and_nor_can_the_operator() -> Result<()> {
    let mut rig = Rig::new(1)?;
    let disk = rig.disk_of(0)?.id;
    let (early, removed) = (rig.put("early", 20, &[KB])?, rig.put("removed", 20, &[KB])?);
    back_up(&rig, 0)?;
    let late = rig.put("late", 20, &[KB])?;
    removed.remove(&rig.client)?;
    swap(&mut rig, 0)?;
    rig.kill_all();
    rig.start_all()?;
    assert_eq!(rig.disk_of(0)?.objects, 20);
    rig.wait_for("the advice", |status| status.problems.iter().any(|it| it.message.contains("init --succeeds")))?;
    assert_eq!(count(&early.try_get(&rig.client)?, Status::Hit), 0);

    rig.wait_state(disk, Dormant)?;
    rig.run(&["forget", &disk.to_string(), "--drop-hidden"]).fails(1, "the masters have restarted");
    rig.make_new_cluster()?;
    [&early, &removed, &late].into_iter().try_for_each(|objects| rig.all_miss(objects))?;
    late.version(1).put(&rig.client)?;
    rig.all_hit(&late.version(1))?;
    rig.finish()
}

#[test]
fn a_restore_needs_no_operator_if_the_masters_restart_later_or_the_original_returns() -> Result<()> {
    for restarts_at_once in [false, true] {
        let mut rig = Rig::new(1)?;
        let (early, removed) = (rig.put("early", 20, &[KB])?, rig.put("removed", 20, &[KB])?);
        back_up(&rig, 0)?;
        let late = rig.put("late", 20, &[KB])?;
        removed.remove(&rig.client)?;
        swap(&mut rig, 0)?;
        if restarts_at_once {
            rig.kill_all();
        }
        rig.start_all()?;
        rig.disk_of(0)?;
        let meanwhile = Objects::new("meanwhile", 20, &[KB]);
        if restarts_at_once {
            assert_eq!(count(&meanwhile.try_put(&rig.client)?, Status::Unavailable), meanwhile.len());
            let original = rig.plan_node()?;
            fs::rename(rig.path("aside-0"), &rig.nodes[original].data)?;
            rig.nodes[original].start()?;
            rig.all_hit(&late)?;
        }
        meanwhile.put(&rig.client)?;
        meanwhile.numbered(10..20).remove(&rig.client)?;
        if !restarts_at_once {
            rig.kill_all();
            rig.start_all()?;
        }
        [&early, &meanwhile.numbered(0..10)].into_iter().try_for_each(|objects| rig.all_hit(objects))?;
        [&removed, &meanwhile.numbered(10..20)].into_iter().try_for_each(|objects| rig.all_miss(objects))?;
        rig.finish()?;
    }
    Ok(())
}

#[test]
fn a_backup_from_under_load_may_be_killed_at_each_step_of_its_change_of_id() -> Result<()> {
    let mut cluster = Cluster::plan(spec(3))?;
    let board = Switchboard::install(&mut cluster)?;
    let mut rig = Rig::start(cluster)?;
    let (disk, early) = (rig.disk_of(0)?.id, rig.put("early", 900, &[KB])?);
    let load = Load::start(&rig)?;
    fs::copy(&rig.nodes[0].data, rig.path("aside-0"))?;
    let late = rig.put("late", 60, &[KB])?;
    swap(&mut rig, 0)?;
    let steps: [fn(&NodeMessage) -> bool; 4] = [
        |it| matches!(it, NodeMessage::Mount(_)),
        |it| matches!(it, NodeMessage::Fenced { .. }),
        |it| matches!(it, NodeMessage::Report { .. }),
        |it| matches!(it, NodeMessage::Described(_)),
    ];
    let known = [disk, rig.disk_of(1)?.id, rig.disk_of(2)?.id];
    for is_step in steps {
        board.hold(move |from, message| !known.contains(&from) && is_step(message));
        rig.nodes[0].start()?;
        board.wait_holding(1)?;
        rig.nodes[0].kill();
        board.release();
    }
    rig.nodes[0].start()?;
    rig.all_hit(&early)?;
    let original = rig.plan_node()?;
    fs::rename(rig.path("aside-0"), &rig.nodes[original].data)?;
    rig.nodes[original].start()?;
    [&early, &late].into_iter().try_for_each(|objects| rig.all_hit(objects))?;
    load.end_intact(&rig)?;
    rig.finish()
}

/// B481.
#[test]
fn a_damaged_backup_from_the_midst_of_a_slow_put_takes_a_new_id_and_its_damaged_original_does_not() -> Result<()> {
    const SECOND_SLOT: u64 = 8192 + 128;
    let mut cluster = Cluster::plan(spec(1))?;
    let relay = DataRelay::install(&mut cluster.nodes[0])?;
    let mut rig = Rig::start(cluster)?;
    let (disk, first, slow) = (rig.disk_of(0)?.id, rig.put("first", 1, &[KB])?, Objects::new("slow", 1, &[200 * KB]));
    let damaged = rig.put("damaged", 1, &[KB])?;
    let timeout = std::time::Duration::from_secs(60);
    let patient = Client::new(Config { timeout, ..Config::new(rig.addresses(), TENANT) })?;
    relay.hold_each_after(100 * KB);
    relay.hold_after(100 * KB);
    let later = std::thread::scope(|scope| {
        let put = scope.spawn(|| slow.put(&patient));
        relay.wait_holding()?;
        let later = rig.put("later", 1, &[KB])?;
        fs::copy(&rig.nodes[0].data, rig.path("aside-0"))?;
        relay.release();
        put.join().unwrap().map(|()| later)
    })?;
    for is_original in [false, true] {
        swap(&mut rig, 0)?;
        damage(&rig.nodes[0].data, SECOND_SLOT + 60, 3)?;
        rig.revive()?;
        [&first, &later].into_iter().try_for_each(|objects| rig.all_hit(objects))?;
        if is_original {
            rig.all_hit(&slow)?;
            rig.all_miss(&damaged)?;
        }
        assert_eq!(rig.disk_of(0)?.id == disk, is_original);
    }
    rig.finish()
}

/// B481.
#[test]
fn a_copy_that_was_cut_short_takes_a_new_id_and_a_renamed_original_keeps_its_own() -> Result<()> {
    let mut rig = Rig::new(1)?;
    let (disk, objects) = (rig.disk_of(0)?.id, rig.put("key", 10, &[KB])?);
    back_up(&rig, 0)?;
    damage(&rig.path("aside-0"), rig.extents_of(&objects.keys()[0])?[0].offset + 100, 1)?;
    for (is_original, hits) in [(false, 9), (true, 10)] {
        swap(&mut rig, 0)?;
        rig.revive()?;
        rig.all_hit(&objects.numbered(10 - hits..10))?;
        assert_eq!(count(&objects.try_get(&rig.client)?, Status::Hit), hits);
        assert_eq!(rig.disk_of(0)?.id == disk, is_original);
    }
    rig.finish()
}

/// K7 and B1755.
#[test]
fn a_backup_that_is_written_over_its_file_takes_a_new_id_though_it_lacks_no_object() -> Result<()> {
    let mut rig = Rig::with(Spec { disk_size: 8 << 20, ..spec(1) })?;
    let (disk, kept, removed) = (rig.disk_of(0)?.id, rig.put("kept", 5, &[KB])?, rig.put("removed", 5, &[KB])?);
    rig.nodes[0].kill();
    let backup = fs::read(&rig.nodes[0].data)?;
    rig.revive()?;
    (0..5).try_for_each(|key| removed.numbered([key]).remove(&rig.client))?;
    assert_eq!(rig.disk_of(0)?.id, disk);
    rig.nodes[0].kill();
    for backup in [backup, fs::read(&rig.nodes[0].data)?] {
        rig.nodes[0].kill();
        fs::write(&rig.nodes[0].data, backup)?;
        rig.revive()?;
        assert_ne!(rig.disk_of(0)?.id, disk);
        rig.all_hit(&kept)?;
        rig.all_miss(&removed)?;
    }
    rig.finish()
}

/// B480.
#[test]
fn a_drained_original_costs_its_backup_nothing_that_it_has_adopted() -> Result<()> {
    let mut rig = Rig::new(1)?;
    let (disk, objects) = (rig.disk_of(0)?.id, rig.put("key", 50, &[4000])?);
    back_up(&rig, 0)?;
    forge_stamp(&rig.path("aside-0"))?;
    let target = rig.plan_node()?;
    rig.revive()?;
    let target_disk = rig.disk_of(target)?.id;
    rig.run(&["drain", &disk.to_string()]).succeeds();
    rig.run(&["drain", &disk.to_string(), "--cancel"]).succeeds();
    rig.nodes[target].kill();
    rig.wait_state(target_disk, Dormant)?;
    for round in 0..3 {
        swap(&mut rig, 0)?;
        rig.nodes[0].start()?;
        if round == 1 {
            eventually("a new id", || Ok(rig.disk_of(0)?.id != disk))?;
        } else {
            rig.all_hit(&objects)?;
        }
        if round == 0 {
            rig.run(&["forget", &target_disk.to_string()]).succeeds();
        }
    }
    rig.finish()
}

#[test]
fn adopted_copies_keep_their_pins_and_their_quota_and_a_purge_reaches_both_files() -> Result<()> {
    let mut rig = Rig::with(Spec { disk_size: 16 << 20, ..spec(1) })?;
    let disk = rig.disk_of(0)?.id;
    rig.run(&["quota", TENANT, "4MiB"]).succeeds();
    let (pinned, plain) = (Objects::new("pinned", 20, &[40 * KB]), Objects::new("plain", 60, &[40 * KB]));
    pinned.put(&rig.client.with_options(PutOptions { pin: true, ..PutOptions::default() }))?;
    plain.put(&rig.client)?;
    back_up(&rig, 0)?;
    rig.put("late", 1, &[KB])?;
    let before = rig.status()?.tenants.remove(0);
    swap(&mut rig, 0)?;
    rig.revive()?;
    rig.wait_state(disk, Dormant)?;
    rig.put("next", 5, &[KB])?;
    let after = rig.status()?.tenants.remove(0);
    assert_eq!((after.used, after.pinned), (before.used + 5 * 4096, before.pinned));
    [&pinned, &plain].into_iter().try_for_each(|objects| rig.all_hit(objects))?;

    (0..8).try_for_each(|round| rig.put(&format!("flood{round}"), 20, &[40 * KB]).map(drop))?;
    rig.all_hit(&pinned)?;
    swap(&mut rig, 0)?;
    rig.revive()?;
    rig.all_hit(&pinned)?;

    rig.run(&["purge", TENANT]).succeeds();
    swap(&mut rig, 0)?;
    rig.revive()?;
    [&pinned, &plain].into_iter().try_for_each(|objects| rig.all_miss(objects))?;
    rig.wait_for("the purge", |status| status.problems.iter().all(|it| it.kind != "purge_unfinished"))?;
    rig.finish()
}

/// B354.
#[test]
fn originals_that_start_beside_restored_disks_serve_a_large_object_with_two_copies() -> Result<()> {
    let mut rig = Rig::with(Spec { disk_size: 16 << 20, ..spec(2) })?;
    (0..2).try_for_each(|node| back_up(&rig, node))?;
    let large = Objects::new("large", 1, &[9 * MB]);
    large.put(&twice(&rig))?;
    (0..2).try_for_each(|node| swap(&mut rig, node))?;
    rig.revive()?;
    all_unavailable(&rig, &large)?;
    for node in 0..2 {
        let original = rig.plan_node()?;
        fs::rename(rig.path(&format!("aside-{node}")), &rig.nodes[original].data)?;
        rig.nodes[original].start()?;
        rig.all_hit(&large)?;
    }
    rig.finish()
}

/// B410.
#[test]
fn a_restore_just_as_the_other_host_freezes_for_good_costs_the_original_nothing() -> Result<()> {
    let mut rig = Rig::with(Spec { disk_size: 32 << 20, ..spec(2) })?;
    back_up(&rig, 0)?;
    let (large, frozen) = (Objects::new("large", 4, &[5 * MB]), rig.disk_of(1)?.id);
    large.put(&twice(&rig))?;
    rig.spec.disk_size = 4 << 20;
    (0..2).try_for_each(|_| rig.plan_node().map(drop))?;
    rig.revive()?;

    swap(&mut rig, 0)?;
    rig.nodes[1].freeze();
    rig.nodes[0].start()?;
    rig.disk_of(0)?;
    rig.wait_state(frozen, Dormant)?;
    rig.nodes[1].kill();
    rig.run(&["forget", &frozen.to_string()]).succeeds();
    swap(&mut rig, 0)?;
    rig.nodes[0].start()?;
    rig.all_hit(&large)?;
    rig.finish()
}

/// B272.
#[test]
fn backups_from_before_a_drain_serve_each_object_that_they_hold_whole() -> Result<()> {
    for order in [[1, 0], [0, 1]] {
        let mut rig = Rig::new(2)?;
        let disk = rig.disk_of(0)?.id;
        let (moved, others) = rig.split(&rig.put("key", 100, &[4000])?, disk)?;
        let (torn, whole) = (moved.chosen((0..).map(|at| at == 0)), moved.chosen((0..).map(|at| at > 0)));
        (0..2).try_for_each(|node| back_up(&rig, node))?;
        damage(&rig.path("aside-0"), rig.extents_of(&torn.keys()[0])?[0].offset + 100, 1)?;
        rig.run(&["drain", &disk.to_string()]).succeeds();
        rig.run(&["drain", &disk.to_string(), "--cancel"]).succeeds();
        (0..2).try_for_each(|node| swap(&mut rig, node))?;
        for node in order {
            rig.nodes[node].start()?;
            rig.disk_of(node)?;
        }
        assert_eq!(rig.disk_of(0)?.objects, whole.len() as u64);
        [&whole, &others].into_iter().try_for_each(|objects| rig.all_hit(objects))?;

        (0..2).try_for_each(|node| swap(&mut rig, node))?;
        rig.revive()?;
        [&moved, &others].into_iter().try_for_each(|objects| rig.all_hit(objects))?;
        rig.finish()?;
    }
    Ok(())
}

#[test]
fn a_lender_that_was_restored_in_place_reads_and_puts_on_its_disk_at_once() -> Result<()> {
    // The lease outlasts a put's timeout.
    let rig = Rig::with(Spec { master_args: ["--lease", "60s"].map(Into::into).into(), ..spec(1) })?;
    let [file, backup, original] = ["lent.disk", "backup", "original"].map(|name| rig.path(name));
    let lend = |path: &Path| {
        let disk = Some(Disk::new(path, (16 << 20) + (8 << 10)));
        Client::new(Config { disk, ..Config::new(rig.addresses(), TENANT) })
    };
    let [early, late, new] = ["early", "late", "new"].map(|name| Objects::new(name, 5, &[KB]));
    early.put(&lend(&file)?)?;
    fs::copy(&file, &backup)?;
    late.put(&lend(&file)?)?;
    fs::rename(&file, &original)?;
    fs::rename(&backup, &file)?;

    let restored = lend(&file)?;
    let answers = new.try_put(&restored)?;
    assert!(answers.iter().all(|answer| answer.status == kvkeep::Status::Saved), "{answers:?}");
    [&early, &new].into_iter().try_for_each(|objects| rig.all_hit(objects))?;
    assert!(rig.status()?.namespaces.iter().any(|disk| disk.owner.is_some() && !disk.silent && disk.objects == 10));
    all_unavailable(&rig, &late)?;

    drop(restored);
    let _original = lend(&original)?;
    [&early, &late].into_iter().try_for_each(|objects| rig.all_hit(objects))?;
    rig.finish()
}
