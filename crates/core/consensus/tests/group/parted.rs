//! Masters that meet again after a forced recovery.

use crate::world::{World, address};

/// Gives the primary, which serves, and the two others.
fn serving(seed: u64) -> (World, [usize; 3]) {
    let mut world = World::new(3, seed);
    world.wait_until_healthy();
    // There will be two histories.
    world.has_liars = true;
    let primary = world.primary().unwrap();
    world.consensus(primary).began_to_serve();
    (world, [0, 1, 2].map(|step| (primary + step) % 3))
}

fn leads(world: &mut World, master: usize) -> bool {
    world.consensus(master).primary() == Some(&address(master))
}

#[test]
fn two_clusters_are_noticed_though_each_has_been_forced() {
    for (seed, counts_differ, stops_first) in
        (0..8).flat_map(|seed| [(seed, true, false), (seed, true, true), (seed, false, false)])
    {
        let (mut world, [first, second, third]) = serving(seed);
        [second, third].into_iter().for_each(|master| world.kill(master));
        world.run(3000);
        world.consensus(first).force_recovery().unwrap();
        world.run(2000);
        world.consensus(first).began_to_serve();
        world.isolate(first);
        world.start(second);
        world.run(3000);
        world.consensus(second).force_recovery().unwrap();
        world.run(2000);
        if counts_differ {
            world.consensus(second).accept_loss().unwrap();
        }
        world.consensus(second).began_to_serve();
        world.run(2000);
        if stops_first {
            world.consensus(first).propose(vec![0; 16]).unwrap();
            world.run(500);
            world.kill(first);
            world.run(1000);
            world.start(first);
        }
        world.cut.clear();
        world.run(4000);
        let primary = world.primary().unwrap();
        assert!(world.consensus(primary).has_met_a_rival(), "{:?}", (seed, counts_differ, stops_first));
    }
}

#[test]
fn masters_that_had_no_disk_left_by_the_recovery_are_no_rival() {
    for ceases_first in [true, false] {
        let (mut world, [primary, _, lone]) = serving(1);
        world.isolate(lone);
        world.run(3000);
        if ceases_first {
            world.consensus(primary).ceased_to_serve();
        }
        world.run(1000);
        world.consensus(lone).force_recovery().unwrap();
        world.run(2000);
        world.consensus(primary).ceased_to_serve();
        world.run(3000);
        world.cut.clear();
        world.run(2000);
        assert_eq!(world.consensus(lone).has_met_a_rival(), !ceases_first);
    }
}

#[test]
fn masters_that_were_removed_after_a_recovery_stand_no_more_until_they_are_added() {
    for seed in 0..12 {
        let (mut world, [primary, standby, lone]) = serving(seed);
        let removed = [primary, standby];
        removed.into_iter().for_each(|master| world.masters[master].frozen = true);
        world.run(3000);
        world.consensus(lone).force_recovery().unwrap();
        for master in removed {
            world.run(2000);
            world.consensus(lone).remove_master(&address(master)).unwrap();
        }
        world.run(1000);
        let term = world.consensus(lone).status().term;
        removed.into_iter().for_each(|master| world.masters[master].frozen = false);
        world.run(5000);
        assert!(leads(&mut world, lone) && world.consensus(lone).status().term == term, "seed {seed}");

        world.kill(lone);
        world.run(3000);
        for master in removed {
            assert!(!leads(&mut world, master) && world.consensus(master).log_end().is_none(), "seed {seed}");
        }
        world.start(lone);
        world.run(3000);
        assert!(leads(&mut world, lone) && !world.consensus(lone).has_met_a_rival(), "seed {seed}");

        for master in removed {
            world.consensus(lone).add_master(&address(master)).unwrap();
            world.run(4000);
        }
        world.kill(lone);
        world.run(3000);
        let successor = world.primary().unwrap();
        assert_eq!(world.consensus(successor).forced_recoveries(), 1, "seed {seed}");
    }
}
