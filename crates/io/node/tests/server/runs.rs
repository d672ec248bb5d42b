//! A reader of a run gets its own range of blocks and no byte more, though it checks nothing itself.

use std::ops::Range;

use kvkeep_protocol::{
    Shape,
    data::{ChunkHeader, FromNode, Refusal, ToNode, Write},
    mount::{NodeMessage, NodeOrder},
    objects::CopyAt,
};

use crate::rig::*;

const SHAPES: [Shape; 5] = [
    Shape { block_size: 1, blocks: 256 },
    Shape { block_size: 4097, blocks: 256 },
    Shape { block_size: 9000, blocks: 7 },
    Shape { block_size: 112 << 10, blocks: 24 },
    Shape { block_size: 630 << 10, blocks: 6 },
];

fn read_range(peer: &mut Peer, write: &Write, range: Range<usize>) {
    let mut read = read_of(write);
    read.blocks = write.blocks.slice(range.clone());
    let size = write.blocks.block_size as usize;
    assert!(peer.read(read).unwrap() == body(write)[range.start * size..range.end * size], "wrong bytes");
}

#[test]
fn ranges_come_from_the_drive_and_from_ram_and_a_wrong_digest_from_neither() {
    for dir in both_kinds() {
        let mut rig = Rig::open(&dir.path().join("disk"));
        let peer = &mut rig.connect();
        for shape in SHAPES {
            let (write, count) = (rig.grant_run(0, shape), usize::from(shape.blocks));
            assert_eq!(peer.write(&write, &body(&write)), Ok(()));
            for _ in 0..4 {
                let mut wrong = read_of(&write);
                wrong.blocks = write.blocks.slice(2..3);
                wrong.blocks.first = 3;
                assert_eq!(peer.read(wrong), Err(Refusal::Absent));
                [0..count, 0..1, 2..5, count - 1..count].into_iter().for_each(|range| read_range(peer, &write, range));
            }
        }
    }
}

#[test]
fn nothing_is_sent_of_a_range_whose_last_digest_is_wrong() {
    let [dir, _] = both_kinds();
    let mut rig = Rig::open(&dir.path().join("disk"));
    let (mut write, peer) = (rig.grant_run(0, SHAPES[3]), &mut rig.connect());
    assert_eq!(peer.write(&write, &body(&write)), Ok(()));
    write.blocks.keys[23] = 99.into();
    let id = ask_for(peer, &write);
    assert_eq!(peer.hear().unwrap().0, FromNode::Ended(id, Err(Refusal::Absent)));
}

#[test]
fn a_chunk_longer_than_its_block_ends_the_write_and_not_the_session() {
    let [dir, _] = both_kinds();
    let mut rig = Rig::open(&dir.path().join("disk"));
    let (write, peer) = (rig.grant_run(0, SHAPES[2]), &mut rig.connect());
    let id = peer.open_write(&write).unwrap();
    peer.send_chunk(id, &write.blocks, 0, &body(&write));
    let long = vec![1; CHUNK as usize];
    peer.send(&ToNode::Chunk(ChunkHeader::new(id, &write.blocks, 1, &long)), &long).unwrap();
    assert_eq!(peer.verdict(), Err(Refusal::Malformed));
    let write = rig.grant_run(0, SHAPES[2]);
    assert_eq!(peer.write(&write, &body(&write)), Ok(()));
}

#[test]
fn a_run_is_copied_to_another_node_and_moved_within_its_disk() {
    let [one, other] = both_kinds();
    let mut rigs = [&one, &other].map(|dir| Rig::open(&dir.path().join("disk")));
    for shape in SHAPES {
        let original @ Write { blocks, grant } = &rigs[0].grant_run(0, shape);
        assert_eq!(rigs[0].connect().write(original, &body(original)), Ok(()));
        for rig in &mut rigs {
            let grant_for_copy = sealed(blocks, rig.grant_run(8 << 20, shape).grant);
            let copy = Write { blocks: blocks.clone(), grant: grant_for_copy.clone() };
            let sources = vec![CopyAt {
                rack: Default::default(),
                namespace: grant.namespace,
                address: grant.address.clone(),
                generation: grant.generation,
            }];
            rig.order(NodeOrder::Copy { tenant: tenant(), blocks: blocks.clone(), sources, grant: grant_for_copy });
            assert!(matches!(rig.next_message(), NodeMessage::Copied { durable: true, .. }));
            assert!(rig.connect().read(read_of(&copy)) == Ok(body(original)));
        }
    }
}
