//! Chunks of any stored length lie end to end, and read back as they were written.

use kvkeep_node::Disk;
use kvkeep_protocol::{
    compressed_footprint,
    data::{Refusal, Write},
    footprint,
    limits::{BLOCK_BYTES, CHUNK_BYTES},
};
use proptest::prelude::*;

use crate::rig::*;

/// An object with a whole chunk for each length, in a grant of this many bytes and two extents.
pub fn grant(rig: &mut Rig, lengths: &[usize], bytes: u64) -> Write {
    let blocks = bytes / BLOCK_BYTES;
    let extents = [(blocks, blocks.div_ceil(2)), (0, blocks / 2)];
    rig.grant_in(&extents[..blocks.min(2) as usize], (lengths.len() * CHUNK_BYTES) as u64)
}

pub fn exact(lengths: &[usize]) -> u64 {
    compressed_footprint((lengths.len() * CHUNK_BYTES) as u64, lengths.iter().sum::<usize>() as u64)
}

/// Gives the stored bytes, end to end.
pub fn write(rig: &mut Rig, write: &Write, lengths: &[usize]) -> Result<Vec<u8>, Refusal> {
    let (mut writer, body) = (rig.begin(write)?, body(write));
    let chunks: Vec<_> = body.chunks(CHUNK_BYTES).zip(lengths).map(|(chunk, length)| &chunk[..*length]).collect();
    chunks.iter().zip(0..).try_for_each(|(chunk, index)| rig.write_stored(&mut writer, write, index, chunk))?;
    rig.node.finish_write(writer)?;
    rig.flush();
    Ok(chunks.concat())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]
    #[test]
    fn any_lengths_survive_a_restart(
        lengths in prop::collection::vec(prop_oneof![1..50usize, 4090..4100usize, 1..=CHUNK_BYTES, Just(CHUNK_BYTES)], 1..6),
    ) {
        prop_assume!(exact(&lengths) < footprint((lengths.len() * CHUNK_BYTES) as u64));
        let mut rig = Rig::open(4 << 20);
        let granted = grant(&mut rig, &lengths, exact(&lengths));
        let stored = write(&mut rig, &granted, &lengths).unwrap();
        rig.restart();
        prop_assert!(rig.read_as(&OWNER, &read_of(&granted)) == Ok(stored));
        prop_assert!(kvkeep_node::audit(&rig.disk).unwrap().is_clean());
    }
}

#[test]
fn a_body_that_does_not_fit_its_grant_exactly_is_refused() {
    let (mut rig, lengths) = (Rig::open(4 << 20), [100_000, 100_000]);
    for bytes in
        [BLOCK_BYTES, exact(&lengths) - BLOCK_BYTES, exact(&lengths) + BLOCK_BYTES, footprint(2 * CHUNK_BYTES as u64)]
    {
        let granted = grant(&mut rig, &lengths, bytes);
        assert_eq!(write(&mut rig, &granted, &lengths), Err(Refusal::Malformed), "{bytes}");
    }
}

#[test]
fn a_copy_in_several_index_slots_comes_back_whole() {
    let (mut rig, lengths) = (Rig::open(1 << 20), [40_000, 41_000]);
    let scattered: Vec<_> = (0..exact(&lengths) / BLOCK_BYTES).map(|block| (2 * block, 1)).collect();
    let granted = rig.grant_in(&scattered, 2 * CHUNK_BYTES as u64);
    let stored = write(&mut rig, &granted, &lengths).unwrap();
    rig.restart();
    assert!(rig.read_as(&OWNER, &read_of(&granted)) == Ok(stored));
}

#[test]
fn damage_to_any_byte_of_the_table_is_a_miss() {
    let lengths = [5000, 70_000, 9];
    for from_end in 1..=12 * lengths.len() as u64 {
        let mut rig = Rig::open(1 << 20);
        let granted = grant(&mut rig, &lengths, exact(&lengths));
        write(&mut rig, &granted, &lengths).unwrap();
        let (at, mut byte) = (granted.grant.extents[1].end() - from_end, [0]);
        rig.disk.read_at(at, &mut byte).unwrap();
        rig.disk.write_at(at, &[byte[0] ^ 0x41]).unwrap();
        assert_eq!(rig.read_as(&OWNER, &read_of(&granted)), Err(Refusal::Corrupt));
    }
}
