//! What a node says of the objects that it serves most.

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
