//! Whether a disk that has lost its mount may still be copied from, judged only by the messages that it has had and sent.

use kvkeep_protocol::{
    ConnectionId,
    mount::{MountRefusal, NodeMessage, NodeOrder},
};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Leave {
    #[default]
    None,
    /// It has been told `Linger` since its last `Mount`.
    Offered,
    /// It has then been told that another file has its mount.
    Given {
        /// Where it last said that it lingers, unless it may have turned to another primary since.
        obeys: Option<ConnectionId>,
    },
}

impl Leave {
    pub fn is_given(self) -> bool {
        matches!(self, Self::Given { .. })
    }

    pub fn sent(&mut self, to: ConnectionId, message: &NodeMessage) {
        match (message, &mut *self) {
            (NodeMessage::Mount(_), _) => *self = Self::None,
            (NodeMessage::Lingering { .. }, Self::Given { obeys }) => *obeys = Some(to),
            _ => {}
        }
    }

    pub fn ordered(&mut self, from: ConnectionId, order: &NodeOrder) {
        *self = match (order, *self) {
            (NodeOrder::Linger, Self::None) => Self::Offered,
            (
                NodeOrder::Refused(MountRefusal::Held { .. } | MountRefusal::InUse | MountRefusal::OlderCopy),
                Self::Offered,
            ) => Self::Given { obeys: None },
            (NodeOrder::Dismiss, Self::Given { obeys }) if obeys == Some(from) => Self::None,
            (_, same) => same,
        };
    }

    /// A master has announced itself, or its link has closed.
    pub fn masters_changed(&mut self) {
        if let Self::Given { obeys } = self {
            *obeys = None;
        }
    }
}
