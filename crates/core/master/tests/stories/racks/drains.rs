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
