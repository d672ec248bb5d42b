//! A write that comes in parts, in any order, is stored and fenced exactly as one that comes whole.

use kvkeep_node::{Disk, Writer};
use kvkeep_protocol::{
    data::{Refusal, Write, WriteReply},
    footprint,
    limits::CHUNK_BYTES,
};
use proptest::prelude::*;

use crate::{
    compressed::{self, exact, grant},
    rig::*,
};

fn chunks(write: &Write, lengths: &[usize]) -> Vec<Vec<u8>> {
    body(write).chunks(CHUNK_BYTES).zip(lengths).map(|(chunk, length)| chunk[..*length].to_vec()).collect()
}

fn write_part(
    rig: &mut Rig,
    writer: &mut Writer,
    write: &Write,
    chunks: &[Vec<u8>],
    first: u32,
    at: usize,
) -> WriteReply {
    let mut part = writer.part(first, chunks.len() as u32, at as u64)?;
    chunks
        .iter()
        .zip(first..)
        .try_for_each(|(chunk, index)| rig.write_in_part(writer, &mut part, write, index, chunk))?;
    rig.end_part(writer, part)
}

fn on_disk(rig: &Rig, write: &Write) -> Vec<u8> {
    let mut bytes = Vec::new();
    for extent in &write.grant.extents {
        let mut piece = vec![0; extent.length as usize];
        rig.disk.read_at(extent.offset, &mut piece).unwrap();
        bytes.extend(piece);
    }
    bytes
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]
    /// Each chunk has its length, whether a part begins with it, and that part's place in the order of arrival.
    #[test]
    fn any_parts_in_any_order_leave_the_bytes_of_a_whole_write(
        plan in prop::collection::vec(
            (prop_oneof![1..50usize, 4090..4100usize, Just(8192), 1..=CHUNK_BYTES, Just(CHUNK_BYTES)], any::<bool>(), any::<u8>()),
            2..8,
        ),
    ) {
        let mut lengths = Vec::from_iter(plan.iter().map(|chunk| chunk.0));
        let bytes = exact(&lengths).min(footprint((lengths.len() * CHUNK_BYTES) as u64));
        if bytes == footprint((lengths.len() * CHUNK_BYTES) as u64) {
            lengths.fill(CHUNK_BYTES);
        }
        let (mut rig, mut model) = (Rig::open(8 << 20), Rig::open(8 << 20));
        let (write, whole) = (grant(&mut rig, &lengths, bytes), grant(&mut model, &lengths, bytes));
        let stored = compressed::write(&mut model, &whole, &lengths).unwrap();
        // A block that nothing writes must show.
        for extent in &write.grant.extents {
            rig.disk.write_at(extent.offset, &vec![0xEE; extent.length as usize]).unwrap();
        }

        let starts = Vec::from_iter((0..=plan.len()).filter(|&at| at == 0 || plan.get(at).is_none_or(|chunk| chunk.1)));
        let mut parts = Vec::from_iter(starts.windows(2).map(|pair| pair[0]..pair[1]));
        parts.sort_by_key(|part| plan[part.start].2);
        let (mut writer, chunks) = (rig.begin(&write).unwrap(), chunks(&write, &lengths));
        for part in parts {
            prop_assert!(!writer.is_complete());
            let at = lengths[..part.start].iter().sum();
            write_part(&mut rig, &mut writer, &write, &chunks[part.clone()], part.start as u32, at).unwrap();
        }
        rig.node.finish_write(writer).unwrap();
        rig.flush();
        rig.restart();
        prop_assert!(on_disk(&rig, &write) == on_disk(&model, &whole));
        prop_assert!(rig.read_as(&OWNER, &read_of(&write)) == Ok(stored));
    }
}

const LENGTHS: [usize; 3] = [100_000; 3];

fn begin(rig: &mut Rig) -> (Write, Writer, Vec<Vec<u8>>) {
    let write = grant(rig, &LENGTHS, exact(&LENGTHS));
    let (writer, chunks) = (rig.begin(&write).unwrap(), chunks(&write, &LENGTHS));
    (write, writer, chunks)
}

#[test]
fn parts_that_overlap_or_leave_a_gap_are_never_saved() {
    for middle in [99_999, 100_001, 50_000] {
        let rig = &mut Rig::open(4 << 20);
        let (write, mut writer, chunks) = begin(rig);
        write_part(rig, &mut writer, &write, &chunks[..1], 0, 0).unwrap();
        write_part(rig, &mut writer, &write, &chunks[2..], 2, 200_000).unwrap();
        assert_eq!(write_part(rig, &mut writer, &write, &chunks[1..2], 1, middle), Err(Refusal::Malformed));
        assert_eq!(rig.node.finish_write(writer), Err(Refusal::Malformed));
        assert_eq!(rig.get(&write), Err(Refusal::Absent));
    }
}

#[test]
fn no_chunk_is_in_two_parts_and_no_part_lies_outside_its_write() {
    let (write, mut writer, _) = begin(&mut Rig::open(4 << 20));
    writer.part(1, 1, 100_000).unwrap();
    let past_the_end = write.grant.footprint();
    for (first, count, at) in
        [(1, 1, 100_000), (0, 3, 0), (2, 0, 1), (2, 2, 1), (u32::MAX, 2, 1), (2, 1, past_the_end), (0, 1, 1)]
    {
        assert_eq!(writer.part(first, count, at).err(), Some(Refusal::Malformed), "{first} {count} {at}");
    }
}

#[test]
fn no_part_or_seam_of_an_overtaken_write_lands() {
    let rig = &mut Rig::open(4 << 20);
    let (old, mut frozen, chunks) = begin(rig);
    write_part(rig, &mut frozen, &old, &chunks[..1], 0, 0).unwrap();
    let mut middle = frozen.part(1, 1, 100_000).unwrap();
    rig.write_in_part(&frozen, &mut middle, &old, 1, &chunks[1]).unwrap();

    let new = rig.put(0, 3 * CHUNK_BYTES as u64);
    assert_eq!(rig.end_part(&mut frozen, middle), Err(Refusal::Fenced));
    assert_eq!(write_part(rig, &mut frozen, &old, &chunks[2..], 2, 200_000), Err(Refusal::Fenced));
    assert_eq!(rig.get(&new), Ok(()));
}
