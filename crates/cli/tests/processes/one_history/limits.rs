//! The two limits of docs/limits.md. In each, every process reads just what it would in a history where it must serve.
//! These tests keep that page true, and each also shows what is enough to stay inside the limit.

use super::*;

/// K7.
#[test]
fn removed_values_return_only_if_most_masters_and_most_witnesses_go_back_to_snapshots() -> Result<()> {
    for old_witnesses in [1, 3] {
        let mut scene = Scene::new(named(3, 3))?;
        scene.save("old");
        scene.kill_all();
        scene.processes().try_for_each(|it| copy_aside(it, "snapshot"))?;
        scene.start_all()?;
        scene.keeps_all("old");
        scene.kill_all();
        let mut old = scene.masters.iter().chain(&scene.nodes[..old_witnesses]);
        old.try_for_each(|it| put_back_as_snapshot(it, "snapshot"))?;
        scene.start_all()?;
        assert_eq!(scene.get(PATIENCE), if old_witnesses == 3 { "old" } else { MISS });
    }
    Ok(())
}

/// What remains of B1012.
#[test]
fn only_a_worker_with_the_old_id_or_none_uses_an_old_cluster_that_runs() -> Result<()> {
    let mut scene = Scene::new(named(3, 3))?;
    scene.save("old");
    let old = scene.list.clone();
    scene.kill_all();
    scene.processes().try_for_each(|it| set_aside(it, "first"))?;
    scene.start_all()?;
    let new = scene.init_again()?;
    scene.list = new.clone();
    scene.save("new");
    scene.reboot(|it| put_back(it, "first"))?;
    for (list, patience, got) in
        [(old, PATIENCE, "old"), (scene.addresses_only(), PATIENCE, "old"), (new, A_WHILE, UNAVAILABLE)]
    {
        scene.list = list;
        assert_eq!(scene.get(patience), got);
    }
    Ok(())
}
