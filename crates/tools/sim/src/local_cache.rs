//! The cache that the clients share on their machine, at its worst: it keeps removed and replaced values, answers late,
//! in pieces and beside a node's read, and loses objects in mid-read. Its files are tested with real processes instead.

use kvkeep_client_core::CallId;
use kvkeep_protocol::{Blocks, probe};
use rand::Rng;

use crate::{
    transfers::chunks_of,
    world::{HostId, World},
};

impl World {
    /// The blocks go to the call's buffers from `first` on.
    pub fn try_local_cache(&mut self, host: HostId, (call, first): (CallId, usize), blocks: Blocks) {
        if self.rng.random_ratio(1, 4) {
            let (delay, buffers) = (self.up_to(self.plan.delay), first..first + blocks.count());
            self.step(host, delay, move |world| {
                world.drive_client(host, |machine, now| machine.local_cache_is_slow(now, call, buffers))
            });
        }
        if blocks.count() > 1 && self.rng.random() {
            let cut = self.rng.random_range(1..blocks.count());
            self.try_local_cache(host, (call, first), blocks.slice(0..cut));
            return self.try_local_cache(host, (call, first + cut), blocks.slice(cut..blocks.count()));
        }
        let delay = self.up_to(self.plan.delay) + self.stall();
        self.step(host, delay, move |world| world.read_local_cache(host, (call, first), &blocks));
    }

    fn read_local_cache(&mut self, host: HostId, (call, first): (CallId, usize), blocks: &Blocks) {
        let (client, buffers) = (self.clients.get_mut(&host).expect("it is up"), first..first + blocks.count());
        let wanted = Vec::from_iter(buffers.clone().map(|buffer| client.wanted_locally(call, buffer)));
        if wanted.iter().all(Option::is_none) {
            return;
        }
        // The final audit is of the nodes' copies.
        let body = self.local_cache.get(&blocks.object).filter(|_| self.stormy).map(|body| chunks_of(body, blocks));
        let sound =
            body.map_or(0, |body| if self.rng.random() { body.len() } else { self.rng.random_range(0..body.len()) });
        for (stored, index) in body.iter().flat_map(|body| &body[..sound]).zip(0..) {
            let place = blocks.shape().chunk(index);
            if wanted[place.block].is_some() {
                client.fill(&mut self.oracle, (call, first), blocks, place, stored).expect("it is as it was encoded");
            }
        }
        let loaded = body.is_some_and(|body| body.len() == sound);
        for (name, began) in wanted.into_iter().flatten().filter(|_| loaded) {
            probe::reached("sim: loaded from the local cache");
            // Even a held location must not bring back what its key no longer holds.
            self.oracle.check_hit(name, began, Some(blocks.object));
        }
        self.drive_client(host, |machine, now| machine.tried_local_cache(now, call, buffers, loaded));
    }
}
