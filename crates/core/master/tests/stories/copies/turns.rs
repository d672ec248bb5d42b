//! Repairs wait for no drain, and no drain for another. A change of one disk costs a look at that disk alone.

use super::*;

/// Disk 0 holds keys 1000 to 1399, and disk 1 keys 2000 to 2039. Keys 0 to 99 have two copies on disks 2 to 5. Disk 0 is being drained.
fn slow_drain() -> Stage {
    let mut stage = Stage::with_nodes(0);
    let disks = || (0..6u128).map(NamespaceId::from);
    disks().for_each(|disk| stage.add_disk(disk, 1 << 24, 1 << 16));
    for (keys, copies, homes) in [(1000..1400, 1, 0..1), (2000..2040, 1, 1..2), (0..100, 2, 2..6)] {
        for key in keys {
            let avoid = (0..6u128).filter(|it| !homes.contains(it)).map(Into::into).collect();
            let put = Reserve { copies, avoid, ..stage.wanted(key, SMALL) };
            stage.save(CLIENT, &put);
        }
    }
    (1..6).for_each(|disk| stage.node(disk).slow_copies = Some(Vec::new()));
    drain(&mut stage, 0);
    pass_while_disk_0_hangs(&mut stage, 1000);
    stage
}

/// The nodes make every copy at once, but those that they must fetch from disk 0.
fn pass_while_disk_0_hangs(stage: &mut Stage, ms: u64) {
    let is_slow = |it: &NodeOrder| matches!(it, NodeOrder::Copy { sources, .. } if sources[0].namespace == 0.into());
    for _ in 0..ms / 50 {
        stage.pass_ms(50);
        for disk in 1..6 {
            let (slow, quick) = stage.node(disk).slow_copies.take().unwrap().into_iter().partition(is_slow);
            stage.node(disk).slow_copies = Some(quick);
            stage.end_slow_copies(disk);
            stage.node(disk).slow_copies.as_mut().unwrap().extend::<Vec<_>>(slow);
        }
    }
}

#[test]
fn a_slow_drain_holds_up_no_repair() {
    for is_forgotten in [false, true] {
        let mut stage = slow_drain();
        stop(&mut stage, 2);
        assert!(with_copies(&mut stage, 0..100, 1) > 20);
        is_forgotten.then(|| stage.admin(AdminRequest::Forget(2.into())));
        pass_while_disk_0_hangs(&mut stage, 12_000);
        assert_eq!((with_copies(&mut stage, 0..100, 2), stage.namespace(0).objects), (100, 400));
    }
}

#[test]
fn a_slow_drain_holds_up_no_other_drain() {
    let mut stage = slow_drain();
    drain(&mut stage, 1);
    pass_while_disk_0_hangs(&mut stage, 2000);
    assert_eq!([0, 1].map(|disk| stage.namespace(disk).objects), [400, 0]);
    (1..6).for_each(|disk| (stage.end_slow_copies(disk), stage.node(disk).slow_copies = None).0);
    for _ in 0..2 {
        stage.pass_ms(31_000);
    }
    assert_eq!((stage.namespace(0).objects, stage.hits(1000..2040)), (0, 440));
}

#[test]
fn status_counts_the_objects_that_lack_a_copy_from_the_end_of_the_lease_until_they_have_it() {
    let mut stage = Stage::with_nodes(0);
    (0..3u128).for_each(|disk| stage.add_disk(disk.into(), 1 << 24, 1 << 16));
    put_twice(&mut stage, 0..600);
    (1..3).for_each(|disk| stage.node(disk).slow_copies = Some(Vec::new()));
    stop(&mut stage, 0);
    stage.pass_ms(11_000);
    assert!(stage.namespace(0).objects > 300 && problems(&stage).contains(&"copies_short".into()));
    for _ in 0..20 {
        assert_eq!(stage.master.status().short_of_copies, with_copies(&mut stage, 0..600, 1) as u64);
        (1..3).for_each(|disk| stage.end_slow_copies(disk));
    }
    assert_eq!((with_copies(&mut stage, 0..600, 2), stage.master.status().short_of_copies), (600, 0));
    assert!(!problems(&stage).contains(&"copies_short".into()));
}

#[test]
fn a_change_of_one_disk_has_only_its_own_records_checked() {
    let mut stage = Stage::with_nodes(0);
    (0..8u128).for_each(|disk| stage.add_disk(disk.into(), 1 << 24, 1 << 16));
    put_twice(&mut stage, 0..800);
    let mut checks_after = |change: fn(&mut Stage)| {
        stage.pass_ms(10_000);
        probe::take_reached();
        change(&mut stage);
        stage.pass_ms(10_000);
        (
            probe::take_reached().get("master: checked an object's copies").copied().unwrap_or(0),
            stage.namespace(0).objects,
        )
    };
    assert_eq!(checks_after(lend).0, 0);
    assert_eq!(checks_after(|stage| stage.add_node(8.into())).0, 0);
    let (checks, held) = checks_after(|stage| start(stage, 0));
    assert!(checks == held && held > 100, "{checks} of {held}");
}
