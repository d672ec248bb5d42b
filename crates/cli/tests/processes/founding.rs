//! Nothing makes a cluster, or moves to another, by itself.

use std::fs;

use kvkeep::{Client, Config, Disk};
use kvkeep_cluster::{Cluster, Port, Process};
use kvkeep_protocol::admin::AdminRequest;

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

        reboot(&mut cluster, mount)?;
        cluster.wait_ready()?;
        assert_eq!(cluster.status()?.cluster, Some(id));
        assert_eq!(objects.hits(&client)?.len(), objects.len());
    }
    Ok(())
}

#[test]
fn init_makes_no_cluster_while_an_address_is_silent_or_leads_to_one() -> Result<()> {
    let named = || Spec { name: Some("ours".parse().unwrap()), ..as_shipped(1, 1) };
    let (mut ours, mut stray) = (Cluster::start(named())?, Cluster::plan(named())?);
    stray.masters[0].start()?;
    assert_eq!(stray.status()?.cluster, None);
    let both = format!("{},{}", stray.masters_flag(), ours.masters[0].address);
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
    let first = cluster.id.take();
    run(&cluster, "init --timeout=60s").succeeds();
    cluster.wait_ready()?;
    objects.version(7).put(&Client::new(cluster.client_config(TENANT))?)?;
    confirms_nothing(&client, &objects)?;

    reboot(&mut cluster, mount)?;
    cluster.id = first;
    cluster.wait_ready()?;
    eventually("hits", || Ok(count(&objects.try_get(&client)?, Status::Hit) == objects.len()))
}

#[test]
fn a_running_client_moves_to_a_successor_only_if_its_file_says_so_and_never_back() -> Result<()> {
    let mut cluster = first_start(3)?;
    cluster.init(None)?;
    let mut cluster = Rig::start(cluster)?;
    let (client, objects) = (Client::new(cluster.config_from_file()?)?, Objects::new("shared", 20, &[KB]));
    objects.put(&client)?;
    let (old, line) = (cluster.id, fs::read(cluster.cluster_file())?);
    assert_eq!(objects.hits(&cluster.client)?, objects);

    reboot(&mut cluster, unmount)?;
    cluster.init(old)?;
    cluster.wait_ready()?;
    confirms_nothing(&cluster.client, &objects)?;
    eventually("misses", || Ok(count(&objects.try_get(&client)?, Status::Miss) == objects.len()))?;
    objects.version(7).put(&client)?;
    assert_eq!(objects.version(7).hits(&client)?.len(), objects.len());

    reboot(&mut cluster, mount)?;
    fs::write(cluster.cluster_file(), line)?;
    cluster.id = old;
    cluster.wait_ready()?;
    confirms_nothing(&client, &objects.version(7))?;
    cluster.all_hit(&objects)?;
    cluster.finish()
}

#[test]
fn beside_used_disks_init_must_name_their_cluster_which_status_shows() -> Result<()> {
    let mut cluster = first_start(3)?;
    run(&cluster, "init --timeout=60s").succeeds();
    cluster.wait_ready()?;
    let old = cluster.id.take().unwrap();
    reboot(&mut cluster, |process| if process.data.is_dir() { unmount(process) } else { Ok(()) })?;
    let mut admin = cluster.admin()?;
    for master in cluster.addresses() {
        eventually("the advice", || {
            let reply = admin.request_at(&master, AdminRequest::Status, BRIEFLY);
            Ok(format!("{reply:?}").contains(&format!("`kvkeep init --succeeds {old}`")))
        })?;
    }
    run(&cluster, "init --timeout=60s").fails(1, &old.to_string());
    run(&cluster, &format!("init --timeout=60s --succeeds={}{:016}", old.name(), 0)).fails(1, &old.to_string());
    assert_eq!(cluster.status()?.cluster, None);
    cluster.give_nodes_the_file();
    cluster.nodes[0].restart()?;
    cluster.init(Some(old))?;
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
    rig.masters[0].start()?;
    rig.id = None;
    eventually("the advice", || Ok(format!("{:?}", rig.status()?.problems).contains("--succeeds")))?;
    for silence in [Process::freeze, Process::kill] {
        silence(&mut rig.nodes[0]);
        confirms_nothing(&rig.new_client()?, &objects)?;
    }
    assert_eq!(rig.status()?.cluster, None);
    assert!(run(&rig, "status").out.contains("`kvkeep init`"));
    rig.masters[0].kill();
    mount(&rig.masters[0])?;
    rig.revive()?;
    rig.all_hit(&objects)?;
    rig.finish()
}

#[test]
fn beside_running_nodes_an_empty_witness_and_a_new_lender_confirm_nothing_with_or_without_a_name() -> Result<()> {
    for tenants in [vec![TENANT.into()], Vec::new()] {
        let mut cluster = Cluster::plan(Spec { tenants, ..as_shipped(3, 2) })?;
        cluster.plan_witness(Port::free()?);
        cluster.start_all()?;
        cluster.wait_ready()?;
        let (client, objects) = (Client::new(cluster.client_config(TENANT))?, Objects::new("kept", 20, &[KB]));
        objects.put(&client)?;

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
        cluster.masters.iter().chain(&cluster.witnesses).try_for_each(mount)?;
        cluster.start_all()?;
        cluster.wait_ready()?;
        assert_eq!(objects.hits(&client)?.len(), objects.len());
    }
    Ok(())
}
