//! Keeps are declined only at a limit that is their own, and hold up nobody else.

use kvkeep_protocol::{ConnectionId, Principal, TenantId};

use super::*;
use crate::prompts::LENT;

fn save_to_keep(stage: &mut Stage, key: u128) {
    let put = Reserve { own_disk: Some(LENT.into()), will_keep: true, ..stage.wanted(key, SMALL) };
    stage.save(CLIENT, &put);
}

/// B764.
#[test]
fn saves_that_cross_the_nodes_bound_together_are_all_kept() {
    let mut stage = Stage::with_nodes(1);
    stage.lend();
    (0..30).for_each(|key| save_to_keep(&mut stage, key));
    assert_eq!((keep(&mut stage, 0..30, 600), stage.namespace(0).objects), (vec![(Yes, 30)], 16));
}

/// B1575.
#[test]
fn a_lender_leaves_another_tenant_its_room_for_keeps_on_the_nodes() {
    let (mut stage, other) = (Stage::with_nodes(3), ConnectionId(3));
    stage.master.connected(other, Principal::Tenant(TenantId::of("other")));
    stage.lent.push(LENT.into());
    stage.add_disk(LENT.into(), 320 * 4096, 1000);
    for (tenant, blocks) in [(tenant(), 400), (TenantId::of("other"), 32)] {
        stage.admin(AdminRequest::SetQuota { tenant, bytes: Some(blocks * 4096) });
    }
    for key in 0..100 {
        save_to_keep(&mut stage, key);
        assert_eq!(keep(&mut stage, key..key + 1, 600), [(Yes, 1)]);
    }
    for key in 0..8 {
        let put = Reserve { will_keep: true, ..stage.wanted(key, SMALL) };
        stage.save(other, &put);
    }
    assert_eq!(stage.try_ask(other, request(0..8, 600)), Some(Reply::Kept(vec![(Yes, 8)])));
}

/// B762.
#[test]
fn a_put_is_refused_at_once_while_keeps_fill_a_lowered_record_limit() {
    let mut stage = Stage::with_nodes(1);
    put_and_keep(&mut stage, 0..16, 20);
    stage.configure = |config| config.max_records = 12;
    stage.restart();
    let put = stage.wanted(100, SMALL);
    assert_eq!(stage.reserve(CLIENT, &put), Reserved::Refused(NoRoom::Pinned));
    stage.pass_ms(25_000);
    stage.put(100);
}

/// B1743 and B1946. The nodes may keep 48 blocks, and the two quotas are equal.
#[test]
fn a_lent_disk_stops_no_extension_and_once_it_has_left_each_tenant_has_its_part_of_the_nodes() {
    for is_forgotten in [false, true] {
        let (mut stage, other) = (Stage::with_nodes(3), ConnectionId(3));
        stage.master.connected(other, Principal::Tenant(TenantId::of("other")));
        for tenant in [tenant(), TenantId::of("other")] {
            stage.admin(AdminRequest::SetQuota { tenant, bytes: Some(180 * 4096) });
        }
        put_and_keep(&mut stage, 0..20, 600);
        stage.lent.push(LENT.into());
        stage.add_disk(LENT.into(), 320 * 4096, 1000);
        assert_eq!(keep(&mut stage, 0..20, 1200), [(Yes, 20)]);
        stage.node(LENT).beating = false;
        stage.pass_ms(12_000);
        is_forgotten.then(|| stage.admin(AdminRequest::Forget(LENT.into())));
        (20..45).for_each(|key| _ = stage.put(key));
        assert_eq!((stage.keep(0..45), own(&stage).keep_limit), (24, 24 * 4096));
        for key in 0..24 {
            let put = Reserve { will_keep: true, ..stage.wanted(key, SMALL) };
            stage.save(other, &put);
        }
        assert_eq!(stage.try_ask(other, request(0..24, 600)), Some(Reply::Kept(vec![(Yes, 24)])));
    }
}

/// B1946.
#[test]
fn a_tenant_whose_lender_has_left_leaves_a_smaller_quota_its_room_for_keeps() {
    for is_forgotten in [false, true] {
        let (mut stage, other) = (Stage::with_nodes(3), ConnectionId(3));
        stage.master.connected(other, Principal::Tenant(TenantId::of("other")));
        stage.lent.push(LENT.into());
        stage.add_disk(LENT.into(), 320 * 4096, 1000);
        for (tenant, blocks) in [(tenant(), 400), (TenantId::of("other"), 32)] {
            stage.admin(AdminRequest::SetQuota { tenant, bytes: Some(blocks * 4096) });
        }
        stage.nodes.remove(&LENT.into());
        stage.pass_ms(12_000);
        is_forgotten.then(|| stage.admin(AdminRequest::Forget(LENT.into())));
        (0..60).for_each(|key| _ = stage.put(key));
        assert_eq!(stage.keep(0..60), 40);
        for key in 0..8 {
            let put = Reserve { will_keep: true, ..stage.wanted(key, SMALL) };
            stage.save(other, &put);
        }
        assert_eq!(stage.try_ask(other, request(0..8, 600)), Some(Reply::Kept(vec![(Yes, 8)])));
    }
}
