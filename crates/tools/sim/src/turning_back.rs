//! Most masters' folders are lost, or go back in time together, which no rule of election can survive.

use std::time::Duration;

use kvkeep_consensus::MemoryFolder;
use kvkeep_node::Formatted;
use kvkeep_protocol::probe;
use rand::Rng;

use crate::{
    recovery::AFTERMATH,
    world::{HostId, World},
};

impl World {
    /// A standby and a node miss some changes, and then the other masters are lost for good.
    pub fn lose_history(&mut self) -> Option<()> {
        self.masters_are_sound().then_some(())?;
        self.is_turning_back = true;
        let (survivor, node) = (self.rng.random_range(self.master_hosts()), self.rng.random_range(self.node_hosts()));
        for host in [survivor, node] {
            self.kill(host, false);
            self.same_process(host).for_each(|host| self.hosts[host].lost = true);
        }
        let missed = self.up_to(Duration::from_secs(1));
        self.later(missed, move |world| {
            world.oracle.fork();
            world.is_turning_back = false;
            world.hosts.iter_mut().for_each(|host| host.lost = false);
            world.master_hosts().filter(|&host| host != survivor).for_each(|host| world.lose_master(host));
            [survivor, node].into_iter().for_each(|host| world.start(host));
        });
        Some(())
    }

    fn lose_master(&mut self, host: HostId) {
        self.kill(host, false);
        self.hosts[host].lost = true;
        self.masters.insert(host, Default::default());
    }

    /// Takes a snapshot or a copy of every master's folder now, and puts them back a little later. Meanwhile a master and a node
    /// may be away.
    pub fn turn_back(&mut self) -> Option<()> {
        (self.masters_have_joined() && !self.oracle.is_blind() && !self.is_turning_back).then_some(())?;
        self.is_turning_back = true;
        let is_copied = self.rng.random_ratio(1, 5);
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
            world.is_turning_back = false;
            for (host, files) in backups.into_iter().enumerate().filter(|&(host, _)| Some(host) != paused) {
                world.kill(host, false);
                let master = world.masters.entry(host).or_default();
                (master.folder, master.is_copied) = (MemoryFolder::with_files(files), is_copied);
            }
            if names_no_node && paused.is_none() && !world.plan.empties_survivors {
                probe::reached("sim: went back to before the first node");
                world.oracle.expect_no_witnesses();
            }
            // A paused master may still lead, or be one of only two voters.
            world.clusters.rests_on_copies = is_copied && paused.is_none();
            world.put_back_files(files);
            world.bounce_some_nodes(away);
            away.into_iter().for_each(|host| world.start(host));

            // One master, or all but one, may be lost for good.
            let lost = (is_group && (world.plan.empties_survivors || world.rng.random_ratio(1, 3)))
                .then(|| world.rng.random_range(world.master_hosts()));
            let is_lone = lost.is_some() && world.rng.random();
            for host in world.master_hosts().filter(|&host| (Some(host) == lost) != is_lone) {
                world.lose_master(host);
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
}
