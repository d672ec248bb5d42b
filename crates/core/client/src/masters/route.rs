//! The way that a client's requests take to the primary: straight there, or through a standby if the primary is crowded.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kvkeep_protocol::{
    Address, ConnectionId, Epoch, RequestId, Time,
    control::{PrimaryFinder, ToMaster},
    objects::Request,
    relay::Relay,
};

use crate::Effect;

/// A standby may lose a request, or freeze. With no word of one for this long, a client takes another way.
/// Any sooner, and a slow primary would be sent everything twice.
const RELAY_PATIENCE: Duration = Duration::from_secs(1);
/// For a request that the primary has said is in its queue.
const QUEUED_PATIENCE: Duration = Duration::from_secs(2);
/// A reserve that takes half of its put's time leaves too little for the commit. Under this much, that is not the standby's
/// fault: the primary may take 50 ms before it even says that a reserve is queued.
const NEVER_LATE: Duration = Duration::from_millis(250);
/// So many late reserves in a row end a client's use of a standby, or one if a standby has just failed it.
pub(super) const MAX_LATE_RESERVES: u32 = 3;
/// So many standbys in a row, or one so many times, fail a client before it goes straight to the primary. After a failover all
/// relays are late for a while. If thousands of clients left them, the primary's link would fill, which would keep the relays
/// late. See journal/full-scale.md.
pub(super) const MAX_FAILED_RELAYS: usize = 4;
/// How long a client keeps away from a standby that it has left, the first time.
pub(super) const DETOUR_FOR: Duration = Duration::from_secs(5);

/// When it changes, every request that has no answer is sent again.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Route {
    pub primary: (ConnectionId, Epoch),
    via: Option<Via>,
}

#[derive(Clone, Debug, PartialEq)]
struct Via {
    standby: ConnectionId,
    primary: Address,
    ticket: ConnectionId,
}

impl Route {
    /// Through `standby`, if the primary has given a ticket.
    pub fn choose(finder: &PrimaryFinder, standby: Option<ConnectionId>) -> Option<Self> {
        let primary = finder.primary()?;
        let (_, announce) = finder.masters().find(|&(link, _)| link == primary.0)?;
        let via = standby.zip(announce.ticket);
        let via = via.map(|(standby, ticket)| Via { standby, primary: announce.sender.clone(), ticket });
        Some(Self { primary, via })
    }

    pub fn is_relayed(&self) -> bool {
        self.via.is_some()
    }

    pub fn send(&self, id: RequestId, request: Request) -> Effect {
        match self.via.clone() {
            Some(Via { standby, primary, ticket }) => {
                Effect::Send(standby, ToMaster::Relay(Relay { primary, ticket, id, request }))
            }
            None => Effect::Send(self.primary.0, ToMaster::Request(id, request)),
        }
    }
}

/// When each relayed sending should have been answered. One stays after its call has ended, or calls with short deadlines
/// would never find a standby that relays nothing.
#[derive(Default)]
pub(super) struct Relayed {
    by_time: BTreeSet<(Time, RequestId)>,
    /// With when the first word of a reserve is late.
    by_id: BTreeMap<RequestId, (Time, Option<Time>)>,
    /// In a row.
    pub late_reserves: u32,
}

impl Relayed {
    pub fn sent(&mut self, now: Time, sending: RequestId, request: &Request) {
        let hold_ms = if let Request::Reserve(reserve) = request { Some(reserve.hold_ms) } else { None };
        let late_at = hold_ms.map(|hold_ms| now + NEVER_LATE.max(Duration::from_millis(hold_ms.into()) / 2));
        self.expect(sending, now + RELAY_PATIENCE, late_at);
    }

    pub fn queued(&mut self, now: Time, sending: RequestId) {
        self.expect(sending, now + QUEUED_PATIENCE, None);
    }

    fn expect(&mut self, sending: RequestId, due: Time, late_at: Option<Time>) {
        self.by_time.insert((due, sending));
        self.by_id.insert(sending, (due, late_at));
    }

    /// Returns whether it was expected.
    pub fn heard(&mut self, now: Time, sending: RequestId) -> bool {
        let Some((due, late_at)) = self.by_id.remove(&sending) else { return false };
        if let Some(late_at) = late_at {
            self.late_reserves = if now > late_at { self.late_reserves + 1 } else { 0 };
        }
        self.by_time.remove(&(due, sending))
    }

    pub fn first_due(&self) -> Option<Time> {
        self.by_time.first().map(|&(due, _)| due)
    }
}
