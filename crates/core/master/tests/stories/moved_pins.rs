//! Pins outlast new disks and drains.

use kvkeep_protocol::{ConnectionId, Principal, TenantId, admin::AdminRequest, objects::*};

use crate::stage::*;

/// B1652.
#[test]
fn more_nodes_end_no_pin() {
    let mut stage = Stage::new(0, |config| config.max_records = 1000);
    stage.add_disk(0.into(), 10_000 * 4096, 1 << 16);
    stage.admin(AdminRequest::SetQuota { tenant: tenant(), bytes: Some(5000 * 4096) });
    for key in 0..350 {
        let pinned = Reserve { pin: true, ..stage.wanted(key, SMALL) };
        stage.save(CLIENT, &pinned);
    }
    stage.add_disk(1.into(), 10_000 * 4096, 1 << 16);
    stage.pass_ms(2000);
    stage.flood(3000);
    assert_eq!((stage.pinned_bytes(), stage.hits(0..350)), (350 * 4096, 350));
}

/// B1653.
#[test]
fn a_lent_disks_pins_are_drained_to_disks_that_may_hold_them() {
    // Either the full node has room for pins, or else the other lender does.
    for (node, lender) in [(1000, 160), (100, 1000)] {
        let mut stage = Stage::with_nodes(0);
        stage.add_disk(0.into(), node * 4096, 1 << 16);
        (node > lender).then(|| stage.flood(3000));
        stage.lent.extend([8, 9].map(kvkeep_protocol::NamespaceId::from));
        stage.add_disk(9.into(), 1000 * 4096, 1 << 16);
        for key in 0..140 {
            let pinned = Reserve { pin: true, own_disk: Some(9.into()), ..stage.wanted(key, SMALL) };
            stage.save(CLIENT, &pinned);
        }
        stage.add_disk(8.into(), lender * 4096, 1 << 16);
        stage.admin(AdminRequest::Drain { namespace: 9.into(), on: true });
        stage.pass_ms(10_000);
        assert_eq!((stage.namespace(9).objects, stage.pinned_bytes(), stage.hits(0..140)), (0, 140 * 4096, 140));
    }
}

/// B1604.
#[test]
fn a_drain_leaves_a_quarter_of_each_disk_free_of_keeps() {
    let mut stage = Stage::with_nodes(0);
    (0..2u128).for_each(|disk| stage.add_disk(disk.into(), 1000 * 4096, 1 << 16));
    (0..400).for_each(|key| _ = stage.put(key));
    assert_eq!(stage.keep(0..400), 400);
    stage.flood(4000);
    stage.add_disk(2.into(), 100 * 4096, 1 << 16);
    stage.admin(AdminRequest::Drain { namespace: 0.into(), on: true });
    stage.pass_ms(20_000);
    assert_eq!((stage.namespace(0).objects, stage.hits(0..400)), (0, 400));
    assert!((0..400).filter(|&key| stage.homes(key) == [2.into()]).count() <= 75);
}

/// B1657.
#[test]
fn a_lender_that_returns_takes_back_its_copies_of_pins_and_none_ends() {
    let mut stage = Stage::with_nodes(0);
    stage.lent.push(9.into());
    [0u128, 1, 2, 9]
        .into_iter()
        .for_each(|disk| stage.add_disk(disk.into(), if disk == 9 { 1000 } else { 200 } * 4096, 1 << 16));
    stage.on_one_host(|stage| {
        for key in 0..140 {
            let pinned = Reserve { pin: true, copies: 2, own_disk: Some(9.into()), ..stage.wanted(key, SMALL) };
            stage.save(CLIENT, &pinned);
        }
    });
    stage.node(9).beating = false;
    stage.pass_ms(15_000);
    assert_eq!(stage.master.status().totals.copied, 140);
    stage.node(9).beating = true;
    stage.restart_node(9.into());
    stage.pass_ms(10_000);
    assert_eq!((stage.pinned_bytes(), stage.master.status().totals.copied), (280 * 4096, 140));
    assert!((0..140).all(|key| stage.homes(key).len() == 2));
}

/// B1657.
#[test]
fn keeps_are_drained_off_a_lent_disk_only_as_far_as_they_fit_beside_another_tenants_pins() {
    let (mut stage, client, other) = (Stage::with_nodes(0), ConnectionId(3), TenantId::of("other"));
    stage.master.connected(client, Principal::Tenant(other));
    stage.add_disk(0.into(), 400 * 4096, 1 << 16);
    for key in 0..100 {
        let pinned = Reserve { pin: true, ..stage.wanted(key, SMALL) };
        stage.save(client, &pinned);
    }
    stage.lent.push(9.into());
    stage.add_disk(9.into(), 1000 * 4096, 1 << 16);
    for key in 0..350 {
        let put = Reserve { own_disk: Some(9.into()), ..stage.wanted(key, SMALL) };
        stage.save(CLIENT, &put);
    }
    assert_eq!(stage.keep(0..350), 350);
    stage.admin(AdminRequest::Drain { namespace: 9.into(), on: true });
    for _ in 0..2 {
        stage.pass_ms(15_000);
        assert_eq!((stage.hits(0..350), stage.master.catalog().pins().held_by(other).records), (350, 100));
        assert_eq!(stage.namespace(9).objects, 150);
        assert!(stage.master.status().problems.iter().any(|it| it.message.contains("kept")));
        stage.restart();
    }
    stage.add_disk(1.into(), 400 * 4096, 1 << 16);
    stage.pass_ms(15_000);
    assert_eq!((stage.hits(0..350), stage.master.catalog().pins().held_by(other).records), (350, 100));
    assert_eq!(stage.namespace(9).objects, 0);
}

/// B1977 and B2045.
#[test]
fn a_put_that_does_not_fit_among_its_lenders_own_pins_goes_to_a_node() {
    for (blocks, is_full) in (5600..6300).step_by(100).flat_map(|it| [(it, false), (it, true)]) {
        let mut stage = Stage::with_nodes(0);
        stage.add_disk(0.into(), 20_000 * 4096, 1 << 16);
        for key in (2000..4000).filter(|_| is_full) {
            let put = stage.wanted(key, 16 * 4096 - 96);
            stage.save(CLIENT, &put);
        }
        stage.lent.push(9.into());
        stage.add_disk(9.into(), 8000 * 4096, 1 << 16);
        for key in 0..400 {
            let size = if key < 28 { 256 } else { 16 } * 4096 - 96;
            let put = Reserve { pin: key < 28 && key % 4 == 0, own_disk: Some(9.into()), ..stage.wanted(key, size) };
            stage.save(CLIENT, &put);
        }
        let large = Reserve { own_disk: Some(9.into()), hold_ms: 10_000, ..stage.wanted(1000, blocks * 4096 - 96) };
        let mut answers = (0..100).map(|_| (stage.pass_ms(100), stage.reserve(CLIENT, &large)).1);
        let answer = answers.find(|it| *it != Reserved::Later);
        assert!(matches!(answer, Some(Reserved::Granted(_))), "{answer:?} for {blocks} blocks, {is_full}");
        assert_eq!(stage.pinned_bytes(), 7 * 256 * 4096);
    }
}

#[test]
fn a_put_that_does_not_fit_among_the_pins_of_the_only_disk_is_answered() {
    let mut stage = Stage::with_nodes(1);
    stage.node(0).mount.disk.write_budget = Some(0);
    stage.restart_node(0.into());
    stage.lent.push(9.into());
    stage.add_disk(9.into(), 8000 * 4096, 1 << 16);
    for key in 0..400 {
        let size = if key < 28 { 256 } else { 16 } * 4096 - 96;
        let put = Reserve { pin: key < 28 && key % 4 == 0, own_disk: Some(9.into()), ..stage.wanted(key, size) };
        stage.save(CLIENT, &put);
    }
    let large = Reserve { own_disk: Some(9.into()), hold_ms: 10_000, ..stage.wanted(1000, 5600 * 4096 - 96) };
    let mut answers = (0..20).map(|_| (stage.pass_ms(100), stage.reserve(CLIENT, &large)).1);
    assert_eq!(answers.find(|it| *it != Reserved::Later), Some(Reserved::Declined));
}
