//! The side of the data path that asks: clients, and nodes that copy.
//!
//! A write that its client has given up may carry on, as bytes in socket buffers do, and a write may arrive twice.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    time::Duration,
};

use kvkeep_client_core::{Failure, Job, Sign, chunks::Download};
use kvkeep_node::CopyOrder;
use kvkeep_protocol::{
    Address, Blocks, Principal,
    data::{Backlog, Begin, ChunkHeader, DataRequest, Holder, Read, Refusal, TransferId},
    limits::MAX_RESERVATION,
};
use rand::Rng;

use crate::{
    serving::{Server, Session},
    speeds::Speeds,
    world::{HostId, Process, World, address, host_at},
};

/// A run's chunks, as they are stored.
pub type Body = Rc<Vec<Vec<u8>>>;

/// The chunks of some of a run's blocks.
pub fn chunks_of<'a>(body: &'a Body, blocks: &Blocks) -> &'a [Vec<u8>] {
    &body[blocks.first_chunk() as usize..][..blocks.chunks() as usize]
}

enum Purpose {
    Job(Job),
    /// A node reads an object from this source, in order to copy it.
    Fetch {
        order: CopyOrder,
        source: usize,
        chunks: BTreeMap<u32, Vec<u8>>,
    },
    Store(CopyOrder),
}

struct Transfer {
    from: Process,
    node: HostId,
    purpose: Purpose,
    download: Download,
}

/// Transfers have one series of ids here, in place of each client's own.
#[derive(Default)]
pub struct Transfers {
    /// Those that someone still waits for.
    wanted: BTreeMap<TransferId, Transfer>,
    last: u64,
    /// These closed no socket, so nodes keep their transfers until the deadlines.
    pub lost_power: BTreeSet<Process>,
    pub speeds: Speeds,
    /// A host whose uplink is very slow, with faults or without.
    pub crawling: Option<HostId>,
    pub servers: BTreeMap<HostId, Server>,
}

impl Transfers {
    pub fn is_wanted(&self, id: TransferId) -> bool {
        self.wanted.contains_key(&id)
    }

    pub fn stores_a_copy(&self, id: TransferId) -> bool {
        matches!(self.wanted.get(&id), Some(Transfer { purpose: Purpose::Store(_), .. }))
    }

    fn next_id(&mut self) -> TransferId {
        self.last += 1;
        TransferId(self.last)
    }
}

impl World {
    /// `None` if the node is down, in which case the transfer breaks.
    fn open_transfer(&mut self, from: HostId, node: HostId, purpose: Purpose) -> Option<TransferId> {
        let download = match &purpose {
            Purpose::Job(job) => Download::of(&job.begin),
            Purpose::Fetch { order, .. } | Purpose::Store(order) => Download::new(order.write.blocks.clone()),
        };
        let id = self.transfers.next_id();
        self.transfers.wanted.insert(id, Transfer { from: self.process(from), node, purpose, download });
        if !self.hosts[node].up {
            self.finish(id, node, Duration::ZERO, Err(Failure::Broken));
        }
        self.hosts[node].up.then_some(id)
    }

    /// `body` is the source of a write.
    pub fn start_job(&mut self, host: HostId, job: Job, body: Option<Body>) {
        let node = job.node.as_ref().map(host_at).or(self.lent_host()).expect("only a lender reads its own disk");
        let begin = job.begin.clone();
        self.check_whose_bytes(host, &begin.request);
        let Some(id) = self.open_transfer(host, node, Purpose::Job(job)) else { return };
        if body.is_some() && self.stormy && self.rng.random_bool(self.plan.stalls) {
            let (twin, late) = (self.transfers.next_id(), self.up_to(Duration::from_secs(3)));
            self.request((host, node), Begin { id: twin, ..begin.clone() }, body.clone(), late);
        }
        let stall = self.stall();
        self.request((host, node), Begin { id, ..begin }, body, stall);
    }

    fn request(&mut self, (from, node): (HostId, HostId), begin: Begin, body: Option<Body>, late: Duration) {
        let (to, principal) = (self.process(node), self.principal(from));
        let is_copy = !self.client_hosts().contains(&from);
        let session = Session { peer: self.process(from), copy: is_copy.then_some(begin.id) };
        self.later(late, move |world| {
            // A peer that was paused before it connected finds whichever process is at that address by then.
            let to = if world.transfers.is_wanted(begin.id) { to } else { world.process(node) };
            world.send(from, to, Duration::ZERO, move |world| world.serve(node, session, principal, begin, body));
        });
    }

    pub fn stop_job(&mut self, host: HostId, stopped: TransferId) {
        let is_it = |transfer: &Transfer| matches!(&transfer.purpose, Purpose::Job(job) if job.begin.id == stopped);
        let found = self.transfers.wanted.iter().find(|(_, transfer)| transfer.from.host == host && is_it(transfer));
        found.map(|(id, _)| *id).and_then(|id| self.end_transfer(id, false));
    }

    fn end_transfer(&mut self, id: TransferId, is_whole: bool) -> Option<Transfer> {
        let transfer @ Transfer { from, node, .. } = self.transfers.wanted.remove(&id)?;
        self.send(from.host, self.process(node), Duration::ZERO, move |world| world.stop_serving(node, id, is_whole));
        Some(transfer)
    }

    pub fn ping(&mut self, host: HostId, node: Address) {
        let node = host_at(&node);
        self.send(host, self.process(node), Duration::ZERO, move |world| world.give_sign(node, host, Sign::Pong));
    }

    pub fn say_queued(&mut self, id: TransferId, node: HostId, backlog: Backlog) {
        let Some(Transfer { from, purpose: Purpose::Job(job), .. }) = self.transfers.wanted.get(&id) else { return };
        let (client, id) = (*from, job.begin.id);
        let hear =
            move |world: &mut World| world.drive_client(client.host, |client, now| client.queued(now, id, backlog));
        self.send(node, client, Duration::ZERO, hear);
    }

    pub fn say_referred(&mut self, id: TransferId, node: HostId, backlog: Backlog, peers: Vec<Holder>) {
        let Some(Transfer { from, purpose: Purpose::Job(job), .. }) = self.transfers.wanted.get(&id) else { return };
        let (client, id) = (*from, job.begin.id);
        let hear = move |world: &mut World| {
            world.drive_client(client.host, |client, now| client.referred(now, id, backlog, peers))
        };
        self.send(node, client, Duration::ZERO, hear);
    }

    pub fn say_alive(&mut self, node: HostId, peer: HostId) {
        self.give_sign(node, peer, Sign::Idle);
    }

    fn give_sign(&mut self, node: HostId, peer: HostId, sign: Sign) {
        if self.client_hosts().contains(&peer) {
            let hear =
                move |world: &mut World| world.drive_client(peer, |client, _| client.heard(&address(node), sign));
            self.send(node, self.process(peer), Duration::ZERO, hear);
        }
    }

    pub fn break_transfers_of(&mut self, host: HostId, noticed: Duration, power_cut: bool) {
        self.transfers.servers.remove(&host);
        let own: Vec<_> = self.transfers.wanted.extract_if(.., |_, transfer| transfer.from.host == host).collect();
        if power_cut {
            self.transfers.lost_power.insert(self.process(host));
        } else {
            for (id, Transfer { node, .. }) in own.into_iter().filter(|(_, transfer)| transfer.node != host) {
                self.step(node, Duration::ZERO, move |world| world.stop_serving(node, id, false));
            }
        }
        let served = self.transfers.wanted.iter().filter(|(_, transfer)| transfer.node == host);
        for id in served.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.finish(id, host, noticed, Err(Failure::Broken));
        }
    }

    /// The node ends a transfer.
    pub fn answer(&mut self, id: TransferId, node: HostId, reply: Result<(), Refusal>) {
        self.stop_serving(node, id, reply.is_ok());
        self.finish(id, node, Duration::ZERO, reply.map_err(Failure::Refused));
    }

    fn finish(&mut self, id: TransferId, node: HostId, extra: Duration, result: Result<(), Failure>) {
        if let Some(transfer) = self.transfers.wanted.get(&id) {
            self.send(node, transfer.from, extra, move |world| world.finished(id, result));
        }
    }

    fn finished(&mut self, id: TransferId, result: Result<(), Failure>) {
        let Some(Transfer { from: Process { host, .. }, node, purpose, .. }) = self.end_transfer(id, result.is_ok())
        else {
            return;
        };
        tracing::debug!(?id, ?result);
        if let Purpose::Job(job) = &purpose
            && let (DataRequest::Cached(blocks), Ok(())) = (&job.begin.request, result)
        {
            // Even a held location must not bring back from a peer what its key no longer holds.
            for buffer in job.buffer..job.buffer + blocks.count() {
                let (name, began) = self.clients[&host].wanted(job.call, buffer);
                self.oracle.check_hit(name, began, Some(blocks.object));
            }
        }
        match purpose {
            Purpose::Job(Job { node: Some(address), .. }) if result == Err(Failure::Broken) => {
                let was_open = self.hosts[node].up;
                self.drive_client(host, |client, now| client.disconnected(now, &address, was_open));
            }
            Purpose::Job(job) => self.drive_client(host, |client, now| {
                client.heard(&address(node), Sign::Progress);
                client.transferred(now, job.begin.id, result);
            }),
            Purpose::Fetch { order, source, .. } if result.is_err() => self.fetch_for_copy(host, order, source + 1),
            Purpose::Fetch { order, chunks, .. } => {
                let (owner, write) = (Principal::Tenant(order.tenant), order.write.clone());
                let id = self.open_transfer(host, host, Purpose::Store(order)).expect("the node is up");
                self.oracle.writing(&write);
                self.give_credit(
                    id,
                    (self.process(host), host),
                    &owner,
                    write,
                    Rc::new(chunks.into_values().collect()),
                );
            }
            Purpose::Store(order) => self.drive_node(host, |node, _| node.finish_copy(&order, result.is_ok())),
        }
    }

    pub fn fetch_for_copy(&mut self, host: HostId, order: CopyOrder, source: usize) {
        let Some(copy) = order.sources.get(source) else {
            return self.drive_node(host, |node, _| node.give_up_copy(&order));
        };
        let read = Read { namespace: copy.namespace, blocks: order.write.blocks.clone(), generation: copy.generation };
        let (node, request) = (host_at(&copy.address), DataRequest::Read(read));
        if let Some(id) = self.open_transfer(host, node, Purpose::Fetch { order, source, chunks: BTreeMap::new() }) {
            let (time_left_ms, stall) = (MAX_RESERVATION.as_millis() as u32, self.stall());
            self.request(
                (host, node),
                Begin { id, call: id.0, bytes_ahead: 0, time_left_ms, may_refer: false, request, range: None },
                None,
                stall,
            );
        }
    }

    pub fn send_chunk(&mut self, node: HostId, header: ChunkHeader, stored: Vec<u8>) {
        let Some(&Transfer { from: to, ref download, .. }) = self.transfers.wanted.get(&header.transfer) else {
            return;
        };
        self.oracle.sending(download.blocks(), header.index, &stored);
        let delay = self.stall() + self.time_between(node, to.host, stored.len() as u64);
        self.send(node, to, delay, move |world| match world.receive_chunk(&header, stored) {
            Ok(false) => world.note_progress(header.transfer),
            outcome => world.finished(header.transfer, outcome.map(drop)),
        });
    }

    /// A client hears only now and then how far a read has got.
    fn note_progress(&mut self, id: TransferId) {
        if let Some(Transfer { from, purpose: Purpose::Job(job), download, .. }) = self.transfers.wanted.get(&id)
            && let head @ (_, 1..) = (job.begin.id, download.whole_blocks())
            && self.rng.random()
        {
            self.drive_client(from.host, |client, now| client.progressed(now, [head]));
        }
    }

    fn receive_chunk(&mut self, header: &ChunkHeader, stored: Vec<u8>) -> Result<bool, Failure> {
        let Some(Transfer { from, purpose, download, .. }) = self.transfers.wanted.get_mut(&header.transfer) else {
            return Ok(false);
        };
        download.deliver(header, &stored, |place| {
            match purpose {
                Purpose::Job(job) => {
                    let client = self.clients.get_mut(&from.host).expect("it is up");
                    client.fill(
                        &mut self.oracle,
                        (job.call, job.buffer),
                        job.begin.request.blocks(),
                        place,
                        &stored,
                    )?;
                }
                Purpose::Fetch { chunks, .. } => _ = chunks.insert(header.index, stored.clone()),
                Purpose::Store(_) => unreachable!("a write receives no chunks"),
            }
            Ok(())
        })
    }
}
