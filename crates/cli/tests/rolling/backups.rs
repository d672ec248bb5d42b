//! Backups that earlier releases made. Only the last release restores one, and this one takes its quotas.

use std::{fs, process::Command};

use anyhow::Result;
use kvkeep::{Client, Config};
use kvkeep_cluster::{Cluster, Objects, PATIENCE, Process, Spec};
use kvkeep_protocol::admin::{NamespaceState, NamespaceStatus};

use crate::{
    FINISH,
    common::Ran,
    fleet::{
        Build::{self, Released, This},
        Fleet,
    },
};

/// With a quota, and enough objects for several blocks of the file. Every master's folder has then been lost.
fn backed_up() -> Result<(Fleet, Objects, String)> {
    let (mut fleet, objects) =
        (Fleet::released(Spec { nodes: 3, ..Spec::default() })?, Objects::new("key", 3000, &[100]));
    let backup = fleet.cluster.dir().join("backup").display().to_string();
    fleet.run(Released, "quota acme 1GB --timeout=60s").succeeds();
    objects.put(&fleet.client()?)?;
    fleet.run(Released, &format!("backup {backup} --timeout=60s")).succeeds();
    fleet.cluster.masters.iter_mut().for_each(Process::freeze);
    fleet.cluster.masters.iter_mut().for_each(Process::kill);
    fleet.cluster.masters.iter().try_for_each(Process::wipe)?;
    Ok((fleet, objects, backup))
}

fn quota(fleet: &Fleet) -> serde_json::Value {
    fleet.run(This, "status --json --timeout=60s").json()["tenants"][0]["quota"].take()
}

#[test]
#[ignore = "needs the last release's build"]
fn a_backup_that_the_last_release_restores_rolls_to_this_one_with_every_object() -> Result<()> {
    let (mut fleet, objects, backup) = backed_up()?;
    for master in &fleet.cluster.masters {
        let restore = format!("restore {backup} --dir {}", master.data.display());
        fleet.run(This, &restore).fails(2, "restore");
        fleet.run(Released, &restore).succeeds();
    }
    fleet.cluster.start_all()?;
    fleet.run(Released, "recover --accept-loss --timeout=20s").succeeds();
    fleet.cluster.wait_ready()?;
    fleet.record_id()?;
    fleet.roll_servers()?;
    fleet.run(This, FINISH).succeeds();

    fleet.cluster.kill_all();
    fleet.cluster.start_all()?;
    let client = fleet.client()?;
    assert_eq!(objects.hits(&client)?.len(), objects.len());
    assert_eq!(quota(&fleet), 1_000_000_000);
    objects.numbered(0..20).remove(&client)?;
    assert_eq!(objects.hits(&client)?.len(), objects.len() - 20);
    Ok(())
}

#[test]
#[ignore = "needs the last release's build"]
fn a_successor_takes_the_quotas_of_the_last_releases_backup_and_none_of_its_objects() -> Result<()> {
    let (mut fleet, objects, backup) = backed_up()?;
    let (old, whole) = (fleet.cluster.id.take().expect("it has run"), fs::read(&backup)?);
    fleet.cluster.kill_all();
    fleet.cluster.processes().for_each(|process| process.argv[0] = This.program().into());
    fleet.cluster.give_nodes_the_file();
    fleet.cluster.start_all()?;
    let file = fleet.cluster.cluster_file().display().to_string();
    let init = format!("init --cluster-file {file} --succeeds {old} --from {backup} --timeout=60s");

    let mut flipped = whole.clone();
    // Only the first block is read, which holds the quotas.
    flipped[200] ^= 1;
    for bad in [&flipped[..], &whole[..200], b""] {
        fs::write(&backup, bad)?;
        fleet.run(This, &init).fails(1, &backup);
        assert_eq!(fleet.cluster.status()?.cluster, None);
    }
    fs::write(&backup, whole)?;
    fleet.run(This, &init).succeeds();
    fleet.cluster.wait_ready()?;
    assert_eq!(quota(&fleet), 1_000_000_000);
    let client = fleet.client()?;
    assert!(objects.hits(&client)?.is_empty());
    objects.version(1).put(&client)?;
    assert_eq!(objects.version(1).hits(&client)?.len(), objects.len());
    Ok(())
}

/// `fixtures/store-runs.py` made it, and its disk.
#[test]
#[ignore = "needs the last release's build"]
fn a_backup_of_0_4_0_opens_whole_by_way_of_the_last_release() -> Result<()> {
    kvkeep_cluster::set_program(&This.program());
    let mut cluster = Cluster::plan(Spec { masters: 1, nodes: 1, disk_size: 32 << 20, ..Spec::default() })?;
    let (dir, masters) = (cluster.dir().to_owned(), format!("--masters={}", cluster.masters_flag()));
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/version-10-runs.tar.gz");
    assert!(Command::new("tar").args(["-xzf", archive]).current_dir(&dir).status()?.success());
    let released = |words: &[&str]| -> Result<_> {
        Ok(Ran::from(Command::new(Released.program()).args(words).current_dir(&dir).env_clear().output()?).succeeds())
    };
    released(&["restore", "backup", "--dir=master-0"])?;
    cluster.masters[0].set_masters("stored.invalid:7100");
    cluster.masters[0].argv.push("--advertise=stored.invalid:7100".into());
    cluster.processes().for_each(|process| process.argv[0] = Released.program().into());
    cluster.is_new = false;
    cluster.start_all()?;
    released(&["recover", "--accept-loss", "--timeout=60s", &masters])?;
    cluster.wait_ready()?;
    // The disk was put back with the backup, so it can't vouch for that.
    released(&["resume", "--masters-are-current", &masters])?;
    // Its file is a copy, and has taken a new id.
    let is_original = |disk: &&NamespaceStatus| disk.state == NamespaceState::Dormant;
    let status =
        cluster.wait_for("the old id to lapse", |status| status.namespaces.iter().any(|it| is_original(&it)))?;
    let original = status.namespaces.iter().find(is_original).expect("it was just seen").id.to_string();
    released(&["forget", &original, "--timeout=60s", &masters])?;
    cluster
        .wait_for("the witness", |status| status.problems.is_empty() && status.namespaces.iter().any(|it| it.seated))?;

    cluster.stop_all();
    cluster.processes().for_each(|process| process.argv[0] = This.program().into());
    cluster.start_all()?;
    cluster.wait_ready()?;
    for (tenant, encrypt) in [("plain", false), ("encrypted", true)] {
        let client = Client::new(Config { encrypt, timeout: PATIENCE, ..cluster.client_config(tenant) })?;
        for place in ["snapshot", "log"] {
            for (name, size) in (0..40).map(|n| (n.to_string(), 3000)).chain([("lone".into(), 300_000)]) {
                let key = format!("{place} {name}");
                let lines =
                    (0..size).step_by(64).flat_map(|at| format!("{:<63}\n", format!("{key} {at}")).into_bytes());
                assert!(client.get(&key)? == (name != "30").then(|| lines.take(size).collect()), "{key}");
            }
        }
    }
    Ok(())
}

/// B1764. An upgrade is undone by putting back a backup from several starts earlier, and is later made again.
#[test]
#[ignore = "needs the last release's build"]
fn what_is_saved_after_a_backup_was_put_back_under_the_last_release_survives_the_upgrade() -> Result<()> {
    let mut fleet = Fleet::released(Spec { nodes: 3, ..Spec::default() })?;
    let restart = |fleet: &mut Fleet, build: Build| {
        fleet.cluster.stop_all();
        fleet.cluster.processes().for_each(|process| process.argv[0] = build.program().into());
        fleet.cluster.start_all()?;
        fleet.cluster.wait_ready()
    };
    fleet.cluster.stop_all();
    fleet.cluster.processes().try_for_each(|it| it.save_copy(&it.data.with_extension("backup")))?;
    [Released, Released, Released, This].into_iter().try_for_each(|build| restart(&mut fleet, build))?;
    let (other, client) = (Objects::new("other", 100, &[100]), fleet.client()?);
    other.put(&client)?;
    other.remove(&client)?;

    fleet.cluster.stop_all();
    fleet.cluster.masters.iter().try_for_each(|it| it.restore_copy(&it.data.with_extension("backup")))?;
    // In place, so each file keeps its birth time.
    fleet.cluster.nodes.iter().try_for_each(|it| fs::copy(it.data.with_extension("backup"), &it.data).map(drop))?;
    restart(&mut fleet, Released)?;
    let (objects, client) = (Objects::new("key", 30, &[20_000]), fleet.client()?);
    objects.put(&client)?;
    assert_eq!(objects.hits(&client)?, objects);
    restart(&mut fleet, This)?;
    assert_eq!(objects.hits(&fleet.client()?)?, objects);
    Ok(())
}
