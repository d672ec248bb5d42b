//! A primary, its clients and its disks, and the messages between them.

use std::{collections::BTreeMap, time::Duration};

use kvkeep_consensus::MemoryFolder;
use kvkeep_master::Config;
use kvkeep_protocol::{
    ConnectionId, Few, Identity, InstanceId, KeyDigest, Principal, RequestId, TenantId, Time,
    admin::AdminRequest,
    control::{FromMaster, ToMaster},
    data::Grant,
    mount::NodeMessage,
    objects::{Reply, Request, Reserve, Reserved, Written},
};

use super::{disk::Disk, host::Host, judge::Judge};

/// Short enough that the primary does not take it for a stall of its own.
const TICK: Duration = Duration::from_millis(100);
/// A primary that is still busy after this many turns with no input will never stop.
const MOST_TURNS: usize = 5000;

pub struct Client {
    pub tenant: TenantId,
    pub connection: ConnectionId,
}

/// A put that has been granted.
pub struct Put {
    pub client: usize,
    pub identity: Identity,
    pub grants: Few<Grant>,
    pub parent: Option<KeyDigest>,
    /// Its reservation holds until then, while this connection stays open.
    pub held: (Time, ConnectionId),
}

pub struct World {
    pub host: Host,
    pub judge: Judge,
    pub clients: Vec<Client>,
    pub disks: Vec<Disk>,
    pub operator: ConnectionId,
    pub granted: Vec<Put>,
    /// All that anyone has sent, heartbeats aside, for a liar to send again.
    pub overheard: Vec<ToMaster>,
    pub is_verbose: bool,
    principals: BTreeMap<ConnectionId, Principal>,
    reserves: BTreeMap<RequestId, (usize, Time, Reserve)>,
    last_number: u64,
}

impl World {
    pub fn new(config: Config, judge: Judge, tenants: &[TenantId], disks: Vec<Disk>) -> Self {
        let mut world = Self {
            host: Host::start(config, MemoryFolder::default(), Time::default()),
            judge,
            clients: tenants.iter().map(|&tenant| Client { tenant, connection: ConnectionId(0) }).collect(),
            disks,
            operator: ConnectionId(0),
            granted: Vec::new(),
            overheard: Vec::new(),
            is_verbose: std::env::var_os("KVKEEP_FUZZ_TRACE").is_some(),
            principals: BTreeMap::new(),
            reserves: BTreeMap::new(),
            last_number: 100,
        };
        let init = ToMaster::Admin(RequestId(0), AdminRequest::Init { succeeds: None });
        world.operator = world.connect(Principal::Operator);
        world.host.master.receive(world.host.now, world.operator, init);
        world.connect_once_it_leads();
        (0..world.disks.len()).for_each(|disk| world.start_disk(disk));
        world.settle();
        world
    }

    pub fn fresh(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    fn connect(&mut self, principal: Principal) -> ConnectionId {
        let connection = ConnectionId(self.fresh());
        self.principals.insert(connection, principal.clone());
        self.host.master.connected(connection, principal);
        connection
    }

    fn close(&mut self, connection: ConnectionId) {
        self.principals.remove(&connection);
        self.host.master.closed(connection);
    }

    fn connect_once_it_leads(&mut self) {
        let deadline = self.host.now + Duration::from_secs(60);
        while self.host.master.announced().leads.is_none() {
            assert!(self.host.now < deadline, "the master never leads: {:?}", self.host.master.status().problems);
            self.pass(TICK);
        }
        self.operator = self.connect(Principal::Operator);
        (0..self.clients.len()).for_each(|client| self.reconnect_client(client));
    }

    pub fn restart_master(&mut self) {
        self.host.restart();
        self.principals.clear();
        self.judge.restarted();
        self.connect_once_it_leads();
        let running: Vec<_> = (0..self.disks.len()).filter(|&disk| self.disks[disk].link.is_some()).collect();
        running.into_iter().for_each(|disk| self.reconnect_disk(disk));
    }

    pub fn reconnect_client(&mut self, client: usize) {
        self.close(self.clients[client].connection);
        self.clients[client].connection = self.connect(Principal::Tenant(self.clients[client].tenant));
    }

    pub fn stop_disk(&mut self, disk: usize) {
        if let Some(link) = self.disks[disk].link.take() {
            self.close(link);
        }
    }

    pub fn start_disk(&mut self, disk: usize) {
        self.disks[disk].mount.instance = InstanceId::new(self.disks[disk].mount.instance.lock(), self.fresh());
        self.reconnect_disk(disk);
    }

    pub fn reconnect_disk(&mut self, disk: usize) {
        self.stop_disk(disk);
        let link = self.connect(self.disks[disk].principal.clone());
        self.disks[disk].link = Some(link);
        self.send(link, ToMaster::Node(self.disks[disk].id, NodeMessage::Mount(self.disks[disk].mount.clone())));
    }

    pub fn send(&mut self, connection: ConnectionId, message: ToMaster) {
        let Some(sender) = self.principals.get(&connection) else { return };
        self.judge.asked(sender, &message);
        if !matches!(message, ToMaster::Node(_, NodeMessage::Heartbeat(..))) {
            if self.is_verbose {
                eprintln!("{:?} from {connection:?} {sender:?}: {message:?}", self.host.now.0);
            }
            self.overheard.push(message.clone());
        }
        self.host.master.receive(self.host.now, connection, message);
    }

    pub fn request(&mut self, client: usize, request: Request) {
        let id = RequestId(self.fresh());
        if let Request::Reserve(reserve) = &request {
            self.reserves.insert(id, (client, self.host.now, reserve.clone()));
        }
        if let Request::Keep(keep) = &request {
            self.judge.asked_to_keep(self.clients[client].tenant, id, keep);
        }
        if let (Request::Lookup(lookup), tenant) = (&request, self.clients[client].tenant)
            && let Some(Reply::Found(found)) = self.host.master.lookups().answer(tenant, lookup, Duration::ZERO, 0)
        {
            self.judge.looked_up(tenant, &lookup.keys, &found);
        }
        self.send(self.clients[client].connection, ToMaster::Request(id, request));
    }

    /// Writes a put's copies, and gives what its commit says.
    pub fn write(&mut self, put: &Put) -> Written {
        for grant in &put.grants {
            let home = self.disks.iter_mut().find(|disk| disk.id == grant.namespace);
            home.into_iter().for_each(|disk| _ = disk.copies.insert(grant.generation));
        }
        Written::new(put.identity, &put.grants[0])
    }

    pub fn pass(&mut self, time: Duration) {
        for _ in 0..time.div_duration_f64(TICK).ceil() as u32 {
            self.leap(TICK.min(time));
        }
    }

    /// One tick, however late.
    pub fn leap(&mut self, time: Duration) {
        self.host.tick(time);
        for disk in 0..self.disks.len() {
            if let Disk { id, link: Some(link), health: Some(health), load, .. } = self.disks[disk] {
                self.send(link, ToMaster::Node(id, NodeMessage::Heartbeat(health, load)));
            }
        }
        self.settle();
    }

    pub fn settle(&mut self) {
        assert!((0..MOST_TURNS).any(|_| !self.turn()), "the primary never comes to rest");
    }

    /// Returns whether anything happened.
    pub fn turn(&mut self) -> bool {
        self.judge.now = self.host.now;
        let mut watch = |index, entry: &[u8]| {
            if self.is_verbose {
                eprintln!("applied {index}: {:?}", kvkeep_catalog::Command::decode_entry(entry));
            }
            self.judge.applied(index, entry);
        };
        let Some(sent) = self.host.turn(&mut watch) else { return false };
        sent.into_iter().for_each(|(connection, message)| self.deliver(connection, message));
        true
    }

    fn deliver(&mut self, connection: ConnectionId, message: FromMaster) {
        let Some(principal) = self.principals.get(&connection) else { return };
        self.judge.sent(principal, &message);
        match message {
            FromMaster::Node(id, order) => {
                let disk = self.disks.iter_mut().find(|disk| disk.id == id && disk.link == Some(connection));
                if let Some(answer) = disk.and_then(|disk| disk.obey(order)) {
                    if matches!(answer, NodeMessage::Fenced { .. }) {
                        self.judge.answered_fence(id);
                    }
                    self.send(connection, ToMaster::Node(id, answer));
                }
            }
            FromMaster::Reply(id, Reply::Reserved(answers)) => {
                let Some((client, asked_at, reserve)) = self.reserves.remove(&id) else { return };
                let held = (asked_at + Duration::from_millis(reserve.hold_ms.into()), connection);
                for (wanted, answer) in reserve.objects.iter().zip(answers) {
                    if let Reserved::Granted(grants) = answer {
                        let parent = wanted.link.and_then(|link| link.parent);
                        self.granted.push(Put { client, identity: wanted.identity, grants, parent, held });
                    }
                }
            }
            _ => {}
        }
    }
}
