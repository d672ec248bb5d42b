//! Prompts with rings and repeats, and very long ones. None may hold up the primary.

use kvkeep_protocol::{admin::AdminRequest, objects::*};

use crate::{prompts::LENT, stage::*};

fn block_after(stage: &mut Stage, parent: u128, key: u128) -> Reserve {
    let mut block = stage.wanted(key, SMALL);
    block.objects[0].link = Some(Link { parent: Some(parent.into()), depth: 1, is_last: true });
    block
}

/// B1301.
#[test]
fn a_save_may_follow_a_ring_of_reservations_whose_disk_has_been_mounted_again() {
    for ring in [1, 2, 5] {
        let mut stage = Stage::with_nodes(1);
        for key in 0..ring {
            let block = block_after(&mut stage, (key + 1) % ring, key);
            assert!(matches!(stage.reserve(CLIENT, &block), Reserved::Granted(_)));
        }
        stage.restart_node(0.into());
        let next = block_after(&mut stage, 0, 9);
        stage.save(CLIENT, &next);
    }
}

/// B1302. The search for the pins to end takes many rounds here.
#[test]
fn a_bound_ends_a_long_chain_from_its_tail_and_spares_one_that_lies_elsewhere() {
    const LENGTH: u128 = 20_000;
    let mut stage = Stage::with_nodes(3);
    stage.lent.push(LENT.into());
    stage.add_disk(LENT.into(), 1 << 32, 1 << 20);
    for (head, on_nodes) in [(0, 0), (1_000_000, 40)] {
        for key in head..head + on_nodes {
            let block = Reserve { pin: true, avoid: vec![2.into()], ..stage.prompt(key..key + 1, 1, SMALL) };
            stage.save(CLIENT, &block);
        }
        for first in (head + on_nodes..head + LENGTH).step_by(1000) {
            let part = stage.prompt(first..first + 1000, 1, SMALL);
            stage.offer(&Reserve { pin: true, own_disk: Some(LENT.into()), ..part });
        }
        stage.pass_ms(2000);
    }
    assert_eq!(u128::from(stage.pinned_bytes() / 4096), 2 * LENGTH + 40);
    stage.set_beating(&[2.into()], false);
    stage.admin(AdminRequest::Forget(2.into()));
    stage.pass_ms(10_000);
    assert_eq!(u128::from(stage.pinned_bytes() / 4096), LENGTH + 32);
}

/// B1201. Workers that were restored from one checkpoint may draw the same id.
#[test]
fn a_commit_is_saved_only_if_its_own_run_was_stored() {
    for (keys, hides) in [(2..4, false), (1..3, true)] {
        let mut stage = Stage::with_nodes(3);
        let (first, mut second) = (stage.prompt(0..2, 2, SMALL), stage.prompt(keys, 2, SMALL));
        second.objects[0].identity.object = first.objects[0].identity.object;
        stage.offer(&first);
        let homes = stage.homes(0);
        stage.set_beating(&homes, !hides);
        let Reserved::Granted(grants) = stage.reserve(CLIENT, &second) else { panic!() };
        assert_eq!((stage.commit(CLIENT, &second, &grants), stage.find(2)), (Some(Committed::Gone), Found::Miss));
    }
}
