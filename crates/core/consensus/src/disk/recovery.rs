//! How a [`Recovery`] is stored in logs and snapshots. Each release has added to that, and all their forms still read.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::mount::Recovery;

/// Set in a stored number that an id follows. Log files before version 3, and snapshots before 2, hold only numbers.
pub(crate) const HAS_ID: u32 = 1 << 31;
/// Earlier releases stored this, and then a list of past recoveries with their times. A number of zero has no id.
const HAS_LIST: u32 = HAS_ID;

/// Whether it would be read back as it was written. The wire can carry others.
pub(crate) fn can_store(Recovery { number, id }: Recovery) -> bool {
    number < HAS_ID && (number > 0 || id == 0)
}

pub(crate) fn write(&Recovery { number, id }: &Recovery, output: &mut impl Write) -> io::Result<()> {
    if id == 0 { number.serialize(output) } else { (number | HAS_ID, id).serialize(output) }
}

pub(crate) fn read(input: &mut impl Read) -> io::Result<Recovery> {
    let mut first = u32::deserialize_reader(input)?;
    if first == HAS_LIST {
        for _ in 0..u32::deserialize_reader(input)? {
            read_after(u32::deserialize_reader(input)?, input)?;
            <(i64, Option<i64>)>::deserialize_reader(input)?;
        }
        first = u32::deserialize_reader(input)?;
    }
    read_after(first, input)
}

fn read_after(first: u32, input: &mut impl Read) -> io::Result<Recovery> {
    let id = if first & HAS_ID == 0 { 0 } else { u64::deserialize_reader(input)? };
    Ok(Recovery { number: first & !HAS_ID, id })
}

/// In a frame it follows two optional times, which only earlier releases stored.
pub(super) fn write_in_frame(recovery: &Recovery, output: &mut impl Write) -> io::Result<()> {
    (false, false).serialize(output)?;
    write(recovery, output)
}

pub(super) fn read_in_frame(input: &mut impl Read) -> io::Result<Recovery> {
    if Option::<i64>::deserialize_reader(input)?.is_some() {
        read(input)?;
    }
    Option::<i64>::deserialize_reader(input)?;
    read(input)
}
