//! Nothing makes a named cluster, or moves to another, by itself.

use std::fs;

use kvkeep::{Client, Config, Disk};
use kvkeep_cluster::{Cluster, Port, Process};
use kvkeep_protocol::admin::{AdminRequest, ClusterStatus};

use crate::support::*;

/// Running, with credentials, and with no cluster yet.
fn first_start(masters: usize) -> Result<Cluster> {
    let mut cluster = Cluster::plan(Spec { tenants: vec![TENANT.into()], ..as_shipped(masters, 1) })?;
    cluster.is_new = false;
    cluster.start_all()?;
    Ok(cluster)
}

fn run(cluster: &Cluster, words: &str) -> Ran {
    let mut command = command(words.split(' '));
    command.env("KVKEEP_MASTERS", cluster.masters_flag());
    command.envs(cluster.credentials().map(|folder| ("KVKEEP_CREDENTIALS", folder)));
    Ran::to_the_end(command)
}

fn reboot(cluster: &mut Cluster, change: impl Fn(&Process) -> std::io::Result<()>) -> Result<()> {
    cluster.kill_all();
    cluster.processes().try_for_each(|process| change(process))?;
    cluster.start_all()
}

fn unmount(process: &Process) -> std::io::Result<()> {
    fs::rename(&process.data, process.data.with_extension("volume"))
}

fn mount(process: &Process) -> std::io::Result<()> {
    process.wipe()?;
    fs::rename(process.data.with_extension("volume"), &process.data)
}

#[track_caller]
fn confirms_nothing(client: &Client, objects: &Objects) -> Result<()> {
    let client = client.with_timeout(7 * BRIEFLY);
    assert_eq!(client.remove(&objects.keys()[0])?.status, Status::Unavailable);
    assert_eq!(count(&objects.version(2).try_put(&client)?, Status::Unavailable), objects.len());
    assert_eq!(count(&objects.try_get(&client)?, Status::Unavailable), objects.len());
    Ok(())
}

#[test]
fn a_boot_without_the_volumes_confirms_nothing_and_all_is_as_it_was_once_they_are_back() -> Result<()> {
    for masters in [1, 3] {
        let mut cluster = first_start(masters)?;
        let made = run(&cluster, "init --timeout=60s").succeeds();
        cluster.wait_ready()?;
        let id = cluster.status()?.cluster.unwrap();
        assert_eq!(made.trim(), format!("made cluster {id}"));
        let (client, objects) = (Client::new(cluster.client_config(TENANT))?, Objects::new("kept", 20, &[KB]));
        objects.put(&client)?;
        assert!(run(&cluster, "init --timeout=60s").succeeds().contains(&format!("{id} exists already")));
        run(&cluster, &format!("init --timeout=60s --succeeds={id}")).fails(1, "already have");

        reboot(&mut cluster, unmount)?;
        eventually("the advice", || Ok(run(&cluster, "status").out.contains("`kvkeep init`")))?;
        eventually("the node's new file", || Ok(cluster.nodes[0].data.exists()))?;
        confirms_nothing(&client, &objects)?;
        confirms_nothing(&Client::new(cluster.client_config(TENANT))?, &objects)?;
        run(&cluster, "purge default --timeout=2s").fails(4, "there is no primary");
        run(&cluster, "recover --accept-loss --nodes-lost").fails(1, "`kvkeep init`");

        reboot(&mut cluster, mount)?;
        cluster.wait_ready()?;
        assert_eq!(cluster.status()?.cluster, Some(id));
        assert_eq!(objects.hits(&client)?.len(), objects.len());
    }
    Ok(())
}

#[test]
fn init_makes_no_cluster_while_an_address_is_silent_or_leads_to_one() -> Result<()> {
    let named = || Spec { name: Some("ours".parse().unwrap()), ..as_shipped(1, 0) };
    let (mut ours, mut stray) = (Cluster::start(named())?, Cluster::plan(named())?);
    stray.start_all()?;
    assert_eq!(stray.status()?.cluster, None);
    let both = format!("{},{}", stray.masters_flag(), ours.masters_flag());
    assert!(kvkeep(["init", "--masters", &both, "--timeout=60s"]).succeeds().contains("exists already"));
    ours.kill_all();
    kvkeep(["init", "--masters", &both, "--timeout=3s"]).fails(4, ours.masters[0].address.as_str());
    assert_eq!(stray.status()?.cluster, None);
    Ok(())
}

#[test]
fn a_running_client_stays_with_its_cluster_when_another_is_made_from_the_same_credentials() -> Result<()> {
    let mut cluster = first_start(3)?;
    run(&cluster, "init --timeout=60s").succeeds();
    cluster.wait_ready()?;
    let (client, objects) = (Client::new(cluster.client_config(TENANT))?, Objects::new("shared", 20, &[KB]));
    objects.put(&client)?;

    reboot(&mut cluster, unmount)?;
    run(&cluster, "init --timeout=60s").succeeds();
    cluster.wait_ready()?;
    objects.version(7).put(&Client::new(cluster.client_config(TENANT))?)?;
    confirms_nothing(&client, &objects)?;

    reboot(&mut cluster, mount)?;
    cluster.wait_ready()?;
    eventually("hits", || Ok(count(&objects.try_get(&client)?, Status::Hit) == objects.len()))
}

#[test]
fn a_running_client_moves_to_a_successor_and_never_back() -> Result<()> {
    let mut cluster = first_start(3)?;
    run(&cluster, "init --timeout=60s").succeeds();
    cluster.wait_ready()?;
    let (client, objects) = (Client::new(cluster.client_config(TENANT))?, Objects::new("shared", 20, &[KB]));
    objects.put(&client)?;
    let old = cluster.status()?.cluster.unwrap();

    reboot(&mut cluster, unmount)?;
    run(&cluster, &format!("init --timeout=60s --succeeds={old}")).succeeds();
    cluster.wait_ready()?;
    eventually("misses", || Ok(count(&objects.try_get(&client)?, Status::Miss) == objects.len()))?;
    objects.version(7).put(&client)?;
    assert_eq!(objects.version(7).hits(&client)?.len(), objects.len());

    reboot(&mut cluster, mount)?;
    cluster.wait_ready()?;
    confirms_nothing(&client, &objects.version(7))
}

#[test]
fn beside_used_disks_init_must_name_their_cluster_which_status_shows() -> Result<()> {
    let mut cluster = first_start(3)?;
    run(&cluster, "init --timeout=60s").succeeds();
    cluster.wait_ready()?;
    let old = cluster.status()?.cluster.unwrap();
    reboot(&mut cluster, |process| if process.data.is_dir() { unmount(process) } else { Ok(()) })?;
    let mut admin = cluster.admin()?;
    for master in cluster.addresses() {
        eventually("the advice", || {
            let reply = admin.request_at(&master, AdminRequest::Status, BRIEFLY);
            Ok(format!("{reply:?}").contains(&format!("`kvkeep init --succeeds {old}`")))
        })?;
    }
    run(&cluster, "init --timeout=60s").fails(1, &old.to_string());
    run(&cluster, &format!("init --timeout=60s --succeeds={}", old.successor([0; 4]))).fails(1, &old.to_string());
    assert_eq!(cluster.status()?.cluster, None);
    run(&cluster, &format!("init --timeout=60s --succeeds={old}")).succeeds();
    assert!(cluster.wait_for("a primary", |_| true)?.cluster.unwrap().succeeds(old));
    Ok(())
}

#[test]
fn the_first_master_of_a_grown_cluster_catches_up_from_a_folder_and_a_list_of_its_time_alone() -> Result<()> {
    let mut rig = Rig::with(as_shipped(1, 1))?;
    let (objects, old) = (rig.put("kept", 20, &[KB])?, rig.path("old"));
    rig.masters[0].freeze();
    rig.masters[0].save_copy(&old)?;
    rig.masters[0].wake();
    for _ in 0..2 {
        let new = rig.plan_master()?;
        rig.masters[new].start()?;
        rig.run(&["masters", "add", rig.masters[new].address.as_str()]).succeeds();
    }
    let later = rig.put("later", 20, &[KB])?;
    rig.masters[0].kill();
    rig.masters[0].restore_copy(&old)?;
    rig.revive()?;
    rig.all_hit(&objects)?;
    rig.all_hit(&later)?;
    rig.finish()
}

/// B2037.
#[test]
fn empty_masters_with_no_name_go_on_waiting_when_the_used_disks_fall_silent() -> Result<()> {
    let mut rig = Rig::with(as_shipped(1, 1))?;
    let objects = rig.put("kept", 20, &[KB])?;
    rig.masters[0].kill();
    unmount(&rig.masters[0])?;
    // A node that a busy machine holds up may be too late for one start.
    eventually("a start beside the used disk", || {
        rig.masters[0].kill();
        rig.masters[0].wipe()?;
        rig.masters[0].start()?;
        let has_advice = |status: &ClusterStatus| format!("{:?}", status.problems).contains("--succeeds");
        let mut seen = None;
        eventually("advice or a cluster", || {
            seen = kvkeep_net::Admin::connect(&rig.security(), &rig.addresses())?.status(BRIEFLY).ok();
            Ok(seen.as_ref().is_some_and(|status| has_advice(status) || status.cluster.is_some()))
        })?;
        Ok(seen.is_some_and(|status| status.cluster.is_none()))
    })?;
    for silence in [Process::freeze, Process::kill] {
        silence(&mut rig.nodes[0]);
        confirms_nothing(&rig.new_client()?, &objects)?;
    }
    assert_eq!(rig.status()?.cluster, None);
    assert!(run(&rig, "status").out.contains("`kvkeep init`"));
    run(&rig, "init --timeout=60s").succeeds();
    Ok(())
}

#[test]
fn beside_running_nodes_an_empty_witness_and_a_new_lender_confirm_nothing_with_or_without_a_name() -> Result<()> {
    for (tenants, restores) in [(vec![TENANT.into()], true), (Vec::new(), false)] {
        let mut cluster = Cluster::plan(Spec { tenants, ..as_shipped(3, 2) })?;
        cluster.plan_witness(Port::free()?);
        cluster.start_all()?;
        cluster.wait_ready()?;
        let (client, objects) = (Client::new(cluster.client_config(TENANT))?, Objects::new("kept", 20, &[KB]));
        objects.put(&client)?;
        let backup = cluster.dir().join("backup").display().to_string();
        // Marks that the disks store after a backup would count as lost history.
        std::thread::sleep(14 * BRIEFLY);
        run(&cluster, &format!("backup {backup} --timeout=60s")).succeeds();

        cluster.masters.iter_mut().for_each(Process::freeze);
        for process in cluster.masters.iter_mut().chain(&mut cluster.witnesses) {
            process.kill();
            unmount(process)?;
        }
        // In turn, so that a busy machine delays no node's word past the first election.
        for master in 0..3 {
            cluster.masters[master].start()?;
            let mut admin = kvkeep_net::Admin::connect(&cluster.security(), &cluster.addresses()[master..=master])?;
            eventually("the advice", || Ok(format!("{:?}", admin.status(BRIEFLY)).contains("--succeeds")))?;
            cluster.masters[master].freeze();
        }
        cluster.masters.iter_mut().for_each(Process::wake);
        cluster.start_all()?;
        let disk = Some(Disk::new(cluster.dir().join("lent.disk"), 8 << 20));
        confirms_nothing(&Client::new(Config { disk, ..cluster.client_config(TENANT) })?, &objects)?;
        confirms_nothing(&client, &objects)?;
        run(&cluster, "purge default --timeout=4s").fails(4, "there is no primary");

        cluster.masters.iter_mut().chain(&mut cluster.witnesses).for_each(Process::kill);
        let mut kept = objects.len();
        if restores {
            for master in &cluster.masters {
                master.wipe()?;
                kvkeep(["restore", &backup, "--dir", master.data.to_str().unwrap()]).succeeds();
            }
            cluster.start_all()?;
            if run(&cluster, "recover --accept-loss --timeout=20s").succeeds().contains("emptied the cache") {
                kept = 0;
            }
        } else {
            cluster.masters.iter().chain(&cluster.witnesses).try_for_each(mount)?;
            cluster.start_all()?;
        }
        cluster.wait_ready()?;
        assert_eq!(objects.hits(&client)?.len(), kept);
    }
    Ok(())
}
