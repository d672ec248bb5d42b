//! Faults and changes that cost no object and need no new cluster.

use super::*;

fn keeps_all_through(harm: impl Fn(&mut Scene) -> Result<()>) -> Result<()> {
    let mut scene = Scene::new(named(3, 3))?;
    copy_aside(&mut scene.masters[0], "earlier")?;
    scene.save("saved");
    harm(&mut scene)?;
    scene.keeps_all("saved");
    Ok(())
}

fn demote(scene: &mut Scene, master: usize) -> Result<()> {
    scene.masters[master].kill();
    scene.wait_for("the demotion", |status| status.masters.iter().filter(|it| it.voter).count() == 2).map(drop)
}

/// An empty master is started at the lost one's address.
#[test]
fn power_cut_and_a_lost_master() -> Result<()> {
    keeps_all_through(|scene| scene.reboot(|it| if it.name == "master-0" { Ok(it.wipe()?) } else { Ok(()) }))
}

#[test]
fn power_cut_and_a_copied_folder() -> Result<()> {
    keeps_all_through(|scene| scene.reboot(|it| if it.name == "master-0" { put_back(it, "earlier") } else { Ok(()) }))
}

/// K25.
#[test]
fn voter_lost_after_a_demotion() -> Result<()> {
    keeps_all_through(|scene| {
        demote(scene, 0)?;
        scene.masters[1].kill();
        scene.masters[1].wipe()?;
        scene.start_all()
    })
}

#[test]
fn copied_folder_after_a_demotion() -> Result<()> {
    keeps_all_through(|scene| {
        demote(scene, 2)?;
        scene.reboot(|it| if it.name == "master-0" { put_back(it, "earlier") } else { Ok(()) })
    })
}

#[test]
fn folders_moved_one_at_a_time() -> Result<()> {
    keeps_all_through(|scene| {
        for master in 0..3 {
            scene.masters[master].kill();
            copy_aside(&mut scene.masters[master], "moved")?;
            put_back(&scene.masters[master], "moved")?;
            scene.revive()?;
            assert!(kvkeep_master_server::identity::is_original(&scene.masters[master].data), "B2220");
        }
        scene.masters.iter_mut().for_each(Process::freeze);
        scene.masters.iter_mut().for_each(Process::kill);
        scene.start_all()
    })
}

#[test]
fn power_cut_and_a_lost_witness() -> Result<()> {
    let mut scene = Scene::new(named(3, 3))?;
    assert_eq!(scene.put_with("saved", " --copies=2", PATIENCE), DONE);
    scene.reboot(|it| if it.name == "node-0" { Ok(it.wipe()?) } else { Ok(()) })?;
    scene.keeps_all("saved");
    Ok(())
}

/// The outage behind B1786. With no racks and three hosts, 0.5.0 has no deputies.
#[test]
fn master_and_most_witnesses_die() -> Result<()> {
    let mut scene = Scene::new(named(3, 3))?;
    scene.masters[0].kill();
    scene.nodes[..2].iter_mut().for_each(Process::kill);
    // Longer than 0.5.0's lease on its witnesses.
    thread::sleep(Duration::from_secs(3));
    assert_eq!([scene.put("saved", 2 * A_WHILE), scene.get(A_WHILE)], [DONE, "saved"]);
    Ok(())
}

/// B165.
#[test]
fn list_of_removed_masters() -> Result<()> {
    let mut scene = Scene::new(named(3, 3))?;
    scene.save("saved");
    let [_, standbys @ ..] = scene.roles()?;
    for master in standbys {
        scene.run(&format!("masters remove {} --timeout=60s", scene.masters[master].address)).succeeds();
        scene.masters[master].kill();
    }
    assert_eq!(scene.get(A_WHILE), "saved");
    scene.list = scene.addresses_only();
    scene.keeps_all("saved");
    Ok(())
}

/// B165.
#[test]
fn list_of_old_and_new_masters() -> Result<()> {
    let mut scene = Scene::new(named(3, 1))?;
    scene.save("saved");
    for old in 0..3 {
        let new = scene.plan_master()?;
        scene.masters[new].argv[0] = program();
        scene.masters[new].start()?;
        scene.list = scene.masters_flag();
        scene.run(&format!("masters add {} --timeout=60s", scene.masters[new].address)).succeeds();
        scene.run(&format!("masters remove {} --timeout=60s", scene.masters[old].address)).succeeds();
        scene.masters[old].kill();
    }
    assert_eq!(scene.get(A_WHILE), "saved");
    scene.list = scene.addresses_only();
    scene.keeps_all("saved");
    Ok(())
}

/// K15.
#[test]
fn the_only_witness_is_restored_and_then_its_original_is_put_back() -> Result<()> {
    let mut scene = Scene::new(nameless(3, 1))?;
    scene.save("saved");
    copy_aside(&mut scene.nodes[0], "backup")?;
    let later = scene.rig.put("later", 1, &[KB])?;
    scene.reboot(|it| match it.data.is_dir() {
        true => Ok(()),
        false => set_aside(it, "original").and_then(|()| put_back(it, "backup")),
    })?;
    let on_the_backup = scene.get(2 * A_WHILE);
    scene.reboot(|it| if it.data.is_dir() { Ok(()) } else { put_back(it, "original") })?;
    assert_eq!([on_the_backup, scene.get(PATIENCE)], [UNAVAILABLE, "saved"]);
    scene.all_hit(&later)
}
