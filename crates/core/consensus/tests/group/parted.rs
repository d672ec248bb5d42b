//! Masters that meet again after a forced recovery.

use std::collections::{BTreeMap, BTreeSet};

use kvkeep_consensus::{Keeps, Order};
use kvkeep_protocol::{ClusterId, mount::Recovery, wire};
use rand::Rng;

use crate::world::{LOSSLESS, World, address};

/// Gives the primary and the two others.
fn serving(seed: u64) -> (World, [usize; 3]) {
    let mut world = World::new(3, seed);
    world.wait_until_healthy();
    // There will be two histories.
    world.has_liars = true;
    let primary = world.primary().unwrap();
    (world, [0, 1, 2].map(|step| (primary + step) % 3))
}

fn leads(world: &mut World, master: usize) -> bool {
    world.consensus(master).primary() == Some(&address(master))
}

#[test]
fn masters_that_were_removed_after_a_recovery_stand_no_more_until_they_are_added() {
    for seed in 0..12 {
        let (mut world, [primary, standby, lone]) = serving(seed);
        let removed = [primary, standby];
        removed.into_iter().for_each(|master| world.masters[master].frozen = true);
        world.run(3000);
        world.force(lone, Keeps::IfIntact).unwrap();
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
        assert!(leads(&mut world, lone), "seed {seed}");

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
        world.force(lone, Keeps::IfIntact).unwrap();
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
        world.force(primary, Keeps::IfWitnessed).unwrap();
        world.run(3000);
        assert!(world.primary().is_some());
        assert_eq!(world.consensus(primary).forced_recoveries(), 2);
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
                (5, _) => drop(world.accept_loss(master)),
                _ => drop(world.force(master, Keeps::IfIntact)),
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
            world.accept_loss(primary).unwrap();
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
            Some(primary) => world.accept_loss(primary).unwrap(),
            None => world.force(one, Keeps::IfIntact).unwrap_or_else(|error| panic!("seed {seed}: {error}")),
        }
        world.load = 0.2;
        world.run(5000);
        world.load = 0.0;
        world.run(1000);
        let states = BTreeSet::from_iter((0..3).map(|master| world.process(master).state));
        assert!(world.primary().is_some() && states.len() == 1, "seed {seed}");
    }
}

#[test]
fn a_primary_that_hears_of_a_later_recovery_stands_down_with_all_its_standbys_for_good() {
    let (mut world, [primary, ..]) = serving(1);
    world.consensus(primary).stand_down_for(Recovery { number: 3, id: 1 });
    world.run(3000);
    for master in 0..3 {
        assert!(!leads(&mut world, master) && world.consensus(master).log_end().is_none());
        world.cut_power(master);
        world.start(master);
    }
    world.run(5000);
    assert_eq!(world.primary(), None);
    world.force(primary, Keeps::IfWitnessed).unwrap();
    world.wait_until_healthy();
    assert_eq!(world.consensus(primary).forced_recoveries(), 4);
}

#[test]
fn the_higher_number_prevails_whatever_the_clocks_say_and_whichever_came_first() {
    for (seed, clock_lead_s, higher_is_first) in
        (0..4).flat_map(|it| [(it, 0, false), (it, 900, false), (it, 900, true)])
    {
        let (mut world, [higher, lower, _]) = serving(seed);
        let mut reached = 0;
        for master in if higher_is_first { [higher, lower] } else { [lower, higher] } {
            (0..3).for_each(|master| world.kill(master));
            world.start(master);
            let (now, lead_s) = (world.now(), if master == lower { clock_lead_s } else { 0 });
            world.consensus(master).set_wall_clock(now, now.0 + std::time::Duration::from_secs(lead_s));
            world.run(3000);
            if master == higher {
                world.consensus(master).stand_down_for(Recovery { number: 1, id: 1 });
            }
            world.force(master, Keeps::IfWitnessed).unwrap();
            world.run(if master == higher { 5000 } else { 2000 });
            reached = reached.max(world.process(master).state.0);
        }
        world.load = 0.0;
        (0..3).for_each(|master| world.kill(master));
        [higher, lower].into_iter().for_each(|master| world.start(master));
        world.run(5000);
        let [one, other] = [higher, lower].map(|master| world.process(master).state);
        assert!(one == other && one.0 >= reached, "seed {seed}");
        assert_eq!(world.consensus(lower).forced_recoveries(), 2, "seed {seed}");
    }
}

#[test]
fn a_new_cluster_never_merges_with_the_old_one_and_takes_in_its_masters_once_they_are_empty() {
    for seed in 0..8 {
        let mut world = World::new(5, seed);
        world.wait_until_healthy();
        (world.has_liars, world.load) = (true, 0.02);
        let (from, to) = (world.consensus(0).cluster().unwrap(), ClusterId::from(7));
        world.cut.extend((0..2).flat_map(|near| (2..5).flat_map(move |far| [(near, far), (far, near)])));
        world.run(4000);
        world.force(0, Keeps::Nothing { from, to }).unwrap();
        world.run(3000);
        world.cut.clear();
        for master in 0..5 {
            world.cut_power(master);
            world.start(master);
        }
        world.run(5000);
        let clusters = |world: &mut World| Vec::from_iter((0..5).map(|it| world.consensus(it).cluster().unwrap()));
        assert_eq!(clusters(&mut world), [to, to, from, from, from], "seed {seed}");
        assert_eq!(world.consensus(4).forced_recoveries(), 0, "seed {seed}");
        assert!((0..2).any(|master| leads(&mut world, master)), "seed {seed}");

        (2..5).for_each(|master| world.kill(master));
        (2..5).for_each(|master| world.restart_with(master, BTreeMap::new()));
        world.wait_until_healthy();
        assert_eq!(clusters(&mut world), [to; 5], "seed {seed}");
    }
}

#[test]
fn masters_that_restart_halfway_to_a_new_cluster_elect_no_one_with_the_old_state() {
    let (mut world, [primary, standby, third]) = serving(1);
    world.kill(third);
    world.run(3000);
    let (from, to) = (world.consensus(primary).cluster().unwrap(), ClusterId::from(7));
    // The order arrives, and no vote does.
    world.cut.insert((standby, primary));
    world.force(primary, Keeps::Nothing { from, to }).unwrap();
    world.run(500);
    for master in [primary, standby] {
        world.kill(master);
        world.start(master);
    }
    world.cut.clear();
    world.run(5000);
    assert_eq!((world.primary(), world.consensus(standby).cluster()), (None, Some(to)));
    world.force(standby, Keeps::IfWitnessed).unwrap();
    let is_verdict = |bytes: &[u8]| bytes.windows(LOSSLESS.len()).any(|part| part == LOSSLESS);
    world.wait_until("a primary", |world| {
        assert!(!world.in_flight().any(|(_, _, bytes)| is_verdict(bytes)), "the old state was kept");
        world.primary().is_some()
    });
}

#[test]
fn a_late_reply_from_history_that_was_given_up_does_not_stop_a_master_that_has_caught_up() {
    for seed in 0..4 {
        let (mut world, [primary, standby, lone]) = serving(seed);
        world.isolate(lone);
        world.run(3000);
        world.load = 0.0;
        world.force(lone, Keeps::IfIntact).unwrap();
        world.run(1000);
        world.cut.clear();
        let mut replies = BTreeSet::new();
        for _ in 0..3000 {
            let to_lone = world.in_flight().filter(|&(from, to, _)| (from, to) == (standby, lone));
            replies.extend(to_lone.map(|(_, _, bytes)| bytes.clone()));
            world.step();
        }
        for bytes in replies {
            let now = world.now();
            world.consensus(lone).receive(now, &address(standby), wire::from_slice(&bytes).unwrap());
            world.run(20);
        }
        world.load = 0.2;
        world.run(1000);
        world.load = 0.0;
        world.run(1000);
        let states = [primary, standby, lone].map(|master| world.process(master).state);
        assert_eq!(states, [states[2]; 3], "seed {seed}");
    }
}

#[test]
fn masters_that_return_before_a_recovery_has_committed_catch_up() {
    for seed in 0..6 {
        let mut world = World::new(5, seed);
        world.wait_until_healthy();
        // The survivors' snapshots are older than what the others go on to commit.
        (0..2).for_each(|master| world.consensus(master).snapshot_now());
        world.run(500);
        world.has_liars = true;
        world.cut.extend((0..2).flat_map(|near| (2..5).flat_map(move |far| [(near, far), (far, near)])));
        world.run(3000);
        // As when the disks have told every master its number.
        let recovery = world.consensus(0).next_recovery(Recovery::default(), false);
        (0..5).for_each(|master| world.consensus(master).stand_down_for(recovery));
        world.consensus(0).force_recovery(Order { recovery, keeps: Keeps::IfWitnessed }, None).unwrap();
        let has_won = |world: &mut World, it| world.consensus(it).is_forcing() && !world.consensus(it).has_order();
        world.wait_until("the election", |world| (0..2).any(|it| has_won(world, it)));
        // The winner meets the others, and can commit nothing until the second survivor wakes.
        let second = usize::from(has_won(&mut world, 0));
        world.masters[second].frozen = true;
        world.cut.clear();
        world.run(300);
        world.masters[second].frozen = false;
        // Later snapshots would in the end replace one that is of no use.
        world.load = 0.0;
        world.run(5000);
        let states = BTreeSet::from_iter((0..5).map(|master| world.process(master).state));
        assert_eq!(states.len(), 1, "seed {seed}");
    }
}

#[test]
fn a_recovery_that_cannot_commit_does_not_keep_an_operator_out() {
    for seed in 0..6 {
        let (mut world, [primary, _, lone]) = serving(seed);
        world.isolate(lone);
        world.run(3000);
        world.load = 0.0;
        // It wins alone, which gives it the best log, and hears of a later attempt before it has committed anything.
        world.masters[lone].sync_ms = 50;
        world.force(lone, Keeps::IfWitnessed).unwrap();
        world.wait_until("its election", |world| !world.consensus(lone).has_order());
        (0..3).for_each(|master| world.consensus(master).stand_down_for(Recovery { number: 2, id: 1 }));
        world.cut.clear();
        world.run(1000);
        world.force(primary, Keeps::IfWitnessed).unwrap();
        world.run(15_000);
        if world.primary().is_none() {
            world.force(primary, Keeps::IfWitnessed).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        }
        world.load = 0.2;
        world.wait_until_healthy();
    }
}
