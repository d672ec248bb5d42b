//! Checks what a client, node or operator sends, and passes it to the core thread.
//!
//! Invariant: a connection has at most a window of work waiting, and is not read while its replies go unread. So no
//! peer can make the master hold more than a bounded amount for it.

use std::{convert::Infallible, io, sync::Arc, time::Instant};

use kvkeep_master::Lookups;
use kvkeep_net::{Accepted, FrameSender, Link, Role};
use kvkeep_protocol::{
    ConnectionId, Principal,
    control::{FromMaster, ToMaster},
    mount::NodeMessage,
    objects::{Reply, Request},
};
use tokio::{sync::oneshot, time::timeout};

use crate::{
    event::{Event, Events},
    inbox::{BATCH_WORK, Lane},
    shards::{Shard, UNREAD_LIMIT},
};

const WINDOW_WORK: u32 = 2 * BATCH_WORK;
const MAX_UNREAD_BYTES: usize = 256 << 10;

pub struct Reader {
    pub connection: ConnectionId,
    pub shard: Arc<Shard>,
    pub events: Events,
    pub lookups: Lookups,
}

impl Reader {
    /// Runs on the shard's thread, until the connection ends.
    pub async fn serve(self, accepted: Accepted) -> io::Result<Infallible> {
        if let Role::Tenant(name) = accepted.role() {
            self.events.urgent(Event::TenantName(name.clone()));
        }
        let mut link = accepted.into_link()?;
        let open = metrics::gauge!("kvkeep_master_connections");
        open.increment(1);
        self.shard.senders.lock().insert(self.connection, link.sender.clone());
        self.events.urgent(Event::Connected(self.connection, link.peer.clone()));
        let ended = self.read(&mut link).await;
        // Behind its last reserve, so that no reservation outlives it.
        self.shard.stage(Lane::Others, 1, Event::Closed(self.connection), &[]);
        self.shard.senders.lock().remove(&self.connection);
        open.decrement(1);
        ended
    }

    async fn read(&self, Link { peer, reader, sender }: &mut Link) -> io::Result<Infallible> {
        // The work queued since the last marker, in each lane and as urgent.
        let (mut in_lane, mut urgent) = ([0; 2], 0);
        loop {
            let sort = |message, bytes: &[u8]| match (message, &*peer) {
                (ToMaster::Request(id, Request::Lookup(lookup)), &Principal::Tenant(tenant)) => {
                    Err((id, tenant, lookup))
                }
                (message, _) => Ok(self.queue(peer, sender, message, bytes)),
            };
            let (lane, work) = match reader.next_with(sort).await? {
                Ok(queued) => queued,
                Err((id, tenant, lookup)) => {
                    let began = Instant::now();
                    let reply = loop {
                        match self.lookups.try_answer(tenant, &lookup, began.elapsed()) {
                            Some(reply) => break reply,
                            None => tokio::task::yield_now().await,
                        }
                    };
                    sender.send(&FromMaster::Reply(id, reply));
                    if sender.queued_bytes() > MAX_UNREAD_BYTES {
                        timeout(UNREAD_LIMIT, sender.flushed()).await?;
                    }
                    continue;
                }
            };
            let queued = lane.map_or(&mut urgent, |lane| &mut in_lane[lane as usize]);
            *queued += work;
            if *queued >= WINDOW_WORK {
                *queued = 0;
                self.wait_for_core(lane).await;
                if sender.queued_bytes() > MAX_UNREAD_BYTES {
                    timeout(UNREAD_LIMIT, sender.flushed()).await?;
                }
            } else if work >= BATCH_WORK / 4 {
                // A page of a report takes a millisecond or more, and the shard's replies must not wait for many.
                tokio::task::yield_now().await;
            }
        }
    }

    /// Returns the message's lane, unless it was urgent, and its work.
    fn queue(&self, peer: &Principal, sender: &FrameSender, message: ToMaster, bytes: &[u8]) -> (Option<Lane>, u32) {
        let work = work(&message);
        let (lane, to_shed) = match message {
            ToMaster::Node(..) => {
                self.events.urgent(Event::Node(self.connection, Box::new(message)));
                return (None, work);
            }
            ToMaster::Request(id, Request::Lookup(_)) => (Lane::Lookups, Some(id)),
            ToMaster::Request(id, Request::Reserve(_)) => (Lane::Others, Some(id)),
            // Shedding a commit or an abort would throw away work that is nearly done.
            _ => (Lane::Others, None),
        };
        match to_shed.filter(|_| self.events.is_full(lane)) {
            Some(id) => {
                metrics::counter!("kvkeep_master_shed_requests_total").increment(1);
                sender.send(&FromMaster::Reply(id, Reply::Overloaded));
            }
            None => self.shard.stage(lane, work, Event::Request(self.connection, peer.clone()), bytes),
        }
        (Some(lane), work)
    }

    async fn wait_for_core(&self, lane: Option<Lane>) {
        let (reached, waiting) = oneshot::channel();
        let marker = Event::Marker(self.connection, reached);
        match lane {
            Some(lane) => self.shard.stage(lane, 1, marker, &[]),
            None => self.events.urgent(marker),
        }
        let _ = waiting.await;
    }
}

/// What a message costs the core thread, in keys looked up.
fn work(message: &ToMaster) -> u32 {
    let keys = match message {
        ToMaster::Request(_, Request::Lookup(lookup)) => lookup.keys.len(),
        ToMaster::Request(_, Request::Reserve(reserve)) => 24 * reserve.objects.len(),
        ToMaster::Request(_, request @ (Request::Commit(_) | Request::Abort(_))) => 24 * request.batch_len(),
        ToMaster::Node(_, NodeMessage::Report { copies, .. }) => copies.len() / 4,
        ToMaster::Request(_, Request::Slow(copies)) => 2 * copies.len(),
        ToMaster::Request(_, Request::Remove { .. } | Request::Unreachable(_)) | ToMaster::Node(..) => 8,
        // A status lists every namespace.
        ToMaster::Admin(..) => WINDOW_WORK as usize,
    };
    6 + keys as u32
}
