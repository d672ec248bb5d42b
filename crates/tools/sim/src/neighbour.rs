//! A second cluster that serves at the same time, with the same tenants and keys and other values. It is a world of its
//! own. Some or all of the masters' addresses lead to its masters now and then, and nothing of ours may go over to it.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

use kvkeep_protocol::{
    Address, ClusterName, ConnectionId,
    control::{FromMaster, ToMaster},
    data::DataRequest,
    mount::NodeMessage,
    probe,
};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IteratorRandom};

use crate::{
    Fault, Plan, Promise,
    world::{HostId, Process, World, address, host_at},
};

/// The two worlds take turns this long.
const TURN: Duration = Duration::from_millis(2);
/// It has objects by the time that our first process starts.
const HEAD_START: Duration = Duration::from_secs(2);
const LONGEST_SPELL: Duration = Duration::from_secs(3);
/// Added to the id that a link has next door, to give its id here.
const FIRST_VISIT: u64 = 1 << 32;

pub struct Neighbour {
    world: World,
    /// These addresses lead to its master of the same number while `is_in_the_way`.
    shared: Vec<HostId>,
    is_in_the_way: bool,
    /// Those masters go by our addresses too, as when an address has been reused. Otherwise ours are only names for them.
    advertises_ours: bool,
    /// Our processes' links to it, each with what has yet to be read. `None` is the end.
    visits: BTreeMap<ConnectionId, (Process, VecDeque<Option<FromMaster>>)>,
}

impl Neighbour {
    /// Gives its masters their names in our world.
    fn rename(&self, message: &mut FromMaster) {
        let FromMaster::Announce(it) = message else { return };
        for name in it.masters.iter_mut().chain(&mut it.voters).chain([&mut it.sender]) {
            if !(self.advertises_ours && self.shared.contains(&host_at(name))) {
                *name = format!("next:{}", host_at(name)).as_str().into();
            }
        }
    }
}

/// The id that a link has next door, if it leads there.
pub fn next_door(id: ConnectionId) -> Option<ConnectionId> {
    id.0.checked_sub(FIRST_VISIT).map(ConnectionId)
}

impl World {
    /// The name that our masters are given.
    pub fn cluster_name(&self) -> Option<ClusterName> {
        ((self.plan.loses_volumes || self.plan.has_neighbour) && self.plan.seed % 2 == 1)
            .then_some(ClusterName(*b"our name"))
    }

    pub fn found_neighbour(&mut self) {
        // Its elections take its epoch past ours, and its emptied masters name no cluster.
        let faults = vec![Fault::Kill, Fault::CutOffPrimary, Fault::EmptyMaster];
        let mut world = World::new(Plan { has_neighbour: false, faults, ..self.plan.clone() });
        world.rng = SmallRng::seed_from_u64(self.rng.random());
        tracing::info_span!("next_door").in_scope(|| {
            world.boot();
            world.run_for(HEAD_START);
        });
        let count = self.rng.random_range(1..=self.plan.masters);
        let shared = self.master_hosts().choose_multiple(&mut self.rng, count);
        let (is_in_the_way, advertises_ours) = self.rng.random();
        tracing::info!(?shared, is_in_the_way, advertises_ours);
        let visits = BTreeMap::new();
        self.neighbour = Some(Box::new(Neighbour { world, shared, is_in_the_way, advertises_ours, visits }));
        self.oracle.upset(self.plan.lease + LONGEST_SPELL);
        self.later(LONGEST_SPELL / 2, World::move_addresses);
        self.later(TURN, World::give_neighbour_a_turn);
    }

    fn neighbour(&mut self) -> &mut Neighbour {
        self.neighbour.as_mut().expect("the plan has one")
    }

    /// Once the faults have stopped, the addresses stay ours.
    fn move_addresses(&mut self) {
        let is_in_the_way = self.stormy && !self.neighbour().is_in_the_way;
        tracing::info!(is_in_the_way);
        self.neighbour().is_in_the_way = is_in_the_way;
        self.oracle.upset(self.plan.lease + LONGEST_SPELL);
        for moved in self.neighbour().shared.clone().into_iter().map(address) {
            for host in Vec::from_iter(self.diallers.keys().copied()) {
                // A name that moves breaks no link.
                if !self.stormy || self.rng.random() {
                    self.links_at(host, &moved).into_iter().for_each(|id| self.break_link(id));
                }
            }
        }
        if self.stormy {
            // A process is likeliest to be misled as it starts.
            let host = self.rng.random_range(self.client_hosts());
            self.kill(host, false);
            self.start(host);
            let spell = self.up_to(LONGEST_SPELL);
            self.later(spell, World::move_addresses);
        }
    }

    pub fn leads_next_door(&self, dialled: &Address) -> bool {
        let Neighbour { shared, is_in_the_way, .. } = &**self.neighbour.as_ref().expect("the plan has one");
        let master = host_at(dialled);
        *dialled != address(master) || *is_in_the_way && shared.contains(&master)
    }

    /// `None` if that master does not answer.
    pub fn visit(&mut self, host: HostId, master: HostId) -> Option<ConnectionId> {
        let process = self.process(host);
        let Neighbour { world, visits, .. } = self.neighbour();
        let id = ConnectionId(world.connect_guest(host, master)?.0 + FIRST_VISIT);
        visits.insert(id, (process, VecDeque::new()));
        Some(id)
    }

    pub fn send_next_door(&mut self, id: ConnectionId, message: ToMaster) {
        if let ToMaster::Node(disk, NodeMessage::Mount(_)) = &message {
            self.oracle.violate(Promise::OneHistory, format!("{disk} asked another cluster for a mount"));
        }
        self.neighbour().world.send_up(id, message);
    }

    pub fn break_link_next_door(&mut self, id: ConnectionId) {
        self.neighbour().world.break_link(id);
    }

    fn give_neighbour_a_turn(&mut self) {
        self.later(TURN, World::give_neighbour_a_turn);
        tracing::info_span!("next_door").in_scope(|| self.neighbour().world.run_for(TURN));
        if let Some(violation) = self.neighbour().world.oracle.violation.take() {
            self.oracle.violate(violation.promise, format!("in the second cluster: {}", violation.detail));
        }
        for (id, mut message) in mem::take(&mut self.neighbour().world.links.to_guests) {
            let (id, neighbour) = (ConnectionId(id.0 + FIRST_VISIT), self.neighbour());
            message.iter_mut().for_each(|message| neighbour.rename(message));
            let Some((process, unread)) = neighbour.visits.get_mut(&id) else { continue };
            unread.push_back(message);
            let (process, delay) = (*process, self.network_delay());
            if self.is_running(process) {
                self.step(process.host, delay, move |world| {
                    let (_, unread) = world.neighbour().visits.get_mut(&id).expect("its process is running");
                    let message = unread.pop_front().expect("each step has its message");
                    tracing::debug!(?id, from_next_door = ?message);
                    world.dialler_hears(process.host, id, message);
                });
            }
        }
    }

    /// This process has died.
    pub fn end_visits_of(&mut self, host: HostId) {
        let Some(neighbour) = &mut self.neighbour else { return };
        for (id, _) in Vec::from_iter(neighbour.visits.extract_if(.., |_, (process, _)| process.host == host)) {
            self.break_link(id);
        }
    }

    /// A client has begun a transfer. The neighbour's nodes serve whoever names one of their objects.
    pub fn check_whose_bytes(&mut self, host: HostId, request: &DataRequest) {
        let principal = self.principal(host);
        let (Some(neighbour), DataRequest::Read(read)) = (&mut self.neighbour, request) else { return };
        if neighbour.is_in_the_way {
            probe::reached("sim: read while an address led to another cluster");
        }
        let holds_it = |node: &kvkeep_node::Node| node.namespace() == read.namespace;
        let mut nodes = neighbour.world.nodes.iter();
        let Some((&node, _)) = nodes.find(|(_, state)| state.node.as_ref().is_some_and(holds_it)) else { return };
        if neighbour.world.drive_node(node, |node, _| node.begin_read(&principal, read)).is_ok() {
            self.oracle.violate(Promise::OwnBytes, format!("client {host} was served another cluster's bytes"));
        }
    }
}
