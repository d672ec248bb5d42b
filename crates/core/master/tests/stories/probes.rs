//! What a master tells a client that is choosing among groups.

use kvkeep_protocol::{admin::AdminRequest, footprint, limits::MAX_PROBED_KEYS, objects::*};

use crate::stage::*;

fn probe(stage: &mut Stage, keys: impl IntoIterator<Item = u128>) -> Probed {
    let reply = stage.try_ask(CLIENT, Request::Probe(keys.into_iter().map(Into::into).collect()));
    let Some(Reply::Probed(probed)) = reply else { panic!("{reply:?}") };
    probed
}

#[test]
fn a_probe_counts_leading_keys_and_is_no_lookup() {
    let mut stage = Stage::with_nodes(1);
    (0..10).for_each(|key| _ = stage.put(key));
    let before = stage.master.status().totals;
    let cases: [(&[u128], u8); 5] = [
        (&[], 0),
        (&[99, 0], 0),
        (&[0, 3, 99, 4], 2),
        (&[0, 1, 2, 3, 4, 99, 6], 5),
        (&[0, 1, 2, 3, 4, 5, 6, 9, 99], 8),
    ];
    for (keys, held) in cases {
        assert_eq!(probe(&mut stage, keys.iter().copied()).held, held, "{keys:?}");
    }
    assert_eq!(stage.master.status().totals, before);
    let too_long = Request::Probe(vec![0.into(); MAX_PROBED_KEYS + 1]);
    assert!(matches!(stage.try_ask(CLIENT, too_long), Some(Reply::Invalid(_))));
}

#[test]
fn a_probe_tells_of_recent_writes_and_leaves_out_disks_that_are_silent_or_draining() {
    let mut stage = Stage::with_nodes(3);
    let home = stage.put(1).namespace;
    stage.pass_ms(200);
    let all = probe(&mut stage, [1]);
    assert_eq!((all.held, all.capacity), (1, 3 * stage.namespace(0).capacity));
    assert!(all.recent_writes.abs_diff(footprint(SMALL)) < footprint(SMALL) / 20, "{all:?}");

    stage.nodes.get_mut(&home).unwrap().beating = false;
    let other = *stage.nodes.keys().find(|&&disk| disk != home).unwrap();
    stage.admin(AdminRequest::Drain { namespace: other, on: true });
    stage.pass_ms(20_000);
    let later = probe(&mut stage, [1]);
    assert_eq!((later.held, later.capacity), (0, all.capacity / 3));
    assert!((2 * later.recent_writes).abs_diff(all.recent_writes) < all.recent_writes / 10, "{later:?}");
}
