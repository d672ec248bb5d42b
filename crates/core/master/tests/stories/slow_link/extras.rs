//! The standbys know which copies are extras.

use kvkeep_protocol::control::ToMaster;

use super::*;

#[test]
fn a_successor_drops_extras_first_but_only_once_their_originals_have_opened() {
    let mut group = Group::around(Stage::with_nodes(1));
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
    // The nodes do not follow the successor here.
    let quota = AdminRequest::SetQuota { tenant: tenant(), bytes: Some(24 * 4096) };
    let successor = &mut group.standbys[FAR].master;
    assert!(successor.announced().leads.is_some());
    successor.connected(OPERATOR, Principal::Operator);
    successor.receive(Time(group.stage.now), OPERATOR, ToMaster::Admin(RequestId(2), quota));
    group.pass(1, |_| {});
    let status = group.standbys[FAR].master.status();
    assert_eq!((status.objects, status.extra_copies, status.tenants[0].quota), (20, 20, Some(24 * 4096)));

    // With its extras a tenant may pass its quota by an eighth.
    group.follow_far();
    group.pass(3, |_| {});
    assert_eq!([0, 1].map(|disk| group.stage.namespace(disk).objects), [20, 7]);
}
