//! Where no witness can vouch for the masters' folders, nothing is served. An operator can, only for those of 0.3.0.

use std::{
    fs,
    io::{BufRead, BufReader},
    time::Duration,
};

use kvkeep::{Client, Config, Disk, Status};
use kvkeep_cluster::{Cluster, Port, Process, Spec, spawn_tied};
use kvkeep_protocol::admin::{ClusterStatus, NamespaceState};

use crate::{
    formats::{assert_holds_in, plan_as_stored, unpack},
    support::*,
};

const BRIEF: Duration = Duration::from_secs(2);

fn with_a_short_lease(masters: usize, nodes: usize) -> Spec {
    Spec { master_args: vec!["--lease=1s".into()], ..spec(masters, nodes) }
}

fn await_advice(site: &Site, words: &str) {
    site.cluster.wait_for(words, |status| status.problems.iter().any(|it| it.message.contains(words))).unwrap();
}

fn lender(site: &Site, tenant: &str, disk: &str, size: u64) -> Client {
    let disk = Some(Disk::new(site.cluster.dir().join(disk), size));
    Client::new(Config { disk, ..site.config(tenant) }).unwrap()
}

fn impatient(site: &Site, tenant: &str) -> Client {
    Client::new(Config { timeout: BRIEF, ..site.config(tenant) }).unwrap()
}

#[track_caller]
fn assert_shut(site: &Site, tenant: &str, key: &str) {
    await_advice(site, "`kvkeep resume`");
    let client = impatient(site, tenant);
    assert!(!matches!(client.get(key), Ok(Some(_))), "{key} was served");
    assert_eq!(client.put(key, vec![2; 2]).unwrap().status, Status::Unavailable);
}

#[track_caller]
fn assert_stuck(site: &Site, key: &str) {
    let is_stuck = |status: ClusterStatus| status.problems.iter().any(|it| it.kind == "masters_stuck");
    eventually("the masters to wait", || site.cluster.status().is_ok_and(is_stuck));
    let client = impatient(site, "acme");
    assert_eq!(client.get_into(key, vec![0; SIZE]).unwrap().status, Status::Unavailable);
    assert_eq!(client.put(key, vec![2; 2]).unwrap().status, Status::Unavailable);
}

/// A master of an earlier release with no node, and a new witness. Nothing has been started.
fn plan_lenders(fixture: &str) -> Site {
    let mut cluster = Cluster::plan(with_a_short_lease(1, 0)).unwrap();
    unpack(fixture, cluster.dir());
    plan_as_stored(&mut cluster);
    cluster.plan_witness(Port::free().unwrap());
    Site { cluster }
}

/// Stops the master, and starts it on this folder, which is moved and not copied.
fn run_on(site: &mut Site, folder: &str, in_place_of: &str) {
    let (dir, master) = (site.cluster.dir().to_owned(), &mut site.cluster.masters[0]);
    master.kill();
    if master.data.exists() {
        fs::rename(&master.data, dir.join(in_place_of)).unwrap();
    }
    fs::rename(dir.join(folder), &master.data).unwrap();
    master.start().unwrap();
}

#[test]
fn a_stored_cluster_of_lenders_opens_whole_on_an_operators_word_given_once() {
    let mut site = plan_lenders("version-7-lenders");
    run_on(&mut site, "master", "");
    site.cluster.start_all().unwrap();
    let lenders = ["lent-0.disk", "lent-1.disk"].map(|disk| lender(&site, "acme", disk, 1 << 20));
    assert_shut(&site, "acme", "log 0");
    site.run(&["resume"]).fails(1, "--masters-are-current");
    site.run(&["resume", "--masters-are-current"]).succeeds();
    for key in ["new", "newer"] {
        ["snapshot 0", "snapshot 1", "log 0", "log 1"].iter().for_each(|key| assert_holds_in(&lenders[0], key, 5000));
        assert_eq!(lenders[1].get("removed").unwrap(), None);
        eventually("a put", || lenders[0].put(key, vec![1]).unwrap().status == Status::Saved);
        assert_eq!(lenders[1].remove(key).unwrap().status, Status::Removed);
        site.cluster.kill_all();
        site.cluster.start_all().unwrap();
        site.cluster.wait_for("the lenders", |it| it.namespaces.iter().all(|disk| disk.writable)).unwrap();
    }
    site.run(&["resume", "--masters-are-current"]).fails(1, "not waiting");
}

#[test]
fn resume_drops_the_objects_of_later_folders_after_the_default_lease_and_never_serves_them() {
    let mut site = Site::open(spec(1, 2));
    let client = site.client("acme").with_options(kvkeep::PutOptions { copies: 2, ..Default::default() });
    save(&client, "hidden");
    site.cluster.kill_all();
    site.cluster.masters[0].start().unwrap();
    site.cluster.nodes[0].start().unwrap();
    site.run(&["resume", "--masters-are-current"]).fails(1, "init --succeeds");
    assert!(!matches!(impatient(&site, "acme").get("hidden"), Ok(Some(_))));
    site.run(&["resume", "--drop-hidden"]).succeeds();
    let client = site.client("acme");
    assert!(!holds(&client, "hidden"));
    save(&client, "hidden");
    assert!(holds(&client, "hidden"));
}

/// 0.3.0 made `backup` while lender a held the keys "removed" and "kept". It went on with lender b alone, removed the first,
/// and left `newer`.
#[test]
fn a_backup_from_0_3_0_serves_and_takes_nothing() {
    let mut site = plan_lenders("version-3-backup");
    run_on(&mut site, "newer", "");
    site.cluster.start_all().unwrap();
    let b = lender(&site, "default", "b.lent", 4 << 20);
    await_advice(&site, "`kvkeep resume`");
    site.run(&["resume", "--masters-are-current"]).succeeds();
    eventually("a put", || b.put("new", vec![1]).unwrap().status == Status::Saved);
    eventually("a remove", || b.remove("kept").unwrap().status != Status::Unavailable);
    drop(b);

    // Only a lender and a witness that have seen none of that are up.
    let witness = &mut site.cluster.witnesses[0];
    witness.kill();
    let (disk, aside) = (witness.data.clone(), witness.data.with_extension("aside"));
    fs::rename(&disk, &aside).unwrap();
    run_on(&mut site, "backup", "newer");
    site.cluster.start_all().unwrap();
    let a = lender(&site, "default", "a.lent", 4 << 20);
    site.cluster.wait_for("lender a", |it| it.namespaces.iter().any(|disk| disk.writable)).unwrap();
    ["removed", "kept", "new"].into_iter().for_each(|key| assert_shut(&site, "default", key));
    drop(a);

    site.cluster.kill_all();
    fs::rename(aside, disk).unwrap();
    run_on(&mut site, "newer", "backup");
    site.cluster.start_all().unwrap();
    let b = lender(&site, "default", "b.lent", 4 << 20);
    eventually("the put", || matches!(b.get("new"), Ok(Some(bytes)) if bytes == [1]));
}

#[test]
fn a_copy_from_before_the_first_node_takes_no_put_though_the_original_would() {
    for masters in [1, 3] {
        let mut site = Site { cluster: Cluster::plan(with_a_short_lease(masters, 2)).unwrap() };
        let dir = site.cluster.dir().to_owned();
        let aside = |name: &str, master: usize| dir.join(format!("{name}-{master}"));
        let restart = |site: &mut Site, node: usize| {
            site.cluster.kill_all();
            site.cluster.masters.iter_mut().for_each(|master| master.start().unwrap());
            site.cluster.nodes[node].start().unwrap();
        };
        site.cluster.masters.iter_mut().for_each(|master| master.start().unwrap());
        site.cluster.wait_ready().unwrap();
        for (at, master) in site.cluster.masters.iter_mut().enumerate() {
            master.freeze();
            master.save_copy(&aside("copy", at)).unwrap();
            master.wake();
        }
        site.cluster.nodes[0].start().unwrap();
        save(&site.client("acme"), "key");

        site.cluster.kill_all();
        for (at, master) in site.cluster.masters.iter().enumerate() {
            fs::rename(&master.data, aside("original", at)).unwrap();
            fs::rename(aside("copy", at), &master.data).unwrap();
        }
        // A second start does not make it pass for the original.
        for _ in 0..2 {
            restart(&mut site, 1);
            assert_stuck(&site, "key");
        }

        site.cluster.kill_all();
        for (at, master) in site.cluster.masters.iter().enumerate() {
            fs::rename(&master.data, aside("copy", at)).unwrap();
            fs::rename(aside("original", at), &master.data).unwrap();
        }
        restart(&mut site, 0);
        assert!(holds(&site.client("acme"), "key"));
    }
}

#[test]
fn beside_a_witness_either_of_two_nodes_may_be_dead_at_a_restart() {
    for dead in 0..2 {
        let mut site = Site { cluster: Cluster::plan(with_a_short_lease(1, 2)).unwrap() };
        site.cluster.plan_witness(Port::free().unwrap());
        site.cluster.start_all().unwrap();
        site.cluster.wait_ready().unwrap();
        let client = site.client("acme").with_options(kvkeep::PutOptions { copies: 2, ..Default::default() });
        ["kept", "removed"].into_iter().for_each(|key| save(&client, key));
        assert_eq!(client.remove("removed").unwrap().status, Status::Removed);
        let status = site.cluster.status().unwrap();
        assert_eq!((status.namespaces.len(), status.witnesses.len(), status.witnesses[0].used), (2, 1, 0));

        site.cluster.nodes[dead].kill();
        site.cluster.masters[0].kill();
        site.cluster.masters[0].start().unwrap();
        eventually("a hit", || matches!(client.get("kept"), Ok(Some(bytes)) if bytes == body("kept")));
        let disk = status.namespaces.iter().find(|disk| disk.address == site.cluster.nodes[dead].address).unwrap();
        site.run(&["forget", &disk.id.to_string()]).succeeds();
        assert!(holds(&client, "kept") && !holds(&client, "removed"));
    }
}

/// B1953.
#[test]
fn a_log_counts_as_copied_only_if_the_original_folders_are_no_majority() {
    for copied in [1, 2] {
        let mut site = Site { cluster: Cluster::start(with_a_short_lease(3, 2)).unwrap() };
        let client = site.client("acme").with_options(kvkeep::PutOptions { copies: 2, ..Default::default() });
        ["kept", "removed"].into_iter().for_each(|key| save(&client, key));
        assert_eq!(client.remove("removed").unwrap().status, Status::Removed);
        site.cluster.kill_all();
        for master in &site.cluster.masters[..copied] {
            let aside = master.data.with_extension("aside");
            master.save_copy(&aside).unwrap();
            master.restore_copy(&aside).unwrap();
        }
        site.cluster.start_all().unwrap();
        if copied == 1 {
            assert!(holds(&client, "kept") && !holds(&client, "removed"));
        } else {
            assert_stuck(&site, "kept");
        }
    }
}

#[test]
fn a_drain_waits_for_the_witnesses_even_once_the_roll_call_has_stalled() -> anyhow::Result<()> {
    let mut site = Site::open(spec(1, 3));
    save(&site.client("acme"), "kept");
    site.cluster.processes().for_each(Process::kill);
    site.cluster.masters[0].start()?;
    site.cluster.wait_for("the roll call to stall", |status| {
        !status.withholding && status.problems.iter().any(|it| it.kind == "history_unconfirmed")
    })?;

    let new = site.cluster.plan_node()?;
    site.cluster.nodes[new].start()?;
    let address = site.cluster.nodes[new].address.clone();
    site.cluster.wait_for("an empty disk", |status| {
        status.namespaces.iter().any(|it| it.address == address && it.state == NamespaceState::Open)
    })?;
    let mut drain = spawn_tied(command(["drain", address.as_str(), "--masters", &site.cluster.masters_flag()]))?;
    let (mut errors, mut said) = (BufReader::new(drain.stderr.take().unwrap()), String::new());
    errors.read_line(&mut said)?;
    assert!(said.starts_with("still waiting"), "{said}");

    site.cluster.start_all()?;
    site.cluster.wait_ready()?;
    assert!(drain.wait()?.success());
    assert!(holds(&site.client("acme"), "kept"));
    Ok(())
}
