//! Which forced recovery a history goes on from. Of two histories that have parted, the lesser lineage gives way.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

/// Set in a stored count that an id follows. Log files before version 3, and snapshots before 2, hold only counts.
const HAS_ID: u32 = 1 << 31;

/// The default is that of a cluster which has never been recovered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Lineage {
    /// How many times an operator has forced recovery.
    pub count: u32,
    /// Tells apart recoveries that were made without knowing of each other.
    id: u64,
}

impl Lineage {
    /// The time only lets the later of two such recoveries win. If a clock is wrong, the other wins, with an alarm.
    pub fn next(self, unix_ms: i64, random: u16) -> Self {
        Self { count: (self.count + 1).min(HAS_ID - 1), id: (unix_ms.max(0) as u64) << u16::BITS | u64::from(random) }
    }
}

impl BorshSerialize for Lineage {
    fn serialize<W: Write>(&self, output: &mut W) -> io::Result<()> {
        if self.id == 0 { self.count.serialize(output) } else { (self.count | HAS_ID, self.id).serialize(output) }
    }
}

impl BorshDeserialize for Lineage {
    fn deserialize_reader<R: Read>(input: &mut R) -> io::Result<Self> {
        let count = u32::deserialize_reader(input)?;
        let id = if count & HAS_ID == 0 { 0 } else { u64::deserialize_reader(input)? };
        Ok(Self { count: count & !HAS_ID, id })
    }
}
