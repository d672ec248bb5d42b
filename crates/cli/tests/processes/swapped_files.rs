//! A disk's file is swapped for another with its id. Whatever present object either of them holds is served from it.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Instant,
};

use kvkeep::{Client, Config, Disk, PutOptions};
use kvkeep_cluster::{Cluster, PATIENCE};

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

    for restarts_masters in [false, true] {
        for is_original in [false, true] {
            swap(&mut rig, 0)?;
            if restarts_masters {
                rig.kill_all();
            }
            rig.revive()?;
            rig.all_hit(&kept)?;
            rig.all_miss(&removed)?;
            if is_original {
                rig.all_hit(&large)?
            } else {
                rig.all_miss(&large)?
            }
            assert_eq!(rig.client.remove(&given_up.keys()[0])?.status, Status::Miss);
            rig.all_miss(&given_up)?;
        }
    }
    rig.finish()
}

#[test]
fn the_originals_of_full_hosts_that_were_restored_in_turn_still_serve() -> Result<()> {
    let mut rig = Rig::with(Spec { disk_size: 8 << 20, ..spec(2) })?;
    (0..2).try_for_each(|node| back_up(&rig, node))?;
    let objects = Objects::new("twice", 100, &[60 * KB]);
    objects.put(&rig.client.with_options(PutOptions { copies: 2, ..PutOptions::default() }))?;
    let has_both =
        |rig: &Rig| Ok(objects.keys().iter().all(|key| rig.locate(key).is_ok_and(|it| it.copies.len() == 2)));
    for node in 0..2 {
        swap(&mut rig, node)?;
        rig.revive()?;
        eventually("the repairs", || has_both(&rig))?;
    }
    for restarts_masters in [false, true] {
        (0..2).try_for_each(|node| swap(&mut rig, node))?;
        if restarts_masters {
            rig.kill_all();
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
fn a_clone_joins_holes_for_a_large_object_that_the_original_hands_it() -> Result<()> {
    let (mut rig, twins) = Twins::start(Spec { disk_size: 16 << 20, ..spec(1) })?;
    let (clone, count) = (twins.clone, rig.disk_of(0)?.capacity as usize * 90 / 100 / 8192);
    let small = rig.put("small", count, &[8000])?;
    small.numbered((1..count).step_by(2)).remove(&rig.client)?;
    let kept = small.numbered((0..count).step_by(2));
    rig.nodes[0].save_copy(&rig.nodes[clone].data)?;
    let large = rig.put("large", 1, &[4 * MB])?;
    assert!(rig.status()?.totals.copied > 0, "objects were moved for it");

    rig.nodes[0].kill();
    twins.lead_to(&rig.nodes[clone].data)?;
    rig.nodes[clone].start()?;
    rig.disk_of(clone)?;
    rig.all_miss(&large)?;
    twins.lead_to(&rig.nodes[0].data)?;
    rig.nodes[0].start()?;
    assert_eq!(rig.nodes[0].finish(Instant::now() + PATIENCE).and_then(|status| status.code()), Some(1));
    [&kept, &large].into_iter().try_for_each(|objects| rig.all_hit(objects))?;

    rig.nodes[clone].kill();
    rig.nodes[0].start()?;
    rig.disk_of(0)?;
    [&kept, &large].into_iter().try_for_each(|objects| rig.all_hit(objects))?;
    assert_eq!(rig.status()?.totals.evicted, 0);
    rig.finish()
}

#[test]
fn an_original_that_returns_after_a_clone_has_taken_over_hands_it_what_it_lacks() -> Result<()> {
    for is_restarted in [false, true] {
        let (mut rig, twins) = Twins::start(spec(1))?;
        let clone = twins.clone;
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
        rig.disk_of(clone)?;
        rig.all_miss(&late)?;
        let meanwhile = rig.put("meanwhile", 20, &[40 * KB])?;
        twins.lead_to(&rig.nodes[0].data)?;
        if is_restarted {
            rig.nodes[0].start()?
        } else {
            rig.nodes[0].wake()
        }
        assert_eq!(rig.nodes[0].finish(Instant::now() + PATIENCE).and_then(|status| status.code()), Some(1));
        [&early, &late, &meanwhile].into_iter().try_for_each(|objects| rig.all_hit(objects))?;
        rig.all_miss(&removed)?;
        assert_eq!(rig.disk_of(clone)?.objects, 340);

        rig.nodes[clone].kill();
        rig.nodes[0].start()?;
        rig.disk_of(0)?;
        [&early, &late].into_iter().try_for_each(|objects| rig.all_hit(objects))?;
        rig.finish()?;
    }
    Ok(())
}

#[test]
fn an_original_that_starts_beside_a_silent_restored_copy_hands_it_what_it_lacks() -> Result<()> {
    // The copy's lease outlasts its pause, however slow the machine.
    let mut rig = Rig::with(Spec { master_args: ["--lease", "60s"].map(Into::into).into(), ..spec(1) })?;
    back_up(&rig, 0)?;
    let late = rig.put("late", 50, &[8 * KB])?;
    swap(&mut rig, 0)?;
    rig.revive()?;
    rig.all_miss(&late)?;
    let meanwhile = rig.put("meanwhile", 5, &[8 * KB])?;

    let original = rig.plan_node()?;
    fs::rename(rig.path("aside-0"), &rig.nodes[original].data)?;
    rig.nodes[0].freeze();
    rig.nodes[original].start()?;
    eventually("its refusal", || Ok(rig.nodes[original].log_tail(20).contains("has taken its place")))?;
    rig.nodes[0].wake();
    assert_eq!(rig.nodes[original].finish(Instant::now() + PATIENCE).and_then(|status| status.code()), Some(1));
    let advice = rig.nodes[original].log_tail(20);
    assert!(!advice.contains("forget") || advice.contains("which drops all its objects"), "{advice}");
    [&late, &meanwhile].into_iter().try_for_each(|objects| rig.all_hit(objects))?;
    rig.finish()
}

#[test]
fn a_lender_that_was_restored_in_place_puts_on_a_node_while_it_waits_out_the_lease() -> Result<()> {
    // The lease outlasts a put's timeout.
    let rig = Rig::with(Spec { master_args: ["--lease", "60s"].map(Into::into).into(), ..spec(1) })?;
    let [file, backup] = ["lent.disk", "backup"].map(|name| rig.path(name));
    let lend = || {
        let disk = Some(Disk::new(&file, (16 << 20) + (8 << 10)));
        Client::new(Config { disk, ..Config::new(rig.addresses(), TENANT) })
    };
    let [early, late, new] = ["early", "late", "new"].map(|name| Objects::new(name, 5, &[KB]));
    early.put(&lend()?)?;
    fs::copy(&file, &backup)?;
    late.put(&lend()?)?;
    fs::rename(&backup, &file)?;

    let answers = new.try_put(&lend()?)?;
    assert!(answers.iter().all(|answer| answer.status == kvkeep::Status::Saved), "{answers:?}");
    rig.all_hit(&new)?;
    rig.finish()
}

#[test]
fn a_lender_whose_file_lingers_puts_on_a_node() -> Result<()> {
    // The holder's lease outlasts a put's timeout.
    let rig = Rig::with(Spec { master_args: ["--lease", "15s"].map(Into::into).into(), ..spec(1) })?;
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
    // They are unavailable until the restored copy has mounted.
    rig.all_miss(&late)?;
    drop(restored);
    rig.lender("lent", 1)?.0.kill();
    eventually("its silence", || Ok(rig.status()?.namespaces.iter().any(|disk| disk.silent)))?;

    let answers = new.try_put(&lend(&original)?)?;
    assert!(answers.iter().all(|answer| answer.status == kvkeep::Status::Saved), "{answers:?}");
    rig.all_hit(&new)?;
    rig.finish()
}
