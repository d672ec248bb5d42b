//! What a node says of the objects that it serves most, and of copies that nobody reads.

use kvkeep_node::Effect;
use kvkeep_protocol::{
    KeyDigest,
    mount::{NodeMessage, NodeOrder},
};

use crate::rig::*;

fn beat(rig: &mut Rig) {
    rig.pass(200);
    rig.node.tick(rig.now);
}

fn most_read(rig: &mut Rig, percent: u8, least_reads: u16) -> Vec<(KeyDigest, u16)> {
    rig.order(NodeOrder::NameMostRead { percent, least_reads });
    let named = rig.sent().into_iter().filter_map(|message| match message {
        NodeMessage::MostRead(objects) => Some(objects),
        _ => None,
    });
    named.flatten().map(|(_, key, reads)| (key, reads)).collect()
}

#[test]
fn the_most_read_come_first_within_the_share_asked_for_and_fade() {
    let mut rig = Rig::open(1 << 20);
    let writes = [0, 1, 2].map(|block| rig.put(block, 4000));
    let key = |at: usize| writes[at].blocks.keys[0];
    for (write, reads) in writes.iter().zip([2, 30, 20]) {
        (0..reads).for_each(|_| rig.get(write).unwrap());
    }
    beat(&mut rig);
    assert_eq!(most_read(&mut rig, 1, 4), [(key(1), 28)]);
    assert_eq!(most_read(&mut rig, 50, 4), [(key(2), 19), (key(1), 14)]);
    (0..150).for_each(|_| beat(&mut rig));
    assert_eq!(most_read(&mut rig, 50, 0), []);
}

#[test]
fn a_scan_of_small_objects_names_none() {
    let mut rig = Rig::open(1 << 20);
    let [small, large] = [(0, 4000), (1, 40_000)].map(|(block, size)| rig.put(block, size));
    [&small, &large].into_iter().for_each(|write| rig.get(write).unwrap());
    assert_eq!(most_read(&mut rig, 50, 0), [(large.blocks.keys[0], 1)]);
}

#[test]
fn a_copy_from_another_node_is_reported_once_when_its_reads_stop() {
    let mut rig = Rig::open(1 << 20);
    rig.put(0, 1000);
    let write = rig.grant(1, 1000);
    let (blocks, grant) = (write.blocks.clone(), write.grant.clone());
    rig.order(NodeOrder::Copy { tenant: TENANT, blocks, sources: Vec::new(), grant });
    let [Effect::Copy(order)] = &rig.node.take_effects()[..] else { panic!() };
    rig.write(&write).unwrap();
    rig.node.finish_copy(order, true);
    let unread_in = |rig: &mut Rig, seconds| {
        (0..5 * seconds).for_each(|_| beat(rig));
        Vec::from_iter(rig.sent().into_iter().filter(|message| matches!(message, NodeMessage::Unread(_))))
    };
    assert_eq!(unread_in(&mut rig, 8), []);
    rig.get(&write).unwrap();
    assert_eq!(unread_in(&mut rig, 8), []);
    assert_eq!(unread_in(&mut rig, 30), [NodeMessage::Unread(vec![(TENANT, write.blocks.keys[0])])]);
}
