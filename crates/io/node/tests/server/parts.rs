//! A write whose parts come on several lanes at once.

use std::ops::Range;

use kvkeep_protocol::{
    Shape,
    data::{Part, Refusal, ToNode, TransferId, Write},
};
use kvkeep_test_peer::Peer;

use crate::rig::*;

/// Its blocks are no multiple of a disk block, so neighbouring parts share one.
const SHAPE: Shape = Shape { block_size: CHUNK + 1000, blocks: 12 };

fn announce(lane: &mut Peer, transfer: TransferId, chunks: &Range<u32>) {
    let at = (0..chunks.start).map(|index| SHAPE.chunk(index).bytes.len() as u64).sum();
    lane.send(&ToNode::Part(Part { transfer, first: chunks.start, count: chunks.len() as u32, at }), &[]).unwrap();
}

fn send(lane: &mut Peer, id: TransferId, write: &Write, chunks: Range<u32>) {
    let body = body(write);
    chunks.for_each(|index| lane.send_chunk(id, &write.blocks, index, &body));
}

#[test]
fn parts_on_several_lanes_make_one_durable_copy() {
    for dir in both_kinds() {
        let path = dir.path().join("disk");
        let mut rig = Rig::open(&path);
        let (write, mut lanes) = (rig.grant_run(0, SHAPE), [0, 1, 2].map(|lane| rig.join(7, lane)));
        let id = lanes[0].open_write(&write).unwrap();
        std::thread::scope(|threads| {
            for (lane, parts) in lanes.iter_mut().zip([[23..24, 0..1], [12..23, 1..2], [3..12, 2..3]]) {
                let write = &write;
                threads.spawn(move || {
                    for part in parts {
                        announce(lane, id, &part);
                        send(lane, id, write, part);
                    }
                });
            }
        });
        assert_eq!(lanes[0].verdict(), Ok(()));
        assert!(rig.connect().read(read_of(&write)) == Ok(body(&write)));
        drop(rig);
        assert!(kvkeep_node_server::audit(&path).unwrap().is_clean());
    }
}

#[test]
fn a_part_that_wakes_after_its_range_was_reused_lands_nothing() {
    for dir in both_kinds() {
        let mut rig = Rig::open(&dir.path().join("disk"));
        let (old, [mut first, mut frozen]) = (rig.grant_run(0, SHAPE), [0, 1].map(|lane| rig.join(7, lane)));
        let id = first.open_write(&old).unwrap();
        announce(&mut first, id, &(0..12));
        send(&mut first, id, &old, 0..2);
        announce(&mut frozen, id, &(12..24));
        send(&mut frozen, id, &old, 12..14);

        let new = rig.put(0, SHAPE.bytes());
        send(&mut frozen, id, &old, 14..24);
        send(&mut first, id, &old, 2..12);
        assert_eq!(first.verdict(), Err(Refusal::Fenced));
        assert_eq!((rig.get(&new), rig.get(&old)), (Ok(()), Err(Refusal::Absent)));
    }
}

#[test]
fn a_chunk_outside_any_part_ends_its_write_and_not_its_session() {
    let dir = tempfile::tempdir().unwrap();
    let mut rig = Rig::open(&dir.path().join("disk"));
    let (write, next, mut lane) = (rig.grant_run(0, SHAPE), rig.grant(0, CHUNK), rig.connect());
    let id = lane.open_write(&write).unwrap();
    announce(&mut lane, id, &(0..2));
    send(&mut lane, id, &write, 0..3);
    assert_eq!(lane.verdict(), Err(Refusal::Malformed));
    assert_eq!(lane.write(&next, &body(&next)), Ok(()));
}
