//! Masters that can't prove their history wait. The operator then makes a successor, which holds nothing.

use kvkeep::{Client, Config, Disk};
use kvkeep_protocol::admin::ClusterStatus;

use super::*;

#[test]
fn a_lone_master_waits_and_loses_nothing_if_the_others_return() -> Result<()> {
    let mut scene = Scene::new(nameless(3, 3))?;
    scene.save("saved");
    let [primary, standby, _] = scene.roles()?;
    [standby, primary].into_iter().for_each(|master| scene.masters[master].kill());
    scene.cannot_be_recovered();
    assert_eq!(scene.get(A_WHILE), UNAVAILABLE);
    scene.start_all()?;
    scene.keeps_all("saved");
    Ok(())
}

#[test]
fn with_most_folders_lost_the_masters_serve_nothing_and_say_what_to_do() -> Result<()> {
    for misses_the_removal in [false, true] {
        let mut scene = Scene::new(nameless(3, 3))?;
        scene.save("old");
        let [primary, standby, lone] = scene.roles()?;
        scene.masters[if misses_the_removal { lone } else { standby }].kill();
        scene.keeps_all("old");
        scene.masters.iter_mut().for_each(Process::kill);
        [primary, standby].into_iter().try_for_each(|master| scene.masters[master].wipe())?;
        scene.start_all()?;
        assert_eq!(scene.get(A_WHILE), UNAVAILABLE);
        assert!(scene.run("status --timeout=1s").fails(4, "no primary").contains("init --succeeds"));
        scene.goes_on_empty()?;
    }
    Ok(())
}

#[test]
fn masters_that_all_move_to_new_addresses_serve_nothing() -> Result<()> {
    let mut scene = Scene::new(nameless(3, 1))?;
    scene.save("old");
    scene.stop_all();
    let mut moved = Cluster::plan(nameless(3, 1))?;
    scene.processes().zip(moved.processes()).try_for_each(|(from, to)| fs::rename(&from.data, &to.data))?;
    moved.id = scene.id;
    moved.start_all()?;
    scene.list = moved.masters_flag();
    assert_eq!(scene.get(A_WHILE), UNAVAILABLE);

    moved.kill_all();
    scene.processes().zip(moved.processes()).try_for_each(|(to, from)| fs::rename(&from.data, &to.data))?;
    scene.start_all()?;
    scene.list = scene.masters_flag();
    scene.keeps_all("old");
    Ok(())
}

/// K2 and B1912.
#[test]
fn a_node_that_misses_the_succession_costs_nothing_and_is_erased_when_it_returns() -> Result<()> {
    const SECRET: &str = "a value that is long enough to be found on a disk, and too irregular to shrink";
    let mut scene = Scene::new(nameless(3, 3))?;
    assert_eq!(scene.put_with(SECRET, " --copies=3", PATIENCE), DONE);
    let has_secret = |node: &Process| {
        anyhow::Ok(fs::read(&node.data)?.windows(SECRET.len()).any(|window| window == SECRET.as_bytes()))
    };
    scene.nodes[2].kill();
    assert!(scene.make_new_cluster()?.contains("bytes"), "`init` must say that absent disks keep theirs");
    scene.list = scene.masters_flag();
    let since = scene.rig.put("since", 30, &[KB])?;
    assert!(has_secret(&scene.nodes[2])?);

    scene.revive()?;
    assert_eq!(scene.status()?.problems, []);
    scene.all_hit(&since)?;
    assert_eq!(scene.get(PATIENCE), MISS);
    for node in &scene.nodes {
        eventually("the old bytes to go", || Ok(!has_secret(node)?))?;
    }
    Ok(())
}

/// B1913. The folders of a cluster that has been succeeded are put back.
#[test]
fn a_predecessors_folders_take_no_disk_and_serve_no_worker_of_either_id() -> Result<()> {
    let mut scene = Scene::new(nameless(3, 3))?;
    scene.save("old");
    let old = scene.list.clone();
    scene.masters.iter_mut().try_for_each(|master| copy_aside(master, "first"))?;
    scene.goes_on_empty()?;
    scene.reboot(|it| match it.data.is_dir() {
        true => set_aside(it, "second").and_then(|()| put_back_as_snapshot(it, "first")),
        false => Ok(()),
    })?;
    scene.cannot_be_recovered();
    for list in [old, scene.list.clone()] {
        scene.list = list;
        assert_eq!(scene.get(A_WHILE), UNAVAILABLE);
    }
    scene.reboot(|it| if it.data.is_dir() { put_back(it, "second") } else { Ok(()) })?;
    scene.keeps_all("fresh");
    Ok(())
}

#[test]
fn running_nodes_and_lenders_follow_the_cluster_file_through_several_successions() -> Result<()> {
    let mut cluster = Cluster::plan(Spec { tenants: vec![TENANT.into()], ..nameless(3, 3) })?;
    cluster.give_nodes_the_file();
    cluster.start_all()?;
    cluster.init(None)?;
    let mut rig = Rig::start(cluster)?;
    let disk = Some(Disk::new(rig.path("lent.disk"), 16 << 20));
    let lender = Client::new(Config { disk, ..rig.config_from_file()? })?.with_timeout(PATIENCE);
    let is_lent = |status: &ClusterStatus| status.namespaces.iter().any(|it| it.owner.is_some() && it.state == Open);
    for version in 0..3 {
        rig.wait_for("the lent disk", is_lent)?;
        let (objects, reader) = (Objects::new("again", 10, &[KB]).version(version), rig.new_client()?);
        assert!(objects.hits(&lender)?.is_empty());
        objects.put(&lender)?;
        assert_eq!(objects.hits(&reader)?, objects);
        rig.make_successor()?;
        rig.wait_ready()?;
        assert_eq!(count(&objects.try_get(&reader.with_timeout(3 * BRIEFLY))?, Status::Unavailable), objects.len());
    }
    rig.finish()
}
