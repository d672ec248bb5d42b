//! What a master refuses, once its log names other groups.

use kvkeep_protocol::{
    ClusterId,
    admin::{AdminReply, AdminRequest, NotedGroup},
};

use crate::stage::*;

#[test]
fn a_purge_is_refused_unless_its_caller_lists_every_group_in_use() {
    let mut stage = Stage::with_nodes(1);
    let [own, second, third] =
        [stage.master.status().cluster.unwrap(), ClusterId::from(2 << 64), ClusterId::from(3 << 64)];
    let note = |stage: &mut Stage, id, is_retired| {
        assert_eq!(stage.admin(AdminRequest::NoteGroup(NotedGroup { id, is_retired })), AdminReply::Done);
    };
    [own, second, third].into_iter().for_each(|id| note(&mut stage, id, false));
    let purges = |stage: &mut Stage, key, listed: Option<&[ClusterId]>| {
        stage.put(key);
        let AdminReply::Ticket(ticket) = stage.admin(AdminRequest::TakeTicket) else { panic!() };
        let requests = match listed {
            Some(listed) => vec![AdminRequest::PurgeAmong(tenant(), ticket, listed.to_vec())],
            None => vec![AdminRequest::Purge(tenant()), AdminRequest::PurgeOnce(tenant(), ticket)],
        };
        let done = requests.into_iter().filter(|request| stage.admin(request.clone()) == AdminReply::Done).count() > 0;
        assert_eq!(stage.hits(key..key + 1), usize::from(!done));
        done
    };
    assert!(!purges(&mut stage, 1, None));
    assert!(!purges(&mut stage, 2, Some(&[own, second])));
    assert!(!purges(&mut stage, 3, Some(&[own, third, ClusterId::from(4 << 64)])));
    assert!(purges(&mut stage, 4, Some(&[third, own, second])));

    note(&mut stage, third, true);
    stage.restart();
    assert!(!purges(&mut stage, 5, None));
    assert!(!purges(&mut stage, 6, Some(&[own, third])));
    assert!(purges(&mut stage, 7, Some(&[own, second])));
    note(&mut stage, second, true);
    assert!(purges(&mut stage, 8, None));
}
