//! Any range of a run's blocks reads back, and nothing else does. These readers check nothing themselves.

use std::ops::Range;

use kvkeep_node::Disk;
use kvkeep_protocol::{
    Blocks, Shape,
    data::{Read, Refusal, Write},
    limits::{BLOCK_BYTES, CHUNK_BYTES},
    mount::NodeMessage,
};
use proptest::prelude::*;

use crate::rig::*;

struct Saved {
    write: Write,
    /// Each block's chunks as they are stored, end to end.
    stored: Vec<Vec<u8>>,
}

/// In nine extents if it has so many disk blocks, so that it takes two slots. Each chunk shrinks to so many percent.
fn save(rig: &mut Rig, shape: Shape, percent: usize) -> Saved {
    let chunk = |index: u32| {
        let length = (shape.chunk(index).bytes.len() * percent).div_ceil(100) as u32;
        Vec::from_iter((0..length).map(|at| ((at + 7919 * index).wrapping_mul(0x9E37_79B9) >> 13) as u8))
    };
    let footprint = shape.least_footprint((0..shape.chunks()).map(|index| chunk(index).len() as u64).sum());
    if footprint == shape.footprint() && percent < 100 {
        return save(rig, shape, 100);
    }
    let blocks = footprint / BLOCK_BYTES;
    let small = (blocks - 1).min(8);
    let extents = Vec::from_iter((0..small).map(|block| (2 * block, 1)).chain([(20, blocks - small)]));
    let write = rig.grant_run(&extents, shape);
    let (mut writer, mut stored) = (rig.begin(&write).unwrap(), vec![Vec::new(); shape.blocks.into()]);
    for index in 0..shape.chunks() {
        rig.write_stored(&mut writer, &write, index, &chunk(index)).unwrap();
        stored[shape.chunk(index).block].extend(chunk(index));
    }
    rig.node.finish_write(writer).unwrap();
    rig.flush();
    Saved { write, stored }
}

impl Saved {
    fn ask(&self, rig: &mut Rig, blocks: Blocks) -> Result<Vec<u8>, Refusal> {
        rig.read_as(&OWNER, &Read { blocks, ..read_of(&self.write) })
    }

    /// Panics on wrong bytes.
    fn read(&self, rig: &mut Rig, range: Range<usize>) -> Result<(), Refusal> {
        let bytes = self.ask(rig, self.write.blocks.slice(range.clone()))?;
        assert!(bytes == self.stored[range].concat(), "wrong bytes");
        Ok(())
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]
    #[test]
    fn any_range_of_any_run_reads_back_after_a_restart(
        block_size in prop_oneof![1..50u64, 4090..4100u64, 1..3 * CHUNK_BYTES as u64, Just(CHUNK_BYTES as u64)],
        blocks in prop_oneof![1..=256u64, Just(256)],
        percent in prop_oneof![Just(100usize), 1..100usize],
        ends in any::<[prop::sample::Index; 2]>(),
    ) {
        let shape = Shape { block_size, blocks: blocks.min((3 << 20) / block_size) as u16 };
        let mut rig = Rig::open(4 << 20);
        let saved = save(&mut rig, shape, percent);
        rig.restart();
        let [a, b] = ends.map(|end| end.index(shape.blocks.into()));
        prop_assert_eq!(saved.read(&mut rig, a.min(b)..a.max(b) + 1), Ok(()));
        let audit = kvkeep_node::audit(&rig.disk).unwrap();
        prop_assert_eq!((audit.is_clean(), audit.objects, audit.object_bytes), (true, shape.blocks.into(), shape.bytes()));
    }
}

#[test]
fn a_wrong_digest_or_place_is_a_miss_and_no_damage() {
    let mut rig = Rig::open(1 << 20);
    let saved = save(&mut rig, Shape { block_size: 5000, blocks: 6 }, 100);
    let changes: [fn(&mut Blocks); 7] = [
        |blocks| blocks.keys[0].0[15] ^= 1,
        |blocks| blocks.keys[2].0[0] ^= 1,
        |blocks| blocks.keys.swap(1, 2),
        |blocks| blocks.first += 1,
        |blocks| blocks.first += 4,
        |blocks| blocks.block_size -= 1,
        |blocks| blocks.object.0[0] ^= 1,
    ];
    for (change, first) in changes.into_iter().flat_map(|change| [(change, 0), (change, 2)]) {
        let mut blocks = saved.write.blocks.slice(first..first + 3);
        change(&mut blocks);
        assert_eq!(saved.ask(&mut rig, blocks), Err(Refusal::Absent));
    }
    for blocks in [saved.write.blocks.slice(0..0), Blocks { first: u16::MAX, ..saved.write.blocks.clone() }] {
        assert_eq!(saved.ask(&mut rig, blocks), Err(Refusal::Malformed));
    }
    assert!(!rig.sent().iter().any(|message| matches!(message, NodeMessage::Lost { .. })));
    assert_eq!(saved.read(&mut rig, 0..6), Ok(()));
}

#[test]
fn a_grant_is_good_only_for_the_blocks_that_it_names() {
    let (mut rig, shape) = (Rig::open(1 << 20), Shape { block_size: 100, blocks: 4 });
    let changes: [fn(&mut Blocks); 3] =
        [|blocks| blocks.keys[3].0[0] ^= 1, |blocks| blocks.keys.truncate(3), |blocks| blocks.first = 1];
    for change in changes {
        let mut write = rig.grant_run(&[(0, 1)], shape);
        change(&mut write.blocks);
        assert_eq!(rig.begin(&write).err(), Some(Refusal::Fenced));
    }
}

#[test]
fn damage_to_any_digest_is_found_whichever_block_is_read() {
    let shape = Shape { block_size: 20_000, blocks: 3 };
    for from_end in 1..=shape.digest_bytes() {
        let mut rig = Rig::open(1 << 20);
        let saved = save(&mut rig, shape, 70);
        let (at, mut byte) = (saved.write.grant.extents[8].end() - from_end, [0]);
        rig.disk.read_at(at, &mut byte).unwrap();
        rig.disk.write_at(at, &[byte[0] ^ 0x41]).unwrap();
        assert_eq!(kvkeep_node::audit(&rig.disk).unwrap().damaged_objects, [saved.write.blocks.object]);
        assert_eq!(saved.read(&mut rig, 1..2), Err(Refusal::Corrupt));
    }
}

#[test]
fn an_intact_block_in_its_neighbours_place_is_never_sent() {
    let mut rig = Rig::open(1 << 20);
    let saved = save(&mut rig, Shape { block_size: 1000, blocks: 3 }, 100);
    let start = saved.write.grant.extents[0].offset;
    // The third block and its checksum go over the second's.
    for (at, length) in [(2000, 1000), (3016, 8)] {
        let mut bytes = vec![0; length as usize];
        rig.disk.read_at(start + at, &mut bytes).unwrap();
        rig.disk.write_at(start + at - length, &bytes).unwrap();
    }
    assert_eq!([0..1, 2..3, 1..2].map(|range| saved.read(&mut rig, range)), [Ok(()), Ok(()), Err(Refusal::Corrupt)]);
}
