//! Which requests the primary takes when a client changes its way there.

use kvkeep_protocol::{
    ConnectionId, RequestId, TenantId,
    objects::Request,
    relay::{RelayedRequest, Route},
};

fn takes(route: &mut Route, is_relayed: bool, id: u64, request: Request) -> bool {
    let (id, client) = (RequestId(id), ConnectionId(1));
    if is_relayed {
        route.came_via(
            &"b:1".into(),
            &RelayedRequest { client, tenant: TenantId::of("acme"), ticket: client, id, request },
        )
    } else {
        route.came_directly(id, &request)
    }
}

#[test]
fn a_request_that_the_other_way_has_overtaken_is_dropped_unless_it_is_an_abort() {
    let remove = || Request::Remove { key: 1.into(), object: None };
    for is_relayed in [false, true] {
        let mut route = Route::default();
        assert!(takes(&mut route, is_relayed, 1, remove()));
        assert!(takes(&mut route, !is_relayed, 4, remove()));
        assert!(!takes(&mut route, is_relayed, 2, remove()));
        assert!(takes(&mut route, is_relayed, 3, Request::Abort(Vec::new())));
        assert_eq!(route.via.is_some(), !is_relayed, "replies keep to the new way");
        assert!(takes(&mut route, is_relayed, 5, remove()));
    }
}
