//! A drain moves a copy that adds a rack, though nobody asked for that copy.

use super::*;

#[test]
fn a_drain_moves_a_shared_heads_copy_unless_no_second_rack_is_left() {
    for (racks, nodes, spread_after) in [(3, 6, (2, 2)), (3, 3, (2, 2)), (2, 2, (1, 1))] {
        for (copy, fails_over) in [(0, false), (1, false), (0, true)] {
            let mut stage = fleet(&even(racks, nodes), ROOMY);
            let key = converse(&mut stage, 0..10, 1, 1)[0].key(0);
            let drained = disks_of(&mut stage, key)[copy];
            stage.hold_jobs = fails_over;
            stage.admin(AdminRequest::Drain { namespace: drained, on: true });
            if fails_over {
                stage.hold_jobs = false;
                stage.restart();
            }
            stage.pass_ms(5000);
            assert!(!disks_of(&mut stage, key).contains(&drained));
            assert_eq!(spread(&mut stage, key), spread_after, "{nodes} nodes in {racks} racks");
        }
    }
}

#[test]
fn a_drain_drops_a_spare_in_a_second_rack() {
    let mut stage = fleet(&even(3, 3), ROOMY);
    let put = Reserve { avoid: vec![1.into(), 2.into()], ..stage.wanted(0, SMALL) };
    stage.save(CLIENT, &put);
    (stage.node(0).most_read, stage.node(0).load.send) = (vec![(0, 100)], used(200));
    while spread(&mut stage, 0) == (1, 1) {
        stage.pass_ms(10);
    }
    stage.node(0).most_read.clear();
    let spare = disks_of(&mut stage, 0).into_iter().find(|&disk| disk != 0.into()).unwrap();
    stage.admin(AdminRequest::Drain { namespace: spare, on: true });
    stage.pass_ms(3000);
    assert_eq!(disks_of(&mut stage, 0), [0.into()]);
}

#[test]
fn drains_of_both_copies_of_a_shared_head_leave_it_in_two_racks() {
    for first in 0..2 {
        let mut stage = fleet(&even(2, 4), ROOMY);
        let key = converse(&mut stage, 0..10, 1, 1)[0].key(0);
        let disks = disks_of(&mut stage, key);
        (0..4).for_each(|node| stage.end_slow_copies(node));
        for namespace in [disks[first], disks[1 - first]] {
            stage.admin(AdminRequest::Drain { namespace, on: true });
            stage.pass_ms(1000);
        }
        for node in (0..4).cycle().take(100) {
            stage.end_slow_copies(node);
            stage.pass_ms(100);
        }
        assert!(disks_of(&mut stage, key).iter().all(|disk| !disks.contains(disk)));
        assert_eq!(spread(&mut stage, key), (2, 2));
    }
}
