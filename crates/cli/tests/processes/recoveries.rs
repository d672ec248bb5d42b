//! The manual's remedies for lost history end the alarm for good.

use std::{thread, time::Duration};

use kvkeep::{Client, Config, Disk};
use kvkeep_cluster::{Cluster, PATIENCE, Process};
use kvkeep_net::Admin;
use kvkeep_protocol::{
    TenantId,
    admin::{AdminReply, AdminRequest, ClusterStatus, MasterStatus, Role},
};

use crate::support::*;

fn is_alarmed(status: &ClusterStatus) -> bool {
    status.problems.iter().any(|problem| problem.kind == "history_lost")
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
        rig.wait_for("the alarm", is_alarmed)?;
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
        rig.wait_for("the alarm", is_alarmed)?;
        if round < 2 {
            rig.recover();
            rig.disk_of(0)?;
        }
    }
    // The log keeps the alarm, but not how far the disk's epoch had leapt.
    rig.nodes[0].stop();
    rig.masters[0].stop();
    rig.masters[0].start()?;
    rig.wait_for("the alarm again", |status| status.primary.is_some() && is_alarmed(status))?;
    let masters = rig.masters_flag();
    let command = std::thread::spawn(move || {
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
    let mut rig = Rig::with(as_shipped(3, 1))?;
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
    let mut rig = Rig::with(as_shipped(3, 3))?;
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
fn two_clusters_that_an_operator_has_forced_apart_serve_nothing_once_they_meet() -> Result<()> {
    force_apart_and_meet(false)
}

#[test]
fn two_clusters_serve_nothing_once_they_meet_though_one_was_stopped_first() -> Result<()> {
    force_apart_and_meet(true)
}

fn force_apart_and_meet(stops_first: bool) -> Result<()> {
    let mut cluster = Cluster::plan(as_shipped(3, 2))?;
    let board = Switchboard::install(&mut cluster)?;
    let mut rig = Rig::start(cluster)?;
    let [primary, standby, lone] = rig.roles()?;
    let address = rig.masters[lone].address.to_string();
    board.cut_off_from_masters(Some(rig.masters[lone].address.clone()));
    rig.wait_for("its silence", |status| status.masters.iter().any(|master| master.role == Role::Unreachable))?;
    // An operator beside it would not reach the primary either.
    let mut admin = Admin::connect(&rig.security(), &[address.parse()?])?;
    let mut ask = |request| admin.request_at(&rig.masters[lone].address, request, PATIENCE);
    eventually("a refusal", || {
        Ok(matches!(ask(AdminRequest::RuleOutRival)?, AdminReply::Busy(why) if why.contains("still have a primary")))
    })?;
    let objects = rig.put("far", 10, &[KB])?;

    eventually("the order to be taken", || Ok(ask(AdminRequest::Recover).is_ok()))?;
    rig.wait_for("the lone master to lead", |status| status.epoch.0 > 1000)?;
    objects.version(1).put(&rig.client)?;
    let stopped = if stops_first { vec![primary, standby] } else { Vec::new() };
    if stops_first {
        // The clients and nodes have gone over to the lone master.
        let far = &rig.masters[primary].address;
        let change = AdminRequest::SetQuota { tenant: TenantId::of(TENANT), bytes: Some(1 << 30) };
        Admin::connect(&rig.security(), std::slice::from_ref(far))?.request_at(far, change, PATIENCE)?;
    }
    stopped.iter().for_each(|&master| rig.masters[master].kill());
    board.cut_off_from_masters(None);
    stopped.iter().try_for_each(|&master| rig.masters[master].start())?;
    rig.wait_for("the alarm", is_alarmed)?;
    rig.all_miss(&objects)?;
    rig.recover();
    rig.wait_ready()?;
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
    let mut rig = Rig::with(as_shipped(3, 3))?;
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
    let mut rig = Rig::with(as_shipped(3, 2))?;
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

fn recover_without_nodes(rig: &Rig) -> Result<()> {
    eventually("the wait", || Ok(rig.status().is_ok_and(|status| status.primary.is_none())))?;
    rig.run(&["recover", "--accept-loss", "--nodes-lost"]).succeeds();
    Ok(())
}

#[test]
fn two_masters_that_were_recovered_in_turn_serve_nothing_once_they_meet() -> Result<()> {
    let mut rig = Rig::with(as_shipped(3, 2))?;
    let [primary, second, first] = rig.roles()?;
    [second, primary].into_iter().for_each(|master| rig.masters[master].kill());
    rig.nodes[1].kill();
    recover_without_nodes(&rig)?;
    let objects = rig.put("twice", 10, &[KB])?;
    rig.masters[first].kill();
    rig.nodes[0].kill();
    rig.masters[second].start()?;
    rig.nodes[1].start()?;
    recover_without_nodes(&rig)?;
    objects.version(1).put(&rig.client)?;
    // No disk is left to show its mark.
    rig.nodes[1].kill();
    rig.masters[second].kill();
    [second, first].into_iter().try_for_each(|master| rig.masters[master].start())?;
    rig.wait_for("the alarm", is_alarmed)?;
    rig.start_all()?;
    rig.all_miss(&objects)?;
    rig.recover();
    rig.wait_ready()?;
    rig.all_hit(&rig.put("new", 10, &[KB])?)?;
    rig.finish()
}

#[test]
fn a_second_recovery_of_one_part_does_not_hide_that_another_replaced_its_values() -> Result<()> {
    let mut rig = Rig::with(as_shipped(5, 3))?;
    let run_only = |rig: &mut Rig, masters: &[usize], nodes: &[usize]| -> Result<()> {
        (0..5).for_each(|master| rig.masters[master].kill());
        (0..3).for_each(|node| rig.nodes[node].kill());
        masters.iter().try_for_each(|&master| rig.masters[master].start())?;
        nodes.iter().try_for_each(|&node| rig.nodes[node].start())?;
        eventually("the masters to hear each other", || {
            let is_heard = |master: &&MasterStatus| master.role != Role::Unreachable;
            Ok(rig.status().is_ok_and(|status| status.masters.iter().filter(is_heard).count() == masters.len()))
        })
    };
    rig.put("used", 1, &[KB])?;
    run_only(&mut rig, &[0, 1, 2], &[0, 1])?;
    rig.recover();
    let objects = rig.put("twice", 10, &[KB])?;
    run_only(&mut rig, &[3, 4], &[2])?;
    recover_without_nodes(&rig)?;
    objects.version(1).put(&rig.client)?;
    run_only(&mut rig, &[0, 1], &[0, 1])?;
    rig.recover();
    (2..5).try_for_each(|master| rig.masters[master].start())?;
    rig.wait_for("the alarm", is_alarmed)?;
    rig.start_all()?;
    rig.all_miss(&objects)?;
    rig.recover();
    rig.wait_ready()?;
    rig.all_hit(&rig.put("new", 10, &[KB])?)?;
    rig.finish()
}

#[test]
fn a_put_just_after_a_thaw_shows_that_two_clusters_have_run() -> Result<()> {
    thaw_and_serve(|objects, client| objects.numbered([1]).version(1).put(client))
}

#[test]
fn a_put_whose_standby_thaws_last_shows_that_two_clusters_have_run() -> Result<()> {
    thaw_in_turn_and_serve(Duration::from_millis(100), |objects, client| objects.numbered([1]).version(1).put(client))
}

#[test]
fn a_remove_just_after_a_thaw_shows_that_two_clusters_have_run() -> Result<()> {
    thaw_and_serve(|objects, client| objects.numbered([0]).remove(client))
}

#[test]
fn a_remove_that_misses_just_after_a_thaw_shows_that_two_clusters_have_run() -> Result<()> {
    thaw_and_serve(|objects, client| objects.numbered([1]).remove(client))
}

#[test]
fn a_remove_that_misses_long_after_a_thaw_shows_that_two_clusters_have_run() -> Result<()> {
    thaw_and_serve(|objects, client| {
        thread::sleep(Duration::from_secs(3));
        objects.numbered([1]).remove(client)
    })
}

fn thaw_and_serve(call: impl Fn(&Objects, &Client) -> Result<()>) -> Result<()> {
    thaw_in_turn_and_serve(Duration::ZERO, call)
}

/// Most masters and nodes are frozen during a recovery. They thaw, serve one call, and are killed at once.
fn thaw_in_turn_and_serve(standby_after: Duration, call: impl Fn(&Objects, &Client) -> Result<()>) -> Result<()> {
    let mut rig = Rig::with(as_shipped(3, 3))?;
    let [primary, standby, lone] = rig.roles()?;
    let client_of = |master: &Process| Client::new(Config::new([master.address.clone()], TENANT));
    let (near, far) = (client_of(&rig.masters[lone])?, client_of(&rig.masters[primary])?);
    let objects = Objects::new("twice", 2, &[KB]);
    objects.numbered([0]).version(1).put(&far)?;
    rig.masters[lone].kill();
    rig.nodes[0].kill();
    rig.wait_for("the demotion", |status| status.masters.iter().filter(|master| master.voter).count() == 2)?;
    let to_far_part = |rig: &mut Rig, act: fn(&mut Process)| {
        rig.nodes[1..].iter_mut().for_each(act);
        [standby, primary].into_iter().for_each(|master| act(&mut rig.masters[master]));
    };
    to_far_part(&mut rig, Process::freeze);
    rig.masters[lone].start()?;
    rig.nodes[0].start()?;
    recover_without_nodes(&rig)?;
    objects.put(&near.with_timeout(PATIENCE))?;
    drop(near);
    let recovered = rig.status()?.epoch;
    rig.masters[lone].kill();
    rig.nodes[0].kill();

    rig.nodes[1..].iter_mut().for_each(Process::wake);
    rig.masters[primary].wake();
    thread::scope(|scope| {
        scope.spawn(|| {
            thread::sleep(standby_after);
            rig.masters[standby].wake();
        });
        call(&objects, &far.with_timeout(PATIENCE))
    })?;
    // The primary goes first, before it can write anything more.
    rig.masters[primary].kill();
    to_far_part(&mut rig, Process::kill);
    rig.start_all()?;
    // The other two may lead for a moment, with an alarm of their own for the recovered part's disk.
    rig.wait_for("the recovered part's alarm", |status| {
        status.primary.is_some() && status.epoch > recovered && is_alarmed(status)
    })?;
    rig.all_miss(&objects)?;
    rig.recover();
    rig.wait_ready()?;
    rig.all_hit(&rig.put("new", 10, &[KB])?)?;
    rig.finish()
}

#[test]
fn masters_that_missed_a_recovery_need_every_node_to_go_on_without_its_master() -> Result<()> {
    let mut rig = Rig::with(as_shipped(3, 3))?;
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
    let mut rig = Rig::with(as_shipped(3, 1))?;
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
    // Without the flag the witnesses vouch for a current log, whatever the folders say.
    move_and_recover(Folders::CopiesOfOne, &["--nodes-lost"])?;
    move_and_recover(Folders::CopiesOfAStaleOne, &[])
}

#[derive(PartialEq)]
enum Folders {
    Own,
    CopiesOfOne,
    CopiesOfAStaleOne,
}

fn move_and_recover(folders: Folders, flags: &[&str]) -> Result<()> {
    let mut old = Rig::with(as_shipped(3, 1))?;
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
    let new = Objects::new("new", 10, &[KB]);
    new.put(&client)?;
    assert_eq!(new.hits(&client)?, new);
    assert_eq!(objects.hits(&client)?.len(), if folders == Folders::Own { objects.len() } else { 0 });
    assert_eq!(moved.status()?.masters.iter().filter(|master| master.voter).count(), 3);
    Ok(())
}

#[test]
fn a_survivor_counts_a_moved_master_that_its_own_list_lacks() -> Result<()> {
    let mut rig = Rig::with(as_shipped(3, 1))?;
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
    eventually("the order to be taken", || Ok(admin.request_at(&address, AdminRequest::Recover, PATIENCE).is_ok()))?;
    rig.all_hit(&objects)?;
    rig.kill_all();
    Ok(())
}

#[test]
fn with_no_node_a_lone_master_goes_by_the_lenders() -> Result<()> {
    let mut cluster = Cluster::plan(as_shipped(3, 0))?;
    let board = Switchboard::install(&mut cluster)?;
    let mut rig = Rig::start(cluster)?;
    let (_lender, _) = rig.lender("lent", 10)?;
    let [primary, standby, lone] = rig.roles()?;
    let address = rig.masters[lone].address.clone();
    let mut admin = Admin::connect(&rig.security(), std::slice::from_ref(&address))?;
    let mut rule_out = || admin.request_at(&address, AdminRequest::RuleOutRival, PATIENCE);
    board.cut_off_from_masters(Some(address.clone()));
    eventually("a refusal", || Ok(matches!(rule_out()?, AdminReply::Busy(_))))?;
    [standby, primary].into_iter().for_each(|master| rig.masters[master].kill());
    eventually("the lender's word", || Ok(rule_out()? == AdminReply::Done))?;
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
