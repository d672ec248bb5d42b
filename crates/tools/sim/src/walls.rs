//! The disks change under two tenants whose quotas fitted them. One tenant is idle, and the other then saves.
//!
//! The idle one is well within its share, so it must lose nothing.

use std::{ops::Range, time::Duration};

use kvkeep_catalog::Name;
use kvkeep_client_core::{Call, PutOptions, Status};
use kvkeep_protocol::{
    KeyDigest, NamespaceId,
    admin::AdminRequest,
    probe::{self, Guard},
};
use rand::Rng;

use crate::{
    Plan, Promise, Violation,
    world::{HostId, World},
};

pub const LEASE: Duration = Duration::from_secs(1);
/// Disks have opened or turned dormant by then, and the masters have a primary.
pub const SETTLED: Duration = Duration::from_secs(8);
/// A tenant that has saved nothing for this long is idle.
const IDLE: Duration = Duration::from_secs(70);
/// Each object takes one.
pub const BLOCK: u64 = 4096;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum DiskChange {
    /// A copy of a disk file runs beside its original.
    Copied,
    /// A node is forgotten, and the idle tenant lends a disk.
    Forgotten,
    /// The node that had most of the free room is away, and the other tenant begins to save only then.
    Away,
}

/// Five small disks and no faults.
pub fn quiet_plan(seed: u64) -> Plan {
    Plan {
        nodes: 5,
        disks_per_node: 1,
        clients: 3,
        lender: false,
        has_witness: false,
        has_neighbour: false,
        copies_files: true,
        upgrades: false,
        racks: 0,
        roomy: false,
        encrypts: false,
        disk_bytes: 1 << 20,
        max_object_bytes: 3000,
        lease: LEASE,
        stalls: 0.0,
        link_speed: 1 << 30,
        link_queue: 10_000,
        faults: Vec::new(),
        ..Plan::from_seed(seed)
    }
}

pub fn run_walls(seed: u64, change: DiskChange, broken: &[Guard]) -> Option<Violation> {
    probe::set_broken(broken);
    let mut world = World::new(Plan { lender: change == DiskChange::Forgotten, ..quiet_plan(seed) });
    world.stormy = false;
    world.start_all();
    world.run_for(SETTLED);
    match change {
        DiskChange::Copied => world.save_beside_a_copied_disk(),
        DiskChange::Forgotten => world.save_beside_a_lender(),
        DiskChange::Away => world.save_while_a_node_is_away(),
    }
    probe::set_broken(&[]);
    probe::take_reached();
    world.oracle.violation
}

impl World {
    fn save_beside_a_copied_disk(&mut self) {
        let (idle, busy, blocks) = (self.client_hosts().start, self.client_hosts().end - 1, self.blocks_per_disk());
        let (original, copy) = (self.node_hosts().start, self.spare_host());
        [idle, busy].into_iter().for_each(|client| self.set_quota(client, 3 * blocks * BLOCK));
        let held = 5 * blocks / 2;
        self.save_lone(idle, 0..held);
        self.oracle.upset(4 * SETTLED);
        let disk = self.disk_on(original);
        self.oracle.cloned(disk);
        self.kill(original, false);
        self.nodes.entry(copy).or_default().disk = self.disk_with(self.disk(original).memory.image());
        for (stopped, started) in [(original, copy), (copy, original)] {
            self.kill(stopped, false);
            self.run_for(2 * LEASE);
            self.start(started);
            self.run_for(SETTLED);
        }
        self.start(copy);
        self.run_for(SETTLED);
        assert!(self.oracle.violation.is_some() || self.oracle.catalog.unasked_records() > blocks / 4, "no twins");
        self.fail_over_by_chance();
        self.save_lone(busy, 0..29 * blocks / 10);
        self.expect_all(idle, 0..held);
        self.expect_all(busy, 0..29 * blocks / 10);
    }

    fn save_beside_a_lender(&mut self) {
        let (idle, busy, blocks) = (self.client_hosts().start, self.client_hosts().end - 1, self.blocks_per_disk());
        let (dead, disk) = (self.node_hosts().start, self.disk_on(self.node_hosts().start));
        self.set_quota(idle, 8 * blocks * BLOCK / 10);
        self.set_quota(busy, 32 * blocks * BLOCK / 10);
        self.oracle.upset(2 * SETTLED);
        self.oracle.may_forget(disk);
        self.kill(dead, false);
        self.run_for(SETTLED);
        self.ask_primary(AdminRequest::Forget(disk));
        self.run_for(SETTLED);
        assert!(self.oracle.catalog.namespace_number(disk).is_none(), "it was not forgotten");
        self.fail_over_by_chance();
        // Of the tenant's clients, only the first writes to its own disk.
        self.save_lone(idle + 1, 0..blocks / 4);
        self.save_lone(busy, 0..5 * blocks);
        self.expect_all(idle, 0..blocks / 4);
    }

    fn save_while_a_node_is_away(&mut self) {
        let (idle, busy, blocks) = (self.client_hosts().start, self.client_hosts().end - 1, self.blocks_per_disk());
        let held = 47 * blocks / 10;
        self.save_lone(idle, 0..held);
        self.oracle.upset(Duration::from_secs(3600));
        self.start(self.spare_host());
        self.run_for(SETTLED);
        self.set_quota(idle, 49 * blocks * BLOCK / 10);
        self.set_quota(busy, blocks * BLOCK);
        self.run_for(IDLE);
        self.kill(self.spare_host(), false);
        self.run_for(SETTLED);
        self.save_lone(busy, 0..2 * blocks);
        self.expect_all(idle, 0..held);
        self.expect_all(busy, 2 * blocks - blocks / 20..2 * blocks);
    }

    pub fn blocks_per_disk(&self) -> u64 {
        self.oracle.catalog.namespaces().next().expect("one has mounted").1.mounted.disk.geometry.data.length / BLOCK
    }

    pub fn disk_on(&mut self, host: HostId) -> NamespaceId {
        self.live_disks().into_iter().find(|it| it.0 == host).expect("it is up").1
    }

    pub fn fail_over_by_chance(&mut self) {
        if let Some((primary, _)) = self.primary()
            && self.rng.random()
        {
            self.oracle.upset(SETTLED);
            self.kill(primary, false);
            self.start(primary);
            self.run_for(SETTLED);
        }
    }

    pub fn save_lone(&mut self, client: HostId, keys: Range<u64>) {
        keys.for_each(|key| self.save_one(client, key));
        self.run_for(LEASE);
    }

    fn save_one(&mut self, client: HostId, key: u64) {
        let key = KeyDigest::from(u128::from(key));
        let (keys, sizes, options) = (vec![key], vec![self.size_of(key)], PutOptions::default());
        let put = Call::Put { keys, skipped: 0, beside: None, sizes, prefix: false, options, keep: None };
        let statuses = self.call_and_wait(client, put);
        if statuses != [Status::Saved] {
            self.oracle.violate(Promise::Recovery, format!("a put within its quota was {statuses:?}"));
        }
    }

    pub fn expect_all(&mut self, client: HostId, keys: Range<u64>) {
        let tenant = self.tenant_of(client);
        let is_lost = |&it: &u64| self.oracle.catalog.holder(Name { tenant, key: u128::from(it).into() }).is_none();
        if let lost @ 1.. = keys.filter(is_lost).count() {
            self.oracle.violate(Promise::NoLoss, format!("a tenant lost {lost} objects within its share"));
        }
    }
}
