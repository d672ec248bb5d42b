//! An operator recovers one master while the others run on beyond a partition. Later those have the disks to themselves, and
//! at last all meet.

use std::{collections::BTreeSet, time::Duration};

use kvkeep_master::Master;
use kvkeep_protocol::{
    NamespaceId, RequestId,
    admin::AdminRequest,
    control::FromMaster,
    objects::{Committed, Found, Lookup, Reply},
    probe,
};
use rand::Rng;

use super::{PATIENCE, POLL};
use crate::{
    Promise,
    world::{HostId, World},
};

struct Split {
    lone: HostId,
    links: Vec<(HostId, HostId)>,
    give_up_at: Duration,
    /// The disks that have been seen to hold a recovery.
    fenced: BTreeSet<NamespaceId>,
}

impl World {
    pub(super) fn split(&mut self) {
        let (lone, far_node) = (self.rng.random_range(self.master_hosts()), self.rng.random_range(self.node_hosts()));
        let far_nodes = self.same_process(far_node).filter(|_| self.plan.nodes > 2 || self.plan.seed.is_multiple_of(2));
        let far = Vec::from_iter(self.master_hosts().filter(|&host| host != lone).chain(far_nodes));
        let near = Vec::from_iter(self.node_hosts().filter(|host| !far.contains(host)).chain([lone]));
        // The lone master may miss some changes first.
        let first = self.part(&[lone], &far);
        let missed = if self.rng.random() { self.up_to(Duration::from_secs(1)) } else { Duration::ZERO };
        self.later(missed, move |world| {
            world.oracle.split();
            world.masters.values_mut().for_each(|master| master.backup = None);
            let links = [first, world.part(&near, &far)].concat();
            world.drop_cut_links();
            world.recover_alone(Split { lone, links, give_up_at: world.now + PATIENCE, fenced: BTreeSet::new() });
        });
    }

    fn part(&mut self, ours: &[HostId], theirs: &[HostId]) -> Vec<(HostId, HostId)> {
        let links = Vec::from_iter(ours.iter().flat_map(|&a| theirs.iter().flat_map(move |&b| [(a, b), (b, a)])));
        self.cut.extend(&links);
        links
    }

    /// A real link times out when it is cut, and one here only waits. So in most runs the nodes restart, and leave that master.
    fn drop_cut_links(&mut self) {
        for host in self.node_hosts() {
            if self.hosts[host].up && !self.plan.seed.is_multiple_of(3) {
                self.kill(host, false);
                self.start(host);
            }
        }
    }

    fn heal(&mut self, links: &[(HostId, HostId)]) {
        self.cut.retain(|link| !links.contains(link));
        self.release_waiting();
    }

    fn recover_alone(&mut self, mut split: Split) {
        // Another fault's end may have healed some of them.
        self.cut.extend(&split.links);
        let disks = self.nodes.values().filter_map(|state| state.node.as_ref());
        split.fenced.extend(disks.filter(|node| node.recovery().number > 0).map(|node| node.namespace()));
        self.ask(split.lone, AdminRequest::Recover { nodes_lost: true });
        let master = self.masters[&split.lone].running.as_ref().map(|running| &running.master);
        if let Some(master) = master.filter(|it| it.consensus().has_order() || it.consensus().forced_recoveries() > 0) {
            probe::reached("sim: recovered beside running masters");
            let is_fenced =
                master.catalog().doubts().panels().all(|it| it.is_heard(|disk| split.fenced.contains(&disk)));
            let is_fenced = is_fenced || !master.catalog().doubts().names_witnesses();
            if !is_fenced && !master.consensus().reaches_every_member() {
                self.oracle.violate(Promise::OneHistory, "a recovery left the absent masters their witnesses".into());
            }
        } else if self.now < split.give_up_at {
            return self.later(POLL / 4, move |world| world.recover_alone(split));
        }
        let alone_for = self.up_to(Duration::from_secs(1));
        self.later(alone_for, move |world| {
            world.look_up_beyond_split();
            world.heal(&split.links);
            let others = Vec::from_iter((0..world.hosts.len()).filter(|&host| host != split.lone));
            let links = world.part(&[split.lone], &others);
            world.drop_cut_links();
            world.later(PATIENCE / 2, move |world| {
                world.check_standing_down(&split);
                world.heal(&links);
                world.attend_to_fork(world.now + PATIENCE);
            });
        });
    }

    fn unrecovered_primary(&self) -> Option<(HostId, &Master)> {
        let running = self.masters.iter().filter_map(|(&host, it)| Some((host, &it.running.as_ref()?.master)));
        let leading =
            running.filter(|(_, it)| it.announced().leads.is_some() && it.consensus().forced_recoveries() == 0);
        leading.max_by_key(|(_, it)| it.announced().leads)
    }

    /// The clients reach both sides and follow the higher epoch, so this stands in for one that is cut off too.
    fn look_up_beyond_split(&mut self) {
        let Some((host, _)) = self.unrecovered_primary().filter(|&(host, _)| !self.hosts[host].frozen) else { return };
        let (lookups, unix_s) = (self.running(host).master.lookups(), self.wall_clock(host).as_secs() as u32);
        let names = {
            let catalog = self.running(host).master.catalog();
            let slots =
                catalog.namespaces().filter_map(|(disk, _)| catalog.slots_from(disk, Default::default()).next());
            Vec::from_iter(slots.map(|slot| catalog.name_of(slot)))
        };
        for name in names {
            let lookup =
                Lookup { keys: vec![name.key], prefix: false, probe: true, asked: 0, wait_ms: 0, yields: false };
            if let Some(reply) = lookups.answer(name.tenant, &lookup, Duration::ZERO, unix_s) {
                self.check_tenure(host, &FromMaster::Reply(RequestId(0), reply));
            }
        }
    }

    /// Once a recovered master leads, no primary that it went on without gives a hit or confirms a put.
    pub fn check_tenure(&mut self, host: HostId, message: &FromMaster) {
        let serves = match message {
            _ if !self.oracle.has_split() => false,
            FromMaster::Reply(_, Reply::Found(found)) => found.iter().any(|it| matches!(it, Found::Hit(_))),
            FromMaster::Reply(_, Reply::Committed(verdicts)) => verdicts.contains(&Committed::Saved),
            _ => false,
        };
        let leads_after = |host: HostId| {
            let master = &self.masters[&host].running.as_ref()?.master;
            master.announced().leads.map(|_| master.consensus().committed_recovery().number)
        };
        if serves && leads_after(host) == Some(0) && self.master_hosts().any(|other| leads_after(other) > Some(0)) {
            self.oracle.violate(Promise::OneHistory, format!("master {host} serves beside a recovered one"));
        }
    }

    /// A master that meets a recovered disk stands down. If it raised an alarm instead, `recover` would have to empty the cache.
    fn check_standing_down(&mut self, split: &Split) {
        let Some((host, primary)) = self.unrecovered_primary() else { return };
        if let Some(disk) = primary.status().namespaces.iter().find(|it| it.ahead && split.fenced.contains(&it.id)) {
            self.oracle
                .violate(Promise::OneHistory, format!("master {host} leads on, though {} was recovered", disk.id));
        }
    }
}
