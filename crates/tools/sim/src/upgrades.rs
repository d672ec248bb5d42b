//! An operator who rolls out one release after another, puts servers back at the worst moments, and keeps trying to finish.

use std::{collections::BTreeMap, io, time::Duration};

use kvkeep_protocol::{ConnectionId, Level, Principal, Release, admin::AdminRequest, probe, release::TooOld};
use rand::{Rng, seq::IteratorRandom};

use crate::{
    Promise,
    world::{HostId, World, address},
};

#[derive(Default)]
pub struct Rollout {
    /// What each server's program supports.
    installed: BTreeMap<HostId, Level>,
    /// The highest that each has ever run.
    tried: BTreeMap<HostId, Level>,
    /// The highest that every master had run when the operator asked to finish.
    allowed: Level,
    /// The highest that any master has applied.
    reached: Level,
}

impl World {
    pub fn release_of(&self, host: HostId) -> Release {
        let at_first = if self.plan.upgrades { Level::default() } else { Level::SUPPORTED };
        Release { level: self.rollout.installed.get(&host).copied().unwrap_or(at_first), ..Release::current() }
    }

    pub fn roll_out(&mut self) {
        let (reached, servers) = (self.rollout.reached, 0..=self.spare_host());
        let next = Level(reached.0 + 1);
        if !self.stormy {
            return servers.for_each(|host| self.install(host, next));
        }
        let gap = self.up_to(Duration::from_millis(500));
        self.later(gap, World::roll_out);
        if !self.masters_have_joined() {
            return;
        }
        let behind = Vec::from_iter(servers.filter(|&host| self.release_of(host).level < next));
        match behind.into_iter().choose(&mut self.rng) {
            Some(host) if self.rng.random_ratio(4, 5) => self.install(host, next),
            Some(_) => self.finish_upgrade(),
            None => {
                let host = self.rng.random_range(0..self.spare_host());
                let [back, finish] = [(); 2].map(|()| self.up_to(12 * self.plan.delay + self.plan.disk_delay));
                self.later(back, move |world| world.install(host, reached));
                self.later(finish * 2, World::finish_upgrade);
            }
        }
    }

    fn install(&mut self, host: HostId, level: Level) {
        if level == self.release_of(host).level || level < self.release_of(host).level && !self.stormy {
            return;
        }
        tracing::info!(host, %level, "install");
        self.oracle.upset(self.plan.lease);
        let was_up = self.hosts[host].up;
        self.kill(host, false);
        for host in self.same_process(host) {
            self.rollout.installed.insert(host, level);
            let tried = self.rollout.tried.entry(host).or_default();
            *tried = level.max(*tried);
        }
        if was_up {
            self.start(host);
        }
    }

    /// For a new cluster, which begins at the level that its masters support.
    pub fn install_one_release(&mut self) {
        let level = self.master_hosts().map(|host| self.release_of(host).level).fold(self.rollout.reached, Ord::max);
        if self.plan.upgrades {
            (0..=self.spare_host()).for_each(|host| self.install(host, level));
        }
    }

    /// An operator's `init` is a word for the level that all the masters support.
    pub fn allow_founding_level(&mut self) {
        let level = self.master_hosts().map(|host| self.release_of(host).level).min().expect("there are masters");
        self.rollout.allowed = self.rollout.allowed.max(level);
    }

    fn finish_upgrade(&mut self) {
        let tried = self.master_hosts().map(|host| self.rollout.tried.get(&host).copied().unwrap_or_default());
        self.rollout.allowed = tried.min().expect("there are masters");
        let skip_dormant = !self.stormy || self.rng.random();
        self.ask_primary(AdminRequest::FinishUpgrade { skip_dormant });
    }

    /// As the handshake does.
    pub fn introduce(&mut self, host: HostId, peer: HostId) {
        if self.plan.upgrades {
            let release = self.release_of(peer);
            self.running(host).master.learn_release(ConnectionId(0), Principal::Master(address(peer)), release);
        }
    }

    pub fn check_reason_to_stop(&self, host: HostId, error: io::Error) {
        let TooOld(level) = error.downcast().expect("every entry can be read");
        assert!(level > self.release_of(host).level, "master {host} stopped at a level that it supports");
        probe::reached("upgrade: a master stopped for its release");
    }

    pub fn check_masters_level(&mut self, host: HostId) {
        if !self.plan.upgrades {
            return;
        }
        let catalog = self.running(host).master.catalog();
        let (level, mark) = (catalog.level(), catalog.mark());
        drop(catalog);
        if level > self.rollout.reached {
            probe::reached("upgrade: finished");
            self.rollout.reached = level;
        }
        let is_logged =
            self.oracle.is_blind() || mark != self.oracle.catalog.mark() || level == self.oracle.catalog.level();
        if level > self.release_of(host).level.min(self.rollout.allowed) || !is_logged {
            self.oracle.violate(Promise::Levels, format!("master {host} goes on at {level}"));
        }
    }

    pub fn check_nodes_level(&mut self, host: HostId, level: Level) {
        if self.plan.upgrades && level > self.release_of(host).level.min(self.rollout.reached) {
            self.oracle.violate(Promise::Levels, format!("node {host} is in service at {level}"));
        }
    }

    /// Once every server has the same release, finishing works, and every disk hears of it.
    pub fn audit_upgrade(&mut self) -> Option<()> {
        let level = self.release_of(0).level;
        // A disk whose file is gone holds it up until it is dormant.
        self.wait_until("no server is behind", |world| {
            world.primary().is_some_and(|(_, primary)| primary.upgrade_status().behind().all(|it| it.dormant))
        })?;
        self.finish_upgrade();
        self.wait_until("every open disk knows the last level", |world| {
            let mut nodes = world.nodes.values().filter_map(|it| it.node.as_ref());
            world.rollout.reached == level && nodes.all(|node| !node.is_open() || node.level() == level)
        })
    }
}
