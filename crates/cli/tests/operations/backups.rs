//! docs/backup.md, with its own commands.

use std::{
    fs,
    io::{BufRead, BufReader},
    os::unix::fs::PermissionsExt,
    path::Path,
    time::Duration,
};

use anyhow::Result;
use kvkeep::Status;
use kvkeep_cluster::{Cluster, Objects, Process, spawn_tied};
use kvkeep_protocol::admin::NamespaceState;
use rustix::process::{Pid, Signal, kill_process};

use crate::support::*;

const BACKUP: &str = "masters.backup";

/// Runs the page's line for that command, with `dir` as the master's folder.
fn step(site: &Site, name: &str, dir: &Path) -> Ran {
    let page = fs::read_to_string(concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/backup.md")).unwrap();
    let line = page.lines().find(|line| line.starts_with(&format!("kvkeep {name} "))).unwrap();
    let mut command = command(line.replace("/var/lib/kvkeep-master", dir.to_str().unwrap()).split(' ').skip(1));
    command.env("KVKEEP_MASTERS", site.cluster.masters_flag());
    command.envs(site.credentials().map(|folder| ("KVKEEP_CREDENTIALS", folder)));
    command.current_dir(site.cluster.dir());
    Ran::to_the_end(command)
}

/// With a quota, and enough objects for several blocks of the file.
fn backed_up(masters: usize) -> Result<(Site, Objects)> {
    let (site, objects) = (Site::secured(spec(masters, 3)), Objects::new("key", 3000, &[100]));
    site.run(&["quota", "acme", "1GB"]).succeeds();
    objects.put(&site.client("acme"))?;
    step(&site, "backup", Path::new("")).succeeds();
    assert_eq!(fs::metadata(site.cluster.dir().join(BACKUP))?.permissions().mode() & 0o777, 0o600);
    Ok((site, objects))
}

fn restore(site: &mut Site, count: usize) -> Result<()> {
    site.cluster.masters[..count].iter_mut().for_each(Process::freeze);
    site.cluster.masters[..count].iter_mut().for_each(Process::kill);
    for master in &site.cluster.masters[..count] {
        master.wipe()?;
        step(site, "restore", &master.data).succeeds();
    }
    site.cluster.start_all()
}

fn recover(site: &mut Site) -> Result<()> {
    step(site, "recover", Path::new("")).succeeds();
    site.cluster.wait_ready()?;
    assert_eq!(site.run(&["status", "--json"]).json()["tenants"][0]["quota"], 1_000_000_000);
    Ok(())
}

#[test]
fn a_backup_of_the_last_state_brings_back_every_object() -> Result<()> {
    let (mut site, objects) = backed_up(3)?;
    let client = site.client("acme");
    restore(&mut site, 3)?;
    recover(&mut site)?;
    assert_eq!(objects.hits(&client)?.len(), objects.len());
    Ok(())
}

fn no_removed_value_returns(masters: usize) -> Result<()> {
    let (mut site, objects) = backed_up(masters)?;
    let (client, changed) = (site.client("acme"), objects.numbered(0..20));
    // The second time, the backup is from before a recovery too.
    for version in [1, 3] {
        changed.remove(&client)?;
        changed.numbered(0..10).version(version).put(&client)?;
        restore(&mut site, masters)?;
        eventually("the masters to wait", || {
            site.cluster.status().is_ok_and(|it| it.problems.iter().any(|problem| problem.kind == "masters_stuck"))
        });
        let answers = changed.version(version).try_get(&client.with_timeout(Duration::from_secs(1)))?;
        assert!(answers.iter().all(|answer| answer.status == Status::Unavailable), "{answers:?}");
        recover(&mut site)?;
        assert!(changed.hits(&client)?.is_empty());
        changed.version(version + 1).put(&client)?;
        assert_eq!(changed.version(version + 1).hits(&client)?.len(), changed.len());
    }
    Ok(())
}

#[test]
fn restored_masters_wait_for_recover_and_no_removed_value_returns() -> Result<()> {
    no_removed_value_returns(3)
}

#[test]
fn nor_does_one_return_from_a_sole_masters_backup() -> Result<()> {
    no_removed_value_returns(1)
}

#[test]
fn a_recovery_that_empties_the_cache_names_the_absent_disk_that_it_forgets() -> Result<()> {
    let (mut site, objects) = backed_up(3)?;
    objects.numbered(0..20).remove(&site.client("acme"))?;
    restore(&mut site, 3)?;
    site.cluster.nodes[0].kill();
    let ran = step(&site, "recover", Path::new(""));
    let is_named = |node: &Process| ran.error.contains(&format!("at {} is away and was forgotten", node.address));
    assert!(site.cluster.nodes.iter().map(is_named).eq([true, false, false]), "{}", ran.error);
    assert!(ran.succeeds().contains("emptied the cache"));
    Ok(())
}

#[test]
fn one_restored_master_catches_up_with_the_others() -> Result<()> {
    let (mut site, objects) = backed_up(3)?;
    let client = site.client("acme");
    objects.numbered(0..20).remove(&client)?;
    restore(&mut site, 1)?;
    site.cluster.wait_ready()?;
    site.run(&["handover", "--to", site.cluster.masters[0].address.as_str()]).succeeds();
    assert_eq!(objects.hits(&client)?, objects.numbered(20..objects.len()));
    Ok(())
}

#[test]
fn a_master_starts_with_a_backup_in_its_folder() -> Result<()> {
    let (mut site, objects) = backed_up(1)?;
    let file = site.cluster.masters[0].data.join(BACKUP);
    site.run(&["backup", file.to_str().unwrap()]).succeeds();
    site.cluster.masters[0].kill();
    site.cluster.start_all()?;
    site.cluster.wait_ready()?;
    assert_eq!(objects.hits(&site.client("acme"))?.len(), objects.len());
    assert!(file.exists());
    Ok(())
}

#[test]
fn a_backup_or_a_restore_that_fails_changes_nothing() -> Result<()> {
    let (mut site, _) = backed_up(1)?;
    let (file, fresh, used) =
        (site.cluster.dir().join(BACKUP), site.cluster.dir().join("fresh"), site.cluster.masters[0].data.clone());
    let (whole, tenant) = (fs::read(&file)?, site.credentials().unwrap().join("tenant-acme.pem"));
    site.run(&["backup", file.to_str().unwrap(), "--credentials", tenant.to_str().unwrap()]).fails(1, "operator");
    assert!(fs::read(&file)? == whole);

    site.cluster.masters[0].kill();
    step(&site, "restore", &used).fails(1, "not empty");
    let mut flipped = whole.clone();
    flipped[whole.len() / 2] ^= 1;
    for (bytes, why) in [(&flipped[..], "checksum"), (&whole[..whole.len() - 16], "ends early"), (b"", "not a backup")]
    {
        fs::write(&file, bytes)?;
        step(&site, "restore", &fresh).fails(1, why);
        assert_eq!(fs::read_dir(&fresh)?.count(), 0);
    }
    Ok(())
}

#[test]
fn a_backup_and_a_drain_wait_for_the_witnesses_even_once_the_roll_call_has_stalled() -> Result<()> {
    let (mut site, _) = backed_up(1)?;
    let file = site.cluster.dir().join(BACKUP);
    let earlier = fs::read(&file)?;
    site.cluster.processes().for_each(Process::kill);
    site.cluster.masters[0].start()?;
    site.cluster.wait_for("the roll call to stall", |status| {
        !status.withholding && status.problems.iter().any(|it| it.kind == "history_unconfirmed")
    })?;
    step(&site, "backup", Path::new("")).fails(4, "the witnesses");
    assert!(fs::read(&file)? == earlier);

    let new = site.cluster.plan_node()?;
    site.cluster.nodes[new].start()?;
    let address = site.cluster.nodes[new].address.clone();
    site.cluster.wait_for("an empty disk", |status| {
        status.namespaces.iter().any(|it| it.address == address && it.state == NamespaceState::Open)
    })?;
    let mut drain = command(["drain", address.as_str(), "--masters", &site.cluster.masters_flag()]);
    drain.envs(site.credentials().map(|folder| ("KVKEEP_CREDENTIALS", folder)));
    let (mut drain, mut said) = (spawn_tied(drain)?, String::new());
    let mut errors = BufReader::new(drain.stderr.take().unwrap());
    errors.read_line(&mut said)?;
    assert!(said.starts_with("still waiting"), "{said}");

    site.cluster.start_all()?;
    site.cluster.wait_ready()?;
    assert!(drain.wait()?.success());
    step(&site, "backup", Path::new("")).succeeds();
    Ok(())
}

#[test]
fn a_backup_that_is_interrupted_leaves_no_file() -> Result<()> {
    let (mut site, _) = backed_up(1)?;
    let folder = site.cluster.dir().canonicalize()?.join("backups");
    fs::create_dir(&folder)?;
    site.cluster.masters[0].freeze();
    for signal in [Signal::INT, Signal::KILL] {
        let mut backup = command(["backup", BACKUP, "--timeout=1m", "--masters", &site.cluster.masters_flag()]);
        backup.envs(site.credentials().map(|folder| ("KVKEEP_CREDENTIALS", folder))).current_dir(&folder);
        let mut child = spawn_tied(backup)?;
        eventually("its file", || {
            let mut open = fs::read_dir(format!("/proc/{}/fd", child.id())).into_iter().flatten().flatten();
            open.any(|it| fs::read_link(it.path()).is_ok_and(|to| to.parent() == Some(&folder)))
        });
        kill_process(Pid::from_child(&child), signal)?;
        assert!(!child.wait()?.success());
        assert_eq!(fs::read_dir(&folder)?.count(), 0);
    }
    Ok(())
}

#[derive(Clone, Copy, PartialEq)]
enum Real {
    Running,
    Paused,
    LackingAStandby,
}

/// "Try a backup". The spares reach the real cluster, and would be let in.
fn try_on_spares(state: Real, copies_disks: bool) -> Result<()> {
    let (mut real, objects) = (Site::open(spec(3, 3)), Objects::new("key", 30, &[1000]));
    let mut spares = Site { cluster: Cluster::plan(spec(3, if copies_disks { 3 } else { 0 }))? };
    real.run(&["quota", "acme", "1GB"]).succeeds();
    objects.put(&real.client("acme"))?;
    for (node, spare) in real.cluster.nodes.iter_mut().zip(&spares.cluster.nodes) {
        node.stop();
        spare.restore_copy(&node.data)?;
        node.start()?;
    }
    real.cluster.wait_ready()?;
    step(&real, "backup", Path::new("")).succeeds();
    fs::copy(real.cluster.dir().join(BACKUP), spares.cluster.dir().join(BACKUP))?;
    let before = real.cluster.status()?;
    let standby = real.cluster.masters.iter().position(|it| Some(&it.address) != before.primary.as_ref()).unwrap();
    match state {
        Real::Running => {}
        Real::Paused => real.cluster.processes().for_each(Process::freeze),
        Real::LackingAStandby => real.cluster.masters[standby].kill(),
    }

    spares.cluster.masters.iter().for_each(|master| drop(step(&spares, "restore", &master.data).succeeds()));
    spares.cluster.start_all()?;
    let flags: &[_] = if copies_disks { &[] } else { &["--nodes-lost"] };
    let list = spares.cluster.masters_flag();
    let said = kvkeep([&["recover", "--accept-loss", "--timeout=20s", "--masters", &list], flags].concat()).succeeds();
    assert!(said.contains(if copies_disks { "stay hidden" } else { "dropped 30 objects" }), "{said}");
    if copies_disks {
        crate::common::forget_the_originals(&mut spares.cluster)?;
    }
    real.cluster.processes().filter(|_| state == Real::Paused).for_each(Process::wake);
    assert_eq!(spares.run(&["status", "--json"]).json()["tenants"][0]["quota"], 1_000_000_000);
    assert!(spares.cluster.status()?.masters.iter().all(|it| it.voter && list.contains(it.address.as_str())));
    spares.run(&["quota", "acme", "2GB"]).succeeds();
    if copies_disks {
        assert_eq!(objects.hits(&spares.client("acme"))?, objects);
        spares.run(&["purge", "acme"]).succeeds();
    }

    real.cluster.start_all()?;
    real.cluster.wait_ready()?;
    for spare in &spares.cluster.masters {
        real.run(&["masters", "add", spare.address.as_str()]).fails(1, "needs an empty folder");
    }
    let spare = &mut spares.cluster.masters[0];
    spare.kill();
    kvkeep(["masters", "add", spare.address.as_str(), "--masters", &real.cluster.masters_flag()])
        .fails(4, "Nothing was changed");
    assert_eq!(real.cluster.status()?.masters.len(), 3);
    assert_eq!((objects.hits(&real.client("acme"))?, real.cluster.status()?.cluster), (objects, before.cluster));
    assert_eq!(real.run(&["status", "--json"]).json()["tenants"][0]["quota"], 1_000_000_000);
    for master in &real.cluster.masters {
        let log = fs::read_to_string(&master.log)?;
        assert!(spares.cluster.processes().all(|spare| !log.contains(spare.address.as_str())), "{log}");
    }
    Ok(())
}

#[test]
fn a_running_cluster_notices_no_trial_with_copies_of_its_disks() -> Result<()> {
    try_on_spares(Real::Running, true)
}

#[test]
fn nor_does_a_paused_one() -> Result<()> {
    try_on_spares(Real::Paused, true)
}

#[test]
fn a_cluster_that_lacks_a_master_notices_no_trial_without_disks() -> Result<()> {
    try_on_spares(Real::LackingAStandby, false)
}

#[test]
fn a_backup_from_before_the_group_grew_makes_every_listed_master_a_voter() -> Result<()> {
    let (mut site, objects) = backed_up(1)?;
    for _ in 0..2 {
        let new = site.cluster.plan_master()?;
        fs::create_dir(&site.cluster.masters[new].data)?;
    }
    let (list, first) = (site.cluster.masters_flag(), site.cluster.masters[0].address.to_string());
    for Process { argv, .. } in &mut site.cluster.masters {
        let at = argv.iter().position(|word| word == "--masters").unwrap();
        argv[at + 1] = list.clone().into();
    }
    restore(&mut site, 3)?;
    eventually("the masters to meet", || {
        site.cluster.masters[0].log_tail(100).matches("lifeline is open").count() >= 2
    });
    // The one master that the backup names takes the order.
    let mut recover = command(["recover", "--accept-loss", "--timeout=20s", "--masters", &first]);
    recover.env("KVKEEP_CREDENTIALS", site.credentials().unwrap());
    Ran::to_the_end(recover).succeeds();
    assert_eq!(site.cluster.status()?.masters.iter().filter(|master| master.voter).count(), 3);
    assert_eq!(objects.hits(&site.client("acme"))?.len(), objects.len());
    Ok(())
}
