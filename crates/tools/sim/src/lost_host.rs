//! One host is lost, and may return. What that may cost is checked in scenes, since it takes full disks or a long drain to show.

use std::{ops::Range, time::Duration};

use kvkeep_catalog::Name;
use kvkeep_client_core::{Call, PutOptions, Status};
use kvkeep_protocol::{
    KeyDigest,
    admin::AdminRequest,
    probe::{self, Guard},
};
use rand::Rng;

use crate::{
    Plan, Promise, Violation,
    walls::{BLOCK, LEASE, SETTLED, quiet_plan},
    world::{HostId, World},
};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LostHost {
    /// The disks are full. Each kept object must regain its copies, and nothing be evicted.
    BesideKeeps,
    /// Another tenant floods the disks that are left. One that saves within its quota must lose nothing.
    UnderAFlood,
    /// A disk with a slow link is being drained. Each object must regain its copies before that ends.
    BesideADrain,
}

pub fn run_lost_host(seed: u64, scene: LostHost, broken: &[Guard]) -> Option<Violation> {
    probe::set_broken(broken);
    let (nodes, racks) = match scene {
        LostHost::BesideKeeps => (3 + seed as usize % 4, [0, 2, 3][seed as usize % 3]),
        LostHost::UnderAFlood => (3, 0),
        LostHost::BesideADrain => (7, 0),
    };
    let mut world = World::new(Plan { nodes, racks, ..quiet_plan(seed) });
    world.stormy = false;
    world.start_all();
    world.run_for(SETTLED);
    match scene {
        LostHost::BesideKeeps => world.lose_host_beside_keeps(),
        LostHost::UnderAFlood => world.lose_host_under_a_flood(),
        LostHost::BesideADrain => world.lose_host_beside_a_drain(),
    }
    probe::set_broken(&[]);
    probe::take_reached();
    world.oracle.violation
}

impl World {
    fn lose_host_beside_keeps(&mut self) {
        let (client, blocks) = (self.client_hosts().start, self.plan.nodes as u64 * self.blocks_per_disk());
        let (kept, keep) = (0..blocks / 10, Some(Duration::from_secs(3600)));
        let mut saves = [(kept.clone(), keep), (blocks..blocks + 6 * blocks / 10, None)];
        saves.rotate_left(self.rng.random_range(0..2));
        // A disk can have room while the others evict, since each put needs two.
        self.oracle.upset(Duration::from_secs(3600));
        saves.into_iter().for_each(|(keys, keep)| self.save_twice(client, keys, keep));
        self.run_for(SETTLED);
        let evicted = self.oracle.catalog.evicted();
        assert!(evicted > 0 || self.oracle.violation.is_some(), "the disks are not full");
        for _ in 0..2 {
            let host = { self.node_hosts() }.nth(self.rng.random_range(0..self.plan.nodes)).expect("it is in range");
            self.kill(host, false);
            self.fail_over_by_chance();
            self.run_for(SETTLED);
            self.expect_copies(client, kept.clone());
            self.start(host);
            self.run_for(SETTLED);
        }
        if let more @ 1.. = self.oracle.catalog.evicted() - evicted {
            self.oracle.violate(Promise::NoLoss, format!("reboots evicted {more} copies"));
        }
    }

    fn lose_host_under_a_flood(&mut self) {
        let (careful, busy, blocks) = (self.client_hosts().start, self.client_hosts().end - 1, self.blocks_per_disk());
        let (rebooting, early, all) = (self.node_hosts().start, 6 * blocks / 10, 7 * blocks / 10);
        self.set_quota(careful, 9 * blocks * BLOCK / 10);
        self.set_quota(busy, 2 * blocks * BLOCK);
        // So all of its objects lie on the nodes that stay.
        self.oracle.upset(Duration::from_secs(3600));
        self.kill(rebooting, false);
        self.run_for(SETTLED);
        self.save_lone(careful, 0..early);
        self.start(rebooting);
        self.run_for(SETTLED);
        self.save_lone(busy, 0..3 * blocks);
        self.kill(rebooting, false);
        self.fail_over_by_chance();
        self.run_for(2 * LEASE);
        for key in early..all {
            self.save_lone(busy, 100 * key..100 * key + 10);
            self.save_lone(careful, key..key + 1);
        }
        self.expect_all(careful, 0..all);
    }

    fn lose_host_beside_a_drain(&mut self) {
        let (client, blocks, slow) = (self.client_hosts().start, self.blocks_per_disk(), self.node_hosts().start);
        self.save_lone(client, 1000..1000 + 2 * blocks);
        // So no object of two copies depends on it.
        self.oracle.upset(Duration::from_secs(3600));
        self.kill(slow, false);
        self.run_for(SETTLED);
        self.save_twice(client, 0..blocks / 2, None);
        self.start(slow);
        self.run_for(SETTLED);
        let namespace = self.disk_on(slow);
        self.transfers.crawling = Some(slow);
        self.ask_primary(AdminRequest::Drain { namespace, on: true });
        self.run_for(LEASE);
        let lost = slow + self.rng.random_range(1..self.plan.nodes);
        self.kill(lost, false);
        self.run_for(4 * LEASE);
        self.expect_copies(client, 0..blocks / 2);
        let catalog = &self.oracle.catalog;
        let left = catalog.namespace(catalog.namespace_number(namespace).expect("it has mounted")).usage.records;
        assert!(left > 0, "the drain was too quick");
    }

    fn save_twice(&mut self, client: HostId, keys: Range<u64>, keep: Option<Duration>) {
        for key in keys.map(|it| KeyDigest::from(u128::from(it))) {
            let (keys, sizes, options) =
                (vec![key], vec![self.size_of(key)], PutOptions { copies: 2, ..PutOptions::default() });
            let put = Call::Put { keys, skipped: 0, beside: None, sizes, prefix: false, options, keep };
            let statuses = self.call_and_wait(client, put);
            if statuses != [Status::Saved] {
                return self.oracle.violate(Promise::Recovery, format!("a put of two copies was {statuses:?}"));
            }
        }
    }

    fn expect_copies(&mut self, client: HostId, keys: Range<u64>) {
        let (catalog, tenant) = (&self.oracle.catalog, self.tenant_of(client));
        let copies = |key: u64| catalog.copies(Name { tenant, key: u128::from(key).into() });
        if let short @ 1.. = keys.filter(|&key| copies(key).filter(|&it| catalog.is_in_service(it)).count() < 2).count()
        {
            self.oracle.violate(Promise::NoLoss, format!("{short} objects did not regain their copies"));
        }
    }
}
