//! The bytes of a log segment: a file header, then one frame for each sync.
//!
//! A frame's checksums are bound to its segment and offset, so bytes that only look like a frame (inside a proposal,
//! or left over from another file) never pass for one, and reading can resume after a damaged stretch.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{ClusterId, mount::Recovery};
use twox_hash::XxHash3_64;

use super::{FILE_HEADER_BYTES, File, le_u64};
use crate::{
    LogIndex,
    entry::{DiskState, Entry, MAX_NUMBER, Position},
};

pub const MAGIC: &[u8; 8] = b"kvkeepLG";
/// The frames of version 1 have no [`Memo`], and those of version 2 lack its last field.
pub const VERSION: u32 = 3;
const MARK: &[u8; 4] = b"\xf1rme";
/// The mark, the body's length, the body's checksum, and the checksum of those three.
const FRAME_HEADER_BYTES: usize = 28;

#[derive(Clone, Copy, PartialEq)]
pub(super) struct FrameAddress {
    pub segment: u64,
    pub offset: u64,
}

/// What a master must remember besides its entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct HardState {
    pub term: u64,
    pub vote: u64,
    /// May lag, which only delays applying after a start.
    pub commit: LogIndex,
    pub cluster: Option<ClusterId>,
    pub disk: DiskState,
    /// Stored once in each frame, after its records.
    #[borsh(skip)]
    pub memo: Memo,
}

/// What a forced recovery needs to know of a folder.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Memo {
    /// The Raft id of the master whose acknowledgements these files last backed.
    pub owner: Option<u64>,
    /// The latest forced recovery that it heard of while its log lacked it.
    #[borsh(serialize_with = "super::recovery::write_in_frame", deserialize_with = "super::recovery::read_in_frame")]
    pub superseded_by: Recovery,
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Record {
    pub hard: HardState,
    /// The entries replace whatever followed this position.
    pub after: Position,
    pub entries: Vec<Entry>,
}

pub fn name(number: u64) -> String {
    format!("log-{number:016x}")
}

pub fn parse_name(text: &str) -> Option<u64> {
    let number = u64::from_str_radix(text.strip_prefix("log-")?, 16).ok()?;
    (number < MAX_NUMBER && name(number) == text).then_some(number)
}

fn checksum(segment: u64, offset: u64, bytes: &[u8]) -> u64 {
    XxHash3_64::oneshot_with_seed(segment.rotate_left(40) ^ offset, bytes)
}

/// Adds to `out` a frame that will lie at that place.
pub(super) fn put_frame(out: &mut Vec<u8>, FrameAddress { segment, offset }: FrameAddress, records: &[&Record]) {
    let start = out.len();
    out.resize(start + FRAME_HEADER_BYTES, 0);
    let memo = records.last().map(|record| record.hard.memo).unwrap_or_default();
    borsh::to_writer(&mut *out, &(records, memo)).expect("encoding to memory");
    let (header, body) = out[start..].split_at_mut(FRAME_HEADER_BYTES);
    header[..4].copy_from_slice(MARK);
    header[4..12].copy_from_slice(&(body.len() as u64).to_le_bytes());
    header[12..20].copy_from_slice(&checksum(segment, offset, body).to_le_bytes());
    let sum = checksum(segment, offset, &header[..20]);
    header[20..].copy_from_slice(&sum.to_le_bytes());
}

/// Decodes the frame that `bytes` begins with, and gives its length too.
fn decode(bytes: &[u8], FrameAddress { segment, offset }: FrameAddress) -> Option<(Vec<Record>, usize)> {
    let (header, rest) = bytes.split_at_checked(FRAME_HEADER_BYTES)?;
    let body = rest.get(..body_length(header, segment, offset)?)?;
    if checksum(segment, offset, body) != le_u64(&header[12..]) {
        return None;
    }
    let mut unread = body;
    let mut records = Vec::<Record>::deserialize(&mut unread).ok()?;
    // Zeros stand for what an earlier version did not store.
    let memo = Memo::deserialize_reader(&mut unread.chain(io::repeat(0))).ok()?;
    records.iter_mut().for_each(|record| record.hard.memo = memo);
    let sound = |record: &Record| record.hard.term < MAX_NUMBER && Entry::can_follow(record.after, &record.entries);
    records.iter().all(sound).then_some((records, FRAME_HEADER_BYTES + body.len()))
}

fn body_length(header: &[u8], segment: u64, offset: u64) -> Option<usize> {
    let sound = header.starts_with(MARK) && checksum(segment, offset, &header[..20]) == le_u64(&header[20..]);
    sound.then(|| le_u64(&header[4..]) as usize)
}

/// Visits the records of every sound frame, and returns how many bytes belonged to none.
pub(super) fn read(bytes: &[u8], segment: u64, mut visit: impl FnMut(Record, FrameAddress)) -> usize {
    let (mut offset, mut skipped) = (FILE_HEADER_BYTES, 0);
    while offset < bytes.len() {
        let place = FrameAddress { segment, offset: offset as u64 };
        match decode(&bytes[offset..], place) {
            Some((records, length)) => {
                records.into_iter().for_each(|record| visit(record, place));
                offset += length;
            }
            None => (offset, skipped) = (offset + 1, skipped + 1),
        }
    }
    skipped
}

pub(super) fn read_frame(file: &dyn File, place: FrameAddress) -> io::Result<Vec<Record>> {
    let damaged = || io::Error::new(io::ErrorKind::InvalidData, format!("{} is damaged", name(place.segment)));
    let mut bytes = vec![0; FRAME_HEADER_BYTES];
    file.read_at(place.offset, &mut bytes)?;
    bytes.resize(FRAME_HEADER_BYTES + body_length(&bytes, place.segment, place.offset).ok_or_else(damaged)?, 0);
    file.read_at(place.offset, &mut bytes)?;
    Ok(decode(&bytes, place).ok_or_else(damaged)?.0)
}
