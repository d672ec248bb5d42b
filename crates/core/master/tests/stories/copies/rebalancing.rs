//! Copies move to a host whose room no put of several copies could otherwise use. B404.

use super::*;

const DISK: u128 = 400;

/// Full hosts, one for each copy, are joined by so many empty ones.
fn joined(copies: u8, empty: u128, new_blocks: u128) -> Stage {
    let (mut stage, full) = (Stage::with_nodes(0), u128::from(copies));
    (0..full).for_each(|disk| stage.add_disk(disk.into(), DISK as u64 * 4096, 1 << 16));
    put(&mut stage, 0..DISK * 9 / 10, copies);
    (full..full + empty).for_each(|disk| stage.add_disk(disk.into(), new_blocks as u64 * 4096, 1 << 16));
    stage
}

fn put(stage: &mut Stage, keys: Range<u128>, copies: u8) {
    for key in keys {
        let put = Reserve { copies, ..stage.wanted(key, SMALL) };
        stage.save(CLIENT, &put);
    }
}

#[test]
fn puts_of_several_copies_evict_nothing_after_one_empty_host_has_joined() {
    for copies in [2, 3] {
        let mut stage = joined(copies, 1, DISK);
        let all = DISK * 9 / 10 * u128::from(copies + 1) / u128::from(copies);
        for key in (DISK * 9 / 10..all).step_by(20) {
            stage.pass_ms(6000);
            put(&mut stage, key..key + 20, copies);
        }
        assert_eq!((evicted(&stage), with_copies(&mut stage, 0..all, copies.into())), (0, all as usize));
        assert_eq!(problems(&stage), [""; 0]);
    }
}

#[test]
fn copies_move_only_as_far_as_that_makes_room_usable() {
    for (empty, blocks, most) in [(2, DISK, 0), (1, DISK, DISK / 2), (1, 100 * DISK, DISK / 2)] {
        let mut stage = joined(2, empty, blocks);
        stage.pass_ms(60_000);
        assert!(u128::from(stage.master.status().totals.copied) <= most);
        assert_eq!((evicted(&stage), with_copies(&mut stage, 0..DISK, 2)), (0, 360));
    }
}

#[test]
fn a_move_that_fails_or_is_cut_short_costs_no_copy_and_raises_no_alarm() {
    for refuses in [true, false] {
        let mut stage = joined(2, 1, DISK);
        (stage.node(2).refuses_copies, stage.node(2).slow_copies) = (refuses, (!refuses).then(Vec::new));
        stage.pass_ms(20_000);
        assert_eq!(problems(&stage), [""; 0]);
        stage.hold_log = true;
        stage.end_slow_copies(2);
        stage.hold_log = false;
        stage.turn();
        stage.restart();
        stage.pass_ms(3000);
        assert_eq!((evicted(&stage), with_copies(&mut stage, 0..DISK, 2)), (0, 360));
    }
}

/// B1741.
#[test]
fn room_that_no_copy_can_move_to_is_searched_for_once_and_no_audit_drops_spares() {
    let mut stage = Stage::with_nodes(0);
    for (disk, blocks) in [(0u128, 400), (1, 40_000)] {
        stage.add_disk(disk.into(), blocks * 4096, 1 << 16);
    }
    put(&mut stage, 0..330, 2);
    stage.add_node(2.into());
    read_hard(&mut stage, 0..10);
    stage.hold_jobs = true;
    for key in 330..350 {
        put(&mut stage, key..key + 1, 2);
        stage.pass_ms(1000);
    }
    assert!(stage.held.is_empty(), "an audit has begun");
    stage.release_jobs();
    start(&mut stage, 1);
    stage.pass_ms(2000);
    assert_eq!((stage.master.status().totals.copied, with_copies(&mut stage, 0..10, 3)), (10, 10));
}
