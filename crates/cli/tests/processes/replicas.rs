//! Copies on different hosts, their repair, and draining a disk.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    path::PathBuf,
    process::Child,
};

use kvkeep::{Client, PutOptions};
use kvkeep_cluster::{damage, eventually, spawn_tied};
use kvkeep_protocol::admin::{NamespaceState, NamespaceStatus};

use crate::support::*;

const SIZES: [usize; 3] = [KB, 2 * MB, 100 * KB];

fn with_copies(rig: &Rig, copies: u8) -> Result<Client> {
    Ok(rig.new_client()?.with_options(PutOptions { copies, ..PutOptions::default() }))
}

/// The fewest nodes that any of the objects can be read from.
fn fewest_hosts(rig: &Rig, objects: &Objects) -> Result<usize> {
    let hosts =
        |key: &String| Ok(rig.locate(key)?.copies.iter().map(|copy| &copy.address).collect::<BTreeSet<_>>().len());
    Ok(objects.keys().iter().map(hosts).collect::<Result<Vec<_>>>()?.into_iter().min().unwrap())
}

#[test]
fn saved_means_that_every_copy_is_on_its_own_host() -> Result<()> {
    let mut rig = Rig::with(Spec { disks_per_node: 2, ..spec(2) })?;
    let objects = Objects::new("twice", 30, &SIZES);
    objects.put(&with_copies(&rig, 2)?)?;
    // At once, and then each node alone holds everything.
    rig.kill_all();
    // Of two nodes, both must show their marks first. A copy that was missing then would count as lost.
    rig.revive()?;
    rig.all_hit(&objects)?;
    // One that was never recorded would be made now.
    assert_eq!(
        rig.dump()?.iter().map(|it| (it.object, it.namespace)).collect::<BTreeSet<_>>().len(),
        2 * objects.len()
    );
    let totals = rig.status()?.totals;
    assert_eq!((totals.lost, totals.copied), (0, 0));
    rig.nodes.iter_mut().for_each(|node| node.kill());
    for node in 0..2 {
        rig.nodes[node].start()?;
        rig.all_hit(&objects)?;
        rig.nodes[node].kill();
    }
    rig.revive()?;

    let thrice = Objects::new("thrice", 1, &[KB]);
    assert_eq!(thrice.try_put(&with_copies(&rig, 3)?)?[0].status, Status::Unavailable);
    rig.all_miss(&thrice)?;
    rig.finish()
}

#[test]
fn a_rotten_copy_beside_one_that_is_out_of_reach_is_no_miss() -> Result<()> {
    let mut rig = Rig::new(2)?;
    let (objects, disks) = (Objects::new("twice", 6, &SIZES), [rig.disk_of(0)?.id, rig.disk_of(1)?.id]);
    objects.put(&with_copies(&rig, 2)?)?;
    for extent in rig.dump()?.iter().filter(|extent| extent.namespace == disks[0]) {
        damage(&rig.nodes[0].data, extent.offset, 1)?;
    }
    rig.nodes[1].kill();
    rig.wait_for("the node to be missed", |status| status.namespaces.iter().any(|it| it.id == disks[1] && it.silent))?;
    assert_eq!(count(&objects.try_get(&rig.client)?, Status::Unavailable), objects.len());
    rig.revive()?;
    rig.all_hit(&objects)?;
    rig.finish()
}

#[test]
fn lost_copies_are_made_again_so_that_a_second_loss_costs_nothing() -> Result<()> {
    let mut rig = Rig::new(4)?;
    let (objects, client) = (Objects::new("twice", 45, &SIZES), with_copies(&rig, 2)?);
    objects.put(&client)?;
    let load = Load::through(client)?;

    for node in 0..2 {
        let disk = rig.disk_of(node)?.id;
        rig.nodes[node].kill();
        rig.all_hit(&objects)?;
        rig.wait_state(disk, Dormant)?;
        eventually("the repair", || Ok(fewest_hosts(&rig, &objects)? == 2))?;
        rig.wait_for("the load's repair", |status| {
            status.namespaces.iter().filter(|disk| disk.state == Open).map(|disk| disk.objects).sum::<u64>()
                >= 2 * status.objects
        })?;
    }
    load.end_intact(&rig)?;
    rig.finish()
}

#[test]
fn a_read_moves_on_from_a_frozen_node() -> Result<()> {
    let mut rig = Rig::new(2)?;
    let objects = Objects::new("twice", 30, &SIZES);
    objects.put(&with_copies(&rig, 2)?)?;
    let held: Vec<_> = objects.keys().iter().map(|key| rig.locate(key)).collect::<Result<_>>()?;
    let patient = rig.client.with_timeout(kvkeep_cluster::PATIENCE);
    for node in 0..2 {
        rig.nodes[node].freeze();
        // These locations still name the frozen node, and each gets one call.
        for (key, location) in objects.keys().iter().zip(&held).take(6) {
            let mut buffer = vec![0; location.size as usize];
            let answer = patient.run(kvkeep::Operation::finish_get(location, &mut buffer))?.answers?[0];
            assert!(answer.is_hit(), "{answer:?} from {location:?}, with node {node} frozen");
            assert!(kvkeep_cluster::Value::new(key.as_bytes(), 0).matches(&buffer));
        }
        rig.all_hit(&objects)?;
        rig.nodes[node].wake();
        rig.wait_ready()?;
    }
    rig.finish()
}

#[test]
fn a_damaged_copy_is_passed_over_and_made_again() -> Result<()> {
    let mut rig = Rig::new(2)?;
    let objects = Objects::new("twice", 16, &[MB]);
    objects.put(&with_copies(&rig, 2)?)?;
    let disk = rig.disk_of(0)?.id;
    for extent in rig.dump()?.iter().filter(|extent| extent.namespace == disk) {
        damage(&rig.nodes[0].data, extent.offset + extent.length / 2, 1)?;
    }
    let load = Load::through(with_copies(&rig, 2)?)?;
    rig.all_hit(&objects)?;

    // With the sound node away, every read finds the damage.
    rig.nodes[1].kill();
    eventually("all the damage to be found", || {
        objects.try_get(&rig.client.with_timeout(BRIEFLY))?;
        Ok(rig.status()?.totals.lost >= 16)
    })?;
    rig.revive()?;
    eventually("the repair", || Ok(fewest_hosts(&rig, &objects)? == 2))?;
    load.end_intact(&rig)?;
    rig.nodes[1].kill();
    rig.all_hit(&objects)?;
    rig.finish()
}

#[test]
fn a_drained_disk_can_go_without_a_single_miss() -> Result<()> {
    let mut rig = Rig::new(3)?;
    let objects = rig.put("old", 60, &SIZES)?;
    let load = Load::start(&rig)?;
    let disk = rig.disk_of(0)?;
    assert!(disk.objects > 0);

    rig.run(&["drain", disk.address.as_str()]).succeeds();
    rig.nodes[0].stop();
    rig.wait_for("the node to be missed", |status| status.namespaces.iter().any(|it| it.id == disk.id && it.silent))?;
    rig.run(&["forget", &disk.id.to_string()]).succeeds();

    rig.all_hit(&objects)?;
    load.end_intact(&rig)?;
    rig.finish()
}

#[test]
fn a_drain_by_address_fails_for_a_dormant_disk_once_the_others_are_empty() -> Result<()> {
    let mut rig = Rig::with(Spec { disks_per_node: 2, ..spec(2) })?;
    rig.put("old", 40, &[KB])?;
    let address = rig.nodes[0].address.clone();
    // One of its drives is replaced by an empty one.
    rig.nodes[0].stop();
    std::fs::remove_file(&rig.nodes[0].data)?;
    rig.nodes[0].start()?;
    rig.wait_for("a dormant disk beside four open ones", |status| {
        let count = |state| status.namespaces.iter().filter(|disk| disk.state == state).count();
        (count(NamespaceState::Dormant), count(NamespaceState::Open)) == (1, 4)
    })?;

    rig.run(&["drain", address.as_str()]).fails(1, "is dormant");
    for disk in rig.status()?.namespaces.iter().filter(|disk| disk.address == address) {
        assert!(disk.draining && disk.is_empty() == (disk.state == NamespaceState::Open), "{disk:?}");
    }
    rig.finish()
}

#[test]
fn a_drain_by_address_spares_the_disk_of_another_host_that_had_it() -> Result<()> {
    let mut rig = Rig::new(3)?;
    let objects = rig.put("old", 40, &[KB])?;
    let (former, present) = (rig.disk_of(0)?, rig.disk_of(1)?);
    let address = former.address.as_str();
    (0..2).for_each(|node| rig.nodes[node].kill());
    let argv = rig.nodes[1].argv.clone();
    rig.nodes[1]
        .argv
        .iter_mut()
        .filter(|word| *word == present.address.as_str())
        .for_each(|word| *word = address.into());
    rig.nodes[1].start()?;
    rig.wait_for("the move", |status| {
        let mut there = status.namespaces.iter().filter(|disk| disk.address == former.address);
        there.clone().count() == 2
            && there.all(|disk| (disk.state == NamespaceState::Open && !disk.silent) == (disk.id == present.id))
    })?;
    rig.run(&["drain", address]).succeeds();
    let draining = |rig: &Rig| -> Result<Vec<_>> {
        Ok(rig.status()?.namespaces.iter().filter(|disk| disk.draining).map(|disk| disk.id).collect())
    };
    assert_eq!(draining(&rig)?, [present.id]);

    rig.nodes[1].kill();
    [former.id, present.id].into_iter().try_for_each(|id| rig.wait_state(id, NamespaceState::Dormant).map(drop))?;
    rig.run(&["drain", address]).fails(1, "several hosts");
    assert_eq!(draining(&rig)?, [present.id]);
    rig.nodes[1].argv = argv;
    rig.revive()?;
    rig.all_hit(&objects)?;
    rig.finish()
}

/// B2121.
#[test]
fn a_drain_waits_for_a_late_disk_of_a_node_that_has_changed_its_address() -> Result<()> {
    let mut cluster = kvkeep_cluster::Cluster::plan(spec(4))?;
    let (drive, away) = (cluster.dir().join("drive"), cluster.dir().join("away"));
    fs::create_dir(&drive)?;
    cluster.nodes[0].argv.extend(["--disk".into(), drive.join("kv.disk").into()]);
    let mut rig = Rig::start(cluster)?;
    rig.wait_for("all disks", |status| status.namespaces.iter().filter(|disk| disk.writable).count() == 5)?;
    let (old, new) = (rig.nodes[0].address.clone(), rig.nodes[3].address.clone());
    rig.run(&["drain", new.as_str()]).succeeds();
    let objects = rig.put("old", 60, &[KB])?;

    [0, 3].into_iter().for_each(|node| _ = rig.nodes[node].stop());
    let argv = rig.nodes[0].argv.clone();
    rig.nodes[0].argv.iter_mut().filter(|word| *word == old.as_str()).for_each(|word| *word = new.as_str().into());
    let restart = |rig: &mut Rig, disks| {
        rig.nodes[0].start()?;
        let is_there =
            |disk: &&NamespaceStatus| disk.address == new && disk.state == NamespaceState::Open && !disk.silent;
        rig.wait_for("its disks", |status| status.namespaces.iter().filter(is_there).count() == disks)
    };
    fs::rename(&drive, &away)?;
    restart(&mut rig, 1)?;
    rig.run(&["drain", new.as_str()]).fails(1, "don't stop the node");

    rig.nodes[0].stop();
    fs::rename(&away, &drive)?;
    restart(&mut rig, 2)?;
    rig.run(&["drain", new.as_str()]).succeeds();
    rig.nodes[0].stop();
    rig.all_hit(&objects)?;
    rig.nodes[0].argv = argv;
    rig.revive()?;
    rig.finish()
}

/// A `kvkeep drain` of node 0. It would wait for ever, so a test must not.
struct Drain {
    child: Child,
    stderr: PathBuf,
}

impl Drain {
    fn start(rig: &Rig) -> Result<Self> {
        let stderr = rig.nodes[0].data.with_extension("drain");
        let mut drain =
            command(["drain", rig.nodes[0].address.as_str(), "--masters", &rig.masters_flag(), "--timeout", "60s"]);
        drain.stderr(File::create(&stderr)?);
        Ok(Self { child: spawn_tied(drain)?, stderr })
    }

    fn says(&self, words: &str) -> Result<()> {
        eventually(&format!("the drain to say {words:?}"), || Ok(fs::read_to_string(&self.stderr)?.contains(words)))
    }

    fn exit_code(&mut self) -> Result<Option<i32>> {
        eventually("the drain to end", || Ok(self.child.try_wait()?.is_some()))?;
        Ok(self.child.wait()?.code())
    }
}

#[test]
fn a_drain_with_too_few_hosts_says_so_and_ends_when_one_returns() -> Result<()> {
    let mut rig = Rig::new(3)?;
    let away = rig.disk_of(2)?.id;
    rig.nodes[2].stop();
    rig.wait_state(away, NamespaceState::Dormant)?;
    let objects = Objects::new("twice", 6, &SIZES);
    objects.put(&with_copies(&rig, 2)?)?;

    let mut drain = Drain::start(&rig)?;
    drain.says("too few hosts")?;
    rig.nodes[2].start()?;
    assert!(drain.exit_code()? == Some(0) && rig.disk_of(0)?.is_empty());
    rig.all_hit(&objects)?;
    rig.finish()
}

#[test]
fn a_drain_fails_if_too_few_hosts_are_left_and_none_is_away() -> Result<()> {
    let rig = Rig::new(2)?;
    let objects = Objects::new("twice", 6, &SIZES);
    objects.put(&with_copies(&rig, 2)?)?;
    let disk = rig.disk_of(0)?.id.to_string();
    let mut drain = Drain::start(&rig)?;
    assert_eq!(drain.exit_code()?, Some(1));
    drain.says("too few hosts are left for the copies")?;
    rig.run(&["drain", &disk, "--cancel"]).succeeds();
    rig.all_hit(&objects)?;
    rig.finish()
}

#[test]
fn a_drain_with_nowhere_to_go_says_so_and_can_be_cancelled() -> Result<()> {
    let rig = Rig::new(1)?;
    let objects = rig.put("old", 6, &SIZES)?;
    let disk = rig.disk_of(0)?.id.to_string();
    rig.run(&["drain", &disk]).fails(1, "no other disk");
    rig.run(&["drain", &disk, "--cancel"]).succeeds();
    rig.all_hit(&objects)?;
    rig.all_hit(&rig.put("new", 6, &SIZES)?)?;
    rig.finish()
}

#[test]
fn a_standby_that_missed_a_drain_turns_no_hit_into_a_miss() -> Result<()> {
    let mut rig = Rig::new(2)?;
    let (objects, disk) = (rig.put("moved", 200, &[KB])?, rig.disk_of(0)?.id);
    let (moved, _) = rig.split(&objects, disk)?;
    let stale = rig.roles()?[1];
    rig.masters[stale].freeze();
    rig.run(&["drain", &disk.to_string()]).succeeds();
    rig.primary_process()?.freeze();
    rig.masters[stale].wake();

    let hurried = rig.client.with_timeout(BRIEFLY);
    for _ in 0..10 {
        assert_eq!(count(&moved.try_get(&hurried)?, Status::Miss), 0);
    }
    rig.masters.iter_mut().for_each(|master| master.wake());
    rig.all_hit(&objects)?;
    rig.finish()
}
