//! Standbys behind links that are slower than the log.

use std::panic::catch_unwind;

use kvkeep_protocol::{admin::Role, probe};
use rand::{Rng, seq::SliceRandom};

use crate::world::{World, address};

/// 2.4 Mbit/s.
const NARROW_BYTES_PER_MS: u64 = 300;
const STEPPED_DOWN: &str = "consensus: stepped down so as not to wait for a voter that lags";

fn narrow_links_to(world: &mut World, slow: usize) {
    world.narrow.extend((0..world.masters.len()).map(|from| ((from, slow), (NARROW_BYTES_PER_MS, 0))));
}

/// Gives the primary, the standby that keeps up, and the one that has long had under half of the log's rate.
fn with_a_slow_standby(seed: u64) -> (World, [usize; 3]) {
    let mut world = World::new(3, seed);
    world.wait_until_healthy();
    let (primary, slow) = (world.primary().unwrap(), world.standby());
    world.proposal_bytes = 4000;
    narrow_links_to(&mut world, slow);
    world.run(30_000);
    (world, [primary, 3 - primary - slow, slow])
}

#[test]
fn it_is_named_and_not_ready_until_it_has_caught_up() {
    let (mut world, [primary, _, slow]) = with_a_slow_standby(1);
    for _ in 0..100 {
        world.run(100);
        let problems = world.consensus(primary).status().problems;
        assert!(problems.iter().map(|it| it.kind.as_str()).eq(["no_failover", "master_lagging"]), "{problems:?}");
        assert_eq!(problems[1].subject, address(slow).as_str());
        assert_eq!(world.consensus(slow).status().masters[slow].role, Role::Recovering);
        assert!(!world.consensus(slow).is_in_touch(), "clients would wait for its lookups");
    }
    assert!(world.consensus(primary).hand_over(Some(&address(slow))).is_err());
    world.narrow.clear();
    let is_well = |world: &mut World| world.consensus(primary).status().problems.is_empty();
    assert!(world.wait_until("the problems to end", is_well) < 3000);
    world.wait_until_healthy();
    assert_eq!(world.elections, 1);
}

#[test]
fn a_primary_whose_own_link_makes_every_standby_lag_can_leave_the_role_to_them() {
    for seed in 0..20 {
        let mut world = World::new(3, seed);
        world.wait_until_healthy();
        let primary = world.primary().unwrap();
        world.proposal_bytes = 4000;
        world.narrow.extend((0..3).map(|to| ((primary, to), (NARROW_BYTES_PER_MS, 0))));
        world.wait_until("both to lag", |world| {
            (0..3).all(|it| it == primary || world.consensus(primary).lags(&address(it)))
        });
        assert!(world.consensus(primary).could_elect_another());
        world.consensus(primary).abdicate();
        let took = world.wait_until("another primary", |world| world.primary().is_some_and(|it| it != primary));
        assert!(took < 2000, "seed {seed} took {took} ms");
        world.wait_for_progress();
    }
}

/// K12. The next heartbeats wait behind megabytes of the log.
#[test]
fn it_is_named_while_what_was_sent_before_its_link_slowed_is_still_crossing() {
    let mut world = World::healthy(3);
    let (primary, slow) = (world.primary().unwrap(), world.standby());
    (world.load, world.proposal_bytes, world.snapshot_after_bytes) = (1.0, 12_000, 256 << 20);
    world.delay_ms = 60..=60;
    world.run(6000);
    assert_eq!(world.consensus(primary).status().problems, []);
    narrow_links_to(&mut world, slow);
    world.run(2500);
    for _ in 0..50 {
        assert!(world.consensus(primary).status().problems.iter().any(|it| it.kind == "master_lagging"));
        assert!(!world.consensus(slow).is_in_touch(), "clients would wait for its lookups");
        world.run(100);
    }
}

#[test]
fn reads_go_on_while_the_other_standby_is_away() {
    let (mut world, [_, other, _]) = with_a_slow_standby(1);
    world.kill(other);
    for _ in 0..20 {
        let before = world.reads_confirmed;
        world.run(1000);
        assert!(world.reads_confirmed > before);
    }
    assert_eq!(world.elections, 1);
}

#[test]
fn commits_go_on_as_soon_as_another_master_has_restarted() {
    for seed in 0..8 {
        let (mut world, masters) = with_a_slow_standby(seed);
        let restarted = masters[seed as usize % 2];
        world.kill(restarted);
        world.run(if seed & 2 == 0 { 10 } else { 5000 });
        match seed & 4 {
            0 => world.start(restarted),
            _ => world.restart_with(restarted, Default::default()),
        }
        // Entries of the last term may be applied first.
        let took = world.wait_for_progress() + world.wait_for_progress();
        assert!(took < 2000, "seed {seed}: {took} ms");
    }
}

#[test]
fn a_snapshot_crosses_a_narrow_link_once() {
    let mut world = World::healthy(3);
    let slow = world.standby();
    world.run(30_000);
    world.snapshot_padding = 3_000_000;
    world.run(10_000);
    narrow_links_to(&mut world, slow);
    world.restart_with(slow, Default::default());
    let began = world.now_ms;
    world.run(100);
    world.wait_until_healthy();
    let (took, once) = (world.now_ms - began, 3_000_000 / NARROW_BYTES_PER_MS);
    assert!((once..once * 3 / 2).contains(&took), "{took} ms");
}

#[test]
fn a_path_that_grows_longer_under_load_still_carries_the_log() {
    for delay_ms in [25, 40, 60] {
        let mut world = World::healthy(3);
        (world.load, world.proposal_bytes, world.snapshot_after_bytes) = (1.0, 12_000, 64 << 20);
        world.delay_ms = delay_ms..=delay_ms;
        world.run(6000);
        let before = world.committed();
        world.run(1000);
        let rate = world.committed() - before;
        assert!(rate >= 990, "{rate} of 1,000 entries a second at {delay_ms} ms");
    }
}

#[test]
fn five_masters_do_not_step_down_in_turn_while_two_lag() {
    for (seed, snapshot_padding) in (0..8).zip([0, 1 << 20].repeat(4)) {
        let mut world = World::new(5, seed);
        world.wait_until_healthy();
        let primary = world.primary().unwrap();
        (world.proposal_bytes, world.snapshot_after_bytes) = (4000, 1 << 20);
        world.snapshot_padding = snapshot_padding;
        // So its vote comes last.
        world.masters[primary].sync_ms = 100;
        [3, 4].into_iter().for_each(|nth| narrow_links_to(&mut world, (primary + nth) % 5));
        world.run(8000);
        world.kill(primary);
        world.run(10);
        world.start(primary);
        world.run(3000);
        assert!(world.primary().is_some() && world.wait_for_progress() < 200, "seed {seed}");
        assert!(probe::take_reached().get(STEPPED_DOWN) <= Some(&1), "seed {seed}");
    }
}

#[test]
fn no_voter_is_demoted_while_the_others_heartbeats_queue() {
    let mut world = World::healthy(3);
    let (primary, slow) = (world.primary().unwrap(), world.standby());
    let other = 3 - primary - slow;
    (world.proposal_bytes, world.snapshot_after_bytes, world.load) = (60_000, 64 << 20, 0.1);
    narrow_links_to(&mut world, slow);
    world.run(2500);
    world.kill(other);
    world.run(2000);
    world.start(other);
    let took = world.wait_for_progress() + world.wait_for_progress();
    assert!(took < 5000, "{took} ms");
}

/// Some standbys are slow, and any one master at a time restarts with its own disk, an old one or an empty one.
fn restart_beside_slow_links(seed: u64) {
    let count = [3, 3, 5, 4][seed as usize % 4];
    let mut world = World::new(count, seed);
    world.wait_until_healthy();
    world.proposal_bytes = [2000, 4000, 20_000][world.rng.random_range(0..3)];
    // As on TCP, nothing overtakes.
    let delay_ms = [1, 5, 40][world.rng.random_range(0..3)];
    world.delay_ms = delay_ms..=delay_ms;
    world.snapshot_after_bytes = [20_000, 4 << 20][world.rng.random_range(0..2)];
    world.snapshot_padding = [0, 1 << 20][world.rng.random_range(0..2)];
    for master in &mut world.masters {
        master.sync_ms = [1, 1, 20, 100][world.rng.random_range(0..4)];
    }
    for _ in 0..3 {
        let old = Vec::from_iter(world.masters.iter().map(|master| master.folder.files()));
        let mut slow = Vec::from_iter((0..count).filter(|&master| Some(master) != world.primary()));
        slow.shuffle(&mut world.rng);
        slow.truncate(world.rng.random_range(1..=2));
        slow.iter().for_each(|&master| narrow_links_to(&mut world, master));
        world.run(5000);
        let (restarted, away) = (world.rng.random_range(0..count), [10, 1000, 4000][world.rng.random_range(0..3)]);
        if world.rng.random() {
            world.kill(restarted)
        } else {
            world.cut_power(restarted)
        }
        world.run(away);
        match world.rng.random_range(0..3) {
            0 => world.start(restarted),
            1 => world.restart_with(restarted, old[restarted].clone()),
            _ => world.restart_with(restarted, Default::default()),
        }
        probe::take_reached();
        world.run(5000);
        let before = world.committed();
        world.run(3000);
        assert!(world.committed() > before || slow.len() * 2 >= count, "a majority is fast, yet nothing commits");
        assert!(probe::take_reached().get(STEPPED_DOWN) <= Some(&2));
        world.narrow.clear();
        world.wait_until_healthy();
        world.run(500);
    }
}

#[test]
fn history_survives_restarts_beside_slow_links() {
    let setting = |name| std::env::var(name).ok().map(|text| text.parse::<u64>().unwrap());
    let first = setting("KVKEEP_SEED").unwrap_or(0);
    let seeds = first..first + setting("KVKEEP_SEEDS").unwrap_or(4);
    let failed = Vec::from_iter(seeds.filter(|&seed| catch_unwind(|| restart_beside_slow_links(seed)).is_err()));
    assert!(failed.is_empty(), "seeds {failed:?} failed");
}
