//! What one copy asks of a disk, and why it may not get that yet.

use kvkeep_catalog::{Name, NamespaceNumber};
use kvkeep_protocol::{ConnectionId, NamespaceId, objects::Reserved};

use super::racks::Rack;
use crate::primary::room::parked::Wait;

/// One node's link, and so all of its disks. It holds only until the namespaces next change.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct NodeNumber {
    pub(super) index: usize,
    pub(super) rack: Option<Rack>,
}

#[derive(Clone, Copy)]
pub(crate) struct Need<'a> {
    pub name: Name,
    pub bytes: u64,
    /// `None` for a copy between nodes.
    pub writer: Option<ConnectionId>,
    /// The object's other copies. This one goes to another host, and to another rack if any is open to it.
    pub beside: &'a [NamespaceNumber],
    /// Passed over, unless no other disk has room.
    pub avoid: &'a [NamespaceId],
    pub prefer: Prefer<'a>,
    /// For the write budget: from 0 for the copies that matter most, to 1.
    pub standing: f64,
    pub nodes_only: bool,
    /// For a copy between nodes that is of no use on a disk that clients can't reach.
    pub needs_reach: bool,
    /// For the stand-in of a kept or pinned copy.
    pub takes_reserve: bool,
    /// For a put that is to be kept or pinned. It waits for the nodes, and does not go to another worker's disk meanwhile.
    pub may_hold: Option<MayHold<'a>>,
}

/// Given the disks of a put's earlier copies, whether this one may have the next.
pub(crate) type MayHold<'a> = &'a dyn Fn(&[NamespaceNumber], NamespaceNumber) -> bool;

#[derive(Clone, Copy)]
pub(crate) enum Prefer<'a> {
    /// The disk that the writer lends, which evicts for it whatever room the others have.
    OwnDisk(NamespaceNumber),
    /// The node that is next in its prefix's stripe.
    Node(NodeNumber),
    /// Any node but these.
    Apart(&'a [NodeNumber]),
    /// Any of this rack's nodes but these, or else one of these.
    InRack(Rack, &'a [NodeNumber]),
    /// Any host, though its rack may have one of the object's other copies.
    AnyRack,
}

impl Prefer<'_> {
    /// Any node in this one's rack.
    pub fn near(node: NodeNumber) -> Self {
        node.rack.map_or(Self::Apart(&[]), |rack| Self::InRack(rack, &[]))
    }

    pub(super) fn rack(self) -> Option<Rack> {
        match self {
            Self::Node(node) => node.rack,
            Self::InRack(rack, _) => Some(rack),
            Self::OwnDisk(_) | Self::Apart(_) | Self::AnyRack => None,
        }
    }
}

impl<'a> Need<'a> {
    /// Of a put's first copy, gives the need of the one that follows those on `homes`.
    pub fn after(self, homes: &'a [NamespaceNumber]) -> Self {
        if homes.is_empty() { self } else { Self { beside: homes, prefer: Prefer::Apart(&[]), ..self } }
    }

    /// How many [allowances](kvkeep_space::allowance) may be under way with it. Puts that queue fill the first as soon as it has
    /// room, so a copy between nodes, which asks only once a round, has a second.
    pub(super) fn allowances(&self) -> u64 {
        if self.writer.is_some() { 1 } else { 2 }
    }

    pub(super) fn is_own(&self, disk: NamespaceNumber) -> bool {
        matches!(self.prefer, Prefer::OwnDisk(own) if own == disk)
    }
}

pub(in crate::primary) enum Unplaced {
    /// For something that the primary will hear of.
    Waits(Wait),
    Answer(Reserved),
}

impl From<Wait> for Unplaced {
    fn from(wait: Wait) -> Self {
        Self::Waits(wait)
    }
}

impl From<Reserved> for Unplaced {
    fn from(answer: Reserved) -> Self {
        Self::Answer(answer)
    }
}
