//! Connections from clients and nodes to masters. Like TCP, each keeps its order, and loses only a tail, when it closes.
//! Each has a finite speed, and closes if its sender gets too far ahead of its receiver.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use kvkeep_protocol::{
    ConnectionId, Principal,
    control::{FromMaster, ToMaster},
    mount::{MountRefusal, NodeOrder},
    objects::Request,
    probe,
    relay::{RelayedReply, RelayedRequest, Route},
    wire::{self, Wire},
};
use rand::seq::IteratorRandom;

use crate::{
    masters::Frame,
    neighbour::next_door,
    world::{HostId, Process, World, address, host_at},
};

pub const REDIAL: Duration = Duration::from_millis(100);

#[derive(Debug)]
enum Segment<M> {
    Message(M),
    Lost,
    End,
}

impl<M> Segment<M> {
    /// What its receiver learns, if anything: a message, or `None` for the end.
    fn arriving(self) -> Option<Option<M>> {
        match self {
            Self::Message(message) => Some(Some(message)),
            Self::End => Some(None),
            Self::Lost => None,
        }
    }
}

struct Link {
    dialler: Process,
    master: Process,
    up: VecDeque<Segment<ToMaster>>,
    down: VecDeque<Segment<FromMaster>>,
    /// When each direction, up and then down, will have sent all that it holds.
    busy_until: [Duration; 2],
    closed: bool,
    route: Route,
    /// Its dialler is in another world, and has the tenant of the one with its number here.
    is_guest: bool,
}

#[derive(Default)]
pub struct Links {
    all: BTreeMap<ConnectionId, Link>,
    /// When the link into each master's machine will have carried all that it holds.
    shared_busy_until: BTreeMap<HostId, Duration>,
    /// For the guests' own world to deliver. `None` is the end of a connection.
    pub to_guests: Vec<(ConnectionId, Option<FromMaster>)>,
}

impl World {
    pub fn dial(&mut self, host: HostId, master: HostId) {
        if self.connect(host, master).is_none() {
            let delay = self.about(REDIAL);
            self.step(host, delay, move |world| world.dial(host, master));
        }
    }

    /// `None` if the master can't be reached.
    pub fn connect(&mut self, host: HostId, master: HostId) -> Option<ConnectionId> {
        self.open_link(host, master, false)
    }

    pub fn connect_guest(&mut self, host: HostId, master: HostId) -> Option<ConnectionId> {
        self.open_link(host, master, true)
    }

    fn open_link(&mut self, host: HostId, master: HostId, is_guest: bool) -> Option<ConnectionId> {
        let reachable = self.hosts[master].up && !self.hosts[master].frozen;
        if !reachable || self.cut.contains(&(host, master)) || self.cut.contains(&(master, host)) {
            return None;
        }
        let id = ConnectionId(self.links.all.len() as u64);
        let (up, down, busy_until) = Default::default();
        self.links.all.insert(
            id,
            Link {
                dialler: self.process(host),
                master: self.process(master),
                up,
                down,
                busy_until,
                closed: false,
                route: Route::default(),
                is_guest,
            },
        );
        let principal = self.principal(host);
        self.drive_master(master, |master, _| master.connected(id, principal));
        Some(id)
    }

    fn link(&mut self, id: ConnectionId) -> &mut Link {
        self.links.all.get_mut(&id).expect("links are never forgotten")
    }

    pub fn send_up(&mut self, id: ConnectionId, message: ToMaster) {
        if let Some(id) = next_door(id) {
            return self.send_next_door(id, message);
        }
        self.oracle.note_avoided(&message);
        if let Some(wait) = self.queue(id, 0, &message) {
            let master = self.link(id).master.host;
            let busy_until = self.links.shared_busy_until.entry(master).or_default();
            *busy_until = self.now.max(*busy_until) + self.plan.shared_link_time;
            let wait = wait.max(*busy_until - self.now);
            self.push_up(id, Segment::Message(message), wait);
        }
    }

    pub fn send_down(&mut self, id: ConnectionId, message: FromMaster) {
        if let Some(wait) = self.queue(id, 1, &message) {
            self.push_down(id, Segment::Message(message), wait);
        }
    }

    /// How long the message takes to leave, unless the link is closed.
    fn queue(&mut self, id: ConnectionId, direction: usize, message: &impl Wire) -> Option<Duration> {
        let limit = self.plan.link_queue;
        let (now, speed, link) = (self.now, self.plan.link_speed, self.link(id));
        if !link.closed && [link.up.len(), link.down.len()][direction] >= limit {
            probe::reached("sim: a link's queue overflowed");
            self.close(id, Duration::ZERO);
            return None;
        }
        let bytes = wire::to_vec(message).len() as u64;
        let busy_until = &mut link.busy_until[direction];
        *busy_until = now.max(*busy_until) + Duration::from_nanos(bytes * 1_000_000_000 / speed);
        (!link.closed).then_some(*busy_until - now)
    }

    /// Each event delivers whatever is at the head, so events may overtake each other and messages can't.
    fn push_up(&mut self, id: ConnectionId, message: Segment<ToMaster>, extra: Duration) {
        let link = self.link(id);
        link.up.push_back(message);
        let (from, to) = (link.dialler.host, link.master);
        self.send(from, to, extra, move |world| {
            match world.link(id).up.pop_front().expect("each event has its segment") {
                Segment::Lost => {}
                Segment::Message(message) => {
                    tracing::debug!(from, ?message);
                    world.read_message(id, message);
                }
                Segment::End => world.pass_close_to_core(to.host, id),
            }
        });
    }

    fn read_message(&mut self, id: ConnectionId, message: ToMaster) {
        let (from, host) = (self.link(id).dialler.host, self.link(id).master.host);
        match message {
            ToMaster::Request(request, Request::Lookup(lookup)) => {
                self.look_up(host, (id, request), self.tenant_of(from), lookup);
            }
            ToMaster::Relay(relay) => {
                let (primary, request) = relay.pass_on(id, self.tenant_of(from)).expect("clients relay no lookups");
                if self.running(host).master.lookups().is_replaced(&primary) {
                    self.relayed_reply(host, request.refusal());
                } else {
                    self.post(host, host_at(&primary), Frame::Request(request));
                }
            }
            ToMaster::Request(request, ref body) if !self.link(id).route.came_directly(request, body) => {}
            message => self.pass_to_core(host, id, message),
        }
    }

    pub fn relayed_request(&mut self, host: HostId, standby: HostId, relayed: RelayedRequest) {
        let process = self.process(host);
        let link = self.link(relayed.ticket);
        if link.master != process {
            return;
        }
        if !link.route.came_via(&address(standby), &relayed) {
            return self.post(host, standby, Frame::Reply(relayed.refusal()));
        }
        probe::reached("master: took a relayed request");
        self.pass_to_core(host, relayed.ticket, ToMaster::Request(relayed.id, relayed.request));
    }

    pub fn relayed_reply(&mut self, host: HostId, RelayedReply { client, id, reply }: RelayedReply) {
        if self.process(host) == self.link(client).master {
            self.send_down(client, FromMaster::Reply(id, reply));
        }
    }

    /// A reply goes back the way that its client's requests come.
    pub fn send_by_route(&mut self, to: ConnectionId, message: FromMaster) {
        let host = self.link(to).master.host;
        match (message, self.link(to).route.via.clone()) {
            (FromMaster::Reply(id, reply), Some((standby, client))) => {
                self.post(host, host_at(&standby), Frame::Reply(RelayedReply { client, id, reply }));
            }
            (message, _) => self.send_down(to, message),
        }
    }

    fn push_down(&mut self, id: ConnectionId, message: Segment<FromMaster>, extra: Duration) {
        let link = self.link(id);
        if link.is_guest {
            return self.links.to_guests.extend(message.arriving().map(|message| (id, message)));
        }
        link.down.push_back(message);
        let (from, to) = (link.master.host, link.dialler);
        self.send(from, to, extra, move |world| {
            let (host, message) = (to.host, world.link(id).down.pop_front().expect("each event has its segment"));
            tracing::debug!(from, ?message);
            let Some(message) = message.arriving() else { return };
            if world.plan.has_neighbour {
                return world.dialler_hears(host, id, message);
            }
            let has_ended = message.is_none();
            world.hear_master(host, id, message);
            if has_ended {
                world.step(host, Duration::ZERO, move |world| world.dial(host, from));
            }
        });
    }

    /// `None` is the end of the connection.
    pub fn hear_master(&mut self, host: HostId, id: ConnectionId, message: Option<FromMaster>) {
        if self.clients.contains_key(&host) && self.membership.is_some() {
            return self.client_hears_group(host, id, message);
        }
        if self.clients.contains_key(&host) {
            return self.drive_client(host, |client, now| match message {
                Some(message) => client.received(now, id, message),
                None => client.closed(now, id),
            });
        }
        if let Some(FromMaster::Node(disk, NodeOrder::Refused(MountRefusal::HistoryLost))) = message
            && !self.was_given_up(disk)
        {
            let owner = if let Principal::Tenant(tenant) = self.principal(host) { Some(tenant) } else { None };
            self.oracle.told_of_lost_history(owner);
        }
        self.same_process(host).for_each(|disk| self.deliver_to_node(disk, id, message.clone()));
    }

    /// Does nothing if it is closed already.
    pub fn break_link(&mut self, id: ConnectionId) {
        match next_door(id) {
            Some(id) => self.break_link_next_door(id),
            None if self.link(id).closed => {}
            None => self.close(id, Duration::ZERO),
        }
    }

    fn close(&mut self, id: ConnectionId, noticed: Duration) {
        self.link(id).closed = true;
        self.push_up(id, Segment::End, noticed);
        self.push_down(id, Segment::End, noticed);
    }

    pub fn close_links_of(&mut self, host: HostId, noticed: Duration) {
        let its = self
            .links
            .all
            .iter()
            .filter(|(_, link)| !link.closed && [link.dialler.host, link.master.host].contains(&host));
        for id in its.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.close(id, noticed);
        }
    }

    /// Breaks a connection, and loses what was on its way.
    pub fn reset_a_link(&mut self) {
        let Some((&id, link)) = self.links.all.iter_mut().filter(|(_, link)| !link.closed).choose(&mut self.rng) else {
            return;
        };
        link.up.iter_mut().for_each(|segment| *segment = Segment::Lost);
        link.down.iter_mut().for_each(|segment| *segment = Segment::Lost);
        self.close(id, Duration::ZERO);
    }
}
