//! A node or a master is ill, and still answers the masters. The cluster must heal that by itself, and soon.

use std::{ops::Range, time::Duration};

use kvkeep_catalog::Name;
use kvkeep_client_core::{Call, PutOptions, Status};
use kvkeep_protocol::{
    KeyDigest,
    admin::Busy,
    mount::Gauge,
    probe::{self, Guard},
};
use rand::Rng;

use crate::{
    Plan, Promise, Violation,
    walls::{SETTLED, quiet_plan},
    world::{HostId, World, address, host_at},
};

const HEALS_WITHIN: Duration = Duration::from_secs(5);
const ON_TIME: Duration = Duration::from_millis(100);
/// A starved process runs for a tenth of each period. These are too short for a silence or an election.
const NODE_PERIOD: Duration = Duration::from_millis(500);
const MASTER_PERIOD: Duration = Duration::from_millis(200);
/// The first block of every prompt.
const HEAD: KeyDigest = KeyDigest([0; 16]);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum PartialFault {
    /// No worker reaches the node that holds a shared prompt. The other nodes do.
    UnreachableNode,
    /// Only the masters reach it.
    CutOffNode,
    /// The same, with only one worker to say so. The key must keep its value.
    CutOffForOneWorker,
    /// That node is starved of CPU. It must get few puts, too.
    StarvedNode,
    /// The same, and then the workers restart, and so forget what they had learnt of it.
    StarvedForNewWorkers,
    /// That node announces its stop. No load may miss.
    AnnouncedStop,
    /// An empty node whose link has a tenth of the others' rate joins full ones.
    SlowNodeJoins,
    StarvedPrimary,
    /// The primary's host steals its time in slices too short to show, and it sends its log too slowly for any standby to keep up.
    ThrottledPrimary,
    StarvedStandby,
    /// Whichever master leads is starved, as by its load under a limit on its CPU. The role may move once.
    StarvedByLeading,
    /// The role must not move.
    AllMastersStarved,
}

pub fn run_partial_fault(seed: u64, fault: PartialFault, broken: &[Guard]) -> Option<Violation> {
    probe::set_broken(broken);
    let (delay, disk_delay) = (Duration::from_millis(1), Duration::from_micros(300));
    let masters = if seed % 4 == 3 { 5 } else { 3 };
    let plan = Plan { masters, nodes: 6, delay, disk_delay, local_cache: false, peers: false, ..quiet_plan(seed) };
    let mut world = World::new(Plan { lease: Duration::from_secs(10), ..plan });
    world.stormy = false;
    world.start_all();
    world.run_for(SETTLED);
    match fault {
        PartialFault::StarvedPrimary
        | PartialFault::StarvedStandby
        | PartialFault::StarvedByLeading
        | PartialFault::AllMastersStarved => world.serve_with_ill_master(fault),
        PartialFault::ThrottledPrimary => world.save_with_throttled_primary(),
        PartialFault::SlowNodeJoins => world.add_slow_node(),
        _ => world.serve_with_ill_node(fault),
    }
    probe::set_broken(&[]);
    probe::take_reached();
    world.oracle.violation
}

impl World {
    /// The same faults at random, for some seconds each, among all the others.
    pub fn strike_partly(&mut self) {
        let (node, until) = (self.rng.random_range(self.node_hosts()), self.now + self.up_to(Duration::from_secs(8)));
        let until = until.min(self.plan.faults_for - NODE_PERIOD);
        self.oracle.upset(until.saturating_sub(self.now) + self.plan.lease);
        match self.rng.random_range(0..4) {
            0 => {
                let first = if self.rng.random() { self.client_hosts().start } else { self.plan.masters };
                let links = self.part_from(node, first);
                self.later(until.saturating_sub(self.now), move |world| {
                    world.cut.retain(|link| !links.contains(link));
                    world.release_waiting();
                });
            }
            1 => self.starve(NODE_PERIOD, until, move |_| Some(node)),
            2 => {
                let master = self.rng.random_range(self.master_hosts());
                self.starve(MASTER_PERIOD, until, move |_| Some(master));
            }
            _ if self.hosts[node].up && !self.hosts[node].frozen => {
                self.drive_node(node, |node, now| node.announce_stop(now));
                self.for_a_while(move |world| {
                    world.oracle.upset(world.plan.lease);
                    if world.hosts[node].up && world.stormy {
                        world.kill(node, false);
                        world.start(node);
                    }
                });
            }
            _ => {}
        }
    }

    /// Cuts a node's links to the hosts from `first` on, and returns them.
    fn part_from(&mut self, node: HostId, first: HostId) -> Vec<(HostId, HostId)> {
        let others = (first..self.hosts.len()).filter(|&other| other != node);
        let links = Vec::from_iter(others.flat_map(|other| [(node, other), (other, node)]));
        self.cut.extend(&links);
        links
    }

    fn starve(&mut self, period: Duration, until: Duration, victim: impl Fn(&World) -> Option<HostId> + 'static) {
        if self.now >= until {
            return;
        }
        let hosts = victim(self).map(|host| self.same_process(host)).unwrap_or_default();
        self.hosts[hosts.clone()].iter_mut().for_each(|host| host.frozen = host.up);
        self.later(period * 9 / 10, move |world| {
            world.hosts[hosts].iter_mut().for_each(|host| host.frozen = false);
            world.release_waiting();
            world.later(period / 10, move |world| world.starve(period, until, victim));
        });
    }

    fn serve_with_ill_node(&mut self, fault: PartialFault) {
        let first = self.client_hosts().start;
        let head = Name { tenant: self.tenant_of(first), key: HEAD };
        let mut workers = vec![first, first + 1];
        self.serve_prompts(&workers, Duration::from_secs(1));
        let catalog = &self.oracle.catalog;
        let original = catalog.copies(head).find(|&slot| !catalog.is_extra(slot)).expect("it was saved");
        let (object, disk) = (catalog.record(original).object, catalog.namespace_of(original));
        let node = host_at(&catalog.namespace(disk).mounted.disk.address);
        self.oracle.upset(Duration::from_secs(3600));
        match fault {
            PartialFault::UnreachableNode => _ = self.part_from(node, first),
            PartialFault::StarvedNode | PartialFault::StarvedForNewWorkers => {
                self.starve(NODE_PERIOD, Duration::MAX, move |_| Some(node))
            }
            PartialFault::AnnouncedStop => {
                self.drive_node(node, |node, now| node.announce_stop(now));
                let end = self.now + HEALS_WITHIN;
                while self.drive_node(node, |node, now| node.is_being_covered(now)) && self.now < end {
                    self.run_for(Duration::from_millis(10));
                }
                self.kill(node, false);
            }
            _ => _ = self.part_from(node, self.plan.masters),
        }
        if fault == PartialFault::CutOffForOneWorker {
            workers.pop().into_iter().for_each(|other| self.kill(other, false));
        }
        if fault != PartialFault::AnnouncedStop {
            self.serve_prompts(&workers, HEALS_WITHIN);
        }
        if fault == PartialFault::StarvedForNewWorkers {
            for &worker in &workers {
                self.kill(worker, false);
                self.start(worker);
            }
            self.run_for(Duration::from_secs(1));
        }
        let records = |world: &World| world.oracle.catalog.namespace(disk).usage.records;
        let (before, late) = (records(self), self.serve_prompts(&workers, HEALS_WITHIN));
        let keeps_value = self.oracle.catalog.holder(head).is_some_and(|it| it.object == object);
        if !keeps_value && fault != PartialFault::CutOffNode {
            self.oracle.violate(Promise::NoLoss, "the shared prompt was replaced".into());
        } else if late > 0 && fault != PartialFault::CutOffForOneWorker {
            self.oracle.violate(Promise::Recovery, format!("{late} loads of the shared prompt missed or were late"));
        } else if fault == PartialFault::StarvedNode {
            self.save_lone(first, 1..121);
            if let taken @ 6.. = records(self).saturating_sub(before) {
                self.oracle.violate(Promise::Recovery, format!("the starved node took {taken} of 120 puts"));
            }
        }
    }

    fn add_slow_node(&mut self) {
        let (client, slow, full) = (self.client_hosts().start, self.spare_host(), 7 * self.blocks_per_disk());
        self.oracle.upset(Duration::from_secs(3600));
        self.save_lone(client, 0..full);
        self.start(slow);
        for host in self.node_hosts().chain([slow]) {
            let (rate, queued) = if host == slow { (10_000_000, 2_000_000) } else { (100_000_000, 0) };
            self.nodes.entry(host).or_default().steady_load.send = Gauge { rate, moved: rate / 20, queued };
        }
        self.run_for(HEALS_WITHIN);
        self.save_lone(client, full..full + 610);
        let disk = self.disk_on(slow);
        let catalog = &self.oracle.catalog;
        let taken = catalog.namespace(catalog.namespace_number(disk).expect("it has mounted")).usage.records;
        if !(5..=20).contains(&taken) {
            self.oracle.violate(Promise::Recovery, format!("the slow node took {taken} puts, where its share is 10"));
        }
    }

    /// As engines do, the workers load the prompt and save it if that fails. Returns how many loads were not hits on time.
    fn serve_prompts(&mut self, workers: &[HostId], span: Duration) -> usize {
        let (end, size, mut late) = (self.now + span, self.size_of(HEAD), 0);
        for &worker in workers.iter().cycle() {
            if self.now >= end || self.oracle.violation.is_some() {
                break;
            }
            let (began, keys) = (self.now, vec![HEAD]);
            let loaded =
                self.call_and_wait(worker, Call::Get { keys: keys.clone(), capacities: vec![size], prefix: true });
            late += usize::from(loaded != [Status::Hit] || self.now - began > ON_TIME);
            if loaded != [Status::Hit] {
                let (sizes, options) = (vec![size], PutOptions::default());
                self.call_and_wait(
                    worker,
                    Call::Put { keys, skipped: 0, beside: None, sizes, prefix: true, options, keep: None },
                );
            }
            let pause = self.up_to(Duration::from_millis(300));
            self.run_for(pause);
        }
        late
    }

    fn mean_time_of_puts(&mut self) -> Duration {
        let began = self.now;
        for (key, client) in (0..30).zip(self.client_hosts().cycle()) {
            self.call_and_wait(client, self.put_of(key..key + 1));
        }
        (self.now - began) / 30
    }

    fn put_of(&self, keys: Range<u128>) -> Call {
        let (keys, options) = (Vec::from_iter(keys.map(KeyDigest::from)), PutOptions::default());
        let sizes = keys.iter().map(|&key| self.size_of(key)).collect();
        Call::Put { keys, skipped: 0, beside: None, sizes, prefix: false, options, keep: None }
    }

    fn save_with_throttled_primary(&mut self) {
        let (primary, client) = (self.primary().expect("it has settled").0, self.client_hosts().start);
        self.oracle.upset(Duration::from_secs(3600));
        self.masters.entry(primary).or_default().uplink.0 = Duration::from_micros(20);
        let busy = Busy { part: "core thread".into(), percent: 10 };
        self.drive_master(primary, |master, now| master.set_busy(now, busy, 60));
        for first in (1000..).step_by(20).take(160) {
            self.call(client, self.put_of(first..first + 20), HEALS_WITHIN);
            self.run_for(Duration::from_millis(50));
        }
        let (mean, leader) = (self.mean_time_of_puts(), self.primary().map(|it| it.0));
        if mean > ON_TIME / 2 || leader == Some(primary) {
            self.oracle.violate(Promise::Recovery, format!("a put took {mean:?}, under {leader:?} after {primary}"));
        }
    }

    fn serve_with_ill_master(&mut self, fault: PartialFault) {
        let (primary, epoch) = (self.primary().expect("it has settled").0, self.oracle.catalog.epoch().0);
        let victim = if fault == PartialFault::StarvedStandby { (primary + 1) % self.plan.masters } else { primary };
        self.oracle.upset(Duration::from_secs(3600));
        match fault {
            PartialFault::StarvedByLeading => {
                self.starve(MASTER_PERIOD, Duration::MAX, |world| Some(world.primary()?.0))
            }
            PartialFault::AllMastersStarved => {
                self.master_hosts().for_each(|host| self.starve(MASTER_PERIOD, Duration::MAX, move |_| Some(host)));
            }
            _ => self.starve(MASTER_PERIOD, Duration::MAX, move |_| Some(victim)),
        }
        self.run_for(HEALS_WITHIN + Duration::from_secs(1));
        if matches!(fault, PartialFault::StarvedPrimary | PartialFault::StarvedStandby) {
            let mean = self.mean_time_of_puts();
            let problems = self.primary().map(|(_, master)| master.status().problems).unwrap_or_default();
            if !problems.iter().any(|it| it.kind == "master_slow" && it.subject == address(victim).as_str())
                || mean > ON_TIME / 2
            {
                self.oracle
                    .violate(Promise::Recovery, format!("a put took {mean:?}, and the problems were {problems:?}"));
            }
        }
        self.run_for(Duration::from_secs(60));
        let allowed = u32::from(matches!(fault, PartialFault::StarvedPrimary | PartialFault::StarvedByLeading));
        let changes = self.oracle.catalog.epoch().0 - epoch;
        if changes > allowed {
            self.oracle.violate(Promise::Recovery, format!("the primary changed {changes} times"));
        }
    }
}
