//! Saturated disks shed their most-read objects.

use kvkeep_protocol::{mount::Load, objects::*};

use crate::stage::*;

/// Key 0 is on disk 0, which would name it as read so often.
fn one_object(nodes: u128, reads: u16) -> Stage {
    let mut stage = Stage::with_nodes(1);
    stage.put(0);
    (1..nodes).for_each(|node| stage.add_node(node.into()));
    stage.node(0).most_read = vec![(0, reads)];
    stage
}

/// Each node's link is asked for this many percent of what it can send.
fn set_loads(stage: &mut Stage, percents: &[u64]) {
    (0..).zip(percents).for_each(|(disk, &percent)| stage.node(disk).load.send = used(percent));
}

fn homes(stage: &mut Stage, key: u128) -> Vec<u128> {
    let Found::Hit(stored) = stage.find(key) else { panic!("{key} is gone") };
    let mut homes: Vec<_> = stored.copies.iter().map(|copy| u128::from_be_bytes(copy.namespace.0)).collect();
    homes.sort_unstable();
    homes
}

#[test]
fn a_hot_object_gains_copies_while_its_disk_is_saturated_and_gives_them_back() {
    let mut stage = one_object(4, 100);
    set_loads(&mut stage, &[60, 0, 0, 0]);
    stage.pass_ms(5000);
    assert_eq!(homes(&mut stage, 0), [0]);
    set_loads(&mut stage, &[200, 0, 0, 0]);
    stage.pass_ms(1200);
    assert_eq!(homes(&mut stage, 0), [0, 1, 2, 3]);
    set_loads(&mut stage, &[0; 4]);
    stage.pass_ms(10_000);
    stage.take_back_extras();
    assert_eq!(homes(&mut stage, 0), [0]);
}

#[test]
fn a_copy_goes_only_to_a_node_that_has_time_for_it() {
    for (percents, expected) in [([200, 200, 200], &[0][..]), ([200, 120, 110], &[0]), ([200, 150, 20], &[0, 2])] {
        let mut stage = one_object(3, 0);
        stage.node(0).most_read.clear();
        set_loads(&mut stage, &percents);
        stage.pass_ms(3000);
        stage.node(0).most_read = vec![(0, 100)];
        stage.pass_ms(5000);
        assert_eq!(homes(&mut stage, 0), expected);
    }
}

#[test]
fn what_is_seldom_read_is_copied_only_after_a_lasting_imbalance() {
    let mut stage = one_object(2, 1);
    set_loads(&mut stage, &[200, 0]);
    stage.pass_ms(1500);
    assert_eq!(homes(&mut stage, 0), [0]);
    stage.pass_ms(2000);
    assert_eq!(homes(&mut stage, 0), [0, 1]);
}

#[test]
fn an_object_never_moves_to_a_lent_disk() {
    let mut stage = one_object(1, 100);
    stage.lent.push(1.into());
    stage.add_node(1.into());
    set_loads(&mut stage, &[200, 0]);
    stage.pass_ms(3000);
    assert_eq!(homes(&mut stage, 0), [0, 1]);
    stage.take_back_extras();
    assert_eq!(homes(&mut stage, 0), [0]);
}

#[test]
fn spares_take_only_free_room() {
    let mut stage = Stage::with_nodes(4);
    let keys = 0..4 * u128::from(BLOCKS) * 85 / 100;
    let on_first: Vec<_> = keys.clone().filter(|&key| stage.put(key).namespace == 0.into()).collect();
    stage.node(0).most_read = on_first.into_iter().map(|key| (key, 100)).collect();
    set_loads(&mut stage, &[200, 0, 0, 0]);
    stage.pass_ms(10_000);
    assert_eq!([1, 2, 3].map(|disk| stage.namespace(disk).objects), [BLOCKS * 99 / 100; 3]);
    assert_eq!((stage.master.status().totals.evicted, stage.hits(keys.clone())), (0, keys.count()));
}

#[test]
fn a_node_cannot_shed_what_it_does_not_hold() {
    let mut stage = one_object(3, 100);
    stage.node(1).most_read = vec![(0, 100), (77, 100)];
    set_loads(&mut stage, &[0, 200, 0]);
    stage.pass_ms(3000);
    assert_eq!(homes(&mut stage, 0), [0]);
}

/// Disk 0 holds keys 0 to 99, and disk 1 has been filled twice over.
fn beside_a_full_disk(is_read_hard: bool) -> Stage {
    let mut stage = Stage::new(0, |_| {});
    stage.add_disk(0.into(), 1000 * 4096, 4000);
    (0..100).for_each(|key| _ = stage.put(key));
    stage.add_disk(1.into(), 1000 * 4096, 4000);
    put_beside(&mut stage, 1, 100..955);
    put_beside(&mut stage, 0, 1000..3000);
    if is_read_hard {
        stage.node(0).most_read = (0..100).map(|key| (key, 100)).collect();
        stage.node(0).load.send = used(200);
    }
    let evicted = stage.master.status().totals.evicted;
    stage.pass_ms(10_000);
    assert_eq!(stage.master.status().totals.evicted, evicted, "reads evicted");
    stage.node(0).most_read.clear();
    stage.node(0).load = Load::default();
    stage
}

fn put_beside(stage: &mut Stage, disk: u128, keys: std::ops::Range<u128>) {
    for key in keys {
        let put = Reserve { avoid: vec![disk.into()], ..stage.wanted(key, SMALL) };
        stage.save(CLIENT, &put);
    }
}

fn spares(stage: &mut Stage) -> usize {
    (0..100).filter(|&key| matches!(stage.find(key), Found::Hit(stored) if stored.copies.len() == 2)).count()
}

#[test]
fn a_full_disk_keeps_spares_through_a_flood_of_puts_and_holds_as_many_objects() {
    let [mut read, mut idle] = [true, false].map(beside_a_full_disk);
    let made = spares(&mut read);
    assert!((25..=31).contains(&made), "{made}");
    for stage in [&mut read, &mut idle] {
        for first in (3000..5000).step_by(50) {
            assert_eq!(stage.hits(0..100), 100);
            put_beside(stage, 0, first..first + 50);
        }
    }
    assert!(spares(&mut read) >= made.min(30));
    let [with, without] = [read, idle].map(|stage| stage.master.status().objects);
    // A disk puts off evicting up to four objects, at random.
    assert!(with + 4 >= without, "{with} objects beside spares, and {without} without");
}

#[test]
fn a_put_that_needs_the_headroom_takes_it_from_the_spares() {
    let mut stage = beside_a_full_disk(true);
    let (made, evicted) = (spares(&mut stage), stage.master.status().totals.evicted);
    for key in 3000..3030 {
        let put = Reserve { avoid: vec![0.into()], ..stage.wanted(key, SMALL) };
        let is_granted = |_| matches!(stage.reserve(CLIENT, &put), Reserved::Granted(_));
        assert!((0..3).any(is_granted), "{key}");
    }
    assert!(spares(&mut stage) + 15 <= made);
    assert_eq!(stage.master.status().totals.evicted, evicted);
}

/// B1744.
#[test]
fn an_extra_whose_room_is_wanted_goes_once_the_original_can_be_read() {
    for (restarts, is_original_away) in [(true, false), (true, true), (false, true)] {
        let mut stage = one_object(3, 100);
        set_loads(&mut stage, &[200, 0, 200]);
        stage.pass_ms(1200);
        set_loads(&mut stage, &[0; 3]);
        stage.pass_ms(3000);
        assert_eq!(homes(&mut stage, 0), [0, 1]);
        stage.set_beating(&[0.into()], !is_original_away);
        if restarts {
            stage.restart_node(1.into());
        }
        stage.take_back_extras();
        assert_eq!(homes(&mut stage, 0), [u128::from(is_original_away)]);
        stage.set_beating(&[0.into()], true);
        assert_eq!(homes(&mut stage, 0), [0]);
    }
}
