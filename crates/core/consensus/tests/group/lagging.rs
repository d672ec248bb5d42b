//! One standby is behind a link that is slower than the log.

use kvkeep_protocol::admin::Role;

use crate::world::{World, address};

/// 2.4 Mbit/s.
const NARROW_BYTES_PER_MS: u64 = 300;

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
