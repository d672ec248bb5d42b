//! Most masters' disks go back in time together, which no rule of election can survive, and what an operator then does.
//! Or else the operator parts the history: see `split`.

mod split;

use std::time::Duration;

use kvkeep_consensus::MemoryFolder;
use kvkeep_master::Master;
use kvkeep_node::Formatted;
use kvkeep_protocol::{
    admin::{AdminRequest, Role},
    probe,
};
use rand::Rng;

use crate::{
    recovery::AFTERMATH,
    world::{HostId, World, host_at},
};

const POLL: Duration = Duration::from_millis(200);
/// How long an operator waits for an election before forcing one.
const PATIENCE: Duration = Duration::from_secs(4);

impl World {
    /// Copies every master's files now, and puts them back a little later. Meanwhile a master and a node may be away.
    /// Once a run, since a second recovery would use the first one's epochs again.
    pub fn turn_back(&mut self) -> Option<()> {
        (self.masters_have_joined() && !self.oracle.has_lost_history() && !self.is_turning_back).then_some(())?;
        self.is_turning_back = true;
        if self.plan.masters > 1 && !self.plan.empties_survivors && self.rng.random_ratio(1, 4) {
            self.split();
            return Some(());
        }
        let backups: Vec<_> = self.master_hosts().map(|host| self.masters[&host].folder.files()).collect();
        let copied = self.node_hosts().filter(|_| self.plan.copies_files);
        let files = Vec::from_iter(copied.map(|host| (host, self.disk(host).memory.image())));
        let is_group = self.plan.masters > 1;
        let paused = (is_group && self.rng.random()).then(|| self.rng.random_range(self.master_hosts()));
        if let Some(host) = paused {
            self.hosts[host].frozen = self.hosts[host].up;
        }
        let names_no_node = self.oracle.catalog.namespaces().all(|(_, it)| it.mounted.owner.is_some());
        let away = self.rng.random::<bool>().then(|| self.rng.random_range(self.node_hosts()));
        away.into_iter().for_each(|host| self.kill(host, false));

        let missed = self.up_to(Duration::from_millis(1500));
        self.later(missed, move |world| {
            world.oracle.fork();
            for (host, files) in backups.into_iter().enumerate().filter(|&(host, _)| Some(host) != paused) {
                world.kill(host, false);
                let master = world.masters.entry(host).or_default();
                (master.folder, master.is_copied) = (MemoryFolder::with_files(files), true);
            }
            if names_no_node && paused.is_none() && !world.plan.empties_survivors {
                probe::reached("sim: went back to before the first node");
                world.oracle.expect_an_operator();
            }
            world.masters.values_mut().for_each(|master| master.backup = None);
            world.put_back_files(files);
            world.bounce_some_nodes(away);
            away.into_iter().for_each(|host| world.start(host));

            // One master, or all but one, may be lost for good, so that the rest need an operator's order.
            let lost = (is_group && (world.plan.empties_survivors || world.rng.random_ratio(1, 3)))
                .then(|| world.rng.random_range(world.master_hosts()));
            let is_lone = lost.is_some() && world.rng.random();
            for host in world.master_hosts().filter(|&host| (Some(host) == lost) != is_lone) {
                world.kill(host, false);
                world.hosts[host].lost = true;
            }
            for host in world.master_hosts() {
                if world.plan.empties_survivors && is_group && !world.hosts[host].lost {
                    world.kill(host, false);
                    world.masters.insert(host, Default::default());
                }
                world.hosts[host].frozen = false;
                world.start(host);
            }
            world.release_waiting();
            let force_at = if lost.is_some() { world.now } else { world.now + PATIENCE };
            world.later(POLL, move |world| world.attend_to_fork(force_at));
        });
        Some(())
    }

    fn put_back_files(&mut self, files: Vec<(HostId, Vec<u8>)>) {
        for (host, image) in files {
            let copy = self.disk_with(image);
            if let Ok(Some(Formatted { namespace, cluster: Some(_), .. })) = kvkeep_node::inspect(&*copy)
                && self.rng.random_ratio(3, 4)
            {
                probe::reached("sim: put a disk file back with the masters");
                self.kill(host, false);
                self.nodes.entry(host).or_default().disk = copy;
                self.oracle.put_back_as_file(namespace);
                self.start(host);
            }
        }
    }

    /// They lose the marks that they had not synced, and some stay away for longer than a lease.
    /// Now and then all do, but for the node that `missed` the lost history.
    fn bounce_some_nodes(&mut self, missed: Option<HostId>) {
        let all_stay_away = missed.is_some() && self.rng.random_ratio(1, 3);
        let share = if all_stay_away || self.rng.random() { 1.0 } else { 0.3 };
        for host in self.node_hosts() {
            if self.rng.random_bool(share) {
                self.kill(host, true);
                let longest = if self.rng.random_ratio(1, 3) { 2500 } else { 500 };
                let away = if all_stay_away { AFTERMATH } else { self.up_to(Duration::from_millis(longest)) };
                self.later(away, move |world| world.start(host));
            }
        }
    }

    /// Forces an election if none has come by `force_at`, and after a while answers an alarm with a recovery.
    fn attend_to_fork(&mut self, mut force_at: Duration) {
        if let Some(doubts) = self.primary().map(|(_, master)| master.catalog().doubts().clone()) {
            self.oracle.check_copy_waits(&doubts);
        }
        match self.primary().map(|(host, master)| (host, master.status())) {
            None if self.now >= force_at && self.oracle.is_forked() => {
                if let Some(host) = self.master_to_recover() {
                    if self.now >= force_at + PATIENCE && self.running_masters_are_empty() {
                        self.attend_to_emptied_masters(host);
                    } else {
                        self.order_recovery(host, force_at);
                    }
                }
            }
            None if self.now >= force_at => self.recover_again_if_advised(force_at),
            None => {}
            Some((host, status)) => {
                for problem in status.problems.iter().filter(|problem| problem.kind == "master_diverged") {
                    let diverged = host_at(&problem.subject.as_str().into());
                    self.kill(diverged, false);
                    self.hosts[diverged].lost = true;
                }
                // A master that missed the start of a new cluster must be emptied too.
                for other in self.master_hosts() {
                    if self.cluster_of(other).is_some_and(|cluster| Some(cluster) != status.cluster) {
                        self.kill(other, false);
                        self.hosts[other].lost = true;
                    }
                }
                self.replace_lost_masters();
                // The oracle follows the log again after a recovery, so no master may still hold the lost one.
                let all_follow =
                    status.masters.iter().all(|master| matches!(master.role, Role::Primary | Role::Standby));
                let is_alarmed = status.problems.iter().any(|problem| problem.kind == "history_lost");
                force_at = self.now + PATIENCE;
                if is_alarmed && all_follow && (!self.stormy || self.rng.random_ratio(1, 8)) {
                    probe::reached("sim: recovered after an alarm");
                    self.order_recovery(host, force_at);
                }
                let is_unfinished = status.problems.iter().any(|problem| problem.kind == "recovery_unfinished");
                if is_unfinished && all_follow && self.rng.random_ratio(1, 8) {
                    probe::reached("sim: was told to finish a recovery");
                    self.ask(host, AdminRequest::Recover { nodes_lost: false });
                    force_at = self.now;
                }
            }
        }
        self.later(POLL, move |world| world.attend_to_fork(force_at));
    }

    /// As the command does, the operator keeps to the master that has begun a recovery, or else has applied the most.
    fn master_to_recover(&self) -> Option<HostId> {
        let running = self.masters.iter().filter_map(|(&host, it)| Some((host, it.running.as_ref()?)));
        let has_begun = |it: &Master| it.status().problems.iter().any(|it| it.kind == "recovery_unfinished");
        let best = running
            .max_by_key(|(_, it)| (has_begun(&it.master), it.master.consensus().applied()))
            .map(|(host, _)| host);
        best.filter(|&host| self.others_are_down_or_near(host))
    }

    /// Every master has stood down for a number that no log holds. The oracle goes on following the log through this one.
    fn recover_again_if_advised(&mut self, since: Duration) {
        let Some(host) = self.master_to_recover() else { return };
        let status = self.running(host).master.status();
        let says = |words| status.problems.iter().any(|it| it.message.contains(words));
        let is_advised = says("was recovered without");
        let mut others = status.masters.iter().filter(|it| !self.hosts[host_at(&it.address)].lost);
        let number = self.masters[&host].running.as_ref().map(|it| it.master.consensus().superseded_by());
        let has_gone_on =
            number <= self.masters[&host].running.as_ref().map(|it| it.master.consensus().latest_recovery_in_reach());
        if is_advised && !has_gone_on && others.all(|it| it.role != Role::Unreachable) {
            probe::reached("sim: recovered again after an interruption");
            // The cache must be kept, unless the status says otherwise. The master that began the recovery always keeps it.
            if says("`kvkeep recover` empties the cache")
                && status.problems.iter().all(|it| it.kind != "recovery_unfinished")
            {
                self.oracle.may_empty_the_cache();
            }
            self.ask(host, AdminRequest::Recover { nodes_lost: self.now >= since + PATIENCE });
        }
    }

    /// It is refused while a disk is away. In the end the operator says that those are lost, and at last gives up the cluster.
    fn order_recovery(&mut self, host: HostId, since: Duration) {
        if let Some(lenders) = self.masters[&host].running.as_ref().and_then(|it| it.master.only_lenders_ahead()) {
            probe::reached("sim: purged a lender in place of a recovery");
            lenders.into_iter().for_each(|tenant| _ = self.ask(host, AdminRequest::Purge(tenant)));
        } else if self.now < since + 2 * PATIENCE {
            self.ask(host, AdminRequest::Recover { nodes_lost: self.now >= since + PATIENCE });
        } else {
            self.masters.values_mut().for_each(|master| master.backup = None);
            self.start_new_cluster(host);
        }
    }

    /// What an operator must make sure of before forcing an election, or the rest might go on as a second cluster.
    fn others_are_down_or_near(&self, host: HostId) -> bool {
        let is_near = |other: HostId| {
            self.hosts[other].up
                && !self.hosts[other].frozen
                && !self.cut.contains(&(host, other))
                && !self.cut.contains(&(other, host))
        };
        self.master_hosts().all(|other| self.hosts[other].lost || is_near(other))
    }

    fn replace_lost_masters(&mut self) {
        for host in self.master_hosts() {
            if std::mem::take(&mut self.hosts[host].lost) {
                self.masters.insert(host, Default::default());
                self.start(host);
            }
        }
    }
}
