//! The standbys know which copies are spares.

use kvkeep_protocol::control::ToMaster;

use super::*;

#[test]
fn spares_are_still_the_first_to_go_after_a_handover() {
    hand_over_with_spares(Stage::with_nodes(1));
}

#[test]
fn spares_are_known_after_a_handover_at_the_first_level_too() {
    hand_over_with_spares(Stage::new(1, |config| config.release.level = Default::default()));
}

fn hand_over_with_spares(stage: Stage) {
    let mut group = Group::around(stage);
    for key in 0..20 {
        let put = group.stage.wanted(key, SMALL);
        let Reserved::Granted(grants) = group.stage.reserve(CLIENT, &put) else { panic!() };
        group.stage.commit(CLIENT, &put, &grants);
    }
    group.stage.add_node(1.into());
    group.stage.node(0).most_read = (0..20).map(|key| (key, 100)).collect();
    group.stage.node(0).load.send = used(200);
    group.pass(10, |_| {});
    assert_eq!([0, 1].map(|disk| group.stage.namespace(disk).objects), [20, 20]);

    group.stage.send(OPERATOR, ToMaster::Admin(RequestId(1), AdminRequest::HandOver(Some(STANDBYS[FAR].into()))));
    group.pass(3, |_| {});
    // With its spares a tenant may pass its quota by an eighth.
    let quota = AdminRequest::SetQuota { tenant: tenant(), bytes: Some(24 * 4096) };
    let successor = &mut group.standbys[FAR].master;
    assert!(successor.announced().leads.is_some());
    successor.connected(OPERATOR, Principal::Operator);
    successor.receive(Time(group.stage.now), OPERATOR, ToMaster::Admin(RequestId(2), quota));
    group.pass(1, |_| {});
    assert_eq!([0, 1].map(|disk| group.stage.namespace(disk).objects), [20, 7]);
}
