//! Masters that were absent from a `recover`, and return. They stand down, or else they are another cluster.

use std::fs;

use kvkeep::{Client, Config, Status};
use kvkeep_cluster::{Cluster, PATIENCE, Process};
use kvkeep_net::Admin;
use kvkeep_protocol::admin::{AdminReply, AdminRequest, ClusterStatus, Role};

use crate::support::*;

fn client_of(master: &Process) -> Result<Client> {
    Ok(Client::new(Config::new([master.address.clone()], TENANT))?.with_timeout(PATIENCE))
}

/// Waits until this master's own view is as wanted.
fn await_view(rig: &Rig, master: usize, what: &str, wanted: impl Fn(&ClusterStatus) -> bool) -> Result<ClusterStatus> {
    let (address, mut seen) = (&rig.masters[master].address, None);
    eventually(what, || {
        let reply = Admin::connect(&rig.security(), std::slice::from_ref(address))?.request_at(
            address,
            AdminRequest::Status,
            BRIEFLY,
        );
        if let Ok(AdminReply::Status(view)) = reply {
            seen = Some(*view).filter(&wanted);
        }
        Ok(seen.is_some())
    })?;
    Ok(seen.expect("it was just seen"))
}

/// Runs `recover` beside one master.
fn recover_at(rig: &Rig, master: usize, flags: &[&str]) -> Result<Ran> {
    await_view(rig, master, "the wait", |view| view.primary.is_none())?;
    let address = rig.masters[master].address.to_string();
    Ok(kvkeep([&["recover", "--masters", &address, "--timeout", "20s"], flags].concat()))
}

/// The master goes first, since a node that finds only another cluster exits.
fn start_part(rig: &mut Rig, master: usize, node: usize) -> Result<()> {
    rig.masters[master].start()?;
    await_view(rig, master, "it to answer", |_| true)?;
    rig.nodes[node].start()
}

const WITHOUT_NODES: &[&str] = &["--accept-loss", "--nodes-lost"];
const NEW_CLUSTER: &str = "new, empty cluster";

fn await_refusal(objects: &Objects, client: &Client) -> Result<()> {
    eventually("a refusal of both clusters", || {
        Ok(count(&objects.try_get(&client.with_timeout(BRIEFLY))?, Status::Unavailable) == objects.len())
    })
}

#[test]
fn a_master_that_was_recovered_twice_stands_down_for_a_later_recovery_which_keeps_its_objects() -> Result<()> {
    let mut rig = Rig::with(as_shipped(3, 2))?;
    rig.masters[1..].iter_mut().for_each(Process::kill);
    recover_at(&rig, 0, &["--accept-loss"])?.succeeds();
    let backup = rig.path("backup");
    rig.masters[0].stop();
    rig.masters[0].save_copy(&backup)?;
    rig.masters[0].start()?;
    rig.put("lost", 1, &[KB])?.remove(&rig.client)?;
    rig.masters[0].kill();
    rig.masters[0].restore_copy(&backup)?;
    rig.masters[0].start()?;
    rig.wait_for("the alarm", |status| status.problems.iter().any(|problem| problem.kind == "history_lost"))?;
    rig.recover();
    let earlier = rig.put("earlier", 10, &[KB])?;
    rig.masters[0].kill();
    rig.masters[1].start()?;
    recover_at(&rig, 1, &["--accept-loss"])?.succeeds();
    let last = rig.put("last", 10, &[KB])?;

    // It meets the disks before it meets the master that went on.
    rig.masters[1].kill();
    rig.masters[0].start()?;
    await_view(&rig, 0, "it to stand down", |view| {
        view.problems.iter().any(|it| it.message.contains("recovered without"))
    })?;
    rig.revive()?;
    assert_eq!(rig.status()?.problems, []);
    rig.all_hit(&last)?;
    rig.all_miss(&earlier)?;
    rig.finish()
}

/// Freezes the other masters, and the nodes from this one on, while they have a primary. Gives the master that is left.
fn leave_one_master(rig: &mut Rig, far_nodes: usize) -> Result<[usize; 3]> {
    let [primary, standby, lone] = rig.roles()?;
    rig.nodes[far_nodes..].iter_mut().for_each(Process::freeze);
    [primary, standby].into_iter().for_each(|master| rig.masters[master].freeze());
    Ok([primary, standby, lone])
}

#[test]
fn masters_that_thaw_after_a_recovery_with_most_witnesses_confirm_no_remove() -> Result<()> {
    let mut rig = Rig::with(as_shipped(3, 3))?;
    let old = rig.put("old", 30, &[KB])?;
    let far = client_of(rig.primary_process()?)?.with_timeout(3 * BRIEFLY);
    let (cluster, (_, on_near_disks)) = (rig.status()?.cluster, rig.split(&old, rig.disk_of(2)?.id)?);
    let [primary, standby, lone] = leave_one_master(&mut rig, 2)?;
    assert!(!recover_at(&rig, lone, WITHOUT_NODES)?.succeeds().contains(NEW_CLUSTER));
    let (near, new) = (client_of(&rig.masters[lone])?, Objects::new("new", 1, &[KB]));
    new.put(&near)?;

    // The near nodes restart, so only their disks know of the recovery.
    rig.masters[lone].kill();
    rig.nodes[..2].iter_mut().for_each(Process::kill);
    rig.nodes[2].wake();
    [primary, standby].into_iter().for_each(|master| rig.masters[master].wake());
    let keys = [new.keys()[0].clone(), old.keys()[0].clone()];
    for (restarted, key) in keys.iter().enumerate() {
        assert_eq!(far.remove(key)?.status, Status::Unavailable);
        rig.nodes[restarted].start()?;
    }
    await_view(&rig, primary, "it to stand down", |view| {
        view.problems.iter().any(|it| it.message.contains("recovered without"))
    })?;
    // It was said to be lost. It may have seen more of their history by now, which would raise the alarm.
    rig.nodes[2].kill();
    rig.masters[lone].start()?;
    rig.wait_for("them to catch up", |status| status.masters.iter().all(|master| master.voter))?;
    assert_eq!(rig.status()?.cluster, cluster);
    rig.all_hit(&new)?;
    rig.all_hit(&on_near_disks)?;
    rig.kill_all();
    Ok(())
}

#[test]
fn with_too_few_witnesses_the_result_is_a_new_cluster_that_takes_nothing_from_the_old_one() -> Result<()> {
    let mut rig = Rig::with(as_shipped(3, 3))?;
    let objects = rig.put("twice", 10, &[KB])?;
    let old_cluster = rig.status()?.cluster;
    let [primary, standby, lone] = leave_one_master(&mut rig, 1)?;
    recover_at(&rig, lone, &["--nodes-lost"])?.fails(1, NEW_CLUSTER);
    assert!(recover_at(&rig, lone, WITHOUT_NODES)?.succeeds().contains(NEW_CLUSTER));
    let near = client_of(&rig.masters[lone])?;
    assert!(objects.hits(&near)?.is_empty());
    objects.version(1).put(&near)?;
    assert_ne!(await_view(&rig, lone, "its view", |_| true)?.cluster, old_cluster);

    // The old cluster goes on while the new one is down.
    rig.masters[lone].kill();
    rig.nodes[0].kill();
    rig.nodes[1..].iter_mut().for_each(Process::wake);
    [primary, standby].into_iter().for_each(|master| rig.masters[master].wake());
    objects.remove(&client_of(&rig.masters[primary])?)?;
    // A client that has moved on does not go back.
    assert_eq!(count(&objects.try_get(&near.with_timeout(3 * BRIEFLY))?, Status::Unavailable), objects.len());
    start_part(&mut rig, lone, 0)?;
    await_refusal(&objects, &rig.client)?;
    await_refusal(&objects.version(1), &rig.new_client()?)?;

    // Its masters are then lost for good. Their disks stay out of the new cluster until they have been deleted.
    [primary, standby].into_iter().for_each(|master| rig.masters[master].kill());
    assert_eq!(objects.version(1).hits(&client_of(&rig.masters[lone])?)?.len(), objects.len());
    assert_eq!(await_view(&rig, lone, "its view", |_| true)?.namespaces.len(), 1);
    rig.nodes[1..].iter_mut().for_each(Process::kill);
    [primary, standby].into_iter().try_for_each(|master| fs::remove_dir_all(&rig.masters[master].data))?;
    rig.nodes[1..].iter().try_for_each(|node| fs::remove_file(&node.data))?;
    rig.revive()?;
    rig.all_hit(&objects.version(1))?;
    rig.finish()
}

#[test]
fn a_new_cluster_beside_a_running_one_takes_neither_its_nodes_nor_its_objects() -> Result<()> {
    let mut cluster = Cluster::plan(as_shipped(3, 2))?;
    let board = Switchboard::install(&mut cluster)?;
    let mut rig = Rig::start(cluster)?;
    let [_, _, lone] = rig.roles()?;
    let address = rig.masters[lone].address.clone();
    board.cut_off_from_masters(Some(address.clone()));
    rig.wait_for("its silence", |status| status.masters.iter().any(|master| master.role == Role::Unreachable))?;
    let objects = rig.put("far", 10, &[KB])?;
    // An operator beside it would not reach the primary either.
    let mut admin = Admin::connect(&rig.security(), std::slice::from_ref(&address))?;
    let mut ask = |request| admin.request_at(&address, request, PATIENCE);
    for (nodes_lost, reason) in [(false, "still have a primary"), (true, "no majority of the witnesses")] {
        eventually("a refusal", || {
            Ok(matches!(ask(AdminRequest::Recover { nodes_lost }), Ok(AdminReply::Busy(why)) if why.contains(reason)))
        })?;
    }
    eventually("the order to be taken", || Ok(ask(AdminRequest::StartNewCluster).is_ok()))?;
    board.cut_off_from_masters(None);
    await_refusal(&objects, &rig.client)?;

    rig.masters[lone].kill();
    fs::remove_dir_all(&rig.masters[lone].data)?;
    rig.revive()?;
    rig.all_hit(&objects)?;
    rig.finish()
}

#[test]
fn two_masters_that_each_go_on_with_one_witness_of_two_are_two_clusters() -> Result<()> {
    let mut rig = Rig::with(as_shipped(3, 2))?;
    let objects = rig.put("thrice", 10, &[KB])?;
    for part in 0..2 {
        rig.kill_all();
        rig.masters[part].start()?;
        rig.nodes[part].start()?;
        assert!(recover_at(&rig, part, WITHOUT_NODES)?.succeeds().contains(NEW_CLUSTER));
        objects.version(1 + part as u64).put(&client_of(&rig.masters[part])?)?;
    }
    start_part(&mut rig, 0, 0)?;
    await_refusal(&objects.version(2), &rig.client)?;
    rig.masters[1].kill();
    assert_eq!(objects.version(1).hits(&client_of(&rig.masters[0])?)?.len(), objects.len());
    rig.kill_all();
    Ok(())
}

#[test]
fn a_log_that_has_lost_history_and_a_node_becomes_a_new_cluster_which_running_clients_follow() -> Result<()> {
    let mut rig = Rig::with(as_shipped(3, 3))?;
    let (removed, old_cluster) = (rig.put("removed", 10, &[KB])?, rig.status()?.cluster);
    let [primary, standby, lone] = rig.roles()?;
    rig.masters[lone].kill();
    removed.remove(&rig.client)?;
    [primary, standby].into_iter().for_each(|master| rig.masters[master].kill());
    rig.nodes[2].kill();
    rig.masters[lone].start()?;
    await_view(&rig, lone, "the wait", |view| view.primary.is_none())?;
    let masters = rig.masters_flag();
    assert!(kvkeep([&["recover", "--masters", &masters], WITHOUT_NODES].concat()).succeeds().contains(NEW_CLUSTER));
    assert_ne!(rig.status()?.cluster, old_cluster);
    [0, 1].into_iter().try_for_each(|node| rig.disk_of(node).map(drop))?;
    rig.all_miss(&removed)?;
    rig.all_hit(&rig.put("new", 10, &[KB])?)?;
    rig.finish()
}
