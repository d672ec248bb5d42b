//! Masters are added, removed and replaced under load.

use std::{
    net::TcpStream,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use kvkeep::{Client, Config};
use kvkeep_cluster::{
    Cluster, PATIENCE,
    relay::{before_masters, interpose, pump},
};
use kvkeep_protocol::admin::{AdminRequest, ClusterStatus, Role};

use crate::support::*;

fn add_master(rig: &mut Rig) -> Result<usize> {
    let index = rig.plan_master()?;
    rig.masters[index].start()?;
    rig.run(&["masters", "add", rig.masters[index].address.as_str()]).succeeds();
    Ok(index)
}

fn voters(rig: &Rig) -> Result<usize> {
    Ok(rig.wait_for("a primary", |_| true)?.masters.iter().filter(|master| master.voter).count())
}

#[test]
fn one_master_grows_to_three_that_survive_it() -> Result<()> {
    let mut rig = Rig::with(Spec { masters: 1, ..spec(2) })?;
    let old = rig.put("old", 2000, &[KB])?;
    let load = Load::start(&rig)?;
    add_master(&mut rig)?;
    add_master(&mut rig)?;
    rig.wait_ready()?;
    assert_eq!(voters(&rig)?, 3);

    // The clients and nodes were told only of this one.
    rig.masters[0].kill();
    rig.all_hit(&old)?;
    load.end_intact(&rig)?;
    rig.finish()
}

#[test]
fn a_change_of_masters_waits_for_the_one_before() -> Result<()> {
    let mut rig = Rig::with(Spec { masters: 1, ..spec(1) })?;
    let mut admin = rig.admin()?;
    let added = [rig.plan_master()?, rig.plan_master()?];
    for index in added {
        admin.request(AdminRequest::AddMaster(rig.masters[index].address.clone()), kvkeep_cluster::PATIENCE)?;
    }
    added.into_iter().try_for_each(|index| rig.masters[index].start())?;
    rig.wait_for("three voters", |status| status.masters.iter().filter(|master| master.voter).count() == 3)?;
    rig.finish()
}

#[test]
fn every_master_is_replaced_whether_alive_or_dead() -> Result<()> {
    let mut rig = Rig::new(2)?;
    let old = rig.put("old", 2000, &[KB])?;
    let load = Load::start(&rig)?;
    let (mut retired, mut listing_all) = (Vec::new(), Vec::new());
    for (turn, index) in rig.roles()?.into_iter().enumerate() {
        if turn == 1 {
            rig.masters[index].kill();
        }
        add_master(&mut rig)?;
        let client = rig.new_client()?;
        assert_eq!(old.hits(&client)?.len(), old.len());
        listing_all.push(client);
        rig.run(&["masters", "remove", rig.masters[index].address.as_str()]).succeeds();
        rig.masters[index].kill();
        if turn == 2 {
            // B165.
            assert_eq!(old.hits(&Client::new(Config::new(rig.addresses(), TENANT))?)?.len(), old.len());
            assert_eq!(old.hits(&rig.new_client()?)?.len(), old.len());
            retired.extend(rig.masters.drain(..3));
        }
        rig.wait_ready()?;
        assert_eq!(old.hits(&rig.new_client()?)?.len(), old.len());
        load.goes_on()?;
    }
    assert_eq!((voters(&rig)?, rig.status()?.masters.len()), (3, 3));

    rig.primary_process()?.kill();
    rig.all_hit(&old)?;
    for client in &listing_all {
        assert_eq!(old.hits(client)?.len(), old.len());
    }
    load.end_intact(&rig)?;
    rig.finish()
}

#[test]
fn a_trim_takes_out_a_dead_master_before_a_live_one() -> Result<()> {
    let mut rig = Rig::new(1)?;
    let objects = rig.put("kept", 20, &[KB])?;
    let [staying, live, dead] = rig.roles()?;
    rig.masters[dead].kill();
    rig.wait_for("the demotion", |status| status.masters.iter().filter(|master| master.voter).count() == 2)?;
    rig.run(&["masters", "trim", rig.masters[live].address.as_str(), rig.masters[dead].address.as_str()]).succeeds();
    rig.masters[live].kill();
    rig.masters.swap(0, staying);
    let _retired = rig.masters.split_off(1);
    assert_eq!(rig.wait_for("a primary", |_| true)?.masters.len(), 1);
    rig.all_hit(&objects)
}

#[test]
fn a_trim_waits_for_a_master_that_is_only_slow() -> Result<()> {
    let mut rig = Rig::new(1)?;
    let [_, slow, leaving] = rig.roles()?;
    rig.masters[slow].freeze();
    rig.wait_for("its silence", |status| status.masters.iter().any(|master| master.role == Role::Unreachable))?;
    let (masters, leaving) = (rig.masters_flag(), rig.masters[leaving].address.to_string());
    rig.run(&["masters", "remove", &leaving]).fails(1, "too few of the other masters");
    let trim = thread::spawn(move || kvkeep(["masters", "trim", &leaving, "--masters", &masters, "--timeout", "60s"]));
    thread::sleep(Duration::from_secs(2));
    rig.masters[slow].wake();
    trim.join().unwrap().succeeds();
    assert_eq!(rig.wait_for("a primary", |_| true)?.masters.len(), 2);
    Ok(())
}

#[test]
fn a_trim_that_the_masters_turn_away_fails_if_one_that_would_leave_is_running() -> Result<()> {
    let mut cluster = Cluster::plan(Spec { tenants: vec![TENANT.into()], ..spec(1) })?;
    cluster.start_all()?;
    cluster.wait_ready()?;
    let (foreign, absent) = (tempfile::tempdir()?, kvkeep_cluster::Port::free()?);
    let foreign = foreign.path().join("credentials").display().to_string();
    kvkeep(["credentials", "create", "--dir", &foreign]).succeeds();
    let staying = cluster.masters[0].address.as_str();
    let trim = |leaving: &str| {
        kvkeep(["masters", "trim", leaving, "--masters", staying, "--credentials", &foreign, "--timeout", "12s"])
    };
    trim(cluster.masters[1].address.as_str()).fails(1, "can't be asked");
    assert!(trim(absent.address().as_str()).succeeds().contains("no master was removed"));
    Ok(())
}

#[test]
fn a_trim_fails_while_only_the_leaving_masters_serve_and_passes_once_none_does() -> Result<()> {
    let mut rig = Rig::new(1)?;
    let addresses = rig.addresses();
    let [staying, one, other] = [0, 1, 2].map(|index| addresses[index].as_str());
    let trim = || kvkeep(["masters", "trim", one, other, "--masters", staying, "--timeout", "12s"]);
    rig.masters[0].kill();
    rig.wait_for("the demotion", |status| status.masters.iter().filter(|master| master.voter).count() == 2)?;
    trim().fails(1, "would stop the cluster");
    assert_eq!(rig.wait_for("a primary", |_| true)?.masters.len(), 3);

    rig.masters.iter_mut().for_each(|master| master.kill());
    assert!(trim().succeeds().contains("no master was removed"));
    Ok(())
}

#[test]
fn changes_that_make_no_sense_are_refused() -> Result<()> {
    let rig = Rig::with(Spec { masters: 1, ..spec(1) })?;
    let stranger = kvkeep_cluster::Port::free()?;
    rig.run(&["masters", "remove", rig.masters[0].address.as_str()]).fails(1, "refused");
    rig.run(&["handover"]).fails(1, "refused");
    rig.run(&["handover", "--to", stranger.address().as_str()]).fails(1, "refused");
    rig.all_hit(&rig.put("new", 1, &[KB])?)?;
    rig.finish()
}

#[test]
fn standbys_whose_names_led_to_each_other_for_a_while_can_fail_over() -> Result<()> {
    let (mut cluster, swapped) = (Cluster::plan(spec(1))?, Arc::new(AtomicBool::new(false)));
    let direct = cluster.addresses();
    before_masters(&mut cluster, |index, master| {
        let (other, swapped) = (direct[[0, 2, 1][index]].clone(), swapped.clone());
        interpose(master, move |dialler, own| {
            let reached = if swapped.load(Relaxed) { TcpStream::connect(other.as_str())? } else { own };
            thread::scope(|scope| {
                scope.spawn(|| pump(&dialler, &reached, |_| false));
                pump(&reached, &dialler, |_| false);
            });
            Ok(())
        })
    })?;
    let mut rig = Rig::start(cluster)?;
    let old = rig.put("old", 100, &[KB])?;
    swapped.store(true, Relaxed);
    rig.masters[1..].iter_mut().try_for_each(|master| master.restart())?;
    thread::sleep(Duration::from_secs(2));
    swapped.store(false, Relaxed);
    rig.wait_ready()?;
    rig.wait_for("a group that could fail over", |status| status.problems.is_empty())?;
    rig.primary_process()?.kill();
    rig.all_hit(&old)?;
    rig.put("new", 100, &[KB])?;
    rig.finish()
}

#[test]
fn a_master_that_was_only_paused_still_votes_when_another_dies() -> Result<()> {
    let mut rig = Rig::with(as_shipped(3, 1))?;
    let [primary, paused, _] = rig.roles()?;
    rig.masters[paused].freeze();
    let saved = rig.put("before", 100, &[KB])?;
    let warns = |status: &ClusterStatus| status.problems.iter().any(|problem| problem.kind == "no_failover");
    rig.wait_for("the warning", warns)?;
    thread::sleep(Duration::from_secs(6));
    rig.masters[primary].kill();
    rig.masters[paused].wake();
    rig.all_hit(&saved)?;
    rig.put("after", 100, &[KB])?;
    rig.finish()
}

#[test]
fn five_masters_go_on_when_one_dies_while_another_is_demoted() -> Result<()> {
    let mut rig = Rig::with(as_shipped(5, 1))?;
    let primary = rig.primary()?;
    rig.masters[(primary + 1) % 5].kill();
    eventually("the demotion", || Ok(voters(&rig)? == 4))?;
    let saved = rig.put("before", 100, &[KB])?;
    rig.masters[primary].kill();
    rig.all_hit(&saved)?;
    rig.put("after", 100, &[KB])?;
    rig.finish()
}

#[test]
fn a_change_of_masters_that_a_failover_discards_is_made_again() -> Result<()> {
    // The primary leads on for twice this long without its standbys.
    let mut rig = Rig::with(Spec { master_args: vec!["--election-timeout=8s".into()], ..as_shipped(3, 1) })?;
    let ([primary, standbys @ ..], masters) = (rig.roles()?, rig.masters_flag());
    let new = rig.plan_master()?;
    let address = rig.masters[new].address.to_string();
    rig.masters[new].start()?;
    // A command that found it still starting would ask for the status, which a primary without standbys can't give.
    let admin = rig.admin()?;
    eventually("the new master to answer", || Ok(admin.has_gone_its_own_way(&rig.masters[new].address)?.is_some()))?;
    standbys.into_iter().for_each(|master| rig.masters[master].kill());
    let command = thread::spawn(move || kvkeep(["masters", "add", &address, "--masters", &masters, "--timeout=90s"]));
    eventually("the change to begin", || Ok(rig.masters[primary].log_tail(100).contains("changing masters")))?;
    for master in [primary, new] {
        rig.masters[master].kill();
        rig.masters[master].wipe()?;
    }
    rig.start_all()?;
    command.join().unwrap().succeeds();
    assert_eq!(rig.status()?.masters.len(), 4);
    Ok(())
}

#[test]
fn a_waiting_add_does_not_undo_a_remove() -> Result<()> {
    let mut rig = Rig::new(1)?;
    let absent = rig.plan_master()?;
    // As if it had stopped just after it was added.
    rig.admin()?.request(AdminRequest::AddMaster(rig.masters[absent].address.clone()), PATIENCE)?;
    let (absent, masters) = (rig.masters[absent].address.as_str(), rig.masters_flag());
    thread::scope(|scope| {
        let add = scope.spawn(|| kvkeep(["masters", "add", absent, "--masters", &masters, "--timeout", "60s"]));
        rig.wait_for("the learner", |status| status.masters.len() == 4).unwrap();
        // The command must have seen it too.
        thread::sleep(Duration::from_secs(3));
        rig.run(&["masters", "remove", absent]).succeeds();
        add.join().unwrap().fails(1, "was removed");
    });
    assert_eq!(rig.status()?.masters.len(), 3);
    rig.finish()
}
