//! Under overload, neither a light tenant nor a long prompt is shut out.

use kvkeep_protocol::{ConnectionId, Principal, TenantId, admin::AdminRequest, objects::*};

use crate::stage::*;

/// B1503.
#[test]
fn a_light_tenant_that_gave_up_one_save_is_not_declined_for_anothers_load() {
    let (mut stage, heavy) = (Stage::with_nodes(0), ConnectionId(3));
    stage.add_disk(0.into(), 1 << 34, 1 << 18);
    stage.master.connected(heavy, Principal::Tenant(TenantId::of("heavy")));
    let is_saved = |stage: &mut Stage| {
        let head = u128::from(stage.fresh()) * 1_000_000;
        let prompt = stage.prompt(head..head + 3, 1, SMALL);
        !stage.offer(&prompt).contains(&Reserved::Declined)
    };
    assert!((0..1000).all(|_| is_saved(&mut stage)));
    stage.node(0).load.receive = used(200);
    stage.pass_ms(6000);
    stage.try_ask(CLIENT, Request::Unsaved(Vec::new()));
    for key in 0..50 {
        let put = stage.wanted(key, 1 << 20);
        stage.save(heavy, &put);
        stage.pass_ms(200);
        assert!(is_saved(&mut stage), "{key}");
    }
}

/// B1504, which is open.
#[test]
#[should_panic = "a younger put has passed it"]
fn a_prompt_keeps_its_turn_while_its_client_asks_again_and_not_once_that_has_gone() {
    for asks_again in [true, false] {
        let mut stage = Stage::with_nodes(0);
        stage.add_disk(0.into(), 1 << 30, 1 << 18);
        stage.admin(AdminRequest::SetQuota { tenant: tenant(), bytes: Some(400 * 4096) });
        stage.flood(1000);
        let begin = |stage: &mut Stage| {
            let key = stage.fresh().into();
            let put = Reserve { hold_ms: 30_000, ..stage.wanted(key, SMALL) };
            let answer = (0..2).map(|_| stage.reserve(CLIENT, &put)).find(|it| *it != Reserved::Later);
            if let Some(Reserved::Granted(grants)) = answer { Some((put, grants)) } else { None }
        };
        let mut under_way = Vec::from_iter(std::iter::from_fn(|| begin(&mut stage)));
        let prompt = stage.prompt(0..8, 1, SMALL);
        (0..2).for_each(|_| assert_eq!(stage.reserve(CLIENT, &prompt), Reserved::Later));
        under_way.drain(..2).for_each(|(put, grants)| _ = stage.commit(CLIENT, &put, &grants));
        if asks_again {
            assert!(begin(&mut stage).is_none(), "a younger put has passed it");
            under_way.iter().for_each(|(put, grants)| _ = stage.commit(CLIENT, put, grants));
            (0..4).for_each(|_| _ = stage.offer(&prompt));
            assert_eq!(stage.hits(0..8), 8);
        } else {
            stage.pass_ms(200);
        }
        assert!(begin(&mut stage).is_some());
    }
}
