//! Where no witness can vouch for the masters' folders, nothing is served until an operator does.

use std::{fs, time::Duration};

use kvkeep::{Client, Config, Disk, Status};
use kvkeep_cluster::{Cluster, Port, Spec};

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
fn resume_outwaits_the_default_lease_of_an_absent_disk() {
    let mut site = Site { cluster: Cluster::plan(spec(1, 2)).unwrap() };
    site.cluster.start_all().unwrap();
    site.cluster.wait_ready().unwrap();
    let client = site.client("acme").with_options(kvkeep::PutOptions { copies: 2, ..Default::default() });
    save(&client, "kept");
    site.cluster.kill_all();
    site.cluster.masters[0].start().unwrap();
    site.cluster.nodes[0].start().unwrap();
    site.run(&["resume", "--masters-are-current"]).succeeds();
    eventually("a hit", || matches!(client.get("kept"), Ok(Some(bytes)) if bytes == body("kept")));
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
        let restart = |site: &mut Site, node: Option<usize>| {
            site.cluster.kill_all();
            site.cluster.masters.iter_mut().for_each(|master| master.start().unwrap());
            node.into_iter().for_each(|node| site.cluster.nodes[node].start().unwrap());
            site.cluster.wait_ready().unwrap();
        };
        restart(&mut site, None);
        site.cluster.kill_all();
        site.cluster.masters.iter_mut().enumerate().for_each(|(at, it)| it.save_copy(&aside("copy", at)).unwrap());
        restart(&mut site, Some(0));
        save(&site.client("acme"), "key");

        site.cluster.kill_all();
        for (at, master) in site.cluster.masters.iter().enumerate() {
            fs::rename(&master.data, aside("original", at)).unwrap();
            fs::rename(aside("copy", at), &master.data).unwrap();
        }
        // A second start does not make it pass for the original.
        for _ in 0..2 {
            restart(&mut site, Some(1));
            assert_shut(&site, "acme", "key");
        }

        site.cluster.kill_all();
        for (at, master) in site.cluster.masters.iter().enumerate() {
            fs::rename(&master.data, aside("copy", at)).unwrap();
            fs::rename(aside("original", at), &master.data).unwrap();
        }
        restart(&mut site, Some(0));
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
        site.cluster.masters.iter_mut().for_each(|master| master.start().unwrap());
        await_advice(&site, "`--drop-hidden`");
        let resumed = site.run(&["resume", "--masters-are-current"]);
        if copied == 1 {
            resumed.succeeds();
            site.cluster.nodes[0].start().unwrap();
            eventually("a hit", || matches!(client.get("kept"), Ok(Some(bytes)) if bytes == body("kept")));
        } else {
            resumed.fails(1, "their folders are copies");
        }
    }
}
