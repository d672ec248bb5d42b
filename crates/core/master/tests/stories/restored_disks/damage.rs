//! B481. A damaged clone of a drive passes for its original, and must cost the original nothing.

use super::*;

/// The node finds its first copies corrupt, one for each of these keys, and drops them.
fn rot(stage: &mut Stage, id: u128, keys: std::ops::Range<u128>) {
    for key in keys {
        let (link, mount, copy) =
            (stage.node(id).link, stage.namespace(id).generation, stage.node(id).copies.remove(0));
        let lost = NodeMessage::Lost { mount, tenant: tenant(), key: key.into(), copy, is_corrupt: true };
        stage.send(link, ToMaster::Node(id.into(), lost));
    }
    stage.pass_ms(1000);
}

/// Keys 0 to 5, of which the mounted clone has lost the first four. Gives the original.
fn on_a_damaged_clone(stage: &mut Stage) -> File {
    (0..6).for_each(|key| save(stage, key, SMALL, 1));
    stage.pass_ms(2000);
    let clone = back_up(stage, 0);
    let (id, original) = swap(stage, 0, clone);
    assert_eq!(id, 0);
    rot(stage, 0, 0..4);
    original
}

#[test]
fn the_original_of_a_damaged_clone_serves_all_that_was_not_removed_or_replaced_since() {
    for (configure, takes_puts) in SNAPSHOTS_OR_NOT.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut stage = one_disk_and_witnesses(configure);
        let original = on_a_damaged_clone(&mut stage);
        assert!((0..4).all(|key| stage.find(key) == Found::Miss) && stage.hits(4..6) == 2);
        assert_eq!(stage.master.status().totals.lost, 4);
        remove(&mut stage, 0);
        if takes_puts {
            save(&mut stage, 1, SMALL, 1);
        }
        stage.restart();
        stage.pass_ms(3000);
        assert_eq!(stage.master.status().objects, 2 + u64::from(takes_puts));

        swap(&mut stage, 0, original);
        let second = if takes_puts { stage.find(1) == Found::Hidden } else { stage.hits(1..2) == 1 };
        assert!(second && stage.find(0) == Found::Miss && stage.hits(2..6) == 4, "{takes_puts}");
    }
}

#[test]
fn a_damaged_disk_keeps_its_id_and_its_misses_through_restarts_and_can_be_drained() {
    let mut stage = Stage::with_nodes(1);
    on_a_damaged_clone(&mut stage);
    for _ in 0..2 {
        let file = stop(&mut stage, 0);
        assert_eq!(start(&mut stage, file), 0);
        assert!((0..4).all(|key| stage.find(key) == Found::Miss) && stage.hits(4..6) == 2);
    }
    assert_eq!((stage.master.status().totals.lost, stage.namespace(0).objects), (4, 2));
    stage.put(0);

    stage.add_node(1.into());
    stage.admin(AdminRequest::Drain { namespace: 0.into(), on: true });
    stage.pass_ms(3000);
    assert_eq!((stage.namespace(0).used, stage.namespace(1).objects, stage.hits(0..6)), (0, 3, 3));
}

#[test]
fn a_damaged_copy_that_has_another_is_dropped_and_made_again() {
    let mut stage = Stage::with_nodes(2);
    save(&mut stage, 0, 1000, 2);
    rot(&mut stage, 0, 0..1);
    stage.pass_ms(3000);
    assert_eq!((readable_copies(&mut stage, 0), stage.master.catalog().records()), (2, 2));
}

/// B2301. Such an object misses already, and no repair could bring it back.
#[test]
fn an_object_whose_last_copy_is_damaged_is_not_listed_as_a_copy_short() {
    let mut stage = Stage::with_nodes(1);
    (0..3).for_each(|key| save(&mut stage, key, 1000, 1));
    rot(&mut stage, 0, 0..3);
    let is_listed = |stage: &Stage| stage.master.status().problems.iter().any(|it| it.kind == "copies_short");
    assert!(stage.find(0) == Found::Miss && !is_listed(&stage));
    (0..3).for_each(|key| remove(&mut stage, key));
    assert!(!is_listed(&stage));
}
