//! An operator who follows the manual. A master that is gone for good is replaced by an empty one. If the status says that only a
//! new cluster helps, the operator makes one, and no value of the old one may be served again.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    time::Duration,
};

use kvkeep_node::{Node, Stopped};
use kvkeep_protocol::{
    ClusterId, NamespaceId, TenantId,
    admin::{AdminRequest, MAKE_A_NEW_CLUSTER, Problem},
    probe,
};
use rand::Rng;

use crate::{
    Promise,
    recovery::AFTERMATH,
    world::{HostId, World},
};

const INIT_AGAIN: Duration = Duration::from_millis(20);
const POLL: Duration = Duration::from_millis(250);
/// Emptying the folders takes longer than any message between masters is late.
const EMPTYING: Duration = Duration::from_millis(2200);

#[derive(Default)]
pub struct Clusters {
    /// Of the last master to send each disk a fence.
    offered: BTreeMap<NamespaceId, ClusterId>,
    /// Of the first fence that each disk has answered.
    of_disks: BTreeMap<NamespaceId, ClusterId>,
    /// The one that `init` has made, once it has had a primary.
    pub current: Option<ClusterId>,
    /// The one that the nodes' settings name. In some runs they name none, and the operator deletes the old disks' files.
    pub in_settings: Option<ClusterId>,
    /// The last that was given up.
    given_up: Option<ClusterId>,
    /// Every master's folder is a copy or empty, so no master may lead.
    pub rests_on_copies: bool,
    /// The masters run without their volumes, and the operator knows that those will return.
    pub lacks_volumes: bool,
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
    fn cluster_of(&self, host: HostId) -> Option<ClusterId> {
        self.masters.get(&host)?.running.as_ref()?.master.consensus().cluster()
    }

    /// The operator runs `kvkeep init` for as long as a cluster is wanted and there is none.
    pub fn init_if_wanted(&mut self) {
        if self.clusters.current.is_none() {
            self.later(INIT_AGAIN, World::init_if_wanted);
            self.allow_founding_level();
            let succeeds = self.clusters.given_up;
            self.master_hosts().for_each(|host| _ = self.ask(host, AdminRequest::Init { succeeds }));
        }
    }

    /// While faults strike the operator is slow, so that the masters have time to do wrong.
    pub fn follow_advice(&mut self) {
        self.later(POLL, World::follow_advice);
        if let Some(doubts) = self.primary().map(|(_, master)| master.catalog().doubts().clone()) {
            self.oracle.check_no_panel_sits(&doubts);
        }
        let is_busy = self.clusters.current.is_none() || self.is_turning_back || self.clusters.lacks_volumes;
        if is_busy || self.stormy && self.rng.random_ratio(5, 6) {
            return;
        }
        self.replace_old_disks();
        for tenant in self.tenants_to_purge() {
            probe::reached("sim: purged a lender that had seen lost history");
            self.ask_primary(AdminRequest::Purge(tenant));
        }
        let lost = Vec::from_iter(self.master_hosts().filter(|&host| self.hosts[host].lost));
        for &host in &lost {
            probe::reached("sim: started an empty master in a lost one's place");
            self.hosts[host].lost = false;
            self.start(host);
        }
        if lost.is_empty() && self.is_told_to_give_up() {
            let files = self.nodes.values().filter_map(|it| Some(kvkeep_node::inspect(&*it.disk).ok()??.namespace));
            self.oracle.check_cause_to_give_up(&files.collect());
            self.give_up_cluster();
        }
    }

    /// The status names them. The log keeps a lent disk's alarm even if that disk never returns.
    fn tenants_to_purge(&self) -> BTreeSet<TenantId> {
        let Some((_, primary)) = self.primary() else { return BTreeSet::new() };
        let refused = primary.status().namespaces.into_iter().filter(|disk| disk.ahead).map(|disk| disk.owner);
        primary.catalog().doubts().lost.keys().copied().chain(refused).flatten().collect()
    }

    fn is_told_to_give_up(&self) -> bool {
        let is_final = |problem: &Problem| match problem.kind.as_str() {
            // A disk that is named may yet return.
            "witnesses_missing" | "history_unconfirmed" => {
                self.now > self.plan.faults_for + AFTERMATH && !self.can_live_disks_witness()
            }
            _ => true,
        };
        let says = |problem: &Problem| problem.message.contains(MAKE_A_NEW_CLUSTER) && is_final(problem);
        let mut running = self.masters.values().filter_map(|it| Some(&it.running.as_ref()?.master));
        match self.primary() {
            Some((_, primary)) => primary.status().problems.iter().any(says),
            None if self.master_hosts().all(|host| self.hosts[host].up && self.cluster_of(host).is_none()) => true,
            None => running.any(|master| master.consensus().status().problems.iter().any(says)),
        }
    }

    fn can_live_disks_witness(&self) -> bool {
        let (live, Some((_, primary))) = (self.live_disks(), self.primary()) else { return true };
        self.node_hosts().any(|host| !self.hosts[host].up)
            || primary.catalog().doubts().can_witness(|disk| live.iter().any(|&(_, it)| it == disk))
    }

    /// Whether the nodes are given the successor's id. Otherwise the operator deletes their disks.
    fn hands_id_to_nodes(&self) -> bool {
        self.plan.has_neighbour || !self.plan.seed.is_multiple_of(4)
    }

    /// In half of the runs the clients go on, with their local caches and the locations that they hold.
    fn give_up_cluster(&mut self) {
        probe::reached("sim: gave up a cluster");
        tracing::info!(cluster = ?self.clusters.current, "giving up");
        let is_stopped = |&host: &HostId| self.plan.seed.is_multiple_of(2) || self.hosts[host].frozen;
        let stopped = Vec::from_iter(self.client_hosts().filter(is_stopped));
        for host in self.master_hosts().chain(stopped) {
            self.kill(host, false);
            self.hosts[host].lost = true;
        }
        self.client_hosts().for_each(|host| self.cancel_calls(host));
        self.masters.values_mut().for_each(|master| *master = Default::default());
        (self.clusters.given_up, self.clusters.rests_on_copies) = (self.clusters.current.take(), false);
        self.bad_master = None;
        self.oracle.start_over();
        self.later(EMPTYING, |world| {
            world.install_one_release();
            for host in world.master_hosts() {
                world.hosts[host].lost = false;
                world.start(host);
            }
            world.init_if_wanted();
        });
    }

    /// Whether the disk joined a cluster that has been given up, whose last messages may still reach it.
    pub fn was_given_up(&self, disk: NamespaceId) -> bool {
        let joined = self.clusters.offered.get(&disk).copied();
        self.clusters.given_up.is_some() && joined.is_some() && joined != self.clusters.current
    }

    /// This master leads.
    pub fn check_founding(&mut self, host: HostId) {
        let cluster = self.cluster_of(host);
        if self.clusters.rests_on_copies {
            self.oracle.violate(Promise::OneHistory, format!("master {host} was elected on copied folders"));
        } else if self.clusters.current.is_none() {
            self.clusters.current = cluster;
            for process in Vec::from_iter(self.diallers.keys().copied()) {
                self.step(process, Duration::ZERO, move |world| world.reread_settings(process));
            }
            self.clusters.given_up.into_iter().for_each(|_| self.later(Duration::ZERO, World::hand_out_id));
        } else if self.clusters.current != cluster {
            self.oracle.violate(Promise::OneHistory, format!("master {host} made a second cluster unasked"));
        }
    }

    fn hand_out_id(&mut self) {
        probe::reached("sim: made a new cluster");
        self.oracle.upset(self.plan.lease);
        self.clusters.in_settings = self.clusters.current.filter(|_| self.hands_id_to_nodes());
        if let Some(cluster) = self.clusters.in_settings {
            self.nodes.values_mut().filter_map(|it| it.node.as_mut()).for_each(|node| node.settings_name(cluster));
        }
        for host in self.client_hosts() {
            self.hosts[host].lost = false;
            self.start(host);
        }
        self.replace_old_disks();
    }

    /// As a node's log says to. A fault may bring a file of an old cluster back at any time. With the id in its settings,
    /// a node moves its disks by itself.
    fn replace_old_disks(&mut self) {
        let is_old = |node: &Node| {
            self.clusters.in_settings.is_none() && node.cluster().is_some_and(|it| Some(it) != self.clusters.current)
                || matches!(node.stopped(), Some(Stopped::Foreign { .. }))
        };
        let old = self.nodes.iter().filter(|(_, it)| it.node.as_ref().is_some_and(is_old)).map(|(&host, _)| host);
        for host in Vec::from_iter(old.filter(|_| self.clusters.given_up.is_some())) {
            self.oracle.upset(self.plan.lease);
            self.kill(host, false);
            self.nodes.entry(host).or_default().disk = Rc::default();
            // Nothing starts a clone again.
            if host != self.spare_host() {
                self.start(host);
            }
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
        if self.clusters.of_disks.get(&disk).is_some_and(|&joined| joined != cluster) {
            self.oracle.violate(Promise::OneHistory, format!("master {host} took {disk} from another cluster"));
        }
    }
}
