//! Conversations come back at random to a full cache, one call at a time and with no fault.
//!
//! So every save must succeed, and its whole prompt must be there afterwards.

mod steps;

use std::{mem, time::Duration};

use kvkeep_catalog::Name;
use kvkeep_client_core::{Call, PutOptions, Status};
use kvkeep_protocol::{
    KeyDigest,
    admin::AdminRequest,
    probe::{self, Guard},
};
use rand::Rng;

pub use self::steps::run_steps;
use crate::{
    Plan, Promise, Violation,
    world::{HostId, World},
};

const CONVERSATIONS: usize = 40;
const TURN: usize = 6;
const LONGEST: usize = 6 * TURN;
const SAVES: usize = 300;
const MAX_RECORDS: u64 = 400;
const KEPT: u128 = 60;
const TIMEOUT: Duration = Duration::from_secs(10);
/// The evictions that a save has caused have committed by then, also on the slowest disks. The next save can't undo those.
const SETTLED: Duration = Duration::from_millis(500);

/// What the cache runs out of.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Shortage {
    Disks,
    Quota,
    /// While another tenant keeps more than its share of them.
    Records,
}

fn cluster_short_of(seed: u64, shortage: Shortage) -> World {
    let mut world = World::new(Plan {
        nodes: 4,
        clients: 3,
        lender: false,
        roomy: false,
        disk_bytes: if shortage == Shortage::Disks { 640 << 10 } else { 4 << 20 },
        max_object_bytes: 4000,
        stalls: 0.0,
        link_speed: 1 << 30,
        link_queue: 10_000,
        faults: Vec::new(),
        ..Plan::from_seed(seed)
    });
    (world.stormy, world.max_records) = (false, (shortage == Shortage::Records).then_some(MAX_RECORDS));
    world.start_all();
    world.run_for(TIMEOUT);
    let (talker, keeper) = (world.client_hosts().start, world.client_hosts().end - 1);
    match shortage {
        Shortage::Disks => {}
        Shortage::Quota => world.set_quota(talker, 2 << 20),
        Shortage::Records => {
            let keys = Vec::from_iter((0..KEPT).map(KeyDigest::from));
            world.save_prompt(keeper, &keys, 0, Some(Duration::from_secs(3600)));
            world.set_quota(keeper, 1 << 20);
        }
    }
    world
}

pub fn run_conversations(seed: u64, shortage: Shortage, broken: &[Guard]) -> Option<Violation> {
    probe::set_broken(broken);
    let mut world = cluster_short_of(seed, shortage);
    world.converse(world.client_hosts().start);
    probe::set_broken(&[]);
    probe::take_reached();
    assert!(world.oracle.violation.is_some() || world.oracle.catalog.evicted() > 0, "the cache never filled");
    world.oracle.violation
}

impl World {
    fn converse(&mut self, client: HostId) {
        let mut conversations = vec![Vec::new(); CONVERSATIONS];
        for _ in 0..SAVES {
            let keys = &mut conversations[self.rng.random_range(0..CONVERSATIONS)];
            if keys.len() == LONGEST {
                keys.clear();
            }
            keys.extend((0..TURN).map(|_| KeyDigest::from(self.rng.random::<u128>())));
            let before = self.cached(client, keys);
            self.save_prompt(client, keys, before, None);
            let after = self.cached(client, keys);
            if after < keys.len() {
                let detail = format!("a save from block {before} left {after} of its {} blocks cached", keys.len());
                self.oracle.violate(Promise::NoLoss, detail);
            }
            if self.oracle.violation.is_some() {
                return;
            }
        }
    }

    pub fn set_quota(&mut self, client: HostId, bytes: u64) {
        self.ask_primary(AdminRequest::SetQuota { tenant: self.tenant_of(client), bytes: Some(bytes) });
        self.run_for(SETTLED);
    }

    /// By the log, since a standby may still name a block that has just been evicted.
    fn cached(&self, client: HostId, keys: &[KeyDigest]) -> usize {
        let tenant = self.tenant_of(client);
        keys.iter().take_while(|&&key| self.oracle.catalog.holder(Name { tenant, key }).is_some()).count()
    }

    fn offer_prompt(
        &mut self,
        client: HostId,
        keys: &[KeyDigest],
        first: usize,
        keep: Option<Duration>,
    ) -> Vec<Status> {
        let (sizes, options) = (keys[first..].iter().map(|&key| self.size_of(key)).collect(), PutOptions::default());
        let put = Call::Put { keys: keys.to_vec(), skipped: 0, beside: None, sizes, prefix: true, options, keep };
        self.call_and_wait(client, put)
    }

    fn save_prompt(&mut self, client: HostId, keys: &[KeyDigest], first: usize, keep: Option<Duration>) {
        let mut statuses = self.offer_prompt(client, keys, first, keep).into_iter();
        if let Some(status) = statuses.find(|status| !matches!(status, Status::Saved | Status::Exists)) {
            self.oracle.violate(Promise::Recovery, format!("a put was {status:?}, with objects to evict for it"));
        }
        self.run_for(SETTLED);
    }

    pub fn call_and_wait(&mut self, client: HostId, call: Call) -> Vec<Status> {
        self.call(client, call, TIMEOUT);
        while !self.clients[&client].is_idle() && self.oracle.violation.is_none() {
            self.run_for(Duration::from_millis(1));
        }
        let answers = mem::take(&mut self.clients.get_mut(&client).expect("it is up").audited);
        answers.into_iter().map(|(_, status)| status).collect()
    }
}
