//! Requests that reach the primary through a standby, which passes on those of all its clients in a few packets.
//!
//! The primary treats such a request as if it had come on the client's own connection, which the client names by its
//! ticket. A relayed request may be lost. No request but an abort is taken after a later one: see [`Route`].

use crate::{
    Address, ConnectionId, RequestId, TenantId,
    objects::{Reply, Request},
    wire::Wire,
};

/// From a client to a standby.
#[derive(Clone, Debug, PartialEq, Wire)]
pub struct Relay {
    pub primary: Address,
    /// From the primary's announcement.
    pub ticket: ConnectionId,
    pub id: RequestId,
    pub request: Request,
}

/// From a standby to the primary.
#[derive(Clone, Debug, Wire)]
pub struct RelayedRequest {
    /// The client's connection to the standby, and whose credential opened it.
    pub client: ConnectionId,
    pub tenant: TenantId,
    pub ticket: ConnectionId,
    pub id: RequestId,
    pub request: Request,
}

/// From the primary to a standby.
#[derive(Clone, Debug, Wire)]
pub struct RelayedReply {
    pub client: ConnectionId,
    pub id: RequestId,
    pub reply: Reply,
}

impl RelayedRequest {
    /// Has the client send it again. An earlier copy of it may have taken effect.
    pub fn refusal(&self) -> RelayedReply {
        RelayedReply { client: self.client, id: self.id, reply: Reply::NotPrimary }
    }
}

impl Relay {
    /// Gives whom to send it to. Any master answers a lookup, so that is never relayed.
    pub fn pass_on(self, client: ConnectionId, tenant: TenantId) -> Option<(Address, RelayedRequest)> {
        let Self { primary, ticket, id, request } = self;
        let is_lookup = matches!(request, Request::Lookup(_));
        (!is_lookup).then_some((primary, RelayedRequest { client, tenant, ticket, id, request }))
    }
}

/// At the primary, the way that one client's last request came. Replies go back that way.
///
/// A client's ids rise, and when it changes its way it sends again all that awaits an answer. So a request that has been
/// overtaken, on either way, is stale: a late reserve could block its key for seconds. A relayed one is answered with
/// [`RelayedRequest::refusal`], since its client still waits for it if it was overtaken between the masters.
#[derive(Clone, Debug, Default)]
pub struct Route {
    last: RequestId,
    last_relayed: Option<RequestId>,
    /// The standby, and the client's connection to it.
    pub via: Option<(Address, ConnectionId)>,
}

impl Route {
    /// Returns whether to take the request, as does [`Self::came_via`].
    pub fn came_directly(&mut self, id: RequestId, request: &Request) -> bool {
        let is_new = Some(id) > self.last_relayed;
        if is_new {
            (self.last, self.via) = (id, None);
        }
        is_new || is_taken_late(request)
    }

    pub fn came_via(&mut self, standby: &Address, relayed: &RelayedRequest) -> bool {
        let RelayedRequest { id, client, ref request, .. } = *relayed;
        let is_new = id > self.last;
        if is_new {
            *self = Self { last: id, last_relayed: Some(id), via: Some((standby.clone(), client)) };
        }
        is_new || is_taken_late(request)
    }
}

/// An abort is sent only once, and names tries that are over for good.
fn is_taken_late(request: &Request) -> bool {
    matches!(request, Request::Abort(_))
}
