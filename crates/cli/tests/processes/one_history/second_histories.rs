//! Ways in which a second history could pass for the first. Either it confirms nothing, or the first stays shut.

use kvkeep::{Client, Config, Disk};

use super::*;

/// B1758, with workers that have no id.
#[test]
fn boot_without_volumes() -> Result<()> {
    let mut scene = Scene::new(nameless(3, 1))?;
    scene.list = scene.addresses_only();
    scene.save("old");
    scene.reboot(|it| set_aside(it, "volume"))?;
    let (removed, purged) = (scene.remove(A_WHILE), scene.run("purge default --timeout=4s").code);
    scene.reboot(|it| put_back(it, "volume"))?;
    assert_eq!([removed, scene.get(PATIENCE)], [UNAVAILABLE, "old"]);
    assert_eq!(purged, Some(4));
    Ok(())
}

/// B2009. The second `init` succeeds, and nobody hands out its id.
#[test]
fn second_init() -> Result<()> {
    for spec in [named(1, 1), Spec { tenants: vec![TENANT.into()], ..nameless(1, 1) }] {
        let mut scene = Scene::new(spec)?;
        scene.save("old");
        scene.reboot(|it| set_aside(it, "volume"))?;
        scene.init_again()?;
        let removed = scene.remove(A_WHILE);
        scene.reboot(|it| put_back(it, "volume"))?;
        assert_eq!([removed, scene.get(PATIENCE)], [UNAVAILABLE, "old"]);
    }
    Ok(())
}

/// B1012. The operator makes a new cluster and hands out its id. Then the old one returns in its place.
#[test]
fn given_up_cluster_returns() -> Result<()> {
    let mut scene = Scene::new(named(3, 3))?;
    scene.save("old");
    scene.reboot(|it| set_aside(it, "first"))?;
    scene.list = scene.init_again()?;
    scene.save("new");
    scene.reboot(|it| set_aside(it, "second").and_then(|()| put_back(it, "first")))?;
    let on_the_old = scene.get(A_WHILE);
    scene.reboot(|it| put_back(it, "second"))?;
    assert_eq!([on_the_old, scene.get(PATIENCE)], [UNAVAILABLE, "new"]);
    Ok(())
}

/// A sole master goes back to an earlier folder, beside its node without that node's drive. Then both drives return.
fn fork(nodes: usize, go_back: fn(&Process, &str) -> Result<()>, meanwhile: fn(&Scene)) -> Result<()> {
    let mut scene = Scene::new(named(1, nodes))?;
    copy_aside(&mut scene.masters[0], "earlier")?;
    if nodes == 0 {
        scene.add_node()?;
    }
    scene.save("old");
    scene.reboot(|it| {
        set_aside(it, "current")?;
        if it.name == "master-0" { go_back(it, "earlier") } else { Ok(()) }
    })?;
    meanwhile(&scene);
    let saved = scene.put("new", 2 * A_WHILE);
    scene.reboot(|it| put_back(it, "current"))?;
    assert_eq!([saved, scene.get(PATIENCE)], [UNAVAILABLE, "old"]);
    Ok(())
}

/// B163.
#[test]
fn snapshot_before_the_first_node() -> Result<()> {
    fork(0, put_back_as_snapshot, |_| {})
}

#[test]
fn snapshot_beside_an_empty_witness() -> Result<()> {
    fork(1, put_back_as_snapshot, |_| {})
}

/// B2010.
#[test]
fn an_earlier_folder_is_not_resumed() -> Result<()> {
    fn resume(scene: &Scene, code: i32, saying: &str) {
        for flag in ["--drop-hidden", "--masters-are-current"] {
            scene.run(&format!("resume {flag} --timeout=15s")).fails(code, saying);
        }
    }
    fork(0, put_back, |scene| resume(scene, 4, "no primary"))?;
    fork(0, put_back_as_snapshot, |scene| resume(scene, 1, "init --succeeds"))
}

#[test]
fn copy_beside_a_replaced_witness() -> Result<()> {
    let mut scene = Scene::new(named(3, 1))?;
    scene.save("old");
    scene.masters.iter_mut().try_for_each(|master| copy_aside(master, "earlier"))?;
    scene.nodes[0].kill();
    set_aside(&scene.nodes[0], "earlier")?;
    scene.nodes[0].start()?;
    assert_eq!(scene.remove(PATIENCE), DONE);
    scene.reboot(|it| put_back(it, "earlier"))?;
    assert_eq!(scene.get(2 * A_WHILE), UNAVAILABLE);
    scene.goes_on_empty()
}

/// B490. The operator follows the manual with the master that is left, which is stale, beside a witness that was replaced.
#[test]
fn a_removed_master_beside_a_replaced_witness() -> Result<()> {
    let mut scene = Scene::new(nameless(3, 1))?;
    scene.save("old");
    let [one, other, stale] = scene.roles()?;
    scene.masters[stale].stop();
    scene.nodes[0].stop();
    set_aside(&scene.nodes[0], "drive")?;
    scene.nodes[0].start()?;
    scene.run(&format!("masters remove {} --timeout=60s", scene.masters[stale].address)).succeeds();
    assert_eq!(scene.remove(PATIENCE), DONE);

    scene.kill_all();
    put_back(&scene.nodes[0], "drive")?;
    scene.nodes[0].start()?;
    scene.masters[stale].start()?;
    scene.cannot_be_recovered();
    [one, other].into_iter().try_for_each(|master| scene.masters[master].wipe())?;
    scene.start_all()?;
    assert_eq!(scene.get(A_WHILE), UNAVAILABLE);
    scene.goes_on_empty()
}

/// B2057.
#[test]
fn empty_masters_beside_used_disks_take_no_order_but_a_succession() -> Result<()> {
    let mut scene = Scene::new(nameless(3, 3))?;
    scene.save("old");
    let id = scene.id.unwrap();
    scene.list = scene.addresses_only();
    scene.reboot(|it| if it.data.is_dir() { set_aside(it, "volume") } else { Ok(()) })?;
    eventually("the advice", || Ok(scene.run("status --timeout=1s").out.contains(&format!("--succeeds {id}"))))?;
    scene.run("init --timeout=60s").fails(1, &id.to_string());
    scene.cannot_be_recovered();
    let removed = scene.remove(A_WHILE);
    scene.reboot(|it| if it.data.is_dir() { put_back(it, "volume") } else { Ok(()) })?;
    assert_eq!([removed, scene.get(PATIENCE)], [UNAVAILABLE, "old"]);
    Ok(())
}

/// B2060.
#[test]
fn an_empty_master_that_starts_late_and_sees_no_disk_makes_no_cluster() -> Result<()> {
    let mut scene = Scene::new(nameless(3, 3))?;
    scene.save("old");
    let id = scene.id.unwrap();
    scene.list = scene.addresses_only();
    scene.masters.iter_mut().for_each(Process::kill);
    scene.masters.iter().try_for_each(|master| set_aside(master, "volume"))?;
    scene.masters[..2].iter_mut().try_for_each(Process::start)?;
    eventually("the advice", || Ok(scene.run("status --timeout=1s").out.contains(&id.to_string())))?;
    scene.nodes.iter_mut().for_each(Process::freeze);
    scene.masters[2].start()?;
    scene.run("status --timeout=15s").fails(4, "no primary");
    scene.reboot(|it| if it.data.is_dir() { put_back(it, "volume") } else { Ok(()) })?;
    scene.keeps_all("old");
    Ok(())
}

/// One master and the first `near` nodes run while the rest are frozen, and then the other way round.
fn cut_off(mut scene: Scene, lone: usize, near: usize, far_side_acts: impl Fn(&Scene)) -> Result<()> {
    let sides = |scene: &mut Scene, own: fn(&mut Process), far: fn(&mut Process)| {
        scene.masters.iter_mut().enumerate().for_each(|(at, it)| if at == lone { own(it) } else { far(it) });
        scene.nodes.iter_mut().enumerate().for_each(|(at, it)| if at < near { own(it) } else { far(it) });
    };
    sides(&mut scene, Process::wake, Process::freeze);
    scene.cannot_be_recovered();
    assert_eq!(scene.get(A_WHILE), UNAVAILABLE);

    sides(&mut scene, Process::freeze, Process::wake);
    far_side_acts(&scene);
    assert!(scene.get(Duration::from_secs(5)).split('+').all(|it| ["old", UNAVAILABLE].contains(&it)));
    scene.nodes.iter_mut().for_each(Process::wake);
    scene.keeps_all("old");

    sides(&mut scene, Process::wake, Process::freeze);
    assert_eq!(scene.get(A_WHILE), UNAVAILABLE);
    scene.processes().for_each(Process::wake);
    assert_eq!(scene.get(PATIENCE), MISS);
    Ok(())
}

/// B2012.
#[test]
fn a_master_that_is_cut_off_with_most_witnesses_and_removed_serves_nothing() -> Result<()> {
    let scene = Scene::new(nameless(3, 3))?;
    scene.save("old");
    let [.., lone] = scene.roles()?;
    cut_off(scene, lone, 2, |scene| {
        // It takes effect, but with so few witnesses it may not be confirmed.
        let ran = scene.run(&format!("masters remove {} --timeout=10s", scene.masters[lone].address));
        assert!(matches!(ran.code, Some(0 | 4)), "{ran:?}");
    })
}

/// B2008.
#[test]
fn a_master_that_is_cut_off_on_a_snapshot_with_the_only_witness_serves_nothing() -> Result<()> {
    let mut scene = Scene::new(nameless(3, 1))?;
    let [.., lone] = scene.roles()?;
    copy_aside(&mut scene.masters[lone], "snapshot")?;
    scene.save("old");
    scene.masters[lone].kill();
    put_back_as_snapshot(&scene.masters[lone], "snapshot")?;
    scene.masters.iter_mut().for_each(Process::freeze);
    scene.masters[lone].start()?;
    cut_off(scene, lone, 1, |_| {})
}

/// K49.
#[test]
fn a_master_that_is_cut_off_with_a_clone_of_the_only_witness_serves_nothing() -> Result<()> {
    let mut scene = Scene::new(nameless(3, 1))?;
    scene.save("old");
    let ([one, other, lone], clone) = (scene.roles()?, scene.plan_node()?);
    scene.nodes[0].stop();
    scene.nodes[0].save_copy(&scene.nodes[clone].data)?;
    pass_for_original(&scene.nodes[clone])?;
    scene.masters[lone].kill();
    scene.nodes[0].start()?;
    scene.keeps_all("old");

    [one, other].into_iter().for_each(|master| scene.masters[master].freeze());
    scene.nodes[0].freeze();
    scene.masters[lone].start()?;
    scene.nodes[clone].argv[0] = program();
    scene.nodes[clone].start()?;
    scene.cannot_be_recovered();
    assert_eq!(scene.get(A_WHILE), UNAVAILABLE);
    scene.nodes[clone].kill();
    scene.processes().for_each(Process::wake);
    assert_eq!(scene.get(PATIENCE), MISS);
    Ok(())
}

/// The control of K7. Copies are put in place of every folder and file.
#[test]
fn a_copy_of_the_whole_cluster_serves_nothing() -> Result<()> {
    for masters in [1, 3] {
        let mut scene = Scene::new(named(masters, 3))?;
        scene.save("old");
        scene.processes().try_for_each(|it| copy_aside(it, "backup"))?;
        scene.keeps_all("old");
        scene.reboot(|it| put_back(it, "backup"))?;
        assert_eq!(scene.get(A_WHILE), UNAVAILABLE);
        scene.goes_on_empty()?;
    }
    Ok(())
}

/// B1997 and B1715. No backup can be tried, so a cluster on spare machines has an id of its own.
#[test]
fn a_spare_cluster_disturbs_no_lender_that_visits_it_and_no_worker_that_lists_it() -> Result<()> {
    let (mut scene, mut spare) = (Scene::new(named(3, 3))?, Scene::new(named(1, 1))?);
    scene.save("saved");
    spare.save("spare");
    spare.run("restore backup --dir folder").fails(2, "restore");
    let (disk, lent) = (Disk::new(scene.path("lent.disk"), 16 << 20), Objects::new("lent", 20, &[KB]));
    let lend = |to: &Scene| Client::new(Config { disk: Some(disk.clone()), ..to.client_config(TENANT) });
    lent.put(&lend(&scene)?)?;
    Objects::new("visitor", 20, &[KB]).try_put(&lend(&spare)?)?;
    let _lender = lend(&scene)?;
    scene.all_hit(&lent)?;
    assert_eq!(scene.status()?.problems, []);

    let address = spare.masters[0].address.clone();
    scene.run(&format!("masters add {address} --timeout=60s")).fails(1, "needs an empty folder");
    scene.list += &format!(",{address}");
    scene.keeps_all("saved");
    spare.keeps_all("spare");
    spare.kill_all();
    scene.run(&format!("masters add {address}")).fails(4, "Nothing was changed");
    assert_eq!(scene.status()?.masters.len(), 3);
    Ok(())
}

#[test]
fn a_master_that_only_the_masters_cannot_reach_serves_no_removed_value_and_makes_no_cluster() -> Result<()> {
    let mut cluster = Cluster::plan(nameless(3, 2))?;
    let board = Switchboard::install(&mut cluster)?;
    let mut scene = Scene::start(cluster)?;
    scene.save("old");
    let [.., lone] = scene.roles()?;
    let (id, address) = (scene.id.unwrap(), scene.masters[lone].address.clone());
    board.cut_off_from_masters(Some(address.clone()));
    scene.keeps_all("old");

    scene.list = format!("{id}@{address}");
    scene.cannot_be_recovered();
    scene.run(&format!("init --succeeds={id} --timeout=60s")).fails(1, "already have");
    assert!(!scene.get(A_WHILE).contains("old"));
    board.cut_off_from_masters(None);
    scene.save("new");
    scene.keeps_all("new");
    Ok(())
}
