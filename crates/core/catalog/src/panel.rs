//! Which of the nodes' disks are witnesses, and how many of them it takes.
//!
//! Half of the seats, rounded up, witness a removal. A majority must be heard in a roll call, and must witness the panel's
//! own replacement. Any such half and any majority share a disk.
//!
//! A disk that is forgotten leaves its seat vacant. That counts toward the panel's size, never witnesses a removal, even
//! if the disk returns, and agrees to any replacement.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::NamespaceId;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Panel {
    pub disks: BTreeSet<NamespaceId>,
    pub vacant: u8,
    /// Every seat must witness, so any one disk ends a roll call. Only earlier releases seat such a panel.
    pub is_unanimous: bool,
}

impl Panel {
    pub fn of(disks: impl IntoIterator<Item = NamespaceId>) -> Self {
        Self { disks: disks.into_iter().collect(), ..Self::default() }
    }

    pub fn size(&self) -> usize {
        self.disks.len() + usize::from(self.vacant)
    }

    /// Whether the disks that count are enough to witness a removal.
    pub fn can_witness(&self, counts: impl Fn(NamespaceId) -> bool) -> bool {
        self.count(counts) >= if self.is_unanimous { self.size() } else { self.size().div_ceil(2) }
    }

    /// Whether they include one of any disks that could have witnessed a removal or agreed to a replacement.
    pub fn is_heard(&self, counts: impl Fn(NamespaceId) -> bool) -> bool {
        self.count(counts) > if self.is_unanimous { 0 } else { self.size() / 2 }
    }

    /// Whether they could be [heard](Self::is_heard) by a master that has not learned which seats are vacant.
    pub fn may_be_heard_elsewhere(&self, counts: impl Fn(NamespaceId) -> bool) -> bool {
        self.count(counts) + usize::from(self.vacant) > if self.is_unanimous { 0 } else { self.size() / 2 }
    }

    /// Whether they include one of any disks that could witness a removal or end a roll call.
    pub fn has_majority(&self, counts: impl Fn(NamespaceId) -> bool) -> bool {
        2 * self.count(counts) > self.size()
    }

    /// Whether they and the vacant seats are enough to replace the panel.
    pub fn can_agree(&self, counts: impl Fn(NamespaceId) -> bool) -> bool {
        2 * (self.count(counts) + usize::from(self.vacant)) > self.size()
    }

    /// The panels that a roll call must hear for this one. If just half of its seats are vacant, whatever it did took one
    /// of the rest, so it is enough to hear each of those.
    pub fn to_be_heard(&self) -> Vec<Self> {
        if self.disks.len() == usize::from(self.vacant) && !self.is_unanimous {
            self.disks.iter().map(|&disk| Self::of([disk])).collect()
        } else {
            vec![self.clone()]
        }
    }

    pub fn vacate(&mut self, disk: NamespaceId) {
        self.vacant = self.vacant.saturating_add(self.disks.remove(&disk).into());
    }

    fn count(&self, counts: impl Fn(NamespaceId) -> bool) -> usize {
        self.disks.iter().filter(|&&disk| counts(disk)).count()
    }
}

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Seats {
    pub sitting: Panel,
    /// The panel before it, and where in the log it was replaced. It counts too until it has witnessed that, so a log
    /// that has gone back always names disks that know.
    pub leaving: Option<(Panel, u64)>,
}

impl Seats {
    /// Each of these must witness a removal, and each must be heard.
    pub fn panels(&self) -> impl Iterator<Item = &Panel> {
        self.leaving.iter().map(|(panel, _)| panel).chain([&self.sitting])
    }

    pub(crate) fn vacate(&mut self, disk: NamespaceId) {
        self.leaving.iter_mut().map(|(panel, _)| panel).chain([&mut self.sitting]).for_each(|panel| panel.vacate(disk));
    }
}
