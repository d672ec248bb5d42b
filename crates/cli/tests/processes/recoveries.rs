//! The manual's remedies for lost history end the alarm for good.

use std::{
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};

use kvkeep::{Client, Config, Disk};
use kvkeep_cluster::{Cluster, PATIENCE, Port, spawn_tied};
use kvkeep_net::Admin;
use kvkeep_protocol::admin::{
    AdminReply, AdminRequest, ClusterStatus, MasterStatus, NamespaceState, NamespaceStatus, Role,
};
use rustix::process::{Pid, Signal, kill_process};

use crate::support::*;

fn is_alarmed(status: &ClusterStatus) -> bool {
    status.problems.iter().any(|problem| problem.kind == "history_lost")
}

/// A master whose log lacks a recovery that a disk has stored leads no more, so it raises no alarm.
fn has_stood_down(status: &ClusterStatus) -> bool {
    status.primary.is_none() && status.problems.iter().any(|problem| problem.message.contains("recovered without"))
}

fn await_stop(rig: &Rig, recoveries: usize) -> Result<()> {
    let has_stopped = if recoveries == 0 { is_alarmed } else { has_stood_down };
    eventually("the master to stop serving", || Ok(rig.status().is_ok_and(|status| has_stopped(&status))))
}

#[test]
fn one_backup_can_be_restored_again_and_again() -> Result<()> {
    let mut rig = Rig::with(as_shipped(1, 1))?;
    let backup = rig.path("backup");
    rig.masters[0].stop();
    rig.masters[0].save_copy(&backup)?;
    rig.revive()?;
    for round in 0..6 {
        let lost = rig.put(&format!("round{round}"), 10, &[KB])?;
        rig.all_hit(&lost)?;
        rig.masters[0].stop();
        rig.masters[0].restore_copy(&backup)?;
        rig.masters[0].start()?;
        await_stop(&rig, round)?;
        rig.recover();
        rig.disk_of(0)?;
        assert!(!is_alarmed(&rig.status()?));
        rig.all_miss(&lost)?;
    }
    rig.finish()
}

#[test]
fn a_recovery_outlasts_a_disk_that_shows_its_mark_late() -> Result<()> {
    let mut rig = Rig::with(as_shipped(1, 1))?;
    let backup = rig.path("backup");
    rig.masters[0].stop();
    rig.masters[0].save_copy(&backup)?;
    rig.revive()?;
    for round in 0..3 {
        rig.put(&format!("round{round}"), 10, &[KB])?;
        rig.masters[0].stop();
        rig.masters[0].restore_copy(&backup)?;
        rig.masters[0].start()?;
        await_stop(&rig, round)?;
        if round < 2 {
            rig.recover();
            rig.disk_of(0)?;
        }
    }
    // The folder keeps the number of the last recovery, but not how far the disk's epoch had leapt.
    rig.nodes[0].stop();
    rig.masters[0].stop();
    rig.masters[0].start()?;
    await_stop(&rig, 2)?;
    let masters = rig.masters_flag();
    let command = thread::spawn(move || {
        kvkeep(["recover", "--accept-loss", "--masters", &masters, "--timeout", "20s"]).succeeds();
    });
    rig.wait_for("the first leap", |status| status.epoch.0 > 1000)?;
    rig.nodes[0].start()?;
    command.join().unwrap();
    rig.disk_of(0)?;
    rig.all_hit(&rig.put("new", 10, &[KB])?)?;
    rig.finish()
}

#[test]
fn a_purge_ends_a_lenders_alarm_for_every_later_primary() -> Result<()> {
    let mut rig = Rig::with_stored_seats(as_shipped(3, 1))?;
    let lend = |rig: &Rig| {
        let disk = Some(Disk::new(rig.path("lent.disk"), 16 << 20));
        Client::new(Config { disk, ..Config::new(rig.addresses(), TENANT) })
    };
    let backup = |rig: &Rig, name: &str| rig.path(&format!("{name}.backup"));
    let old = rig.put("old", 10, &[KB])?;
    rig.stop_all();
    rig.masters.iter().chain(&rig.nodes).try_for_each(|it| it.save_copy(&backup(&rig, &it.name)))?;
    rig.revive()?;
    rig.run(&["handover"]).succeeds();
    Objects::new("lent", 10, &[KB]).put(&lend(&rig)?)?;
    rig.stop_all();
    rig.masters.iter().chain(&rig.nodes).try_for_each(|it| it.restore_copy(&backup(&rig, &it.name)))?;
    rig.start_all()?;
    let lender = lend(&rig)?;
    rig.wait_for("the alarm", is_alarmed)?;
    // It stops only its own tenant, so a backup waits for nothing but the roll call.
    crate::common::forget_the_originals(&mut rig)?;
    assert!(is_alarmed(&rig.status()?));
    rig.run(&["backup", rig.path("file").to_str().unwrap()]).succeeds();

    rig.run(&["purge", TENANT]).succeeds();
    let (new, lent) = (rig.put("new", 10, &[KB])?, Objects::new("lent", 10, &[KB]).version(1));
    rig.run(&["handover"]).succeeds();
    let status = rig.wait_for("both disks", |status| {
        is_alarmed(status) || status.namespaces.iter().filter(|disk| disk.state == Open).count() == 2
    })?;
    assert!(!is_alarmed(&status));
    lent.put(&lender)?;
    rig.all_miss(&old)?;
    rig.all_hit(&new)?;
    rig.all_hit(&lent)?;
    rig.finish()
}

#[test]
fn a_lone_master_goes_on_only_if_all_nodes_are_near_and_know_no_primary() -> Result<()> {
    let mut rig = Rig::with_stored_seats(as_shipped(3, 3))?;
    let old = rig.put("old", 10, &[KB])?;
    let [primary, standby, lone] = rig.roles()?;
    let address = rig.masters[lone].address.to_string();
    let recover = || kvkeep(["recover", "--accept-loss", "--masters", &address, "--timeout", "8s"]);
    // In this order, nobody is elected in between.
    [standby, primary].into_iter().for_each(|master| rig.masters[master].kill());
    rig.nodes[1..].iter_mut().for_each(|node| node.kill());
    recover().fails(1, "only 1 of the 3 disks");

    rig.nodes[1].start()?;
    recover().fails(1, "only 2 of the 3 disks");

    rig.nodes[2].start()?;
    recover().succeeds();
    rig.revive()?;
    rig.all_hit(&old)?;
    rig.all_hit(&rig.put("new", 10, &[KB])?)?;
    rig.finish()
}

#[test]
fn a_lone_master_that_has_every_commit_recovers_with_every_object() -> Result<()> {
    recover_alone(false)
}

#[test]
fn a_lone_master_that_missed_a_removal_recovers_without_its_value() -> Result<()> {
    recover_alone(true)
}

fn recover_alone(misses_the_removal: bool) -> Result<()> {
    let mut rig = Rig::with_stored_seats(as_shipped(3, 3))?;
    let (kept, removed) = (rig.put("kept", 30, &[KB])?, rig.put("removed", 30, &[KB])?);
    let [primary, standby, lone] = rig.roles()?;
    rig.masters[if misses_the_removal { lone } else { standby }].kill();
    removed.remove(&rig.client)?;
    rig.masters[primary].kill();
    if misses_the_removal {
        rig.masters[standby].kill();
        rig.masters[lone].start()?;
    }
    eventually("the wait", || Ok(rig.status().is_ok_and(|status| status.primary.is_none())))?;
    rig.recover();
    assert!(!is_alarmed(&rig.status()?));
    let new = rig.put("new", 10, &[KB])?;
    for _ in 0..2 {
        rig.all_miss(&removed)?;
        rig.all_hit(&new)?;
        if misses_the_removal { rig.all_miss(&kept) } else { rig.all_hit(&kept) }?;
        rig.revive()?;
    }
    rig.finish()
}

#[test]
fn a_second_recovery_on_another_master_ends_its_alarm_and_outlasts_the_first_ones_return() -> Result<()> {
    let mut rig = Rig::with_stored_seats(as_shipped(3, 2))?;
    rig.masters[1..].iter_mut().for_each(|master| master.kill());
    eventually("the wait", || Ok(rig.status().is_ok_and(|status| status.primary.is_none())))?;
    rig.recover();
    let early = rig.put("early", 10, &[KB])?;
    rig.masters[0].kill();
    rig.masters[1].start()?;
    rig.recover();
    let status = rig.status()?;
    assert!(!is_alarmed(&status) && status.namespaces.len() == 2, "{status:?}");
    let late = rig.put("late", 10, &[KB])?;
    rig.revive()?;
    rig.all_hit(&late)?;
    rig.all_miss(&early)?;
    rig.finish()
}

#[test]
fn masters_that_missed_a_recovery_need_every_node_to_go_on_without_its_master() -> Result<()> {
    let mut rig = Rig::with_stored_seats(as_shipped(3, 3))?;
    let [primary, standby, lone] = rig.roles()?;
    [standby, primary].into_iter().for_each(|master| rig.masters[master].kill());
    eventually("the wait", || Ok(rig.status().is_ok_and(|status| status.primary.is_none())))?;
    rig.recover();
    let objects = rig.put("between", 30, &[KB])?;
    // These two could as well be running beyond a partition.
    rig.masters[lone].kill();
    rig.nodes[0].kill();
    [standby, primary].into_iter().try_for_each(|master| rig.masters[master].start())?;
    let masters = rig.masters_flag();
    eventually("a refusal", || {
        let ran = kvkeep(["recover", "--accept-loss", "--masters", &masters, "--timeout", "8s"]);
        assert!(ran.code != Some(0), "{ran:?}");
        Ok(ran.error.contains("only 2 of the 3 disks"))
    })?;
    rig.nodes[0].start()?;
    rig.recover();
    rig.all_miss(&objects)?;
    rig.all_hit(&rig.put("new", 10, &[KB])?)?;
    rig.revive()?;
    rig.finish()
}

#[test]
fn emptied_masters_make_no_new_cluster_beside_one_that_is_out_of_reach() -> Result<()> {
    let mut rig = Rig::with_stored_seats(as_shipped(3, 1))?;
    let objects = rig.put("kept", 10, &[KB])?;
    let masters = rig.masters_flag();
    rig.masters.iter_mut().for_each(|master| master.kill());
    let backup = rig.path("backup");
    rig.masters[1].save_copy(&backup)?;
    for emptied in 0..2 {
        std::fs::remove_dir_all(&rig.masters[emptied].data)?;
        rig.masters[emptied].start()?;
        eventually("it to answer", || Ok(rig.status().is_ok()))?;
        kvkeep(["recover", "--accept-loss", "--masters", &masters, "--timeout", "8s"]).fails(1, "are empty");
    }
    rig.masters[1].kill();
    rig.masters[1].restore_copy(&backup)?;
    rig.revive()?;
    rig.all_hit(&objects)?;
    rig.finish()
}

#[test]
fn masters_that_moved_to_new_addresses_recover_with_every_object() -> Result<()> {
    move_and_recover(Folders::Own, &[])?;
    move_and_recover(Folders::Own, &["--nodes-lost"])
}

#[test]
fn copies_of_one_masters_folder_at_new_addresses_vouch_for_nothing() -> Result<()> {
    move_and_recover(Folders::CopiesOfAStaleOne, &["--nodes-lost"])?;
    move_and_recover(Folders::CopiesOfAStaleOne, &[])
}

#[derive(PartialEq)]
enum Folders {
    Own,
    CopiesOfAStaleOne,
}

fn move_and_recover(folders: Folders, flags: &[&str]) -> Result<()> {
    let mut old = Rig::with_stored_seats(as_shipped(3, 1))?;
    let objects = old.put("old", 10, &[KB])?;
    let [_, standby, _] = old.roles()?;
    if folders == Folders::CopiesOfAStaleOne {
        old.masters[standby].kill();
        objects.remove(&old.client)?;
    }
    old.stop_all();
    let mut moved = Cluster::plan(as_shipped(3, 1))?;
    for (from, to) in old.processes().zip(moved.processes()) {
        to.restore_copy(&from.data)?;
    }
    if folders != Folders::Own {
        moved.masters.iter().try_for_each(|to| to.restore_copy(&old.masters[standby].data))?;
    }
    moved.start_all()?;
    let masters = moved.masters_flag();
    kvkeep([&["recover", "--accept-loss", "--masters", &masters, "--timeout", "20s"], flags].concat()).succeeds();
    let client = Client::new(Config::new(moved.addresses(), TENANT))?;
    if folders == Folders::Own {
        crate::common::forget_the_originals(&mut moved)?;
    }
    let new = Objects::new("new", 10, &[KB]);
    new.put(&client)?;
    assert_eq!(new.hits(&client)?, new);
    assert_eq!(objects.hits(&client)?.len(), if folders == Folders::Own { objects.len() } else { 0 });
    assert_eq!(moved.status()?.masters.iter().filter(|master| master.voter).count(), 3);
    Ok(())
}

#[test]
fn a_survivor_counts_a_moved_master_that_its_own_list_lacks() -> Result<()> {
    let mut rig = Rig::with_stored_seats(as_shipped(3, 1))?;
    let objects = rig.put("old", 10, &[KB])?;
    let [from, dead, survivor] = rig.roles()?;
    [dead, from].into_iter().for_each(|master| rig.masters[master].kill());
    let moved = rig.plan_master()?;
    rig.masters[moved].restore_copy(&rig.masters[from].data)?;
    rig.masters[moved].start()?;
    let (address, moved) = (rig.masters[survivor].address.clone(), rig.masters[moved].address.clone());
    let mut admin = Admin::connect(&rig.security(), &[address.clone(), moved.clone()])?;
    eventually("the survivor to answer it", || {
        let view = admin.request_at(&moved, AdminRequest::Status, BRIEFLY);
        let is_heard = |it: &MasterStatus| it.address == address && it.role != Role::Unreachable;
        Ok(matches!(view, Ok(AdminReply::Status(view)) if view.masters.iter().any(is_heard)))
    })?;
    eventually("the order to be taken", || {
        let reply = admin.request_at(&address, AdminRequest::Recover { nodes_lost: true }, PATIENCE);
        Ok(matches!(reply, Ok(AdminReply::Done)))
    })?;
    rig.all_hit(&objects)?;
    rig.kill_all();
    Ok(())
}

#[test]
fn the_status_names_a_dead_master_beside_a_frozen_one() -> Result<()> {
    let mut rig = Rig::new(1)?;
    let [primary, frozen, _] = rig.roles()?;
    rig.masters[frozen].freeze();
    rig.masters[primary].kill();
    eventually("the wait to show", || Ok(rig.status().is_ok_and(|status| !status.waiting_for.is_empty())))?;
    let status = Admin::connect(&rig.security(), &rig.addresses())?.status(BRIEFLY)?;
    assert!(status.waiting_for.contains(&rig.masters[primary].address));
    rig.masters[frozen].wake();
    rig.revive()?;
    rig.finish()
}

/// Carries one direction of a link, each piece as much later as `delay_ms` says.
fn carry(mut from: TcpStream, mut to: TcpStream, delay_ms: Arc<AtomicU64>) {
    let (sender, receiver) = mpsc::channel::<(Instant, Vec<u8>)>();
    thread::spawn(move || {
        receiver.into_iter().try_for_each(|(due, bytes)| {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            to.write_all(&bytes)
        })
    });
    thread::spawn(move || {
        let mut buffer = [0; 4096];
        while let Ok(length @ 1..) = from.read(&mut buffer) {
            let _ =
                sender.send((Instant::now() + Duration::from_millis(delay_ms.load(Relaxed)), buffer[..length].into()));
        }
    });
}

#[test]
fn a_primary_that_keeps_stalling_confirms_removes_through_a_slow_witness() -> Result<()> {
    let mut cluster = Cluster::plan(as_shipped(1, 1))?;
    let (listener, master) = (TcpListener::bind("127.0.0.1:0")?, cluster.masters[0].address.to_string());
    let argv = &mut cluster.nodes[0].argv;
    let list = argv.iter().position(|word| word == "--masters").expect("a node has a list") + 1;
    argv[list] = listener.local_addr()?.to_string().into();
    let delay_ms = Arc::new(AtomicU64::new(0));
    let delay = delay_ms.clone();
    thread::spawn(move || {
        for (near, far) in
            listener.incoming().flatten().filter_map(|near| Some((near, TcpStream::connect(&master).ok()?)))
        {
            carry(near.try_clone().unwrap(), far.try_clone().unwrap(), delay.clone());
            carry(far, near, delay.clone());
        }
    });
    let mut rig = Rig::start(cluster)?;
    let objects = rig.put("gone", 1, &[KB])?;
    // By steps, so that the node never counts as silent.
    while delay_ms.fetch_add(100, Relaxed) < 1000 {
        thread::sleep(Duration::from_millis(300));
    }
    let client = rig.client.with_timeout(Duration::from_secs(15));
    let mut stall = || {
        rig.masters[0].freeze();
        thread::sleep(Duration::from_millis(350));
        rig.masters[0].wake();
        thread::sleep(Duration::from_secs(1));
    };
    stall();
    thread::scope(|scope| {
        let remove = scope.spawn(|| objects.remove(&client));
        while !remove.is_finished() {
            stall();
        }
        remove.join().expect("it only removes")
    })?;
    rig.all_miss(&objects)?;
    rig.finish()
}

#[test]
fn a_lone_master_does_not_wait_for_a_disk_that_has_just_been_replaced() -> Result<()> {
    let mut rig = Rig::with_stored_seats(as_shipped(3, 3))?;
    let replaced = rig.disk_of(0)?.id;
    rig.nodes[0].kill();
    rig.nodes[0].wipe()?;
    rig.nodes[0].start()?;
    let is_new = |disk: &&NamespaceStatus| disk.id != replaced && disk.state == NamespaceState::Open;
    rig.wait_for("the new disk", |status| status.namespaces.iter().filter(is_new).count() == 3)?;
    let objects = rig.put("object", 20, &[KB])?;
    let [_, one, other] = rig.roles()?;
    [one, other].into_iter().for_each(|master| rig.masters[master].kill());
    eventually("the wait", || Ok(rig.status().is_ok_and(|status| status.primary.is_none())))?;
    rig.recover();
    rig.all_hit(&objects)
}

#[test]
fn a_drive_that_takes_no_writes_does_not_hold_up_the_roll_call_after_a_recovery() -> Result<()> {
    let mut rig = Rig::with_stored_seats(as_shipped(3, 3))?;
    let objects = rig.put("object", 30, &[KB])?;
    let (_, elsewhere) = rig.split(&objects, rig.disk_of(0)?.id)?;
    let [_, one, other] = rig.roles()?;
    [one, other].into_iter().for_each(|master| rig.masters[master].kill());
    eventually("the wait", || Ok(rig.status().is_ok_and(|status| status.primary.is_none())))?;
    Rig::limit_writes(&rig.nodes[0], Some(0))?;
    kvkeep(["recover", "--accept-loss", "--masters", &rig.masters_flag(), "--timeout", "20s"]).succeeds();
    rig.all_hit(&elsewhere)
}

#[test]
fn a_recovery_that_empties_the_cache_says_so_and_ends_no_drain() -> Result<()> {
    let mut rig = Rig::with(as_shipped(1, 2))?;
    let (objects, drained, backup) = (rig.put("object", 10, &[KB])?, rig.disk_of(0)?.id, rig.path("backup"));
    rig.run(&["drain", &drained.to_string()]).succeeds();
    rig.masters[0].stop();
    rig.masters[0].save_copy(&backup)?;
    rig.revive()?;
    objects.remove(&rig.client)?;
    rig.masters[0].stop();
    rig.masters[0].restore_copy(&backup)?;
    rig.masters[0].start()?;
    await_stop(&rig, 0)?;
    assert!(rig.run(&["recover", "--accept-loss"]).succeeds().contains("dropped 10 objects"));
    assert!(rig.disk_of(0)?.draining);
    rig.finish()
}

#[test]
fn a_primary_that_has_just_lost_its_standbys_is_recovered() -> Result<()> {
    let mut rig = Rig::with_stored_seats(as_shipped(3, 1))?;
    let objects = rig.put("object", 10, &[KB])?;
    let [_, one, other] = rig.roles()?;
    [one, other].into_iter().for_each(|master| rig.masters[master].kill());
    let said = kvkeep(["recover", "--accept-loss", "--masters", &rig.masters_flag(), "--timeout", "20s"]).succeeds();
    assert!(said.contains("kept the cache, with 10 objects"), "{said}");
    rig.all_hit(&objects)
}

#[test]
fn a_command_that_is_held_up_while_the_masters_finish_its_recovery_reports_that() -> Result<()> {
    let mut rig = Rig::with_stored_seats(as_shipped(3, 3))?;
    let kept = rig.put("kept", 10, &[KB])?;
    let [primary, standby, _] = rig.roles()?;
    [primary, standby].into_iter().for_each(|master| rig.masters[master].kill());
    // Most witnesses can't store the order, so it is still under way when the command is stopped.
    rig.nodes[1..].iter().try_for_each(|node| Rig::limit_writes(node, Some(0)))?;
    let child = spawn_tied(command(["recover", "--accept-loss", "--masters", &rig.masters_flag(), "--timeout=1m"]))?;
    eventually("the first step", || Ok(rig.nodes[0].log_tail(20).contains("storing a recovery")))?;
    kill_process(Pid::from_child(&child), Signal::STOP)?;
    rig.nodes[1..].iter().try_for_each(|node| Rig::limit_writes(node, None))?;
    rig.start_all()?;
    rig.wait_for("the recovery", |status| status.primary.is_some() && status.problems.is_empty())?;
    rig.wait_ready()?;
    rig.run(&["handover", "--to", rig.masters[primary].address.as_str()]).succeeds();
    rig.wait_ready()?;
    kill_process(Pid::from_child(&child), Signal::CONT)?;
    let said = Ran::from(child.wait_with_output()?).succeeds();
    assert!(said.contains("kept the cache, with 10 objects"), "{said}");
    rig.all_hit(&kept)
}

#[test]
fn a_recovery_waits_for_a_witness_where_no_node_stores_objects() -> Result<()> {
    let mut cluster = Cluster::plan(as_shipped(1, 0))?;
    cluster.plan_witness(Port::free()?);
    cluster.start_all()?;
    cluster.wait_ready()?;
    let (backup, masters) = (cluster.dir().join("backup"), cluster.masters_flag());
    let run = |words: &[&str]| kvkeep([words, &["--masters", &masters, "--timeout=1m"]].concat());
    // A purge is confirmed only once the witness has stored its mark.
    run(&["purge", TENANT, "--force"]).succeeds();
    run(&["backup", backup.to_str().unwrap()]).succeeds();
    run(&["purge", TENANT]).succeeds();
    cluster.masters[0].kill();
    cluster.masters[0].wipe()?;
    kvkeep(["restore", backup.to_str().unwrap(), "--dir", cluster.masters[0].data.to_str().unwrap()]).succeeds();
    cluster.masters[0].start()?;
    let said = run(&["recover", "--accept-loss"]).succeeds();
    assert!(said.contains("emptied the cache"), "{said}");
    cluster.wait_ready()?;
    assert!(!is_alarmed(&cluster.status()?));
    Ok(())
}
