//! An address or a folder of one cluster turns up in another.

mod cluster_file;

use kvkeep::{Cause, Client, Config, Disk};
use kvkeep_cluster::{Cluster, Process};
use kvkeep_net::Admin;
use kvkeep_protocol::Address;

use crate::support::*;

/// Two clusters with other bytes under the same keys. Theirs has the higher epoch.
fn pair() -> Result<(Rig, Rig, Objects)> {
    let (ours, mut theirs) = (Rig::new(1)?, Rig::with(Spec { masters: 1, ..spec(1) })?);
    let objects = ours.put("shared", 20, &[KB])?;
    objects.version(7).put(&theirs.client)?;
    let epoch = ours.wait_for("a primary", |_| true)?.epoch;
    while theirs.wait_for("a primary", |_| true)?.epoch.0 <= epoch.0 + 1 {
        theirs.masters[0].restart()?;
    }
    theirs.wait_ready()?;
    Ok((ours, theirs, objects))
}

fn named(name: &str, spec: Spec) -> Spec {
    Spec { name: Some(name.parse().unwrap()), ..spec }
}

#[track_caller]
fn is_disputed(objects: &Objects, config: Config) -> Result<()> {
    awaits_dispute(objects, &Client::new(config)?)
}

#[track_caller]
fn awaits_dispute(objects: &Objects, client: &Client) -> Result<()> {
    let client = client.with_timeout(BRIEFLY);
    eventually("the cause to be named", || {
        let answers = objects.try_get(&client)?;
        assert_eq!(count(&answers, Status::Unavailable), objects.len());
        Ok(answers[0].cause == Some(Cause::Disputed))
    })
}

#[track_caller]
fn hits_all(objects: &Objects, config: Config) -> Result<()> {
    assert_eq!(objects.hits(&Client::new(config)?)?.len(), objects.len());
    Ok(())
}

/// Starts a cluster, and saves these objects in it.
fn holding(mut cluster: Cluster, objects: &Objects) -> Result<Cluster> {
    cluster.start_all()?;
    cluster.wait_ready()?;
    objects.put(&Client::new(cluster.client_config(TENANT))?)?;
    Ok(cluster)
}

fn with_tls(spec: Spec) -> Spec {
    Spec { tenants: vec![TENANT.into()], ..spec }
}

/// Gives a cluster that has yet to start the very files of another.
fn share_credentials(from: &Cluster, with: &Cluster) -> Result<()> {
    for file in std::fs::read_dir(from.credentials().unwrap())? {
        let file = file?;
        std::fs::copy(file.path(), with.credentials().unwrap().join(file.file_name()))?;
    }
    Ok(())
}

fn flag(addresses: &[Address]) -> String {
    Vec::from_iter(addresses.iter().map(Address::as_str)).join(",")
}

fn set_masters(process: &mut Process, masters: &str) {
    let listed = process.argv.iter().position(|word| word == "--masters").unwrap() + 1;
    process.argv[listed] = masters.into();
}

/// Our id, before these addresses.
fn with_id(ours: &Cluster, addresses: &[Address]) -> String {
    format!("{}@{}", ours.id.unwrap(), flag(addresses))
}

fn config_at(ours: &Cluster, masters: &[Address]) -> Config {
    Config { masters: masters.to_vec(), ..ours.client_config(TENANT) }
}

#[test]
fn one_address_of_another_cluster_misleads_no_client_command_or_new_node() -> Result<()> {
    let (mut ours, theirs, objects) = pair()?;
    let mixed = [&ours.addresses()[..2], &theirs.addresses()].concat();
    for _ in 0..5 {
        assert_eq!(objects.hits(&Client::new(config_at(&ours, &mixed))?)?.len(), objects.len());
    }

    let node = ours.plan_node()?;
    let mixed = with_id(&ours, &mixed);
    set_masters(&mut ours.nodes[node], &mixed);
    ours.nodes[node].start()?;
    ours.disk_of(node)?;
    ours.run(&["handover"]).succeeds();
    ours.wait_ready()?;

    ours.run(&["masters", "add", theirs.masters[0].address.as_str()]).fails(1, "another cluster");
    assert_eq!(ours.wait_for("a primary", |_| true)?.masters.len(), 3);
    kvkeep(["purge", TENANT, "--masters", &mixed, "--timeout", "60s"]).succeeds();
    ours.all_miss(&objects)?;
    theirs.all_hit(&objects.version(7))?;
    assert_eq!(theirs.wait_for("a primary", |_| true)?.namespaces.len(), 1);
    theirs.finish()?;
    ours.finish()
}

#[test]
fn with_no_id_addresses_that_disagree_are_refused_by_name() -> Result<()> {
    let (ours, theirs, objects) = pair()?;
    let torn = [ours.masters[0].address.clone(), theirs.masters[0].address.clone()];
    let ran = kvkeep(["purge", TENANT, "--masters", &flag(&torn), "--timeout", "60s"]);
    assert!(ran.code != Some(0) && torn.iter().all(|address| ran.error.contains(address.as_str())), "{ran:?}");

    let client = Client::new(Config::new(torn, TENANT))?.with_timeout(BRIEFLY);
    eventually("the cause to be named", || {
        let answers = objects.try_get(&client)?;
        assert_eq!(count(&answers, Status::Unavailable), objects.len());
        Ok(answers[0].cause == Some(Cause::Disputed))
    })?;
    ours.all_hit(&objects)?;
    theirs.all_hit(&objects.version(7))?;
    theirs.finish()?;
    ours.finish()
}

#[test]
fn a_start_whose_only_live_address_is_another_clusters_waits_for_its_own() -> Result<()> {
    let (mut ours, theirs, objects) = pair()?;
    let mixed = [&ours.addresses()[..2], &theirs.addresses()].concat();
    ours.masters.iter_mut().for_each(|master| master.kill());
    let ran = kvkeep(["purge", TENANT, "--masters", &with_id(&ours, &mixed), "--timeout", "10s"]);
    assert!(ran.code != Some(0) && ran.error.contains(mixed[2].as_str()), "{ran:?}");

    let client = Client::new(config_at(&ours, &mixed))?;
    eventually("the cause to be named", || {
        let answers = objects.try_get(&client.with_timeout(BRIEFLY))?;
        assert_eq!(count(&answers, Status::Unavailable), objects.len());
        Ok(answers[0].cause == Some(Cause::Disputed))
    })?;
    ours.revive()?;
    assert_eq!(objects.hits(&client)?.len(), objects.len());
    theirs.all_hit(&objects.version(7))?;
    theirs.finish()?;
    ours.finish()
}

#[test]
fn masters_that_wait_to_make_a_cluster_lead_no_client_to_another() -> Result<()> {
    let (mut ours, theirs, objects) = pair()?;
    let mixed = [&ours.addresses()[..2], &theirs.addresses()].concat();
    ours.masters.iter_mut().for_each(|master| master.kill());
    for master in &mut ours.masters[..2] {
        std::fs::remove_dir_all(&master.data)?;
        master.start()?;
        eventually("it to listen", || Ok(std::net::TcpStream::connect(master.address.as_str()).is_ok()))?;
    }
    let client = Client::new(config_at(&ours, &mixed))?.with_timeout(BRIEFLY);
    eventually("the cause to be named", || {
        let answers = objects.try_get(&client)?;
        assert_eq!(count(&answers, Status::Unavailable), objects.len());
        Ok(answers[0].cause == Some(Cause::Disputed))
    })?;
    theirs.all_hit(&objects.version(7))?;
    theirs.finish()
}

#[test]
fn an_id_leads_to_its_own_cluster_whatever_the_addresses_lead_to() -> Result<()> {
    let objects = Objects::new("shared", 20, &[KB]);
    let mut ours = holding(Cluster::plan(named("ours", as_shipped(1, 1)))?, &objects)?;
    let mut theirs = holding(Cluster::plan(spec(1))?, &objects.version(7))?;
    let id = ours.id.unwrap();
    let list = |addresses: &[Address]| format!("{id}@{}", flag(addresses));
    let config = |addresses: &[Address]| Config::from_list(list(addresses).parse().unwrap(), TENANT);

    hits_all(&objects, config(&ours.addresses()))?;
    hits_all(&objects, config(&[theirs.addresses(), ours.addresses()].concat()))?;
    let only_theirs = &theirs.addresses()[..1];
    is_disputed(&objects, config(only_theirs))?;
    let ran = kvkeep(["purge", TENANT, "--masters", &list(only_theirs), "--timeout", "2s"]);
    assert!(ran.code != Some(0) && ran.error.contains(only_theirs[0].as_str()), "{ran:?}");

    // The address of our only voter goes to their cluster, while a client with a plain list runs and a new node starts.
    let running = Client::new(Config::new(ours.addresses(), TENANT))?;
    assert_eq!(objects.hits(&running)?.len(), objects.len());
    ours.masters[0].kill();
    let squatter = theirs.plan_master()?;
    let (planned, address) = (theirs.masters[squatter].address.to_string(), ours.masters[0].address.clone());
    for word in &mut theirs.masters[squatter].argv {
        *word = word.to_string_lossy().replace(&planned, address.as_str()).into();
    }
    theirs.masters[squatter].start()?;
    kvkeep(["masters", "add", address.as_str(), "--masters", &flag(only_theirs), "--timeout", "60s"]).succeeds();
    let node = ours.plan_node()?;
    ours.nodes[node].start()?;
    is_disputed(&objects, ours.client_config(TENANT))?;
    assert_eq!(count(&objects.try_get(&running.with_timeout(7 * BRIEFLY))?, Status::Unavailable), objects.len());
    assert_eq!(theirs.status()?.namespaces.len(), 1);
    hits_all(&objects.version(7), Config::new(only_theirs.to_vec(), TENANT))?;

    theirs.masters[squatter].kill();
    ours.masters[0].start()?;
    ours.wait_ready()?;
    assert_eq!(objects.hits(&running)?.len(), objects.len());
    Ok(())
}

#[test]
fn two_clusters_that_share_an_authority_are_told_apart_by_their_ids() -> Result<()> {
    let objects = Objects::new("shared", 20, &[KB]);
    let mut ours = holding(Cluster::plan(with_tls(as_shipped(1, 1)))?, &objects)?;
    let theirs = Cluster::plan(named("theirs", with_tls(spec(1))))?;
    share_credentials(&ours, &theirs)?;
    let theirs = holding(theirs, &objects.version(7))?;

    let both = [ours.addresses(), theirs.addresses()].concat();
    hits_all(&objects, ours.client_config(TENANT))?;
    hits_all(&objects, Config { masters: both.clone(), ..ours.client_config(TENANT) })?;
    hits_all(&objects.version(7), Config { masters: both.clone(), ..theirs.client_config(TENANT) })?;
    is_disputed(&objects, Config { masters: ours.addresses(), ..theirs.client_config(TENANT) })?;
    ours.masters[0].kill();
    is_disputed(&objects, Config { masters: both, ..ours.client_config(TENANT) })
}

/// B2009.
#[test]
fn a_second_cluster_of_the_same_name_is_never_heard() -> Result<()> {
    let objects = Objects::new("shared", 20, &[KB]);
    let mut ours = holding(Cluster::plan(with_tls(spec(1)))?, &objects)?;
    let theirs = Cluster::plan(with_tls(as_shipped(1, 1)))?;
    share_credentials(&ours, &theirs)?;
    let theirs = holding(theirs, &objects.version(7))?;
    assert_eq!(ours.id.unwrap().name(), theirs.id.unwrap().name());

    let config = config_at(&ours, &[&theirs.addresses(), &ours.addresses()[..1]].concat());
    hits_all(&objects, config.clone())?;
    is_disputed(&objects, config_at(&ours, &theirs.addresses()))?;
    ours.masters.iter_mut().for_each(Process::kill);
    let client = Client::new(config)?;
    awaits_dispute(&objects, &client)?;
    // Each get checks its bytes.
    let restart = || ours.start_all().and_then(|()| ours.wait_ready());
    beside(1, |_, _| objects.try_get(&client.with_timeout(BRIEFLY)).map(drop), restart)?;
    assert_eq!(objects.hits(&client)?, objects);
    hits_all(&objects.version(7), theirs.client_config(TENANT))
}

#[test]
fn a_worker_or_a_purge_that_needs_an_id_and_has_none_is_told_the_step() -> Result<()> {
    const STEP: &str = "kvkeep init --masters HOST:PORT,... --cluster-file PATH";
    let objects = Objects::new("kept", 5, &[KB]);
    let cluster = holding(Cluster::plan(with_tls(as_shipped(1, 1)))?, &objects)?;
    let (plain, credentials) = (flag(&cluster.addresses()), cluster.credentials().unwrap());
    let listed = |list: &str| Config::from_list(list.parse().unwrap(), TENANT);
    let pending = format!("pending {}", cluster.masters_flag());
    let with_credentials = Config { cluster_id: None, ..cluster.client_config(TENANT) };
    for config in [with_credentials, listed(&format!("prod@{plain}")), listed("master.invalid:7100"), listed(&pending)]
    {
        assert!(Client::new(config).is_err_and(|error| error.to_string().contains(STEP)));
    }
    let flags = ["--masters", &plain, "--credentials", credentials.to_str().unwrap(), "--timeout", "60s"];
    kvkeep([&["purge", TENANT], &flags[..]].concat()).fails(1, STEP);
    kvkeep([&["status"], &flags[..]].concat()).succeeds();
    hits_all(&objects, cluster.client_config(TENANT))
}

#[test]
fn with_no_id_a_lender_whose_disk_is_another_clusters_puts_elsewhere() -> Result<()> {
    let (ours, theirs, _) = pair()?;
    let disk = Some(Disk::new(theirs.path("lent.disk"), 8 << 20));
    let lender = |rig: &Rig| Client::new(Config { disk: disk.clone(), ..Config::new(rig.addresses(), TENANT) });
    let objects = Objects::new("lent", 5, &[KB]);
    objects.version(7).put(&lender(&theirs)?)?;
    objects.put(&lender(&ours)?)?;
    ours.all_hit(&objects)?;
    let _back = lender(&theirs)?;
    eventually("its objects", || Ok(objects.version(7).hits(&theirs.client)?.len() == objects.len()))?;
    theirs.finish()?;
    ours.finish()
}

#[test]
fn a_cluster_on_the_same_credentials_takes_no_client_whose_own_masters_are_down() -> Result<()> {
    let objects = Objects::new("shared", 20, &[KB]);
    let mut ours = holding(Cluster::plan(with_tls(spec(1)))?, &objects)?;
    let theirs = Cluster::plan(with_tls(as_shipped(1, 1)))?;
    share_credentials(&ours, &theirs)?;
    let mut theirs = holding(theirs, &objects.version(7))?;
    let running = Client::new(ours.client_config(TENANT))?;
    assert_eq!(objects.hits(&running)?.len(), objects.len());

    ours.masters.iter_mut().for_each(|master| master.kill());
    for own in [1, 2] {
        let masters = [&ours.addresses()[..own], &theirs.addresses()].concat();
        is_disputed(&objects, Config { masters, ..ours.client_config(TENANT) })?;
    }

    // One of our addresses goes to their cluster.
    let squatter = theirs.plan_master()?;
    let (planned, address) = (theirs.masters[squatter].address.to_string(), ours.masters[0].address.clone());
    for word in &mut theirs.masters[squatter].argv {
        *word = word.to_string_lossy().replace(&planned, address.as_str()).into();
    }
    theirs.masters[squatter].start()?;
    let (list, credentials) = (flag(&theirs.addresses()[..1]), theirs.credentials().unwrap());
    let flags = ["--masters", &list, "--credentials", credentials.to_str().unwrap(), "--timeout", "60s"];
    kvkeep([&["masters", "add", address.as_str()], &flags[..]].concat()).succeeds();
    assert_eq!(count(&objects.try_get(&running.with_timeout(7 * BRIEFLY))?, Status::Unavailable), objects.len());
    is_disputed(&objects, ours.client_config(TENANT))?;

    theirs.masters[squatter].kill();
    ours.masters.iter_mut().try_for_each(|master| master.start())?;
    ours.wait_ready()?;
    assert_eq!(objects.hits(&running)?.len(), objects.len());
    Ok(())
}

#[test]
fn a_master_does_not_start_on_the_folder_of_a_cluster_with_another_name() -> Result<()> {
    let objects = Objects::new("kept", 5, &[KB]);
    let mut cluster = holding(Cluster::plan(as_shipped(1, 1))?, &objects)?;
    let (own, plain) = (cluster.status()?.cluster.unwrap().name(), flag(&cluster.addresses()));
    cluster.masters[0].kill();
    let data = cluster.masters[0].data.to_str().unwrap();
    let ran = kvkeep(["master", "--dir", data, "--listen", &plain, "--masters", &format!("other@{plain}")]);
    ran.fails(1, &format!("{own}@"));

    // The name that it was given at random is a name like any other.
    let listed = cluster.masters[0].argv.iter().position(|word| word == "--masters").unwrap() + 1;
    cluster.masters[0].argv[listed] = format!("{own}@{plain}").into();
    cluster.masters[0].start()?;
    cluster.wait_ready()?;
    hits_all(&objects, cluster.client_config(TENANT))
}

/// As the Helm chart does it.
#[test]
fn a_sole_master_grows_by_masters_that_were_not_told_to_join() -> Result<()> {
    let mut rig = Rig::with(Spec { masters: 1, ..spec(1) })?;
    let objects = rig.put("kept", 20, &[KB])?;
    for _ in 0..2 {
        let new = rig.plan_master()?;
        rig.masters[new].argv.retain(|word| word != "--join");
        rig.masters[new].start()?;
    }
    for new in &rig.addresses()[1..] {
        rig.run(&["masters", "add", new.as_str()]).succeeds();
    }
    rig.all_hit(&objects)?;
    rig.finish()
}

/// B165.
#[test]
fn the_first_list_still_leads_to_the_one_master_that_is_left() -> Result<()> {
    let mut rig = Rig::with(named("ours", spec(1)))?;
    let objects = rig.put("kept", 20, &[KB])?;
    let [_, leaving @ ..] = rig.roles()?;
    for master in leaving {
        rig.run(&["masters", "remove", rig.masters[master].address.as_str()]).succeeds();
        rig.masters[master].kill();
    }
    rig.nodes[0].restart()?;
    hits_all(&objects, rig.client_config(TENANT))?;
    hits_all(&objects, Config::new(rig.addresses(), TENANT))?;
    rig.finish()
}

#[test]
fn a_master_is_found_by_another_host_name_while_the_others_are_down() -> Result<()> {
    let mut rig = Rig::new(1)?;
    let [primary, standby, _] = rig.roles()?;
    let cluster = rig.status()?.cluster;
    rig.masters[standby].freeze();
    rig.masters[primary].kill();
    let names = flag(&rig.addresses()).replace("127.0.0.1", "localhost");
    let names = Vec::from_iter(names.split(',').map(Address::from));
    assert!(names.iter().all(|name| !rig.addresses().contains(name)));
    eventually("a status", || {
        Ok(Admin::connect(&rig.security(), &names)?.status(BRIEFLY).is_ok_and(|status| status.cluster == cluster))
    })?;
    rig.masters[standby].wake();
    rig.revive()?;
    rig.finish()
}

#[test]
fn credentials_that_name_no_cluster_take_its_id_and_keep_it_through_a_rotation() -> Result<()> {
    let cluster = Cluster::plan(with_tls(as_shipped(1, 1)))?;
    let released = format!("{}/tests/fixtures/version-7.tar.gz", env!("CARGO_MANIFEST_DIR"));
    let mut tar = std::process::Command::new("tar");
    assert!(tar.args(["-xzf", &released, "-C"]).arg(cluster.dir()).arg("credentials").status()?.success());
    let dir = cluster.credentials().unwrap();
    let credentials = |words: &[&str]| kvkeep([&["credentials", "--dir", dir.to_str().unwrap()], words].concat());
    credentials(&["tenant", TENANT]).succeeds();
    let objects = Objects::new("kept", 5, &[KB]);
    let mut cluster = holding(cluster, &objects)?;

    let theirs = Cluster::plan(named("theirs", with_tls(as_shipped(1, 1))))?;
    share_credentials(&cluster, &theirs)?;
    let mut theirs = holding(theirs, &objects.version(7))?;
    let plain = Config { cluster_id: None, ..cluster.client_config(TENANT) };
    let astray = Config { masters: theirs.addresses(), ..plain.clone() };
    credentials(&["renew"]).succeeds();
    hits_all(&objects, cluster.client_config(TENANT))?;
    assert!(Client::new(plain.clone()).is_err());

    credentials(&["rotate", "trust"]).succeeds();
    credentials(&["renew", "--cluster", &cluster.id.unwrap().to_string()]).succeeds();
    credentials(&["rotate", "switch"]).succeeds();
    credentials(&["rotate", "retire"]).succeeds();
    share_credentials(&cluster, &theirs)?;
    for cluster in [&mut cluster, &mut theirs] {
        cluster.kill_all();
        cluster.start_all()?;
        cluster.wait_ready()?;
    }
    hits_all(&objects, plain)?;
    is_disputed(&objects, astray)
}

#[test]
fn a_successors_id_in_the_credentials_moves_running_workers_and_nodes() -> Result<()> {
    let objects = Objects::new("key", 5, &[KB]);
    let mut cluster = holding(Cluster::plan(with_tls(as_shipped(1, 3)))?, &objects)?;
    let (dir, masters) = (cluster.credentials().unwrap(), flag(&cluster.addresses()));
    let (dir, old) = (dir.to_str().unwrap(), cluster.id.take().unwrap().to_string());
    let hand_out = |id: &str| kvkeep(["credentials", "--dir", dir, "renew", "--cluster", id]).succeeds();
    hand_out(&old);
    let client = Client::new(cluster.client_config(TENANT))?;
    assert_eq!(objects.hits(&client)?, objects);

    cluster.masters[0].kill();
    cluster.masters[0].wipe()?;
    cluster.masters[0].start()?;
    let file = cluster.dir().join("cluster-file");
    let flags = ["--masters", &masters, "--credentials", dir, "--cluster-file", file.to_str().unwrap()];
    let init = || Ok(kvkeep([&["init", "--succeeds", &old, "--timeout", "60s"], &flags[..]].concat()).succeeds());
    let copy_the_id = || {
        eventually("the pending line", || Ok(file.exists()))?;
        Ok(hand_out(&kvkeep_net::cluster_file::read(&file)?.unwrap().first().id.unwrap().to_string()))
    };
    kvkeep_cluster::side_by_side(init, copy_the_id)?;
    assert!(objects.hits(&client)?.is_empty());
    objects.version(2).put(&client)?;
    assert_eq!(objects.version(2).hits(&client)?.len(), objects.len());
    Ok(())
}

#[test]
fn a_master_on_another_clusters_folder_takes_no_client_and_stops_no_node() -> Result<()> {
    let (mut ours, mut theirs, objects) = pair()?;
    let [_, standby, _] = ours.roles()?;
    ours.masters[standby].kill();
    theirs.masters[0].freeze();
    ours.masters[standby].restore_copy(&theirs.masters[0].data)?;
    theirs.masters[0].wake();
    ours.masters[standby].start()?;
    eventually("that master to listen", || {
        Ok(std::net::TcpStream::connect(ours.masters[standby].address.as_str()).is_ok())
    })?;

    for _ in 0..3 {
        let before = ours.disk_of(0)?;
        ours.nodes[0].restart()?;
        ours.wait_for("a new mount", |status| status.namespaces[0].generation > before.generation)?;
        ours.all_hit(&objects)?;
        assert_eq!(objects.hits(&ours.new_client()?)?.len(), objects.len());
    }
    theirs.all_miss(&ours.put("later", 5, &[KB])?)?;
    theirs.finish()?;
    ours.finish()
}
