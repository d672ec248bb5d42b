//! Shares the disks among groups, and sends each request where the clients' rule chooses. With one group that is a plain [`Cache`].

use std::sync::Arc;

use kvkeep_client_core::choice::{Chosen, Memory, Offer, Preference, Prompt, choose};
use kvkeep_protocol::{Time, limits::BLOCK_BYTES, objects::Probed};

use crate::cache::{Cache, digest};

/// The balance of writes is judged in each of so many parts of the run, but for the first two.
const WINDOWS: usize = 20;
/// Requests go to so many clients in turn. Each must learn for itself which prefixes are shared.
const CLIENTS: usize = 16;

pub struct Groups {
    pub caches: Vec<Cache>,
    /// Each group's bytes of disk.
    capacities: Vec<u64>,
    recent_writes: Vec<f64>,
    last_request: Time,
    clients: [Memory; CLIENTS],
    /// How many groups were asked, over all requests.
    pub asked: usize,
    /// For each request, the group that saved it and how many blocks that wrote.
    pub writes: Vec<(usize, u64)>,
}

impl Groups {
    pub fn new(caches: Vec<Cache>, disks: impl Iterator<Item = u64>, spare_bytes: u64) -> Self {
        let (capacities, recent_writes) = (vec![0; caches.len()], vec![0.0; caches.len()]);
        let (last_request, clients, asked, writes) = Default::default();
        let mut groups = Self { caches, capacities, recent_writes, last_request, clients, asked, writes };
        for (bytes, group) in disks.zip((0..groups.caches.len()).cycle()) {
            groups.caches[group].add_disk_with_spare(bytes, spare_bytes);
            groups.capacities[group] += bytes;
        }
        groups
    }

    /// Returns how many blocks were hits.
    pub fn request(&mut self, now: Time, chain: &[u64]) -> usize {
        let kept = Probed::part_remembered(now - std::mem::replace(&mut self.last_request, now));
        self.recent_writes.iter_mut().for_each(|bytes| *bytes *= kept);
        let Chosen { source, matched, target, .. } = self.choose(now, chain);
        if source != target {
            self.caches[source].request(now, &chain[..matched], BLOCK_BYTES);
        }
        let cache = &mut self.caches[target];
        let (before, held) = (cache.counts.written, cache.request(now, chain, BLOCK_BYTES));
        self.writes.push((target, cache.counts.written - before));
        self.recent_writes[target] += ((cache.counts.written - before) * BLOCK_BYTES) as f64;
        held.max(matched)
    }

    fn choose(&mut self, now: Time, chain: &[u64]) -> Chosen {
        if self.caches.len() == 1 {
            return Chosen::default();
        }
        let standing = |group: usize| Offer {
            group,
            held: 0,
            capacity: self.capacities[group],
            recent_writes: self.recent_writes[group] as u64,
            preference: Preference::Plain,
        };
        let blocks = chain.to_vec();
        let prompt = Prompt { length: chain.len(), digest: Arc::new(move |at| digest(blocks[at])) };
        let (all, client) = (Vec::from_iter(0..self.caches.len()), &mut self.clients[self.writes.len() % CLIENTS]);
        let mut ask = |groups: &[usize]| {
            self.asked += groups.len();
            let held = |group: usize| chain.iter().take_while(|&&block| self.caches[group].contains(block)).count();
            Vec::from_iter(groups.iter().map(|&group| Offer { held: held(group), ..standing(group) }))
        };
        // A busy client has heard every group lately. An idle one asks them all, which loses no hit.
        all.iter().for_each(|&group| client.heard(now, standing(group)));
        let guess = client.guess(now, &prompt, &all);
        let others = Vec::from_iter(all.into_iter().filter(|group| !guess.likely.contains(group)));
        let mut offers = ask(&guess.likely);
        guess.settle(&prompt, &offers, &others).unwrap_or_else(|| {
            offers.extend(ask(&others));
            client.learn(now, &prompt, &guess, &offers);
            choose(&prompt, &offers)
        })
    }

    /// The busiest group's writes for its size, over the mean.
    pub fn imbalance(&self) -> f64 {
        let of_window = |writes: &[(usize, u64)]| {
            let mut sums = vec![0; self.caches.len()];
            writes.iter().for_each(|&(group, blocks)| sums[group] += blocks);
            let rates = sums.iter().zip(&self.capacities).map(|(&blocks, &bytes)| crate::share(blocks, bytes));
            let mean = crate::share(sums.iter().sum(), self.capacities.iter().sum());
            if mean > 0.0 { rates.fold(0.0, f64::max) / mean } else { 1.0 }
        };
        let windows = self.writes.chunks(self.writes.len().div_ceil(WINDOWS).max(1));
        let judged = Vec::from_iter(windows.rev().take(WINDOWS - 2).map(of_window));
        judged.iter().sum::<f64>() / judged.len().max(1) as f64
    }
}
