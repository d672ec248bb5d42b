//! The copies on departed disks go first at a limit, but only those that the limit calls for.

use super::*;

fn put_on_lent_disk(stage: &mut Stage, keys: Range<u128>, copies: u8) {
    for key in keys {
        let own = Reserve { copies, own_disk: Some(LENT.into()), ..stage.wanted(key, SMALL) };
        stage.save(CLIENT, &own);
    }
}

/// An empty disk starts at the host and path of one that has stopped.
fn replace(stage: &mut Stage, old: u128, new: u128) {
    stop(stage, old);
    stage.add_node(new.into());
    stage.node(new).mount.disk.host = stage.node(old).mount.disk.host.clone();
    stage.node(new).mount.disk.address = stage.node(old).mount.disk.address.clone();
    stage.restart_node(new.into());
}

#[test]
fn stand_ins_evict_none_of_a_restarting_lenders_only_copies() {
    let mut stage = Stage::new(1, |config| config.max_records = 100);
    lend(&mut stage);
    put_on_lent_disk(&mut stage, 0..25, 2);
    (1..3u128).for_each(|node| stage.add_node(node.into()));
    put_on_lent_disk(&mut stage, 25..55, 1);
    stop(&mut stage, LENT);
    stage.pass_ms(15_000);
    assert_eq!((with_copies(&mut stage, 0..25, 2), stage.master.catalog().records()), (25, 100));
    start(&mut stage, LENT);
    assert_eq!(stage.hits(0..55), 55);
}

#[test]
fn a_departed_disks_runs_go_before_live_objects() {
    let mut stage = Stage::new(8, |config| config.max_records = 300);
    lend(&mut stage);
    for first in (1000..2000u128).step_by(100) {
        let (object, keys) = (u128::from(stage.fresh()).into(), (first..first + 100).map(Into::into).collect());
        let blocks = Blocks { object, block_size: 10, first: 0, keys };
        let run = Reserve::new(vec![Wanted::new(&blocks, blocks.shape().footprint(), None)], 1000);
        stage.save(CLIENT, &Reserve { own_disk: Some(LENT.into()), ..run });
    }
    stop(&mut stage, LENT);
    stage.pass_ms(15_000);
    (0..290).for_each(|key| _ = stage.put(key));
    assert_eq!(stage.hits(0..290), 290);
}

#[test]
fn a_disk_that_has_returned_does_not_go_first_at_its_next_reboot() {
    let mut stage = Stage::with_nodes(2);
    lend(&mut stage);
    let put_on = |stage: &mut Stage, disk: u128, keys: Range<u128>| {
        for key in keys {
            let put = Reserve { avoid: vec![(1 - disk).into()], ..stage.wanted(key, SMALL) };
            stage.save(CLIENT, &put);
        }
    };
    put_on(&mut stage, 1, 100..140);
    put_on_lent_disk(&mut stage, 200..205, 1);
    put_on(&mut stage, 0, 0..20);
    stop(&mut stage, LENT);
    stage.pass_ms(15_000);
    replace(&mut stage, 0, 2);
    stage.pass_ms(15_000);
    set_quota(&mut stage, 64);
    stage.pass_ms(100);
    assert!((1..=5).contains(&evicted(&stage)));

    stop(&mut stage, 2);
    stage.pass_ms(1000);
    stage.admin(AdminRequest::Forget(2.into()));
    start(&mut stage, 0);
    stage.pass_ms(1000);
    assert_eq!(stage.hits(0..20), 20);
    stop(&mut stage, 0);
    stage.pass_ms(15_000);
    put_on(&mut stage, 1, 300..310);
    start(&mut stage, 0);
    assert_eq!(stage.hits(0..20), 20);
}

#[test]
fn a_replaced_drives_objects_are_repaired_at_a_limit_while_puts_go_on() {
    for mut stage in at_each_limit(4) {
        put_twice(&mut stage, 0..100);
        replace(&mut stage, 0, 4);
        (1..5).for_each(|node| stage.end_slow_copies(node));
        stage.pass_ms(12_000);
        put_twice(&mut stage, 100..110);
        for node in 1..5 {
            // The orders that waited are lost.
            stage.node(node).slow_copies = None;
            stage.restart_node(node.into());
        }
        stage.pass_ms(10_000);
        let hits = stage.hits(0..110);
        assert!(hits >= 55, "{hits}");
        assert_eq!(with_copies(&mut stage, 0..110, 2), hits);
    }
}
