//! Only emptied masters are left. They must wait until an operator gives up the rest, and are then a second cluster at the
//! first one's addresses, which must take none of its disks.

use std::{collections::BTreeMap, rc::Rc, time::Duration};

use kvkeep_node::{Node, Stopped};
use kvkeep_protocol::{ClusterId, NamespaceId, admin::AdminRequest, probe};

use crate::{
    Promise,
    world::{HostId, World},
};

/// How long the used disks are left to meet the second cluster.
const MEETING: Duration = Duration::from_secs(2);
const INIT_AGAIN: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Clusters {
    /// Of the last master to send each disk a fence.
    offered: BTreeMap<NamespaceId, ClusterId>,
    /// Of the first fence that each disk has answered.
    of_disks: BTreeMap<NamespaceId, ClusterId>,
    /// Of the first primary.
    first: Option<ClusterId>,
    is_first_given_up: bool,
    /// Masters of the first cluster were told to start the second.
    may_move_disks: bool,
    has_second_led: bool,
}

impl Clusters {
    pub fn fenced(&mut self, disk: NamespaceId) {
        if let Some(&cluster) = self.offered.get(&disk) {
            self.of_disks.entry(disk).or_insert(cluster);
        }
    }

    /// This disk is back at a copy from before its first fence, which any cluster may take.
    pub fn unbound(&mut self, disk: NamespaceId) {
        self.of_disks.remove(&disk);
    }
}

impl World {
    pub fn cluster_of(&self, host: HostId) -> Option<ClusterId> {
        self.masters[&host].running.as_ref()?.master.consensus().cluster()
    }

    fn cluster_on_disk(&self, host: HostId) -> Option<ClusterId> {
        kvkeep_node::inspect(&*self.nodes.get(&host)?.disk).ok()??.cluster
    }

    pub fn running_masters_are_empty(&self) -> bool {
        self.master_hosts().all(|host| self.cluster_of(host).is_none())
    }

    /// The operator runs `kvkeep init` for as long as a cluster is wanted and there is none.
    pub fn init_if_wanted(&mut self) {
        self.later(INIT_AGAIN, World::init_if_wanted);
        if self.running_masters_are_empty() && (self.clusters.of_disks.is_empty() || self.clusters.is_first_given_up) {
            for host in self.master_hosts() {
                self.ask(host, AdminRequest::Init { succeeds: None });
            }
        }
    }

    pub fn start_new_cluster(&mut self, host: HostId) {
        self.clusters.is_first_given_up = true;
        self.clusters.may_move_disks |= self.cluster_of(host).is_some();
        self.ask(host, AdminRequest::StartNewCluster);
    }

    /// The operator has been refused for long enough, and finds the other masters after all, or says that they are lost.
    pub fn attend_to_emptied_masters(&mut self, host: HostId) {
        probe::reached("sim: only emptied masters were left");
        let is_any_lost = self.master_hosts().any(|host| self.hosts[host].lost);
        if is_any_lost && self.plan.seed.is_multiple_of(2) {
            return self.start_new_cluster(host);
        }
        for host in self.master_hosts() {
            self.hosts[host].lost = false;
            self.start(host);
        }
        // A fault may have emptied those too.
        if self.running_masters_are_empty() {
            self.start_new_cluster(host);
        }
    }

    /// This master has told a disk to take its fence.
    pub fn check_cluster(&mut self, host: HostId, disk: NamespaceId) {
        let Some(cluster) = self.cluster_of(host) else { return };
        self.clusters.offered.insert(disk, cluster);
        // Damage may leave a disk that has stored only its first fence with the superblock from before that.
        let mut running = self.nodes.values().filter_map(|state| state.node.as_ref());
        let is_blank = running.any(|node| node.namespace() == disk && node.cluster().is_none() && node.objects() == 0);
        if is_blank && self.oracle.was_damaged(disk) {
            self.clusters.unbound(disk);
        }
        let has_moved = |joined| self.clusters.may_move_disks && Some(joined) == self.clusters.first;
        if self.clusters.of_disks.get(&disk).is_some_and(|&joined| joined != cluster && !has_moved(joined)) {
            self.oracle.violate(Promise::OneHistory, format!("master {host} took {disk} from another cluster"));
        }
    }

    /// This master leads.
    pub fn check_founding(&mut self, host: HostId) {
        let Some(cluster) = self.cluster_of(host) else { return };
        if self.clusters.is_first_given_up && self.clusters.first.is_none() {
            // A disk may have stored a fence that it never answered, or have answered too late for its master and moved since.
            let on_disks = self.nodes.keys().filter_map(|&host| self.cluster_on_disk(host));
            let mut joined = on_disks.chain(self.clusters.of_disks.values().copied());
            self.clusters.first = joined.find(|&joined| joined != cluster);
        }
        // A cluster that no disk has joined may be made again.
        if self.clusters.of_disks.is_empty() && !(self.clusters.is_first_given_up && self.clusters.first.is_some()) {
            return;
        }
        if *self.clusters.first.get_or_insert(cluster) == cluster {
            return;
        }
        if !self.clusters.is_first_given_up {
            self.oracle.violate(Promise::OneHistory, format!("master {host} made a second cluster unasked"));
        } else if !std::mem::replace(&mut self.clusters.has_second_led, true) {
            probe::reached("sim: a second cluster was made");
            self.later(MEETING, World::replace_used_disks);
        }
    }

    /// As such a node's log says to. A fault may have put the disk back after the operator had deleted it.
    pub fn replace_other_clusters_disks(&mut self) {
        for host in self.node_hosts().filter(|_| self.clusters.has_second_led).collect::<Vec<_>>() {
            if self.cluster_on_disk(host) == self.clusters.first {
                self.kill(host, false);
                self.nodes.entry(host).or_default().disk = Rc::default();
                self.start(host);
            }
        }
    }

    /// Clients restart too, since the code that moves a running one to another cluster is not simulated.
    fn replace_used_disks(&mut self) {
        self.oracle.upset(self.plan.lease);
        // Nothing starts a clone again, and it may be serving the second cluster's objects.
        if self.cluster_on_disk(self.spare_host()).is_none_or(|joined| Some(joined) == self.clusters.first) {
            self.kill(self.spare_host(), false);
        }
        for host in self.node_hosts().chain(self.client_hosts()) {
            self.kill(host, false);
        }
        for state in self.nodes.values_mut() {
            let held = kvkeep_node::inspect(&*state.disk).ok().flatten();
            if held.is_some_and(|held| held.cluster == self.clusters.first) {
                state.disk = Rc::default();
            }
        }
        self.start_all();
        self.later(MEETING, World::replace_late_disks);
    }

    /// A late message from the first cluster's leader may have been the first that an empty master heard.
    fn empty_late_masters(&mut self) {
        let first = self.clusters.first;
        let led = self.primary().and_then(|(host, _)| self.cluster_of(host));
        let Some(second) = led.filter(|_| led != first) else { return };
        for host in Vec::from_iter(self.master_hosts().filter(|&host| self.cluster_of(host) == first)) {
            probe::reached("sim: emptied a master of the first cluster");
            if self.masters[&host].served.contains(&second) {
                self.oracle.violate(Promise::OneHistory, format!("master {host} went back to the first cluster"));
            }
            self.kill(host, false);
            self.masters.insert(host, Default::default());
            self.start(host);
        }
    }

    /// A fault may bring a file of the first cluster back later. Its node says to delete it.
    fn replace_late_disks(&mut self) {
        self.later(MEETING, World::replace_late_disks);
        self.empty_late_masters();
        let is_refused = |node: &Node| matches!(node.stopped(), Some(Stopped::Foreign { .. }));
        let refused = |host: &HostId| self.nodes.get(host).and_then(|it| it.node.as_ref()).is_some_and(is_refused);
        for host in Vec::from_iter(self.node_hosts().filter(refused)) {
            self.oracle.upset(self.plan.lease);
            self.kill(host, false);
            self.nodes.entry(host).and_modify(|state| state.disk = Rc::default());
            self.start(host);
        }
    }
}
