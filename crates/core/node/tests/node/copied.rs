//! A file knows that it is a copy, and no read error costs a copy its objects.

use kvkeep_node::{Config, Disk, Effect, Node};
use kvkeep_protocol::{
    control::{FromMaster, ToMaster},
    mount::{MountRefusal, NodeMessage, NodeOrder, Recovery},
    *,
};

use crate::rig::*;

fn says_it_is_a_copy(rig: &mut Rig, stamp: u64) -> bool {
    rig.node = Node::open(&rig.disk, Config { stamp, ..config() }).unwrap();
    mounts_as_a_copy(rig)
}

fn mounts_as_a_copy(rig: &mut Rig) -> bool {
    rig.announce();
    let Some(Effect::Send(_, ToMaster::Node(_, NodeMessage::Mount(mount)))) = rig.node.take_effects().pop() else {
        panic!("it did not mount")
    };
    mount.newest.is_copy
}

#[test]
fn a_file_is_a_copy_only_if_both_stamps_are_known_and_differ() {
    for (stored, own, is_copy) in [(1, 1, false), (1, 2, true), (1, 0, false), (0, 2, false)] {
        let mut rig = Rig::unmounted(formatted(1 << 20));
        rig.node = Node::open(&rig.disk, Config { stamp: stored, ..config() }).unwrap();
        rig.take_over();
        assert_eq!(says_it_is_a_copy(&mut rig, own), is_copy, "{stored} {own}");
    }
}

#[test]
fn a_copy_stays_one_until_it_has_stored_a_new_id() {
    let mut rig = Rig::open(1 << 20);
    assert!(says_it_is_a_copy(&mut rig, 2));
    rig.order(NodeOrder::Recover(Recovery { number: 1, id: 1 }));
    rig.flush();
    kvkeep_node::grow(&rig.disk, 2 << 20).unwrap();
    assert!(says_it_is_a_copy(&mut rig, 2));

    rig.order(NodeOrder::Refused(MountRefusal::OlderCopy));
    let (id, key) = (rig.node.namespace(), data::GrantKey([0; 16]));
    let fence = NodeOrder::Fence { mark: rig.mark(), mount: rig.mount, key, level: Level::default() };
    rig.node.on_master(rig.now, rig.connection(), FromMaster::Node(id, fence));
    flush_to(&mut rig.node, rig.now, &rig.disk);
    assert!(!says_it_is_a_copy(&mut rig, 2));
    assert_eq!((rig.node.namespace(), rig.node.former_id()), (id, Some(NAMESPACE)));
}

/// B1764.
#[test]
fn a_file_that_was_written_over_is_a_copy_unless_0_4_0_has_served_it_since() {
    for (stamp, mounts_since, is_copy) in [(0, Some(1), false), (0, Some(0), true), (0, None, true), (1, Some(1), true)]
    {
        let mut rig = Rig::unmounted(formatted(1 << 20));
        rig.mount = MountGeneration(5);
        rig.take_over();
        kvkeep_node::forge_stamp(&rig.disk, stamp).unwrap();
        rig.node = Node::open(&rig.disk, Config { stamp: 1, ..config() }).unwrap();
        rig.node.has_once_reached(1000, mounts_since.map(|since| MountGeneration(5 - since)));
        assert!(rig.node.sequence() > 1000);
        assert_eq!(mounts_as_a_copy(&mut rig), is_copy, "{stamp} {mounts_since:?}");
    }
}

/// B1015.
#[test]
fn a_copy_that_cannot_be_read_is_offered_for_adoption_and_hidden_until_it_can() {
    let mut rig = Rig::open(1 << 20);
    let [unreadable, damaged] = [0, 1].map(|block| rig.put(block, 100));
    rig.disk.write_at(damaged.grant.extents[0].offset, b"rot").unwrap();
    let body = unreadable.grant.extents[0];
    rig.disk.set_unreadable_range(body.offset..body.end());
    let copies = Generations(vec![unreadable.grant.generation, damaged.grant.generation]);
    rig.order(NodeOrder::Describe { token: 1, copies, verify: true });
    rig.flush();
    let sent = rig.sent();
    let described = sent.iter().find_map(|it| if let NodeMessage::Described(it) = it { Some(it) } else { None });
    assert!(described.unwrap().copies.iter().map(|copy| copy.generation).eq([unreadable.grant.generation]));
    assert!(matches!(sent.last(), Some(NodeMessage::Tried { is_readable: false, .. })));

    rig.disk.set_unreadable(false);
    rig.pass(2000);
    rig.flush();
    assert!(matches!(rig.sent()[..], [NodeMessage::Tried { is_readable: true, .. }]));
    assert_eq!(rig.get(&unreadable), Ok(()));
}
