//! Masters that were absent from a `recover`, and return. They stand down, or else they are another cluster.

use std::fs;

use kvkeep::{Client, Config, Disk, Status};
use kvkeep_cluster::{Cluster, PATIENCE, Process, Spec};
use kvkeep_net::Admin;
use kvkeep_protocol::admin::{AdminReply, AdminRequest, ClusterStatus, NamespaceState, Role};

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
    let mut rig = Rig::with_stored_seats(as_shipped(3, 2))?;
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
    let mut rig = Rig::with_stored_seats(as_shipped(3, 3))?;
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
    let mut rig = Rig::with_stored_seats(as_shipped(3, 3))?;
    let objects = rig.put("twice", 10, &[KB])?;
    let old_cluster = rig.status()?.cluster;
    let (early, far) = (Objects::new("early", 1, &[KB]), client_of(rig.primary_process()?)?);
    early.put(&far)?;
    let [primary, standby, lone] = leave_one_master(&mut rig, 1)?;
    recover_at(&rig, lone, &["--nodes-lost"])?.fails(1, NEW_CLUSTER);
    assert!(recover_at(&rig, lone, WITHOUT_NODES)?.succeeds().contains(NEW_CLUSTER));
    let near = client_of(&rig.masters[lone])?;
    assert!(objects.hits(&near)?.is_empty());
    objects.version(1).put(&near)?;
    assert_ne!(await_view(&rig, lone, "its view", |_| true)?.cluster, old_cluster);
    // Only the new cluster has these values.
    assert_eq!(objects.version(1).hits(&far)?.len(), objects.len());

    // The old cluster goes on while the new one is down.
    rig.masters[lone].kill();
    rig.nodes[0].kill();
    rig.nodes[1..].iter_mut().for_each(Process::wake);
    [primary, standby].into_iter().for_each(|master| rig.masters[master].wake());
    objects.remove(&client_of(&rig.masters[primary])?)?;
    // A client that has moved on does not go back, though it was a client of the old cluster.
    assert_eq!(far.with_timeout(3 * BRIEFLY).remove(&early.keys()[0])?.status, Status::Unavailable);
    assert_eq!(client_of(&rig.masters[primary])?.remove(&early.keys()[0])?.status, Status::Removed);
    for client in [&near, &far] {
        assert_eq!(count(&objects.try_get(&client.with_timeout(3 * BRIEFLY))?, Status::Unavailable), objects.len());
    }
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
    // Its own masters answered throughout, so this client from before the split has not moved.
    rig.all_hit(&objects)?;
    assert_eq!(rig.client.with_timeout(PATIENCE).remove(&objects.keys()[0])?.status, Status::Removed);
    assert_eq!(objects.hits(&rig.new_client()?)?.len(), objects.len() - 1);
    rig.finish()
}

#[test]
fn two_masters_that_each_go_on_with_one_witness_of_two_are_two_clusters() -> Result<()> {
    let mut rig = Rig::with_stored_seats(as_shipped(3, 2))?;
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
    let mut rig = Rig::with_stored_seats(as_shipped(3, 3))?;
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

/// A key that the other side has replaced must not go back to the recovered side's value.
#[test]
fn masters_that_have_moved_the_seats_to_unknown_disks_are_never_merged_with() -> Result<()> {
    let mut rig = Rig::with_stored_seats(as_shipped(3, 3))?;
    let objects = rig.put("thrice", 10, &[KB])?;
    let [primary, standby, lone] = rig.roles()?;
    let far = client_of(&rig.masters[primary])?;
    rig.masters[lone].kill();
    for _ in 0..3 {
        let node = rig.plan_node()?;
        rig.nodes[node].start()?;
    }
    rig.wait_for("six disks", |it| {
        it.namespaces.iter().filter(|disk| disk.state == NamespaceState::Open).count() == 6
    })?;
    // Each takes some entries, so the seats have moved by the last.
    objects.remove(&far)?;
    rig.nodes[..3].iter_mut().for_each(Process::kill);
    objects.version(1).put(&far)?;

    let far_side = |rig: &mut Rig, act: fn(&mut Process)| {
        [primary, standby].into_iter().for_each(|master| act(&mut rig.masters[master]));
        rig.nodes[3..].iter_mut().for_each(act);
    };
    far_side(&mut rig, Process::freeze);
    rig.masters[lone].start()?;
    rig.nodes[..3].iter_mut().try_for_each(Process::start)?;
    recover_at(&rig, lone, &["--accept-loss"])?.fails(1, "the witnesses changed");
    let address = rig.masters[lone].address.to_string();
    let command = ["recover", "--masters", &address, "--timeout", "20s"];
    assert!(kvkeep([&command, WITHOUT_NODES].concat()).succeeds().contains(NEW_CLUSTER));
    let near = client_of(&rig.masters[lone])?;
    objects.version(2).put(&near)?;

    rig.masters[lone].kill();
    rig.nodes[..3].iter_mut().for_each(Process::kill);
    far_side(&mut rig, Process::wake);
    // The first client has followed the new cluster.
    let far = client_of(&rig.masters[primary])?;
    objects.remove(&far)?;
    objects.version(3).put(&far)?;

    start_part(&mut rig, lone, 0)?;
    rig.nodes[1..3].iter_mut().try_for_each(Process::start)?;
    await_refusal(&objects.version(3), &rig.new_client()?)?;
    rig.masters[lone].kill();
    assert_eq!(objects.version(3).hits(&client_of(&rig.masters[primary])?)?.len(), objects.len());
    rig.kill_all();
    Ok(())
}

#[test]
fn a_recovery_that_was_stored_and_then_interrupted_ends_when_it_is_run_again() -> Result<()> {
    for master_restarts in [false, true] {
        let mut rig = Rig::with_stored_seats(as_shipped(3, 3))?;
        let (kept, removed) = (rig.put("kept", 10, &[KB])?, rig.put("removed", 10, &[KB])?);
        removed.remove(&rig.client)?;
        let [primary, standby, lone] = rig.roles()?;
        rig.masters[standby].kill();
        // Only with the lone master can this commit, so its log is whole.
        rig.put("last", 1, &[KB])?;
        rig.masters[primary].kill();
        let address = rig.masters[lone].address.clone();
        let mut admin = Admin::connect(&rig.security(), std::slice::from_ref(&address))?;
        eventually("the first step", || {
            let reply = admin.request_at(&address, AdminRequest::Recover { nodes_lost: false }, PATIENCE);
            Ok(matches!(reply, Ok(AdminReply::Busy(why)) if why.contains("yet to store")))
        })?;
        eventually("the disks", || Ok(rig.nodes.iter().all(|node| node.log_tail(20).contains("storing a recovery"))))?;
        if master_restarts {
            rig.masters[lone].restart()?;
        }
        assert!(!recover_at(&rig, lone, &["--accept-loss"])?.succeeds().contains(NEW_CLUSTER));
        rig.revive()?;
        rig.all_hit(&kept)?;
        rig.all_miss(&removed)?;
        rig.all_hit(&rig.put("new", 10, &[KB])?)?;
        rig.finish()?;
    }
    Ok(())
}

#[test]
fn nodes_that_were_said_to_be_lost_return_with_all_but_what_was_removed_meanwhile() -> Result<()> {
    let mut rig = Rig::with(as_shipped(3, 5))?;
    let objects = ["kept", "removed", "replaced"].map(|name| rig.put(name, 50, &[KB]));
    let [Ok(kept), Ok(removed), Ok(replaced)] = objects else { anyhow::bail!("a put failed") };
    assert!(!rig.split(&replaced, rig.disk_of(4)?.id)?.0.is_empty());
    let [primary, standby, lone] = rig.roles()?;
    rig.masters[standby].kill();
    rig.put("last", 1, &[KB])?;
    rig.masters[primary].kill();
    rig.nodes[3..].iter_mut().for_each(Process::kill);
    assert!(!recover_at(&rig, lone, WITHOUT_NODES)?.succeeds().contains(NEW_CLUSTER));
    removed.remove(&rig.client)?;
    replaced.remove(&rig.client)?;
    replaced.version(1).put(&rig.client)?;
    rig.revive()?;
    rig.all_hit(&kept)?;
    rig.all_miss(&removed)?;
    rig.all_hit(&replaced.version(1))?;
    assert_eq!(rig.status()?.problems, []);
    rig.finish()
}

#[test]
fn a_new_cluster_keeps_its_credentials_and_empties_the_disk_of_a_running_lender() -> Result<()> {
    let mut rig = Rig::with(Spec { tenants: vec![TENANT.into()], ..as_shipped(3, 3) })?;
    let disk = Some(Disk::new(rig.path("lent.disk"), 16 << 20));
    let lender = Client::new(Config { disk, ..rig.client_config(TENANT) })?.with_timeout(PATIENCE);
    let lent = |status: &ClusterStatus| {
        status.namespaces.iter().any(|disk| disk.owner.is_some() && disk.state == NamespaceState::Open)
    };
    let old_cluster = rig.wait_for("the lent disk", lent)?.cluster;
    let objects = Objects::new("twice", 10, &[KB]);
    objects.put(&lender)?;
    let [primary, standby, lone] = rig.roles()?;
    [primary, standby].into_iter().for_each(|master| rig.masters[master].kill());
    rig.nodes[1..].iter_mut().for_each(Process::kill);
    await_view(&rig, lone, "the wait", |view| view.primary.is_none())?;
    let credentials = rig.credentials().expect("it has a tenant");
    let command = ["recover", "--credentials", credentials.to_str().unwrap()];
    assert!(rig.run(&[&command, WITHOUT_NODES].concat()).succeeds().contains(NEW_CLUSTER));
    assert_ne!(rig.wait_for("the lent disk", lent)?.cluster, old_cluster);
    assert!(objects.hits(&lender)?.is_empty());
    objects.version(1).put(&lender)?;
    let reader = Client::new(rig.client_config(TENANT))?.with_timeout(PATIENCE);
    assert_eq!(objects.version(1).hits(&reader)?.len(), objects.len());
    rig.kill_all();
    Ok(())
}

#[test]
fn a_recovery_that_an_election_overtakes_is_finished_and_keeps_every_object() -> Result<()> {
    let mut rig = Rig::with_stored_seats(as_shipped(3, 3))?;
    let kept = rig.put("kept", 10, &[KB])?;
    let [primary, standby, lone] = rig.roles()?;
    rig.masters[standby].kill();
    rig.put("last", 1, &[KB])?;
    rig.masters[primary].kill();
    let address = rig.masters[lone].address.clone();
    let mut admin = Admin::connect(&rig.security(), std::slice::from_ref(&address))?;
    let mut ask = || admin.request_at(&address, AdminRequest::Recover { nodes_lost: false }, PATIENCE);
    eventually("the first step", || Ok(matches!(ask(), Ok(AdminReply::Busy(why)) if why.contains("yet to store"))))?;
    eventually("the disks", || Ok(rig.nodes.iter().all(|node| node.log_tail(20).contains("storing a recovery"))))?;
    let epoch = rig.status()?.epoch;
    rig.start_all()?;
    await_view(&rig, lone, "the election", |status| {
        status.epoch > epoch || status.problems.iter().any(|it| it.message.contains("recovered without"))
    })?;
    // The master may take that step by itself first, and then refuses the order.
    let has_forced = || rig.masters[lone].log_tail(usize::MAX).contains("an operator forced recovery");
    eventually("the last step", || Ok(matches!(ask(), Ok(AdminReply::Done)) || has_forced()))?;
    rig.wait_ready()?;
    rig.primary_process()?.kill();
    rig.all_hit(&kept)?;
    rig.all_hit(&rig.put("new", 10, &[KB])?)
}

#[test]
fn a_recovery_that_another_masters_election_overtakes_is_finished_unaided_with_every_object() -> Result<()> {
    let mut rig = Rig::with_stored_seats(as_shipped(3, 3))?;
    let kept = rig.put("kept", 10, &[KB])?;
    let [primary, standby, lone] = rig.roles()?;
    // Its log is then too short to win.
    rig.masters[lone].kill();
    let later = rig.put("later", 10, &[KB])?;
    [primary, standby].into_iter().for_each(|master| rig.masters[master].kill());
    rig.masters[lone].start()?;
    await_view(&rig, lone, "it to answer", |_| true)?;
    let address = rig.masters[lone].address.clone();
    let mut admin = Admin::connect(&rig.security(), std::slice::from_ref(&address))?;
    let mut ask = || admin.request_at(&address, AdminRequest::Recover { nodes_lost: false }, PATIENCE);
    eventually("the first step", || Ok(matches!(ask(), Ok(AdminReply::Busy(why)) if why.contains("yet to store"))))?;
    eventually("the disks", || Ok(rig.nodes.iter().all(|node| node.log_tail(20).contains("storing a recovery"))))?;
    rig.start_all()?;
    rig.all_hit(&kept)?;
    rig.all_hit(&later)?;
    rig.finish()
}

/// The forgotten disk holds no mark of the change of witnesses, so only the other side's disk can show it.
#[test]
fn a_disk_that_went_on_beside_a_recovery_after_lost_history_raises_the_alarm() -> Result<()> {
    let mut rig = Rig::with_stored_seats(as_shipped(3, 1))?;
    let (early, forgotten) = (rig.put("early", 1, &[KB])?, rig.disk_of(0)?.id);
    let [primary, standby, lone] = rig.roles()?;
    // Only the lone master can complete these commits, so its log has them.
    rig.masters[standby].freeze();
    rig.put("last", 1, &[KB])?.remove(&rig.client)?;
    rig.masters[standby].wake();
    rig.masters[lone].kill();
    early.remove(&rig.client)?;
    rig.nodes[0].kill();
    let new = rig.plan_node()?;
    rig.nodes[new].start()?;
    rig.wait_for("one disk in place of the other", |status| {
        let is_in = |state| status.namespaces.iter().any(|disk| disk.state == state);
        is_in(NamespaceState::Open) && is_in(NamespaceState::Dormant)
    })?;
    rig.run(&["forget", &forgotten.to_string()]).succeeds();
    rig.run(&["masters", "remove", rig.masters[lone].address.as_str()]).succeeds();
    rig.wait_for("one disk", |status| status.namespaces.len() == 1)?;

    let far_side = |rig: &mut Rig, act: fn(&mut Process)| {
        [primary, standby].into_iter().for_each(|master| act(&mut rig.masters[master]));
        act(&mut rig.nodes[new]);
    };
    far_side(&mut rig, Process::freeze);
    start_part(&mut rig, lone, 0)?;
    recover_at(&rig, lone, &["--accept-loss"])?.succeeds();
    let objects = Objects::new("twice", 5, &[KB]);
    objects.put(&client_of(&rig.masters[lone])?)?;
    rig.masters[lone].kill();
    rig.nodes[0].kill();

    far_side(&mut rig, Process::wake);
    let far = client_of(&rig.masters[primary])?;
    eventually("the thawed node", || Ok(far.put(b"probe", b"probe")?.status == Status::Saved))?;
    objects.version(1).put(&far)?;
    objects.remove(&far)?;

    start_part(&mut rig, lone, 0)?;
    rig.wait_for("the alarm", |status| status.problems.iter().any(|problem| problem.kind == "history_lost"))?;
    assert_eq!(count(&objects.try_get(&rig.client.with_timeout(BRIEFLY))?, Status::Hit), 0);
    rig.recover();
    rig.all_miss(&objects)?;
    rig.all_hit(&rig.put("new", 10, &[KB])?)?;
    rig.kill_all();
    Ok(())
}
