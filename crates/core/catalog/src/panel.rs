//! Which disks are witnesses, and how many of them it takes.
//!
//! Half of the nodes' panel, rounded up, witnesses a removal. A majority must be heard in a roll call, and must witness
//! the panel's own replacement. Any such half and any majority share a disk.
//!
//! Lenders come and go, so half of theirs may also agree to its replacement. Two halves can't both act unknown to each
//! other, since history forks only at a roll call, and until that has ended both acts take a majority.
//!
//! Two disks may sit beside a blank seat, which never witnesses and so need not be waited for. Both must then witness, and
//! either ends a roll call.
//!
//! A disk that is forgotten leaves its seat vacant. That counts toward the panel's size, and never witnesses anything,
//! even if the disk returns.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::NamespaceId;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Panel(pub BTreeSet<NamespaceId>);

/// With fewer, the loss of one host would stall a roll call. So nodes that are away keep their seats down to this many.
pub const LEAST_HOSTS: usize = 3;

/// A vacant seat has an id that begins like this, which no disk may have.
const VACANT: [u8; 15] = *b"a vacant seat: ";

impl Panel {
    /// It is vacant, but never agrees to a new panel. So it counts as heard.
    pub const BLANK: NamespaceId = NamespaceId(*b"the blank seat..");

    /// What an owner has while all its witnesses are forgotten and its other disks away. It witnesses nothing, a
    /// roll call hears nobody for it, and it leaves unasked. [`Unaware`](crate::Unaware) covers the records instead.
    pub fn blank() -> Self {
        Self([Self::BLANK].into())
    }

    pub fn is_blank(&self) -> bool {
        self.0.iter().eq([&Self::BLANK])
    }

    pub fn is_vacant(seat: NamespaceId) -> bool {
        seat.0.starts_with(&VACANT) || seat == Self::BLANK
    }

    pub fn is_deserted(&self) -> bool {
        self.count(Self::is_vacant) == self.0.len()
    }

    pub(crate) fn vacate(&mut self, disk: NamespaceId) {
        if self.0.remove(&disk) {
            self.add_vacant_seat();
        }
    }

    pub(crate) fn add_vacant_seat(&mut self) {
        let mut seat = [self.count(Self::is_vacant) as u8; 16];
        seat[..VACANT.len()].copy_from_slice(&VACANT);
        self.0.insert(NamespaceId(seat));
    }

    pub fn has_half(&self, counts: impl Fn(NamespaceId) -> bool) -> bool {
        2 * self.count(counts) >= self.0.len()
    }

    pub fn has_majority(&self, counts: impl Fn(NamespaceId) -> bool) -> bool {
        2 * self.count(counts) > self.0.len()
    }

    fn count(&self, counts: impl Fn(NamespaceId) -> bool) -> usize {
        self.0.iter().filter(|&&disk| counts(disk)).count()
    }
}

/// The witnesses among one owner's disks.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Seats {
    /// Empty only while the last panel leaves.
    pub sitting: Panel,
    /// The panel before it, and where in the log it was replaced. It counts too until it has witnessed that, so a log
    /// that has gone back always names disks that know.
    pub leaving: Option<(Panel, u64)>,
}

impl Seats {
    /// Stands for where a panel was replaced, if an older log was given both at once.
    pub(crate) const FROM_THE_START: u64 = 0;

    /// Whether the leaving panel has never witnessed anything without the sitting one, and so need not be heard.
    pub(crate) fn sat_together(&self) -> bool {
        self.leaving.as_ref().is_some_and(|(_, since)| *since == Self::FROM_THE_START)
    }

    /// Each of these must witness a removal, and each must be heard.
    pub fn panels(&self) -> impl Iterator<Item = &Panel> {
        let leaving = self.leaving.iter().map(|(panel, _)| panel);
        leaving.chain([&self.sitting]).filter(|panel| !panel.0.is_empty())
    }

    pub fn disks(&self) -> impl Iterator<Item = NamespaceId> {
        self.panels().flat_map(|panel| &panel.0).copied()
    }
}
