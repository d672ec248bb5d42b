//! A node's side of the data path: the production scheduler, drive queue, cache, reader and writer, one chunk and one disk I/O at a
//! time, so that anything can happen between any two.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    rc::Rc,
    time::Duration,
};

use kvkeep_node::{
    self as node, Access, BUFFER_BYTES, Cache, ChunkKey, Decision, Direction, DriveQueue, Holders, Reader, Scheduler,
    Writer,
};
use kvkeep_protocol::{
    Principal, Time,
    data::{Backlog, Begin, ChunkHeader, DataRequest, Read, Refusal, TransferId, Write},
    limits::TRANSFER_TICK,
    probe,
};
use rand::Rng;

use crate::{
    Promise,
    speeds::Part,
    transfers::Body,
    world::{HostId, Process, World},
};

/// As on a real node, each run of a client has a session of its own, and so has each copy between nodes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Session {
    pub peer: Process,
    pub copy: Option<TransferId>,
}

pub struct Server {
    /// For reads and for writes.
    schedulers: [Scheduler<Session>; 2],
    cache: Cache<Rc<(Vec<u8>, u64)>>,
    served: BTreeMap<TransferId, Served>,
    /// Each I/O pins its range as it is issued, and gives what to do once the device has served it.
    drive: DriveQueue<(u64, Io)>,
    is_ticking: bool,
    pub holders: Holders,
}

type Step = Box<dyn FnOnce(&mut World)>;
type Io = Box<dyn FnOnce(&mut World) -> Step>;

struct Served {
    from: Session,
    direction: usize,
    /// What to do at its turn.
    start: Option<Step>,
}

/// What the parts of a write share.
struct Writing {
    id: TransferId,
    from: Process,
    host: HostId,
    write: Write,
    body: Body,
    access: Access,
    /// Until the write ends, with how many I/Os are on their way.
    writer: RefCell<Option<(Writer, usize)>>,
}

fn buffer_for(footprint: u64) -> Vec<u8> {
    vec![0xAA; BUFFER_BYTES.min(footprint as usize)]
}

impl World {
    pub fn server(&mut self, host: HostId) -> &mut Server {
        self.transfers.servers.entry(host).or_insert_with(|| {
            let schedulers = [Scheduler::new(1), Scheduler::new(1)];
            let (served, drive) = Default::default();
            Server {
                schedulers,
                cache: Cache::new(1 << 20, 0),
                served,
                drive,
                is_ticking: false,
                holders: Holders::new(0),
            }
        })
    }

    /// A request has reached a node. `body` is the source of a write.
    pub fn serve(&mut self, host: HostId, from: Session, principal: Principal, begin: Begin, body: Option<Body>) {
        // As a node or worker of the last release does.
        if begin.range.is_some() && (host as u64 + self.plan.seed).is_multiple_of(5) {
            return self.answer(begin.id, host, Err(Refusal::Unsupported));
        }
        assert!(begin.has_valid_range(), "a node would refuse {begin:?}");
        let (chunks, all_chunks) = (begin.chunks(), u64::from(begin.request.blocks().chunks()));
        let share = |bytes: u64| bytes * begin.chunks().len() as u64 / all_chunks;
        if self.refer(host, &principal, &begin) {
            return;
        }
        let (id, tenant) = (begin.id, if let Principal::Tenant(tenant) = principal { Some(tenant) } else { None });
        let (direction, bytes, start): (_, _, Step) = match begin.request.clone() {
            DataRequest::Read(read) => {
                let reader = match self.drive_node(host, |node, _| (node.begin_read(&principal, &read), node.is_open()))
                {
                    (Ok(reader), true) => reader,
                    (Ok(_), false) => {
                        return self
                            .oracle
                            .violate(Promise::Quarantine, format!("node {host} served a read too early"));
                    }
                    (Err(refusal), _) => return self.answer(id, host, Err(refusal)),
                };
                let bytes = reader.stored_bytes();
                (0, share(bytes), Box::new(move |world| world.send_chunks(id, host, read, chunks, Rc::new(reader))))
            }
            DataRequest::Cached(blocks) => {
                (0, begin.bytes(), Box::new(move |world| world.send_cached(id, host, &principal, &blocks, chunks)))
            }
            DataRequest::Write(write) => {
                let (bytes, body) = (write.grant.footprint(), body.expect("a write has a body"));
                (1, bytes, Box::new(move |world| world.give_credit(id, (from.peer, host), &principal, write, body)))
            }
        };
        let (bytes, now) = (self.scaled(bytes), self.clock(host));
        self.server(host).served.insert(id, Served { from, direction, start: Some(start) });
        self.schedule_transfers(host, direction, |scheduler, now| {
            scheduler.begin(now, tenant, &from, 0, &begin, bytes)
        });
        let Server { served, schedulers, .. } = self.server(host);
        if direction == 0 && served.get(&id).is_some_and(|served| served.start.is_some()) {
            // As if it sent 1 GB a second.
            let [micros, own_micros] =
                [schedulers[0].unfinished_bytes(now, 0), bytes].map(|bytes| (bytes / 1000) as u32);
            self.say_queued(id, host, Backlog { micros, own_micros });
        }
        if !std::mem::replace(&mut self.server(host).is_ticking, true) {
            self.step(host, TRANSFER_TICK, move |world| world.tick_server(host));
        }
    }

    fn schedule_transfers(&mut self, host: HostId, direction: usize, act: impl FnOnce(&mut Scheduler<Session>, Time)) {
        let now = self.clock(host);
        let server = self.server(host);
        let scheduler = &mut server.schedulers[direction];
        scheduler.set_behind(now, 0, server.drive.is_behind(now, [Direction::Read, Direction::Write][direction]));
        act(scheduler, now);
        for decision in scheduler.take_decisions() {
            match decision {
                Decision::Start(_, id, ..) => {
                    let start = self.server(host).served.get_mut(&id).and_then(|served| served.start.take());
                    start.into_iter().for_each(|start| self.step(host, Duration::ZERO, start));
                }
                Decision::Refuse(_, id) => self.answer(id, host, Err(Refusal::Overloaded)),
            }
        }
    }

    fn tick_server(&mut self, host: HostId) {
        for direction in 0..2 {
            self.schedule_transfers(host, direction, Scheduler::tick);
        }
        let peers: BTreeSet<_> = self.server(host).served.values().map(|served| served.from.peer).collect();
        self.server(host).is_ticking = !peers.is_empty();
        if !peers.is_empty() {
            self.step(host, TRANSFER_TICK, move |world| world.tick_server(host));
        }
        for peer in peers {
            if self.is_running(peer) {
                self.say_alive(host, peer.host);
            }
        }
    }

    /// The node is done with a transfer, or has heard that its peer is.
    pub fn stop_serving(&mut self, host: HostId, id: TransferId, is_whole: bool) {
        if let Some(Served { from, direction, .. }) = self.server(host).served.remove(&id) {
            self.schedule_transfers(host, direction, |scheduler, now| scheduler.end(now, &from, 0, id, is_whole));
        }
    }

    fn is_served(&mut self, host: HostId, id: TransferId) -> bool {
        self.server(host).served.contains_key(&id)
    }

    fn queue_io(
        &mut self,
        host: HostId,
        direction: Direction,
        bytes: u64,
        io: impl FnOnce(&mut World) -> Step + 'static,
    ) {
        let scaled = self.scaled(bytes);
        let now = self.clock(host);
        self.server(host).drive.push(now, direction, scaled, (bytes, Box::new(io)));
        self.issue_io(host);
    }

    fn issue_io(&mut self, host: HostId) {
        let now = self.clock(host);
        while let Some((issued, (bytes, io))) = self.server(host).drive.pop(now) {
            let served = io(self);
            let delay = self.disk_delay() + self.time_through(host, Part::Drive, bytes) + self.stall() / 2;
            self.step(host, delay, move |world| {
                let now = world.clock(host);
                world.server(host).drive.finish(now, issued);
                served(world);
                world.issue_io(host);
            });
        }
    }

    /// As on several lanes, the chunks go independently and arrive in any order.
    fn send_chunks(&mut self, id: TransferId, host: HostId, read: Read, chunks: Range<u32>, reader: Rc<Reader>) {
        for index in chunks {
            let (key, reader, delay) = (ChunkKey::new(&read, index), reader.clone(), self.network_delay() * index);
            self.step(host, delay, move |world| world.read_chunk(id, host, key, reader, index));
        }
    }

    fn read_chunk(&mut self, id: TransferId, host: HostId, key: ChunkKey, reader: Rc<Reader>, index: u32) {
        let send = move |world: &mut World, chunk: Rc<(Vec<u8>, u64)>| {
            let header = ChunkHeader { transfer: id, index, length: chunk.0.len() as u32, checksum: chunk.1 };
            world.send_chunk(host, header, chunk.0.clone());
        };
        if !self.is_served(host, id) {
            return;
        } else if let Some(chunk) = self.server(host).cache.get(&key) {
            probe::reached("sim: a chunk came from RAM");
            return send(self, chunk);
        }
        let keep = self.server(host).cache.missed(&key) >= 4;
        let bytes = reader.stored_bytes() / u64::from(reader.shape().chunks());
        self.queue_io(host, Direction::Read, bytes, move |world| {
            let pin = match world.drive_node(host, |node, now| node.pin(now, reader.access())) {
                Ok(pin) => pin.expect("a reader never waits"),
                Err(refusal) => return Box::new(move |world| world.answer(id, host, Err(refusal))),
            };
            Box::new(move |world| {
                let mut buffer = buffer_for(reader.access().footprint());
                let outcome = reader.read_span(&pin, &*world.disk(host), index..index + 1, &mut buffer);
                let verified = world.drive_node(host, |node, now| {
                    let chunks = node.finish_read(now, pin, outcome)?;
                    reader.verify(&chunks[0], &buffer).ok_or_else(|| node.failed_checksum(reader.access()))
                });
                match verified {
                    Ok(verified) => {
                        let chunk = Rc::new((buffer[verified.bytes].to_vec(), verified.checksum));
                        if keep {
                            world.server(host).cache.insert(key, chunk.clone(), buffer.len() as u64);
                        }
                        send(world, chunk);
                    }
                    Err(refusal) => world.answer(id, host, Err(refusal)),
                }
            })
        });
    }

    pub fn give_credit(
        &mut self,
        id: TransferId,
        (from, host): (Process, HostId),
        owner: &Principal,
        write: Write,
        body: Body,
    ) {
        match self.drive_node(host, |node, now| node.begin_write(now, owner, &write)) {
            Ok(_) if (write.grant.generation.epoch(), write.grant.mount) != self.nodes[&host].fenced => {
                self.oracle.violate(Promise::Fenced, format!("node {host} admitted a grant from before its fence"));
            }
            Ok(mut writer) => {
                // As in a cluster of two releases, some writes come whole and some in parts.
                let count = body.len() as u32;
                let each = if self.rng.random() { count } else { self.rng.random_range(1..=count) };
                let parts = Vec::from_iter((0..count).step_by(each as usize).map(|first| {
                    let at = body[..first as usize].iter().map(|chunk| chunk.len() as u64).sum();
                    (writer.part(first, each.min(count - first), at).expect("the part is well formed"), first)
                }));
                let (access, writer) = (writer.access().clone(), RefCell::new(Some((writer, 0))));
                let writing = Rc::new(Writing { id, from, host, write, body, access, writer });
                parts.into_iter().for_each(|(part, first)| self.await_chunk(writing.clone(), part, first));
            }
            Err(refusal) => self.answer(id, host, Err(refusal)),
        }
    }

    /// A part that is on its way goes on until its next I/O, whatever has become of the others.
    fn await_chunk(&mut self, writing: Rc<Writing>, mut part: node::Part, next: u32) {
        let Writing { id, from, host, .. } = *writing;
        if part.is_complete() {
            return self.end_part(writing, part);
        }
        let bytes = writing.body[next as usize].len() as u64;
        let delay = self.stall() + self.time_between(from.host, host, bytes);
        self.send(from.host, self.process(host), delay, move |world| {
            if world.transfers.lost_power.contains(&from) && world.is_served(host, id) {
                probe::reached("sim: a write waited for a peer that had lost power");
                return world.step(host, TRANSFER_TICK, move |world| world.await_chunk(writing, part, next));
            }
            // A node stores a copy under no session. That may fail too, but only while faults last.
            let has_caller = world.is_served(host, id) || (!world.stormy && world.transfers.stores_a_copy(id));
            if !has_caller || !world.transfers.is_wanted(id) {
                probe::reached("sim: a write outlived its caller");
                if world.rng.random_ratio(1, 3) {
                    return world.give_up(&writing, Refusal::Malformed);
                }
            }
            let (chunk, mut buffer) = (&writing.body[next as usize], buffer_for(writing.write.grant.footprint()));
            let header = ChunkHeader::new(id, &writing.write.blocks, next, chunk);
            buffer[part.room(&header)].copy_from_slice(chunk);
            let (at, bytes) = part.accept(&header, &mut buffer).expect("the chunk is intact");
            let go_on = writing.clone();
            let then = Box::new(move |world: &mut World| world.await_chunk(go_on, part, next + 1));
            world.write_blocks(writing, (at, buffer[bytes].to_vec()), then);
        });
    }

    fn end_part(&mut self, writing: Rc<Writing>, part: node::Part) {
        let mut shared = writing.writer.borrow_mut();
        let Some((writer, ios)) = &mut *shared else { return };
        let writes = writer.add(part).expect("the parts lie end to end");
        *ios += writes.len();
        drop(shared);
        self.finish_if_written(&writing);
        for blocks in writes {
            let same = writing.clone();
            let then = Box::new(move |world: &mut World| {
                same.writer.borrow_mut().iter_mut().for_each(|(_, ios)| *ios -= 1);
                world.finish_if_written(&same);
            });
            self.write_blocks(writing.clone(), blocks, then);
        }
    }

    fn finish_if_written(&mut self, &Writing { id, host, ref writer, .. }: &Writing) {
        let Some((writer, _)) = writer.borrow_mut().take_if(|(writer, ios)| writer.is_complete() && *ios == 0) else {
            return;
        };
        // Registered before the node can report it done.
        self.nodes.get_mut(&host).expect("it is up").unsynced.insert(writer.id(), id);
        if let Err(refusal) = self.drive_node(host, |node, _| node.finish_write(writer)) {
            self.answer(id, host, Err(refusal));
        }
    }

    fn write_blocks(&mut self, writing: Rc<Writing>, (at, bytes): (u64, Vec<u8>), then: Step) {
        let host = writing.host;
        self.queue_io(host, Direction::Write, bytes.len() as u64, move |world| {
            match world.drive_node(host, |node, now| node.pin(now, &writing.access)) {
                Ok(Some(pin)) => Box::new(move |world| {
                    let namespace = writing.write.grant.namespace;
                    pin.pieces(at, bytes.len())
                        .for_each(|(offset, range)| world.oracle.landing(namespace, offset, range.len() as u64));
                    let written = pin.write(&*world.disk(host), at, &bytes).is_ok();
                    match world.drive_node(host, |node, now| node.unpin(now, pin, written)) {
                        Ok(()) => then(world),
                        Err(refusal) => world.give_up(&writing, refusal),
                    }
                }),
                Ok(None) => Box::new(move |world| world.write_blocks(writing, (at, bytes), then)),
                Err(refusal) => Box::new(move |world| world.give_up(&writing, refusal)),
            }
        });
    }

    fn give_up(&mut self, &Writing { id, host, ref writer, .. }: &Writing, refusal: Refusal) {
        if let Some((writer, _)) = writer.take() {
            self.drive_node(host, |node, _| node.abort_write(writer));
            self.answer(id, host, Err(refusal));
        }
    }
}
