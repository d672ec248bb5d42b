//! Masters' disks go back in time. One costs nothing, and two may cost the cluster, but no removed value returns.

use std::time::{Duration, Instant};

use kvkeep::{Client, Config, Disk, LocalCache};
use kvkeep_protocol::admin::ClusterStatus;

use crate::support::*;

impl Rig {
    /// Copies a master's files aside, as they are at one instant.
    fn back_up(&mut self, master: usize) -> Result<()> {
        let copy = self.path(&format!("backup-{master}"));
        self.masters[master].freeze();
        self.masters[master].save_copy(&copy)?;
        self.masters[master].wake();
        Ok(())
    }

    /// As a snapshot of its drive, so that only the witnesses can tell.
    fn put_back(&mut self, master: usize) -> Result<()> {
        self.masters[master].restore_copy(&self.path(&format!("backup-{master}")))?;
        pass_for_original(&self.masters[master])
    }

    fn caching_client(&self, tenant: &str) -> Result<Client> {
        let local_cache = Some(LocalCache::new(self.path("local-cache"), 64 << 20));
        Ok(Client::new(Config { local_cache, ..self.client_config(tenant) })?)
    }
}

fn says_history_is_lost(status: &ClusterStatus) -> bool {
    status.problems.iter().any(|problem| problem.kind == "history_lost")
}

/// Asks again and again for this long.
#[track_caller]
fn none_hits_for(span: Duration, objects: &Objects, client: &Client) -> Result<()> {
    let (began, client) = (Instant::now(), client.with_timeout(BRIEFLY));
    while began.elapsed() < span {
        assert_eq!(count(&objects.try_get(&client)?, Status::Hit), 0, "removed values came back");
    }
    Ok(())
}

#[test]
fn one_bad_disk_after_a_demotion_and_a_partition_loses_no_removal() -> Result<()> {
    for is_emptied in [true, false] {
        let mut rig = Rig::with(as_shipped(3, 2))?;
        let old = rig.put("old", 40, &[KB])?;
        let [spoiled, cut_off, demoted] = rig.roles()?;
        rig.masters[demoted].kill();
        rig.wait_for("the demotion", |status| status.masters.iter().filter(|master| master.voter).count() == 2)?;
        rig.put("later", 1, &[KB])?;
        rig.back_up(spoiled)?;
        rig.masters[cut_off].freeze();
        rig.nodes[0].freeze();
        rig.masters[demoted].start()?;

        // Were these acknowledged, the masters that go on below would know nothing of them.
        let answers = rig.client.remove_many(&old.keys())?;
        assert_eq!(count(&answers, Status::Unavailable), old.len(), "the group must wait");
        assert_eq!(rig.status()?.waiting_for, [rig.masters[cut_off].address.clone()]);

        rig.masters[demoted].kill();
        rig.nodes[1].kill();
        rig.masters[spoiled].kill();
        if is_emptied {
            rig.masters[spoiled].wipe()?
        } else {
            rig.put_back(spoiled)?
        }
        rig.masters[spoiled].start()?;
        rig.masters[cut_off].wake();
        rig.nodes[0].wake();
        rig.wait_for("a primary", |_| true)?;
        rig.revive()?;
        rig.all_hit(&old)?;
        old.remove(&rig.client)?;
        none_hits_for(BRIEFLY, &old, &rig.client)?;
        rig.finish()?;
    }
    Ok(())
}

/// Three masters and two nodes, all killed. Master 2 and node 0 missed the removal of `old`, which masters 0 and 1 have
/// backups from before. So node 1 is the only witness.
struct Scene {
    rig: Rig,
    old: Objects,
    /// Its local cache holds every one of the old values.
    client: Client,
}

impl Scene {
    fn after_removals() -> Result<Self> {
        Self::after(|old, client| old.remove(client))
    }

    fn after(change: impl FnOnce(&Objects, &Client) -> Result<()>) -> Result<Self> {
        let mut rig = Rig::with(without_extras(as_shipped(3, 2)))?;
        let client = rig.caching_client(TENANT)?;
        let old = rig.put("old", 40, &[100 * KB])?;
        (0..3).try_for_each(|_| old.hits(&client).map(|hits| assert_eq!(hits, old)))?;
        let (on_node_0, _) = rig.split(&old, rig.disk_of(0)?.id)?;
        // Any two of the three now hold every put.
        rig.back_up(0)?;
        rig.back_up(1)?;
        // The node goes first. If master 2 is the primary, its successor's fence would make the node a witness.
        rig.nodes[0].kill();
        rig.masters[2].kill();
        rig.wait_for("the node's silence", |status| status.namespaces.iter().any(|disk| disk.silent))?;
        change(&on_node_0, &rig.client)?;
        rig.kill_all();
        Ok(Self { rig, old: on_node_0, client })
    }

    fn two_disks_go_back(&mut self) -> Result<()> {
        self.rig.put_back(0)?;
        self.rig.put_back(1)?;
        self.rig.masters.iter_mut().try_for_each(|master| master.start())?;
        self.rig.nodes[0].start()
    }

    #[track_caller]
    fn all_miss(&self) -> Result<()> {
        assert_eq!(self.old.hits(&self.client)?.len(), 0, "hits");
        Ok(())
    }

    fn make_new_cluster_and_finish(mut self) -> Result<()> {
        self.rig.start_all()?;
        self.rig.make_new_cluster()?;
        // Its local cache still holds the old values.
        self.client = self.rig.caching_client(TENANT)?;
        assert!(!says_history_is_lost(&self.rig.status()?));
        self.all_miss()?;
        let new = self.old.version(2);
        new.put(&self.client)?;
        assert_eq!(new.hits(&self.client)?, new);
        self.rig.finish()
    }
}

#[test]
fn with_two_old_disks_nothing_is_served_before_the_witness_speaks_nor_after() -> Result<()> {
    let removed = Scene::after_removals;
    let replaced = || Scene::after(|old, client| old.version(1).put(client));
    for scene in [removed, replaced] {
        let mut scene = scene()?;
        // Longer than the test's patience, so that gets wait for the witness however late it starts.
        scene.rig.masters.iter_mut().for_each(|master| master.argv.push("--lease=120s".into()));
        scene.two_disks_go_back()?;
        scene.rig.disk_of(0)?;
        none_hits_for(Duration::from_secs(2), &scene.old, &scene.client)?;
        scene.rig.wait_for("the wait to show", |status| {
            status.problems.iter().any(|problem| problem.kind == "history_unconfirmed")
        })?;
        // What is put now needs no witness.
        scene.rig.all_hit(&scene.rig.put("new", 10, &[KB])?)?;

        scene.rig.nodes[1].start()?;
        scene.all_miss()?;
        assert!(says_history_is_lost(&scene.rig.status()?));
        assert_eq!(count(&Objects::new("later", 1, &[KB]).try_put(&scene.client)?, Status::Unavailable), 1);
        scene.make_new_cluster_and_finish()?;
    }
    Ok(())
}

#[test]
fn a_witness_that_stays_away_keeps_restored_objects_hidden_until_it_is_forgotten() -> Result<()> {
    let mut scene = Scene::after_removals()?;
    scene.two_disks_go_back()?;
    let holder = scene.rig.disk_of(0)?.id;
    none_hits_for(LEASE + Duration::from_secs(2), &scene.old, &scene.client)?;
    let status = scene.rig.wait_for("the advice", |status| {
        status.problems.iter().any(|it| it.kind == "history_unconfirmed" && it.message.contains("kvkeep forget"))
    })?;
    let new = scene.rig.put("new", 10, &[KB])?;

    let witness = status.namespaces.iter().find(|disk| disk.id != holder).expect("there are two").id;
    scene.rig.run(&["forget", &witness.to_string()]).fails(1, "--drop-hidden");
    scene.rig.run(&["forget", &witness.to_string(), "--drop-hidden"]).succeeds();
    eventually("misses", || Ok(count(&scene.old.try_get(&scene.client)?, Status::Miss) == scene.old.len()))?;
    scene.rig.all_hit(&new)?;
    scene.old.version(1).put(&scene.client)?;
    scene.rig.all_hit(&scene.old.version(1))?;
    scene.rig.finish()
}

#[test]
fn lost_history_stays_known_through_a_paused_primary_a_hand_over_and_a_restart() -> Result<()> {
    let mut scene = Scene::after_removals()?;
    scene.two_disks_go_back()?;
    scene.rig.nodes[1].start()?;
    scene.rig.wait_for("the alarm", says_history_is_lost)?;

    let primary = scene.rig.primary()?;
    scene.rig.masters[primary].freeze();
    none_hits_for(Duration::from_secs(1), &scene.old, &scene.client)?;
    scene.rig.masters[primary].wake();

    scene.rig.nodes[1].kill();
    scene.rig.wait_ready()?;
    scene.rig.run(&["handover"]).succeeds();
    scene.all_miss()?;
    assert!(says_history_is_lost(&scene.rig.status()?));

    for master in &mut scene.rig.masters {
        master.ask_for_snapshot();
        eventually("a snapshot", || Ok(!master.snapshots()?.finished.is_empty()))?;
    }
    scene.rig.masters.iter_mut().try_for_each(|master| master.restart())?;
    scene.rig.wait_ready()?;
    scene.all_miss()?;
    scene.rig.run(&["check"]).fails(1, "problem");
    scene.make_new_cluster_and_finish()
}

#[test]
fn an_old_disk_and_one_that_missed_the_removals_bring_nothing_back() -> Result<()> {
    let Scene { mut rig, old, client } = Scene::after_removals()?;
    // They are a majority with their files intact, as far as they can tell.
    rig.put_back(0)?;
    [0, 2].into_iter().try_for_each(|master| rig.masters[master].start())?;
    rig.nodes[0].start()?;
    eventually("the wait to show", || Ok(rig.status().is_ok_and(|status| status.waiting_for.len() == 1)))?;
    none_hits_for(Duration::from_secs(2), &old, &client)?;
    rig.nodes[1].start()?;
    none_hits_for(Duration::from_secs(2), &old, &client)?;
    assert_eq!(rig.status()?.primary, None);
    // The manual's step for a master that is gone for good.
    rig.masters[1].wipe()?;
    rig.masters[1].start()?;
    none_hits_for(LEASE + Duration::from_secs(2), &old, &client)?;
    Scene { rig, old, client }.make_new_cluster_and_finish()
}

#[test]
fn a_sole_master_on_an_old_disk_is_caught_by_a_node_or_by_the_tenants_own_lender() -> Result<()> {
    for nodes in [1, 0] {
        let mut cluster = kvkeep_cluster::Cluster::plan(as_shipped(1, nodes))?;
        if nodes == 0 {
            cluster.plan_witness(kvkeep_cluster::Port::free()?);
        }
        let mut rig = Rig::start(cluster)?;
        let client = rig.caching_client(TENANT)?;
        let (mut absent, old) = rig.lender("absent", 20)?;
        assert_eq!(old.hits(&client)?, old);
        rig.back_up(0)?;
        absent.kill();
        old.remove(&client)?;
        let (mut present, _) = rig.lender("present", 1)?;
        rig.kill_all();
        present.kill();

        rig.put_back(0)?;
        rig.masters[0].start()?;
        absent.start()?;
        none_hits_for(Duration::from_secs(1), &old, &client)?;
        if nodes == 0 {
            present.start()?
        } else {
            rig.nodes[0].start()?
        }
        assert_eq!(old.hits(&client)?.len(), 0);
        assert!(says_history_is_lost(&rig.status()?));
        rig.finish()?;
    }
    Ok(())
}

#[test]
fn a_disk_that_stays_away_delays_a_restart_by_one_lease() -> Result<()> {
    let mut rig = Rig::with(as_shipped(3, 3))?;
    let (kept, _) = rig.split(&rig.put("old", 40, &[KB])?, rig.disk_of(0)?.id)?;
    rig.kill_all();
    let began = Instant::now();
    rig.masters.iter_mut().try_for_each(|master| master.start())?;
    rig.nodes[..2].iter_mut().try_for_each(|node| node.start())?;
    rig.all_hit(&kept)?;
    assert!(began.elapsed() >= LEASE);
    rig.finish()
}

#[test]
fn after_a_restart_one_node_of_two_is_forgotten_only_with_the_hidden_objects() -> Result<()> {
    let mut rig = Rig::with(as_shipped(1, 2))?;
    let dead = rig.disk_of(1)?.id;
    let (_, kept) = rig.split(&rig.put("old", 40, &[KB])?, dead)?;
    rig.kill_all();
    rig.masters[0].start()?;
    rig.nodes[0].start()?;
    rig.wait_for("the advice", |status| status.problems.iter().any(|it| it.message.contains("--drop-hidden")))?;
    rig.run(&["forget", &dead.to_string(), "--masters-are-current"]).fails(2, "--masters-are-current");
    none_hits_for(BRIEFLY, &kept, &rig.client)?;
    rig.run(&["forget", &dead.to_string(), "--drop-hidden"]).succeeds();
    rig.all_miss(&kept)?;
    kept.version(1).put(&rig.client)?;
    rig.all_hit(&kept.version(1))?;
    rig.finish()
}

#[test]
fn with_no_node_up_a_remove_is_unavailable() -> Result<()> {
    let mut rig = Rig::with(as_shipped(3, 1))?;
    let old = rig.put("old", 2, &[KB])?;
    rig.nodes[0].kill();
    for key in ["old-0", "never put"] {
        rig.run(&["remove", key]).fails(4, "too few nodes are up to witness");
    }
    rig.revive()?;
    old.remove(&rig.client)?;
    rig.all_miss(&old)?;
    rig.finish()
}

#[test]
fn masters_that_have_lost_history_call_no_disk_empty() -> Result<()> {
    let mut rig = Rig::with(as_shipped(1, 3))?;
    rig.put("early", 1, &[KB])?;
    rig.back_up(0)?;
    let (objects, current) = (rig.put("later", 60, &[KB])?, rig.path("current"));
    let node = rig.nodes[0].address.to_string();
    rig.put("witnessed", 1, &[KB])?.remove(&rig.client)?;
    rig.masters[0].kill();
    std::fs::rename(&rig.masters[0].data, &current)?;
    rig.put_back(0)?;
    rig.nodes.iter_mut().for_each(|node| node.kill());
    rig.masters[0].start()?;
    rig.wait_for("the roll call", |status| status.withholding)?;
    rig.nodes.iter_mut().try_for_each(|node| node.start())?;
    rig.wait_for("the alarm", says_history_is_lost)?;
    rig.run(&["drain", &node]).fails(1, "history");
    assert!(rig.status()?.namespaces.iter().all(|disk| !disk.draining));

    rig.masters[0].kill();
    rig.masters[0].wipe()?;
    std::fs::rename(&current, &rig.masters[0].data)?;
    rig.masters[0].start()?;
    rig.all_hit(&objects)?;
    rig.run(&["drain", &node]).succeeds();
    rig.nodes[0].kill();
    rig.all_hit(&objects)
}

#[test]
fn a_purge_ends_a_lenders_alarm_for_every_later_primary() -> Result<()> {
    let mut rig = Rig::with(as_shipped(3, 1))?;
    let lend = |rig: &Rig| {
        let disk = Some(Disk::new(rig.path("lent.disk"), 16 << 20));
        Client::new(Config { disk, ..rig.client_config(TENANT) })
    };
    let backup = |rig: &Rig, name: &str| rig.path(&format!("{name}.backup"));
    let old = rig.put("old", 10, &[KB])?;
    rig.stop_all();
    rig.masters.iter().chain(&rig.nodes).try_for_each(|it| it.save_copy(&backup(&rig, &it.name)))?;
    rig.revive()?;
    rig.run(&["handover"]).succeeds();
    Objects::new("lent", 10, &[KB]).put(&lend(&rig)?)?;
    rig.stop_all();
    rig.masters.iter().chain(&rig.nodes).try_for_each(|it| it.restore_copy(&backup(&rig, &it.name)))?;
    rig.processes().try_for_each(|it| pass_for_original(it))?;
    rig.start_all()?;
    let lender = lend(&rig)?;
    rig.wait_for("the alarm", says_history_is_lost)?;

    rig.run(&["purge", TENANT]).succeeds();
    let (new, lent) = (rig.put("new", 10, &[KB])?, Objects::new("lent", 10, &[KB]).version(1));
    rig.run(&["handover"]).succeeds();
    let status = rig.wait_for("both disks", |status| {
        says_history_is_lost(status) || status.namespaces.iter().filter(|disk| disk.state == Open).count() == 2
    })?;
    assert!(!says_history_is_lost(&status));
    lent.put(&lender)?;
    rig.all_miss(&old)?;
    rig.all_hit(&new)?;
    rig.all_hit(&lent)?;
    rig.finish()
}
