//! Requests that reach the primary through a standby, which passes on those of all its clients in a few packets.
//!
//! The primary treats such a request as if it had come on the client's own connection, which the client names by its
//! ticket. A relayed request may be lost. It is never taken twice, nor after a later one: see [`Route`].

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Address, ConnectionId, RequestId, TenantId,
    objects::{Reply, Request},
};

/// From a client to a standby.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Relay {
    pub primary: Address,
    /// From the primary's announcement.
    pub ticket: ConnectionId,
    pub id: RequestId,
    pub request: Request,
}

/// From a standby to the primary.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct RelayedRequest {
    /// The client's connection to the standby, and whose credential opened it.
    pub client: ConnectionId,
    pub tenant: TenantId,
    pub ticket: ConnectionId,
    pub id: RequestId,
    pub request: Request,
}

/// From the primary to a standby.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct RelayedReply {
    pub client: ConnectionId,
    pub id: RequestId,
    pub reply: Reply,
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
#[derive(Clone, Debug, Default)]
pub struct Route {
    last: RequestId,
    /// The standby, and the client's connection to it.
    pub via: Option<(Address, ConnectionId)>,
}

impl Route {
    pub fn came_directly(&mut self, id: RequestId) {
        *self = Self { last: id, via: None };
    }

    /// Returns whether to take the request. A client's ids rise, and when it changes its way it sends everything again.
    /// So one that has been overtaken is stale: a reserve that a frozen standby held could block its key for seconds.
    pub fn came_via(&mut self, standby: &Address, relayed: &RelayedRequest) -> bool {
        let is_new = relayed.id > self.last;
        if is_new {
            *self = Self { last: relayed.id, via: Some((standby.clone(), relayed.client)) };
        }
        is_new
    }
}
