//! Fills a sparse disk file through real masters. It runs the node's own logic, and as its client sends no bodies, so the
//! records and the index are those of a full disk.

use std::{
    collections::HashMap,
    fs::File,
    io::{self, Write as _},
    os::unix::fs::FileExt,
    sync::mpsc::{Receiver, channel},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use kvkeep_cluster::{Cluster, PATIENCE};
use kvkeep_net::{Endpoint, LinkEvent, LinkSender, MasterLinks, Role};
use kvkeep_node::{Disk, Effect, Node};
use kvkeep_protocol::{
    Blocks, InstanceId, KeyDigest, RequestId, Shape, TenantId, Time,
    admin::ClusterStatus,
    control::{FromMaster, PrimaryFinder, ToMaster},
    data::Write,
    limits::{BLOCK_BYTES, MAX_BATCH},
    objects::{Committed, Removed, Reply, Request, Reserve, Reserved, Wanted, Written},
};

use super::Args;

const TENANT: &str = "filler";
/// Enough that the masters, and not their round trips, set the pace.
const KEYS_IN_FLIGHT: usize = 8 * MAX_BATCH;

struct Sparse(File);

impl Disk for Sparse {
    fn size(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)
    }

    /// The file is synced once, when it is full.
    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn allocate(&self, size: u64) -> io::Result<()> {
        self.0.set_len(size)
    }
}

/// Its id and keys follow from its number.
#[derive(Clone, Copy)]
struct Object {
    number: u64,
    blocks: u16,
}

impl Object {
    fn run(self, block_size: u64) -> Blocks {
        let id = |part: u16| {
            (u128::from(self.number) << 16 | u128::from(part)).wrapping_mul(0x9E37_79B9_7F4A_7C15_F39C_C060_5CED_C835)
        };
        let scattered = |part| id(part) ^ id(part) >> 64;
        let keys = (0..self.blocks).map(|block| KeyDigest::from(scattered(block))).collect();
        Blocks { object: scattered(u16::MAX).into(), block_size, first: 0, keys }
    }
}

pub struct Filler<'a> {
    args: &'a Args,
    /// Until the disk is full.
    node: Option<(Node, Sparse, MasterLinks)>,
    client: MasterLinks,
    finder: PrimaryFinder,
    /// With whether it is for the node.
    events: Receiver<(bool, LinkEvent)>,
    began: Instant,
    requests: u64,
    saved: Vec<Object>,
}

impl<'a> Filler<'a> {
    /// Formats and fills the first node's file, and leaves it to that node.
    pub fn fill(cluster: &Cluster, args: &'a Args) -> Result<Self> {
        ensure!(
            Shape { block_size: args.block_size, blocks: 2 * args.blocks - 1 }.is_valid(),
            "an object must be from 1 byte to 1 GiB"
        );
        let bytes = Shape { block_size: args.block_size, blocks: args.blocks }.footprint() * u64::from(args.objects);
        ensure!(bytes / 100 * args.stored < args.disk_size / 100 * 96, "the objects would take over 96% of the disk");
        let process = &cluster.nodes[0];
        let disk = Sparse(File::options().read(true).write(true).create_new(true).open(&process.data)?);
        kvkeep_node::format(&disk, args.disk_size, rand::random::<u128>().into())
            .context("cannot make the disk file")?;
        let config = kvkeep_node::Config {
            instance: InstanceId::new(rand::random(), rand::random()),
            address: "filler.invalid:1".into(),
            host: process.name.clone(),
            path: process.data.display().to_string(),
            rack: None,
            write_budget: None,
            stamp: 0,
            only_tenant: None,
        };
        let (sender, events) = channel();
        let links = |role: Role| -> Result<_> {
            let (sender, is_node) = (sender.clone(), matches!(role, Role::Node));
            let hear = move |_: &LinkSender, event| _ = sender.send((is_node, event));
            Ok(MasterLinks::start(Endpoint::new(&cluster.security(), role)?, &cluster.addresses(), hear)?)
        };
        let (node, client) =
            (Some((Node::open(&disk, config)?, disk, links(Role::Node)?)), links(Role::Tenant(TENANT.into()))?);
        let (finder, requests, saved) = Default::default();
        let mut filler = Self { args, node, client, finder, events, began: Instant::now(), requests, saved };

        filler.save_until_full()?;
        writeln!(io::stderr(), "filled the disk in {:.0?}", filler.began.elapsed())?;
        // A full cache evicts a little at a time too.
        let step = args.objects.div_ceil(500);
        for _ in 0..u64::from(args.objects) * u64::from(args.aged) / 100 / u64::from(step) {
            filler.remove(step)?;
            filler.save_until_full()?;
        }
        filler.node.take().map_or(Ok(()), |(_, disk, _)| disk.0.sync_all())?;
        Ok(filler)
    }

    /// Fails unless the masters hold every block that was saved and not removed.
    pub fn check(&self, status: &ClusterStatus) -> Result<()> {
        let saved: u64 = self
            .saved
            .iter()
            .map(|object| Shape { block_size: self.args.block_size, blocks: object.blocks }.bytes())
            .sum();
        let held =
            status.tenants.iter().find(|it| it.id == TenantId::of(TENANT)).map_or(0, |tenant| tenant.uncompressed);
        ensure!(held == saved, "the masters hold {held} of {saved} bytes, and have evicted {}", status.totals.evicted);
        Ok(())
    }

    /// Removes this many objects, chosen at random.
    pub fn remove(&mut self, count: u32) -> Result<()> {
        let mut requests = Vec::new();
        for _ in 0..self.saved.len().min(count as usize) {
            let run = self.saved.swap_remove(rand::random_range(0..self.saved.len())).run(self.args.block_size);
            requests.extend(run.keys.iter().map(|&key| Request::Remove { key, object: Some(run.object) }));
        }
        for reply in self.ask(requests)? {
            ensure!(
                matches!(reply, Reply::Removed(Removed::Done | Removed::Miss | Removed::Unwitnessed)),
                "a remove got {reply:?}"
            );
        }
        Ok(())
    }

    fn save_until_full(&mut self) -> Result<()> {
        let mut progressed = Instant::now();
        while let left @ 1.. = self.args.objects as usize - self.saved.len() {
            if self.save(left.min(2 * KEYS_IN_FLIGHT))? > 0 {
                progressed = Instant::now();
            }
            ensure!(progressed.elapsed() < PATIENCE, "the disk takes no more than {} objects", self.saved.len());
        }
        Ok(())
    }

    /// Gives how many were saved.
    fn save(&mut self, count: usize) -> Result<usize> {
        let Args { block_size, blocks, stored, .. } = *self.args;
        let draw = |_| Object { number: rand::random(), blocks: rand::random_range(1..2 * blocks) };
        let objects = Vec::from_iter((0..count).map(draw));
        let wanted = |object: &Object| {
            let run = object.run(block_size);
            let most = run.shape().footprint();
            let footprint = rand::random_range(most * (2 * stored - 100) / 100..=most).next_multiple_of(BLOCK_BYTES);
            Wanted::new(&run, if run.shape().is_footprint(footprint) { footprint } else { most }, None)
        };
        let reserve = |objects: &[Object]| Request::Reserve(Reserve::new(objects.iter().map(wanted).collect(), 30_000));
        let (mut answers, batch) = (Vec::new(), MAX_BATCH / usize::from(2 * blocks));
        for reply in self.ask(objects.chunks(batch).map(reserve).collect())? {
            let Reply::Reserved(reserved) = reply else { bail!("a reserve got {reply:?}") };
            answers.extend(reserved);
        }

        let (now, mut granted, mut written) = (self.now(), Vec::new(), Vec::new());
        let (node, ..) = self.node.as_mut().expect("it saves only while it has the disk");
        for (object, answer) in objects.into_iter().zip(answers) {
            let Reserved::Granted(mut grants) = answer else { continue };
            let write = Write { blocks: object.run(block_size), grant: grants.remove(0) };
            node.write_no_body(now, TenantId::of(TENANT), &write)?;
            written.push(Written::new(write.blocks.identity(0), &write.grant));
            granted.push(object);
        }
        let (before, commits) = (self.saved.len(), written.chunks(batch).map(|it| Request::Commit(it.to_vec())));
        for (objects, reply) in granted.chunks(batch).zip(self.ask(commits.collect())?) {
            let Reply::Committed(verdicts) = reply else { bail!("a commit got {reply:?}") };
            let saved = objects.iter().zip(verdicts).filter(|(_, verdict)| *verdict == Committed::Saved);
            self.saved.extend(saved.map(|(object, _)| object));
        }
        Ok(self.saved.len() - before)
    }

    fn now(&self) -> Time {
        Time::default() + self.began.elapsed()
    }

    /// Drives the node until the primary has answered each request.
    fn ask(&mut self, requests: Vec<Request>) -> Result<Vec<Reply>> {
        let (mut replies, mut unsent) =
            (vec![Reply::Queued; requests.len()], Vec::from_iter((0..requests.len()).rev()));
        let (mut asked, mut keys, mut heard) = (HashMap::new(), 0, Instant::now());
        while !asked.is_empty() || !unsent.is_empty() {
            ensure!(!kvkeep_cluster::interrupted(), "interrupted");
            ensure!(heard.elapsed() < PATIENCE, "the masters do not answer");
            self.drive_node()?;
            let is_ready = self.node.as_ref().is_none_or(|(node, ..)| node.is_open()) && keys <= KEYS_IN_FLIGHT / 2;
            if let Some((primary, _)) = self.finder.primary().filter(|_| is_ready && !unsent.is_empty()) {
                let mut messages = Vec::new();
                while let Some(at) = unsent.pop_if(|_| keys < KEYS_IN_FLIGHT) {
                    (self.requests, keys) = (self.requests + 1, keys + requests[at].batch_len());
                    asked.insert(RequestId(self.requests), at);
                    messages.push((primary, ToMaster::Request(RequestId(self.requests), requests[at].clone())));
                }
                self.client.sender().send_all(&messages);
            }
            let Some((id, reply)) = self.next_reply().filter(|(_, reply)| *reply != Reply::Queued) else { continue };
            let Some(at) = asked.remove(&id) else { continue };
            (keys, heard) = (keys - requests[at].batch_len(), Instant::now());
            match reply {
                Reply::Overloaded | Reply::NotPrimary => unsent.push(at),
                reply => replies[at] = reply,
            }
        }
        Ok(replies)
    }

    /// Takes one event, which may be a reply.
    fn next_reply(&mut self) -> Option<(RequestId, Reply)> {
        let ((is_for_node, event), now) = (self.events.recv_timeout(Duration::from_millis(20)).ok()?, self.now());
        match (self.node.as_mut().filter(|_| is_for_node), event) {
            (Some((node, ..)), LinkEvent::Message(from, message)) => node.on_master(now, from, message),
            (Some((node, ..)), LinkEvent::Down(connection)) => node.on_closed(now, connection),
            _ if is_for_node => {}
            (_, LinkEvent::Message(from, FromMaster::Announce(announce))) => self.finder.announced(from, announce),
            (_, LinkEvent::Message(_, FromMaster::Reply(id, reply))) => return Some((id, reply)),
            (_, LinkEvent::Down(connection)) => self.finder.closed(connection),
            _ => {}
        }
        None
    }

    fn drive_node(&mut self) -> Result<()> {
        let now = self.now();
        let Some((node, disk, links)) = &mut self.node else { return Ok(()) };
        node.tick(now);
        while let Some(flush) = node.begin_flush(now) {
            flush.run(disk)?;
            node.finish_flush(now, flush, true);
        }
        for effect in node.take_effects() {
            if let Effect::Send(connection, message) = effect {
                links.send(connection, &message);
            }
        }
        Ok(())
    }
}
