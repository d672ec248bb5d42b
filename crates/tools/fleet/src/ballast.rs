//! Records with no bodies, which bring the masters to a fleet's size on one machine.
//!
//! They belong to a tenant of their own, on lent disks that exist only as mounts, so no real client is ever sent to one.
//! The masters can't tell: they grant, log, evict, snapshot and rebuild these records as they do any others.

use std::{
    collections::{BTreeSet, HashMap, VecDeque},
    sync::{Arc, Weak},
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use kvkeep_cluster::Cluster;
use kvkeep_net::{Endpoint, LinkEvent, LinkSender, MasterLinks, Role};
use kvkeep_protocol::{
    Blocks, ConnectionId, Epoch, InstanceId, KeyDigest, RequestId,
    control::{FromMaster, PrimaryFinder, ToMaster},
    footprint,
    limits::{HEARTBEAT, MAX_BATCH},
    mount::{Health, NodeMessage},
    objects::{Committed, Found, Link, Lookup, Reply, Request, Reserve, Reserved, Wanted, Written},
};
use parking_lot::Mutex;

use crate::{ledger::PREFIX, stub_disk::Disk};

pub const TENANT: &str = "ballast";
const RECORDS_PER_DISK: u64 = 150_000;
const HOSTS: usize = 20;
/// Over all hosts.
const PREFIXES_IN_FLIGHT: usize = 256;
/// A prefix's blocks are half of this size, this size, or half as large again.
const MEAN_BYTES: u64 = 4 << 20;
/// A host looks up the keys of this many of its latest records, which is far more than a CPU's cache holds.
const RECENT_RECORDS: usize = 1 << 17;
/// A host offers no more lone puts while it has this many under way. All hosts then have about as many keys under way
/// as they do in prefixes.
const LONE_IN_FLIGHT: usize = 384;
/// A host writes its lone requests this often, as a standby relays its clients'. With a system call for each request,
/// the hosts would fill the machine before the masters did.
const LONE_WRITE_PERIOD: Duration = Duration::from_millis(1);

/// An agent's prompt at the median.
const CONVERSATION_BLOCKS: u16 = 1100;
/// From each host to each master.
const LOOKUPS_IN_FLIGHT: usize = 4;

pub struct Ballast {
    hosts: Vec<(Arc<Mutex<Host>>, MasterLinks)>,
    pub disks: usize,
}

#[derive(Default)]
struct Host {
    disks: Vec<Disk>,
    finder: PrimaryFinder,
    /// Where the disks were last mounted.
    primary: Option<(ConnectionId, Epoch)>,
    /// To each master that has announced itself.
    connections: BTreeSet<ConnectionId>,
    /// Each prefix under way, with its disk.
    saves: HashMap<RequestId, (usize, Vec<Wanted>)>,
    /// The blocks of each record. If they are several, each save is one run.
    run_blocks: usize,
    /// Where the conversations that such saves add to have got to.
    conversations: VecDeque<Link>,
    /// Whether each answer to a lookup is followed by another.
    is_looking_up: bool,
    begun: u64,
    /// Records.
    saved: u64,
    /// The latest keys saved, for lookups.
    recent: VecDeque<KeyDigest>,
    hits: u64,
    /// Prefixes are kept under way, this many at a time, until `saved` reaches the second.
    wanted: (usize, u64),
    /// What waits for the next write, while lone requests are offered.
    unwritten: Option<Vec<(ConnectionId, ToMaster)>>,
}

impl Ballast {
    /// Mounts disks that `records` will just fill.
    pub fn mount(cluster: &Cluster, records: u64, run_blocks: usize, least_disks: u64) -> Result<Self> {
        let count = records.div_ceil(RECORDS_PER_DISK).max(least_disks.min(records)) as usize;
        let each = records.div_ceil(count.max(1) as u64);
        let (groups, hosts) = (cluster.groups()?, HOSTS.next_multiple_of(cluster.spec.groups));
        let start = |host: usize| {
            let line = groups.line(host % cluster.spec.groups);
            let disks = (host..count).step_by(hosts).map(|number| disk(number, each)).collect::<Result<_>>()?;
            let host = Arc::new(Mutex::new(Host { disks, run_blocks, ..Host::default() }));
            let (endpoint, hearer) =
                (Endpoint::new(&cluster.security().with_masters(&line), Role::Tenant(TENANT.into()))?, host.clone());
            let hear = move |links: &LinkSender, event| hearer.lock().hear(links, event);
            let links = MasterLinks::start(endpoint, &line.addresses, hear)?;
            let (beater, sender) = (Arc::downgrade(&host), links.sender().clone());
            thread::spawn(move || beat(&beater, &sender));
            Ok((host, links))
        };
        Ok(Self { hosts: (0..count.min(hosts)).map(start).collect::<Result<_>>()?, disks: count })
    }

    /// Starts to save this many more records, as fast as they are taken, in place of any that were asked for before.
    pub fn save(&self, records: u64) {
        for (host, links) in &self.hosts {
            let host = &mut *host.lock();
            let share = (records / self.disks as u64).saturating_mul(host.disks.len() as u64);
            host.wanted = (
                (PREFIXES_IN_FLIGHT * PREFIX / host.runs_per_save()).div_ceil(self.hosts.len()),
                host.saved.saturating_add(share),
            );
            host.save_more(links.sender());
        }
    }

    /// Offers puts and lookups of one key a request, at these rates a second, until the result is dropped.
    pub fn offer_lone(&self, rates: [f64; 2]) -> Arc<()> {
        let (running, began, hosts) = (Arc::new(()), Instant::now(), self.hosts.len() as f64);
        for (host, links) in &self.hosts {
            let (host, links, running) = (host.clone(), links.sender().clone(), Arc::downgrade(&running));
            thread::spawn(move || {
                let mut offered = [0; 2];
                host.lock().unwritten = Some(Vec::new());
                while running.strong_count() > 0 {
                    let due = rates.map(|rate| (began.elapsed().as_secs_f64() * rate / hosts) as u64);
                    let messages = host.lock().offer_lone(&links, due[0] - offered[0], due[1] - offered[1]);
                    links.send_all(&messages);
                    offered = due;
                    thread::sleep(LONE_WRITE_PERIOD);
                }
                let host = &mut *host.lock();
                links.send_all(&host.unwritten.take().unwrap_or_default());
            });
        }
        running
    }

    /// Starts or stops looking up long prompts at every master, as fast as they are answered.
    pub fn look_up(&self, is_on: bool) {
        for (host, links) in &self.hosts {
            let host = &mut *host.lock();
            host.is_looking_up = is_on;
            for &master in &host.connections {
                (0..LOOKUPS_IN_FLIGHT).for_each(|_| host.look_up(links.sender(), master));
            }
        }
    }

    pub fn hits(&self) -> u64 {
        self.hosts.iter().map(|(host, _)| host.lock().hits).sum()
    }

    pub fn saved(&self) -> u64 {
        self.hosts.iter().map(|(host, _)| host.lock().saved).sum()
    }

    pub fn is_idle(&self) -> bool {
        self.hosts.iter().map(|(host, _)| host.lock()).all(|host| host.saves.is_empty() && host.saved >= host.wanted.1)
    }

    /// Half of the disks will come to the next primary as new instances, and so report every copy.
    pub fn restart_half(&self) {
        for (host, _) in &self.hosts {
            for Disk { mount, .. } in host.lock().disks.iter_mut().step_by(2) {
                mount.instance = InstanceId::new(mount.instance.lock(), rand::random());
            }
        }
    }
}

fn beat(host: &Weak<Mutex<Host>>, links: &LinkSender) {
    while let Some(host) = host.upgrade() {
        let mut host = host.lock();
        host.disks
            .iter()
            .for_each(|disk| host.send(links, disk.says(NodeMessage::Heartbeat(Health::Good, Default::default()))));
        host.save_more(links);
        drop(host);
        thread::sleep(HEARTBEAT);
    }
}

impl Host {
    fn send(&self, links: &LinkSender, message: ToMaster) {
        self.primary.map(|(connection, _)| links.send(connection, &message));
    }

    fn ask(&mut self, links: &LinkSender, id: RequestId, request: Request) {
        let message = ToMaster::Request(id, request);
        match (&mut self.unwritten, self.primary) {
            (Some(unwritten), Some((primary, _))) => unwritten.push((primary, message)),
            _ => self.send(links, message),
        }
    }

    fn hear(&mut self, links: &LinkSender, event: LinkEvent) {
        match event {
            LinkEvent::Message(from, FromMaster::Announce(announce)) => {
                self.connections.insert(from);
                self.finder.announced(from, announce);
            }
            LinkEvent::Down(connection) => {
                self.connections.remove(&connection);
                self.finder.closed(connection);
            }
            LinkEvent::Message(_, FromMaster::Node(id, order)) => {
                let answer = self.disks.iter_mut().find(|disk| disk.id == id).and_then(|disk| disk.obey(order));
                answer.into_iter().for_each(|answer| self.send(links, ToMaster::Node(id, answer)));
            }
            LinkEvent::Message(_, FromMaster::Reply(_, Reply::Queued)) => {}
            LinkEvent::Message(from, FromMaster::Reply(_, Reply::Found(found))) => {
                self.hits +=
                    found.iter().filter(|it| matches!(it, Found::Hit(_))).map(Found::keys).sum::<usize>() as u64;
                self.look_up(links, from);
            }
            LinkEvent::Message(_, FromMaster::Reply(request, reply)) => self.answered(links, request, reply),
            _ => {}
        }
        if self.primary != self.finder.primary() {
            self.primary = self.finder.primary();
            self.saves.clear();
            self.disks.iter().for_each(|disk| self.send(links, disk.says(NodeMessage::Mount(disk.mount.clone()))));
        }
    }

    fn look_up(&self, links: &LinkSender, master: ConnectionId) {
        if self.is_looking_up {
            let first = rand::random_range(0..=self.recent.len().saturating_sub(MAX_BATCH));
            let keys = Vec::from_iter(self.recent.range(first..).take(MAX_BATCH).copied());
            let lookup = Lookup { asked: keys.len() as u32, ..Lookup::of(keys) };
            links.send(master, &ToMaster::Request(RequestId(0), Request::Lookup(lookup)));
        }
    }

    fn runs_per_save(&self) -> usize {
        if self.run_blocks > 1 { 1 } else { PREFIX }
    }

    fn save_more(&mut self, links: &LinkSender) {
        let runs = self.runs_per_save();
        while self.saves.len() < self.wanted.0 && self.saved + ((self.saves.len() * runs) as u64) < self.wanted.1 {
            self.save(links, runs, self.run_blocks);
        }
    }

    /// Gives all that is to be written now.
    fn offer_lone(&mut self, links: &LinkSender, puts: u64, lookups: u64) -> Vec<(ConnectionId, ToMaster)> {
        (self.saves.len()..LONE_IN_FLIGHT).take(puts as usize).for_each(|_| self.save(links, 1, 1));
        let mut messages = self.unwritten.replace(Vec::new()).unwrap_or_default();
        // Like a client's, its lookups go to a standby if there is one.
        let primary = self.primary.map(|(connection, _)| connection);
        let standbys = Vec::from_iter(self.connections.iter().copied().filter(|&it| Some(it) != primary));
        let Some(master) = standbys.get(rand::random_range(0..standbys.len().max(1))).copied().or(primary) else {
            return messages;
        };
        for _ in 0..lookups {
            let Some(&key) = self.recent.get(rand::random_range(0..self.recent.len().max(1))) else { break };
            let lookup =
                Lookup { keys: vec![key], prefix: false, probe: false, asked: 1, wait_ms: 1000, yields: false };
            messages.push((master, ToMaster::Request(RequestId(0), Request::Lookup(lookup))));
        }
        messages
    }

    fn save(&mut self, links: &LinkSender, runs: usize, blocks: usize) {
        self.begun += 1;
        let (request, disk) = (RequestId(self.begun), self.begun as usize % self.disks.len());
        let block_size = MEAN_BYTES / 2 * rand::random_range(1..=3) / blocks as u64;
        let mut next =
            self.conversations.pop_front_if(|_| blocks > 1).unwrap_or(Link { parent: None, depth: 0, is_last: true });
        let run = |at: usize| {
            let keys = (0..blocks).map(|_| KeyDigest::from(rand::random::<u128>())).collect();
            let run = Blocks { object: rand::random::<u128>().into(), block_size, first: 0, keys };
            let link = (runs * blocks > 1).then_some(Link { is_last: at + 1 == runs, ..next });
            let wanted = Wanted::new(&run, run.shape().footprint(), link);
            next = link_after(&wanted);
            wanted
        };
        let objects: Vec<_> = (0..runs).map(run).collect();
        self.saves.insert(request, (disk, objects.clone()));
        let (own_disk, avoid) = (Some(self.disks[disk].id), Vec::new());
        let reserve = Reserve { own_disk, avoid, ..Reserve::new(objects, 5000) };
        self.ask(links, request, Request::Reserve(reserve));
    }

    /// Blocks that get no grant are given up. A prefix that got none is replaced only at the next heartbeat or commit.
    fn answered(&mut self, links: &LinkSender, request: RequestId, reply: Reply) {
        let Some((disk, blocks)) = self.saves.remove(&request) else { return };
        match reply {
            Reply::Reserved(answers) => {
                let write = |(run, answer): (&Wanted, _)| {
                    let Reserved::Granted(grants) = answer else { return None };
                    self.disks[disk].copies.insert(grants[0].generation);
                    Some(Written::new(run.identity, &grants[0]))
                };
                let written: Vec<_> = blocks.iter().zip(answers).filter_map(write).collect();
                if !written.is_empty() {
                    self.saves.insert(request, (disk, blocks));
                    self.ask(links, request, Request::Commit(written));
                }
            }
            Reply::Committed(verdicts) => {
                self.saved += verdicts.iter().filter(|&&verdict| verdict == Committed::Saved).count() as u64;
                self.recent.extend(blocks.iter().flat_map(Wanted::keys));
                let goes_on = |next: &Link| blocks[0].keys().len() > 1 && next.depth < CONVERSATION_BLOCKS;
                self.conversations.extend(Some(link_after(&blocks[0])).filter(goes_on));
                self.recent.drain(..self.recent.len().saturating_sub(RECENT_RECORDS * self.run_blocks));
                self.save_more(links);
            }
            _ => {}
        }
    }
}

fn link_after(run: &Wanted) -> Link {
    let depth = run.link.map_or(0, |link| link.depth) + run.shape().blocks;
    Link { parent: Some(run.last_key()), depth, is_last: true }
}

fn disk(number: usize, records: u64) -> Result<Disk> {
    // Eviction keeps 4% free.
    let length = records * footprint(MEAN_BYTES) / 96 * 100;
    Disk::new(&format!("ballast-{}.invalid", number % HOSTS), number, length, 8 * RECORDS_PER_DISK)
}
