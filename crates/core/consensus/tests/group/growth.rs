//! The voters outgrow earlier ones only once the witnesses know.

use kvkeep_consensus::Refused;

use crate::world::{World, address};

fn with_witnesses(masters: usize) -> World {
    let mut world = World::new(masters, 1);
    world.has_witnesses = true;
    (0..masters).for_each(|master| world.start(master));
    world.wait_until_healthy();
    world
}

fn voters(world: &mut World) -> usize {
    world.consensus(world.primary().unwrap()).status().masters.iter().filter(|master| master.voter).count()
}

fn witness(world: &mut World) {
    let primary = world.consensus(world.primary().unwrap());
    primary.witnessed(primary.unwitnessed_change().unwrap());
}

#[test]
fn a_sole_master_is_not_removed_until_its_successor_is_witnessed_even_after_a_snapshot_and_a_restart() {
    for restarts in [false, true] {
        let mut world = with_witnesses(1);
        let spare = world.spare();
        world.consensus(0).add_master(&address(spare)).unwrap();
        world.wait_until_healthy();
        if restarts {
            // The snapshots take the change out of the log.
            for _ in 0..3 {
                (0..2).for_each(|master| world.consensus(master).snapshot_now());
                world.run(500);
            }
            (0..2).for_each(|master| world.cut_power(master));
            (0..2).for_each(|master| world.start(master));
            world.wait_until_healthy();
        }
        world.run(1000);
        let primary = world.primary().unwrap();
        assert!(
            matches!(world.consensus(primary).remove_master(&address(0)), Err(Refused::Busy(why)) if why.contains("witnesses"))
        );
        witness(&mut world);
        world.consensus(primary).remove_master(&address(0)).unwrap();
        world.wait_until("the other to lead alone", |world| world.primary() == Some(spare) && voters(world) == 1);
    }
}

#[test]
fn two_learners_that_catch_up_together_get_their_votes_one_at_a_time() {
    let mut world = with_witnesses(1);
    for _ in 0..2 {
        let spare = world.spare();
        world.isolate(spare);
        world.consensus(0).add_master(&address(spare)).unwrap();
        world.run(100);
    }
    world.cut.clear();
    world.run(5000);
    assert_eq!(voters(&mut world), 2);
    witness(&mut world);
    world.wait_until_healthy();
    assert_eq!(voters(&mut world), 3);
}

#[test]
fn three_masters_that_fail_in_turn_wait_for_no_witness() {
    for has_snapshots in [false, true] {
        let mut world = World::new(3, 1);
        world.has_witnesses = true;
        world.snapshot_after_bytes = if has_snapshots { world.snapshot_after_bytes } else { u64::MAX };
        (0..3).for_each(|master| world.start(master));
        world.wait_until_healthy();
        // With snapshots, the primary must have seen each demotion for itself.
        let spared = world.primary().filter(|_| has_snapshots);
        for master in [0, 1, 2, 0, 1].into_iter().filter(|&master| Some(master) != spared) {
            world.kill(master);
            world.run(3000);
            assert_eq!(voters(&mut world), 2);
            world.start(master);
            world.wait_until_healthy();
        }
        let (primary, dead) = (world.primary().unwrap(), world.standby());
        world.kill(dead);
        world.run(3000);
        world.consensus(primary).remove_master(&address(dead)).unwrap();
    }
}
