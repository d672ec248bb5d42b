//! One process of the fleet, as a task: a client, a node, or a client that lends a disk. It keeps a connection to
//! every master, and talks to the one that leads.

use std::{
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use kvkeep_net::{Endpoint, FrameSender};
use kvkeep_protocol::{
    Address, ConnectionId, Epoch,
    control::{FromMaster, PrimaryFinder, ToMaster},
    frame,
    limits::HEARTBEAT,
    mount::{Health, NodeMessage, NodeOrder},
};
use parking_lot::Mutex;
use tokio::{
    sync::{mpsc, oneshot},
    task::JoinSet,
    time::sleep,
};

use crate::{
    disk,
    load::Load,
    threads::{Alarms, REPORTERS, Thread},
    worker::Worker,
    world::World,
};

/// As real clients redial.
const FIRST_BACKOFF: Duration = Duration::from_millis(10);
const MAX_BACKOFF: Duration = Duration::from_millis(250);

pub enum Input {
    SetLoad(Arc<Load>),
    /// Drops its connections and all that it held in memory, and starts again with this disk.
    Restart(Option<usize>, oneshot::Sender<()>),
    /// Drops its connections, until a restart.
    Kill,
}

enum LinkEvent {
    Up(FrameSender),
    Message(FromMaster),
    Down,
}

/// Its alarm and its links' tasks share it, all on one thread.
pub struct Member {
    me: Weak<Mutex<Member>>,
    world: Arc<World>,
    endpoint: Endpoint,
    masters: Arc<[Address]>,
    worker: Option<Worker>,
    disk: Option<usize>,
    boot: u64,
    links: JoinSet<()>,
    senders: Vec<Option<FrameSender>>,
    finder: PrimaryFinder,
    primary: Option<(ConnectionId, Epoch)>,
    next_heartbeat: Instant,
    alarm: (Arc<Alarms>, usize),
    /// When the alarm will ring.
    armed: Option<Instant>,
    frames: Vec<u8>,
}

impl Member {
    /// It connects at its first restart.
    pub fn spawn(
        thread: &Thread,
        world: Arc<World>,
        endpoint: Endpoint,
        masters: Arc<[Address]>,
        worker: Option<Worker>,
    ) -> mpsc::UnboundedSender<Input> {
        let member = |number, me: &Weak<_>| Self {
            alarm: (thread.alarms.clone(), number),
            me: me.clone(),
            world,
            endpoint,
            senders: vec![None; masters.len()],
            masters,
            worker,
            disk: None,
            boot: 0,
            links: JoinSet::new(),
            finder: PrimaryFinder::default(),
            primary: None,
            next_heartbeat: Instant::now(),
            armed: None,
            frames: Vec::new(),
        };
        let member = thread.alarms.add(|number| Arc::new_cyclic(|me| Mutex::new(member(number, me))));
        let (inputs, mut received) = mpsc::unbounded_channel();
        thread.runtime.spawn(async move {
            while let Some(input) = received.recv().await {
                member.lock().obey(input);
            }
        });
        inputs
    }

    /// An alarm that was replaced by a sooner one rings too, and is ignored.
    pub fn ring(&mut self, at: Instant) {
        if self.armed.take_if(|armed| *armed == at).is_some() {
            self.advance(Instant::now());
        }
    }

    fn next_due(&self) -> Option<Instant> {
        let heartbeat = (self.disk.is_some() && self.primary.is_some()).then_some(self.next_heartbeat);
        self.worker.as_ref().and_then(Worker::next_due).into_iter().chain(heartbeat).min()
    }

    fn obey(&mut self, input: Input) {
        let now = Instant::now();
        match input {
            Input::SetLoad(load) => self.worker.iter_mut().for_each(|worker| worker.set_load(now, load.clone())),
            Input::Kill => self.disconnect(),
            Input::Restart(disk, done) => {
                self.restart(disk);
                let _ = done.send(());
            }
        }
        self.follow_primary(now);
        self.advance(now);
    }

    /// A connection's id is its boot and the number of its master.
    fn hear(&mut self, link: ConnectionId, event: LinkEvent) {
        let now = Instant::now();
        if link.0 >> 8 == self.boot {
            self.handle(now, link, event);
        }
        self.advance(now);
    }

    fn handle(&mut self, now: Instant, link: ConnectionId, event: LinkEvent) {
        match event {
            LinkEvent::Up(sender) => self.senders[master_of(link)] = Some(sender),
            LinkEvent::Down => self.finder.closed(link),
            LinkEvent::Message(FromMaster::Announce(announce)) => self.finder.announced(link, announce),
            LinkEvent::Message(_) if self.primary.is_none_or(|(primary, _)| primary != link) => {}
            LinkEvent::Message(FromMaster::Reply(request, reply)) => {
                return self.worker.as_mut().map_or((), |worker| worker.replied(now, request, reply));
            }
            LinkEvent::Message(FromMaster::Node(namespace, NodeOrder::SendReport { mount, first })) => {
                let (world, sender) = (self.world.clone(), self.senders[master_of(link)].clone());
                // Sorting an index takes milliseconds. On these threads it would hold up the lookups that are being timed.
                REPORTERS.spawn(move || {
                    let disk = &world.disks[disk::index_of(namespace)];
                    if first {
                        let pages = disk::report(disk, mount).collect();
                        disk.lock().unsent_pages = pages;
                    }
                    if let (Some(sender), Some(page)) = (sender, disk.lock().unsent_pages.pop_front()) {
                        sender.send(&ToMaster::Node(namespace, page));
                    }
                });
            }
            LinkEvent::Message(FromMaster::Node(namespace, order)) => {
                let obeyed = self.world.disks[disk::index_of(namespace)].lock().obey(order);
                match obeyed {
                    Ok(messages) => messages.into_iter().for_each(|message| self.send_for_disk(message)),
                    Err(refusal) => self.world.complain(format!("namespace {namespace} was refused: {refusal}")),
                }
            }
            LinkEvent::Message(FromMaster::Admin(..)) => {}
        }
        self.follow_primary(now);
    }

    fn disconnect(&mut self) {
        self.boot += 1;
        self.links = JoinSet::new();
        self.senders.iter_mut().filter_map(Option::take).for_each(|sender| sender.close());
        self.finder = PrimaryFinder::default();
    }

    fn restart(&mut self, disk: Option<usize>) {
        self.disconnect();
        self.disk = disk;
        if let Some(disk) = disk {
            self.world.disks[disk].lock().restart();
        }
        if let Some(worker) = &mut self.worker {
            worker.own_disk = disk.map(disk::namespace);
        }
        for (number, master) in (0..).zip(self.masters.iter()) {
            let link = ConnectionId(self.boot << 8 | number);
            self.links.spawn(keep(link, self.endpoint.clone(), master.clone(), self.me.clone()));
        }
    }

    fn follow_primary(&mut self, now: Instant) {
        if self.finder.primary() == self.primary {
            return;
        }
        self.primary = self.finder.primary();
        if let Some(worker) = &mut self.worker {
            worker.set_primary(now, self.primary.map(|(_, epoch)| epoch));
        }
        if let Some(disk) = self.disk {
            let mount = self.world.disks[disk].lock().mount();
            self.send_for_disk(mount);
            self.next_heartbeat = now + HEARTBEAT.mul_f64(rand::random());
        }
    }

    fn advance(&mut self, now: Instant) {
        self.send_due(now);
        if let Some(due) = self.next_due().filter(|&due| self.armed.is_none_or(|armed| due < armed)) {
            self.armed = Some(due);
            self.alarm.0.set(due, self.alarm.1);
        }
    }

    fn send_due(&mut self, now: Instant) {
        if self.disk.is_some() && now >= self.next_heartbeat {
            self.next_heartbeat = now + HEARTBEAT;
            self.send_for_disk(NodeMessage::Heartbeat(Health::Good));
        }
        let Some(worker) = &mut self.worker else { return };
        worker.advance(now);
        worker.outbox.drain(..).for_each(|message| frame::encode(&message, &mut self.frames));
        if let Some(sender) = self.to_primary().filter(|_| !self.frames.is_empty()) {
            sender.push(&self.frames, true);
        }
        self.frames.clear();
    }

    fn send_for_disk(&self, message: NodeMessage) {
        if let (Some(disk), Some(sender)) = (self.disk, self.to_primary()) {
            sender.send(&ToMaster::Node(disk::namespace(disk), message));
        }
    }

    fn to_primary(&self) -> Option<&FrameSender> {
        self.senders[master_of(self.primary?.0)].as_ref()
    }
}

fn master_of(link: ConnectionId) -> usize {
    usize::from(link.0 as u8)
}

async fn keep(id: ConnectionId, endpoint: Endpoint, master: Address, member: Weak<Mutex<Member>>) {
    let tell = |event| member.upgrade().map_or((), |member| member.lock().hear(id, event));
    let mut backoff = FIRST_BACKOFF;
    loop {
        if let Ok(mut link) = endpoint.connect_master(&master).await {
            let since = Instant::now();
            tell(LinkEvent::Up(link.sender));
            while let Ok(message) = link.reader.next().await {
                tell(LinkEvent::Message(message));
            }
            tell(LinkEvent::Down);
            if since.elapsed() > MAX_BACKOFF {
                backoff = FIRST_BACKOFF;
            }
        }
        sleep(backoff.mul_f64(rand::random_range(0.5..1.0))).await;
        backoff = (backoff * 2).min(MAX_BACKOFF);
    }
}
