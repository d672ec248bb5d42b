//! Several groups. Each is a world of its own, with its own faults and oracle, and the same keys with other values.
//!
//! A client is one process, with a host in every world and one [`Machine`](kvkeep_client_core::Machine), which moves to
//! whichever world runs next. Its effects wait until that event has ended, and are then carried out in the worlds that they
//! concern. Each world makes its own loads and saves. Removes and choices are made and judged here.
//!
//! Each client reads its own version of the cluster file, in which groups are added and the last may be retired.

use std::{collections::BTreeMap, mem, time::Duration};

use kvkeep_catalog::Name;
use kvkeep_client_core::{Answer, Call, CallId, Effect, Outcome, PutOptions, Status, choice::Chosen};
use kvkeep_protocol::{ConnectionId, KeyDigest, control::FromMaster, probe};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use crate::{
    Fault, Plan, Promise,
    oracle::Moment,
    world::{HostId, Process, World, group_at, name_hosts_in},
};

/// A connection's id in a machine is its id in its world, plus its group times this.
const LINKS_PER_GROUP: u64 = 1 << 40;
const TIMEOUT: Duration = Duration::from_secs(1);

/// What a world has as one group of several.
#[derive(Default)]
pub struct Membership {
    pub number: usize,
    /// Whether each client's file lists it as live.
    is_listed: BTreeMap<HostId, bool>,
    pub effects: Vec<(Process, Effect)>,
}

pub struct Groups<'a> {
    worlds: &'a mut [World],
    rng: SmallRng,
    /// The world that has the machines.
    current: usize,
    clients: BTreeMap<HostId, Client>,
}

#[derive(Default)]
struct Client {
    /// Whether each line of its file is live.
    file: Vec<bool>,
    /// Its process in each world, while it is up.
    processes: Vec<Option<Process>>,
    calls: BTreeMap<CallId, Pending>,
}

struct Pending {
    keys: Vec<KeyDigest>,
    /// When it began, in each group that has been live for its client ever since.
    began: BTreeMap<usize, Moment>,
    /// The groups that were live when it began.
    asked: Vec<usize>,
}

impl World {
    pub fn group(&self) -> usize {
        self.membership.as_ref().map_or(0, |it| it.number)
    }

    /// A client dials no group that its file does not list. `None` is the end of the connection.
    pub fn client_hears_group(&mut self, host: HostId, id: ConnectionId, message: Option<FromMaster>) {
        let (group, is_listed) = (self.group(), self.membership.as_ref().is_some_and(|it| it.is_listed[&host]));
        let id = ConnectionId(id.0 + group as u64 * LINKS_PER_GROUP);
        self.drive_client(host, |machine, now| {
            machine.connected(id, group);
            match message.filter(|_| is_listed) {
                Some(message) => machine.received(now, id, message),
                None => machine.closed(now, id),
            }
        });
    }

    fn life(&self, host: HostId) -> Option<Process> {
        self.hosts[host].up.then(|| self.process(host))
    }
}

pub fn worlds(plan: Plan) -> Vec<World> {
    let mut rng = SmallRng::seed_from_u64(plan.seed);
    let mut plan = Plan { removes: false, ..plan.with_enough_nodes() };
    // These make a new cluster, whose oracle starts over.
    plan.faults.retain(|fault| ![Fault::LoseHistory, Fault::TurnBack].contains(fault));
    let world = |number| {
        let mut world = World::new(Plan { lender: plan.lender && number == 0, ..plan.clone() });
        world.rng = SmallRng::seed_from_u64(rng.random());
        world.membership = Some(Membership { number, ..Membership::default() });
        world
    };
    (0..plan.groups).map(world).collect()
}

impl<'a> Groups<'a> {
    pub fn new(worlds: &'a mut [World]) -> Self {
        let mut rng = SmallRng::seed_from_u64(worlds[0].rng.random());
        let client = |host| {
            let file = vec![true; rng.random_range(1..=worlds.len())];
            (host, Client { file, processes: vec![None; worlds.len()], ..Client::default() })
        };
        Self { clients: worlds[0].client_hosts().map(client).collect(), worlds, rng, current: 0 }
    }

    pub fn run(&mut self) {
        for group in 0..self.worlds.len() {
            name_hosts_in(group, self.worlds[group].client_hosts().start);
            self.worlds[group].boot();
        }
        self.enter(0);
        self.settle();
        let Plan { faults_for, call_gap, .. } = self.worlds[0].plan;
        while self.worlds[0].now < faults_for && self.is_sound() {
            let gap = self.worlds[0].up_to(call_gap * 2);
            self.run_for(gap);
            let host = self.rng.random_range(self.worlds[0].client_hosts());
            if self.worlds.iter().all(|world| world.hosts[host].up && !world.hosts[host].frozen) {
                self.act(host, gap.div_duration_f64(faults_for));
                self.settle();
            }
        }
        if !self.is_sound() {
            return;
        }
        // Each group is then audited by clients of its own.
        for (group, world) in self.worlds.iter_mut().enumerate() {
            name_hosts_in(group, world.client_hosts().start);
            world.client_hosts().for_each(|host| world.kill(host, false));
            world.membership = None;
            world.recover_and_audit();
        }
    }

    fn is_sound(&self) -> bool {
        self.worlds.iter().all(|world| world.oracle.violation.is_none())
    }

    /// Runs all the worlds' events in the order of their times.
    fn run_for(&mut self, span: Duration) {
        let end = self.worlds[0].now + span;
        while self.is_sound() {
            let firsts = self.worlds.iter().zip(0..).filter_map(|(world, group)| Some((world.next_event_at()?, group)));
            let next = firsts.min().filter(|&(at, _)| at <= end);
            self.worlds.iter_mut().for_each(|world| world.now = next.map_or(end, |(at, _)| at));
            let Some((_, group)) = next else { return };
            self.enter(group).run_next_event();
            self.settle();
        }
    }

    fn enter(&mut self, group: usize) -> &mut World {
        if let Ok([from, to]) = self.worlds.get_disjoint_mut([mem::replace(&mut self.current, group), group]) {
            for (host, client) in &mut from.clients {
                mem::swap(&mut client.machine, &mut to.clients.get_mut(host).expect("it is up in all").machine);
            }
        }
        let world = &mut self.worlds[group];
        name_hosts_in(group, world.client_hosts().start);
        world.oracle.tick(world.now);
        world
    }

    /// Passes on to the other worlds what the last event did to the clients.
    fn settle(&mut self) {
        for host in self.worlds[0].client_hosts() {
            let (skew, life) = (self.worlds[self.current].hosts[host].skew, self.worlds[self.current].life(host));
            self.worlds.iter_mut().for_each(|world| world.hosts[host].skew = skew);
            if self.clients[&host].processes[self.current] != life {
                self.restart_everywhere(host, life.is_some());
            }
        }
        while let Some(group) = self.worlds.iter().position(|it| it.membership.iter().any(|it| !it.effects.is_empty()))
        {
            let effects = self.worlds[group].membership.as_mut().map(|it| mem::take(&mut it.effects));
            for (process, effect) in effects.into_iter().flatten() {
                if self.worlds[group].is_running(process) {
                    self.carry_out(process.host, effect);
                }
            }
        }
    }

    fn restart_everywhere(&mut self, host: HostId, is_up: bool) {
        for (group, world) in self.worlds.iter_mut().enumerate().filter(|(group, _)| *group != self.current) {
            name_hosts_in(group, world.client_hosts().start);
            world.kill(host, false);
            if is_up {
                world.start(host);
            }
        }
        let client = self.clients.get_mut(&host).expect("it is a client");
        client.calls.clear();
        client.processes = self.worlds.iter().map(|world| world.life(host)).collect();
        self.read_file(host);
    }

    fn read_file(&mut self, host: HostId) {
        let client = self.clients.get_mut(&host).expect("it is a client");
        let file = client.file.clone();
        client.calls.values_mut().for_each(|pending| pending.began.retain(|&group, _| file[group]));
        for (group, world) in self.worlds.iter_mut().enumerate() {
            let (listed, is_live) =
                (&mut world.membership.as_mut().expect("it is one").is_listed, file.get(group) == Some(&true));
            if listed.insert(host, is_live).is_some_and(|was| was != is_live) {
                world.close_links_of(host, Duration::ZERO);
            }
        }
        let world = self.enter(self.current);
        if world.hosts[host].up {
            world.drive_client(host, |machine, now| machine.set_groups(now, file));
        }
    }

    fn carry_out(&mut self, host: HostId, effect: Effect) {
        let home = |call: &CallId| self.worlds.iter().position(|world| world.clients[&host].has_call(*call));
        let group = match &effect {
            Effect::Send(id, message) => {
                let (group, id) = (id.0 / LINKS_PER_GROUP, ConnectionId(id.0 % LINKS_PER_GROUP));
                return self.enter(group as usize).send_up(id, message.clone());
            }
            &Effect::Stop(job) => {
                return (0..self.worlds.len()).for_each(|group| self.enter(group).stop_job(host, job));
            }
            Effect::Done(call, outcome) if home(call).is_none() => {
                return self.done(host, *call, outcome.clone().expect("no call here is a mistake"));
            }
            Effect::Start(job) => {
                let group = home(&job.call).expect("it has not ended");
                let node = job.node.as_ref().filter(|_| job.begin.request.namespace().is_some());
                if node.is_some_and(|node| group_at(node) != group) {
                    let detail = format!("a call in group {group} used {node:?}");
                    return self.worlds[group].oracle.violate(Promise::OwnBytes, detail);
                }
                group
            }
            Effect::Ping(node) | Effect::Tell(node, _) => group_at(node),
            Effect::Plan(call)
            | Effect::TryLocalCache(call, ..)
            | Effect::LeaveLocalCache(call, _)
            | Effect::Done(call, _) => home(call).expect("it has not ended"),
            _ => 0,
        };
        self.enter(group).carry_out_for_client(host, effect);
    }

    /// So much of the run has passed since the last act.
    fn act(&mut self, host: HostId, part_of_run: f64) {
        let (groups, clients) = (self.worlds.len(), self.clients.len());
        let client = self.clients.get_mut(&host).expect("it is a client");
        if self.rng.random_bool((part_of_run * (2 * clients) as f64).min(1.0)) {
            if client.file.len() < groups {
                probe::reached("sim: a client's file gained a group");
                client.file.push(true);
            } else if self.rng.random_ratio(1, 4) && mem::take(&mut client.file[groups - 1]) {
                probe::reached("sim: a client's file retired a group");
            }
            return self.read_file(host);
        }
        if client.calls.len() > 3 {
            return;
        }
        let (keys, is_remove) = (self.worlds[0].any_keys(), self.rng.random_ratio(1, 3));
        let asked = Vec::from_iter((0..client.file.len()).filter(|&group| client.file[group]));
        let mut began = BTreeMap::new();
        for &group in &asked {
            let world = &mut self.worlds[group];
            began.insert(group, world.oracle.moment());
            let tenant = world.tenant_of(host);
            keys.iter().filter(|_| is_remove).for_each(|&key| world.oracle.removing(Name { tenant, key }));
        }
        let call = if is_remove { Call::Remove { keys: keys.clone() } } else { Call::Choose(keys.clone().into()) };
        let timeout = *[TIMEOUT / 30, TIMEOUT / 5, TIMEOUT].choose(&mut self.rng).expect("there are choices");
        self.worlds[self.current].drive_client(host, |machine, now| {
            let id = machine.start(now, call, timeout).expect("the call is well formed");
            client.calls.insert(id, Pending { keys, began, asked });
        });
    }

    fn done(&mut self, host: HostId, call: CallId, outcome: Outcome) {
        let pending = self.clients.get_mut(&host).and_then(|it| it.calls.remove(&call)).expect("a call ends once");
        match outcome {
            Outcome::Answers(answers) => self.removed(host, &pending, &answers),
            Outcome::Chosen(None) => assert_eq!(pending.asked, [0], "a choice among several asked none"),
            Outcome::Chosen(Some(chosen)) => self.follow(host, pending, chosen),
            _ => unreachable!("it was a remove or a choice"),
        }
    }

    /// A confirmed remove must hold in every group that its client has listed throughout.
    fn removed(&mut self, host: HostId, pending: &Pending, answers: &[Answer]) {
        self.worlds.iter_mut().flat_map(|world| world.clients.get_mut(&host)).for_each(|client| client.removals += 1);
        for (&key, answer) in pending.keys.iter().zip(answers).filter(|(_, it)| it.status != Status::Unavailable) {
            for (&group, &began) in &pending.began {
                let world = self.enter(group);
                let name = Name { tenant: world.tenant_of(host), key };
                if answer.status == Status::Miss {
                    world.oracle.check_miss(name, began);
                    world.oracle.retire(|other| other == name, began);
                } else {
                    probe::reached(if group > 0 { "sim: removed in a further group" } else { "answer: removed" });
                    world.oracle.check_removed(name, began);
                }
            }
        }
    }

    /// Loads and saves the prompt where the choice says.
    fn follow(&mut self, host: HostId, Pending { keys, asked, .. }: Pending, chosen: Chosen) {
        let Chosen { source, matched, target, held } = chosen;
        assert!(asked.contains(&source) && asked.contains(&target), "{chosen:?} is not among {asked:?}");
        assert!(held <= matched && matched <= keys.len(), "{chosen:?} is of {} keys", keys.len());
        probe::reached(match (matched, source, target == source) {
            (0, ..) => "sim: no group had the prompt",
            (.., false) => "sim: a chain moved to another group",
            (_, 0, _) => "sim: the first group had the prompt",
            _ => "sim: a further group had the prompt",
        });
        let sizes = Vec::from_iter(keys.iter().map(|&key| self.worlds[0].size_of(key)));
        let load = Call::Get { keys: keys.clone(), capacities: sizes.clone(), prefix: true };
        let (sizes, options) = (sizes[held..].to_vec(), PutOptions::default());
        let is_whole = sizes.is_empty();
        let save = Call::Put { keys, skipped: 0, beside: None, sizes, prefix: true, options, keep: None };
        for (group, call) in [(source, load), (target, save)].into_iter().take(if is_whole { 1 } else { 2 }) {
            self.worlds[group].step(host, Duration::ZERO, move |world| world.call(host, call, TIMEOUT));
        }
    }
}
