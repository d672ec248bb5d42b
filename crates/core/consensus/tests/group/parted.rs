//! Masters that meet again after a forced recovery.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rand::Rng;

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

#[test]
fn masters_that_have_heard_of_a_recovery_elect_no_one_after_a_restart() {
    for (seed, are_removed) in (0..6).flat_map(|seed| [(seed, true), (seed, false)]) {
        let (mut world, [primary, standby, lone]) = serving(seed);
        let old = [primary, standby];
        world.kill(lone);
        world.run(3000);
        old.into_iter().for_each(|master| world.kill(master));
        world.start(lone);
        world.run(3000);
        world.consensus(lone).force_recovery().unwrap();
        for master in old {
            world.run(2000);
            if are_removed {
                world.consensus(lone).remove_master(&address(master)).unwrap();
            }
        }
        world.run(1000);
        if !are_removed {
            // It does not hear them, and so can't bring them up to date.
            world.cut.extend(old.map(|master| (master, lone)));
        }
        old.into_iter().for_each(|master| world.start(master));
        world.run(500);
        world.kill(lone);
        world.run(500);
        for master in old {
            world.kill(master);
            world.start(master);
        }
        world.run(5000);
        assert_eq!(world.primary(), None, "{:?}", (seed, are_removed));
        assert!(world.consensus(primary).status().problems[0].message.contains("recovered without"));

        // Their files are intact, but an operator who goes on from them keeps nothing, and outranks the first recovery.
        world.consensus(primary).force_witnessed_recovery().unwrap();
        world.run(3000);
        assert!(world.primary().is_some());
        assert_eq!(world.consensus(primary).forced_recoveries(), 2);
    }
}

/// Recovers two masters in turn, neither knowing of the other, and then restarts both.
fn recover_twice_and_meet(seed: u64, first_serves: bool, first_clock_lead_s: u64) -> (World, u64) {
    let (mut world, [first, second, _]) = serving(seed);
    (0..3).for_each(|master| world.kill(master));
    for master in [first, second] {
        world.kill(first);
        world.start(master);
        let (now, lead_s) = (world.now(), if master == first { first_clock_lead_s } else { 0 });
        world.consensus(master).set_wall_clock(now, now.0 + Duration::from_secs(lead_s));
        world.run(3000);
        world.consensus(master).force_recovery().unwrap();
        world.run(2000);
        if master == second || first_serves {
            world.consensus(master).began_to_serve();
        }
        world.run(if master == first { 1000 } else { 5000 });
    }
    let reached = world.process(second).state.0;
    world.load = 0.0;
    world.kill(second);
    [first, second].into_iter().for_each(|master| world.start(master));
    world.run(5000);
    let [one, other] = [first, second].map(|master| world.process(master).state);
    assert_eq!(one, other, "seed {seed}");
    (world, reached)
}

#[test]
fn two_recoveries_that_both_served_are_noticed_though_they_never_ran_at_once() {
    for (seed, clock_lead_s) in (0..8).flat_map(|seed| [(seed, 0), (seed, 900)]) {
        let (mut world, _) = recover_twice_and_meet(seed, true, clock_lead_s);
        let primary = world.primary().unwrap();
        assert!(world.consensus(primary).has_met_a_rival(), "seed {seed}");
    }
}

#[test]
fn a_recovery_that_never_served_gives_way_to_a_later_one_of_the_same_count() {
    for seed in 0..12 {
        let (mut world, reached) = recover_twice_and_meet(seed, false, 0);
        let primary = world.primary().unwrap();
        assert!(world.process(primary).state.0 >= reached, "seed {seed}");
        assert!(!world.consensus(primary).has_met_a_rival(), "seed {seed}");

        // If the first one's clock was ahead, it wins, and what the second confirmed is not lost unnoticed.
        let (mut world, _) = recover_twice_and_meet(seed, false, 900);
        let primary = world.primary().unwrap();
        assert!(world.consensus(primary).has_met_a_rival(), "seed {seed}");
    }
}

/// Starts these masters alone, and recovers them with their cache.
fn recover_only(world: &mut World, masters: &[usize]) -> usize {
    stop_all(world);
    masters.iter().for_each(|&master| world.start(master));
    world.run(3000);
    world.consensus(masters[0]).force_witnessed_recovery().unwrap();
    world.run(3000);
    world.primary().unwrap()
}

fn stop_all(world: &mut World) {
    (0..world.masters.len()).for_each(|master| world.kill(master));
}

fn serve(world: &mut World, primary: usize) {
    world.consensus(primary).began_to_serve();
    world.run(2000);
}

fn is_alarmed_once_all_meet(world: &mut World) -> bool {
    stop_all(world);
    (0..world.masters.len()).for_each(|master| world.start(master));
    world.run(8000);
    let primary = world.primary().unwrap();
    world.consensus(primary).has_met_a_rival()
}

fn five_serving(seed: u64) -> World {
    let mut world = World::new(5, seed);
    world.wait_until_healthy();
    (world.has_liars, world.load) = (true, 0.02);
    let primary = world.primary().unwrap();
    serve(&mut world, primary);
    world
}

#[test]
fn recoveries_that_keep_the_cache_hide_no_earlier_split() {
    for (seed, other_is_first, empties) in
        (0..4).flat_map(|it| [(it, false, false), (it, true, false), (it, false, true)])
    {
        let mut world = five_serving(seed);
        let mut parts = [&[0, 1, 2][..], &[3, 4]];
        parts.rotate_left(other_is_first.into());
        for part in parts {
            let primary = recover_only(&mut world, part);
            serve(&mut world, primary);
        }
        let primary = recover_only(&mut world, &[0, 1]);
        if empties {
            world.consensus(primary).accept_loss().unwrap();
        }
        serve(&mut world, primary);
        recover_only(&mut world, &[0]);
        assert_eq!(is_alarmed_once_all_meet(&mut world), !empties, "{:?}", (seed, other_is_first, empties));
    }
}

/// Recovers masters 0 and 1 beyond a partition, and gives their primary. The others have stopped when it returns.
fn recover_two_of_five(world: &mut World, others_go_on: bool) -> usize {
    world.cut.extend([0, 1].into_iter().flat_map(|near| (2..5).flat_map(move |far| [(near, far), (far, near)])));
    world.run(4000);
    let primary = (2..5).find(|&master| leads(world, master)).unwrap();
    serve(world, primary);
    if !others_go_on {
        (2..5).for_each(|master| world.kill(master));
    }
    world.run(1000);
    world.consensus(0).force_witnessed_recovery().unwrap();
    world.run(3000);
    (2..5).for_each(|master| world.kill(master));
    world.cut.clear();
    world.run(3000);
    world.primary().unwrap()
}

#[test]
fn a_second_recovery_hides_no_majority_that_served_beside_the_first() {
    for (seed, others_go_on) in (0..4).flat_map(|seed| [(seed, true), (seed, false)]) {
        let mut world = five_serving(seed);
        let primary = recover_two_of_five(&mut world, others_go_on);
        serve(&mut world, primary);
        recover_only(&mut world, &[0]);
        assert_eq!(is_alarmed_once_all_meet(&mut world), others_go_on, "seed {seed}");
    }
}

#[test]
fn a_master_that_joined_after_a_recovery_can_tell_who_served_beside_it() {
    for (seed, others_go_on) in (0..4).flat_map(|seed| [(seed, true), (seed, false)]) {
        let mut world = five_serving(seed);
        recover_two_of_five(&mut world, others_go_on);
        world.restart_with(4, BTreeMap::new());
        world.run(8000);
        [0, 1].into_iter().for_each(|master| world.kill(master));
        [2, 3].into_iter().for_each(|master| world.start(master));
        world.run(8000);
        assert_eq!(world.consensus(4).has_met_a_rival(), others_go_on, "seed {seed}");
    }
}

#[test]
fn a_recovery_that_a_cut_off_primary_could_not_commit_is_no_rival() {
    for seed in 0..4 {
        let (mut world, [old, one, other]) = serving(seed);
        world.load = 0.02;
        world.isolate(old);
        // So that its recovery passes for the later one.
        let now = world.now();
        world.consensus(old).set_wall_clock(now, now.0 + Duration::from_secs(900));
        world.consensus(old).accept_loss().unwrap();
        world.run(3000);
        let new = if leads(&mut world, one) { one } else { other };
        world.consensus(new).accept_loss().unwrap();
        serve(&mut world, new);
        // Long enough for a demotion.
        world.run(35_000);
        world.cut.clear();
        world.wait_until_healthy();
        assert!(!world.consensus(new).has_met_a_rival(), "seed {seed}");
    }
}

#[test]
fn however_masters_were_recovered_they_agree_on_one_history_once_all_meet() {
    for seed in 0..std::env::var("KVKEEP_SEEDS").map_or(40, |seeds| seeds.parse().unwrap()) {
        let count = [3, 3, 5][seed as usize % 3];
        let mut world = World::new(count, seed);
        world.wait_until_healthy();
        (world.has_liars, world.load) = (true, 0.02);
        for _ in 0..30 {
            let master = world.rng.random_range(0..count);
            match (world.rng.random_range(0..8), world.masters[master].process.is_some()) {
                (_, false) => world.start(master),
                (0 | 1, _) => world.cut_power(master),
                (2 | 3, _) => world.isolate(master),
                (4, _) => world.cut.retain(|&(from, to)| from != master && to != master),
                (5, _) => drop(world.consensus(master).accept_loss()),
                _ => drop(world.consensus(master).force_recovery()),
            }
            let pause = [10, 100, 2000][world.rng.random_range(0..3)];
            world.run(pause);
        }
        world.cut.clear();
        for master in 0..count {
            if world.masters[master].process.is_none() {
                world.start(master);
            }
        }
        world.run(10_000);
        // A recovery that never committed can leave a master with history that no committed one has given up.
        let primary = world.primary().unwrap_or_else(|| panic!("seed {seed}"));
        if world.consensus(primary).status().problems.iter().any(|problem| problem.kind == "master_diverged") {
            world.consensus(primary).accept_loss().unwrap();
            world.run(3000);
        }
        world.load = 0.0;
        world.run(1000);
        let states = BTreeSet::from_iter((0..count).map(|master| world.process(master).state));
        assert_eq!(states.len(), 1, "seed {seed}");
    }
}

#[test]
fn a_master_that_the_others_cannot_follow_does_not_keep_an_operator_out() {
    for (seed, all_restart) in (0..16).flat_map(|seed| [(seed, false), (seed, true)]) {
        let (mut world, [one, two, third]) = serving(seed);
        world.kill(third);
        world.run(3000);
        let old_disks = [one, two].map(|master| (master, world.masters[master].folder.files()));
        [one, two].into_iter().for_each(|master| world.kill(master));
        (0..3).for_each(|master| world.start(master));
        world.wait_until_healthy();
        world.run(3000);
        world.kill(third);
        old_disks.into_iter().for_each(|(master, files)| world.restart_with(master, files));
        world.run(8000);
        world.load = 0.0;
        if all_restart {
            [one, two].into_iter().for_each(|master| world.kill(master));
            [one, two].into_iter().for_each(|master| world.start(master));
        }
        world.start(third);
        // Its term is the higher in about half of the runs.
        world.run(5000);
        match world.primary() {
            Some(primary) => world.consensus(primary).accept_loss().unwrap(),
            None => world.consensus(one).force_recovery().unwrap_or_else(|error| panic!("seed {seed}: {error}")),
        }
        world.load = 0.2;
        world.run(5000);
        world.load = 0.0;
        world.run(1000);
        let states = BTreeSet::from_iter((0..3).map(|master| world.process(master).state));
        assert!(world.primary().is_some() && states.len() == 1, "seed {seed}");
    }
}
