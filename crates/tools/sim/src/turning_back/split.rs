//! An operator recovers one master while the others run on beyond a partition. Later those have the disks to themselves, and
//! at last all meet.

use std::{collections::BTreeSet, time::Duration};

use kvkeep_protocol::{NamespaceId, admin::AdminRequest, probe};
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
            world.recover_alone(Split { lone, links, give_up_at: world.now + PATIENCE, fenced: BTreeSet::new() });
        });
    }

    fn part(&mut self, ours: &[HostId], theirs: &[HostId]) -> Vec<(HostId, HostId)> {
        let links = Vec::from_iter(ours.iter().flat_map(|&a| theirs.iter().flat_map(move |&b| [(a, b), (b, a)])));
        self.cut.extend(&links);
        links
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
            world.heal(&split.links);
            let others = Vec::from_iter((0..world.hosts.len()).filter(|&host| host != split.lone));
            let links = world.part(&[split.lone], &others);
            world.later(PATIENCE / 2, move |world| {
                world.check_standing_down(&split);
                world.heal(&links);
                world.attend_to_fork(world.now + PATIENCE);
            });
        });
    }

    /// A master that meets a recovered disk stands down. If it raised an alarm instead, `recover` would have to empty the cache.
    fn check_standing_down(&mut self, split: &Split) {
        let Some((host, primary)) = self.primary().filter(|(_, it)| it.consensus().forced_recoveries() == 0) else {
            return;
        };
        if let Some(disk) = primary.status().namespaces.iter().find(|it| it.ahead && split.fenced.contains(&it.id)) {
            self.oracle
                .violate(Promise::OneHistory, format!("master {host} leads on, though {} was recovered", disk.id));
        }
    }
}
