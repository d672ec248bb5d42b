//! Several groups, as an operator sees them: one file, one status, one quota and one purge.

use std::{fs, path::PathBuf, time::Duration};

use kvkeep::{Client, Config, Status};
use kvkeep_cluster::{Cluster, PATIENCE, Process};
use kvkeep_net::cluster_file;
use kvkeep_protocol::{GroupList, TenantId, admin::AdminRequest};
use serde_json::Value;

use crate::support::*;

const DISK: u64 = 32 << 20;

/// Each group has one master and three nodes, and is made as the manual says.
struct Cache {
    groups: Vec<Cluster>,
    file: PathBuf,
}

impl Cache {
    fn new(groups: usize) -> Result<Self> {
        let first = Cluster::plan(Spec { disk_size: DISK, ..as_shipped(1, 3) })?;
        let mut cache = Self { file: first.cluster_file(), groups: Vec::new() };
        cache.start(first)?;
        cache.init(0, &[]).succeeds();
        (1..groups).try_for_each(|_| cache.add(DISK))?;
        Ok(cache)
    }

    fn start(&mut self, mut group: Cluster) -> Result<()> {
        for node in &mut group.nodes {
            node.set_masters(&self.file);
            node.argv.push(format!("--group={}", self.groups.len()).into());
        }
        group.start_all()?;
        self.groups.push(group);
        Ok(())
    }

    fn add(&mut self, disk_size: u64) -> Result<()> {
        self.start(Cluster::plan(Spec { disk_size, ..as_shipped(1, 3) })?)?;
        let group = self.groups.len() - 1;
        assert!(self.init(group, &["--add-group"]).succeeds().ends_with(&format!("as group {group}\n")));
        Ok(())
    }

    fn init(&self, group: usize, flags: &[&str]) -> Ran {
        let (masters, file) = (self.groups[group].masters[0].address.as_str(), self.file.to_str().unwrap());
        kvkeep([&["init", "--masters", masters, "--cluster-file", file, "--timeout", "60s"], flags].concat())
    }

    fn run(&self, arguments: &[&str]) -> Ran {
        run_with(self.file.to_str().unwrap(), arguments)
    }

    fn list(&self) -> GroupList {
        cluster_file::read(&self.file).unwrap().unwrap().without_file()
    }

    /// It knows only this group.
    fn client(&self, group: usize) -> Result<Client> {
        Ok(Client::new(Config::from_list(self.list().line(group).into(), TENANT))?)
    }

    fn put(&self, group: usize, count: usize) -> Result<Objects> {
        let objects = Objects::new(&format!("of{group}"), count, &[10 * KB]);
        objects.put(&self.client(group)?).map(|()| objects)
    }

    /// The tenant's share of its quota in each group that is in use.
    fn shares(&self) -> Vec<Option<u64>> {
        let share = |group: usize| {
            let status = self.groups[group].status().unwrap();
            status.tenants.iter().find(|it| it.id == TenantId::of(TENANT))?.quota
        };
        (0..self.groups.len()).filter(|&group| self.list().line(group).is_live()).map(share).collect()
    }

    fn problems(&self) -> Vec<String> {
        let status: Value = serde_json::from_str(&self.run(&["status", "--json"]).out).unwrap();
        column(&status["problems"], "kind").iter().map(|kind| kind.as_str().unwrap().into()).collect()
    }
}

fn run_with(masters: &str, arguments: &[&str]) -> Ran {
    let timeout = if arguments.contains(&"--timeout") { &[][..] } else { &["--timeout", "60s"] };
    kvkeep([arguments, &["--masters", masters], timeout].concat())
}

fn column(rows: &Value, field: &str) -> Vec<Value> {
    rows.as_array().unwrap().iter().map(|row| row[field].clone()).collect()
}

#[test]
fn every_command_covers_all_groups_or_asks_which() -> Result<()> {
    let mut cache = Cache::new(2)?;
    let (_, second) = (cache.put(0, 3)?, cache.put(1, 5)?);
    let status = cache.run(&["status", "--json"]).json();
    assert_eq!((&status["objects"], &status["tenants"].as_array().unwrap().len()), (&8.into(), &1));
    assert_eq!(status["primary"], cache.groups[0].masters[0].address.as_str());
    assert_eq!(column(&status["groups"], "objects"), [3, 5]);
    assert_eq!(column(&status["namespaces"], "group"), [0, 0, 0, 1, 1, 1]);
    assert!(cache.run(&["status"]).succeeds().starts_with("2 groups in use, 8 objects"));
    assert_eq!(cache.run(&["status", "--json", "--group", "1"]).json()["objects"], 5);
    cache.run(&["status", "--group", "2"]).fails(1, "no line for group 2");

    let dump = cache.run(&["dump"]).succeeds();
    assert_eq!([0, 1].map(|group| dump.matches(&format!("\"group\":{group}")).count()), [3, 5]);
    assert_eq!(cache.run(&["check", "--json"]).json()["objects"], 8);
    assert_eq!(cache.run(&["upgrade", "status", "--json"]).json()["servers"].as_array().unwrap().len(), 8);
    assert_eq!(cache.run(&["upgrade", "finish"]).succeeds().lines().count(), 2);
    cache.run(&["handover"]).fails(1, "choose one with --group");
    cache.run(&["resume", "--drop-hidden"]).fails(1, "choose one with --group");
    let master = cache.groups[1].masters[0].address.to_string();
    assert!(cache.run(&["handover", "--to", &master]).succeeds().starts_with(&master));
    assert_eq!(metric(&cache.groups[1].masters[0].address, "kvkeep_cluster_groups"), 2);

    let key = &second.keys()[0];
    cache.run(&["get", key]).fails(3, "this uses the first");
    cache.run(&["get", key, "/dev/null", "--group", "1"]).succeeds();
    cache.run(&["remove", key]).succeeds();
    cache.run(&["get", key, "--group", "1"]).fails(3, "not cached");
    second.numbered([0]).put(&cache.client(1)?)?;

    let disk = &status["namespaces"][5];
    assert!(cache.run(&["drain", disk["address"].as_str().unwrap()]).succeeds().contains("is empty"));
    assert_eq!(second.hits(&cache.client(1)?)?, second);

    // A list of the first group alone says what it lacks.
    let first = cache.list().line(0).to_string();
    assert!(run_with(&first, &["status"]).succeeds().contains("that --masters does not list"));
    run_with(&first, &["dump"]).fails(1, "does not list");
    assert_eq!(run_with(&first, &["dump", "--group", "0"]).succeeds().lines().count(), 3);

    cache.groups[1].masters[0].kill();
    let shown = cache.run(&["status", "--json", "--timeout", "2s"]).fails(4, "in group 1");
    let status: Value = serde_json::from_str(&shown)?;
    assert_eq!(
        (column(&status["groups"], "state"), &status["objects"]),
        (vec!["serving".into(), "down".into()], &3.into())
    );
    assert_eq!(cache.run(&["dump", "--timeout", "2s"]).fails(4, "in group 1"), "");
    Ok(())
}

#[test]
fn a_purge_reaches_every_group_or_none() -> Result<()> {
    let mut cache = Cache::new(2)?;
    let before = cache.list();
    cache.add(DISK)?;
    let objects = [cache.put(0, 4)?, cache.put(1, 4)?, cache.put(2, 4)?];
    let hits = |cache: &Cache| [0, 1, 2].map(|at| objects[at].hits(&cache.client(at).unwrap()).unwrap().len());
    let (now, tenant) = (cache.list(), TenantId::of(TENANT));
    let as_retired = now.to_text().replace(&now.line(2).to_string(), &format!("retired {}", now.line(2)));
    for incomplete in [now.line(0).to_string(), now.line(2).to_string(), before.to_string(), as_retired] {
        run_with(&incomplete, &["purge", TENANT]).fails(1, "Nothing was done");
        run_with(&incomplete, &["quota", TENANT, "1MB", "--force"]).fails(1, "Nothing was done");
    }
    // The masters refuse it themselves, as they must for an earlier release's command.
    let security = kvkeep_net::Security::default();
    for list in [GroupList::from(now.line(0)), before] {
        let mut admin = kvkeep_net::Admin::connect(&security.clone().with_groups(&list), &list.first().addresses)?;
        let refusal = admin.request(AdminRequest::Purge(tenant), Duration::from_secs(60)).unwrap_err();
        assert!(refusal.to_string().contains("cluster file"), "{refusal}");
    }
    cache.groups[2].masters[0].kill();
    cache.run(&["purge", TENANT, "--timeout", "2s"]).fails(4, "in group 2");
    cache.groups[2].masters[0].start()?;
    assert_eq!(hits(&cache), [4; 3]);

    // This copy of the file was taken while the last group was being added.
    let old_copy = now.to_text().replace(&now.line(2).to_string(), &format!("pending {}", now.line(2)));
    run_with(&old_copy, &["purge", TENANT]).succeeds();
    assert_eq!(hits(&cache), [0; 3]);
    Ok(())
}

#[test]
fn a_quota_stays_whole_as_groups_are_added_retired_and_replaced() -> Result<()> {
    // The load names no group, so all of it counts against the first group's share.
    const QUOTA: u64 = 60_000_000_000;
    let mut cache = Cache::new(1)?;
    let worker = Client::new(Config::from_list(cache.file.to_str().unwrap().parse()?, TENANT))?;
    let load = Load::through(worker.clone())?;
    let is_divided = |cache: &Cache, parts: &[u64]| {
        let shares = Vec::from_iter(cache.shares().into_iter().map(Option::unwrap));
        let due = parts.iter().map(|part| QUOTA * part / parts.iter().sum::<u64>());
        assert!(shares.iter().zip(due).all(|(share, due)| share.abs_diff(due) < due / 10), "{shares:?}");
        eventually("the running worker to follow", || Ok(worker.groups().len() == parts.len())).unwrap();
        assert_eq!((shares.len(), shares.iter().sum::<u64>()), (parts.len(), QUOTA));
        assert_eq!(cache.run(&["quota", TENANT, "--json"]).json()["quota"], QUOTA);
    };
    cache.run(&["quota", TENANT, "60GB"]).succeeds();
    cache.add(2 * DISK)?;
    is_divided(&cache, &[1, 2]);
    cache.add(DISK)?;
    is_divided(&cache, &[1, 2, 1]);
    assert!(cache.init(2, &["--add-group"]).succeeds().contains("exists already"));
    cache.init(0, &["--add-group"]).fails(1, "as group 0 already");
    assert!(cache.run(&["backup", "-"]).succeeds().contains(&QUOTA.to_string()));

    // More nodes make a group's share too small.
    for _ in 0..6 {
        let node = cache.groups[2].plan_node()?;
        cache.groups[2].nodes[node].start()?;
    }
    eventually("the new disks", || Ok(cache.groups[2].status()?.namespaces.len() == 9))?;
    assert!(cache.problems().contains(&"quota_uneven".into()));
    cache.run(&["groups", "balance"]).succeeds();
    is_divided(&cache, &[1, 2, 3]);
    assert!(!cache.problems().contains(&"quota_uneven".into()));

    let kept = Objects::new("kept", 2, &[KB]);
    kept.put(&cache.client(1)?.with_keep(Some(Duration::from_secs(600))))?;
    cache.run(&["groups", "retire", "0"]).fails(1, "first group can't be retired");
    cache.run(&["groups", "retire", "1"]).fails(1, "kept or pinned");
    let (live, location) = (cache.list(), worker.in_group(1).put("key", b"old").and(worker.in_group(1).locate("key"))?);
    for flags in [&["--force"][..], &[]] {
        let retired = cache.run(&[&["groups", "retire", "1"], flags].concat());
        assert!(retired.error.contains("of kept or pinned objects"), "{}", retired.error);
        retired.succeeds();
    }
    is_divided(&cache, &[1, 3]);
    run_with(&live.to_string(), &["purge", TENANT]).fails(1, "was retired");
    cache.init(1, &["--group", "1"]).fails(1, "can return only empty");

    // Its nodes keep running, and empty their disks for the successor.
    let master = &mut cache.groups[1].masters[0];
    master.kill();
    master.wipe()?;
    master.start()?;
    cache.init(1, &["--succeeds", &live.line(1).id.unwrap().to_string()]).succeeds();
    eventually("its disks", || Ok(cache.groups[1].status()?.namespaces.len() == 3))?;
    cache.run(&["groups", "balance"]).succeeds();
    is_divided(&cache, &[1, 2, 3]);
    assert_eq!((kept.hits(&cache.client(1)?)?.len(), cache.list().line(2)), (0, live.line(2)));
    eventually("the worker to use the successor", || {
        Ok(worker.in_group(1).put("key", b"new")?.status == Status::Saved)
    })?;
    assert_eq!(worker.read_into(&location.unwrap(), &mut [0; 3])?.status, Status::Unavailable);

    cache.run(&["quota", TENANT, "none"]).succeeds();
    assert_eq!(cache.shares(), [None; 3]);
    let saved = load.end()?;
    assert_eq!(saved.hits(&cache.client(0)?)?, saved);
    Ok(())
}

/// Kills a command at once when it has got so far, or has ended.
fn kill_once(arguments: &[&str], mut has_got_far: impl FnMut() -> bool) -> Result<()> {
    let mut child = command([arguments, &["--timeout", "60s"]].concat()).spawn()?;
    while !has_got_far() && child.try_wait()?.is_none() {}
    child.kill()?;
    Ok(child.wait().map(drop)?)
}

#[test]
fn a_command_that_is_killed_midway_lets_no_purge_miss_a_group_and_is_finished_by_its_rerun() -> Result<()> {
    const QUOTA: u64 = 60_000_000;
    let mut cache = Cache::new(2)?;
    // Each takes a round of every group's log, so there is time to kill a command among them.
    let tenants = Vec::from_iter((0..40).map(|number| TenantId::of(&format!("tenant-{number}"))));
    for (group, &tenant) in cache.groups.iter().flat_map(|group| tenants.iter().map(move |tenant| (group, tenant))) {
        let (share, whole) = (Some(QUOTA / 2), Some(QUOTA));
        group.admin()?.request(AdminRequest::ShareQuota { tenant, share, whole }, PATIENCE)?;
    }
    let shares_in = |cache: &Cache, group: usize| {
        Vec::from_iter(cache.groups[group].status().unwrap().tenants.iter().filter_map(|it| it.quota))
    };
    let is_whole = |cache: &Cache, groups: &[usize]| {
        let shares = Vec::from_iter(groups.iter().map(|&group| shares_in(cache, group)));
        assert!(shares.iter().all(|it| it.len() == tenants.len()), "{shares:?}");
        assert!(shares.concat().iter().all(|it| it.abs_diff(QUOTA / groups.len() as u64) < 1000), "{shares:?}");
        assert_eq!(shares.concat().iter().sum::<u64>(), QUOTA * tenants.len() as u64);
        assert!(!cache.problems().iter().any(|kind| kind.starts_with("group_") || kind.starts_with("quota_")));
    };
    // A purge may be refused, but one that succeeds leaves nothing that a worker with this file can read.
    let purges_all_or_nothing = |cache: &Cache| -> Result<()> {
        let live = Vec::from_iter((0..cache.list().lines().len()).filter(|&it| cache.list().line(it).is_live()));
        let clients = live.iter().map(|&group| cache.client(group)).collect::<Result<Vec<_>>>()?;
        clients.iter().try_for_each(|client| client.put("key", b"value").map(drop))?;
        let is_purged = cache.run(&["purge", TENANT]).code == Some(0);
        clients.iter().for_each(|client| assert_eq!(client.get("key").unwrap().is_none(), is_purged));
        Ok(())
    };

    cache.start(Cluster::plan(Spec { disk_size: DISK, ..as_shipped(1, 3) })?)?;
    let (masters, file) = (cache.groups[2].masters[0].address.as_str(), cache.file.to_str().unwrap());
    let add = ["init", "--masters", masters, "--cluster-file", file, "--add-group"];
    kill_once(&add, || cache.list().lines().len() == 3)?;
    purges_all_or_nothing(&cache)?;
    kill_once(&add, || shares_in(&cache, 0).iter().any(|&share| share != QUOTA / 2))?;
    purges_all_or_nothing(&cache)?;
    cache.init(2, &["--add-group"]).succeeds();
    is_whole(&cache, &[0, 1, 2]);

    let before = shares_in(&cache, 0);
    kill_once(&["quota", "tenant-7", "90MB", "--masters", file], || shares_in(&cache, 0) != before)?;
    // That is seldom between its two requests, so this leaves what such a kill would.
    for (share, whole) in [(Some(QUOTA), Some(3 * QUOTA)), (None, None)] {
        cache.groups[0].admin()?.request(AdminRequest::ShareQuota { tenant: tenants[7], share, whole }, PATIENCE)?;
        assert!(cache.problems().contains(&"quota_uneven".into()), "{whole:?}");
        cache.run(&["quota", "tenant-7", "60MB"]).succeeds();
        is_whole(&cache, &[0, 1, 2]);
    }

    let retire = ["groups", "retire", "1", "--masters", file];
    kill_once(&retire, || cache.list().line(1).is_retired)?;
    purges_all_or_nothing(&cache)?;
    kill_once(&retire, || shares_in(&cache, 0) != before)?;
    purges_all_or_nothing(&cache)?;
    cache.run(&retire[..3]).succeeds();
    is_whole(&cache, &[0, 2]);
    cache.run(&["purge", TENANT]).succeeds();
    Ok(())
}

#[test]
fn the_first_groups_successor_gets_its_share_from_the_others() -> Result<()> {
    let mut cache = Cache::new(2)?;
    cache.run(&["quota", TENANT, "10MB"]).succeeds();
    let (objects, old) = (cache.put(1, 3)?, cache.list());
    let master = &mut cache.groups[0].masters[0];
    master.kill();
    master.wipe()?;
    master.start()?;
    cache.init(0, &[]).fails(1, "--succeeds");
    cache.init(0, &["--succeeds", &old.first().id.unwrap().to_string()]).succeeds();
    assert_eq!(cache.shares().into_iter().sum::<Option<u64>>(), Some(10_000_000));
    assert_eq!((cache.list().line(1), objects.hits(&cache.client(1)?)?), (old.line(1), objects));
    run_with(&cache.list().line(0).to_string(), &["purge", TENANT]).fails(1, "does not list");

    let backup = cache.file.with_extension("json");
    cache.run(&["backup", backup.to_str().unwrap()]).succeeds();
    cache.run(&["quota", TENANT, "none"]).succeeds();
    cache.run(&["init", "--from", backup.to_str().unwrap()]).succeeds();
    assert_eq!(cache.shares().into_iter().sum::<Option<u64>>(), Some(10_000_000));
    Ok(())
}

#[test]
fn a_file_that_is_reordered_cut_short_or_damaged_moves_no_node() -> Result<()> {
    let mut cache = Cache::new(2)?;
    let (objects, list) = (cache.put(1, 6)?, cache.list());
    let (text, [first, second]) = (list.to_text(), [0, 1].map(|group| list.line(group).to_string()));
    let failures = |node: &Process| metric(&node.address, "kvkeep_net_cluster_file_reload_failures_total");
    // It has then read the finished line.
    cache.groups[1].nodes[0].restart()?;
    cache.groups[1].wait_ready()?;
    let cases = [
        (format!("{second}\n{first}\n"), "must keep their order"),
        (format!("{first}\n"), "the line of group 1 is gone"),
        (text[..text.len() - 2].to_owned(), "cut short"),
        (text[..first.len() + 20].to_owned(), "line 2 is not"),
    ];
    for (bad, why) in cases {
        let node = &cache.groups[1].nodes[0];
        let (before, staged) = (failures(node), cache.file.with_extension("new"));
        fs::write(&staged, bad).and_then(|()| fs::rename(&staged, &cache.file))?;
        eventually(why, || Ok(fs::read_to_string(&node.log)?.contains(why) && failures(node) > before))?;
        assert_eq!(objects.hits(&Client::new(Config::from_list(list.line(1).into(), TENANT))?)?, objects);
    }
    // A node that is given the wrong number keeps its disk.
    fs::write(&cache.file, text)?;
    let node = &mut cache.groups[1].nodes[0];
    *node.argv.last_mut().unwrap() = "--group=0".into();
    let logged = fs::read_to_string(&node.log)?.len();
    node.restart()?;
    let first_id = list.first().id.unwrap().to_string();
    eventually("its refusal", || Ok(fs::read_to_string(&node.log)?[logged..].contains(&first_id)))?;
    *node.argv.last_mut().unwrap() = "--group=1".into();
    node.restart()?;
    eventually("its objects", || Ok(objects.hits(&cache.client(1)?)? == objects))?;
    assert_eq!(cache.groups[0].status()?.namespaces.len(), 3);
    Ok(())
}

#[test]
fn standbys_answer_a_choice_and_one_credential_opens_every_group() -> Result<()> {
    let cluster = Cluster::start(crowded(Spec { groups: 2, tenants: vec![TENANT.into()], ..as_shipped(3, 2) }))?;
    let keys = ["system", "first turn", "second turn"];
    for _ in 0..4 {
        // Each client has its own order of masters.
        let client = Client::new(cluster.client_config(TENANT))?.with_timeout(PATIENCE);
        client.remove_many(&keys)?;
        client.in_group(1).save_prefix(&keys[..2], [b"k0v0", b"k1v1"])?;
        let mut buffers = [[0; 4]; 3];
        eventually("the second group", || Ok(client.choose(&keys)?.source.load_prefix(&keys, &mut buffers)? == 2))?;
        assert_eq!(buffers, [*b"k0v0", *b"k1v1", [0; 4]]);
    }
    Ok(())
}
