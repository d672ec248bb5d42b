//! A pin ends early only if its own limit has shrunk, or a put could not otherwise fit.

use std::ops::Range;

use kvkeep_protocol::{ConnectionId, NamespaceId, Principal, TenantId, admin::AdminRequest, objects::*};

use crate::{prompts::LENT, stage::*};

const OTHER: ConnectionId = ConnectionId(3);

fn pin(stage: &mut Stage, client: ConnectionId, keys: Range<u128>, own_disk: Option<NamespaceId>) {
    for key in keys {
        let put = Reserve { pin: true, own_disk, ..stage.wanted(key, SMALL) };
        stage.save(client, &put);
    }
}

/// B1119. The lender's blocks come to the node as their disk fails, or by a drain.
#[test]
fn what_moves_off_a_lent_disk_ends_no_other_tenants_pin() {
    for (drains, is_kept) in [(false, false), (true, false), (true, true)] {
        let (mut stage, other) = (Stage::with_nodes(1), TenantId::of("other"));
        stage.master.connected(OTHER, Principal::Tenant(other));
        stage.lend();
        pin(&mut stage, OTHER, 0..16, None);
        for key in 0..10 {
            let put = Reserve { pin: !is_kept, own_disk: Some(LENT.into()), ..stage.wanted(key, SMALL) };
            stage.reserve(CLIENT, &put);
            stage.save(CLIENT, &Reserve { avoid: Vec::from_iter((!drains).then_some(LENT.into())), ..put });
            assert!(drains || stage.pinned_bytes() == 16 * 4096);
        }
        assert!(!is_kept || stage.keep(0..10) == 10);
        stage.admin(AdminRequest::Drain { namespace: LENT.into(), on: true });
        stage.pass_ms(5000);
        stage.restart();
        stage.pass_ms(1000);
        assert_eq!((stage.namespace(0).objects, stage.master.catalog().pins().held_by(other).records), (26, 16));
        assert_eq!(stage.pinned_bytes() / 4096, if is_kept { 26 } else { 16 });
    }
}

/// B1119.
#[test]
fn spares_of_pinned_objects_end_no_pin_on_a_lent_disk() {
    let mut stage = Stage::with_nodes(0);
    stage.add_disk(0.into(), 1024 * 4096, 10_000);
    pin(&mut stage, CLIENT, 0..100, None);
    stage.lend();
    pin(&mut stage, CLIENT, 200..210, Some(LENT.into()));
    stage.node(0).load.send = used(200);
    for first in (0..25).rev().map(|at| 4 * at) {
        stage.node(0).most_read = (first..first + 4).map(|key| (key, 100)).collect();
        stage.pass_ms(if first == 96 { 3000 } else { 400 });
    }
    assert!(stage.namespace(LENT).objects > 50, "{}", stage.namespace(LENT).objects);
    assert_eq!(stage.pinned_bytes(), 110 * 4096);
    stage.master.snapshot_now();
    stage.pass_ms(100);
    stage.restart();
    stage.pass_ms(1000);
    assert_eq!(stage.pinned_bytes(), 110 * 4096);
}

/// B1119.
#[test]
fn spares_of_a_lenders_pinned_objects_end_no_pin_on_the_nodes() {
    let mut stage = Stage::with_nodes(1);
    pin(&mut stage, CLIENT, 0..16, None);
    stage.lend();
    for key in 100..200 {
        let put = Reserve { own_disk: Some(LENT.into()), ..stage.wanted(key, SMALL) };
        stage.save(CLIENT, &put);
    }
    pin(&mut stage, CLIENT, 200..204, Some(LENT.into()));
    (stage.node(LENT).most_read, stage.node(LENT).load.send) = ((200..204).map(|key| (key, 100)).collect(), used(200));
    stage.pass_ms(3000);
    assert_eq!((stage.namespace(0).objects, stage.pinned_bytes()), (20, 20 * 4096));
}

/// B1119.
#[test]
fn a_reboot_ends_pins_only_for_a_put_that_does_not_fit_beside_them() {
    let mut stage = Stage::with_nodes(1);
    (1..4u128).for_each(|node| stage.add_disk(node.into(), 256 * 4096, 1000));
    for key in 0..56 {
        let put = Reserve { pin: true, avoid: (1..4).map(Into::into).collect(), ..stage.wanted(key, SMALL) };
        stage.save(CLIENT, &put);
    }
    stage.set_beating(&[1, 2, 3].map(Into::into), false);
    stage.pass_ms(30_000);
    stage.flood(200);
    let too_large = stage.wanted(100, 40 * SMALL);
    assert_eq!(stage.reserve(CLIENT, &too_large), Reserved::Refused(NoRoom::Pinned));
    stage.pass_ms(1000);
    assert_eq!((stage.hits(0..56), stage.pinned_bytes()), (56, 56 * 4096));

    let large = stage.wanted(100, 12 * SMALL);
    assert_eq!(stage.reserve(CLIENT, &large), Reserved::Later);
    stage.pass_ms(200);
    stage.save(CLIENT, &large);
    assert_eq!(stage.pinned_bytes(), 48 * 4096);
}

/// B752.
#[test]
fn keeps_leave_a_quarter_of_the_last_disk_while_the_others_have_only_just_died() {
    let mut stage = Stage::with_nodes(5);
    let dead = [1, 2, 3, 4].map(Into::into);
    stage.set_beating(&dead, false);
    let kept = (0..64).take_while(|&key| (stage.put(key), stage.keep(key..key + 1)).1 == 1).count();
    stage.pass_ms(20_000);
    let large = stage.wanted(100, 12 * SMALL);
    stage.save(CLIENT, &large);
    assert_eq!((kept, stage.hits(0..48)), (48, 48));
}

/// B752.
#[test]
fn one_save_can_keep_up_to_the_limit_on_unequal_disks() {
    let mut stage = Stage::with_nodes(2);
    stage.add_disk(2.into(), 1024 * 4096, 10_000);
    let prompt = stage.prompt(0..288, 1, SMALL);
    stage.offer(&Reserve { will_keep: true, avoid: vec![2.into()], ..prompt });
    assert_eq!(stage.keep(0..288), 288);
}

/// B1500.
#[test]
fn a_lender_that_sends_every_buffer_again_keeps_its_new_blocks_on_the_nodes() {
    let mut stage = Stage::with_nodes(1);
    stage.lend();
    for end in 1..=16 {
        let prompt = stage.prompt(0..end, 1, SMALL);
        stage.offer(&Reserve { will_keep: true, own_disk: Some(LENT.into()), ..prompt });
        assert_eq!((u128::from(stage.keep(0..end)), stage.namespace(LENT).objects), (end, 0));
    }
}

/// B1501.
#[test]
fn a_kept_tail_does_not_follow_its_head_onto_another_workers_disk() {
    let mut stage = Stage::with_nodes(3);
    stage.lend();
    let (head, tail) = (stage.prompt(0..2, 1, SMALL), stage.prompt(2..12, 1, SMALL));
    stage.offer(&Reserve { own_disk: Some(LENT.into()), ..head });
    stage.offer(&Reserve { will_keep: true, ..tail });
    assert_eq!((stage.namespace(LENT).objects, stage.keep(0..12), stage.namespace(LENT).objects), (2, 12, 0));
}

/// B1502.
#[test]
fn a_hidden_prompt_that_is_pinned_again_at_the_limit_keeps_its_pin() {
    let mut stage = Stage::with_nodes(3);
    stage.admin(AdminRequest::SetQuota { tenant: tenant(), bytes: Some(16 * 4096) });
    for _ in 0..2 {
        let prompt = stage.prompt(0..4, 1, SMALL);
        stage.offer(&Reserve { pin: true, ..prompt });
        assert_eq!((stage.hits(0..4), stage.pinned_bytes()), (4, 4 * 4096));
        let homes = stage.homes(0);
        stage.set_beating(&homes, false);
    }
}

/// B1508.
#[test]
fn a_disk_that_has_been_replaced_makes_no_room_for_keeps_and_takes_none() {
    let mut stage = Stage::with_nodes(3);
    (0..30).for_each(|key| _ = stage.put(key));
    assert_eq!(stage.keep(0..30), 30);
    let (lost, old) = (stage.namespace(0).objects, stage.nodes.remove(&0.into()).unwrap());
    stage.add_node(3.into());
    stage.node(3).mount.disk = old.mount.disk;
    stage.set_beating(&[3.into()], false);
    stage.pass_ms(12_000);
    stage.restart_node(3.into());
    stage.set_beating(&[3.into()], true);
    assert!(stage.namespace(0).departed && lost > 0);
    (100..200).for_each(|key| _ = stage.put(key));
    assert_eq!(u64::from(stage.keep(100..200)), 48 - 30 + lost);
    assert_eq!(stage.master.status().tenants[0].keep_limit, 48 * 4096);
}

/// B1604.
#[test]
fn a_keep_that_a_small_rack_has_no_room_for_is_declined_and_not_put_in_one_rack() {
    let mut stage = Stage::with_nodes(10);
    for node in 0..10 {
        stage.node(node).mount.rack = Some((node / 9).to_string());
        stage.restart_node(node.into());
    }
    for key in 0..70 {
        let put = Reserve { copies: 2, will_keep: true, ..stage.wanted(key, SMALL) };
        assert!(stage.save(CLIENT, &put).iter().any(|grant| grant.namespace == 9.into()), "{key}");
        assert_eq!(stage.keep(key..key + 1) == 1, key < 48);
    }
}
