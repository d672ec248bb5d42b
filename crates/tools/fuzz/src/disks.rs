//! A master's folder and a node's disk file. The checksums are computed here, from the documented formats.

use std::{io, sync::Arc, time::Duration};

use kvkeep_consensus::{Config, Consensus, MemoryFolder, Output};
use kvkeep_node::MemoryDisk;
use kvkeep_protocol::{Address, Identity, KeyDigest, ObjectId, Time};
use twox_hash::XxHash3_64;

use crate::Target;

const LOG: &[u8] = include_bytes!("../../../cli/tests/fixtures/version-1/master/log-0000000000000001");
const SNAPSHOT: &[u8] =
    include_bytes!("../../../cli/tests/fixtures/version-1/master/snapshot-0000000000000001-0000000000000009");
const SNAPSHOT_SEED: u64 = 1 << 52 | 9 << 36;
const SEGMENT_SEED: u64 = 1 << 40;
const FILE_HEADER: usize = 20;

/// The input is a snapshot's length in two bytes, the snapshot, and a log segment. A master is then started on them.
pub const MASTER_FOLDER: Target = Target {
    name: "master-folder",
    seeds: || vec![[&(SNAPSHOT.len() as u16).to_le_bytes(), SNAPSHOT, LOG].concat(), [&[0, 0], LOG].concat()],
    run: |bytes| {
        let Some((length, files)) = bytes.split_first_chunk() else { return false };
        let Some((snapshot, log)) = files.split_at_checked(u16::from_le_bytes(*length).into()) else { return false };
        let (mut snapshot, mut log) = (snapshot.to_vec(), log.to_vec());
        repair_snapshot(&mut snapshot);
        repair_log(&mut log);
        let files = [("snapshot-0000000000000001-0000000000000009", snapshot), ("log-0000000000000001", log)];
        let files = files.into_iter().filter(|(_, bytes)| !bytes.is_empty()).map(|(name, bytes)| (name.into(), bytes));
        start_master(MemoryFolder::with_files(files.collect()))
    },
};

/// Runs the cluster's sole master through an election. Returns whether it was elected.
fn start_master(folder: MemoryFolder) -> bool {
    let Ok(mut opened) = kvkeep_consensus::open(Arc::new(folder)) else { return false };
    let me = Address::from("stored.invalid:7100");
    let mut master = Consensus::new(Config::new(me.clone(), vec![me]), opened.restored, [0; 32], Time::default());
    let mut elected = false;
    for now in (0..12).map(|step| Time(Duration::from_millis(50) * step)) {
        master.tick(now);
        while let Some(output) = master.next_output() {
            match output {
                Output::Store(batch) => master.stored(now, opened.log.write(&[batch]).unwrap()),
                Output::LoadSnapshot(meta) => {
                    io::copy(&mut opened.snapshots.read(&meta).unwrap(), &mut io::sink()).unwrap();
                    master.snapshot_loaded();
                }
                Output::Elected => elected = true,
                _ => {}
            }
        }
    }
    elected
}

/// The `length` bytes at `start`, where `length` is the word at `length_at`.
fn body(file: &[u8], length_at: usize, start: usize) -> Option<&[u8]> {
    let length = u64::from_le_bytes(*file.get(length_at..)?.first_chunk()?);
    file.get(start..)?.get(..length as usize)
}

fn put_word(file: &mut [u8], at: usize, word: u64) {
    file[at..at + 8].copy_from_slice(&word.to_le_bytes());
}

fn repair_snapshot(file: &mut [u8]) {
    let mut at = FILE_HEADER;
    while let Some(block) = body(file, at, at + 16) {
        let (length, checksum) = (block.len(), XxHash3_64::oneshot_with_seed(SNAPSHOT_SEED ^ at as u64, block));
        put_word(file, at + 8, checksum);
        at += 16 + length;
    }
}

fn repair_log(file: &mut [u8]) {
    for at in FILE_HEADER..file.len() {
        let Some(records) = body(file, at + 4, at + 28).filter(|_| file[at..].starts_with(b"\xf1rme")) else {
            continue;
        };
        let checksum = |bytes: &[u8]| XxHash3_64::oneshot_with_seed(SEGMENT_SEED ^ at as u64, bytes);
        put_word(file, at + 12, checksum(records));
        put_word(file, at + 20, checksum(&file[at..at + 20]));
    }
}

const DISK: &[u8] = include_bytes!("../../../core/node/tests/fixtures/version-1.disk");
const BLOCK: usize = 4096;
const INDEX: usize = 2 * BLOCK;
const SLOT: usize = 128;
/// The part of a superblock that is not padding.
const FIELDS: usize = 112;

/// The input is a superblock's fields and then the first index slots, which are laid over a disk that holds objects.
pub const NODE_DISK: Target = Target {
    name: "node-disk",
    seeds: || vec![[&DISK[..FIELDS], &DISK[INDEX..INDEX + 6 * SLOT]].concat()],
    run: |bytes| {
        let Some((fields, slots)) = bytes.split_at_checked(FIELDS) else { return false };
        let mut disk = DISK.to_vec();
        for superblock in disk.chunks_mut(BLOCK).take(2) {
            superblock[..FIELDS].copy_from_slice(fields);
            put_word(superblock, 504, XxHash3_64::oneshot(&superblock[..504]));
        }
        let namespace = u64::from_le_bytes(*fields[24..].first_chunk().unwrap());
        for (slot, new) in disk[INDEX..INDEX + BLOCK].chunks_mut(SLOT).zip(slots.chunks_exact(SLOT)) {
            slot.copy_from_slice(new);
            put_word(slot, SLOT - 8, XxHash3_64::oneshot_with_seed(namespace, &new[..SLOT - 8]));
        }
        kvkeep_node::audit(&MemoryDisk::from_image(disk)).is_ok_and(|audit| audit.objects > 0)
    },
};

/// The input is a slot's size and counts, and then bytes that both begin and end its body of one disk block.
pub const NODE_RUN: Target = Target {
    name: "node-run",
    seeds: || vec![run_seed(2, false), run_seed(2, true), run_seed(10, true)],
    run: |bytes| audit_run(bytes).is_some_and(|audit| audit.objects > 0),
};

const RUN: ObjectId = ObjectId([9; 16]);

/// Blocks that are stored in five bytes each.
fn run_seed(blocks: u8, is_compressed: bool) -> Vec<u8> {
    let (size, saved_blocks) = if is_compressed { (BLOCK as u32, u32::from(blocks)) } else { (5, 0) };
    let block = |number: u8| Identity { key: KeyDigest([number; 16]), object: RUN, size: size.into() };
    let further = u32::from(blocks - 1);
    let mut seed = [size, (further & 7) << 4 | saved_blocks << 8 | (further >> 3) << 27].map(u32::to_le_bytes).concat();
    seed.extend((0..blocks).flat_map(|number| [number; 5]));
    for number in 0..blocks {
        seed.extend(block(number).checksum(0, &[number; 5]).to_le_bytes());
        seed.extend(5u32.to_le_bytes().into_iter().filter(|_| is_compressed));
    }
    let digests = Vec::from_iter((0..blocks).flat_map(|number| block(number).key.0));
    seed.extend(digests.iter().chain(&block(0).checksum(u32::MAX, &digests).to_le_bytes()));
    assert!(
        audit_run(&seed).is_some_and(|audit| audit.is_clean() && audit.objects == u64::from(blocks)),
        "a run's format has changed"
    );
    seed
}

fn audit_run(input: &[u8]) -> Option<kvkeep_node::Audit> {
    let (counts, body) = input.split_at_checked(8).filter(|(_, body)| body.len() <= BLOCK / 2)?;
    let (mut disk, at) = (DISK.to_vec(), DISK.len() - BLOCK);
    let extent = [(at / BLOCK) as u32, 1].map(u32::to_le_bytes).concat();
    let mut slot = [&DISK[INDEX..INDEX + 24], &[0; 16], &RUN.0, counts, &extent].concat();
    slot.resize(SLOT - 8, 0);
    slot.extend(XxHash3_64::oneshot_with_seed(u64::from_le_bytes(*DISK[24..].first_chunk()?), &slot).to_le_bytes());
    disk[INDEX..INDEX + BLOCK].fill(0);
    for (start, bytes) in [(INDEX, &slot[..]), (at, body), (DISK.len() - body.len(), body)] {
        disk[start..][..bytes.len()].copy_from_slice(bytes);
    }
    kvkeep_node::audit(&MemoryDisk::from_image(disk)).ok()
}
