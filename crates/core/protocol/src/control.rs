//! What travels to and from a master. Clients and nodes stay connected to every master, so that a new primary can
//! announce itself to them at once.

use crate::{
    Address, ClusterId, ConnectionId, Epoch, ExtentGeneration, NamespaceId, RequestId,
    admin::{AdminReply, AdminRequest},
    mount::{NodeMessage, NodeOrder, Recovery},
    objects::{Reply, Request},
    relay::Relay,
    wire::Wire,
};

#[derive(Clone, Debug, PartialEq, Wire)]
#[wire(ignore_unknown)]
#[allow(clippy::large_enum_variant, reason = "nodes send few messages")]
pub enum ToMaster {
    Request(RequestId, Request),
    Node(NamespaceId, NodeMessage),
    Admin(RequestId, AdminRequest),
    /// To a standby, for the primary. The reply may come from either.
    Relay(Relay),
    /// As `Admin`, from an operator who knows its cluster. A master of another refuses it.
    AdminOf(ClusterId, RequestId, AdminRequest),
}

#[derive(Clone, Debug, PartialEq, Wire)]
#[wire(ignore_unknown)]
pub enum FromMaster {
    /// Sent on each new connection, and whenever its contents change.
    Announce(Announce),
    /// Replies may come in any order.
    Reply(RequestId, Reply),
    Node(NamespaceId, NodeOrder),
    Admin(RequestId, AdminReply),
    /// Names the latest purge of the receiver's tenant, whose local copies are to go. The primary sends it to each of that
    /// tenant's connections, new ones too.
    Purged(ExtentGeneration),
    /// Asks a client to ping this disk's node, and to say [`Request::Reached`] if that is answered.
    TryToReach(NamespaceId, Address),
}

#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub struct Announce {
    /// `None` until the cluster has been created.
    pub cluster: Option<ClusterId>,
    /// The sender's epoch, if it is the primary.
    pub leads: Option<Epoch>,
    /// The sender's advertised address, which may differ from the one that was dialled.
    pub sender: Address,
    pub masters: Vec<Address>,
    /// Those of them that vote.
    pub voters: Vec<Address>,
    /// After a forced recovery, the addresses that this member was started with and that are no members.
    pub left_behind: Vec<Address>,
    /// Given by a primary with so many clients that they should use the standbys. It is this connection's id there.
    pub ticket: Option<ConnectionId>,
    /// The sender would only hold lookups: it has yet to catch up, has no vote, or is cut off from the other masters.
    pub abstains: bool,
    /// From the primary: what [`FromMaster::Purged`] is about to say. So a client knows when there is nothing to wait for.
    #[wire(added)]
    pub purged: Option<ExtentGeneration>,
    #[wire(added)]
    pub history: Option<History>,
}

/// What tells a cluster's masters from those of a backup's trial, which have the same id.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct History {
    /// The latest in the sender's log.
    pub recovery: Recovery,
    /// The sender's `--masters`, while its folder is a copy or names it as no member.
    pub restored_among: Option<Vec<Address>>,
}

/// Follows announcements to tell which connection leads to the primary.
///
/// Its answer is a hint: a deposed primary can neither commit nor confirm a lookup.
#[derive(Debug, Default)]
pub struct PrimaryFinder {
    heard: Vec<(ConnectionId, Announce)>,
}

impl PrimaryFinder {
    pub fn announced(&mut self, connection: ConnectionId, announce: Announce) {
        self.closed(connection);
        self.heard.push((connection, announce));
    }

    pub fn closed(&mut self, connection: ConnectionId) {
        self.heard.retain(|(heard, _)| *heard != connection);
    }

    /// Forgets the masters of every other cluster.
    pub fn keep_only(&mut self, cluster: ClusterId) {
        self.heard.retain(|(_, announce)| announce.cluster.is_none_or(|theirs| theirs == cluster));
    }

    /// The connection that claims the highest epoch.
    pub fn primary(&self) -> Option<(ConnectionId, Epoch)> {
        let claims = self.heard.iter().filter_map(|(connection, announce)| Some((announce.leads?, *connection)));
        claims.max().map(|(epoch, connection)| (connection, epoch))
    }

    /// Every connection that has announced itself.
    pub fn masters(&self) -> impl Iterator<Item = (ConnectionId, &Announce)> {
        self.heard.iter().map(|(connection, announce)| (*connection, announce))
    }
}
