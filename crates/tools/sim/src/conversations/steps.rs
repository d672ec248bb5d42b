//! Prompts are saved in two steps, in a full cache of others that are read again and again.
//!
//! A first step must outlast the older prompts for a moment. If it is evicted after all, the second must be declined.

use std::time::Duration;

use kvkeep_client_core::{Call, Status};
use kvkeep_protocol::{
    KeyDigest,
    probe::{self, Guard},
};
use rand::Rng;

use super::{SETTLED, Shortage, cluster_short_of};
use crate::{
    Promise, Violation,
    world::{HostId, World},
};

const ROUNDS: usize = 12;
const STEP: usize = 12;
/// Together they take about four fifths of the cache.
const FAVOURITES: usize = 30;
/// Between the steps, about a quarter of the cache is saved, or up to three times the cache.
const LIGHT_FLOOD: usize = 8;
const HEAVY_FLOOD: usize = 100;
/// Longer than the hold.
const PAUSE: Duration = Duration::from_secs(3);
/// Longer than the masters remember an eviction.
const LATE: Duration = Duration::from_secs(70);

pub fn run_steps(seed: u64, broken: &[Guard]) -> Option<Violation> {
    probe::set_broken(broken);
    let mut world = cluster_short_of(seed, Shortage::Disks);
    let client = world.client_hosts().start;
    let favourites = Vec::from_iter((0..FAVOURITES).map(|_| world.new_keys(STEP)));
    for round in 0..ROUNDS {
        favourites.iter().for_each(|keys| world.load_or_save(client, keys));
        world.run_for(PAUSE);
        world.save_in_steps(client, if round % 4 == 3 { HEAVY_FLOOD } else { LIGHT_FLOOD }, SETTLED);
    }
    favourites.iter().for_each(|keys| world.load_or_save(client, keys));
    world.save_in_steps(client, HEAVY_FLOOD, LATE);
    probe::set_broken(&[]);
    let was_cut = probe::take_reached().contains_key("master: a save went on from an evicted block");
    assert!(world.oracle.violation.is_some() || was_cut, "no first step was evicted");
    world.oracle.violation
}

impl World {
    fn new_keys(&mut self, count: usize) -> Vec<KeyDigest> {
        (0..count).map(|_| KeyDigest::from(self.rng.random::<u128>())).collect()
    }

    fn load_or_save(&mut self, client: HostId, keys: &[KeyDigest]) {
        let capacities = keys.iter().map(|&key| self.size_of(key)).collect();
        self.call_and_wait(client, Call::Get { keys: keys.to_vec(), capacities, prefix: true });
        if self.cached(client, keys) < keys.len() {
            self.offer_prompt(client, keys, 0, None);
        }
    }

    fn save_in_steps(&mut self, client: HostId, flood: usize, pause: Duration) {
        let keys = self.new_keys(2 * STEP);
        self.offer_prompt(client, &keys[..STEP], 0, None);
        let saved_at = self.now;
        for _ in 0..flood {
            if self.cached(client, &keys) < STEP {
                break;
            }
            let other = self.new_keys(STEP);
            self.offer_prompt(client, &other, 0, None);
        }
        let head = self.cached(client, &keys);
        if head < STEP && flood == LIGHT_FLOOD && self.now < saved_at + Duration::from_secs(2) {
            self.oracle.violate(Promise::Chains, format!("a step that was just saved has {head} blocks left"));
        }
        self.run_for(pause);
        let head = self.cached(client, &keys);
        let statuses = self.offer_prompt(client, &keys, STEP, None);
        if statuses != [if head == STEP { Status::Saved } else { Status::Declined }; STEP] {
            self.oracle.violate(Promise::Chains, format!("a step after {head} cached blocks was {statuses:?}"));
        }
    }
}
