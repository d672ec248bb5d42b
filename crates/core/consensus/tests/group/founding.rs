//! Masters make a cluster only on an order.

use kvkeep_consensus::Refused;
use kvkeep_protocol::{ClusterId, ClusterName};

use crate::world::World;

const NAME: ClusterName = ClusterName(*b"our name");

/// Empty masters, of which the first `named` have the name. They have had time to make a cluster.
fn empty(masters: usize, named: usize, seed: u64) -> World {
    let mut world = World::new(masters, seed);
    world.inits = false;
    for master in 0..named {
        world.masters[master].name = Some(NAME);
        world.start(master);
    }
    makes_no_cluster(&mut world);
    world
}

#[track_caller]
fn makes_no_cluster(world: &mut World) {
    world.run(5000);
    assert!((0..world.masters.len()).all(|master| world.consensus(master).cluster().is_none()));
    assert_eq!(world.primary(), None);
}

#[test]
fn masters_without_their_volumes_wait_and_go_on_once_those_are_back() {
    for (masters, named) in [(1, 1), (3, 3), (1, 0), (3, 0)] {
        let mut world = empty(masters, named, 1);
        world.consensus(0).init(None).unwrap();
        world.wait_until_healthy();
        let cluster = world.consensus(0).cluster();
        assert_eq!(cluster.unwrap().name() == NAME, named > 0);

        let volumes = Vec::from_iter(world.masters.iter().map(|master| master.folder.files()));
        (0..masters).for_each(|master| world.kill(master));
        world.run(100);
        (0..masters).for_each(|master| world.restart_with(master, Default::default()));
        makes_no_cluster(&mut world);
        assert!(world.consensus(0).status().problems[0].message.contains("`kvkeep init`"));

        volumes.into_iter().enumerate().for_each(|(master, files)| world.restart_with(master, files));
        world.wait_until_healthy();
        assert_eq!(world.consensus(0).cluster(), cluster);
    }
}

#[test]
fn a_master_that_lacks_the_name_does_not_name_the_cluster() {
    for seed in 0..30 {
        let mut world = empty(3, 1 + seed as usize % 2, seed);
        (0..3).for_each(|master| world.consensus(master).init(None).unwrap());
        world.wait_until_healthy();
        assert_eq!(world.consensus(2).cluster().map(ClusterId::name), Some(NAME));
    }
}

#[test]
fn an_order_that_came_to_nothing_makes_no_cluster_later() {
    let mut world = empty(3, 3, 1);
    world.isolate(2);
    world.consensus(0).init(None).unwrap();
    world.run(3000);
    assert!(matches!(world.consensus(0).init(None), Err(Refused::Busy(_))));
    world.cut.clear();
    makes_no_cluster(&mut world);
}

#[test]
fn an_order_that_a_power_cut_interrupts_can_be_given_again() {
    let old = ClusterId::new(Some(NAME), [7; 16]);
    for after_ms in 0..40 {
        let mut world = empty(3, 3, after_ms);
        assert!(matches!(world.consensus(0).init(Some(7.into())), Err(Refused::Invalid(_))));
        world.consensus(0).init(Some(old)).unwrap();
        world.run(after_ms);
        (0..3).for_each(|master| world.cut_power(master));
        (0..3).for_each(|master| world.start(master));
        world.run(200);
        let _ = world.consensus(1).init(Some(old));
        world.wait_until_healthy();
        assert!(world.consensus(2).cluster().unwrap().succeeds(old));
    }
}

#[test]
fn empty_masters_take_no_order_beside_one_that_has_a_cluster() {
    let mut world = empty(3, 3, 1);
    world.consensus(0).init(None).unwrap();
    world.wait_until_healthy();
    world.run(500);
    (0..3).for_each(|master| world.kill(master));
    world.run(100);
    (0..2).for_each(|master| world.restart_with(master, Default::default()));
    world.start(2);
    for _ in 0..2000 {
        world.run(1);
        assert!((0..3).all(|master| world.consensus(master).init(None).is_err()));
    }
    assert_eq!((world.primary(), world.consensus(0).needs_an_order()), (None, false));
}

/// A doubt before the first witnesses sit would cost the cluster.
#[test]
fn a_second_election_at_the_founding_logs_a_doubt_only_if_a_master_has_restarted() {
    for restarts in [false, true] {
        let mut world = World::new(3, 1);
        world.logs_doubts = true;
        (0..3).for_each(|master| world.start(master));
        let has_won = |world: &mut World| (0..3).find(|&master| world.consensus(master).log_end().is_some());
        world.wait_until("a winner", |world| has_won(world).is_some());
        let winner = has_won(&mut world).unwrap();
        // Its first entries are lost on their way, so the others are still recovering when it steps down.
        world.lose_what_is_in_flight();
        world.isolate(winner);
        world.run(3000);
        if restarts {
            world.kill(winner);
            world.start(winner);
        }
        world.cut.clear();
        world.wait_until_healthy();
        assert_eq!(world.doubts_applied > 0, restarts);
    }
}
