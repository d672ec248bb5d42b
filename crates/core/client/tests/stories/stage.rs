//! A machine with three masters, a clock that moves when told, and its effects sorted for inspection.

use std::time::Duration;

use kvkeep_client_core::*;
use kvkeep_protocol::{
    control::{Announce, FromMaster, ToMaster},
    data::{Grant, HolderNews},
    objects::*,
    relay::Relay,
    *,
};

pub const MIB: u64 = 1 << 20;

pub struct Stage {
    pub machine: Machine,
    pub now: Time,
    pub sent: Vec<Sent>,
    /// The masters that have been told that the client is waiting.
    pub waits_at: Vec<u64>,
    pub running: Vec<Job>,
    pub width: usize,
    pub pinged: Vec<Address>,
    pub disconnected: Vec<Address>,
    pub told: Vec<(Address, HolderNews)>,
    /// Of all loads so far.
    pub waits: Waits,
    has_local_cache: bool,
    /// The sizes of each put.
    sizes: Vec<(CallId, Vec<u64>)>,
    done: Vec<(CallId, Result<Outcome, CallError>)>,
}

#[derive(Debug)]
pub struct Sent {
    pub master: u64,
    pub id: RequestId,
    pub request: Request,
}

pub fn keys(count: usize) -> Vec<KeyDigest> {
    (0..count as u128).map(KeyDigest::from).collect()
}

/// That of the node or peer with this number. The client stands in [`NEAR`].
pub fn rack(number: u128) -> kvkeep_protocol::RackId {
    kvkeep_protocol::RackId::of(Some(&number.to_string()))
}

pub const NEAR: u128 = 5000;

pub fn node(number: u128) -> Address {
    format!("node{number}:1").as_str().into()
}

pub fn hit(object: u128, size: u64, nodes: &[u128]) -> Found {
    let copy = |number: &u128| CopyAt {
        namespace: (*number).into(),
        address: node(*number),
        generation: <_>::default(),
        rack: rack(*number),
    };
    Found::Hit(Stored {
        first: 0,
        count: 1,
        object: object.into(),
        size,
        copies: nodes.iter().map(copy).collect(),
        has_hidden_copies: false,
        slow_copies: 0,
        is_packed: false,
    })
}

pub fn granted(epoch: u32, nodes: &[u128]) -> Reserved {
    let grant = |number: &u128| Grant {
        namespace: (*number).into(),
        address: node(*number),
        mount: MountGeneration(1),
        generation: ExtentGeneration::new(Epoch(epoch), 1),
        extents: Default::default(),
        committed: 0,
        mark_signature: 0,
        seal: [0; 16],
        priority: 0,
    };
    Reserved::Granted(nodes.iter().map(grant).collect())
}

impl Stage {
    /// Master 0 leads epoch 1.
    pub fn new() -> Self {
        Self::with_seed(7)
    }

    pub fn with_local_cache() -> Self {
        let mut stage = Self { has_local_cache: true, ..Self::new() };
        stage.machine.use_local_cache();
        stage
    }

    pub fn with_seed(seed: u8) -> Self {
        Self::with_machine(Machine::new(Settings::default(), [seed; 32]))
    }

    pub fn with_machine(mut machine: Machine) -> Self {
        machine.set_rack(Some(&NEAR.to_string()));
        let (now, sent, running, pinged, disconnected, told, sizes, done) = Default::default();
        let mut stage = Self {
            machine,
            now,
            sent,
            waits_at: Vec::new(),
            running,
            width: 0,
            pinged,
            disconnected,
            told,
            waits: Waits::default(),
            has_local_cache: false,
            sizes,
            done,
        };
        (0..3).for_each(|master| stage.announce(master, master, (master == 0).then_some(1)));
        stage
    }

    pub fn collect(&mut self) {
        for effect in self.machine.take_effects() {
            match effect {
                Effect::Send(master, ToMaster::Request(_, Request::Waiting)) => self.waits_at.push(master.0),
                Effect::Send(master, ToMaster::Request(id, request) | ToMaster::Relay(Relay { id, request, .. })) => {
                    self.sent.push(Sent { master: master.0, id, request })
                }
                Effect::Send(..) => panic!("a client sends only requests"),
                Effect::TryLocalCache(..) | Effect::LeaveLocalCache(..) => assert!(self.has_local_cache),
                Effect::Start(job) => self.running.push(job),
                Effect::Stop(id) => self.running.retain(|job| job.begin.id != id),
                Effect::Ping(node) => self.pinged.push(node),
                Effect::Tell(node, news) => self.told.push((node, news)),
                Effect::PurgeLocalCache(..) => {}
                Effect::Waited(_, waits) => self.waits += waits,
                Effect::Width(_, width) => self.width = width,
                Effect::Disconnect(node) => self.disconnected.push(node),
                Effect::Plan(call) => {
                    let (_, sizes) = self.sizes.iter().find(|(put, _)| *put == call).unwrap();
                    self.machine.planned(self.now, call, &sizes.iter().copied().map(footprint).collect::<Vec<_>>());
                    self.collect();
                }
                Effect::Done(call, result) => {
                    assert!(self.running.iter().all(|job| job.call != call), "a job outlived its call");
                    self.done.push((call, result));
                }
            }
        }
    }

    pub fn announce(&mut self, connection: u64, master: u64, leads: Option<u32>) {
        let sender = format!("master{master}:1").as_str().into();
        let announce = Announce {
            cluster: Some(1.into()),
            leads: leads.map(Epoch),
            sender,
            masters: Vec::new(),
            left_behind: Vec::new(),
            ticket: None,
            voters: Vec::new(),
            abstains: false,
            purged: None,
            history: None,
        };
        self.machine.received(self.now, ConnectionId(connection), FromMaster::Announce(announce));
        self.collect();
    }

    pub fn disconnect(&mut self, master: u64) {
        self.machine.closed(self.now, ConnectionId(master));
        self.collect();
    }

    pub fn start(&mut self, call: Call) -> CallId {
        self.start_within(call, Duration::from_secs(5))
    }

    pub fn start_within(&mut self, call: Call, timeout: Duration) -> CallId {
        let id = self.machine.start(self.now, call.clone(), timeout).unwrap();
        if let Call::Put { sizes, .. } = call {
            self.sizes.push((id, sizes));
        }
        self.collect();
        id
    }

    pub fn get(&mut self, sizes: &[u64], prefix: bool) -> CallId {
        self.start(Call::Get { keys: keys(sizes.len()), capacities: sizes.to_vec(), prefix })
    }

    pub fn put(&mut self, sizes: &[u64]) -> CallId {
        self.start(Call::Put {
            keys: keys(sizes.len()),
            skipped: 0,
            beside: None,
            sizes: sizes.to_vec(),
            prefix: false,
            options: <_>::default(),
            keep: None,
        })
    }

    /// The oldest request that has not been looked at.
    pub fn next(&mut self) -> Sent {
        assert!(!self.sent.is_empty(), "nothing was sent");
        self.sent.remove(0)
    }

    pub fn reply(&mut self, sent: &Sent, reply: Reply) {
        self.machine.received(self.now, ConnectionId(sent.master), FromMaster::Reply(sent.id, reply));
        self.collect();
    }

    pub fn answer(&mut self, reply: Reply) -> Request {
        let sent = self.next();
        self.reply(&sent, reply);
        sent.request
    }

    pub fn end(&mut self, position: usize, result: Result<(), Failure>) -> Job {
        let job = self.running.remove(position);
        self.machine.transferred(self.now, job.begin.id, result);
        self.collect();
        job
    }

    pub fn finish_all(&mut self) {
        while !self.running.is_empty() {
            self.end(0, Ok(()));
        }
    }

    pub fn wait_ms(&mut self, milliseconds: u64) {
        let end = self.now + Duration::from_millis(milliseconds);
        while let Some(at) = self.machine.wake_at().filter(|at| *at <= end) {
            self.now = self.now.max(at);
            self.machine.tick(self.now);
            self.collect();
        }
        self.now = end;
    }

    /// Every node with transfers says that it is alive, and nothing more.
    pub fn idle_ms(&mut self, milliseconds: u64) {
        for _ in 0..milliseconds / 50 {
            let nodes = std::collections::BTreeSet::from_iter(self.running.iter().flat_map(|job| job.node.clone()));
            nodes.iter().for_each(|node| self.machine.heard(node, Sign::Idle));
            self.wait_ms(50);
        }
    }

    /// Every node is heard, and no transfer ends.
    pub fn trickle_ms(&mut self, milliseconds: u64) {
        for _ in 0..milliseconds {
            self.running.iter().flat_map(|job| &job.node).for_each(|node| self.machine.heard(node, Sign::Progress));
            self.wait_ms(1);
        }
    }

    pub fn result(&self, call: CallId) -> Option<&Result<Outcome, CallError>> {
        self.done.iter().find(|(id, _)| *id == call).map(|(_, result)| result)
    }

    pub fn answers(&self, call: CallId) -> &[Answer] {
        match self.result(call) {
            Some(Ok(Outcome::Answers(answers))) => answers,
            other => panic!("the call has no answers: {other:?}"),
        }
    }

    pub fn statuses(&self, call: CallId) -> Vec<Status> {
        self.answers(call).iter().map(|answer| answer.status).collect()
    }
}
