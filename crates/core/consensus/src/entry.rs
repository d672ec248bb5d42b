//! What the log holds, on the wire and on disk alike.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use kvkeep_protocol::wire::Wire;
use raft::eraftpb;

use crate::{LogIndex, membership::Membership};

/// No honest term or index comes near this, and sums of numbers below it can't overflow.
pub(crate) const MAX_NUMBER: u64 = 1 << 60;

/// Random, chosen at each start of a master.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Wire)]
pub(crate) struct BootId(pub u128);

/// Names an entry and all before it. The greater position is the more up-to-date log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Wire)]
pub(crate) struct Position {
    pub term: u64,
    pub index: LogIndex,
}

impl Position {
    pub fn is_valid(self) -> bool {
        self.term < MAX_NUMBER && self.index < MAX_NUMBER && (self.term == 0) == (self.index == 0)
    }
}

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize, Wire)]
pub(crate) struct Entry {
    pub term: u64,
    pub payload: Payload,
}

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize, Wire)]
pub(crate) enum Payload {
    /// A leader's first entry.
    Blank,
    Proposal(Bytes),
    Membership(Box<Membership>),
    /// This boot stops recovering once it has stored the entry and knows it committed.
    Rejoin(BootId),
    /// These boots voted in the every-voter election of this term. Each stops recovering once it has stored the entry.
    Voted(Vec<BootId>),
}

impl Entry {
    /// Roughly what the entry costs in memory.
    pub fn weight(&self) -> u64 {
        128 + if let Payload::Proposal(bytes) = &self.payload { bytes.len() as u64 } else { 0 }
    }

    /// Whether these entries can follow that position in a log.
    pub fn can_follow(after: Position, entries: &[Entry]) -> bool {
        let mut term = after.term.max(1);
        after.is_valid()
            && entries.iter().all(|entry| {
                let rises = (std::mem::replace(&mut term, entry.term)..MAX_NUMBER).contains(&entry.term);
                rises && !matches!(&entry.payload, Payload::Membership(membership) if !membership.is_valid())
            })
    }

    /// To the library every entry is a normal one, so it never decodes any. Proposals pass through without a copy.
    pub fn to_raft(&self, index: LogIndex) -> eraftpb::Entry {
        let mut entry = eraftpb::Entry { term: self.term, index, ..Default::default() };
        match &self.payload {
            Payload::Blank => {}
            Payload::Proposal(bytes) => (entry.data, entry.context) = (bytes.clone(), Bytes::from_static(PROPOSAL)),
            other => entry.context = borsh::to_vec(other).expect("encoding to memory").into(),
        }
        entry
    }

    pub fn from_raft(entry: &eraftpb::Entry) -> Self {
        let payload = match &entry.context[..] {
            [] => Payload::Blank,
            PROPOSAL => Payload::Proposal(entry.data.clone()),
            other => borsh::from_slice(other).expect("to_raft encoded it"),
        };
        Self { term: entry.term, payload }
    }
}

const PROPOSAL: &[u8] = &[0xff];

/// Names a snapshot, and holds the part of the state that consensus owns.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Wire)]
pub struct SnapshotMeta {
    pub(crate) last: Position,
    pub(crate) membership_index: LogIndex,
    pub(crate) membership: Membership,
}

impl SnapshotMeta {
    /// The last entry that the snapshot covers.
    pub fn index(&self) -> LogIndex {
        self.last.index
    }

    pub(crate) fn is_valid(&self) -> bool {
        self.last.is_valid() && (1..=self.last.index).contains(&self.membership_index) && self.membership.is_valid()
    }
}

/// What a master knows about the history on its own disk. An old copy of a disk can't be told from an intact one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Wire)]
pub(crate) enum DiskState {
    Intact,
    /// It started empty, and has not finished recovering since.
    #[default]
    Empty,
    /// It lost entries to damage, and has not finished recovering since.
    Damaged,
    /// As the sole voter in its own log, it heard a later leader, and has not finished recovering since.
    Behind,
}
